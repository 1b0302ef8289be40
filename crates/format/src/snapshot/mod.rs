//! Snapshots: checkpoints that are kept.
//!
//! A snapshot's *image* is a whole [`State`](crate::state::State). Its catalog leads to the files and the index of that
//! moment, and its accounts say which space was in use. When such space is freed later, it goes into the *held tree* of
//! the newest snapshot, in place of the free tree. A held tree has the free tree's [items by address](crate::free).
//!
//! ```text
//! in use → resting → free tree
//!            ↓  ↑
//!          held tree → an earlier snapshot's held tree
//! ```
//!
//! The list is the state of the feature [`SNAPSHOTS`](crate::features::SNAPSHOTS).

mod schedule;

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::schedule::{Schedule, Series};
use crate::features::Features;
use crate::limits::MAX_NAME;
use crate::record::{Refusal, Turnover, require};
use crate::release::Since;
use crate::{CommitNo, ExtentSet, Ptr, SnapshotId, Timestamp};

/// The name in the root directory under which a mount shows them.
pub const DIRECTORY: &str = ".snapshots";
/// Not counting temporary ones. The list is in each checkpoint, and in each image.
pub const MAX_SNAPSHOTS: usize = 1024;
/// A temporary snapshot is kept for so long after its reader was last heard of.
pub const HOLD_TIME: Duration = Duration::from_secs(60);
/// How often a reader renews its hold.
pub const RENEWAL: Duration = Duration::from_secs(5);

impl SnapshotId {
    /// No two listed snapshots have the same. A mount makes inode numbers from it.
    pub fn short(self) -> u16 {
        self.0 as u16
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub id: SnapshotId,
    pub name: String,
    pub maker: Maker,
    pub created: Timestamp,
    /// It holds the commits up to this one.
    pub commit: CommitNo,
    /// Written twice, as a checkpoint is, into `image_space`.
    pub image: [Ptr; 2],
    pub image_space: ExtentSet,
    pub held: HeldTree,
    /// It stays in the list until its held tree is empty.
    pub is_deleted: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Maker {
    /// The token is the same in all attempts at one call.
    Call { token: u64 },
    /// The [`Series`] with this label.
    Schedule(String),
}

impl Maker {
    /// The leader makes and deletes these by itself too, for its readers. No [`Series`] has this label.
    pub const TEMPORARY: Self = Self::Schedule(String::new());
}

/// Freed space that a snapshot uses, and no later one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldTree {
    pub root: Option<Ptr>,
    pub bytes: u64,
}

/// What a user is told of a snapshot.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub id: SnapshotId,
    pub name: String,
    pub created: Timestamp,
    /// See [`Snapshot::held_bytes`].
    pub held_bytes: u64,
}

impl Snapshot {
    pub fn is_temporary(&self) -> bool {
        self.maker == Maker::TEMPORARY
    }

    pub fn summary(&self) -> Summary {
        Summary { id: self.id, name: self.name.clone(), created: self.created, held_bytes: self.held_bytes() }
    }

    /// What deleting it gives back, once no earlier snapshot is left.
    pub fn held_bytes(&self) -> u64 {
        self.held.bytes.saturating_add(self.image_space.bytes())
    }
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Snapshots {
    /// Oldest first.
    pub all: Vec<Snapshot>,
    last_id: SnapshotId,
    /// A held tree was damaged. So snapshots up to this one may use space that no tree lists.
    pub unlisted: Option<SnapshotId>,
}

/// A journal record's change to the list.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Step {
    /// Its image's space comes out of the pool.
    Made(Snapshot),
    Deleted(SnapshotId),
    /// Held trees are replaced. A deleted snapshot whose tree is now empty leaves the list, and its image is released too.
    Held {
        trees: Vec<(SnapshotId, HeldTree)>,
        /// From resting into the trees, and the other way.
        held: ExtentSet,
        released: ExtentSet,
        /// The trees' own blocks.
        space: Turnover,
    },
    /// This snapshot's held tree is damaged, and is dropped.
    Unlisted(SnapshotId),
    /// The free tree has been rebuilt, and has all that was [unlisted](Snapshots::unlisted).
    Relisted,
}

/// What a node asks of the leader. Each is safe to repeat, and the first three are answered with the named snapshots that there are afterwards.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Request {
    /// Gives the named ones.
    List {
        /// And the temporary ones that a reader may hold.
        with_held: Since<17, bool>,
    },
    Create {
        name: String,
        token: u64,
    },
    Delete(SnapshotId),
    /// Gives a temporary snapshot, which `token` then holds. With no `after`, all nodes commit for it first.
    /// Otherwise it has a later commit than that, or none is given yet.
    Take {
        token: u64,
        after: Option<CommitNo>,
        /// The reader. Each but root has only a share of the temporary snapshots.
        uid: Since<17, u32>,
    },
    /// Holds it for another [`HOLD_TIME`], and gives it unless it has been deleted.
    Renew {
        token: u64,
        id: SnapshotId,
        uid: Since<17, u32>,
    },
    Release {
        token: u64,
    },
}

