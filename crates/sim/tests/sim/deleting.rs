//! Deleting goes on on a full volume, whatever the file, the other nodes and the operator.

use futures::future::{Either, select};
use shoal_env::Mark;
use shoal_format::Filter;
use shoal_node::{Caller, Query, Rename};
use shoal_server::Work;
use shoal_sim::model::Op;

use super::filling::letters;
use super::*;

fn usual() -> Shape {
    Shape { settings: Settings::default(), ..small() }
}

fn in_root(name: &str) -> (Ino, String) {
    (Ino::ROOT, name.into())
}

async fn fill_up(cluster: &Cluster, node: &Client) {
    fill(node, "ballast", &Blob::noise(&mut cluster.world.random(), 1 << 18)).await;
}

/// By whatever doesn't read inodes: the files with `a=x`, by the tag and by a prefix, and the count of each key.
async fn counted(node: &Client) -> ([usize; 2], Vec<(Vec<u8>, u64)>) {
    let mut found = [0; 2];
    for (found, filter) in found.iter_mut().zip(["a=x", "a=*"]) {
        let query = Query::new(Filter::parse(filter).unwrap());
        let mut search = node.node.search(Query { paths: false, ..query });
        while let Some(hits) = search.next().await.unwrap() {
            *found += hits.len();
        }
    }
    let (mut counts, mut keys) = (node.node.counts(None, Ino::ROOT, Caller::ROOT), Vec::new());
    while let Some(some) = counts.next().await.unwrap() {
        keys.extend(some.into_iter().map(|count| (count.name, count.files)));
    }
    (found, keys)
}

/// The trial `failed-unlink-keeps-the-reserve` unlinks one.
#[test]
fn a_file_with_megabytes_of_tags_is_replaced() {
    play(0..1, usual(), async |cluster, [first]| {
        let (file, mut random) = (tagged_file(&first, "tagged").await, cluster.world.random());
        first.create(Ino::ROOT, "plain", FileType::Regular).await.unwrap();
        for key in 0..4000 {
            first.tag(file, &key.to_string(), &letters(&mut random, 1024)).await.unwrap();
        }
        first.sync().await.unwrap();
        drained(cluster).await;
        fill_up(cluster, &first).await;
        let (before, other) = (drained(cluster).await, cluster.join(1).await.unwrap());
        let replace = Op::Rename { from: in_root("plain"), to: in_root("tagged"), how: Rename::Replace };
        other.call(replace).await.unwrap();
        other.sync().await.unwrap();
        assert_eq!(counted(&first).await, ([0; 2], Vec::new()));
        cluster.until("it is gone", |status| status.inodes < before.inodes).await;
    });
}

/// It is open on another node, so it stays as it is for as long as we like.
#[test]
fn a_file_whose_tags_outlast_its_name_is_found_by_no_search() {
    play(0..4, small(), async |cluster, [holder, deleter]| {
        let (file, _) = (tagged_file(&holder, "many").await, tagged_file(&holder, "other").await);
        for key in 0..100 {
            holder.tag(file, &format!("k{key}"), &"v".repeat(100)).await.unwrap();
        }
        holder.call(Op::Open(file)).await.unwrap();
        holder.sync().await.unwrap();
        let only_the_other = ([1; 2], vec![(b"a".to_vec(), 1)]);
        deleter.call(Op::Unlink(in_root("many"))).await.unwrap();
        for node in [&deleter, &holder] {
            assert_eq!(counted(node).await, only_the_other);
            assert_eq!(node.search(tag("a=x")).await.unwrap().len(), 1);
        }
        assert_eq!(state(cluster).await.catalog.ledgers.tags.count, 103, "the tags are still in the index");

        holder.call(Op::ListXattrs(file)).await.unwrap();
        for (key, value) in [("a", "y"), ("a", "x"), ("k1", "w"), ("new", "x")] {
            holder.tag(file, key, value).await.unwrap();
            assert_eq!(counted(&holder).await, only_the_other);
        }
        drained(cluster).await;
        assert_eq!(counted(&deleter).await, only_the_other);
        assert_eq!(cluster.check().await.tags, 1);

        // A new index must have the old one's ledger.
        let files = state(cluster).await.catalog.files;
        for root in files.iter().flat_map(|file| file.segments()).map(|segment| segment.part.root) {
            cluster.medium(0).write(root.addr.offset() / SECTOR * SECTOR, &[0xa5; SECTOR as usize]).unwrap();
        }
        let reader = cluster.join(2).await.unwrap();
        let _damaged = reader.node.counts(None, Ino::ROOT, Caller::ROOT).next().await;
        cluster.until("rebuilt", |_| cluster.world.count(Mark::IndexRebuilt) > 0).await;
        assert_eq!(counted(&deleter).await, only_the_other);
        holder.close(file);
        cluster.world.sleep(SECOND).await;
        deleter.sync().await.unwrap();
        assert_eq!(counted(&holder).await, only_the_other);
    });
}

