//! Standbys that grant the locks.

use std::sync::atomic::Ordering::Relaxed;

use futures::join;
use shoal_env::Mark;
use shoal_node::Aim;
use shoal_sim::model::{Answer, Op};

use super::*;

/// Each node's first inodes are a stripe, and the locks are spread as soon as they can be.
fn always(servers: usize) -> Shape {
    let mut shape = Shape { servers, ..small() };
    (shape.settings.leader_locks_per_s, shape.settings.lock_stripe) = (0, 256);
    shape
}

/// A standby that is cut off for seconds only falls behind.
fn patient() -> Shape {
    let mut shape = always(2);
    (shape.settings.lease, shape.settings.leader_timeout) = (20 * SECOND, 10 * SECOND);
    shape
}

/// Waits until every standby grants locks, and gives the leader and the first of them.
async fn spread(cluster: &Cluster) -> [Machine; 2] {
    let is_spread =
        |status: &Status| status.lock_servers.len() == cluster.shape.servers - 1 && !status.recovering;
    let status = cluster.until("spread", is_spread).await;
    [&status.leader, &status.lock_servers[0].address]
        .map(|address| cluster.servers().find(|server| server.to_string() == *address).unwrap())
}

async fn read(node: &Client, ino: Ino) -> Blob {
    match node.call(Op::Read { ino, offset: 0, len: 100 }).await.unwrap() {
        Answer::Bytes(bytes) => bytes,
        other => unreachable!("a read gave {other:?}"),
    }
}

/// A file that says `old` in the last commit, and `new` in its writer's memory.
async fn rewritten(writer: &Client) -> Ino {
    let ino = tagged_file(writer, "old").await;
    writer.sync().await.unwrap();
    writer.write(ino, 0, "new".into()).await.unwrap();
    ino
}

#[test]
fn the_leader_grants_nothing_and_a_path_is_one_request_for_each_server_that_it_crosses() {
    play(0..3, always(3), async |cluster, [first, second, linked, mounted]| {
        let leader = cluster.process(spread(cluster).await[0]);
        let a = first.create(Ino::ROOT, "a", FileType::Directory).await.unwrap();
        let b = second.create(a, "b", FileType::Directory).await.unwrap();
        let file = second.create(b, "file", FileType::Regular).await.unwrap();
        assert_eq!([a, b].map(|dir| dir.0 / 256), [1, 2]);
        let before = cluster.world.count(Mark::LockRequest);
        let names = ["a", "b", "file"].map(String::from).into();
        let found = linked.call(Op::Follow { from: Ino::ROOT, names, aim: Aim::Write }).await;
        linked.tag(file, "a", "x").await.unwrap();
        assert_eq!((found, cluster.world.count(Mark::LockRequest) - before), (Ok(Answer::Ino(file)), 3));

        mounted.node.lock_path(Ino::ROOT, b"a/b/file", Aim::Read, 0).await;
        for (dir, name) in [(Ino::ROOT, "a"), (a, "b"), (b, "file")] {
            mounted.call(Op::Lookup((dir, name.into()))).await.unwrap();
        }
        assert_eq!(cluster.world.count(Mark::LockRequest) - before, 6);
        assert_eq!(leader.count(Mark::LockGranted), 0);
    });
}

#[test]
fn a_release_waits_until_the_lock_server_has_the_commit_before_it() {
    play(0..3, patient(), async |cluster, [writer, reader]| {
        let [leader, standby] = spread(cluster).await;
        let ino = rewritten(&writer).await;
        let behind = cluster.world.count(Mark::LockServerBehind);
        cluster.world.cut(leader, standby, 2 * SECOND);
        assert_eq!(read(&reader, ino).await, "new".into());
        assert!(cluster.world.count(Mark::LockServerBehind) > behind);
        assert_eq!(cluster.world.count(Mark::LocksTakenBack), 0);
    });
}

#[test]
fn a_declaration_waits_until_the_lock_server_has_the_commit_before_it() {
    play(0..3, patient(), async |cluster, [writer, reader]| {
        let [leader, standby] = spread(cluster).await;
        let ino = rewritten(&writer).await;
        // The writer connects again while its release is still waiting for its commit.
        let writer_at = writer.process.machine;
        cluster.world.sleep(SECOND).await;
        cluster.world.cut(leader, standby, 8 * SECOND);
        let declared = cluster.world.count(Mark::LocksRedeclared);
        let (found, ()) = join!(read(&reader, ino), async {
            cluster.world.sleep(2 * SECOND).await;
            cluster.world.reset_between(writer_at, leader);
        });
        assert_eq!(found, "new".into());
        assert_eq!(cluster.world.count(Mark::LocksRedeclared), declared + 1);
        assert_eq!(cluster.world.count(Mark::LocksTakenBack), 0);
    });
}

