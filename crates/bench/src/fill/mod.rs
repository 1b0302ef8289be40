//! Fills a volume with the main job's names and tags, in empty files, to find what grows with its size.
//!
//! Everything goes through commits, merges and compactions, as in [`crate::ingest`], but no file is changed
//! afterwards. Nothing is kept outside the volume: each [`worker`] finds how far it had got. This process
//! reports the progress, and keeps a [`probe`] searching.

mod probe;
pub(crate) mod survey;
pub(crate) mod worker;

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use clap::value_parser;
use parking_lot::Mutex;
use serde::Serialize;
use shoal_cluster::Bar;
use shoal_format::status::Backlog;

use crate::client::{Client, Library, Route};
use crate::crew::Crew;
use crate::ingest::args::{Payload, Shape};
use crate::ingest::workload::{Job, Workload};
use crate::interrupt;
use crate::monitor::Monitor;
use crate::site::{Site, SiteArgs};
use worker::{Event, Orders, share};

const MACHINES: &str = "One fill from several machines, each with its own --config";
/// Between the probe's searches.
const PAUSE: Duration = Duration::from_millis(50);

#[derive(Debug, clap::Parser)]
pub struct Args {
    /// How many files the fill is to have in the end, from all machines and runs together
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..=1 << 40))]
    files: u64,
    /// Stop after this long, even if there are fewer
    #[arg(long, value_name = "S")]
    secs: Option<u64>,
    /// A name for the fill, which is part of its paths and tags
    #[arg(long, value_name = "NAME", default_value = "fill")]
    run: String,
    /// Seconds between lines of progress
    #[arg(long, value_name = "S", default_value_t = 5, value_parser = value_parser!(u64).range(1..))]
    every: u64,
    /// Print each of them as JSON
    #[arg(long)]
    json: bool,

    /// How many nodes there are on all machines together. It can't change when the fill is resumed
    #[arg(long, help_heading = MACHINES, value_name = "N")]
    total_nodes: Option<u32>,
    /// The number of this machine's first node
    #[arg(long, help_heading = MACHINES, value_name = "K", requires = "total_nodes", default_value_t = 0)]
    first_node: u32,

    #[command(flatten)]
    site: SiteArgs,
}

pub(crate) const SEED: u64 = 1;

pub(crate) fn shape() -> Shape {
    Shape { payload: Payload::Bytes(0), change_percent: 0, ..Shape::default() }
}

/// The file beside a fill that says how many nodes write it.
pub(crate) fn plan_path(run: &str) -> String {
    format!("run-{run}.nodes")
}

/// Fails on a wrong answer.
pub fn run(mut args: Args) -> Result<()> {
    interrupt::catch()?;
    ensure!(args.site.default_to_library(), "a fill is made by library nodes; give --dir or --config");
    let job =
        Job::new(args.run.clone(), SEED, args.first_node, args.site.node_count(), args.total_nodes, shape())?;
    let site = Site::open(&args.site)?;
    let Route::Library(config) = &site.routes[0] else { unreachable!("that was checked") };

    let mut fill = Bar::during("Finding how far it had got", || Fill::prepare(&args, &job, config))?;
    let (searches, probing) = start_probe(config, job.clone(), fill.saved.clone())?;
    let mut monitor = Monitor::start(&site, fill.crew.pids(), args.first_node == 0);
    let goal: u64 = job.local_writers().into_iter().map(|writer| share(&job, args.files, writer)).sum();
    let (mut since, mut had) = (Instant::now(), fill.files());
    let filling = Bar::of_files("Filling", Some(goal as usize));
    filling.resume_at(had as usize);
    fill.crew.tell_all(&())?;
    while fill.working > 0 {
        fill.listen()?;
        filling.reach(fill.files() as usize);
        if since.elapsed().as_secs() >= args.every || fill.working == 0 {
            let files_per_s = ((fill.files() - had) as f64 / since.elapsed().as_secs_f64()) as u64;
            (since, had) = (Instant::now(), fill.files());
            let line = Line::new(had, goal, files_per_s, &mut monitor, &searches)?;
            let line = if args.json { serde_json::to_string(&line)? } else { line.to_string() };
            filling.above(|| println!("{line}"));
        }
    }
    drop((searches, filling));
    interrupt::unless_interrupted(move || probing.join().expect("the probe panicked"))?;
    drop(fill);
    site.close().map(drop)
}

struct Fill {
    crew: Crew<Event>,
    working: usize,
    /// Durable files, by writer. None are known of other machines'.
    saved: Arc<Mutex<Vec<u64>>>,
}

