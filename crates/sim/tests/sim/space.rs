//! Space comes back, whatever had it.

use shoal_env::Mark;
use shoal_sim::model::Op;

use super::*;

#[test]
fn a_file_unlinked_while_open_elsewhere_lives_until_that_node_is_evicted() {
    for unlinker_dies_first in [false, true] {
        play(0..3, small(), async |cluster, [unlinker, opener, third]| {
            let ino = tagged_file(&unlinker, "file").await;
            unlinker.write(ino, 0, Blob(vec![7; MIB as usize].into())).await.unwrap();
            opener.call(Op::Open(ino)).await.unwrap();
            unlinker.call(Op::Unlink((Ino::ROOT, "file".into()))).await.unwrap();
            unlinker.sync().await.unwrap();
            if unlinker_dies_first {
                unlinker.process.strike(Blow::Kill);
            }
            cluster.world.sleep(60 * SECOND).await;
            opener.call(Op::Read { ino, offset: 0, len: MIB }).await.unwrap();
            assert_eq!(third.search(tag("a=x")).await, Ok(vec![]));
            assert_eq!(cluster.world.count(Mark::OrphansSwept), u64::from(unlinker_dies_first));
            assert_eq!((cluster.world.count(Mark::OrphanReaped), cluster.check().await.data_bytes), (0, MIB));

            // Or a reset might tell the leader that its process has ended.
            sever(cluster, opener.process.machine, cluster.servers());
            opener.process.strike(Blow::PowerLoss);
            cluster.world.sleep(60 * SECOND).await;
            assert_eq!((cluster.world.count(Mark::OrphanReaped), cluster.check().await.data_bytes), (0, MIB));

            let status = cluster.status().await.unwrap();
            let [absent] = &status.absent.0[..] else { panic!("{:?} are absent", status.absent) };
            cluster.order(shoal_format::wire::Order::Evict(absent.incarnation)).await.unwrap();
            cluster.world.sleep(12 * SECOND).await;
            for node in [&unlinker, &third].into_iter().filter(|node| node.process.is_alive()) {
                node.sync().await.unwrap();
            }
            assert_eq!((cluster.world.count(Mark::OrphanReaped), cluster.check().await.data_bytes), (1, 0));
        });
    }
}

/// The model allows "no space" only from the write that finds the volume full: not from a sync, nor
/// from a deletion.
#[test]
fn a_small_volume_is_filled_and_emptied_ten_times_and_loses_no_space() {
    let defaults = Shape { settings: Settings::default(), ..small() };
    for shape in [small(), defaults] {
        play(0..1, shape, async |cluster, nodes: [Client; 2]| {
            let mut held = Vec::new();
            for round in 0..10 {
                let (filler, emptier) = (&nodes[round % 2], &nodes[round / 2 % 2]);
                for i in 0..100 {
                    tagged_file(filler, &format!("f{i}")).await;
                }
                let piece = Blob::noise(&mut cluster.world.random(), [100_000, 1 << 20, 20_000][round % 3]);
                held.push(fill(filler, "filler", &piece).await / MIB);
                assert!(cluster.world.count(Mark::VolumeFull) > round as u64);

                for name in (0..100).map(|i| format!("f{i}")).chain(["filler".into()]) {
                    emptier.call(Op::Unlink((Ino::ROOT, name))).await.unwrap();
                }
                cluster.world.sleep(5 * SECOND).await;
                emptier.sync().await.unwrap();
                assert_eq!(drained(cluster).await.inodes, 1);
                assert_eq!(cluster.check().await.data_bytes, 0);
            }
            // The journal and the reserve take 13 MiB at most, and each node keeps a little in hand.
            assert!(held.iter().all(|mebibytes| *mebibytes >= 40), "{held:?}");
            assert!(cluster.world.count(Mark::BytesReused) > 9 * 40 * MIB);
        });
    }
}

