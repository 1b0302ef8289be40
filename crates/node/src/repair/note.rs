//! What a repair leaves for programs, as an attribute of its report: the inodes that it may have taken or set back.
//!
//! A backup can then tell a file that a user has deleted from one that is lost, even if that left no trace.

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use shoal_format::{Ino, Key, codec};

/// The report is backed up too, onto file systems with little room for attributes.
const MOST_RANGES: usize = 16;

#[derive(Serialize, Deserialize)]
pub struct RepairNote {
    /// How many repairs of the volume had begun, with this one.
    pub number: u64,
    /// Each pair is a first and a last inode.
    inodes: Vec<(Ino, Ino)>,
}

impl RepairNote {
    /// Only root can see or set it. A change to the fields takes another name.
    pub const XATTR: &[u8] = b"trusted.shoal.repair";

    pub(super) fn encode(number: u64, in_doubt: &RangeSet<Key>) -> Vec<u8> {
        let ranges = Vec::from_iter(in_doubt.iter());
        let groups = ranges.chunks(ranges.len().div_ceil(MOST_RANGES).max(1));
        let inodes = groups.map(|group| (group[0].start.ino, group[group.len() - 1].end.ino)).collect();
        codec::encode(&Self { number, inodes })
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        codec::decode(bytes, "repair's note").ok()
    }

    pub fn may_have_taken(&self, ino: Ino) -> bool {
        self.inodes.iter().any(|(first, last)| (first..=last).contains(&&ino))
    }
}
