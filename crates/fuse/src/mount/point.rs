//! Covers a mount's directory while its node is still joining the cluster, which can take any time.
//!
//! The mount is put into the tree first, and served later. Programs wait for it meanwhile, as they do in an outage.

use std::io;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use super::attach;
use super::attach::{Identity, Placed};
use super::options::Restrictions;
use super::{occupancy, seal, table};

/// Dropping it leaves the directory as it was found.
pub struct MountPoint {
    pub(crate) at: PathBuf,
    restrictions: Restrictions,
    /// What was there at the start.
    found: Identity,
    connection: Option<OwnedFd>,
    mount: Option<(Placed, Identity)>,
}

impl MountPoint {
    pub fn cover(at: &Path, restrictions: Restrictions) -> io::Result<Self> {
        let at = attach::resolve(at)?;
        let mut point =
            Self { found: attach::identify(&at)?, at, restrictions, connection: None, mount: None };
        // Those refuse every write already.
        if !attach::is_dead(&point.at) && !seal::is_sealed(&point.at) {
            point.connection = Some(point.attach()?.0);
        }
        Ok(point)
    }

    /// Leaves the mount in the tree. Unless it is being served, programs then get errors, and not the bare directory.
    pub fn keep(mut self) {
        self.mount = None;
    }

    /// Whether somebody has unmounted it. Root's `umount` then waits for a sync, until this is dropped.
    pub fn is_unmounted(&self) -> bool {
        let Some((_, identity)) = self.mount else { return false };
        let device = format!("{}:{}", identity.device.0, identity.device.1);
        let is_listed = |table: Vec<table::Entry>| table.iter().any(|it| it.device == device.as_bytes());
        !self.has(identity)
            && (self.connection.as_ref().is_some_and(attach::has_ended)
                || !table::read("self").map_or(true, is_listed))
    }

    fn has(&self, mount: Identity) -> bool {
        attach::identify(&self.at).is_ok_and(|found| found == mount)
    }

    /// Gives the connection to serve.
    pub(crate) fn attach(&mut self) -> io::Result<(OwnedFd, Placed, Identity)> {
        if let Some((connection, (placed, identity))) = self.connection.take().zip(self.mount) {
            if attach::has_ended(&connection) && self.has(identity) {
                self.mount = None;
                return Err(io::Error::other("its connection to the kernel was aborted; mount it again"));
            }
            return Ok((connection, placed, identity));
        }
        let _turn = occupancy::take_turn(&self.at);
        let is_live = || !attach::is_dead(&self.at) && crate::is_outside_shoal(&self.at).is_ok_and(|it| !it);
        if !self.has(self.found) && !attach::is_bare(&self.at) && is_live() {
            return Err(io::Error::other("another node has just been mounted there"));
        }
        let (connection, placed) = attach::attach(&self.at, self.restrictions)?;
        let identity = attach::identify(&self.at)?;
        self.mount = Some((placed, identity));
        Ok((connection, placed, identity))
    }
}

impl Drop for MountPoint {
    fn drop(&mut self) {
        self.connection = None;
        if let Some((placed, identity)) = self.mount {
            let _ = if self.has(identity) { placed.undo(&self.at) } else { placed.tidy(&self.at) };
        }
    }
}
