//! Keeps a directory's owner, mode, ACL and tags when the volume may have lost them.
//!
//! The directory itself must follow its original, or it could be more open than that. So an empty directory in it takes
//! them, and is then kept as a lost file is.

use std::io;

use crate::copy::Copier;
use crate::exceptions::Reason;
use crate::tree::{Entry, join, split};

const PREFIX: &str = ".shoal-kept-attributes-";

pub fn is_keeper(path: &[u8]) -> bool {
    split(path).1.starts_with(PREFIX.as_bytes())
}

impl Copier<'_> {
    /// Comes before any attribute of the directory `copy` is changed.
    pub fn keep_attributes(&self, path: &[u8], copy: &Entry, original: &Entry) -> io::Result<()> {
        let Some(reason @ Reason::Lost((seconds, _))) = self.known.keeping(path) else { return Ok(()) };
        if !self.marker.may_remove(copy)
            || self.has_all_of(original, copy)?
            || self.is_in_users_hands(path, reason, copy)
        {
            return Ok(());
        }
        let (aside, name) = (self.staging.new_place()?, format!("{PREFIX}{seconds}"));
        let place = self.copy.place(&join(path, name.as_bytes()))?;
        if place.find()?.is_none() {
            let keeper = aside.make_directory()?;
            keeper.take_attributes_of(copy)?;
            keeper.sync()?;
            aside.move_to(&place)?;
        }
        copy.sync()
    }

    /// Whether `copy` is such an empty directory, and the volume has all that it keeps.
    pub fn are_attributes_back(&self, path: &[u8], copy: &Entry) -> io::Result<bool> {
        if !is_keeper(path) || !copy.status.is_dir() {
            return Ok(false);
        }
        self.original.find(split(path).0)?.map_or(Ok(false), |original| self.has_all_of(&original, copy))
    }
}