/// Too much for one transaction, and for one record of the smallest journal.
#[test]
fn a_deletion_in_many_steps_is_finished_by_another_node() {
    play(0..4, Shape { disk_bytes: 1 << 30, ..small() }, async |cluster, [dying, heir]| {
        let (ino, other) = (tagged_file(&dying, "large").await, tagged_file(&dying, "between").await);
        for i in 0..6000 {
            dying.write(ino, i << 15, "data".into()).await.unwrap();
            dying.write(other, i << 12, "data".into()).await.unwrap();
        }
        for i in 0..1000 {
            dying.tag(ino, &format!("key{i}"), "value").await.unwrap();
        }
        for _ in 0..300 {
            dying.call(Op::CreateUnnamed { dir: Ino::ROOT }).await.unwrap();
        }
        dying.call(Op::Unlink((Ino::ROOT, "large".into()))).await.unwrap();
        dying.sync().await.unwrap();
        // Or a reset might tell the leader that its process has ended.
        sever(cluster, dying.process.machine, cluster.servers());
        dying.process.strike(Blow::PowerLoss);
        assert!(cluster.check().await.data_bytes > 6000 << 12);

        // The deletion is finished at once, but its open files are kept until it is evicted.
        cluster.world.sleep(60 * SECOND).await;
        assert_eq!(heir.process.count(Mark::OrphanReaped), 1);
        let status = cluster.status().await.unwrap();
        let [absent] = &status.absent.0[..] else { panic!("{:?} are absent", status.absent) };
        cluster.order(shoal_format::wire::Order::Evict(absent.incarnation)).await.unwrap();
        cluster.world.sleep(12 * SECOND).await;
        heir.sync().await.unwrap();
        assert_eq!([Mark::OrphansSwept, Mark::OrphanReaped].map(|mark| heir.process.count(mark)), [3, 301]);
        assert_eq!(cluster.check().await.data_bytes, 6000 << 12);
    });
}

#[test]
fn renaming_to_long_names_leaves_the_room_that_deleting_needs() {
    play(0..1, Shape { settings: Settings::default(), ..small() }, async |cluster, [node, other]| {
        const FILES: usize = 20_000;
        for n in 0..FILES {
            node.create(Ino::ROOT, &n.to_string(), FileType::Regular).await.unwrap();
        }
        fill(&node, "ballast", &Blob::noise(&mut cluster.world.random(), 1 << 18)).await;
        let rename = |from: usize, to: String| {
            let (from, to) = ((Ino::ROOT, from.to_string()), (Ino::ROOT, to));
            node.call(Op::Rename { from, to, how: shoal_node::Rename::Replace })
        };

        cluster.judge.model.lock().may_be_full = true;
        let (env, mut renamed) = (cluster.outside.env(), 0);
        let long_name = || (0..250).map(|_| char::from(b'0' + (env.random() % 75) as u8)).collect();
        while renamed < FILES - 3 && rename(renamed, long_name()).await.is_ok() {
            renamed += 1;
        }
        assert!(renamed < FILES - 3);
        cluster.judge.model.lock().may_be_full = false;
        cluster.world.sleep(10 * SECOND).await;

        other.call(Op::Unlink((Ino::ROOT, (FILES - 3).to_string()))).await.unwrap();
        rename(FILES - 2, (FILES - 1).to_string()).await.unwrap();
        for node in [&node, &other] {
            node.sync().await.unwrap();
        }
    });
}

/// Deleting needs room too, since it is a commit like any other.
#[test]
fn a_volume_that_is_full_of_tiny_files_can_be_emptied() {
    play(0..1, Shape { settings: Settings::default(), ..small() }, async |cluster, [node, other]| {
        let mut random = cluster.world.random();
        fill(&node, "ballast", &Blob::noise(&mut random, 1 << 20)).await;
        let ballast = cluster.judge.model.lock().tree.at(&(Ino::ROOT, "ballast".into())).unwrap();
        node.call(Op::Resize { ino: ballast, size: 40 << 20 }).await.unwrap();

        cluster.judge.model.lock().may_be_full = true;
        let mut names = Vec::new();
        while let name = format!("{:x}", cluster.outside.env().random())
            && let Ok(ino) = node.create(Ino::ROOT, &name, FileType::Regular).await
        {
            names.push(name);
            let _may_be_full = node.write(ino, 0, Blob::noise(&mut random, 500)).await;
        }
        assert!(names.len() > 5000 && cluster.world.count(Mark::VolumeFull) > 1);
        cluster.judge.model.lock().may_be_full = false;
        node.sync().await.unwrap();

        for (i, name) in names.into_iter().enumerate() {
            [&node, &other][i / 1000 % 2].call(Op::Unlink((Ino::ROOT, name))).await.unwrap();
        }
        for node in [&node, &other] {
            node.sync().await.unwrap();
        }
    });
}

#[test]
fn a_grant_whose_reply_is_lost_is_not_made_twice() {
    play(0..4, Shape { disk_bytes: 1 << 30, ..small() }, async |cluster, [node]| {
        let ino = tagged_file(&node, "file").await;
        node.sync().await.unwrap();
        // A helping server has grants too, which come and go.
        let granted = async || {
            state(cluster).await.accounts.open_nodes().map(|(_, node)| node.grant.bytes()).sum::<u64>()
        };
        let (before, leader) = (granted().await, cluster.leader().await);
        cluster.world.cut(leader.machine, node.process.machine, LONG);
        let (written, once) = futures::join!(node.write(ino, 1 << 20, "data".into()), async {
            cluster.world.sleep(SECOND / 10).await;
            let once = granted().await;
            leader.strike(Blow::PowerLoss);
            once
        });
        written.unwrap();
        assert!(once > before);
        assert_eq!((granted().await, cluster.world.count(Mark::DuplicateGrant)), (once, 1));
    });
}

