//! A search sees different nodes' changes in the order of their calls, though nobody syncs.

use rand::RngExt;
use shoal_node::{Caller, Query, Rename};
use shoal_sim::model::Op;

use super::*;

async fn rename(node: &Client, name: &str, from: Ino, to: Ino) -> bool {
    let [from, to] = [from, to].map(|dir| (dir, name.into()));
    node.call_in_full(Op::Rename { from, to, how: Rename::Replace }).await.is_ok()
}

async fn paths(node: &Client, top: Ino, uid: u32) -> Vec<String> {
    let caller = Caller { uid, groups: Vec::new(), reads_everything: uid == 0, ..Caller::ROOT };
    let hits = node.begin_search(Query { top, caller, ..Query::tags([tag("a=x")]) }).finish().await;
    hits.unwrap().into_iter().map(|hit| String::from_utf8(hit.path).unwrap()).collect()
}

/// Syncs a tagged file `desk/job/out/cast`, and gives those four.
async fn set_up(node: &Client) -> [Ino; 4] {
    let desk = node.create(Ino::ROOT, "desk", FileType::Directory).await.unwrap();
    let job = node.create(desk, "job", FileType::Directory).await.unwrap();
    let out = node.create(job, "out", FileType::Directory).await.unwrap();
    let cast = node.create(out, "cast", FileType::Regular).await.unwrap();
    node.tag(cast, "a", "x").await.unwrap();
    node.sync().await.unwrap();
    [desk, job, out, cast]
}

async fn link(node: &Client, ino: Ino, dir: Ino) {
    node.call_in_full(Op::Link { ino, at: (dir, "cast".into()) }).await.unwrap();
}

async fn permit(node: &Client, ino: Ino, mode: u16) {
    node.call_in_full(Op::Permit { ino, mode, uid: 0 }).await.unwrap();
}

async fn mkdir(node: &Client, dir: Ino, name: &str) -> Ino {
    node.create(dir, name, FileType::Directory).await.unwrap()
}

/// Moves a synced file of its own to and fro, until that takes no commits. The last moves are left uncommitted.
async fn keep_moving(node: &Client) {
    let home = mkdir(node, Ino::ROOT, "home").await;
    let mut dirs = [mkdir(node, home, "here").await, mkdir(node, home, "there").await];
    node.create(dirs[0], "ball", FileType::Regular).await.unwrap();
    node.sync().await.unwrap();
    for turn in 0..20 {
        let began = node.node.env().now();
        assert!(rename(node, "ball", dirs[0], dirs[1]).await);
        assert!(turn < 19 || node.node.env().now() == began, "a move still waits");
        dirs.reverse();
    }
}

#[test]
fn random_moves_of_files_and_their_ancestors_give_no_path_that_never_was() {
    play(0..8, small(), async |cluster, nodes: [Client; 3]| {
        let (inos @ [desk, job, out, _], mut random) = (set_up(&nodes[0]).await, cluster.world.random());
        let mut dirs = vec![desk, job, out];
        for name in ["kept", "trash"] {
            dirs.push(nodes[0].create(Ino::ROOT, name, FileType::Directory).await.unwrap());
        }
        for _ in 0..200 {
            let (moved, to) = (inos[random.random_range(1..4)], dirs[random.random_range(0..dirs.len())]);
            let (from, name) = cluster.judge.model.lock().tree.files[&moved].names.first().unwrap().clone();
            rename(&nodes[random.random_range(0..3)], &name, from, to).await;
            paths(&nodes[random.random_range(0..3)], [Ino::ROOT, desk][random.random_range(0..2)], 0).await;
        }
    });
}

#[test]
fn a_move_costs_a_silent_node_its_work_only_if_that_took_a_name_from_beneath_it() {
    for takes_name in [false, true] {
        play(0..4, small(), async |cluster, [mover, silent, _]| {
            let [desk, _, out, cast] = set_up(&mover).await;
            let kept = mover.create(desk, "kept", FileType::Directory).await.unwrap();
            keep_moving(&silent).await;
            silent.write(cast, 0, "unsynced".into()).await.unwrap();
            silent.create(out, "new", FileType::Regular).await.unwrap();
            assert!(!takes_name || rename(&silent, "cast", out, kept).await);
            let (began, lease) = (cluster.world.elapsed(), cluster.shape.settings.lease);
            silent.process.strike(Blow::Pause(4 * lease));
            assert!(rename(&mover, "job", desk, Ino::ROOT).await);
            assert!(cluster.world.elapsed() - began < 2 * lease);
            assert_eq!(paths(&mover, Ino::ROOT, 0).await, ["job/out/cast"]);
            cluster.world.sleep(4 * lease).await;
            assert_eq!(silent.sync().await.is_err(), takes_name);
        });
    }
}

