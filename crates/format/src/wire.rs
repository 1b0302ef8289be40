//! The messages between a node and the server.
//!
//! Each is its length (`u32`, little-endian) and its encoding. A connection starts with an
//! [agreement](crate::release), a [`Hello`] and a [`Greeting`], and belongs to one incarnation and one term from
//! then on. Messages keep their order, which the lock protocol relies on.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use crate::accounts::SpaceUse;
use crate::catalog::{Part, Position};
use crate::features::Outdated;
use crate::file_lock::{FileLock, LockCall};
use crate::item::{OwnStamp, Stamp, Watch};
use crate::key::range;
use crate::limits::MAX_QUERY_TAGS;
use crate::lock::{Granted, LeafRef, Mode, Need, Recall, Release, RunRef, Trail};
use crate::record::{Commit, Refusal};
use crate::reservation::{Progress, Written};
use crate::shard::{self, Shard, TreeUpdate};
use crate::snapshot::{self, Snapshot};
use crate::spread::LockMap;
use crate::status::{DamageStatus, FileSector, Status};
use crate::tag::Change;
use crate::{
    CommitNo, ExtentSet, Incarnation, Ino, Key, KeyRange, Ptr, Slot, SnapshotId, Tag, Term, TreeVersion,
    VolumeId, release,
};

/// The leader speaks first, so that a hello is never older than its term. A connection can wait at a
/// standby's port for any time, and the node may take more locks from another leader meanwhile.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Invitation;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Hello {
    pub volume: VolumeId,
    /// That of the first disk's store, as last heard, or an image's history. A copy of a volume has the same id, and names the same leader.
    pub boot_id: u64,
    pub purpose: Purpose,
}

impl Hello {
    /// The member of `volume` whose [`Purpose::Resume`] begins with these bytes.
    pub fn resumer(front: &[u8], volume: VolumeId) -> Option<Incarnation> {
        const RESUME: u32 = 1;
        let ((of, _boot_id, variant, who), _) =
            crate::codec::decode_front::<(VolumeId, u64, u32, Incarnation)>(front, "hello").ok()?;
        (of == volume && variant == RESUME).then_some(who)
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Purpose {
    /// Become a new incarnation, or the one that an earlier attempt with this `token` was given.
    Join {
        name: String,
        token: u64,
        /// As for [`Purpose::Resume`].
        attempt: u64,
    },
    /// Carry on, holding these locks and no others.
    Resume {
        who: Incarnation,
        locks: Vec<(KeyRange, Mode)>,
        file_locks: Vec<FileLock>,
        /// Files whose sizes its kernel has lacked for so long that their writers may have been fenced.
        behind: Vec<Ino>,
        /// Rises with each hello. One that was overtaken by a later one says too little, and is refused.
        attempt: u64,
    },
    Status,
    /// Answered by [`Greeting::Obeyed`].
    Order(Order),
    /// A standby offers to merge and compact. [`crate::work`] has the rest of that conversation.
    Help {
        name: String,
        threads: u64,
    },
    /// A member's second connection, for the [calls of its searches](Call::is_for_search) alone. It
    /// carries no state: any of those calls can be made on either connection, and any number of times.
    Search(Incarnation),
    /// A standby, which listens at `address`, offers to answer searches. [`crate::follow`] has the rest.
    Follow {
        address: String,
    },
    /// A standby, which listens at `address`, offers to grant locks. [`crate::spread`] has the rest.
    ServeLocks {
        address: String,
    },
    /// A node's connection to a lock server. It gets no greeting.
    Locks(LocksHello),
    /// The warden of this member's mount. [`crate::warden`] has the rest.
    Warden(Incarnation),
    /// A member that has [forfeited](crate::forfeit) locks asks to be closed. Answered by [`Greeting::Fenced`].
    Retire(Incarnation),
    /// Answered by [`Greeting::Disks`].
    Disks,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct LocksHello {
    pub who: Incarnation,
    /// The id of the map. The node has closed every connection that it had under an earlier one.
    pub map: u64,
    /// All that it holds of this server's stripes.
    pub locks: Vec<(KeyRange, Mode)>,
    /// As for [`Purpose::Resume`].
    pub attempt: u64,
    /// As for [`ToServer::After`].
    pub after: CommitNo,
}

/// An operator's change to a running cluster. Each is safe to repeat.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Order {
    /// `serial` is drawn once for all attempts, and goes into the disk's label.
    AddDisk {
        address: String,
        serial: u64,
    },
    Evict(Incarnation),
    /// The keys of these damaged blocks are lost for good. It is refused if they hold up any inode that isn't listed.
    GiveUp(Vec<DamageStatus>),
    /// Turn on what this release adds. It is refused unless every process runs it.
    Upgrade(release::Release),
    /// Start a pass of the scrub, unless one is under way.
    Scrub,
    /// A stage of `shoal repair`, which this node runs.
    Repair {
        by: Incarnation,
        stage: crate::repair::Stage,
    },
    Keys(crate::machine_keys::KeyOrder),
    /// Turn on [`FLAGS`](crate::features::FLAGS).
    AllowFlags,
    /// Begin to empty a disk, or go on at another rate.
    RemoveDisk(crate::removal::Leaving),
    /// Cancel that.
    KeepDisk(usize),
}

/// Why an order isn't carried out.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Objection {
    pub why: String,
    /// It is worth giving again.
    pub may_pass: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "there is one for each connection")]
