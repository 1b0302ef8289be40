//! Opens a file that the kernel has, from within [`outside::call`], without root if need be.
//!
//! Root opens it by its number. Anybody else borrows it from the thread whose request is waiting, or looks it up: a
//! directory by its path, and any other file by a *private name*, which leads to it from every directory. A directory
//! can't have one, since the kernel would move it there.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags, StatxFlags, openat, statx};
use shoal_format::Ino;

use crate::{mount_table, outside};

/// A private name is this, which is longer than any file's name, and then the number in hex.
const PRIVATE: &str = match str::from_utf8(&[b'%'; 256]) {
    Ok(prefix) => prefix,
    Err(_) => unreachable!(),
};
/// Opening a file so takes no request, and no permission on the file itself.
const ONLY_PATH: OFlags = OFlags::PATH.union(OFlags::CLOEXEC);

/// The file that a name stands for, if it is private and `thread` is one of our own.
pub fn by_private_name(thread: u32, name: &[u8]) -> Option<Ino> {
    let number = str::from_utf8(name.strip_prefix(PRIVATE.as_bytes())?).ok()?;
    u64::from_str_radix(number, 16).ok().filter(|_| outside::is_calling(thread)).map(Ino)
}

/// A directory's path, as each directory above it and the name in that, from the top down.
pub type Trail = Vec<(Ino, Vec<u8>)>;

#[derive(Clone)]
pub struct Target {
    pub ino: Ino,
    /// Where the mount was made, and its device. Something else may be there by now.
    pub at: PathBuf,
    pub device: (u32, u32),
    /// A thread that waits in a request about the file, and so has some way to it.
    pub thread: u32,
}

impl Target {
    /// Only root can. It waits for no lock of the kernel's.
    pub fn by_number(&self) -> Option<OwnedFd> {
        self.by_number_within(&self.open_if_ours(&self.at)?.0)
    }

    /// `trail` is `None` unless the file is a directory. This can wait for a directory's lock that `thread` holds.
    pub fn by_any_way(&self, trail: Option<&Trail>) -> Option<OwnedFd> {
        let mut directories = Vec::new();
        for start in self.starts() {
            match self.open_if_ours(&start) {
                Some((file, ino, _)) if ino == self.ino => return Some(file),
                Some((dir, ino, FileType::Directory)) => directories.push((dir, ino)),
                _ => {}
            }
        }
        directories.into_iter().find_map(|(dir, ino)| {
            let look_up = |dir: OwnedFd, name: &[u8]| {
                openat(dir, name, ONLY_PATH | OFlags::NOFOLLOW, Mode::empty()).ok()
            };
            let found = self.by_number_within(&dir).or_else(|| match trail {
                None => look_up(dir, format!("{PRIVATE}{:x}", self.ino.0).as_bytes()),
                Some(trail) => {
                    let mut steps = trail.iter().skip_while(|(above, _)| *above != ino);
                    steps.try_fold(dir, |dir, (_, name)| look_up(dir, name))
                }
            })?;
            (self.identify(&found, Path::new(""))?.0 == self.ino).then_some(found)
        })
    }

    /// The mount, and all else that the thread's call can have begun from.
    fn starts(&self) -> impl Iterator<Item = PathBuf> {
        let thread = PathBuf::from(format!("/proc/{}", self.thread));
        let device = format!("{}:{}", self.device.0, self.device.1);
        let mounts = mount_table::read(self.thread).into_iter().flatten();
        let root = thread.join("root");
        let mounts = mounts
            .filter(move |mount| mount.device == device.as_bytes())
            .filter_map(move |mount| Some(root.join(mount.at.strip_prefix("/").ok()?)));
        let descriptors =
            std::fs::read_dir(thread.join("fd")).into_iter().flatten().filter_map(io::Result::ok);
        let held = ["cwd", "root", "exe"].map(|link| thread.join(link));
        [self.at.clone()].into_iter().chain(held).chain(descriptors.map(|it| it.path())).chain(mounts)
    }

    fn by_number_within(&self, dir: &OwnedFd) -> Option<OwnedFd> {
        crate::is_root().then(|| outside::within(dir, || outside::open_by_number(self.ino)))??
    }

    fn open_if_ours(&self, path: &Path) -> Option<(OwnedFd, Ino, FileType)> {
        // Twice, so that we hold no file of another file system, and since the path may change in between.
        self.identify(CWD, path)?;
        let file = openat(CWD, path, ONLY_PATH, Mode::empty()).ok()?;
        let (ino, file_type) = self.identify(&file, Path::new(""))?;
        Some((file, ino, file_type))
    }

    /// `None` if it isn't on our mount. Its file system isn't asked.
    fn identify(&self, dir: impl AsFd, path: &Path) -> Option<(Ino, FileType)> {
        let how = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC | AtFlags::NO_AUTOMOUNT;
        let found = statx(dir, path, how, StatxFlags::INO | StatxFlags::TYPE).ok()?;
        ((found.stx_dev_major, found.stx_dev_minor) == self.device)
            .then(|| (Ino(found.stx_ino), FileType::from_raw_mode(found.stx_mode.into())))
    }
}
