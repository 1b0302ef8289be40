//! The passes over a whole tree: copying it, and looking for what others have changed in the copy.

use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering::Relaxed;

use rayon::prelude::*;

use crate::copy::{Copier, at};
use crate::marker::Marker;
use crate::tree::{Entry, Tree, join};

const DIRECTORIES_AT_ONCE: usize = 256;

/// `visit` is given each directory's path, and gives those of its subdirectories. It takes no stack for a deep tree.
fn walk(visit: impl Fn(&[u8]) -> io::Result<Vec<Option<Vec<u8>>>> + Sync) -> io::Result<()> {
    let mut left = vec![b".".to_vec()];
    while !left.is_empty() {
        let some = left.split_off(left.len().saturating_sub(DIRECTORIES_AT_ONCE));
        let below = |dir: &Vec<u8>| Ok(Vec::from_iter(visit(dir)?.into_iter().flatten()));
        left.extend(
            some.par_iter().with_max_len(1).map(below).collect::<io::Result<Vec<_>>>()?.into_iter().flatten(),
        );
    }
    Ok(())
}

fn foreign(path: &[u8]) -> io::Error {
    let why = "something other than this backup has added or changed it; undo that, or let --repair do so";
    at(path)(io::Error::new(ErrorKind::AlreadyExists, why))
}

/// Shows `visit` every file and directory.
fn each_entry(tree: &Tree, visit: impl Fn(&[u8], &Entry) -> io::Result<()> + Sync) -> io::Result<()> {
    visit(b".", &tree.top()?)?;
    walk(|path| {
        let dir = tree.at(path).map_err(at(path))?;
        let look_at = |name: Vec<u8>| {
            let path = join(path, &name);
            let entry = dir.child(&name).map_err(at(&path))?;
            visit(&path, &entry).map(|()| entry.status.is_dir().then_some(path))
        };
        dir.names().map_err(at(path))?.into_par_iter().map(look_at).collect()
    })
}

/// For a copy whose snapshot is gone, so that there is nothing to compare it with.
pub fn check_untouched(copy: &Tree, marker: &Marker) -> io::Result<()> {
    if marker.run.is_some() {
        let why = "an interrupted backup's snapshot has been deleted; use --repair to compare everything with a new one";
        return Err(io::Error::new(ErrorKind::NotFound, why));
    }
    each_entry(copy, |path, entry| {
        // Saving the marker changes the top's `ctime`.
        let is_untouched =
            if path == b"." { entry.mtime() == marker.top_mtime } else { entry.ctime() < marker.verified };
        if is_untouched { Ok(()) } else { Err(foreign(path)) }
    })
}

impl Copier<'_> {
    /// Fails unless the copy is still equal to its snapshot. No program can set a `ctime`, so few files need comparing.
    pub fn verify(&self) -> io::Result<()> {
        each_entry(self.copy, |path, copy| {
            self.check_cancelled()?;
            self.progress.seen.fetch_add(1, Relaxed);
            if copy.ctime() < self.marker.verified {
                return Ok(());
            }
            self.first_difference(path, copy).map_err(at(path))?.map_or(Ok(()), |path| Err(foreign(&path)))
        })
    }

    fn first_difference(&self, path: &[u8], copy: &Entry) -> io::Result<Option<Vec<u8>>> {
        let original = self.original.at(path)?;
        let has_attributes = copy.has_attributes_of(&original)?;
        if !(copy.status.is_dir() && original.status.is_dir()) {
            return Ok((!has_attributes || !self.has_contents_of(copy, &original)?).then(|| path.to_vec()));
        }
        let odd = copy.names()?.symmetric_difference(&original.names()?).next().map(|name| join(path, name));
        // Whoever takes a stray file away again leaves a new time behind.
        if odd.is_none() && !has_attributes {
            copy.take_attributes_of(&original)?;
        }
        Ok(odd)
    }

    pub fn copy_all(&self) -> io::Result<()> {
        walk(|path| self.copy_directory(path))?;
        self.put_linked(|_| true)?.par_iter().try_for_each(|dir| self.finish_directory(dir))
    }

    fn copy_directory(&self, path: &[u8]) -> io::Result<Vec<Option<Vec<u8>>>> {
        let dir = self.original.at(path).map_err(at(path))?;
        let (names, present) = (dir.names().map_err(at(path))?, self.copy.at(path)?.names()?);
        let remove = |path: &[u8]| {
            if self.marker.may_remove { self.copy.remove_all(path) } else { Err(foreign(path)) }
        };
        let surplus = present.difference(&names).map(|name| join(path, name));
        surplus.filter(|path| *path != self.staging).try_for_each(|path| remove(&path))?;

        let copy = |name: &Vec<u8>| {
            let (path, mut is_dir) = (join(path, name), false);
            self.attempt(&path, || {
                let original = dir.child(name)?;
                if present.contains(name) && self.copy.at(&path)?.status.is_dir() != original.status.is_dir()
                {
                    remove(&path)?;
                }
                if original.status.is_dir() {
                    self.make_directory(&path).map(|()| is_dir = true)
                } else {
                    self.put(&path, &original, true)
                }
            })?;
            Ok(is_dir.then_some(path))
        };
        let below = names.par_iter().map(copy).collect::<io::Result<_>>()?;
        self.finish_directory(path).map(|()| below)
    }
}
