//! The flags of `shoal bench faults` and `shoal bench judge`.

use std::path::PathBuf;
use std::time::Duration;

use clap::value_parser;

use crate::site::SiteArgs;

const MACHINES: &str = "Clients alone, on the --mounts of several machines, with faults from elsewhere";

#[derive(Debug, Clone, clap::Parser)]
pub struct Args {
    /// How long to inject faults
    #[arg(long, value_name = "S", value_parser = value_parser!(u64).range(1..=1_000_000))]
    pub secs: u64,
    /// Pieces of work offered a second in all, each of a few calls [default: 200 a node, 1500 at most]
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..=1_000_000))]
    pub rate: Option<u64>,
    /// Fill the volume, and empty it again, every half minute. Give a small --size
    #[arg(long)]
    pub fill: bool,
    /// Cut the volume into many shards, and aim half the faults at helping servers. In a development build
    /// those also return wrong or late results now and then
    #[arg(long, requires = "dir")]
    pub helpers: bool,
    /// The --store is on the Ceph that `bench/ceph` runs in DIR; its daemons get the stores' faults
    #[arg(long, value_name = "DIR", requires = "dir")]
    pub ceph: Option<PathBuf>,
    /// Decides the order of the faults, and what clients choose to do
    #[arg(long, value_name = "X", default_value_t = 1)]
    pub seed: u64,
    /// Print the result as one line of JSON, and no progress
    #[arg(long)]
    pub json: bool,
    /// Keep the record of every call here [default: D/record/RUN]
    #[arg(long, value_name = "DIR", required_unless_present = "dir")]
    pub record: Option<PathBuf>,

    /// When the run starts, in seconds since 1970. It names the run, and is the same on all machines
    #[arg(long, help_heading = MACHINES, value_name = "T", required_unless_present = "dir")]
    #[arg(conflicts_with = "dir")]
    pub start: Option<u64>,
    /// How many nodes there are on all machines together
    #[arg(long, help_heading = MACHINES, value_name = "N", requires = "start")]
    pub total_nodes: Option<u32>,
    /// The number of this machine's first node
    #[arg(long, help_heading = MACHINES, value_name = "K", requires = "total_nodes", default_value_t = 0)]
    pub first_node: u32,

    #[command(flatten)]
    pub site: SiteArgs,
}

#[derive(Debug, Clone, clap::Parser)]
pub struct JudgeArgs {
    /// The --record of each machine
    #[arg(required = true, value_name = "DIR")]
    pub records: Vec<PathBuf>,
    /// How far the machines' clocks may differ
    #[arg(long, value_parser = humantime::parse_duration, default_value = "0s")]
    pub skew: Duration,
    /// Take only this much from the start, which must have passed if the run is still going
    #[arg(long, value_parser = humantime::parse_duration)]
    pub first: Option<Duration>,
    #[arg(long)]
    pub json: bool,
}
