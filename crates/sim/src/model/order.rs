//! Which changes a search is bound to see, though nobody has synced them.
//!
//! - One that moves a directory, or hides a file from a stranger, once its call has returned.
//! - With a change to a directory, each earlier one to which directories hold a file beneath it, unless that is lost for good.

use std::collections::BTreeSet;

use shoal_format::Ino;
use shoal_node::FileType;

use super::search::{ENTER, READ, Version};
use super::{Fate, Model, Moment, Op, Place, Verdict};

/// What a change did to the directories that hold synced files.
#[derive(Default)]
pub struct Placing {
    /// The directories above those files' synced names, and above their new ones.
    above: BTreeSet<Ino>,
    /// A stranger who stood in a directory could find one of them, and now can't.
    hides: bool,
    returned: Option<Moment>,
}

impl Model {
    /// The files whose names `op` may change, with those that they have now.
    pub(super) fn names_before(&self, op: &Op) -> Vec<(Ino, BTreeSet<Place>)> {
        let inos = match op {
            Op::Link { ino, .. } => [Some(*ino), None],
            Op::Unlink(at) => [self.tree.at(at), None],
            Op::Rename { from, to, .. } => [from, to].map(|at| self.tree.at(at)),
            _ => [None; 2],
        };
        let files = inos.into_iter().flatten().map(|ino| (ino, &self.tree.files[&ino]));
        files.filter(|(_, file)| !file.is_dir()).map(|(ino, file)| (ino, file.names.clone())).collect()
    }

    /// For a change that has just been applied to the tree.
    pub(super) fn placing(&self, op: &Op, began: Moment, before: Vec<(Ino, BTreeSet<Place>)>) -> Placing {
        let mut placing = Placing::default();
        let parents = |names: &BTreeSet<Place>| BTreeSet::from_iter(names.iter().map(|(dir, _)| *dir));
        for (ino, old) in before {
            let new = &self.tree.files[&ino].names;
            let Some(synced) = self.last_synced(ino, began).filter(|it| !it.names.is_empty()) else {
                continue;
            };
            let [from, to] = [&old, new].map(parents);
            if new.is_empty() || from == to {
                continue;
            }
            let dirs = old.intersection(&synced.names).map(|(dir, _)| dir).chain(to.difference(&from));
            let is_settled = |dir: &Ino| {
                let first = || self.versions.get(dir)?.first();
                self.last_synced(*dir, began)
                    .or_else(first)
                    .is_some_and(|it| it.names == self.tree.files[dir].names)
            };
            let above = |dir: &Ino| is_settled(dir).then(|| self.tree.parent(*dir))?;
            placing.above.extend(dirs.flat_map(|dir| std::iter::successors(Some(*dir), above)));
            let loses_it =
                |left: &Ino| self.is_open(*left) && !to.iter().any(|dir| self.is_way_open(*left, *dir));
            placing.hides |= matches!(op, Op::Rename { .. }) && from.difference(&to).any(loses_it);
        }
        placing
    }

    fn last_synced(&self, ino: Ino, before: Moment) -> Option<&Version> {
        let is_synced = |it: &&Version| matches!(self.history.get(it.change).map(|it| it.fate), Some(Fate::DurableSince(since)) if since < before);
        self.versions.get(&ino)?.iter().rfind(is_synced)
    }

    fn is_open(&self, dir: Ino) -> bool {
        self.tree.files[&dir].mode & ENTER == ENTER
    }

    /// Up to the first directory that is above both, and down from there.
    fn is_way_open(&self, from: Ino, to: Ino) -> bool {
        let above = |dir: &Ino| self.tree.parent(*dir).filter(|_| *dir != Ino::ROOT);
        let [up, down] = [from, to].map(|dir| Vec::from_iter(std::iter::successors(Some(dir), above)));
        let top = up.iter().find(|dir| down.contains(dir));
        let apart = up.iter().chain(&down).filter(|dir| !(up.contains(dir) && down.contains(dir)));
        apart.chain(top).all(|dir| self.is_open(*dir))
    }

    /// The call that began then has done all its waiting.
    pub fn returned(&mut self, began: Moment) -> Verdict {
        let (now, newer) = (self.now(), self.history.iter().rev().take_while(|it| it.done > began).count());
        let Some(change) =
            (self.history.len() - newer..self.history.len()).find(|at| self.history[*at].began == began)
        else {
            return Ok(());
        };
        self.history[change].placing.returned = Some(now);
        if !matches!(self.history[change].op, Op::Rename { .. } | Op::Permit { .. }) {
            return Ok(());
        }
        let binds = |versions: &Vec<Version>| {
            let at = versions.partition_point(|version| version.change < change);
            let old = versions[..at].iter().rfind(|it| self.history[it.change].fate != Fate::Lost);
            let Some((old, new)) = old.zip(versions.get(at)) else { return false };
            let is_moved = new.kind == FileType::Directory && !new.names.is_empty() && new.names != old.names;
            new.change == change
                && matches!(self.history[versions[0].change].fate, Fate::DurableSince(since) if since < began)
                && (is_moved || !new.names.is_empty() && old.mode & !new.mode & READ != 0)
        };
        let bound =
            BTreeSet::from_iter(self.versions.iter().filter(|(_, it)| binds(it)).map(|(ino, _)| *ino));
        if bound.is_empty() && !self.history[change].placing.hides {
            return Ok(());
        }
        for earlier in 0..change {
            let Placing { above, returned, .. } = &self.history[earlier].placing;
            if returned.is_some_and(|it| it < began) && !above.is_disjoint(&bound) {
                self.settle(earlier)?;
            }
        }
        self.synced(self.history[change].by, Moment(self.history[change].done.0 + 1))
    }

    /// The change must be committed by now, or never be.
    fn settle(&mut self, change: usize) -> Verdict {
        let change = &self.history[change];
        match (change.fate, self.limbos.get_mut(&change.who)) {
            (Fate::Open, _) => return self.synced(change.by, Moment(change.done.0 + 1)),
            (Fate::Lost, Some(limbo)) => {
                limbo
                    .objection
                    .get_or_insert_with(|| format!("a directory above {:?} has changed", change.op));
            }
            _ => {}
        }
        Ok(())
    }
}
