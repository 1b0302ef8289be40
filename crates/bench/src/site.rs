//! Where a benchmark runs: on a cluster that it brings up, on one that is running, or on any mounts.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use futures::executor::block_on;
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use shoal_cluster::{Cluster, Config, Plan, Process, say};
use shoal_disk::{Access, Device, Traffic};
use shoal_env::{Env, Threads};
use shoal_format::status::Status;

use crate::client::{Mounted, Route};
use crate::network::{Network, NetworkArgs};

/// For an answer from the leader or a store.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, clap::Args)]
#[command(group = clap::ArgGroup::new("place").required(true))]
#[command(mut_group("ClusterArgs", |group| group.conflicts_with_all(["mounts", "config"])))]
#[command(mut_group("NetworkArgs", |group| group.conflicts_with_all(["mounts", "config", "outside"])))]
pub struct SiteArgs {
    /// Bring a cluster up here, reopening the volume if there is one
    #[arg(long, group = "place", requires = "nodes", value_name = "D")]
    pub dir: Option<PathBuf>,
    /// Run on these mounts instead, of any file system
    #[arg(long, group = "place", num_args = 1.., value_name = "MOUNT")]
    pub mounts: Vec<PathBuf>,
    /// Join library nodes to the running cluster that this file describes instead
    #[arg(long, group = "place", requires = "nodes", value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// How many nodes write. They take --mounts in turn [default: one for each of those]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=10_000))]
    pub nodes: Option<u32>,
    /// Write through FUSE mounts, do that as under `shoal run`, or link a node into each writing process [default: mount; for `fill`, library]
    #[arg(long)]
    pub via: Option<Via>,

    #[command(flatten)]
    pub cluster: ClusterArgs,

    #[command(flatten)]
    pub network: NetworkArgs,
}

#[derive(Debug, Clone, clap::Args)]
#[command(next_help_heading = "The cluster in --dir")]
pub struct ClusterArgs {
    /// How many servers stand for election [default: 3]
    #[arg(long, value_name = "N")]
    servers: Option<usize>,
    /// How many stores a new volume spans [default: 1]
    #[arg(long, value_name = "N")]
    stores: Option<usize>,
    /// The size of a new volume [default: 2PiB]
    #[arg(long)]
    size: Option<ByteSize>,
    /// Start no store, but put a new volume on this disk, such as rbd:POOL/IMAGE
    #[arg(long = "store", value_name = "ADDRESS", conflicts_with_all = ["stores", "size"])]
    outside: Vec<String>,
    // Off by default, so that figures include TLS. Turn it on to see what TLS costs: 7 to 15% in one run of the store's
    // benchmark (journal/decisions/010-the-store.md).
    /// Neither authenticate nor encrypt connections
    #[arg(long)]
    no_tls: bool,
    /// Change a setting of every server and node, such as merge_delay=1s
    #[arg(long = "set", value_name = "NAME=VALUE")]
    settings: Vec<String>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Via {
    Mount,
    Preload,
    Library,
}

impl ClusterArgs {
    pub fn has_outside_disks(&self) -> bool {
        !self.outside.is_empty()
    }
}

impl SiteArgs {
    /// A cluster in `dir`, with no mounts.
    pub fn for_library(dir: &Path, nodes: u32, cluster: &ClusterArgs) -> Self {
        let (dir, cluster) = (Some(dir.to_owned()), cluster.clone());
        Self {
            dir,
            mounts: Vec::new(),
            config: None,
            nodes: Some(nodes),
            via: Some(Via::Library),
            cluster,
            network: NetworkArgs::default(),
        }
    }

    /// For a benchmark that has only library nodes. False if mounts were asked for.
    pub fn default_to_library(&mut self) -> bool {
        self.mounts.is_empty() && *self.via.get_or_insert(Via::Library) == Via::Library
    }

    /// With these too, unless `--set` says otherwise.
    pub fn with_settings<'a>(&self, usual: impl Iterator<Item = &'a str>) -> Self {
        let mut args = self.clone();
        args.cluster.settings.splice(..0, usual.map(String::from));
        args
    }

    pub fn node_count(&self) -> u32 {
        self.nodes.unwrap_or(self.mounts.len() as u32)
    }

    pub fn via(&self) -> Via {
        self.via.unwrap_or(if self.config.is_some() { Via::Library } else { Via::Mount })
    }
}

/// Dropping it stops the cluster, if that is our own.
pub struct Site {
    /// By node.
    pub routes: Vec<Route>,
    watch: Option<Watch>,
    own: Option<Cluster>,
    network: Option<Network>,
}

/// How to ask the leader for its status.
#[derive(Clone)]
pub enum Watch {
    Stores(Env, Vec<Arc<dyn Device>>),
    Mount(PathBuf),
}

impl Watch {
    /// One try, which fails between leaders.
    pub fn status(&self) -> Result<Status> {
        match self {
            Watch::Stores(env, devices) => {
                let asked = block_on(env.timeout(PATIENCE, shoal_node::status(env, devices)));
                Ok(asked.ok().context("the leader doesn't answer")??)
            }
            Watch::Mount(mount) => Ok(shoal_fuse::status(mount)?),
        }
    }
}

