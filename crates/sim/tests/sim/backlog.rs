//! P5: what happens when the server's own work stands still.

use std::pin::pin;

use shoal_env::Mark;
use shoal_node::Query;
use shoal_server::Work;

use super::*;

const SOFT_LIMIT: u64 = 10;

fn limited() -> Shape {
    let mut shape = small();
    (shape.settings.backlog_runs, shape.settings.backlog_chunks) = (SOFT_LIMIT, SOFT_LIMIT);
    shape
}

/// Commits one file after another with `work` held, until the writer is stopped. Then runs
/// `meanwhile`, and lets the work go.
async fn stall(cluster: &Cluster, work: Work, writer: &Client, meanwhile: impl AsyncFnOnce(usize)) {
    cluster.hold(work, true);
    let (mut times, clock) = (Vec::new(), cluster.outside.env());
    loop {
        let (started, name) = (cluster.world.elapsed(), format!("f{}", times.len()));
        let mut making = pin!(tagged_file(writer, &name));
        if clock.timeout(60 * SECOND, &mut making).await.is_ok() {
            times.push(cluster.world.elapsed() - started);
            writer.sync().await.unwrap();
            assert!(times.len() as u64 <= 3 * SOFT_LIMIT, "the writer is past the hard limit");
            assert_eq!(writer.process.count(Mark::WriterPaced) > 0, times[1..].iter().any(|t| !t.is_zero()));
            continue;
        }
        let (free, slowed) = times[1..].split_at(SOFT_LIMIT as usize);
        assert!(free.iter().all(Duration::is_zero) && slowed[slowed.len() - 1] > slowed[slowed.len() / 2]);
        assert!(writer.process.count(Mark::WriterPaced) > 0 && writer.process.count(Mark::HardLimit) > 0);

        meanwhile(times.len()).await;
        cluster.hold(work, false);
        cluster.promptly("the stopped writer", making).await;
        writer.sync().await.unwrap();
        assert_eq!(drained(cluster).await.backlog.pressure, 0.0);
        return;
    }
}

#[test]
fn stalled_merging_slows_and_then_stops_writers_while_answers_stay_right() {
    play(0..3, limited(), async |cluster, [writer, reader]| {
        let read = async |files| {
            reader.read_everything().await.unwrap();
            assert_eq!(reader.search(tag("a=x")).await.unwrap().len(), files);
            assert_eq!(cluster.world.count(Mark::MergeRound), 0);
        };
        stall(cluster, Work::Merging, &writer, read).await;
    });
}

#[test]
fn stalled_compaction_stops_writers_and_refuses_searches() {
    play(0..3, limited(), async |cluster, [writer, reader]| {
        let query = Query::tags([tag("a=x")]);
        let mut search = reader.begin_search(query);
        stall(cluster, Work::Compacting, &writer, async |_| {
            assert_eq!(search.step().await, Err(Error::Retry))
        })
        .await;
        assert_eq!(cluster.world.count(Mark::SearchRefused), 1);
        assert_eq!(search.finish().await.unwrap().len() as u64, 3 * SOFT_LIMIT + 1);
    });
}

/// Neither the state nor a merge of all of it fits what the smallest volume starts with.
#[test]
fn a_backlog_that_outgrows_the_checkpoint_survives_a_failover_and_drains() {
    let shape = Shape { disk_bytes: 1 << 30, ..small() };
    play(0..1, shape, async |cluster, [writer]| {
        let areas = async || state(cluster).await.accounts.checkpoint_areas.map(|area| area.bytes());
        let before = areas().await;
        [Work::Merging, Work::Compacting].into_iter().for_each(|work| cluster.hold(work, true));
        for i in 0..2500 {
            tagged_file(&writer, &format!("{:x>200}", i * 7919 % 2500)).await;
            writer.sync().await.unwrap();
        }
        assert!(areas().await.into_iter().zip(before).all(|(now, before)| now > before));

        cluster.leader().await.strike(Blow::PowerLoss);
        cluster.check().await;
        [Work::Merging, Work::Compacting].into_iter().for_each(|work| cluster.hold(work, false));
        drained(cluster).await;
    });
}

/// Every run touches the one directory, and so one job of the checker needs them all.
#[test]
fn the_checker_reads_a_backlog_of_runs_side_by_side() {
    const RUNS: u64 = 600;
    let shape = Shape { settings: Settings::default(), disk_bytes: 1 << 30, ..small() };
    play(0..1, shape, async |cluster, [writer]| {
        cluster.hold(Work::Merging, true);
        for i in 0..RUNS {
            tagged_file(&writer, &format!("f{i}")).await;
            writer.sync().await.unwrap();
        }
        cluster.world.sleep(30 * SECOND).await;
        let (env, progress) = (cluster.outside.env(), shoal_check::Progress::default());
        let report =
            shoal_check::check_with(&env, &cluster.devices(&env), &Default::default(), &progress).await;
        assert_eq!(report.map(|report| (report.is_clean(), report.files)), Ok((true, RUNS)));
        let round_trips = progress.cost().round_trips;
        assert!(round_trips < RUNS / 4, "{round_trips} round trips in a row");
        cluster.hold(Work::Merging, false);
    });
}

/// Makes so many commits, each of which has long names in fifty directories, and so adds some 28 KB to the state.
pub async fn scatter(node: &Client, commits: u64) {
    let mut dirs = Vec::new();
    for dir in 0..100 {
        dirs.push(node.create(Ino::ROOT, &format!("d{dir}"), FileType::Directory).await.unwrap());
    }
    for commit in 0..commits {
        for dir in dirs.iter().step_by(2) {
            let name = String::from_iter((0..15).map(|part| hashed((commit << 32) + (dir.0 << 4) + part)));
            node.create(*dir, &name, FileType::Regular).await.unwrap();
        }
        node.sync().await.unwrap();
    }
}

#[test]
fn the_size_of_the_state_stops_writers() {
    let settings = Settings { backlog_state_bytes: 100 << 10, ..Settings::default() };
    play(0..1, Shape { settings, disk_bytes: 1 << 30, ..small() }, async |cluster, [writer]| {
        cluster.hold(Work::Merging, true);
        let mut writing = pin!(scatter(&writer, 40));
        assert!(cluster.outside.env().timeout(60 * SECOND, &mut writing).await.is_err());
        assert!(shoal_format::codec::size(&state(cluster).await) < 400 << 10);
        cluster.hold(Work::Merging, false);
        cluster.promptly("the stopped writer", writing).await;
    });
}