#[test]
fn a_lock_server_grants_nothing_until_every_node_has_declared_its_locks_there() {
    play(0..3, patient(), async |cluster, [writer, reader]| {
        let [_, standby] = spread(cluster).await;
        cluster.process(standby).strike(Blow::Kill);
        let ino = rewritten(&writer).await;
        cluster.start(standby);
        // Just after the writer has said that it reaches the standby.
        while cluster.world.count(Mark::LocksSpread) < 2 {
            cluster.world.sleep(Duration::from_micros(50)).await;
        }
        cluster.world.cut(writer.process.machine, standby, LONG);
        cluster.until("spread again", |status| !status.lock_servers.is_empty()).await;
        let (found, ()) = join!(read(&reader, ino), async {
            cluster.world.sleep(SECOND).await;
            assert!(cluster.status().await.unwrap().lock_servers[0].recovering);
            cluster.world.heal();
        });
        assert_eq!(found, "new".into());
    });
}

#[test]
fn the_leader_grants_nothing_until_every_node_has_come_back_from_a_lock_server() {
    play(0..3, patient(), async |cluster, [writer, reader]| {
        let [leader, standby] = spread(cluster).await;
        let ino = rewritten(&writer).await;
        cluster.world.cut(leader, writer.process.machine, 3 * SECOND);
        cluster.process(standby).strike(Blow::Kill);
        assert_eq!(read(&reader, ino).await, "new".into());
        assert_eq!(cluster.world.count(Mark::LocksTakenBack), 1);
    });
}

#[test]
fn a_lock_server_that_fails_in_any_way_holds_up_no_sync_and_costs_others_only_time() {
    for fault in 0..6 {
        play(0..2, always(2), async |cluster, [writer, reader]| {
            let [leader, standby] = spread(cluster).await;
            let ino = rewritten(&writer).await;
            match fault {
                0 => cluster.process(standby).strike(Blow::Pause(20 * SECOND)),
                1 => cluster.process(standby).strike(Blow::PowerLoss),
                2 => sever(cluster, standby, [leader]),
                3 => sever(cluster, standby, cluster.stores()),
                4 => cluster.world.cut(standby, writer.process.machine, LONG),
                _ => cluster.world.cut(reader.process.machine, standby, LONG),
            }
            writer.sync().await.unwrap();
            assert_eq!(cluster.world.count(Mark::LocksTakenBack), 0);
            assert_eq!(cluster.promptly("a read", read(&reader, ino)).await, "new".into());
            cluster.until("taken back", |status| status.lock_servers.is_empty()).await;
            cluster.world.heal();
            if fault == 1 {
                cluster.start(standby);
            }
            spread(cluster).await;
            writer.write(ino, 0, "end".into()).await.unwrap();
            assert_eq!(read(&reader, ino).await, "end".into());
            assert_eq!(cluster.world.count(Mark::NodeFenced), 0);
        });
    }
}

#[test]
fn a_silent_lock_server_is_replaced_after_the_leaders_timeout_however_long_the_lease() {
    let settings = Settings { lease: 30 * SECOND, ..always(2).settings };
    let limit = settings.leader_timeout + 2 * settings.heartbeat;
    for is_paused in [true, false] {
        play(0..2, Shape { settings: settings.clone(), ..always(2) }, async |cluster, [_node]| {
            let [_, standby] = spread(cluster).await;
            match is_paused {
                true => cluster.process(standby).strike(Blow::Pause(20 * SECOND)),
                false => sever(cluster, standby, cluster.stores()),
            }
            cluster.world.sleep(limit).await;
            assert_eq!(cluster.world.count(Mark::LocksTakenBack), 1);
            cluster.world.heal();
        });
    }
}

#[test]
fn a_dead_node_is_fenced_for_the_locks_that_a_standby_gave_it() {
    play(0..3, always(3), async |cluster, [writer, reader, _third]| {
        spread(cluster).await;
        let (ino, taken_back) = (rewritten(&writer).await, cluster.world.count(Mark::LocksTakenBack));
        writer.process.strike(Blow::Kill);
        let (found, status) = join!(
            cluster.promptly("a read", read(&reader, ino)),
            cluster.until("waiting", |status| status.lock_waiters == 1)
        );
        assert_eq!(
            (found, &status.waits[0].holders[..]),
            ("old".into(), &[writer.process.machine.to_string()][..])
        );
        assert_eq!(cluster.world.count(Mark::LocksTakenBack), taken_back);
        assert!(cluster.status().await.unwrap().fences[0].why.contains("needs its locks"));
    });
}

