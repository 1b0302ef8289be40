//! The benchmarks, and the demo. Each checks the answers that it gets, and its module says how closely.
//!
//! `ingest` is the main job, and `faults` tests the promises. [`Bench`] lists the others. They share a cluster
//! to run on (`site`), a process for each node (`crew`), one way to use a node whether it is mounted or linked
//! in (`client`), and a watch on the cluster while it works (`monitor`, `memory`).

#![deny(clippy::print_stdout, clippy::print_stderr)]

/// The standard one panics if the reader has gone, which would leave the benchmark's cluster running.
macro_rules! println {
    ($($text:tt)*) => {
        _ = std::io::Write::write_fmt(&mut std::io::stdout(), format_args!("{}\n", format_args!($($text)*)))
    };
}

mod ceiling;
mod client;
mod clock;
mod compact;
mod costs;
mod crew;
mod crowd;
mod data;
pub mod demo;
mod draw;
mod faults;
mod fill;
mod ingest;
mod interrupt;
mod libc_calls;
mod memory;
mod monitor;
mod namespace;
mod network;
mod retag;
mod search;
mod site;
mod size;

use anyhow::Result;

/// `shoal bench`. The program must be reachable under that name, since it starts copies of itself.
#[derive(Debug, clap::Subcommand)]
pub enum Bench {
    /// The main job: tagged ingest under search, with every answer checked
    Ingest(Box<ingest::Args>),
    /// One node's part of `ingest`, which starts it
    #[command(hide = true)]
    IngestWorker,
    /// The main job's writers in their own directories: on mounts that do nothing, then on ours
    Ceiling(Box<ingest::Args>),
    /// One of the mounts that do nothing, for `ceiling`, which starts it
    #[command(hide = true)]
    CeilingMount,
    /// Fill a volume with the main job's names and tags, in empty files. Run it again to resume
    Fill(Box<fill::Args>),
    /// One node's part of `fill`, which starts it
    #[command(hide = true)]
    FillWorker,
    /// Time each kind of search on a volume that `fill` has made, then see how many a second are served
    Search(Box<search::Args>),
    /// One node's part of `search`, which starts it
    #[command(hide = true)]
    SearchWorker,
    /// Retag random files of a volume that `fill` has made: in bulk by number and by path, then one at a time
    Retag(Box<retag::Args>),
    /// One node's part of `retag`, which starts it
    #[command(hide = true)]
    RetagWorker,
    /// Join thousands of library nodes at once, and see that none is fenced, even by a failover
    Crowd(Box<crowd::Args>),
    /// Syncs, large files and 4 KiB files: on a bare store, then through the file system
    Data(Box<data::Args>),
    /// Fill one directory with 100 million files, list it, add to it and remove it
    Directory(size::directory::Args),
    /// Break free space into 100 million pieces, and time failovers and mounts
    Fragments(size::fragments::Args),
    /// Build a large tag index; then compact it, scan it and delete it, measuring from outside
    Compact(Box<compact::Args>),
    /// Run a command beside a cluster on an emulated network, and count the packets of each link
    Network(Box<network::Args>),
    /// Count the round trips, records, commits, nodes and FUSE requests of each common operation. It takes root, and a development build
    #[command(hide = !shoal_env::conducted::IS_BUILT)]
    Costs(costs::Args),
    /// One node's part of `costs`, which starts it
    #[command(hide = true)]
    CostsCaller,
    /// Kill, pause and cut off processes under load, and check all that clients saw against the promises
    Faults(Box<faults::Args>),
    /// Check a record that `faults` kept
    Judge(faults::JudgeArgs),
    /// One node's part of `faults`, which starts it
    #[command(hide = true)]
    FaultsWorker,
}

impl Bench {
    pub fn run(self) -> Result<()> {
        match self {
            Bench::Ingest(args) => ingest::run(&args),
            Bench::IngestWorker => ingest::worker::run(),
            Bench::Ceiling(args) => ceiling::run(*args),
            Bench::CeilingMount => ceiling::serve(),
            Bench::Fill(args) => fill::run(*args),
            Bench::FillWorker => fill::worker::run(),
            Bench::Search(args) => search::run(*args),
            Bench::SearchWorker => search::crowd::serve(),
            Bench::Retag(args) => retag::run(*args),
            Bench::RetagWorker => retag::worker::run(),
            Bench::Crowd(args) => crowd::run(*args),
            Bench::Data(args) => data::run(&args),
            Bench::Directory(args) => size::directory::run(&args),
            Bench::Fragments(args) => size::fragments::run(&args),
            Bench::Compact(args) => compact::run(&args),
            Bench::Network(args) => network::run(&args),
            Bench::Costs(args) => costs::run(&args),
            Bench::CostsCaller => costs::caller::run(),
            Bench::Faults(args) => faults::run(&args),
            Bench::Judge(args) => faults::judge(&args),
            Bench::FaultsWorker => faults::worker::run(),
        }
    }
}
