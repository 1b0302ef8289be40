//! Journal records: every way in which the volume's state can change.
//!
//! The [`State`](crate::state::State) is the last checkpoint with the records since applied in order, and nothing else.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::accounts::SpaceUse;
use crate::catalog::{Position, Segment};
use crate::limits::MAX_KEY;
use crate::release::Release;
use crate::repair::Correction;
use crate::scrub::Scrub;
use crate::shard::Shard;
use crate::snapshot::Step;
use crate::state::ListedDisk;
use crate::totals::{self, Sums};
use crate::{CommitNo, Extent, ExtentSet, Incarnation, Ino, Key, KeyRange, Ledger, Ptr, TreeVersion};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Record {
    Retired0(Retired),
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
    /// Some shards of the main tree change. That also frees the runs that are no longer needed, which `space` doesn't list.
    Merged {
        merge: Merge,
        space: Turnover,
    },
    /// One slice of a compaction is published.
    Compacted {
        slice: Slice,
        space: Turnover,
    },
    /// The free tree changes.
    Settled(Settlement),
    Retired10(Retired),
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
    /// A standby joins as the next incarnation, to merge and compact for the leader. It takes no locks.
    HelperJoined {
        name: String,
    },
    /// A helping server gives back part of its grant, which it has no unflushed writes in.
    SpaceReturned {
        by: Incarnation,
        space: ExtentSet,
    },
    /// A node joins, as the next incarnation and in the lowest free slot. `token` is the same in all its attempts to join.
    NodeJoined {
        name: String,
        token: u64,
    },
    /// The area that holds no checkpoint gains space from the pool, or gives some up.
    CheckpointResized {
        area: usize,
        space: Turnover,
    },
    Retired23(Retired),
    /// Like `Closed` with orphans, for a node that may come back. No file that it may have open is freed for so long.
    Away {
        who: Incarnation,
        left: Duration,
    },
    /// So much of that time is left. Zero ends it.
    StillAway {
        who: Incarnation,
        left: Duration,
    },
    /// Where a later leader finds the warden of this node's mount.
    WardenListens {
        who: Incarnation,
        at: SocketAddr,
    },
    /// The segment with this root, which a compaction is reading, gives up leaves that have been passed.
    /// Or any segment is replaced by a copy, since its disk is leaving.
    SegmentCut {
        root: Ptr,
        segment: Segment,
        space: Turnover,
    },
    /// From here on the volume has this [feature](crate::features).
    FeatureOn {
        name: String,
    },
    /// An entry of the table of disks is made, or replaced.
    DiskListed(ListedDisk),
    /// The snapshots change, or the space that they hold.
    Snapshots(Step),
    /// From here on no older release may use the volume.
    Upgraded(Release),
    /// The totals are corrected, or a user's quota changes.
    Totals(totals::Step),
    Scrubbed(Scrub),
    /// A node begins to [forfeit](crate::forfeit) locks, or has given up all that it forfeited under this token.
    Forfeit {
        who: Incarnation,
        token: u64,
        is_over: bool,
    },
    Corrected(Correction),
    Keys(crate::machine_keys::KeyChange),
    Removal(crate::removal::Step),
    KernelFiles {
        who: Incarnation,
        list: Arc<crate::kernel_files::KernelFiles>,
    },
    /// The inodes that are given out from now on have this [generation](crate::generation).
    Generation(u32),
    /// This node's link has begun to lose packets, or has ceased to.
    LinkLossy {
        who: Incarnation,
        is_lossy: bool,
    },
    OpenFiles {
        who: Incarnation,
        step: crate::open_files::Step,
    },
}

/// Keeps the number of a kind of record that is no longer written. There is no such value.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum Retired {}

impl Record {
    /// The space that this record lists, and that starts to rest with it, but for what snapshots release.
    pub fn freed(&self) -> Option<&ExtentSet> {
        match self {
            Record::Reclaimed { space, .. }
            | Record::SpaceReturned { space, .. }
            | Record::Corrected(Correction::Freed(space)) => Some(space),
            Record::Committed { commit, .. } => Some(&commit.freed),
            Record::Merged { space, .. }
            | Record::Compacted { space, .. }
            | Record::Reindexed { space, .. }
            | Record::SegmentCut { space, .. }
            | Record::CheckpointResized { space, .. }
            | Record::Snapshots(Step::Held { space, .. })
            | Record::Settled(Settlement { space, .. }) => Some(&space.freed),
            _ => None,
        }
    }
}

