//! Blocks and the pointers to them.
//!
//! A pointer carries the checksum of its target, keyed by the volume. One comparison thus catches
//! a block that is torn, misdirected, rotten or *reused*, and a cache keyed by pointer is never
//! stale.
//!
//! A metadata block is one byte that names the compression, then for LZ4 the plain length as a
//! little-endian `u32`, then the contents. A sector of file data is stored as it is.
//!
//! A block may have a *front*: a short digest of its contents, which can be read and verified without the rest.
//!
//! ```text
//! checksum of all after the front (u64), length of the digest (u16), the digest, the contents
//! ```
//!
//! Digest and contents are each stored as above. The front is as long as the pointer says, which is enough to hold the
//! digest, and the pointer's checksum is that of the front. So every byte is still checked when all are read.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::limits::{MAX_BLOCK, SECTOR};
use crate::{DiskAddr, Extent, Malformed};

/// Drawn at random by `mkfs`. It keys every checksum, so that nothing left by another volume, and
/// no file that a user writes to look like an index block, passes for one of ours.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeId(#[serde(with = "postcard::fixint::le")] pub u64);

impl VolumeId {
    pub fn checksum(self, bytes: &[u8]) -> u64 {
        xxh3_64_with_seed(bytes, self.0)
    }

    /// The pointer to `stored`, once it is written at `addr`.
    pub fn point_to(self, addr: DiskAddr, stored: &[u8]) -> Ptr {
        let len = u32::try_from(stored.len()).expect("no block is near 4 GiB");
        Ptr { addr, len, front: 0, has_parity: false, sum: self.checksum(stored) }
    }

    /// The same for a metadata block.
    pub fn point_to_packed(self, addr: DiskAddr, Packed { stored, front }: &Packed) -> Ptr {
        let ptr = Ptr { addr, len: stored.len() as u32, front: *front, has_parity: false, sum: 0 };
        Ptr { sum: self.checksum(&stored[..ptr.front_len().unwrap_or(stored.len())]), ..ptr }
    }

    /// A metadata block as it is stored: at most one byte longer than `contents`. It gets a front only if compression
    /// has made room for one, and if reading that would save at least half.
    pub fn pack(self, contents: &[u8], digest: Option<&[u8]>) -> Packed {
        let body = pack(contents);
        if let Some(digest) = digest.filter(|digest| digest.len() <= MAX_BLOCK).map(pack)
            && let Ok(front) = u8::try_from((FRONT_HEADER + digest.len()).div_ceil(FRONT_UNIT))
            && let (len, front_len) =
                (FRONT_HEADER + digest.len() + body.len(), usize::from(front) * FRONT_UNIT)
            && (2 * front_len..=contents.len()).contains(&len)
        {
            let mut stored = [&[0; 8][..], &(digest.len() as u16).to_le_bytes(), &digest, &body].concat();
            let sum = self.checksum(&stored[front_len..]);
            stored[..8].copy_from_slice(&sum.to_le_bytes());
            return Packed { stored, front };
        }
        Packed { stored: body, front: 0 }
    }

    /// Whether `stored` is what `ptr` points to.
    pub fn verifies(self, ptr: Ptr, stored: &[u8]) -> bool {
        stored.len() == ptr.len as usize
            && match ptr.front_len() {
                None => self.checksum(stored) == ptr.sum,
                Some(len) => stored.split_at_checked(len).is_some_and(|(front, rest)| {
                    self.verifies_front(ptr, front) && front.starts_with(&self.checksum(rest).to_le_bytes())
                }),
            }
    }

    /// Whether `front` is that of what `ptr` points to.
    pub fn verifies_front(self, ptr: Ptr, front: &[u8]) -> bool {
        Some(front.len()) == ptr.front_len() && self.checksum(front) == ptr.sum
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "StoredPtr", into = "StoredPtr")]
pub struct Ptr {
    pub addr: DiskAddr,
    pub len: u32,
    /// The length of the block's front, in units of 64 bytes. 0 if it has none.
    pub front: u8,
    /// The block has sectors of its own, and one of [parity](crate::parity) after them.
    pub has_parity: bool,
    pub sum: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredPtr {
    pub addr: DiskAddr,
    /// With [`HAS_PARITY`], which no block is long enough to need.
    pub len: u32,
    pub front: u8,
    #[serde(with = "postcard::fixint::le")]
    pub sum: u64,
}

const HAS_PARITY: u32 = 1 << 23;

impl From<StoredPtr> for Ptr {
    fn from(StoredPtr { addr, len, front, sum }: StoredPtr) -> Self {
        Self { addr, len: len & !HAS_PARITY, front, has_parity: len & HAS_PARITY != 0, sum }
    }
}

impl From<Ptr> for StoredPtr {
    fn from(Ptr { addr, len, front, has_parity, sum }: Ptr) -> Self {
        Self { addr, len: len | if has_parity { HAS_PARITY } else { 0 }, front, sum }
    }
}

impl Ptr {
    pub fn front_len(self) -> Option<usize> {
        (self.front > 0).then_some(usize::from(self.front) * FRONT_UNIT)
    }

