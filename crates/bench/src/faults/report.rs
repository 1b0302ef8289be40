//! What a run found.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Result, ensure};
use foldhash::HashSet;
use serde::Serialize;

use super::judge::{Offence, Verdict, judge};
use super::record::{Answer, Call, NEVER, Op, Time, seconds};

#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// This and the other options are unknown to a judge who has only the record.
    pub faults_injected: Option<u64>,
    /// Every offence but a loss of what was synced.
    pub wrong_answers: u64,
    pub lost_synced: u64,
    /// The longest time in which no node finished a sync, the faults' own length included.
    pub max_stall_s: f64,
    /// The longest time from the end of an episode of faults until every node had synced again.
    pub max_recovery_s: Option<f64>,
    pub check_clean: Option<bool>,
    /// Processes that died by themselves or crashed when asked to stop, and nodes that never got anywhere again.
    pub failures: Vec<String>,
    pub nodes: usize,
    pub secs: f64,
    /// More than the nodes by the number of times that one died.
    pub mounts: usize,
    /// How many of those deaths were of a node that found itself fenced.
    pub mounts_fenced: Option<u64>,
    /// Those that were answered, by kind.
    pub calls: BTreeMap<&'static str, u64>,
    pub calls_failed: u64,
    pub calls_without_space: u64,
    /// By mounts that offer none of that kind on their machines. So that much went untested.
    pub mappings_refused: u64,
    pub search_retries: u64,
    pub max_call_s: f64,
    /// To be held against the faults of their time.
    pub longest_calls: Vec<String>,
    pub faults: BTreeMap<String, u64>,
    /// How often a leader dismissed a helping server, by its reason.
    pub helpers_dismissed: Option<BTreeMap<String, u64>>,
    #[serde(flatten)]
    pub verdict: Verdict,
    pub check: Option<shoal_check::Report>,
}

impl Report {
    /// Stalls are looked for up to `end`.
    pub fn of_record(ops: &[Op], skew: Time, end: Time) -> Self {
        let mut report = Self { verdict: judge(ops, skew), ..Self::default() };
        report.lost_synced = report.verdict.offences.get(&Offence::LostSynced).copied().unwrap_or(0);
        report.wrong_answers = report.verdict.offences.values().sum::<u64>() - report.lost_synced;
        for op in ops {
            match op.answer {
                Answer::Pending => {}
                Answer::Failed(_) => report.calls_failed += 1,
                Answer::Full => report.calls_without_space += 1,
                Answer::Unmappable => report.mappings_refused += 1,
                Answer::Retry => report.search_retries += 1,
                _ => *report.calls.entry(kind(op.call)).or_default() += 1,
            }
        }
        let ended = || ops.iter().filter(|op| op.end < NEVER);
        let mut slowest = Vec::from_iter(ended());
        slowest.sort_unstable_by_key(|op| op.start - op.end);
        report.max_call_s = seconds(slowest.first().map_or(0, |op| op.end - op.start));
        report.longest_calls = slowest.iter().take(5).map(ToString::to_string).collect();
        report.secs = seconds(ended().map(|op| op.end).max().unwrap_or(0).min(end));
        report.nodes = HashSet::from_iter(ops.iter().map(|op| op.life.node)).len();
        report.mounts = HashSet::from_iter(ops.iter().map(|op| op.life)).len();

        let syncs = ops.iter().filter(|op| matches!(op.call, Call::Sync(_)) && op.answer == Answer::Done);
        let mut times: Vec<Time> = syncs.map(|op| op.end.min(end)).collect();
        times.sort_unstable();
        report.max_stall_s = seconds(times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(0));
        report
    }

    /// Prints it, and then fails if any promise was broken.
    pub fn deliver(&self, json: bool) -> Result<()> {
        println!("{}", if json { serde_json::to_string(self)? } else { self.to_string() });
        ensure!(self.lost_synced == 0, "synced changes were lost");
        ensure!(self.wrong_answers == 0, "there were wrong answers");
        ensure!(self.failures.is_empty(), "{}", self.failures[0]);
        ensure!(self.check_clean != Some(false), "the volume is damaged");
        Ok(())
    }
}

fn kind(call: Call) -> &'static str {
    match call {
        Call::Sync(_) => "syncs",
        Call::Lock(_) => "locks",
        Call::Write { .. } | Call::Advance(..) | Call::Append(..) | Call::Hoard | Call::Release => "changes",
        Call::Read(_) | Call::Inspect { .. } | Call::ReadLog(_) => "reads",
        Call::List(_) => "listings",
        Call::Search(..) | Call::Find { .. } => "searches",
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let problems = self.check.iter().flat_map(|check| &check.problems).map(ToString::to_string);
        for line in self.verdict.examples.iter().chain(&self.failures).cloned().chain(problems) {
            writeln!(f, "{line}")?;
        }
        let Self { nodes, secs, mounts, faults_injected, max_stall_s, wrong_answers, lost_synced, .. } = self;
        let faults = faults_injected.map_or(String::new(), |count| format!("; {count} faults injected"));
        writeln!(f, "{nodes} nodes for {secs:.0} s, mounted {mounts} times{faults}")?;
        let calls = Vec::from_iter(self.calls.iter().map(|(kind, count)| format!("{count} {kind}")));
        writeln!(f, "{}; the longest stall was {max_stall_s:.1} s", calls.join(", "))?;
        if let refused @ 1.. = self.mappings_refused {
            writeln!(
                f,
                "{refused} calls went untested, since they need shared mappings that these mounts don't offer"
            )?;
        }
        write!(f, "{wrong_answers} wrong answers, {lost_synced} losses of what was synced")?;
        self.check_clean
            .map_or(Ok(()), |clean| write!(f, "; the volume is {}", if clean { "clean" } else { "damaged" }))
    }
}
