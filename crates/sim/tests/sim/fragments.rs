//! A volume is full only when its free space is nearly gone, however that is scattered.

use shoal_env::Mark;
use shoal_sim::model::Op;

use super::*;

fn usual(disk_bytes: u64) -> Shape {
    Shape { settings: Settings::default(), disk_bytes, ..small() }
}

/// Fills the volume with two files whose sectors alternate, and deletes one.
pub async fn leave_single_sectors(cluster: &Cluster, node: &Client) {
    let pair = [tagged_file(node, "odd").await, tagged_file(node, "even").await];
    cluster.judge.model.lock().may_be_full = true;
    let mut sector = 2;
    while node.write(pair[sector % 2], (sector as u64 / 2) << 12, "data".into()).await.is_ok() {
        sector += 1;
    }
    cluster.judge.model.lock().may_be_full = false;
    node.sync().await.unwrap();
    node.call(Op::Unlink((Ino::ROOT, "odd".into()))).await.unwrap();
    node.sync().await.unwrap();
    cluster.world.sleep(10 * SECOND).await;
}

/// Of every six small files one stays, until the volume has been written over three times.
#[test]
fn small_files_that_survive_all_over_a_volume_do_not_fill_it() {
    play(0..1, usual(128 << 20), async |cluster, nodes: [Client; 12]| {
        let mut random = cluster.world.random();
        for round in 0..2400 {
            let node = &nodes[round % nodes.len()];
            for i in 0..6 {
                let ino = tagged_file(node, &format!("f{round}-{i}")).await;
                node.write(ino, 0, Blob::noise(&mut random, if i == 0 { 6000 } else { 32_000 }))
                    .await
                    .unwrap();
            }
            node.sync().await.unwrap();
            for i in 1..6 {
                node.call(Op::Unlink((Ino::ROOT, format!("f{round}-{i}")))).await.unwrap();
            }
            node.sync().await.unwrap();
            cluster.world.sleep(SECOND / 10).await;
        }
        assert_eq!(cluster.world.count(Mark::VolumeFull), 0);
        assert!(cluster.world.count(Mark::BytesReused) > 256 * MIB);
    });
}

/// The files are all in their inodes, so it is the tree and the index that must grow into the gaps.
#[test]
fn commits_merges_and_compactions_use_up_single_sectors() {
    // The second can't keep all those sectors in its pool.
    let few_at_hand = Settings { pool_extents: 64, ..Settings::default() };
    for (servers, settings) in [(1, Settings::default()), (3, few_at_hand)] {
        play(0..1, Shape { servers, settings, ..usual(128 << 20) }, async |cluster, nodes: [Client; 3]| {
            leave_single_sectors(cluster, &nodes[0]).await;
            let (before, mut random) = (drained(cluster).await.free_bytes, cluster.world.random());
            assert!(before > 40 * MIB);

            cluster.judge.model.lock().may_be_full = true;
            let mut make = async |number: u64| {
                let node = &nodes[number as usize / 500 % nodes.len()];
                let ino = node.create(Ino::ROOT, &hashed(number), FileType::Regular).await?;
                node.write(ino, 0, Blob::noise(&mut random, 500)).await?;
                node.tag(ino, "own", &hashed(number)).await?;
                if number % 500 == 499 {
                    node.sync().await?;
                    cluster.world.sleep(SECOND).await;
                }
                Ok::<_, Error>(())
            };
            let mut files = 0;
            while make(files).await.is_ok() {
                files += 1;
            }
            cluster.judge.model.lock().may_be_full = false;
            for node in &nodes {
                node.sync().await.unwrap();
            }
            let after = drained(cluster).await.free_bytes;
            assert!(after < before / 4 && files > 25_000, "{files} files left {after} bytes of {before}");
            assert!(cluster.world.count(Mark::CommitInCrumbs) > 0);

            for number in 0..files {
                nodes[1].call(Op::Unlink((Ino::ROOT, hashed(number)))).await.unwrap();
            }
            nodes[1].sync().await.unwrap();
        });
    }
}

/// Nodes keep what is left of their grants, so there would soon be no large extent for the next.
#[test]
fn many_nodes_write_files_of_all_kinds_into_single_sectors() {
    play(0..1, usual(128 << 20), async |cluster, [first]| {
        leave_single_sectors(cluster, &first).await;
        let (mut random, mut nodes) = (cluster.world.random(), Vec::new());
        for index in 1..=24 {
            let node = cluster.join(index).await.unwrap();
            let ino = tagged_file(&node, &format!("{index:x>250}")).await;
            node.write(ino, 0, Blob::noise(&mut random, 300_000)).await.unwrap();
            node.tag(ino, "long", &"v".repeat(1000)).await.unwrap();
            node.sync().await.unwrap();
            nodes.push(node);
        }
        drained(cluster).await;
    });
}

/// Kept whole, each would take one of the reserve's large extents when it was merged, until none was left to merge with.
#[test]
fn long_attributes_and_links_are_kept_in_single_sectors() {
    play(0..1, usual(64 << 20), async |cluster, [node, other]| {
        leave_single_sectors(cluster, &node).await;
        let mut random = cluster.world.random();
        for number in 0..100 {
            let ino = tagged_file(&node, &number.to_string()).await;
            for bytes in [2048, 65536, 4097, 4096, 2049, 65536] {
                let (name, value) = (String::from("user.long"), Blob::noise(&mut random, bytes));
                let existing = shoal_node::Existing::Either;
                node.call(Op::SetXattr { ino, name: name.clone(), value, existing }).await.unwrap();
                other.call(Op::GetXattr { ino, name }).await.unwrap();
            }
            other.call(Op::ListXattrs(ino)).await.unwrap();
        }
        // The model knows only short targets, so it must not see these.
        let target = filling::letters(&mut random, 4095).into_bytes();
        let names = || (0..500).map(|number| format!("link{number}").into_bytes());
        for name in names() {
            node.node.create(Ino::ROOT, &name, shoal_node::New::symlink(&target)).await.unwrap();
        }
        node.sync().await.unwrap();
        drained(cluster).await;
        for name in names() {
            let link = other.node.lookup(Ino::ROOT, &name).await.unwrap();
            assert_eq!((link.size, &other.node.read_link(link.ino).await.unwrap()), (4095, &target));
            assert!(other.node.list_xattrs(link.ino).await.unwrap().is_empty());
            other.node.unlink(Ino::ROOT, &name).await.unwrap();
        }
        for number in 0..50 {
            other.call(Op::Unlink((Ino::ROOT, number.to_string()))).await.unwrap();
        }
        other.sync().await.unwrap();
    });
}
