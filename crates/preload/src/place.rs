//! A path, as a directory and a name in it.
//!
//! The directory's part is followed afresh for every call: by the kernel, or as far as may be by lent steps (`paths`).

use std::ffi::CStr;
use std::os::fd::BorrowedFd;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use rustix::fs::{AtFlags, FileType, Mode, OFlags, StatxFlags, makedev, openat, statx};
use rustix::mount::{OpenTreeFlags, open_tree};
use rustix::thread::{SecureComputingMode, secure_computing_mode};
use shoal_ring::{Directory, Name};

use crate::fd::Fd;
use crate::line::Line;
use crate::link::is_stranger;
use crate::memory::{Path, digits};
use crate::process::home;
use crate::writable::is_writable;

/// Since Linux 6.8. With a number that may be reused, a new mount could pass for one whose node is paused.
const UNIQUE_MOUNT: StatxFlags = StatxFlags::from_bits_retain(libc::STATX_MNT_ID_UNIQUE);

#[derive(Clone, Copy)]
pub struct Place<'a> {
    pub device: u64,
    pub dir: Directory,
    pub name: &'a [u8],
    /// The kernel has followed `prefix` from here to `base`, and we the `rest` from there to `dir`.
    pub from: i32,
    pub prefix: &'a [u8],
    pub base: Directory,
    pub rest: &'a [u8],
    /// If the kernel has walked all the way: the version of the table of mounts from before that.
    pub walked: Option<u64>,
}

pub fn borrow<'a>(fd: i32) -> BorrowedFd<'a> {
    // SAFETY: it is only handed to the kernel, which checks it. Callers let nothing negative through but `AT_FDCWD`.
    unsafe { BorrowedFd::borrow_raw(fd) }
}

/// The device, the mount and the inode, without asking any file system's server.
pub fn identify(from: BorrowedFd, path: &CStr, how: AtFlags) -> Option<(u64, Directory, FileType)> {
    let how = how | AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let found = statx(from, path, how, StatxFlags::INO | StatxFlags::TYPE | UNIQUE_MOUNT).ok()?;
    let (device, kind) = (makedev(found.stx_dev_major, found.stx_dev_minor), found.stx_mode.into());
    let inode = Directory { mount: found.stx_mnt_id, ino: found.stx_ino };
    (found.stx_mask & UNIQUE_MOUNT.bits() != 0).then_some((device, inode, FileType::from_raw_mode(kind)))
}

pub fn leads_to(fd: i32, inode: Directory) -> bool {
    identify(borrow(fd), c"", AtFlags::empty()).is_some_and(|found| found.1 == inode)
}

/// With its device.
#[inline(never)]
pub fn directory_at(from: i32, path: &[u8]) -> Option<(u64, Directory)> {
    let (device, dir, kind) = identify(borrow(from), Path::of(&[path])?.get(), AtFlags::empty())?;
    (kind == FileType::Directory).then_some((device, dir))
}

/// A path to what `rest` leads to from `fd`. It takes no permission that `rest` itself doesn't.
#[inline(always)]
pub fn path_of(fd: i32, rest: &[u8]) -> Option<Path> {
    let (number, slash) = (digits::<10>(fd as u64, 10), &b"/"[..rest.len().min(1)]);
    let number = &number[number.iter().position(|it| *it != b'0').unwrap_or(9)..];
    let parts: &[&[u8]] = match (fd, rest) {
        (libc::AT_FDCWD, []) => &[b"/proc/thread-self/cwd"],
        (libc::AT_FDCWD, _) | (_, [b'/', ..]) => &[rest],
        _ => &[b"/proc/thread-self/fd/", number, slash, rest],
    };
    Path::of(parts)
}

/// The part before the last name, with its slash, and that name.
pub fn split(path: &[u8]) -> (&[u8], &[u8]) {
    path.split_at(path.iter().rposition(|byte| *byte == b'/').map_or(0, |slash| slash + 1))
}

impl<'a> Place<'a> {
    /// `None` if it is known not to be on a mount that gives rings.
    pub fn find(from: i32, path: &'a [u8]) -> Option<Self> {
        Self::find_for(true, from, path)
    }

    /// The same, but also `None` if it can hardly be leased. The kernel would then walk its path twice.
    pub fn find_leased(from: i32, path: &'a [u8]) -> Option<Self> {
        Self::find_for(false, from, path)
    }

    #[inline(never)]
    fn find_for(is_new: bool, from: i32, path: &'a [u8]) -> Option<Self> {
        let (parent, name) = split(path);
        // To follow a dot the kernel would check the directory's mode, which it may not keep during a lease.
        let parent = if parent == b"./" { &[] } else { parent };
        if !Name::is_valid(name) || from < 0 && from != libc::AT_FDCWD {
            return None;
        }
        let watching =
            home().filter(|_| !parent.is_empty()).and_then(|home| Some((home, home.paths.version()?)));
        if let Some((home, version)) = watching
            && let Some(followed) = home.follow(version, from, (parent, name))
            && (followed.is_some() || !is_new && !home.paths.may_be_leased(parent))
        {
            return followed;
        }
        // Directories that other nodes are filling may be on the way.
        let line = watching
            .and_then(|(home, _)| Line::open(home.ring_to(home.base_of(from, (parent, name))?.device)?));
        let (device, dir) = directory_at(from, parent).filter(|(_, dir)| !is_stranger(dir.mount))?;
        drop(line);
        let walked = watching.map(|(_, version)| version);
        let place = Self { device, dir, name, from, prefix: parent, base: dir, rest: &[], walked };
        if let Some(home) = home().filter(|home| !parent.is_empty() && home.may_have_ring_to(device)) {
            home.paths.note_walk(parent);
            return home.learn(&place).or(Some(place));
        }
        Some(place)
    }

    pub fn get(&self) -> (Directory, &'a [u8]) {
        (self.dir, self.name)
    }

    pub fn is_writable(&self) -> bool {
        is_writable(self.dir.mount, self.from, self.prefix)
    }

    /// Of the base.
    #[inline(always)]
    pub fn path(&self) -> Option<Path> {
        path_of(self.from, self.prefix)
    }

    /// An `O_PATH` descriptor of the base, with the lowest free number.
    pub fn open_base(&self) -> Option<Fd> {
        let (from, parent) = (borrow(self.from), self.prefix);
        let open = |path: &CStr| openat(from, path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        let opened = if !parent.is_empty() {
            let _line = self.walked.and_then(|_| Line::open(home()?.ring_to(self.device)?));
            open(Path::of(&[parent])?.get())
        } else if is_filtered() {
            open(self.path()?.get())
        } else {
            open_tree(from, c"", OpenTreeFlags::AT_EMPTY_PATH | OpenTreeFlags::OPEN_TREE_CLOEXEC)
        };
        opened.map(Fd::new).ok().filter(|base| leads_to(base.number(), self.base))
    }
}

/// Services are often run under a filter that kills them for `open_tree`. A process that adds one turns us off.
pub fn is_filtered() -> bool {
    static IS_FREE: AtomicBool = AtomicBool::new(false);
    if !IS_FREE.load(Relaxed) {
        IS_FREE.store(matches!(secure_computing_mode(), Ok(SecureComputingMode::Disabled)), Relaxed);
    }
    !IS_FREE.load(Relaxed)
}
