//! What the leader tells an operator. Any user of a mount may ask, so it holds no tag, and a mount passes on no file's name.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::accounts::Standing;
use crate::machine_keys::{KeyId, MachineKeys};
use crate::release::Release;
use crate::reservation::Traffic;
use crate::shard::Place;
use crate::{CommitNo, Incarnation, Ino, Ptr, Term};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Status {
    /// The address at which the leader serves.
    pub leader: String,
    pub term: Term,
    /// For how long it has led. Two reports of one term give rates.
    pub led_s: f64,
    /// No lock is granted until every member has declared its own, or has been fenced.
    pub recovering: bool,
    pub members: Vec<MemberStatus>,
    /// The last few nodes that this leader has fenced, the latest first.
    pub fences: Vec<Fence>,
    /// In this term.
    pub committed: Committed,
    pub last_commit: CommitNo,
    pub merged_through: CommitNo,
    pub backlog: Backlog,
    /// Those that merge and compact. The leader is first.
    pub servers: Vec<ServerStatus>,
    /// In order of key.
    pub shards: Vec<ShardStatus>,
    pub damage: Vec<DamageStatus>,
    /// Of the files whose data is damaged.
    pub damaged_paths: Vec<String>,
    /// `None` until the volume has that feature.
    pub scrub: Option<ScrubStatus>,
    /// By tier. Tier 0 is the chunks.
    pub tiers: Vec<Tier>,
    /// Tells volumes apart. Any user may see it, so it is a one-way hash of the id, which keys the checksums.
    pub volume: String,
    pub inodes: u64,
    pub tags: u64,
    pub total_bytes: u64,
    pub free_bytes: u64,
    pub snapshots: u64,
    /// The part of the used space that only they use, deleted ones included.
    pub snapshot_bytes: u64,
    /// An earlier release left the volume without the reserve that changing it takes. Adding a disk ends that.
    pub is_read_only: bool,
    /// The volume's features that are on.
    pub features: Vec<String>,
    /// No older release can use the volume.
    pub upgraded_to: Release,
    /// The leader's release has something that `shoal upgrade` would turn on.
    pub can_upgrade: bool,
    /// The stores, the leader, the standbys that are connected to it, and the live or silent nodes.
    pub processes: Vec<Process>,
    pub keys: MachineKeys,
    /// By store, or `None` for one that doesn't answer.
    pub traffic: Vec<Option<Traffic>>,
    /// In the same order.
    pub disks: Vec<DiskStatus>,
    pub removal: Option<crate::removal::RemovalStatus>,
    pub locked_ranges: u64,
    pub lock_waiters: u64,
    /// The standbys that grant the locks. With none, the leader does.
    pub lock_servers: Vec<LockServerStatus>,
    /// The longest few, the longest first.
    pub waits: Vec<Wait>,
    /// How often each notable thing has happened in this process.
    pub marks: BTreeMap<String, u64>,
    pub lineage: crate::release::Since<17, Lineage>,
    /// Nodes that were fenced while silent. No file that one had open is freed until it is back, mounts again or is evicted.
    pub absent: crate::release::Since<18, Vec<AbsentNode>>,
    /// The files that have no name, and are kept because such a node or a live one has them open; and their sizes.
    pub nameless_files: crate::release::Since<18, u64>,
    pub nameless_bytes: crate::release::Since<18, u64>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AbsentNode {
    pub name: String,
    pub incarnation: Incarnation,
}

/// What has befallen the volume as a whole. A backup goes by it.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Lineage {
    /// The id of the claimed copy that this is.
    pub copy: Option<u64>,
    /// How many have begun.
    pub repairs: u64,
    /// Drawn by each leader, since a copy or a restored volume counts the same terms again. Never 0.
    pub lead: u64,
}

