//! What a search asks the index, and what it tries on the candidates' inodes instead.
//!
//! The index is read for the whole of a range or prefix before that gives its first file, however few
//! the rest of the query leaves. So the cheap conditions *lead*: the first few thousand files that meet
//! them are tried one by one. Only if there are more is the index asked for the whole filter, from there on.
//!
//! Exact tags are cheap. Failing those, so is a range with few entries. Failing that, any file is a candidate.
//!
//! Compaction may also free a range, every time, before all of it has been read. The search then *falls
//! back* to trying files, all files if need be, and twice as many as the last time, before it asks again.
//! So it can't be starved, and is soon fast again once it is left in peace.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use shoal_disk::Error::Mismatch;
use shoal_env::Mark;
use shoal_format::filter::Condition;
use shoal_format::tag::Change;
use shoal_format::wire::Sources;
use shoal_format::{Filter, Ino, Settings, Tag};
use shoal_tags::is_wide;

use super::index_view::Snapshots;
use super::metered::Metered;
use crate::Result;

/// After trying a condition on more changes than this, other tasks get a turn.
const TURN: usize = 1024;

/// A condition, and whether the files that this node had changed but not committed met it at the start.
type Overridden = (Condition, Overrides);
type Overrides = Vec<(Ino, bool)>;

pub struct Plan {
    /// All that the index can answer.
    whole: Filter<Overridden>,
    has_attributes: bool,
    has_overrides: bool,
    is_chosen: bool,
    /// Some of the whole's conjuncts, or none.
    lead: Filter<Overridden>,
    /// How many more of the lead's files are to be tried, and how many after the next fall back.
    to_try: u64,
    next_time: u64,
}

impl Plan {
    pub fn new(settings: &Settings, filter: &Filter) -> Self {
        let (has_attributes, filter) = (filter.comparisons().next().is_some(), filter.without_attributes());
        let whole = filter.clone().map(&mut |condition| (condition, Vec::new()));
        let tried = if filter.is_exact() { 0 } else { settings.search_tried_files };
        let lead = Filter::all([]);
        Self {
            whole,
            has_attributes,
            has_overrides: false,
            is_chosen: tried == 0,
            lead,
            to_try: 0,
            next_time: tried,
        }
    }

    /// Takes in this node's uncommitted tags, the first time. That must be before the index is asked for anything.
    pub async fn take_overrides(&mut self, core: &Metered) -> Result<()> {
        if self.has_overrides {
            return Ok(());
        }
        let exact = self
            .whole
            .conditions()
            .into_iter()
            .map(|(it, _)| if let Condition::Exact(tag) = it { Some(tag) } else { None });
        let exact: Option<Vec<_>> = exact.collect();
        let (changes, mut all) = (core.own.tags(core, exact.as_deref()).await?, Vec::new());
        for (condition, _) in self.whole.conditions() {
            all.push(overrides(&changes, condition));
            if changes.len() > TURN {
                shoal_env::yield_now().await;
            }
        }
        let mut all = all.into_iter();
        self.whole = self.whole.clone().map(&mut |(it, _)| (it, all.next().expect("there is one for each")));
        self.has_overrides = true;
        Ok(())
    }

    /// Chooses the lead, the first time. Any choice gives the same answer.
    pub async fn choose(&mut self, core: &Metered) -> Result<()> {
        if self.is_chosen {
            return Ok(());
        }
        let mut costly = ranges(&self.whole);
        if !self.without(&costly).is_anchored() {
            costly = wide_among(core, costly).await?;
        }
        if !costly.is_empty() {
            core.env.mark(Mark::SearchLed);
            (self.lead, self.to_try) = (self.without(&costly), self.next_time);
        }
        self.is_chosen = true;
        Ok(())
    }

    /// A filter that holds for all that the whole does, and has none of these conditions.
    fn without(&self, costly: &[&Condition]) -> Filter<Overridden> {
        let is_cheap =
            |part: &Filter<Overridden>| part.conditions().iter().all(|(it, _)| !costly.contains(&it));
        Filter::all(self.whole.clone().into_conjuncts().into_iter().filter(is_cheap))
    }

    /// The tags and their overrides, if the filter only asks for exact tags that must all be there.
    pub fn plain_tags(&self) -> Option<Vec<(Tag, Overrides)>> {
        let plain = |part| match part {
            Filter::Is((Condition::Exact(tag), overrides)) => Some((tag, overrides)),
            _ => None,
        };
        self.whole.clone().into_conjuncts().into_iter().map(plain).collect()
    }

    pub fn for_the_index(&self) -> &Filter<Overridden> {
        if self.to_try > 0 { &self.lead } else { &self.whole }
    }

    /// Whether the index gives only candidates. With no anchor, that is any number that it doesn't rule out.
    pub fn needs_trial(&self) -> bool {
        self.to_try > 0 || !self.whole.is_anchored() || self.has_attributes
    }

    /// Whether the candidates come from a [scan](super::candidates), and the index isn't asked at all.
    pub fn needs_scan(&self) -> bool {
        self.has_attributes && !self.whole.is_anchored()
    }

    /// Whether the index finds the candidates by exact tags alone.
    pub fn is_exact(&self) -> bool {
        ranges(&self.whole).is_empty()
    }

    /// Counts candidates that have been dealt with, and says whether the index is to be asked anew.
    pub fn moves_on(&mut self, candidates: usize) -> bool {
        let left = self.to_try.saturating_sub(candidates as u64);
        std::mem::replace(&mut self.to_try, left) > 0 && left == 0
    }

    /// Gives up on the ranges for a while, if the index was being asked for any. Says whether it was.
    pub fn falls_back(&mut self) -> bool {
        if self.next_time == 0 || ranges(self.for_the_index()).is_empty() {
            return false;
        }
        self.lead = self.without(&ranges(&self.whole));
        (self.to_try, self.next_time) = (self.next_time, self.next_time.saturating_mul(2));
        true
    }
}

/// Prefixes too.
fn ranges(filter: &Filter<Overridden>) -> Vec<&Condition> {
    let conditions = filter.conditions().into_iter().map(|(condition, _)| condition);
    conditions.filter(|condition| !matches!(condition, Condition::Exact(_))).collect()
}

/// Those that have more entries than we would try files.
async fn wide_among<'a>(core: &Metered, ranges: Vec<&'a Condition>) -> Result<Vec<&'a Condition>> {
    let sought = ranges.iter().map(|range| range.sought()).collect();
    let (sources, _) = Snapshots::default().take(core, sought, None).await?;
    let weigh = |(range, sources): (&'a Condition, Sources)| async move {
        match is_wide(&core.volume, range, &sources.bodies, core.settings.search_tried_files).await {
            // A guess will do, and the search itself knows what to make of a bad block.
            Ok(true) | Err(Mismatch(_)) => Ok(Some(range)),
            narrow => narrow.map(|_| None),
        }
    };
    let weighed: Vec<_> = ranges.into_iter().zip(sources).map(weigh).collect();
    Ok(try_join_all(weighed).await?.into_iter().flatten().collect())
}

fn overrides(changes: &[(Tag, Ino, Change)], condition: &Condition) -> Vec<(Ino, bool)> {
    // The changes to one tag of a file are in order, but those to its different values may not be.
    let mut latest = BTreeMap::new();
    for (tag, ino, change) in changes.iter().filter(|(tag, ..)| condition.accepts(tag.as_bytes())) {
        latest.insert((*ino, tag), *change == Change::Added);
    }
    let mut files = BTreeMap::new();
    latest.into_iter().for_each(|((ino, _), has)| *files.entry(ino).or_default() |= has);
    files.into_iter().collect()
}
