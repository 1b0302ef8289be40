//! Watches a cluster from outside while it works: the leader's status, and each process in `/proc`.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::Duration;

use serde::Serialize;
use shoal_disk::Traffic;
use shoal_format::Term;
use shoal_format::status::{Backlog, Status};

use crate::client::Route;
use crate::network::{Counts, Network};
use crate::site::Site;

/// Short enough to catch the backlog near its peaks.
const STATUS_INTERVAL: Duration = Duration::from_millis(200);
/// For the status at the end. A crowded leader can be too slow for one.
const LAST_TRIES: usize = 10;

pub struct Monitor {
    statuses: Receiver<Status>,
    leaders: Option<Leaders>,
    processes: Vec<Process>,
    /// At the start.
    traffic: Option<Vec<Traffic>>,
}

/// How the cluster stands at one moment.
#[derive(Debug, Clone, Default, Serialize)]
pub struct Sample {
    /// `None` if no leader has answered since the last sample.
    pub backlog: Option<Backlog>,
    pub files_by_tier: Vec<u64>,
    /// Of the largest process of each role.
    pub rss_mib: BTreeMap<String, f64>,
}

/// All that was seen.
pub struct Watched {
    pub leaders: Option<Leaders>,
    /// By role, up to the last sample.
    pub cpu_s: BTreeMap<String, f64>,
    pub traffic: Option<Traffic>,
    pub links: Option<Counts>,
    /// The cluster's processes that no longer run.
    pub dead: Vec<String>,
}

impl Monitor {
    /// `workers` are the benchmark's processes, one for each of the site's nodes. One machine asks the leader for all.
    pub fn start(site: &Site, workers: Vec<u32>, asks_leader: bool) -> Self {
        let (sender, statuses) = mpsc::channel();
        if let Some(watch) = site.watch().filter(|_| asks_leader).cloned() {
            // On a thread of its own, because it waits while there is no leader.
            thread::spawn(move || {
                while watch.status().map_or(true, |status| sender.send(status).is_ok()) {
                    thread::sleep(STATUS_INTERVAL);
                }
            });
        }
        let cluster = site.cluster().into_iter().flat_map(|cluster| cluster.ps());
        let role_of_worker =
            |route: &Route| if matches!(route, Route::Library(_)) { "node" } else { "bench" };
        let processes = (cluster.map(|process| (process.role.to_string(), process.pid)))
            .chain(site.routes.iter().map(|route| role_of_worker(route).to_owned()).zip(workers))
            .chain([("bench".to_owned(), std::process::id())])
            .filter_map(|(role, pid)| Some(Process { role, pid, first: Usage::of(pid)?, cpu_s: 0.0 }));
        site.network().inspect(|network| network.begin());
        Self { statuses, leaders: None, processes: processes.collect(), traffic: site.traffic() }
    }

    pub fn sample(&mut self) -> Sample {
        let mut sample = Sample::default();
        if let Some(status) = self.catch_up() {
            sample.files_by_tier = status.tiers.iter().map(|tier| tier.files).collect();
            sample.backlog = Some(status.backlog);
        }
        for process in &mut self.processes {
            // One that has died keeps its CPU time.
            if let Some(now) = Usage::of(process.pid) {
                process.cpu_s = now.cpu_s - process.first.cpu_s;
                let largest = sample.rss_mib.entry(process.role.clone()).or_default();
                *largest = largest.max(now.rss_mib.round());
            }
        }
        sample
    }

    /// Gives the latest status, if there is a new one.
    pub fn catch_up(&mut self) -> Option<Status> {
        self.statuses.try_iter().inspect(|status| self.leaders.get_or_insert_default().observe(status)).last()
    }

    /// By role, up to the last sample.
    pub fn cpu_s(&self) -> BTreeMap<String, f64> {
        let mut cpu_s = BTreeMap::new();
        for process in &self.processes {
            *cpu_s.entry(process.role.clone()).or_default() += process.cpu_s;
        }
        cpu_s
    }