pub enum Greeting {
    /// The volume has been upgraded to a later release than the client's.
    Outdated(Outdated),
    /// Or another copy of it.
    WrongVolume,
    /// The incarnation is closed. `counter` is that of its last commit, if the server still knows.
    Fenced {
        counter: Option<u64>,
    },
    Welcome(Welcome),
    Status(Box<Status>),
    Obeyed(Result<(), Objection>),
    /// Like `Fenced`, but the node is not to join again.
    Evicted,
    /// The helping server may write as this incarnation, for as long as the connection lasts.
    Hired(Incarnation),
    /// The connection is ready for the calls of searches, or for those of a follower.
    Searching,
    /// No answer yet: a long hello is still arriving, or its locks are being entered. It promises nothing.
    Working,
    /// The node is to give up these locks, and say hello again.
    Forfeited(crate::forfeit::Forfeited),
    Disks(Vec<crate::disks::DiskReport>),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Welcome {
    pub who: Incarnation,
    pub slot: Slot,
    pub term: Term,
    /// How long after sending a heartbeat that is answered the node may trust its locks.
    pub lease: Duration,
    /// The leader takes a node for silent if its heartbeats come further apart than this.
    pub heartbeat: Duration,
    /// The longest [`Commit`] that the journal takes, encoded.
    pub max_commit: u64,
    pub news: News,
    /// Who grants the locks for as long as this connection lasts, if the leader doesn't.
    pub lock_map: Option<LockMap>,
    /// With this leader's own, before any inode has it.
    pub generations: release::Since<18, crate::generation::Generations>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum ToServer {
    Call {
        id: u64,
        call: Call,
    },
    /// Answered by a [`Grant`] of all the needs at once. They are all within one inode.
    Acquire {
        id: u64,
        needs: Vec<Need>,
    },
    /// For one name, or one inode's body. Locks it first if there is a `need`, by a [`Grant`] with this id.
    /// If the name leads to a file that nobody is using, another grants that. Then comes [`Reply::Found`].
    Look {
        id: u64,
        keys: KeyRange,
        need: Option<Need>,
    },
    /// Follows a path. Any locks come by [`Grant`]s with this id. Then comes [`Reply::Walked`].
    Walk {
        id: u64,
        walk: Walk,
    },
    /// At most [`Release::MAX_AT_ONCE`].
    Release(Vec<Release>),
    /// Has the [`Call::FileLock`] with this id answered now: by [`Reply::Busy`], if it still waits.
    Withdraw {
        id: u64,
    },
    /// All that was unlocked before the doubt arrived has been reported.
    CaughtUp(Ticket),
    /// The node's kernel has looked at the file again if the notice `is_heeded`, and otherwise has no need to.
    Noted {
        ticket: Ticket,
        is_heeded: bool,
        /// Those of the file that the kernel has.
        kept: Neighbours,
    },
    /// To a lock server: the node's last commit that was acknowledged. Nothing that follows takes effect until the
    /// server has that commit.
    After(CommitNo),
    /// To a lock server: its busy directories that were stamped since the last heartbeat.
    Stamped(Vec<Ino>),
    /// For a directory that the node holds jointly. [`Reply::Stamps`], or [`Reply::Busy`] if it must recall the writers.
    /// [`Reply::Done`] if it may ask again, once all nodes have declared their locks.
    /// If it only tells of a change: [`Reply::Done`], or [`Reply::Busy`] if it must tell again.
    Tally {
        id: u64,
        dir: Ino,
        own: OwnStamp,
    },
    /// The node's own stamp, or `None` if that is as committed. If it `is_final`, it stays so until the next grant of that lock.
    Stamp {
        ticket: Ticket,
        stamp: Option<Stamp>,
        is_final: bool,
    },
    /// To a lock server that has been silent. Answered by [`ToNode::Pong`].
    Ping,
    /// To the leader: the node has lost the lock server at this place in the map.
    LockServerLost(usize),
    /// To the leader, which keeps the files that these fenced incarnations had open. It `is_done` once it has locked them anew.
    Returned {
        was: Vec<Incarnation>,
        is_done: bool,
    },
    /// To the leader, since protocol 17: all the files that run as programs on the node, or are about to.
    Running(Vec<Ino>),
    /// To the leader, since protocol 18: the node ends this connection itself, and its process goes on.
    HangingUp,
    /// Answers [`ToNode::Dial`], with the places in its list of those that didn't answer.
    Dialled {
        ticket: u64,
        unreached: Vec<usize>,
    },
}

/// A path, from the directory `from`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Walk {
    pub from: Ino,
    pub names: Vec<Vec<u8>>,
    pub aim: Aim,
    /// For a mount, whose kernel will follow the path for this user. Each name and inode on it is locked, as far
    /// as the user plainly may go, and the answer only brings their items.
    pub for_user: Option<u32>,
}

impl Walk {
    pub const MAX_NAMES: usize = 64;
}

/// What is about to be done at the end of a path.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Aim {
    /// It is a directory, and only its number is wanted.
    Pass,
    Read,
    Write,
    /// The last name is to be made.
    Add,
    /// The last name is to be removed.
    Remove,
}

