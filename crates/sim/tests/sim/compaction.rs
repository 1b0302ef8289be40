//! The largest compaction, and what goes on beside it.

use std::pin::pin;

use shoal_env::Mark;
use shoal_format::Filter;
use shoal_node::Query;
use shoal_sim::model::Op;

use super::*;

/// Files with one long and unique value each, in an order of its own.
async fn unique_files(cluster: &Cluster, node: &Client, count: u64) -> Vec<Ino> {
    let mut inos = Vec::new();
    for i in 0..count {
        inos.push(node.create(Ino::ROOT, &format!("f{i}"), FileType::Regular).await.unwrap());
        let value = format!("x{:016x}", i.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        node.tag(inos[i as usize], "u", &value.repeat(4)).await.unwrap();
        if (i + 1) % (count / 20) == 0 {
            node.sync().await.unwrap();
            drained(cluster).await;
        }
    }
    inos
}

#[test]
fn it_takes_little_spare_space_holds_up_no_small_one_and_keeps_its_work_through_a_failover() {
    const SLICE: u64 = 1000;
    let mut shape = small();
    let settings = &mut shape.settings;
    (settings.compact_fan_in, settings.compact_slice_entries, settings.compact_entries_per_s) =
        (3, SLICE, 60);
    play(0..2, shape, async |cluster, [node]| {
        let inos = unique_files(cluster, &node, 3000).await;
        let top = |status: &Status| status.tiers.last().map_or((0, 0), |tier| (tier.bytes, tier.unmoved));
        let before: u64 = drained(cluster).await.tiers.iter().map(|tier| tier.bytes).sum();
        node.node.compact_index().await.unwrap();

        let (mut left, mut small_ones) = (u64::MAX, 0);
        while left > 0 {
            node.tag(inos[0], "round", &small_ones.to_string()).await.unwrap();
            node.sync().await.unwrap();
            if small_ones == 30 {
                cluster.leader().await.strike(Blow::PowerLoss);
            }
            let is_kept_up = |now: &Status| now.tiers[0].files == 0 && now.tiers[1].files < 3;
            let (bytes, unmoved) = top(&cluster.until("keeping up", is_kept_up).await);
            assert!(bytes < before * 5 / 4, "{bytes} bytes, from {before}");
            assert!(unmoved <= left, "published work was lost");
            (left, small_ones) = (unmoved, small_ones + 1);
        }
        assert!(small_ones > 60 && cluster.world.count(Mark::CompactionResumed) > 0, "{small_ones}");
    });
}

#[test]
fn a_range_that_is_always_compacted_away_before_it_is_read_still_ends_and_is_exact() {
    let mut shape = small();
    (shape.settings.search_tried_files, shape.settings.search_restarts) = (256, 4);
    play(0..2, shape, async |cluster, [writer, reader]| {
        let (inos, clock) = (unique_files(cluster, &writer, 1500).await, cluster.outside.env());
        let query = Query { paths: false, ..Query::new(Filter::parse("u=x*").unwrap()) };
        let mut search = reader.begin_search(query);
        // The search stands still whenever it isn't polled.
        let mut reading = pin!(async { while search.step().await.expect("it isn't starved") {} });
        let mut rounds = 0;
        while clock.timeout(SECOND / 100, &mut reading).await.is_err() {
            rounds += 1;
            writer.tag(inos[0], "round", &rounds.to_string()).await.unwrap();
            writer.sync().await.unwrap();
            drained(cluster).await;
            writer.node.compact_index().await.unwrap();
            drained(cluster).await;
            fill(&writer, "filler", &Blob(vec![0xa5; 1 << 20].into())).await;
            writer.call(Op::Unlink((Ino::ROOT, "filler".into()))).await.unwrap();
        }
        assert!(reader.process.count(Mark::SearchFellBack) > 1, "in {rounds} rounds");
    });
}