#[test]
fn what_a_call_has_hidden_is_hidden_on_every_node_once_it_returns() {
    for way in 0..4 {
        play(0..2, small(), async |_, [owner, other]| {
            let [desk, job, out, cast] = set_up(&owner).await;
            assert_eq!(paths(&other, desk, 7).await, ["job/out/cast"]);
            let close = async |ino| owner.call_in_full(Op::Permit { ino, mode: 0o700, uid: 0 }).await.is_ok();
            let new = owner.create(desk, "new", FileType::Directory).await.unwrap();
            assert!(match way {
                0 => close(job).await,
                1 => close(cast).await,
                2 => close(new).await && rename(&owner, "cast", out, new).await,
                _ => rename(&owner, "cast", out, new).await && close(new).await,
            });
            assert!(paths(&other, desk, 7).await.is_empty());
        });
    }
}

/// The model objects if the node keeps a change that the directory's has overtaken.
#[test]
fn a_silent_nodes_links_and_moves_are_seen_or_lost_once_a_directory_above_has_changed() {
    let all = (0..5)
        .flat_map(|way| [[false, false], [false, true], [true, false], [true, true]].map(|it| (way, it)));
    for (way, [are_many, closes]) in all {
        play(0..2, small(), async |cluster, [mover, silent, _]| {
            let [desk, job, out, cast] = set_up(&mover).await;
            let (kept, inbox) = (mkdir(&mover, desk, "kept").await, mkdir(&mover, Ino::ROOT, "inbox").await);
            let (spare, stranger) =
                (mkdir(&mover, inbox, "spare").await, tagged_file(&mover, "stranger").await);
            link(&mover, cast, inbox).await;
            link(&mover, stranger, spare).await;
            mover.sync().await.unwrap();
            if are_many {
                keep_moving(&silent).await;
            }
            match way {
                0 => link(&silent, cast, kept).await,
                1 => assert!(rename(&silent, "cast", inbox, kept).await),
                2 => drop(silent.call_in_full(Op::Unlink((inbox, "cast".into()))).await.unwrap()),
                3 => assert!(rename(&silent, "cast", spare, mkdir(&silent, out, "new").await).await),
                // This bears on nothing beneath the directory.
                _ => link(&silent, stranger, kept).await,
            }
            silent.write(cast, 0, "unsynced".into()).await.unwrap();
            let (began, lease) = (cluster.world.elapsed(), cluster.shape.settings.lease);
            silent.process.strike(Blow::Pause(4 * lease));
            match closes {
                true => permit(&mover, job, 0o700).await,
                false => assert!(rename(&mover, "job", desk, Ino::ROOT).await),
            }
            assert!(cluster.world.elapsed() - began < 2 * lease);
            for (top, uid) in [(desk, 0), (Ino::ROOT, 7)] {
                paths(&mover, top, uid).await;
            }
            cluster.world.sleep(4 * lease).await;
            assert_eq!(silent.sync().await.is_err(), are_many && way < 4, "way {way}");
        });
    }
}

#[test]
fn a_move_among_many_is_committed_if_it_hides_a_file() {
    for way in 0..3 {
        play(0..2, small(), async |_, [owner, other]| {
            let [desk, job, out, cast] = set_up(&other).await;
            let (beside, closed) = (mkdir(&other, job, "beside").await, mkdir(&other, desk, "closed").await);
            permit(&other, if way == 0 { job } else { closed }, 0o700).await;
            if way == 1 {
                link(&other, cast, closed).await;
                other.create(beside, "cast", FileType::Regular).await.unwrap();
            }
            other.sync().await.unwrap();
            assert_eq!(paths(&other, out, 7).await, ["cast"]);
            keep_moving(&owner).await;
            assert!(match way {
                // The owner has never looked at the closed directory that is above both.
                0 => rename(&owner, "cast", out, beside).await,
                1 => rename(&owner, "cast", beside, out).await,
                _ => rename(&owner, "cast", out, closed).await,
            });
            assert!(paths(&other, out, 7).await.is_empty());
        });
    }
}
