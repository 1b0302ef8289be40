//! Removes what the snapshot lacks. That comes last, once all that may replace it is on the destination's disk.

use std::io::{self, ErrorKind};

use rayon::prelude::*;

use crate::copy::Copier;
use crate::exceptions::Reason;
use crate::tree::{depth, join, split, unless};

impl Copier<'_> {
    /// Removes each of `deleted`, and all beneath [`Copier::surplus`]. False if there was nothing.
    pub fn remove_spent(&self, mut deleted: Vec<Vec<u8>>) -> io::Result<bool> {
        let mut surplus = std::mem::take(&mut *self.surplus.lock());
        if self.complaints.lock().may_be_of_damage() {
            let why = "it is kept while other files can't be read, since it may have their former names";
            surplus.drain(..).for_each(|path| self.fail(&path, Reason::Unfinished, io::Error::other(why)));
        }
        let may_have_lost =
            self.known.paths.values().any(|reason| matches!(reason, Reason::Lost(_) | Reason::Doubted(_)));
        let has_made_room =
            self.complaints.lock().lack_room() && !may_have_lost && self.staging.remove_former()?;
        if deleted.is_empty() && surplus.is_empty() {
            return Ok(has_made_room);
        }
        self.copy.sync()?;
        let remove = |path: &[u8]| self.attempt(path, || self.remove(path));
        surplus.par_iter().try_for_each(|path| self.attempt(path, || self.copy.bottom_up(path, remove)))?;
        deleted.sort_by_cached_key(|path| std::cmp::Reverse(depth(path)));
        for level in deleted.chunk_by(|one, other| depth(one) == depth(other)) {
            level.par_iter().try_for_each(|path| {
                self.finish_later(split(path).0);
                // If another file has that name now, it has taken this one's place.
                self.attempt(path, || self.original.find(path)?.map_or_else(|| self.remove(path), |_| Ok(())))
            })?;
        }
        Ok(true)
    }

    /// A file, or a directory whose entries have had their turn.
    fn remove(&self, path: &[u8]) -> io::Result<()> {
        let Some(copy) = self.copy.find(path)? else { return Ok(()) };
        let foreign = (!self.marker.may_remove(&copy)).then_some(Reason::Foreign);
        if let Some(reason) = self.known.covering(path).filter(Reason::keeps).or(foreign)
            && !self.are_attributes_back(path, &copy)?
        {
            self.fail(path, reason, reason.error());
        } else if unless(ErrorKind::DirectoryNotEmpty, self.copy.place(path)?.remove())?.is_none() {
            let left = copy.names()?.into_iter().map(|name| join(path, &name));
            for path in left.filter(|path| !self.is_excepted(path)) {
                self.fail(&path, Reason::Foreign, Reason::Foreign.error());
            }
            self.note(path, Reason::Unfinished);
        }
        Ok(())
    }
}
