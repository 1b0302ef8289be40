//! Faults under load: real processes are killed, paused and cut off while clients use their mounts.
//!
//! Each node has a [`worker`] process, whose [`client`]s make [`calls`] and keep a [`record`] of them.
//! The [`nemesis`] chooses faults, which the [`keeper`] and the [`firewall`] carry out. When they stop,
//! every node must sync. Then everything is killed at once and restarted, all that was ever written is
//! read back, and the [`judge`] checks the whole record. `docs/guarantees.md` says what is checked.

mod args;
mod calls;
mod ceph;
mod client;
mod firewall;
mod item;
mod judge;
mod keeper;
mod nemesis;
mod platform;
mod record;
mod report;
pub(crate) mod worker;

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use shoal_cluster::{Bar, Cluster, Plan};

use crate::clock::Clock;
use crate::crew::Crew;
use crate::interrupt;
use crate::site::{Site, Via};
pub use args::{Args, JudgeArgs};
use calls::Place;
use ceph::Ceph;
use firewall::Firewall;
use keeper::Keeper;
use nemesis::Nemesis;
use record::{NEVER, Time, seconds};
use report::Report;
use worker::{Event, Job};

/// With no fault in force, a node that takes this long to sync is stuck.
const PATIENCE: Duration = Duration::from_secs(120);

/// For `--helpers`. So little work makes dozens of shards, and keeps the standbys busy with them.
const HELPER_SETTINGS: [&str; 3] = ["shard_bytes=8KiB", "page_bytes=1KiB", "merge_delay=100ms"];

/// Fails, after printing the result, if any promise was broken.
pub fn run(args: &Args) -> Result<()> {
    ensure!(args.site.via() != Via::Library, "faults are injected under mounts; give --dir or --mounts");
    interrupt::catch()?;
    match &args.site.dir {
        Some(dir) => run_here(args, dir)?.deliver(args.json),
        None => run_clients(args),
    }
}

pub fn judge(args: &JudgeArgs) -> Result<()> {
    let judging = Bar::spinner("Checking the record");
    let ops = record::load(&args.records, args.first.map_or(NEVER, |first| first.as_micros() as Time))?;
    ensure!(!ops.is_empty(), "the record is empty");
    let report = Report::of_record(&ops, args.skew.as_micros() as Time, NEVER);
    drop(judging);
    report.deliver(args.json)
}

fn run_here(args: &Args, dir: &Path) -> Result<Report> {
    ensure!(
        !args.site.network.is_emulated(),
        "--network can't be used here, since the partitions have their own"
    );
    ensure!(
        !crate::site::is_running(dir),
        "a cluster is running in {}; stop it with `shoal down`",
        dir.display()
    );
    let ceph = args.ceph.as_deref().map(Ceph::open).transpose()?;
    // From a network of our own, no disk that somebody else runs could be reached.
    let stays =
        args.site.cluster.has_outside_disks() || Cluster::open(dir).is_ok_and(|it| it.has_outside_disks());
    let firewall = match Firewall::probe(stays) {
        Ok(()) => Some(Firewall::new(stays)?),
        Err(error) => {
            shoal_cluster::say(format_args!("shoal: there will be no partitions: {error:#}"));
            None
        }
    };
    let plan = Plan { power_loss: true, own_groups: firewall.is_some(), ..Plan::default() };
    let misdeeds = shoal_format::settings::Misdeed::ARE_BUILT.then_some("test_misdeed=any");
    let usual = HELPER_SETTINGS.into_iter().chain(misdeeds).filter(|_| args.helpers);
    let site = Site::open_with(&args.site.with_settings(usual), plan)?;
    let keeper = Keeper::new(Cluster::open(dir)?, ceph);
    firewall.iter().try_for_each(|firewall| firewall.meet(&keeper.cluster.ps()))?;

    let job = job(args, format!("faults{}", rand::random::<u32>()), Clock::starting_in(Duration::ZERO), dir)?;
    let mounts: Vec<_> = (0..job.nodes as usize).map(|node| keeper.cluster.mount(node)).collect();
    Place::lay_out(&mounts[0], &job)?;
    let mut workers = Workers::start(&job, 0, &mounts)?;
    let diary = File::options().create(true).append(true).open(keeper.cluster.log("faults"))?;
    let nemesis = Nemesis::new(&keeper, firewall.as_ref(), job.clock, args, diary);
    let (stop, mut progress) = (AtomicBool::new(false), Progress::default());
    let ended = thread::scope(|scope| {
        scope.spawn(|| keeper.run(&stop));
        let ended = torment(args, &job, &nemesis, &mut workers, &mut progress);
        stop.store(true, Relaxed);
        ended
    });
    drop(workers);
    keeper.restore_ceph();
    interrupt::check()?;
    let crashes = site.close()?;

    let (records, dir) = ([job.record.clone()], dir.to_owned());
    let mut report = interrupt::unless_interrupted(move || {
        let judging = Bar::spinner("Checking the record");
        let report = Report::of_record(&record::load(&records, NEVER)?, 0, progress.end.unwrap_or(NEVER));
        drop(judging);
        let check = shoal_cluster::check(&dir)?;
        Ok(Report { check_clean: Some(check.is_clean()), check: Some(check), ..report })
    })?;
    let deaths = keeper.deaths();
    // The site and the keeper each see the crashes of those that they started, even during a stop.
    report.failures = [deaths.crashes, crashes, keeper.cluster.crashes()].concat();
    report.mounts_fenced = Some(deaths.fenced);
    report.failures.extend(ended.err().map(|error| format!("{error:#}")));
    report.helpers_dismissed = Some(keeper.dismissals());
    report.faults = nemesis.injected();
    report.faults_injected = Some(report.faults.values().sum());
    report.max_recovery_s = Some(seconds(progress.max_recovery));
    Ok(report)
}

