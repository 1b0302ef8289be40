//! The flags of `shoal bench ingest`. Their defaults are the main job.

use std::io::{self, Write};
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::value_parser;
use serde::{Deserialize, Serialize};

use super::blows::BlowArgs;
use super::hold::HoldArgs;
use super::workload::{Job, SURVEYS};
use crate::site::SiteArgs;

const VARIATIONS: &str = "Variations, to find out what each part costs";
const EARLIER: &str = "Earlier runs on the volume";
const MACHINES: &str = "One run on several machines, each with its own --mounts or --config";

#[derive(Debug, Clone, clap::Parser)]
pub struct Args {
    /// How long to write
    #[arg(long, value_name = "S", value_parser = value_parser!(u64).range(1..=1_000_000))]
    pub secs: u64,
    /// Offer this many files a second in all, rather than as many as are taken
    #[arg(long, value_name = "FILES_PER_S", value_parser = value_parser!(u64).range(1..))]
    pub rate: Option<u64>,
    /// Decides the files' directories, sizes and tags, and who searches when
    #[arg(long, value_name = "X", default_value_t = 1)]
    pub seed: u64,
    /// Print the result as one line of JSON, and no progress
    #[arg(long)]
    pub json: bool,
    /// Sum up each period of so many seconds on standard error, even with --json [default: 60, without --json]
    #[arg(long, value_name = "S", value_parser = value_parser!(u64).range(1..))]
    every: Option<u64>,

    #[command(flatten)]
    pub shape: Shape,

    /// Searches a second, over all nodes
    #[arg(long, help_heading = VARIATIONS, value_name = "N", default_value_t = 50, conflicts_with = "no_searches")]
    #[arg(value_parser = value_parser!(u64).range(1..=100_000))]
    pub searches_per_s: u64,
    /// Tell a library node, for each N files, the names of those that will go to shared directories
    #[arg(long, help_heading = VARIATIONS, value_name = "N", value_parser = value_parser!(u64).range(2..=256))]
    pub names_ahead: Option<u64>,
    /// Make no searches but the scan and the audit's
    #[arg(long, help_heading = VARIATIONS)]
    pub no_searches: bool,
    /// Don't scan the busiest survey while writing
    #[arg(long, help_heading = VARIATIONS)]
    pub no_scan: bool,
    /// Read no file back before the audit
    #[arg(long, help_heading = VARIATIONS)]
    pub no_reads: bool,
    /// Don't search for what earlier runs wrote to the volume
    #[arg(long, help_heading = EARLIER)]
    pub no_earlier_runs: bool,
    /// Retag and delete the files of earlier runs, and of a fill, as well as this run's
    #[arg(long, help_heading = EARLIER, conflicts_with = "no_earlier_runs")]
    pub change_earlier: bool,
    /// The name of that fill
    #[arg(long, help_heading = EARLIER, value_name = "NAME", default_value = "fill", requires = "change_earlier")]
    pub fill: String,
    /// Where the first machine keeps what runs have done, for a cluster that isn't in --dir
    #[arg(long, help_heading = EARLIER, value_name = "DIR", conflicts_with = "dir")]
    pub records: Option<PathBuf>,
    /// For mounts that keep nothing to read back.
    #[arg(skip)]
    pub no_audit: bool,

    /// A name for the run, new to the volume [default: a random one]
    #[arg(long, value_name = "NAME", conflicts_with = "dir")]
    run: Option<String>,

    /// Where the machine with node 0 listens, and the others find it. It prints the report
    #[arg(long, help_heading = MACHINES, value_name = "HOST:PORT", requires = "total_nodes", conflicts_with = "dir")]
    pub meet: Option<String>,
    /// How many nodes there are on all machines together
    #[arg(long, help_heading = MACHINES, value_name = "N", requires = "meet")]
    total_nodes: Option<u32>,
    /// The number of this machine's first node
    #[arg(long, help_heading = MACHINES, value_name = "K", requires = "total_nodes", default_value_t = 0)]
    first_node: u32,

    #[command(flatten)]
    pub site: SiteArgs,

    #[command(flatten)]
    pub blows: BlowArgs,

    #[command(flatten)]
    pub backlog: HoldArgs,
}

