//! A leader or a node that has gone is soon known to have, and one that is only slow is given its time.

use shoal_env::Mark;
use shoal_format::warden::FromWarden;
use shoal_sim::model::Op;

use super::*;

/// Gives how long a sync takes that begins with `fault`.
async fn stall(cluster: &Cluster, node: &Client, fault: impl FnOnce()) -> Duration {
    cluster.world.sleep(2 * SECOND + SECOND / 100 * (node.node.env().random() % 100) as u32).await;
    tagged_file(node, &format!("{:?}", cluster.world.elapsed())).await;
    let began = cluster.world.elapsed();
    fault();
    node.sync().await.unwrap();
    cluster.world.elapsed() - began
}

fn isolate(cluster: &Cluster, one: Machine, time: Duration) {
    for other in cluster.processes() {
        cluster.world.cut(one, other.machine, time);
        cluster.world.cut(other.machine, one, time);
    }
}

#[test]
fn a_leader_that_is_killed_or_cut_off_stalls_a_sync_for_under_seven_tenths_of_a_second() {
    for is_killed in [true, false] {
        play(0..10, small(), async |cluster, [node]| {
            let leader = cluster.leader().await;
            let fault = || {
                if is_killed {
                    leader.strike(Blow::Kill)
                } else {
                    isolate(cluster, leader.machine, 5 * SECOND)
                }
            };
            let took = stall(cluster, &node, fault).await;
            assert!(took < SECOND * 7 / 10, "{took:?}");
            assert_eq!(cluster.world.count(Mark::LeaderFoundGone), 1);
        });
    }
}

#[test]
fn a_leader_that_is_starved_keeps_the_lead_even_if_the_standby_cannot_reach_it() {
    for has_firewall in [false, true] {
        play(0..3, small(), async |cluster, [node]| {
            let leader = cluster.leader().await;
            if has_firewall {
                sever(cluster, leader.machine, cluster.servers());
                cluster.servers().filter(|it| *it != leader.machine).for_each(|it| restart(cluster, it));
            }
            for _ in 0..5 {
                stall(cluster, &node, || leader.strike(Blow::Pause(SECOND * 7 / 10))).await;
            }
            assert_eq!(cluster.world.count(Mark::ElectionWon), 1);
        });
    }
}

#[test]
fn a_machine_that_has_stood_still_before_is_given_longer() {
    play(0..5, small(), async |cluster, [node]| {
        let leader = cluster.leader().await.machine;
        for millis in (100..600).step_by(20) {
            stall(cluster, &node, || isolate(cluster, leader, Duration::from_millis(millis))).await;
        }
        assert_eq!(cluster.world.count(Mark::ElectionWon), 1);
    });
}

#[test]
fn a_leader_is_given_longer_where_a_stores_machine_has_stood_still() {
    play(0..5, Shape { disks: 3, ..small() }, async |cluster, [node]| {
        let (leader, store) = (cluster.leader().await.machine, cluster.stores().last().unwrap());
        for _ in 0..4 {
            stall(cluster, &node, || cluster.process(store).strike(Blow::Pause(SECOND / 2))).await;
        }
        stall(cluster, &node, || isolate(cluster, leader, SECOND / 2)).await;
        assert_eq!(cluster.world.count(Mark::ElectionWon), 1);
    });
}

/// Plays the node's warden.
async fn tell_leader(cluster: &Cluster, node: &Client, message: FromWarden) {
    let (env, (leader, hello)) = (cluster.outside.env(), node.node.introduction().unwrap());
    let stream = env.connect(&leader).await.unwrap();
    let (_reader, outbox, writing) = shoal_env::handshake::as_client(&env, stream).await.unwrap();
    outbox.send(&hello);
    outbox.send(&message);
    let _ = env.timeout(SECOND / 10, writing).await;
}

#[test]
fn a_node_loses_its_locks_before_its_lease_is_over_only_if_its_warden_says_that_it_died() {
    play(0..5, small(), async |cluster, [node, other]| {
        let ino = tagged_file(&node, "file").await;
        node.sync().await.unwrap();
        assert!(node.lock(flock(ino, 1), None).await.unwrap());
        tell_leader(cluster, &node, FromWarden::Leaving).await;
        node.write(ino, 0, "more".into()).await.unwrap();

        let began = cluster.world.elapsed();
        node.process.strike(Blow::Kill);
        tell_leader(cluster, &node, FromWarden::NodeDied).await;
        other.call(Op::Read { ino, offset: 0, len: 9 }).await.unwrap();
        assert!(other.lock(flock(ino, 2), None).await.unwrap());
        assert!(cluster.world.elapsed() - began < SECOND / 2);
    });
}
