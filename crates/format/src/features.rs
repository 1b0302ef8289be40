//! What a volume has that not every reader of its format knows.
//!
//! A release that adds to the format names a feature, and writes nothing of it before a record has turned that on.
//! It may then add kinds of record and of item, fields in an [inode's tail](crate::inode::Tail), and state of its own
//! here. A program that meets a feature which it doesn't know refuses the volume, and names the feature.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Malformed, codec};

/// The volume has had the whole reserve that the leader's budget keeps. It is read-only until then.
pub const RESERVE: &str = "reserve";
/// No item needs more than a sector: see [`crate::pieces`] and [`Inode::is_long`](crate::inode::Inode::is_long).
pub const SHORT_ITEMS: &str = "short_items";
/// The volume has had a [snapshot](crate::snapshot).
pub const SNAPSHOTS: &str = "snapshots";
/// A node has [forfeited](crate::forfeit) locks.
pub const FORFEITS: &str = "forfeits";

/// All that this program knows.
const KNOWN: [&str; 4] = [RESERVE, SHORT_ITEMS, SNAPSHOTS, FORFEITS];

/// Those that are on, by name, each with its own part of the volume's state.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Features(BTreeMap<String, Bytes>);

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("the volume has the feature `{0}`, which this program doesn't know; use a newer `shoal`")]
pub struct UnknownFeature(pub String);

pub fn check_known(name: &str) -> Result<(), UnknownFeature> {
    if KNOWN.contains(&name) { Ok(()) } else { Err(UnknownFeature(name.into())) }
}

impl Features {
    pub fn of_new_volume() -> Self {
        Self([RESERVE, SHORT_ITEMS].map(|name| (name.into(), Bytes::new())).into())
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
