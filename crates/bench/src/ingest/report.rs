//! The result of a run, as JSON and for people. What couldn't be measured is null.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Result, ensure};
use serde::Serialize;
use shoal_disk::Traffic;

use super::args::{Args, Shape};
use super::costs::{LockCosts, StepCost};
use super::judge::Verdicts;
use super::machines::first::{Contact, Lost};
use super::search_cost::SearchCost;
use super::tally::{Second, Stalls, Tally};
use super::workload::Job;
use super::writer::Step;
use crate::monitor::Watched;
use crate::network::Counts;
use crate::site::Via;

#[derive(Debug, Serialize)]
pub struct Report {
    run: String,
    nodes: u32,
    machines: usize,
    /// Of those. Their nodes wrote and searched no more.
    pub machines_lost: Vec<Lost>,
    secs: u64,
    via: Via,
    rate: Option<u64>,
    names_ahead: Option<u64>,
    seed: u64,
    shape: Shape,
    earlier_runs_searched: usize,

    pub files_per_s: f64,
    files_per_s_by_quarter: [f64; 4],
    /// Of the slowest and the fastest node, in the second half.
    node_files_per_s: [f64; 2],
    /// Those that count: their sync returned in time.
    files: u64,
    /// With those that were synced after the time was up.
    files_written: u64,
    /// When the last of those was.
    last_synced_s: f64,
    /// Retags and deletions.
    changes_per_s: f64,
    /// Of those, how many in all were to the files of earlier runs.
    pub earlier_files_changed: u64,
    /// From when each was due, as for searches and reads.
    sync_p50_ms: Option<f64>,
    sync_p99_ms: Option<f64>,
    sync_max_ms: Option<f64>,
    /// When the fault came.
    struck_at_s: Option<f64>,
    writer_stalls: BTreeMap<Step, Stalls>,
    steps: BTreeMap<Step, StepCost>,
    per_1000_files: Option<LockCosts>,

    searches: u64,
    search_p50_ms: Option<f64>,
    search_p99_ms: Option<f64>,
    search_max_ms: Option<f64>,
    /// Of the nine searches in ten that are for a station, and of the one that is for a survey and an instrument.
    station_search_p50_ms: Option<f64>,
    station_search_p99_ms: Option<f64>,
    and_search_p50_ms: Option<f64>,
    and_search_p99_ms: Option<f64>,
    search_retries: u64,
    hits_per_search: f64,
    /// By library only.
    station_search_cost: Option<SearchCost>,
    and_search_cost: Option<SearchCost>,
    scans: u64,
    scan_hits_per_s: f64,
    /// Of another node's files, half of them just written.
    read_p50_ms: Option<f64>,
    read_p99_ms: Option<f64>,
    read_max_ms: Option<f64>,
    #[serde(flatten)]
    verdicts: Verdicts,

    max_unmerged_runs: Option<u64>,
    max_merge_lag_s: Option<f64>,
    /// The longest in each, at a look once a second.
    merge_lag_s_by_quarter: [Option<f64>; 4],
    max_uncompacted_chunks: Option<u64>,
    max_pressure: Option<f64>,
    highest_tier: Option<usize>,
    failovers: Option<u64>,
    dead_processes: Vec<String>,
    /// Of those that weren't killed, but died of a bug.
    pub crashes: Vec<String>,
    commits: Option<u64>,
    recalls: Option<u64>,
    merge_rounds: Option<u64>,
    bytes_reused: Option<u64>,
    /// The leaders', during the run.
    marks: BTreeMap<String, u64>,

    disk_bytes_written_per_file: Option<f64>,
    /// From the start until the last sync has returned.
    disk_traffic: Option<Traffic>,
    /// Likewise, on an emulated network.
    links: Option<Counts>,
    /// Each the most that any process of the role held, at a look once a second.
    server_rss_mib: Option<f64>,
    node_rss_mib: Option<f64>,
    store_rss_mib: Option<f64>,
    /// By role, within the window. A library node's includes its writers'.
    cpu_s: BTreeMap<String, f64>,