#[test]
fn a_lock_server_that_takes_the_lead_knows_who_holds_what() {
    play(0..3, always(3), async |cluster, [writer, reader]| {
        let [leader, _] = spread(cluster).await;
        let ino = rewritten(&writer).await;
        cluster.process(leader).strike(Blow::Pause(5 * SECOND));
        assert_eq!(read(&reader, ino).await, "new".into());
        assert_ne!(spread(cluster).await[0], leader);
    });
}

#[test]
fn a_file_grows_only_once_those_who_have_it_open_at_a_lock_server_know() {
    for is_killed in [false, true] {
        play(0..3, patient(), async |cluster, [writer, follower]| {
            let [leader, standby] = spread(cluster).await;
            let (ino, kept) = sizes::followed_file(&writer, &follower).await;
            writer.write(ino, 0, "x".into()).await.unwrap();
            writer.sync().await.unwrap();
            assert_eq!(kept.load(Relaxed), 1);
            cluster.world.cut(standby, leader, 2 * SECOND);
            writer.write(ino, 1, "y".into()).await.unwrap();
            let (synced, ()) = join!(writer.sync(), async {
                cluster.world.sleep(SECOND).await;
                is_killed.then(|| cluster.process(standby).strike(Blow::Kill));
            });
            assert_eq!((synced, kept.load(Relaxed)), (Ok(()), 2));
        });
    }
}

#[test]
fn the_leader_trusts_no_filter_of_names_from_before_the_locks_were_spread() {
    let mut shape = always(2);
    shape.settings.name_filter_misses = 4;
    play(0..3, shape, async |cluster, [founder, maker, reader]| {
        let [leader, standby] = spread(cluster).await;
        let dir = founder.create(Ino::ROOT, "d", FileType::Directory).await.unwrap();
        founder.leave().await.unwrap();
        cluster.process(standby).strike(Blow::Kill);
        for number in 0..40 {
            assert_eq!(reader.call(Op::Lookup((dir, hashed(number)))).await, Err(Error::NotFound));
            cluster.world.sleep(SECOND / 2).await;
        }
        assert!(cluster.process(leader).count(Mark::VacancyGranted) > 0);
        cluster.start(standby);
        spread(cluster).await;
        maker.create(dir, "new", FileType::Regular).await.unwrap();
        maker.leave().await.unwrap();
        cluster.process(standby).strike(Blow::Kill);
        reader.call(Op::Lookup((dir, "new".into()))).await.unwrap();
    });
}

#[test]
fn the_locks_are_spread_by_many_requests_and_come_back_when_those_are_over() {
    let mut shape = always(5);
    shape.settings.leader_locks_per_s = 20;
    play(0..2, shape, async |cluster, [one, other]| {
        let ino = tagged_file(&one, "f").await;
        let is_spread_after = async |pause: Duration, seconds: u32| {
            let end = cluster.world.elapsed() + seconds * SECOND;
            while cluster.world.elapsed() < end {
                for node in [&one, &other] {
                    node.write(ino, 0, "x".into()).await.unwrap();
                    cluster.world.sleep(pause).await;
                }
            }
            !cluster.status().await.unwrap().lock_servers.is_empty()
        };
        assert!(!is_spread_after(SECOND / 5, 10).await);
        assert!(is_spread_after(Duration::ZERO, 6).await);
        cluster.world.sleep(5 * SECOND).await;
        let before = cluster.status().await.unwrap();
        assert!(is_spread_after(SECOND, 200).await);
        // Two grant the locks, and only the other two merge.
        let after = cluster.status().await.unwrap();
        assert_eq!(after.lock_servers.len(), 2);
        for (before, now) in before.servers.iter().zip(&after.servers) {
            let has_role =
                after.lock_servers.iter().any(|it| it.address == now.address) || now.address == after.leader;
            assert!(!has_role || now.jobs_done == before.jobs_done);
        }
        let jobs = |status: &Status| status.servers.iter().map(|it| it.jobs_done).sum::<u64>();
        assert!(jobs(&after) > jobs(&before) + 10);
        assert!(!is_spread_after(SECOND, 120).await);
    });
}

