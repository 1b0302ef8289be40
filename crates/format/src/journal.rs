//! The journal: a ring of batches of records, kept twice.
//!
//! A batch is padded to whole sectors, so that a sector once acknowledged is not written again until
//! a checkpoint has passed it. It may run over the ring's end and on at its start. It is cut into frames
//! (`frame.rs`), so that two damaged copies can make a whole one, and rot can be told from a loss of power.
//! Their payloads, laid end to end and with numbers little-endian, are:
//!
//! ```text
//! 0  term (u64)    8  length of the contents (u32)    12  the contents, and zeros
//! ```
//!
//! The batch's id is the checksum of all that.
//!
//! The contents are the [`Progress`] of each disk, as far as any record up to here depends on it, and then the
//! records. A volume with one disk lists no progress.
//!
//! A position counts bytes since `mkfs`, so a batch from an earlier lap is never taken for a new one.
//!
//! The [`Horizon`] says how much of the ring is worth reading.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::codec::{self, Malformed};
use crate::frame::{self, FRAME, Frame, PAYLOAD};
use crate::limits::SECTOR;
use crate::record::Record;
use crate::reservation::Progress;
use crate::{Term, VolumeId};

const HEADER: usize = 12;
const FRAMES_IN_SECTOR: usize = SECTOR as usize / FRAME;
const PAYLOAD_IN_SECTOR: u64 = (FRAMES_IN_SECTOR * PAYLOAD) as u64;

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

/// The most bytes of records in one batch.
pub fn max_records(journal_bytes: u64) -> u64 {
    max_batch(journal_bytes) / SECTOR * PAYLOAD_IN_SECTOR - HEADER as u64
}

/// What a batch with so many bytes of contents takes in the ring.
pub const fn batch_len(contents: u64) -> u64 {
    (HEADER as u64 + contents).div_ceil(PAYLOAD_IN_SECTOR) * SECTOR
}

/// A batch of `records`, which are encoded one after another.
pub fn seal(volume: VolumeId, pos: JournalPos, term: Term, progress: &[Progress], records: &[u8]) -> Vec<u8> {
    let progress = codec::encode(&progress);
    let len = u32::try_from(progress.len() + records.len()).expect("a batch is about `max_batch` at most");
    let mut payload = [&term.0.to_le_bytes()[..], &len.to_le_bytes(), &progress, records].concat();
    payload.resize(payload.len().next_multiple_of(PAYLOAD_IN_SECTOR as usize), 0);
    in_frames(volume, pos, &payload)
}

fn in_frames(volume: VolumeId, pos: JournalPos, payload: &[u8]) -> Vec<u8> {
    let count = u16::try_from(payload.len() / PAYLOAD).expect("a batch is about `max_batch` at most");
    let (batch, mut bytes) = (volume.checksum(payload), Vec::with_capacity(usize::from(count) * FRAME));
    for (index, payload) in (0..count).zip(payload.chunks(PAYLOAD)) {
        Frame { batch, index, count, payload }.seal(volume, pos.0 + bytes.len() as u64, &mut bytes);
    }
    bytes
}

/// What one copy of the journal holds from some position on.
#[derive(Clone, Copy)]
pub struct Tail<'a> {
    pub volume: VolumeId,
    pub pos: JournalPos,
    pub bytes: &'a [u8],
}

impl<'a> Tail<'a> {
    fn raw(self, index: usize) -> Option<(u64, &'a [u8; FRAME])> {
        Some((self.pos.0 + (index * FRAME) as u64, self.bytes.as_chunks().0.get(index)?))
    }