    /// How long the machines took to exchange their progress. What one has done is owed to all within three exchanges.
    exchange_p50_ms: Option<f64>,
    exchange_p99_ms: Option<f64>,
    exchange_max_ms: Option<f64>,
    /// The machines began their windows at most this far apart.
    start_spread_ms: Option<f64>,

    check_clean: Option<bool>,
    problems: Vec<String>,
    check: Option<shoal_check::Report>,
    series: Vec<Second>,
}

impl Report {
    pub fn new(
        args: &Args,
        job: &Job,
        tally: Tally,
        verdicts: Verdicts,
        mut seen: Watched,
        contact: Contact,
        earlier: usize,
    ) -> Self {
        let per_s = |count: u64| count as f64 / args.secs as f64;
        let files = tally.files_by_quarter.iter().sum();
        let leaders = seen.leaders.as_ref();
        let marks = leaders.map(|leaders| leaders.marks());
        let mark = |name: &str| marks.as_ref().map(|marks| marks.get(name).copied().unwrap_or(0));
        let peak_rss = |role: &str| {
            let samples = tally.seconds.iter().filter_map(|second| second.cluster.rss_mib.get(role));
            let elsewhere = contact.usages.iter().filter_map(|usage| usage.peak_rss_mib.get(role));
            samples.chain(elsewhere).copied().reduce(f64::max)
        };
        for (role, cpu_s) in contact.usages.iter().flat_map(|usage| &usage.cpu_s) {
            *seen.cpu_s.entry(role.clone()).or_default() += cpu_s;
        }
        let lag_in = |quarter: usize| {
            let count = tally.seconds.len();
            let seconds = &tally.seconds[quarter * count / 4..((quarter + 1) * count).div_ceil(4)];
            seconds
                .iter()
                .filter_map(|second| Some(second.cluster.backlog.as_ref()?.merge_lag_s))
                .reduce(f64::max)
        };
        Self {
            run: job.run.clone(),
            nodes: job.nodes,
            machines: 1 + contact.usages.len(),
            secs: args.secs,
            via: args.site.via(),
            rate: args.rate,
            names_ahead: args.names_ahead,
            seed: job.seed,
            shape: job.shape.clone(),
            earlier_runs_searched: earlier,

            files_per_s: per_s(files),
            files_per_s_by_quarter: tally.files_by_quarter.map(|files| per_s(files * 4)),
            node_files_per_s: [tally.late_files_by_node.iter().min(), tally.late_files_by_node.iter().max()]
                .map(|files| per_s(2 * files.unwrap_or(&0))),
            files,
            files_written: tally.files_written,
            last_synced_s: tally.last_synced.as_secs_f64(),
            changes_per_s: per_s(tally.changes),
            earlier_files_changed: 0,
            sync_p50_ms: tally.syncs.quantile_ms(0.5),
            sync_p99_ms: tally.syncs.quantile_ms(0.99),
            sync_max_ms: tally.syncs.quantile_ms(1.0),

            searches: tally.searches.count(),
            search_p50_ms: tally.searches.quantile_ms(0.5),
            search_p99_ms: tally.searches.quantile_ms(0.99),
            search_max_ms: tally.searches.quantile_ms(1.0),
            station_search_p50_ms: tally.searches_by_kind[0].quantile_ms(0.5),
            station_search_p99_ms: tally.searches_by_kind[0].quantile_ms(0.99),
            and_search_p50_ms: tally.searches_by_kind[1].quantile_ms(0.5),
            and_search_p99_ms: tally.searches_by_kind[1].quantile_ms(0.99),
            search_retries: tally.retries,
            hits_per_search: tally.search_hits as f64 / tally.searches.count().max(1) as f64,
            station_search_cost: SearchCost::of(&tally.search_costs[0]),
            and_search_cost: SearchCost::of(&tally.search_costs[1]),
            scans: tally.scans,
            scan_hits_per_s: per_s(tally.scan_hits),
            read_p50_ms: tally.reads.quantile_ms(0.5),
            read_p99_ms: tally.reads.quantile_ms(0.99),
            read_max_ms: tally.reads.quantile_ms(1.0),
            struck_at_s: tally.struck_at.map(|at| at.as_secs_f64()),
            writer_stalls: tally.stalls,
            steps: tally.spent.means(matches!(args.site.via(), Via::Library)),
            per_1000_files: marks.as_ref().map(|marks| {
                let bytes_read = seen.traffic.map(|traffic| traffic.bytes_read);
                LockCosts::new(
                    marks,
                    tally.files_written,
                    tally.syncs.count() + u64::from(job.nodes),
                    bytes_read,
                )
            }),
            verdicts,

            max_unmerged_runs: leaders.map(|leaders| leaders.worst.runs),
            max_merge_lag_s: leaders.map(|leaders| leaders.worst.merge_lag_s),
            merge_lag_s_by_quarter: std::array::from_fn(lag_in),
            max_uncompacted_chunks: leaders.map(|leaders| leaders.worst.chunks),
            max_pressure: leaders.map(|leaders| leaders.worst.pressure),
            highest_tier: leaders.map(|leaders| leaders.highest_tier),
            failovers: leaders.map(|leaders| leaders.failovers()),
            dead_processes: seen.dead,
            crashes: Vec::new(),
            commits: mark("commit"),
            recalls: mark("lock_recalled"),
            merge_rounds: mark("merge_round"),
            bytes_reused: mark("bytes_reused"),

            disk_bytes_written_per_file: (seen.traffic)
                .map(|traffic| traffic.bytes_written as f64 / tally.files_written.max(1) as f64),
            disk_traffic: seen.traffic,
            links: seen.links,
            server_rss_mib: peak_rss("server"),
            node_rss_mib: peak_rss("node"),
            store_rss_mib: peak_rss("store"),
            cpu_s: seen.cpu_s,

            exchange_p50_ms: contact.exchanges.quantile_ms(0.5),
            exchange_p99_ms: contact.exchanges.quantile_ms(0.99),
            exchange_max_ms: contact.exchanges.quantile_ms(1.0),
            start_spread_ms: contact.start_spread.map(|spread| spread.as_micros() as f64 / 1000.0),

            machines_lost: contact.lost,
            check_clean: None,
            problems: Vec::new(),
            check: None,
            marks: marks.unwrap_or_default(),
            series: tally.seconds,
        }
    }

