//! Applies the changes between two snapshots to a copy of the first.
//!
//! Moves can form cycles, and turn a tree inside out. So first all that is moved or deleted leaves its place, deepest
//! first, while the paths above it are still the old ones. Then everything takes its new place, from the top down.
//! Within either half a path only ever stands for one file, so that half can be done again after a crash.

use std::collections::{BTreeSet, HashSet};
use std::io::{self, ErrorKind};

use rayon::prelude::*;
use shoal_node::{ChangeKind, Changed};

use crate::copy::{Copier, at};
use crate::tree::{split, unless};

fn depth(path: &[u8]) -> usize {
    path.iter().filter(|byte| **byte == b'/').count()
}

/// The places that are vacated, deepest first, in an order that is the same at each attempt. A moved file waits under its number here.
fn departures(changes: &[Changed]) -> Vec<(usize, (&[u8], &Changed))> {
    let leaving = changes.iter().filter(|it| matches!(it.kind, ChangeKind::Moved | ChangeKind::Deleted));
    let mut leaving = Vec::from_iter(leaving.map(|it| (it.old_path.as_deref().unwrap_or(&it.path), it)));
    leaving.sort_by_cached_key(|(path, _)| (std::cmp::Reverse(depth(path)), *path));
    leaving.into_iter().enumerate().collect()
}

impl Copier<'_> {
    pub fn detach(&self, changes: &[Changed]) -> io::Result<()> {
        for level in departures(changes).chunk_by(|(_, (one, _)), (_, (other, _))| depth(one) == depth(other))
        {
            level.par_iter().try_for_each(|(number, (path, change))| {
                self.check_cancelled()?;
                let (aside, place) = (self.staged(&number.to_string())?, self.copy.place(path));
                let left = place.and_then(|it| {
                    if change.kind == ChangeKind::Moved { it.move_to(&aside) } else { it.remove() }
                });
                unless(ErrorKind::NotFound, left).map(drop).map_err(at(path))
            })?;
        }
        Ok(())
    }

    pub fn attach(&self, changes: &[Changed]) -> io::Result<()> {
        let paths =
            |wanted: fn(&Changed) -> bool| changes.iter().filter(move |it| wanted(it)).map(|it| &it.path[..]);
        let suspects = HashSet::<_>::from_iter(paths(|it| it.kind == ChangeKind::Created || it.contents));
        let moved =
            departures(changes).into_iter().filter(|(_, (_, change))| change.kind == ChangeKind::Moved);
        let mut arrivals =
            Vec::from_iter(moved.map(|(number, (_, change))| (&change.path[..], Some(number))));
        arrivals.extend(paths(|it| it.kind == ChangeKind::Created).map(|path| (path, None)));
        arrivals.sort_by_cached_key(|(path, _)| depth(path));

        let dirs = parking_lot::Mutex::new(BTreeSet::new());
        let put = |path| {
            self.attempt(path, || {
                let original = self.original.at(path)?;
                if original.status.is_dir() {
                    dirs.lock().insert(path);
                    self.make_directory(path)
                } else {
                    self.put(path, &original, suspects.contains(path))
                }
            })
        };
        for level in arrivals.chunk_by(|(one, _), (other, _)| depth(one) == depth(other)) {
            level.par_iter().try_for_each(|&(path, number)| match number {
                Some(number) => self.attempt(path, || self.move_in(number, path)),
                None => put(path),
            })?;
        }
        Vec::from_iter(paths(|it| it.kind == ChangeKind::Modified)).into_par_iter().try_for_each(put)?;

        let with_links = self.put_linked(|path| suspects.contains(path))?;
        let parents = paths(|it| it.kind != ChangeKind::Deleted).map(|path| split(path).0);
        let dirs =
            BTreeSet::from_iter(parents.chain(dirs.into_inner()).chain(with_links.iter().map(Vec::as_slice)));
        dirs.into_par_iter().try_for_each(|dir| self.finish_directory(dir))
    }

    fn move_in(&self, number: usize, path: &[u8]) -> io::Result<()> {
        let place = self.copy.place(path)?;
        unless(ErrorKind::NotFound, self.staged(&number.to_string())?.move_to(&place))?;
        place.entry().map(drop)
    }
}
