//! The main job: tagged ingest under search. `journal/01-the-main-job.md` says why it is as it is.
//!
//! Each node has a [`worker`] process, whose [`writer`]s write the [`workload`] and post their
//! progress on the [`board`], and whose [`prober`] searches and reads. This process only directs:
//! it has the [`judge`] put every answer to the [`oracle`], keeps the [`tally`] and makes the [`report`].

mod archive;
pub(crate) mod args;
mod blows;
mod board;
mod gauge;
mod hold;
mod judge;
mod oracle;
pub(crate) mod pen;
mod prober;
mod report;
mod tally;
pub(crate) mod worker;
pub(crate) mod workload;
mod writer;

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use shoal_cluster::{Bar, Cluster};

use crate::clock::Clock;
use crate::crew::Crew;
use crate::interrupt;
use crate::monitor::{Monitor, Watched};
use crate::site::Site;
use archive::{Archive, Finished, Totals};
pub use args::Args;
use blows::Blow;
use board::{Board, Stage};
use gauge::Gauge;
use hold::Hold;
use judge::Judge;
use oracle::History;
use report::Report;
use tally::Tally;
use worker::{Event, Orders};
use workload::Job;

/// The run fails if no worker has anything to say for this long.
const PATIENCE: Duration = Duration::from_secs(180);
/// Time for every worker to hear when the run starts, and to start its threads.
const NOTICE: Duration = Duration::from_millis(300);

/// Fails, after printing the result, on a wrong answer, an unclean check or a crash.
pub fn run(args: &Args) -> Result<()> {
    interrupt::catch()?;
    let report = measure(args)?;
    println!("{}", if args.json { serde_json::to_string(&report)? } else { report.to_string() });
    report.verdict()
}

pub(crate) fn measure(args: &Args) -> Result<Report> {
    let job = args.job()?;
    let site = Site::open(&args.site)?;
    let archive = match args.site.dir.as_deref().zip(site.cluster()) {
        Some((dir, cluster)) => Some(Archive::open(dir, &cluster.status()?)?),
        None => None,
    };
    let earlier = archive.as_ref().filter(|_| !args.no_earlier_runs).map_or(Ok(Vec::new()), Archive::load)?;
    let board = Arc::new(Board::create(job.writers())?);
    let mut crew = prepare(args, &job, &site, &board, &earlier)?;
    let earlier_runs = earlier.len();
    let judge = Judge::start(board.clone(), History::new(job.clone()), earlier);

    let config = site.cluster().map(Cluster::config_path).or(args.site.config.clone());
    let gauge =
        config.filter(|_| args.backlog.gauge).map(|config| Gauge::start(&config, job.clone(), board.clone()));
    let gauge = gauge.transpose()?;

    if let Some(start) = args.start {
        let wait = (UNIX_EPOCH + Duration::from_secs(start) - NOTICE).duration_since(SystemTime::now());
        std::thread::sleep(wait.ok().context("this machine wasn't ready by --start")?);
    }
    args.tell(&format!("Writing to {}.\n{}", job.top_directory(), tally::HEADING));
    let blow = Blow::aim(args, &job, &board, &site, &crew)?;
    let (mut tally, watched) = timed_run(args, &site, &mut crew, &judge, gauge, blow)?;
    crew.tell_all(&!args.no_audit)?;
    let auditing = Bar::of("Reading a sample back through other nodes", site.routes.len());
    await_step(&crew, site.routes.len(), |heard, done| {
        auditing.reach(done);
        if let Some((worker, event)) = heard {
            tally.count(&event);
            judge.submit(worker, event);
        }
        Ok(())
    })?;
    drop((crew, auditing));
    let crashes = site.close()?;

    let (oracle, verdicts) = Bar::during("Judging the last answers", || judge.finish());
    let mut report = Report::new(args, &job, tally, verdicts, watched, earlier_runs);
    report.crashes = crashes;
    if let Some((dir, archive)) = args.site.dir.clone().zip(archive) {
        let check = interrupt::unless_interrupted(move || shoal_cluster::check(&dir))?;
        let (found, end) = (Totals::of(&check), board.view(Stage::Synced));
        let added = archive.added(&oracle, &end, &board.view(Stage::Begun), found);
        report.add_check(check, archive.miscount(found, added));
        if report.verdict().is_ok() && !args.blows.strike_a_node() {
            archive.save(&Finished { history: oracle.history, end }, found)?;
        }
    }
    Ok(report)
}

