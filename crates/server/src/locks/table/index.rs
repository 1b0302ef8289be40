//! The holds of one mode, by key.
//!
//! Most holds overlap no other, and for those a B-tree takes half the time of an interval tree, since
//! it misses the processor's cache less often. So a hold goes into the B-tree if it overlaps nothing there.

use std::cell::Cell;
use std::collections::BTreeMap;

use shoal_format::intervals::Intervals;
use shoal_format::{Key, KeyRange};

use super::{BATCH, Holder};

/// A grant is widened over this many ranges at most, on each side.
const WIDEN_OVER: usize = 64;
/// What a lookup in the B-tree counts as.
const LOOKUP_STEPS: u64 = 8;

#[derive(Default)]
pub struct Index {
    /// By first key, with the end. They don't overlap, so their ends are in order too.
    apart: BTreeMap<Key, (Key, Holder)>,
    others: Intervals<Holder>,
    steps: Cell<u64>,
}

impl Index {
    pub fn len(&self) -> usize {
        self.apart.len() + self.others.len()
    }

    pub fn steps(&self) -> u64 {
        self.steps.get() + self.others.steps()
    }

    fn count(&self, steps: u64) {
        self.steps.set(self.steps.get() + steps);
    }

    pub fn insert(&mut self, keys: KeyRange, holder: Holder) {
        if self.apart_backwards(&keys).next().is_some() {
            self.others.insert(keys, holder);
        } else {
            self.apart.insert(keys.start, (keys.end, holder));
        }
    }

    /// The hold must be there.
    pub fn remove(&mut self, start: &Key, holder: Holder) {
        self.count(LOOKUP_STEPS);
        match self.apart.remove_entry(start) {
            Some((_, (_, found))) if found == holder => {}
            another => {
                self.apart.extend(another);
                self.others.remove(start, holder);
            }
        }
    }

    /// Who has each hold that overlaps `keys`, in no order.
    pub fn holders<'a>(&'a self, keys: &'a KeyRange) -> impl Iterator<Item = Holder> {
        let apart = self.apart_backwards(keys).map(|(_, (_, holder))| *holder);
        apart.chain(self.others.overlapping(keys).map(|(_, holder)| holder))
    }

    /// Visits a batch of the holds that overlap `keys`. Gives the part of `keys` that is left, in which
    /// some may be visited again.
    pub fn visit_some(&self, keys: &KeyRange, mut visit: impl FnMut(&KeyRange, Holder)) -> Option<KeyRange> {
        let others_left = self.others.visit_some(keys, BATCH, &mut visit).map(|left| left.start);
        let mut apart = self.apart_forwards(keys);
        apart
            .by_ref()
            .take(BATCH)
            .for_each(|(start, (end, holder))| visit(&(start.clone()..end.clone()), *holder));
        let from = apart.next().map(|(start, _)| start.clone()).into_iter().chain(others_left).min()?;
        Some(from..keys.end.clone())
    }

    /// Shrinks `wish`, which holds `keys`, until it has no more of the holds that `bars` picks than `keys` has.
    pub fn narrow(&self, wish: &mut KeyRange, keys: &KeyRange, bars: impl Fn(Holder) -> bool) {
        let stops =
            |(seen, (_, (_, holder))): &(usize, (&Key, &(Key, Holder)))| *seen >= WIDEN_OVER || bars(*holder);
        let (below, above) = (wish.start.clone()..keys.start.clone(), keys.end.clone()..wish.end.clone());
        let lower = (!below.is_empty()).then(|| self.apart_backwards(&below).enumerate().find(stops));
        let upper = (!above.is_empty()).then(|| self.apart_forwards(&above).enumerate().find(stops));
        for (_, (start, (end, _))) in [lower, upper].into_iter().flatten().flatten() {
            avoid(wish, keys, &(start.clone()..end.clone()));
        }
        avoid_all(wish, keys, &self.others, bars);
    }

    fn apart_backwards<'a>(
        &'a self,
        keys: &'a KeyRange,
    ) -> impl Iterator<Item = (&'a Key, &'a (Key, Holder))> {
        self.count(LOOKUP_STEPS);
        let overlapping = self.apart.range(..&keys.end).rev().take_while(|(_, (end, _))| *end > keys.start);
        overlapping.inspect(|_| self.count(1))
    }

    fn apart_forwards<'a>(
        &'a self,
        keys: &'a KeyRange,
    ) -> impl Iterator<Item = (&'a Key, &'a (Key, Holder))> {
        self.count(LOOKUP_STEPS);
        let straddling =
            self.apart.range(..&keys.start).next_back().filter(|(_, (end, _))| *end > keys.start);
        let within = self.apart.range(&keys.start..).take_while(|(start, _)| **start < keys.end);
        straddling.into_iter().chain(within).inspect(|_| self.count(1))
    }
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
