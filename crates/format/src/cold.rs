//! Where a released file's data is: a field of its inode, and objects in a bucket.
//!
//! The data is cut into *chunks*, each stored with its checksum (8 bytes, little-endian) behind it. An *object* holds
//! some chunks. A *pack* is one object that small files share, or the objects of one large file.
//!
//! A file's [`Cold::offline`] range lies *beneath* its spans: a sector that is missing there is not zeros, but the chunk's.
//! So sectors can be freed, fetched or overwritten in any order, and a crash between two steps leaves the file whole.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::block::VolumeId;
use crate::inode::Inode;
use crate::limits::SECTOR;
use crate::{DiskAddr, Ino, Ptr, codec};

/// Its number in an inode's tail.
pub const FIELD: u8 = 1;
/// That of the [`Home`], in the root's.
const HOME_FIELD: u8 = 3;
/// That of a released file's [`Digest`].
const DIGEST_FIELD: u8 = 4;
/// The least that is fetched, and what one transaction stages.
pub const CHUNK_BYTES: u64 = 1 << 20;
/// An object is written by one request, so that a crash leaves no unfinished upload to pay for.
pub const OBJECT_BYTES: u64 = 8 * CHUNK_BYTES;
pub const CHECKSUM_BYTES: u64 = 8;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pack {
    /// Tells a volume's packs from those of its copies.
    pub origin: u32,
    pub random: u128,
}

impl Pack {
    /// What all of a volume's objects are under.
    pub fn directory(volume: VolumeId) -> String {
        format!("{:016x}", volume.0)
    }

    pub fn object(self, volume: VolumeId, number: u64) -> String {
        format!("{}/{self}-{number}", Self::directory(volume))
    }

    pub fn of_object(volume: VolumeId, name: &str) -> Option<Self> {
        let mut parts = name.rsplit(['/', '-']);
        let (number, origin, random) = (parts.next()?, parts.next()?, parts.next()?);
        let origin = u32::from_str_radix(origin, 16).ok()?;
        let pack = Self { origin, random: u128::from_str_radix(random, 16).ok()? };
        (pack.object(volume, number.parse().ok()?) == name).then_some(pack)
    }
}

impl fmt::Display for Pack {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:032x}-{:08x}", self.random, self.origin)
    }
}

/// A file's contents, as they were copied.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Replica {
    pub pack: Pack,
    /// Where it starts in the pack's first object. Zero if it needs several.
    pub offset: u64,
    pub len: u64,
}

impl Replica {
    /// Those that hold any of `bytes`.
    pub fn chunks(self, bytes: Range<u64>) -> impl Iterator<Item = Chunk> {
        let end = if bytes.is_empty() { 0 } else { bytes.end.min(self.len).div_ceil(CHUNK_BYTES) };
        (bytes.start / CHUNK_BYTES..end).map(move |index| Chunk { replica: self, start: index * CHUNK_BYTES })
    }

    pub fn stored_len(self) -> u64 {
        stored_len(self.len)
    }
}

