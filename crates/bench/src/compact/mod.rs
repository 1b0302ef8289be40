//! `shoal bench compact`: builds a large index, has it compacted into one sorted file, and sees what that costs.
//!
//! Everything is measured from outside: by clients, by the leader's status, and in `/proc`.

mod clients;
mod files;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, ScopedJoinHandle, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use futures::executor::block_on;
use rustix::process::Signal;
use shoal_cluster::{Bar, Config};
use shoal_format::status::{Status, Tier};
use shoal_node::{Existing, Node};

use self::clients::Times;
use self::files::Files;
use crate::client::join;
use crate::site::{ClusterArgs, Site, SiteArgs, signal};
use crate::{interrupt, memory};

const LOOK: Duration = Duration::from_millis(50);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Bring a cluster up here, reopening the volume if there is one
    #[arg(long, value_name = "D")]
    dir: PathBuf,
    /// How many nodes write the files
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..=256))]
    nodes: u32,
    /// What to do. Without `write`, give the flags that the files were written with
    #[arg(long, value_delimiter = ',', default_value = "write,compact,scan,delete,check")]
    stages: Vec<Stage>,
    /// For how long syncs and searches are timed before the compaction, and after it
    #[arg(long, value_name = "S", default_value_t = 15)]
    calm_secs: u64,
    /// The least time that a scan takes
    #[arg(long, value_name = "S", default_value_t = 60)]
    scan_secs: u64,
    /// A scanning node rests this many times as long as it works
    #[arg(long, value_name = "N", default_value_t = 3)]
    slowness: u32,
    #[command(flatten)]
    files: Files,
    #[command(flatten)]
    cluster: ClusterArgs,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Stage {
    /// Write the files, and wait for the tiers to settle
    Write,
    /// Compact everything, under timed syncs and searches, and kill the leader half way
    Compact,
    /// Scan slowly while everything is compacted again and again, and another node writes
    Scan,
    /// Delete nine files in ten, and wait for the index to shrink by itself
    Delete,
    /// Run the offline checker
    Check,
}

struct Run<'a> {
    args: &'a Args,
    site: Site,
    config: Config,
    /// It only asks the leader.
    operator: Node,
}

pub fn run(args: &Args) -> Result<()> {
    interrupt::catch()?;
    let site = Site::open(&SiteArgs::for_library(&args.dir, args.nodes, &args.cluster))?;
    let config = site.cluster().expect("it is our own").access().clone();
    let run = Run { args, site, operator: join(&config, "operator")?, config };
    let wants = |stage| args.stages.contains(&stage);
    if wants(Stage::Write) {
        ensure!(run.status()?.inodes <= 1, "{} has files already; give a new directory", args.dir.display());
        let began = Instant::now();
        Bar::during("Writing", || run.with_writers(|writers| args.files.write(writers)))?;
        let (status, took) = (run.settled()?, began.elapsed());
        println!("written:    {} files in {took:.0?}; {}", args.files.files, describe(&status));
    }
    if wants(Stage::Compact) {
        run.compact()?;
    }
    if wants(Stage::Scan) {
        run.scan()?;
    }
    if wants(Stage::Delete) {
        run.delete()?;
    }
    block_on(run.operator.leave())?;
    run.site.close()?;
    if wants(Stage::Check) {
        let report = shoal_cluster::check(&args.dir)?;
        ensure!(report.is_clean(), "the volume isn't sound: {report:?}");
        println!("checked:    clean");
    }
    Ok(())
}

