//! Looks through a destination for what others have changed there. No program can set a `ctime`, so few files need comparing.

use std::io;

use rayon::prelude::*;

use crate::copy::Copier;
use crate::exceptions::Reason;
use crate::read_back::ReadBack;
use crate::tree::{Entry, Time, join, walk};

impl Copier<'_> {
    /// Notes each difference. Without `has_snapshot` there is nothing to compare with, and only times can tell.
    pub fn survey(&self, has_snapshot: bool, read_back: &ReadBack) -> io::Result<()> {
        // On a Shoal volume each node stamps by its own clock, and a local one may have been set back.
        let distrusts_times = self.copy.is_fuse()? || self.copy.top()?.ctime() < self.marker.verified;
        if distrusts_times
            && !has_snapshot
            && self.marker.has_had_a_run()
            && self.known.keeping(b".").is_none()
        {
            // Nothing is left to tell the backup's own files by.
            self.note(b".", Reason::Doubted(self.marker.last_time()));
        }
        let look = |path: Vec<u8>, copy: io::Result<Entry>, is_in_changed_directory: bool| {
            self.count_name()?;
            let Ok(copy) = copy else {
                self.note_unread(&path);
                return Ok(None);
            };
            let can_compare =
                has_snapshot && self.known.covering(&path).is_none() && !self.is_excepted(&path);
            let is_suspect = can_compare
                .then(|| self.compare_if_suspect(&path, &copy, is_in_changed_directory, distrusts_times));
            if let Some(Err(_)) = is_suspect {
                // The original may be what failed. The run compares it with the new snapshot.
                self.note(&path, Reason::Unfinished);
            }
            let is_suspect = is_suspect.and_then(Result::ok).unwrap_or_else(|| {
                self.judge_by_time(&path, &copy, has_snapshot);
                false
            });
            if can_compare && !copy.status.is_dir() && !self.is_excepted(&path) {
                self.read_back(&path, &copy, read_back);
            }
            let is_foreign = self.found.lock().covering(&path) == Some(Reason::Foreign);
            Ok((copy.status.is_dir() && !is_foreign).then_some((path, is_suspect)))
        };
        walk(Vec::from_iter(look(b".".into(), self.copy.top(), true)?), |(path, is_suspect)| {
            let Ok((names, dir)) = self.copy.at(path).and_then(|dir| Ok((self.names_in(path, &dir)?, dir)))
            else {
                self.note_unread(path);
                return Ok(Vec::new());
            };
            names.par_iter().map(|name| look(join(path, name), dir.child(name), *is_suspect)).collect()
        })
    }

    /// Says whether it was.
    fn compare_if_suspect(
        &self,
        path: &[u8],
        copy: &Entry,
        is_in_changed_directory: bool,
        distrusts_times: bool,
    ) -> io::Result<bool> {
        // A directory's rename leaves the times of all that is in it.
        let differs = || match self.original.find(path)? {
            Some(original) if original.outline() == copy.outline() => {
                Ok::<_, io::Error>(distrusts_times && copy.lacked_attribute(&original)?.is_some())
            }
            _ => Ok(true),
        };
        let is_suspect = copy.ctime() >= self.marker.verified
            || (is_in_changed_directory || distrusts_times) && differs()?;
        if is_suspect {
            self.compare(path, copy)?;
        }
        Ok(is_suspect)
    }

    fn judge_by_time(&self, path: &[u8], copy: &Entry, has_snapshot: bool) {
        let mut attempts = self.marker.attempts().chain(self.known.attempts.iter().copied());
        if copy.ctime() < self.verified(path) || attempts.any(|(from, to)| (from..to).contains(&copy.ctime()))
        {
            return;
        }
        let is_expected = || {
            path == b"."
                || has_snapshot
                    && (self.known.paths.contains_key(path)
                        || matches!(self.original.find(path), Ok(Some(_))))
        };
        if !copy.status.is_dir() && !copy.is_closed() {
            self.note(path, Reason::Foreign);
        } else if copy.status.is_dir() && !self.is_kept_for_good(path) && !is_expected() {
            // A rename leaves the times of all that is in it.
            self.note(path, Reason::Doubted(self.marker.last_time()));
        }
    }

    /// Whether no later look can make it the backup's own again.
    fn is_kept_for_good(&self, path: &[u8]) -> bool {
        let reasons = [self.known.covering(path), self.found.lock().covering(path)];
        reasons.iter().flatten().any(|reason| reason.keeps() && !matches!(reason, Reason::Unread(_)))
    }

    /// Whatever last changed at `path` before this is as a run has left it.
    fn verified(&self, path: &[u8]) -> Time {
        self.known.unread_since(path).unwrap_or(self.marker.verified)
    }

    /// It may be ours or a stranger's. What is kept for another reason stays so.
    fn note_unread(&self, path: &[u8]) {
        if !self.is_kept_for_good(path) {
            self.note(path, Reason::Unread(self.verified(path)));
        }
    }

    fn compare(&self, path: &[u8], copy: &Entry) -> io::Result<()> {
        match self.original.find(path)? {
            Some(original) if copy.status.is_dir() && original.status.is_dir() => {
                for name in self.names_in(path, &original)?.difference(&copy.names()?) {
                    let path = join(path, name);
                    if self.known.covering(&path).is_none() {
                        self.note(&path, Reason::Removed);
                    }
                }
                // Whoever takes a stray file away again leaves a new time behind.
                if path != b"." && copy.lacked_attribute(&original)?.is_some() {
                    self.found.lock().directories.insert(path.into());
                }
            }
            Some(original) if self.is_equal(copy, &original)? => {}
            _ => self.note(path, Reason::Foreign),
        }
        Ok(())
    }
}
