//! Nodes and leaders that come back after they were given up for dead.

use futures::FutureExt;
use shoal_env::Mark;
use shoal_sim::model::{Answer, Op};

use super::*;

/// Too large for an inode.
fn version(number: u8) -> Blob {
    Blob(vec![number; 10_000].into())
}

async fn read(node: &Client, ino: Ino) -> Result<Answer, Error> {
    node.call(Op::Read { ino, offset: 0, len: 10_000 }).await
}

/// A file whose first version is synced, and whose second isn't.
async fn half_synced(node: &Client) -> Ino {
    let ino = tagged_file(node, "file").await;
    node.write(ino, 0, version(1)).await.unwrap();
    node.sync().await.unwrap();
    node.write(ino, 0, version(2)).await.unwrap();
    ino
}

#[test]
fn a_fenced_node_that_wakes_cannot_write() {
    play(0..5, small(), async |cluster, [sleeper, other]| {
        let ino = half_synced(&sleeper).await;
        sleeper.process.strike(Blow::Pause(LONG));
        assert_eq!(read(&other, ino).await, Ok(Answer::Bytes(version(1))));
        cluster.world.sleep(cluster.shape.settings.absence_timeout).await;
        // Its space is now somebody else's, and only the disk can tell it so.
        fill(&other, "filler", &version(3)).await;
        sever(cluster, sleeper.process.machine, cluster.servers());
        assert_eq!(cluster.world.count(Mark::FencedIoRefused), 0);

        sleeper.process.relieve();
        assert_eq!(sleeper.sync().await, Err(Error::Lost));
        assert!(cluster.world.count(Mark::FencedIoRefused) > 0);
    });
}

#[test]
fn a_commit_that_arrives_after_the_fence_is_not_taken() {
    play(0..5, small(), async |cluster, [late, other]| {
        let ino = half_synced(&late).await;
        cluster.servers().for_each(|server| cluster.world.cut(late.process.machine, server, LONG));
        let (synced, ()) = futures::join!(late.sync(), async {
            assert_eq!(read(&other, ino).await, Ok(Answer::Bytes(version(1))));
            cluster.world.heal();
        });
        assert_eq!(synced, Err(Error::Lost));
        // It had written and flushed all that it wanted to.
        assert_eq!((cluster.world.count(Mark::FencedIoRefused), cluster.world.count(Mark::Commit)), (0, 1));
    });
}

#[test]
fn a_fenced_node_gets_no_lease_for_its_old_locks_and_its_kernel_keeps_nothing_stale() {
    play(0..5, small(), async |cluster, [sleeper, other]| {
        sleeper.mount();
        let ino = half_synced(&sleeper).await;
        sleeper.sync().await.unwrap();
        assert!(sleeper.node.lease().0 > sleeper.node.env().now() + SECOND);
        sleeper.call(Op::Stat(ino)).await.unwrap();
        sleeper.call(Op::Lookup((Ino::ROOT, "file".into()))).await.unwrap();

        // Its last heartbeat is answered before the fence, and it reads that answer after. It is
        // fenced for its absence, so that no recall is waiting for it too.
        sleeper.process.strike_later(None, 0, Blow::Pause(LONG));
        cluster.world.sleep(40 * SECOND).await;
        other.write(ino, 5000, version(3)).await.unwrap();
        assert_eq!(cluster.world.count(Mark::NodeFenced), 1);
        sleeper.process.relieve();
        sleeper.call(Op::Stat(ino)).await.unwrap();
        read(&sleeper, ino).await.unwrap();
        assert_eq!(sleeper.process.count(Mark::Rejoined), 1);
    });
}

#[test]
fn a_node_that_lost_changes_fails_every_sync_and_every_other_call() {
    play(0..5, small(), async |_, [sleeper, other]| {
        let ino = half_synced(&sleeper).await;
        sleeper.process.strike(Blow::Pause(LONG));
        read(&other, ino).await.unwrap();
        sleeper.process.relieve();

        assert_eq!(sleeper.node.failed().await, Error::Lost);
        for _ in 0..2 {
            assert_eq!(sleeper.sync().await, Err(Error::Lost));
            assert_eq!(sleeper.write(ino, 0, version(3)).await, Err(Error::Lost));
            assert_eq!(read(&sleeper, ino).await, Err(Error::Lost));
            assert_eq!(sleeper.search(tag("a=x")).await, Err(Error::Lost));
            assert_eq!(sleeper.leave().await, Err(Error::Lost));
        }
        assert_eq!([Mark::ChangesLost, Mark::Rejoined].map(|mark| sleeper.process.count(mark)), [1, 0]);
    });
}

