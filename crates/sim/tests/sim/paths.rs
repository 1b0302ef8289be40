//! The shortcuts of a short search: the leader's matching, and its cache of directories.

use shoal_env::Mark;
use shoal_node::{Caller, Hit, Query, Rename};
use shoal_server::Work;
use shoal_sim::model::Op;

use super::*;

async fn directory(node: &Client, parent: Ino, name: &str) -> Ino {
    node.create(parent, name, FileType::Directory).await.unwrap()
}

async fn file_in(node: &Client, dir: Ino, name: &str, value: &str) -> Ino {
    let ino = node.create(dir, name, FileType::Regular).await.unwrap();
    node.tag(ino, "a", value).await.unwrap();
    ino
}

async fn rename(node: &Client, from: (Ino, &str), to: (Ino, &str)) {
    let [from, to] = [from, to].map(|(dir, name)| (dir, name.into()));
    node.call(Op::Rename { from, to, how: Rename::Replace }).await.unwrap();
}

fn paths(hits: shoal_node::Result<Vec<Hit>>) -> Vec<String> {
    hits.unwrap().into_iter().map(|hit| String::from_utf8(hit.path).unwrap()).collect()
}

#[test]
fn a_hundred_paths_take_four_round_trips_whether_they_are_merged_or_not() {
    let mut shape = crowded();
    (shape.settings.page_bytes, shape.settings.list_entries) = (4096, 1024);
    play(0..3, shape, async |cluster, [writer, reader]| {
        cluster.hold(Work::Merging, true);
        let mut parent = Ino::ROOT;
        for depth in 0..10 {
            parent = directory(&writer, parent, &format!("d{depth}")).await;
            for i in 0..200 {
                file_in(&writer, parent, &format!("f{i}"), &(i % 20).to_string()).await;
            }
            writer.sync().await.unwrap();
        }
        for is_merged in [false, true] {
            cluster.hold(Work::Merging, !is_merged);
            if is_merged {
                drained(cluster).await;
            }
            let mut round_trips = Vec::new();
            for value in 0..20 {
                let mut search = reader.node.search(Query::tags([tag(&format!("a={value}"))]));
                assert_eq!(search.next().await.unwrap().unwrap().len(), 100);
                let cost = search.cost().await;
                assert!(search.is_complete() && cost.messages == 6, "{cost:?}");
                round_trips.push(cost.round_trips);
            }
            // The leader reads what is new to it, once for all searches.
            assert!(
                round_trips[0] <= 6 && round_trips[1..].iter().all(|count| *count <= 4),
                "{round_trips:?}"
            );
        }
    });
}

#[test]
fn a_cached_directory_is_not_believed_once_it_has_been_moved_or_closed() {
    for shape in [crowded(), followers::always()] {
        play(0..3, shape, async |cluster, [writer, reader]| {
            if cluster.shape.settings.leader_searches_per_s == 0 {
                followers::go_to_standby(cluster, &reader).await;
            }
            let mut earlier = Vec::new();
            for i in 0..100 {
                earlier.push(directory(&writer, Ino::ROOT, &format!("{i:0200}")).await);
            }
            let outer = directory(&writer, Ino::ROOT, "outer").await;
            let inner = directory(&writer, outer, "inner").await;
            file_in(&writer, inner, "f", "x").await;
            let query = Query {
                caller: Caller { uid: 7, reads_everything: false, ..Caller::ROOT },
                ..Query::tags([tag("a=x")])
            };
            let found = async || {
                writer.sync().await.unwrap();
                paths(reader.begin_search(query.clone()).finish().await)
            };
            assert_eq!(found().await, ["outer/inner/f"]);

            rename(&writer, (Ino::ROOT, "outer"), (Ino::ROOT, "moved")).await;
            assert_eq!(found().await, ["moved/inner/f"]);
            // These commits alter so many directories that the one which matters gets no new outline.
            for (mode, uid, is_found) in
                [(0o700, 0, false), (0o700, 7, true), (0o300, 7, false), (0o755, 0, true)]
            {
                for &ino in earlier.iter().chain([&outer]) {
                    writer.call(Op::Permit { ino, mode, uid }).await.unwrap();
                }
                assert_eq!(found().await.len(), usize::from(is_found));
            }
        });
    }
}

#[test]
fn a_chunk_that_takes_the_place_of_another_between_two_searches_is_not_missed() {
    play(0..3, crowded(), async |cluster, [writer, reader]| {
        for count in 1..=3 {
            cluster.hold(Work::Compacting, true);
            tagged_file(&writer, &format!("f{count}")).await;
            writer.sync().await.unwrap();
            assert_eq!(reader.search(tag("a=x")).await.unwrap().len(), count);
            cluster.hold(Work::Compacting, false);
            drained(cluster).await;
        }
    });
}

