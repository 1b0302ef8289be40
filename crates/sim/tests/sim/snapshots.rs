//! Snapshots: under faults, on a full volume, and with their own trees damaged.
//!
//! The audit reads every snapshot that is left, through a node and by the checker.

use shoal_env::Mark;
use shoal_format::settings::Deferral;
use shoal_format::snapshot::Problem;
use shoal_format::wire::Order;
use shoal_sim::model::Op;
use shoal_sim::{SNAPSHOT_SEEDS, run};

use super::filling::spoil;
use super::*;

#[test]
fn seeds_with_snapshots_keep_every_promise() {
    use Mark::*;
    let batch = pass(SNAPSHOT_SEEDS.start..SNAPSHOT_SEEDS.start + 260, run);
    let of_space =
        [SnapshotBytesHeld, SnapshotBytesHandedDown, SnapshotBytesReleased, BytesReused, VolumeFull];
    for mark in of_space.into_iter().chain([SnapshotMade, ChangesLost]) {
        assert!(batch.seeds_with.get(mark) > 5, "{mark:?} in {} seeds", batch.seeds_with.get(mark));
    }
}

async fn large_file(node: &Client, name: &str, mebibytes: u64) -> Ino {
    let (ino, mut random) = (tagged_file(node, name).await, node.judge.world.random());
    for at in 0..mebibytes {
        node.write(ino, at * MIB, Blob::noise(&mut random, MIB as usize)).await.unwrap();
    }
    node.sync().await.unwrap();
    ino
}

async fn remove(node: &Client, name: &str) {
    node.call(Op::Unlink((Ino::ROOT, name.into()))).await.unwrap();
    node.sync().await.unwrap();
}

/// Once all has come to rest: what is in use, and what each snapshot holds, rounded down to a multiple of 4.
async fn mebibytes(node: &Client) -> (u64, Vec<u64>) {
    node.judge.world.sleep(5 * SECOND).await;
    node.sync().await.unwrap();
    node.judge.world.sleep(10 * SECOND).await;
    let (usage, round) = (node.node.usage().await.unwrap(), |bytes: u64| bytes / (4 * MIB) * 4);
    let held = node.node.snapshots().await.unwrap().into_iter().map(|it| round(it.held_bytes));
    (round(usage.total_bytes - usage.free_bytes), held.collect())
}

/// Overwrites all the space that is free.
async fn churn(node: &Client) {
    fill(node, "churn", &Blob::noise(&mut node.judge.world.random(), MIB as usize)).await;
    remove(node, "churn").await;
}

/// Large enough to have a free tree.
fn with_free_tree() -> Shape {
    Shape {
        disk_bytes: 160 * MIB,
        settings: Settings { pool_bytes: 0, page_bytes: 4096, ..small().settings },
        ..small()
    }
}

#[test]
fn a_snapshot_holds_only_what_it_uses_and_hands_down_what_an_earlier_one_does() {
    play(0..2, with_free_tree(), async |cluster, [node]| {
        large_file(&node, "in both", 8).await;
        let first = node.create_snapshot().await.unwrap();
        large_file(&node, "in the second", 12).await;
        let second = node.create_snapshot().await.unwrap();
        remove(&node, "in both").await;
        remove(&node, "in the second").await;
        churn(&node).await;
        assert_eq!(mebibytes(&node).await, (20, vec![0, 20]));

        node.create_snapshot().await.unwrap();
        node.delete_snapshot(&second).await.unwrap();
        restart(cluster, cluster.leader().await.machine);
        // The third must not take the space that came back for its own, though that wasn't free in its time.
        churn(&node).await;
        assert_eq!(mebibytes(&node).await, (8, vec![8, 0]));
        node.read_snapshot(cluster, &first, 1).await.unwrap();
        node.delete_snapshot(&first).await.unwrap();
        churn(&node).await;
        assert_eq!(mebibytes(&node).await, (0, vec![0]));
    });
}

#[test]
fn a_volume_whose_reserve_snapshots_have_used_up_can_delete_them_and_go_on() {
    let settings =
        Settings { page_bytes: 1600, deferral: Deferral::Never, list_entries: 1024, ..small().settings };
    play(0..2, Shape { settings, ..small() }, async |cluster, [node]| {
        let mut random = cluster.world.random();
        let names = Vec::from_iter((0..13_000).map(hashed));
        for name in &names {
            let ino = tagged_file(&node, name).await;
            node.write(ino, 0, Blob::noise(&mut random, 500)).await.unwrap();
        }
        large_file(&node, "large", 12).await;
        drained(cluster).await;
        let first = node.create_snapshot().await.unwrap();
        remove(&node, "large").await;
        let second = node.create_snapshot().await.unwrap();
        fill(&node, "filler", &Blob::noise(&mut random, 64 << 10)).await;

        // Each deletion now has a leaf rewritten, and gives nothing back.
        node.judge.model.lock().may_be_full = true;
        let mut names = Vec::from_iter(names.into_iter().step_by(3));
        loop {
            let name = names.pop().expect("the reserve runs out first");
            if cluster.promptly("a deletion", node.call(Op::Unlink((Ino::ROOT, name)))).await.is_err() {
                break;
            } else if names.len() % 8 == 0 {
                node.sync().await.unwrap();
                cluster.world.sleep(SECOND / 10).await;
            }
        }
        assert!(state(cluster).await.accounts.free_bytes() < 2 * MIB);
        assert_eq!(node.create_snapshot().await, Err(Problem::NoSpace.into()));
        restart(cluster, cluster.leader().await.machine);
        cluster.check().await;

        for snapshot in [second, first] {
            cluster.promptly("deleting a snapshot", node.delete_snapshot(&snapshot)).await.unwrap();
        }
        node.judge.model.lock().may_be_full = false;
        large_file(&node, "after", 10).await;
    });
}

