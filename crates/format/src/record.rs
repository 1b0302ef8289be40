//! Journal records: every way in which the volume's state can change.
//!
//! The state is [`Accounts`](crate::accounts::Accounts) and [`Catalog`](crate::catalog::Catalog).
//! It is the last checkpoint with the records since applied in order, and nothing else.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::accounts::SpaceUse;
use crate::catalog::{MainTree, Position, Segment};
use crate::{CommitNo, Extent, ExtentSet, Incarnation, Ino, Key, KeyRange, Ledger, Ptr};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Record {
    /// A node joins, as the next incarnation and in the lowest free slot.
    Joined {
        name: String,
    },
    /// No more commits are taken from this incarnation.
    Closed {
        who: Incarnation,
        has_orphans: bool,
    },
    /// A closed incarnation is fenced at every disk, and this much of its space is freed.
    Reclaimed {
        who: Incarnation,
        space: ExtentSet,
    },
    /// Another node has taken over a closed incarnation's orphans.
    Swept {
        who: Incarnation,
    },
    /// Space goes from the pool to a node, which has had `earlier` grants for this purpose.
    SpaceGranted {
        to: Incarnation,
        purpose: SpaceUse,
        earlier: u64,
        space: ExtentSet,
    },
    /// The next `count` inode numbers are given away.
    InodesGranted {
        count: u64,
    },
    Committed {
        by: Incarnation,
        commit: Commit,
    },
    /// A merge round is published. `space.freed` includes the runs that it took in.
    Merged {
        main: MainTree,
        space: Turnover,
    },
    /// One slice of a compaction is published.
    Compacted {
        slice: Slice,
        space: Turnover,
    },
    /// The free tree changes.
    Settled(Settlement),
    /// A checkpoint area is replaced by a larger one.
    CheckpointGrown {
        area: usize,
        space: Turnover,
    },
    /// The superblock is about to be overwritten, or has been. In between, a crash may tear a copy.
    Checkpointing {
        under_way: bool,
    },
    /// The leader lost most nodes and let another try, or its successor found them again.
    SteppedAside {
        lately: bool,
    },
    /// The sorted files of the commits up to this one become [frozen](crate::catalog::SortedFile::FROZEN).
    IndexFrozen {
        through: CommitNo,
    },
    /// The frozen files are replaced by these, which were made from the inodes and hold the same.
    Reindexed {
        segments: Vec<Segment>,
        space: Turnover,
    },
    /// A damaged free tree is replaced by one that holds `bytes`, the old one's pages among them.
    FreeTreeRebuilt {
        root: Option<Ptr>,
        bytes: u64,
        used: ExtentSet,
    },
    /// The open members are admitted to a new disk, and its space goes into the pool.
    DiskAdded {
        space: Extent,
    },
    /// An operator has ordered this incarnation out. It gets no more leases, and is told not to join again.
    Evicted {
        who: Incarnation,
    },
    /// No lease that is running, or is given from now on, is longer than this.
    LongestLease {
        length: Duration,
    },
}

impl Record {
    /// The space that starts to rest with this record.
    pub fn freed(&self) -> Option<&ExtentSet> {
        match self {
            Record::Reclaimed { space, .. } => Some(space),
            Record::Committed { commit, .. } => Some(&commit.freed),
            Record::Merged { space, .. }
            | Record::Compacted { space, .. }
            | Record::Reindexed { space, .. }
            | Record::CheckpointGrown { space, .. }
            | Record::Settled(Settlement { space, .. }) => Some(&space.freed),
            _ => None,
        }
    }
}

/// What the server's own work did to the disk's space.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Turnover {
    /// Out of the pool.
    pub used: ExtentSet,
    pub freed: ExtentSet,
}

/// One atomic set of whole operations by one node. All that it points to is flushed already.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Commit {
    /// Counts the incarnation's commits from 1. Only the next is accepted, so a resend is harmless.
    pub counter: u64,
    pub run: Option<Arc<Run>>,
    pub chunk: Option<Chunk>,
    /// File data, out of the node's grant.
    pub data: ExtentSet,
    /// File data that nothing points to any more.
    pub freed: ExtentSet,
    /// Inodes made, less those deleted.
    pub inodes: i64,
}

impl Commit {
    /// Refuses what no node can have meant, and what would trip up those who trust the catalog.
    /// Inode numbers from `next_ino` on are nobody's yet.
    pub(crate) fn check_shape(&self, next_ino: Ino) -> Result<(), Refusal> {
        // The most that LZ4 and shared prefixes together can hide in a byte, and far from overflow.
        let can_hold = |space: &ExtentSet, count: u64| count >> 20 <= space.bytes() && count < 1 << 40;
        if let Some(run) = &self.run {
            let Run { root, space, touches, item_bytes, .. } = &**run;
            require!(space.contains(root.extent()), "a run's root is outside its space");
            require!(can_hold(space, *item_bytes), "a run of {item_bytes} bytes");
            let disjoint = touches.windows(2).all(|pair| pair[0].end <= pair[1].start);
            require!(disjoint && touches.iter().all(|r| r.start < r.end), "a run's ranges are out of order");
            let is_granted = touches.last().is_some_and(|last| last.end <= Key::inode(next_ino));
            require!(is_granted, "a run touches nothing, or inodes that nobody has");
        }
        if let Some(Chunk { segment: Segment { part, space, entries, removals }, .. }) = &self.chunk {
            require!(space.contains(part.root.extent()), "a chunk's root is outside its space");
            require!(can_hold(space, *entries) && removals <= entries, "a chunk of {entries} entries");
            require!(part.first <= part.last, "a chunk ends before it starts");
        }
        Ok(())
    }
}

/// A commit's items: a small immutable tree, in which a deleted key holds a tombstone.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Run {
    pub root: Ptr,
    pub space: ExtentSet,
    /// Sorted, disjoint ranges that hold all its keys. Only readers of these consult the run.
    /// If a range is a single key, the run has it.
    pub touches: Vec<KeyRange>,
    /// The size of its keys and values, which is what merging it takes in memory.
    pub item_bytes: u64,
    /// Its change to the ledger of live items.
    pub ledger: Ledger,
}

/// A commit's index entries.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Chunk {
    pub segment: Segment,
    pub ledger: Ledger,
}

/// One step of merging the neighbouring sorted files that hold commits `first` to `last`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Slice {
    pub first: CommitNo,
    pub last: CommitNo,
    /// What the slice wrote, unless all its entries cancelled.
    pub output: Option<Segment>,
    /// Where the next slice starts. `None` ends the compaction.
    pub resume: Option<Position>,
    /// The ledger of the entries that went from the inputs to the output.
    pub moved: Ledger,
}

/// Space that has rested goes into the free tree, and the pool is refilled from it.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Settlement {
    pub root: Option<Ptr>,
    /// From resting into the tree.
    pub rested: ExtentSet,
    /// From the pool into the tree.
    pub spilled: ExtentSet,
    /// From the tree into the pool.
    pub drawn: ExtentSet,
    /// Resting space that the tree turned out to hold already: a double free, which is dropped.
    pub refused: ExtentSet,
    /// The tree's own blocks.
    pub space: Turnover,
}

/// Why a record can't be applied. Nothing has changed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[error("{0}")]
pub struct Refusal(pub String);

/// Refuses unless the condition holds.
macro_rules! require {
    ($condition:expr, $($why:tt)+) => {
        if !$condition {
            return Err($crate::record::Refusal(format!($($why)+)));
        }
    };
}
pub(crate) use require;