impl Lineage {
    /// Release 0.2.0 says none of it, as the leader or as the mount.
    pub fn is_known(&self) -> bool {
        self.lead != 0
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Process {
    pub role: Role,
    /// A node's name, or another's address.
    pub name: String,
    /// `None` for a node that isn't connected.
    pub release: Option<Release>,
    /// `None` unless it is connected with a machine's key.
    pub key: Option<KeyId>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Role {
    Store,
    Server,
    Node,
}

impl fmt::Display for Process {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} {}", self.role, self.name.escape_debug())
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DiskStatus {
    pub address: String,
    /// For how long a read and a flush have gone unanswered, or have failed. `None` if the last ones worked.
    pub silent_s: Option<f64>,
}

impl DiskStatus {
    /// A busy disk can take seconds to flush. One that is silent for this long is taken to be down.
    pub const PATIENCE_S: f64 = 5.0;

    pub fn is_down(&self) -> bool {
        self.silent_s.is_some_and(|silent| silent >= Self::PATIENCE_S)
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct MemberStatus {
    pub name: String,
    pub incarnation: Incarnation,
    pub standing: Standing,
    pub connected: bool,
    pub silent_s: f64,
    /// Its kernel lacks the fix without which `sendfile` and `splice` can give zeros.
    pub has_unsafe_sendfile: bool,
    pub commits: u64,
    /// In this term.
    pub committed: Committed,
    /// As of its last heartbeat. `None` until this leader has had one.
    pub served: Option<Served>,
    /// Its link loses packets, so it may be silent for longer before it is fenced.
    pub is_lossy: crate::release::Since<18, bool>,
}

/// What a node has done since its process started, of which no commit tells.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Served {
    pub reads: u64,
    pub read_bytes: u64,
    pub searches: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ServerStatus {
    pub address: String,
    pub threads: u64,
    /// The merges and compactions that it is doing, and those that it has done since it joined this leader.
    pub jobs: u64,
    pub jobs_done: u64,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct LockServerStatus {
    pub address: String,
    /// Some node has yet to declare its locks there.
    pub recovering: bool,
    /// Since the locks were spread.
    pub requests: u64,
    pub locked_ranges: u64,
    pub lock_waiters: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ShardStatus {
    /// It may start within this inode's keys.
    pub first_ino: Ino,
    /// The address of the server that is merging it, or else that last did so for this leader.
    pub server: Option<String>,
    pub is_merging: bool,
    pub merged_through: CommitNo,
    /// The age of the oldest run that it has yet to merge.
    pub lag_s: f64,
    /// What its last merge went through, and what waits in its middle level.
    pub work_bytes: u64,
    pub middle_bytes: u64,
}

/// A block that doesn't read right, and the files that give an error because of it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DamageStatus {
    pub block: Ptr,
    pub place: DamagedPart,
    /// Each pair is a first and a last inode. Of a directory, only some names may be affected.
    pub inodes: Vec<(Ino, Ino)>,
    pub is_given_up: bool,
}

/// What a damaged block is part of: one of the [`Place`]s of items, or a file's data.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum DamagedPart {
    Tree,
    Middle,
    Run(CommitNo),
    Data { offset: u64 },
    Quarantine,
}

impl From<Place> for DamagedPart {
    fn from(place: Place) -> Self {
        match place {
            Place::Tree => Self::Tree,
            Place::Middle => Self::Middle,
            Place::Run(commit) => Self::Run(commit),
            Place::Quarantine { .. } => Self::Quarantine,
        }
    }
}

impl DamageStatus {
    pub fn is_of_data(&self) -> bool {
        matches!(self.place, DamagedPart::Data { .. })
    }
}

/// For messages: control characters are escaped, and what isn't UTF-8 is replaced.
pub fn path_text(path: &[u8]) -> String {
    let shown = |c: char| if c.is_control() { c.escape_default().collect() } else { String::from(c) };
    String::from_utf8_lossy(path).chars().map(shown).collect()
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ScrubStatus {
    /// The leader's setting.
    pub bytes_per_s: u64,
    /// How long ago the pass that is under way began, and what it has read.
    pub running_s: Option<f64>,
    pub bytes_read: u64,
    /// Those that have ended, and how long ago the last did.
    pub passes: u64,
    pub last_ended_s: Option<f64>,
}

/// A sector of a file, and where it was stored when a node read it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileSector {
    pub ino: Ino,
    pub number: u64,
    pub ptr: Ptr,
}

/// What some commits held.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Committed {
    pub commits: u64,
    /// Those made, less those deleted.
    pub inodes: i64,
    /// Tags set or removed.
    pub tag_entries: u64,
    pub item_bytes: u64,
    pub data_bytes: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Fence {
    pub name: String,
    pub incarnation: Incarnation,
    pub why: String,
    pub ago_s: f64,
}

/// A request for a lock that hasn't been granted yet.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Wait {
    pub waiter: String,
    pub wants: Wanted,
    pub ino: Ino,
    /// A few of those in its way. With none, it waits its turn in the queue, or for recovery to end.
    pub holders: Vec<String>,
    pub holder_count: u64,
    pub waited_s: f64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Wanted {
    /// A file, or a directory's attributes.
    Read,
    Write,
    /// Names in a directory.
    Names,
    /// That nobody has a deleted file open. No program waits for this.
    LastClose,
    /// A program's `flock` or `fcntl` lock.
    FileLock,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Backlog {
    pub runs: u64,
    pub run_bytes: u64,
    pub chunks: u64,
    /// The age of the oldest unmerged run.
    pub merge_lag_s: f64,
    /// The age of the oldest chunk.
    pub compact_lag_s: f64,
    /// From 0, where writers run free, to 1, where they are stopped.
    pub pressure: f64,
    /// All that can cause pressure.
    pub limits: Vec<Limit>,
    pub refuses_searches: bool,
}

/// One measure of the backlog. Writers are slowed above `soft`, and most of all at `hard`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Limit {
    /// The setting that gives `soft`.
    pub setting: String,
    pub waiting: u64,
    pub soft: u64,
    pub hard: u64,
    /// At `hard`. Only the count of a tier's files, which goes by `compact_fan_in`, doesn't.
    pub stops_writers: bool,
    /// The work that drains it: `merging`, `compaction` or `freeing`.
    pub work: String,
    /// An operator has stopped that work.
    pub held: bool,
}

impl Limit {
    /// Above 1, it slows writers.
    fn fullness(&self) -> f64 {
        self.waiting as f64 / self.soft as f64
    }
}

impl Backlog {
    /// The limit to blame for any pressure.
    pub fn fullest(&self) -> Option<&Limit> {
        let suspects = self.limits.iter().filter(|limit| limit.stops_writers || self.pressure < 1.0);
        suspects.max_by(|a, b| a.fullness().total_cmp(&b.fullness()))
    }
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Tier {
    pub files: u64,
    pub entries: u64,
    pub bytes: u64,
    pub compacting: bool,
    /// The tags that have yet to be moved into the files that are being made, less those being removed.
    pub unmoved: u64,
}
