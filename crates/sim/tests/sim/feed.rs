//! The changes since a snapshot, and the temporary snapshots that they are read from. The seeds with snapshots judge them too.

use futures::{FutureExt, StreamExt, TryStreamExt};
use shoal_format::snapshot::HOLD_TIME;
use shoal_node::Until;
use shoal_sim::feed::apply;
use shoal_sim::model::Op;

use super::*;

async fn temporary(cluster: &Cluster) -> usize {
    cluster.world.sleep(3 * SECOND).await;
    state(cluster).await.snapshots().live().filter(|it| it.is_temporary()).count()
}

/// Has space that was freed lately overwritten.
async fn reuse_space(node: &Client) {
    for _ in 0..6 {
        let ino = tagged_file(node, "churn").await;
        for at in 0..4 {
            node.write(ino, at * MIB, Blob::noise(&mut node.judge.world.random(), MIB as usize))
                .await
                .unwrap();
        }
        node.sync().await.unwrap();
        node.call(Op::Unlink((Ino::ROOT, "churn".into()))).await.unwrap();
        node.sync().await.unwrap();
        node.judge.world.sleep(SECOND).await;
    }
}

#[test]
fn a_follower_that_lags_through_failovers_misses_nothing_and_repeats_nothing() {
    play(0..3, small(), async |cluster, [writer, reader]| {
        let first = writer.create_snapshot().await.unwrap();
        let mut paths = reader.paths_of_snapshot(cluster, &first).await.unwrap();
        let mut feed = reader.feed(&first, Until::Follow);
        assert_eq!(temporary(cluster).await, 1);
        for turn in 0..4 {
            for number in 0..20 {
                tagged_file(&writer, &format!("{turn}-{number}")).await;
            }
            writer.call(Op::Unlink((Ino::ROOT, format!("0-{turn}")))).await.unwrap();
            writer.sync().await.unwrap();
            match turn {
                1 => cluster.world.sleep(2 * HOLD_TIME).await,
                _ => restart(cluster, cluster.leader().await.machine),
            }
            reuse_space(&writer).await;
            // A new leader keeps for a while even those that are released.
            assert!((1..=turn + 1).contains(&temporary(cluster).await));
            paths = apply(paths, &feed.next().await.unwrap().unwrap());
        }
        let last = writer.create_snapshot().await.unwrap();
        assert_eq!(paths, reader.paths_of_snapshot(cluster, &last).await.unwrap());
        cluster.world.sleep(HOLD_TIME).await;
        assert_eq!(temporary(cluster).await, 2);
        drop(feed);
        assert_eq!(temporary(cluster).await, 0);
    });
}

#[test]
fn a_temporary_snapshot_goes_when_its_reader_has_died_or_it_keeps_the_volume_full() {
    play(0..2, small(), async |cluster, [writer, reader]| {
        let first = writer.create_snapshot().await.unwrap();
        let _abandoned = reader.feed(&first, Until::Follow);
        assert_eq!(temporary(cluster).await, 1);
        reader.process.strike(Blow::Kill);
        assert_eq!(temporary(cluster).await, 1);
        cluster.world.sleep(HOLD_TIME).await;
        assert_eq!(temporary(cluster).await, 0);

        let piece = Blob::noise(&mut cluster.world.random(), MIB as usize);
        writer.write(tagged_file(&writer, "held").await, 0, piece.clone()).await.unwrap();
        let held = writer.node.temporary_snapshot().await.unwrap();
        writer.call(Op::Unlink((Ino::ROOT, "held".into()))).await.unwrap();
        writer.sync().await.unwrap();
        assert_eq!(temporary(cluster).await, 1);
        fill(&writer, "all", &piece).await;
        assert_eq!((temporary(cluster).await, held.is_deleted().await), (0, Ok(true)));
        writer.call(Op::Unlink((Ino::ROOT, "all".into()))).await.unwrap();
        writer.sync().await.unwrap();
    });
}

#[test]
fn a_reader_that_stops_at_any_moment_holds_up_no_other() {
    let settings = Settings { node_cache_bytes: 8 * MIB, ..small().settings };
    play(0..1, Shape { settings, ..small() }, async |cluster, [writer]| {
        let first = writer.create_snapshot().await.unwrap();
        for number in 0..300 {
            tagged_file(&writer, &hashed(number)).await;
        }
        writer.sync().await.unwrap();
        drained(cluster).await;
        let second = Until::Snapshot(writer.create_snapshot().await.unwrap());
        for polls in 1..5 {
            let reader = cluster.join(polls).await.unwrap();
            let mut stopped = reader.feed(&first, second.clone()).fuse();
            for _ in 0..polls {
                cluster.world.sleep(SECOND).await;
                stopped.next().now_or_never();
            }
            let all = cluster.promptly("another reader", reader.feed(&first, second.clone()).try_concat());
            assert_eq!(all.await.unwrap().len(), 300);
        }
    });
}
