//! Stores that come back with less than they had.

use std::cell::Cell;

use shoal_format::accounts::Standing;
use shoal_node::Node;

use super::*;

/// Restarts a store on what `impostor` makes of an earlier copy of its disk. Everybody must refuse it
/// and say `why`; and with the true disk back, nothing synced is missing.
fn replace_a_disk(impostor: fn(Memory) -> Memory, why: &str) {
    for disk in 0..2 {
        play(0..3, Shape { disks: 2, ..small() }, async |cluster, [node]| {
            let earlier = Memory::clone(&cluster.medium(disk));
            let ino = tagged_file(&node, "file").await;
            for i in 0..8 {
                node.write(ino, i << 20, Blob(vec![1; 1 << 20].into())).await.unwrap();
                node.sync().await.unwrap();
            }
            assert!(cluster.exits().is_empty());
            let restart = |medium| {
                cluster.process(Machine::Store(disk)).strike(Blow::Kill);
                cluster.swap_medium(disk, medium);
                cluster.start(Machine::Store(disk));
            };
            let true_disk = Memory::clone(&cluster.medium(disk));
            restart(impostor(earlier));

            let read = cluster.promptly("a read", node.node.read(ino, 0, 8 << 20)).await;
            assert!(read.unwrap_err().to_string().contains(why));
            let failure = cluster.promptly("failing", node.node.failed()).await;
            assert!(failure.to_string().contains(why) && node.node.sync().await.is_err());
            cluster.world.sleep(30 * SECOND).await;
            let exits = cluster.exits();
            assert!(exits.len() == 2 && exits.iter().all(|exit| exit.contains(why)), "{exits:?}");
            // Nor is it served to one who never knew the true disk.
            let env = cluster.outside.env();
            assert!(Node::join(&env, cluster.devices(&env), "new", Settings::default()).await.is_err());

            restart(true_disk);
            cluster.servers().for_each(|server| cluster.start(server));
        });
    }
}

#[test]
fn a_store_that_comes_back_empty_is_refused() {
    replace_a_disk(|_| Memory::new(64 << 20), "came back empty");
}

#[test]
fn a_store_that_comes_back_rolled_back_is_refused() {
    replace_a_disk(|earlier| earlier, "rolled back");
}

/// Several founders, or one and a disk that was added. The scenario is told which disk to harm.
fn with_several_disks(scenario: impl AsyncFn(&Arc<Cluster>, Client, usize)) {
    for (founders, disk) in [(2, 0), (2, 1), (3, 0), (3, 2), (1, 0), (1, 1)] {
        let settings = Settings { space_grant_bytes: SECTOR, ..small().settings };
        play(0..4, Shape { disks: founders, settings, ..small() }, async |cluster, [node]| {
            if founders == 1 {
                cluster.add_disk(cluster.new_store(64 * MIB)).await.unwrap();
            }
            scenario(cluster, node, disk).await;
        });
    }
}

/// The copy lacks one commit, and the power goes as its sync returns. Whichever is done with the copy, the audit
/// reads all of the file back.
#[test]
fn a_disk_that_lacks_only_the_last_sync_is_refused_or_made_good() {
    let (refused, made_good) = (Cell::new(0), Cell::new(0));
    for (is_log_there, has_data) in [(false, false), (false, true), (true, false), (true, true)] {
        with_several_disks(async |cluster, node, disk| {
            // A node fills one extent with its runs, and then the next, which may be on another disk.
            let ino = tagged_file(&node, "file").await;
            for round in 0.. {
                assert!(round < 2000, "the node's log never gets there");
                node.tag(ino, "round", &round.to_string()).await.unwrap();
                node.sync().await.unwrap();
                let last = state(cluster).await.catalog.runs.pop_back();
                if last.is_some_and(|(_, run)| (run.root.addr.disk() == disk) == is_log_there) {
                    break;
                }
            }
            drained(cluster).await;
            cluster.world.sleep(5 * SECOND).await;
            let old = Memory::clone(&cluster.medium(disk));
            node.tag(ino, "a", "y").await.unwrap();
            if has_data {
                node.write(ino, 0, Blob(vec![2; 8192].into())).await.unwrap();
            }
            node.sync().await.unwrap();
            match cluster.restart_all_with(disk, old).await {
                true => refused.update(|disks| disks | 1 << disk),
                false => made_good.update(|disks| disks | 1 << disk),
            }
        });
    }
    assert_eq!((refused.get(), made_good.get()), (0b111, 0b111), "each must have happened to each disk");
}

