//! Separate machines, emulated on one: a delay between processes, a price for each packet, and counts for each link.
//!
//! The cluster runs unchanged, on the loopback device of a network namespace of its own. The kernel holds each of its
//! packets in a [`queue`] until the [`links`] let it go. A listener is known by its port, and a dialler by its group.

mod args;
mod links;
mod queue;

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fmt;
use std::process::Command;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use shoal_cluster::{Process, say};
use shoal_env::RealHost;

use crate::namespace;
use crate::site::{Site, SiteArgs};
use args::Conditions;
pub use args::NetworkArgs;
use links::{Link, Links};
use queue::Queue;

/// Above the groups of a cluster's own processes.
const FIRST_GROUP: u32 = 0x7100_0000;

/// The library nodes that have links of their own. A process has one network, as it has one namespace.
static LIBRARY_NODES: OnceLock<Vec<usize>> = OnceLock::new();

/// The group that a worker must run in, if any.
pub fn group_of_worker(worker: usize) -> Option<u32> {
    LIBRARY_NODES.get()?.contains(&worker).then_some(FIRST_GROUP + worker as u32)
}

pub struct Network(Arc<Links>);

impl NetworkArgs {
    pub fn is_emulated(&self) -> bool {
        self.network.is_some()
    }
}

impl Network {
    /// Takes over the packets of `processes`, which run in this thread's private namespace, and of library nodes to come.
    pub fn start(args: &NetworkArgs, processes: &[Process], library_nodes: usize) -> Result<Self> {
        let (usual, mut changes) = (args.network.unwrap_or_default(), args.changes.clone());
        let leader = processes.iter().find(|process| process.leader).context("there is no leader")?;
        changes.iter_mut().filter(|it| it.name == "leader").for_each(|it| it.name = leader.name.clone());
        let is_named = |name: &str| changes.iter().any(|change| change.name == name);
        let named = LIBRARY_NODES
            .get_or_init(|| (0..library_nodes).filter(|at| is_named(&format!("node-{at}"))).collect());
        let named = named.iter().map(|at| (format!("node-{at}"), group_of_worker(*at), None));
        let own = processes.iter().filter(|process| process.address.is_some() || is_named(&process.name));
        let port = |process: &Process| process.address.as_ref()?.rsplit(':').next()?.parse::<u16>().ok();
        let machines = Vec::from_iter(own.map(|it| (it.name.clone(), it.group, port(it))).chain(named));
        for args::Change { name, .. } in &changes {
            ensure!(machines.iter().any(|machine| machine.0 == *name), "no process is called {name:?}");
        }

        let (mut all, mut listeners) = (vec![Link { name: "nodes".into(), ..Link::default() }], Vec::new());
        let mut rules = String::new();
        for (name, group, port) in machines {
            let (mark, group) = (all.len(), group.context("the cluster was running already")?);
            rules += &format!("-A OUTPUT -m owner --gid-owner {group} -j MARK --set-mark {mark}\n");
            if let Some(port) = port {
                listeners.push((mark, port));
            }
            let changes = changes.iter().filter(|change| change.name == name).cloned().collect();
            let name = if name == leader.name { "leader".into() } else { name };
            all.push(Link {
                name,
                usual: port.map(|_| usual).unwrap_or_default(),
                changes,
                ..Link::default()
            });
        }
        Self::carry(all, usual, &listeners, rules)
    }

    /// The same distance and rates as a store's, for one more listener, which is no part of the cluster. Its packets are
    /// delayed for as long as the result is kept, and no `--link` applies to them.
    pub fn beside(&self, port: u16) -> Result<Self> {
        let usual = self.0.usual;
        Self::carry(
            vec![Link::default(), Link { usual, ..Link::default() }],
            usual,
            &[(1, port)],
            String::new(),
        )
    }

