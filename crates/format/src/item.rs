//! The values of the items other than the inode. [`crate::Kind`] says which key holds which.

use serde::{Deserialize, Serialize};

use crate::codec::{self, Malformed};
use crate::inode::FileType;
use crate::limits::{SECTOR, SPAN_SECTORS};
use crate::{DiskAddr, Ino, Ptr, Timestamp};

/// A name in a directory.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub ino: Ino,
    pub file_type: FileType,
}

impl Entry {
    pub fn encode(&self) -> Vec<u8> {
        codec::encode_onto(self, Vec::with_capacity(8))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        codec::decode(bytes, "directory entry")
    }
}

/// What one node did to a directory's inode while it shared the directory with other writers.
///
/// Whoever next changes the directory alone folds the stamps in and deletes them. So they tell of later changes than
/// its inode does, whatever times that has, and replace those times. They add to its link count.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub changed: Timestamp,
    /// Subdirectories made, less those removed.
    pub subdirs: i32,
    pub changes: u64,
}

/// What a node says of its own stamp, unasked.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct OwnStamp {
    /// `None` if it is as committed.
    pub stamp: Option<Stamp>,
    /// Until the next grant of that lock, no change returns before the server has heard of it.
    pub is_final: bool,
    /// The serial of the last grant that the node had got.
    pub seen: u64,
    /// A change is waiting for the answer, and wants no sum.
    pub is_change: bool,
    pub wants_watch: bool,
    /// This reading is likely to be a kernel's check of permissions, with a change close behind.
    pub wants_brief_watch: bool,
}

/// Leave to give a busy directory's times without asking. No other node's change is seen until it has ended.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Watch {
    pub dir: Ino,
    /// All the stamps as one, and the node's own among them.
    pub sum: Stamp,
    pub own: Stamp,
    /// It is the only watcher, and its own stamp is no longer final.
    pub is_alone: bool,
}

impl Stamp {
    /// This sum of stamps, once `old` among them has become `new`.
    pub fn replace(self, old: Self, new: Self) -> Self {
        if new.changes <= old.changes {
            return self;
        }
        Self {
            changed: if self.changes == 0 { new.changed } else { self.changed.max(new.changed) },
            subdirs: self.subdirs.wrapping_add(new.subdirs.wrapping_sub(old.subdirs)),
            changes: self.changes.saturating_add(new.changes - old.changes),
        }
    }

    /// After one more change.
    pub fn next(self, now: Timestamp, subdirs: i32) -> Self {
        Self {
            changed: if self.changes == 0 { now } else { now.max(self.changed) },
            subdirs: self.subdirs.wrapping_add(subdirs),
            changes: self.changes.saturating_add(1),
        }
    }

    /// The directory's time: the latest of its stamps', and a nanosecond for each change.
    /// So every change makes it later, even if its node's clock is behind.
    pub fn time_of_all(stamps: &[Self]) -> Option<Timestamp> {
        let latest = stamps.iter().map(|stamp| stamp.changed).max()?;
        Some(Timestamp(latest.0.saturating_add(stamps.iter().map(|stamp| i128::from(stamp.changes)).sum())))
    }

    pub fn encode(&self) -> Vec<u8> {
        codec::encode_onto(self, Vec::with_capacity(24))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        codec::decode(bytes, "directory stamp")
    }
}

/// Where [`SPAN_SECTORS`] aligned sectors of a file are, each with its own checksum. `None` is a
/// hole. Bytes of a sector that lie past the end of the file are zeros.
///
/// Stored as a `u64` with a bit for each sector that is there; then for each of those, its distance
/// in sectors from the one before (a signed varint, so one byte when they follow one another) and its
/// checksum (8 bytes, little-endian).
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Span(pub [Option<Ptr>; SPAN_SECTORS as usize]);

#[derive(Serialize, Deserialize)]
struct StoredSector(i64, #[serde(with = "postcard::fixint::le")] u64);

impl Default for Span {
    fn default() -> Self {
        Self([None; SPAN_SECTORS as usize])
    }
}

impl Span {
    pub fn sectors(&self) -> impl Iterator<Item = Ptr> + '_ {
        self.0.iter().flatten().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.sectors().next().is_none()
    }

    pub fn encode(&self) -> Vec<u8> {
        let present = self.0.iter().enumerate().map(|(i, ptr)| u64::from(ptr.is_some()) << i).sum::<u64>();
        let mut out =
            codec::encode_onto(&present, Vec::with_capacity(20 + 9 * present.count_ones() as usize));
        let mut previous = 0;
        for ptr in self.sectors() {
            debug_assert!(ptr.addr.0.is_multiple_of(SECTOR) && u64::from(ptr.len) == SECTOR);
            let sector = (ptr.addr.0 / SECTOR) as i64;
            out = codec::encode_onto(&StoredSector(sector - previous, ptr.sum), out);
            previous = sector;
        }
        out
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let (present, mut rest) = codec::decode_front::<u64>(bytes, "span")?;
        let (mut span, mut sector) = (Self::default(), 0u64);
        for (_, place) in span.0.iter_mut().enumerate().filter(|(i, _)| present >> i & 1 == 1) {
            let (StoredSector(distance, sum), after) = codec::decode_front(rest, "span")?;
            sector = sector
                .checked_add_signed(distance)
                .filter(|s| *s < (1 << 63) / SECTOR)
                .ok_or(Malformed("span"))?;
            *place = Some(Ptr {
                addr: DiskAddr(sector * SECTOR),
                len: SECTOR as u32,
                front: 0,
                has_parity: false,
                sum,
            });
            rest = after;
        }
        if rest.is_empty() { Ok(span) } else { Err(Malformed("span")) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_change_by_a_slow_clock_gives_a_directory_a_time_that_it_never_had() {
        let mut last = Timestamp(1_800_000_000_123_456_789);
        let (behind, mut stamps) = (last.0 - 60_000_000_000, [Stamp::default(); 3]);
        stamps[0] = stamps[0].next(last, 0);
        for change in 0..300_000 {
            // In the end the clock that was ahead is set back too.
            let stamp = &mut stamps[if change < 299_000 { 1 + change as usize % 2 } else { 0 }];
            *stamp = stamp.next(Timestamp(behind + change * 99_991), 0);
            let time = Stamp::time_of_all(&stamps).unwrap();
            assert!(time > last && time.0 - last.0 <= 2, "change {change}");
            last = time;
        }
    }
}
