//! A mount's new name in a busy directory: two checks of permission and a change, for one request.

use std::cell::Cell;

use futures::future::join_all;
use shoal_env::Mark;
use shoal_node::Aim;

use super::crowds::take_turns;
use super::*;

/// Gives a busy directory, in which each node has a series of names.
async fn settle(cluster: &Cluster, nodes: &[Client]) -> Ino {
    let dir = nodes[0].create(Ino::ROOT, "drop", FileType::Directory).await.unwrap();
    take_turns(cluster, nodes, dir, 0).await;
    for n in 100..106 {
        for node in nodes.iter().enumerate() {
            make_as_kernel(node, dir, n).await;
        }
    }
    join_all(nodes.iter().map(async |node| node.sync().await.unwrap())).await;
    dir
}

async fn links(client: &Client, dir: Ino) -> u32 {
    client.node.stat_busy(dir).await.unwrap().nlink
}

/// Gives the directory's count of links at the second check.
async fn make_as_kernel((me, client): (usize, &Client), dir: Ino, n: u32) -> u32 {
    links(client, dir).await;
    let before = links(client, dir).await;
    client.create(dir, &format!("{me}-series-{n}"), FileType::Directory).await.unwrap();
    before
}

fn counts(cluster: &Cluster) -> [u64; 2] {
    [Mark::Tally, Mark::DirectoryWatchedBriefly].map(|mark| cluster.world.count(mark))
}

#[test]
fn nodes_that_take_turns_pay_one_request_for_a_name() {
    play(0..3, small(), async |cluster, nodes: [Client; 6]| {
        let dir = settle(cluster, &nodes).await;
        let (first, before) = (links(&nodes[5], dir).await, counts(cluster));
        for (n, node) in (0..30).zip(nodes.iter().enumerate().cycle()) {
            assert_eq!(make_as_kernel(node, dir, 110 + n).await, first + n);
        }
        assert_eq!(counts(cluster), before.map(|count| count + 30));
    });
}

#[test]
fn a_first_change_gets_one_too_if_its_path_gave_it_away() {
    play(0..2, small(), async |cluster, [visitor, nodes @ ..]: [Client; 7]| {
        let dir = settle(cluster, &nodes).await;
        let before = counts(cluster);
        visitor.node.lock_path(Ino::ROOT, b"drop/9-series-1", Aim::Add, 0).await;
        make_as_kernel((9, &visitor), dir, 1).await;
        assert_eq!(counts(cluster)[1], before[1] + 1);
    });
}

#[test]
fn a_crowd_gets_few_and_so_does_a_node_that_only_reads() {
    play(0..3, small(), async |cluster, nodes: [Client; 8]| {
        let dir = settle(cluster, &nodes).await;
        let [_, before] = counts(cluster);
        let work = async |node| {
            for n in 110..140 {
                make_as_kernel(node, dir, n).await;
            }
        };
        join_all(nodes.iter().enumerate().map(work)).await;
        let given = counts(cluster)[1] - before;
        assert!((1..40).contains(&given), "{given}");

        let mut to_reader = 0;
        for (n, node) in (140..170).zip(nodes.iter().enumerate().skip(1).cycle()) {
            make_as_kernel(node, dir, n).await;
            let [_, before] = counts(cluster);
            links(&nodes[0], dir).await;
            to_reader += counts(cluster)[1] - before;
        }
        assert!(to_reader <= 3, "{to_reader}");
    });
}

#[test]
fn a_node_that_is_struck_during_one_misses_no_change_and_hides_none() {
    for fault in 0..5 {
        play(0..2, small(), async |cluster, nodes: [Client; 6]| {
            let dir = settle(cluster, &nodes).await;
            let ([_, watcher, writer, ..], world) = (&nodes, &cluster.world);
            let (leader, machine, long) = (cluster.leader().await, watcher.process.machine, 10 * SECOND);
            let cut = |time| cluster.servers().for_each(|server| world.cut(machine, server, time));
            let ([_, given], mut expected) = (counts(cluster), links(watcher, dir).await);
            assert_eq!(counts(cluster)[1], given + 1);
            match fault {
                0 => world.reset_between(machine, leader.machine),
                1 => watcher.process.strike(Blow::Pause(long)),
                2 => cut(long),
                3 => leader.strike(Blow::PowerLoss),
                _ => {
                    cut(SECOND);
                    let began = world.elapsed();
                    watcher.create(dir, "1-series-110", FileType::Directory).await.unwrap();
                    assert!(world.elapsed() - began < SECOND / 2, "it waited for the server");
                    expected += 1;
                }
            }
            // A change with no reading before it has to wait too.
            if fault == 4 {
                assert_eq!(links(writer, dir).await, expected);
            }
            writer.create(dir, "2-series-110", FileType::Directory).await.unwrap();
            let node = watcher.node.clone();
            let after = watcher.process.run(async move { node.stat_busy(dir).await }).await;
            assert_eq!(after.unwrap().unwrap().nlink, expected + 1);
        });
    }
}

#[test]
fn no_reading_misses_a_change_that_has_returned_or_been_seen() {
    play(0..8, small(), async |cluster, nodes: [Client; 6]| {
        let dir = settle(cluster, &nodes).await;
        let [begun, made, seen] = [links(&nodes[0], dir).await; 3].map(Cell::new);
        let [_, before] = counts(cluster);
        let work = async |(me, client): (usize, &Client)| {
            let env = client.node.env();
            let dawdle = |most: u64| env.sleep(Duration::from_micros(env.random() % most));
            for n in 110..150 {
                dawdle(20_000).await;
                for _ in 0..env.random() % 4 {
                    let (least, found) = (made.get().max(seen.get()), links(client, dir).await);
                    assert!((least..=begun.get()).contains(&found), "{found}, not {least}");
                    seen.set(seen.get().max(found));
                    dawdle(1500).await;
                }
                begun.set(begun.get() + 1);
                client.create(dir, &format!("{me}-series-{n}"), FileType::Directory).await.unwrap();
                made.set(made.get() + 1);
                if (me, n) == (0, 140) {
                    cluster.leader().await.strike(Blow::Kill);
                }
            }
        };
        join_all(nodes.iter().enumerate().map(work)).await;
        assert!(counts(cluster)[1] - before > 40);
    });
}
