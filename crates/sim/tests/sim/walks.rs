//! Paths that the leader follows with no lock on the way.

use futures::FutureExt;
use shoal_env::Mark;
use shoal_format::settings::Deferral;
use shoal_node::{Aim, Rename};
use shoal_sim::model::{Answer, Op};

use super::*;

async fn follow(node: &Client, path: &str, aim: Aim) -> Result<Ino, Error> {
    let names = path.split('/').map(String::from).collect();
    match node.call(Op::Follow { from: Ino::ROOT, names, aim }).await? {
        Answer::Ino(ino) => Ok(ino),
        other => unreachable!("a path gave {other:?}"),
    }
}

/// Makes `a/b/file`, and waits until its maker has let it all go.
async fn cold_path(cluster: &Cluster, maker: &Client) -> [Ino; 3] {
    let a = maker.create(Ino::ROOT, "a", FileType::Directory).await.unwrap();
    let b = maker.create(a, "b", FileType::Directory).await.unwrap();
    let file = maker.create(b, "file", FileType::Regular).await.unwrap();
    // Unused inode numbers keep their neighbours locked, so these use up the first lot.
    for n in 0..shoal_format::limits::INODE_GROUP {
        maker.create(Ino::ROOT, &n.to_string(), FileType::Regular).await.unwrap();
    }
    maker.sync().await.unwrap();
    cluster.world.sleep(2 * cluster.shape.settings.lock_idle_time).await;
    [a, b, file]
}

/// Renames `b`, and doesn't commit that.
async fn rename(node: &Client, a: Ino) {
    let op = Op::Rename { from: (a, "b".into()), to: (a, "c".into()), how: Rename::Replace };
    node.call(op).await.unwrap();
}

fn counts(cluster: &Cluster) -> [u64; 3] {
    [Mark::LockRequest, Mark::LockGranted, Mark::LockRecalled].map(|mark| cluster.world.count(mark))
}

/// The requests, grants and recalls since `before`.
fn cost(cluster: &Cluster, before: [u64; 3]) -> [u64; 3] {
    std::array::from_fn(|nth| counts(cluster)[nth] - before[nth])
}

#[test]
fn a_retag_is_one_request_and_leaves_nothing_on_its_path_to_be_recalled() {
    play(0..3, small(), async |cluster, [maker, tagger]| {
        let [a, ..] = cold_path(cluster, &maker).await;
        let before = counts(cluster);
        let file = follow(&tagger, "a/b/file", Aim::Write).await.unwrap();
        tagger.tag(file, "a", "x").await.unwrap();
        assert_eq!(cost(cluster, before), [1, 1, 0]);
        rename(&maker, a).await;
        assert_eq!(cost(cluster, before)[2], 0);
    });
}

#[test]
fn a_deletion_is_one_request() {
    play(0..3, small(), async |cluster, [maker, remover]| {
        cold_path(cluster, &maker).await;
        let before = counts(cluster);
        let dir = follow(&remover, "a/b/file", Aim::Remove).await.unwrap();
        remover.call(Op::Unlink((dir, "file".into()))).await.unwrap();
        assert_eq!(cost(cluster, before), [1, 2, 0]);
    });
}

#[test]
fn a_new_name_is_one_request_by_path_and_one_after_a_lookup() {
    play(0..3, small(), async |cluster, [maker, linked, mounted]| {
        let [a, ..] = cold_path(cluster, &maker).await;
        let before = counts(cluster);
        let dir = follow(&linked, "a/b/new", Aim::Add).await.unwrap();
        linked.create(dir, "new", FileType::Directory).await.unwrap();
        // The other grant is of the node's first inode numbers.
        assert_eq!(cost(cluster, before), [1, 2, 0]);

        mounted.call(Op::Lookup((Ino::ROOT, "a".into()))).await.unwrap();
        assert_eq!(mounted.call(Op::Lookup((a, "new".into()))).await, Err(Error::NotFound));
        let before = counts(cluster);
        mounted.create(a, "new", FileType::Directory).await.unwrap();
        assert_eq!(cost(cluster, before)[0], 1);
    });
}

#[test]
fn a_path_that_is_in_use_soon_costs_no_request() {
    play(0..3, small(), async |cluster, [maker, user]| {
        cold_path(cluster, &maker).await;
        for _ in 0..2 {
            follow(&user, "a/b", Aim::Pass).await.unwrap();
        }
        let before = counts(cluster);
        follow(&user, "a/b", Aim::Pass).await.unwrap();
        assert_eq!(cost(cluster, before), [0, 0, 0]);
    });
}