impl Aim {
    /// If so, that name isn't followed, and the path ends at its directory.
    pub fn changes_name(self) -> bool {
        matches!(self, Aim::Add | Aim::Remove)
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Walked {
    /// How many names were followed, and where they led.
    pub steps: usize,
    pub at: Ino,
    /// It has stopped only because that directory is another lock server's.
    pub goes_on: bool,
    /// For names and inodes that were granted on the way.
    pub found: Vec<Found>,
    /// In place of a [`Found`] for the file at the end: its items are just those that this leaf has in that range.
    pub unread: Option<LeafRef>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum ToNode {
    Reply {
        id: u64,
        reply: Reply,
    },
    Grant(Grant),
    Recall(Recall),
    /// Take over the orphans of this fenced incarnation.
    Sweep(Incarnation),
    /// A call is about to be refused because of one of the node's locks on the file. Answered by
    /// [`ToServer::CaughtUp`].
    Doubt(Ticket),
    /// Answered by [`ToServer::Noted`].
    Notice(Ticket, Notice),
    /// On a connection for searches: the leader is busy, and the server at this address would answer them.
    SearchAt(String),
    /// Other servers grant the locks from now on. The node is to connect again.
    LocksMoved,
    /// Answered by [`ToServer::Stamp`].
    StampWanted(Ticket),
    Pong,
    Watch(Watch),
    /// Answered by [`ToServer::Stamp`].
    WatchEnded(Ticket),
    /// A [`ToNode::Watch`], and the number of a [`ToNode::WatchEnded`] that the node may put off until its next change.
    BriefWatch(Watch, u64),
    /// From the leader, since protocol 18: these standbys may be about to grant locks. Does the node reach them?
    Dial {
        ticket: u64,
        servers: Vec<String>,
    },
}

/// A change to something that kernels keep with no lock.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    /// For every node.
    Owner,
    /// The file has grown to this size, and that is committed. For the nodes that may have it open.
    ///
    /// They answer without taking the lock, which the sender keeps until then. It may come late, or twice.
    Size(u64),
    /// The file has been made shorter. For the same nodes, which take the lock to have their kernels look.
    Shorter,
    /// Notices of any file's size may have been lost. For every node, which asks for [those that it needs](Call::Sizes).
    Lost,
    /// The directory has a new name or parent, or has been removed. For every node.
    Moved,
    /// A question, for the nodes that may have the file open. One heeds it if it has the other use.
    Wanted(Use),
    /// A question, for the same nodes. One heeds it if it would heed a [`Notice::Size`].
    Growing,
    /// A snapshot is about to be made. Every node commits, and then answers. If it `is_binding`, a silent one that may have changes is fenced.
    Commit { is_binding: bool },
    /// A snapshot has been made or deleted. For every node.
    Snapshots { newest: Option<SnapshotId> },
    /// The totals are about to be read. Every node commits, and then answers. If it is about a directory, that is about
    /// to get another place or other permissions, and only changes beneath it need be committed.
    Counting,
    /// A quota has changed. Every node gets the news, and then answers.
    Quotas,
    /// These bytes are about to change. For the holders of the file's [watch key](Key::watch). One heeds it if it watches any page.
    Overwriting(Range<u64>),
    /// A snapshot's image is about to be taken. Every node begins no change for so long, commits, and then answers.
    Pause(Duration),
    /// Ends that early. It gets no answer.
    Resume,
    /// The directory is about to leave or take these names, each in its parent. Every node keeps paths out of those for a while, and then answers.
    Cordon { id: u64, dir: Ino, places: Vec<(Ino, Vec<u8>)> },
    /// Ends that early.
    EndOfCordon(u64),
}

/// A file can't be run and written at once, nor be protected while it may be mapped.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Use {
    Running,
    Writing,
    /// Writing, by a descriptor that could be mapped for it.
    Mapping,
    /// Making it immutable.
    Protecting,
}

impl Notice {
    /// The nearest to it that a peer of this protocol knows.
    pub fn in_protocol(&self, protocol: u32) -> Self {
        match self {
            Notice::Pause(_) | Notice::Resume if protocol < 17 => Notice::Counting,
            Notice::Cordon { .. } | Notice::EndOfCordon(_) if protocol < 17 => Notice::Growing,
            known => known.clone(),
        }
    }

