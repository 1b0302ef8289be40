//! What a volume has that not every reader of its format knows.
//!
//! A release that adds to the format names a feature, and writes nothing of it before a record has turned that on.
//! It may then add kinds of record and of item, fields in an [inode's tail](crate::inode::Tail), and state of its own
//! here. A program that meets a feature which it doesn't know refuses the volume, and names the feature.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::totals::Totals;
use crate::{Malformed, codec};

/// The volume has had the whole reserve that the leader's budget keeps. It is read-only until then.
pub const RESERVE: &str = "reserve";
/// No item needs more than a sector: see [`crate::pieces`] and [`Inode::is_long`](crate::inode::Inode::is_long).
pub const SHORT_ITEMS: &str = "short_items";
/// The volume has had a [snapshot](crate::snapshot).
pub const SNAPSHOTS: &str = "snapshots";
/// Commits carry sums for the [totals](crate::totals), and inodes may have [labels](crate::quota::Label).
pub const TOTALS: &str = "totals";

/// All that this program knows.
const KNOWN: [&str; 4] = [RESERVE, SHORT_ITEMS, SNAPSHOTS, TOTALS];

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

pub fn check_known(name: &str) -> Result<(), UnknownFeature> {
    if KNOWN.contains(&name) { Ok(()) } else { Err(UnknownFeature(name.into())) }
}

impl Features {
    pub fn of_new_volume() -> Self {
        let totals = Totals { are_exact: true, ..Totals::default() };
        Self([RESERVE, SHORT_ITEMS, TOTALS].map(|name| (name.into(), Bytes::new())).into(), totals)
    }

    pub fn totals(&self) -> Option<&Totals> {
        self.has(TOTALS).then_some(&self.1)
    }

    pub fn totals_mut(&mut self) -> Option<&mut Totals> {
        self.has(TOTALS).then_some(&mut self.1)
    }

    pub fn has(&self, name: &str) -> bool {
        self.0.contains_key(name)
    }

    pub fn names(&self) -> Vec<String> {
        self.0.keys().cloned().collect()
    }

    pub fn turn_on(&mut self, name: &str) {
        self.0.entry(name.into()).or_default();
    }

    /// A feature's part of the state. It is the default until it has been set.
    pub fn state<T: DeserializeOwned + Default>(&self, name: &'static str) -> Result<T, Malformed> {
        let bytes = self.0.get(name).filter(|bytes| !bytes.is_empty());
        bytes.map_or_else(|| Ok(T::default()), |bytes| codec::decode(bytes, name))
    }

    pub(crate) fn set_state(&mut self, name: &str, state: &impl Serialize) {
        self.0.insert(name.into(), codec::encode(state).into());
    }

    pub fn check_known(&self) -> Result<(), UnknownFeature> {
        self.0.keys().try_for_each(|name| check_known(name))
    }
}
