//! Quotas and totals. The checker holds every label and every sum against the inodes.

use rand::RngExt;
use rand::seq::IteratorRandom;
use shoal_env::Mark;
use shoal_format::quota::Problem;
use shoal_node::{Amount, Caller, LimitChange, New, Node, Rename, SetAttr, Subject};
use shoal_sim::run_with;

use super::*;

const EXCEEDED: Error = Error::Quota(Problem::Exceeded);

fn files(most: u64) -> LimitChange {
    LimitChange { files: Some(Some(most)), bytes: None }
}

/// Makes and removes quotas that are never reached, through a node that faults strike too.
async fn operate(cluster: &Arc<Cluster>, until: Duration) {
    cluster.judge.model.lock().has_quotas = true;
    while cluster.world.elapsed() < until {
        let Some(Client { node, process, judge, .. }) = cluster.join(97).await else { continue };
        let shift = async move {
            let mut random = judge.world.random();
            while judge.world.elapsed() < until && node.check_running().is_ok() {
                let dir = judge.model.lock().tree.directories().choose(&mut random).unwrap();
                let subject = if random.random_ratio(1, 8) { Subject::User(0) } else { Subject::Tree(dir) };
                let change = if random.random() { files(1 << 40) } else { LimitChange::REMOVAL };
                let _ = node.env().timeout(SECOND, node.change_quota(subject, change)).await;
                judge.world.sleep(until / random.random_range(10..80)).await;
            }
        };
        process.run(shift).await;
        process.strike(Blow::Kill);
    }
}

#[test]
fn seeds_with_quotas_keep_every_promise() {
    let batch = pass(0..100, |seed| run_with(seed, operate));
    assert!(batch.seeds_with.get(Mark::RelabellingAdopted) > 0);
}

/// Like [`play`], for calls that the model doesn't see, since it knows of no refusals.
fn unjudged(shape: Shape, scenario: impl AsyncFn(&Arc<Cluster>, [Node; 2], Ino)) {
    for seed in 0..3 {
        let outcome = Cluster::run(seed, shape.clone(), async |cluster| {
            let nodes = [cluster.join(0).await.unwrap().node, cluster.join(1).await.unwrap().node];
            let dir = directory(&nodes[0], Ino::ROOT, "tree").await;
            scenario(cluster, nodes, dir).await;
            cluster.check().await;
        });
        assert_eq!(outcome.failure, None, "under seed {seed}");
    }
}

async fn directory(node: &Node, parent: Ino, name: &str) -> Ino {
    node.create(parent, name.as_bytes(), New::directory(0o755)).await.unwrap().ino
}

async fn create(node: &Node, dir: Ino, names: Range<u64>) -> Result<(), (u64, Error)> {
    for name in names {
        node.create(dir, name.to_string().as_bytes(), New::file(0o644))
            .await
            .map_err(|error| (name, error))?;
    }
    Ok(())
}

async fn used(node: &Node) -> Vec<i64> {
    node.quotas(Ino::ROOT, Caller::ROOT).await.unwrap().iter().map(|quota| quota.used.files).collect()
}

#[test]
fn a_quota_is_met_exactly_is_known_everywhere_soon_and_outlasts_a_leader() {
    unjudged(small(), async |cluster, [one, other], dir| {
        other.change_quota(Subject::Tree(dir), files(100)).await.unwrap();
        create(&one, dir, 0..60).await.unwrap();
        one.sync().await.unwrap();
        assert_eq!(create(&one, dir, 60..200).await, Err((100, EXCEEDED)));
        restart(cluster, cluster.leader().await.machine);
        cluster.world.sleep(5 * SECOND).await;
        assert_eq!(create(&other, dir, 100..101).await, Err((100, EXCEEDED)));

        // These share no lock, so only the quota makes the first commit.
        other.change_quota(Subject::Tree(dir), LimitChange::REMOVAL).await.unwrap();
        other.change_quota(Subject::User(0), files(150)).await.unwrap();
        let (own, its) = (directory(&one, Ino::ROOT, "a").await, directory(&other, Ino::ROOT, "b").await);
        cluster.world.sleep(5 * SECOND).await;
        create(&one, own, 0..50).await.unwrap();
        cluster.world.sleep(SECOND).await;
        assert_eq!(create(&other, its, 0..1).await, Err((0, EXCEEDED)));
    });
}

#[test]
fn files_that_another_node_has_deleted_and_not_committed_cause_no_refusal() {
    unjudged(small(), async |_, [one, other], dir| {
        let own = directory(&one, dir, "own").await;
        one.change_quota(Subject::Tree(dir), files(100)).await.unwrap();
        create(&other, dir, 0..90).await.unwrap();
        assert_eq!(used(&one).await, [90]);
        for name in 0..90 {
            other.unlink(dir, name.to_string().as_bytes()).await.unwrap();
        }
        assert_eq!(create(&one, own, 0..200).await, Err((100, EXCEEDED)));
    });
}

