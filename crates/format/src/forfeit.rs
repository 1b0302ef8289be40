//! A silent node *forfeits* those of its locks that other nodes need, and stays a member.
//!
//! None of its commits is taken meanwhile. When it is back it gives those locks up, and carries on unless it had changed
//! something under them. Only the server that took them knows which they are, so the node is closed if another takes its place.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::lock::Mode;
use crate::release::Since;
use crate::wire::News;
use crate::{CommitNo, Incarnation, KeyRange};

/// The members that are forfeiting locks, each with the token of the record that began it.
pub type Forfeiting = BTreeMap<Incarnation, u64>;

/// A token has this bit if the member's kernel may still have been answering from its cache. A later leader must ask its warden.
pub const WHILE_LINGERING: u64 = 1;

/// What such a member's hello says that it holds.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Declaration {
    pub who: Incarnation,
    pub attempt: u64,
    pub locks: Arc<[(KeyRange, Mode)]>,
}

/// The answer to a hello that declares locks which were taken.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Forfeited {
    /// Some of those, each with whether it may still be held shared.
    pub locks: Vec<(KeyRange, bool)>,
    /// The counter of the node's last commit, and the number which that was given.
    pub counter: u64,
    pub number: CommitNo,
    pub news: News,
    /// Its warden has yet to answer, so it can't be closed.
    pub must_stay: Since<17, bool>,
}

impl Forfeited {
    pub const MAX_LOCKS: usize = 4096;

    pub fn is_sound(&self) -> bool {
        self.news.main.0.is_sound() && self.locks.iter().all(|(keys, _)| !keys.is_empty())
    }
}
