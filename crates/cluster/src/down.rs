//! Stops processes: politely while that gets anywhere, then by force. It always comes to an end.

use std::fs;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use nix::sys::signal::Signal;

use crate::manifest::{Name, Role};
use crate::{Bar, Cluster, in_parallel, mounts, open_lock, wait_until};

/// Those that were asked to stop are killed once none of them has for this long. It allows for a failover.
const GRACE: Duration = Duration::from_secs(15);

/// The same when a store or every server is dead, so that nobody can save anything.
const HOPELESS_GRACE: Duration = Duration::from_millis(500);

impl Cluster {
    /// Stops everything and unmounts. Nodes sync first, if the rest of the cluster is there to let them.
    /// It fails, having done all that, if one of them couldn't.
    pub fn down(&self) -> Result<()> {
        let lock = open_lock(&self.dir)?;
        // An `up` or `restart` that holds the lock for longer is stuck, and fails once its processes die.
        wait_until(GRACE, || lock.try_lock().is_ok());
        // An `up` may have added processes since the cluster was opened.
        let all = Self::open(&self.dir)?;
        let nodes = all.live_nodes(0);
        let stopped = all.stop_all();
        self.reap();
        stopped.and(all.report_losses("all is stopped", &nodes))
    }

    /// Other than the first `keep`.
    pub(crate) fn live_nodes(&self, keep: usize) -> Vec<Name> {
        self.manifest.named(Role::Node).skip(keep).filter(|&name| self.sight(name).is_alive()).collect()
    }

    /// Of nodes that we have stopped. The error begins with what was `done` all the same.
    pub(crate) fn report_losses(&self, done: &str, nodes: &[Name]) -> Result<()> {
        let has_lost = |name: &&Name| {
            let record = self.sight(**name).record;
            record.ready && record.saved != Some(true) && !self.has_saved_silently(**name)
        };
        match Vec::from_iter(nodes.iter().filter(has_lost))[..] {
            [] => Ok(()),
            [name] => bail!("{done}, but {name} couldn't save all its changes; see its log"),
            [name, ref others @ ..] => bail!(
                "{done}, but {name} and {} more couldn't save all their changes; see their logs",
                others.len()
            ),
        }
    }

    /// A node of an earlier build doesn't say so. But it takes its mount away only if it has saved.
    pub(crate) fn has_saved_silently(&self, name: Name) -> bool {
        self.sight(name).record.is_of_earlier_build() && self.unmounted.lock().contains(&name)
    }

    pub(crate) fn stop_all(&self) -> Result<()> {
        self.manifest.names().for_each(|name| self.sight(name).signal(Signal::SIGCONT));
        let nodes = self.stop_nodes(0);
        // Standbys first, or one would take over from the leader as it resigns.
        let standbys = self.manifest.named(Role::Server).filter(|&name| !self.sight(name).record.leading);
        let standbys = self.stop(standbys);
        let leader = self.stop(self.manifest.named(Role::Server));
        let stores = self.stop_stores(|_| true);
        nodes.and(standbys).and(leader).and(stores)
    }

    /// Standbys first, for the same reason.
    pub(crate) fn stop_stores(&self, is_meant: impl Fn(&Name) -> bool) -> Result<()> {
        let all = self.manifest.named(Role::Store).chain(self.manifest.named(Role::StandbyStore));
        let (holders, standbys): (Vec<_>, Vec<_>) =
            all.filter(is_meant).partition(|&name| self.holder(name) == name);
        self.stop(standbys.into_iter()).and(self.stop(holders.into_iter()))
    }

    /// Stops and unmounts all but the first `keep`.
    pub(crate) fn stop_nodes(&self, keep: usize) -> Result<()> {
        let stopped = self.stop(self.manifest.named(Role::Node).skip(keep));
        let kept: Vec<_> = (0..keep).map(|index| self.mount(index)).collect();
        let left = || -> Result<Vec<_>> {
            let mut left = mounts::under(&self.dir.join("mnt"))?;
            left.retain(|mount| !kept.iter().any(|at| mount.at.starts_with(at)));
            Ok(left)
        };
        let removed = in_parallel(&left()?, |mount| mount.remove());
        // An unmount also fails if somebody else got there first.
        if !left()?.is_empty() {
            removed?;
            ensure!(left()?.is_empty(), "something keeps mounting in {}", self.dir.join("mnt").display());
        }
        for index in keep..self.manifest.nodes {
            // So that nobody writes there, taking it for a mount. It stays if somebody has.
            let _ = shoal_fuse::unseal(&self.mount(index));
            let _ = fs::remove_dir(self.mount(index));
        }
        stopped
    }

    pub(crate) fn stop(&self, names: impl Iterator<Item = Name>) -> Result<()> {
        let names: Vec<_> = names.collect();
        for &name in &names {
            let seen = self.sight(name);
            seen.signal(Signal::SIGTERM);
            seen.signal(Signal::SIGCONT);
        }
        let Some(Name { role, .. }) = names.first() else { return Ok(()) };
        let (mut alive, stopping) = (names.clone(), Bar::of(format!("Stopping {role}s"), names.len()));
        while !alive.is_empty() {
            let before = alive.len();
            let grace = if self.can_serve() { GRACE } else { HOPELESS_GRACE };
            let headway = wait_until(grace, || {
                alive.retain(|&name| self.sight(name).is_alive());
                alive.len() < before
            });
            if !headway {
                break;
            }
            stopping.advance(before - alive.len());
        }
        drop(stopping);
        // On a busy machine a node may not have said yet whether it has anything to lose.
        let has_said = |&name: &Name| {
            let seen = self.sight(name);
            name.role != Role::Node || !seen.is_alive() || !seen.record.ready || seen.record.saved.is_some()
        };
        wait_until(GRACE, || alive.iter().all(has_said));
        if *role == Role::Node
            && let Ok(left) = mounts::under(&self.dir.join("mnt"))
        {
            let is_unmounted = |name: &&Name| left.iter().all(|mount| mount.at != self.mount(name.index));
            self.unmounted.lock().extend(names.iter().filter(|it| !alive.contains(it)).filter(is_unmounted));
        }
        for &name in &alive {
            self.sight(name).signal(Signal::SIGKILL);
        }
        if let Some(name) = alive.first().filter(|name| name.role == Role::Node) {
            tracing::warn!(
                "killed {} nodes, such as {name}, that couldn't sync; what they hadn't synced is lost",
                alive.len()
            );
        }
        in_parallel(&names, |&name| self.await_death(name))
    }
}
