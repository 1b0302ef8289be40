//! Leaders and nodes that die at the worst moments.

use std::cell::Cell;

use shoal_env::Mark;
use shoal_sim::model::Op;

use super::*;

/// Cuts the leader's power at each of its first I/Os after `begun`, and counts how many of the first 16
/// were before `done`. Then the store's power goes too.
fn die_between(begun: Mark, done: Mark) -> (u32, u64) {
    let mut shape = small();
    shape.settings.compact_slice_entries = 10;
    let (interrupted, resumed) = (Cell::new(0), Cell::new(0));
    for sends in 0..32 {
        play(sends..sends + 1, shape.clone(), async |cluster, nodes: [Client; 2]| {
            let (mut victim, mut files) = (cluster.leader().await, 0);
            let mut work = async || {
                for node in &nodes {
                    for _ in 0..8 {
                        files += 1;
                        tagged_file(node, &format!("f{files}")).await;
                    }
                    node.sync().await.unwrap();
                }
            };
            for _ in 0..4 {
                work().await;
            }
            if begun == Mark::ElectionWon {
                victim.strike(Blow::PowerLoss);
                let dead = victim.machine;
                victim = cluster.process(cluster.servers().find(|server| *server != dead).unwrap());
                victim.strike_later(Some(begun), sends as u32, Blow::PowerLoss);
                while victim.is_alive() {
                    cluster.world.sleep(SECOND).await;
                }
                cluster.start(dead);
            } else {
                victim.strike_later(Some(begun), sends as u32, Blow::PowerLoss);
                while victim.is_alive() {
                    work().await;
                }
            }
            interrupted
                .update(|count| count + u32::from(sends < 16 && victim.count(begun) > victim.count(done)));
            restart(cluster, Machine::Store(0));
            work().await;
            assert!(cluster.world.count(Mark::LocksRedeclared) >= 2);
            assert_eq!(cluster.world.count(Mark::NodeFenced), 0);
            resumed.update(|count| count + cluster.world.count(Mark::CompactionResumed));
        });
    }
    (interrupted.get(), resumed.get())
}

#[test]
fn the_leader_dies_in_a_merge() {
    assert!(die_between(Mark::MergeBegun, Mark::MergeRound).0 >= 4);
}

#[test]
fn the_leader_dies_in_a_compaction_and_its_successor_resumes_it() {
    let (interrupted, resumed) = die_between(Mark::CompactionBegun, Mark::CompactionSlice);
    assert!(interrupted >= 4 && resumed >= 8);
}

#[test]
fn the_leader_dies_in_a_checkpoint() {
    assert!(die_between(Mark::CheckpointBegun, Mark::Checkpoint).0 >= 4);
}

#[test]
fn the_leader_dies_as_it_reads_the_state() {
    assert!(die_between(Mark::ElectionWon, Mark::TookLead).0 >= 4);
}

#[test]
fn the_leader_dies_before_all_locks_are_declared() {
    play(0..5, Shape { servers: 3, ..small() }, async |cluster, [holder, other]| {
        let ino = tagged_file(&holder, "unsynced").await;
        sever(cluster, holder.process.machine, cluster.servers());
        let (stat, ()) = futures::join!(other.call(Op::Stat(ino)), async {
            for term in 1..=2 {
                cluster.leader().await.strike(Blow::Kill);
                let has_one = |status: &Status| status.members.iter().any(|member| member.connected);
                assert!(cluster.until("half recovered", has_one).await.recovering);
                assert_eq!(cluster.world.count(Mark::LocksRedeclared), term);
            }
            cluster.world.heal();
        });
        assert!(stat.is_ok() && cluster.world.count(Mark::NodeFenced) == 0);
    });
}

#[test]
fn a_leader_that_reaches_the_disk_but_no_nodes_steps_aside_and_fences_nobody() {
    play(0..5, small(), async |cluster, nodes: [Client; 3]| {
        for (i, node) in nodes.iter().enumerate() {
            tagged_file(node, &format!("f{i}")).await;
        }
        let old = cluster.leader().await;
        sever(cluster, old.machine, nodes.iter().map(|node| node.process.machine));
        for node in &nodes {
            cluster.promptly("a sync", node.sync()).await.unwrap();
        }
        assert_eq!((old.count(Mark::SteppedAside), cluster.world.count(Mark::NodeFenced)), (1, 0));
    });
}