    pub fn asks_for_commit(&self) -> bool {
        matches!(self, Notice::Commit { .. } | Notice::Counting | Notice::Pause(_))
    }

    pub fn is_for_all(&self) -> bool {
        matches!(
            self,
            Notice::Owner
                | Notice::Moved
                | Notice::Cordon { .. }
                | Notice::EndOfCordon(_)
                | Notice::Lost
                | Notice::Commit { .. }
                | Notice::Snapshots { .. }
                | Notice::Counting
                | Notice::Quotas
                | Notice::Pause(_)
                | Notice::Resume
        )
    }
}

/// Some of the 64 files whose numbers differ from a given file's only in their last six bits.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Neighbours(u64);

impl Neighbours {
    pub const ALL: Self = Self(u64::MAX);

    pub fn first(ino: Ino) -> Ino {
        Ino(ino.0 & !63)
    }

    pub fn all(ino: Ino) -> impl Iterator<Item = Ino> {
        (ino.0 & !63..=ino.0 | 63).map(Ino)
    }

    /// Those of `ino` that are `wanted`.
    pub fn of(ino: Ino, wanted: impl Fn(Ino) -> bool) -> Self {
        Self(Self::all(ino).filter(|ino| wanted(*ino)).map(|ino| 1 << (ino.0 & 63)).sum())
    }

    pub fn contains(self, ino: Ino) -> bool {
        self.0 & 1 << (ino.0 & 63) != 0
    }

