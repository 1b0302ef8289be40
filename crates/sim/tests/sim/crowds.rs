//! Many nodes in one directory, with names that no range can keep apart.

use futures::FutureExt;
use futures::future::join_all;
use shoal_env::Mark;
use shoal_sim::model::{Answer, Op};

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

/// Six nodes make a directory each in `dir`, one after another.
pub async fn take_turns(cluster: &Cluster, nodes: &[Client], dir: Ino, round: u64) {
    for (me, node) in nodes.iter().enumerate() {
        let name = hashed(round * 8 + me as u64 + 1);
        node.call(Op::Lookup((Ino::ROOT, "drop".into()))).await.unwrap();
        node.create(dir, &name, FileType::Directory).await.unwrap();
        cluster.world.sleep(SECOND).await;
    }
}

#[test]
fn many_nodes_that_take_turns_recall_nothing_and_their_stamps_add_up() {
    // With late merging, stamps are only in runs. With no cache, a node must read its own again.
    for (merge_delay, item_cache_bytes) in [(SECOND / 10, MIB), (20 * SECOND, MIB), (20 * SECOND, 0)] {
        let settings =
            Settings { merge_delay, item_cache_bytes, commit_interval: SECOND, ..small().settings };
        play(0..2, Shape { settings, ..small() }, async |cluster, nodes: [Client; 6]| {
            let dir = nodes[0].create(Ino::ROOT, "drop", FileType::Directory).await.unwrap();
            let counts = || [Mark::LockRequest, Mark::LockRecalled].map(|mark| cluster.world.count(mark));
            for round in 0..3 {
                take_turns(cluster, &nodes, dir, round).await;
            }
            let before = counts();
            take_turns(cluster, &nodes, dir, 3).await;
            if item_cache_bytes > 0 {
                assert_eq!(counts(), [before[0] + 6, before[1]]);
            }
            // This takes the directory from them all, and each then gets it back with its own stamp.
            nodes[0].call(Op::Stat(dir)).await.unwrap();
            take_turns(cluster, &nodes, dir, 4).await;
            cluster.world.sleep(10 * SECOND).await;
            let Ok(Answer::Facts(facts)) = nodes[1].call(Op::Glance(dir)).await else { panic!() };
            assert_eq!(facts.nlink, 2 + 30);
        });
    }
}

#[test]
fn a_new_node_finds_the_stamp_that_its_slot_has_left_in_a_run() {
    let settings = Settings { merge_delay: 60 * SECOND, item_cache_bytes: 0, ..small().settings };
    play(0..2, Shape { settings, ..small() }, async |cluster, nodes: [Client; 6]| {
        let dir = nodes[0].create(Ino::ROOT, "drop", FileType::Directory).await.unwrap();
        take_turns(cluster, &nodes, dir, 0).await;
        nodes[5].leave().await.unwrap();
        let heir = cluster.join(6).await.unwrap();
        heir.call(Op::Glance(dir)).await.unwrap();
        // The stamp that came with the grant leaves the cache.
        for n in 0..8 {
            let _ = heir.call(Op::Lookup((dir, n.to_string()))).await;
        }
        heir.create(dir, "last", FileType::Directory).await.unwrap();
        heir.call(Op::Stat(dir)).await.unwrap();
    });
}

#[test]
fn what_is_read_for_a_series_ends_where_its_lock_does() {
    play(0..2, small(), async |cluster, nodes: [Client; 6]| {
        let dir = nodes[0].create(Ino::ROOT, "drop", FileType::Directory).await.unwrap();
        take_turns(cluster, &nodes, dir, 0).await;
        for (node, name) in [(5, "log-7"), (4, "log-1"), (4, "log-2")] {
            nodes[node].create(dir, name, FileType::Regular).await.unwrap();
        }
        assert!(nodes[4].create(dir, "log-3", FileType::Regular).now_or_never().is_some());
        assert_eq!(nodes[4].create(dir, "log-7", FileType::Regular).await, Err(Error::Exists));
    });
}

#[test]
fn a_node_with_too_many_locks_to_declare_keeps_those_that_it_needs() {
    let settings = Settings { max_locks: 32, ..small().settings };
    play(0..3, Shape { settings, ..small() }, async |cluster, nodes: [Client; 4]| {
        crowd(cluster, &nodes, 0).await;
        cluster.leader().await.strike(Blow::Kill);
        crowd(cluster, &nodes, 1).await;
        assert!(cluster.world.count(Mark::LocksRedeclared) > 0);
    });
}

#[test]
fn a_node_that_fills_its_own_directory_keeps_its_names_when_others_delete_there() {
    play(0..2, small(), async |cluster, [maker, visitors @ ..]: [Client; 6]| {
        let dir = maker.create(Ino::ROOT, "own", FileType::Directory).await.unwrap();
        let make = async |numbers: Range<u64>| {
            for n in numbers {
                maker.create(dir, &hashed(n), FileType::Regular).await.unwrap();
            }
        };
        make(1..20).await;
        for (n, visitor) in (1..=10).zip(visitors.iter().cycle()) {
            visitor.call(Op::Lookup((Ino::ROOT, "own".into()))).await.unwrap();
            visitor.call(Op::Unlink((dir, hashed(n)))).await.unwrap();
            make(20 + 5 * n..25 + 5 * n).await;
        }
        let before = cluster.world.count(Mark::LockRequest);
        make(120..200).await;
        assert!(cluster.world.count(Mark::DirectoryBusy) > 0);
        let requests = cluster.world.count(Mark::LockRequest) - before;
        assert!(requests < 80 / 10, "{requests}");
    });
}

