//! A directory that is being filled. Each job for its names holds it, and the last to let go has it finished.
//!
//! It has its owner, mode and ACLs before anything is put in it. Finishing sets its times, which each new name has changed.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use shoal_files::tree::{Time, split};

use crate::Run;
use crate::original::{Original, timestamp};

const OWNER_BITS: u32 = 0o700;
/// Directories are finished so many at a time.
const BATCH: usize = 512;

pub struct Directory {
    pub path: Vec<u8>,
    /// No name is in it but those that this run has put there.
    pub is_new: bool,
    /// Its fan-out, if all parts share it (`part`).
    pub shared: Option<u64>,
    /// In one that is shared, the fan-out of its subdirectories.
    pub fan_out_below: OnceLock<u64>,
    mode: u32,
    /// `None` if the caller may not set them.
    times: Option<[Time; 2]>,
    needs_times: AtomicBool,
    /// Its mode wouldn't let its owner add names, and has been widened.
    is_widened: Mutex<bool>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Found {
    Made,
    Equal,
    WithOtherTime,
    /// It isn't the caller's.
    Foreign,
}

impl Directory {
    pub fn new(path: Vec<u8>, original: &Original, found: Found, shared: Option<u64>) -> Arc<Self> {
        let wanted = &original.wanted;
        Arc::new(Self {
            path,
            is_new: found == Found::Made,
            shared,
            fan_out_below: OnceLock::new(),
            mode: if found == Found::Foreign { OWNER_BITS } else { wanted.mode & 0o7777 },
            times: (found != Found::Foreign).then_some([wanted.atime, wanted.mtime]),
            needs_times: (found == Found::WithOtherTime).into(),
            is_widened: false.into(),
        })
    }
}

impl Run<'_> {
    /// One part mustn't close a directory that another is filling. The last run gives it its true mode.
    pub(crate) fn widen_if_shared(&self, original: &mut Original, shared: Option<u64>) {
        if shared.is_some() && !self.rights.is_root() && original.wanted.mode & OWNER_BITS != OWNER_BITS {
            original.wanted.allow_owner_all();
        }
    }

    /// Comes before any name in `dir` is added or replaced.
    pub(crate) fn prepare_to_change(&self, dir: &Directory) -> io::Result<()> {
        dir.needs_times.store(true, Relaxed);
        if !self.rights.is_root() && dir.mode & OWNER_BITS != OWNER_BITS {
            let mut is_widened = dir.is_widened.lock();
            if !*is_widened {
                self.set_mode(dir, dir.mode | OWNER_BITS)?;
                *is_widened = true;
            }
        }
        Ok(())
    }

    fn set_mode(&self, dir: &Directory, mode: u32) -> io::Result<()> {
        let copy = self.ends.dest.at(&dir.path)?;
        if !copy.status.is_dir() {
            return Err(io::ErrorKind::NotADirectory.into());
        }
        fs::set_permissions(copy.path(), Permissions::from_mode(mode))
    }

    /// Every holder of a directory ends with this. `done` is its thread's list of those to finish.
    pub(crate) fn release(&self, dir: Arc<Directory>, done: &mut Vec<Directory>) -> io::Result<()> {
        let is_due =
            |dir: &Directory| dir.needs_times.load(Relaxed) && dir.times.is_some() && !self.options.dry_run;
        done.extend(Arc::into_inner(dir).filter(is_due));
        if done.len() >= BATCH { self.finish(done) } else { Ok(()) }
    }

    pub(crate) fn finish(&self, done: &mut Vec<Directory>) -> io::Result<()> {
        let times = |dir: &Directory| dir.times.expect("no other is finished");
        let items =
            done.iter().map(|dir| (split(&dir.path).0, split(&dir.path).1, times(dir).map(timestamp)));
        let outcomes = self.bulk.set_directory_times(items);
        for (dir, has_times) in done.drain(..).zip(outcomes) {
            self.attempt(&dir.path, || {
                if *dir.is_widened.lock() {
                    self.set_mode(&dir, dir.mode)?;
                }
                if has_times { Ok(()) } else { self.ends.dest.at(&dir.path)?.set_times(times(&dir)) }
            })?;
        }
        Ok(())
    }
}
