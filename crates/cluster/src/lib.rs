//! A cluster on one machine: the processes of `shoal up`. Every call blocks.
//!
//! Nothing supervises the processes. All that is known of them is in one directory, so any number
//! of commands can work on a cluster at once, and each can be killed at any point.
//!
//! ```text
//! cluster.toml   which processes there are    store/N        a disk
//! shoal.toml     how to reach the volume      mnt/N          a node's mount
//! keys/          for TLS                      log/NAME.log   what a process printed
//! prometheus/    how to watch it              run/NAME.pid   whether it lives, is ready, and leads
//! lock           one command at a time        seen/          the servers' one witness
//!                                             stores-seen/   the first store's
//! ```
//!
//! Two rules keep these commands from hanging on the faults that they are there to repair: they
//! learn the state of a process without asking it, and they never look inside a mount.

#![deny(clippy::print_stdout, clippy::print_stderr)]

mod bar;
mod check;
mod config;
mod down;
mod identity;
mod links;
mod manifest;
mod memory;
mod mounts;
mod online_check;
mod opening;
mod pid_file;
mod preload;
mod prometheus;
mod start;
pub mod state_dir;
mod trust;
mod up;
mod whole;

use std::fs::{DirBuilder, File, OpenOptions};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ExitStatus};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::executor::block_on;
use parking_lot::Mutex;
use serde::Serialize;
use shoal_disk::witness::Witness;
use shoal_env::{Env, Threads};
use shoal_format::status::Status;
use shoal_format::witness;

pub use crate::preload::preload_variables;
pub use bar::{Bar, say};
pub use check::{check, check_with, check_with_added};
pub use config::{Config, DEFAULT_CONFIG, status};
pub use links::{Original, find_link};
pub use manifest::{FILE as MANIFEST, Role, Watch};
use manifest::{Manifest, Name};
pub use memory::data_cache_bytes;
pub use mounts::{ensure_fuse, is_mounted};
pub use online_check::{check_mount, check_node, config_of, copy_of, is_snapshot_of_copy};
pub use pid_file::PidFile;
use pid_file::{Life, Sighting};
pub use trust::own_file;
pub use up::Plan;
pub use whole::{claim_if_whole, why_cut_short};

/// Dropping it leaves the processes running.
pub struct Cluster {
    /// Canonical, as the kernel's table of mounts has it.
    dir: PathBuf,
    manifest: Manifest,
    access: Config,
    /// Those that this process started, which nobody else can reap.
    children: Mutex<Vec<(Name, Child)>>,
    crashes: Mutex<Vec<String>>,
    /// The nodes that ended when this process asked them to, and took their mounts away.
    unmounted: Mutex<Vec<Name>>,
}

#[derive(Debug, Clone, Serialize)]
pub struct Process {
    pub name: String,
    pub role: Role,
    /// The last that it had, or 0 if it has never run.
    pub pid: u32,
    /// A paused process is alive.
    pub alive: bool,
    pub leader: bool,
    pub mount: Option<PathBuf>,
    /// Where a store or server listens.
    pub address: Option<String>,
    /// Where it serves `/metrics`.
    pub metrics: Option<String>,
    /// See [`Plan::own_groups`].
    #[serde(skip)]
    pub group: Option<u32>,
}

impl Cluster {
    /// The cluster that `up` made in `dir`, running or not.
    pub fn open(dir: &Path) -> Result<Self> {
        let absent = || format!("there is no cluster in {}; make one with `shoal up`", dir.display());
        let dir = trust::own_directory(dir)?;
        let manifest = Manifest::load(&dir)?.with_context(absent)?;
        Self::new(dir, manifest)
    }

    fn new(dir: PathBuf, manifest: Manifest) -> Result<Self> {
        let access = manifest.config(&dir)?;
        let (children, crashes, unmounted) = Default::default();
        Ok(Self { dir, manifest, access, children, crashes, unmounted })
    }

    /// Stores, then servers, then nodes: the order in which they depend on one another.
    pub fn ps(&self) -> Vec<Process> {
        self.reap();
        let sightings: Vec<_> = self.manifest.names().map(|name| (name, self.sight(name))).collect();
        // A paused leader can't know that it was deposed, but its successor has a higher term.
        let term = sightings.iter().map(|(_, seen)| seen.record.term).max();
        let describe = |(name, seen): (Name, Sighting)| Process {
            name: name.to_string(),
            role: match name.role {
                Role::Store | Role::StandbyStore if self.holder(name) == name => Role::Store,
                Role::Store => Role::StandbyStore,
                role => role,
            },
            pid: seen.record.pid,
            alive: seen.is_alive(),
            leader: name.role == Role::Server
                && seen.is_alive()
                && seen.record.leading
                && Some(seen.record.term) == term,
            mount: (name.role == Role::Node).then(|| self.mount(name.index)),
            address: self.manifest.address(name),
            metrics: self.manifest.metrics_address(name),
            group: self.manifest.group(name),
        };
        sightings.into_iter().map(describe).collect()
    }

    /// Asks the leader, waiting out a failover, or a stall of processes that are all running.
    pub fn status(&self) -> Result<Status> {
        let ((env, devices), began) = (self.access.connect(Threads::NODE)?, Instant::now());
        loop {
            match block_on(status(&env, &devices, &self.access.settings)) {
                Err(why) if self.can_serve() && began.elapsed() < start::PATIENCE => {
                    tracing::warn!("asking for the status again, after {:.0?}: {why}", began.elapsed());
                    std::thread::sleep(self.access.settings.heartbeat)
                }
                answer => return answer,
            }
        }
    }