#[test]
fn a_busy_directorys_times_are_added_up_with_no_recall_and_miss_no_change() {
    for item_cache_bytes in [MIB, 0] {
        let settings = Settings { item_cache_bytes, ..small().settings };
        play(0..3, Shape { settings, ..small() }, async |cluster, nodes: [Client; 6]| {
            let dir = nodes[0].create(Ino::ROOT, "drop", FileType::Directory).await.unwrap();
            take_turns(cluster, &nodes, dir, 0).await;
            let made = std::cell::Cell::new(2 + nodes.len() as u32);
            let work = async |(me, client): (usize, &Client), round| {
                for n in 0..20 {
                    let before = client.node.stat_busy(dir).await.unwrap();
                    client.create(dir, &format!("{me}-{round}-{n}"), FileType::Directory).await.unwrap();
                    made.set(made.get() + 1);
                    let least = made.get();
                    let after = nodes[(me + n) % nodes.len()].node.stat_busy(dir).await.unwrap();
                    assert!(
                        after.mtime > before.mtime && after.nlink >= least,
                        "{before:?} {after:?} {least}"
                    );
                }
            };
            for round in 0..2 {
                if round == 1 {
                    cluster.leader().await.strike(Blow::Kill);
                }
                join_all(nodes.iter().enumerate().map(|node| work(node, round))).await;
                let added_up = nodes[0].node.stat_busy(dir).await.unwrap();
                assert!(nodes[0].node.glance(dir).await.unwrap().is_partial(), "the writers were recalled");
                assert_eq!(added_up, nodes[1].node.stat(dir).await.unwrap());
            }
        });
    }
}

#[test]
fn a_tally_waits_for_a_node_that_declares_late_and_has_one_fenced_that_never_does() {
    for pause in [5 * SECOND / 2, LONG] {
        let settings =
            Settings { lease: 10 * SECOND, busy_time: LONG, lock_idle_time: LONG, ..small().settings };
        play(0..3, Shape { settings, ..small() }, async |cluster, nodes: [Client; 6]| {
            let dir = nodes[0].create(Ino::ROOT, "drop", FileType::Directory).await.unwrap();
            take_turns(cluster, &nodes, dir, 0).await;
            take_turns(cluster, &nodes, dir, 1).await;
            let before = nodes[0].node.stat_busy(dir).await.unwrap();
            nodes[5].sync().await.unwrap();
            nodes[5].process.strike(Blow::Pause(pause));
            cluster.leader().await.strike(Blow::Kill);
            cluster.world.sleep(SECOND / 2).await;
            let began = cluster.world.elapsed();
            assert_eq!(nodes[0].node.stat_busy(dir).await.unwrap(), before);
            assert!(cluster.world.elapsed() - began < 20 * SECOND);
            assert!(nodes[0].node.glance(dir).await.unwrap().is_partial(), "the writers were recalled");
            nodes[5].process.relieve();
        });
    }
}

#[test]
fn a_directory_that_others_leave_alone_is_read_and_changed_with_no_request() {
    play(0..3, small(), async |cluster, nodes: [Client; 6]| {
        let dir = nodes[0].create(Ino::ROOT, "drop", FileType::Directory).await.unwrap();
        take_turns(cluster, &nodes, dir, 0).await;
        let mtime = async |node: usize| nodes[node].node.stat_busy(dir).await.unwrap().mtime;
        // It gets its series of names while another node still changes the directory.
        for n in 100..110 {
            for node in [1, 2] {
                nodes[node].create(dir, &format!("{node}-series-{n}"), FileType::Regular).await.unwrap();
            }
        }
        let mut last = mtime(1).await;
        for n in 110..200 {
            nodes[1].create(dir, &format!("1-series-{n}"), FileType::Regular).await.unwrap();
            assert!(std::mem::replace(&mut last, mtime(1).await) < last);
        }
        for node in [1, 2, 3].repeat(100) {
            assert_eq!(mtime(node).await, last);
        }
        assert!(nodes[1].node.glance(dir).await.unwrap().is_partial());
        assert!((1..30).contains(&cluster.world.count(Mark::Tally)), "{}", cluster.world.count(Mark::Tally));
    });
}

