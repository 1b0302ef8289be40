//! Opens a file that the kernel has, from within [`reentry::call`], without root if need be.
//!
//! Root opens it by its number. Anybody else borrows it from the thread whose request is waiting, or looks it up: a
//! directory by its path, and any other file by a *private name*, which leads to it from every directory. A directory
//! can't have one, since the kernel would move it there.

use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use rustix::fs::{FileType, Mode, OFlags, openat};
use shoal_format::Ino;

use super::find_mount::{Entrance, ONLY_PATH};
use crate::reentry;

/// A private name is this, which is longer than any file's name, and then the number in hex.
const PRIVATE: &str = match str::from_utf8(&[b'%'; 256]) {
    Ok(prefix) => prefix,
    Err(_) => unreachable!(),
};

/// A file has a few, with more or fewer zeros. A lookup that is stuck at a page holds up the next of the same name.
fn private_name(ino: Ino) -> String {
    static COUNT: AtomicUsize = AtomicUsize::new(0);
    format!("{PRIVATE}{}{:x}", "0".repeat(COUNT.fetch_add(1, Ordering::Relaxed) % 5), ino.0)
}

/// One that leads nowhere. The kernel keeps no such name, so it looks it up under the directory's lock.
pub fn name_of_nothing() -> Vec<u8> {
    private_name(Ino::VOLUME).into()
}

/// The file that a name stands for, if it is private and `thread` is one of our own.
pub fn by_private_name(thread: u32, name: &[u8]) -> Option<Ino> {
    let number = str::from_utf8(name.strip_prefix(PRIVATE.as_bytes())?).ok()?;
    u64::from_str_radix(number, 16).ok().filter(|_| reentry::is_calling(thread)).map(Ino)
}

/// A directory's path, as each directory above it and the name in that, from the top down.
pub type Trail = Vec<(Ino, Vec<u8>)>;

#[derive(Clone)]
pub struct Target {
    pub ino: Ino,
    pub entrance: Arc<Entrance>,
    /// A thread that waits in a request about the file, and so has some way to it.
    pub thread: u32,
}

impl Target {
    /// Only root can. It waits for no lock of the kernel's.
    pub fn by_number(&self) -> Option<OwnedFd> {
        self.by_number_within(&self.entrance.open_if_ours(&self.entrance.at)?.0)
    }

    /// `trail` is `None` unless the file is a directory. This can wait for a directory's lock that `thread` holds.
    pub fn by_any_way(&self, trail: Option<&Trail>) -> Option<OwnedFd> {
        let mut directories = Vec::new();
        for start in [self.entrance.at.clone()].into_iter().chain(self.entrance.ways_of(self.thread)) {
            match self.entrance.open_if_ours(&start) {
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
                None => look_up(dir, private_name(self.ino).as_bytes()),
                Some(trail) => {
                    let mut steps = trail.iter().skip_while(|(above, _)| *above != ino);
                    steps.try_fold(dir, |dir, (_, name)| look_up(dir, name))
                }
            })?;
            (self.entrance.identify(&found, Path::new(""))?.0 == self.ino).then_some(found)
        })
    }

    fn by_number_within(&self, dir: &OwnedFd) -> Option<OwnedFd> {
        reentry::can_look().then(|| reentry::within(dir, || reentry::open_by_number(self.ino).ok()))??
    }
}
