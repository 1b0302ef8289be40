//! Keeps programs off the bare directory of root's mount, once a signal has made its node unmount.
//!
//! A job that goes on by whole paths would save its files there, and the next mount would hide them. Modes don't stop
//! root, so the directory is *sealed* by its immutable flag, before it is uncovered. It stays so under the next mount,
//! since a program may have entered it meanwhile. Only `umount` and `shoal down` ask for an ordinary directory again.
//!
//! An ordinary user's directory is sealed by its mode (`mount/fusermount`).

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;

use rustix::fs::{AtFlags, CWD, IFlags, Mode, OFlags, StatxFlags, ioctl_getflags, ioctl_setflags};
use rustix::mount::{OpenTreeFlags, open_tree};

use super::{occupancy, table};

/// The second flag tells our seal from an operator's own `chattr +i`, which we never lift.
const SEAL: IFlags = IFlags::IMMUTABLE.union(IFlags::NODUMP);

/// Seals the directory that the mount at `at` covers.
pub fn seal_beneath(at: &Path) -> io::Result<()> {
    let dir = open_beneath(at)?;
    let flags = ioctl_getflags(&dir)?;
    if flags.contains(IFlags::IMMUTABLE) { Ok(()) } else { Ok(ioctl_setflags(&dir, flags | SEAL)?) }
}

/// Whether `bare` is sealed, by us or by its operator.
pub fn is_sealed(bare: &Path) -> bool {
    flags_of(bare).is_some_and(|(_, flags)| flags.contains(IFlags::IMMUTABLE))
}

pub fn unseal(bare: &Path) -> io::Result<()> {
    match flags_of(bare) {
        Some((dir, flags)) if flags.contains(SEAL) => Ok(ioctl_setflags(dir, flags - SEAL)?),
        _ => Ok(()),
    }
}

fn flags_of(bare: &Path) -> Option<(OwnedFd, IFlags)> {
    let dir = occupancy::is_local(bare).then(|| open_dir(CWD, bare))?.ok()?;
    ioctl_getflags(&dir).ok().map(|flags| (dir, flags))
}

fn open_dir(from: impl AsFd, path: &Path) -> io::Result<OwnedFd> {
    Ok(rustix::fs::openat(from, path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?)
}

/// Goes through a copy of the parent's mount, which has nothing mounted on it.
fn open_beneath(at: &Path) -> io::Result<OwnedFd> {
    let (above, name) = at.parent().zip(at.file_name()).ok_or(io::ErrorKind::InvalidInput)?;
    let outer = rustix::fs::statx(CWD, above, AtFlags::STATX_DONT_SYNC, StatxFlags::MNT_ID)?.stx_mnt_id;
    let table = table::read("self")?;
    let lowest = table.iter().find(|mount| mount.at == at && mount.parent == outer);
    let is_alone = lowest.is_some_and(|lowest| !table.iter().any(|it| it.at == at && it.parent == lowest.id));
    if !is_alone || !occupancy::is_local(above) {
        return Err(io::Error::other("it is another mount, or isn't on a local file system"));
    }
    let copy = open_tree(CWD, above, OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC)?;
    open_dir(copy, name.as_ref())
}
