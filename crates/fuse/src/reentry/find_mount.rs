//! Finds a way into our own mount, for a look that no program has asked for.
//!
//! We can't keep a descriptor, since `umount` would then find the mount busy. The place where it was made nearly always
//! serves. After `umount -l`, or under another mount, we borrow a way from some process that still has one.

use std::collections::BTreeSet;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags, ResolveFlags, StatxFlags, openat, openat2, statx};
use rustix::io::Errno;
use shoal_format::Ino;

use super::detached_mount::SideDoor;
use crate::mount::table;
use crate::reentry;

/// Opening a file so takes no request, and no permission on the file itself.
pub const ONLY_PATH: OFlags = OFlags::PATH.union(OFlags::CLOEXEC);

pub struct Entrance {
    /// Where the mount was made. Something else may be there by now.
    pub at: PathBuf,
    /// The mount's, from before its first request.
    pub device: OnceLock<(u32, u32)>,
    pub side_door: OnceLock<SideDoor>,
    /// The last way that was borrowed.
    borrowed: Mutex<Option<PathBuf>>,
}

impl Entrance {
    pub fn new(at: &Path) -> Self {
        Self {
            at: at.into(),
            device: OnceLock::new(),
            side_door: OnceLock::new(),
            borrowed: Mutex::default(),
        }
    }

    /// Whether the mount is still where it was made. That takes no request.
    pub fn is_in_place(&self) -> bool {
        self.identify(CWD, &self.at).is_some()
    }

    /// Calls `enter` with this entrance, or with one through the [`SideDoor`] if no process can lend us a way. It blocks.
    pub fn surely<T>(self: &Arc<Self>, enter: impl FnOnce(&Arc<Self>) -> T) -> T {
        let has_way = || self.is_in_place() || reentry::call(|| self.hold().is_some()) == Some(true);
        let open = || self.side_door.get().filter(|_| !has_way())?.open(*self.device.get()?);
        let Some(door) = open() else { return enter(self) };
        enter(&Arc::new(Self { device: self.device.clone(), ..Self::new(&door.path()) }))
    }

    /// A directory of the mount, and an entrance that serves this thread for as long as it keeps that. It takes no request.
    /// Only within an [`reentry::call`].
    pub fn hold(&self) -> Option<(OwnedFd, Self)> {
        let mut held = None;
        self.try_ways(|way| {
            held = self.open_dir(way);
            held.is_some()
        });
        let at = format!("/proc/thread-self/fd/{}", held.as_ref()?.as_raw_fd());
        Some((held?, Self { device: self.device.clone(), ..Self::new(at.as_ref()) }))
    }

    /// `None` unless the way leads to a directory of the mount.
    pub fn open_dir(&self, way: &Path) -> Option<OwnedFd> {
        self.open_if_ours(way).filter(|(.., kind)| *kind == FileType::Directory).map(|(dir, ..)| dir)
    }

    /// Calls `look` with each of these files that still exists. False if we found no way to one of them.
    /// Only within an [`reentry::call`].
    pub fn open_each(&self, inos: &[Ino], mut look: impl FnMut(&OwnedFd)) -> bool {
        let mut left = BTreeSet::from_iter(inos.iter().copied());
        self.try_ways(|way| {
            let Some((found, ino, file_type)) = self.open_if_ours(way) else { return false };
            if left.remove(&ino) {
                look(&found);
            }
            if file_type == FileType::Directory && !left.is_empty() {
                let is_left = |ino: &Ino| match reentry::open_by_number(*ino) {
                    Err(error) => error != Errno::STALE,
                    Ok(file) => {
                        look(&file);
                        false
                    }
                };
                reentry::within(&found, || left.retain(is_left));
            }
            left.is_empty()
        })
    }

    /// Tries each path that may lead into the mount, until one has served. Only within an [`reentry::call`].
    pub fn try_ways(&self, mut try_way: impl FnMut(&Path) -> bool) -> bool {
        let last = || self.borrowed.lock().clone();
        if try_way(&self.at) || last().is_some_and(|way| try_way(&way)) {
            return true;
        }
        let way =
            processes().flat_map(|process| self.ways_of(live_thread_of(process))).find(|way| try_way(way));
        way.map(|way| *self.borrowed.lock() = Some(way)).is_some()
    }

    /// Paths to whatever a thread has that may be on the mount. Only the next two functions may follow them.
    pub fn ways_of(&self, thread: u32) -> impl Iterator<Item = PathBuf> + use<> {
        let own = PathBuf::from(format!("/proc/{thread}"));
        let mounts = self.mounts_of(&thread.to_string()).map(|(way, _)| way);
        let held = ["cwd", "root", "exe"].map(|link| own.join(link));
        held.into_iter().chain(listed(own.join("fd"))).chain(mounts).chain(listed(own.join("map_files")))
    }