#[test]
fn an_old_or_empty_disk_is_refused_when_nobody_remembers_the_true_one() {
    with_several_disks(async |cluster, node, disk| {
        let old = Memory::clone(&cluster.medium(disk));
        // Until the journal has gone round, and the checkpoint that the copy knows of is long gone.
        let ino = tagged_file(&node, "file").await;
        for i in 0..200 {
            node.write(ino, i * SECTOR, Blob(vec![1; SECTOR as usize].into())).await.unwrap();
            node.sync().await.unwrap();
        }
        assert!(cluster.restart_all_with(disk, old).await);
        assert!(cluster.restart_all_with(disk, Memory::new(64 * MIB)).await);
    });
}

#[test]
fn a_first_disk_from_before_another_was_added_is_refused() {
    play(0..4, small(), async |cluster, [node]| {
        let (old, added) = (Memory::clone(&cluster.medium(0)), cluster.new_store(64 * MIB));
        cluster.add_disk(added).await.unwrap();
        cluster.name(added);
        tagged_file(&node, "file").await;
        node.sync().await.unwrap();
        assert!(cluster.restart_all_with(0, old).await);
    });
}

/// No sector of it need differ, but the node could write again if it woke.
#[test]
fn a_disk_that_lacks_a_fence_is_refused() {
    with_several_disks(async |cluster, node, disk| {
        cluster.world.sleep(5 * SECOND).await;
        let unfenced = cluster.medium(disk).load_state().unwrap().unwrap();
        node.process.strike(Blow::Kill);
        cluster
            .until("rid of it", |status| status.members.iter().all(|it| it.standing == Standing::Fenced))
            .await;
        let old = Memory::clone(&cluster.medium(disk));
        old.save_state(&unfenced).unwrap();
        assert!(cluster.restart_all_with(disk, old).await);
    });
}

/// Just after the superblock is written, no batch is left to say how far the other disk had come.
#[test]
fn an_old_disk_is_refused_after_a_crash_anywhere_in_a_checkpoint() {
    for sends in 0..30 {
        play(0..1, Shape { disks: 2, servers: 1, ..small() }, async |cluster, [node]| {
            let (old, ino) = (Memory::clone(&cluster.medium(1)), tagged_file(&node, "file").await);
            // Until the journal has gone round, so that nobody can start reading it at its beginning.
            for round in 0..70 {
                node.tag(ino, "round", &round.to_string()).await.unwrap();
                node.sync().await.unwrap();
            }
            // A leader that stops makes no checkpoint if it has journalled next to nothing since the last.
            let checkpoints = || cluster.world.count(shoal_env::Mark::CheckpointBegun);
            for round in 70..73 {
                let before = checkpoints();
                node.tag(ino, "round", &round.to_string()).await.unwrap();
                node.sync().await.unwrap();
                drained(cluster).await;
                cluster.world.sleep(5 * SECOND).await;
                if checkpoints() == before {
                    break;
                }
            }
            let leader = cluster.leader().await;
            leader.strike_later(Some(shoal_env::Mark::CheckpointBegun), sends, Blow::PowerLoss);
            cluster.stop(leader.machine);
            cluster.world.sleep(SECOND).await;
            assert!(!leader.is_alive(), "the leader has not stopped, with a crash after {sends} sends");
            assert!(cluster.restart_all_with(1, old).await, "served, with a crash after {sends} sends");
        });
    }
}
