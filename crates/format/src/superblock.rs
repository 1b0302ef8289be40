//! The reserved area at the start of each disk, and the superblock in it.
//!
//! ```text
//! every disk   0       label            first disk   128 KiB  superblock
//!              64 KiB  label, again                  192 KiB  superblock, again
//!              256 KiB signpost, if any              96, 160 KiB  the receipts
//!              320 KiB signpost, again               1 MiB    journal, then its mirror
//!              512 KiB note             second disk  1 MiB    the two spares
//!              768 KiB another note
//! ```
//!
//! A label or a signpost is seldom rewritten. Like the superblock it is then overwritten in
//! place, one copy at a time with a flush between, so one is always whole. Each of these is a sector:
//! magic (8 bytes), format version (`u32`), length (`u32`), checksum (`u64`, of all the rest), and
//! the contents, with numbers little-endian.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::journal::{self, JournalPos};
use crate::limits::{FORMAT_VERSION, OLDEST_FORMAT, SECTOR};
use crate::note::{NOTE_BYTES, SPARE_DISK};
use crate::{DiskAddr, Extent, Malformed, Ptr, VolumeId, codec};

pub const LABEL_OFFSETS: [u64; 2] = [0, 64 << 10];
pub const SUPERBLOCK_OFFSETS: [u64; 2] = [128 << 10, 192 << 10];
pub const SIGNPOST_OFFSETS: [u64; 2] = [256 << 10, 320 << 10];
/// What every disk keeps for itself. On the first, the journal comes after it, and on the second the spares.
const HEAD_BYTES: u64 = 1 << 20;

const MAGIC: &[u8; 8] = b"ShoalFS\n";
const HEADER: usize = 24;

/// Which volume a disk belongs to, and where in it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub volume: VolumeId,
    pub index: usize,
    /// How many the volume was made with. Those are its *founders*.
    pub disks: usize,
    pub size: u64,
    /// The size of each of the journal's two copies.
    pub journal_bytes: u64,
    /// Zero on a founder. It tells an added disk from one that was labelled for that place, but never added.
    pub serial: u64,
}

/// The next disk, which was added after `mkfs`. With this on the disk before it, it is part of the volume.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signpost {
    /// Where its store was then.
    pub address: String,
    pub label: Label,
}

impl Label {
    pub fn is_founder(&self) -> bool {
        self.index < self.disks
    }

    /// Whether this can be a disk that was added next after `last`.
    pub fn follows(&self, last: &Label) -> bool {
        let expected = Label { index: last.index + 1, size: self.size, serial: self.serial, ..*last };
        *self == expected && self.is_sane()
    }

    /// Where a copy (0 or 1) of the journal starts.
    pub fn journal(&self, copy: u64) -> DiskAddr {
        DiskAddr(HEAD_BYTES) + copy * self.journal_bytes
    }

    /// Where the bytes of a batch at `pos` go in one copy: in two pieces if it wraps.
    pub fn place(
        &self,
        copy: u64,
        pos: JournalPos,
        mut batch: Bytes,
    ) -> impl Iterator<Item = (DiskAddr, Bytes)> + use<> {
        let offset = pos.0 % self.journal_bytes;
        let front = batch.split_to(batch.len().min((self.journal_bytes - offset) as usize));
        [(self.journal(copy) + offset, front), (self.journal(copy), batch)]
            .into_iter()
            .filter(|(_, b)| !b.is_empty())
    }

    /// The place of a spare (0 or 1): see [`crate::note`].
    pub fn spare(&self, which: u64) -> Extent {
        let len = journal::max_batch(self.journal_bytes) + NOTE_BYTES;
        Extent { start: DiskAddr::new(SPARE_DISK, HEAD_BYTES + which * len), len }
    }

    fn reserved(&self) -> u64 {
        match self.index {
            0 => self.journal(2).0,
            SPARE_DISK => self.spare(2).start.offset(),
            _ => HEAD_BYTES,
        }
    }

    /// The part of this disk that isn't reserved.
    pub fn usable(&self) -> Extent {
        let reserved = self.reserved();
        Extent { start: DiskAddr::new(self.index, reserved), len: self.size / SECTOR * SECTOR - reserved }
    }

    pub fn is_sane(&self) -> bool {
        self.index < DiskAddr::MAX_DISKS
            && (1..=DiskAddr::MAX_DISKS).contains(&self.disks)
            && (2 * HEAD_BYTES..=DiskAddr::MAX_DISK_SIZE).contains(&self.size)
            && self.journal_bytes.is_multiple_of(SECTOR)
            && (16 * SECTOR..=1 << 30).contains(&self.journal_bytes)
            && self.reserved() + SECTOR <= self.size
    }
}

