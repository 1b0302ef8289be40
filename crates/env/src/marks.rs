//! Counters of notable events. Operators see them, and a test uses them to prove that the rare
//! branch it aims at really ran.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use shoal_format::Incarnation;
use strum::{EnumCount, EnumIter, IntoEnumIterator, IntoStaticStr};

#[derive(Debug, Clone, Copy, PartialEq, Eq, EnumCount, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Mark {
    // At the disk.
    FencedIoRefused,
    WritesResent,
    StoreSilent,
    /// A client has followed a disk to the other store of its pair.
    StoreFollowed,
    /// A store has held an answer back until its next beat.
    StoreLeaseLapsed,
    /// A disk answered a read with an error.
    ReadError,
    HandshakeEvicted,
    /// What a node has served, snapshots included.
    FileRead,
    FileBytesRead,
    SearchServed,

    // In the server.
    ElectionWon,
    TookLead,
    /// It began with the state that it had been following, and not with the checkpoint.
    HeadStart,
    SteppedAside,
    /// A leader has given up the lead because one of its threads stood still.
    LeaderStalled,
    /// A server couldn't lead because of read errors, and will try again.
    LeadRetried,
    /// A standby has taken over from a leader that was alive, but didn't reach every disk.
    CutOffLeaderReplaced,
    LeaderFoundGone,
    /// A node that was needed was given more time, because the leader had been out of touch with everybody.
    OutageExcused,
    /// A silent node's locks were needed, and it kept them because its link loses packets.
    LossExcused,
    /// The files that a fenced node had open are no longer kept for it, since it is back or has ended.
    OpenFilesReleased,
    /// A leader has outlasted the longer leases of its predecessors.
    LeaseShortened,
    JournalBatch,
    JournalRecord,
    CheckpointBegun,
    Checkpoint,
    Commit,
    DuplicateCommit,
    DuplicateGrant,
    /// A message that asks for locks, or for items.
    LockRequest,
    /// The leader has handed the locks to standbys, or taken them back.
    LocksSpread,
    /// A standby was given no locks, because some node couldn't reach it.
    StandbyUnreached,
    LocksTakenBack,
    /// A map has given a busy directory a lock server apart from its stripe.
    DirectorySingledOut,
    /// A lock server had to wait for a node's commit to reach its copy of the state.
    LockServerBehind,
    /// A path went on at another lock server.
    WalkHandedOn,
    LockGranted,
    LockRecalled,
    LockReleased,
    /// A step of the work that was too much for the request that caused it.
    LockWorkDeferred,
    /// A step in entering the locks of a hello, other than the first.
    LongDeclarationStep,
    /// A node has looked whether it can answer a recall, or give up a lock unasked.
    RecallExamined,
    IdleLockExamined,
    Look,
    /// The leader has followed a path for a node.
    Walk,
    /// It had to wait for a name that somebody might have changed.
    WalkWaited,
    /// It has locked every step of a path, for a mount.
    PathLocked,
    /// It has left the node to read the file at a path's end.
    LeafLeftToNode,
    LocksRedeclared,
    /// A node declared a lock that another holds. Always a bug.
    LocksClashed,
    DirectoryBusy,
    /// A node asked for a busy directory's times, or told of a change there.
    Tally,
    /// It was given leave to do without asking.
    DirectoryWatched,
    /// The same, for one change.
    DirectoryWatchedBriefly,
    /// A listing has gone over to reading views.
    ListedFromView,
    /// The blocks of its view had been reused, and it took a later one.
    ListingOvertaken,
    /// Counts the names that were fetched ahead of the calls on them.
    NamesForeseen,
    /// The same for directories, ahead of a walk through a tree.
    DirectoriesForeseen,
    NameFilterBuilt,
    /// A name was granted along with the word that it doesn't exist.
    VacancyGranted,
    NodeFenced,
    LocksForfeited,
    NodeRestored,
    EvictionBegun,
    DiskOffered,
    DiskAdded,
    MergeBegun,
    MergeRound,
    MergeRoundShrunk,
    /// A round left changes in the middle level.
    MiddleLevel,
    /// A merge met a block that it couldn't read, and left its keys to wait.
    DamageFound,
    /// The leader has confirmed that a file's data doesn't read right.
    DataDamageFound,
    DamageMended,
    DamageGivenUp,
    /// A repair has ended.
    Repaired,
    ShardSplit,
    ShardsJoined,
    /// A run's range crossed from one shard into the next, so they had to be merged in one job.
    ShardsMergedTogether,
    HelperHired,
    /// A helping server broke off, fell silent, was slow or returned something wrong.
    HelperDismissed,
    /// A helping server's merge or slice of a compaction was accepted.
    HelperJobDone,
    /// Counted by the helping server itself, as is the next.
    HelperMergeBegun,
    HelperSliceBegun,
    /// A helping server did something wrong on purpose, for a test.
    HelperMisbehaved,
    HelperTooSlow,
    /// What a helping server returned was wrong.
    HelperRefused,
    /// The leader does a job that a helping server didn't finish.
    HelperJobRedone,
    /// Counts the bytes that merges have written.
    BytesMerged,
    /// Of processor time, in the merges that this process has done itself.
    MergeNanoseconds,
    CompactionBegun,
    IndexFrozen,
    IndexRebuilt,
    FreeTreeRebuilt,
    /// The leader counted the inodes, to make the totals exact.
    Recounted,
    /// The totals didn't tell how much a directory holds.
    CountedByWalk,
    QuotaRefused,
    /// A node took over a directory that a lost one was relabelling.
    RelabellingAdopted,
    SnapshotMade,
    /// Freed bytes went into a held tree, from a deleted snapshot's into an earlier one's, or back to rest.
    SnapshotBytesHeld,
    SnapshotBytesHandedDown,
    SnapshotBytesReleased,
    /// A snapshot's map was damaged, or its held tree.
    SnapshotScanned,
    HeldTreeDropped,
    CompactionSlice,
    CompactionResumed,
    IndexPurged,
    HardLimit,
    SnapshotAsked,
    SearchRefused,
    /// The leader found the first matches of a search.
    SearchMatched,
    /// The disk showed that those came from a leader that had been deposed.
    SearchMatchedByDeposed,
    /// The leader answered a call on a node's connection for searches.
    SearchCalledApart,
    /// A standby did, from its copy of the leader's state.
    SearchAnsweredByStandby,
    /// It had to ask the leader whether that copy was up to date, since the first store didn't tell.
    SearchWaitedForLeader,
    /// A filter was built of the tags in a chunk that waits.
    ChunkFiltered,
    /// A searching standby fetched a merged page or a digest, to keep it in memory.
    PagePinned,
    VolumeFull,
    /// A node gave back what it had of the reserve.
    ReserveReturned,
    /// A compaction freed the part of a segment that it had read.
    SegmentCut,
    /// Off a disk that is leaving: file data, pages of the main tree, and a segment of the index.
    BytesMoved,
    PagesMoved,
    SegmentMoved,
    DiskRemoved,
    DoubleFreeRefused,
    /// A merge or compaction didn't balance, and was not published. Always a bug or damage.
    Unbalanced,
    /// Counts bytes that were freed, rested and given out again.
    BytesReused,
    /// A piece of free space was given back to the disk.
    Discard,
    /// A settlement changed something, and how many pieces of space it took out of rest.
    Settlement,
    ExtentsSettled,
    /// Counts the round trips in a row that settlements took to read the free tree, and the bytes that they wrote.
    FreeTreeWaits,
    FreeTreeBytes,

    // In a node.
    /// The process didn't run for half a lease or more.
    StoodStill,
    Rejoined,
    ChangesLost,
    LockSplit,
    NamesGuessed,
    CommitForRecall,
    CommitInCrumbs,
    CommitHedged,
    HedgeWon,
    SlowSpaceReturned,
    DataSentEarly,
    SectorsReadAhead,
    SectorsReadAround,
    OwnerNoticeSpared,
    /// An operation waited to read a file until kernels had been told of its size.
    UntoldSizeAwaited,
    AppendsKeptLock,
    /// A drop of mapped pages found one pinned, and waited.
    PinAwaited,
    /// Pages were invalidated that may have been pinned; and bytes have landed in such pages since.
    PagesWatched,
    LateBytesMerged,
    /// Such pages were let go of.
    WatchesEnded,
    /// A write first asked the nodes that may have such pages.
    WatchersAsked,
    /// An open waited for the kernel to finish that of the file's creator.
    CreatorAwaited,
    /// Pages had changed again just after their write-back, and were made dirty in case a direct read had done that.
    PagesDirtied,
    ViewRefreshed,
    WriterPaced,
    SearchRestarted,
    /// A range was freed twice before it could be read, so the search tried some files one by one.
    SearchFellBack,
    /// A search began by trying files one by one, to put off reading a range.
    SearchLed,
    OrphanReaped,
    OrphansSwept,
    ChoresDropped,
    /// A program was leased names, has made a call through its ring, or has had a lease ended early.
    NamesLeased,
    RingCall,
    LeaseTakenBack,
    /// A ring held what its program had no right to ask.
    RingRefused,
    /// A node has done what a program asked for through its ring.
    RingAnswered,
    BytesScrubbed,
    /// A page didn't match, and was looked for in a later catalog.
    ScrubReadAgain,
    ScrubEnded,
}

