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
            let (page, ()) = futures::join!(reader.node.read_parts(ino, 0, 4096, true), async {
                cluster.world.sleep(SECOND / 10).await;
                if after != before {
                    writer.write(ino, 0, noise(after, 4096)).await.unwrap();
                }
            });
            assert!(page.unwrap().concat() == noise(after, 4096).0);
        }
    });
}
