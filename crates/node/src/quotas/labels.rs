//! Keeps an inode's [label](shoal_format::quota) true as its names change.

use std::collections::BTreeSet;

use shoal_format::key::range;
use shoal_format::lock::Intent;
use shoal_format::quota::{Label, Relabelling, Subject, trees_around};
use shoal_format::{Ino, Kind};

use super::Liability;
use super::relabel::Depth;
use crate::Error;
use crate::ops::File;
use crate::txn::{Step, Txn};

/// Each link's directory must be locked. So of a file with more, the rest are read only if its label may have lost its
/// last name. Otherwise that label stands for them, and the file is taken to straddle.
const LINKS_READ: usize = 32;
/// The most names that are read, and directories that are climbed through, to learn what the labels and the news don't
/// say yet. That is twice as deep as a path can name. Each is locked, and each miss runs the transaction again.
const MOST_SEARCHED: usize = 4096;

impl File {
    /// Comes before it gets a name in `dir`, for which it may lose one in another.
    pub fn enter(&mut self, txn: &mut Txn, dir: &File, lost: Option<Ino>) -> Step<()> {
        if self.is_wholly_in(dir.label.tree) {
            return Ok(());
        }
        if txn.state.quotas.table.all.values().any(|quota| quota.is_filling) {
            let dirs = self.dirs_of_names(txn)?;
            txn.former_dirs.push(dirs);
        }
        self.follow(txn, dir, lost, Depth::InnerTrees)
    }

    fn dirs_of_names(&self, txn: &mut Txn) -> Step<Vec<Ino>> {
        let mut dirs = vec![self.parent];
        if !self.is_dir() && self.nlink > 1 {
            for (link, _) in txn.scan(&range::kind(self.ino, Kind::Link), MOST_SEARCHED)? {
                dirs.push(link.as_link()?.0);
            }
        }
        Ok(dirs)
    }

    pub(super) fn follow(&mut self, txn: &mut Txn, dir: &File, lost: Option<Ino>, depth: Depth) -> Step<()> {
        if !self.is_dir() && self.nlink > u32::from(lost.is_some()) {
            return self.label_by_names(txn, Some(dir.ino), lost);
        }
        if let Some(top) = &mut self.label.top {
            top.outer = dir.label.tree;
            if depth == Depth::InnerTrees {
                self.put_in_tree(txn, self.ino, depth);
            }
        } else {
            self.put_in_tree(txn, dir.label.tree, depth);
        }
        Ok(())
    }

    /// Comes before it loses one of several names.
    pub fn leave(&mut self, txn: &mut Txn, dir: Ino) -> Step<()> {
        if self.label.straddles { self.label_by_names(txn, None, Some(dir)) } else { Ok(()) }
    }

    pub(super) fn is_wholly_in(&self, tree: Ino) -> bool {
        self.label.outer() == tree && !self.label.straddles
    }

    /// A directory's children follow later.
    pub(super) fn put_in_tree(&mut self, txn: &mut Txn, tree: Ino, depth: Depth) {
        self.label.tree = tree;
        if self.is_dir() {
            let (by, serial) = (txn.state.life().who, txn.state.relabeller.next_serial());
            // A mark doesn't say how deep its pass was to go.
            let overtakes = self.label.relabelling.replace(Relabelling { by, serial }).is_some();
            if overtakes || depth == Depth::InnerTrees {
                txn.afterwards(|state, dir| state.relabel_soon(dir, Depth::InnerTrees), self.ino);
            } else {
                txn.afterwards(|state, dir| state.relabel_soon(dir, Depth::OwnTree), self.ino);
            }
        }
    }

