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
            let [desk, job, out, cast] = set_up(&mover).await;
            let kept = mover.create(desk, "kept", FileType::Directory).await.unwrap();
            // Having come by its path, it knows that the move hides nothing, and needn't commit it.
            for dir in [desk, job] {
                silent.call(Op::Glance(dir)).await.unwrap();
            }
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
