//! Disks that leave the volume. Once one is removed its store is killed and wiped, so whatever still needed it would fail.

use rand::RngExt;
use shoal_env::Mark;
use shoal_format::note::NOTE_BYTES;
use shoal_format::removal::{Leaving, RemovalStatus, TOMBSTONE_OFFSETS, removed_name};
use shoal_format::wire::Order;
use shoal_sim::model::Op;

use super::*;
use crate::filling::seeds_from;

fn order(disk: usize, bytes_per_s: u64) -> Order {
    Order::RemoveDisk(Leaving { disk, bytes_per_s, is_kept: false })
}

async fn until_removed(cluster: &Cluster, disk: usize) {
    let name = removed_name(&Machine::Store(disk).to_string());
    cluster.until("removed", |status| status.disks[disk].address == name).await;
}

fn scrap(cluster: &Cluster, disk: usize) {
    cluster.process(Machine::Store(disk)).strike(Blow::Kill);
    cluster.swap_medium(disk, Memory::new(64 * MIB));
}

/// Its store runs on.
pub async fn take_out(cluster: &Cluster, disk: usize) {
    cluster.order(order(disk, 8 * MIB)).await.unwrap();
    until_removed(cluster, disk).await;
}

async fn remove(cluster: &Cluster, disk: usize) {
    take_out(cluster, disk).await;
    scrap(cluster, disk);
}

/// 6 MiB in all.
async fn sample(node: &Client, prefix: &str) -> Vec<Ino> {
    let mut files = Vec::new();
    for number in 0..48 {
        files.push(tagged_file(node, &format!("{prefix}{number}")).await);
        node.write(files[number], 0, (&*format!("{prefix}{number:7}").repeat(16 << 10)).into())
            .await
            .unwrap();
        if number % 8 == 7 {
            node.sync().await.unwrap();
        }
    }
    files
}

fn lose_all_power(cluster: &Arc<Cluster>) {
    let machines = cluster.stores().chain(cluster.servers());
    let running = Vec::from_iter(machines.filter(|machine| cluster.process(*machine).is_alive()));
    running.into_iter().for_each(|machine| restart(cluster, machine));
}

#[test]
fn any_disk_leaves_in_any_order_and_another_can_follow() {
    play(0..6, Shape { disks: 2, has_witnesses: true, ..small() }, async |cluster, [busy, idle]| {
        let mut present = vec![1];
        for round in 0..4 {
            if round < 3 {
                present.push(cluster.stores().count());
                cluster.add_disk(cluster.new_store(64 * MIB)).await.unwrap();
                sample(&busy, &round.to_string()).await;
            }
            let disk = present.swap_remove(cluster.world.random().random_range(0..present.len()));
            remove(cluster, disk).await;
            if round == 1 {
                lose_all_power(cluster);
            }
        }
        cluster.promptly("reading", idle.read_everything()).await.unwrap();
        sample(&idle, "z").await;
        lose_all_power(cluster);
        assert!([Mark::BytesMoved, Mark::PagesMoved].iter().all(|mark| cluster.world.count(*mark) > 0));
    });
}

#[test]
fn a_removal_keeps_to_its_rate_and_outlasts_its_leaders() {
    play(0..3, small(), async |cluster, [node]| {
        sample(&node, "a").await;
        drained(cluster).await;
        cluster.add_disk(cluster.new_store(64 * MIB)).await.unwrap();
        let (began, leaving) =
            (cluster.world.elapsed(), Leaving { disk: 0, bytes_per_s: MIB / 4, is_kept: true });
        cluster.order(Order::RemoveDisk(leaving)).await.unwrap();
        for _ in 0..2 {
            cluster.world.sleep(5 * SECOND).await;
            restart(cluster, cluster.leader().await.machine);
        }
        cluster.until("empty", |status| status.removal.as_ref().unwrap().bytes_left == Some(0)).await;
        assert!(cluster.world.elapsed() - began > 22 * SECOND);
        assert!(cluster.world.count(Mark::SegmentMoved) > 0);
        let usable = state(cluster).await.disks[&0].label.usable();
        cluster.medium(0).discard(usable.start.offset(), usable.len).unwrap();
        cluster.medium(0).flush().unwrap();
        cluster.order(Order::KeepDisk(0)).await.unwrap();
        remove(cluster, 1).await;
    });
}

#[test]
fn it_is_refused_for_lack_of_room_and_for_a_snapshot_and_waits_for_a_later_one() {
    play(0..2, Shape { disks: 2, ..small() }, async |cluster, [node]| {
        let refusal = async |order| cluster.order(order).await.unwrap_err().to_string();
        sample(&node, "a").await;
        assert!(refusal(order(0, MIB)).await.contains("journal"));
        assert!(refusal(order(2, MIB)).await.contains("no disk"));
        let early = node.create_snapshot().await.unwrap();
        assert!(refusal(order(1, MIB)).await.contains(&early));
        node.delete_snapshot(&early).await.unwrap();

        cluster.order(order(1, 1)).await.unwrap();
        let late = node.create_snapshot().await.unwrap();
        cluster.order(order(1, 8 * MIB)).await.unwrap();
        cluster.world.sleep(30 * SECOND).await;
        assert!(cluster.status().await.unwrap().removal.unwrap().waits_for.unwrap().contains(&late));
        node.read_snapshot(cluster, &late, 1).await.unwrap();
        cluster.order(Order::KeepDisk(1)).await.unwrap();
        node.delete_snapshot(&late).await.unwrap();

        assert!(fill(&node, "big", &(&*"x".repeat(MIB as usize)).into()).await > 80 * MIB);
        assert!(refusal(order(1, MIB)).await.contains("lack room"));
    });
}

