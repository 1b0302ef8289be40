//! Adds up what the workers report of the timed run.

use std::collections::BTreeMap;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::Serialize;
use shoal_format::wire::Cost;

use super::costs::Spent;
use super::gauge::Timing;
use super::worker::Event;
use super::writer::Step;
use crate::monitor::Sample;

pub const HEADING: &str =
    "second    files/s  files so far  searches  wrong  unmerged runs  merge lag  index files by tier";

/// In microseconds.
pub struct Latencies(Histogram<u64>);

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(3).expect("three digits are allowed"))
    }
}

impl Latencies {
    pub fn record(&mut self, from: Duration, to: Duration) {
        self.0.record(to.saturating_sub(from).as_micros() as u64).expect("the histogram grows as needed");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        (!self.0.is_empty()).then(|| self.0.value_at_quantile(quantile) as f64 / 1000.0)
    }
}

#[derive(Debug, Clone, Default, Serialize)]
#[serde(into = "Option<f64>")]
pub struct Mean(Duration, u32);

impl From<Mean> for Option<f64> {
    fn from(Mean(sum, count): Mean) -> Self {
        sum.checked_div(count).map(|mean| mean.as_micros() as f64 / 1000.0)
    }
}

impl Mean {
    fn add(&mut self, time: Duration) {
        *self = Self(self.0 + time, self.1 + 1);
    }
}

#[derive(Debug, Clone, Default, Serialize)]
pub struct Second {
    /// Those whose sync returned in it.
    pub files: u64,
    /// Of those that were due in it.
    pub slowest_sync_ms: u64,
    pub slowest_search_ms: u64,
    /// Whether the leader's work was held.
    pub held: bool,
    /// All that the gauge timed.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub stats_us: Vec<u64>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub requests_us: Vec<u64>,
    /// The means, again of those that were due in it.
    pub sync_ms: Mean,
    pub search_ms: Mean,
    #[serde(flatten)]
    pub cluster: Sample,
}

/// Of one kind of step, those that took a second or more.
#[derive(Debug, Default, Serialize)]
pub struct Stalls {
    pub count: u64,
    pub max_ms: u64,
}

/// Work counts if it was finished within the window. A latency counts if it was due there.
#[derive(Default)]
pub struct Tally {
    pub window: Duration,
    pub seconds: Vec<Second>,
    closed: usize,
    pub files_by_quarter: [u64; 4],
    /// In the second half of the window.
    pub late_files_by_node: Vec<u64>,
    /// In the window or after it.
    pub files_written: u64,
    pub last_synced: Duration,
    pub changes: u64,
    pub syncs: Latencies,
    pub searches: Latencies,
    pub reads: Latencies,
    pub struck_at: Option<Duration>,
    pub stalls: BTreeMap<Step, Stalls>,
    pub spent: Spent,
    pub search_hits: u64,
    /// Of the searches for one tag, and of those for two.
    pub searches_by_kind: [Latencies; 2],
    pub search_costs: [Vec<Cost>; 2],
    /// Of searches and scans.
    pub retries: u64,
    pub scans: u64,
    pub scan_hits: u64,
    period: Period,
}

/// What has been reported since the last summary.
#[derive(Default)]
struct Period {
    files: u64,
    syncs: Latencies,
    searches: Latencies,
    searches_by_kind: [Latencies; 2],
}

impl Tally {
    pub fn new(secs: u64) -> Self {
        let seconds = vec![Second::default(); secs as usize];
        Self { window: Duration::from_secs(secs), seconds, ..Self::default() }
    }

    pub fn count(&mut self, event: &Event) {
        match *event {
            Event::Synced { due, returned, files, changes } => {
                self.files_written += files;
                self.period.files += files;
                self.period.syncs.record(due, returned);
                self.last_synced = self.last_synced.max(returned);
                if let Some(second) = self.second(due) {
                    second.slowest_sync_ms = second.slowest_sync_ms.max((returned - due).as_millis() as u64);
                    second.sync_ms.add(returned - due);
                    self.syncs.record(due, returned);
                }
                if let Some(second) = self.second(returned) {
                    second.files += files;
                    self.files_by_quarter[(returned.as_nanos() * 4 / self.window.as_nanos()) as usize] +=
                        files;
                    self.changes += changes;
                }
            }
            Event::Searched { due, returned, hits, is_and, cost } => {
                let second = self.second(due).expect("searches are due in the window");
                second.slowest_search_ms = second.slowest_search_ms.max((returned - due).as_millis() as u64);
                second.search_ms.add(returned - due);
                self.searches.record(due, returned);
                self.period.searches.record(due, returned);
                self.period.searches_by_kind[usize::from(is_and)].record(due, returned);
                self.search_hits += hits;
                self.searches_by_kind[usize::from(is_and)].record(due, returned);
                self.search_costs[usize::from(is_and)].extend(cost);
            }
            Event::Read { due, returned } => self.reads.record(due, returned),
            Event::Spent(ref spent) => self.spent.add(spent),
            Event::Stalled { step, took } => {
                let stalls = self.stalls.entry(step).or_default();
                (stalls.count, stalls.max_ms) =
                    (stalls.count + 1, stalls.max_ms.max(took.as_millis() as u64));
            }
            Event::Scanning { at, ref files } if at < self.window => self.scan_hits += files.len() as u64,
            Event::Scanned(ref answer) if answer.complete => self.scans += 1,
            Event::Scanned(ref answer) | Event::Answered { ref answer, .. } if !answer.complete => {
                self.retries += 1
            }
            _ => {}
        }
    }