/// Together they are granted more than the reserve holds, and their deletions free nothing.
#[test]
fn nodes_that_have_stopped_deleting_keep_none_of_the_reserve() {
    const NODES: usize = 240;
    play(0..1, usual(), async |cluster, [first]| {
        for index in 0..NODES {
            first.create(Ino::ROOT, &format!("f{index}"), FileType::Regular).await.unwrap();
        }
        fill_up(cluster, &first).await;
        let mut nodes = Vec::new();
        for index in 0..NODES {
            let node = cluster.join(100 + index).await.unwrap();
            node.call(Op::Unlink(in_root(&format!("f{index}")))).await.unwrap();
            node.sync().await.unwrap();
            nodes.push(node);
        }
        assert!(cluster.world.count(Mark::ReserveReturned) > 0);
    });
}

#[test]
fn a_hold_gives_way_to_deletions_that_lack_space_and_to_nothing_else() {
    play(0..1, usual(), async |cluster, [node]| {
        let mut random = cluster.world.random();
        let names = Vec::from_iter((0..4000).map(|_| letters(&mut random, 250)));
        for name in &names {
            let file = node.create(Ino::ROOT, name, FileType::Regular).await.unwrap();
            node.tag(file, "k", &letters(&mut random, 1000)).await.unwrap();
        }
        node.sync().await.unwrap();
        drained(cluster).await;
        [Work::Merging, Work::Compacting].into_iter().for_each(|work| cluster.hold(work, true));
        let merged = state(cluster).await.catalog.main.floor;
        fill_up(cluster, &node).await;
        assert_eq!(state(cluster).await.catalog.main.floor, merged);

        for name in &names {
            cluster.promptly("deleting", node.call(Op::Unlink(in_root(name)))).await.unwrap();
        }
        node.sync().await.unwrap();
        cluster.world.sleep(10 * SECOND).await;
        node.call(Op::Unlink(in_root("ballast"))).await.unwrap();
        node.sync().await.unwrap();
        cluster.world.sleep(30 * SECOND).await;
        assert!(cluster.status().await.unwrap().backlog.runs > 0, "the hold is still there");
        [Work::Merging, Work::Compacting].into_iter().for_each(|work| cluster.hold(work, false));
    });
}

/// It is open on another node for a moment longer, so it is freed in the background.
#[test]
fn a_call_that_lacks_space_waits_for_a_file_that_its_node_has_just_deleted() {
    for (allocates, is_closed) in [(false, true), (true, true), (false, false)] {
        play(0..2, usual(), async |cluster, [first]| {
            let file = first.create(Ino::ROOT, "file", FileType::Regular).await.unwrap();
            fill_up(cluster, &first).await;
            let ballast = first.node.lookup(Ino::ROOT, b"ballast").await.unwrap().ino;
            first.call(Op::Open(ballast)).await.unwrap();
            drained(cluster).await;
            let node = cluster.join(1).await.unwrap();
            node.call(Op::Unlink(in_root("ballast"))).await.unwrap();
            node.sync().await.unwrap();
            let piece = Blob::noise(&mut cluster.world.random(), 1 << 18);
            let write = async || {
                for index in 0..32 {
                    node.write(file, index << 18, piece.clone()).await?;
                }
                Ok(())
            };
            if is_closed {
                let closing = async {
                    cluster.world.sleep(SECOND / 2).await;
                    first.close(ballast)
                };
                let call = async {
                    if allocates {
                        node.node.allocate(file, 0, 8 * MIB, false, false).await
                    } else {
                        write().await
                    }
                };
                assert_eq!(futures::join!(call, closing).0, Ok(()));
            } else {
                cluster.judge.model.lock().may_be_full = true;
                assert_eq!(cluster.promptly("refusing", write()).await, Err(Error::NoSpace));
                first.close(ballast);
            }
        });
    }
}