    /// Paths to each place where a process has the mount, and whether it is read-only there.
    pub fn mounts_of(&self, process: &str) -> impl Iterator<Item = (PathBuf, bool)> + use<> {
        let device = self.device.get().map(|(major, minor)| format!("{major}:{minor}")).unwrap_or_default();
        let root = PathBuf::from(format!("/proc/{process}/root"));
        (table::read(process).into_iter().flatten())
            .filter(move |mount| mount.device == device.as_bytes())
            .filter_map(move |mount| Some((root.join(mount.at.strip_prefix("/").ok()?), mount.is_read_only)))
    }

    /// The file that a way leads to, if it is one that a process holds, and not a mount of its table. That takes no descriptor.
    pub fn file_at(&self, way: &Path) -> Option<Ino> {
        if beneath_a_root(way).is_some() { None } else { self.identify(CWD, way).map(|(ino, _)| ino) }
    }

    pub fn open_if_ours(&self, path: &Path) -> Option<(OwnedFd, Ino, FileType)> {
        let file = match beneath_a_root(path) {
            Some((root, rest)) => open_without_asking(&root, rest)?,
            // Twice, so that we hold no file of another file system, and since the path may change in between.
            None => {
                self.identify(CWD, path).and_then(|_| openat(CWD, path, ONLY_PATH, Mode::empty()).ok())?
            }
        };
        let (ino, file_type) = self.identify(&file, Path::new(""))?;
        Some((file, ino, file_type))
    }

    /// `None` if it isn't on our mount. Its file system isn't asked.
    pub fn identify(&self, dir: impl AsFd, path: &Path) -> Option<(Ino, FileType)> {
        let how = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC | AtFlags::NO_AUTOMOUNT;
        let found = statx(dir, path, how, StatxFlags::INO | StatxFlags::TYPE).ok()?;
        (Some(&(found.stx_dev_major, found.stx_dev_minor)) == self.device.get())
            .then(|| (Ino(found.stx_ino), FileType::from_raw_mode(found.stx_mode.into())))
    }
}

/// For a path that starts at some process's root: that root, and the rest.
fn beneath_a_root(path: &Path) -> Option<(PathBuf, &Path)> {
    let root = Path::new("/proc").join(path.strip_prefix("/proc").ok()?.iter().next()?).join("root");
    let rest = path.strip_prefix(&root).ok()?;
    Some((root, rest))
}

/// Any user can put its own FUSE server on such a path, beneath an overlay, and a wait for that can't even be killed.
/// So only a file system on a block device is asked anything. The kernel keeps the names that lead to a mount anyway.
fn open_without_asking(root: &Path, rest: &Path) -> Option<OwnedFd> {
    /// A mount anywhere on the machine fails a step that is under way.
    const TRIES: usize = 64;
    rest.iter().try_fold(openat(CWD, root, ONLY_PATH, Mode::empty()).ok()?, |dir, name| {
        let how = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let is_on_disk = statx(&dir, "", how, StatxFlags::TYPE).ok()?.stx_dev_major != 0;
        let mut only = ResolveFlags::NO_SYMLINKS;
        only.set(ResolveFlags::CACHED, !is_on_disk);
        let step = |_| openat2(&dir, name, ONLY_PATH, Mode::empty(), only);
        (0..TRIES).map(step).find(|found| !matches!(found, Err(Errno::AGAIN)))?.ok()
    })
}

pub fn processes() -> impl Iterator<Item = u32> {
    listed("/proc".into()).filter_map(|it| it.file_name()?.to_str()?.parse().ok())
}

/// Once a process's first thread has ended, only the others show what it holds.
pub fn live_thread_of(process: u32) -> u32 {
    let has_ended = |thread: u32| {
        std::fs::read_link(format!("/proc/{thread}/cwd"))
            .is_err_and(|why| why.kind() == io::ErrorKind::NotFound)
    };
    if !has_ended(process) {
        return process;
    }
    let threads = listed(format!("/proc/{process}/task").into());
    threads
        .filter_map(|it| it.file_name()?.to_str()?.parse().ok())
        .find(|it| !has_ended(*it))
        .unwrap_or(process)
}

pub fn listed(dir: PathBuf) -> impl Iterator<Item = PathBuf> {
    std::fs::read_dir(dir).into_iter().flatten().filter_map(io::Result::ok).map(|entry| entry.path())
}
