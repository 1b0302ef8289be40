//! Benchmarks that make one thing very large, to show that nothing else grows with it.
//!
//! Each brings up a cluster with one mount, on which it measures. The bulk of the work is done by
//! nodes in this process, which are many times faster. `journal/measurements/size.md` has the results.

pub mod directory;
pub mod fragments;
mod zeros;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Instant;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use futures::executor::block_on;
use serde::Serialize;
use shoal_check::Report;
use shoal_cluster::{Bar, Cluster, Plan, say};
use shoal_env::Threads;
use shoal_node::Node;

use crate::{interrupt, memory};

#[derive(Debug, clap::Args)]
pub struct Place {
    /// Make a new cluster here
    #[arg(long, value_name = "D")]
    dir: PathBuf,
    /// How many nodes share the work
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = clap::value_parser!(u64).range(1..=1000))]
    nodes: u64,
    /// Change a setting of every server and node, such as merge_delay=1s
    #[arg(long = "set", value_name = "NAME=VALUE")]
    settings: Vec<String>,
    /// Print each step as a line of JSON
    #[arg(long)]
    json: bool,
}

/// Dropping it stops the cluster.
struct Rig<'a> {
    place: &'a Place,
    cluster: Cluster,
}

#[derive(Serialize)]
struct Step<'a> {
    step: &'a str,
    secs: f64,
    /// Of the entries or fragments that it dealt with.
    count: u64,
    /// The most that any one process of each role held meanwhile. `bench` holds all the working nodes.
    peak_mib: BTreeMap<String, u64>,
}

impl<'a> Rig<'a> {
    fn up(place: &'a Place) -> Result<Self> {
        interrupt::catch()?;
        let is_new = fs::read_dir(&place.dir).map_or(true, |mut entries| entries.next().is_none());
        ensure!(is_new, "{} isn't empty, and this benchmark needs a new volume", place.dir.display());
        let plan = Plan { settings: place.settings.clone(), ..Plan::default() };
        Ok(Self { place, cluster: Cluster::up(&place.dir, &plan)? })
    }

    /// Does and reports one step, which gives its count.
    fn step(&self, step: &str, work: impl FnOnce() -> Result<u64>) -> Result<()> {
        let processes = || {
            let alive = self.cluster.ps().into_iter().filter(|process| process.alive);
            alive.map(|it| (it.role.to_string(), it.pid)).chain([("bench".into(), std::process::id())])
        };
        processes().for_each(|(_, pid)| _ = memory::forget_peak(pid));
        let began = Instant::now();
        let count = Bar::during(step, work).with_context(|| format!("at the step `{step}`"))?;
        let (secs, mut peak_mib) = (began.elapsed().as_secs_f64(), BTreeMap::new());
        for (role, pid) in processes() {
            let most: &mut u64 = peak_mib.entry(role).or_default();
            *most = memory::peak(pid).map_or(0, |peak| peak.0 >> 20).max(*most);
        }
        if self.place.json {
            println!("{}", serde_json::to_string(&Step { step, secs, count, peak_mib })?);
        } else {
            let peaks = Vec::from_iter(peak_mib.iter().map(|(role, mib)| format!("{role} {mib:4}")));
            println!("{step:28}{count:>11} in {secs:7.2} s; MiB at most: {}", peaks.join(", "));
        }
        Ok(())
    }

    /// Has each working node join, do its part and leave, and adds up their counts.
    fn on_nodes(&self, work: impl AsyncFn(&Node, u64) -> Result<u64> + Sync) -> Result<u64> {
        let config = self.cluster.access();
        let part = |number: u64| {
            let (env, devices) = config.connect(Threads::NODE)?;
            block_on(async {
                let (devices, name) =
                    (devices.into_iter().map(zeros::spared).collect(), format!("bench-{number}"));
                let node = Node::join(&env, devices, &name, config.settings.clone()).await?;
                let count = work(&node, number).await?;
                node.leave().await?;
                anyhow::Ok(count)
            })
        };
        thread::scope(|scope| {
            let parts = Vec::from_iter((0..self.place.nodes).map(|number| scope.spawn(move || part(number))));
            parts.into_iter().map(|part| part.join().expect("a panic is a bug")).sum()
        })
    }

    /// One node's share of `total`.
    fn share(&self, total: u64, node: u64) -> u64 {
        (total + node) / self.place.nodes
    }

    /// Stops the cluster, and gives the check of its volume, which must be clean.
    fn check(&self) -> Result<Report> {
        self.cluster.down()?;
        let (dir, mut report) = (self.place.dir.clone(), Report::default());
        self.step("check", || {
            report =
                interrupt::unless_interrupted(move || shoal_cluster::check_with(&dir, &Default::default()))?;
            ensure!(report.is_clean(), "{} problems; {}", report.problems.len(), report.problems[0]);
            Ok(report.files)
        })?;
        Ok(report)
    }
}

impl Drop for Rig<'_> {
    fn drop(&mut self) {
        if let Err(error) = self.cluster.down() {
            say(format_args!("shoal: can't stop the cluster: {error:#}"));
        }
    }
}
