//! A node that is cut off keeps its work, unless another takes what it changed or a file lock that it holds.

use shoal_env::Mark;
use shoal_node::Rename;
use shoal_sim::ABSENCE_SEEDS;
use shoal_sim::model::{Answer, Op};

use super::*;

/// With the locks at the leader, and at a standby.
fn play_both(scenario: impl AsyncFn(&Arc<Cluster>, [Client; 2])) {
    let mut shape = small();
    (shape.settings.absence_timeout, shape.settings.lock_idle_time) =
        (Settings::default().absence_timeout, LONG);
    for lock_servers in [0, 1] {
        play(0..4, shape.clone(), async |cluster, nodes| {
            cluster.until("ready", |it| it.lock_servers.len() == lock_servers && !it.recovering).await;
            scenario(cluster, nodes).await
        });
        shape.settings.leader_locks_per_s = 0;
    }
}

fn cut_off(cluster: &Cluster, node: &Client) {
    sever(cluster, node.process.machine, cluster.servers().chain(cluster.stores()));
}

fn sectors(byte: u8) -> Blob {
    Blob(vec![byte; 3 * SECTOR as usize].into())
}

async fn assert_holds(node: &Client, ino: Ino, byte: u8) {
    assert_eq!(node.call(Op::Read { ino, offset: 0, len: MIB }).await, Ok(Answer::Bytes(sectors(byte))));
}

/// Neighbours under one lock, which hold ones. The first holds twos instead, and that isn't synced.
async fn files(node: &Client) -> [Ino; 3] {
    let mut all = [Ino::ROOT; 3];
    for (ino, name) in all.iter_mut().zip(["changed", "second", "third"]) {
        *ino = tagged_file(node, name).await;
        node.write(*ino, 0, sectors(1)).await.unwrap();
    }
    node.sync().await.unwrap();
    node.write(all[0], 0, sectors(2)).await.unwrap();
    all
}

fn assert_restored(cluster: &Cluster, times: u64) {
    let marks = [Mark::LocksForfeited, Mark::NodeRestored, Mark::Rejoined];
    assert_eq!(marks.map(|mark| cluster.world.count(mark)), [times, times, 0]);
}

#[test]
fn seeds_in_which_nodes_come_back_keep_every_promise() {
    let batch = pass(ABSENCE_SEEDS.start..ABSENCE_SEEDS.start + 40, shoal_sim::run);
    assert!([Mark::NodeRestored, Mark::ChangesLost].iter().all(|mark| batch.seeds_with.get(*mark) > 3));
}

#[test]
fn a_node_keeps_its_changes_and_sees_those_that_others_made_under_its_other_locks() {
    play_both(async |cluster, [absent, other]| {
        absent.mount();
        let [changed, read, written] = files(&absent).await;
        for (byte, seconds) in [(3, 1), (5, 46)] {
            absent.write(changed, 0, sectors(byte)).await.unwrap();
            cut_off(cluster, &absent);
            other.call(Op::Stat(read)).await.unwrap();
            other.write(written, 0, sectors(byte)).await.unwrap();
            cluster.world.sleep(seconds * SECOND).await;
            cluster.world.heal();

            assert_holds(&absent, written, byte).await;
            absent.write(read, 0, sectors(byte + 1)).await.unwrap();
            assert_holds(&other, read, byte + 1).await;
            assert_holds(&other, changed, byte).await;
        }
        assert_restored(cluster, 2);
    });
}

#[test]
fn a_change_that_another_has_read_past_is_never_committed() {
    // Its commit is on its way all the while, and arrives before its hello does.
    play_both(async |cluster, [absent, other]| {
        let [changed, ..] = files(&absent).await;
        sever(cluster, absent.process.machine, cluster.servers());
        let (synced, ()) = futures::join!(absent.sync(), async {
            assert_holds(&other, changed, 1).await;
            assert_eq!(cluster.world.count(Mark::LocksForfeited), 1);
            cluster.world.heal();
        });
        assert_eq!(synced, Err(Error::Lost));
        assert_holds(&other, changed, 1).await;
    });
}

#[test]
fn a_commit_that_has_stayed_inside_the_leader_since_before_the_forfeit_is_not_taken() {
    let mut shape = Shape { disks: 2, servers: 1, ..small() };
    (shape.settings.lease, shape.settings.absence_timeout) = (20 * SECOND, 120 * SECOND);
    (shape.settings.leader_timeout, shape.settings.lock_idle_time) = (15 * SECOND, LONG);
    play(0..4, shape, async |cluster, [absent, other]| {
        let (leader, node, store) = (cluster.leader().await, absent.process.machine, Machine::Store(1));
        leader.single_out(Mark::Commit);
        let [changed, ..] = files(&absent).await;
        cluster.world.cut(node, leader.machine, LONG);
        let (synced, ()) = futures::join!(absent.sync(), async {
            // A store restarts while the commit is on its way, so the leader has to ask that store before it goes on.
            cluster.world.sleep(SECOND).await;
            cluster.process(store).strike(Blow::Kill);
            cluster.start(store);
            cluster.world.sleep(3 * SECOND).await;
            cluster.world.heal();
            cluster.world.cut(leader.machine, store, LONG);
            cluster.world.sleep(SECOND / 2).await;
            leader.starve();
            cluster.world.heal();
            cut_off(cluster, &absent);

            assert_holds(&other, changed, 1).await;
            assert_eq!([Mark::Commit, Mark::LocksForfeited].map(|mark| leader.count(mark)), [1, 1]);
            leader.relieve();
            cluster.world.sleep(SECOND).await;
            assert_eq!(leader.count(Mark::Commit), 1);
            cluster.world.heal();
        });
        assert_eq!(synced, Err(Error::Lost));
    });
}

