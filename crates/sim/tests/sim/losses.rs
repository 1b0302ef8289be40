//! Links that lose packets. That costs their nodes time and nothing more, and excuses no other node.

use std::cell::Cell;

use futures::future::join_all;
use shoal_env::Mark;
use shoal_sim::model::Op;

use super::*;

fn shape() -> Shape {
    let mut shape = Shape { servers: 3, ..small() };
    shape.settings.absence_timeout = Settings::default().absence_timeout;
    shape
}

fn lose(cluster: &Cluster, nodes: &[Client], share: f64) {
    nodes.iter().for_each(|node| cluster.world.lose(node.process.machine, share));
}

/// Throughout `fault`, each node keeps changing a file of its own without syncing, and now and then its neighbour's.
async fn work_through(cluster: &Cluster, nodes: &[Client], fault: impl Future<Output = ()>) {
    let mut files = Vec::new();
    for (i, node) in nodes.iter().enumerate() {
        files.push(tagged_file(node, &format!("f{i}")).await);
    }
    let is_over = Cell::new(false);
    let working = nodes.iter().enumerate().map(async |(i, node)| {
        for turn in (0..).take_while(|_| !is_over.get()) {
            let ino = files[(i + usize::from(turn % 5 == 4)) % files.len()];
            node.write(ino, 0, "unsynced".into()).await.unwrap();
            cluster.world.sleep(SECOND / 5).await;
        }
        node.sync().await.unwrap();
    });
    let failing = async {
        cluster.world.sleep(2 * SECOND).await;
        fault.await;
        cluster.world.heal();
        is_over.set(true);
    };
    futures::join!(join_all(working), failing);
    assert_eq!(cluster.judge.model.lock().lost_changes(), 0);
}

async fn lossy_nodes(cluster: &Cluster, count: usize) {
    cluster.until("lossy", |it| it.members.iter().filter(|member| member.is_lossy.0).count() == count).await;
}

#[test]
fn nodes_that_lose_half_their_packets_lose_no_work_however_many_they_are() {
    let excused = Cell::new(0);
    for count in [1, 4, 8, 12] {
        play(0..3, shape(), async |cluster, nodes: [Client; 12]| {
            work_through(cluster, &nodes, async {
                lose(cluster, &nodes[..count], 0.5);
                cluster.world.sleep(70 * SECOND).await;
            })
            .await;
            assert_eq!(cluster.world.count(Mark::NodeFenced), 0);
            assert!(count == 12 || cluster.world.count(Mark::SteppedAside) == 0);
            excused.set(excused.get() + cluster.world.count(Mark::LossExcused));
        });
    }
    assert!(excused.get() > 0);
}

/// The new leader can measure nothing, since none of their packets gets through at first.
#[test]
fn a_new_leader_knows_which_nodes_lose_packets() {
    for count in [2, 6] {
        play(0..3, shape(), async |cluster, nodes: [Client; 9]| {
            work_through(cluster, &nodes, async {
                lose(cluster, &nodes[..count], 0.5);
                cluster.world.sleep(20 * SECOND).await;
                restart(cluster, cluster.leader().await.machine);
                nodes[..count]
                    .iter()
                    .for_each(|node| sever(cluster, node.process.machine, cluster.servers()));
                cluster.world.sleep(18 * SECOND).await;
            })
            .await;
            assert_eq!(cluster.world.count(Mark::NodeFenced), 0);
            assert!(cluster.world.count(Mark::LossExcused) > 0);
            lossy_nodes(cluster, 0).await;
        });
    }
}

/// Gives how long `reader` waits for a file of `dead`, which loses power.
async fn wait_for_the_dead(cluster: &Cluster, dead: &Client, ino: Ino, reader: &Client) -> Duration {
    dead.write(ino, 0, "saved".into()).await.unwrap();
    dead.sync().await.unwrap();
    dead.process.strike(Blow::PowerLoss);
    let began = cluster.world.elapsed();
    reader.call(Op::Read { ino, offset: 0, len: 5 }).await.unwrap();
    cluster.world.elapsed() - began
}

#[test]
fn a_dead_machines_locks_go_after_a_lease_however_many_others_lose_packets() {
    for (count, share) in [(3, 0.25), (3, 0.5), (8, 0.25), (8, 0.5)] {
        play(0..3, shape(), async |cluster, [dead, reader, others @ ..]: [Client; 10]| {
            let ino = tagged_file(&dead, "file").await;
            work_through(cluster, &others, async {
                lose(cluster, &others[..count], share);
                cluster.world.sleep(20 * SECOND).await;
                let waited = wait_for_the_dead(cluster, &dead, ino, &reader).await;
                assert!(
                    waited < cluster.shape.settings.lease * 3 / 2,
                    "{waited:?} beside {count} at {share}"
                );
            })
            .await;
        });
    }
}

#[test]
fn a_lossy_machine_that_dies_keeps_its_locks_until_absence_timeout_but_only_while_it_is_lossy() {
    for (has_healed, leases) in [(false, 16..19), (true, 1..2)] {
        play(0..3, shape(), async |cluster, [dead, reader, _third]| {
            let ino = tagged_file(&dead, "file").await;
            cluster.world.lose(dead.process.machine, 0.5);
            cluster.world.sleep(20 * SECOND).await;
            lossy_nodes(cluster, 1).await;
            if has_healed {
                cluster.world.heal();
                lossy_nodes(cluster, 0).await;
            }
            let waited = wait_for_the_dead(cluster, &dead, ino, &reader).await;
            let in_leases = waited.div_duration_f64(cluster.shape.settings.lease).round() as u32;
            assert!(leases.contains(&in_leases), "{waited:?}");
        });
    }
}

/// It costs them one stall, if the locks were spread when the path failed.
#[test]
fn a_node_that_cannot_reach_the_lock_servers_stalls_the_others_once() {
    let mut shape = Shape { servers: 4, ..shape() };
    shape.settings.leader_locks_per_s = 0;
    for unreached in [1, 3] {
        play(0..3, shape.clone(), async |cluster, [one, other, idle]| {
            let is_spread_over = |count| move |it: &Status| it.lock_servers.len() == count && !it.recovering;
            cluster.until("spread", is_spread_over(3)).await;
            let (ino, leader) = (tagged_file(&one, "file").await, cluster.leader().await.machine);
            sever(
                cluster,
                idle.process.machine,
                cluster.servers().filter(|it| *it != leader).take(unreached),
            );
            let (mut stalls, began) = (0, cluster.world.elapsed());
            while let before = cluster.world.elapsed()
                && before < began + 300 * SECOND
            {
                one.write(ino, 0, "one".into()).await.unwrap();
                other.write(ino, 0, "other".into()).await.unwrap();
                stalls += u32::from(cluster.world.elapsed() - before > 2 * SECOND);
                cluster.world.sleep(SECOND).await;
            }
            assert!(stalls <= 1, "{stalls} stalls");
            assert!(cluster.world.count(Mark::StandbyUnreached) > 0);
            cluster.until("spread over the rest", is_spread_over(3 - unreached)).await;
            cluster.world.heal();
            cluster.until("spread over all", is_spread_over(3)).await;
        });
    }
}
