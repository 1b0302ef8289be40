//! Makes a directory of a mount hold all that is beneath another directory.
//!
//! Threads share a stack of jobs (`walk`). Most names go in batches, which the mount describes and makes in one request
//! each (`batch`). What that can't do takes ordinary calls (`single`). Both go by one comparison (`original`).
//!
//! Invariants:
//! - A file gets its name last, when it is whole. A directory gets its permissions first, and its times last (`directory`).
//! - Nothing is remembered between runs. Each compares the two trees, so it may follow a kill at any point.
//! - No path leads through a symbolic link, on either side.

mod batch;
mod directory;
mod ends;
mod original;
mod part;
mod single;
mod tags;
mod walk;

use std::collections::{HashMap, HashSet};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::{Mutex, RwLock};
pub use shoal_files::Progress;
use shoal_fuse::WholeFiles;

use crate::ends::Ends;
use crate::original::Rights;
pub use crate::part::Part;
pub use crate::tags::Tags;
use crate::walk::Jobs;

/// A source on a network or on spinning disks needs many reads under way.
pub const DEFAULT_JOBS: u16 = 16;
pub const MAX_JOBS: u16 = 128;

pub struct Options {
    /// How many threads copy.
    pub jobs: u16,
    pub part: Option<Part>,
    pub tags: Option<Tags>,
    /// Change nothing.
    pub dry_run: bool,
    /// Compare the contents of every file: those that were there, and those that have just been copied.
    pub verify: bool,
}

/// Paths are from the top of either tree.
pub enum Event<'a> {
    /// This name isn't as it should be. The others go on.
    Fault(&'a [u8], &'a io::Error),
    /// In a dry run.
    WouldChange(&'a [u8]),
}

struct Run<'a> {
    ends: Ends,
    bulk: WholeFiles,
    options: &'a Options,
    rights: Rights,
    progress: &'a Progress,
    report: &'a (dyn Fn(Event) + Sync),
    faults: AtomicU64,
    jobs: Jobs,
    linked: single::Linked,
    /// The copies with several names that have been found to stand for some original. None may stand for two.
    claimed: Mutex<HashSet<u64>>,
    /// The copies that have lost one of several names to this run, each with the `ctime` that it had before.
    split: RwLock<HashMap<u64, shoal_files::tree::Time>>,
}

/// Gives the number of faults that were reported. Whatever that is, all that was done is synced.
pub fn copy(
    source: &Path,
    dest: &Path,
    options: &Options,
    progress: &Progress,
    report: &(dyn Fn(Event) + Sync),
) -> io::Result<u64> {
    let (faults, jobs, linked, claimed, split) = Default::default();
    let (ends, rights) = (Ends::open(source, dest, options.dry_run)?, Rights::own()?);
    let bulk = WholeFiles::beneath(ends.dest.file().try_clone()?);
    let run = Run { ends, bulk, options, rights, progress, report, faults, jobs, linked, claimed, split };
    let walked = run.walk();
    let synced = if options.dry_run { Ok(()) } else { run.ends.dest.file().sync_all() };
    let unfinished = |error: io::Error| {
        io::Error::new(error.kind(), format!("{}: {error}; run it again to finish", dest.display()))
    };
    walked.and(synced).map_err(unfinished).map(|()| run.faults.into_inner())
}

impl Run<'_> {
    /// If `work` fails, `path` is reported. Only an interruption, a full volume or the end of a mount stops the run.
    fn attempt<T>(&self, path: &[u8], work: impl FnOnce() -> io::Result<T>) -> io::Result<Option<T>> {
        let error = match work() {
            Ok(done) => return Ok(Some(done)),
            Err(error) => error,
        };
        self.progress.check_cancelled()?;
        use ErrorKind::{ConnectionAborted, NotConnected, ReadOnlyFilesystem, StorageFull};
        if matches!(error.kind(), NotConnected | ConnectionAborted | ReadOnlyFilesystem | StorageFull) {
            return Err(error);
        }
        // A node that has lost changes fails every call, with an error that a bad file gives too.
        if error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error()) {
            self.ends.dest.top()?;
        }
        self.fault(path, &error);
        Ok(None)
    }

    fn fault(&self, path: &[u8], error: &io::Error) {
        self.faults.fetch_add(1, Relaxed);
        (self.report)(Event::Fault(path, error));
    }

    /// For a dry run.
    fn would_copy(&self, path: &[u8], original: &original::Original) {
        (self.report)(Event::WouldChange(path));
        let status = &original.entry.status;
        self.progress.files.fetch_add((!status.is_dir()).into(), Relaxed);
        self.progress.bytes.fetch_add(if status.is_file() { status.len() } else { 0 }, Relaxed);
    }
}
