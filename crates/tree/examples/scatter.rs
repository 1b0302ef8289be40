//! What merging alone costs at the customer's rates, as the tree grows. No node or network is involved.
//!
//!     cargo run --release -p shoal-tree --example scatter -- serial|random|retags ROUNDS [SETTING=VALUE ...]
//!
//! A round is three seconds of 240 nodes: 1,200,000 new tagged files, named in series or at random,
//! each node's in one directory. With `random`, those start half-way to a million names. With `retags`,
//! ROUNDS of serial names are followed by 20 rounds of 150,000 retags all over them.
//! Every round must balance. The store is in memory, and in this process.

#[path = "../tests/trees/rig.rs"]
mod rig;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rig::Rig;
use rustix::time::{ClockId, clock_gettime};
use shoal_disk::{BlockWriter, Caching, Packing, Space};
use shoal_env::Threads;
use shoal_format::catalog::MainTree;
use shoal_format::inode::{FileType, Inode};
use shoal_format::item::Entry;
use shoal_format::record::Run;
use shoal_format::{DiskAddr, Extent, Ino, Key, Ledger, Settings, Timestamp};
use shoal_store::Medium;
use shoal_tree::Builder;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NODES: u64 = 240;
/// Of one node in one round.
const FILES: u64 = 5000;
const OLD_NAMES: u64 = 500_000;
const RETAGS: u64 = 625;
const RETAG_ROUNDS: u64 = 20;
/// Directories come first.
const FIRST_FILE: u64 = 256;

/// Never reuses space. The tests' pool, which does so at once, is slow among many holes.
struct Onward(AtomicU64);

#[async_trait::async_trait]
impl Space for Onward {
    async fn take(&self, _: u64, most: u64) -> shoal_disk::Result<Extent> {
        Ok(Extent { start: DiskAddr(self.0.fetch_add(most, Ordering::Relaxed)), len: most })
    }

    fn give_back(&self, _: Extent) {}
}

struct Archive {
    space: Arc<Onward>,
    rig: Rig,
    settings: Settings,
    random_names: bool,
    main: MainTree,
    /// How often each file has been retagged.
    versions: Vec<u8>,
}

impl Archive {
    fn inode(&self, file: u64) -> Inode {
        let mut rng = SmallRng::seed_from_u64(file);
        let now = Timestamp(1_800_000_000_000_000_000 + i128::from(file * 2500 + rng.random_range(0..999)));
        let mut inode = Inode::new(FileType::Regular, 0o644, now);
        let name = if self.random_names { rng.random() } else { file };
        inode.name = format!("{name:016x}").as_bytes().into();
        inode.parent = Ino(1 + file / FILES % NODES);
        inode.inline = (0..rng.random_range(0..=128)).map(|_| rng.random::<u8>()).collect();
        let station = rng.random::<u16>().wrapping_add(self.versions[file as usize].into());
        inode.xattrs.insert(b"user.tag.survey", format!("survey-{:04}", file / 1000 % 2000).as_bytes());
        inode.xattrs.insert(b"user.tag.instrument", format!("probe-{}", rng.random_range(0..50)).as_bytes());
        inode.xattrs.insert(b"user.tag.station", format!("station-{station:08x}").as_bytes());
        inode
    }

    /// Gives each directory its old names, but not their files, which no round would touch.
    async fn fill_directories(&mut self) {
        let mut writer = BlockWriter::new(&self.rig.volume, self.space.clone(), Packing::Aligned);
        let mut builder = Builder::new(&mut writer, self.settings.page_bytes, Caching::Skip);
        let (mut rng, gap) = (SmallRng::seed_from_u64(0), u64::MAX / OLD_NAMES);
        for (dir, nth) in (1..=NODES).flat_map(|dir| (0..OLD_NAMES).map(move |nth| (Ino(dir), nth))) {
            let name = format!("{:016x}", nth * gap + rng.random_range(0..gap));
            let entry =
                Entry { ino: Ino(rng.random_range(0..NODES * OLD_NAMES)), file_type: FileType::Regular };
            builder.push(&Key::entry(dir, name.as_bytes()).encode(), Some(&entry.encode())).await.unwrap();
        }
        (self.main.root, self.main.end) = (builder.finish().await.unwrap(), Ino(FIRST_FILE));
        writer.finish().await.unwrap();
    }

    async fn create(&mut self) -> Arc<Run> {
        let (first, mut items) = (self.versions.len() as u64, BTreeMap::new());
        self.versions.extend([0; FILES as usize]);
        for file in first..first + FILES {
            let (ino, inode) = (Ino(FIRST_FILE + file), self.inode(file));
            items.insert(Key::inode(ino), inode.encode());
            items.insert(
                Key::entry(inode.parent, &inode.name),
                Entry { ino, file_type: inode.file_type }.encode(),
            );
        }
        self.write_run(items, Ledger::default()).await
    }

