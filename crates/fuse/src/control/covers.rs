//! The names beneath a searched directory that other mounts cover, where its caller lives.
//!
//! A container is often given a directory with parts of it masked. `find` would see the masks, so a search
//! leaves out what is behind them. We learn of them from `/proc`: the caller's call names a descriptor, the
//! descriptor a mount, and the table that mount's children.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, Mode, OFlags, Statx, StatxFlags};
use shoal_format::Ino;
use shoal_node::{Covered, Error, Node, Result};

use super::conversation::Device;
use crate::{callers, mount_table};

/// `thread` is waiting in an `ioctl` on `top`.
pub async fn find(node: &Node, thread: u32, top: Ino) -> Result<Covered> {
    const UNKNOWN: Error = Error::Invalid("the directory is outside this process's root, or its mounts");
    let mut covered = Covered::new();
    for path in node.env().blocking(move || paths(thread, top)).await.map_err(|_| UNKNOWN)? {
        let (Some(above), Some(name)) = (path.parent(), path.file_name()) else { continue };
        match look_up(node, top, above).await {
            Ok(dir) => drop(covered.entry(dir).or_default().insert(name.as_bytes().to_vec())),
            // Another node has moved or removed it, and the kernel drops such a mount when it next looks.
            Err(Error::NotFound | Error::NotDir | Error::Stale) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(covered)
}

async fn look_up(node: &Node, mut dir: Ino, path: &Path) -> Result<Ino> {
    for name in path {
        dir = node.lookup(dir, name.as_bytes()).await?.ino;
        // The kernel doesn't get to see this lookup.
        node.forget([(dir, 1)].into_iter());
    }
    Ok(dir)
}

/// The covered paths, from `top`. This blocks.
fn paths(thread: u32, top: Ino) -> io::Result<Vec<PathBuf>> {
    // A node that may not trace its callers can't tell. Only its own user can reach it, unless it is root.
    let Some(descriptor) = callers::descriptor(thread) else { return Ok(Vec::new()) };
    let (dir, status) = open(&format!("/proc/{thread}/fd/{descriptor}"))?;
    let (root, root_status) = open(&format!("/proc/{thread}/root"))?;
    let (id, table) = (status.stx_mnt_id, mount_table::read(thread)?);
    let own = table.iter().find(|mount| mount.id == id);
    // The table leaves out the mount that holds the root, if the root is deeper in it.
    if status.stx_ino != top.0 || own.is_none() && root_status.stx_mnt_id != id {
        return Err(io::ErrorKind::NotFound.into());
    } else if own.is_some() && !table.iter().any(|mount| mount.parent == id) {
        return Ok(Vec::new());
    }
    let top = Path::new("/").join(path_of(&dir)?.strip_prefix(path_of(&root)?).map_err(io::Error::other)?);

    let (mut showing, mut covered) = (vec![id], Vec::new());
    while let Some(parent) = showing.pop() {
        for child in table.iter().filter(|mount| mount.parent == parent && mount.id != parent) {
            let Ok(path) = child.at.strip_prefix(&top) else { continue };
            // A directory that is bound onto itself, to make it read-only say, hides nothing.
            let shows_the_same = own.is_some_and(|own| {
                own.device == child.device
                    && child.at.strip_prefix(&own.at).is_ok_and(|rest| own.root.join(rest) == child.root)
            });
            if shows_the_same {
                showing.push(child.id);
            } else {
                covered.push(path.to_owned());
            }
        }
    }
    Ok(covered)
}

/// Fails unless the caller's mount is a writable one of `device`, with no other mount anywhere on it.
///
/// Covers are found by their paths, so a caller can hide one by renaming what is above it. A change can't rest on that.
pub async fn check_bare(node: &Node, thread: u32, top: Ino, device: Device) -> Result<()> {
    let is_bare = move || {
        // Another of the caller's threads may have put some other directory behind the descriptor.
        let (_dir, status) = open(&format!("/proc/{thread}/fd/{}", callers::descriptor(thread)?)).ok()?;
        let is_top = status.stx_ino == top.0 && device == Some((status.stx_dev_major, status.stx_dev_minor));
        // If the table has a mount, it has all those on it.
        let (id, table) = (status.stx_mnt_id, mount_table::read(thread).ok()?);
        let is_writable = !table.iter().find(|mount| mount.id == id)?.is_read_only;
        Some(is_top && is_writable && !table.iter().any(|mount| mount.parent == id && mount.id != id))
    };
    if node.env().blocking(is_bare).await == Some(true) { Ok(()) } else { Err(Error::NotPermitted) }
}

/// Asks no file system anything, since one of them is our own.
fn open(link: &str) -> io::Result<(OwnedFd, Statx)> {
    let file = rustix::fs::open(link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let status = rustix::fs::statx(&file, "", flags, StatxFlags::INO | StatxFlags::MNT_ID)?;
    Ok((file, status))
}

fn path_of(file: &OwnedFd) -> io::Result<PathBuf> {
    std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))
}