#[derive(Default, Clone, Copy)]
struct Progress {
    max_recovery: Time,
    /// Of the clients' work.
    end: Option<Time>,
}

fn torment(
    args: &Args,
    job: &Job,
    nemesis: &Nemesis,
    workers: &mut Workers,
    progress: &mut Progress,
) -> Result<()> {
    workers.await_syncs(0)?;
    let end = job.clock.now() + Duration::from_secs(args.secs);
    let tormenting = Bar::of("Dealing faults", args.secs as usize);
    while progress.end.is_none() {
        tormenting.reach((args.secs - end.saturating_sub(job.clock.now()).as_secs()) as usize);
        thread::scope(|scope| {
            let episode = scope.spawn(|| nemesis.episode());
            while job.is_preloaded && !episode.is_finished() {
                workers.harass(job, nemesis)?;
            }
            episode.join().expect("a panic is a bug")
        })?;
        interrupt::check()?;
        let (healed, is_last) = (job.now(), job.clock.now() >= end);
        // The other episodes strike while the cluster is still recovering.
        if is_last || nemesis.one_in(3) {
            workers.await_syncs(healed)?;
            let (recovery, faults) = (job.now() - healed, nemesis.injected().values().sum::<u64>());
            progress.max_recovery = progress.max_recovery.max(recovery);
            let (time, recovery) = (seconds(healed), seconds(recovery));
            let line =
                format!("{time:6.0} s: {faults} faults so far; every node had synced {recovery:.1} s later");
            tormenting.above(|| say(args, &line));
        }
        progress.end = is_last.then(|| job.now());
    }
    workers.step()?;
    drop(tormenting);
    let _reading = Bar::spinner("Killing everything, and reading it all back");
    nemesis.black_out()?;
    workers.step()
}

/// One machine's part of a run, which may be started again if the machine dies.
fn run_clients(args: &Args) -> Result<()> {
    let (start, mounts) = (args.start.context("give --start")?, &args.site.mounts);
    ensure!(args.site.node_count() as usize == mounts.len(), "each of --mounts is one node");
    let clock = Clock::starting_at(SystemTime::UNIX_EPOCH + Duration::from_secs(start));
    let job = job(args, format!("faults{start}"), clock, Path::new(""))?;
    // A mount that can't say is one that died in the run, long after that was laid out.
    if args.first_node == 0 && mounts[0].join(&job.run).try_exists().is_ok_and(|exists| !exists) {
        Place::lay_out(&mounts[0], &job)?;
    }
    clock.sleep_until(Duration::ZERO);
    let mut workers = Workers::start(&job, args.first_node, mounts)?;
    let working = Bar::of("Working", args.secs as usize);
    while clock.now().as_secs() < args.secs {
        working.reach(clock.now().as_secs() as usize);
        workers.listen()?;
    }
    drop(working);
    Bar::during("Reading it all back", || workers.step().and_then(|()| workers.step()))?;
    say(args, "Done. Give the records of all machines to `shoal bench judge`.");
    Ok(())
}

