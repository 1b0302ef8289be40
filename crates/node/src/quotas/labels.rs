//! Keeps an inode's [label](shoal_format::quota) true as its names change.

use shoal_format::key::range;
use shoal_format::lock::Intent;
use shoal_format::quota::Relabelling;
use shoal_format::{Ino, Kind};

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

    /// It stays in its tree if it keeps a name there, and is in the root's only if it has none in any other.
    fn label_by_names(&mut self, txn: &mut Txn, gained: Option<Ino>, lost: Option<Ino>) -> Step<()> {
        let mut dirs = vec![self.parent];
        for (link, _) in txn.scan(&range::kind(self.ino, Kind::Link), LINKS_READ)? {
            dirs.push(link.as_link()?.0);
        }
        let has_more = dirs.len() < self.nlink as usize;
        if let Some(place) = dirs.iter().position(|dir| Some(*dir) == lost) {
            dirs.remove(place);
        }
        let trees =
            gained.into_iter().chain(dirs).map(|dir| Ok(File::load_dir(txn, dir, Intent::Pass)?.label.tree));
        let trees = trees.collect::<Step<Vec<_>>>()?;
        let best = trees.iter().min_by_key(|tree| (**tree == Ino::ROOT, **tree != self.label.tree));
        self.label.tree = *best.expect("it is left with a name");
        self.label.straddles = has_more || trees.iter().any(|tree| *tree != trees[0]);
        Ok(())
    }
}
