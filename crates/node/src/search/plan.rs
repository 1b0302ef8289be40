//! What a search asks the index, and what it tries on the candidates' inodes instead.
//!
//! The index is read for a whole range, however few files the rest of the query leaves. So the exact
//! tags *lead*: the first few thousand files that have them are tried one by one. Only if there are
//! more is the index asked for the whole filter, from there on.
//!
//! A range gives nothing until all of it has been read, and compaction may free it sooner every time.
//! The search then *falls back* to trying files, all files if need be, and twice as many as the last
//! time, before it asks again. So it can't be starved, and is soon fast again once it is left in peace.

use std::collections::BTreeMap;

use shoal_format::filter::Condition;
use shoal_format::tag::Change;
use shoal_format::{Filter, Ino};

use crate::state::State;

/// A condition, and whether the files that this node had changed but not committed met it at the start.
type Overridden = (Condition, Vec<(Ino, bool)>);

pub struct Plan {
    whole: Filter<Overridden>,
    /// The part of it that needs no range, which may be empty.
    exact: Filter<Overridden>,
    /// How many more of that part's files are to be tried, and how many after the next fall back.
    to_try: u64,
    next_time: u64,
}

impl Plan {
    pub fn new(state: &State, filter: &Filter) -> Self {
        let mut overridden = |condition| {
            let overrides = overrides(state, &condition);
            (condition, overrides)
        };
        let exact = Filter::all(filter.clone().into_conjuncts().into_iter().filter(Filter::is_exact));
        let tried = if filter.is_exact() { 0 } else { state.settings.search_tried_files };
        // Without a range, nothing is ever tried, and the overrides needn't be worked out twice.
        let exact = if tried > 0 { exact } else { Filter::all([]) };
        Self {
            to_try: if exact.is_anchored() { tried } else { 0 },
            next_time: tried,
            exact: exact.map(&mut overridden),
            whole: filter.clone().map(&mut overridden),
        }
    }

    pub fn for_the_index(&self) -> &Filter<Overridden> {
        if self.to_try > 0 { &self.exact } else { &self.whole }
    }

    /// Whether the index gives only candidates. With no anchor, that is any number that it doesn't rule out.
    pub fn needs_trial(&self) -> bool {
        self.to_try > 0 || !self.whole.is_anchored()
    }

    /// Counts candidates that have been dealt with, and says whether the index is to be asked anew.
    pub fn moves_on(&mut self, candidates: usize) -> bool {
        let left = self.to_try.saturating_sub(candidates as u64);
        std::mem::replace(&mut self.to_try, left) > 0 && left == 0
    }

    /// Gives up on the ranges for a while, if the index was being asked for any. Says whether it was.
    pub fn falls_back(&mut self) -> bool {
        if self.to_try > 0 {
            return false;
        }
        (self.to_try, self.next_time) = (self.next_time, self.next_time.saturating_mul(2));
        self.to_try > 0
    }
}

fn overrides(state: &State, condition: &Condition) -> Vec<(Ino, bool)> {
    // The changes to one tag of a file are in order, but those to its different values may not be.
    let changes = state.items.uncommitted().flat_map(|changes| &changes.tags);
    let mut latest = BTreeMap::new();
    for (tag, ino, change) in changes.filter(|(tag, ..)| condition.accepts(tag.as_bytes())) {
        latest.insert((*ino, tag), *change == Change::Added);
    }
    let mut files = BTreeMap::new();
    latest.into_iter().for_each(|((ino, _), has)| *files.entry(ino).or_default() |= has);
    files.into_iter().collect()
}