    pub fn finish(mut self, site: &Site) -> Watched {
        let links = site.network().map(Network::counts);
        self.catch_up();
        // The last status is older than whatever let the work end, such as a fence.
        if let Some(last) = site.watch().and_then(|watch| (0..LAST_TRIES).find_map(|_| watch.status().ok())) {
            self.leaders.get_or_insert_default().observe(&last);
        }
        let cpu_s = self.cpu_s();
        // The stores of a cluster that isn't our own are known only through the leader.
        let ends = match site.cluster() {
            Some(_) => self.traffic.zip(site.traffic()),
            None => self.leaders.as_mut().and_then(|leaders| leaders.traffic.take()),
        };
        let traffic = ends.and_then(|(then, now)| traffic_between(&then, &now));
        let processes = site.cluster().into_iter().flat_map(|cluster| cluster.ps());
        let dead = processes.filter(|process| !process.alive).map(|process| process.name).collect();
        Watched { leaders: self.leaders, cpu_s, traffic, links, dead }
    }
}

/// Of all stores together. `None` if one has been restarted, and so counts less than before.
fn traffic_between(then: &[Traffic], now: &[Traffic]) -> Option<Traffic> {
    let growth = |count: fn(&Traffic) -> u64| -> Option<u64> {
        now.iter().zip(then).map(|(now, then)| count(now).checked_sub(count(then))).sum()
    };
    Some(Traffic {
        reads: growth(|traffic| traffic.reads)?,
        bytes_read: growth(|traffic| traffic.bytes_read)?,
        writes: growth(|traffic| traffic.writes)?,
        bytes_written: growth(|traffic| traffic.bytes_written)?,
        flushes: growth(|traffic| traffic.flushes)?,
        read_errors: growth(|traffic| traffic.read_errors)?,
    })
}

/// What the leaders have said since the watch began.
#[derive(Debug, Default)]
pub struct Leaders {
    /// A server counts its own marks, from when it started. By address: those to leave out, and the last seen.
    marks: BTreeMap<String, [BTreeMap<String, u64>; 2]>,
    /// The first and the last.
    terms: Option<[Term; 2]>,
    /// The first and the last in which every store answered.
    traffic: Option<(Vec<Traffic>, Vec<Traffic>)>,
    /// The highest value of each part.
    pub worst: Backlog,
    pub highest_tier: usize,
}

impl Leaders {
    fn observe(&mut self, status: &Status) {
        let before = if self.marks.is_empty() { status.marks.clone() } else { BTreeMap::new() };
        self.marks.entry(status.leader.clone()).or_insert([before, BTreeMap::new()])[1] =
            status.marks.clone();
        self.terms.get_or_insert([status.term; 2])[1] = status.term;
        if let Some(traffic) = status.traffic.iter().copied().collect::<Option<Vec<_>>>() {
            self.traffic.get_or_insert_with(|| (traffic.clone(), Vec::new())).1 = traffic.clone();
        }

        let (worst, now) = (&mut self.worst, &status.backlog);
        worst.runs = worst.runs.max(now.runs);
        worst.run_bytes = worst.run_bytes.max(now.run_bytes);
        worst.chunks = worst.chunks.max(now.chunks);
        worst.merge_lag_s = worst.merge_lag_s.max(now.merge_lag_s);
        worst.pressure = worst.pressure.max(now.pressure);
        let tier = status.tiers.iter().rposition(|tier| tier.files > 0);
        self.highest_tier = self.highest_tier.max(tier.unwrap_or(0));
    }

    pub fn marks(&self) -> BTreeMap<String, u64> {
        let mut sums = BTreeMap::new();
        for [before, last] in self.marks.values() {
            for (name, count) in last {
                *sums.entry(name.clone()).or_default() +=
                    count.saturating_sub(*before.get(name).unwrap_or(&0));
            }
        }
        sums
    }

    pub fn failovers(&self) -> u64 {
        self.terms.map_or(0, |[first, last]| last.0.saturating_sub(first.0))
    }
}

struct Process {
    role: String,
    pid: u32,
    first: Usage,
    /// Since the first look.
    cpu_s: f64,
}

struct Usage {
    cpu_s: f64,
    rss_mib: f64,
}

impl Usage {
    fn of(pid: u32) -> Option<Self> {
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        let fields: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
        // Numbered as in proc_pid_stat(5), where the one after the name is the third.
        let field = |number: usize| fields.get(number - 3)?.parse::<f64>().ok();
        Some(Self {
            cpu_s: (field(14)? + field(15)?) / rustix::param::clock_ticks_per_second() as f64,
            rss_mib: field(24)? * rustix::param::page_size() as f64 / f64::from(1 << 20),
        })
    }
}
