//! Volumes that real nodes and a real server were working on when the power went.

use std::sync::Arc;
use std::time::Duration;

use futures::executor::block_on;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_check::Damage::{DoublyOwned, Leaked, Ledger, Name, Tag};
use shoal_disk::Device;
use shoal_env::{Env, Lane, Mark, Task};
use shoal_format::limits::SECTOR;
use shoal_format::{Ino, Key, Settings};
use shoal_node::{Error, Existing, New, Node, Rename, SetAttr};
use shoal_server::{Server, Work};
use shoal_store::{Memory, Store};

use crate::assert_names;
use crate::forge::Forge;
use crate::sample::{DISK_BYTES, env, small_settings};

fn settings() -> Settings {
    let ms = Duration::from_millis;
    Settings {
        commit_interval: ms(10),
        merge_delay: ms(30),
        compact_delay: ms(10),
        compact_fan_in: 2,
        compact_slice_entries: 16,
        rest_time: ms(0),
        inline_data_bytes: 64,
        inline_xattr_bytes: 64,
        trim_step_spans: 1,
        ..small_settings()
    }
}

struct Cluster {
    env: Env,
    medium: Arc<Memory>,
    server: Server,
    nodes: [Node; 2],
    _serving: Task<()>,
}

fn boot(env: &Env, medium: Arc<Memory>) -> Vec<Arc<dyn Device>> {
    vec![block_on(Store::new(env, medium)).unwrap().device()]
}

impl Cluster {
    fn start() -> Self {
        let (env, medium, settings) = (env(), Arc::new(Memory::new(DISK_BYTES)), settings());
        let devices = boot(&env, medium.clone());
        block_on(shoal_server::mkfs(&env, &devices, &settings)).unwrap();
        let listener = block_on(env.listen("127.0.0.1:0")).unwrap();
        let (server, address) = (Server::new(&env, devices.clone(), settings.clone()), listener.address());
        let serving = server.clone();
        let serving = async move { drop(serving.run(listener, address, std::future::pending()).await) };
        let _serving = env.start(Lane::Prompt, serving);
        let join = |name| block_on(Node::join(&env, devices.clone(), name, settings.clone())).unwrap();
        Self { nodes: ["a", "b"].map(join), env, medium, server, _serving }
    }

    fn wait_until(&self, mut holds: impl AsyncFnMut() -> bool) {
        let waiting = async {
            while !holds().await {
                self.env.sleep(Duration::from_millis(2)).await;
            }
        };
        block_on(self.env.timeout(Duration::from_secs(120), waiting)).expect("the cluster is stuck");
    }

    fn lose_power(self, seed: u64) -> (Env, Vec<Arc<dyn Device>>) {
        let (env, medium) = (env(), Arc::new(self.medium.lose_power(seed)));
        let devices = boot(&env, medium);
        (env, devices)
    }
}

/// One operation of any kind, on few enough names that the nodes get in each other's way.
async fn churn(node: &Node, dirs: &mut Vec<Ino>, random: &mut SmallRng) -> shoal_node::Result<()> {
    let mut place = || (dirs[random.random_range(0..dirs.len())], [random.random_range(b'a'..=b'p')]);
    let ((dir, name), (other_dir, other_name)) = (place(), place());
    let (offset, len) =
        (random.random_range(0..1 << 20) >> random.random_range(0..20), random.random_range(0..200));
    let ino = match node.lookup(dir, &name).await {
        Err(Error::NotFound) if len < 30 => node.create(dir, &name, New::directory(0o755)).await?.ino,
        Err(Error::NotFound) => node.create(dir, &name, New::file(0o644)).await?.ino,
        found => found?.ino,
    };
    match random.random_range(0..14) {
        0 => node.write(ino, offset, &vec![7; len * 50]).await,
        1 => node.write(ino, 0, &vec![7; len / 2]).await,
        2 => node.set_attr(ino, SetAttr { size: Some(offset), ..Default::default() }).await.map(drop),
        3..=5 => node.set_tag(ino, &other_name, &vec![0; len / 3]).await,
        6 => node.set_xattr(ino, b"user.note", &vec![7; len], Existing::Either).await,
        7 => node.link(ino, other_dir, &other_name).await.map(drop),
        8 => node.rename(dir, &name, other_dir, &other_name, Rename::Replace).await,
        9 => node.rename(dir, &name, other_dir, &other_name, Rename::Exchange).await,
        10 => node.unlink(dir, &name).await,
        11 => node.rmdir(dir, &name).await,
        12 => node.open(ino).await,
        _ => node.read_dir(ino, None, 1).await.map(|_| dirs.push(ino)),
    }
}

