//! What the steps of the job cost, mostly in counts, since those don't vary with the machine.
//!
//! A step's own waits are counted where it is made. What it costs other processes can't be told apart
//! there, so that is given for a thousand files, and a variation of the job shows which step causes it.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::writer::Step;
use crate::client::waits_so_far;

/// Sums, for each kind of step.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Spent(BTreeMap<Step, Sums>);

#[derive(Debug, Default, Serialize, Deserialize)]
struct Sums {
    steps: u64,
    waits: u64,
    time: Duration,
}

impl Spent {
    /// Counts a step that has just ended on this thread. `waits` is what [`waits_so_far`] gave as it began.
    pub fn count(&mut self, step: Step, waits: u64, took: Duration) {
        let sums = self.0.entry(step).or_default();
        sums.steps += 1;
        sums.waits += waits_so_far() - waits;
        sums.time += took;
    }

    pub fn add(&mut self, other: &Spent) {
        for (step, more) in &other.0 {
            let sums = self.0.entry(*step).or_default();
            sums.steps += more.steps;
            sums.waits += more.waits;
            sums.time += more.time;
        }
    }

    /// A mount's waits can't be seen from outside.
    pub fn means(&self, are_waits_known: bool) -> BTreeMap<Step, StepCost> {
        let mean = |sums: &Sums| StepCost {
            count: sums.steps,
            waits: are_waits_known.then(|| sums.waits as f64 / sums.steps as f64),
            ms: sums.time.as_secs_f64() * 1000.0 / sums.steps as f64,
        };
        self.0.iter().map(|(step, sums)| (*step, mean(sums))).collect()
    }
}

/// The means for one kind of step.
#[derive(Debug, Serialize)]
pub struct StepCost {
    count: u64,
    /// How often its caller had to wait for the leader or a store: its round trips in a row.
    waits: Option<f64>,
    ms: f64,
}

impl fmt::Display for StepCost {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:.2} ms", self.ms)?;
        self.waits.map_or(Ok(()), |waits| write!(f, " and {waits:.2} waits"))
    }
}

/// For a thousand files.
#[derive(Debug, Serialize)]
pub struct LockCosts {
    /// Messages to the leader that ask for locks or items.
    requests: f64,
    grants: f64,
    recalls: f64,
    /// Messages, each of which may give back many locks.
    releases: f64,
    /// Those that no sync asked for. Nearly all are forced by a recall.
    extra_commits: f64,
    /// By all processes, and so for merging and searching too.
    kib_read: Option<f64>,
}

impl LockCosts {
    /// `marks` are the leaders'.
    pub fn new(marks: &BTreeMap<String, u64>, files: u64, syncs: u64, bytes_read: Option<u64>) -> Self {
        let share = |count: u64| count as f64 * 1000.0 / files.max(1) as f64;
        let mark = |name: &str| marks.get(name).copied().unwrap_or(0);
        Self {
            requests: share(mark("lock_request")),
            grants: share(mark("lock_granted")),
            recalls: share(mark("lock_recalled")),
            releases: share(mark("lock_released")),
            extra_commits: share(mark("commit").saturating_sub(syncs)),
            kib_read: bytes_read.map(|bytes| share(bytes) / 1024.0),
        }
    }
}

impl fmt::Display for LockCosts {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { requests, grants, recalls, releases, extra_commits, .. } = self;
        write!(f, "for 1,000 files: {requests:.1} requests, {grants:.1} grants, {recalls:.1} recalls, ")?;
        write!(f, "{releases:.1} releases, {extra_commits:.2} commits besides syncs")
    }
}
