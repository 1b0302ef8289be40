//! The items that a node has in memory, in three layers: the open set of changes, the frozen set
//! that is being committed, and a cache of what is committed.
//!
//! The cache knows whole ranges, so it can say that a name is *not* there. Invariants: it holds only
//! what a lock covers (or inode numbers that are still unused); and within `known`, an item that
//! isn't in `clean` doesn't exist.

pub mod changes;
pub mod fill;
pub mod name_filter;
pub mod read_with_lock;
pub mod viewer;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use rangemap::RangeSet;
use shoal_format::key::range;
use shoal_format::{DiskAddr, Ino, Key, KeyRange, Kind};

use self::changes::{Changed, Changes, OVERHEAD, cost};
use self::name_filter::Sieves;
use crate::search::Activity;

pub type Value = Arc<[u8]>;

/// The fills that one operation needs, as a rule: a directory, a name, its inode and a part of that.
const LATEST_FILLS: usize = 4;
/// More items than a fill reads. The gap after a directory's last name gains them without end.
const OVERGROWN: usize = 8192;
/// More items than a directory's inode, a stamp and its ACLs.
const FEW: usize = 8;

/// Most operations are on the files that were made last, whose keys are the highest.
fn find<'a, V>(items: &'a BTreeMap<Key, V>, key: &Key) -> Option<&'a V> {
    match items.iter().rev().take(3).find(|(at, _)| at.ino <= key.ino) {
        Some((at, value)) if at <= key => (at == key).then_some(value),
        _ => items.get(key),
    }
}

/// Identifies a read from the disk that is under way.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct FillId(u64);

#[derive(Default)]
pub struct Items {
    pub open: Changes,
    pub frozen: Option<Arc<Changes>>,
    /// `None` is an item that we deleted or found to be absent, outside `known`.
    clean: BTreeMap<Key, Option<Value>>,
    known: RangeSet<Key>,
    clean_cost: u64,
    pub sieves: Sieves,
    pub activity: Activity,
    /// A fill is void once any of its range has been forgotten.
    fills: Vec<(FillId, KeyRange)>,
    last_fill: u64,
    /// What the latest fills covered, oldest first.
    latest: VecDeque<KeyRange>,
}

/// The cache doesn't know, from this key on.
pub struct Unknown(pub Key);

impl Items {
    pub fn cached_inode(&self, ino: shoal_format::Ino) -> Option<shoal_format::inode::Inode> {
        shoal_format::inode::Inode::decode(&self.get(&Key::inode(ino)).ok()??).ok()
    }

    /// The frozen changes, if any, then the open ones.
    pub fn uncommitted(&self) -> impl DoubleEndedIterator<Item = &Changes> {
        self.frozen.as_deref().into_iter().chain([&self.open])
    }

    pub fn is_all_committed(&self) -> bool {
        self.uncommitted().all(Changes::is_empty)
    }

    /// Whether a fence now would lose anything that a sync must vouch for.
    pub fn owes_changes(&self) -> bool {
        self.uncommitted().any(|changes| changes.are_owed)
    }

    pub fn has_changes_in(&self, keys: &KeyRange) -> bool {
        self.uncommitted().any(|changes| changes.has_any_in(keys))
    }

    pub fn changed(&self, key: &Key) -> Option<&Option<Value>> {
        self.uncommitted().rev().find_map(|changes| find(&changes.items, key)).map(|changed| &changed.value)
    }

    pub fn get(&self, key: &Key) -> Result<Option<Value>, Unknown> {
        match self.changed(key).or_else(|| find(&self.clean, key)) {
            Some(value) => Ok(value.clone()),
            None if self.known.contains(key) || self.sieves.rule_out(key) => Ok(None),
            None => Err(Unknown(key.clone())),
        }
    }

    /// Whether [`Items::get`] can answer.
    pub fn knows(&self, key: &Key) -> bool {
        self.known.contains(key) || self.get(key).is_ok()
    }

