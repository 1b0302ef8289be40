//! Tells whether the volume may have lost files since the last run, by no user's wish.
//!
//! A mirror would then remove the very copies that are needed. Nothing says which files those are, so all are kept.

use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use shoal_format::CommitNo;
use shoal_format::status::Status;

use crate::tree::Time;

/// How far the volume had come when a snapshot was made.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct History {
    pub time: Time,
    /// For how long the leader had led.
    #[serde(skip)]
    led_s: f64,
    /// Some file has been made immutable.
    #[serde(skip)]
    pub has_flags: bool,
    last_commit: CommitNo,
    repairs: u64,
    is_damaged: bool,
}

impl History {
    pub fn now(status: &Status) -> Self {
        let time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        Self {
            time: (time.as_secs() as i64, time.subsec_nanos().into()),
            led_s: status.led_s,
            has_flags: status.features.iter().any(|name| name == shoal_format::features::FLAGS),
            last_commit: status.last_commit,
            repairs: status.lineage.0.repairs,
            is_damaged: status.damage.iter().any(|damage| !damage.is_of_data()),
        }
    }

    /// A repair is counted as it begins, and the damage is listed until it ends.
    pub fn is_repaired_since(&self, earlier: Option<&Self>) -> bool {
        self.is_damaged || earlier.map_or(self.repairs > 0, |it| it.is_damaged || it.repairs != self.repairs)
    }

    /// For a volume that no longer has the snapshot of `earlier`. Not every restore takes a claim, but each has a new leader.
    pub fn may_be_restored_since(&self, earlier: Option<&Self>) -> bool {
        let Some(earlier) = earlier else { return true };
        let seconds = (self.time.0 - earlier.time.0) as f64 + (self.time.1 - earlier.time.1) as f64 / 1e9;
        self.last_commit < earlier.last_commit || self.led_s < seconds
    }
}