    /// The frame with this index of a batch that starts here, if it is whole.
    fn frame(self, index: usize) -> Option<Frame<'a>> {
        let (pos, bytes) = self.raw(index)?;
        Frame::open(self.volume, pos, bytes).filter(|frame| usize::from(frame.index) == index)
    }

    /// The batch that was written over all of the frame with this index, if one was, though it may have rotted since.
    fn written_by(self, index: usize) -> Option<u64> {
        let (pos, bytes) = self.raw(index)?;
        match Frame::open(self.volume, pos, bytes) {
            Some(frame) => (usize::from(frame.index) == index).then_some(frame.batch),
            None => frame::marked_by(self.volume, pos, bytes),
        }
    }

    /// The length of the batch that was begun here, as far as its first sector tells.
    pub fn claimed_len(self) -> u64 {
        let frame = (0..FRAMES_IN_SECTOR).find_map(|index| self.frame(index));
        frame.map_or(SECTOR, |frame| u64::from(frame.count) * FRAME as u64)
    }

    /// Whether the first sector has a whole frame of a batch that starts here.
    pub fn starts_batch(self) -> bool {
        (0..FRAMES_IN_SECTOR).any(|index| self.frame(index).is_some())
    }
}

/// Whether the write of a batch may have been completed in all these copies, though it can't be opened.
/// It wasn't if one shows a frame that it didn't cover. `is_unreadable` is given a copy and an offset in it.
pub fn may_be_complete(copies: &[Tail], is_unreadable: impl Fn(usize, u64) -> bool) -> bool {
    let len = copies.iter().map(|copy| copy.claimed_len()).max().unwrap_or(0);
    let places = (0..len as usize / FRAME).flat_map(|index| (0..copies.len()).map(move |copy| (copy, index)));
    let mut first = None;
    places.filter(|(copy, index)| !is_unreadable(*copy, (index * FRAME) as u64)).all(|(copy, index)| {
        copies[copy]
            .written_by(index)
            .is_some_and(|batch| frame::is_close(batch, *first.get_or_insert(batch)))
    })
}

/// A batch whose checksums hold.
pub struct Batch {
    pub term: Term,
    /// In the ring.
    pub len: u64,
    payload: Vec<u8>,
    contents: Range<usize>,
}

impl Batch {
    /// The batch at the front of `bytes`, if it is whole and was written at `pos`.
    pub fn open(volume: VolumeId, pos: JournalPos, bytes: &[u8]) -> Option<Self> {
        Self::combine(&[Tail { volume, pos, bytes }])
    }

    /// The batch at the front of these copies, if each of its frames is whole in one of them.
    pub fn combine(copies: &[Tail]) -> Option<Self> {
        // They may hold what different leaders began to write here.
        copies.iter().filter_map(|copy| copy.frame(0)).find_map(|first| {
            let mut payload = Vec::new();
            for index in 0..first.count.into() {
                let mut frames = copies.iter().filter_map(|copy| copy.frame(index));
                payload.extend_from_slice(frames.find(|frame| frame.batch == first.batch)?.payload);
            }
            let term = Term(u64::from_le_bytes(*payload.first_chunk()?));
            let contents_len = u32::from_le_bytes(*payload[8..].first_chunk()?);
            let (len, contents) = (batch_len(contents_len.into()), HEADER..HEADER + contents_len as usize);
            (len == u64::from(first.count) * FRAME as u64).then_some(Self { term, len, payload, contents })
        })
    }

    /// Its bytes, just as they were written.
    pub fn sealed(&self, volume: VolumeId, pos: JournalPos) -> Vec<u8> {
        in_frames(volume, pos, &self.payload)
    }

    /// The progress of the disks, and the bytes of the records.
    fn split(&self) -> Result<(Vec<Progress>, &[u8]), Malformed> {
        codec::decode_front(&self.payload[self.contents.clone()], "progress in a journal batch")
    }

    pub fn progress(&self) -> Result<Vec<Progress>, Malformed> {
        Ok(self.split()?.0)
    }

    /// One after another.
    pub fn encoded_records(&self) -> Result<&[u8], Malformed> {
        Ok(self.split()?.1)
    }

    pub fn records(&self) -> Result<Vec<Record>, Malformed> {
        let (mut records, mut rest) = (Vec::new(), self.encoded_records()?);
        while !rest.is_empty() {
            let (record, after) = codec::decode_front(rest, "journal record")?;
            records.push(record);
            rest = after;
        }
        Ok(records)
    }
}
