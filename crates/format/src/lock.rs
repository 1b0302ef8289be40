//! The vocabulary of locks, which node and server share.
//!
//! A lock covers a range of keys, not of inodes, so that nodes which add different names to one
//! directory each hold their own part of it.

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::release::Since;
use crate::{CommitNo, Key, KeyRange, Kind, Ptr, Slot};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Mode {
    /// Nothing in the range changes.
    Shared,
    /// Only for the body of a busy directory: each holder may write its own stamp, and nothing else
    /// changes. So its owner and permissions can be trusted, but not its times or link count.
    Joint,
    Exclusive,
}

impl Mode {
    /// Whether two nodes may hold these at once.
    pub fn allows(self, other: Mode) -> bool {
        self == other && self != Mode::Exclusive
    }

    /// The start of `keys` that a holder can read. Under a joint lock, other nodes' stamps are changing.
    pub fn readable(self, keys: KeyRange) -> KeyRange {
        if self == Mode::Joint && keys.start.kind <= Kind::Stamp { keys.start.only() } else { keys }
    }

    /// The parts of a granted range that the node in `slot` can read. Each of hundreds of others may have a run
    /// for its stamp.
    pub fn parts_read(self, keys: &KeyRange, slot: Slot) -> SmallVec<[KeyRange; 1]> {
        if self != Mode::Joint {
            return smallvec![keys.clone()];
        }
        let dir = keys.start.ino;
        let rest = Key::first(dir, Kind::Xattr)..keys.end.clone();
        smallvec![Key::inode(dir).only(), Key::stamp(dir, slot).only(), rest]
    }

    /// If `keys` are a busy directory's body, the stamp that the node in `slot` needs in order to change it.
    pub fn own_stamp(self, keys: &KeyRange, slot: Slot) -> Option<KeyRange> {
        (self == Mode::Joint && keys.start.kind == Kind::Inode)
            .then(|| Key::stamp(keys.start.ino, slot).only())
    }
}

/// What a node means to do with a range. The server picks the mode.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Intent {
    /// See a directory's owner and permissions: shared, or joint if it is busy.
    Pass,
    /// Note that a directory's names have changed: exclusive, or joint if it is busy.
    Stamp,
    Read,
    Write,
}

impl Intent {
    pub fn is_met_by(self, mode: Mode) -> bool {
        match self {
            Intent::Pass => true,
            Intent::Stamp => mode != Mode::Shared,
            Intent::Read => mode != Mode::Joint,
            Intent::Write => mode == Mode::Exclusive,
        }
    }

    /// The weakest intent that serves for both.
    #[must_use]
    pub fn with(self, other: Intent) -> Intent {
        match (self, other) {
            (Intent::Pass, stronger) | (stronger, Intent::Pass) => stronger,
            _ if self == other => self,
            _ => Intent::Write,
        }
    }
}

/// One range that an operation can't do without. It lies within one inode's keys.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Need {
    pub range: KeyRange,
    pub intent: Intent,
    /// A range around it, as much of which is granted too as nobody else holds.
    pub wish: KeyRange,
    /// No program has asked for it, so it is never taken from a silent node. The whole request is declined instead:
    /// it is answered with no grant.
    pub is_optional: Since<17, bool>,
}

impl Need {
    /// A server ends the connection if one request has more.
    pub const MOST_IN_A_REQUEST: usize = 64;

    /// Whether it waits for a file to be closed everywhere, which can take days.
    pub fn awaits_close(&self) -> bool {
        self.range.start.kind == Kind::Open && self.intent == Intent::Write
    }
}

/// One range, granted.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Granted {
    pub range: KeyRange,
    pub mode: Mode,
    /// No tree has anything in it, so there is no need to read.
    pub is_vacant: bool,
    /// It is joint, and another node has a [watch](crate::item::Watch). So the holder's stamp is final from the start.
    pub is_watched: bool,
    /// The unmerged runs that touch it.
    pub runs: Vec<RunRef>,
    /// The first few leaves of the main tree that hold it.
    pub leaves: Vec<LeafRef>,
}

/// The leaf of a main tree that holds `range`. Scattered changes rewrite every inner page in each
/// round, so a node's cache of those is no use to it; the server has them, and saves it the descent.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeafRef {
    pub range: KeyRange,
    pub page: Ptr,
}

/// Where one key may be, newest first. The first place that has it gives its value.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Trail {
    pub places: smallvec::SmallVec<[Place; 2]>,
    /// How many of the first are in runs. The rest are in the middle level and the main tree.
    pub runs: usize,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Place {
    Leaf(Ptr),
    /// A tree, or the part of one that is below a page.
    Tree(Ptr),
}

/// A run that may hold keys in `range`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunRef {
    pub commit: CommitNo,
    pub root: Ptr,
    pub range: KeyRange,
}

/// The server asks for a range back.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recall {
    /// What must be given up.
    pub range: KeyRange,
    /// What the other node would like. The holder gives up as much of it as it can spare.
    pub wish: KeyRange,
    /// An exclusive holder may keep the range shared.
    pub keep_shared: bool,
}

/// A node gives up a range, all its changes to which are committed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    pub range: KeyRange,
    /// What was held exclusively or shared is now held shared.
    pub keep_shared: bool,
    /// The serial of the last grant that the node had received. A later one, which crossed this
    /// message on the wire, stands.
    pub seen: u64,
}

impl Release {
    /// In one message. The server takes them in with one hold of its mutex.
    pub const MAX_AT_ONCE: usize = 64;
}
