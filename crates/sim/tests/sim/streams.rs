//! Data that is written before its commit, and read before it is asked for.

use shoal_env::Mark;
use shoal_sim::model::Op;

use super::*;

fn streaming() -> Shape {
    let Shape { settings, .. } = small();
    let settings = Settings { node_cache_bytes: 2 * MIB, commit_data_bytes: 2 * MIB, ..settings };
    Shape { settings, disks: 2, disk_bytes: 256 * MIB, ..small() }
}

fn noise(seed: u64, len: u64) -> Blob {
    Blob((0..len).map(|i| (seed + i / 251 + i) as u8).collect())
}

#[test]
fn data_that_was_sent_early_can_be_overwritten_and_outlives_a_restart_of_its_store() {
    play(0..4, streaming(), async |cluster, [writer, reader]| {
        let ino = writer.create(Ino::ROOT, "large", FileType::Regular).await.unwrap();
        for i in 0..24 {
            writer.write(ino, i * (MIB - 100), noise(i, MIB - 100)).await.unwrap();
            writer.write(ino, i.saturating_sub(2) * MIB + 5, noise(!i >> 1, 9000)).await.unwrap();
            if i % 7 == 6 {
                let store = Machine::Store(i as usize % 2);
                cluster.process(store).strike(Blow::Kill);
                cluster.start(store);
            }
        }
        writer.sync().await.unwrap();
        for offset in (0..24 * MIB).step_by(300_001) {
            reader.call(Op::Read { ino, offset, len: 300_001 }).await.unwrap();
        }
        assert!(cluster.world.count(Mark::DataSentEarly) > 0);
        assert!(cluster.world.count(Mark::SectorsReadAhead) > 20 * MIB / 4096);
    });
}

#[test]
fn small_files_are_read_ahead_along_the_disk_even_into_space_that_is_written_later() {
    play(0..4, streaming(), async |cluster, [writer, reader]| {
        for round in 0..4 {
            let mut inos = Vec::new();
            for number in 50 * round..50 * (round + 1) {
                let ino = writer.create(Ino::ROOT, &number.to_string(), FileType::Regular).await.unwrap();
                writer.write(ino, 0, noise(number, 4096)).await.unwrap();
                inos.push(ino);
            }
            for ino in inos {
                reader.call(Op::Read { ino, offset: 0, len: 4096 }).await.unwrap();
            }
        }
        assert!(cluster.world.count(Mark::SectorsReadAhead) >= 40);
    });
}

/// A plain read may give what was there when it began. A page is there for later readers too.
#[test]
fn a_page_that_the_disk_was_slow_to_give_is_not_filled_with_what_has_since_changed() {
    play(0..4, small(), async |cluster, [writer, reader]| {
        let ino = writer.create(Ino::ROOT, "mapped", FileType::Regular).await.unwrap();
        reader.mount();
        for (before, after) in [(1, 2), (3, 3)] {
            writer.write(ino, 0, noise(before, 4096)).await.unwrap();
            // Its items, but none of its data.
            reader.node.seek(ino, 0, shoal_node::Whence::Data).await.unwrap();
            cluster.world.cut(Machine::Store(0), reader.process.machine, 6 * SECOND);
            let (page, ()) =
                futures::join!(reader.node.read_parts(ino, 0, 4096, shoal_node::Reader::Cache), async {
                    cluster.world.sleep(SECOND / 10).await;
                    if after != before {
                        writer.write(ino, 0, noise(after, 4096)).await.unwrap();
                    }
                });
            assert!(page.unwrap().concat() == noise(after, 4096).0);
        }
    });
}

fn caching() -> Shape {
    let Shape { settings, .. } = streaming();
    Shape {
        settings: Settings { data_cache_bytes: 64 * MIB, page_bytes: 16 << 10, ..settings },
        ..streaming()
    }
}

/// With the store cut off, only what the node has in memory can be read within a lease.
async fn reads_without_its_store(cluster: &Cluster, reader: &Client, reads: impl Iterator<Item = Op>) {
    cluster.world.sleep(SECOND / 4).await;
    (0..2).for_each(|store| cluster.world.cut(Machine::Store(store), reader.process.machine, SECOND));
    let began = reader.node.env().now();
    for read in reads {
        reader.call(read).await.unwrap();
    }
    assert!(reader.node.env().now() - began < SECOND, "a read waited for the store");
    cluster.world.sleep(SECOND).await;
}