fn stored_len(len: u64) -> u64 {
    len + len.div_ceil(CHUNK_BYTES) * CHECKSUM_BYTES
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Chunk {
    pub replica: Replica,
    start: u64,
}

impl Chunk {
    /// Of the file.
    pub fn bytes(self) -> Range<u64> {
        self.start..self.replica.len.min(self.start + CHUNK_BYTES)
    }

    /// Its object, and the bytes of that which hold it and its checksum.
    pub fn place(self, volume: VolumeId) -> (String, Range<u64>) {
        let start = self.replica.offset + stored_len(self.start % OBJECT_BYTES);
        let len = stored_len(self.bytes().end - self.start);
        (self.replica.pack.object(volume, self.start / OBJECT_BYTES), start..start + len)
    }

    /// Its data, if what was read from its [place](Chunk::place) has the right checksum.
    pub fn verify(self, volume: VolumeId, stored: &[u8]) -> Result<&[u8], String> {
        match stored.split_last_chunk() {
            Some((data, sum)) if *sum == self.checksum(volume, data) => Ok(data),
            _ => Err(format!("the object {} has been altered", self.place(volume).0)),
        }
    }

    /// It covers the place too, so one sound object doesn't pass for another.
    pub fn checksum(self, volume: VolumeId, data: &[u8]) -> [u8; CHECKSUM_BYTES as usize] {
        xxh3_64_with_seed(data, codec::with_encoded(&self, |place| volume.checksum(place))).to_le_bytes()
    }
}

/// Files' chunks that lie near each other in one object, so that one request reads them all. Requests are paid for.
pub struct Neighbours {
    pub object: String,
    /// From the first chunk's start to the last one's end.
    pub bytes: Range<u64>,
    pub chunks: Vec<(Ino, Chunk)>,
}

impl Neighbours {
    /// No group of several chunks spans more than `most` bytes.
    pub fn group(volume: VolumeId, mut chunks: Vec<(Ino, Chunk)>, most: u64) -> Vec<Self> {
        chunks.sort_by_key(|(_, chunk)| *chunk);
        let mut all = Vec::<Self>::new();
        for (ino, chunk) in chunks {
            let (object, bytes) = chunk.place(volume);
            match all.last_mut() {
                Some(last)
                    if last.object == object
                        && last.bytes.end <= bytes.start
                        && bytes.end - last.bytes.start <= most =>
                {
                    last.bytes.end = bytes.end;
                    last.chunks.push((ino, chunk));
                }
                _ => all.push(Self { object, bytes, chunks: vec![(ino, chunk)] }),
            }
        }
        all
    }

    /// The data of one of its chunks, out of what was read of its `bytes`.
    pub fn verify<'a>(&self, volume: VolumeId, chunk: Chunk, stored: &'a [u8]) -> Result<&'a [u8], String> {
        let Range { start, end } = chunk.place(volume).1;
        let [start, end] = [start, end].map(|it| stored.len().min((it - self.bytes.start) as usize));
        chunk.verify(volume, &stored[start..end])
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cold {
    /// It is being copied, and is still all on the disks. Any change to its contents ends this state.
    Copying(Replica),
    Released {
        replica: Replica,
        /// Never empty, and never past the file's end. Staging raises its start, by whole chunks, and truncation lowers its end.
        offline: Range<u64>,
        /// Nothing has been written or staged since, so any sectors that it still has may be freed.
        is_untouched: bool,
    },
    /// It is all on the disks again, in other sectors than before.
    Staged,
}

impl Cold {
    pub fn replica(&self) -> Option<Replica> {
        match self {
            Self::Copying(replica) | Self::Released { replica, .. } => Some(*replica),
            Self::Staged => None,
        }
    }

    pub fn offline(self) -> Option<(Replica, Range<u64>)> {
        if let Self::Released { replica, offline, .. } = self { Some((replica, offline)) } else { None }
    }
}

/// Tells whether two versions of a file have the same contents, wherever those are. It follows from the sectors' checksums,
/// so no data is read for it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Digest(u64);

impl Digest {
    /// In any order. Holes are left out.
    pub fn add_sector(&mut self, volume: VolumeId, number: u64, sector: Ptr) {
        let of = |sum| xxh3_64_with_seed(&u64::to_le_bytes(sum), number);
        self.0 ^= of(sector.sum) ^ of(volume.point_to(sector.addr, &[0; SECTOR as usize]).sum);
    }

    pub fn add_chunk(&mut self, volume: VolumeId, chunk: Chunk, data: &[u8]) {
        for (number, data) in (chunk.start / SECTOR..).zip(data.chunks(SECTOR as usize)) {
            let mut sector = [0; SECTOR as usize];
            sector[..data.len()].copy_from_slice(data);
            self.add_sector(volume, number, volume.point_to(DiskAddr(0), &sector));
        }
    }

    pub fn add(&mut self, other: Self) {
        self.0 ^= other.0;
    }
}

/// The bucket that has all of a volume's released files.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Home {
    /// The checksum of its name.
    pub bucket: u64,
    /// The first that was released under that name, since the last contest.
    pub witness: Option<Pack>,
    /// Counts the changes of those two.
    pub turn: u64,
    /// Somebody is proving a bucket, and must notice the next release.
    pub is_contested: bool,
}

impl Home {
    /// Of a volume that has released nothing, or only by release 0.2.0.
    const UNKNOWN: Self = Self { bucket: 0, witness: None, turn: 0, is_contested: true };
}

impl Inode {
    pub fn home(&self) -> Home {
        self.tail
            .get(HOME_FIELD)
            .and_then(|field| codec::decode(field, "inode").ok())
            .unwrap_or(Home::UNKNOWN)
    }

    pub fn set_home(&mut self, home: Home) {
        self.tail.set(HOME_FIELD, Some(&codec::encode(&home)));
    }

    pub fn cold(&self) -> Option<Cold> {
        self.tail
            .get(FIELD)
            .map(|field| codec::decode(field, "inode").expect("it was checked with the inode"))
    }

    pub fn set_cold(&mut self, cold: Option<Cold>) {
        if !matches!(cold, Some(Cold::Released { .. })) {
            self.tail.set(DIGEST_FIELD, None);
        }
        self.tail.set(FIELD, cold.map(|cold| codec::encode(&cold)).as_deref());
    }

    /// That of its replica. It is stored mixed with the pack's name, since release 0.2.0 would keep it for the next replica.
    pub fn replica_digest(&self) -> Option<Digest> {
        let stored = u64::from_le_bytes(self.tail.get(DIGEST_FIELD)?.try_into().ok()?);
        Some(Digest(stored ^ self.cold()?.replica()?.pack.random as u64))
    }

    pub fn set_released(&mut self, replica: Replica, Digest(digest): Digest) {
        self.set_cold(Some(Cold::Released { replica, offline: 0..replica.len, is_untouched: true }));
        self.tail.set(DIGEST_FIELD, Some(&(digest ^ replica.pack.random as u64).to_le_bytes()));
    }

    pub fn is_offline(&self) -> bool {
        !self.offline_within(0..u64::MAX).is_empty()
    }

    /// The part of `bytes` in which a missing sector isn't zeros.
    pub fn offline_within(&self, bytes: Range<u64>) -> Range<u64> {
        let offline = self.cold().and_then(Cold::offline).map_or(0..0, |(_, offline)| offline);
        bytes.start.max(offline.start)..bytes.end.min(offline.end)
    }

    /// Comes with every change to a file's sectors or size, but for the freeing that follows a release. The replica
    /// counts only within `kept` from now on.
    pub fn depart_from_replica(&mut self, kept: Range<u64>) {
        match (self.cold(), self.offline_within(kept)) {
            (None | Some(Cold::Staged), _) => {}
            (Some(Cold::Copying(_)), _) => self.set_cold(None),
            (Some(Cold::Released { .. }), offline) if offline.is_empty() => self.set_cold(Some(Cold::Staged)),
            (Some(Cold::Released { replica, .. }), offline) => {
                self.set_cold(Some(Cold::Released { replica, offline, is_untouched: false }))
            }
        }
    }
}
