//! A leased file: which calls on it may go through the ring, what they cost, and what they do.
//!
//! The program asks this before it publishes a call, and the node asks again before it applies one. It allows
//! only what the mount would be certain to allow, and what can't fail for any reason but a lack of space.

use shoal_format::limits::{MAX_NAME, MAX_TAG_VALUE, SECTOR, SPAN_BYTES};
use shoal_format::tag::XATTR_PREFIX;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Call, MAX_WRITE, Name, SetTime, Terms};

const MAX_XATTRS: usize = 16;

/// The most that calls can take of what a node must have at hand.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Cost {
    /// Inode numbers.
    pub files: u64,
    /// Of the commit's items and tags, as the node counts them.
    pub bytes: u64,
    pub sectors: u64,
    /// The bytes that a quota may be charged: for a larger size, holes included, or for a file that changes hands.
    pub growth: u64,
}

impl Cost {
    /// The most by which an inode's numbers and times can grow longer.
    const CALL: u64 = 96;
    /// An item, apart from its value and twice its name.
    const ITEM: u64 = 112;
    /// An item that points to every sector that a leased file can have.
    const SPAN: u64 = 1400;

    /// The fewest bytes that a call costs if it adds a file to some quota.
    pub const FILE: u64 = Self::CALL + 2 * Self::ITEM;

    fn of_bytes(bytes: u64) -> Self {
        Self { bytes: Self::CALL + bytes, ..Self::default() }
    }

    pub fn plus(self, other: Self) -> Self {
        let (files, bytes) = (self.files + other.files, self.bytes + other.bytes);
        Self { files, bytes, sectors: self.sectors + other.sectors, growth: self.growth + other.growth }
    }

    pub fn is_within(self, limit: Self) -> bool {
        self.files <= limit.files
            && self.bytes <= limit.bytes
            && self.sectors <= limit.sectors
            && self.growth <= limit.growth
    }
}

/// Who holds a lease.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Maker {
    pub uid: u32,
    pub gid: u32,
    /// It has the capabilities that make a file's owner and mode of no account.
    pub is_root: bool,
}

impl Maker {
    /// The user and group that its `chown` gives to a file of its own, if that is surely allowed.
    pub fn give(self, old: [u32; 2], new: [u32; 2]) -> Option<[u32; 2]> {
        let [uid, gid] = [0, 1].map(|at| if new[at] == u32::MAX { old[at] } else { new[at] });
        (self.is_root || uid == old[0] && [old[1], self.gid].contains(&gid)).then_some([uid, gid])
    }
}

#[derive(Debug, Clone, Copy)]
pub struct File {
    pub ino: u64,
    pub dir: u64,
    pub name: Name,
    pub maker: Maker,
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    pub size: u64,
    pub atime: i64,
    pub mtime: i64,
    pub ctime: i64,
    /// A bit for each sector that is stored. With none, the contents are in the inode.
    sectors: u64,
    /// Hashes of the attributes' names.
    xattrs: [u32; MAX_XATTRS],
    pub xattr_count: usize,
}

impl File {
    pub fn new(terms: &Terms, ino: u64, name: &[u8], mode: u16, time: i64) -> Option<(Self, Cost)> {
        let file = Self {
            ino,
            dir: terms.dir,
            name: Name::new(name),
            maker: terms.maker,
            mode: mode & !terms.umask,
            uid: terms.maker.uid,
            gid: terms.gid,
            size: 0,
            atime: time,
            mtime: time,
            ctime: time,
            sectors: 0,
            xattrs: [0; _],
            xattr_count: 0,
        };
        let cost = Cost { files: 1, ..Cost::of_bytes(2 * Cost::ITEM + 3 * name.len() as u64) };
        (terms.cover(name) && mode <= 0o777).then_some((file, cost))
    }

    pub fn has_sectors(&self) -> bool {
        self.sectors != 0
    }

