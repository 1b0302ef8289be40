//! Keeps an inode's [label](shoal_format::quota) true as its names change.

use std::collections::BTreeSet;

use shoal_format::key::range;
use shoal_format::lock::Intent;
use shoal_format::quota::{Relabelling, Subject, trees_around};
use shoal_format::{Ino, Kind};

use super::Liability;
use crate::Error;
use crate::fs::File;
use crate::state::State;
use crate::txn::{Step, Txn};

/// A file with more links is taken to straddle. Each one's directory must be locked.
const LINKS_READ: usize = 32;

impl File {
    /// Comes before it gets a name in `dir`, for which it may lose one in another.
    pub fn enter(&mut self, txn: &mut Txn, dir: &File, lost: Option<Ino>) -> Step<()> {
        let tree = dir.label.tree;
        if self.is_wholly_in(tree) {
            return Ok(());
        } else if !self.is_dir() && self.nlink > u32::from(lost.is_some()) {
            return self.label_by_names(txn, Some(dir.ino), lost);
        }
        match &mut self.label.top {
            Some(top) => top.outer = tree,
            None => self.put_in_tree(txn, tree),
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
    pub(super) fn put_in_tree(&mut self, txn: &mut Txn, tree: Ino) {
        self.label.tree = tree;
        if self.is_dir() {
            let (by, serial) = (txn.state.life().who, txn.state.relabeller.next_serial());
            self.label.relabelling = Some(Relabelling { by, serial });
            txn.afterwards(State::relabel_soon, self.ino);
        }
    }

    /// It goes into the innermost of its names' trees, and so counts towards them all. Of trees that lie side by side it
    /// can count only towards the tightest, so no program may give it a name in a second.
    fn label_by_names(&mut self, txn: &mut Txn, gained: Option<Ino>, lost: Option<Ino>) -> Step<()> {
        let mut dirs = vec![self.parent];
        for (link, _) in txn.scan(&range::kind(self.ino, Kind::Link), LINKS_READ)? {
            dirs.push(link.as_link()?.0);
        }
        let has_more = dirs.len() < self.nlink as usize;
        let mut tree_of = |dir: Ino| Ok(File::load_dir(txn, dir, Intent::Pass)?.label.tree);
        let mut trees = dirs.iter().copied().map(&mut tree_of).collect::<Step<Vec<_>>>()?;
        let gained = gained.map(tree_of).transpose()?;
        let new = gained.filter(|tree| !trees.contains(tree));
        if let Some(place) = dirs.iter().position(|dir| Some(*dir) == lost) {
            trees.remove(place);
        }
        trees.extend(gained);

        let table = &txn.state.quotas.table;
        let quota = |tree: Ino| table.all.get(&Subject::Tree(tree));
        let mut innermost = BTreeSet::from_iter(trees.iter().copied());
        for tree in &trees {
            let around = trees_around(*tree, |tree| Some(quota(tree)?.outer));
            // Of two that seem to be around each other, one must stay.
            if innermost.contains(tree) {
                innermost.retain(|other| !around[1..].contains(other));
            }
        }
        // A tree that is filling, or that we haven't heard of, may yet turn out to hold all the names.
        let are_settled = innermost.iter().all(|tree| quota(*tree).is_some_and(|it| !it.is_filling));
        let escapes = innermost.len() > 1 && new.is_some_and(|tree| innermost.contains(&tree));
        if escapes && are_settled && txn.liability == Liability::Settled {
            return Err(Error::OtherTree.into());
        }
        let limits = |tree| {
            quota(tree).map(|it| [it.limits.bytes, it.limits.files].map(|most| most.unwrap_or(u64::MAX)))
        };
        self.label.tree =
            innermost.into_iter().min_by_key(|tree| limits(*tree)).expect("it is left with a name");
        self.label.straddles = has_more || trees.iter().any(|tree| *tree != trees[0]);
        Ok(())
    }
}
