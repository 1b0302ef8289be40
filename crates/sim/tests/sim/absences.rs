//! The open files of a node that is fenced, and may come back.

use shoal_env::Mark;
use shoal_sim::model::{Answer, Op};

use super::*;

fn shape() -> Shape {
    let mut shape = small();
    shape.settings.commit_interval = SECOND;
    shape
}

async fn unlink(node: &Client, name: &str) {
    node.call(Op::Unlink((Ino::ROOT, name.into()))).await.unwrap();
}

async fn inodes(cluster: &Cluster) -> u64 {
    cluster.status().await.unwrap().inodes
}

/// The sleeper opens a file and is paused at once. `meanwhile` follows, and another node unlinks the file.
fn keeps_its_file(shape: Shape, meanwhile: impl AsyncFn(&Arc<Cluster>)) {
    let lock_servers = usize::from(shape.settings.leader_locks_per_s == 0);
    play(0..5, shape, async |cluster, [sleeper, other]| {
        cluster.until("ready", |it| it.lock_servers.len() == lock_servers && !it.recovering).await;
        let ino = tagged_file(&sleeper, "file").await;
        sleeper.sync().await.unwrap();
        sleeper.call(Op::Open(ino)).await.unwrap();
        sleeper.process.strike(Blow::Pause(LONG));
        meanwhile(cluster).await;
        unlink(&other, "file").await;
        cluster.world.sleep(5 * SECOND).await;
        assert_eq!(cluster.world.count(Mark::NodeFenced), 1);

        sleeper.process.relieve();
        // Beyond `absence_timeout`, after which only its own hold keeps the file.
        cluster.world.sleep(40 * SECOND).await;
        let read = sleeper.call(Op::Read { ino, offset: 0, len: 100 }).await;
        assert_eq!(read, Ok(Answer::Bytes("file".into())));
        sleeper.close(ino);
        cluster.world.sleep(5 * SECOND).await;
        assert_eq!(inodes(cluster).await, 1);
    });
}

#[test]
fn a_file_that_was_opened_at_the_last_moment_is_kept() {
    keeps_its_file(shape(), async |_| ());
}

#[test]
fn it_is_kept_if_the_leader_dies_at_that_moment() {
    let leader_dies = async |cluster: &Arc<Cluster>| restart(cluster, cluster.leader().await.machine);
    keeps_its_file(shape(), leader_dies);
}

#[test]
fn it_is_kept_if_a_standby_grants_the_locks() {
    let mut shape = shape();
    shape.settings.leader_locks_per_s = 0;
    keeps_its_file(shape.clone(), async |_| ());
    // The locks go back to the leader before the fence, or after it.
    for is_fenced in [false, true] {
        keeps_its_file(shape.clone(), async |cluster| {
            if is_fenced {
                let third = cluster.join(2).await.unwrap();
                third.call(Op::Lookup((Ino::ROOT, "file".into()))).await.unwrap();
                third.leave().await.unwrap();
            }
            let leader = cluster.leader().await.machine;
            restart(cluster, cluster.servers().find(|server| *server != leader).unwrap());
        });
    }
}

#[test]
fn a_dead_node_holds_up_only_the_files_that_it_may_have_open() {
    play(0..5, shape(), async |cluster, [dead, maker, other]| {
        tagged_file(&maker, "unrelated").await;
        tagged_file(&dead, "own").await;
        dead.sync().await.unwrap();
        dead.process.strike(Blow::PowerLoss);
        unlink(&other, "own").await;
        unlink(&other, "unrelated").await;
        cluster.world.sleep(3 * SECOND).await;
        assert_eq!(inodes(cluster).await, 2);
        cluster.world.sleep(30 * SECOND).await;
        assert_eq!(inodes(cluster).await, 1);
    });
}

#[test]
fn a_node_that_is_back_holds_up_no_file_that_it_has_closed() {
    play(0..5, shape(), async |cluster, [sleeper, other]| {
        tagged_file(&sleeper, "file").await;
        sleeper.sync().await.unwrap();
        sleeper.process.strike(Blow::Pause(LONG));
        unlink(&other, "file").await;
        sleeper.process.relieve();
        cluster.world.sleep(6 * SECOND).await;
        assert_eq!((sleeper.process.count(Mark::Rejoined), inodes(cluster).await), (1, 1));
    });
}

