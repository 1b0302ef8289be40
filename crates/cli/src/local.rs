//! `up`, `ps`, `restart` and `down`: a cluster on one machine.

use std::fmt::Write;
use std::path::PathBuf;

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use shoal_cluster::{Cluster, Plan, Role, Watch};

use crate::{logging, print, print_json, reach};

#[derive(Args)]
pub struct Up {
    /// Holds everything. Formatted only if it is empty; otherwise its volume is reopened
    #[arg(long)]
    dir: PathBuf,
    /// Mounted at DIR/mnt/0, DIR/mnt/1 and so on
    #[arg(long, default_value_t = Plan::default().nodes)]
    nodes: usize,
    #[arg(long, default_value_t = Plan::default().servers)]
    servers: usize,
    /// How many stores a new volume is spread over
    #[arg(long, default_value_t = Plan::default().stores)]
    stores: usize,
    /// The size of a new volume. It takes up only what is written
    #[arg(long, default_value_t = ByteSize(Plan::default().size))]
    size: ByteSize,
    /// Start no store, but put a new volume on this disk, such as rbd:POOL/IMAGE. For an old volume, name each
    /// added disk that has moved, and each that a copy has outside DIR
    #[arg(long = "store", value_name = "ADDRESS", conflicts_with_all = ["stores", "size", "power_loss"])]
    outside: Vec<String>,
    /// Say what the disks in DIR are: latest, restore, or copy NAME. See `shoal claim --help`
    #[arg(long, num_args = 1..=2)]
    claim: Vec<String>,
    /// For a claim: a witness outside DIR that is gone for good
    #[arg(long, value_name = "NAME", value_delimiter = ',', requires = "claim")]
    without: Vec<String>,
    /// The disks in DIR are the copy with this name. That is remembered, as it is after --claim copy
    #[arg(long, value_name = "NAME", value_parser = reach::copy_name)]
    copy: Option<String>,
    // Off by default: `Trust::no_tls` in reach.rs says what it gains, why, and when to use it (journal/decisions/010-the-store.md).
    /// Let anybody on this machine in, and encrypt nothing
    #[arg(long)]
    no_tls: bool,
    // Off by default: store/mod.rs says what it gains, why, and when to use it (journal/decisions/156-a-store-that-fails-over.md).
    /// Give each store a standby, which takes over when that exits
    #[arg(long)]
    standby_stores: bool,
    /// Serve no metrics. Otherwise anybody on this machine can read them
    #[arg(long)]
    no_metrics: bool,
    /// Log one JSON object a line, as SHOAL_LOG_FORMAT=json does
    #[arg(long)]
    json_logs: bool,
    // Off by default: mount.rs says what it gains, why, and when to use it (journal/bugs/L09-unheard-syncfs.md).
    /// Give this to each mount; see `shoal mount --help`
    #[arg(long)]
    only_fsync_saves: bool,
    // Off by default: store/mod.rs says what it gains, why, and when to use it (journal/decisions/022-faults-under-load.md).
    /// For tests: a store that is killed loses what it hadn't flushed
    #[arg(long)]
    power_loss: bool,
    /// Change a setting, such as lease=2s, until the next `up`
    #[arg(long = "set", value_name = "NAME=VALUE", value_parser = reach::assignment)]
    settings: Vec<String>,
}

impl Up {
    pub fn run(self) -> Result<()> {
        let Up {
            dir,
            nodes,
            servers,
            stores,
            size,
            outside,
            claim,
            without,
            copy,
            no_tls,
            standby_stores,
            no_metrics,
            json_logs,
            power_loss,
            only_fsync_saves,
            settings,
        } = self;
        let plan = Plan {
            nodes,
            servers,
            stores,
            size: size.0,
            outside,
            claim: (!claim.is_empty()).then(|| crate::claim::parse(&claim, without)).transpose()?,
            copy,
            tls: !no_tls,
            standby_stores,
            power_loss,
            only_fsync_saves,
            settings,
            watch: Watch { no_metrics, json_logs: json_logs || logging::wants_json() },
            ..Plan::default()
        };
        let cluster = Cluster::up(&dir, &plan)?;
        let first = cluster.mount(0);
        print(&match nodes {
            0 => "The cluster is up, with no mounts.\n".to_owned(),
            1 => format!("Mounted at {}\n", first.display()),
            _ => format!("Mounted at {} to {}\n", first.display(), cluster.mount(nodes - 1).display()),
        })
    }
}

#[derive(Args)]
pub struct Ps {
    /// As given to `up`
    #[arg(long)]
    dir: PathBuf,
    #[arg(long)]
    json: bool,
}

impl Ps {
    pub fn run(self) -> Result<()> {
        let processes = Cluster::open(&self.dir)?.ps();
        if self.json {
            return print_json(&processes);
        }
        let width = processes.iter().map(|process| process.name.len()).fold(10, usize::max);
        let mut table = format!("{:width$} {:>8}  {:7} AT\n", "NAME", "PID", "STATE");
        for process in processes {
            let state = match (process.alive, process.leader) {
                (false, _) => "dead",
                (true, false) if process.role == Role::StandbyStore => "standby",
                (true, false) => "alive",
                (true, true) => "leader",
            };
            let at =
                process.address.unwrap_or_else(|| process.mount.unwrap_or_default().display().to_string());
            writeln!(table, "{:width$} {:>8}  {state:7} {at}", process.name, process.pid)?;
        }
        print(&table)
    }
}

#[derive(Args)]
pub struct Restart {
    /// As given to `up`
    #[arg(long)]
    dir: PathBuf,
    /// As `ps` shows it, such as node-3
    name: String,
}

impl Restart {
    pub fn run(self) -> Result<()> {
        Cluster::open(&self.dir)?.restart(&self.name)
    }
}

#[derive(Args)]
pub struct Down {
    /// As given to `up`
    #[arg(long)]
    dir: PathBuf,
}

impl Down {
    pub fn run(self) -> Result<()> {
        Cluster::open(&self.dir)?.down()
    }
}