/// Starts a worker for each node, and waits until all are ready.
fn prepare(args: &Args, job: &Job, site: &Site, board: &Board, earlier: &[Finished]) -> Result<Crew<Event>> {
    let searchable = site.watch().is_some() && !job.shape.no_tags;
    let preparing = Bar::of("Preparing the writers", site.routes.len());
    let mut crew = Crew::start("ingest-worker", site.routes.len())?;
    for (worker, (node, route)) in job.local_nodes.clone().zip(&site.routes).enumerate() {
        let orders = Orders {
            job: job.clone(),
            node,
            route: route.clone(),
            board: board.path(),
            window: Duration::from_secs(args.secs),
            rate: args.rate,
            searchable,
            searches: searchable && !args.no_searches,
            scan: searchable && !args.no_scan,
            reads: !args.no_reads,
            earlier: earlier.iter().map(|run| (run.history.job.clone(), run.end.clone())).collect(),
        };
        crew.tell(worker, &orders)?;
        if worker == 0 {
            // It makes the directories that the others open.
            await_step(&crew, 1, |_, _| Ok(()))?;
        }
    }
    await_step(&crew, site.routes.len() - 1, |_, done| {
        preparing.reach(1 + done);
        Ok(())
    })?;
    Ok(crew)
}

/// Returns when all that was written is synced, and every search has its answer.
fn timed_run(
    args: &Args,
    site: &Site,
    crew: &mut Crew<Event>,
    judge: &Judge,
    gauge: Option<Gauge>,
    blow: Option<Blow>,
) -> Result<(Tally, Watched)> {
    let (mut tally, mut monitor) =
        (Tally::new(args.secs), Monitor::start(site, crew.pids(), args.is_first_machine()));
    let mut hold = Hold::new(&args.backlog);
    tally.late_files_by_node = vec![0; site.routes.len()];
    let clock = Clock::starting_in(NOTICE);
    crew.tell_all(&clock)?;
    // The fault has a thread of its own, since this one falls behind on a crowded machine.
    tally.struck_at = std::thread::scope(|scope| {
        let (running, over) = mpsc::channel();
        let dealing = blow.map(|blow| scope.spawn(move || blow.deal(clock, over)));
        let writing = Bar::of("Writing", args.secs as usize);
        await_step(crew, site.routes.len(), |heard, _| {
            if let Some((worker, event)) = heard {
                tally.count(&event);
                tally.credit(worker, &event);
                judge.submit(worker, event);
            }
            while tally.seconds_closed() < clock.now().as_secs().min(args.secs) {
                let (sample, timings) =
                    (monitor.sample(), gauge.iter().flat_map(|gauge| gauge.timings.try_iter()));
                tally.note_backlog(hold.is_on(), timings.flatten());
                hold.steer(tally.seconds_closed() + 1, sample.backlog.as_ref(), site)?;
                writing.above(|| args.tell(&tally.close_second(sample, judge.wrong_answers())));
                writing.advance(1);
            }
            Ok(())
        })?;
        drop(running);
        dealing.map(|dealing| dealing.join().expect("the fault's thread panicked")).transpose()
    })?;
    gauge.map(Gauge::finish).transpose()?;
    Ok((tally, monitor.finish(site)))
}

/// Waits until so many workers have finished a step. `hear` gets all else that they say, and
/// `None` whenever they are quiet for a moment, with how many have finished.
fn await_step(
    crew: &Crew<Event>,
    workers: usize,
    mut hear: impl FnMut(Option<(usize, Event)>, usize) -> Result<()>,
) -> Result<()> {
    let (mut done, mut last_word) = (0, Instant::now());
    while done + usize::from(crew.dismissed().is_some()) < workers {
        let Some((worker, event)) = crew.listen()? else {
            ensure!(
                last_word.elapsed() < PATIENCE,
                "{} nodes have been stuck for {PATIENCE:?}",
                workers - done
            );
            hear(None, done)?;
            continue;
        };
        last_word = Instant::now();
        if crew.dismissed() == Some(worker)
            && matches!(event, None | Some(Event::Failed(_) | Event::StepDone))
        {
            continue;
        }
        match event.with_context(|| format!("the worker of node {worker} died"))? {
            Event::StepDone => done += 1,
            Event::Failed(why) => bail!("on node {worker}: {why}"),
            event => hear(Some((worker, event)), done)?,
        }
    }
    Ok(())
}