#[test]
fn a_snapshot_waits_for_a_silent_node_only_if_it_may_have_changes_and_holds_no_writer_up() {
    play(0..4, small(), async |cluster, [operator, busy, idle, other, _]| {
        tagged_file(&other, "never synced").await;
        let (ino, others) = (tagged_file(&busy, "synced").await, tagged_file(&other, "other").await);
        busy.sync().await.unwrap();
        operator.create_snapshot().await.unwrap();
        busy.write(ino, 0, "kept".into()).await.unwrap();
        let (began, lease) = (cluster.world.elapsed(), cluster.shape.settings.lease);
        busy.process.strike(Blow::Pause(3 * lease));
        idle.process.strike(Blow::Pause(5 * lease));
        let (name, ()) = futures::join!(operator.create_snapshot(), async {
            while cluster.world.elapsed() - began < 3 * lease {
                let before = cluster.world.elapsed();
                other.tag(others, "a", "x").await.unwrap();
                assert!(cluster.world.elapsed() - before < lease / 4);
                cluster.world.sleep(lease / 8).await;
            }
        });
        assert!((3 * lease..4 * lease).contains(&(cluster.world.elapsed() - began)));
        operator.read_snapshot(cluster, &name.unwrap(), 1).await.unwrap();
        cluster.world.sleep(20 * SECOND).await;
        assert_eq!(
            (cluster.world.count(Mark::NodeFenced), cluster.judge.model.lock().lost_changes()),
            (0, 0)
        );
        assert_eq!(idle.snapshots().await.unwrap().len(), 2);
    });
}

#[test]
fn a_view_refuses_changes_and_ends_with_its_snapshot() {
    play(0..2, small(), async |cluster, [node, other]| {
        let ino = tagged_file(&node, "file").await;
        let name = node.create_snapshot().await.unwrap();
        let view = other.node.open_snapshot(other.node.find_snapshot(&name).await.unwrap()).await.unwrap();
        assert_eq!(view.unlink(Ino::ROOT, b"file").await, Err(Problem::ReadOnly.into()));
        view.leave().await.unwrap();
        assert_eq!(view.read(ino, 0, 9).await.unwrap(), "file");
        node.delete_snapshot(&name).await.unwrap();
        cluster.world.sleep(SECOND).await;
        assert_eq!(view.read(ino, 0, 9).await, Err(Problem::Deleted.into()));
    });
}

#[test]
fn a_schedule_keeps_its_newest_across_failovers_and_deletes_no_others() {
    let mut shape = small();
    shape.settings.set("snapshot_schedule=20s:3,1m:2").unwrap();
    play(0..2, shape, async |cluster, [node]| {
        node.node.create_snapshot("20s-by-hand").await.unwrap();
        for _ in 0..6 {
            cluster.world.sleep(31 * SECOND).await;
            restart(cluster, cluster.leader().await.machine);
        }
        cluster.world.sleep(10 * SECOND).await;
        while !(5..15).contains(&(cluster.leader().await.env().wall_time().0 / 1_000_000_000 % 20)) {
            cluster.world.sleep(SECOND).await;
        }
        let (now, series) =
            (cluster.leader().await.env().wall_time(), &cluster.shape.settings.snapshot_schedule.0);
        let name = |(place, ago): (usize, i128)| {
            series[place].name_at(shoal_format::Timestamp(now.0 - ago * 1_000_000_000))
        };
        let mut expected = [(1, 60), (1, 0), (0, 40), (0, 20), (0, 0)].map(name).to_vec();
        expected.push("20s-by-hand".into());
        let mut names = Vec::from_iter(node.node.snapshots().await.unwrap().into_iter().map(|it| it.name));
        names.sort();
        assert_eq!(names, expected);
        // The audit needs a volume at rest.
        for server in cluster.servers() {
            cluster.configure(server, small().settings);
            restart(cluster, server);
        }
    });
}