#[test]
fn a_deposed_leader_cannot_write_the_commit_that_it_had_accepted() {
    play(0..5, small(), async |cluster, [node]| {
        half_synced(&node).await;
        drained(cluster).await;
        let old = cluster.leader().await;
        // Its batch stays in the network while its successor fills that place in the journal.
        cluster.world.cut(old.machine, Machine::Store(0), LONG);
        node.sync().await.unwrap();
        assert_eq!([old.count(Mark::Commit), cluster.leader().await.count(Mark::Commit)], [2, 1]);
        tagged_file(&node, "later").await;
        node.sync().await.unwrap();

        let batches = old.count(Mark::JournalBatch);
        cluster.world.heal();
        cluster.world.sleep(SECOND).await;
        assert!(cluster.world.count(Mark::FencedIoRefused) > 0);
        assert_eq!(old.count(Mark::JournalBatch), batches);
    });
}

#[test]
fn a_deposed_leader_serves_no_lease_and_no_snapshot() {
    // A wrong lease shows only while the node keeps its old lock.
    let mut shape = small();
    shape.settings.lock_idle_time = LONG;
    play(0..5, shape, async |cluster, [stranded, other]| {
        // So that the leader alone can answer a search.
        cluster.hold(shoal_server::Work::Compacting, true);
        let ino = tagged_file(&stranded, "file").await;
        stranded.sync().await.unwrap();
        let query = shoal_node::Query { paths: false, ..shoal_node::Query::tags([tag("a=x")]) };
        stranded.begin_search(query.clone()).finish().await.unwrap();

        // The leader and one node sleep, and wake with only each other to talk to.
        let (old, lost) = (cluster.leader().await, stranded.process.clone());
        for process in [&old, &lost] {
            process.strike(Blow::Pause(LONG));
            sever(cluster, process.machine, cluster.stores());
        }
        // Or the old leader would wake to the other's request, and recall that lock.
        sever(cluster, old.machine, [other.process.machine]);
        other.write(ino, 0, version(2)).await.unwrap();
        other.tag(ino, "a", "y").await.unwrap();
        other.sync().await.unwrap();
        [&old, &lost].into_iter().for_each(|process| process.relieve());

        let mut reading = read(&stranded, ino).boxed();
        let mut searching = stranded.begin_search(query).finish().boxed();
        let either = futures::future::select(&mut reading, &mut searching);
        assert!(cluster.outside.env().timeout(20 * SECOND, either).await.is_err());
        cluster.world.heal();
        assert_eq!(futures::join!(reading, searching), (Ok(Answer::Bytes(version(2))), Ok(vec![])));
        assert!(lost.count(Mark::Rejoined) == 1 && cluster.world.count(Mark::FencedIoRefused) > 0);
        cluster.hold(shoal_server::Work::Compacting, false);
    });
}

#[test]
fn a_deposed_leader_denies_no_file_that_its_successor_numbered() {
    let mut shape = small();
    (shape.settings.lease, shape.settings.absence_timeout) = (60 * SECOND, 120 * SECOND);
    (shape.settings.inode_grant, shape.settings.lock_idle_time) = (1, LONG);
    // Or the freeing of those files at the end would never be committed.
    shape.settings.commit_interval = SECOND;
    play(0..5, shape, async |cluster, [stranded, other]| {
        let create = async || match other.call(Op::CreateUnnamed { dir: Ino::ROOT }).await.unwrap() {
            Answer::Facts(facts) => facts.ino,
            answer => unreachable!("{answer:?}"),
        };
        stranded.call(Op::Stat(Ino::ROOT)).await.unwrap();
        let (first, old) = (create().await, cluster.leader().await);
        sever(cluster, stranded.process.machine, cluster.stores());
        sever(cluster, old.machine, cluster.stores().chain([other.process.machine]));
        let mut new = first;
        while new.0 < first.0 + 2 * shoal_format::limits::INODE_GROUP {
            new = create().await;
        }

        let mut asking = stranded.call(Op::Stat(new)).boxed();
        assert!(cluster.outside.env().timeout(SECOND, &mut asking).await.is_err());
        cluster.world.heal();
        asking.await.unwrap();
    });
}

