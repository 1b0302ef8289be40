//! Removes what the snapshot lacks. That comes last, once all that may replace it is on the destination's disk.

use std::io::{self, ErrorKind};

use rayon::prelude::*;

use crate::copy::Copier;
use crate::exceptions::Reason;
use crate::kept_attributes::is_keeper;
use crate::tree::{depth, join, split, unless};

impl Copier<'_> {
    /// Removes each of `deleted`, and all beneath [`Copier::surplus`]. False if there was nothing.
    pub fn remove_spent(&self, mut deleted: Vec<Vec<u8>>) -> io::Result<bool> {
        let surplus = std::mem::take(&mut *self.surplus.lock());
        let has_made_room = self.remove_set_aside()?;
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
        if self.known.keeping(path).is_none() && !self.marker.may_remove(&copy) && !is_keeper(path) {
            self.fail(path, Reason::Foreign, Reason::Foreign.error());
        } else if unless(ErrorKind::DirectoryNotEmpty, self.leave(path, None)?.remove())?.is_none() {
            let left = copy.names()?.into_iter().map(|name| join(path, &name));
            for path in left.filter(|path| !self.is_excepted(path)) {
                self.fail(&path, Reason::Foreign, Reason::Foreign.error());
            }
            self.note(path, Reason::Unfinished);
        }
        Ok(())
    }
}