#[test]
fn processes_that_slept_through_a_removal_carry_on() {
    play(0..4, Shape { disks: 2, ..small() }, async |cluster, [writer, sleeper]| {
        sample(&writer, "a").await;
        sleeper.read_everything().await.unwrap();
        let leader = cluster.leader().await.machine;
        let standby = cluster.servers().find(|server| *server != leader).unwrap();
        for absent in [standby, sleeper.process.machine] {
            sever(cluster, absent, cluster.stores().chain([leader]));
        }
        take_out(cluster, 1).await;
        // Or else it stays, with no signpost to the next.
        if cluster.world.random().random() {
            scrap(cluster, 1);
        }
        cluster.add_disk(cluster.new_store(64 * MIB)).await.unwrap();
        sample(&writer, "b").await;
        cluster.process(leader).strike(Blow::Kill);
        cluster.world.heal();
        cluster.promptly("reading", sleeper.read_everything()).await.unwrap();
        cluster.promptly("writing", sample(&sleeper, "c")).await;
        cluster.start(leader);
    });
}

#[test]
fn a_removed_store_that_keeps_running_deposes_nobody_and_either_tombstone_will_do() {
    play(0..2, Shape { disks: 3, ..small() }, async |cluster, [node]| {
        sample(&node, "a").await;
        take_out(cluster, 1).await;
        cluster.world.sleep(30 * SECOND).await;
        assert_eq!(cluster.world.count(Mark::TookLead), 1);
        scrap(cluster, 1);
        for offset in TOMBSTONE_OFFSETS {
            cluster.medium(0).discard(offset, NOTE_BYTES).unwrap();
            cluster.medium(0).flush().unwrap();
            lose_all_power(cluster);
            cluster.leader().await;
            cluster.world.sleep(SECOND).await;
        }
    });
}

#[test]
fn a_standby_that_takes_over_writes_both_tombstones_again_from_memory() {
    play(0..2, Shape { disks: 3, ..small() }, async |cluster, [node]| {
        sample(&node, "a").await;
        remove(cluster, 1).await;
        cluster.world.sleep(5 * SECOND).await;
        let leader = cluster.leader().await;
        TOMBSTONE_OFFSETS.iter().for_each(|offset| cluster.medium(0).discard(*offset, NOTE_BYTES).unwrap());
        restart(cluster, leader.machine);
        cluster.leader().await;
        remove(cluster, 2).await;
        lose_all_power(cluster);
    });
}

#[test]
fn a_new_disk_takes_the_address_of_one_that_was_removed() {
    play(0..3, Shape { disks: 2, ..small() }, async |cluster, [writer, sleeper]| {
        sample(&writer, "a").await;
        sleeper.read_everything().await.unwrap();
        sever(cluster, sleeper.process.machine, cluster.stores().chain(cluster.servers()));
        remove(cluster, 1).await;
        cluster.start(Machine::Store(1));
        cluster.add_disk(Machine::Store(1)).await.unwrap();
        sample(&writer, "b").await;
        cluster.world.heal();
        cluster.promptly("reading", sleeper.read_everything()).await.unwrap();
        cluster.promptly("writing", sample(&sleeper, "c")).await;
        lose_all_power(cluster);
    });
}

/// The copy lacks only the last sync, and there are no witnesses.
#[test]
fn an_old_first_disk_is_refused_without_the_disk_that_had_the_spares() {
    play(0..3, Shape { disks: 3, ..small() }, async |cluster, [node]| {
        let ino = sample(&node, "a").await[0];
        remove(cluster, 1).await;
        drained(cluster).await;
        node.tag(ino, "a", "y").await.unwrap();
        node.sync().await.unwrap();
        cluster.world.sleep(5 * SECOND).await;
        let old = Memory::clone(&cluster.medium(0));
        node.tag(ino, "a", "z").await.unwrap();
        node.sync().await.unwrap();
        assert!(cluster.restart_all_with(0, old).await);
    });
}