fn job(args: &Args, run: String, clock: Clock, dir: &Path) -> Result<Job> {
    let nodes = args.total_nodes.unwrap_or(args.site.node_count());
    ensure!(args.first_node.saturating_add(args.site.node_count()) <= nodes, "--total-nodes is too few");
    let record = args.record.clone().unwrap_or_else(|| dir.join("record").join(&run));
    fs::create_dir_all(&record).with_context(|| format!("can't make {}", record.display()))?;
    let rate = args.rate.unwrap_or((200 * u64::from(nodes)).min(1500));
    let is_preloaded = args.site.via() == Via::Preload;
    Ok(Job { run, seed: args.seed, nodes, rate, fill: args.fill, is_preloaded, clock, record })
}

fn say(args: &Args, line: &str) {
    if !args.json {
        // The terminal may be gone, and there is still a cluster to stop.
        drop(writeln!(std::io::stderr(), "{line}"));
    }
}

struct Workers {
    crew: Crew<Event>,
    /// When each one's last successful sync began.
    synced: Vec<Time>,
    /// Whether each has yet to finish a step.
    busy: Vec<bool>,
    /// Each one's node and mount.
    places: Vec<(u32, PathBuf)>,
}

impl Workers {
    fn start(job: &Job, first_node: u32, mounts: &[PathBuf]) -> Result<Self> {
        let via = if job.is_preloaded { Via::Preload } else { Via::Mount };
        let mut crew = Crew::start_via(via, "faults-worker", mounts.len())?;
        let places = Vec::from_iter((first_node..).zip(mounts.iter().cloned()));
        for (worker, (node, mount)) in places.iter().enumerate() {
            crew.tell(worker, &(job, node, mount))?;
        }
        Ok(Self { crew, synced: vec![-1; mounts.len()], busy: vec![false; mounts.len()], places })
    }

    /// Stops one for a while, or kills it and starts another.
    fn harass(&mut self, job: &Job, nemesis: &Nemesis) -> Result<()> {
        if let Some(worker) = nemesis.strike_program(&self.crew.pids())? {
            let (node, mount) = &self.places[worker];
            self.crew.replace(worker)?;
            self.crew.tell(worker, &(job, node, mount))?;
        }
        Ok(())
    }

    fn listen(&mut self) -> Result<()> {
        match self.crew.listen()? {
            None => {}
            Some((worker, Some(Event::Synced(start)))) => {
                self.synced[worker] = self.synced[worker].max(start)
            }
            Some((worker, Some(Event::StepDone))) => self.busy[worker] = false,
            Some((worker, Some(Event::Failed(why)))) => bail!("on node {worker}: {why}"),
            Some((worker, None)) => bail!("the worker of node {worker} died"),
        }
        Ok(())
    }

    fn await_syncs(&mut self, since: Time) -> Result<()> {
        self.await_all("synced", |workers, worker| workers.synced[worker] >= since)
    }

    fn step(&mut self) -> Result<()> {
        self.busy.fill(true);
        self.crew.tell_all(&())?;
        self.await_all("finished", |workers, worker| !workers.busy[worker])
    }

    /// Patience starts anew for a worker with each sync that it makes.
    fn await_all(&mut self, what: &str, has: impl Fn(&Self, usize) -> bool) -> Result<()> {
        let mut last_news = vec![(Time::MIN, Instant::now()); self.synced.len()];
        while let Some(worker) = (0..self.synced.len()).find(|&worker| !has(self, worker)) {
            if last_news[worker].0 != self.synced[worker] {
                last_news[worker] = (self.synced[worker], Instant::now());
            }
            let is_stuck = last_news[worker].1.elapsed() > PATIENCE;
            ensure!(!is_stuck, "node {worker} hasn't {what}, {PATIENCE:?} after the faults stopped");
            self.listen()?;
        }
        Ok(())
    }
}