#[test]
fn watchers_and_writers_agree_on_one_order_of_changes_through_faults() {
    play(0..24, small(), async |cluster, nodes: [Client; 6]| {
        let dir = nodes[0].create(Ino::ROOT, "drop", FileType::Directory).await.unwrap();
        take_turns(cluster, &nodes, dir, 0).await;
        let first = nodes[0].node.stat_busy(dir).await.unwrap();
        let [begun, made, seen] = [first.nlink; 3].map(std::cell::Cell::new);
        let times = std::cell::RefCell::new(std::collections::BTreeMap::new());
        let work = async |(me, client): (usize, &Client)| {
            let env = client.node.env();
            for n in 0..40 {
                // The last never reads, like a program that links the library.
                for _ in 0..if me == 5 { 0 } else { env.random() % 12 } {
                    let least = made.get().max(seen.get());
                    let found = client.node.stat_busy(dir).await.unwrap();
                    assert!((least..=begun.get()).contains(&found.nlink), "{found:?}, not {least}");
                    assert_eq!(*times.borrow_mut().entry(found.nlink).or_insert(found.mtime), found.mtime);
                    seen.set(seen.get().max(found.nlink));
                }
                match env.random() % 3 {
                    0 => env.sleep(Duration::from_millis(env.random() % 300)).await,
                    _ => {
                        begun.set(begun.get() + 1);
                        client
                            .create(dir, &format!("{me}-series-1{n:02}"), FileType::Directory)
                            .await
                            .unwrap();
                        made.set(made.get() + 1);
                    }
                }
                if (me, n) == (0, 20) {
                    let blows = [Blow::Kill, Blow::PowerLoss, Blow::Pause(Duration::from_secs(2))];
                    cluster.leader().await.strike(blows[env.random() as usize % blows.len()]);
                }
            }
        };
        join_all(nodes.iter().enumerate().map(work)).await;
        assert!(cluster.world.count(Mark::DirectoryWatched) > 0);
    });
}

#[test]
fn a_watcher_that_is_paused_or_loses_its_server_misses_no_change() {
    for fault in 0..4 {
        play(0..3, small(), async |cluster, nodes: [Client; 6]| {
            let dir = nodes[0].create(Ino::ROOT, "drop", FileType::Directory).await.unwrap();
            take_turns(cluster, &nodes, dir, 0).await;
            let ([_, watcher, writer, ..], world) = (&nodes, &cluster.world);
            let make =
                async |n| writer.create(dir, &format!("series-{n}"), FileType::Directory).await.unwrap();
            for n in 100..110 {
                make(n).await;
            }
            join_all(nodes.iter().map(async |node| node.sync().await.unwrap())).await;
            let before = writer.node.stat_busy(dir).await.unwrap();
            while world.count(Mark::DirectoryWatched) == 0 {
                watcher.node.stat_busy(dir).await.unwrap();
            }
            let (leader, machine, long) = (cluster.leader().await, watcher.process.machine, 10 * SECOND);
            match fault {
                0 => world.reset_between(machine, leader.machine),
                1 => watcher.process.strike(Blow::Pause(long)),
                _ => cluster
                    .servers()
                    .chain(cluster.stores())
                    .for_each(|other| world.cut(other, machine, long)),
            }
            if fault == 3 {
                leader.strike(Blow::PowerLoss);
            }
            make(110).await;
            let node = watcher.node.clone();
            let after = watcher.process.run(async move { node.stat_busy(dir).await }).await;
            assert_eq!(after.unwrap().unwrap().nlink, before.nlink + 1);
        });
    }
}

#[test]
fn the_only_writer_of_a_busy_directory_takes_it_for_itself() {
    play(0..2, small(), async |cluster, nodes: [Client; 6]| {
        let dir = nodes[0].create(Ino::ROOT, "drop", FileType::Directory).await.unwrap();
        take_turns(cluster, &nodes, dir, 0).await;
        assert!(nodes[0].node.glance(dir).await.unwrap().is_partial());
        for n in 0..8 {
            nodes[0].create(dir, &hashed(100 + n), FileType::Regular).await.unwrap();
            nodes[0].node.stat_busy(dir).await.unwrap();
        }
        assert!(!nodes[0].node.glance(dir).await.unwrap().is_partial());
    });
}

#[test]
fn a_rings_lease_on_a_busy_directory_ends_once_it_is_unused_between_two_readers() {
    play(0..3, small(), async |cluster, nodes: [Client; 6]| {
        let dir = nodes[0].create(Ino::ROOT, "drop", FileType::Directory).await.unwrap();
        take_turns(cluster, &nodes, dir, 0).await;
        let mut program = shoal_sim::Program::new(&nodes[0]);
        let mut files = (100..).map(|n| {
            let at = (dir, format!("own-{n}"));
            Op::Create { at, kind: FileType::Regular, mode: 0o644, uid: 0, open: false }
        });
        for file in files.by_ref().take(20) {
            program.call(file).await.unwrap();
        }
        let mtime = async || nodes[5].node.stat_busy(dir).await.unwrap().mtime;
        let mut last = mtime().await;
        for file in files.by_ref().take(5) {
            program.try_call(&file, None).expect("a lease that is in use stays").unwrap();
            assert!(std::mem::replace(&mut last, mtime().await) < last);
        }
        assert_eq!(mtime().await, last);
        let file = files.next().unwrap();
        assert_eq!(program.try_call(&file, None), None);
        program.call(file).await.unwrap();
        assert!(mtime().await > last);
    });
}