    /// What its front is cached under. No block has that pointer.
    #[must_use]
    pub fn to_front(self) -> Self {
        Self { len: 0, ..self }
    }

    /// The sectors that the block lies in, and its parity. In a run or a segment, its neighbours may share them.
    pub fn extent(self) -> Extent {
        Extent::covering(self.addr, u64::from(self.len) + u64::from(self.has_parity) * SECTOR)
    }
}

impl fmt::Debug for Ptr {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}+{}", self.addr, self.len)
    }
}

pub struct Packed {
    pub stored: Vec<u8>,
    front: u8,
}

const FRONT_UNIT: usize = 64;
const FRONT_HEADER: usize = 10;
const PLAIN: u8 = 0;
const LZ4: u8 = 1;

/// The stored digest of a block that has a front, and as much of its stored contents as `stored` has.
pub fn split_front(stored: &[u8]) -> Result<(&[u8], &[u8]), Malformed> {
    let ([.., low, high], rest) = stored.split_first_chunk::<FRONT_HEADER>().ok_or(Malformed("block"))?;
    rest.split_at_checked(u16::from_le_bytes([*low, *high]).into()).ok_or(Malformed("block"))
}

fn pack(contents: &[u8]) -> Vec<u8> {
    assert!(contents.len() <= MAX_BLOCK, "a block of {} bytes", contents.len());
    let mut stored = vec![0; 5 + lz4_flex::block::get_maximum_output_size(contents.len())];
    let len = lz4_flex::block::compress_into(contents, &mut stored[5..]).expect("sized for the worst case");
    if 4 + len < contents.len() {
        stored[0] = LZ4;
        stored[1..5].copy_from_slice(&(contents.len() as u32).to_le_bytes());
        stored.truncate(5 + len);
    } else {
        stored.clear();
        stored.push(PLAIN);
        stored.extend_from_slice(contents);
    }
    stored
}

/// The contents of a stored metadata block, in memory of their own.
pub fn unpack(stored: &[u8]) -> Result<Bytes, Malformed> {
    const BAD: Malformed = Malformed("block");
    match stored {
        [PLAIN, contents @ ..] if contents.len() <= MAX_BLOCK => Ok(Bytes::copy_from_slice(contents)),
        [LZ4, a, b, c, d, compressed @ ..] => {
            let len = u32::from_le_bytes([*a, *b, *c, *d]) as usize;
            if len > MAX_BLOCK {
                return Err(BAD);
            }
            let mut contents = vec![0; len];
            let written = lz4_flex::block::decompress_into(compressed, &mut contents).map_err(|_| BAD)?;
            if written == len { Ok(contents.into()) } else { Err(BAD) }
        }
        _ => Err(BAD),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_front_is_verified_alone_and_no_byte_of_its_block_goes_unchecked() {
        let (volume, digest) = (VolumeId(7), b"a digest");
        let contents: Vec<u8> =
            (0..4000u32).map(|i| (i * i / 7 % 251) as u8 * u8::from(i % 40 < 20)).collect();
        let packed = volume.pack(&contents, Some(digest));
        let (ptr, stored) = (volume.point_to_packed(DiskAddr(0), &packed), packed.stored);
        let front = ptr.front_len().unwrap();
        assert!(volume.verifies(ptr, &stored) && volume.verifies_front(ptr, &stored[..front]));
        assert_eq!(unpack(split_front(&stored[..front]).unwrap().0).unwrap(), digest[..]);
        assert_eq!(unpack(split_front(&stored).unwrap().1).unwrap(), contents);
        for place in 0..stored.len() {
            let mut changed = stored.clone();
            changed[place] ^= 1;
            assert!(!volume.verifies(ptr, &changed));
            assert_eq!(volume.verifies_front(ptr, &changed[..front]), place >= front);
        }
    }

    #[test]
    fn a_front_never_makes_a_block_longer_than_it_could_be_without() {
        let contents: Vec<u8> = (0..500u64).flat_map(|i| xxh3_64_with_seed(&[], i).to_le_bytes()).collect();
        assert_eq!(VolumeId(7).pack(&contents, Some(b"a digest")).stored.len(), contents.len() + 1);
    }
}