/// What a model must be told in order to know which unsynced operations a fence has taken.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Milestone {
    /// This node is now that incarnation.
    Became(Incarnation),
    /// The call that is being polled has changed a name, and may yet wait before it returns.
    TookEffect,
    /// The node's operations since the last of these will be its commit with this counter.
    Froze { counter: u64 },
    /// An incarnation is durably closed, and this was its last commit. May be repeated.
    Closed { who: Incarnation, counter: u64 },
    /// Others may get an incarnation's locks from now on, and this was its last commit.
    Forfeiting { who: Incarnation, counter: u64 },
    /// That is over, and it keeps its changes. May be repeated.
    Restored(Incarnation),
}

#[derive(Debug)]
pub struct Marks([AtomicU64; Mark::COUNT]);

impl Default for Marks {
    fn default() -> Self {
        Self([const { AtomicU64::new(0) }; Mark::COUNT])
    }
}

impl Marks {
    pub fn add(&self, mark: Mark, count: u64) {
        self.0[mark as usize].fetch_add(count, Ordering::Relaxed);
    }

    pub fn get(&self, mark: Mark) -> u64 {
        self.0[mark as usize].load(Ordering::Relaxed)
    }

    /// Those that aren't zero, by name.
    pub fn by_name(&self) -> BTreeMap<String, u64> {
        let counts = Mark::iter().map(|mark| (<&str>::from(mark).to_owned(), self.get(mark)));
        counts.filter(|(_, count)| *count > 0).collect()
    }
}
