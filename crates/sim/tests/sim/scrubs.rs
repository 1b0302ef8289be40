//! The scrub and the checker beside writers, on a volume that reuses its space at once.

use shoal_check::{Limits, Progress, check_snapshot};
use shoal_env::Mark;
use shoal_format::wire::Order;

use super::*;

async fn sample(cluster: &Cluster, node: &Client, count: usize) -> Vec<Ino> {
    let mut files = Vec::new();
    for number in 0..count {
        files.push(tagged_file(node, &format!("f{number}")).await);
        node.write(files[number], 0, (&*format!("{number:8}").repeat(2048)).into()).await.unwrap();
    }
    node.sync().await.unwrap();
    drained(cluster).await;
    files
}

async fn churn(cluster: &Arc<Cluster>, node: &Client, files: &[Ino], is_done: impl Fn() -> bool) {
    for turn in (0..).take_while(|_| !is_done()) {
        let ino = files[turn * 7 % files.len()];
        node.write(ino, 0, (&*format!("{turn:8}").repeat(2048)).into()).await.unwrap();
        node.tag(ino, "b", &turn.to_string()).await.unwrap();
        node.sync().await.unwrap();
        if turn % 150 == 20 {
            restart(cluster, cluster.leader().await.machine);
        }
    }
}

#[test]
fn a_new_leader_goes_on_from_the_cursor_and_keeps_what_was_found() {
    let shape = Shape { settings: Settings { scrub_bytes_per_s: 32 << 10, ..small().settings }, ..small() };
    play(0..3, shape, async |cluster, [node]| {
        sample(cluster, &node, 100).await;
        // A second flip mends them.
        let places = [1, 98].map(|number| {
            let start = format!("{number:8}").repeat(8);
            let mut offsets = (0..64 * MIB).step_by(SECTOR as usize);
            offsets.find(|at| sector(&cluster.medium(0), *at).starts_with(start.as_bytes())).unwrap()
        });
        let flip = |offset| {
            let mut bytes = sector(&cluster.medium(0), offset);
            bytes[100] ^= 1;
            cluster.medium(0).write(offset, &bytes).unwrap();
            cluster.medium(0).flush().unwrap();
        };
        places.into_iter().for_each(flip);

        // No leader lasts for a whole pass.
        cluster.order(Order::Scrub).await.unwrap();
        let mut leaders = 0;
        while cluster.world.count(Mark::ScrubEnded) == 0 {
            cluster.world.sleep(25 * SECOND).await;
            restart(cluster, cluster.leader().await.machine);
            leaders += 1;
            assert!(leaders < 20);
        }
        assert!(leaders > 1);
        cluster.until("both are listed", |status| status.damaged_paths == ["f1", "f98"]).await;
        places.into_iter().for_each(flip);
        cluster.until("both are mended", |status| status.damage.is_empty()).await;
    });
}

#[test]
fn blocks_that_are_reused_under_a_scrub_are_not_taken_for_damage() {
    let settings = Settings { scrub_interval: SECOND / 100, merge_delay: SECOND / 1000, ..small().settings };
    play(0..4, Shape { settings, ..small() }, async |cluster, [node]| {
        let files = sample(cluster, &node, 40).await;
        let passes = cluster.world.count(Mark::ScrubEnded);
        churn(cluster, &node, &files, || cluster.world.count(Mark::ScrubEnded) > passes + 30).await;
        let alarms = [Mark::DamageFound, Mark::DataDamageFound, Mark::IndexFrozen];
        assert_eq!(alarms.map(|mark| cluster.world.count(mark)), [0; 3]);
    });
}

#[test]
fn a_slow_check_beside_a_writer_and_failovers_finds_the_volume_as_it_was() {
    play(0..4, small(), async |cluster, [writer, checker]| {
        let (files, is_done) = (sample(cluster, &writer, 40).await, std::cell::Cell::new(false));
        let node = checker.node.clone();
        let checking = checker.process.run(async move {
            node.env().sleep(SECOND / 5).await;
            let limits = Limits { workers: 2, bytes_per_s: Some(64 << 10), ..Limits::default() };
            let (held, began) = (node.temporary_snapshot().await.unwrap(), node.env().now());
            let (volume, progress) = (node.open_disks(MIB).await.unwrap(), Progress::default());
            let report =
                check_snapshot(node.env(), volume, &held.snapshot, &limits, &progress).await.unwrap();
            assert!(node.env().now() - began > 5 * SECOND);
            report
        });
        let checking = async { checking.await.inspect(|_| is_done.set(true)).unwrap() };
        let (report, ()) = futures::join!(checking, churn(cluster, &writer, &files, || is_done.get()));
        assert_eq!((report.problems, report.files, report.data_bytes), (vec![], 40, 40 << 14));
        assert!(cluster.world.count(Mark::SnapshotBytesHeld) > 0);
    });
}
