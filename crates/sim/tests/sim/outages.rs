//! Failures of the network that are no node's fault, and so must cost none.

use futures::future::join_all;
use shoal_env::Mark;
use shoal_sim::model::Op;

use super::*;

fn shape() -> Shape {
    let mut shape = Shape { disks: 2, servers: 3, ..small() };
    shape.settings.absence_timeout = Settings::default().absence_timeout;
    shape
}

fn machines(nodes: &[Client]) -> Vec<Machine> {
    nodes.iter().map(|node| node.process.machine).collect()
}

/// Cuts `one` off from `others`, both ways, for a while.
fn sever_for(cluster: &Cluster, one: Machine, others: &[Machine], time: Duration) {
    for other in others {
        cluster.world.cut(one, *other, time);
        cluster.world.cut(*other, one, time);
    }
}

/// Each node has a file that isn't synced when `outage` begins, and then wants all the others'.
async fn ride_out(cluster: &Cluster, nodes: &[Client], outage: impl Future<Output = ()>) {
    let mut files = Vec::new();
    for (i, node) in nodes.iter().enumerate() {
        files.push(tagged_file(node, &format!("f{i}")).await);
    }
    for (node, ino) in nodes.iter().zip(&files) {
        node.write(*ino, 0, "unsynced".into()).await.unwrap();
    }
    outage.await;
    let working = nodes.iter().map(async |node| {
        for ino in &files {
            node.write(*ino, 100, "shared".into()).await.unwrap();
        }
        node.sync().await.unwrap();
    });
    cluster.promptly("writing", join_all(working)).await;
    assert_eq!((cluster.world.count(Mark::NodeFenced), cluster.judge.model.lock().lost_changes()), (0, 0));
}

/// After a long outage the others are back five seconds after the first, which is more than a lease.
fn staggered(time: Duration, index: usize) -> Duration {
    if index == 0 { time } else { time + (time / 2).min(5 * SECOND) + SECOND / 10 * index as u32 }
}

#[test]
fn nodes_that_are_all_cut_off_from_the_servers_are_not_fenced() {
    for (servers, seconds) in [(1, 10), (3, 3), (3, 5), (3, 10), (3, 30)] {
        play(0..5, Shape { servers, ..shape() }, async |cluster, nodes: [Client; 6]| {
            ride_out(cluster, &nodes, async {
                for (i, node) in machines(&nodes).into_iter().enumerate() {
                    sever_for(
                        cluster,
                        node,
                        &Vec::from_iter(cluster.servers()),
                        staggered(seconds * SECOND, i),
                    );
                }
            })
            .await;
            assert!(seconds < 10 || cluster.world.count(Mark::OutageExcused) > 0);
        });
    }
}

/// Cuts all nodes off from the servers. The first is back this `soon` after a new leader is, and the rest `later` still.
async fn span_a_failover(cluster: &Cluster, nodes: &[Client], soon: Duration, later: Duration) {
    let servers = Vec::from_iter(cluster.servers());
    let cut_off = |nodes: &[Client], time| {
        machines(nodes).into_iter().for_each(|node| sever_for(cluster, node, &servers, time))
    };
    cut_off(nodes, LONG);
    while cluster.world.count(Mark::ElectionWon) < 2 {
        cluster.world.sleep(SECOND / 100).await;
    }
    cluster.world.sleep(soon).await;
    cluster.world.heal();
    cut_off(&nodes[1..], later);
}

/// The successor hears its first node so soon that it sees no outage by itself.
#[test]
fn nor_are_they_if_the_outage_ends_just_after_the_leader_has_stepped_aside() {
    for (soon, later) in [(SECOND * 3 / 4, shape().settings.lease), (Duration::ZERO, 5 * SECOND)] {
        play(0..10, shape(), async |cluster, nodes: [Client; 6]| {
            ride_out(cluster, &nodes, span_a_failover(cluster, &nodes, soon, later)).await;
            assert_eq!(cluster.world.count(Mark::SteppedAside), 1);
        });
    }
}

/// Here nobody can tell the successor that there was an outage.
#[test]
fn nor_are_they_if_the_leader_dies_during_the_outage() {
    play(0..10, shape(), async |cluster, nodes: [Client; 6]| {
        ride_out(cluster, &nodes, async {
            let leader = cluster.leader().await;
            let dying = async {
                cluster.world.sleep(3 * SECOND).await;
                leader.strike(Blow::Kill);
            };
            let outage = span_a_failover(cluster, &nodes, SECOND * 3 / 4, cluster.shape.settings.lease);
            futures::join!(outage, dying);
            assert_eq!(cluster.world.count(Mark::SteppedAside), 0);
        })
        .await;
    });
}

#[test]
fn nor_are_they_if_an_idle_node_was_spared() {
    play(0..5, shape(), async |cluster, [_idle, nodes @ ..]: [Client; 7]| {
        ride_out(cluster, &nodes, async {
            for (i, node) in machines(&nodes).into_iter().enumerate() {
                sever_for(cluster, node, &Vec::from_iter(cluster.servers()), staggered(15 * SECOND, i));
            }
        })
        .await;
        assert!(cluster.world.count(Mark::OutageExcused) > 0);
    });
}

#[test]
fn a_total_outage_costs_no_node() {
    play(0..20, shape(), async |cluster, nodes: [Client; 6]| {
        ride_out(cluster, &nodes, async {
            let (stores, servers) = (Vec::from_iter(cluster.stores()), Vec::from_iter(cluster.servers()));
            servers.iter().for_each(|server| sever_for(cluster, *server, &stores, 30 * SECOND));
            for (i, node) in machines(&nodes).into_iter().enumerate() {
                sever_for(cluster, node, &[&stores[..], &servers].concat(), staggered(32 * SECOND, i));
            }
        })
        .await;
    });
}