    /// A volume is clean if it is sound, and holds just as much as was written.
    pub fn add_check(&mut self, check: shoal_check::Report, miscount: Option<String>) {
        self.problems = check.problems.iter().map(ToString::to_string).chain(miscount).collect();
        self.check_clean = Some(self.problems.is_empty());
        self.check = Some(check);
    }

    pub fn verdict(&self) -> Result<()> {
        let Verdicts { wrong_answers, wrong_answer_examples, .. } = &self.verdicts;
        ensure!(*wrong_answers == 0, "{wrong_answers} answers were wrong; {}", wrong_answer_examples[0]);
        ensure!(
            self.problems.is_empty(),
            "the check found {} problems; {}",
            self.problems.len(),
            self.problems[0]
        );
        ensure!(self.crashes.is_empty(), "{}", self.crashes.join("; "));
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut line =
            |name: &str, text: Option<String>| text.map_or(Ok(()), |text| write!(f, "\n{name:10}{text}"));
        let spread =
            |p50: Option<f64>, p99: Option<f64>| Some(format!("p50 {:.1} ms, p99 {:.1} ms", p50?, p99?));
        let Self { files, secs, files_per_s, files_per_s_by_quarter: quarters, .. } = self;
        line(
            "Files",
            Some(format!(
                "{files_per_s:.0} a second, durable: {files} in {secs} s; by quarter {quarters:.0?}"
            )),
        )?;
        line("Syncs", spread(self.sync_p50_ms, self.sync_p99_ms))?;
        let searches = |spread| format!("{spread}; {} made, {} retries", self.searches, self.search_retries);
        line("Searches", spread(self.search_p50_ms, self.search_p99_ms).map(searches))?;
        let kind = |p50, p99, cost: &Option<SearchCost>| {
            let cost = cost.as_ref().map(|cost| format!("; {cost}")).unwrap_or_default();
            spread(p50, p99).map(|spread| spread + &cost)
        };
        line(
            " station",
            kind(self.station_search_p50_ms, self.station_search_p99_ms, &self.station_search_cost),
        )?;
        line(" AND", kind(self.and_search_p50_ms, self.and_search_p99_ms, &self.and_search_cost))?;
        line("Scan", (self.scans > 0).then(|| format!("{:.0} paths a second", self.scan_hits_per_s)))?;
        line("Reads", spread(self.read_p50_ms, self.read_p99_ms))?;
        line("Longest", self.longest())?;
        let steps = self.steps.iter().map(|(step, cost)| format!("{step:?} {cost}"));
        line("Steps", steps.reduce(|all, next| format!("{all}, {next}")))?;
        line("Locks", self.per_1000_files.as_ref().map(ToString::to_string))?;
        line("Backlog", self.backlog())?;
        let lags =
            self.merge_lag_s_by_quarter.map(|lag| lag.map_or("unknown".into(), |lag| format!("{lag:.1} s")));
        line("Merge lag", self.max_merge_lag_s.map(|_| format!("by quarter, at most {}", lags.join(", "))))?;
        let changed = self.earlier_files_changed;
        line(
            "Earlier",
            (changed > 0).then(|| format!("{changed} files of earlier runs retagged or deleted")),
        )?;
        line("Machines", self.contact())?;
        for Lost { nodes, at_s, why, .. } in &self.machines_lost {
            line("Lost", Some(format!("the machine with nodes {nodes:?}, at {at_s:.0} s: {why}")))?;
        }
        line("Died", (!self.dead_processes.is_empty()).then(|| self.dead_processes.join(", ")))?;
        line("Links", self.links.as_ref().map(ToString::to_string))?;
        line("Cost", self.cost())?;
        let cpu: Vec<_> =
            self.cpu_s.iter().map(|(role, s)| format!("{role} {:.1}", s / *secs as f64)).collect();
        line("Cores", Some(cpu.join(", ")))?;
        let Verdicts { answers_checked, wrong_answers, .. } = self.verdicts;
        line("Answers", Some(format!("{answers_checked} checked, {wrong_answers} wrong")))?;
        let state = if self.problems.is_empty() { "clean" } else { "NOT CLEAN" };
        line(
            "Checker",
            self.check.as_ref().map(|check| format!("{state}: {} files, {} tags", check.files, check.tags)),
        )?;
        self.problems.iter().try_for_each(|problem| line("Problem", Some(problem.clone())))
    }
}

