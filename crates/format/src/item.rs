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
}

impl Stamp {
    /// A stamp's time is true to this many nanoseconds, and what is left over counts its changes.
    const TICK: i128 = 100_000;

    /// The time for a node's stamp, which had `before`, after one more change.
    pub fn next_time(before: Option<Timestamp>, now: Timestamp) -> Timestamp {
        let count = |before: Timestamp| (before.0.rem_euclid(Self::TICK) + 1) % Self::TICK;
        before.map_or(now, |before| Timestamp(now.0 - now.0.rem_euclid(Self::TICK) + count(before)))
    }

    /// The directory's time, from those of its stamps: the end of the latest tick, and the sum of the counts.
    /// So a change moves it even if its node's clock is behind.
    pub fn time_of_all(times: &[Timestamp]) -> Option<Timestamp> {
        let tick = times.iter().max()?.0.div_euclid(Self::TICK) + 1;
        let count = times.iter().map(|time| time.0.rem_euclid(Self::TICK)).sum::<i128>() % Self::TICK;
        Some(Timestamp(tick.saturating_mul(Self::TICK).saturating_add(count)))
    }

    pub fn encode(&self) -> Vec<u8> {
        codec::encode_onto(self, Vec::with_capacity(16))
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
            *place = Some(Ptr { addr: DiskAddr(sector * SECTOR), len: SECTOR as u32, front: 0, sum });
            rest = after;
        }
        if rest.is_empty() { Ok(span) } else { Err(Malformed("span")) }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_change_by_a_slow_clock_gives_a_directory_a_time_that_it_never_had() {
        let (ahead, mut seen) = (Timestamp(1_800_000_000_123_456_789), BTreeSet::new());
        let mut stamps = [Some(ahead), None, None];
        for change in 0..99_000 {
            let now = Timestamp(ahead.0 - 60_000_000_000 + change * 99_991);
            let stamp = &mut stamps[1 + change as usize % 2];
            *stamp = Some(Stamp::next_time(*stamp, now));
            let time = Stamp::time_of_all(&Vec::from_iter(stamps.into_iter().flatten())).unwrap();
            assert!(time >= ahead && (change == 0 || seen.insert(time)), "change {change}");
        }
    }
}
