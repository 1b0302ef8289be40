//! Syncs on many stores, of which some are slow.

use futures::future::join_all;
use shoal_env::Mark;

use super::*;

const MILLI: Duration = Duration::from_millis(1);

fn hedging() -> Shape {
    Shape { disks: 8, settings: Settings { hedge_delay: 10 * MILLI, ..small().settings }, ..small() }
}

/// The bytes that each store has been sent.
async fn written(cluster: &Cluster) -> Vec<u64> {
    let volume = Volume::open(&cluster.devices(&cluster.outside.env()), Access::Observer, 0).await.unwrap();
    join_all(volume.disks().map(async |disk| disk.traffic().await.unwrap().unwrap().bytes_written)).await
}

async fn write_mebibytes(node: &Client, name: &str, count: u64) {
    let ino = node.create(Ino::ROOT, name, FileType::Regular).await.unwrap();
    let piece = Blob(vec![7; MIB as usize / 4].into());
    for at in 0..4 * count {
        node.write(ino, at * MIB / 4, piece.clone()).await.unwrap();
        node.sync().await.unwrap();
    }
}

#[test]
fn a_sync_goes_round_a_silent_store_and_its_late_write_harms_nobody() {
    play(0..3, hedging(), async |cluster, [node, other]| {
        let (world, mut made) = (&cluster.world, 0);
        let mut commit = async || {
            made += 1;
            tagged_file(&node, &format!("f{made}")).await;
            cluster.promptly("a sync", node.sync()).await.unwrap();
            world.sleep(SECOND / 10).await;
        };
        commit().await;
        // Sooner or later it is the one that the node writes to.
        for store in cluster.stores() {
            world.heal();
            world.cut(node.process.machine, store, LONG);
            commit().await;
            if world.count(Mark::HedgeWon) > 0 {
                break;
            }
        }
        for _ in 0..5 {
            commit().await;
        }
        assert_eq!([Mark::HedgeWon, Mark::SlowSpaceReturned].map(|mark| world.count(mark)), [1, 1]);

        // What was given back is written again before the first copy arrives.
        world.sleep(SECOND).await;
        write_mebibytes(&other, "data", 24).await;
        world.heal();
        world.sleep(5 * SECOND).await;
        assert_eq!(other.search(tag("a=x")).await.unwrap().len(), made);
    });
}

#[test]
fn few_commits_are_hedged_where_all_stores_are_slow() {
    play(0..2, hedging(), async |cluster, [node]| {
        tagged_file(&node, "first").await;
        node.sync().await.unwrap();
        cluster.world.sleep(SECOND).await;
        cluster.stores().for_each(|store| cluster.world.delay(store, 20 * MILLI..=40 * MILLI));
        for file in 0..60 {
            tagged_file(&node, &format!("f{file}")).await;
            node.sync().await.unwrap();
        }
        let hedged = cluster.world.count(Mark::CommitHedged);
        assert!((1..8).contains(&hedged), "{hedged}");
    });
}

#[test]
fn among_many_disks_those_of_the_journal_are_filled_last() {
    let mut shape = Shape { disks: 16, ..small() };
    (shape.settings.pool_bytes, shape.settings.page_bytes) = (16 * MIB, 16 << 10);
    play(0..1, shape, async |cluster, [node]| {
        let (ino, piece) = (tagged_file(&node, "first").await, Blob(vec![7; MIB as usize].into()));
        for at in 0..300 {
            node.write(ino, at * MIB, piece.clone()).await.unwrap();
        }
        node.sync().await.unwrap();
        let early = written(cluster).await;
        assert!(early[..2].iter().all(|bytes| *bytes < 8 * MIB), "{early:?}");
        fill(&node, "rest", &piece).await;
        let full = written(cluster).await;
        // The rest is the volume's reserve.
        assert!(full.iter().all(|bytes| *bytes > 16 * MIB), "{full:?}");
    });
}

#[test]
fn seeds_on_many_disks_keep_every_promise() {
    let batch = pass(0..40, shoal_sim::run_on_many_disks);
    for mark in [Mark::HedgeWon, Mark::SlowSpaceReturned] {
        assert!(batch.seeds_with.get(mark) > 2, "{mark:?} in {} seeds", batch.seeds_with.get(mark));
    }
}