impl Report {
    fn longest(&self) -> Option<String> {
        let calls = [("sync", self.sync_max_ms), ("search", self.search_max_ms), ("read", self.read_max_ms)];
        let calls = calls.into_iter().filter_map(|(call, ms)| Some(format!("{call} {:.0} ms", ms?)));
        let steps = (self.writer_stalls.iter())
            .map(|(step, Stalls { count, max_ms })| format!("{step:?} {max_ms} ms ({count} over a second)"));
        calls.chain(steps).reduce(|all, next| format!("{all}, {next}"))
    }

    fn backlog(&self) -> Option<String> {
        let (runs, lag) = (self.max_unmerged_runs?, self.max_merge_lag_s?);
        let (merges, tier, failovers) = (self.merge_rounds?, self.highest_tier?, self.failovers?);
        Some(format!(
            "at most {runs} runs and {lag:.1} s; merges: {merges}, highest tier: {tier}, failovers: {failovers}"
        ))
    }

    fn contact(&self) -> Option<String> {
        let (machines, start) = (self.machines, self.start_spread_ms?);
        let (p50, p99, max) = (self.exchange_p50_ms?, self.exchange_p99_ms?, self.exchange_max_ms?);
        Some(format!(
            "{machines}, started within {start:.0} ms; exchanges p50 {p50:.0} ms, p99 {p99:.0} ms, longest {max:.0} ms"
        ))
    }

    fn cost(&self) -> Option<String> {
        let bytes = self.disk_bytes_written_per_file?;
        let memory = self.server_rss_mib.zip(self.node_rss_mib).map_or(String::new(), |(server, node)| {
            format!("; memory of a server {server:.0} MiB, of a node {node:.0} MiB")
        });
        Some(format!("{bytes:.0} bytes written a file{memory}"))
    }
}
