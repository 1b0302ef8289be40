//! Applies the changes between two snapshots to a copy of the first.
//!
//! Moves can form cycles, and turn a tree inside out. So first all that is moved leaves its place, deepest first, while the
//! paths above it are still the old ones. Then everything takes its new place, from the top down. Either half can be done
//! again after a crash. A deleted file stays until another takes its name, or until the end (`remove`).
//!
//! The changes say nothing of paths at which the copy wasn't equal to the first snapshot. Those are left to `whole`.

use std::collections::{HashMap, HashSet};
use std::io;

use rayon::prelude::*;
use shoal_node::{ChangeKind, Changed};

use crate::copy::{Copier, at};
use crate::exceptions::{Exceptions, Reason};
use crate::staging::Staging;
use crate::tree::{Entry, ancestors, depth, split};

pub struct Update<'a> {
    changes: &'a [Changed],
    /// From old paths to new.
    moves: HashMap<&'a [u8], &'a [u8]>,
    /// The places that are vacated, deepest first, in an order that is the same at each attempt and in each release.
    /// Each has the name under which a moved file waits.
    departures: Vec<(String, (&'a [u8], &'a Changed))>,
}

impl<'a> Update<'a> {
    /// `before` has the exceptions to the first snapshot.
    pub fn new(changes: &'a [Changed], before: &Exceptions) -> Self {
        let leaving = changes.iter().filter(|it| matches!(it.kind, ChangeKind::Moved | ChangeKind::Deleted));
        let mut leaving = Vec::from_iter(leaving.map(|it| (it.old_path.as_deref().unwrap_or(&it.path), it)));
        leaving.sort_by_cached_key(|(path, _)| (std::cmp::Reverse(depth(path)), *path));
        let moves = changes.iter().filter_map(|it| Some((it.old_path.as_deref()?, &it.path[..]))).collect();
        let holds_kept = |path| {
            before.paths.get(path).into_iter().chain(before.beneath(path).map(|it| it.1)).any(Reason::keeps)
        };
        let named = leaving
            .into_iter()
            .enumerate()
            .map(|(number, it)| (Staging::waiting_name(number, holds_kept(it.0)), it));
        Self { changes, moves, departures: named.collect() }
    }

    fn paths(&self, wanted: impl Fn(&Changed) -> bool) -> impl Iterator<Item = &'a [u8]> {
        self.changes.iter().filter(move |it| wanted(it)).map(|it| &it.path[..])
    }

    /// Where the moves take what was at `path`.
    fn follow(&self, path: &[u8]) -> Vec<u8> {
        let moved = |old: &[u8]| Some([self.moves.get(old)?, &path[old.len()..]].concat());
        ancestors(path).find_map(moved).unwrap_or_else(|| path.into())
    }

    /// Turns the exceptions to the first snapshot into those to the second.
    pub fn carry_over(&self, before: &Exceptions) -> Exceptions {
        let stranded = self.moves.iter().filter(|(old, _)| before.covering(split(old).0).is_some());
        let stranded = Vec::from_iter(stranded.map(|(old, new)| (*old, *new)));
        let mut made = Self { changes: &[], moves: self.moves.clone(), departures: Vec::new() };
        stranded.iter().for_each(|(old, _)| _ = made.moves.remove(old));

        let mut paths =
            Vec::from_iter(before.paths.iter().map(|(path, reason)| (made.follow(path), *reason)));
        paths.extend(stranded.iter().map(|(_, new)| (new.to_vec(), Reason::Unfinished)));
        // Of two for one path, the later counts.
        paths.sort_by_key(|(_, reason)| reason.keeps());
        let mut after = Exceptions::default();
        after.paths.extend(paths);
        after.directories.extend(before.directories.iter().map(|path| made.follow(path)));
        after
    }

    /// Where the deleted files are once all else has moved.
    pub fn deleted(&self, known: &Exceptions) -> Vec<Vec<u8>> {
        let deleted = self.paths(|it| it.kind == ChangeKind::Deleted).map(|path| self.follow(path));
        deleted.filter(|path| known.covering(path).is_none()).collect()
    }
}

