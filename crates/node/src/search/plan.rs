//! What a search asks the index, and what it tries on the candidates' inodes instead.
//!
//! The index is read for a whole range, however few files the rest of the query leaves. So the exact
//! tags *lead*: the first few thousand files that have them are tried one by one. Only if there are
//! more is the index asked for the whole filter, from there on.

use std::collections::BTreeMap;

use shoal_format::filter::Condition;
use shoal_format::tag::Change;
use shoal_format::{Filter, Ino};

use crate::state::State;

/// A condition, and whether the files that this node had changed but not committed met it at the start.
type Overridden = (Condition, Vec<(Ino, bool)>);

pub struct Plan {
    whole: Filter<Overridden>,
    /// With how many more of its files are to be tried.
    lead: Option<(Filter<Overridden>, u64)>,
}

impl Plan {
    pub fn new(state: &State, filter: &Filter) -> Self {
        let mut overridden = |condition| {
            let overrides = overrides(state, &condition);
            (condition, overrides)
        };
        let exact = Filter::all(filter.clone().into_conjuncts().into_iter().filter(Filter::is_exact));
        let tried = state.settings.search_tried_files;
        let leads = !filter.is_exact() && exact.is_anchored() && tried > 0;
        Self {
            lead: leads.then(|| (exact.map(&mut overridden), tried)),
            whole: filter.clone().map(&mut overridden),
        }
    }

    pub fn for_the_index(&self) -> &Filter<Overridden> {
        self.lead.as_ref().map_or(&self.whole, |(lead, _)| lead)
    }

    /// Whether the index gives only candidates. With no anchor, that is any number that it doesn't rule out.
    pub fn needs_trial(&self) -> bool {
        self.lead.is_some() || !self.whole.is_anchored()
    }

    /// Counts candidates that have been dealt with, and says whether the index is to be asked anew.
    pub fn moves_on(&mut self, candidates: usize) -> bool {
        let has_had_enough = |(_, left): &mut (_, u64)| {
            *left = left.saturating_sub(candidates as u64);
            *left == 0
        };
        self.lead.take_if(has_had_enough).is_some()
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