/// TCP sends again after 26 s and after 52, so a node that had anything under way stays mute long after the outage.
/// The leader had nothing under way, and its recalls arrive at once.
#[test]
fn a_node_that_hears_the_leader_but_is_not_heard_connects_again_with_time_to_spare() {
    for is_total in [true, false] {
        play(0..5, shape(), async |cluster, [mute, other, third]| {
            let mut files = Vec::new();
            for i in 0..12 {
                files.push(tagged_file(&mute, &format!("f{i}")).await);
            }
            for ino in &files {
                mute.write(*ino, 0, "unsynced".into()).await.unwrap();
            }
            let (stores, servers) = (Vec::from_iter(cluster.stores()), Vec::from_iter(cluster.servers()));
            servers
                .iter()
                .for_each(|server| cluster.world.back_off(mute.process.machine, *server, 52 * SECOND));
            if is_total {
                servers.iter().for_each(|server| sever_for(cluster, *server, &stores, 30 * SECOND));
            }
            let lost = if is_total { [&stores[..], &servers].concat() } else { servers };
            for node in [&mute, &other, &third] {
                sever_for(cluster, node.process.machine, &lost, 30 * SECOND);
            }
            cluster.world.sleep(30 * SECOND).await;
            let recalling = files.iter().zip(0..).map(async |(ino, turn)| {
                cluster.world.sleep(turn * SECOND).await;
                other.write(*ino, 100, "shared".into()).await.unwrap();
            });
            let returning = async {
                let healed = cluster.world.elapsed();
                mute.sync().await.unwrap();
                cluster.world.elapsed() - healed
            };
            let (_, away) = futures::join!(join_all(recalling), returning);
            assert_eq!(
                (cluster.world.count(Mark::NodeFenced), cluster.judge.model.lock().lost_changes()),
                (0, 0)
            );
            assert!(away < cluster.shape.settings.lease, "it took {away:?} of the two leases that it has");
        });
    }
}

#[test]
fn a_node_that_misses_a_failover_is_fenced_only_once_somebody_waits() {
    play(0..5, shape(), async |cluster, [absent, other, _third]| {
        let ino = tagged_file(&absent, "file").await;
        absent.sync().await.unwrap();
        absent.process.strike(Blow::Pause(LONG));
        cluster.leader().await.strike(Blow::Kill);
        cluster.world.sleep(20 * SECOND).await;
        assert!(cluster.status().await.unwrap().recovering && cluster.world.count(Mark::NodeFenced) == 0);
        other.call(Op::Stat(ino)).await.unwrap();
        assert_eq!(cluster.status().await.unwrap().fences[0].why, "it didn't come back after a failover");
    });
}

/// With a third store that was added, and that the standbys have to find by themselves.
async fn add_a_store(cluster: &Arc<Cluster>) {
    cluster.add_disk(cluster.new_store(64 * MIB)).await.unwrap();
}

#[test]
fn a_leader_that_is_cut_off_from_any_store_is_replaced_by_a_standby_that_reaches_all() {
    for store in (0..3).map(Machine::Store) {
        play(0..5, shape(), async |cluster, nodes: [Client; 3]| {
            add_a_store(cluster).await;
            let old = cluster.leader().await.machine;
            let mut standbys = cluster.servers().filter(|server| *server != old);
            let (unfit, fit) = (standbys.next().unwrap(), standbys.next().unwrap());
            ride_out(cluster, &nodes, async {
                cluster.world.sleep(2 * SECOND).await;
                sever(cluster, store, [old, unfit]);
                cluster.world.sleep(20 * SECOND).await;
            })
            .await;
            assert_eq!((cluster.leader().await.machine, cluster.world.count(Mark::ElectionWon)), (fit, 2));
            assert_eq!(
                cluster.world.count(Mark::CutOffLeaderReplaced),
                u64::from(store != Machine::Store(0))
            );
            cluster.world.heal();
        });
    }
}

/// Each search has the leader beat at once, and a standby's bid fails if a beat comes before it.
#[test]
fn so_is_one_that_never_stops_beating_on_the_first() {
    play(0..20, shape(), async |cluster, nodes: [Client; 8]| {
        sever(cluster, Machine::Store(1), [cluster.leader().await.machine]);
        let searching = nodes.iter().map(async |node| {
            while cluster.world.count(Mark::CutOffLeaderReplaced) == 0 {
                node.search(tag("a=x")).await.unwrap();
            }
        });
        // Twice the leader's timeout, and time for a few bids.
        let limit = 2 * cluster.shape.settings.leader_timeout + SECOND;
        let in_time = cluster.outside.env().timeout(limit, join_all(searching)).await;
        assert!(in_time.is_ok());
        cluster.world.heal();
    });
}

#[test]
fn a_store_that_is_down_for_everybody_starts_no_election_and_costs_no_node() {
    for store in (0..3).map(Machine::Store) {
        play(0..5, shape(), async |cluster, nodes: [Client; 3]| {
            add_a_store(cluster).await;
            cluster.world.sleep(2 * SECOND).await;
            let outage = async {
                let everybody = [machines(&nodes), cluster.servers().collect()].concat();
                sever_for(cluster, store, &everybody, 100 * SECOND);
            };
            futures::join!(ride_out(cluster, &nodes, outage), async {
                cluster.world.sleep(99 * SECOND).await;
                assert_eq!(cluster.world.count(Mark::ElectionWon), 1);
            });
            cluster.world.sleep(20 * SECOND).await;
            assert!(
                cluster.world.count(Mark::ElectionWon) <= 2 && cluster.world.count(Mark::NodeFenced) == 0
            );
        });
    }
}