impl Fill {
    /// Starts a worker for each node, and waits until all have found their places.
    fn prepare(args: &Args, job: &Job, config: &Path) -> Result<Self> {
        let (working, window) = (job.local_nodes.len(), Duration::from_secs(args.secs.unwrap_or(u64::MAX)));
        let saved = Arc::new(Mutex::new(vec![0; job.writers() as usize]));
        let mut fill = Self { crew: Crew::start("fill-worker", working)?, working, saved };
        let mut unready = 0;
        for (worker, node) in job.local_nodes.clone().enumerate() {
            let orders =
                Orders { job: job.clone(), node, config: PathBuf::from(config), files: args.files, window };
            fill.crew.tell(worker, &orders)?;
            unready += 1;
            // The first makes the directories that the others open.
            while unready > 0 && (worker == 0 || worker + 1 == working) {
                unready -= usize::from(fill.listen()?);
            }
        }
        Ok(fill)
    }

    /// Whether a worker had anything to say.
    fn listen(&mut self) -> Result<bool> {
        let Some((worker, event)) = self.crew.listen()? else { return Ok(false) };
        match event.with_context(|| format!("worker {worker} died"))? {
            Event::Saved(writers) => {
                writers.into_iter().for_each(|(writer, files)| self.saved.lock()[writer as usize] = files)
            }
            Event::Done => self.working -= 1,
            Event::Failed(why) => bail!("in worker {worker}: {why}"),
        }
        Ok(true)
    }

    fn files(&self) -> u64 {
        self.saved.lock().iter().sum()
    }
}

type Searches = Receiver<Result<Option<Duration>>>;

/// It leaves the cluster when nobody listens any longer.
fn start_probe(
    config: &Path,
    job: Job,
    saved: Arc<Mutex<Vec<u64>>>,
) -> Result<(Searches, thread::JoinHandle<Result<()>>)> {
    let (client, (sender, searches)) = (Library::join(config, "fill-probe")?, mpsc::channel());
    let probing = thread::spawn(move || {
        let (workload, saved) = (Workload::new(job), || saved.lock().clone());
        loop {
            // A wrong answer that comes too late to be heard must still fail the fill.
            if let Err(unheard) = sender.send(probe::search(&client, &workload, &saved())) {
                return unheard.0.and_then(|_| Ok(client.leave()?));
            }
            thread::sleep(PAUSE);
        }
    });
    Ok((searches, probing))
}

/// How things stand, and what has happened since the last one.
#[derive(Serialize)]
struct Line {
    /// Seconds since 1970.
    time: u64,
    /// These three are this machine's.
    files: u64,
    goal: u64,
    files_per_s: u64,
    /// In order.
    searches_ms: Vec<f32>,
    /// Of the largest process of each role on this machine.
    rss_mib: BTreeMap<String, f64>,
    /// Only the first machine asks the leader.
    volume: Option<Volume>,
}

#[derive(Serialize)]
struct Volume {
    inodes: u64,
    tags: u64,
    /// With the journal, and what nodes have been granted.
    used_bytes: u64,
    index_bytes: u64,
    /// From the chunks up.
    files_by_tier: Vec<u64>,
    backlog: Backlog,
}

impl Line {
    fn new(
        files: u64,
        goal: u64,
        files_per_s: u64,
        monitor: &mut Monitor,
        searches: &Searches,
    ) -> Result<Self> {
        let mut times: Vec<_> = searches.try_iter().filter_map(Result::transpose).collect::<Result<_>>()?;
        times.sort();
        let volume = monitor.catch_up().map(|status| Volume {
            inodes: status.inodes,
            tags: status.tags,
            used_bytes: status.total_bytes - status.free_bytes,
            index_bytes: status.tiers.iter().map(|tier| tier.bytes).sum(),
            files_by_tier: status.tiers.iter().map(|tier| tier.files).collect(),
            backlog: status.backlog,
        });
        Ok(Self {
            time: SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs(),
            files,
            goal,
            files_per_s,
            searches_ms: times.iter().map(|time| (time.as_micros() / 100) as f32 / 10.0).collect(),
            rss_mib: monitor.sample().rss_mib,
            volume,
        })
    }
}

impl fmt::Display for Line {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Line { files, goal, files_per_s, searches_ms, .. } = self;
        write!(f, "{files} of {goal} files, {files_per_s} a second")?;
        if let Some(secs @ 1..) = goal.saturating_sub(*files).checked_div(*files_per_s) {
            write!(f, ", {} to go", humantime::format_duration(Duration::from_secs(secs)))?;
        }
        if let Some(Volume { tags, used_bytes, files_by_tier, backlog, .. }) = &self.volume {
            let (used, sorted) = (ByteSize(*used_bytes), files_by_tier.iter().skip(1).sum::<u64>());
            write!(
                f,
                "; {tags} tags, {used} used, {sorted} sorted files, merge lag {:.1} s",
                backlog.merge_lag_s
            )?;
        }
        match searches_ms.last() {
            Some(worst) => {
                write!(f, "; searches {} ms, at worst {worst}", searches_ms[searches_ms.len() / 2])
            }
            None => Ok(()),
        }
    }
}
