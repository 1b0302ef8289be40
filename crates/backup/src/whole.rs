//! Makes whole subtrees of the destination equal to a snapshot's, by comparing all that is in them.

use std::io;

use rayon::prelude::*;

use crate::copy::Copier;
use crate::tree::{Entry, join, split, walk};

impl Copier<'_> {
    /// Leaves what the snapshot lacks in [`Copier::surplus`].
    pub fn copy_all(&self, roots: Vec<Vec<u8>>) -> io::Result<()> {
        let dirs = roots.into_par_iter().map(|path| {
            self.finish_later(split(&path).0);
            let is_dir =
                self.attempt(&path, || match (self.original.find(&path)?, self.copy.find(&path)?) {
                    (Some(original), copy) => self.copy_one(&path, &original, copy),
                    (None, copy) => {
                        self.surplus.lock().extend(copy.map(|_| path.clone()));
                        Ok(false)
                    }
                })?;
            Ok(is_dir.then_some(path))
        });
        let dirs = dirs.collect::<io::Result<Vec<_>>>()?.into_iter().flatten().collect();
        walk(dirs, |path| self.attempt(path, || self.copy_directory(path)))
    }

    /// Gives its subdirectories, which are yet to be filled.
    fn copy_directory(&self, path: &[u8]) -> io::Result<Vec<Option<Vec<u8>>>> {
        let (dir, copy) = (self.original.at(path)?, self.copy.at(path)?);
        let (names, present) = (self.names_in(path, &dir)?, self.names_in(path, &copy)?);
        // It stays closed until all beneath it is done.
        let is_closed = copy.is_closed();
        let copy = |name: &Vec<u8>| {
            let path = join(path, name);
            let is_dir = self.attempt(&path, || {
                if self.known.unread_since(&path).is_some() {
                    return Ok(false);
                }
                let copy = present.contains(name).then(|| copy.child(name)).transpose()?;
                self.copy_one(&path, &dir.child(name)?, copy)
            })?;
            Ok(is_dir.then_some(path))
        };
        let below = names.par_iter().map(copy).collect::<io::Result<_>>()?;
        if present.is_subset(&names) && !is_closed {
            self.finish_directory(path)?;
        } else {
            self.surplus.lock().extend(present.difference(&names).map(|name| join(path, name)));
            self.finish_later(path);
        }
        Ok(below)
    }

    /// Gives the copies that no change has touched their originals' flags. Any that fails is compared by the next run.
    pub fn add_flags(&self) -> io::Result<()> {
        let add = |path: Vec<u8>| {
            let is_dir = !self.is_excepted(&path)
                && self.attempt(&path, || {
                    let original = self.original.at(&path)?;
                    self.copy.at(&path)?.take_flag_of(&original).map(|()| original.status.is_dir())
                })?;
            Ok(is_dir.then_some(path))
        };
        walk(vec![b".".to_vec()], |dir| {
            let names = self.attempt(dir, || self.names_in(dir, &self.original.at(dir)?))?;
            names.par_iter().map(|name| add(join(dir, name))).collect()
        })
    }

    /// True for a directory that is to be filled.
    fn copy_one(&self, path: &[u8], original: &Entry, copy: Option<Entry>) -> io::Result<bool> {
        if let Some(dir) = copy.as_ref().filter(|copy| copy.status.is_dir() && original.status.is_dir()) {
            self.keep_attributes(path, dir, original)?;
        }
        self.put(path, original, true).map(|()| original.status.is_dir())
    }
}
