//! Many seeds, side by side.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_env::{Mark, Marks};
use strum::IntoEnumIterator;

use crate::Outcome;

/// A seed takes well under a second. The world can't end one that is stuck within a single poll.
const STUCK: Duration = Duration::from_secs(120);

/// The paths that a batch must reach, or it has proved too little.
const RARE: [Mark; 31] = [
    Mark::FencedIoRefused,
    Mark::WritesResent,
    Mark::StoreSilent,
    Mark::SteppedAside,
    Mark::LeaseShortened,
    Mark::CutOffLeaderReplaced,
    Mark::OutageExcused,
    Mark::Checkpoint,
    Mark::DuplicateCommit,
    Mark::LocksRedeclared,
    Mark::DirectoryBusy,
    Mark::VacancyGranted,
    Mark::NodeFenced,
    Mark::NodeRestored,
    Mark::CompactionResumed,
    Mark::HardLimit,
    Mark::SearchRefused,
    Mark::VolumeFull,
    Mark::BytesReused,
    Mark::Rejoined,
    Mark::ChangesLost,
    Mark::LockSplit,
    Mark::CommitForRecall,
    Mark::ViewRefreshed,
    Mark::WriterPaced,
    Mark::SearchRestarted,
    Mark::SearchMatched,
    Mark::SearchCalledApart,
    Mark::SearchAnsweredByStandby,
    Mark::OrphanReaped,
    Mark::OrphansSwept,
];

#[derive(Debug, Default)]
pub struct Batch {
    pub failures: BTreeMap<u64, String>,
    /// How often each thing happened, and in how many seeds.
    pub marks: Marks,
    pub seeds_with: Marks,
    pub steps: u64,
    pub time: Duration,
}

impl Batch {
    /// `failed` is told of each failure as it is found.
    pub fn run(seeds: Range<u64>, threads: usize, failed: impl Fn(u64, &str) + Sync) -> Self {
        Self::run_with(seeds, threads, failed, crate::run)
    }

    pub fn run_with(
        seeds: Range<u64>,
        threads: usize,
        failed: impl Fn(u64, &str) + Sync,
        run: fn(u64) -> Outcome,
    ) -> Self {
        let (next, batch) = (AtomicU64::new(seeds.start), Mutex::new(Self::default()));
        let work = || {
            for seed in
                std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|seed| *seed < seeds.end)
            {
                let (outcome, batch) = (run_watched(run, seed), &mut *batch.lock());
                for mark in Mark::iter() {
                    batch.marks.add(mark, outcome.marks.get(mark));
                    batch.seeds_with.add(mark, outcome.marks.get(mark).min(1));
                }
                batch.steps += outcome.steps;
                batch.time += outcome.time;
                batch
                    .failures
                    .extend(outcome.failure.inspect(|why| failed(seed, why)).map(|why| (seed, why)));
            }
        };
        std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
        batch.into_inner()
    }

    /// The rare paths that no seed reached.
    pub fn unreached(&self) -> Vec<Mark> {
        RARE.into_iter().filter(|mark| self.marks.get(*mark) == 0).collect()
    }
}

fn run_watched(run: fn(u64) -> Outcome, seed: u64) -> Outcome {
    let (sender, outcome) = std::sync::mpsc::channel();
    let (telling, told) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let _ = telling.send(Path::new("/proc/thread-self").canonicalize());
        let _ = sender.send(run(seed));
    });
    let (thread, mut excused) = (told.recv().ok().and_then(Result::ok), Duration::ZERO);
    let mut left = STUCK;
    while !left.is_zero() {
        if let Ok(outcome) = outcome.recv_timeout(left) {
            return outcome;
        }
        let starved = thread.as_deref().and_then(time_starved).unwrap_or(excused);
        left = starved - std::mem::replace(&mut excused, starved);
    }
    Outcome { failure: Some("a poll never returns".into()), ..Outcome::default() }
}

/// How long a thread has been ready to run but had no core. One that spins gains this too on a crowded
/// machine, but not while it runs. So it is still caught, once it has run or been blocked for [`STUCK`].
fn time_starved(thread: &Path) -> Option<Duration> {
    let statistics = std::fs::read_to_string(thread.join("schedstat")).ok()?;
    Some(Duration::from_nanos(statistics.split(' ').nth(1)?.parse().ok()?))
}