    async fn retag(&mut self, rng: &mut SmallRng) -> Arc<Run> {
        let (mut items, mut replaced) = (BTreeMap::new(), Ledger::default());
        while items.len() < RETAGS as usize {
            let file = rng.random_range(0..self.versions.len() as u64);
            items.entry(Key::inode(Ino(FIRST_FILE + file))).or_insert_with_key(|key| {
                replaced += Ledger::of_item(&key.encode(), &self.inode(file).encode());
                self.versions[file as usize] += 1;
                self.inode(file).encode()
            });
        }
        self.write_run(items, replaced).await
    }

    async fn write_run(&self, items: BTreeMap<Key, Vec<u8>>, replaced: Ledger) -> Arc<Run> {
        let (mut writer, mut ledger) =
            (BlockWriter::new(&self.rig.volume, self.space.clone(), Packing::Tight), -replaced);
        let mut builder = Builder::new(&mut writer, self.settings.page_bytes, Caching::Skip);
        for (key, value) in items.iter().map(|(key, value)| (key.encode(), value)) {
            ledger += Ledger::of_item(&key, value);
            builder.push(&key, Some(value)).await.unwrap();
        }
        let keys: Vec<_> = items.keys().collect();
        let series = keys.chunk_by(|a, b| b.ino <= a.ino.next());
        let touches = series.map(|keys| keys[0].clone()..keys[keys.len() - 1].next()).collect();
        let root = builder.finish().await.unwrap().unwrap();
        Arc::new(Run { root, space: writer.finish().await.unwrap(), touches, item_bytes: 0, ledger })
    }

    /// Prints what the round cost for each of its `changes`.
    async fn merge(&mut self, runs: &[Arc<Run>], work: &str, changes: u64) {
        let Rig { env, volume, medium, .. } = &self.rig;
        let cpu_s = || {
            Some(clock_gettime(ClockId::ProcessCPUTime))
                .map_or(0.0, |t| t.tv_sec as f64 + t.tv_nsec as f64 / 1e9)
        };
        let (began, cpu_before) = (Instant::now(), cpu_s());
        let merged = shoal_tree::merge(env, volume, self.space.clone(), &self.main, runs, &self.settings)
            .await
            .unwrap();
        println!(
            "{work},{},{:.3},{:.2},{:.0},{}",
            self.versions.len(),
            began.elapsed().as_secs_f64(),
            (cpu_s() - cpu_before) * 1e6 / changes as f64,
            merged.space.used.bytes() as f64 / changes as f64,
            merged.middle.root.map_or(0, |_| merged.middle.scatter.bytes >> 20),
        );
        assert!(!merged.dropped && merged.balances(&self.main, runs));
        let freed = runs.iter().map(|run| &run.space).chain([&merged.space.freed]);
        for extent in freed.flat_map(|space| space.iter()) {
            medium.discard(extent.start.0, extent.len).unwrap();
        }
        medium.flush().unwrap();
        (self.main.root, self.main.middle, self.main.end) = (merged.root, merged.middle, merged.end);
    }
}

fn main() {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [work, rounds, changes @ ..] = &args[..] else { return eprintln!("see the top of scatter.rs") };
    let mut settings = Settings::default();
    changes.iter().for_each(|change| settings.set(change).unwrap());
    futures::executor::block_on(async {
        let rig = Rig::with(Threads::whole_machine(), settings.server_cache_bytes).await;
        let (main, versions) = Default::default();
        let mut archive = Archive {
            space: Arc::new(Onward(AtomicU64::new(1 << 30))),
            rig,
            settings,
            random_names: work == "random",
            main,
            versions,
        };
        if archive.random_names {
            archive.fill_directories().await;
        }
        println!("work,files,seconds,cpu_us_each,bytes_each,middle_mib");
        for _ in 0..rounds.parse().unwrap() {
            let mut runs = Vec::new();
            for _ in 0..NODES {
                runs.push(archive.create().await);
            }
            archive.merge(&runs, "create", NODES * FILES).await;
        }
        let rng = &mut SmallRng::seed_from_u64(1);
        for _ in (0..RETAG_ROUNDS).filter(|_| work == "retags") {
            let mut runs = Vec::new();
            for _ in 0..NODES {
                runs.push(archive.retag(rng).await);
            }
            archive.merge(&runs, "retag", NODES * RETAGS).await;
        }
    });
}