    /// As `stat` counts them, in units of 512 bytes.
    pub fn blocks(&self) -> u64 {
        if self.sectors == 0 {
            self.size.div_ceil(512)
        } else {
            u64::from(self.sectors.count_ones()) * SECTOR / 512
        }
    }

    /// Whether the maker has these of the owner's bits, or no need of them.
    pub fn allows(&self, bits: u16) -> bool {
        self.maker.is_root || self.mode & bits == bits
    }

    /// Makes a call, and gives its cost. With `None` the call is for the mount, and nothing has changed.
    pub fn apply(&mut self, call: &Call, time: i64, inline_bytes: u64) -> Option<Cost> {
        let cost = match *call {
            Call::Create { .. } => return None,
            Call::Rename { name, .. } => {
                self.name = Name::new(name);
                Cost::of_bytes(Cost::ITEM + 3 * name.len() as u64)
            }
            Call::Write { offset, data } => {
                let cost = self.write(offset, data.len(), inline_bytes)?;
                self.mtime = time;
                cost
            }
            Call::SetXattr { name, value } => self.set_xattr(name, value)?,
            Call::Chmod { mode } => {
                self.mode = (mode <= 0o777).then_some(mode)?;
                Cost::of_bytes(0)
            }
            Call::Chown { uid, gid } => {
                let former = self.uid;
                [self.uid, self.gid] = self.maker.give([self.uid, self.gid], [uid, gid])?;
                let gift = Cost { bytes: Cost::FILE, growth: self.size, ..Cost::default() };
                if self.uid == former { Cost::of_bytes(0) } else { gift }
            }
            Call::SetTimes { atime, mtime } => {
                let set = |new, old| match new {
                    SetTime::Keep => old,
                    SetTime::Now => time,
                    SetTime::To(given) => given,
                };
                let is_plain = atime.is_plain() && mtime.is_plain() && [atime, mtime] != [SetTime::Keep; 2];
                (self.atime, self.mtime) =
                    is_plain.then(|| (set(atime, self.atime), set(mtime, self.mtime)))?;
                Cost::of_bytes(0)
            }
        };
        self.ctime = time;
        Some(cost)
    }

    fn write(&mut self, offset: u64, len: usize, inline_bytes: u64) -> Option<Cost> {
        let end = offset
            .checked_add(len as u64)
            .filter(|end| *end <= SPAN_BYTES && (1..=MAX_WRITE).contains(&len))?;
        let before = self.size;
        self.size = before.max(end);
        let growth = self.size - before;
        if self.sectors == 0 && end <= inline_bytes {
            return Some(Cost { growth, ..Cost::of_bytes(growth) });
        }
        // What was in the inode moves to the first sector.
        let moved = u64::from(self.sectors == 0 && before > 0);
        let written = (offset / SECTOR..end.div_ceil(SECTOR)).fold(moved, |bits, sector| bits | 1 << sector);
        self.sectors |= written;
        Some(Cost { sectors: written.count_ones().into(), growth, ..Cost::of_bytes(Cost::SPAN) })
    }

    fn set_xattr(&mut self, name: &[u8], value: &[u8]) -> Option<Cost> {
        let (hash, key) = (xxh3_64(name) as u32, name.strip_prefix(XATTR_PREFIX));
        let is_plain = name.len() <= MAX_NAME
            && name.strip_prefix(b"user.").is_some_and(|rest| !rest.is_empty() && !rest.contains(&0))
            && key.is_none_or(|key| !key.is_empty() && !key.contains(&b'='))
            && value.len() <= MAX_TAG_VALUE;
        if !is_plain || !self.allows(0o200) || self.xattrs[..self.xattr_count].contains(&hash) {
            return None;
        }
        *self.xattrs.get_mut(self.xattr_count)? = hash;
        self.xattr_count += 1;
        // An entry of the index counts double, and spells a zero with two bytes.
        let entry = key.map_or(0, |key| 64 + 2 * key.len() + 4 * value.len());
        Some(Cost::of_bytes(Cost::ITEM + (2 * name.len() + value.len() + entry) as u64))
    }
}