/// Why a snapshot isn't made, deleted or opened. Nothing has changed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Problem {
    #[error(
        "a snapshot's name has 1 to {MAX_NAME} bytes, no `/` and no control character, and isn't `.` or `..`"
    )]
    BadName,
    #[error("a snapshot named {0:?} exists already")]
    Exists(String),
    #[error("there is no snapshot named {0:?}")]
    Missing(String),
    #[error(
        "the volume has {MAX_SNAPSHOTS} snapshots, which is the most; delete one (before `shoal upgrade`, temporary ones count too)"
    )]
    TooMany,
    #[error("the volume is too full for another snapshot; delete one, or some files")]
    NoSpace,
    #[error(
        "the volume has a `{DIRECTORY}` of its own in its root directory, where snapshots would appear; rename it first"
    )]
    DirectoryTaken,
    #[error("a node has yet to save its changes, so no snapshot was made; try again, or see `shoal status`")]
    NodeIsLate,
    #[error("only root may make or delete a snapshot (in a container, with CAP_SYS_ADMIN)")]
    NotRoot,
    #[error("the snapshot has been deleted")]
    Deleted,
    #[error("snapshots are read-only")]
    ReadOnly,
    #[error("too many readers hold temporary snapshots; try again")]
    TooManyReaders,
    #[error(
        "the temporary snapshot that was being read is gone, since the volume is nearly full or this node was away; try again"
    )]
    HoldLost,
}

pub fn check_name(name: &str) -> Result<(), Problem> {
    let is_bad = matches!(name, "" | "." | "..")
        || name.len() > MAX_NAME
        || name.contains(|letter: char| letter == '/' || letter.is_control());
    if is_bad { Err(Problem::BadName) } else { Ok(()) }
}

impl Snapshots {
    /// Those that aren't deleted, oldest first.
    pub fn live(&self) -> impl DoubleEndedIterator<Item = &Snapshot> {
        self.all.iter().filter(|snapshot| !snapshot.is_deleted)
    }

    pub fn newest(&self) -> Option<SnapshotId> {
        self.live().next_back().map(|it| it.id)
    }

    pub fn is_live(&self, id: SnapshotId) -> bool {
        self.all.binary_search_by_key(&id, |it| it.id).is_ok_and(|at| !self.all[at].is_deleted)
    }

    pub fn named(&self, name: &str) -> Option<&Snapshot> {
        self.live().find(|snapshot| snapshot.name == name)
    }

    /// Ids are given in order, so one that is missing after those of earlier times may be of a later one.
    fn may_have_lost_one_made_since(&self, time: Timestamp) -> bool {
        let earlier = self.all.iter().rfind(|it| it.created < time).map(|it| it.id).unwrap_or_default();
        self.live().filter(|it| it.id > earlier).count() as u64 != self.last_id.0 - earlier.0
    }

    /// The id for one more, if it may have this name.
    pub fn admit(&self, name: &str, maker: &Maker, features: &Features) -> Result<SnapshotId, Problem> {
        check_name(name)?;
        if self.named(name).is_some() {
            return Err(Problem::Exists(name.into()));
        }
        let mut ids = (self.last_id.next().0..u64::MAX).take(u16::MAX.into()).map(SnapshotId);
        let unused = ids.find(|id| self.all.iter().all(|other| other.id.short() != id.short()));
        // Release 0.2.0 would refuse a journal with more than the most in all, so this waits for `shoal upgrade`.
        let are_counted_apart = features.release().protocol >= 17;
        let is_alike =
            |it: &&Snapshot| !are_counted_apart || it.is_temporary() == (*maker == Maker::TEMPORARY);
        unused.filter(|_| self.live().filter(is_alike).count() < MAX_SNAPSHOTS).ok_or(Problem::TooMany)
    }

    /// The list after `step`, unless that doesn't fit it.
    pub(crate) fn after(mut self, step: &Step, features: &Features) -> Result<Self, Refusal> {
        match step {
            Step::Made(new) => {
                let id = self
                    .admit(&new.name, &new.maker, features)
                    .map_err(|problem| Refusal(problem.to_string()))?;
                require!(new.id == id && new.held == HeldTree::default(), "snapshot {} isn't new", new.id);
                self.last_id = id;
                self.all.push(new.clone());
            }
            Step::Deleted(id) => self.find(*id)?.is_deleted = true,
            Step::Held { trees, held, released, .. } => {
                let before = self.held_bytes();
                for (id, tree) in trees {
                    self.find(*id)?.held = *tree;
                    self.all.retain(|it| it.id != *id || !it.is_deleted || tree.root.is_some());
                }
                // It may come to less, since an extent that was freed twice is held once.
                let balances =
                    self.held_bytes().saturating_add(released.bytes()) <= before.saturating_add(held.bytes());
                require!(balances, "snapshots hold or release more than they were given");
            }
            Step::Unlisted(id) => {
                self.find(*id)?.held = HeldTree::default();
                self.unlisted = self.unlisted.max(Some(*id));
            }
            Step::Relisted => {
                require!(self.using_unlisted().next().is_none(), "a snapshot still uses unlisted space");
                self.unlisted = None;
            }
        }
        Ok(self)
    }

    /// Those that may use space which no tree lists.
    pub fn using_unlisted(&self) -> impl Iterator<Item = &Snapshot> {
        self.live().filter(|snapshot| Some(snapshot.id) <= self.unlisted)
    }

    pub fn held_bytes(&self) -> u64 {
        self.all.iter().map(Snapshot::held_bytes).fold(0, u64::saturating_add)
    }

    fn find(&mut self, id: SnapshotId) -> Result<&mut Snapshot, Refusal> {
        self.all
            .iter_mut()
            .find(|it| it.id == id)
            .ok_or_else(|| Refusal(format!("there is no snapshot {id}")))
    }
}
