//! An index of ranges that may overlap, for finding those that touch a given range.
//!
//! It is a treap: a binary search tree that stays shallow because each node has a random priority and
//! no child's is higher than its parent's. Each node also notes two things about its subtree, so that
//! a search can pass over all that doesn't concern it: the furthest end, and the least value.

use std::cell::Cell;
use std::cmp::Ordering;
use std::ops::Range;

use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::Key;

/// Entries are sorted by their start and then their value. No two may be alike in both.
pub struct Intervals<T, K = Key> {
    root: Tree<T, K>,
    len: usize,
    /// Priorities are hashes of this count, so that a simulated run can be repeated.
    inserted: u64,
    steps: Cell<u64>,
}

type Tree<T, K> = Option<Box<Node<T, K>>>;

struct Node<T, K> {
    children: [Tree<T, K>; 2],
    keys: Range<K>,
    value: T,
    priority: u32,
    furthest: K,
    least: T,
}

impl<T, K> Default for Intervals<T, K> {
    fn default() -> Self {
        Self { root: None, len: 0, inserted: 0, steps: Cell::new(0) }
    }
}

impl<T: Ord + Copy, K: Ord + Clone> Intervals<T, K> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// How many nodes have been visited so far. It measures work without a clock.
    pub fn steps(&self) -> u64 {
        self.steps.get()
    }

    pub fn insert(&mut self, keys: Range<K>, value: T) {
        assert!(!keys.is_empty());
        (self.len, self.inserted) = (self.len + 1, self.inserted + 1);
        let (priority, furthest) = (xxh3_64(&self.inserted.to_le_bytes()) as u32, keys.end.clone());
        let node = Node { children: [None, None], keys, value, priority, furthest, least: value };
        insert(&mut self.root, Box::new(node), self.steps.get_mut());
    }

    /// The entry must be there.
    pub fn remove(&mut self, start: &K, value: T) {
        self.len -= 1;
        remove(&mut self.root, start, value, self.steps.get_mut());
    }

    /// The entries that overlap `keys`, in order.
    pub fn overlapping<'a>(&'a self, keys: &'a Range<K>) -> impl Iterator<Item = (&'a Range<K>, T)> {
        self.search(keys, 0, None)
    }

    /// The same in reverse order, and only those whose value is less than `below`, if that is given.
    pub fn overlapping_backwards<'a>(
        &'a self,
        keys: &'a Range<K>,
        below: Option<T>,
    ) -> impl Iterator<Item = (&'a Range<K>, T)> {
        self.search(keys, 1, below)
    }

    pub fn overlaps(&self, keys: &Range<K>) -> bool {
        self.overlapping(keys).next().is_some()
    }

    /// Visits about `most` of the entries that overlap `keys`. Gives the part of `keys` that is left.
    pub fn visit_some(
        &self,
        keys: &Range<K>,
        most: usize,
        mut visit: impl FnMut(&Range<K>, T),
    ) -> Option<Range<K>> {
        for (seen, (found, value)) in self.overlapping(keys).enumerate() {
            if seen >= most && found.start > keys.start {
                return Some(found.start.clone()..keys.end.clone());
            }
            visit(found, value);
        }
        None
    }

    /// `first` is the child that is visited before its parent.
    fn search<'a>(
        &'a self,
        keys: &'a Range<K>,
        first: usize,
        below: Option<T>,
    ) -> impl Iterator<Item = (&'a Range<K>, T)> {
        let is_wanted = move |end: &K, value: T| *end > keys.start && below.is_none_or(|below| value < below);
        let (mut path, mut next) = (SmallVec::<[&Node<T, K>; 32]>::new(), self.root.as_deref());
        std::iter::from_fn(move || {
            loop {
                while let Some(node) = next.filter(|node| is_wanted(&node.furthest, node.least)) {
                    self.steps.set(self.steps.get() + 1);
                    let starts_in_time = node.keys.start < keys.end;
                    if starts_in_time {
                        path.push(node);
                    }
                    next = node.children[if starts_in_time { first } else { 0 }].as_deref();
                }
                let node = path.pop()?;
                next = node.children[1 - first].as_deref();
                if is_wanted(&node.keys.end, node.value) {
                    return Some((&node.keys, node.value));
                }
            }
        })
    }
}

