//! The files that each node has open, as far as it has said.
//!
//! A node that is fenced while silent may come back at any time, and must find its files that have no name. So what its
//! list names isn't freed until it is back, has been mounted again or is evicted. Such a node is *absent*.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::features::OPEN_FILES;
use crate::record::{Refusal, require};
use crate::state::State;
use crate::{Incarnation, Ino, codec};

/// One node's list. It may name more than is open.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenFiles {
    /// A list replaces only one with a lower number.
    pub serial: u64,
    pub files: Vec<Range<Ino>>,
}

impl OpenFiles {
    pub const MAX_RANGES: usize = 512;

    pub fn has(&self, ino: Ino) -> bool {
        self.files.get(self.files.partition_point(|it| it.end <= ino)).is_some_and(|it| it.start <= ino)
    }

    fn is_sound(&self) -> bool {
        self.files.len() <= Self::MAX_RANGES
            && self.files.iter().all(|it| !it.is_empty())
            && self.files.is_sorted_by(|a, b| a.end <= b.start)
    }
}

/// Joins the nearest ranges until no more than `most` are left.
pub fn bounded(all: &RangeSet<Ino>, most: usize) -> Vec<Range<Ino>> {
    let mut gaps = Vec::from_iter(all.iter().zip(all.iter().skip(1)).map(|(a, b)| a.end..b.start));
    gaps.sort_by_key(|gap| gap.end.0 - gap.start.0);
    gaps.truncate(all.len().saturating_sub(most));
    RangeSet::from_iter(all.iter().cloned().chain(gaps)).into_iter().collect()
}

/// What the state has of one node.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Opener {
    pub name: String,
    pub list: OpenFiles,
    /// This incarnation seems to have no further use for its files, so they are kept only for `absence_timeout`.
    pub has_ended: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Step {
    /// For an open member.
    Listed(OpenFiles),
    /// See [`Opener::has_ended`].
    Ended,
    Released,
}

/// Each stays encoded, since a record changes only one.
type Openers = BTreeMap<Incarnation, Bytes>;

fn decode(bytes: &Bytes) -> Option<Opener> {
    codec::decode(bytes, OPEN_FILES).ok()
}

impl State {
    fn openers(&self) -> Openers {
        self.features.state(OPEN_FILES).unwrap_or_default()
    }

    pub fn opener(&self, who: Incarnation) -> Option<Opener> {
        self.openers().get(&who).and_then(decode)
    }

    pub fn openers_where(&self, is_wanted: impl Fn(Incarnation) -> bool) -> BTreeMap<Incarnation, Opener> {
        let wanted = self.openers().into_iter().filter(|(who, _)| is_wanted(*who));
        wanted.filter_map(|(who, bytes)| Some((who, decode(&bytes)?))).collect()
    }

    /// The nodes that have been closed, and whose files are kept.
    pub fn absent(&self) -> BTreeMap<Incarnation, Opener> {
        self.openers_where(|who| self.accounts.open(who).is_err())
    }

    pub(crate) fn set_opener(&mut self, who: Incarnation, opener: Option<Opener>) {
        let mut all = self.openers();
        match opener {
            Some(opener) => _ = all.insert(who, codec::encode(&opener).into()),
            None if all.remove(&who).is_some() => {}
            None => return,
        }
        self.features.set_state(OPEN_FILES, &all);
    }

    pub(crate) fn take_open_files_step(&mut self, who: Incarnation, step: &Step) -> Result<(), Refusal> {
        require!(self.features.has(OPEN_FILES), "the volume lacks the feature for open files");
        let known = self.opener(who);
        let opener = match step {
            Step::Listed(list) => {
                require!(list.is_sound(), "a node's open files are too many, or out of order");
                let name = self.accounts.open(who)?.name.clone();
                let later = known.filter(|it| it.list.serial >= list.serial);
                later.or_else(|| Some(Opener { name, list: list.clone(), has_ended: false }))
            }
            Step::Ended => known.map(|known| Opener { has_ended: true, ..known }),
            Step::Released => None,
        };
        self.set_opener(who, opener);
        Ok(())
    }
}