#[test]
fn a_directory_that_a_lost_node_moved_into_a_tree_is_counted_by_another() {
    unjudged(small(), async |cluster, [one, other], dir| {
        one.change_quota(Subject::Tree(dir), files(500)).await.unwrap();
        let moved = directory(&one, Ino::ROOT, "moved").await;
        let inner = directory(&one, moved, "inner").await;
        create(&one, inner, 0..1200).await.unwrap();
        one.sync().await.unwrap();
        // A paused node holds the last file's lock, so the mover can't finish relabelling before it commits.
        other.lookup(inner, b"1199").await.unwrap();
        cluster.process(Machine::Node(1)).strike(Blow::Pause(LONG));
        one.rename_as(
            [shoal_node::Actor::ROOT; 2],
            (Ino::ROOT, b"moved"),
            (dir, b"moved"),
            Rename::NoReplace,
            &[],
        )
        .await
        .unwrap();
        one.sync().await.unwrap();
        cluster.process(Machine::Node(0)).strike(Blow::Kill);
        cluster.process(Machine::Node(1)).relieve();
        let du = async || other.du(dir, Caller::ROOT).await.unwrap()[&0];
        assert_eq!(du().await, Amount { files: 1200, directories: 3, bytes: 0 });

        cluster.world.sleep(20 * SECOND).await;
        let walks = cluster.world.count(Mark::CountedByWalk);
        assert_eq!((used(&other).await, du().await.files), (vec![1200], 1200));
        assert!(
            cluster.world.count(Mark::RelabellingAdopted) > 0
                && cluster.world.count(Mark::CountedByWalk) == walks
        );
        assert_eq!(create(&other, dir, 0..1).await, Err((0, EXCEEDED)));
        other.rename(dir, b"moved", Ino::ROOT, b"moved", Rename::NoReplace).await.unwrap();
        cluster.world.sleep(5 * SECOND).await;
        create(&other, dir, 0..1).await.unwrap();
    });
}

#[test]
fn deleted_files_that_are_kept_for_a_dead_node_do_not_count() {
    unjudged(small(), async |cluster, [one, other], dir| {
        one.change_quota(Subject::Tree(dir), files(1)).await.unwrap();
        one.create(dir, b"open", New { open: true, ..New::file(0o644) }).await.unwrap();
        other.unlink(dir, b"open").await.unwrap();
        cluster.world.sleep(2 * SECOND).await;
        assert_eq!(create(&other, dir, 0..1).await, Err((0, EXCEEDED)));
        cluster.process(Machine::Node(0)).strike(Blow::Kill);
        cluster.world.sleep(5 * SECOND).await;
        assert_eq!(create(&other, dir, 0..2).await, Err((1, EXCEEDED)));
    });
}

#[test]
fn a_queue_between_two_nodes_that_stays_within_its_quota_is_never_refused() {
    unjudged(small(), async |_, [one, other], dir| {
        one.change_quota(Subject::Tree(dir), files(100)).await.unwrap();
        for names in (0..5).map(|round| round * 100..(round + 1) * 100) {
            create(&one, dir, names.clone()).await.unwrap();
            for name in names {
                other.unlink(dir, name.to_string().as_bytes()).await.unwrap();
            }
        }
    });
}

const MIB: u64 = 1 << 20;

fn bytes(most: u64) -> LimitChange {
    LimitChange { files: None, bytes: Some(Some(most)) }
}

async fn resize(node: &Node, ino: Ino, size: u64) -> Result<(), Error> {
    node.set_attr(ino, SetAttr { size: Some(size), ..SetAttr::default() }).await.map(drop)
}

/// It is left open.
async fn file_of(node: &Node, dir: Ino, name: &str, size: u64) -> Ino {
    let file = node.create(dir, name.as_bytes(), New { open: true, ..New::file(0o644) }).await.unwrap();
    resize(node, file.ino, size).await.unwrap();
    file.ino
}

#[test]
fn an_emptied_log_gives_later_files_no_room_beyond_a_quota() {
    for places in 0..8 {
        unjudged(small(), async |cluster, nodes, dir| {
            let [logger, first, second] = [1, 2, 4].map(|bit| &nodes[usize::from(places & bit > 0)]);
            let log = file_of(logger, dir, "log", 100 * MIB).await;
            logger.change_quota(Subject::Tree(dir), bytes(8 * MIB)).await.unwrap();
            resize(logger, log, 0).await.unwrap();
            let emptied = file_of(first, dir, "first", 8 * MIB).await;
            resize(first, emptied, 0).await.unwrap();
            file_of(second, dir, "second", 8 * MIB).await;
            cluster.world.sleep(2 * SECOND).await;
            assert_eq!(resize(first, emptied, 8 * MIB).await, Err(EXCEEDED));
            resize(logger, log, 92 * MIB).await.unwrap();
            assert_eq!(resize(logger, log, 100 * MIB).await, Err(EXCEEDED));
        });
    }
}