#[test]
fn a_few_scattered_reads_bring_in_what_is_around_them_and_a_write_elsewhere_is_seen_at_once() {
    play(0..4, caching(), async |cluster, [writer, reader]| {
        let ino = writer.create(Ino::ROOT, "database", FileType::Regular).await.unwrap();
        let page = |number: u64| Op::Read { ino, offset: number * 4096, len: 4096 };
        for round in 0..3 {
            writer.write(ino, 0, noise(round, MIB)).await.unwrap();
            for number in [200, 9, 130, 77, 31] {
                reader.call(page(number)).await.unwrap();
            }
            reads_without_its_store(cluster, &reader, (0..256).rev().map(page)).await;
        }
        assert!(cluster.world.count(Mark::SectorsReadAround) > 3 * 240);
    });
}

#[test]
fn small_files_that_were_made_together_are_fetched_together_in_whatever_order_they_are_read() {
    play(0..4, caching(), async |cluster, [writer, reader]| {
        let mut inos = Vec::new();
        for number in 0..192 {
            inos.push(writer.create(Ino::ROOT, &number.to_string(), FileType::Regular).await.unwrap());
            writer.write(inos[number as usize], 0, noise(number, 6000)).await.unwrap();
        }
        for ino in &inos {
            reader.node.stat(*ino).await.unwrap();
            reader.node.seek(*ino, 0, shoal_node::Whence::Data).await.unwrap();
        }
        let whole = |ino: &Ino| Op::Read { ino: *ino, offset: 0, len: 8192 };
        let together = inos.chunk_by(|a, b| a.0 / 64 == b.0 / 64).max_by_key(|inos| inos.len()).unwrap();
        for place in [20, 3, 11] {
            reader.call(whole(&together[place])).await.unwrap();
        }
        reads_without_its_store(cluster, &reader, together.iter().rev().map(whole)).await;
    });
}

#[test]
fn reads_in_long_strides_are_fetched_ahead() {
    play(0..4, caching(), async |cluster, [writer, reader]| {
        let ino = writer.create(Ino::ROOT, "array", FileType::Regular).await.unwrap();
        for row in 0..24 {
            writer.write(ino, row * 3 * MIB, noise(row, 20_000)).await.unwrap();
        }
        let cell = |row: u64| Op::Read { ino, offset: row * 3 * MIB + 8000, len: 400 };
        for row in 0..12 {
            reader.call(cell(row)).await.unwrap();
        }
        reads_without_its_store(cluster, &reader, (12..24).map(cell)).await;
        assert_eq!(cluster.world.count(Mark::SectorsReadAround), 0);
    });
}

#[test]
fn reads_that_drift_forwards_in_no_exact_order_are_fetched_ahead() {
    play(0..4, caching(), async |cluster, [writer, reader]| {
        let ino = writer.create(Ino::ROOT, "chunked", FileType::Regular).await.unwrap();
        for area in 0..8 {
            writer.write(ino, area * MIB, noise(area, MIB)).await.unwrap();
        }
        let chunks = |area: u64| {
            [1, 0, 4, 9, 7].map(|place| Op::Read { ino, offset: area * MIB + place * 100_000, len: 16_384 })
        };
        for read in (0..4).flat_map(chunks) {
            reader.call(read).await.unwrap();
        }
        reads_without_its_store(cluster, &reader, (4..6).flat_map(chunks)).await;
        writer.write(ino, 6 * MIB, noise(99, 4096)).await.unwrap();
        for read in (6..8).flat_map(chunks) {
            reader.call(read).await.unwrap();
        }
    });
}

#[test]
fn a_file_that_is_written_in_odd_pieces_lies_in_order_and_is_read_in_one_request() {
    play(0..2, streaming(), async |_, [writer, reader]| {
        let ino = writer.create(Ino::ROOT, "unpacked", FileType::Regular).await.unwrap();
        for piece in 0..20 {
            writer.write(ino, piece * 10_240, noise(piece, 10_240)).await.unwrap();
        }
        writer.sync().await.unwrap();
        // The parts of one request to the disk are slices of one buffer.
        let parts = reader.node.read_parts(ino, 0, 204_800, shoal_node::Reader::Program).await.unwrap();
        assert!(parts.windows(2).all(|two| two[0].as_ptr_range().end == two[1].as_ptr()));
        reader.call(Op::Read { ino, offset: 0, len: 204_800 }).await.unwrap();
    });
}

