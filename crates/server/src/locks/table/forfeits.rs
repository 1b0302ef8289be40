//! Answers recalls in the place of a node whose lease is over, and notes what it has lost by that.
//!
//! Only what a request needs is taken, and nothing that it wishes for. The rest stays in the table, so whatever reads
//! with no lock still sees where the node may have changes. It keeps its open files too.

use std::collections::BTreeMap;
use std::sync::Arc;

use rangemap::RangeSet;
use shoal_format::forfeit::Forfeited;
use shoal_format::key::range;
use shoal_format::lock::{Mode, Recall, Release};
use shoal_format::{Key, KeyRange};

use super::away::files_within;
use super::chores::Chore;
use super::{Action, Holder, Table};

#[derive(Default)]
pub struct Forfeits(BTreeMap<Holder, Forfeit>);

#[derive(Default)]
struct Forfeit {
    is_taking: bool,
    /// It will never be welcomed again, so even a request that could do without may have its locks.
    is_for_good: bool,
    taken: Arc<Taken>,
}

#[derive(Default, Clone)]
pub struct Taken {
    wholly: RangeSet<Key>,
    /// These may still be held shared.
    for_reading: RangeSet<Key>,
}

impl Taken {
    /// The first parts of `locks` that can't be held so, each with whether it may be held shared.
    pub fn among(&self, locks: &[(KeyRange, Mode)]) -> Vec<(KeyRange, bool)> {
        let all = locks.iter().filter(|(keys, _)| !keys.is_empty()).flat_map(move |(keys, mode)| {
            let read = self.for_reading.overlapping(keys).take_while(|_| *mode != Mode::Shared);
            let all = self.wholly.overlapping(keys).map(|it| (it, false)).chain(read.map(|it| (it, true)));
            all.map(|(taken, keep_shared)| (range::clip(taken, keys), keep_shared))
        });
        all.take(Forfeited::MAX_LOCKS).collect()
    }
}

impl Forfeits {
    pub fn forget(&mut self, holder: Holder) {
        self.0.remove(&holder);
    }

    pub fn is_for_good(&self, holder: Holder) -> bool {
        self.0.get(&holder).is_some_and(|forfeit| forfeit.is_for_good)
    }

    pub fn is_taking_from(&self, holder: Holder) -> bool {
        self.0.get(&holder).is_some_and(|forfeit| forfeit.is_taking)
    }
}

impl Table {
    /// For a holder whose lease is over, whose kernel has nothing left, and whose commits are refused.
    pub fn take_from(&mut self, holder: Holder) {
        self.forfeits.0.entry(holder).or_default().is_taking = true;
        self.sweep();
        self.work();
    }

    pub fn give_up_on(&mut self, holder: Holder) {
        self.forfeits.0.entry(holder).or_default().is_for_good = true;
    }

    /// Takes no more for now, and gives all that was taken.
    pub fn stop_taking_from(&mut self, holder: Holder) -> Arc<Taken> {
        let forfeit = self.forfeits.0.entry(holder).or_default();
        forfeit.is_taking = false;
        forfeit.taken.clone()
    }

    pub(super) fn recall(&mut self, from: Holder, recall: Recall) {
        let Some(forfeit) = self.forfeits.0.get_mut(&from).filter(|forfeit| forfeit.is_taking) else {
            return self.actions.push(Action::Recall { from, recall });
        };
        let Recall { range, keep_shared, .. } = recall;
        if keep_shared || files_within(&range).is_empty() {
            let Taken { wholly, for_reading } = Arc::make_mut(&mut forfeit.taken);
            if keep_shared { for_reading } else { wholly }.insert(range.clone());
            let is_joint = self.holds.has(from, &range, Mode::Joint);
            self.actions.extend(is_joint.then_some(Action::StampTaken(range.start.ino)));
            self.chores.push(Chore::Release(from, Release { range, keep_shared, seen: u64::MAX }));
        }
    }
}