    #[must_use]
    pub fn with(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    #[must_use]
    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

fn are_in_order(leaves: &[LeafRef]) -> bool {
    leaves.is_sorted_by(|a, b| a.range.end <= b.range.start)
}

impl ToNode {
    /// Whether it has the shape that a node relies on. Whether it is true, a node can't tell.
    pub fn is_sound(&self) -> bool {
        match self {
            ToNode::Grant(Grant { ranges, fresh, main, .. }) => {
                let is_granted = |inos: &Range<Ino>| match &ranges[..] {
                    [only] => only.range == range::inodes(inos.clone()) && only.mode == Mode::Exclusive,
                    _ => false,
                };
                shard::are_sound(&main.0.shards)
                    && ranges.iter().all(|granted| {
                        !granted.range.is_empty() && are_sound(&granted.runs) && are_in_order(&granted.leaves)
                    })
                    && fresh.as_ref().is_none_or(is_granted)
            }
            ToNode::Recall(recall) => !recall.range.is_empty() && range::covers(&recall.wish, &recall.range),
            ToNode::Reply { reply, .. } => match reply {
                Reply::News(news) | Reply::Committed { news, .. } => shard::are_sound(&news.main.0.shards),
                Reply::Located { shards, runs, leaves, .. } => {
                    shard::are_sound(shards) && are_sound(runs) && are_in_order(leaves)
                }
                Reply::Walked(Walked { unread: Some(leaf), .. }) if leaf.range.is_empty() => false,
                Reply::Found(all) | Reply::Walked(Walked { found: all, .. }) => {
                    all.iter().all(|found| found.items.is_sorted_by(|a, b| a.0 < b.0))
                }
                Reply::Matched(Matched { inos, trails, .. }) => {
                    inos.is_sorted_by(|a, b| a < b) && [0, inos.len()].contains(&trails.len())
                }
                Reply::Snapshot { sources, .. } => sources.iter().all(|tag| {
                    tag.recent.is_sorted_by(|a, b| a.0 < b.0) && tag.origins.len() == tag.bodies.len()
                }),
                _ => true,
            },
            ToNode::LocksMoved | ToNode::Pong | ToNode::StampWanted(_) | ToNode::Dial { .. } => true,
            ToNode::Watch(_) | ToNode::WatchEnded(_) | ToNode::BriefWatch(..) => true,
            ToNode::Sweep(_) | ToNode::Doubt(_) | ToNode::Notice(..) | ToNode::SearchAt(_) => true,
        }
    }
}

fn are_sound(runs: &[RunRef]) -> bool {
    runs.iter().all(|run| !run.range.is_empty())
}

/// Pairs a node's answer with the server's question about a file.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Ticket {
    pub ino: Ino,
    pub number: u64,
}

/// A call may be sent again on a new connection, so each is safe to repeat.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "few calls are in memory at once")]
pub enum Call {
    /// Renews the lease, and names the busy directories stamped since the last. [`Reply::News`],
    /// which may wait for the leader's next regular beat unless it is `urgent`.
    Heartbeat {
        stamped: Vec<Ino>,
        urgent: bool,
        has_unsafe_sendfile: bool,
        served: crate::status::Served,
        /// The quotas under which it has had changes for longer than a commit should take.
        behind: release::Since<17, Vec<crate::quota::Subject>>,
        presses: release::Since<17, Presses>,
        /// The quotas beyond which it is overwriting files, or has just taken the room of such files.
        overwriting: release::Since<17, Vec<(crate::quota::Subject, crate::quota::Overwriting)>>,
    },
    /// [`Reply::Committed`] once it is durable. With it goes each disk's progress after the commit's flush.
    /// Last come the sizes in it that the node will announce next.
    Commit(Commit, Vec<Progress>, DirectoryChanges, Vec<(Ino, u64)>),
    /// [`Reply::Space`] or [`Reply::Full`].
    Space(SpaceCall),
    /// Gives back space that is unused, if there have been just so many grants for each purpose. So a call that is sent
    /// again can't take the same space out of a later grant. [`Reply::Done`].
    ReturnSpace { space: ExtentSet, heard: [u64; 3] },
    /// Answered by a [`Grant`] with `fresh` set, or by [`Reply::Inodes`] if the locks are spread.
    Inodes { count: u64 },
    /// To a lock server, for numbers that were given under the same map. Answered by a [`Grant`] with `fresh` set, or by
    /// [`Reply::Busy`] if anybody has locked them.
    Claim(Range<Ino>),
    /// Where these entries of the index are, as of the latest commit. [`Reply::Snapshot`] or [`Reply::Busy`].
    Snapshot(Vec<Sought>),
    /// The runs that touch these ranges, in the given view or else the latest. [`Reply::Located`],
    /// or [`Reply::Busy`] if that view is too old.
    Locate { ranges: Vec<KeyRange>, view: Option<View> },
    /// The sweep is committed. [`Reply::Done`].
    Swept(Incarnation),
    /// Everything is committed, and no more I/O will be sent. [`Reply::Done`].
    Leave { has_orphans: bool },
    /// Answered in the order in which they take effect.
    FileLock(LockCall),
    /// This block of the index doesn't match, though it is in use. [`Reply::Done`].
    Damaged(Ptr),
    /// Nor does this sector of a file. [`Reply::Done`] once the leader has looked into it.
    DamagedData(FileSector),
    /// [`Reply::Done`] once the other nodes know, or [`Reply::Unheeded`]. For an owner, [`Reply::Kept`].
    Announce(Ino, Notice),
    /// Merge all sorted files into one. [`Reply::Done`] once that has begun.
    CompactIndex,
    /// Reading this key has failed. [`Reply::News`] once the leader has tried the damaged blocks again, and
    /// merged what waited for any that now read right. Damage that it didn't know of, it looks into.
    Recheck(Key),
    /// [`Reply::News`], once there is [`Room`], or none is about to be made.
    Room { is_deleting: bool },
    /// [`Reply::Matched`], as of the latest commit; [`Reply::Busy`]; or [`Reply::Done`] if the node must do it itself.
    Match(Matching),
    /// These directories and those above them, up to `top`. The view is as for [`Call::Locate`].
    /// [`Reply::Directories`] or [`Reply::Busy`].
    Directories { dirs: Vec<Ino>, top: Ino, view: Option<View> },
    /// [`Reply::Sizes`], as of the latest commit.
    Sizes(Vec<Ino>),
    /// [`Reply::News`], once so many bytes are free, or the space of what was deleted has stopped coming back.
    FreeSpace { bytes: u64 },
    /// These items have been shortened, and that is committed. [`Reply::Keys`] of the next.
    LongItems { done: Vec<Key> },
    /// [`Reply::SnapshotList`].
    ManageSnapshots(snapshot::Request),
    /// For a standby's cache: blocks that a commit is writing, or their fronts. [`Reply::Done`].
    Cache(Vec<(Ptr, Bytes)>),
    /// [`Reply::Totals`].
    Totals(crate::totals::Request),
    /// [`Reply::Keys`] of spans with data on the disk that is leaving.
    SpansToMove,
    /// [`Reply::Done`] once it is durable.
    KernelFiles(std::sync::Arc<crate::kernel_files::KernelFiles>),
    /// [`Reply::Done`] once it is durable.
    OpenFiles(crate::open_files::OpenFiles),
}

/// What a silent node may lose for another's sake. That one's programs must be waiting for it, and it must reach every store.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Presses {
    ForNothing,
    ForFileLocks,
    #[default]
    ForAnyLock,
}

impl Call {
    pub const MAX_SIZES: usize = 256;

