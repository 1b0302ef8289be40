//! Whether other mounts may cover names beneath a searched directory, where its caller lives.
//!
//! A container is often given a directory with parts of it masked. `find` would see the masks, so a search
//! leaves out what is behind them. We learn from `/proc` whether there can be any: the caller's call names a descriptor, the
//! descriptor a mount, and the table that mount's children. Where they are is left to a [witness](super::witness).

use std::collections::HashSet;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;

use rustix::fs::{AtFlags, Mode, OFlags, Statx, StatxFlags};
use shoal_format::Ino;
use shoal_node::{Covered, Error, Node, Result};

use super::conversation::Device;
use super::seats::Seat;
use super::witness::CallersMount;
use crate::credentials::Thread;
use crate::{callers, mount_table};

/// `thread` is waiting in an `ioctl` on `top`.
pub async fn find(
    node: &Node,
    thread: u32,
    (device, top): (Device, Ino),
    seat: Arc<Seat>,
) -> Result<Covered> {
    const UNKNOWN: Error = Error::Invalid("the directory is outside this process's root, or its mounts");
    node.env()
        .blocking(move || match callers::descriptor(thread) {
            Some(descriptor) => covered((thread, descriptor), device, top, seat).map_err(|_| UNKNOWN),
            // It hasn't gone to sleep yet, which a caller can bring about by starving itself.
            None if callers::may_trace(thread) => Err(Error::Retry),
            None => check_untraced(thread, device).map(|()| Covered::new()),
        })
        .await
}

/// A node that may not trace its callers can't follow their ways, but can still read their tables. This blocks.
fn check_untraced(thread: u32, device: Device) -> Result<()> {
    let device = device.map(|(major, minor)| format!("{major}:{minor}")).unwrap_or_default();
    let table = mount_table::read(thread).unwrap_or_default();
    // A table shows only what is beneath the caller's root. In a user namespace of its own, anybody can move that.
    if !table.iter().any(|mount| mount.device == device.as_bytes()) || !Thread(thread).has_our_users() {
        Err(Error::Invalid(
            "this process has a root or a user namespace of its own, and the mount may not trace it to see what is covered there",
        ))
    } else if !mount_points(&table, device.as_bytes()).is_empty() {
        Err(Error::Invalid(
            "other mounts lie on this one, and it may not trace this process to see what they cover",
        ))
    } else {
        Ok(())
    }
}

/// This blocks.
fn covered(
    (thread, descriptor): (u32, u32),
    device: Device,
    top: Ino,
    seat: Arc<Seat>,
) -> io::Result<Covered> {
    let (dir, status) = open(&format!("/proc/{thread}/fd/{descriptor}"))?;
    let (_, root) = open(&format!("/proc/{thread}/root"))?;
    let (id, table) = (status.stx_mnt_id, mount_table::read(thread)?);
    let own = table.iter().find(|mount| mount.id == id);
    // Another of the caller's threads may have put some other directory behind the descriptor.
    let device =
        device.filter(|it| status.stx_ino == top.0 && *it == (status.stx_dev_major, status.stx_dev_minor));
    // The table leaves out the mount that holds the root, if the root is deeper in it.
    let device = device.filter(|_| own.is_some() || root.stx_mnt_id == id).ok_or(io::ErrorKind::NotFound)?;

    // If the table has a mount, it has all those on it, unless the caller could move that while we read.
    let names = match own.filter(|_| Thread(thread).is_in_our_namespace()) {
        Some(_) if !table.iter().any(|mount| mount.parent == id && mount.id != id) => {
            return Ok(Covered::new());
        }
        Some(own) => Some(mount_points(&table, &own.device)),
        None => None,
    };
    Ok(Covered::as_told_by(CallersMount::new(dir, top, device, names, seat)))
}

/// The last names of the mounts that lie on any mount of `device`. A rename above one doesn't change that.
fn mount_points(table: &[mount_table::Entry], device: &[u8]) -> HashSet<Vec<u8>> {
    let ours: HashSet<_> =
        table.iter().filter(|mount| mount.device == device).map(|mount| mount.id).collect();
    let on_ours = table.iter().filter(|mount| ours.contains(&mount.parent));
    on_ours.filter_map(|mount| Some(mount.at.file_name()?.as_bytes().to_vec())).collect()
}

/// Fails unless the caller's mount is a writable one of `device`, with no other mount anywhere on it.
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