#[test]
fn a_commit_whose_reply_was_lost_is_no_change_that_was_taken() {
    play_both(async |cluster, [absent, other]| {
        let [changed, later, _] = files(&absent).await;
        cluster.servers().for_each(|server| cluster.world.cut(server, absent.process.machine, LONG));
        let (synced, ()) = futures::join!(absent.sync(), async {
            cluster.world.sleep(SECOND).await;
            absent.write(later, 0, sectors(3)).await.unwrap();
            assert_holds(&other, changed, 2).await;
            cluster.world.heal();
        });
        synced.unwrap();
        assert_holds(&other, later, 3).await;
        assert_restored(cluster, 1);
    });
}

#[test]
fn a_file_lock_is_kept_until_another_node_wants_it() {
    play_both(async |cluster, [absent, other]| {
        let [_, ino, wanted] = files(&absent).await;
        absent.sync().await.unwrap();
        assert!(absent.lock(flock(ino, 1), None).await.unwrap());
        cut_off(cluster, &absent);
        assert_holds(&other, wanted, 1).await;
        cluster.world.heal();
        assert_holds(&absent, wanted, 1).await;
        assert!(!other.lock(flock(ino, 2), None).await.unwrap());
        assert_restored(cluster, 1);

        cut_off(cluster, &absent);
        assert!(other.lock(flock(ino, 2), Some(10 * SECOND)).await.unwrap());
        cluster.world.heal();
        assert_eq!(absent.node.failed().await, Error::LocksLost);
    });
}

#[test]
fn an_open_file_that_another_unlinks_is_kept() {
    play_both(async |cluster, [absent, other]| {
        let [_, ino, _] = files(&absent).await;
        absent.call(Op::Open(ino)).await.unwrap();
        cut_off(cluster, &absent);
        other.call(Op::Unlink((Ino::ROOT, "second".into()))).await.unwrap();
        cluster.world.sleep(20 * SECOND).await;
        other.sync().await.unwrap();
        cluster.world.heal();
        assert_holds(&absent, ino, 1).await;
        assert_restored(cluster, 1);
    });
}

/// Each move only reads the directory that the other changes.
#[test]
fn two_moves_make_no_circle() {
    play_both(async |cluster, [absent, other]| {
        let mut lines = [[Ino::ROOT; 4]; 2];
        for (line, name) in lines.iter_mut().zip(["a", "b"]) {
            for depth in 1..4 {
                line[depth] = absent.create(line[depth - 1], name, FileType::Directory).await.unwrap();
            }
        }
        absent.sync().await.unwrap();
        let below = |of: [Ino; 4], name: &str, to: [Ino; 4]| Op::Rename {
            from: (of[1], name.into()),
            to: (to[3], name.into()),
            how: Rename::Replace,
        };
        absent.call(below(lines[0], "a", lines[1])).await.unwrap();
        cut_off(cluster, &absent);
        other.call(below(lines[1], "b", lines[0])).await.unwrap();
        cluster.world.heal();
        assert_eq!(absent.sync().await, Err(Error::Lost));
    });
}

#[test]
fn a_new_leader_closes_a_node_whose_locks_its_predecessor_took() {
    play_both(async |cluster, [absent, other]| {
        let [changed, ..] = files(&absent).await;
        cut_off(cluster, &absent);
        assert_holds(&other, changed, 1).await;
        // So that no hello gives away what was taken.
        other.leave().await.unwrap();
        cluster.leader().await.strike(Blow::Kill);
        cluster.world.heal();
        assert_eq!(absent.sync().await, Err(Error::Lost));
    });
}

#[test]
fn a_silent_node_gives_up_what_it_was_trimming_and_keeps_its_own_work() {
    let mut shape = small();
    (shape.settings.absence_timeout, shape.settings.lock_idle_time) = (120 * SECOND, LONG);
    shape.settings.trim_step_spans = 1;
    play(0..6, shape, async |cluster, [absent, other]| {
        let large = absent.create(Ino::ROOT, "large", FileType::Regular).await.unwrap();
        let own = absent.create(Ino::ROOT, "own", FileType::Regular).await.unwrap();
        // So many that the trimming can't end before the commit begins, whichever task runs first.
        for span in 0..128 {
            absent
                .write(large, span * shoal_format::limits::SPAN_BYTES, Blob(vec![7; 4096].into()))
                .await
                .unwrap();
        }
        absent.sync().await.unwrap();
        // The commit has the truncation, and the steps that follow it are left in the open set.
        absent.call(Op::Resize { ino: large, size: 5 }).await.unwrap();
        let pausing = async {
            while cluster.world.count(Mark::Commit) < 2 {
                cluster.world.sleep(SECOND / 100_000).await;
            }
            sever(cluster, absent.process.machine, cluster.servers());
            absent.write(own, 0, "unsynced".into()).await.unwrap();
            other.call(Op::Read { ino: large, offset: 0, len: 9 }).await.unwrap();
            cluster.world.heal();
        };
        let (synced, ()) = futures::join!(absent.sync(), pausing);
        assert_eq!((synced, absent.sync().await), (Ok(()), Ok(())));
        assert_eq!(cluster.world.count(Mark::ChoresDropped), 1);
        cluster.world.sleep(5 * SECOND).await;
        absent.sync().await.unwrap();
        assert_eq!(cluster.check().await.data_bytes, 4096);
    });
}
