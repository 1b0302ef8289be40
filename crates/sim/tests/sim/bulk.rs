//! Tags that are changed thousands at a time, with locks and reads for whole clusters of files.

use futures::future::{join, join_all};
use shoal_env::Mark;
use shoal_node::{Existing, Retag, Tagger};
use shoal_sim::model::{Answer, Op};

use super::*;

/// Files in three directories, whose makers take turns. Gives their paths too.
async fn archive(makers: &[Client], files: u64) -> Vec<(String, Ino)> {
    let mut all = Vec::new();
    for name in ["a", "b", "c"] {
        let dir = makers[0].create(Ino::ROOT, name, FileType::Directory).await.unwrap();
        for nth in 0..files / 3 {
            let maker = &makers[nth as usize / 10 % makers.len()];
            let ino = maker.create(dir, &hashed(nth), FileType::Regular).await.unwrap();
            all.push((format!("{name}/{}", hashed(nth)), ino));
        }
    }
    all
}

/// The model hears of these when all are done, so nobody else may use `key` meanwhile.
async fn retag(node: &Client, files: &[&(String, Ino)], key: &str, value: &str) {
    let retag = Retag { set: vec![tag(&format!("{key}={value}"))], remove: Vec::new() };
    let paths = Vec::from_iter(files.iter().map(|(path, _)| path.as_bytes()));
    let outcomes = node.node.retag_paths(Ino::ROOT, &paths, &retag, &Tagger::ROOT).await.unwrap();
    assert_eq!(Vec::from_iter(outcomes.into_iter().map(|it| it.map(drop))), vec![Ok(()); files.len()]);
    for (_, ino) in files {
        let (name, existing) = (format!("user.tag.{key}"), Existing::Either);
        let op = Op::SetXattr { ino: *ino, name, value: value.into(), existing };
        node.judge.rule(|model| model.call_past_kernel(node.id, &op, Ok(&Answer::Done)));
    }
}

#[test]
fn nodes_that_retag_the_same_files_through_a_failover_undo_no_change() {
    play(0..6, small(), async |cluster, nodes: [Client; 3]| {
        let files = archive(&nodes, 120).await;
        // Two callers on each node, so that one's commits overtake the other's reads.
        let work = async |me: usize| {
            let node = &nodes[me / 2];
            for round in 0..12 {
                let some = Vec::from_iter(files.iter().skip(round % 4).step_by(1 + (me + round) % 3));
                retag(node, &some, &format!("k{me}"), &round.to_string()).await;
                match (me, round % 3) {
                    (0, 0) if round == 6 => cluster.leader().await.strike(Blow::Kill),
                    (_, 1) => node.sync().await.unwrap(),
                    _ => cluster.world.sleep(SECOND / 50 * (me / 2 * round % 5) as u32).await,
                }
            }
            node.sync().await.unwrap();
        };
        let write = async {
            for (path, ino) in files.iter().step_by(7) {
                nodes[2].write(*ino, 0, path.as_str().into()).await.unwrap();
            }
            nodes[2].sync().await.unwrap();
        };
        join(join_all((0..6).map(work)), write).await;
    });
}

#[test]
fn cold_files_take_a_few_requests_and_the_leader_reads_none() {
    play(0..2, small(), async |cluster, [maker, node]: [Client; 2]| {
        let files = archive(std::slice::from_ref(&maker), 600).await;
        maker.leave().await.unwrap();
        let leader = cluster.leader().await;
        let counts = || [Mark::LockRequest, Mark::Look].map(|mark| leader.count(mark));
        let before = counts();
        retag(&node, &Vec::from_iter(&files), "k", "v").await;
        assert!(counts()[0] - before[0] < 12 && counts()[1] == before[1], "{before:?} {:?}", counts());
        node.sync().await.unwrap();
    });
}