#[test]
fn an_appender_and_a_reader_that_never_pause_both_get_on_and_few_appends_cost_a_commit() {
    play(0..4, small(), async |cluster, [writer, reader]| {
        let ino = writer.create(Ino::ROOT, "log", FileType::Regular).await.unwrap();
        let (commits, clock) = (cluster.world.count(Mark::Commit), writer.node.env());
        let appending = async {
            for _ in 0..2000 {
                writer.call(Op::Write { ino, offset: None, data: "line".into() }).await.unwrap();
                clock.sleep(SECOND / 2000).await;
            }
        };
        let following = async {
            let mut sizes = std::collections::BTreeSet::new();
            while !sizes.contains(&8000) {
                sizes.insert(reader.node.stat(ino).await.unwrap().size);
                clock.sleep(SECOND / 2000).await;
            }
            sizes.len()
        };
        let ((), sizes_seen) = futures::join!(appending, following);
        assert!(sizes_seen > 10 && cluster.world.count(Mark::AppendsKeptLock) > 0);
        assert!(cluster.world.count(Mark::Commit) - commits < 250);
    });
}

#[test]
fn writers_of_alternate_records_that_never_pause_both_get_on_and_few_writes_cost_a_commit() {
    play(0..4, streaming(), async |cluster, [even, odd]| {
        const RECORD: u64 = 5000;
        let ino = even.create(Ino::ROOT, "records", FileType::Regular).await.unwrap();
        let (commits, clock) = (cluster.world.count(Mark::Commit), even.node.env());
        let writing = [(0, &even), (1, &odd)].map(async |(first, writer)| {
            let mut slowest = Duration::ZERO;
            for record in (first..1000).step_by(2) {
                let began = clock.now();
                writer.write(ino, record * RECORD, noise(record, RECORD)).await.unwrap();
                slowest = slowest.max(clock.now() - began);
                clock.sleep(SECOND / 2000).await;
            }
            assert!(slowest < SECOND / 5, "{slowest:?}");
        });
        futures::future::join_all(writing).await;
        let commits = cluster.world.count(Mark::Commit) - commits;
        assert!(commits < 150, "{commits}");
        odd.call(Op::Read { ino, offset: 0, len: 1000 * RECORD }).await.unwrap();
    });
}

#[test]
fn writers_that_wait_for_each_other_are_seldom_kept_waiting_by_a_turn() {
    play(0..4, small(), async |_, writers: [_; 2]| {
        let ino = writers[0].create(Ino::ROOT, "table", FileType::Regular).await.unwrap();
        // As for a mount's descriptors.
        let opening = writers.iter().map(|writer| writer.node.begin_use(ino, shoal_node::Use::Writing));
        let _uses = futures::future::try_join_all(opening).await.unwrap();
        let mut turns = 0;
        for writer in writers.iter().cycle().take(400) {
            writer.write(ino, 0, noise(1, 100)).await.unwrap();
            turns += u32::from(writer.node.has_turn(ino));
            writer.node.env().sleep(SECOND / 2000).await;
            writer.write(ino, 50, noise(2, 10)).await.unwrap();
        }
        assert!((1..30).contains(&turns), "{turns}");
    });
}

#[test]
fn a_sector_that_is_rewritten_in_its_place_after_it_was_sent_is_sent_again() {
    let mut shape = streaming();
    shape.settings.commit_data_bytes = 16 * MIB;
    play(0..2, shape, async |cluster, [writer, reader]| {
        let ino = writer.create(Ino::ROOT, "large", FileType::Regular).await.unwrap();
        // Enough that space is in hand while the leader is out of reach, and a commit waits for it.
        for piece in 0..12 {
            writer.write(ino, piece % 4 * MIB, noise(piece, MIB)).await.unwrap();
        }
        cluster.world.sleep(SECOND / 2).await;
        writer.write(ino, 0, noise(12, SECTOR)).await.unwrap();
        let before = cluster.world.count(Mark::DataSentEarly);
        (0..2).for_each(|server| cluster.world.cut(Machine::Server(server), writer.process.machine, SECOND));
        let (synced, ()) = futures::join!(writer.node.sync(), async {
            for round in 1..3 {
                cluster.world.sleep(SECOND / 4).await;
                assert_eq!(cluster.world.count(Mark::DataSentEarly) > before, round == 2);
                for piece in 0..3 {
                    writer.write(ino, piece * MIB, noise(100 * round + piece, MIB)).await.unwrap();
                }
            }
        });
        synced.unwrap();
        writer.sync().await.unwrap();
        for piece in 0..4 {
            reader.call(Op::Read { ino, offset: piece * MIB, len: MIB as _ }).await.unwrap();
        }
    });
}