#[test]
fn space_comes_back_however_often_the_leader_changes() {
    play(0..3, shape(), async |cluster, [dead, other]| {
        let ino = tagged_file(&dead, "file").await;
        dead.call(Op::Open(ino)).await.unwrap();
        dead.sync().await.unwrap();
        dead.process.strike(Blow::PowerLoss);
        unlink(&other, "file").await;
        for _ in 0..4 {
            restart(cluster, cluster.leader().await.machine);
            cluster.world.sleep(15 * SECOND).await;
        }
        assert_eq!(inodes(cluster).await, 1);
    });
}

#[test]
fn however_many_deletions_wait_for_a_node_few_are_under_way() {
    const FILES: u64 = 6000;
    let mut shape = shape();
    (shape.settings.absence_timeout, shape.settings.lock_idle_time) = (100 * SECOND, LONG);
    (shape.settings.page_bytes, shape.settings.node_cache_bytes) = (16 << 10, 16 * MIB);
    play(0..1, shape, async |cluster, [dead, other]| {
        for number in 0..FILES {
            dead.create(Ino::ROOT, &number.to_string(), FileType::Regular).await.unwrap();
        }
        dead.sync().await.unwrap();
        dead.process.strike(Blow::PowerLoss);
        for number in 0..FILES {
            unlink(&other, &number.to_string()).await;
        }
        cluster.world.sleep(5 * SECOND).await;
        let status = cluster.status().await.unwrap();
        assert_eq!((status.inodes, status.lock_waiters), (1 + FILES, 4096));
        cluster.world.sleep(110 * SECOND).await;
        assert_eq!(inodes(cluster).await, 1);
    });
}

/// The files go only when the dead node's time is over, which is well after a write's usual patience.
#[test]
fn a_call_that_lacks_space_waits_for_deleted_files_that_are_kept_for_a_dead_node() {
    let shape = Shape { settings: Settings::default(), ..small() };
    for (leader_dies, allocates) in [(false, false), (true, false), (true, true)] {
        play(0..1, shape.clone(), async |cluster, [dead]| {
            let piece = Blob::noise(&mut cluster.world.random(), 1 << 18);
            let file = dead.create(Ino::ROOT, "file", FileType::Regular).await.unwrap();
            fill(&dead, "ballast", &piece).await;
            dead.process.strike(Blow::PowerLoss);
            if leader_dies {
                restart(cluster, cluster.leader().await.machine);
            }
            let node = cluster.join(1).await.unwrap();
            unlink(&node, "ballast").await;
            if allocates {
                assert_eq!(node.node.allocate(file, 0, 16 * MIB, false, false).await, Ok(()));
            }
            for index in 0..64 {
                assert_eq!(node.write(file, index << 18, piece.clone()).await, Ok(()));
            }
        });
    }
}

#[test]
fn it_does_not_wait_for_ever_while_one_node_dies_after_another() {
    let settings = Settings { absence_timeout: 30 * SECOND, ..Settings::default() };
    play(0..1, Shape { settings, ..small() }, async |cluster, [holder, node]| {
        let piece = Blob::noise(&mut cluster.world.random(), 1 << 18);
        let file = tagged_file(&node, "file").await;
        for index in 2..12 {
            tagged_file(&holder, &index.to_string()).await;
        }
        fill(&holder, "ballast", &piece).await;
        holder.call(Op::Open(holder.node.lookup(Ino::ROOT, b"ballast").await.unwrap().ino)).await.unwrap();
        unlink(&node, "ballast").await;
        let dying = async {
            for index in 2..12 {
                let victim = cluster.join(index).await.unwrap();
                victim.call(Op::Lookup((Ino::ROOT, index.to_string()))).await.unwrap();
                victim.process.strike(Blow::PowerLoss);
                unlink(&holder, &index.to_string()).await;
                cluster.world.sleep(10 * SECOND).await;
            }
        };
        let (clock, began) = (cluster.outside.env(), cluster.world.elapsed());
        let refusing = async {
            cluster.world.sleep(5 * SECOND).await;
            let refused = node.node.allocate(file, 0, 16 * MIB, false, false);
            assert_eq!(clock.timeout(55 * SECOND, refused).await.ok(), Some(Err(Error::NoSpace)));
            assert!(cluster.world.elapsed() - began > 30 * SECOND, "nobody was away");
        };
        futures::join!(dying, refusing);
    });
}