    /// Changes an item that it knows. `None` deletes. Gives how much the open set's cost grew.
    pub fn set(&mut self, key: Key, value: Option<Value>) -> u64 {
        if key.kind == Kind::Inode {
            self.activity.note_change(key.ino);
        }
        let (open, new) = (&mut self.open, cost(&key, value.as_ref()));
        let old = match open.items.entry(key) {
            Entry::Occupied(mut changed) => {
                let old = std::mem::replace(&mut changed.get_mut().value, value);
                cost(changed.key(), old.as_ref())
            }
            Entry::Vacant(place) => {
                let frozen = self.frozen.as_ref().and_then(|frozen| find(&frozen.items, place.key()));
                let before = frozen.map(|changed| &changed.value).or_else(|| find(&self.clean, place.key()));
                place.insert(Changed { value, before: before.cloned().flatten() });
                0
            }
        };
        (open.cost, open.greatest_cost) = (open.cost + new - old, open.greatest_cost.max(new));
        new.saturating_sub(old)
    }

    /// The first `most` items in `keys`.
    pub fn scan(&self, keys: &KeyRange, most: usize) -> Result<Vec<(Key, Value)>, Unknown> {
        let end = self.known.get(&keys.start).map_or(&keys.start, |known| (&known.end).min(&keys.end));
        let mut clean = self.clean.range(&keys.start..end).peekable();
        let mut changed: smallvec::SmallVec<[_; 2]> =
            self.uncommitted().map(|changes| changes.items.range(&keys.start..end).peekable()).collect();
        let mut found = Vec::new();
        while found.len() < most {
            let firsts = changed.iter_mut().filter_map(|layer| layer.peek().map(|(key, _)| *key));
            let Some(key) = firsts.chain(clean.peek().map(|(key, _)| *key)).min() else {
                return if *end < keys.end { Err(Unknown(end.clone())) } else { Ok(found) };
            };
            let mut value = clean.next_if(|(at, _)| *at == key).and_then(|(_, value)| value.as_ref());
            for (_, newer) in changed.iter_mut().filter_map(|layer| layer.next_if(|(at, _)| *at == key)) {
                value = newer.value.as_ref();
            }
            found.extend(value.map(|value| (key.clone(), value.clone())));
        }
        Ok(found)
    }

    /// The sector that will be written at `addr`, if it isn't committed yet.
    pub fn unwritten(&self, addr: DiskAddr) -> Option<&Bytes> {
        self.uncommitted().find_map(|changes| changes.sectors.get(&addr))
    }

    /// Shortens `window` to end where the cache knows again.
    pub fn begin_fill(&mut self, window: &mut KeyRange) -> FillId {
        if let Some(known) = self.known.overlapping(&*window).find(|known| known.start > window.start) {
            window.end = known.start.clone();
        }
        self.last_fill += 1;
        self.fills.push((FillId(self.last_fill), window.clone()));
        FillId(self.last_fill)
    }

    /// Takes in all the committed items of `covered`, unless the fill has been made void.
    ///
    /// They were read from a view that may lack commits which we have made since. Those are in
    /// `clean` already, deletions too, and so whatever is there wins.
    pub fn end_fill(&mut self, id: FillId, read: Option<(KeyRange, Vec<(Key, Value)>)>) {
        let Some(at) = self.fills.iter().position(|(fill, _)| *fill == id) else { return };
        let (_, window) = self.fills.swap_remove(at);
        let Some((covered, items)) = read.filter(|(covered, _)| range::overlap(covered, &window)) else {
            return;
        };
        let covered = range::clip(&covered, &window);
        for (key, value) in items {
            if covered.contains(&key) && !self.known.contains(&key) && !self.clean.contains_key(&key) {
                self.put_clean(key, Some(value));
            }
        }
        self.note_latest(covered.clone());
        self.know(covered);
    }

    /// The same, for single keys within the fill's window.
    pub fn end_fill_of(&mut self, id: FillId, read: impl Iterator<Item = (Key, Option<Value>)>) {
        let Some(at) = self.fills.iter().position(|(fill, _)| *fill == id) else { return };
        let (_, window) = self.fills.swap_remove(at);
        for (key, value) in read {
            debug_assert!(window.contains(&key));
            if !self.known.contains(&key) && !self.clean.contains_key(&key) {
                self.put_clean(key, value);
            }
        }
        self.note_latest(window);
    }

    fn note_latest(&mut self, covered: KeyRange) {
        if self.latest.len() == LATEST_FILLS {
            self.latest.pop_front();
        }
        self.latest.push_back(covered);
    }

