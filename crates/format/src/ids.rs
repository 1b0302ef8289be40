//! The numbers that name things, each with a type of its own.

use std::fmt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($int:ty)) => {
        $(#[$doc])*
        #[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $int);

        impl $name {
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0.saturating_add(1))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

number! {
    /// An inode number. Never reused.
    Ino(u64)
}
number! {
    /// A commit's place in the one order of all commits. The first is 1.
    CommitNo(u64)
}
number! {
    /// Counts the changes to the main tree.
    TreeVersion(u64)
}
number! {
    /// One server's time as the leader. Higher terms fence lower ones.
    Term(u64)
}
number! {
    /// One life of one node, from joining until it leaves or is fenced. Never reused.
    Incarnation(u64)
}
number! {
    /// A small number that no two open incarnations share, and that later ones reuse.
    Slot(u32)
}
number! {
    /// Later snapshots have higher ones, and none has 0. Never reused.
    SnapshotId(u64)
}

impl Ino {
    /// Not a file: its keys hold what belongs to the volume as a whole.
    pub const VOLUME: Ino = Ino(0);
    pub const ROOT: Ino = Ino(1);
}

/// A byte's place in a volume: the disk's index in the top 11 bits below the sign, the offset in
/// the low 52.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DiskAddr(pub u64);

impl DiskAddr {
    const OFFSET_BITS: u32 = 52;
    /// Half of what an offset could express, so that extents of two disks are never adjacent.
    pub const MAX_DISK_SIZE: u64 = 1 << (Self::OFFSET_BITS - 1);
    pub const MAX_DISKS: usize = 1 << 11;

    pub fn new(disk: usize, offset: u64) -> Self {
        assert!(disk < Self::MAX_DISKS && offset <= Self::MAX_DISK_SIZE);
        Self((disk as u64) << Self::OFFSET_BITS | offset)
    }

    pub fn disk(self) -> usize {
        (self.0 >> Self::OFFSET_BITS) as usize
    }

    pub fn offset(self) -> u64 {
        self.0 & ((1 << Self::OFFSET_BITS) - 1)
    }
}

impl std::ops::Add<u64> for DiskAddr {
    type Output = Self;

    /// Saturates, so that a nonsensical address stays nonsensical instead of wrapping or panicking.
    fn add(self, bytes: u64) -> Self {
        Self(self.0.saturating_add(bytes))
    }
}

impl fmt::Display for DiskAddr {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}:{:#x}", self.disk(), self.offset())
    }
}

impl fmt::Debug for DiskAddr {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// Nanoseconds since 1970, wide enough for any `time_t`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Timestamp(pub i128);

impl From<SystemTime> for Timestamp {
    fn from(time: SystemTime) -> Self {
        match time.duration_since(UNIX_EPOCH) {
            Ok(after) => Self(after.as_nanos() as i128),
            Err(before) => Self(-(before.duration().as_nanos() as i128)),
        }
    }
}

impl From<Timestamp> for SystemTime {
    fn from(Timestamp(nanos): Timestamp) -> Self {
        const BILLION: u128 = 1_000_000_000;
        let size = nanos.unsigned_abs();
        let span = Duration::new(u64::try_from(size / BILLION).unwrap_or(u64::MAX), (size % BILLION) as u32);
        let time = if nanos < 0 { UNIX_EPOCH.checked_sub(span) } else { UNIX_EPOCH.checked_add(span) };
        time.unwrap_or(UNIX_EPOCH)
    }
}
