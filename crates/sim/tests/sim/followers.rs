//! Standbys that answer searches from a copy of the leader's state.

use shoal_env::Mark;
use shoal_node::{Query, Rename};
use shoal_server::Work;
use shoal_sim::model::Op;

use super::*;

/// No standby catches up in the time that a search takes, unless a search makes it.
pub fn always() -> Shape {
    let mut shape = crowded();
    (shape.settings.leader_searches_per_s, shape.settings.lease) = (0, 20 * SECOND);
    shape
}

fn answers(cluster: &Cluster) -> u64 {
    cluster.world.count(Mark::SearchAnsweredByStandby)
}

async fn paths(reader: &Client) -> Vec<String> {
    let hits = reader.search(tag("a=x")).await.unwrap();
    hits.into_iter().map(|hit| String::from_utf8(hit.path).unwrap()).collect()
}

/// Searches until the standby answers, and gives its machine.
pub async fn go_to_standby(cluster: &Cluster, reader: &Client) -> Machine {
    let (before, leader) = (answers(cluster), cluster.leader().await.machine);
    while answers(cluster) == before {
        paths(reader).await;
        cluster.world.sleep(SECOND / 10).await;
    }
    [0, 1].map(Machine::Server).into_iter().find(|server| *server != leader).unwrap()
}

#[test]
fn a_standby_knows_of_every_file_and_every_move_that_was_synced_before_a_search() {
    play(0..3, always(), async |cluster, [writer, reader]| {
        let dir = writer.create(Ino::ROOT, "0", FileType::Directory).await.unwrap();
        go_to_standby(cluster, &reader).await;
        for round in 1..=20 {
            let file = writer.create(dir, &format!("f{round}"), FileType::Regular).await.unwrap();
            writer.tag(file, "a", "x").await.unwrap();
            let [from, to] = [round - 1, round].map(|name| (Ino::ROOT, name.to_string().as_str().into()));
            writer.call(Op::Rename { from, to, how: Rename::Replace }).await.unwrap();
            writer.sync().await.unwrap();

            let before = answers(cluster);
            assert_eq!(
                paths(&reader).await,
                Vec::from_iter((1..=round).map(|file| format!("{round}/f{file}")))
            );
            assert!(answers(cluster) > before);
        }
    });
}

#[test]
fn a_standby_does_not_make_do_with_a_question_that_it_asked_before_the_search() {
    play(0..3, always(), async |cluster, [writer, reader]| {
        let (leader, standby) = (cluster.leader().await.machine, go_to_standby(cluster, &reader).await);
        // The leader answers a question, and that answer is held up.
        cluster.world.cut(leader, standby, LONG);
        cluster.world.sleep(SECOND / 2).await;
        tagged_file(&writer, "f").await;
        writer.sync().await.unwrap();
        let before = answers(cluster);
        let (found, ()) = futures::join!(paths(&reader), async {
            cluster.world.sleep(SECOND / 10).await;
            cluster.world.heal();
        });
        assert!(found == ["f"] && answers(cluster) > before, "{found:?}");
    });
}

#[test]
fn a_standby_that_begins_to_follow_during_a_commit_does_not_keep_the_directory_that_it_moves() {
    let mut shape = always();
    shape.settings.leader_timeout = 15 * SECOND;
    play(0..3, shape, async |cluster, [writer, reader]| {
        let leader = cluster.leader().await;
        let standby = [0, 1].map(Machine::Server).into_iter().find(|it| *it != leader.machine).unwrap();
        let dir = writer.create(Ino::ROOT, "old", FileType::Directory).await.unwrap();
        let file = writer.create(dir, "f", FileType::Regular).await.unwrap();
        writer.tag(file, "a", "x").await.unwrap();
        writer.sync().await.unwrap();
        go_to_standby(cluster, &reader).await;
        cluster.process(standby).strike(Blow::Kill);
        // By then the reader is willing to try a standby again.
        cluster.world.sleep(200 * SECOND).await;

        let [from, to] = ["old", "new"].map(|name| (Ino::ROOT, name.into()));
        writer.call(Op::Rename { from, to, how: Rename::Replace }).await.unwrap();
        let (commits, before) = (leader.count(Mark::Commit), answers(cluster));
        sever(cluster, leader.machine, cluster.stores());
        let (synced, ()) = futures::join!(writer.sync(), async {
            cluster.world.sleep(SECOND).await;
            assert_eq!(leader.count(Mark::Commit), commits + 1, "the commit has its number");
            cluster.start(standby);
            cluster.world.sleep(2 * SECOND).await;
            assert!(paths(&reader).await == ["old/f"] && answers(cluster) > before);
            cluster.world.heal();
        });
        synced.unwrap();
        assert_eq!(paths(&reader).await, ["new/f"]);
    });
}