/// Opens a file that it unlinks itself at the last moment, and one that `other` unlinks. Then its machine falls silent.
async fn vanish_with_two_files(cluster: &Cluster, node: &Client, other: &Client, blow: Blow) -> [Ino; 2] {
    let files = [tagged_file(node, "theirs").await, tagged_file(node, "own!!!").await];
    tagged_file(node, "closed").await;
    node.call(Op::Open(files[0])).await.unwrap();
    cluster.world.sleep(3 * SECOND).await;
    node.call(Op::Open(files[1])).await.unwrap();
    unlink(node, "own!!!").await;
    node.sync().await.unwrap();
    sever(cluster, node.process.machine, cluster.servers());
    node.process.strike(blow);
    unlink(other, "theirs").await;
    unlink(other, "closed").await;
    files
}

/// Waits for several times `absence_timeout`. Just the two open files must be left.
async fn stay_absent(cluster: &Arc<Cluster>, failovers: u32) -> shoal_format::Incarnation {
    for turn in 0..4 {
        if turn < failovers {
            restart(cluster, cluster.leader().await.machine);
        }
        cluster.world.sleep(40 * SECOND).await;
    }
    let status = cluster.status().await.unwrap();
    assert_eq!((status.inodes, status.nameless_files.0, status.nameless_bytes.0), (3, 2, 12));
    let [absent] = &status.absent.0[..] else { panic!("{:?} are absent", status.absent) };
    assert_eq!(absent.name, Machine::Node(0).to_string());
    absent.incarnation
}

async fn all_is_freed_within(cluster: &Cluster, time: Duration) {
    cluster.world.sleep(time).await;
    let status = cluster.status().await.unwrap();
    assert_eq!((status.inodes, status.nameless_bytes.0, status.absent.0.len()), (1, 0, 0));
}

#[test]
fn a_silent_machines_nameless_files_are_kept_until_it_is_back() {
    for (failovers, leader_locks_per_s) in [(0, Settings::NEVER), (3, Settings::NEVER), (3, 0)] {
        let mut shape = Shape { servers: 3, ..shape() };
        shape.settings.leader_locks_per_s = leader_locks_per_s;
        play(0..3, shape, async |cluster, [sleeper, other]| {
            let files = vanish_with_two_files(cluster, &sleeper, &other, Blow::Pause(LONG)).await;
            stay_absent(cluster, failovers).await;
            cluster.world.heal();
            sleeper.process.relieve();
            cluster.world.sleep(40 * SECOND).await;
            for (ino, contents) in files.into_iter().zip(["theirs", "own!!!"]) {
                let read = sleeper.call(Op::Read { ino, offset: 0, len: 100 }).await;
                assert_eq!(read, Ok(Answer::Bytes(contents.into())));
                sleeper.close(ino);
            }
            all_is_freed_within(cluster, 5 * SECOND).await;
        });
    }
}

#[test]
fn they_are_freed_once_it_has_mounted_again_or_is_evicted() {
    for is_evicted in [false, true] {
        play(0..3, shape(), async |cluster, [dead, other]| {
            vanish_with_two_files(cluster, &dead, &other, Blow::PowerLoss).await;
            let who = stay_absent(cluster, 1).await;
            cluster.world.heal();
            let _stranger = cluster.join(2).await.unwrap();
            stay_absent(cluster, 0).await;
            let _again = match is_evicted {
                true => cluster.order(shoal_format::wire::Order::Evict(who)).await.map(|()| None).unwrap(),
                false => cluster.join(0).await,
            };
            all_is_freed_within(cluster, 12 * SECOND).await;
        });
    }
}

#[test]
fn nothing_is_kept_for_good_for_a_program_that_was_killed() {
    for leader_dies in [false, true] {
        play(0..3, shape(), async |cluster, [killed, _other]| {
            let ino = tagged_file(&killed, "file").await;
            killed.call(Op::Open(ino)).await.unwrap();
            unlink(&killed, "file").await;
            killed.sync().await.unwrap();
            killed.process.strike(Blow::Kill);
            cluster.world.sleep(SECOND).await;
            if leader_dies {
                restart(cluster, cluster.leader().await.machine);
            }
            all_is_freed_within(cluster, 40 * SECOND).await;
        });
    }
}