/// Either standby may win first, so some of the seeds try the wrong one.
#[test]
fn nodes_that_reach_only_one_server_of_three_come_to_be_led_by_it() {
    let mut shape = Shape { servers: 3, ..small() };
    shape.settings.absence_timeout = Settings::default().absence_timeout;
    play(0..10, shape, async |cluster, nodes: [Client; 2]| {
        tagged_file(&nodes[0], "unsynced").await;
        let leader = cluster.leader().await.machine;
        for server in [leader, cluster.servers().find(|server| *server != leader).unwrap()] {
            sever(cluster, server, nodes.iter().map(|node| node.process.machine));
        }
        cluster.promptly("a sync", nodes[0].sync()).await.unwrap();
        assert_eq!(cluster.world.count(Mark::NodeFenced), 0);
    });
}

/// No leader then knows that there is a third.
#[test]
fn so_they_do_if_that_server_is_cut_off_from_the_others_too() {
    let mut shape = Shape { servers: 3, ..small() };
    shape.settings.absence_timeout = Settings::default().absence_timeout;
    play(0..10, shape, async |cluster, nodes: [Client; 2]| {
        tagged_file(&nodes[0], "unsynced").await;
        let leader = cluster.leader().await.machine;
        let standbys = Vec::from_iter(cluster.servers().filter(|server| *server != leader));
        for server in [leader, standbys[0]] {
            sever(cluster, server, nodes.iter().map(|node| node.process.machine).chain([standbys[1]]));
        }
        cluster.promptly("a sync", nodes[0].sync()).await.unwrap();
        assert_eq!(cluster.world.count(Mark::NodeFenced), 0);
    });
}

#[test]
fn when_most_nodes_die_at_once_the_rest_carry_on() {
    play(0..5, small(), async |cluster, nodes: [Client; 7]| {
        for (i, node) in nodes.iter().enumerate() {
            let ino = tagged_file(node, &format!("f{i}")).await;
            node.sync().await.unwrap();
            node.tag(ino, "a", "unsynced").await.unwrap();
        }
        let [survivor, dead @ ..] = &nodes;
        dead.iter().for_each(|node| node.process.strike(Blow::PowerLoss));
        cluster.promptly("reading", survivor.read_everything()).await.unwrap();
        survivor.sync().await.unwrap();
        assert!(cluster.judge.model.lock().lost_changes() > 0);
        let marks = [Mark::SteppedAside, Mark::NodeFenced, Mark::Rejoined];
        assert_eq!(marks.map(|mark| cluster.world.count(mark)), [1, 6, 0]);
    });
}

#[test]
fn a_hello_that_waited_since_an_earlier_term_declares_no_locks() {
    play(0..5, small(), async |cluster, [holder, other]| {
        let ino = tagged_file(&other, "file").await;
        let first = cluster.leader().await;
        let second = cluster.process(cluster.servers().find(|server| *server != first.machine).unwrap());
        // The nodes call on a server that has won an election, but never gets as far as to listen.
        second.strike_later(Some(Mark::ElectionWon), 0, Blow::Pause(LONG));
        first.strike(Blow::Kill);
        cluster.world.sleep(2 * SECOND).await;
        assert_eq!((second.count(Mark::ElectionWon), second.count(Mark::TookLead)), (1, 0));
        cluster.start(first.machine);
        holder.write(ino, 0, "unsynced".into()).await.unwrap();

        second.relieve();
        holder.process.strike(Blow::Pause(3 * SECOND));
        cluster.process(first.machine).strike(Blow::Kill);
        other.call(Op::Read { ino, offset: 0, len: 100 }).await.unwrap();
        assert_eq!((second.count(Mark::TookLead), cluster.world.count(Mark::NodeFenced)), (1, 0));
    });
}

/// The successor finds the commit in the journal, where it may be only in the disk's cache.
#[test]
fn a_commit_that_a_successor_acknowledges_for_a_dead_leader_is_durable() {
    let duplicates = Cell::new(0);
    for sends in 0..6 {
        play(0..10, Shape { settings: Settings::default(), ..small() }, async |cluster, [node]| {
            tagged_file(&node, "file").await;
            cluster.leader().await.strike_later(Some(Mark::Commit), sends, Blow::Kill);
            node.sync().await.unwrap();
            duplicates.update(|count| count + cluster.world.count(Mark::DuplicateCommit));
            // Each look loses its own part of what isn't flushed.
            for _ in 0..5 {
                assert_eq!(cluster.check().await.files, 1);
            }
            cluster.processes().iter().for_each(|process| process.relieve());
        });
    }
    assert!(duplicates.get() > 0);
}