#[test]
fn a_standby_that_is_paused_killed_or_cut_off_from_the_leader_costs_a_search_only_time() {
    for fault in 0..3 {
        play(0..2, always(), async |cluster, [writer, reader]| {
            let (leader, standby) = (cluster.leader().await.machine, go_to_standby(cluster, &reader).await);
            match fault {
                0 => cluster.process(standby).strike(Blow::Pause(30 * SECOND)),
                1 => cluster.process(standby).strike(Blow::PowerLoss),
                _ => sever(cluster, standby, [leader]),
            }
            tagged_file(&writer, "f").await;
            writer.sync().await.unwrap();
            let before = answers(cluster);
            assert_eq!(paths(&reader).await, ["f"]);
            assert_eq!(answers(cluster), before);

            cluster.world.heal();
            if fault == 1 {
                cluster.start(standby);
            }
            go_to_standby(cluster, &reader).await;
        });
    }
}

#[test]
fn a_standby_that_follows_a_deposed_leader_is_not_believed() {
    follow_a_deposed_leader(1, false);
}

/// A standby drops its copy when it sees a new term, but it looks at all disks together, and here one never answers.
#[test]
fn a_standby_that_the_first_store_tells_of_a_later_term_confirms_nothing() {
    follow_a_deposed_leader(2, false);
}

/// The next leader leaves the old term on that store.
#[test]
fn a_standby_takes_no_removed_disks_word_for_who_leads() {
    follow_a_deposed_leader(2, true);
}

/// The standby reaches all of the `disks` but the last that stays.
fn follow_a_deposed_leader(disks: usize, last_leaves: bool) {
    for search_leader_matches in [0, 1024] {
        let mut shape = Shape { servers: 3, disks, ..always() };
        shape.settings.search_leader_matches = search_leader_matches;
        play(0..2, shape, async |cluster, [writer, reader]| {
            let query = Query { paths: false, ..Query::tags([tag("a=x")]) };
            let found = async || reader.begin_search(query.clone()).finish().await.unwrap().len();
            let file = tagged_file(&writer, "f").await;
            writer.sync().await.unwrap();
            drained(cluster).await;
            go_to_standby(cluster, &reader).await;
            // Until both standbys follow, the reader may be sent on from one to the other.
            for _ in 0..3 {
                cluster.world.sleep(SECOND).await;
                assert_eq!(found().await, 1);
            }
            let (old, servers) = (cluster.leader().await.machine, [0, 1, 2].map(Machine::Server));
            let answers = |server: Machine| cluster.process(server).count(Mark::SearchAnsweredByStandby);
            let before = servers.map(answers);
            assert_eq!(found().await, 1);
            let (follower, _) =
                servers.into_iter().zip(before).find(|(it, before)| answers(*it) > *before).unwrap();

            if last_leaves {
                let searching = async {
                    loop {
                        found().await;
                        cluster.world.sleep(SECOND / 10).await;
                    }
                };
                tokio::select! {
                    biased;
                    () = crate::removals::take_out(cluster, disks - 1) => {}
                    () = searching => {}
                }
            }
            // The old leader, its follower and the reader can't see that the third server has taken over.
            writer.tag(file, "a", "y").await.unwrap();
            sever(cluster, old, [writer.process.machine]);
            sever(cluster, follower, [Machine::Store(disks - 1 - usize::from(last_leaves))]);
            [old, reader.process.machine].into_iter().for_each(|it| sever(cluster, it, cluster.stores()));
            writer.sync().await.unwrap();
            let asked = cluster.process(follower).count(Mark::SnapshotAsked);
            let (count, ()) = futures::join!(found(), async {
                cluster.world.sleep(SECOND).await;
                assert_eq!(cluster.process(follower).count(Mark::SnapshotAsked), asked + 1);
                cluster.world.heal();
            });
            assert_eq!(count, 0);
        });
    }
}

#[test]
fn standbys_are_called_in_by_many_searches_and_rest_when_those_are_over() {
    let mut shape = crowded();
    shape.settings.leader_searches_per_s = 20;
    play(0..2, shape, async |cluster, [reader]| {
        let answered_by_standby = async |pause: Duration, count| {
            let before = answers(cluster);
            for _ in 0..count {
                paths(&reader).await;
                cluster.world.sleep(pause).await;
            }
            answers(cluster) > before
        };
        assert!(!answered_by_standby(SECOND / 10, 50).await);
        assert!(answered_by_standby(SECOND / 50, 200).await);
        cluster.world.sleep(70 * SECOND).await;
        assert!(!answered_by_standby(SECOND / 10, 50).await);
    });
}

