//! The holds of one mode, by key.
//!
//! Most holds overlap no other, and for those a B-tree takes half the time of an interval tree, since
//! it misses the processor's cache less often. So a hold goes into the B-tree if it overlaps nothing there.
//!
//! Of the rest, nearly all are on the very same keys as another: every node has the body of every busy directory. Those
//! share one entry. Otherwise each search, for whatever keys, would go down a tree that grows with the number of nodes.

use std::cell::Cell;
use std::collections::btree_map::{BTreeMap, Entry};

use shoal_format::intervals::Intervals;
use shoal_format::{Key, KeyRange};
use smallvec::{SmallVec, smallvec};

use super::{BATCH, Holder};

/// A grant is widened over this many ranges at most, on each side.
const WIDEN_OVER: usize = 64;
/// What a lookup in the B-tree counts as.
const LOOKUP_STEPS: u64 = 8;

/// The first key, the end, and who has it.
type Hold<'a> = (&'a Key, &'a Key, Holder);
/// Those that have the same keys, in order. There is at least one.
type Holders = SmallVec<[Holder; 2]>;

#[derive(Default)]
pub struct Index {
    /// By first key, with the end. They don't overlap, so their ends are in order too.
    apart: BTreeMap<Key, (Key, Holders)>,
    others: Intervals<Holder>,
    len: usize,
    steps: Cell<u64>,
}

impl Index {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn steps(&self) -> u64 {
        self.steps.get() + self.others.steps()
    }

    fn count(&self, steps: u64) {
        self.steps.set(self.steps.get() + steps);
    }

    pub fn insert(&mut self, keys: KeyRange, holder: Holder) {
        self.len += 1;
        self.count(LOOKUP_STEPS);
        match self.apart.range_mut(..&keys.end).next_back() {
            Some((start, (end, holders))) if *start == keys.start && *end == keys.end => {
                let place = holders.binary_search(&holder).expect_err("one holder's ranges don't overlap");
                holders.insert(place, holder);
            }
            Some((_, (end, _))) if *end > keys.start => self.others.insert(keys, holder),
            _ => _ = self.apart.insert(keys.start, (keys.end, smallvec![holder])),
        }
    }

    /// The hold must be there.
    pub fn remove(&mut self, start: &Key, holder: Holder) {
        self.count(LOOKUP_STEPS);
        self.len -= 1;
        if let Entry::Occupied(mut entry) = self.apart.entry(start.clone())
            && let Ok(place) = entry.get().1.binary_search(&holder)
        {
            entry.get_mut().1.remove(place);
            if entry.get().1.is_empty() {
                entry.remove();
            }
        } else {
            self.others.remove(start, holder);
        }
    }

    /// Who has each hold that overlaps `keys`, in no order.
    pub fn holders<'a>(&'a self, keys: &'a KeyRange) -> impl Iterator<Item = Holder> {
        let apart = self.apart_backwards(keys).map(|(_, _, holder)| holder);
        apart.chain(self.others.overlapping(keys).map(|(_, holder)| holder))
    }

    /// Visits a batch of the holds that overlap `keys`. Gives the part of `keys` that is left, in which
    /// some may be visited again.
    pub fn visit_some(&self, keys: &KeyRange, mut visit: impl FnMut(&KeyRange, Holder)) -> Option<KeyRange> {
        let others_left = self.others.visit_some(keys, BATCH, &mut visit).map(|left| left.start);
        let mut apart = self.apart_forwards(keys);
        // The part that is left must begin later than `keys`, even if very many have the first range.
        let mut seen = 0;
        let next = apart.find(|(start, end, holder)| {
            let is_left = seen >= BATCH && **start > keys.start;
            if !is_left {
                seen += 1;
                visit(&((*start).clone()..(*end).clone()), *holder);
            }
            is_left
        });
        let from = next.map(|(start, ..)| start.clone()).into_iter().chain(others_left).min()?;
        Some(from..keys.end.clone())
    }

    /// Shrinks `wish`, which holds `keys`, until it has no more of the holds that `bars` picks than `keys` has.
    pub fn narrow(&self, wish: &mut KeyRange, keys: &KeyRange, bars: impl Fn(Holder) -> bool) {
        let stops = |(seen, (_, _, holder)): &(usize, Hold)| *seen >= WIDEN_OVER || bars(*holder);
        let (below, above) = (wish.start.clone()..keys.start.clone(), keys.end.clone()..wish.end.clone());
        let lower = (!below.is_empty()).then(|| self.apart_backwards(&below).enumerate().find(stops));
        let upper = (!above.is_empty()).then(|| self.apart_forwards(&above).enumerate().find(stops));
        for (_, (start, end, _)) in [lower, upper].into_iter().flatten().flatten() {
            avoid(wish, keys, &(start.clone()..end.clone()));
        }
        avoid_all(wish, keys, &self.others, bars);
    }

    fn apart_backwards<'a>(&'a self, keys: &'a KeyRange) -> impl Iterator<Item = Hold<'a>> {
        self.count(LOOKUP_STEPS);
        let overlapping = self.apart.range(..&keys.end).rev().take_while(|(_, (end, _))| *end > keys.start);
        overlapping.flat_map(each_hold).inspect(|_| self.count(1))
    }

    fn apart_forwards<'a>(&'a self, keys: &'a KeyRange) -> impl Iterator<Item = Hold<'a>> {
        self.count(LOOKUP_STEPS);
        let straddling =
            self.apart.range(..&keys.start).next_back().filter(|(_, (end, _))| *end > keys.start);
        let within = self.apart.range(&keys.start..).take_while(|(start, _)| **start < keys.end);
        straddling.into_iter().chain(within).flat_map(each_hold).inspect(|_| self.count(1))
    }
}

