//! A search lays its node's uncommitted changes over what a server says, but only while they are the newer.

use shoal_env::Mark;
use shoal_node::{Query, Rename};
use shoal_sim::model::Op;

use super::*;

async fn rename(node: &Client, name: &str, from: Ino, to: Ino) {
    let [from, to] = [from, to].map(|dir| (dir, name.into()));
    node.call(Op::Rename { from, to, how: Rename::Replace }).await.unwrap();
}

#[test]
fn a_slow_answer_is_not_mixed_with_an_inode_that_has_since_been_committed_and_moved() {
    for leader_matches in [0, 1024] {
        let mut shape = followers::always();
        shape.settings.search_leader_matches = leader_matches;
        play(0..3, shape, async |cluster, [reader, mover]| {
            let directory = async |dir, name| mover.create(dir, name, FileType::Directory).await.unwrap();
            let (live, trash) = (directory(Ino::ROOT, "live").await, directory(Ino::ROOT, "trash").await);
            let (incoming, kept) = (directory(live, "incoming").await, directory(live, "kept").await);
            let file = mover.create(incoming, "cast", FileType::Regular).await.unwrap();
            mover.tag(file, "a", "x").await.unwrap();
            mover.sync().await.unwrap();
            let standby = cluster.process(followers::go_to_standby(cluster, &reader).await);

            reader.write(file, 0, "unsynced".into()).await.unwrap();
            // The answer that is held up is the one with the view: the first, or else the second.
            if leader_matches == 0 {
                standby.strike_later(Some(Mark::SearchAnsweredByStandby), 1, Blow::Pause(LONG));
            } else {
                standby.strike(Blow::Pause(LONG));
            }
            let search = reader.begin_search(Query { top: live, ..Query::tags([tag("a=x")]) });
            let (hits, ()) = futures::join!(search.finish(), async {
                cluster.world.sleep(SECOND).await;
                rename(&mover, "cast", incoming, kept).await;
                rename(&mover, "incoming", live, trash).await;
                mover.sync().await.unwrap();
                standby.relieve();
            });
            assert_eq!(Vec::from_iter(hits.unwrap().into_iter().map(|hit| hit.path)), [b"kept/cast"]);
        });
    }
}

#[test]
fn a_commit_that_was_saved_but_not_acknowledged_before_a_fence_hides_no_later_change() {
    play(
        0..3,
        Shape { servers: 1, ..crowded() },
        async |cluster, [sweeper, reader, other, _second, _third]| {
            let (good, bad) = (tagged_file(&reader, "good").await, tagged_file(&reader, "bad").await);
            reader.tag(bad, "a", "y").await.unwrap();
            reader.sync().await.unwrap();
            // The leader remembers a fenced node's last commit only until the oldest node has swept up after it.
            sweeper.process.strike(Blow::Pause(LONG));

            reader.tag(good, "a", "y").await.unwrap();
            reader.tag(bad, "a", "x").await.unwrap();
            cluster.servers().for_each(|server| cluster.world.cut(server, reader.process.machine, LONG));
            let (synced, hits) = futures::join!(reader.sync(), async {
                cluster.world.sleep(SECOND).await;
                cluster.servers().for_each(|server| cluster.world.cut(reader.process.machine, server, LONG));
                other.tag(good, "a", "x").await.unwrap();
                other.tag(bad, "a", "y").await.unwrap();
                other.sync().await.unwrap();
                let healing = async {
                    cluster.world.sleep(SECOND).await;
                    cluster.world.heal();
                };
                futures::join!(reader.search(tag("a=x")), healing).0
            });
            assert_eq!((synced, reader.process.count(Mark::Rejoined)), (Ok(()), 1));
            assert_eq!(Vec::from_iter(hits.unwrap().iter().map(|hit| hit.ino)), [good]);
        },
    );
}

#[test]
fn a_slow_answer_is_not_mixed_with_an_inode_that_has_changed_here_since() {
    for moves_it_itself in [false, true] {
        play(0..3, followers::always(), async |cluster, [reader, mover]| {
            let directory = async |dir, name| mover.create(dir, name, FileType::Directory).await.unwrap();
            let other = reader.create(Ino::ROOT, "other", FileType::Regular).await.unwrap();
            let (first, second) = (directory(Ino::ROOT, "first").await, directory(Ino::ROOT, "second").await);
            let shelf = directory(first, "shelf").await;
            let file = tagged_file(&mover, "cast").await;
            mover.sync().await.unwrap();
            let standby = followers::go_to_standby(cluster, &reader).await;

            reader.write(other, 0, "unsynced".into()).await.unwrap();
            cluster.world.cut(standby, reader.process.machine, LONG);
            let (hits, ()) = futures::join!(reader.search(tag("a=x")), async {
                cluster.world.sleep(SECOND).await;
                rename(&mover, "shelf", first, second).await;
                rename(if moves_it_itself { &reader } else { &mover }, "cast", Ino::ROOT, shelf).await;
                reader.write(file, 0, "later".into()).await.unwrap();
                cluster.world.heal();
            });
            let path = String::from_utf8(hits.unwrap().remove(0).path).unwrap();
            assert!(["cast", "second/shelf/cast"].contains(&&*path), "{path}");
        });
    }
}

#[test]
fn commits_that_overtake_an_answer_cost_the_search_nothing() {
    play(0..3, followers::always(), async |cluster, [reader, mover]| {
        let old = mover.create(Ino::ROOT, "old", FileType::Directory).await.unwrap();
        let standby = followers::go_to_standby(cluster, &reader).await;
        let new = reader.create(old, "new", FileType::Directory).await.unwrap();
        let file = reader.create(new, "cast", FileType::Regular).await.unwrap();
        reader.tag(file, "a", "x").await.unwrap();

        cluster.world.cut(standby, reader.process.machine, LONG);
        let answers = cluster.world.count(Mark::SearchAnsweredByStandby);
        let (hits, ()) = futures::join!(reader.search(tag("a=x")), async {
            cluster.world.sleep(SECOND).await;
            rename(&mover, "cast", new, old).await;
            rename(&mover, "new", old, Ino::ROOT).await;
            reader.create(new, "later", FileType::Directory).await.unwrap();
            cluster.world.heal();
        });
        assert_eq!(Vec::from_iter(hits.unwrap().into_iter().map(|hit| hit.path)), [b"old/new/cast"]);
        assert_eq!(cluster.world.count(Mark::SearchAnsweredByStandby), answers + 1);
    });
}