#[test]
fn standbys_take_even_a_few_searches_from_a_leader_that_has_many_commits() {
    let mut shape = crowded();
    shape.settings.leader_commits_per_s = 10;
    play(0..2, shape, async |cluster, [writer, reader]| {
        let mut expected = Vec::new();
        for (commits_per_s, goes_to_standby) in [(2, false), (20, true)] {
            for _ in 0..5 {
                for _ in 0..commits_per_s {
                    expected.push(format!("f{}", expected.len()));
                    tagged_file(&writer, &expected[expected.len() - 1]).await;
                    writer.sync().await.unwrap();
                    cluster.world.sleep(SECOND / commits_per_s).await;
                }
                assert_eq!(paths(&reader).await, expected);
            }
            assert_eq!(answers(cluster) > 0, goes_to_standby);
        }
    });
}

#[test]
fn only_as_many_standbys_answer_as_are_needed_and_those_merge_nothing() {
    let mut shape = Shape { servers: 4, ..crowded() };
    (shape.settings.leader_commits_per_s, shape.settings.leader_searches_per_s) = (2, 40);
    play(0..2, shape, async |cluster, [writer, a, b, c]| {
        let mut files = 0;
        let mut work = async |seconds, searches| {
            for _ in 0..seconds * 4 {
                files += 1;
                tagged_file(&writer, &format!("f{files}")).await;
                writer.sync().await.unwrap();
                let readers = [&a, &b, &c].repeat(searches);
                let found = futures::future::join_all(readers.into_iter().map(paths)).await;
                assert!(found.iter().all(|found| found.len() == files));
                cluster.world.sleep(SECOND / 4).await;
            }
        };
        // Each standby's answers and jobs.
        let counts = async || {
            let servers = cluster.status().await.unwrap().servers;
            let counts = (0..4).map(Machine::Server).filter_map(|machine| {
                let jobs = servers[1..].iter().find(|it| it.address == machine.to_string())?.jobs_done;
                Some((cluster.process(machine).count(Mark::SearchAnsweredByStandby), jobs))
            });
            Vec::from_iter(counts)
        };
        let gains = |before: Vec<(u64, u64)>, after: Vec<(u64, u64)>| {
            let mut gains = Vec::from_iter(before.iter().zip(after).map(|(a, b)| (b.0 > a.0, b.1 > a.1)));
            gains.sort();
            gains
        };
        work(10, 1).await;
        let before = counts().await;
        work(10, 1).await;
        let few = gains(before, counts().await);
        assert!(matches!(few[..], [(false, _), (false, true), (true, false)]), "{few:?}");

        work(10, 20).await;
        let before = counts().await;
        work(2, 20).await;
        assert!(gains(before, counts().await).iter().filter(|(answered, _)| *answered).count() > 1);
    });
}

#[test]
fn a_standby_gives_a_hundred_paths_in_two_round_trips_with_no_read_and_no_word_to_the_leader() {
    let mut shape = Shape { disks: 3, ..always() };
    (shape.settings.page_bytes, shape.settings.list_entries) = (4096, 1024);
    play(0..3, shape, async |cluster, [writer, reader]| {
        go_to_standby(cluster, &reader).await;
        cluster.world.sleep(SECOND).await;
        cluster.hold(Work::Merging, true);
        let mut dir = Ino::ROOT;
        for depth in 0..10 {
            // The searcher's own files are the last, and are never synced.
            let node = if depth < 9 { &writer } else { &reader };
            dir = node.create(dir, &format!("d{depth}"), FileType::Directory).await.unwrap();
            node.sync().await.unwrap();
            for i in 0..100 {
                let file = node.create(dir, &format!("f{i}"), FileType::Regular).await.unwrap();
                node.tag(file, "b", &(i % 10).to_string()).await.unwrap();
            }
            writer.sync().await.unwrap();
        }
        for is_merged in [false, true] {
            cluster.hold(Work::Merging, !is_merged);
            cluster.world.sleep(3 * SECOND).await;
            let asked = cluster.world.count(Mark::SearchWaitedForLeader);
            for value in 0..10 {
                let mut search = reader.node.search(Query::tags([tag(&format!("b={value}"))]));
                assert_eq!(search.next().await.unwrap().unwrap().len(), 100);
                let cost = search.cost().await;
                assert_eq!((cost.round_trips, cost.messages, cost.reads, cost.syncs), (2, 2, 0, 0));
            }
            assert_eq!(cluster.world.count(Mark::SearchWaitedForLeader), asked);
        }
    });
}