impl Run<'_> {
    fn status(&self) -> Result<Status> {
        interrupt::check()?;
        Ok(block_on(self.operator.status())?)
    }

    fn until(&self, mut holds: impl FnMut(&Status) -> Result<bool>) -> Result<Status> {
        loop {
            let status = self.status()?;
            if holds(&status)? {
                return Ok(status);
            }
            sleep(LOOK);
        }
    }

    /// Once nothing is left to merge or to compact.
    fn settled(&self) -> Result<Status> {
        let is_idle = |tier: &Tier| tier.files < self.config.settings.compact_fan_in && !tier.compacting;
        let _waiting = Bar::spinner("Waiting for merging and compaction");
        self.until(|now| Ok(now.backlog.runs + now.backlog.chunks == 0 && now.tiers.iter().all(is_idle)))
    }

    fn with_writers<T>(&self, work: impl FnOnce(&[Node]) -> Result<T>) -> Result<T> {
        let writers = (0..self.args.nodes).map(|nth| join(&self.config, &format!("writer-{nth}")));
        let writers = writers.collect::<Result<Vec<_>>>()?;
        let outcome = work(&writers)?;
        writers.iter().try_for_each(|writer| block_on(writer.leave()))?;
        Ok(outcome)
    }

    /// Starts `work` on a node of its own.
    fn start<'s, T: Send + 's>(
        &self,
        scope: &'s thread::Scope<'s, '_>,
        name: &str,
        work: impl FnOnce(&Node) -> Result<T> + Send + 's,
    ) -> Result<ScopedJoinHandle<'s, Result<T>>> {
        let node = join(&self.config, name)?;
        Ok(scope.spawn(move || work(&node).and_then(|outcome| Ok(block_on(node.leave()).map(|()| outcome)?))))
    }

    /// Gives the most memory that it ever had, and waits for a successor.
    fn kill_leader(&self) -> Result<ByteSize> {
        let (term, pid) = (self.status()?.term, self.site.leader()?.pid);
        let peak = peak_memory(pid)?;
        signal(pid, Signal::KILL)?;
        self.until(|now| Ok(now.term > term && !now.recovering)).map(|_| peak)
    }

    fn compact(&self) -> Result<()> {
        // A process that has never merged, so that all its memory can be put down to compaction.
        self.kill_leader()?;
        let (stop, calm) = (AtomicBool::new(false), Duration::from_secs(self.args.calm_secs));
        thread::scope(|scope| {
            let (_stopper, files) = (Stopper(&stop), &self.args.files);
            let syncs = self.start(scope, "syncer", |node| clients::time_syncs(node, &stop))?;
            let searches =
                self.start(scope, "searcher", |node| clients::time_searches(node, files, &stop))?;
            let opened = Instant::now();
            sleep(calm);
            let [first, second] = self.watch_compaction()?;
            sleep(calm);
            stop.store(true, Relaxed);
            for (name, times) in [("sync", finish(syncs)?), ("search", finish(searches)?)] {
                let before = p99(&times, &[opened..first.start]);
                let (during, after) = (
                    p99(&times, &[first.clone(), second.clone()]),
                    p99(&times, &[second.end..Instant::now()]),
                );
                println!("{:11} {before} before, {during} during, {after} after", format!("{name} p99:"));
            }
            Ok(())
        })
    }

    /// Gives the times in which it ran under each of two leaders.
    fn watch_compaction(&self) -> Result<[Range<Instant>; 2]> {
        let pid = self.site.leader()?.pid;
        memory::forget_peak(pid)?;
        let idle = peak_memory(pid)?;
        // This waits for any compaction that is under way.
        block_on(self.operator.compact_index())?;
        let (before, began) = (self.status()?, Instant::now());
        let (mut left, mut saved, mut longest) = (u64::MAX, began, Duration::ZERO);
        let (mut most_bytes, mut most_chunks, mut most_files) = (0, 0, 0);
        let compacting = Bar::percent("Compacting", before.tags);
        let mut watch = |goal| {
            self.until(|now| {
                ensure!(unmoved(now) <= left, "work that was published has been lost");
                if std::mem::replace(&mut left, unmoved(now)) > left {
                    longest = longest.max(std::mem::replace(&mut saved, Instant::now()).elapsed());
                }
                most_bytes = most_bytes.max(index_bytes(now));
                most_chunks = most_chunks.max(now.backlog.chunks);
                most_files = most_files.max(now.tiers[1..].iter().map(|tier| tier.files).sum());
                compacting.reach(before.tags.saturating_sub(left) as usize);
                Ok(left <= goal)
            })?;
            if left == 0 && goal > 0 {
                let advice = "too soon:   it was over before the leader could be killed; give more --files";
                compacting.above(|| println!("{advice}"));
            }
            Ok::<_, anyhow::Error>(longest)
        };
        let (gap, killed) = (watch(before.tags / 2)?, Instant::now());
        let (first_peak, resumed) = (self.kill_leader()?, Instant::now());
        let (gap_with_kill, ended) = (watch(0)?, Instant::now());
        drop(compacting);

        let (took, spare) = (ended - began, ByteSize(most_bytes.saturating_sub(index_bytes(&before))));
        println!("compacted:  in {took:.1?}; {}", describe(&self.status()?));
        println!(
            "memory:     {idle} before; at most {first_peak}, and {} in the next leader",
            peak_memory(self.site.leader()?.pid)?
        );
        println!("slices:     at most {gap:.1?} apart, and {gap_with_kill:.1?} with the leader killed");
        println!(
            "meanwhile:  at most {spare} more space, {most_chunks} chunks and {most_files} sorted files"
        );
        Ok([began..killed, resumed..ended])
    }

    fn scan(&self) -> Result<()> {
        let (stop, least) = (AtomicBool::new(false), Duration::from_secs(self.args.scan_secs));
        let (scans, slowness) =
            (self.with_writers(|nodes| self.args.files.scans(nodes))?, self.args.slowness);
        let retagged = clients::scratch_file(&self.operator)?;
        println!("to scan:    {}", describe(&self.settled()?));
        let scanning = Bar::spinner("Scanning");
        thread::scope(|scope| {
            let (_stopper, scanning) = (Stopper(&stop), &scanning);
            let rewriter = self.start(scope, "rewriter", |node| clients::rewrite(node, &stop))?;
            let start = |(scan, expected)| {
                self.start(scope, "scanner", move |node| {
                    clients::scan(node, scan, expected, slowness, least)
                        .map(|how| scanning.above(|| println!("scanned:    {how}")))
                })
            };
            let scans = scans.into_iter().map(start).collect::<Result<Vec<_>>>()?;
            let mut compactions = 0;
            let is_over = || scans.iter().all(ScopedJoinHandle::is_finished);
            while !is_over() {
                // One sorted file alone would be left as it is.
                let value = compactions.to_string();
                block_on(self.operator.set_xattr(
                    retagged,
                    b"user.tag.round",
                    value.as_bytes(),
                    Existing::Either,
                ))?;
                block_on(self.operator.sync())?;
                self.until(|now| Ok(now.backlog.chunks == 0))?;
                block_on(self.operator.compact_index())?;
                self.until(|now| Ok(unmoved(now) == 0 || is_over()))?;
                compactions += 1;
            }
            stop.store(true, Relaxed);
            scans.into_iter().try_for_each(finish)?;
            let written = ByteSize(finish(rewriter)?);
            scanning.above(|| {
                println!("meanwhile:  {compactions} compactions of everything, and {written} written")
            });
            Ok(())
        })
    }

    fn delete(&self) -> Result<()> {
        Bar::during("Deleting", || self.with_writers(|writers| self.args.files.delete_most(writers)))?;
        let began = Instant::now();
        // The server leaves an index alone until half its entries would cancel.
        Bar::during("Waiting for the index to shrink", || {
            self.until(|now| Ok(entries(now) <= 2 * now.tags))
        })?;
        let status = self.settled()?;
        println!("deleted:    nine in ten; {:.0?} later, {}", began.elapsed(), describe(&status));
        Ok(())
    }
}