#[test]
fn open_files_without_names_move_and_pages_keep_their_parity() {
    play(0..3, Shape { disks: 2, ..small() }, async |cluster, [writer, holder]| {
        let files = sample(&writer, "a").await;
        for (number, ino) in files.iter().enumerate() {
            holder.call(Op::Open(*ino)).await.unwrap();
            writer.call(Op::Unlink((Ino::ROOT, format!("a{number}")))).await.unwrap();
        }
        writer.sync().await.unwrap();
        remove(cluster, 1).await;
        assert!(cluster.world.count(Mark::BytesMoved) > 0);
        for ino in files {
            holder.call(Op::Read { ino, offset: 0, len: MIB }).await.unwrap();
        }
    });
    // With no data to move, no merge rewrites the pages.
    play(0..1, small(), async |cluster, [node]| {
        for number in 0..50 {
            node.create(Ino::ROOT, &hashed(number), FileType::Directory).await.unwrap();
        }
        node.sync().await.unwrap();
        drained(cluster).await;
        cluster.add_disk(cluster.new_store(64 * MIB)).await.unwrap();
        cluster.order(Order::RemoveDisk(Leaving { disk: 0, bytes_per_s: MIB, is_kept: true })).await.unwrap();
        cluster.until("empty", |status| status.removal.as_ref().unwrap().bytes_left == Some(0)).await;
        let root = state(cluster).await.catalog.main.shards[0].root.unwrap();
        assert!(cluster.world.count(Mark::PagesMoved) > 0 && root.has_parity && root.addr.disk() == 1);
    });
}

#[test]
fn a_sector_that_is_damaged_keeps_its_disk_until_it_reads_right() {
    play(0..2, Shape { disks: 2, ..small() }, async |cluster, [node]| {
        sample(&node, "a").await;
        let is_data = |at: &u64| sector(&cluster.medium(1), *at).chunks(8).all(|it| it.starts_with(b"a   "));
        let offset = (0..64 * MIB).step_by(SECTOR as usize).find(is_data).unwrap();
        let flip = || {
            let mut bytes = sector(&cluster.medium(1), offset);
            bytes[9] ^= 1;
            cluster.medium(1).write(offset, &bytes).unwrap();
        };
        flip();
        cluster.order(order(1, 8 * MIB)).await.unwrap();
        cluster.world.sleep(30 * SECOND).await;
        let removal = cluster.status().await.unwrap().removal.unwrap();
        assert_eq!(removal.bytes_left, Some(SECTOR));
        assert!(removal.waits_for.unwrap().contains("damaged files"));
        flip();
        remove(cluster, 1).await;
    });
}

/// Its free space must not be taken off the budget twice.
#[test]
fn a_writer_has_room_at_the_moment_that_a_large_disk_goes() {
    let settings = Settings { space_grant_bytes: SECTOR, ..small().settings };
    play(0..3, Shape { settings, ..small() }, async |cluster, nodes: [_; 4]| {
        cluster.add_disk(cluster.new_store(256 * MIB)).await.unwrap();
        cluster.order(order(1, 8 * MIB)).await.unwrap();
        let writing = nodes.iter().enumerate().map(async |(number, node)| {
            let ino = tagged_file(node, &number.to_string()).await;
            for round in (0..).take_while(|_| cluster.world.count(Mark::DiskRemoved) == 0) {
                node.write(ino, 0, Blob(vec![round as u8; 32 << 10].into())).await.unwrap();
                node.sync().await.unwrap();
                cluster.world.sleep(SECOND / 10_000 * cluster.world.random().random_range(0..100)).await;
            }
        });
        futures::future::join_all(writing).await;
        assert_eq!(cluster.world.count(Mark::VolumeFull), 0);
    });
}

/// As the faults stop, which may be in the middle of the removal, the store of a removed disk comes back empty.
fn run_with_a_removal(seed: u64) -> Outcome {
    shoal_sim::run_with(seed, async |cluster, faults_end| {
        cluster.add_disk(cluster.new_store(4 * cluster.shape.disk_bytes)).await.ok();
        cluster.world.sleep(faults_end.saturating_sub(cluster.world.elapsed()) / 3).await;
        if cluster.order(order(1, 64 * MIB)).await.is_ok() {
            cluster.world.sleep(faults_end.saturating_sub(cluster.world.elapsed()) + SECOND).await;
            // As the command does, since the workload's nodes are about to go.
            let mover = cluster.join(100).await.unwrap();
            // The workload may have filled the other disks meanwhile.
            let lacks_room =
                |it: &RemovalStatus| it.waits_for.as_ref().is_some_and(|what| what.contains("room"));
            let status = cluster.until("over", |status| status.removal.as_ref().is_none_or(lacks_room)).await;
            if status.removal.is_some() {
                assert!(cluster.judge.model.lock().may_be_full);
                cluster.add_disk(cluster.new_store(4 * cluster.shape.disk_bytes)).await.unwrap();
            }
            until_removed(cluster, 1).await;
            mover.process.strike(Blow::Kill);
            scrap(cluster, 1);
            cluster.start(Machine::Store(1));
        }
    })
}

/// `REMOVAL_SEEDS=100..500` runs others.
#[test]
fn a_disk_leaves_under_random_faults() {
    let seeds = seeds_from("REMOVAL_SEEDS", "0..12");
    let batch = pass(seeds.clone(), run_with_a_removal);
    assert!(batch.marks.get(Mark::DiskRemoved) > (seeds.end - seeds.start) / 2);
}