#[test]
fn a_first_store_that_has_restarted_is_not_believed_about_the_end_of_the_journal() {
    let mut shape = always();
    shape.settings.leader_timeout = 15 * SECOND;
    play(0..3, shape, async |cluster, [writer, reader]| {
        let (leader, standby) = (cluster.leader().await.machine, go_to_standby(cluster, &reader).await);
        tagged_file(&writer, "e").await;
        writer.sync().await.unwrap();
        drained(cluster).await;
        cluster.world.sleep(SECOND).await;
        assert_eq!(paths(&reader).await, ["e"]);

        // The store forgets the next commit, and nobody who has heard of that can remind it.
        sever(cluster, standby, cluster.stores().chain([leader]));
        tagged_file(&writer, "f").await;
        writer.sync().await.unwrap();
        cluster.world.heal();
        cluster.world.cut(leader, standby, LONG);
        sever(cluster, Machine::Store(0), [leader, writer.process.machine, reader.process.machine]);
        restart(cluster, Machine::Store(0));
        let (found, ()) = futures::join!(paths(&reader), async {
            cluster.world.sleep(5 * SECOND).await;
            cluster.world.heal();
        });
        assert_eq!(found, ["e", "f"]);
    });
}

#[test]
fn no_sync_waits_for_a_standby_and_no_search_for_the_store_of_a_fresh_commit() {
    let mut shape = Shape { disks: 3, ..always() };
    (shape.settings.page_bytes, shape.settings.leader_timeout) = (4096, 15 * SECOND);
    play(0..3, shape, async |cluster, nodes: [_; 4]| {
        let mut standby = Machine::Server(0);
        for node in &nodes {
            standby = go_to_standby(cluster, node).await;
        }
        cluster.world.sleep(SECOND).await;
        [Work::Merging, Work::Compacting].into_iter().for_each(|work| cluster.hold(work, true));
        sever(cluster, standby, cluster.stores().skip(1));
        let (env, mut files) = (cluster.outside.env(), 0);
        for node in &nodes {
            for _ in 0..100 {
                files += 1;
                tagged_file(node, &format!("f{files}")).await;
            }
            node.sync().await.unwrap();
            assert_eq!(env.timeout(SECOND, paths(&nodes[0])).await.unwrap().len(), files);
        }
        cluster.world.heal();
        cluster.process(standby).strike(Blow::Pause(5 * SECOND));
        tagged_file(&nodes[3], "last").await;
        env.timeout(SECOND / 10, nodes[3].sync()).await.unwrap().unwrap();
        [Work::Merging, Work::Compacting].into_iter().for_each(|work| cluster.hold(work, false));
    });
}

#[test]
fn searches_that_come_together_build_each_chunks_filter_once() {
    let mut shape = Shape { servers: 1, ..crowded() };
    shape.settings.backlog_chunks = 120;
    play(0..2, shape, async |cluster, [writer, reader]| {
        cluster.hold(Work::Compacting, true);
        for i in 0..40 {
            tagged_file(&writer, &format!("f{i}")).await;
            writer.sync().await.unwrap();
        }
        let found = futures::future::join_all([&reader; 30].map(paths)).await;
        assert!(found.iter().all(|found| found.len() == 40));
        assert_eq!(cluster.world.count(Mark::ChunkFiltered), 40);
        cluster.hold(Work::Compacting, false);
    });
}

#[test]
fn a_leader_takes_few_of_a_lost_standbys_searches_and_the_rest_go_back_to_a_standby() {
    let mut shape = Shape { servers: 3, ..always() };
    shape.settings.leader_timeout = 15 * SECOND;
    play(0..2, shape, async |cluster, [writer, reader]| {
        go_to_standby(cluster, &reader).await;
        tagged_file(&writer, "f").await;
        writer.sync().await.unwrap();
        cluster.world.sleep(30 * SECOND).await;
        let (leader, servers) = (cluster.leader().await, [0, 1, 2].map(Machine::Server));
        let answers = |server: &Machine| cluster.process(*server).count(Mark::SearchAnsweredByStandby);
        let before = servers.each_ref().map(answers);
        paths(&reader).await;
        let (standby, _) =
            servers.into_iter().zip(before).find(|(it, before)| answers(it) > *before).unwrap();

        // The leader can finish no search, since it can't read.
        let begun = leader.count(Mark::SnapshotAsked);
        sever(cluster, leader.machine, cluster.stores());
        cluster.process(standby).strike(Blow::Kill);
        cluster.world.sleep(SECOND / 20).await;
        let all = futures::future::join_all([&reader; 30].map(paths));
        let found = cluster.outside.env().timeout(5 * SECOND, all).await.unwrap();
        assert!(found.iter().all(|found| found == &["f"]));
        assert_eq!(leader.count(Mark::SnapshotAsked), begun + 3);
        cluster.world.heal();
    });
}