#[test]
fn a_new_leader_that_finds_the_load_there_spreads_the_locks_within_three_seconds() {
    let mut shape = always(6);
    shape.settings.leader_locks_per_s = 20;
    play(0..3, shape, async |cluster, nodes: [Client; 2]| {
        let ino = tagged_file(&nodes[0], "f").await;
        let write_until = async |mark: Mark| {
            let (before, began) = (cluster.world.count(mark), cluster.world.elapsed());
            while cluster.world.count(mark) == before {
                for node in &nodes {
                    node.write(ino, 0, "x".into()).await.unwrap();
                }
                assert!(cluster.world.elapsed() - began < 20 * SECOND);
            }
            cluster.world.elapsed() - began
        };
        write_until(Mark::LocksSpread).await;
        restart(cluster, cluster.leader().await.machine);
        write_until(Mark::TookLead).await;
        assert!(write_until(Mark::LocksSpread).await < 5 * SECOND / 2);
    });
}

#[test]
fn busy_directories_that_were_made_together_come_to_be_shared_among_the_servers() {
    let mut shape = always(4);
    (shape.settings.lock_stripe, shape.settings.commit_interval) = (1 << 20, SECOND);
    play(0..2, shape, async |cluster, nodes: [Client; 6]| {
        spread(cluster).await;
        let mut dirs = Vec::new();
        for number in 0..10 {
            dirs.push(nodes[0].create(Ino::ROOT, &number.to_string(), FileType::Directory).await.unwrap());
        }
        let mut names = (0..).map(hashed);
        let mut working_servers_after = async |seconds: u32| {
            let end = cluster.world.elapsed() + seconds * SECOND;
            while cluster.world.elapsed() < end {
                for (node, dir) in nodes.iter().flat_map(|node| dirs.iter().map(move |dir| (node, *dir))) {
                    node.create(dir, &names.next().unwrap(), FileType::Regular).await.unwrap();
                    cluster.world.sleep(SECOND / 30).await;
                }
            }
            cluster.status().await.unwrap().lock_servers.iter().filter(|server| server.requests > 0).count()
        };
        assert_eq!(working_servers_after(1).await, 1);
        assert_eq!(working_servers_after(16).await, 3);
    });
}

#[test]
fn a_name_brings_no_lock_on_a_file_that_is_another_servers() {
    play(0..3, always(3), async |cluster, [writer, lister, reader]| {
        spread(cluster).await;
        let ino = tagged_file(&writer, "old").await;
        // This takes the name from the writer, and leaves it the file.
        lister.call(Op::List { dir: Ino::ROOT, after: None, most: 9 }).await.unwrap();
        writer.write(ino, 0, "new".into()).await.unwrap();
        reader.call(Op::Lookup((Ino::ROOT, "old".into()))).await.unwrap();
        assert_eq!(read(&reader, ino).await, "new".into());
    });
}

#[test]
fn items_that_come_with_a_grant_do_not_undo_a_commit_that_overtook_it() {
    let mut shape = patient();
    (shape.settings.busy_time, shape.settings.lock_idle_time) = (LONG, LONG);
    play(0..3, shape, async |cluster, [founder, one, other]| {
        let [leader, standby] = spread(cluster).await;
        let top = founder.create(Ino::ROOT, "top", FileType::Directory).await.unwrap();
        let dir = founder.create(top, "dir", FileType::Directory).await.unwrap();
        let (a, b) =
            join!(one.create(dir, "a", FileType::Regular), other.create(dir, "b", FileType::Regular));
        a.and(b).unwrap();
        founder.leave().await.unwrap();
        other.sync().await.unwrap();
        one.create(dir, "sub", FileType::Directory).await.unwrap();
        assert!(cluster.world.count(Mark::DirectoryBusy) > 0);

        // The grant waits for the other node. Meanwhile the stamp is committed, and the standby doesn't hear of that.
        cluster.world.cut(leader, standby, 5 * SECOND);
        cluster.world.cut(standby, other.process.machine, 2 * SECOND);
        let names = ["top", "dir"].map(String::from).into();
        let (found, synced) =
            join!(one.call(Op::Follow { from: Ino::ROOT, names, aim: Aim::Write }), async {
                cluster.world.sleep(SECOND).await;
                one.sync().await
            });
        assert_eq!((found, synced), (Ok(Answer::Ino(dir)), Ok(())));
        assert_eq!(one.node.stat(dir).await.unwrap().nlink, 3);
    });
}