#[test]
fn overwrites_beyond_a_quota_may_overlap_for_long_and_beside_small_changes() {
    unjudged(small(), async |cluster, [one, other], dir| {
        let first = file_of(&one, dir, "first", 20 * MIB).await;
        let second = file_of(&other, dir, "second", 20 * MIB).await;
        one.change_quota(Subject::Tree(dir), bytes(8 * MIB)).await.unwrap();
        for (node, file) in [(&one, first), (&other, second)] {
            resize(node, file, 0).await.unwrap();
            cluster.world.sleep(20 * SECOND).await;
        }
        file_of(&other, dir, "note", 1000).await;
        for (node, file) in [(&one, first), (&other, second)] {
            resize(node, file, 19 * MIB).await.unwrap();
            cluster.world.sleep(20 * SECOND).await;
        }
    });
}

#[test]
fn room_that_scratch_files_give_back_is_there_for_overwrites() {
    unjudged(small(), async |cluster, [one, other], dir| {
        let first = file_of(&one, dir, "first", 20 * MIB).await;
        let second = file_of(&other, dir, "second", 7 * MIB).await;
        one.change_quota(Subject::Tree(dir), bytes(8 * MIB)).await.unwrap();
        for (node, file, sizes) in [(&one, first, [MIB / 4; 8]), (&other, second, [2 * MIB; 8])] {
            resize(node, file, 0).await.unwrap();
            for size in sizes {
                one.close(file_of(&one, dir, "scratch", size).await);
                one.unlink(dir, b"scratch").await.unwrap();
                cluster.world.sleep(2 * SECOND).await;
            }
        }
        resize(&one, first, 20 * MIB).await.unwrap();
        cluster.world.sleep(5 * SECOND).await;
        resize(&other, second, 7 * MIB).await.unwrap();
    });
}

#[test]
fn nothing_enters_a_full_tree_while_it_or_one_around_it_is_relabelled() {
    for is_moved in [false, true] {
        unjudged(small(), async |cluster, [one, other], outer| {
            let inner = directory(&one, outer, "inner").await;
            let elsewhere = directory(&one, Ino::ROOT, "elsewhere").await;
            let inbox = directory(&other, Ino::ROOT, "inbox").await;
            for name in 0..300 {
                directory(&one, inner, &format!("dir-{name}")).await;
            }
            file_of(&one, inner, "full", 4 * MIB).await;
            file_of(&other, inbox, "single", 4 * MIB).await;
            let linked = file_of(&other, inbox, "linked", 4 * MIB).await;
            other.link(linked, inbox, b"twin").await.unwrap();
            one.change_quota(Subject::Tree(inner), bytes(4 * MIB)).await.unwrap();
            one.change_quota(Subject::Tree(elsewhere), bytes(1 << 40)).await.unwrap();
            let relabelling = async {
                if is_moved {
                    one.rename(Ino::ROOT, b"tree", elsewhere, b"tree", Rename::NoReplace).await.map(drop)
                } else {
                    one.change_quota(Subject::Tree(outer), bytes(1 << 40)).await
                }
            };
            let entering = async {
                for _ in 0..200 {
                    for name in [b"single", b"linked"] {
                        assert!(other.rename(inbox, name, inner, name, Rename::NoReplace).await.is_err());
                    }
                    assert!(other.link(linked, inner, b"third").await.is_err());
                    cluster.world.sleep(SECOND / 100).await;
                }
            };
            futures::join!(relabelling, entering).0.unwrap();
        });
    }
}

#[test]
fn files_move_within_a_full_tree_that_is_still_being_counted() {
    unjudged(small(), async |cluster, [one, other], dir| {
        let from = directory(&one, dir, "from").await;
        create(&one, dir, 0..3000).await.unwrap();
        create(&one, from, 0..200).await.unwrap();
        let moving = async {
            for name in (0..200).map(|name| name.to_string()) {
                let new = format!("moved-{name}");
                other.rename(from, name.as_bytes(), dir, new.as_bytes(), Rename::NoReplace).await.unwrap();
                cluster.world.sleep(SECOND / 200).await;
            }
        };
        futures::join!(one.change_quota(Subject::Tree(dir), files(10)), moving).0.unwrap();
        assert_eq!(used(&other).await, [3200]);
    });
}
