//! The advisory locks of `flock` and `fcntl`, which programs take. They guard no keys.
//!
//! The server keeps each node's in a [`LockSet`], and the node keeps another, for the next
//! server. A change is either a [`LockCall::Take`], which only adds, or a [`LockCall::Lower`], which
//! only removes and can't fail. So a node whose connection breaks knows what it may still claim: no
//! take that wasn't answered, and nothing that it has asked to lower.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeMap;
use serde::{Deserialize, Serialize};

use crate::Ino;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileLock {
    pub owner: LockOwner,
    /// Of the process that took it. Only for telling others on the same node.
    pub pid: u32,
    /// Never empty.
    pub bytes: Range<u64>,
    pub exclusive: bool,
}

/// Who on a node locks which file: a process, or an open file description.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LockOwner {
    pub ino: Ino,
    pub family: Family,
    pub id: u64,
}

/// The two don't see each other's locks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Family {
    Flock,
    Fcntl,
}

/// Answered by `Reply::Done`, or by `Reply::InTheWay` with another owner's lock.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockCall {
    /// Holds the bytes at least this strongly. One that waits can end in `Reply::Deadlock`.
    Take { lock: FileLock, wait: bool },
    /// Asks whether it could be taken.
    Test(FileLock),
    /// Holds the bytes no longer, or no more than shared.
    Lower { owner: LockOwner, bytes: Range<u64>, keep_shared: bool },
}

impl FileLock {
    pub const WHOLE_FILE: Range<u64> = 0..1 << 63;

    /// For two locks on one node: whether one is a process's own `flock`, and the other the mirror of its range.
    pub fn passes(&self, other: &Self) -> bool {
        self.pid != 0 && self.pid == other.pid && self.owner.is_mirror() != other.owner.is_mirror()
    }
}

impl LockOwner {
    /// No true `flock` has this in its id.
    const MIRROR: u64 = 1 << 63;

    /// The owner of the `flock` that goes with this one's range on a gateway.
    pub fn mirror(self) -> Option<Self> {
        (self.family == Family::Fcntl).then_some(Self {
            family: Family::Flock,
            id: self.id | Self::MIRROR,
            ..self
        })
    }

    fn is_mirror(self) -> bool {
        self.family == Family::Flock && self.id & Self::MIRROR != 0
    }
}

impl LockCall {
    pub fn subject(&self) -> (LockOwner, &Range<u64>) {
        match self {
            LockCall::Take { lock, .. } | LockCall::Test(lock) => (lock.owner, &lock.bytes),
            LockCall::Lower { owner, bytes, .. } => (*owner, bytes),
        }
    }
}

/// The locks that one node holds.
#[derive(Debug, Default)]
pub struct LockSet {
    owners: BTreeMap<LockOwner, Held>,
    ranges: usize,
}

#[derive(Debug, Default)]
struct Held {
    pid: u32,
    /// Whether each range is exclusive. Neighbours that are alike join up, as POSIX has it.
    ranges: RangeMap<u64, bool>,
}

impl Held {
    fn locks(&self, owner: LockOwner, bytes: Range<u64>) -> impl Iterator<Item = FileLock> {
        let lock = move |(bytes, &exclusive): (&Range<u64>, _)| FileLock {
            owner,
            pid: self.pid,
            bytes: bytes.clone(),
            exclusive,
        };
        self.ranges.overlapping(bytes).map(lock)
    }

    /// The parts of `bytes` that are exclusive.
    fn exclusive(&self, bytes: &Range<u64>) -> Vec<Range<u64>> {
        let exclusive = self.ranges.overlapping(bytes).filter(|(_, exclusive)| **exclusive);
        exclusive.map(|(held, _)| held.start.max(bytes.start)..held.end.min(bytes.end)).collect()
    }
}

impl LockSet {
    pub fn ranges(&self) -> usize {
        self.ranges
    }

    pub fn all(&self) -> impl Iterator<Item = FileLock> {
        self.owners.iter().flat_map(|(owner, held)| held.locks(*owner, 0..u64::MAX))
    }

    /// An owner's own locks that overlap `bytes`.
    pub fn of(&self, owner: LockOwner, bytes: Range<u64>) -> impl Iterator<Item = FileLock> {
        self.owners.get(&owner).into_iter().flat_map(move |held| held.locks(owner, bytes.clone()))
    }

    /// Carries out a call that nothing is in the way of.
    pub fn apply(&mut self, call: &LockCall) {
        match call {
            LockCall::Take { lock, .. } => self.take(lock),
            LockCall::Test(_) => {}
            LockCall::Lower { owner, bytes, keep_shared } => self.change(*owner, |held| {
                if *keep_shared {
                    held.ranges.extend(held.exclusive(bytes).into_iter().map(|part| (part, false)));
                } else {
                    held.ranges.remove(bytes.clone());
                }
            }),
        }
    }

    pub fn take(&mut self, lock: &FileLock) {
        self.change(lock.owner, |held| {
            let stronger = held.exclusive(&lock.bytes);
            held.ranges.insert(lock.bytes.clone(), lock.exclusive);
            held.ranges.extend(stronger.into_iter().map(|part| (part, true)));
            held.pid = lock.pid;
        });
    }

    fn change(&mut self, owner: LockOwner, change: impl FnOnce(&mut Held)) {
        let held = self.owners.entry(owner).or_default();
        self.ranges -= held.ranges.len();
        change(held);
        self.ranges += held.ranges.len();
        if held.ranges.is_empty() {
            self.owners.remove(&owner);
        }
    }
}