#[test]
fn a_stalled_search_gives_no_path_that_is_half_old_and_half_new() {
    for fails_over in [false, true] {
        let stalls = std::cell::Cell::new(0);
        play(0..6, crowded(), async |cluster, [writer, reader]| {
            cluster.hold(Work::Merging, true);
            let dir = directory(&writer, Ino::ROOT, "old").await;
            file_in(&writer, dir, "f", "x").await;
            file_in(&writer, dir, "g", "y").await;
            writer.sync().await.unwrap();

            // The search gets its view, and its read of the file's inode is held up.
            let leader = cluster.leader().await;
            let searching = async { (reader.search(tag("a=x")).await, cluster.outside.env().now()) };
            let ((hits, answered), healed) = futures::join!(searching, async {
                while leader.count(Mark::SearchMatched) == 0 {
                    cluster.world.sleep(Duration::from_micros(20)).await;
                }
                sever(cluster, reader.process.machine, cluster.stores());
                cluster.world.sleep(SECOND / 2).await;
                rename(&writer, (dir, "f"), (Ino::ROOT, "f")).await;
                rename(&writer, (Ino::ROOT, "old"), (Ino::ROOT, "new")).await;
                writer.sync().await.unwrap();
                if fails_over {
                    restart(cluster, cluster.leader().await.machine);
                    cluster.hold(Work::Merging, true);
                }
                assert_eq!(paths(writer.search(tag("a=y")).await), ["new/g"]);
                cluster.world.heal();
                cluster.outside.env().now()
            });
            // The file was never `new/f`. A search that has begun again says `f`.
            let paths = paths(hits);
            assert!(paths == ["old/f"] || paths == ["f"], "{paths:?}");
            stalls.set(stalls.get() + u32::from(paths == ["old/f"] && answered > healed));
            cluster.hold(Work::Merging, false);
        });
        assert!(stalls.get() > 0, "no search went on in its old view");
    }
}

#[test]
fn a_search_sees_its_own_nodes_rename_that_is_committed_while_the_leader_matches() {
    let mut shape = crowded();
    shape.settings.server_cache_bytes = 0;
    let races = std::cell::Cell::new(0);
    // The commit takes longer than the search as a rule, so it is also given head starts.
    for head_start in [0, 2, 4, 8].map(Duration::from_millis) {
        play(0..8, shape.clone(), async |cluster, [node]| {
            for i in 0..1000 {
                tagged_file(&node, &format!("f{i}")).await;
            }
            node.sync().await.unwrap();
            drained(cluster).await;

            rename(&node, (Ino::ROOT, "f0"), (Ino::ROOT, "renamed")).await;
            let leader = cluster.leader().await;
            let search = node.begin_search(Query { limit: Some(1000), ..Query::tags([tag("a=x")]) });
            let searching = async {
                if !head_start.is_zero() {
                    cluster.world.sleep(head_start).await;
                }
                search.finish().await
            };
            let (hits, ()) = futures::join!(searching, async {
                node.sync().await.unwrap();
                let marks = [Mark::SnapshotAsked, Mark::SearchMatched].map(|mark| leader.count(mark));
                races.set(races.get() + u32::from(marks == [1, 0]));
            });
            assert_eq!(paths(hits)[0], "renamed");
        });
    }
    assert!(races.get() > 0, "no commit came between the leader's view and its answer");
}

#[test]
fn matches_from_a_deposed_leaders_cache_are_not_believed() {
    let mut shape = crowded();
    shape.settings.lease = 20 * SECOND;
    play(0..3, shape, async |cluster, [writer, reader]| {
        let query = Query { paths: false, ..Query::tags([tag("a=x")]) };
        let found = async || reader.begin_search(query.clone()).finish().await.unwrap().len();
        let file = tagged_file(&writer, "f").await;
        writer.sync().await.unwrap();
        drained(cluster).await;
        assert_eq!(found().await, 1);

        // Neither the old leader nor the reader can see that there is a new one.
        let old = cluster.leader().await;
        writer.tag(file, "a", "y").await.unwrap();
        sever(cluster, old.machine, cluster.stores().chain([writer.process.machine]));
        sever(cluster, reader.process.machine, cluster.stores());
        writer.sync().await.unwrap();
        let (count, ()) = futures::join!(found(), async {
            cluster.world.sleep(SECOND).await;
            cluster.world.heal();
        });
        assert_eq!((count, reader.process.count(Mark::SearchMatchedByDeposed)), (0, 1));
    });
}

#[test]
fn after_its_first_search_a_cold_server_reads_only_the_lowest_pages_of_deep_trees() {
    play(0..2, Shape { servers: 1, ..crowded() }, async |cluster, [writer, reader]| {
        for i in 0..2000 {
            file_in(&writer, Ino::ROOT, &format!("f{i}"), &format!("{i:04}")).await;
        }
        writer.sync().await.unwrap();
        drained(cluster).await;
        cluster.leader().await.strike(Blow::Kill);
        cluster.start(Machine::Server(0));
        cluster.world.sleep(20 * SECOND).await;

        let mut round_trips = Vec::new();
        for i in (0..2000).step_by(333) {
            let mut search = reader.node.search(Query::tags([tag(&format!("a={i:04}"))]));
            assert_eq!(paths(search.next().await.map(Option::unwrap)), [format!("f{i}")]);
            round_trips.push(search.cost().await.round_trips);
            cluster.world.sleep(SECOND).await;
        }
        // Two calls, a leaf of the index, and the file's leaf with the page above it.
        assert!(round_trips[0] > 5 && round_trips[1..].iter().all(|count| *count <= 5), "{round_trips:?}");
    });
}

#[test]
fn a_directory_that_the_searcher_is_filling_costs_it_no_further_call() {
    play(0..2, crowded(), async |_, [writer, reader]| {
        for (node, name) in [(&writer, "theirs"), (&reader, "ours")] {
            let above = directory(node, Ino::ROOT, name).await;
            let dir = directory(node, above, "d").await;
            node.sync().await.unwrap();
            file_in(node, dir, "f", "x").await;
            writer.sync().await.unwrap();
        }
        let mut search = reader.node.search(Query::tags([tag("a=x")]));
        assert_eq!(paths(search.next().await.map(Option::unwrap)), ["theirs/d/f", "ours/d/f"]);
        // The matches, the term and the directories.
        assert_eq!(search.cost().await.messages, 6);
    });
}