impl<T: Ord + Copy, K: Ord + Clone> Node<T, K> {
    /// The child under which this entry belongs, or `None` if it is this node's own.
    fn side_of(&self, start: &K, value: T) -> Option<usize> {
        match start.cmp(&self.keys.start).then(value.cmp(&self.value)) {
            Ordering::Less => Some(0),
            Ordering::Equal => None,
            Ordering::Greater => Some(1),
        }
    }

    /// Works out again what the node notes about its subtree.
    fn summarise(&mut self) {
        let children = self.children.iter().flatten();
        self.least = children.clone().fold(self.value, |least, child| least.min(child.least));
        let furthest = children.fold(&self.keys.end, |furthest, child| furthest.max(&child.furthest));
        if *furthest != self.furthest {
            self.furthest = furthest.clone();
        }
    }
}

fn insert<T: Ord + Copy, K: Ord + Clone>(tree: &mut Tree<T, K>, new: Box<Node<T, K>>, steps: &mut u64) {
    *steps += 1;
    let Some(node) = tree else { return *tree = Some(new) };
    let (side, priority) = (node.side_of(&new.keys.start, new.value).expect("entries differ"), new.priority);
    node.least = node.least.min(new.value);
    if new.keys.end > node.furthest {
        node.furthest = new.keys.end.clone();
    }
    insert(&mut node.children[side], new, steps);
    // The new node has risen to be the child, and rises further.
    if priority > node.priority {
        let mut child = node.children[side].take().expect("it was just inserted");
        node.children[side] = child.children[1 - side].take();
        node.summarise();
        std::mem::swap(node, &mut child);
        node.children[1 - side] = Some(child);
        node.summarise();
    }
}

fn remove<T: Ord + Copy, K: Ord + Clone>(
    tree: &mut Tree<T, K>,
    start: &K,
    value: T,
    steps: &mut u64,
) -> Box<Node<T, K>> {
    *steps += 1;
    let node = tree.as_mut().expect("the entry is there");
    let Some(side) = node.side_of(start, value) else {
        let [low, high] = std::mem::take(&mut node.children);
        return std::mem::replace(tree, join(low, high, steps)).expect("it was there a moment ago");
    };
    let removed = remove(&mut node.children[side], start, value, steps);
    if node.least == value || node.furthest == removed.keys.end {
        node.summarise();
    }
    removed
}

/// All of `low` sorts before all of `high`.
fn join<T: Ord + Copy, K: Ord + Clone>(low: Tree<T, K>, high: Tree<T, K>, steps: &mut u64) -> Tree<T, K> {
    *steps += 1;
    let mut top = match (low, high) {
        (None, only) | (only, None) => return only,
        (Some(mut low), Some(high)) if low.priority >= high.priority => {
            low.children[1] = join(low.children[1].take(), Some(high), steps);
            low
        }
        (low, Some(mut high)) => {
            high.children[0] = join(low, high.children[0].take(), steps);
            high
        }
    };
    top.summarise();
    Some(top)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;
    use crate::Ino;
    use crate::key::range;

    proptest! {
        #[test]
        fn it_finds_what_a_scan_finds(
            changes in prop::collection::vec((0..40u64, 1..12u64, 0..6u8), 1..300),
            (start, len, below) in (0..50u64, 1..10u64, 0..7u8),
        ) {
            let (mut index, mut all) = (Intervals::default(), BTreeMap::new());
            let sought = range::inodes(Ino(start)..Ino(start + len));
            for (start, len, value) in changes {
                let keys = range::inodes(Ino(start)..Ino(start + len));
                if all.remove(&(start, value)).is_some() {
                    index.remove(&keys.start, value);
                } else {
                    all.insert((start, value), keys.clone());
                    index.insert(keys, value);
                }
                let found = all.iter().map(|((_, value), keys)| (keys, *value));
                let found = found.filter(|(keys, _)| range::overlap(keys, &sought));
                prop_assert!(index.overlapping(&sought).eq(found.clone()));
                let earlier = found.rev().filter(|(_, value)| *value < below);
                prop_assert!(index.overlapping_backwards(&sought, Some(below)).eq(earlier));
            }
        }
    }
}
