//! Decides when a file that has been kept may make way for its original.

use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;

use crate::copy::Copier;
use crate::exceptions::Reason;
use crate::tree::{Entry, join, split, unless};

const NAME_MAX: usize = 255;

impl Copier<'_> {
    /// False if `copy` must stay in its place. A lost file is back once its original has the same contents and tags. If that
    /// has been written since the copy was made, both are kept. A later date alone doesn't count, since `mv` and `rsync` bring
    /// in earlier ones. Nor does writing a part of the copy, which is all that a `cp` back leaves if it is cut short.
    pub fn release(&self, path: &[u8], reason: Reason, copy: &Entry, original: &Entry) -> io::Result<bool> {
        let (Reason::Lost(last_run) | Reason::Doubted(last_run)) = reason else {
            return self.is_equal(copy, original);
        };
        let made = copy.birth().map_or(last_run, |birth| birth.min(last_run));
        if original.ctime() < made {
            return self.is_equal(copy, original);
        }
        let is_written_since = copy.status.file_type() == original.status.file_type()
            && original.mtime() > copy.mtime()
            && (made..=original.ctime()).contains(&original.mtime());
        if !is_written_since {
            return Ok(original.has_all_tags_of(copy)? && self.has_contents_of(copy, original)?);
        }
        if copy.status.is_file() && self.has_data_of(copy, original)? {
            let is_whole = copy.status.len() == original.status.len() && self.has_data_of(original, copy)?;
            return Ok(is_whole && original.has_all_tags_of(copy)?);
        }
        let is_new_work = self.known.is_only_damage
            || self.known.new_work_from.is_some_and(|from| original.mtime() >= from);
        if is_new_work && matches!(reason, Reason::Lost(_)) {
            return Ok(true);
        }
        // Otherwise dates can't tell new work from an older version by a fast clock, or from a copy back that is half done.
        self.keep_beside(path, reason, copy).map(|()| true)
    }

    /// Gives `copy` a second name, which is the same at each attempt, and keeps it under that.
    fn keep_beside(&self, path: &[u8], reason: Reason, copy: &Entry) -> io::Result<()> {
        let (dir, name) = split(path);
        let mut name = [format!(".shoal-kept-{}-", copy.status.ino()).as_bytes(), name].concat();
        name.truncate(NAME_MAX);
        let kept = join(dir, &name);
        let place = self.copy.place(&kept)?;
        unless(ErrorKind::AlreadyExists, std::fs::hard_link(self.copy.place(path)?.path(), place.path()))?;
        if place.entry()?.status.ino() != copy.status.ino() {
            return Err(reason.error());
        }
        self.copy.at(dir)?.sync()?;
        self.fail(&kept, reason, reason.error());
        Ok(())
    }
}
