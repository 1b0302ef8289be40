//! A conducted cluster, on which one script after another is played by new nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures::executor::block_on;
use shoal_cluster::{Cluster, Plan, Role};
use shoal_env::Threads;
use shoal_format::Ino;
use shoal_format::status::Status;
use shoal_node::{FileType, Node};

use super::PATIENCE;
use super::caller::{self, Call, Caller};
use super::conductor::{Conductor, Traffic};
use super::machine::Machine;
use super::operations::{CALLER, Operation, Step, fixture};
use super::table::Counts;
use crate::client::{Library, Route};
use crate::site::{Via, Watch};

/// The nodes of a script that use the way in that is being measured.
const ACTORS: usize = 2;
/// Some of the kernel's timeouts are a share of the lease, and run on while our clock stands. The delays only shorten the
/// wait for a script's files to be merged, and those go straight into their leaf. A mount that lingers only looks busy for longer.
const SETTINGS: [&str; 6] = [
    "lease=1h",
    "absence_timeout=2h",
    "merge_delay=50ms",
    "compact_delay=50ms",
    "deferral=never",
    "linger=0s",
];

/// Dropping it stops the cluster.
pub struct Stage {
    conductor: Conductor,
    cluster: Cluster,
    dir: std::path::PathBuf,
    watch: Watch,
    scripts_played: usize,
}

pub struct Measurement {
    pub counts: Counts,
    /// Each hop, and then what the leader has counted.
    pub explanation: String,
}

fn plan(mounts: usize) -> Plan {
    Plan {
        nodes: mounts,
        servers: 1,
        size: 1 << 40,
        settings: SETTINGS.map(String::from).into(),
        ..Plan::default()
    }
}

impl Stage {
    pub fn open(mut conductor: Conductor, dir: &Path) -> Result<Self> {
        let cluster = conductor.with_time(|| Cluster::up(dir, &plan(0)))?;
        let (env, devices) = cluster.access().connect(Threads::NODE)?;
        Ok(Self {
            conductor,
            cluster,
            dir: dir.into(),
            watch: Watch::Stores(env, devices),
            scripts_played: 0,
        })
    }

    /// Beside so many mounts that nobody uses.
    pub fn measure(&mut self, operation: Operation, via: Via, idle: usize) -> Result<Measurement> {
        self.scripts_played += 1;
        let top = format!("{:04}", self.scripts_played);
        let script = operation.script(&top);
        let nodes = script.iter().map(|step| if let Step::By(node, _) = step { node + 1 } else { 0 });
        let mut callers = self.set_up(&top, via, idle, nodes.fold(ACTORS, usize::max))?;

        let Some((Step::By(CALLER, measured), before)) = script.split_last() else {
            bail!("the script has no last call")
        };
        for step in before {
            match step {
                Step::By(node, call) => drop(self.play(&mut callers[*node], call)?),
                Step::Wait(time) => self.conductor.let_pass(*time)?,
            }
        }
        let measurement = self.count(&mut callers[CALLER], measured)?;
        self.conductor.with_time(|| callers.iter_mut().try_for_each(|caller| caller.call(&Call::Leave)))?;
        Ok(measurement)
    }

    /// Makes the script's files and nodes. It leaves the clock standing, and the cluster at rest.
    fn set_up(&mut self, top: &str, via: Via, idle: usize, nodes: usize) -> Result<Vec<Caller>> {
        let Self { conductor, cluster, dir, watch, .. } = self;
        let library = Route::Library(cluster.config_path());
        let mounts = if via == Via::Library { 0 } else { ACTORS };
        let mut callers = conductor.with_time(|| {
            Cluster::up(dir, &plan(idle))?;
            lay_out(&cluster.config_path(), top)?;
            await_merges(watch)?;
            *cluster = Cluster::up(dir, &plan(idle + mounts))?;
            let start = |node: usize| match node < mounts {
                true => Caller::start(via, &Route::Mount(cluster.mount(idle + node)), ""),
                false => Caller::start(Via::Library, &library, &format!("library-{node}")),
            };
            (0..nodes).map(start).collect::<Result<Vec<_>>>()
        })?;

        conductor.machines.clear();
        for process in cluster.ps() {
            conductor.machines.push(Machine {
                is_node: process.role == Role::Node,
                address: process.address.map(|address| address.parse()).transpose()?,
                name: if process.role == Role::Node { "idle".into() } else { process.name },
                processes: vec![process.pid],
            });
        }
        let first = conductor.machines.len() - mounts;
        conductor.machines.resize(first + nodes, Machine { is_node: true, ..Machine::default() });
        for (node, (machine, caller)) in conductor.machines[first..].iter_mut().zip(&callers).enumerate() {
            machine.name = if node == CALLER { "caller".into() } else { format!("other-{node}") };
            machine.processes.push(caller.pid());
        }
        // A new node takes some steps by its timers.
        conductor.let_pass(Duration::from_millis(500))?;
        callers.iter_mut().try_for_each(|caller| self.play(caller, &Call::Enter(top.into())).map(drop))?;
        Ok(callers)
    }