#[test]
fn searches_and_counts_that_race_the_end_of_files_with_many_tags_find_none_of_them() {
    play(0..3, small(), async |cluster, [maker, deleter, reader]| {
        let mut random = cluster.world.random();
        tagged_file(&maker, "other").await;
        let mut files = Vec::new();
        for index in 0..6 {
            files.push(tagged_file(&maker, &format!("many{index}")).await);
            for key in 0..rand::RngExt::random_range(&mut random, 30..200) {
                maker.tag(files[index], &format!("k{key}"), &"v".repeat(100)).await.unwrap();
            }
            maker.call(Op::Open(files[index])).await.unwrap();
        }
        maker.sync().await.unwrap();
        for index in 0..files.len() {
            deleter.call(Op::Unlink(in_root(&format!("many{index}")))).await.unwrap();
        }
        deleter.sync().await.unwrap();
        let is_over = std::cell::Cell::new(false);
        let ending = async {
            for (index, file) in files.iter().enumerate() {
                maker.tag(*file, "late", "x").await.unwrap();
                maker.close(*file);
                for _ in 0..20 {
                    cluster.world.sleep(SECOND / 500).await;
                    deleter.sync().await.unwrap();
                }
                if index == 3 {
                    restart(cluster, cluster.leader().await.machine);
                }
            }
            cluster.until("they are gone", |status| status.inodes == 2).await;
            is_over.set(true);
        };
        let looks = [&maker, &deleter, &reader].map(async |node| {
            while !is_over.get() {
                assert_eq!(counted(node).await, ([1; 2], vec![(b"a".to_vec(), 1)]));
                for filter in ["a=x and not k1=*", "not k1=*", "a=x or k0=*", "a=x and not late=x"] {
                    let query = Query { paths: false, ..Query::new(Filter::parse(filter).unwrap()) };
                    let hits = node.begin_search(query).finish().await.unwrap();
                    assert!(hits.iter().all(|hit| !files.contains(&hit.ino)), "{filter} found {hits:?}");
                }
                cluster.world.sleep(SECOND / 200).await;
            }
        });
        futures::join!(ending, futures::future::join_all(looks));
    });
}

/// As a rule their leaves and entries are reclaimed only once they have been at rest for seconds.
#[test]
fn a_write_that_lacks_space_waits_for_that_of_deleted_tags() {
    play(0..1, usual(), async |cluster, [node]| {
        let mut random = cluster.world.random();
        for index in 0..900 {
            let file = node.create(Ino::ROOT, &index.to_string(), FileType::Regular).await.unwrap();
            for key in 0..8 {
                node.tag(file, &format!("k{key}"), &letters(&mut random, 1000)).await.unwrap();
            }
        }
        node.sync().await.unwrap();
        drained(cluster).await;
        fill_up(cluster, &node).await;
        for index in 0..900 {
            node.call(Op::Unlink(in_root(&index.to_string()))).await.unwrap();
        }
        node.sync().await.unwrap();
        let piece = Blob::noise(&mut random, 1 << 18);
        let at_once = fill(&node, "at once", &piece).await;
        cluster.world.sleep(60 * SECOND).await;
        let later = fill(&node, "later", &piece).await;
        assert!(later < 3 * MIB, "{at_once} bytes fitted at once, and {later} more later");
    });
}

#[test]
fn so_does_an_allocation_and_one_that_can_never_fit_is_refused_at_once() {
    play(0..1, usual(), async |cluster, [node]| {
        let (mut random, target) = (cluster.world.random(), tagged_file(&node, "target").await);
        for index in 0..900 {
            let file = node.create(Ino::ROOT, &index.to_string(), FileType::Regular).await.unwrap();
            for key in 0..8 {
                node.tag(file, &format!("k{key}"), &letters(&mut random, 1000)).await.unwrap();
            }
        }
        node.sync().await.unwrap();
        drained(cluster).await;
        fill_up(cluster, &node).await;
        for index in 0..900 {
            node.call(Op::Unlink(in_root(&index.to_string()))).await.unwrap();
        }
        node.sync().await.unwrap();
        let began = cluster.world.elapsed();
        assert_eq!(node.node.allocate(target, 0, 100 * MIB, false, false).await, Err(Error::NoSpace));
        assert!(cluster.world.elapsed() - began < SECOND);
        assert_eq!(node.node.allocate(target, 0, 8 * MIB, false, false).await, Ok(()));
    });
}

