//! The file locks that are held, found by their bytes or by their node.
//!
//! Invariant: `by_bytes` has exactly the ranges that `by_holder` has.

use std::collections::BTreeMap;
use std::ops::Range;

use shoal_format::Ino;
use shoal_format::file_lock::{Family, FileLock, LockCall, LockOwner, LockSet};
use shoal_format::intervals::Intervals;

use super::Holder;

/// An owner, among those of all nodes.
pub type Owner = (Holder, LockOwner);

/// A place in a file. The two families don't see each other's locks.
type Byte = (Ino, Family, u64);

#[derive(Default)]
pub struct Held {
    by_holder: BTreeMap<Holder, LockSet>,
    /// The shared locks, and the exclusive ones.
    by_bytes: [Intervals<Owner, Byte>; 2],
}

fn place(owner: LockOwner, bytes: &Range<u64>) -> Range<Byte> {
    (owner.ino, owner.family, bytes.start)..(owner.ino, owner.family, bytes.end)
}

impl Held {
    pub fn steps(&self) -> u64 {
        self.by_bytes.iter().map(Intervals::steps).sum()
    }

    pub fn has_any(&self, holder: Holder) -> bool {
        self.by_holder.contains_key(&holder)
    }

    /// Up to `most` of other owners' locks that keep `holder` from taking `lock`.
    pub fn in_the_way(&self, holder: Holder, lock: &FileLock, most: usize) -> Vec<(Holder, FileLock)> {
        let place = &place(lock.owner, &lock.bytes);
        let kinds = [true, false].into_iter().filter(|exclusive| *exclusive || lock.exclusive);
        let found = kinds.flat_map(|exclusive| self.by_bytes[usize::from(exclusive)].overlapping(place));
        let describe = |(bytes, (holder, owner)): (&Range<Byte>, Owner)| {
            let found = self.by_holder[&holder].of(owner, bytes.start.2..bytes.end.2).next();
            (holder, found.expect("both indexes have it"))
        };
        let others = found.filter(|(_, owner)| *owner != (holder, lock.owner)).map(describe);
        others.filter(|(of, other)| !(*of == holder && lock.passes(other))).take(most).collect()
    }

    /// Carries out a call that nothing is in the way of.
    pub fn apply(&mut self, holder: Holder, call: &LockCall) {
        let ((owner, bytes), own) = (call.subject(), self.by_holder.entry(holder).or_default());
        // Its neighbours may be joined to it.
        let touched = bytes.start.saturating_sub(1)..bytes.end.saturating_add(1);
        for lock in own.of(owner, touched.clone()) {
            self.by_bytes[usize::from(lock.exclusive)]
                .remove(&place(owner, &lock.bytes).start, (holder, owner));
        }
        own.apply(call);
        for lock in own.of(owner, touched) {
            self.by_bytes[usize::from(lock.exclusive)].insert(place(owner, &lock.bytes), (holder, owner));
        }
        if own.ranges() == 0 {
            self.by_holder.remove(&holder);
        }
    }

    /// Removes one of the holder's locks, if it has any. Gives the lock's owner if that was its last.
    pub fn remove_one(&mut self, holder: Holder) -> Option<Option<LockOwner>> {
        let FileLock { owner, bytes, .. } = self.by_holder.get(&holder)?.all().next()?;
        self.apply(holder, &LockCall::Lower { owner, bytes, keep_shared: false });
        let has_more =
            self.by_holder.get(&holder).is_some_and(|own| own.of(owner, 0..u64::MAX).next().is_some());
        Some((!has_more).then_some(owner))
    }
}
