//! Tells whether the volume may have lost files since the last run, by no user's wish.
//!
//! A mirror would then remove the very copies that are needed. So every path is in doubt, and `disposal` judges each.

use std::ops::Range;
use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use shoal_format::CommitNo;
use shoal_format::features::{FLAGS, KERNEL_FILES, REPAIR};
use shoal_format::status::Status;

use crate::tree::Time;

/// How far the volume had come when a snapshot was made.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct History {
    pub time: Time,
    /// Which leader led, or 0 if it or the mount didn't say. Then repairs weren't counted either.
    #[serde(default)]
    lead: u64,
    /// Some file has been made immutable.
    #[serde(skip)]
    pub has_flags: bool,
    last_commit: CommitNo,
    /// 0, or one more than have begun.
    repairs: u64,
    /// Until then release 0.2.0 may lead between any two leaders, and it counts no repair after the first.
    #[serde(default)]
    is_upgraded: bool,
    is_damaged: bool,
}

impl History {
    pub fn now(status: &Status) -> Self {
        let time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let has = |feature: &str| status.features.iter().any(|name| name == feature);
        Self {
            time: (time.as_secs() as i64, time.subsec_nanos().into()),
            lead: status.lineage.0.lead,
            has_flags: has(FLAGS),
            last_commit: status.last_commit,
            repairs: status.lineage.0.repairs + u64::from(has(REPAIR)),
            is_upgraded: has(KERNEL_FILES),
            is_damaged: status.damage.iter().any(|damage| !damage.is_of_data()),
        }
    }

    /// A repair is counted as it begins, and the damage is listed until it ends.
    pub fn is_harmed_since(&self, earlier: Option<&Self>) -> bool {
        self.is_damaged
            || earlier.is_some_and(|it| it.is_damaged)
            || self.repairs != self.counted(earlier).unwrap_or(0)
    }

    /// The numbers of those that have begun. `None` if nobody has counted them.
    pub fn repairs_since(&self, earlier: Option<&Self>) -> Option<Range<u64>> {
        let before = if self.lead != 0 && self.repairs == 0 { 0 } else { self.counted(earlier)? };
        (before <= self.repairs).then_some(before.max(1)..self.repairs)
    }

    fn counted(&self, earlier: Option<&Self>) -> Option<u64> {
        let counts = |it: &&Self| it.lead != 0 && self.lead != 0 && (it.is_upgraded || it.lead == self.lead);
        earlier.filter(counts).map(|it| it.repairs)
    }

    /// For a volume that no longer has the snapshot of `earlier`. Not every restore takes a claim, but each has a new leader.
    pub fn may_be_restored_since(&self, earlier: Option<&Self>) -> bool {
        earlier.is_none_or(|it| self.lead == 0 || self.lead != it.lead || self.last_commit < it.last_commit)
    }
}