#[test]
fn a_free_tree_that_is_rebuilt_takes_nothing_from_a_snapshot_whose_map_went_with_it() {
    play(0..2, with_free_tree(), async |cluster, [node]| {
        large_file(&node, "early", 8).await;
        large_file(&node, "late", 4).await;
        node.create_snapshot().await.unwrap();
        remove(&node, "early").await;
        assert_eq!(mebibytes(&node).await, (12, vec![8]));
        node.create_snapshot().await.unwrap();
        spoil(cluster, state(cluster).await.accounts.free_root.unwrap());
        restart(cluster, cluster.leader().await.machine);
        remove(&node, "late").await;
        churn(&node).await;
        assert_eq!(mebibytes(&node).await, (12, vec![8, 4]));
        assert_eq!(
            [Mark::FreeTreeRebuilt, Mark::SnapshotScanned].map(|mark| cluster.world.count(mark)),
            [1, 1]
        );
        // The checker would report their maps.
        for name in node.snapshots().await.unwrap() {
            node.read_snapshot(cluster, &name, 1).await.unwrap();
            node.delete_snapshot(&name).await.unwrap();
        }
        assert_eq!(mebibytes(&node).await, (0, vec![]));
    });
}

#[test]
fn the_space_of_a_damaged_held_tree_is_kept_while_a_snapshot_uses_it_and_then_comes_back() {
    play(0..2, with_free_tree(), async |cluster, [node]| {
        large_file(&node, "file", 8).await;
        let (first, second) = (node.create_snapshot().await.unwrap(), node.create_snapshot().await.unwrap());
        remove(&node, "file").await;
        assert_eq!(mebibytes(&node).await, (8, vec![0, 8]));
        spoil(cluster, state(cluster).await.snapshots().all[1].held.root.unwrap());
        spoil(cluster, state(cluster).await.accounts.free_root.unwrap());
        restart(cluster, cluster.leader().await.machine);
        node.delete_snapshot(&second).await.unwrap();
        cluster.world.sleep(10 * SECOND).await;
        churn(&node).await;
        assert_eq!(
            [Mark::HeldTreeDropped, Mark::FreeTreeRebuilt].map(|mark| cluster.world.count(mark)),
            [1, 1]
        );
        assert_eq!(mebibytes(&node).await.0, 8);
        node.read_snapshot(cluster, &first, 1).await.unwrap();
        node.delete_snapshot(&first).await.unwrap();
        assert_eq!(mebibytes(&node).await, (0, vec![]));
    });
}

#[test]
fn a_scrub_drops_a_damaged_held_tree_and_the_check_is_then_clean() {
    play(0..2, with_free_tree(), async |cluster, [node]| {
        large_file(&node, "file", 8).await;
        let name = node.create_snapshot().await.unwrap();
        remove(&node, "file").await;
        assert_eq!(mebibytes(&node).await, (8, vec![8]));
        spoil(cluster, state(cluster).await.snapshots().all[0].held.root.unwrap());
        cluster.world.sleep(60 * SECOND).await;
        assert_eq!(cluster.world.count(Mark::HeldTreeDropped), 0);
        cluster.order(shoal_format::wire::Order::Scrub).await.unwrap();
        cluster.world.sleep(60 * SECOND).await;
        assert_eq!(cluster.world.count(Mark::HeldTreeDropped), 1);
        churn(&node).await;
        node.read_snapshot(cluster, &name, 1).await.unwrap();
    });
}

/// No audit can pass on such a volume.
#[test]
fn a_file_that_was_given_up_stays_in_an_earlier_snapshot_though_the_free_tree_is_rebuilt() {
    let mut has_ended = false;
    let outcome = Cluster::run(0, with_free_tree(), async |cluster| {
        let node = cluster.join(0).await.unwrap();
        let ino = large_file(&node, "file", 1).await;
        drained(cluster).await;
        let name = node.create_snapshot().await.unwrap();
        node.write(ino, 0, "so that the snapshot has another root".into()).await.unwrap();
        node.sync().await.unwrap();
        cluster.world.sleep(30 * SECOND).await;
        let main = state(cluster).await.catalog.main;
        spoil(cluster, main.shard_of(&shoal_format::Key::inode(ino)).root.unwrap());
        restart(cluster, cluster.leader().await.machine);
        node.leave().await.unwrap();

        let node = cluster.join(1).await.unwrap();
        node.node.read(ino, MIB / 2, 9).await.unwrap_err();
        let damage = cluster.until("damaged", |status| !status.damage.is_empty()).await.damage;
        cluster.order(Order::GiveUp(damage)).await.unwrap();
        cluster.world.sleep(30 * SECOND).await;
        let before = state(cluster).await.accounts;
        spoil(cluster, before.free_root.unwrap());
        restart(cluster, cluster.leader().await.machine);
        cluster.world.sleep(30 * SECOND).await;
        assert_eq!(cluster.world.count(Mark::FreeTreeRebuilt), 1);
        assert!(state(cluster).await.accounts.free_bytes() < before.free_bytes() + MIB / 2);
        node.read_snapshot(cluster, &name, 1).await.unwrap();
        has_ended = true;
    });
    // That is a bug in any other run, and hides other failures.
    assert_eq!((has_ended, outcome.failure.as_deref()), (true, Some("DamageFound happened")));
}
