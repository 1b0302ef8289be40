//! Whether other mounts may cover names beneath a searched directory, where its caller lives.
//!
//! A container is often given a directory with parts of it masked. `find` would see the masks, so a search
//! leaves out what is behind them. We learn from `/proc` whether there can be any: the caller's call names a descriptor, the
//! descriptor a mount, and the table that mount's children. Where they are is left to a [witness](super::mount_crossings).

use std::collections::HashSet;
use std::future::ready;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::time::Duration;

use rustix::fs::{AtFlags, Mode, OFlags, Statx, StatxAttributes, StatxFlags};
use shoal_format::Ino;
use shoal_node::{Covered, Error, Node, Result};

use super::confines;
use super::confines::Listed;
use super::mount_crossings::CallersMount;
use super::serve::Device;
use crate::caller;
use crate::caller::credentials;
use crate::caller::credentials::Thread;
use crate::caller::identity::Asker;
use crate::limits::requests::Seat;
use crate::mount::table;
use crate::ops::Mounted;
use crate::snapshots::is_in_snapshots;

const UNKNOWN: Error = Error::Invalid("the directory is outside this process's root, or its mounts");
/// For going to all of a caller's masks. It can't be interrupted meanwhile.
const VISITING: Duration = Duration::from_secs(2);

/// `asker` is waiting in an `ioctl` on `top`. Its witness knows only the present, so `changes` needs its masks to be sure.
pub async fn find(
    mounted: &Mounted,
    node: &Node,
    asker: Asker,
    (top, is_for_changes): (Ino, bool),
    seat: Arc<Seat>,
) -> Result<Covered> {
    let (thread, device) = (asker.thread, mounted.device());
    let look = || {
        let seat = seat.clone();
        node.env().blocking(move || match caller::descriptor(thread) {
            Some(descriptor) => covered((thread, descriptor), device, top, seat).map_err(|_| UNKNOWN),
            // It hasn't gone to sleep yet, which a caller can bring about by starving itself.
            None if caller::may_trace(thread) => Err(Error::Retry),
            None => check_untraced(asker, device, top).map(|confines| (Covered::new(), confines)),
        })
    };
    let confine =
        || mounted.confine(look, |covered, confines| ready(Ok(((covered, confines), !is_for_changes))));
    let ((covered, mut confines), mut hidden) = (confine().await?, Default::default());
    if is_in_snapshots(top) {
        hidden = confines::hidden_in(mounted, node, asker, |_| false).await?;
    } else if confines.has_masks() {
        // If this fails, each hit's path is still checked.
        let _ =
            node.env().timeout(VISITING, Box::pin(node.visit_masks(&confines, top, covered.clone()))).await;
        confines = confine().await.map_or(confines, |(_, later)| later);
    }
    Ok(covered.within(confines, hidden))
}

/// A node that may not trace its callers can't follow their ways, but can still read their tables. This blocks.
fn check_untraced(asker: Asker, numbers: Device, top: Ino) -> Result<Listed> {
    let thread = asker.thread;
    let device = numbers.map(|(major, minor)| format!("{major}:{minor}")).unwrap_or_default();
    let table = table::read(thread).unwrap_or_default();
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
        // The table says nothing of a descriptor from another namespace. We can't see which one the call is on, but
        // any will do that is of `top`, on a mount of the table: through that one, nothing is covered.
        let is_bare_top = |status: &Statx| {
            (status.stx_ino, Some((status.stx_dev_major, status.stx_dev_minor))) == (top.0, numbers)
                && table
                    .iter()
                    .any(|mount| mount.id == status.stx_mnt_id && mount.device == device.as_bytes())
        };
        let look = || find_descriptor(thread, is_bare_top);
        match look().or_else(|_| credentials::as_file_user(asker.uid, asker.gid.unwrap_or(u32::MAX), look)) {
            Ok(Some(status)) => Ok(confines::of_mount(&table, status.stx_mnt_id, as_root(&status))),
            Ok(None) => Err(UNKNOWN),
            // The node's own user has the keys. Others can call too, if it was given the right to mount.
            Err(_) if !crate::is_root() && asker.uid == nix::unistd::geteuid().as_raw() => {
                Ok(Listed::whole_volume())
            }
            Err(_) => Err(Error::Invalid(
                "this process hides its descriptors, and the mount may not trace it to see what is covered",
            )),
        }
    }
}