impl Copier<'_> {
    /// `before` has the exceptions by their old paths.
    pub fn detach(&self, update: &Update, before: &Exceptions) -> io::Result<()> {
        let alive = update.changes.iter().filter(|it| it.kind != ChangeKind::Deleted).map(|it| it.ino);
        let alive = HashSet::<_>::from_iter(alive);
        let leave = |name: &str, path: &[u8], change: &Changed| {
            self.check_cancelled()?;
            if !alive.contains(&change.ino)
                || before.covering(split(path).0).is_some()
                || self.copy.find(path)?.is_none()
            {
                Ok(())
            } else if change.kind == ChangeKind::Moved {
                self.copy.place(path)?.move_to(&self.staging.place(name)?)
            } else if before.covering(path).is_none() && self.original.find(&update.follow(path))?.is_none() {
                // The file has other names. With one too many it would be copied again.
                self.remove_spare_name(path)
            } else {
                Ok(())
            }
        };
        for level in update.departures.chunk_by(|(_, (one, _)), (_, (other, _))| depth(one) == depth(other)) {
            level
                .par_iter()
                .try_for_each(|(name, (path, change))| leave(name, path, change).map_err(at(path)))?;
        }
        self.staging.sync()?;
        self.copy.sync()
    }

    pub fn attach(&self, update: &Update) -> io::Result<()> {
        let suspects =
            HashSet::<_>::from_iter(update.paths(|it| it.kind == ChangeKind::Created || it.contents));
        let moved = update.departures.iter().filter(|(_, (_, change))| change.kind == ChangeKind::Moved);
        let mut arrivals =
            Vec::from_iter(moved.map(|(name, (_, change))| (&change.path[..], Some(&name[..]))));
        let others = update.paths(|it| matches!(it.kind, ChangeKind::Created | ChangeKind::Modified));
        arrivals.extend(others.filter(|path| self.known.covering(path).is_none()).map(|path| (path, None)));
        arrivals.retain(|(path, _)| !self.is_excepted(path));
        let turn = |(path, name): &(&[u8], Option<&str>)| (*path != b".", depth(path), name.is_none());
        arrivals.sort_by_cached_key(turn);

        for level in arrivals.chunk_by(|one, other| turn(one) == turn(other)) {
            level.par_iter().try_for_each(|&(path, name)| {
                self.finish_later(split(path).0);
                self.attempt(path, || {
                    let original = self.original.at(path)?;
                    if original.status.is_dir() {
                        self.finish_later(path);
                    }
                    match name {
                        Some(name) => self.move_in(name, path, &original, suspects.contains(path)),
                        None => self.put(path, &original, suspects.contains(path)),
                    }
                })
            })?;
        }
        Ok(())
    }

    fn move_in(&self, name: &str, path: &[u8], original: &Entry, is_suspect: bool) -> io::Result<()> {
        let (aside, is_known) = (self.staging.place(name)?, self.known.covering(path).is_some());
        if let Some(moved) = aside.find()? {
            let may_arrive = match self.copy.find(path)? {
                // An outdated version must not take another file's place.
                Some(_) => !is_known && (!is_suspect || moved.status.is_dir()),
                None => !is_known || self.copy.find(split(path).0)?.is_some_and(|dir| dir.status.is_dir()),
            };
            if !may_arrive {
                return Ok(());
            }
            // More users may reach its new place than its old.
            if moved.status.is_dir() || !is_known && !moved.has_access_of(original)? {
                moved.close()?;
            }
            let place = self.copy.place(path)?;
            match place.find()? {
                Some(former) if former.status.is_dir() || moved.status.is_dir() => {
                    self.make_way(path, original).and_then(|()| aside.move_to(&place))?
                }
                Some(_) => self.leave(path, Some(original))?.replace_by(&aside)?,
                None => aside.move_to(&place)?,
            }
        }
        let is_there = |copy: Entry| match original.status.is_dir() {
            true => copy.status.is_dir(),
            false => is_suspect || copy.status.len() == original.status.len(),
        };
        if is_known || is_there(self.copy.at(path)?) { Ok(()) } else { Err(Reason::Unfinished.error()) }
    }
}