/// Each node keeps what is left of its grant, so that the large extents are soon all taken.
#[test]
fn deleting_works_when_all_free_space_is_in_single_sectors() {
    play(0..1, Shape { settings: Settings::default(), ..small() }, async |cluster, [node]| {
        const NODES: usize = 40;
        const EACH: usize = 30;
        for i in 0..NODES * EACH {
            tagged_file(&node, &format!("f{i}")).await;
        }
        let pair = [tagged_file(&node, "odd").await, tagged_file(&node, "even").await];
        cluster.judge.model.lock().may_be_full = true;
        let mut sector = 2;
        while node.write(pair[sector % 2], (sector as u64 / 2) << 12, "data".into()).await.is_ok() {
            sector += 1;
        }
        cluster.judge.model.lock().may_be_full = false;
        node.call(Op::Unlink((Ino::ROOT, "odd".into()))).await.unwrap();
        cluster.world.sleep(10 * SECOND).await;

        let mut deleters = Vec::new();
        for index in 0..NODES {
            let deleter = cluster.join(1 + index).await.unwrap();
            for i in index * EACH..(index + 1) * EACH {
                deleter.call(Op::Unlink((Ino::ROOT, format!("f{i}")))).await.unwrap();
            }
            deleter.sync().await.unwrap();
            deleters.push(deleter);
        }
        assert!(cluster.world.count(Mark::CommitInCrumbs) > 0);
    });
}

#[test]
fn an_operator_has_a_busy_index_compacted_into_one_file_whoever_leads() {
    let mut shape = small();
    (shape.settings.compact_fan_in, shape.settings.compact_slice_entries) = (6, 10);
    play(0..6, shape, async |cluster, [node]| {
        for i in 0..300 {
            tagged_file(&node, &format!("f{i}")).await;
            if i % 10 == 9 {
                node.call(Op::Unlink((Ino::ROOT, format!("f{}", i / 10)))).await.unwrap();
                node.sync().await.unwrap();
                drained(cluster).await;
            }
        }
        let entries = |status: Status| status.tiers.iter().map(|tier| tier.entries).sum::<u64>();
        assert!(entries(drained(cluster).await) > 270);
        tagged_file(&node, "last").await;
        node.sync().await.unwrap();
        cluster.leader().await.strike_later(Some(Mark::IndexPurged), 0, Blow::Kill);
        node.node.compact_index().await.unwrap();
        assert_eq!(entries(drained(cluster).await), 271);
        assert!(cluster.world.count(Mark::CompactionResumed) > 0);
    });
}

#[test]
fn an_index_at_rest_drops_its_deleted_tags_and_a_busy_one_is_left_alone() {
    let mut shape = small();
    (shape.settings.compact_fan_in, shape.settings.compact_slice_entries) = (6, 50);
    play(0..2, shape, async |cluster, [node]| {
        let purges = || cluster.world.count(Mark::IndexPurged);
        let busy = node.create(Ino::ROOT, "busy", FileType::Regular).await.unwrap();
        for i in 0..700 {
            tagged_file(&node, &format!("f{i}")).await;
            if i % 100 == 99 {
                node.sync().await.unwrap();
                drained(cluster).await;
            }
        }
        let mut deleted = 0;
        for (round, left) in [200, 50, 0].into_iter().enumerate() {
            for i in std::mem::replace(&mut deleted, 700 - left)..deleted {
                node.call(Op::Unlink((Ino::ROOT, format!("f{i}")))).await.unwrap();
            }
            for i in 0..10 {
                node.tag(busy, "busy", &format!("{round}-{i}")).await.unwrap();
                node.sync().await.unwrap();
                cluster.world.sleep(SECOND).await;
            }
            assert_eq!(purges(), round as u64);
            cluster.world.sleep(20 * SECOND).await;
            let tiers = drained(cluster).await.tiers;
            let entries: u64 = tiers.iter().map(|tier| tier.entries).sum();
            assert_eq!((entries, purges(), tiers.len()), (left + 1, round as u64 + 1, 3));
        }
    });
}

