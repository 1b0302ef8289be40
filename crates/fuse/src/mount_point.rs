//! Covers a mount's directory while its node is still joining the cluster, which can take any time.
//!
//! The mount is put into the tree first, and served later. Programs wait for it meanwhile, as they do in an outage.

use std::io;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use crate::attach::{self, Identity, Placed};
use crate::options::Restrictions;
use crate::seal;

/// Dropping it leaves the directory as it was found.
pub struct MountPoint {
    pub(crate) at: PathBuf,
    restrictions: Restrictions,
    attached: Option<(OwnedFd, Placed, Identity)>,
}

impl MountPoint {
    pub fn cover(at: &Path, restrictions: Restrictions) -> io::Result<Self> {
        let mut point = Self { at: attach::resolve(at)?, restrictions, attached: None };
        // Those refuse every write already.
        if !attach::is_dead(&point.at) && !seal::is_sealed(&point.at) {
            point.attached = Some(point.attach()?);
        }
        Ok(point)
    }

    /// For a node that is stopped as it waits. Programs then get errors, and not the bare directory.
    pub fn leave_dead(mut self) {
        self.attached = None;
    }

    /// Gives the connection to serve.
    pub(crate) fn attach(&mut self) -> io::Result<(OwnedFd, Placed, Identity)> {
        if let Some(attached) = self.attached.take() {
            return Ok(attached);
        }
        let (connection, placed) = attach::attach(&self.at, self.restrictions)?;
        Ok((connection, placed, attach::identify(&self.at)?))
    }
}

impl Drop for MountPoint {
    fn drop(&mut self) {
        if let Some((connection, placed, identity)) = self.attached.take()
            && attach::identify(&self.at).is_ok_and(|found| found == identity)
        {
            drop(connection);
            let _ = placed.undo(&self.at);
        }
    }
}