    pub fn is_for_search(&self) -> bool {
        matches!(self, Self::Snapshot(_) | Self::Match(_) | Self::Locate { .. } | Self::Directories { .. })
    }
}

/// What a commit does to the [outlines](crate::inode::with_outline) of directories. It is not journalled.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct DirectoryChanges {
    /// Every directory that had an outline, and now has another or none.
    pub altered: Vec<Ino>,
    /// Any of the new outlines.
    pub outlines: Vec<(Ino, Bytes)>,
}

/// Asks for the first files that have all of some tags.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Matching {
    /// With each, in order, the files that have it or lack it whatever the index says.
    pub tags: Vec<(Tag, Vec<(Ino, bool)>)>,
    pub after: Ino,
    pub most: usize,
    /// Whether their inodes will be read.
    pub trails: bool,
    /// If outlines will do for that: the directory that is searched, and any further ones whose outlines are needed.
    pub outlines: Option<(Ino, Vec<Ino>)>,
}

impl Matching {
    /// The most files, and the most overrides of a tag.
    pub const MOST: usize = 1024;
    pub const MAX_OVERRIDES: usize = 16 << 10;
    /// Inodes this close are located as one range.
    pub const NEAR: u64 = 64;

    pub fn is_sound(&self) -> bool {
        let are_sound = |overrides: &[(Ino, bool)]| {
            overrides.len() <= Self::MAX_OVERRIDES && overrides.is_sorted_by(|a, b| a.0 < b.0)
        };
        (1..=MAX_QUERY_TAGS).contains(&self.tags.len())
            && (1..=Self::MOST).contains(&self.most)
            && self.tags.iter().all(|(_, overrides)| are_sound(overrides))
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Matched {
    /// Unless the server has made sure that this term is the latest. The node then must, by asking the disk.
    pub unconfirmed: Option<Term>,
    /// In order.
    pub inos: Vec<Ino>,
    /// No other match is at or below this. `None` if there is no other at all.
    pub progress: Option<Ino>,
    pub view: View,
    /// To each of their inodes in that view, or to none.
    pub trails: Vec<Trail>,
    /// In place of the trails: the outline of each that exists, and those of any directories above them.
    pub outlines: Vec<(Ino, Option<Bytes>)>,
    pub cost: Cost,
}

/// Asks for at least one extent, and up to about `bytes`.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct SpaceCall {
    pub purpose: SpaceUse,
    /// The grants for this purpose that the node has heard of. If there is one more, that is the answer.
    pub heard: u64,
    pub bytes: u64,
    /// If no large extent is to be had, extents this long will do.
    pub crumb: u64,
    /// The data replaces as much that is then freed, so the reserve may lend it exactly `bytes`.
    pub is_loan: bool,
    /// A call that adds fails without it. So it is worth waiting for the space of what has been deleted.
    pub is_last_hope: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Reply {
    News(News),
    Committed {
        number: CommitNo,
        news: News,
    },
    Space(ExtentSet),
    Full,
    /// Numbers that were never used, all in one stripe. They have yet to be [claimed](Call::Claim).
    Inodes(Range<Ino>),
    Snapshot {
        /// One for each that was sought.
        sources: Vec<Sources>,
        /// No file has this inode number yet, or a later one.
        end: Ino,
        cost: Cost,
    },
    Located {
        view: View,
        /// Those that hold the ranges.
        shards: Vec<Arc<Shard>>,
        runs: Vec<RunRef>,
        leaves: Vec<LeafRef>,
    },
    /// For the keys that were asked for, for a further grant, and for the node's own stamp under either.
    Found(Vec<Found>),
    Walked(Walked),
    /// All of a directory's, as one.
    Stamps(Stamp),
    /// Try again later.
    Busy,
    Done,
    Refused(Refusal),
    InTheWay(FileLock),
    Deadlock,
    /// The notice concerned nobody.
    Unheeded,
    /// All know of the new owner. Other nodes' kernels may have these of the file's neighbours, and have no others.
    Kept(Neighbours),
    Matched(Matched),
    Directories {
        view: View,
        /// In no order. Any may be missing.
        outlines: Vec<(Ino, Bytes)>,
        cost: Cost,
    },
    /// One for each file. It is 0 if that is gone, or can't be read.
    Sizes(Vec<u64>),
    Keys(Vec<Key>),
    /// Oldest first.
    SnapshotList(Result<Vec<Snapshot>, snapshot::Problem>),
    Totals(Result<crate::totals::Answer, crate::quota::Problem>),
    /// Some node has yet to commit, so the call is to be made again. The text says which, for the user. Since protocol 17.
    Late(String),
}

impl Reply {
    /// What the leader spent on answering a search.
    pub fn cost_mut(&mut self) -> Option<&mut Cost> {
        match self {
            Reply::Snapshot { cost, .. }
            | Reply::Matched(Matched { cost, .. })
            | Reply::Directories { cost, .. } => Some(cost),
            _ => None,
        }
    }
}

/// What a search has taken, in all processes together. It is only reported.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cost {
    /// In a row: to the leader and to the disks, and the leader's own to the disks.
    pub round_trips: u64,
    /// Between the node and the leader, either way.
    pub messages: u64,
    pub message_bytes: u64,
    pub reads: u64,
    pub bytes_read: u64,
    /// How often it had its own node commit first. What that took is in none of the other counts.
    pub syncs: u64,
}

impl Cost {
    pub const ROUND_TRIP: Cost =
        Cost { round_trips: 1, messages: 0, message_bytes: 0, reads: 0, bytes_read: 0, syncs: 0 };
}

impl std::ops::Add for Cost {
    type Output = Cost;