/// About 7 MB of tags, on files that are named by their numbers.
async fn make_tagged_files(cluster: &Cluster, node: &Client) -> Vec<String> {
    let (mut random, names) = (cluster.world.random(), Vec::from_iter((0..900).map(|n| n.to_string())));
    for name in &names {
        let file = node.create(Ino::ROOT, name, FileType::Regular).await.unwrap();
        for key in 0..8 {
            node.tag(file, &format!("k{key}"), &letters(&mut random, 1000)).await.unwrap();
        }
    }
    node.sync().await.unwrap();
    names
}

#[test]
fn an_outage_of_a_store_does_not_end_a_wait_for_the_space_of_deleted_tags() {
    for allocates in [true, false] {
        play(0..2, usual(), async |cluster, [node]| {
            let target = tagged_file(&node, "target").await;
            let names = make_tagged_files(cluster, &node).await;
            drained(cluster).await;
            fill_up(cluster, &node).await;
            for name in &names {
                node.call(Op::Unlink(in_root(name))).await.unwrap();
            }
            node.sync().await.unwrap();
            let piece = Blob::noise(&mut cluster.world.random(), 1 << 18);
            let call = async {
                if allocates {
                    return node.node.allocate(target, 0, 8 * MIB, false, false).await;
                }
                for index in 0..32 {
                    node.write(target, index << 18, piece.clone()).await?;
                }
                Ok(())
            };
            let (began, outage) = (cluster.world.elapsed(), 15 * SECOND);
            let pausing = async {
                cluster.world.sleep(SECOND / 50).await;
                cluster.process(Machine::Store(0)).strike(Blow::Pause(outage));
            };
            assert_eq!(futures::join!(call, pausing).0, Ok(()));
            assert!(cluster.world.elapsed() - began > outage, "the outage missed the wait");
        });
    }
}

/// Merging would make room, so the leader waits for it. But it is held.
#[test]
fn a_full_volume_says_so_even_if_every_answer_of_its_store_is_slow() {
    play(0..2, usual(), async |cluster, [node]| {
        let target = tagged_file(&node, "target").await;
        cluster.hold(Work::Merging, true);
        make_tagged_files(cluster, &node).await;
        fill_up(cluster, &node).await;
        cluster.judge.model.lock().may_be_full = true;
        let piece = Blob::noise(&mut cluster.world.random(), 1 << 18);
        let time_a_refusal = async || {
            let began = cluster.world.elapsed();
            assert_eq!(node.write(target, 0, piece.clone()).await, Err(Error::NoSpace));
            cluster.world.elapsed() - began
        };
        let took = time_a_refusal().await;
        assert!((9 * SECOND..11 * SECOND).contains(&took), "it took {took:?} with a prompt store");

        let slowing = async {
            for _ in 0..40 {
                cluster.process(Machine::Store(0)).strike(Blow::Pause(2 * SECOND));
                cluster.world.sleep(2 * SECOND + SECOND / 100).await;
            }
        };
        let took = futures::join!(time_a_refusal(), slowing).0;
        assert!(took < 20 * SECOND, "it took {took:?} with a slow store");
        cluster.hold(Work::Merging, false);
    });
}

#[test]
fn an_outage_of_a_store_fails_no_deletion_that_waits_for_room() {
    play(0..1, usual(), async |cluster, [node]| {
        let mut random = cluster.world.random();
        let names = Vec::from_iter((0..4000).map(|_| letters(&mut random, 250)));
        for name in &names {
            let file = node.create(Ino::ROOT, name, FileType::Regular).await.unwrap();
            node.tag(file, "k", &letters(&mut random, 1000)).await.unwrap();
        }
        node.sync().await.unwrap();
        drained(cluster).await;
        [Work::Merging, Work::Compacting].into_iter().for_each(|work| cluster.hold(work, true));
        fill_up(cluster, &node).await;
        let mut outages = 0;
        for name in &names {
            let mut call = Box::pin(node.call(Op::Unlink(in_root(name))));
            if let Either::Left((done, _)) = select(&mut call, cluster.world.sleep(SECOND / 25)).await {
                done.unwrap();
                continue;
            }
            outages += 1;
            cluster.process(Machine::Store(0)).strike(Blow::Pause(25 * SECOND));
            call.await.unwrap();
            cluster.world.sleep(SECOND / 50).await;
        }
        assert!(outages > 0, "no deletion waited");
        node.sync().await.unwrap();
        [Work::Merging, Work::Compacting].into_iter().for_each(|work| cluster.hold(work, false));
    });
}
