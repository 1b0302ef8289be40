//! Listings that read a view, while other nodes change the directory and commit only when they must.

use futures::future::join_all;
use shoal_env::Mark;
use shoal_format::Timestamp;
use shoal_node::{SetAttr, SetTime};
use shoal_sim::model::Op;

use super::*;

/// Makes and removes names with no pattern, which all draw from one pool.
async fn churn(node: &Client, steps: u64) {
    for _ in 0..steps {
        let draw = node.node.env().random();
        let name = format!("{:x}", (draw % 400).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let _ = match draw >> 32 & 3 {
            0 => node.call(Op::Unlink((Ino::ROOT, name))).await.map(drop),
            _ => node.create(Ino::ROOT, &name, FileType::Regular).await.map(drop),
        };
        node.node.env().sleep(SECOND / 100).await;
    }
}

async fn list(node: &Client, most: usize, pause: Duration) {
    node.call(Op::ListAll { dir: Ino::ROOT, most, pause }).await.unwrap();
}

#[test]
fn a_listing_shows_what_was_never_synced_through_a_failover_and_a_fence() {
    play(0..6, small(), async |cluster, [lister, writers @ ..]: [Client; 4]| {
        let round = async |writers: &[Client]| {
            let listing = async {
                for _ in 0..3 {
                    cluster.world.sleep(SECOND / 5).await;
                    list(&lister, 7, SECOND / 200).await;
                }
            };
            futures::join!(join_all(writers.iter().chain([&lister]).map(|node| churn(node, 80))), listing);
        };
        let first = cluster.leader().await;
        round(&writers).await;
        first.strike(Blow::Kill);
        round(&writers).await;
        writers[2].process.strike(Blow::PowerLoss);
        round(&writers[..2]).await;
        assert!(lister.process.count(Mark::ListedFromView) >= 3);
        assert_eq!(cluster.world.count(Mark::NodeFenced), 1);
    });
}

#[test]
fn a_slow_listing_recalls_only_the_directory_and_outlasts_its_view() {
    let settings = Settings { commit_interval: SECOND / 10, lock_idle_time: 2 * SECOND, ..small().settings };
    play(0..3, Shape { settings, ..small() }, async |cluster, [lister, writers @ ..]: [Client; 4]| {
        let make = async |node: &Client, count: u64| {
            for _ in 0..count {
                let name = format!("{:016x}", node.node.env().random());
                node.create(Ino::ROOT, &name, FileType::Regular).await.unwrap();
                cluster.world.sleep(SECOND / 50).await;
            }
        };
        join_all(writers.iter().map(|node| make(node, 300))).await;
        let before = cluster.world.count(Mark::LockRecalled);
        let listing = async {
            list(&lister, 20, SECOND / 20).await;
            cluster.world.count(Mark::LockRecalled) - before
        };
        let (_, recalls) = futures::join!(join_all(writers.iter().map(|node| make(node, 250))), listing);
        // For each view, the directory goes from each node to the lister, and back.
        let views = 1 + lister.process.count(Mark::ListingOvertaken);
        assert!(views > 1 && recalls <= 6 * views, "{recalls} for {views}");
    });
}

#[test]
fn a_listing_that_loses_its_lock_shows_its_own_nodes_changes() {
    play(0..3, small(), async |_, [lister, other]| {
        for name in ["a", "b", "c"] {
            other.create(Ino::ROOT, name, FileType::Regular).await.unwrap();
        }
        lister.create(Ino::ROOT, "z", FileType::Regular).await.unwrap();
        // The lock on the other names falls idle in the first pause. `z` and the directory stay ours, uncommitted.
        list(&lister, 1, 40 * SECOND).await;
        assert_eq!(lister.process.count(Mark::ListedFromView), 1);
    });
}

#[test]
fn a_change_to_a_busy_directory_is_never_hidden_by_a_later_time() {
    play(0..3, small(), async |_, nodes: [Client; 3]| {
        join_all(nodes.iter().map(|node| churn(node, 30))).await;
        let [setter, writer, _] = &nodes;
        let now = setter.node.stat(Ino::ROOT).await.unwrap().mtime;
        let future = Timestamp(now.0 + (1000 * SECOND).as_nanos() as i128);
        let set = SetAttr { mtime: Some(SetTime::To(future)), ..SetAttr::default() };
        setter.node.set_attr(Ino::ROOT, set).await.unwrap();
        writer.create(Ino::ROOT, "new", FileType::Regular).await.unwrap();
        assert_eq!(writer.node.glance(Ino::ROOT).await.unwrap().nlink, 1, "it isn't busy");
        assert!(setter.node.stat(Ino::ROOT).await.unwrap().mtime < future);
    });
}

#[test]
fn a_listing_goes_on_past_a_whole_batch_of_names_that_were_removed() {
    let settings = Settings { merge_delay: 20 * SECOND, ..small().settings };
    play(0..1, Shape { settings, ..small() }, async |cluster, [lister, other]| {
        for n in 0..800 {
            other.create(Ino::ROOT, &format!("{n:03}"), FileType::Regular).await.unwrap();
        }
        other.sync().await.unwrap();
        drained(cluster).await;
        // The main tree still has these.
        for n in 200..700 {
            other.call(Op::Unlink((Ino::ROOT, format!("{n:03}")))).await.unwrap();
        }
        let recalling = async {
            cluster.world.sleep(SECOND).await;
            other.create(Ino::ROOT, "999", FileType::Regular).await.unwrap();
        };
        futures::join!(list(&lister, 100, 3 * SECOND), recalling);
        assert_eq!(lister.process.count(Mark::ListedFromView), 1);
    });
}