    /// Notes that nothing is committed in `keys` but what the cache has.
    pub fn know(&mut self, keys: KeyRange) {
        self.known.insert(keys);
    }

    /// The frozen changes are committed.
    pub fn thaw(&mut self) {
        self.frozen.iter().flat_map(|frozen| frozen.items.keys()).for_each(|key| self.sieves.add(key));
        let frozen = self.frozen.take().expect("a commit was in flight");
        let items = Arc::try_unwrap(frozen).map_or_else(|shared| shared.items.clone(), |own| own.items);
        for (key, Changed { value, .. }) in items {
            if value.is_some() || !self.known.contains(&key) {
                self.put_clean(key, value);
            } else if let Some(old) = self.clean.remove(&key) {
                self.clean_cost -= cost(&key, old.as_ref());
            }
        }
    }

    fn put_clean(&mut self, key: Key, value: Option<Value>) {
        let empty = cost(&key, None);
        self.clean_cost += cost(&key, value.as_ref());
        if let Some(old) = self.clean.insert(key, value) {
            self.clean_cost -= empty + old.map_or(0, |old| old.len() as u64);
        }
    }

    pub fn cache_bytes(&self) -> u64 {
        self.clean_cost + self.known.len() as u64 * 2 * OVERHEAD
    }

    pub fn forget(&mut self, keys: &KeyRange) {
        self.sieves.forget(keys);
        self.let_go(keys);
    }

    fn let_go(&mut self, keys: &KeyRange) {
        for (key, value) in self.clean.extract_if(&keys.start..&keys.end, |_, _| true) {
            self.clean_cost -= cost(&key, value.as_ref());
        }
        self.known.remove(keys.clone());
        self.fills.retain(|(_, window)| !range::overlap(window, keys));
    }

    /// Keeps only what was read last, which the next operation is likely to want too, and those of the `wanted`
    /// ranges that are small, up to `bytes` in all. What is `needed` stays too.
    pub fn forget_older(
        &mut self,
        needed: RangeSet<Key>,
        wanted: impl Iterator<Item = KeyRange>,
        mut bytes: u64,
    ) {
        self.sieve_whole_directories();
        self.latest.retain(|keys| self.clean.range(&keys.start..&keys.end).nth(OVERGROWN).is_none());
        let small = wanted.filter(|keys| {
            let mut items = self.clean.range(&keys.start..&keys.end);
            let size: u64 = items.by_ref().take(FEW).map(|(key, value)| cost(key, value.as_ref())).sum();
            let left = bytes.checked_sub(size + 2 * OVERHEAD).filter(|_| items.next().is_none());
            left.inspect(|left| bytes = *left).is_some()
        });
        let kept: RangeSet<Key> = self.latest.iter().cloned().chain(small).chain(needed).collect();
        kept.gaps(&range::inodes(Ino(0)..Ino(u64::MAX))).for_each(|keys| self.let_go(&keys));
    }

    fn sieve_whole_directories(&mut self) {
        let mut last = None;
        for name in self.clean.keys().filter(|key| key.kind == Kind::Entry) {
            let names = || range::kind(name.ino, Kind::Entry);
            if last.replace(name.ino) != Some(name.ino) && self.known.gaps(&names()).next().is_none() {
                self.sieves.begin(name.ino);
                self.clean.range(names()).for_each(|(name, _)| self.sieves.add(name));
            }
        }
    }

    pub fn forget_all(&mut self) {
        (self.clean, self.known, self.clean_cost, self.sieves) = Default::default();
        self.fills.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_gap_that_was_read_last_is_let_go_once_names_have_filled_it() {
        let (mut items, mut gap) = (Items::default(), range::kind(Ino(9), Kind::Entry));
        let fill = items.begin_fill(&mut gap);
        items.end_fill(fill, Some((gap, Vec::new())));
        for (names, is_kept) in [(0..100, true), (100..10_000u32, false)] {
            names.for_each(|n| items.put_clean(Key::entry(Ino(9), &n.to_be_bytes()), Some([1].into())));
            items.forget_older(RangeSet::new(), std::iter::empty(), 0);
            assert_eq!(items.cache_bytes() > 0, is_kept);
        }
    }
}