    /// The processes that we started and that died of a bug, not because they were killed or gave up.
    pub fn crashes(&self) -> Vec<String> {
        self.reap();
        self.crashes.lock().clone()
    }

    pub fn mount(&self, index: usize) -> PathBuf {
        self.dir.join("mnt").join(index.to_string())
    }

    /// See [`Plan::outside`].
    pub fn has_outside_disks(&self) -> bool {
        !self.manifest.outside.is_empty()
    }

    pub fn access(&self) -> &Config {
        &self.access
    }

    /// That of its servers. Nobody can take the lead without one.
    pub fn witness(&self, env: &Env) -> Witness {
        let (dir, name) = (self.dir.join("seen"), opening::WITNESSES[1].into());
        state_dir::witness(env, witness::Role::Server, Some(dir), Some(name), self.access.copy.clone())
    }

    /// The file from which [`Config::load`] gives [`Cluster::access`].
    pub fn config_path(&self) -> PathBuf {
        self.dir.join("shoal.toml")
    }

    fn disk(&self, index: usize) -> PathBuf {
        self.dir.join("store").join(index.to_string())
    }

    pub fn log(&self, name: impl std::fmt::Display) -> PathBuf {
        self.dir.join(format!("log/{name}.log"))
    }

    fn pid_file(&self, name: Name) -> PathBuf {
        self.dir.join(format!("run/{name}.pid"))
    }

    fn sight(&self, name: Name) -> Sighting {
        Sighting::of(&self.pid_file(name))
    }

    fn is_running(&self) -> bool {
        self.manifest.names().any(|name| self.sight(name).is_alive())
    }

    /// Whether a node could get anything done: every store runs, and some server.
    fn can_serve(&self) -> bool {
        let runs = |name| self.sight(name).life == Life::Running;
        let is_served = |store: Name| match self.sight(self.holder(store)).is_alive() {
            true => runs(self.holder(store)),
            false => {
                runs(store) || self.manifest.options.standby_stores && runs(store.as_role(Role::StandbyStore))
            }
        };
        self.manifest.named(Role::Store).all(is_served) && self.manifest.named(Role::Server).any(runs)
    }

    /// Of this store and the other of its pair: the one that serves, or that last did.
    fn holder(&self, store: Name) -> Name {
        let [first, second] = [Role::Store, Role::StandbyStore].map(|role| store.as_role(role));
        let claim =
            |name| Some(self.sight(name)).filter(|seen| seen.record.leading).map(|seen| seen.is_alive());
        if self.manifest.options.standby_stores && claim(second) > claim(first) { second } else { first }
    }

    /// Until `up` has moved it, a copy of a cluster's directory has the original's addresses, and would act on the original.
    pub fn ensure_own_addresses(&self) -> Result<()> {
        ensure!(
            self.manifest.site.is_of(&self.dir)? || self.is_running(),
            "the cluster in {} was copied or moved there, and has no addresses of its own yet; run `shoal up`",
            self.dir.display()
        );
        Ok(())
    }

    fn ensure_formatted(&self) -> Result<()> {
        let dir = self.dir.display();
        ensure!(self.manifest.formatted, "the volume in {dir} is not formatted yet; run `shoal up`");
        Ok(())
    }

    fn reap(&self) {
        self.children.lock().retain_mut(|(name, child)| {
            let ended = child.try_wait();
            if let Ok(Some(status)) = ended
                && is_crash(status)
            {
                self.crashes
                    .lock()
                    .push(format!("{name} crashed ({status}); see {}", self.log(*name).display()));
            }
            matches!(ended, Ok(None))
        });
    }
}

/// A panic aborts a release build, and exits any other with 101.
fn is_crash(status: ExitStatus) -> bool {
    use libc::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV};
    matches!(status.signal(), Some(SIGABRT | SIGBUS | SIGFPE | SIGILL | SIGSEGV))
        || status.code() == Some(101)
}

/// The cluster's lock: exclusive for `up` and `down`, shared for `restart`. Any user could lock the directory itself.
fn open_lock(dir: &Path) -> Result<File> {
    pid_file::open(&dir.join(manifest::LOCK))
}

/// Whether `holds` came to hold within `patience`.
fn wait_until(patience: Duration, mut holds: impl FnMut() -> bool) -> bool {
    let start = Instant::now();
    while !holds() {
        if start.elapsed() >= patience {
            return false;
        }
        std::thread::sleep((start.elapsed() / 8).clamp(Duration::from_millis(1), Duration::from_millis(50)));
    }
    true
}

/// Does `work` for every item, several at a time, and gives the first error.
fn in_parallel<T: Sync>(items: &[T], work: impl Fn(&T) -> Result<()> + Sync) -> Result<()> {
    const THREADS: usize = 32;
    let work = |share: &[T]| share.iter().map(&work).collect::<Vec<_>>();
    std::thread::scope(|scope| {
        let shares = items.chunks(items.len().div_ceil(THREADS).max(1));
        let threads: Vec<_> = shares.map(|share| scope.spawn(|| work(share))).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("a panic is a bug")).collect()
    })
}

/// Whatever the umask, only the owner may change a cluster's files: they name the program that is
/// run, the keys, and the processes that are killed.
fn files() -> OpenOptions {
    OpenOptions::new().mode(0o644).clone()
}

fn dirs() -> DirBuilder {
    let mut builder = DirBuilder::new();
    builder.mode(0o755);
    builder
}
