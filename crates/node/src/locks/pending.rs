//! The recalls that we have yet to answer.
//!
//! A recall of a file that is open here waits until the file is closed, which can take days, and there
//! may be any number of those. So recalls are found by their keys, and such a one is *parked*: only an
//! event at its own keys looks at it again.
//!
//! Invariant: every recall is in `by_keys`, and in `pressing` unless it is parked.

use std::collections::BTreeMap;

use shoal_env::Instant;
use shoal_format::KeyRange;
use shoal_format::intervals::Intervals;
use shoal_format::key::range;
use shoal_format::lock::{Intent, Recall};

/// A recall's place in the order of arrival.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RecallId(u64);

#[derive(Default)]
pub struct PendingRecalls {
    all: BTreeMap<RecallId, Recall>,
    by_keys: Intervals<RecallId>,
    /// Since when each has been waiting for us, rather than for a program to close a file.
    pressing: BTreeMap<RecallId, Instant>,
    last: RecallId,
}

/// Whether using `keys` for `intent` would hold up the recall.
pub fn forbids(recall: &Recall, keys: &KeyRange, intent: Intent) -> bool {
    let only_reads = matches!(intent, Intent::Pass | Intent::Read);
    range::overlap(&recall.range, keys) && !(recall.keep_shared && only_reads)
}

impl PendingRecalls {
    pub fn add(&mut self, recall: Recall, now: Instant) -> RecallId {
        self.last.0 += 1;
        self.by_keys.insert(recall.range.clone(), self.last);
        self.pressing.insert(self.last, now);
        self.all.insert(self.last, recall);
        self.last
    }

    pub fn get(&self, id: RecallId) -> Option<&Recall> {
        self.all.get(&id)
    }

    /// Gives the recall, and since when it was pressing.
    pub fn remove(&mut self, id: RecallId) -> Option<(Recall, Instant)> {
        let recall = self.all.remove(&id)?;
        self.by_keys.remove(&recall.range.start, id);
        Some((recall, self.pressing.remove(&id).expect("a parked recall isn't answered")))
    }

    pub fn set_parked(&mut self, id: RecallId, is_parked: bool, now: Instant) {
        if is_parked {
            self.pressing.remove(&id);
        } else {
            self.pressing.entry(id).or_insert(now);
        }
    }

    pub fn clear(&mut self) {
        *self = Self { last: self.last, ..Self::default() };
    }

    pub fn pressing(&self) -> Vec<RecallId> {
        self.pressing.keys().copied().collect()
    }

    pub fn pressing_since(&self) -> Option<Instant> {
        self.pressing.values().copied().min()
    }

    pub fn within<'a>(&'a self, keys: &'a KeyRange) -> impl Iterator<Item = RecallId> {
        self.by_keys.overlapping(keys).map(|(_, id)| id)
    }

    pub fn forbid(&self, keys: &KeyRange, intent: Intent) -> bool {
        !self.all.is_empty() && self.within(keys).any(|id| forbids(&self.all[&id], keys, intent))
    }
}
