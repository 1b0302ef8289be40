//! Searches whose blocks are freed and rewritten under them.

use shoal_env::Mark;
use shoal_format::{Filter, Ptr};
use shoal_node::Query;
use shoal_server::Work;
use shoal_sim::model::Op;

use super::*;

/// The leader finds nothing for a node, which so reads the index for itself from the start.
fn unaided() -> Shape {
    let mut shape = crowded();
    shape.settings.search_leader_matches = 0;
    shape
}

/// The roots of the index's segments, oldest first.
async fn index_roots(cluster: &Cluster) -> Vec<Ptr> {
    let files = state(cluster).await.catalog.files;
    files.iter().flat_map(|file| file.segments()).map(|segment| segment.part.root).collect()
}

fn sector_at(cluster: &Cluster, ptr: Ptr) -> Vec<u8> {
    sector(&cluster.medium(0), ptr.addr.offset() / SECTOR * SECTOR)
}

/// Has the sorted file at `root` compacted away, and its place filled with `sector` as a file's data.
async fn overwrite(cluster: &Cluster, writer: &Client, root: Ptr, sector: &[u8]) {
    let churned = writer.create(Ino::ROOT, "churned", FileType::Regular).await.unwrap();
    for round in 0..100 {
        writer.tag(churned, "churn", &round.to_string()).await.unwrap();
        writer.sync().await.unwrap();
        drained(cluster).await;
        if !index_roots(cluster).await.contains(&root) {
            fill(writer, "filler", &Blob(sector.repeat(16).into())).await;
            if sector_at(cluster, root) == sector {
                return;
            }
            writer.call(Op::Unlink((Ino::ROOT, "filler".into()))).await.unwrap();
        }
    }
    panic!("{root:?} was never reused");
}

#[test]
fn a_stalled_search_whose_blocks_are_rewritten_restarts_and_is_exact() {
    stall_a_search_and_rewrite_its_blocks(unaided());
}

/// The node begins to read the index only after the stall, so it has nothing to restart.
#[test]
fn one_that_stalls_after_the_leaders_first_matches_is_exact_too() {
    stall_a_search_and_rewrite_its_blocks(crowded());
}

fn stall_a_search_and_rewrite_its_blocks(shape: Shape) {
    let is_unaided = shape.settings.search_leader_matches == 0;
    play(0..3, shape, async |cluster, [writer, reader]| {
        let mut expected = Vec::new();
        for i in 0..3000 {
            expected.push(tagged_file(&writer, &format!("f{i}")).await);
        }
        writer.sync().await.unwrap();
        drained(cluster).await;

        let query = Query::tags([tag("a=x")]);
        let mut search = reader.begin_search(query);
        assert!(search.step().await.unwrap());
        overwrite(cluster, &writer, index_roots(cluster).await[0], &[0xa5; SECTOR as usize]).await;
        assert_eq!(reader.process.count(Mark::SearchRestarted), 0);

        let hits = search.finish().await.unwrap();
        assert_eq!(reader.process.count(Mark::SearchRestarted) > 0, is_unaided);
        assert_eq!(hits.iter().map(|hit| hit.ino).collect::<Vec<_>>(), expected);
    });
}

#[test]
fn file_data_that_looks_like_the_index_block_which_it_replaced_is_not_believed() {
    play(0..3, unaided(), async |cluster, [writer, reader]| {
        // A true index block, which says that the decoy has the tag.
        let decoy = tagged_file(&writer, "decoy").await;
        writer.sync().await.unwrap();
        drained(cluster).await;
        let [forged] = index_roots(cluster).await[..] else { panic!("there is one sorted file") };
        let forgery = sector_at(cluster, forged);
        writer.call(Op::RemoveXattr { ino: decoy, name: "user.tag.a".into() }).await.unwrap();
        writer.sync().await.unwrap();
        drained(cluster).await;

        let sought = tagged_file(&writer, "sought").await;
        writer.sync().await.unwrap();
        drained(cluster).await;
        let [root] = index_roots(cluster).await[..] else { panic!("the decoy's entries have cancelled") };
        assert_eq!((root.len, root.addr.0 % SECTOR), (forged.len, forged.addr.0 % SECTOR));

        // The search gets its snapshot, and its first read is held up.
        sever(cluster, reader.process.machine, cluster.stores());
        let (hits, ()) = futures::join!(reader.search(tag("a=x")), async {
            cluster.world.sleep(SECOND).await;
            overwrite(cluster, &writer, root, &forgery).await;
            cluster.world.heal();
        });
        assert!(reader.process.count(Mark::SearchRestarted) > 0);
        assert_eq!(hits.unwrap().iter().map(|hit| hit.ino).collect::<Vec<_>>(), [sought]);
    });
}