#[test]
fn a_node_that_is_fenced_with_only_chores_uncommitted_joins_again() {
    for is_committing in [false, true] {
        play(0..5, small(), async |cluster, [sleeper, other]| {
            let ino = half_synced(&sleeper).await;
            sleeper.call(Op::Open(ino)).await.unwrap();
            sleeper.call(Op::Unlink((Ino::ROOT, "file".into()))).await.unwrap();
            sleeper.sync().await.unwrap();
            sleeper.close(ino);
            cluster.world.sleep(SECOND).await;
            assert_eq!(sleeper.process.count(Mark::OrphanReaped), 1);

            let syncing = async { if is_committing { sleeper.sync().await } else { Ok(()) } };
            let (synced, ()) = futures::join!(syncing, async {
                sleeper.process.strike(Blow::Pause(40 * SECOND));
                cluster.world.sleep(45 * SECOND).await;
            });
            assert_eq!((synced, cluster.world.count(Mark::ChoresDropped)), (Ok(()), 1));
            tagged_file(&sleeper, "later").await;
            sleeper.sync().await.unwrap();
            other.sync().await.unwrap();
            assert_eq!(cluster.check().await.data_bytes, 0);
        });
    }
}

/// Files with no name: one that never had any, and those unlinked by the sleeper, by another before the pause, and during it.
#[test]
fn a_node_that_is_fenced_and_comes_back_still_has_its_open_files() {
    [Mark::NodeRestored, Mark::Rejoined].into_iter().for_each(keeps_open_files);
}

fn keeps_open_files(way_back: Mark) {
    // The leader may die before the fence, or after it.
    let failovers = [None, Some(false), Some(true)];
    for (comes_back, failover) in
        [true, false].into_iter().flat_map(|back| failovers.map(|when| (back, when)))
    {
        let mut shape = small();
        shape.settings.commit_interval = SECOND;
        play(0..5, shape, async |cluster, [sleeper, other]| {
            let unlink = |name: &str| Op::Unlink((Ino::ROOT, name.into()));
            let Ok(Answer::Facts(unnamed)) = sleeper.call(Op::CreateUnnamed { dir: Ino::ROOT }).await else {
                panic!()
            };
            let mut files = vec![unnamed.ino];
            for name in ["ours", "before", "during"] {
                files.push(tagged_file(&sleeper, name).await);
                sleeper.call(Op::Open(files[files.len() - 1])).await.unwrap();
            }
            for ino in &files {
                sleeper.write(*ino, 0, version(1)).await.unwrap();
            }
            sleeper.call(unlink("ours")).await.unwrap();
            other.call(unlink("before")).await.unwrap();
            sleeper.sync().await.unwrap();

            sleeper.process.strike(Blow::Pause(LONG));
            // If it wakes to the recalls, it answers them and carries on as the same incarnation.
            for server in cluster.servers().filter(|_| way_back == Mark::Rejoined) {
                cluster.world.reset_between(sleeper.process.machine, server);
            }
            let fail_over = async |is_fenced| {
                cluster.world.sleep(2 * SECOND).await;
                if failover == Some(is_fenced) {
                    restart(cluster, cluster.leader().await.machine);
                }
            };
            fail_over(false).await;
            other.call(unlink("during")).await.unwrap();
            fail_over(true).await;
            cluster.world.sleep(10 * SECOND).await;
            assert_eq!(cluster.world.count(Mark::NodeFenced), 1);
            if comes_back {
                sleeper.process.relieve();
                // Beyond `absence_timeout`, after which only its own hold keeps them.
                cluster.world.sleep(40 * SECOND).await;
                assert_eq!(cluster.world.count(failover.map_or(way_back, |_| Mark::Rejoined)), 1);
                for ino in files {
                    assert_eq!(read(&sleeper, ino).await, Ok(Answer::Bytes(version(1))));
                }
            } else {
                cluster.world.sleep(25 * SECOND).await;
                assert!(state(cluster).await.away.is_empty());
                // A reset passes for the end of its process. Otherwise the two that it left nameless itself are kept.
                if way_back != Mark::Rejoined {
                    let status = cluster.status().await.unwrap();
                    assert!(status.inodes >= 3, "{} inodes are left", status.inodes);
                    cluster
                        .order(shoal_format::wire::Order::Evict(status.absent.0[0].incarnation))
                        .await
                        .unwrap();
                    cluster.world.sleep(5 * SECOND).await;
                }
                assert_eq!(cluster.status().await.unwrap().inodes, 1);
            }
        });
    }
}
