//! Frames: the 512-byte pieces of a batch of the journal, each of which can be judged alone.
//!
//! ```text
//! 0  first mark (u64)    8  checksum (u64, keyed by the volume and the frame's position, of bytes 16 to 504)
//! 16  the batch's id (u64)    24  index (u16)    26  frames in the batch (u16)    28  payload    504  last mark (u64)
//! ```
//!
//! The first mark is the batch's id, and the last is that id XOR a hash of the frame's position. So the two *agree*
//! only if one write put both there, on this lap of the ring. A loss of power may cut a write at any byte. If that
//! leaves some of both marks, it has left all that lies between them. So a frame whose marks agree and whose
//! checksum fails was not cut short: it has rotted.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::VolumeId;

pub const FRAME: usize = 512;
pub const PAYLOAD: usize = LAST_MARK - HEADER;
const HEADER: usize = 28;
const LAST_MARK: usize = FRAME - 8;
/// Marks may rot too. Two unrelated words come this close once in three billion times.
const STRAY_BITS: u32 = 8;

/// A frame whose checksum holds, whatever has become of its marks.
#[derive(Clone, Copy)]
pub struct Frame<'a> {
    pub batch: u64,
    pub index: u16,
    pub count: u16,
    pub payload: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Appends the frame as it is to be written at this position in the journal.
    pub fn seal(self, volume: VolumeId, pos: u64, onto: &mut Vec<u8>) {
        let (key, start) = (key(volume, pos), onto.len());
        onto.extend([self.batch, 0, self.batch].map(u64::to_le_bytes).as_flattened());
        onto.extend([self.index, self.count].map(u16::to_le_bytes).as_flattened());
        onto.extend(self.payload);
        assert_eq!(onto.len() - start, LAST_MARK);
        let sum = xxh3_64_with_seed(&onto[start + 16..], key);
        onto[start + 8..start + 16].copy_from_slice(&sum.to_le_bytes());
        onto.extend((self.batch ^ key).to_le_bytes());
    }

    /// The frame in `bytes`, if it is whole and was written at `pos`.
    pub fn open(volume: VolumeId, pos: u64, bytes: &'a [u8; FRAME]) -> Option<Self> {
        let [index, count] = [24, 26].map(|at| u16::from_le_bytes([bytes[at], bytes[at + 1]]));
        let is_whole =
            index < count && word(bytes, 8) == xxh3_64_with_seed(&bytes[16..LAST_MARK], key(volume, pos));
        is_whole.then(|| Self { batch: word(bytes, 16), index, count, payload: &bytes[HEADER..LAST_MARK] })
    }
}

/// If the marks agree, the id of the batch that was written over all of this frame, give or take a few bits.
pub fn marked_by(volume: VolumeId, pos: u64, bytes: &[u8; FRAME]) -> Option<u64> {
    let first = word(bytes, 0);
    is_close(first, word(bytes, LAST_MARK) ^ key(volume, pos)).then_some(first)
}

pub fn is_close(a: u64, b: u64) -> bool {
    (a ^ b).count_ones() <= STRAY_BITS
}

fn key(volume: VolumeId, pos: u64) -> u64 {
    volume.checksum(&pos.to_le_bytes())
}

fn word(bytes: &[u8; FRAME], at: usize) -> u64 {
    u64::from_le_bytes(bytes[at..at + 8].try_into().expect("eight bytes"))
}