#[test]
fn a_crash_in_the_middle_of_everything_leaves_no_damage() {
    for seed in 0..6 {
        let cluster = Cluster::start();
        let _working = [0, 1].map(|at| {
            let (node, mut random) =
                (cluster.nodes[at].clone(), SmallRng::seed_from_u64(2 * seed + at as u64));
            let (env, mut dirs) = (cluster.env.clone(), vec![Ino::ROOT]);
            cluster.env.start(Lane::Bulk, async move {
                // Many operations are refused, which is as good as any other answer here.
                for step in 1u64.. {
                    let _ = churn(&node, &mut dirs, &mut random).await;
                    if step % 32 == 0 {
                        env.sleep(Duration::from_millis(1)).await;
                    }
                }
            })
        });
        let due = [(Mark::Commit, 100 << (seed % 3)), (Mark::MergeRound, 3), (Mark::CompactionSlice, 10)];
        cluster.wait_until(async || due.iter().all(|&(mark, count)| cluster.env.marks().get(mark) >= count));

        let (env, devices) = cluster.lose_power(seed);
        let report = block_on(shoal_check::check(&env, &devices)).unwrap();
        assert_names(&report, &[]);
        assert!(report.files > 0 && report.tags > 0, "{report:?}");
    }
}

#[test]
fn damage_is_named_on_a_real_volume() {
    let cluster = Cluster::start();
    let node = &cluster.nodes[0];
    let ingest = async |numbers: std::ops::Range<u32>| {
        for number in numbers {
            let ino = node.create(Ino::ROOT, format!("f{number}").as_bytes(), New::file(0o644)).await?.ino;
            node.write(ino, 0, &[7; 100]).await?;
            node.set_tag(ino, b"cast", number.to_string().as_bytes()).await?;
        }
        node.sync().await
    };
    block_on(ingest(0..200)).unwrap();
    cluster.wait_until(async || node.status().await.unwrap().backlog.runs == 0);
    [Work::Merging, Work::Compacting].into_iter().for_each(|work| cluster.server.hold(work, true));
    block_on(ingest(200..250)).unwrap();
    block_on(ingest(250..251)).unwrap();

    let (env, devices) = cluster.lose_power(0);
    let report = block_on(shoal_check::check(&env, &devices)).unwrap();
    assert_names(&report, &[]);
    assert_eq!((report.files, report.tags, report.data_bytes), (251, 251, 251 * SECTOR));

    let mut forge = Forge::open(&env, &devices, settings());
    let dropped = [(Key::entry(Ino::ROOT, b"f7").encode(), None)];
    forge.update_shard(0, &dropped);
    let chunk = forge.state.catalog.files.pop_back().unwrap();
    forge.state.accounts.resting.insert_all(&chunk.body[0].space);
    forge.state.accounts.resting.insert_all(&forge.state.catalog.runs[0].1.space);
    let leaked = forge.take(SECTOR).to_string();
    let expected = [
        (Name, "is named \"f7\" in directory 1"),
        (Ledger, "items, but the ledger has"),
        (Tag, "the index lacks tag cast=250"),
        (Ledger, "there are 250 tags in the index"),
        (DoublyOwned, "resting space and the run of commit"),
        (Leaked, &leaked),
    ];
    assert_names(&forge.check(), &expected);
}

#[test]
fn a_directory_that_is_removed_while_open_gains_no_names() {
    let cluster = Cluster::start();
    let node = &cluster.nodes[0];
    let dir = block_on(node.create(Ino::ROOT, b"dir", New::directory(0o755))).unwrap().ino;
    block_on(node.open(dir)).unwrap();
    block_on(node.rmdir(Ino::ROOT, b"dir")).unwrap();
    assert!(matches!(block_on(node.create(dir, b"lost", New::file(0o644))), Err(Error::NotFound)));
    block_on(node.sync()).unwrap();

    let (env, devices) = cluster.lose_power(0);
    assert_names(&block_on(shoal_check::check(&env, &devices)).unwrap(), &[]);
}
