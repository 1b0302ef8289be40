//! Names and files that are fetched ahead of the calls on them.

use futures::FutureExt;
use futures::future::join_all;
use shoal_env::Mark;
use shoal_sim::model::{Answer, Op};

use super::*;

/// Gives the call's outcome, and whether it had to wait.
async fn watch<T>(call: impl Future<Output = T>) -> (T, bool) {
    let mut call = std::pin::pin!(call);
    match (&mut call).now_or_never() {
        Some(outcome) => (outcome, false),
        None => (call.await, true),
    }
}

#[test]
fn prepared_names_take_no_waiting_and_each_is_still_made_only_once() {
    play(0..4, small(), async |cluster, nodes: [Client; 3]| {
        let dir = nodes[0].create(Ino::ROOT, "drop", FileType::Directory).await.unwrap();
        // One name in sixteen is every node's.
        let work = async |(me, node): (u64, &Client)| {
            let (mut made, mut waits) = (0, 0);
            for batch in 0..10 {
                let number = |nth: u64| (batch * 32 + nth) * 4 + if nth % 16 == 5 { 3 } else { me };
                let names = Vec::from_iter((0..32).map(number).map(hashed));
                let paths = Vec::from_iter(names.iter().map(|name| format!("drop/{name}")));
                node.node.prepare_to_create(paths.iter().map(|path| (Ino::ROOT, path.as_bytes()))).await;
                for name in &names {
                    let (outcome, has_waited) = watch(node.create(dir, name, FileType::Regular)).await;
                    (made, waits) = (made + u64::from(outcome.is_ok()), waits + u64::from(has_waited));
                }
                if (me, batch) == (0, 5) {
                    cluster.leader().await.strike(Blow::Kill);
                }
            }
            (made, waits)
        };
        let counts = join_all((0..).zip(&nodes).map(work)).await;
        assert_eq!(counts.iter().map(|(made, _)| made).sum::<u64>(), 10 * (3 * 30 + 2));
        assert!(counts.iter().all(|(_, waits)| *waits < 320 / 3), "{counts:?}");
    });
}

#[test]
fn lookups_that_follow_a_listing_seldom_wait_and_see_later_changes() {
    play(0..3, small(), async |cluster, [lister, makers @ ..]: [Client; 7]| {
        let dir = lister.create(Ino::ROOT, "drop", FileType::Directory).await.unwrap();
        // Neighbours in the listing are different nodes' files.
        let make = async |(me, node): (u64, &Client)| {
            for nth in 0..60 {
                node.create(dir, &format!("{nth:02}.{me}"), FileType::Regular).await.unwrap();
            }
        };
        join_all((0..).zip(&makers).map(make)).await;
        let listing = lister.call(Op::ListAll { dir, most: 100, pause: Duration::ZERO }).await;
        let Ok(Answer::Entries(entries)) = listing else { panic!("{listing:?}") };
        let mut waits = 0;
        for (nth, (name, ..)) in entries.iter().enumerate() {
            if let Some((name, ino, _)) = entries.get(nth + 10).filter(|_| nth % 60 == 30) {
                // These have been fetched already.
                makers[0].call(Op::Resize { ino: *ino, size: 7 }).await.unwrap();
                if nth % 120 == 30 {
                    makers[1].call(Op::Unlink((dir, name.clone()))).await.unwrap();
                }
            }
            waits += u64::from(watch(lister.call(Op::Lookup((dir, name.clone())))).await.1);
            cluster.world.sleep(SECOND / 2000).await;
        }
        assert!(waits < 360 / 6, "{waits}");
        assert!(lister.process.count(Mark::NamesForeseen) > 300);
    });
}

/// Makes three levels of five directories beneath a new one, and gives that.
async fn plant_tree(maker: &Client) -> Ino {
    let top = maker.create(Ino::ROOT, "tree", FileType::Directory).await.unwrap();
    let mut bare = vec![(top, 0)];
    while let Some((dir, depth)) = bare.pop() {
        maker.create(dir, "file", FileType::Regular).await.unwrap();
        for nth in (0..5).filter(|_| depth < 3) {
            bare.push((maker.create(dir, &format!("{nth}"), FileType::Directory).await.unwrap(), depth + 1));
        }
    }
    top
}

/// The directories in `dir`, and whether the listing had to wait.
async fn directories_in(lister: &Client, dir: Ino) -> (Vec<Ino>, bool) {
    let (listing, has_waited) = watch(lister.node.list(&mut Default::default(), dir, None, 100)).await;
    let dirs = listing.unwrap().into_iter().filter(|(_, entry)| entry.file_type == FileType::Directory);
    (dirs.map(|(_, entry)| entry.ino).collect(), has_waited)
}

#[test]
fn a_walk_through_a_tree_seldom_waits_and_sees_later_changes() {
    play(0..3, small(), async |cluster, [walker, maker]: [Client; 2]| {
        let (mut to_come, mut listed, mut waits) = (vec![plant_tree(&maker).await], 0, 0);
        while let Some(dir) = to_come.pop() {
            if listed % 40 == 20 {
                // It has been fetched already.
                maker.create(dir, "late", FileType::Directory).await.unwrap();
            }
            let (found, has_waited) = directories_in(&walker, dir).await;
            to_come.extend(found.into_iter().rev());
            (listed, waits) = (listed + 1, waits + u32::from(has_waited));
            cluster.world.sleep(SECOND / 500).await;
        }
        assert_eq!(listed, 156 + 4);
        assert!(waits < listed / 3, "{waits}");
    });
}

#[test]
fn a_walk_that_stays_on_one_level_takes_no_locks_beneath_it() {
    play(0..3, small(), async |_, [walker, maker]: [Client; 2]| {
        for dir in directories_in(&walker, plant_tree(&maker).await).await.0 {
            for dir in directories_in(&walker, dir).await.0 {
                directories_in(&walker, dir).await;
            }
        }
        assert_eq!(walker.process.count(Mark::DirectoriesForeseen), 0);
    });
}