/// Fails if we may not see them. That takes less than seeing a thread's call: it is enough to be its user.
fn find_descriptor(thread: u32, is_wanted: impl Fn(&Statx) -> bool) -> io::Result<Option<Statx>> {
    for entry in std::fs::read_dir(format!("/proc/{thread}/fd"))? {
        match open(&entry?.path().to_string_lossy()) {
            Ok((_, status)) if is_wanted(&status) => return Ok(Some(status)),
            _ => {}
        }
    }
    // With the right to list them but not to follow them, we have seen nothing.
    std::fs::read_link(format!("/proc/{thread}/root")).map(|_| None)
}

/// The directory, if it is the root of its mount.
fn as_root(status: &Statx) -> Option<Ino> {
    status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT).then_some(Ino(status.stx_ino))
}

/// This blocks.
fn covered(
    (thread, descriptor): (u32, u32),
    device: Device,
    top: Ino,
    seat: Arc<Seat>,
) -> io::Result<(Covered, Listed)> {
    let (dir, status) = open(&format!("/proc/{thread}/fd/{descriptor}"))?;
    let (_, root) = open(&format!("/proc/{thread}/root"))?;
    let (id, table) = (status.stx_mnt_id, table::read(thread)?);
    let own = table.iter().find(|mount| mount.id == id);
    // Another of the caller's threads may have put some other directory behind the descriptor.
    let device =
        device.filter(|it| status.stx_ino == top.0 && *it == (status.stx_dev_major, status.stx_dev_minor));
    // The table leaves out the mount that holds the root, if the root is deeper in it.
    let device = device.filter(|_| own.is_some() || root.stx_mnt_id == id).ok_or(io::ErrorKind::NotFound)?;
    let root = if own.is_some() { as_root(&status) } else { Some(Ino(root.stx_ino)) };
    let confines = confines::of_mount(&table, id, root);

    // If the table has a mount, it has all those on it, unless the caller could move that while we read.
    let names = match own.filter(|_| Thread(thread).is_in_our_namespace()) {
        Some(_) if !table.iter().any(|mount| mount.parent == id && mount.id != id) => {
            return Ok((Covered::new(), confines));
        }
        Some(own) => Some(mount_points(&table, &own.device)),
        None => None,
    };
    Ok((Covered::as_told_by(CallersMount::new(dir, top, device, names, seat)), confines))
}

/// The last names of the mounts that lie on any mount of `device`. A rename above one doesn't change that.
fn mount_points(table: &[table::Entry], device: &[u8]) -> HashSet<Vec<u8>> {
    let ours: HashSet<_> =
        table.iter().filter(|mount| mount.device == device).map(|mount| mount.id).collect();
    let on_ours = table.iter().filter(|mount| ours.contains(&mount.parent));
    on_ours.filter_map(|mount| Some(mount.at.file_name()?.as_bytes().to_vec())).collect()
}

/// Fails unless the caller's mount is a writable one of `device`, with no other mount anywhere on it.
pub async fn check_bare(node: &Node, thread: u32, top: Ino, device: Device) -> Result<()> {
    let is_bare = move || {
        // Another of the caller's threads may have put some other directory behind the descriptor.
        let (_dir, status) = open(&format!("/proc/{thread}/fd/{}", caller::descriptor(thread)?)).ok()?;
        let is_top = status.stx_ino == top.0 && device == Some((status.stx_dev_major, status.stx_dev_minor));
        // If the table has a mount, it has all those on it.
        let (id, table) = (status.stx_mnt_id, table::read(thread).ok()?);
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