    fn add(self, other: Cost) -> Cost {
        Cost {
            round_trips: self.round_trips.saturating_add(other.round_trips),
            messages: self.messages.saturating_add(other.messages),
            message_bytes: self.message_bytes.saturating_add(other.message_bytes),
            reads: self.reads.saturating_add(other.reads),
            bytes_read: self.bytes_read.saturating_add(other.bytes_read),
            syncs: self.syncs.saturating_add(other.syncs),
        }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Grant {
    pub id: u64,
    /// Counts the grants on this connection from 1.
    pub serial: u64,
    pub ranges: Vec<Granted>,
    /// Inode numbers that were never used, which the one range covers. They need no reading.
    pub fresh: Option<Range<Ino>>,
    pub main: TreeUpdate,
    /// The last commit that the server had. What it reads for this request is as of that one, or later.
    pub upto: CommitNo,
}

/// All the items in `keys`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Found {
    pub keys: KeyRange,
    pub items: Vec<(Key, Arc<[u8]>)>,
}

impl Found {
    pub const MAX_BYTES: usize = 16 << 10;
}

/// What every node wants to know, sent whenever there is a reply to put it in.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct News {
    pub main: TreeUpdate,
    pub last_commit: CommitNo,
    /// Where the backlog is between its soft limit (0) and its hard limit ([`News::STOP`]).
    pub pressure: u16,
    pub total_bytes: u64,
    /// What is left for files, the reserve aside.
    pub free_bytes: u64,
    pub inodes: u64,
    /// The index of the last disk on which space is given out.
    pub last_disk: usize,
    pub room: Room,
    pub written: Option<Written>,
    /// Some fenced node may come back, so deletions may have to wait.
    pub is_any_away: bool,
    /// The volume lacks the feature [`RESERVE`](crate::features::RESERVE).
    pub is_read_only: bool,
    /// The leader wants [`Call::LongItems`].
    pub has_long_items: bool,
    pub removal: crate::removal::RemovalNews,
    pub newest_snapshot: Option<SnapshotId>,
    pub quotas: crate::quota::Bulletin,
    /// How many keys are revoked. The first disk says which.
    pub revoked: crate::release::Since<17, usize>,
    /// The part of `free_bytes` that the file systems beneath sparse disks have no room for.
    pub unbacked_bytes: release::Since<17, u64>,
    /// The volume has the feature for [`Call::KernelFiles`].
    pub wants_kernel_files: release::Since<17, bool>,
    /// Likewise for [`Call::OpenFiles`].
    pub wants_open_files: release::Since<18, bool>,
}

/// How much a node's uncommitted changes may cost, for the leader to be sure of space to merge them.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Room {
    pub adding: u64,
    pub deleting: u64,
    /// What counts as deleting may also make an inode's times take more bytes.
    pub allows_longer_times: crate::release::Since<17, bool>,
}

impl News {
    pub const STOP: u16 = 1000;
}

/// The items as of one commit: a main tree, and the runs after it up to `upto`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    pub main: TreeVersion,
    pub upto: CommitNo,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Sought {
    Tag(Tag),
    /// Whole tags, as many as lie there. The node reads the chunks for these itself.
    Stretch(Range<Position>),
}

/// Which sorted file a body is of: its first and last commits, and its tier. A file that takes another's place differs in one of those.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin(pub CommitNo, pub CommitNo, pub u8);

/// All the index entries that were [`Sought`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sources {
    /// For each body that may hold some, the parts that may, in order. The oldest body is first.
    pub bodies: Vec<Vec<Part>>,
    /// One for each of those.
    pub origins: Vec<Origin>,
    /// Those that the server found in chunks, summed and in inode order.
    pub recent: Vec<(Ino, Change)>,
}