/// What is written.
#[derive(Debug, Clone, Serialize, Deserialize, clap::Parser)]
pub struct Shape {
    /// `standard` is 0 to 128 bytes in 95% of files and 4 KiB in the rest
    #[arg(long, value_name = "standard|BYTES", default_value = "standard")]
    pub payload: Payload,
    /// Writing threads on each node
    #[arg(long, help_heading = VARIATIONS, value_name = "N", default_value_t = 2)]
    #[arg(value_parser = value_parser!(u32).range(1..=256))]
    pub writers: u32,
    /// The share of files that go to directories that all nodes write
    #[arg(long, help_heading = VARIATIONS, value_name = "PERCENT", default_value_t = 5)]
    #[arg(value_parser = value_parser!(u64).range(0..=100))]
    pub shared_percent: u64,
    /// How many such directories there are
    #[arg(long, help_heading = VARIATIONS, value_name = "N", default_value_t = 100)]
    #[arg(value_parser = value_parser!(u32).range(1..=i64::from(SURVEYS)))]
    pub shared_dirs: u32,
    /// Files in each directory that a writer makes for itself
    #[arg(long, help_heading = VARIATIONS, value_name = "N", default_value_t = 1000)]
    #[arg(value_parser = value_parser!(u64).range(1..=1 << 40))]
    pub files_per_dir: u64,
    /// Earlier files that are retagged or deleted for every 100 written
    #[arg(long, help_heading = VARIATIONS, value_name = "PERCENT", default_value_t = 1)]
    #[arg(value_parser = value_parser!(u64).range(0..=50))]
    pub change_percent: u64,
    /// The share of those that are deleted
    #[arg(long, help_heading = VARIATIONS, value_name = "PERCENT", default_value_t = 50)]
    #[arg(value_parser = value_parser!(u64).range(0..=100))]
    pub delete_percent: u64,
    /// Name files at random rather than in series
    #[arg(long, help_heading = VARIATIONS)]
    pub random_names: bool,
    /// Put a file's number before its writer's, so that no writer's names sort together
    #[arg(long, help_heading = VARIATIONS, conflicts_with = "random_names")]
    pub interleaved_names: bool,
    /// Create each file by its path in the run, rather than in a directory kept open
    #[arg(long, help_heading = VARIATIONS)]
    pub full_paths: bool,
    /// Set no tags, and so make no searches and no retags
    #[arg(long, help_heading = VARIATIONS)]
    pub no_tags: bool,
}

impl Default for Shape {
    fn default() -> Self {
        clap::Parser::parse_from(["ingest"])
    }
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Payload {
    Standard,
    Bytes(u64),
}

impl FromStr for Payload {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.parse::<ByteSize>() {
            _ if text == "standard" => Ok(Payload::Standard),
            // Each writer holds a file in memory.
            Ok(size) if size <= ByteSize::gib(1) => Ok(Payload::Bytes(size.0)),
            _ => Err("give `standard`, or a size of at most 1GiB"),
        }
    }
}

impl Args {
    /// Shows progress.
    pub(crate) fn tell(&self, line: &str) {
        if !self.json {
            // The terminal may be gone, and there is still a cluster to stop.
            drop(writeln!(io::stderr(), "{line}"));
        }
    }

    pub(super) fn every(&self) -> Option<u64> {
        self.every.or((!self.json).then_some(60))
    }

    pub(super) fn is_first_machine(&self) -> bool {
        self.first_node == 0
    }

    /// What all machines of a run must agree on.
    pub(super) fn terms(&self) -> String {
        let Self { secs, rate, seed, shape, no_searches, no_scan, no_reads, total_nodes, .. } = self;
        let terms = serde_json::json!({
            "secs": secs, "rate": rate, "seed": seed, "shape": shape, "total_nodes": total_nodes,
            "no_searches": no_searches, "no_scan": no_scan, "no_reads": no_reads,
            "searches_per_s": self.searches_per_s,
        });
        terms.to_string()
    }

    pub(super) fn job(&self) -> Result<Job> {
        let run = self.run.clone().unwrap_or_else(|| {
            (0..6).filter_map(|_| char::from_digit(rand::random_range(0..36), 36)).collect()
        });
        let (first, local) = (self.first_node, self.site.node_count());
        let job = Job::new(run, self.seed, first, local, self.total_nodes, self.shape.clone())?;
        ensure!(self.blows.at() < Some(self.secs), "a fault must come before --secs are over");
        ensure!(job.nodes > 1 || !self.blows.strike_a_node(), "the only node can't be struck");
        Ok(job)
    }
}