/// What the server's own work did to the disk's space.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Turnover {
    /// Out of the grant of the helping server that did the work, or else out of the pool.
    pub used: ExtentSet,
    pub helper: Option<Incarnation>,
    pub freed: ExtentSet,
}

impl Turnover {
    pub fn from_pool(used: ExtentSet, freed: ExtentSet) -> Self {
        Self { used, helper: None, freed }
    }
}

/// New shards, in place of the neighbours that hold the same keys.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Merge {
    /// The main tree that it was planned on. It is refused if any of its shards has changed since.
    pub based_on: TreeVersion,
    /// All have the same merge point. Their versions are set as the record is applied.
    pub shards: Vec<Arc<Shard>>,
    /// Items put in the leaves, less items taken out.
    pub leaves: Ledger,
}

/// One atomic set of whole operations by one node. All that it points to is flushed already.
#[derive(Debug, Clone)]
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
    /// Its change to the totals. The leader drops this while the volume lacks that feature.
    pub sums: Option<Sums>,
}

/// A commit's chunk and sums, as they are stored. With no sums, this has the bytes of an `Option<Chunk>`.
#[derive(Serialize, Deserialize)]
enum Extras<C, S> {
    Neither,
    Chunk(C),
    Sums(Option<C>, S),
}

impl Serialize for Commit {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { counter, run, chunk, data, freed, inodes, sums } = self;
        let extras = match sums {
            Some(sums) => Extras::Sums(chunk.as_ref(), sums),
            None => chunk.as_ref().map_or(Extras::Neither, Extras::Chunk),
        };
        (counter, run, extras, data, freed, inodes).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Commit {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (counter, run, extras, data, freed, inodes) = Deserialize::deserialize(deserializer)?;
        let (chunk, sums) = match extras {
            Extras::Neither => (None, None),
            Extras::Chunk(chunk) => (Some(chunk), None),
            Extras::Sums(chunk, sums) => (chunk, Some(sums)),
        };
        Ok(Self { counter, run, chunk, data, freed, inodes, sums })
    }
}

impl Commit {
    /// Refuses what no node can have meant, and what would trip up those who trust the catalog.
    /// Inode numbers from `next_ino` on are nobody's yet.
    pub(crate) fn check_shape(&self, next_ino: Ino) -> Result<(), Refusal> {
        // The most that LZ4 and shared prefixes together can hide in a byte, and far from overflow.
        let can_hold = |space: &ExtentSet, count: u64| count >> 20 <= space.bytes() && count < 1 << 40;
        if let Some(run) = &self.run {
            let (Run { root, space, touches }, item_bytes) = (&**run, run.item_bytes());
            require!(space.contains(root.extent()), "a run's root is outside its space");
            require!(can_hold(space, item_bytes), "a run of {item_bytes} bytes");
            let disjoint = touches.windows(2).all(|pair| pair[0].keys.end <= pair[1].keys.start);
            let is_sound =
                |Touch { keys, .. }: &Touch| !keys.is_empty() && keys.start.rest.len() <= MAX_KEY / 2;
            require!(disjoint && touches.iter().all(is_sound), "a run's ranges are out of order");
            let is_granted = touches.last().is_some_and(|last| last.keys.end <= Key::inode(next_ino));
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

/// A commit's items: a small immutable tree, in which a deleted key holds a tombstone, and each entry has the
/// hash of the item that it replaces.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Run {
    pub root: Ptr,
    pub space: ExtentSet,
    /// Sorted, disjoint ranges that hold all its keys. Only readers of these consult the run.
    pub touches: Vec<Touch>,
}

/// One of a run's ranges. If it is a single key, the run has that key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Touch {
    pub keys: KeyRange,
    /// The size of the run's keys and values in it, which is what merging them takes in memory.
    pub bytes: u64,
    /// Their change to the ledger of live items. From these, the leader knows what any shard's merge must come to.
    pub ledger: Ledger,
}

impl Run {
    pub fn item_bytes(&self) -> u64 {
        self.touches.iter().fold(0, |sum, touch| sum.saturating_add(touch.bytes))
    }

    pub fn ledger(&self) -> Ledger {
        self.touches.iter().map(|touch| touch.ledger).sum()
    }

    /// Those that overlap `keys`.
    pub fn touches_within(&self, keys: &KeyRange) -> &[Touch] {
        let rest = &self.touches[self.touches.partition_point(|touch| touch.keys.end <= keys.start)..];
        &rest[..rest.partition_point(|touch| touch.keys.start < keys.end)]
    }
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
