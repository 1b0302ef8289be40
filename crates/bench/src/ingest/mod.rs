//! The main job: tagged ingest under search. `journal/decisions/001-the-main-job.md` says why it is as it is.
//!
//! Each node has a [`worker`] process, whose [`writer`]s write the [`workload`] and post their
//! progress on the [`board`], and whose [`prober`] searches and reads. This process only directs:
//! it has the [`judge`] put every answer to the [`oracle`], keeps the [`tally`] and makes the [`report`].
//! On several [`machines`] the first does that for all. The files of [`earlier`] runs are searched too, and may be changed.

mod archive;
pub(crate) mod args;
mod blows;
mod board;
mod costs;
mod earlier;
mod gauge;
mod hold;
mod judge;
mod machines;
mod news;
mod oracle;
pub(crate) mod pen;
mod prober;
mod report;
mod search_cost;
mod tally;
mod timetable;
pub(crate) mod worker;
pub(crate) mod workload;
mod writer;

use std::collections::BTreeSet;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use shoal_cluster::{Bar, Cluster};

use crate::crew::Crew;
use crate::interrupt;
use crate::monitor::{Monitor, Watched};
use crate::site::Site;
use archive::{Archive, Totals};
pub use args::Args;
use blows::Blow;
use board::{Board, Stage};
use earlier::{Earlier, Past, Records};
use gauge::Gauge;
use hold::Hold;
use judge::{Judge, Oracles};
use machines::first::{self, Team};
use oracle::{History, Oracle};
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
    if let Some(address) = args.meet.as_ref().filter(|_| !args.is_first_machine()) {
        return machines::other::take_part(args, address);
    }
    let report = measure(args)?;
    println!("{}", if args.json { serde_json::to_string(&report)? } else { report.to_string() });
    report.verdict()
}

pub(crate) fn measure(args: &Args) -> Result<Report> {
    let job = args.job()?;
    let listener = args.meet.as_deref().map(first::listen).transpose()?;
    let site = Site::open(&args.site)?;
    let mut archive = match args.site.dir.as_deref().zip(site.cluster()) {
        Some((dir, cluster)) => Some(Archive::open(dir, &cluster.status()?)?),
        None => None,
    };
    let records = archive.as_ref().map(|archive| &*archive.dir).or(args.records.as_deref());
    let records = records.map(Records::open).transpose()?;
    ensure!(records.is_some() || !args.change_earlier, "--change-earlier needs --dir or --records");
    // Before any lane is taken, so that a mistake on one machine costs none.
    let mut others = listener.map_or(Ok(Vec::new()), |listener| {
        Bar::during("Waiting for the other machines", || first::gather(&listener, args, &job))
    })?;
    let Past { histories, runs, files_made } = match records.as_ref().filter(|_| !args.no_earlier_runs) {
        Some(records) => Bar::during("Finding earlier runs", || records.recall(args, &site.routes[0]))?,
        None => Past::default(),
    };
    archive.iter_mut().for_each(|archive| archive.allow_for(files_made));

    first::welcome(&mut others, &job, &runs)?;
    let board = Arc::new(Board::create(job.writers())?);
    let crew = Crew::start_via(args.site.via(), "ingest-worker", site.routes.len())?;
    let mut team = Team::new(crew, others, job.clone(), board.clone());
    prepare(&mut team, &job, |worker| orders(args, &job, &site, &board, &runs, worker))?;
    let judge = Judge::start(board.clone(), History::new(job.clone()), histories);

    let config = site.cluster().map(Cluster::config_path).or(args.site.config.clone());
    let gauge =
        config.filter(|_| args.backlog.gauge).map(|config| Gauge::start(&config, job.clone(), board.clone()));
    let gauge = gauge.transpose()?;

    args.tell(&format!("Writing to {}.\n{}", job.top_directory(), tally::HEADING));
    let blow = Blow::aim(args, &job, &board, &site, &team.crew)?;
    let (mut tally, watched) = timed_run(args, &job, &site, &mut team, &judge, gauge, blow)?;
    team.audit(!args.no_audit)?;
    let auditing = Bar::of("Reading a sample back through other nodes", job.nodes as usize);
    await_step(&mut team, job.nodes as usize, |heard, done| {
        auditing.reach(done);
        if let Some((worker, event)) = heard {
            tally.count(&event);
            judge.submit(worker, event);
        }
        Ok(())
    })?;
    drop(auditing);
    let contact = team.disband()?;
    let crashes = site.close()?;

    let (Oracles { current, earlier }, verdicts) = Bar::during("Judging the last answers", || judge.finish());
    let mut report = Report::new(args, &job, tally, verdicts, watched, contact, runs.len());
    report.crashes = crashes;
    report.earlier_files_changed = earlier.iter().map(Oracle::changes).sum();
    let (end, mut left) = (board.view(Stage::Synced), None);
    if let Some((dir, archive)) = args.site.dir.clone().zip(archive) {
        let check = interrupt::unless_interrupted(move || shoal_cluster::check(&dir))?;
        let found = Totals::of(&check);
        let added = archive.added(&current, &earlier, &end, &board.view(Stage::Begun), found);
        report.add_check(check, archive.miscount(found, added));
        left = Some((archive, found));
    }
    if let Some(records) = records.filter(|_| {
        report.verdict().is_ok() && !args.blows.strike_a_node() && report.machines_lost.is_empty()
    }) {
        for oracle in earlier.into_iter().filter(|_| args.change_earlier).chain([current]) {
            records.save(&oracle.into_history(&end))?;
        }
        left.map(|(archive, found)| archive.save(found)).transpose()?;
    }
    Ok(report)
}