impl Site {
    pub fn open(args: &SiteArgs) -> Result<Self> {
        // These benchmarks save by `fsync`. A cluster that is running keeps to the default.
        let only_fsync_saves = !args.dir.as_deref().is_some_and(is_running);
        Self::open_with(args, Plan { only_fsync_saves, ..Plan::default() })
    }

    /// A cluster of our own follows `usual` wherever `args` say nothing.
    pub fn open_with(args: &SiteArgs, usual: Plan) -> Result<Self> {
        let nodes = args.node_count() as usize;
        let mut site = Self { routes: Vec::new(), watch: None, own: None, network: None };
        let config = match (&args.dir, &args.config) {
            (Some(dir), _) if args.network.is_emulated() => {
                ensure!(!is_running(dir), "the cluster is running on the real network; `shoal down` first");
                crate::namespace::enter()?;
                let cluster = site.own.insert(bring_up(dir, args, Plan { own_groups: true, ..usual })?);
                let library_nodes = if args.via() == Via::Library { nodes } else { 0 };
                site.network = Some(Network::start(&args.network, &cluster.ps(), library_nodes)?);
                cluster.config_path()
            }
            (Some(dir), _) => site.own.insert(bring_up(dir, args, usual)?).config_path(),
            (None, Some(config)) => {
                ensure!(args.via() == Via::Library, "--config is for library nodes; use --mounts for mounts");
                config.clone()
            }
            (None, None) => {
                ensure!(args.via() != Via::Library, "--mounts can't be used --via library; use --config");
                for mount in args.mounts.iter().cycle().take(nodes) {
                    ensure!(mount.is_dir(), "{} isn't a directory", mount.display());
                    site.routes.push(Route::Mount(mount.clone()));
                }
                if Mounted::is_shoal(&args.mounts[0]) {
                    site.watch = Some(Watch::Mount(args.mounts[0].clone()));
                }
                return Ok(site);
            }
        };
        let (env, devices) = Config::load(&config)?.connect(Threads::NODE)?;
        site.watch = Some(Watch::Stores(env, devices));
        site.routes = match (&site.own, args.via()) {
            (Some(cluster), Via::Mount | Via::Preload) => {
                (0..nodes).map(|node| Route::Mount(cluster.mount(node))).collect()
            }
            _ => vec![Route::Library(config); nodes],
        };
        Ok(site)
    }

    /// `None` on another file system.
    pub fn watch(&self) -> Option<&Watch> {
        self.watch.as_ref()
    }

    pub fn cluster(&self) -> Option<&Cluster> {
        self.own.as_ref()
    }

    pub fn network(&self) -> Option<&Network> {
        self.network.as_ref()
    }

    /// Of each store of our own cluster, if all answer.
    pub fn traffic(&self) -> Option<Vec<Traffic>> {
        let (Some(_), Some(Watch::Stores(env, devices))) = (&self.own, &self.watch) else { return None };
        let ask = async |device: &Arc<dyn Device>| device.open(Access::Observer).await?.traffic().await;
        devices.iter().map(|device| block_on(env.timeout(PATIENCE, ask(device))).ok()?.ok()?).collect()
    }

    pub fn leader(&self) -> Result<Process> {
        let processes = self.cluster().context("only the leader of a cluster in --dir is known")?.ps();
        processes.into_iter().find(|process| process.leader).context("there is no leader")
    }

    /// The pid behind a node's mount, in a cluster of our own.
    pub fn mount_process(&self, node: usize) -> Option<u32> {
        let (name, processes) = (format!("node-{node}"), self.cluster()?.ps());
        let is_mounted = matches!(self.routes[node], Route::Mount(_));
        processes.into_iter().find(|process| is_mounted && process.name == name).map(|process| process.pid)
    }

    /// Stops the cluster, if that is our own. Gives its [crashes](Cluster::crashes), those as it stopped too.
    pub fn close(mut self) -> Result<Vec<String>> {
        self.own.take().map_or(Ok(Vec::new()), |cluster| cluster.down().map(|()| cluster.crashes()))
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        if let Some(Err(error)) = self.own.take().map(|cluster| cluster.down()) {
            say(format_args!("shoal: can't stop the cluster: {error:#}"));
        }
    }
}

pub fn is_running(dir: &Path) -> bool {
    Cluster::open(dir).is_ok_and(|it| it.ps().iter().any(|process| process.alive))
}

pub fn signal(pid: u32, signal: Signal) -> Result<()> {
    Ok(kill_process(Pid::from_raw(pid as i32).context("the process has never run")?, signal)?)
}

fn bring_up(dir: &Path, args: &SiteArgs, usual: Plan) -> Result<Cluster> {
    let mounted = args.via() != Via::Library;
    let asked = &args.cluster;
    let plan = Plan {
        nodes: if mounted { args.node_count() as usize } else { 0 },
        servers: asked.servers.unwrap_or(usual.servers),
        stores: asked.stores.unwrap_or(usual.stores),
        size: asked.size.map_or(usual.size, |size| size.0),
        outside: asked.outside.clone(),
        tls: !asked.no_tls,
        settings: asked.settings.clone(),
        ..usual
    };
    Cluster::up(dir, &plan)
}