#[test]
fn a_path_shows_a_rename_that_another_node_has_not_committed() {
    play(0..3, small(), async |cluster, [maker, walker]| {
        let [a, _, file] = cold_path(cluster, &maker).await;
        rename(&maker, a).await;
        assert_eq!(follow(&walker, "a/b/file", Aim::Read).await, Err(Error::NotFound));
        assert_eq!(follow(&walker, "a/c/file", Aim::Read).await, Ok(file));
        assert!(cluster.world.count(Mark::WalkWaited) > 0);
    });
}

#[test]
fn a_path_shows_a_rename_that_its_own_node_has_not_committed() {
    play(0..3, small(), async |cluster, [maker, walker]| {
        let [a, _, file] = cold_path(cluster, &maker).await;
        rename(&walker, a).await;
        assert_eq!(follow(&walker, "a/b/file", Aim::Read).await, Err(Error::NotFound));
        assert_eq!(follow(&walker, "a/c/file", Aim::Read).await, Ok(file));
        assert!(cluster.world.count(Mark::Walk) > 0);
    });
}

#[test]
fn a_new_leader_follows_no_path_until_it_knows_who_holds_what() {
    play(0..3, small(), async |cluster, [maker, walker]| {
        let [a, ..] = cold_path(cluster, &maker).await;
        rename(&maker, a).await;
        sever(cluster, maker.process.machine, cluster.servers());
        cluster.leader().await.strike(Blow::Kill);
        let (followed, ()) = futures::join!(follow(&walker, "a/b", Aim::Pass), async {
            let has_one = |status: &Status| status.members.iter().any(|member| member.connected);
            assert!(cluster.until("half recovered", has_one).await.recovering);
            cluster.world.sleep(SECOND / 2).await;
            cluster.world.heal();
        });
        assert_eq!(followed, Err(Error::NotFound));
        assert!(cluster.world.count(Mark::WalkWaited) > 0);
    });
}

#[test]
fn a_leader_that_has_been_replaced_is_not_believed_about_a_path() {
    play(0..10, small(), async |cluster, [maker, walker]| {
        let [a, ..] = cold_path(cluster, &maker).await;
        // The leader can then answer from its cache.
        follow(&maker, "a/b", Aim::Pass).await.unwrap();
        let old = cluster.leader().await;
        for sleeper in [&old, &walker.process] {
            sleeper.strike(Blow::Pause(LONG));
            sever(cluster, sleeper.machine, cluster.stores());
        }
        cluster.world.sleep(2 * cluster.shape.settings.lease).await;
        rename(&maker, a).await;
        maker.sync().await.unwrap();

        old.relieve();
        walker.process.relieve();
        let healing = cluster.world.sleep(SECOND).map(|()| cluster.world.heal());
        let (followed, ()) = futures::join!(follow(&walker, "a/b", Aim::Pass), healing);
        assert_eq!(followed, Err(Error::NotFound));
    });
}

/// Looks up each name of a path, as a kernel does.
async fn look_up(node: &Client, path: &str) -> Result<Ino, Error> {
    let mut at = Ino::ROOT;
    for name in path.split('/') {
        let Answer::Facts(found) = node.call(Op::Lookup((at, name.into()))).await? else { unreachable!() };
        at = found.ino;
    }
    Ok(at)
}

#[test]
fn a_kernel_retags_or_deletes_for_one_request_if_its_path_is_known() {
    play(0..3, small(), async |cluster, [maker, tagger, remover]| {
        let [_, b, file] = cold_path(cluster, &maker).await;
        let before = counts(cluster);
        tagger.node.lock_path(Ino::ROOT, b"a/b/file", Aim::Read, 0).await;
        assert_eq!(look_up(&tagger, "a/b/file").await, Ok(file));
        tagger.tag(file, "a", "x").await.unwrap();
        assert_eq!(cost(cluster, before), [1, 4, 0]);

        let before = counts(cluster);
        remover.node.lock_path(Ino::ROOT, b"a/b/file", Aim::Remove, 0).await;
        assert_eq!(look_up(&remover, "a/b/file").await, Ok(file));
        remover.call(Op::Unlink((b, "file".into()))).await.unwrap();
        assert_eq!(cost(cluster, before)[0], 1);
    });
}

