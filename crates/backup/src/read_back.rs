//! Reads a share of the destination back in each look through it, since rot changes no time, size or attribute.
//!
//! Every copy has a turn, by its inode number. A small destination is read whole each time.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use rustix::fs::Advice;

use crate::copy::Copier;
use crate::disposal::read_through;
use crate::exceptions::Reason;
use crate::tree::Entry;

/// A month of nightly runs. It is prime, so the strides by which file systems number inodes don't matter.
pub const TURNS: u8 = 31;
/// So much is read out of turn, where a file counts as at least `LEAST_BYTES`.
const SPARE_BYTES: u64 = 64 << 20;
const LEAST_BYTES: u64 = 64 << 10;

#[derive(Default)]
pub struct ReadBack {
    /// The copies that read as their originals.
    pub files: AtomicU64,
    pub has_skipped: AtomicBool,
    out_of_turn: AtomicU64,
}

impl ReadBack {
    fn has_time_for(&self, copy: &Entry) -> bool {
        let cost = copy.status.size().max(LEAST_BYTES);
        let spend = |spent: u64| Some(spent.saturating_add(cost)).filter(|spent| *spent <= SPARE_BYTES);
        self.out_of_turn.fetch_update(Relaxed, Relaxed, spend).is_ok()
    }
}

impl Copier<'_> {
    /// For a copy that is no directory, and should be equal to its original.
    pub fn read_back(&self, path: &[u8], copy: &Entry, tally: &ReadBack) {
        let is_due = copy.status.ino() % u64::from(TURNS) == u64::from(self.marker.turn);
        match (is_due || tally.has_time_for(copy)).then(|| self.reads_right(path, copy)) {
            Some(Ok(true)) => _ = tally.files.fetch_add(1, Relaxed),
            Some(Ok(false)) => self.note(path, Reason::Spoilt),
            Some(Err(_)) | None => tally.has_skipped.store(true, Relaxed),
        }
    }

    /// Fails if the original can't be read.
    fn reads_right(&self, path: &[u8], copy: &Entry) -> io::Result<bool> {
        let original = self.original.at(path)?;
        let compare = || {
            if copy.status.is_file() {
                // The cache would answer for the disk.
                rustix::fs::fadvise(File::open(copy.path())?, 0, None, Advice::DontNeed)?;
            }
            Ok(copy.lacked_attribute(&original)?.is_none()
                && copy.has_contents_of(&original, || false, self.progress)?)
        };
        compare().or_else(|_: io::Error| read_through(&original, self.progress).map(|()| false))
    }
}