    fn place_of(&self, caller: &Caller) -> usize {
        self.conductor.machines.iter().position(|it| it.has(caller.pid())).expect("each was given a machine")
    }

    fn play(&mut self, caller: &mut Caller, call: &Call) -> Result<Traffic> {
        caller.tell(call)?;
        let traffic = self.conductor.follow([self.place_of(caller)].into_iter(), || caller.has_returned());
        let traffic = traffic.map_err(|error| error.context(format!("at {call:?}")))?;
        caller.outcome().map(|()| traffic)
    }

    fn count(&mut self, caller: &mut Caller, call: &Call) -> Result<Measurement> {
        let (before, requests) = (self.marks()?, caller.fuse_requests()?);
        let traffic = self.play(caller, call)?;
        let (requests, mut marks) = (caller.fuse_requests()? - requests, self.marks()?);
        marks.iter_mut().for_each(|(name, count)| *count -= before.get(name).unwrap_or(&0));
        marks.retain(|_, count| *count > 0);

        let (machines, own) = (&self.conductor.machines, self.place_of(caller));
        let reached = BTreeSet::from_iter(traffic.hops.iter().flat_map(BTreeMap::keys).map(|(_, to)| *to));
        let nodes = reached.into_iter().filter(|at| *at != own && machines[*at].is_node).count();
        let mark = |name: &str| marks.get(name).copied().unwrap_or(0) as f64;
        Ok(Measurement {
            counts: [
                traffic.awaited as f64 / 2.0,
                mark("journal_record"),
                mark("commit"),
                nodes as f64,
                requests as f64,
            ],
            explanation: format!("{}  The leader counted {marks:?}", explain(&traffic, machines)),
        })
    }

    fn marks(&mut self) -> Result<BTreeMap<String, u64>> {
        let status = self.conductor.without_time(|| await_status(&self.watch, |_| true))?;
        let asked = Vec::from_iter(
            (0..).zip(&self.conductor.machines).filter(|(_, it)| !it.is_node).map(|(at, _)| at),
        );
        self.conductor.follow(asked.into_iter(), || Ok(true)).map(|_| status.marks)
    }
}

impl Drop for Stage {
    fn drop(&mut self) {
        if let Err(error) = self.conductor.with_time(|| self.cluster.down()) {
            shoal_cluster::say(format_args!("shoal: can't stop the cluster: {error:#}"));
        }
    }
}

/// Replaces all that the volume holds by the files for one script. So its tree is one leaf, whatever was played before.
fn lay_out(config: &Path, top: &str) -> Result<()> {
    let (maker, mut entered) = (Library::join(config, "maker")?, None);
    block_on(empty(maker.node(), Ino::ROOT))?;
    fixture(top).iter().chain([&Call::Leave]).try_for_each(|call| caller::make(&maker, &mut entered, call))
}

async fn empty(node: &Node, dir: Ino) -> Result<()> {
    while let Some((name, entry)) = node.read_dir(dir, None, 1).await?.pop() {
        if entry.file_type == FileType::Directory {
            Box::pin(empty(node, entry.ino)).await?;
            node.rmdir(dir, &name).await?;
        } else {
            node.unlink(dir, &name).await?;
        }
    }
    Ok(())
}

fn await_merges(watch: &Watch) -> Result<()> {
    await_status(watch, |status| status.backlog.runs + status.backlog.chunks == 0).map(drop)
}

fn await_status(watch: &Watch, is_wanted: impl Fn(&Status) -> bool) -> Result<Status> {
    let began = Instant::now();
    loop {
        match watch.status() {
            Ok(status) if is_wanted(&status) => return Ok(status),
            Err(why) if began.elapsed() >= PATIENCE => return Err(why),
            _ => ensure!(began.elapsed() < PATIENCE, "the backlog isn't merged"),
        }
        crate::interrupt::check()?;
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// A line for each hop. Machines of one name are summed up.
fn explain(traffic: &Traffic, machines: &[Machine]) -> String {
    let describe = |(number, hop): (usize, &BTreeMap<(usize, usize), usize>)| {
        let mut sums = BTreeMap::<_, usize>::new();
        hop.iter().for_each(|((from, to), len)| {
            *sums.entry((&machines[*from].name, &machines[*to].name)).or_default() += len
        });
        let parts =
            Vec::from_iter(sums.iter().map(|((from, to), len)| format!("{from} to {to}, {len} bytes")));
        let after = if number > traffic.awaited { " (after the return)" } else { "" };
        format!("  {number:2}. {}{after}\n", parts.join("; "))
    };
    (1..).zip(&traffic.hops).map(describe).collect()
}