fn each_hold<'a>((start, (end, holders)): (&'a Key, &'a (Key, Holders))) -> impl Iterator<Item = Hold<'a>> {
    holders.iter().map(move |holder| (start, end, *holder))
}

/// Shrinks `wish`, which holds `keys`, until it has no more of the ranges that `bars` picks than `keys` has.
pub fn avoid_all<T: Ord + Copy>(
    wish: &mut KeyRange,
    keys: &KeyRange,
    index: &Intervals<T>,
    bars: impl Fn(T) -> bool,
) {
    let stops = |(seen, (_, value)): &(usize, (&KeyRange, T))| *seen >= WIDEN_OVER || bars(*value);
    if index.is_empty() {
        return;
    }
    if keys.end < wish.end {
        let above = keys.end.clone()..wish.end.clone();
        if let Some((_, (obstacle, _))) = index.overlapping(&above).enumerate().find(stops) {
            avoid(wish, keys, obstacle);
        }
    }
    // The range that starts last isn't always the one that ends last, so this may take several tries.
    for _ in 0..WIDEN_OVER {
        let below = wish.start.clone()..keys.start.clone();
        if below.is_empty() {
            return;
        }
        let Some((_, (obstacle, _))) = index.overlapping_backwards(&below, None).enumerate().find(stops)
        else {
            return;
        };
        avoid(wish, keys, obstacle);
    }
    wish.start = keys.start.clone();
}

/// Shrinks `wish`, which holds `keys`, until it has no more of `obstacle` than `keys` has.
pub fn avoid(wish: &mut KeyRange, keys: &KeyRange, obstacle: &KeyRange) {
    if obstacle.start < keys.start && obstacle.end > wish.start {
        wish.start = (&obstacle.end).min(&keys.start).clone();
    }
    if obstacle.end > keys.end && obstacle.start < wish.end {
        wish.end = (&obstacle.start).max(&keys.end).clone();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;
    use shoal_format::Ino;
    use shoal_format::key::range;

    use super::super::holds::Holds;
    use super::*;

    fn holders(count: usize) -> Vec<Holder> {
        let mut holds = Holds::default();
        (0..count).map(|_| holds.enter()).collect()
    }

    #[test]
    fn a_search_for_other_keys_takes_no_longer_when_many_share_a_range() {
        let steps_with = |nodes| {
            let mut index = Index::default();
            for holder in holders(nodes) {
                (0..100).for_each(|dir| index.insert(range::body(Ino(2 * dir)), holder));
            }
            let before = index.steps();
            assert_eq!(index.holders(&range::body(Ino(51))).count(), 0);
            index.steps() - before
        };
        assert_eq!(steps_with(1000), steps_with(1));
    }

    proptest! {
        #[test]
        fn it_finds_what_a_scan_finds(
            changes in prop::collection::vec((0..100usize, 0..4u64, 1..3u64), 1..600),
            (start, len) in (0..5u64, 1..5u64),
        ) {
            let (holders, mut index, mut all) = (holders(100), Index::default(), BTreeMap::new());
            for (holder, start, len) in changes {
                let (holder, keys) = (holders[holder], range::inodes(Ino(start)..Ino(start + len)));
                match all.remove(&holder) {
                    Some(KeyRange { start, .. }) => index.remove(&start, holder),
                    None => {
                        index.insert(keys.clone(), holder);
                        all.insert(holder, keys);
                    }
                }
            }
            let sought = range::inodes(Ino(start)..Ino(start + len));
            let expected = all.iter().filter(|(_, keys)| range::overlap(keys, &sought));
            let expected = BTreeSet::from_iter(expected.map(|(holder, _)| *holder));
            prop_assert_eq!(index.len(), all.len());
            prop_assert_eq!(&index.holders(&sought).collect::<BTreeSet<_>>(), &expected);

            let (mut visited, mut left) = (BTreeSet::new(), Some(sought));
            while let Some(keys) = left {
                left = index.visit_some(&keys, |_, holder| _ = visited.insert(holder));
                prop_assert!(left.as_ref().is_none_or(|left| left.start > keys.start));
            }
            prop_assert_eq!(visited, expected);
        }
    }
}