/// For one of this machine's workers.
fn orders(args: &Args, job: &Job, site: &Site, board: &Board, earlier: &[Earlier], worker: usize) -> Orders {
    let searchable = site.watch().is_some() && !job.shape.no_tags;
    Orders {
        job: job.clone(),
        node: job.local_nodes.start + worker as u32,
        route: site.routes[worker].clone(),
        board: board.path(),
        window: Duration::from_secs(args.secs),
        rate: args.rate,
        names_ahead: args.names_ahead,
        searchable,
        searches: searchable && !args.no_searches,
        searches_per_s: args.searches_per_s,
        scan: searchable && !args.no_scan,
        reads: !args.no_reads,
        earlier: earlier.to_vec(),
    }
}

/// Gives this machine's workers their orders, and waits until those of all machines are ready.
fn prepare(team: &mut Team, job: &Job, orders: impl Fn(usize) -> Orders) -> Result<()> {
    let preparing = Bar::of("Preparing the writers", job.nodes as usize);
    for worker in 0..job.local_nodes.len() {
        team.crew.tell(worker, &orders(worker))?;
        if worker == 0 {
            // It makes the directories that the others open, so none is ready before they are there.
            await_step(team, 1, |_, _| Ok(()))?;
        }
    }
    await_step(team, job.nodes as usize - 1, |_, done| {
        preparing.reach(1 + done);
        Ok(())
    })
}

/// Returns when all that was written is synced, and every search has its answer.
fn timed_run(
    args: &Args,
    job: &Job,
    site: &Site,
    team: &mut Team,
    judge: &Judge,
    gauge: Option<Gauge>,
    blow: Option<Blow>,
) -> Result<(Tally, Watched)> {
    let (mut tally, mut monitor) = (Tally::new(args.secs), Monitor::start(site, team.crew.pids(), true));
    let mut hold = Hold::new(&args.backlog);
    tally.late_files_by_node = vec![0; job.nodes as usize];
    let clock = team.start()?;
    // The fault has a thread of its own, since this one falls behind on a crowded machine.
    tally.struck_at = std::thread::scope(|scope| {
        let (running, over) = mpsc::channel();
        let dealing = blow.map(|blow| scope.spawn(move || blow.deal(clock, over)));
        let writing = Bar::of("Writing", args.secs as usize);
        await_step(team, job.nodes as usize, |heard, _| {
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
                if let Some(period) =
                    args.every().filter(|period| tally.seconds_closed().is_multiple_of(*period))
                {
                    writing.above(|| shoal_cluster::say(tally.close_period(period, judge.wrong_answers())));
                }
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
    team: &mut Team,
    workers: usize,
    mut hear: impl FnMut(Option<(usize, Event)>, usize) -> Result<()>,
) -> Result<()> {
    let (mut finished, mut lost, mut last_word) = (BTreeSet::new(), 0, Instant::now());
    loop {
        let newly_lost = &team.lost[std::mem::replace(&mut lost, team.lost.len())..];
        finished.extend(newly_lost.iter().flat_map(|lost| lost.nodes.clone()).map(|node| node as usize));
        let done = finished.len();
        if done + usize::from(team.crew.dismissed().is_some()) >= workers {
            return Ok(());
        }
        let Some((worker, event)) = team.listen()? else {
            ensure!(
                last_word.elapsed() < PATIENCE,
                "{} nodes have been stuck for {PATIENCE:?}",
                workers - done
            );
            hear(None, done)?;
            continue;
        };
        last_word = Instant::now();
        if team.crew.dismissed() == Some(worker)
            && matches!(event, None | Some(Event::Failed(_) | Event::StepDone))
        {
            continue;
        }
        match event.with_context(|| format!("the worker of node {worker} died"))? {
            Event::StepDone => _ = finished.insert(worker),
            Event::Failed(why) => bail!("on node {worker}: {why}"),
            event => hear(Some((worker, event)), done)?,
        }
    }
}
