//! What a searching standby has in memory of the files that were there before it.

use shoal_env::Mark;
use shoal_node::{Query, Rename};
use shoal_sim::model::Op;

use super::*;

/// Each has one file, whose tag `b` is the directory's number modulo ten.
async fn make_directories(cluster: &Cluster, node: &Client, count: usize) -> Ino {
    let top = node.create(Ino::ROOT, "top", FileType::Directory).await.unwrap();
    for i in 0..count {
        let dir = node.create(top, &format!("d{i}"), FileType::Directory).await.unwrap();
        let file = node.create(dir, "f", FileType::Regular).await.unwrap();
        node.tag(file, "b", &(i % 10).to_string()).await.unwrap();
    }
    node.sync().await.unwrap();
    drained(cluster).await;
    top
}

async fn cost(node: &Client, value: usize, hits: usize) -> shoal_format::wire::Cost {
    let mut search = node.node.search(Query::tags([tag(&format!("b={value}"))]));
    assert_eq!(search.next().await.unwrap().unwrap().len(), hits);
    search.cost().await
}

#[test]
fn one_old_directory_brings_its_siblings_into_memory_and_a_later_move_is_still_seen() {
    let mut shape = followers::always();
    (shape.settings.page_bytes, shape.settings.server_cache_bytes) = (1024, 256 << 10);
    play(0..2, shape, async |cluster, [writer, reader]| {
        let top = make_directories(cluster, &writer, 200).await;
        // Nodes take inode numbers with them, until those files are too old for their digests to be kept.
        for index in 2..90 {
            let visitor = cluster.join(index).await.unwrap();
            visitor.create(Ino::ROOT, &format!("v{index}"), FileType::Regular).await.unwrap();
            visitor.leave().await.unwrap();
        }
        drained(cluster).await;
        restart(cluster, followers::go_to_standby(cluster, &reader).await);
        cluster.world.sleep(60 * SECOND).await;
        followers::go_to_standby(cluster, &reader).await;

        let cold = cost(&reader, 0, 20).await;
        cluster.world.sleep(SECOND).await;
        for value in 1..10 {
            let warm = cost(&reader, value, 20).await;
            assert!(warm.reads + 15 <= cold.reads, "{cold:?}, then {warm:?}");
        }
        let [from, to] = ["d1", "moved"].map(|name| (top, name.into()));
        writer.call(Op::Rename { from, to, how: Rename::Replace }).await.unwrap();
        writer.sync().await.unwrap();
        assert_eq!(reader.search(tag("b=1")).await.unwrap()[0].path, b"top/moved/f");
    });
}

#[test]
fn the_standby_that_searches_leaves_the_lead_to_another_and_goes_on_with_its_pages() {
    let mut shape = Shape { servers: 4, ..crowded() };
    shape.settings.leader_commits_per_s = 2;
    play(0..4, shape, async |cluster, [writer, reader]| {
        make_directories(cluster, &writer, 200).await;
        let file = tagged_file(&writer, "busy").await;
        let counts = |mark| Vec::from_iter(cluster.servers().map(|it| cluster.process(it).count(mark)));
        // Gives the standby that answers in the end.
        let work = async |seconds| {
            let until = cluster.world.elapsed() + seconds * SECOND;
            while cluster.world.elapsed() < until {
                for round in 0..10 {
                    writer.write(file, 0, round.to_string().as_str().into()).await.unwrap();
                    writer.sync().await.unwrap();
                    cluster.world.sleep(SECOND / 50).await;
                }
                reader.search(tag("a=x")).await.unwrap();
            }
            let before = counts(Mark::SearchAnsweredByStandby);
            reader.search(tag("b=0")).await.unwrap();
            before.into_iter().zip(counts(Mark::SearchAnsweredByStandby)).position(|(a, b)| a < b).unwrap()
        };
        cluster.hold(shoal_server::Work::Merging, true);
        let standby = work(4).await;
        let pinned = counts(Mark::PagePinned)[standby];
        cluster.leader().await.strike(Blow::Kill);
        assert_eq!(work(6).await, standby);
        assert!(pinned > 0 && counts(Mark::PagePinned)[standby] == pinned, "{pinned}");
        cluster.hold(shoal_server::Work::Merging, false);
    });
}