    pub fn credit(&mut self, node: usize, event: &Event) {
        if let Event::Synced { returned, files, .. } = event
            && (self.window / 2..self.window).contains(returned)
        {
            self.late_files_by_node[node] += files;
        }
    }

    /// For the second that is about to be closed.
    pub fn note_backlog(&mut self, held: bool, timings: impl Iterator<Item = Timing>) {
        let second = &mut self.seconds[self.closed];
        second.held = held;
        (second.stats_us, second.requests_us) =
            timings.map(|timing| (timing.stat.as_micros() as u64, timing.request.as_micros() as u64)).unzip();
    }

    fn second(&mut self, time: Duration) -> Option<&mut Second> {
        self.seconds.get_mut(time.as_secs() as usize)
    }

    pub fn seconds_closed(&self) -> u64 {
        self.closed as u64
    }

    /// Sums up the last `secs` that were closed, in a line.
    pub fn close_period(&mut self, secs: u64, wrong: u64) -> String {
        let Period { files, syncs, searches, searches_by_kind } = std::mem::take(&mut self.period);
        let seconds = &self.seconds[self.closed - secs as usize..self.closed];
        let backlogs = || seconds.iter().filter_map(|second| second.cluster.backlog.as_ref());
        let shown =
            |value: Option<f64>, digits| value.map_or("-".into(), |value| format!("{value:.digits$}"));
        let [station, and] =
            searches_by_kind.map(|kind| [0.5, 0.9, 0.99].map(|it| shown(kind.quantile_ms(it), 0)).join("/"));
        format!(
            "At {} s: {} files/s, sync p99 {} ms, search p99 {} ms (p50/p90/p99: station {station}, AND {and}), \
             lag {} s, pressure {}, {wrong} wrong so far",
            self.closed,
            files / secs,
            shown(syncs.quantile_ms(0.99), 0),
            shown(searches.quantile_ms(0.99), 0),
            shown(backlogs().map(|backlog| backlog.merge_lag_s).reduce(f64::max), 1),
            shown(backlogs().map(|backlog| backlog.pressure).reduce(f64::max), 2),
        )
    }

    /// Notes how the cluster stood at the end of the next second. Returns a line to go under [`HEADING`].
    pub fn close_second(&mut self, cluster: Sample, wrong: u64) -> String {
        let standing = cluster.backlog.as_ref().map_or(String::new(), |backlog| {
            format!("  {:13}  {:7.1} s  {:?}", backlog.runs, backlog.merge_lag_s, cluster.files_by_tier)
        });
        let second = &mut self.seconds[self.closed];
        second.cluster = cluster;
        self.closed += 1;
        let (files, so_far, searches) = (second.files, self.files_written, self.searches.count());
        let held = if second.held { "  held" } else { "" };
        let gauged =
            second.stats_us.iter().max().map_or(String::new(), |us| format!("  slowest stat {us} µs"));
        format!("{:6}  {files:9}  {so_far:12}  {searches:8}  {wrong:5}{standing}{held}{gauged}", self.closed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_count_when_their_sync_returns_and_a_late_sync_is_still_timed() {
        let mut tally = Tally::new(4);
        for (due, returned, files) in [(900, 1100, 10), (3000, 3100, 20), (3900, 9000, 40), (9000, 9001, 80)]
        {
            let [due, returned] = [due, returned].map(Duration::from_millis);
            tally.count(&Event::Synced { due, returned, files, changes: 0 });
        }
        assert_eq!(tally.files_by_quarter, [0, 10, 0, 20]);
        assert_eq!(tally.files_written, 150);
        assert_eq!(tally.syncs.count(), 3);
        assert!(tally.syncs.quantile_ms(1.0) >= Some(5100.0));
    }
}
