//! What a volume has that not every reader of its format knows.
//!
//! A release that adds to the format names a feature, and writes nothing of it before a record has turned that on.
//! It may then add kinds of record and of item, fields in an [inode's tail](crate::inode::Tail), and state of its own
//! here. A program that meets a feature which it doesn't know refuses the volume, and names the feature.
//! `shoal upgrade` gives an existing volume those that a new one has.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::limits::PROTOCOL_VERSION;
use crate::record::Record;
use crate::release::Release;
use crate::scrub::Scrub;
use crate::totals::Totals;
use crate::{Malformed, codec};

/// Files may be [released](crate::cold) to a bucket.
pub const COLD: &str = "cold";
/// Its state is the [`Release`] that made the volume, or to which it was last upgraded. Older ones are refused.
pub const RELEASE: &str = "release";
/// The volume has had the whole reserve that the leader's budget keeps. It is read-only until then.
pub const RESERVE: &str = "reserve";
/// The leader records how far it has [scrubbed](crate::scrub).
pub const SCRUB: &str = "scrub";
/// No item needs more than a sector: see [`crate::pieces`] and [`Inode::is_long`](crate::inode::Inode::is_long).
pub const SHORT_ITEMS: &str = "short_items";
/// The volume has had a [snapshot](crate::snapshot).
pub const SNAPSHOTS: &str = "snapshots";
/// Inodes may have [flags](crate::flags).
pub const FLAGS: &str = "flags";
/// Each leader journals a [generation](crate::generation) for the inodes that it gives out.
pub const GENERATIONS: &str = "generations";
/// Some machine has been issued [its own key](crate::machine_keys).
pub const KEYS: &str = "keys";
/// A silent node may [forfeit](crate::forfeit) locks.
pub const FORFEITS: &str = "forfeits";
/// Mounts list [what their kernels keep](crate::kernel_files).
pub const KERNEL_FILES: &str = "kernel_files";
/// The leader lists the nodes whose links lose packets.
pub const LOSSY_LINKS: &str = "lossy_links";
/// Nodes list [the files that they have open](crate::open_files).
pub const OPEN_FILES: &str = "open_files";
/// Merges may give pages [parity](crate::parity).
pub const PARITY: &str = "parity";
/// The volume has had a [repair](crate::repair). Each turns it on again, and its state counts those.
pub const REPAIR: &str = "repair";
/// Commits carry sums for the [totals](crate::totals), and inodes may have [labels](crate::quota::Label).
pub const TOTALS: &str = "totals";
/// A disk has been told to [leave](crate::removal).
pub const REMOVALS: &str = "removals";

/// All that this program knows.
const KNOWN: &[&str] = &[
    COLD,
    FLAGS,
    FORFEITS,
    GENERATIONS,
    KERNEL_FILES,
    KEYS,
    LOSSY_LINKS,
    OPEN_FILES,
    PARITY,
    RELEASE,
    REMOVALS,
    REPAIR,
    RESERVE,
    SCRUB,
    SHORT_ITEMS,
    SNAPSHOTS,
    TOTALS,
];

/// Those that are on, by name, each with its own part of the volume's state. The totals change with every commit, so they are kept decoded.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Stored", into = "Stored")]
pub struct Features(Stored, Totals);

type Stored = BTreeMap<String, Bytes>;

impl TryFrom<Stored> for Features {
    type Error = Malformed;

    fn try_from(mut stored: Stored) -> Result<Self, Malformed> {
        let totals = stored.get_mut(TOTALS).map(|bytes| codec::decode(&std::mem::take(bytes), TOTALS));
        Ok(Self(stored, totals.transpose()?.unwrap_or_default()))
    }
}

impl From<Features> for Stored {
    fn from(Features(mut stored, totals): Features) -> Self {
        stored.entry(TOTALS.into()).and_modify(|bytes| *bytes = codec::encode(&totals).into());
        stored
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("the volume has the feature `{0}`, which this program doesn't know; use a newer `shoal`")]
pub struct UnknownFeature(pub String);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("the volume needs release {0} or later, and this is {ours}; use a newer `shoal`", ours = Release::ours())]
pub struct Outdated(pub Release);