#[test]
fn a_path_that_is_locked_for_a_kernel_shows_what_is_not_committed() {
    play(0..3, small(), async |cluster, [maker, mounted]| {
        let [a, _, file] = cold_path(cluster, &maker).await;
        rename(&maker, a).await;
        maker.call(Op::Permit { ino: file, mode: 0o600, uid: 7 }).await.unwrap();
        mounted.node.lock_path(Ino::ROOT, b"a/b/file", Aim::Read, 0).await;
        assert_eq!(look_up(&mounted, "a/b/file").await, Err(Error::NotFound));
        maker.call(Op::Permit { ino: file, mode: 0o640, uid: 7 }).await.unwrap();
        mounted.node.lock_path(Ino::ROOT, b"a/c/file", Aim::Read, 0).await;
        // The model knows which mode this must give.
        assert_eq!(look_up(&mounted, "a/c/file").await, Ok(file));
    });
}

#[test]
fn a_paths_recalls_are_under_way_together_and_a_deletion_recalls_its_name_once() {
    for aim in [Aim::Read, Aim::Remove] {
        let mut shape = small();
        shape.settings.lock_idle_time = LONG;
        play(0..2, shape, async |cluster, [maker, mounted]| {
            let a = maker.create(Ino::ROOT, "a", FileType::Directory).await.unwrap();
            let file = maker.create(a, "file", FileType::Regular).await.unwrap();
            maker.sync().await.unwrap();
            maker.tag(file, "a", "x").await.unwrap();
            let before = counts(cluster);
            maker.process.strike(Blow::Pause(SECOND / 2));
            let meanwhile = async {
                cluster.world.sleep(SECOND / 4).await;
                // Two directories, their names, and the file.
                assert_eq!(cost(cluster, before), [1, 0, 5]);
            };
            futures::join!(mounted.node.lock_path(Ino::ROOT, b"a/file", aim, 0), meanwhile);
            assert_eq!(look_up(&mounted, "a/file").await, Ok(file));
            assert_eq!(cost(cluster, before), [1, 3, 5]);
        });
    }
}

#[test]
fn a_user_takes_no_lock_from_others_that_its_call_could_not() {
    let mut shape = small();
    shape.settings.lock_idle_time = LONG;
    play(0..3, shape, async |cluster, [maker, mounted]| {
        let a = maker.create(Ino::ROOT, "a", FileType::Directory).await.unwrap();
        maker.create(a, "dir", FileType::Directory).await.unwrap();
        maker.create(a, "file", FileType::Regular).await.unwrap();
        // The mode of `a`, which user 7 owns; the call; and whether the last name is locked, and for writing.
        for (mode, user, aim, name, expected) in [
            (0o770, 8, Aim::Read, "file", (false, false)),
            (0o707, 8, Aim::Remove, "file", (false, false)),
            (0o755, 8, Aim::Remove, "file", (true, false)),
            (0o1777, 8, Aim::Remove, "file", (true, false)),
            (0o700, 0, Aim::Remove, "dir", (true, false)),
            (0o700, 7, Aim::Remove, "file", (true, true)),
        ] {
            maker.call(Op::Permit { ino: a, mode, uid: 7 }).await.unwrap();
            maker.call(Op::Lookup((a, name.into()))).await.unwrap();
            maker.sync().await.unwrap();
            mounted.node.lock_path(Ino::ROOT, format!("a/{name}").as_bytes(), aim, user).await;
            let lacks = |node: &Client| node.node.must_ask_for(a, name.as_bytes());
            assert_eq!((!lacks(&mounted), lacks(&maker)), expected, "{mode:o}, user {user}, {name}");
        }
        assert_eq!(cluster.world.count(Mark::PathLocked), 6);
    });
}

#[test]
fn what_a_node_has_finished_with_goes_back_once_it_is_committed() {
    play(0..3, small(), async |cluster, [maker, first, second]| {
        cold_path(cluster, &maker).await;
        let file = follow(&first, "a/b/file", Aim::Write).await.unwrap();
        first.tag(file, "a", "x").await.unwrap();
        // Idle as it is, the lock must stay for as long as the change isn't committed.
        cluster.world.sleep(SECOND).await;
        assert_eq!(follow(&second, "a/b/file", Aim::Write).await, Ok(file));
        assert_eq!(cluster.world.count(Mark::CommitForRecall), 1);

        second.tag(file, "a", "y").await.unwrap();
        second.sync().await.unwrap();
        cluster.world.sleep(3 * cluster.shape.settings.heartbeat).await;
        let before = counts(cluster);
        follow(&maker, "a/b/file", Aim::Write).await.unwrap();
        maker.tag(file, "a", "z").await.unwrap();
        assert_eq!(cost(cluster, before), [1, 1, 0]);
    });
}

