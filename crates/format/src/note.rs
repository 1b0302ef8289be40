//! Notes: what a disk says of how far the journal, and every disk of its volume, had come.
//!
//! Every disk has two places for a note, which are written in turn, so that a crash leaves one whole. The second
//! disk has two more, for the *spares*: notes that also hold one of the journal's last two batches. A volume with one
//! disk has *receipts* instead: two copies of a note that is written after each batch. With numbers
//! little-endian, and padded to whole sectors:
//!
//! ```text
//! 0  checksum (u64, keyed by the volume, of the rest with its padding)    8  length (u32)    12  the note
//! ```

use serde::{Deserialize, Serialize};

use crate::journal::{self, JournalPos};
use crate::limits::SECTOR;
use crate::reservation::Progress;
use crate::{DiskAddr, VolumeId, codec};

const HEADER: usize = 12;

/// Room for a note on the largest number of disks.
pub const NOTE_BYTES: u64 = 128 << 10;
pub const NOTE_OFFSETS: [u64; 2] = [512 << 10, 768 << 10];
const _: () =
    assert!(journal::batch_len(journal::progress_bytes(DiskAddr::MAX_DISKS)) + SECTOR <= NOTE_BYTES);

/// A sector each, on the first disk, and on the next once that for spares is removed. Damage that reaches from the journal to both has taken the superblocks too.
pub const RECEIPT_OFFSETS: [u64; 2] = [96 << 10, 160 << 10];

/// The disk that has the spares. The journal itself is on disk 0.
pub const SPARE_DISK: usize = 1;

/// All that a note says was durable before it was written. So it is true even if its writer crashed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    /// Of a disk's two notes, the one with the lower serial is overwritten next. Zero in a spare or a receipt.
    pub serial: u64,
    /// Every batch before this place was flushed.
    pub journal: JournalPos,
    /// By disk. Empty on a volume with one disk, and in a spare, whose batch has it.
    pub progress: Vec<Progress>,
    /// In a spare, the batch at `journal`, which was being written at the same time.
    pub batch: Vec<u8>,
}

impl Note {
    pub fn seal(&self, volume: VolumeId) -> Vec<u8> {
        let mut bytes = codec::encode_onto(self, vec![0; HEADER]);
        let len = (bytes.len() - HEADER) as u32;
        bytes[8..HEADER].copy_from_slice(&len.to_le_bytes());
        bytes.resize(bytes.len().next_multiple_of(SECTOR as usize), 0);
        let sum = volume.checksum(&bytes[8..]);
        bytes[..8].copy_from_slice(&sum.to_le_bytes());
        bytes
    }

    /// The length that a note has if `sector` is really its first. Not yet verified.
    pub fn claimed_len(sector: &[u8]) -> Option<u64> {
        let len = u32::from_le_bytes(*sector.get(8..)?.first_chunk()?);
        Some((HEADER as u64 + u64::from(len)).next_multiple_of(SECTOR))
    }

    /// The note at the front of `bytes`, if it is whole.
    pub fn open(volume: VolumeId, bytes: &[u8]) -> Option<Self> {
        let bytes = bytes.get(..Self::claimed_len(bytes)? as usize)?;
        (bytes[..8] == volume.checksum(&bytes[8..]).to_le_bytes()).then_some(())?;
        Some(codec::decode_front(&bytes[HEADER..], "note").ok()?.0)
    }
}