pub fn check_release(release: &Release) -> Result<(), Outdated> {
    if release.protocol <= PROTOCOL_VERSION { Ok(()) } else { Err(Outdated(release.clone())) }
}

pub fn check_known(name: &str) -> Result<(), UnknownFeature> {
    if KNOWN.contains(&name) { Ok(()) } else { Err(UnknownFeature(name.into())) }
}

impl Features {
    pub fn of_new_volume() -> Self {
        let totals = Totals { are_exact: true, ..Totals::default() };
        Self(
            [
                COLD,
                FORFEITS,
                GENERATIONS,
                KERNEL_FILES,
                LOSSY_LINKS,
                OPEN_FILES,
                PARITY,
                RESERVE,
                SCRUB,
                SHORT_ITEMS,
                TOTALS,
            ]
            .map(|name| (name.into(), Bytes::new()))
            .into(),
            totals,
        )
    }

    pub fn totals(&self) -> Option<&Totals> {
        self.has(TOTALS).then_some(&self.1)
    }

    pub fn totals_mut(&mut self) -> Option<&mut Totals> {
        self.has(TOTALS).then_some(&mut self.1)
    }

    /// The records of `shoal upgrade`. The first shuts older releases out, so a crash may come after any.
    pub fn upgrade(&self, to: Release) -> Vec<Record> {
        // These two state facts, and a leader turns each on once it is true.
        let is_due = |name: &String| !self.has(name) && ![RESERVE, SHORT_ITEMS].contains(&&**name);
        let features =
            Self::of_new_volume().0.into_keys().filter(is_due).map(|name| Record::FeatureOn { name });
        let release = (self.release().protocol < to.protocol).then_some(Record::Upgraded(to));
        // A program from before that record would take it for damage, but refuses this one by name.
        let first = (!self.has(RELEASE)).then(|| Record::FeatureOn { name: RELEASE.into() });
        first.into_iter().chain(release).chain(features).collect()
    }

    /// See [`RELEASE`]. Its protocol is 0 if the volume is from before that.
    pub fn release(&self) -> Release {
        self.state(RELEASE).unwrap_or_default()
    }

    pub fn set_release(&mut self, release: &Release) {
        self.set_state(RELEASE, release);
    }

    pub fn scrub(&self) -> Option<Scrub> {
        self.has(SCRUB).then(|| self.state(SCRUB).unwrap_or_default())
    }

    pub fn set_scrub(&mut self, scrub: &Scrub) {
        self.set_state(SCRUB, scrub);
    }

    pub fn has(&self, name: &str) -> bool {
        self.0.contains_key(name)
    }

    pub fn names(&self) -> Vec<String> {
        self.0.keys().cloned().collect()
    }

    pub fn turn_on(&mut self, name: &str) {
        self.0.entry(name.into()).or_default();
        if name == REPAIR {
            self.set_state(REPAIR, &(self.repairs() + 1));
        }
    }

    pub fn repairs(&self) -> u64 {
        self.state(REPAIR).unwrap_or_default()
    }

    /// A feature's part of the state. It is the default until it has been set.
    pub fn state<T: DeserializeOwned + Default>(&self, name: &'static str) -> Result<T, Malformed> {
        let bytes = self.0.get(name).filter(|bytes| !bytes.is_empty());
        bytes.map_or_else(|| Ok(T::default()), |bytes| codec::decode(bytes, name))
    }

    pub fn state_bytes(&self, name: &str) -> u64 {
        self.0.get(name).map_or(0, |bytes| bytes.len() as u64)
    }

    pub(crate) fn set_state(&mut self, name: &str, state: &impl Serialize) {
        self.0.insert(name.into(), codec::encode(state).into());
    }

    pub fn check_known(&self) -> Result<(), UnknownFeature> {
        self.0.keys().try_for_each(|name| check_known(name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_upgrade_begins_with_a_record_that_every_reader_of_the_format_can_decode() {
        let records = Features::default().upgrade(Release::ours());
        assert!(
            matches!(&records[..2], [Record::FeatureOn { name }, Record::Upgraded(_)] if name == RELEASE)
        );
    }
}
