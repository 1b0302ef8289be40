//! The journal: a ring of batches of records, kept twice.
//!
//! A batch is padded to whole sectors, so that a sector once acknowledged is not written again until
//! a checkpoint has passed it. It may run over the ring's end and on at its start. With numbers
//! little-endian:
//!
//! ```text
//! 0  checksum (u64, keyed by the volume, of the rest with its padding)
//! 8  position (u64)    16  term (u64)    24  length of the contents (u32)    28  the contents
//! ```
//!
//! The contents are the [`Progress`] of each disk, as far as any record up to here depends on it, and then the
//! records. A volume with one disk lists no progress.
//!
//! A position counts bytes since `mkfs`, so a batch from an earlier lap is never taken for a new one.
//!
//! The [`Horizon`] says how much of the ring is worth reading.

use serde::{Deserialize, Serialize};

use crate::codec::{self, Malformed};
use crate::limits::SECTOR;
use crate::record::Record;
use crate::reservation::Progress;
use crate::{Term, VolumeId};

pub const BATCH_HEADER: usize = 28;

/// Bytes of journal written since `mkfs`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct JournalPos(pub u64);

/// On the first disk, each in a sector that is sealed like the superblock's.
pub const HORIZON_OFFSETS: [u64; 2] = [384 << 10, 448 << 10];

/// No batch has been written that reaches `pos`. Both copies are flushed before one is, so either will do.
/// They are overwritten together, and if a crash tears both, the whole ring is read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Horizon {
    pub volume: VolumeId,
    pub pos: JournalPos,
}

/// The most that the progress of so many disks takes: a count, and five varints for each.
pub const fn progress_bytes(disks: usize) -> u64 {
    2 + 50 * disks as u64
}

/// The longest batch in a ring of this size, not counting its progress.
pub fn max_batch(journal_bytes: u64) -> u64 {
    (journal_bytes / 4).min(8 << 20) / SECTOR * SECTOR
}

/// A batch of `records`, which are encoded one after another.
pub fn seal(volume: VolumeId, pos: JournalPos, term: Term, progress: &[Progress], records: &[u8]) -> Vec<u8> {
    let progress = codec::encode(&progress);
    let len = u32::try_from(progress.len() + records.len()).expect("a batch is about `max_batch` at most");
    let mut batch =
        [&[0; 8][..], &pos.0.to_le_bytes(), &term.0.to_le_bytes(), &len.to_le_bytes(), &progress, records]
            .concat();
    batch.resize(batch.len().next_multiple_of(SECTOR as usize), 0);
    let sum = volume.checksum(&batch[8..]);
    batch[..8].copy_from_slice(&sum.to_le_bytes());
    batch
}

/// A batch whose checksum holds.
pub struct Batch<'a> {
    pub term: Term,
    /// With the header and the padding.
    pub len: u64,
    contents: &'a [u8],
}

impl<'a> Batch<'a> {
    /// The length that the batch at `pos` has if `sector` is really its first. Not yet verified.
    pub fn claimed_len(pos: JournalPos, sector: &[u8]) -> Option<u64> {
        let header = sector.first_chunk::<BATCH_HEADER>()?;
        (header[8..16] == pos.0.to_le_bytes())
            .then(|| (BATCH_HEADER as u64 + contents_len(header)).next_multiple_of(SECTOR))
    }

    /// The batch at the front of `bytes`, if it is whole and was written at `pos`.
    pub fn open(volume: VolumeId, pos: JournalPos, bytes: &'a [u8]) -> Option<Self> {
        let len = Self::claimed_len(pos, bytes)?;
        let batch = bytes.get(..len as usize)?;
        let (header, rest) = batch.split_first_chunk::<BATCH_HEADER>()?;
        let term = Term(u64::from_le_bytes(*header[16..].first_chunk()?));
        let whole = header[..8] == volume.checksum(&batch[8..]).to_le_bytes();
        whole.then(|| Self { term, len, contents: &rest[..contents_len(header) as usize] })
    }

    /// The progress of the disks, and the bytes of the records.
    fn split(&self) -> Result<(Vec<Progress>, &[u8]), Malformed> {
        codec::decode_front(self.contents, "progress in a journal batch")
    }

    pub fn progress(&self) -> Result<Vec<Progress>, Malformed> {
        Ok(self.split()?.0)
    }

    pub fn records(&self) -> Result<Vec<Record>, Malformed> {
        let (mut records, mut rest) = (Vec::new(), self.split()?.1);
        while !rest.is_empty() {
            let (record, after) = codec::decode_front(rest, "journal record")?;
            records.push(record);
            rest = after;
        }
        Ok(records)
    }
}

fn contents_len(header: &[u8; BATCH_HEADER]) -> u64 {
    u32::from_le_bytes([header[24], header[25], header[26], header[27]]).into()
}