/// To the search, the page is reused and comes back twice over, as an equal one does that is written to the same address.
#[test]
fn a_page_that_fails_twice_is_not_called_damaged_if_its_shard_has_changed_between() {
    const NAME: &str = "Zq7-sought";
    let mut shape = unaided();
    shape.settings.rest_time = LONG;
    play(0..3, shape, async |cluster, [writer, reader]| {
        let merged = || cluster.until("merged", |status| status.backlog.runs == 0);
        cluster.hold(Work::Compacting, true);
        let sought = tagged_file(&writer, NAME).await;
        let mut far = sought;
        for i in 0..200 {
            far = writer.create(Ino::ROOT, &format!("f{i}"), FileType::Regular).await.unwrap();
        }
        writer.sync().await.unwrap();
        merged().await;

        let medium = cluster.medium(0);
        let all = (0..medium.size()).step_by(SECTOR as usize).map(|at| (at, sector(&medium, at)));
        let has_name = |bytes: &[u8]| bytes.windows(NAME.len()).any(|it| it == NAME.as_bytes());
        let sectors =
            Vec::from_iter(all.filter(|(_, bytes)| *bytes != [0; SECTOR as usize] && has_name(bytes)));
        // With no index to read, the search gets its view at once. Its read of the page is held up.
        sever(cluster, reader.process.machine, cluster.stores());
        let (hits, ()) = futures::join!(reader.search(tag("a=x")), async {
            cluster.world.sleep(SECOND / 10).await;
            writer.write(far, 0, "changed".into()).await.unwrap();
            writer.sync().await.unwrap();
            merged().await;
            sectors.iter().for_each(|(at, _)| medium.write(*at, &[0xa5; SECTOR as usize]).unwrap());
            cluster.world.heal();
            while reader.process.count(Mark::SearchRestarted) < 2 {
                cluster.world.step().await;
            }
            sectors.iter().for_each(|(at, bytes)| medium.write(*at, bytes).unwrap());
        });
        assert_eq!(Vec::from_iter(hits.unwrap().iter().map(|hit| hit.ino)), [sought]);
        cluster.hold(Work::Compacting, false);
    });
}

#[test]
fn not_by_itself_leaps_over_the_numbers_of_deleted_files() {
    let shape = Shape { settings: Settings::default(), disk_bytes: 1 << 30, ..crowded() };
    play(0..1, shape, async |cluster, [writer, reader]| {
        let first = tagged_file(&writer, "first").await;
        for _ in 0..50_000 {
            writer.create(Ino::ROOT, "brief", FileType::Regular).await.unwrap();
            writer.call(Op::Unlink((Ino::ROOT, "brief".into()))).await.unwrap();
        }
        writer.sync().await.unwrap();
        drained(cluster).await;
        // A leap must not pass over a file that only the searching node has yet.
        let last = tagged_file(&writer, "last").await;
        for node in [&writer, &reader] {
            let (mut search, mut found) =
                (node.node.search(Query::new(Filter::parse("not a=y").unwrap())), Vec::new());
            while let Some(hits) = search.next().await.unwrap() {
                found.extend(hits.iter().map(|hit| hit.ino));
            }
            let cost = search.cost().await;
            assert!(found == [first, last] && cost.messages < 40, "{found:?} {cost:?}");
            writer.sync().await.unwrap();
        }
    });
}

#[test]
fn a_small_directory_costs_what_it_holds_however_many_files_match_elsewhere() {
    let shape = Shape { settings: Settings::default(), disk_bytes: 1 << 30, ..crowded() };
    play(0..1, shape, async |cluster, [node]| {
        let top = node.create(Ino::ROOT, "top", FileType::Directory).await.unwrap();
        let below = node.create(top, "below", FileType::Directory).await.unwrap();
        let first = node.create(top, "first", FileType::Regular).await.unwrap();
        for i in 0..30_000 {
            node.create(Ino::ROOT, &format!("f{i}"), FileType::Regular).await.unwrap();
        }
        node.sync().await.unwrap();
        drained(cluster).await;
        // The first is given before the directory is listed. The last isn't synced.
        let last = node.create(below, "last", FileType::Regular).await.unwrap();
        for filter in ["not a=y", "@type=f"] {
            let query = Query { top, ..Query::new(Filter::parse(filter).unwrap()) };
            let (mut search, mut found) = (node.node.search(query), Vec::new());
            while let Some(hits) = search.next().await.unwrap() {
                found.extend(hits.iter().map(|hit| hit.ino));
            }
            let cost = search.cost().await;
            assert!(found == [first, last] && cost.messages < 30, "{filter}: {found:?} {cost:?}");
        }
    });
}

#[test]
fn seeds_with_crowded_nodes_keep_every_promise() {
    let first = shoal_sim::CROWDED_SEEDS.start;
    assert!(pass(first..first + 60, shoal_sim::run).seeds_with.get(Mark::SearchMatched) > 5);
}
