//! Lays runs and a middle level over one another, for one stretch of keys.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::Range;
use std::sync::Arc;

use shoal_disk::Result;
use shoal_format::page::{Page, Reader};
use shoal_format::record::Touch;
use shoal_format::work::RunShare;
use shoal_format::{CommitNo, KeyRange, Ledger, Malformed};

use super::points::Segment;
use crate::changes::Changes;
use crate::rewrite::Bounds;

/// Leaves of one tree, in order.
pub struct Layer {
    /// `None` for a middle level, which is older than any run.
    commit: Option<CommitNo>,
    pub leaves: Vec<Page>,
    /// A run's ranges, and the places of those that this layer is for.
    touches: Option<(Arc<[Touch]>, Range<usize>)>,
}

impl Layer {
    pub fn of_middle(leaves: Vec<Page>) -> Self {
        Self { commit: None, leaves, touches: None }
    }

    pub fn of_run(run: &RunShare, leaves: Vec<Page>) -> Self {
        Self { commit: Some(run.commit), leaves, touches: Some((run.touches.clone(), 0..run.touches.len())) }
    }

    pub fn touches(&self) -> &[Touch] {
        self.touches.as_ref().map_or(&[], |(all, places)| &all[places.clone()])
    }

    /// Its leaves that may hold `keys`, which are `stretch`. `None` if it touches none of them, as most runs don't
    /// when they are scattered: that is far cheaper to tell than by looking into a leaf.
    pub fn within(&self, keys: &KeyRange, stretch: &Bounds) -> Option<Layer> {
        let mut touches = None;
        if let Some((all, _)) = &self.touches {
            let first = all.partition_point(|touch| touch.keys.end <= keys.start);
            let count = all[first..].partition_point(|touch| touch.keys.start < keys.end);
            touches = Some((count > 0).then(|| (all.clone(), first..first + count))?);
        }
        let start = self.leaves.partition_point(|leaf| first_key(leaf) <= &stretch.low[..]).saturating_sub(1);
        let leaves = self.leaves[start..].iter().take_while(|leaf| stretch.ends_above(first_key(leaf)));
        Some(Layer { commit: self.commit, leaves: leaves.cloned().collect(), touches })
    }
}

pub fn first_key(leaf: &Page) -> &[u8] {
    leaf.first_key().expect("it was checked when it was loaded")
}

#[derive(Default)]
pub struct Overlay {
    /// The net change to each key that may be changed.
    pub changes: Changes,
    /// The middle level's changes to keys that damage blocks, which must go on waiting.
    pub blocked: Changes,
    /// The ledger of all the entries that went into those two, if it was asked for.
    pub taken: Option<Ledger>,
}

/// `segments` say from which commit on each key's changes count. Each leaf is let go once it is passed, so
/// nothing is in memory twice for long.
pub fn overlay(
    layers: Vec<Layer>,
    stretch: &Bounds,
    mut segments: &[Segment],
    adds_up: bool,
) -> Result<Overlay> {
    let mut heads = BinaryHeap::with_capacity(layers.len());
    for Layer { commit, leaves, .. } in layers {
        let mut rest = leaves.into_iter();
        let Some(first) = rest.next() else { continue };
        let mut head = Head { leaf: first.read()?, rest, commit };
        head.leaf.skip_to(&stretch.low)?;
        if head.settle()? {
            heads.push(Box::new(head));
        }
    }

    let mut overlay = Overlay { taken: adds_up.then(Ledger::default), ..Overlay::default() };
    while let Some(mut head) = heads.peek_mut() {
        let Some((key, value)) = head.leaf.item().filter(|(key, _)| stretch.ends_above(key)) else { break };
        while segments.len() > 1 && &segments[0].end[..] <= key {
            segments = &segments[1..];
        }
        let list = match (segments[0].point, head.commit) {
            (None, None) => Some(&mut overlay.blocked),
            (Some(point), commit) if commit.is_none_or(|commit| commit > point) => Some(&mut overlay.changes),
            _ => None,
        };
        if let Some(list) = list {
            let replaces = head.leaf.replaces();
            match list.last_key() {
                // The newest change comes first. What it replaces in the leaves is what the oldest replaced.
                Some(last) if last == key => list.set_last_replaces(replaces),
                _ => list.push_change(key, value, replaces, head.commit.is_some()),
            }
            overlay.taken.iter_mut().for_each(|taken| *taken += Ledger::of_change(key, value, replaces));
        }
        head.leaf.advance()?;
        if !head.settle()? {
            PeekMut::pop(head);
        }
    }
    overlay.changes.drop_last_if_idle();
    Ok(overlay)
}

/// What is left of one layer. The greatest is that with the least key, and of those the newest.
struct Head {
    leaf: Reader,
    rest: std::vec::IntoIter<Page>,
    commit: Option<CommitNo>,
}

impl Head {
    /// Goes on to the next leaf if this one is used up. False at the end.
    fn settle(&mut self) -> Result<bool> {
        if self.leaf.key().is_none() {
            let Some(next) = self.rest.next() else { return Ok(false) };
            if first_key(&next) <= self.leaf.latest_key() {
                return Err(Malformed("tree: its leaves are out of order").into());
            }
            self.leaf = next.read()?;
        }
        Ok(true)
    }
}

impl Ord for Head {
    fn cmp(&self, other: &Self) -> Ordering {
        other.leaf.latest_key().cmp(self.leaf.latest_key()).then(self.commit.cmp(&other.commit))
    }
}

impl PartialOrd for Head {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Head {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Head {}
