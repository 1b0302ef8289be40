//! What a request needs before it is begun. The kernel checks nothing for an `ioctl`.

use std::io;
use std::os::fd::AsFd;

use rustix::fs::{AtFlags, StatxFlags, statx};
use shoal_format::quota;
use shoal_node::{Error, Node, Result};

use super::serve::Device;
use super::{Ask, cold};
use crate::caller::identity::Asker;
use crate::mount::table;

pub struct Needs {
    /// The refusal for any other caller.
    pub root: Option<Error>,
    pub writable_mount: bool,
}

impl Ask {
    pub(crate) fn needs(&self) -> Needs {
        let (root, writable_mount) = match self {
            Self::Search(_) | Self::Table(..) | Self::Paths(_) | Self::Counts { .. } | Self::Changes(_) => {
                (None, false)
            }
            Self::Status | Self::Du | Self::Quotas => (None, false),
            // It is refused unless the very mount that it came by is writable (`covers`).
            Self::Retag { .. } | Self::WholeFiles(_) => (None, false),
            Self::Hold => (Some(Error::NotAdministrator), false),
            Self::ChangeQuota(..) => (Some(quota::Problem::NotRoot.into()), true),
            Self::Cold(cold::Request::Stage(_)) => (None, true),
            Self::Cold(cold::Request::Release(_) | cold::Request::Prune) => {
                (Some(Error::NotAdministrator), true)
            }
        };
        Needs { root, writable_mount }
    }
}

impl Needs {
    /// For the client. The node can't tell by which mount a request has come, so it refuses only a caller that has no writable one.
    pub fn check_own_mount(&self, file: impl AsFd) -> io::Result<()> {
        // `fstatvfs` would have the node lock the directory, which a silent node may hold.
        let is_read_only = || {
            let id = statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::MNT_ID)
                .ok()?
                .stx_mnt_id;
            Some(table::read("self").ok()?.iter().any(|mount| mount.id == id && mount.is_read_only))
        };
        if self.writable_mount && is_read_only() == Some(true) {
            return Err(io::Error::new(io::ErrorKind::ReadOnlyFilesystem, Error::ReadOnlyMount.to_string()));
        }
        Ok(())
    }

    pub async fn check(self, node: &Node, asker: Asker, device: Device) -> Result<()> {
        if let Some(refusal) = self.root.filter(|_| !asker.administers()) {
            Err(refusal)
        } else if self.writable_mount && node.env().blocking(move || is_read_only(asker.thread, device)).await
        {
            Err(Error::ReadOnlyMount)
        } else {
            Ok(())
        }
    }
}

/// Whether every mount of ours that the thread has is. If we can see none of those, our own count.
fn is_read_only(thread: u32, device: Device) -> bool {
    let device = device.map(|(major, minor)| format!("{major}:{minor}")).unwrap_or_default();
    let verdict = |process: String| {
        let table = table::read(process).ok()?;
        table.iter().filter(|mount| mount.device == device.as_bytes()).map(|mount| mount.is_read_only).min()
    };
    [thread.to_string(), "self".into()].into_iter().find_map(verdict).unwrap_or(false)
}