#[test]
fn a_kernel_makes_a_directory_for_one_request_and_takes_no_name_that_exists() {
    play(0..3, small(), async |cluster, [maker, mounted]| {
        let [a, ..] = cold_path(cluster, &maker).await;
        let before = counts(cluster);
        mounted.node.lock_path(Ino::ROOT, b"a/new", Aim::Add, 0).await;
        assert_eq!(look_up(&mounted, "a/new").await, Err(Error::NotFound));
        mounted.create(a, "new", FileType::Directory).await.unwrap();
        assert_eq!(cost(cluster, before)[0], 1);

        // The first isn't committed.
        look_up(&mounted, "a/b").await.unwrap();
        for name in ["new", "b"] {
            maker.node.lock_path(Ino::ROOT, format!("a/{name}").as_bytes(), Aim::Add, 0).await;
            assert!(!mounted.node.must_ask_for(a, name.as_bytes()), "{name} was taken");
        }
    });
}

#[test]
fn a_kernel_that_passes_once_is_soon_in_nobodys_way_and_one_that_stays_keeps_its_locks() {
    play(0..3, small(), async |cluster, [maker, passer, stayer]| {
        let [a, b, _] = cold_path(cluster, &maker).await;
        let visit = async |node: &Client| {
            if node.node.must_ask_for(Ino::ROOT, b"a") || node.node.must_ask_for(b, b"file") {
                node.node.lock_path(Ino::ROOT, b"a/b/file", Aim::Read, 0).await;
            }
            look_up(node, "a/b/file").await.unwrap();
        };
        passer.mount();
        visit(&passer).await;
        cluster.world.sleep(3 * cluster.shape.settings.heartbeat).await;
        let before = counts(cluster);
        maker.call(Op::Permit { ino: a, mode: 0o700, uid: 7 }).await.unwrap();
        maker.create(b, "other", FileType::Regular).await.unwrap();
        assert_eq!(cost(cluster, before)[2], 0);
        maker.sync().await.unwrap();

        stayer.mount();
        let mut requests = Vec::new();
        for _ in 0..6 {
            let before = counts(cluster);
            visit(&stayer).await;
            requests.push(cost(cluster, before)[0]);
            cluster.world.sleep(SECOND * 4 / 5).await;
        }
        assert_eq!(requests, [1, 1, 0, 0, 0, 0]);
    });
}

#[test]
fn a_node_reads_a_cold_files_leaf_itself_unless_something_newer_lies_over_it() {
    let mut shape = small();
    (shape.settings.deferral, shape.settings.page_bytes) = (Deferral::Always, 1024);
    play(0..3, shape, async |cluster, [maker, reader]| {
        let [.., file] = cold_path(cluster, &maker).await;
        // Far enough apart to be in leaves of their own.
        let mut files = Vec::new();
        for n in 0..400 {
            files.push(maker.create(Ino::ROOT, &format!("f{n}"), FileType::Regular).await.unwrap());
        }
        maker.sync().await.unwrap();
        drained(cluster).await;
        maker.call(Op::Permit { ino: files[100], mode: 0o600, uid: 7 }).await.unwrap();
        maker.sync().await.unwrap();
        drained(cluster).await;
        assert!(cluster.world.count(Mark::MiddleLevel) > 0);
        cluster.hold(shoal_server::Work::Merging, true);
        maker.call(Op::Permit { ino: files[200], mode: 0o600, uid: 8 }).await.unwrap();
        maker.sync().await.unwrap();
        // Its successor has no leaf in its cache.
        let leader = cluster.leader().await;
        leader.strike(Blow::Kill);
        cluster.world.sleep(2 * cluster.shape.settings.lease).await;
        assert_eq!(follow(&reader, "a/b/file", Aim::Read).await, Ok(file));

        // The model knows which mode each must have. The third has a change that isn't committed.
        maker.call(Op::Permit { ino: files[300], mode: 0o600, uid: 9 }).await.unwrap();
        maker.call(Op::Glance(files[10])).await.unwrap();
        for (n, left) in [(100, 0), (200, 0), (300, 0), (50, 1)] {
            let before = cluster.world.count(Mark::LeafLeftToNode);
            reader.node.lock_path(Ino::ROOT, format!("f{n}").as_bytes(), Aim::Read, 0).await;
            let asked = counts(cluster);
            reader.call(Op::Glance(files[n])).await.unwrap();
            assert_eq!(cost(cluster, asked)[0], 0);
            assert_eq!(cluster.world.count(Mark::LeafLeftToNode) - before, left, "f{n}");
        }
        cluster.hold(shoal_server::Work::Merging, false);
    });
}
