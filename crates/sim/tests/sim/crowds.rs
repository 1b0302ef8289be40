//! Many nodes in one directory, with names that no range can keep apart.

use futures::future::join_all;
use shoal_env::Mark;
use shoal_sim::model::Op;

use super::*;

/// Each node makes a count of its own, and now and then the next of its neighbour's. Between those it
/// makes and removes names that all draw from one pool. The model judges who gets which.
async fn crowd(cluster: &Cluster, nodes: &[Client], round: u64) {
    let work = async |(me, node): (usize, &Client)| {
        for n in round * 40..(round + 1) * 40 {
            let draw = node.node.env().random();
            let pooled = format!("{:x}", (draw % 300).wrapping_mul(0x9e37_79b9_7f4a_7c15));
            let _ = node.create(Ino::ROOT, &format!("{n}.{me}"), FileType::Regular).await;
            let _ = match draw >> 32 & 15 {
                0 => node
                    .create(Ino::ROOT, &format!("{}.{}", n + 2, me ^ 1), FileType::Regular)
                    .await
                    .map(drop),
                1 => node.sync().await,
                2 | 3 => node.call(Op::Unlink((Ino::ROOT, pooled.as_str().into()))).await.map(drop),
                _ => node.create(Ino::ROOT, &pooled, FileType::Regular).await.map(drop),
            };
            cluster.world.sleep(SECOND / 100).await;
        }
    };
    join_all(nodes.iter().enumerate().map(work)).await;
}

#[test]
fn no_name_is_made_twice_through_a_failover_and_a_fence() {
    for merge_delay in [SECOND / 10, 2 * SECOND] {
        let settings = Settings { name_filter_misses: 4, merge_delay, ..small().settings };
        play(0..10, Shape { settings, ..small() }, async |cluster, nodes: [Client; 4]| {
            let first = cluster.leader().await;
            crowd(cluster, &nodes, 0).await;
            crowd(cluster, &nodes, 1).await;
            first.strike(Blow::Kill);
            crowd(cluster, &nodes, 2).await;
            nodes[3].process.strike(Blow::PowerLoss);
            for round in 3..6 {
                crowd(cluster, &nodes[..3], round).await;
            }
            for leader in [first, cluster.leader().await] {
                assert!(leader.count(Mark::VacancyGranted) > 0);
            }
            assert!(cluster.world.count(Mark::NamesGuessed) > 0);
            assert_eq!(cluster.world.count(Mark::NodeFenced), 1);
        });
    }
}