    /// Each of the `listeners` is a link's place in `all`, and a port. The `rules` mark the diallers' packets.
    fn carry(
        all: Vec<Link>,
        usual: Conditions,
        listeners: &[(usize, u16)],
        mut rules: String,
    ) -> Result<Self> {
        let network = Self(Arc::new(Links { all, usual, began: OnceLock::new(), is_closed: false.into() }));
        for &(link, port) in listeners {
            let (queue, links) = (Queue::bind(port).context("can't queue packets")?, network.0.clone());
            for end in ["sport", "dport"] {
                rules +=
                    &format!("-A INPUT -p tcp --{end} {port} -j NFQUEUE --queue-num {port} --queue-bypass\n");
            }
            std::thread::Builder::new().name("network".into()).spawn(move || {
                // A real network doesn't wait for a processor.
                RealHost::put_first(RealHost::URGENT);
                links.carry(&queue, link, port).expect("the emulated network failed");
            })?;
        }
        let mut restore = Command::new("iptables-restore");
        namespace::run(restore.arg("--noflush"), &format!("*mangle\n{rules}COMMIT\n")).map(|()| network)
    }

    /// Starts the counts, and the clock of `--link`.
    pub fn begin(&self) {
        if self.0.began.set(Instant::now()).is_ok() {
            self.0.all.iter().for_each(|link| *link.used.lock() = Default::default());
        }
    }

    pub fn counts(&self) -> Counts {
        let secs = self.0.began.get().map_or(f64::NAN, |began| began.elapsed().as_secs_f64());
        let rates = |[packets, bytes]: [u64; 2]| Rates {
            packets_per_s: packets as f64 / secs,
            bytes_per_s: bytes as f64 / secs,
        };
        let count = |link: &Link| {
            let used = link.used.lock().clone();
            let total = [0, 1].map(|part| used.with.values().map(|counts| counts[part]).sum::<u64>());
            let mean_ms = |sum: Duration| sum.as_secs_f64() * 1000.0 / total[0].max(1) as f64;
            LinkCounts {
                total: rates(total),
                busy: used.busy.as_secs_f64() / secs,
                queued_ms: mean_ms(used.queued),
                late_ms: mean_ms(used.late),
                dropped: used.dropped,
                with: used
                    .with
                    .iter()
                    .map(|(at, counts)| (self.0.all[*at].name.clone(), rates(*counts)))
                    .collect(),
            }
        };
        Counts(self.0.all.iter().map(|link| (link.name.clone(), count(link))).collect())
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.0.is_closed.store(true, Relaxed);
    }
}

/// By link. The server that led at the start is called `leader`.
#[derive(Debug, Serialize)]
pub struct Counts(BTreeMap<String, LinkCounts>);

#[derive(Debug, Serialize)]
struct LinkCounts {
    #[serde(flatten)]
    total: Rates,
    /// The share of the time.
    busy: f64,
    /// The means for a packet: its wait for the link, and how far the emulation itself fell behind.
    queued_ms: f64,
    late_ms: f64,
    dropped: u64,
    with: BTreeMap<String, Rates>,
}

/// In both directions together.
#[derive(Debug, Serialize)]
struct Rates {
    packets_per_s: f64,
    bytes_per_s: f64,
}

impl fmt::Display for Counts {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "packets/s    MB/s  busy  queued ms  late ms  dropped")?;
        self.0.iter().try_for_each(|(name, LinkCounts { total, busy, queued_ms, late_ms, dropped, .. })| {
            let (packets, megabytes, busy) = (total.packets_per_s, total.bytes_per_s / 1e6, busy * 100.0);
            write!(
                f,
                "\n {name:9}{packets:9.0}{megabytes:8.1}{busy:5.0}%{queued_ms:11.2}{late_ms:9.2}{dropped:9}"
            )
        })
    }
}

/// `shoal bench network`.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    site: SiteArgs,
    /// What to run while the cluster is up
    #[arg(last = true, required = true, requires = "network")]
    command: Vec<OsString>,
}

pub fn run(args: &Args) -> Result<()> {
    crate::interrupt::catch()?;
    let (site, program) = (Site::open(&args.site)?, args.command[0].display());
    let network = site.network().context("give --dir and --network")?;
    network.begin();
    let status = Command::new(&args.command[0]).args(&args.command[1..]).status();
    let status = status.with_context(|| format!("can't run {program}"))?;
    say(format_args!("Links     {}", network.counts()));
    let crashes = site.close()?;
    ensure!(crashes.is_empty(), "{}", crashes.join("; "));
    ensure!(status.success(), "{program} failed ({status})");
    Ok(())
}