    /// It goes into the innermost of its names' trees, and so counts towards them all. Of trees that lie side by side it
    /// can count only towards the tightest, so no program may give it a name in a second.
    fn label_by_names(&mut self, txn: &mut Txn, gained: Option<Ino>, lost: Option<Ino>) -> Step<()> {
        let gained = gained.map(|dir| label_of(txn, dir).map(|it| it.tree)).transpose()?;
        let left = lost.map(|dir| label_of(txn, dir)).transpose()?;
        let keeps_label = left.is_none_or(|it| it.tree != self.label.tree && it.relabelling.is_none());
        let (mut trees, has_more) = self.trees_of_names(txn, lost, keeps_label)?;
        let new = gained.filter(|tree| !trees.contains(tree) && left.is_none_or(|it| it.tree != *tree));
        trees.extend(gained);

        let table = &txn.state.quotas.table;
        let quota = |tree: Ino| table.all.get(&Subject::Tree(tree));
        let mut innermost = trees.clone();
        for tree in &trees {
            let around = trees_around(*tree, |tree| Some(quota(tree)?.outer));
            // Of two that seem to be around each other, one must stay.
            if innermost.contains(tree) {
                innermost.retain(|other| !around[1..].contains(other));
            }
        }
        // A tree that is filling, or that we haven't heard of, may yet turn out to hold all the names.
        let are_settled = innermost.iter().all(|tree| quota(*tree).is_some_and(|it| !it.is_filling));
        for tree in innermost.clone().into_iter().filter(|_| !are_settled) {
            if innermost.len() > 1 && innermost.contains(&tree) {
                let mut above = BTreeSet::new();
                climb(txn, tree, Ino::ROOT, &mut above)?;
                innermost.retain(|other| *other == tree || !above.contains(other));
            }
        }
        let escapes = innermost.len() > 1 && new.is_some_and(|tree| innermost.contains(&tree));
        if escapes && are_settled && txn.liability == Liability::Settled {
            return Err(Error::OtherTree.into());
        }
        let limits = |tree| {
            txn.state
                .quotas
                .table
                .all
                .get(&Subject::Tree(tree))
                .map(|it| [it.limits.bytes, it.limits.files].map(|most| most.unwrap_or(u64::MAX)))
        };
        self.label.tree =
            innermost.into_iter().min_by_key(|tree| limits(*tree)).expect("it is left with a name");
        self.label.straddles = has_more || trees.len() > 1;
        Ok(())
    }

    /// But for one name in the directory `lost`. Also says whether any were left unread.
    fn trees_of_names(
        &self,
        txn: &mut Txn,
        mut lost: Option<Ino>,
        keeps_label: bool,
    ) -> Step<(BTreeSet<Ino>, bool)> {
        let (mut trees, mut dirs) = (BTreeSet::new(), vec![self.parent]);
        let mut unread = range::kind(self.ino, Kind::Link);
        loop {
            let links = txn.scan(&unread, LINKS_READ + 1)?;
            for (link, _) in &links {
                dirs.push(link.as_link()?.0);
            }
            for dir in dirs.drain(..).filter(|dir| lost.take_if(|lost| lost == dir).is_none()) {
                trees.insert(label_of(txn, dir)?.tree);
            }
            let Some((last, _)) = links.get(LINKS_READ) else { return Ok((trees, false)) };
            trees.extend(keeps_label.then_some(self.label.tree));
            if trees.contains(&self.label.tree) {
                return Ok((trees, true));
            }
            unread.start = last.next();
        }
    }
}

impl Txn<'_> {
    /// For a tree that is filling: whether it is seen to have held each file that is being moved or linked, though it may
    /// not count that yet. A file for which the search is too long is taken to come from outside.
    pub(super) fn has_been_in(&mut self, subject: Subject) -> Step<bool> {
        let (Subject::Tree(tree), Liability::Settled) = (subject, self.liability) else { return Ok(false) };
        'files: for dirs in self.former_dirs.clone() {
            let mut outside = BTreeSet::new();
            for dir in dirs {
                if climb(self, dir, tree, &mut outside)? {
                    continue 'files;
                }
            }
            return Ok(false);
        }
        Ok(!self.former_dirs.is_empty())
    }
}

/// Whether `goal` is `dir`, or above it. Adds the directories on the way to `passed`, and stops at one that is there already.
fn climb(txn: &mut Txn, mut dir: Ino, goal: Ino, passed: &mut BTreeSet<Ino>) -> Step<bool> {
    while passed.len() < MOST_SEARCHED && passed.insert(dir) && dir != goal && dir != Ino::ROOT {
        let Some(file) = File::find(txn, dir, Intent::Pass)?.filter(|file| file.nlink > 0) else { break };
        dir = file.parent;
    }
    Ok(dir == goal)
}

fn label_of(txn: &mut Txn, dir: Ino) -> Step<Label> {
    Ok(File::load_dir(txn, dir, Intent::Pass)?.label)
}
