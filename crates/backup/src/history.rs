//! Tells whether the volume may have lost files since the last run, by no user's wish.
//!
//! A mirror would then remove the very copies that are needed. Nothing says which files those are, so all are kept.

use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use shoal_format::status::Status;
use shoal_format::{CommitNo, Term};

use crate::tree::Time;

/// How far the volume had come when a snapshot was made.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct History {
    pub time: Time,
    term: Term,
    last_commit: CommitNo,
    claims: Option<u64>,
    repairs: u64,
    is_damaged: bool,
}

impl History {
    pub fn now(status: &Status) -> Self {
        let time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        Self {
            time: (time.as_secs() as i64, time.subsec_nanos().into()),
            term: status.term,
            last_commit: status.last_commit,
            claims: status.lineage.0.claims,
            repairs: status.lineage.0.repairs,
            is_damaged: status.damage.iter().any(|damage| !damage.is_of_data()),
        }
    }

    /// A repair is counted as it begins, and the damage is listed until it ends.
    pub fn is_repaired_since(&self, earlier: Option<&Self>) -> bool {
        self.is_damaged || earlier.map_or(self.repairs > 0, |it| it.is_damaged || it.repairs != self.repairs)
    }

    /// For a volume that no longer has the snapshot of `earlier`. Where claims aren't counted, any new leader may follow one.
    pub fn may_be_restored_since(&self, earlier: &Self) -> bool {
        self.term < earlier.term
            || self.last_commit < earlier.last_commit
            || self.term != earlier.term && (self.claims.is_none() || self.claims != earlier.claims)
    }
}