/// Ends the clients' loops, however the stage ends.
struct Stopper<'a>(&'a AtomicBool);

impl Drop for Stopper<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

fn finish<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().expect("a panic ends the program")
}

/// Of the calls that began and ended within one of `spans`.
fn p99(times: &Times, spans: &[Range<Instant>]) -> String {
    let counts = |(began, took): &&(Instant, Duration)| {
        spans.iter().any(|span| span.contains(began) && span.contains(&(*began + *took)))
    };
    let mut times: Vec<_> = times.iter().filter(counts).map(|(_, took)| *took).collect();
    times.sort();
    times.get(times.len() * 99 / 100).map_or("no call".into(), |took| format!("{took:.1?}"))
}

fn peak_memory(pid: u32) -> Result<ByteSize> {
    memory::peak(pid).context("the leader has died")
}

/// What is left of the compaction of everything, whose file is in the highest tier.
fn unmoved(status: &Status) -> u64 {
    status.tiers.last().map_or(0, |tier| tier.unmoved)
}

fn index_bytes(status: &Status) -> u64 {
    status.tiers.iter().map(|tier| tier.bytes).sum()
}

fn entries(status: &Status) -> u64 {
    status.tiers.iter().map(|tier| tier.entries).sum()
}

fn describe(status: &Status) -> String {
    let (bytes, entries) = (index_bytes(status), entries(status));
    let files: Vec<_> = status.tiers.iter().map(|tier| tier.files).collect();
    let each = bytes as f64 / entries as f64;
    format!(
        "{entries} entries in {}, {each:.2} bytes each; files by tier {files:?}",
        ByteSize(bytes).display().si()
    )
}
