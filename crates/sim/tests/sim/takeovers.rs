//! What a failover costs, and thousands of nodes that go through one.

use futures::future::join_all;
use shoal_env::Mark;

use super::followers::{always, go_to_standby};
use super::*;

/// The standby's copy lacks the last commits, and in the second round a whole checkpoint.
#[test]
fn a_standby_that_was_following_takes_over_from_its_copy() {
    for (files_unheard, has_head_start) in [(3, true), (200, false)] {
        play(0..3, always(), async |cluster, [writer, reader]| {
            let (leader, standby) = (cluster.leader().await, go_to_standby(cluster, &reader).await);
            let mut files = 0..;
            let mut commit = async || {
                tagged_file(&writer, &format!("f{}", files.next().unwrap())).await;
                writer.sync().await.unwrap();
            };
            let checkpoints = cluster.world.count(Mark::Checkpoint);
            while cluster.world.count(Mark::Checkpoint) == checkpoints {
                commit().await;
            }
            commit().await;
            reader.search(tag("a=x")).await.unwrap();
            sever(cluster, leader.machine, [standby]);
            for _ in 0..files_unheard {
                commit().await;
            }
            assert_eq!(cluster.world.count(Mark::Checkpoint) == checkpoints + 1, has_head_start);
            leader.strike(Blow::PowerLoss);
            commit().await;
            assert_eq!(cluster.world.count(Mark::HeadStart), u64::from(has_head_start));
            assert_eq!(reader.search(tag("a=x")).await.unwrap().len(), files.start);
            reader.read_everything().await.unwrap();
            cluster.world.heal();
        });
    }
}

#[test]
fn an_election_ends_however_slow_the_disks_are() {
    for (servers, disks, millis) in
        [(3, 1, 100), (5, 2, 600), (3, 3, 2000), (7, 1, 5000), (4, 2, 5000), (7, 3, 10_000)]
    {
        play(0..2, Shape { servers, disks, ..small() }, async |cluster, []| {
            let (world, leader, access) =
                (&cluster.world, cluster.leader().await, Duration::from_millis(millis));
            world.sleep(2 * SECOND).await;
            world.slow_disks.lock().extend(cluster.stores().map(|store| (store, access)));
            leader.strike(Blow::Kill);
            world.sleep(10 * SECOND + 30 * access).await;
            assert_eq!(world.count(Mark::TookLead), 2, "{servers} servers, {disks} disks, {access:?}");
            world.slow_disks.lock().clear();
        });
    }
}

/// They are more than a lobby holds.
#[test]
fn thousands_of_nodes_join_at_once_and_come_back_after_a_failover() {
    let count = 3000;
    let physics = Physics { network_delay: Duration::from_millis(5), ..Physics::default() };
    let shape = Shape { settings: Settings::default(), physics, disk_bytes: 1 << 36, ..small() };
    play(0..1, shape, async |cluster, []| {
        let leader = cluster.leader().await;
        let nodes = join_all((0..count).map(|index| cluster.join(index))).await;
        let writer = nodes[0].as_ref().unwrap();
        leader.strike(Blow::PowerLoss);
        tagged_file(writer, "f").await;
        writer.sync().await.unwrap();
        cluster.world.sleep(5 * SECOND).await;
        let marks = [Mark::LocksRedeclared, Mark::TookLead, Mark::NodeFenced, Mark::HandshakeEvicted];
        assert_eq!(marks.map(|mark| cluster.world.count(mark)), [count as u64, 2, 0, 0]);
        join_all(nodes.iter().flatten().map(|node| {
            node.process.run({
                let node = node.node.clone();
                async move { node.leave().await.unwrap() }
            })
        }))
        .await;
    });
}