/// Of every eight sectors one stays, so that all that is freed is crumbs, which files never take.
#[test]
fn crumbs_that_nobody_wants_are_given_back_to_a_sparse_disk() {
    // With a small pool they go to the free tree instead of lying there.
    for pool_extents in [Settings::default().pool_extents, 16] {
        let settings = Settings { pool_extents, journal_bytes: 0, ..Settings::default() };
        play(0..2, Shape { settings, disk_bytes: 1 << 51, ..small() }, async |cluster, [node]| {
            for round in 0..32 {
                let ino = node.create(Ino::ROOT, &format!("f{round}"), FileType::Regular).await.unwrap();
                node.write(ino, 0, Blob::noise(&mut cluster.world.random(), MIB as usize)).await.unwrap();
                node.sync().await.unwrap();
                for offset in (0..MIB).step_by(32 << 10) {
                    node.call(Op::Punch { ino, offset, len: 28 << 10 }).await.unwrap();
                }
                node.sync().await.unwrap();
                cluster.world.sleep(SECOND).await;
            }
            cluster.world.sleep(60 * SECOND).await;
            assert_eq!(cluster.check().await.data_bytes, 4 * MIB);
            let stored = cluster.medium(0).used_bytes();
            assert!(stored < 8 * MIB, "{stored} bytes are stored, of the 32 MiB that were written");
        });
    }
}

/// The leaves here take several sectors each, and there are more single ones than the pool may hold.
#[test]
fn merges_reuse_their_space_though_the_pool_is_full_of_crumbs_that_fit_no_leaf() {
    let settings = Settings { pool_extents: 64, journal_bytes: 0, ..Settings::default() };
    play(0..2, Shape { settings, disk_bytes: 1 << 51, ..small() }, async |cluster, [node]| {
        let noise = |bytes| Blob::noise(&mut cluster.world.random(), bytes);
        let ino = node.create(Ino::ROOT, "sieve", FileType::Regular).await.unwrap();
        for offset in (0..4 * MIB).step_by(MIB as usize) {
            node.write(ino, offset, noise(MIB as usize)).await.unwrap();
        }
        node.sync().await.unwrap();
        for offset in (0..4 * MIB).step_by(8 << 10) {
            node.call(Op::Punch { ino, offset, len: 4 << 10 }).await.unwrap();
        }
        let mut files = Vec::new();
        for i in 0..256 {
            files.push(node.create(Ino::ROOT, &format!("f{i}"), FileType::Regular).await.unwrap());
        }
        for _round in 0..20 {
            for &ino in &files {
                node.write(ino, 0, noise(512)).await.unwrap();
            }
            node.sync().await.unwrap();
            cluster.world.sleep(10 * SECOND).await;
        }
        let reused = cluster.world.count(Mark::BytesReused);
        assert!(reused > 15 * 256 * 512, "only {reused} bytes were reused");
    });
}

/// What rests is all in memory and in every checkpoint, so it must not follow the size of a deletion.
#[test]
fn a_deletion_that_frees_many_pieces_is_slowed_and_checkpointed() {
    let settings = Settings { backlog_extents: 64, rest_time: 100 * SECOND, ..Settings::default() };
    play(0..2, Shape { settings, disk_bytes: 1 << 30, ..small() }, async |cluster, [node]| {
        let (sector, kept) = (Blob(vec![7; 4096].into()), node.create(Ino::ROOT, "kept", FileType::Regular));
        let kept = kept.await.unwrap();
        for file in 0..10 {
            let doomed = node.create(Ino::ROOT, &format!("doomed{file}"), FileType::Regular).await.unwrap();
            for at in 0..300 {
                node.write(kept, (file * 300 + at) * 4096, sector.clone()).await.unwrap();
                node.write(doomed, at * 4096, sector.clone()).await.unwrap();
            }
        }
        node.sync().await.unwrap();
        let checkpoints = cluster.world.count(Mark::Checkpoint);
        for file in 0..10 {
            node.call(Op::Unlink((Ino::ROOT, format!("doomed{file}")))).await.unwrap();
            node.sync().await.unwrap();
            assert!(state(cluster).await.accounts.resting.len() < 1000);
        }
        cluster.until("deleted", |status| status.inodes == 2).await;
        assert!(cluster.world.count(Mark::HardLimit) > 0);
        cluster.until("relieved", |status| status.backlog.pressure == 0.0).await;
        assert!(state(cluster).await.accounts.resting.len() <= 64);
        assert!(cluster.world.count(Mark::Checkpoint) > checkpoints);
    });
}

#[test]
fn a_pool_of_the_fewest_extents_keeps_its_large_ones() {
    for pool_extents in 0..=4 {
        let settings = Settings { pool_extents, pool_bytes: 0, ..small().settings };
        play(0..2, Shape { settings, disks: 3, ..small() }, async |cluster, [node, other]| {
            let piece = Blob::noise(&mut cluster.world.random(), MIB as usize);
            for round in 0..2 {
                for i in 0..50 {
                    tagged_file(&other, &format!("f{round}-{i}")).await;
                    cluster.promptly("a sync", other.sync()).await.unwrap();
                }
                assert!(cluster.promptly("filling", fill(&node, "filler", &piece)).await > 140 * MIB);
                node.call(Op::Unlink((Ino::ROOT, "filler".into()))).await.unwrap();
                cluster.world.sleep(10 * SECOND).await;
                node.sync().await.unwrap();
            }
        });
    }
}