/// Where the last checkpoint is, and where the journal goes on from it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Superblock {
    pub volume: VolumeId,
    /// Of two valid copies, the one with the higher generation counts.
    pub generation: u64,
    /// Which of the [checkpoint areas](crate::accounts::Accounts::checkpoint_areas) holds the checkpoint.
    pub area: usize,
    /// Two copies of a block that holds a [`CheckpointIndex`].
    pub checkpoint: [Ptr; 2],
    pub journal: JournalPos,
}

/// Lists two copies of each block of the encoded [`State`](crate::state::State), or of another index that is too long for one block.
pub struct CheckpointIndex {
    pub blocks: Vec<[Ptr; 2]>,
    /// It is encoded as one more byte, after the list.
    pub is_of_index: bool,
}

impl CheckpointIndex {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = codec::encode(&self.blocks);
        bytes.extend(self.is_of_index.then_some(1));
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        match codec::decode_front(bytes, "checkpoint index")? {
            (blocks, rest @ ([] | [1])) => Ok(Self { blocks, is_of_index: !rest.is_empty() }),
            _ => Err(Malformed("checkpoint index")),
        }
    }
}

/// Why a sector is no label or superblock.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Unreadable {
    #[error("it is not a Shoal disk; check the address, or format it with `shoal mkfs`")]
    Foreign,
    #[error("both copies of its header are damaged")]
    Damaged,
    #[error("it has format version {0} and this program knows {FORMAT_VERSION}; use a newer `shoal`")]
    Newer(u32),
    #[error(
        "it has format version {0} and this program knows {FORMAT_VERSION}; use the older `shoal` that made it"
    )]
    Older(u32),
}

/// A label or superblock as a sector.
pub fn seal<T: Serialize>(contents: &T) -> Vec<u8> {
    let mut sector = codec::encode_onto(contents, vec![0; HEADER]);
    let len = (sector.len() - HEADER) as u32;
    assert!(sector.len() <= SECTOR as usize);
    sector.resize(SECTOR as usize, 0);
    sector[..8].copy_from_slice(MAGIC);
    sector[8..12].copy_from_slice(&FORMAT_VERSION.to_le_bytes());
    sector[12..16].copy_from_slice(&len.to_le_bytes());
    let sum = checksum(&sector);
    sector[16..HEADER].copy_from_slice(&sum.to_le_bytes());
    sector
}

pub fn unseal<T: DeserializeOwned>(sector: &[u8]) -> Result<T, Unreadable> {
    if sector.len() != SECTOR as usize || !sector.starts_with(MAGIC) {
        return Err(Unreadable::Foreign);
    }
    let word = |at: usize| u32::from_le_bytes(sector[at..at + 4].try_into().expect("four bytes"));
    // A later format may checksum differently, so the version is believed unchecked. If it is a
    // flipped bit, the other copy is still good.
    if word(8) > FORMAT_VERSION {
        return Err(Unreadable::Newer(word(8)));
    }
    if sector[16..HEADER] != checksum(sector).to_le_bytes() {
        return Err(Unreadable::Damaged);
    }
    if word(8) < OLDEST_FORMAT {
        return Err(Unreadable::Older(word(8)));
    }
    let contents = sector[HEADER..].get(..word(12) as usize).ok_or(Unreadable::Damaged)?;
    codec::decode(contents, "header").map_err(|_| Unreadable::Damaged)
}

/// The format in which a sector was sealed, if it is whole.
pub fn version_of(sector: &[u8]) -> Option<u32> {
    let is_whole = sector.len() == SECTOR as usize
        && sector.starts_with(MAGIC)
        && sector[16..HEADER] == checksum(sector).to_le_bytes();
    is_whole.then(|| u32::from_le_bytes(sector[8..12].try_into().expect("four bytes")))
}

fn checksum(sector: &[u8]) -> u64 {
    xxh3_64_with_seed(&sector[HEADER..], xxh3_64_with_seed(&sector[..16], 0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_older_format_is_refused_by_name_and_a_flipped_version_is_damage() {
        let mut sector = seal(&7u8);
        assert_eq!(unseal(&sector), Ok(7u8));
        sector[8] = 1;
        assert_eq!(unseal::<u8>(&sector), Err(Unreadable::Damaged));
        let sum = checksum(&sector);
        sector[16..HEADER].copy_from_slice(&sum.to_le_bytes());
        assert_eq!(unseal::<u8>(&sector), Err(Unreadable::Older(1)));
    }
}
