//! Undoing chores whose locks were taken while this node was silent, so that it can keep the rest of its work.
//!
//! Staging, releasing, trimming and moving a file's data change nothing that a program can read. If nothing else has changed that file
//! since its last commit, its items can be struck from the uncommitted sets. Whoever did the chore goes by
//! [`Commits::undoings`](crate::commit::Commits::undoings), or by what it finds in the file.

use std::sync::Arc;

use shoal_env::Mark;
use shoal_format::item::Span;
use shoal_format::key::range;
use shoal_format::{ExtentSet, Ino, KeyRange, Kind, Ptr};

use crate::items::Value;
use crate::items::changes::{Changed, Changes, cost};
use crate::state::State;

fn sectors_of(span: Option<Value>) -> Vec<Ptr> {
    let span = span.map(|span| Span::decode(&span).expect("the chore has decoded it"));
    span.into_iter().flat_map(|span| span.0).flatten().collect()
}

impl Changes {
    /// Comes before an item of `ino` is changed.
    pub fn note_author(&mut self, ino: Ino, can_be_undone: bool) {
        if !can_be_undone {
            self.undoable.remove(&ino);
        } else if self.items.range(range::whole(ino)).next().is_none() {
            self.undoable.insert(ino);
        }
    }

    fn inos_within(&self, keys: &KeyRange) -> impl Iterator<Item = Ino> {
        self.items.range(&keys.start..&keys.end).map(|(key, _)| key.ino)
    }

    /// Gives the space that they had taken.
    fn undo(&mut self, inos: &[Ino]) -> ExtentSet {
        let mut space = ExtentSet::default();
        for &ino in inos {
            self.undoable.remove(&ino);
            for (key, Changed { value, before }) in
                Vec::from_iter(self.items.extract_if(range::whole(ino), |_, _| true))
            {
                self.cost -= cost(&key, value.as_ref());
                if key.kind == Kind::Span {
                    let (new, old) = (sectors_of(value), sectors_of(before));
                    old.iter().for_each(|ptr| self.freed.remove(ptr.extent()));
                    space.extend(
                        new.into_iter()
                            .filter(|ptr| !old.contains(ptr))
                            .filter_map(|ptr| self.free_sector(ptr)),
                    );
                }
            }
        }
        space
    }
}

impl State {
    /// Whether `keys` have changes that can't be undone.
    pub fn has_lasting_changes_in(&self, keys: &KeyRange) -> bool {
        let is_lasting = |changes: &Changes, ino| {
            !changes.undoable.contains(&ino) && changes.inos_within(&range::whole(ino)).next().is_some()
        };
        let mut changed = self.items.uncommitted().flat_map(|changes| changes.inos_within(keys));
        changed.any(|ino| self.items.uncommitted().any(|changes| is_lasting(changes, ino)))
            || self.items.uncommitted().any(|changes| changes.places_in(keys).next().is_some())
    }

    /// Undoes all changes in `keys`, none of which is lasting. The leader must be refusing our commits.
    /// False if that must wait until the commit in flight has been written.
    pub fn undo_chores(&mut self, keys: &KeyRange) -> bool {
        let mut inos = Vec::from_iter(self.items.uncommitted().flat_map(|changes| changes.inos_within(keys)));
        inos.dedup();
        if inos.is_empty() {
            return true;
        }
        let has_any = |frozen: &Arc<Changes>| inos.iter().any(|ino| frozen.undoable.contains(ino));
        if self.items.frozen.as_ref().is_some_and(has_any) && !self.link.withdraw_commit() {
            return false;
        }
        self.purse.data.insert_all(&self.items.open.undo(&inos));
        if let Some(frozen) = self.items.frozen.as_mut().filter(|frozen| has_any(frozen)) {
            self.purse.data.insert_all(&Arc::make_mut(frozen).undo(&inos));
        }
        self.env.mark(Mark::ChoresDropped);
        self.note_undoing();
        true
    }
}
