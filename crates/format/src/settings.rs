//! Every size and time limit that can be tuned, each with the reason for its default.
//!
//! Tests shrink these to make trees deep, tiers many and reuse immediate with a few thousand files.
//! No setting can make an answer wrong, and any two processes may differ in any of them. The two that must be
//! agreed on are kept in the volume: the journal's size, and the longest lease that may be running.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::limits::{MAX_INLINE_DATA, MAX_INLINE_XATTRS};
use crate::snapshot::Schedule;

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// No setting may be larger, so that sums and multiples of them can't overflow.
const LARGEST: u64 = 1 << 40;
const LONGEST: Duration = Duration::from_secs(366 * 24 * 3600);

macro_rules! settings {
    ($($(#[$attribute:meta])* $name:ident: $type:ty = $default:expr,)*) => {
        #[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
        #[serde(default, deny_unknown_fields)]
        pub struct Settings {
            $($(#[$attribute])* pub $name: $type,)*
        }

        impl Default for Settings {
            fn default() -> Self {
                Self { $($name: $default,)* }
            }
        }
    };
}

settings! {
    /// A tree's pages hold about this much before compression. A scattered update rewrites one, and
    /// a cold read fetches one; smaller pages would lose more to rounding up to sectors.
    page_bytes: u64 = 16 * KIB,
    /// Merges add a sector of parity to each page that leads to other files: inner pages, middle levels, and leaves with a
    /// directory's inode or name. Without it, one bad sector can hold up a whole shard.
    page_parity: bool = true,
    /// Files up to this size live in their inode. More than 1 KiB counts as that.
    inline_data_bytes: u64 = 512,
    /// Extended attributes live in the inode until together they reach this. More than 1 KiB counts as that.
    inline_xattr_bytes: u64 = 512,
    /// Each copy of the journal, on a volume that can spare it. A failover replays up to half.
    journal_bytes: u64 = 64 * MIB,

    /// How long a node may trust its locks after a heartbeat. Those who need a dead node's locks
    /// wait this long, and a live node that is stalled for longer risks being fenced. Nodes use the
    /// leader's. A leader with a shorter one than its predecessor first waits out the leases which that gave.
    #[serde(with = "humantime_serde")]
    lease: Duration = ms(3500),
    /// How often servers look at one another, and nodes renew their leases. They may do that about half as often.
    #[serde(with = "humantime_serde")]
    heartbeat: Duration = ms(250),
    /// A standby takes over when the leader hasn't touched the first disk for this long, or another disk
    /// for twice as long. Two lost packets in a row hold a beat up for 600 ms.
    #[serde(with = "humantime_serde")]
    leader_timeout: Duration = ms(1000),
    /// A silent node is fenced after this long even if nobody needs its locks.
    #[serde(with = "humantime_serde")]
    absence_timeout: Duration = ms(60_000),
    /// A directory stays busy for this long after the last word of a change to it, and for as long as five
    /// nodes have changed it within twelve times this.
    #[serde(with = "humantime_serde")]
    busy_time: Duration = ms(750),
    /// The server builds a filter of a directory's names once nodes have had to read for more than this many
    /// single names in it, and for more in a large one.
    name_filter_misses: u64 = 256,

    /// A node commits at least this often.
    #[serde(with = "humantime_serde")]
    commit_interval: Duration = ms(1000),
    /// With eight disks or more, a small commit with no file data is written again on another disk if its flush takes this
    /// long, and three times as long as usual. 0: never.
    ///
    /// In the simulation, 10 ms halves sync p99 beside a few slow stores. It is off because the main job's syncs on separate
    /// machines were slower with it. Try it where commits only change tags. See journal/decisions/hedged-commits.md.
    #[serde(with = "humantime_serde")]
    hedge_delay: Duration = ms(0),
    /// A node commits when its changed items reach this. Writers wait at twice as much.
    commit_item_bytes: u64 = 4 * MIB,
    /// Likewise for file data.
    commit_data_bytes: u64 = 16 * MIB,
    /// A node's cache of items that its locks cover. Filters of the names in big directories take up to
    /// half as much again.
    item_cache_bytes: u64 = 16 * MIB,
    /// A node's cache of pages. What it reads ahead of a file takes up to twice as much again.
    node_cache_bytes: u64 = 8 * MIB,
    /// A node's cache of file data, which fills only as files are read. 0: for a mount a 128th of the machine's memory,
    /// from 16 MiB to 1 GiB, and for a program that links the library half of `node_cache_bytes`.
    data_cache_bytes: u64 = 0,
    /// A node gives up its least used locks beyond this many. A shared directory takes three, with the way to it.
    /// At a failover it declares a quarter as many.
    max_locks: u64 = 8192,
    /// A lock unused for this long is given up, so that the next taker needs no recall. One that we
    /// have no reason to expect to want again goes in a 120th of the time, once its changes are committed.
    #[serde(with = "humantime_serde")]
    lock_idle_time: Duration = ms(30_000),
    /// Inode numbers that a node takes at once, at most. It starts with fewer.
    inode_grant: u64 = 16 * KIB,
    /// Space that a node takes at once, on a volume that can spare it.
    space_grant_bytes: u64 = 16 * MIB,
    /// Spans that one step of a deletion or truncation frees.
    trim_step_spans: u64 = 16,
    /// How long a mount waits awake for a busy program's next call, on a machine with cores to spare. 0: never.
    #[serde(with = "humantime_serde")]
    linger: Duration = Duration::from_micros(200),
    /// A mount that lacks a lock on the way along a path reads the path from its caller, asks for all of
    /// its locks at once, and waits this long for them at most. 0: it reads no path.
    #[serde(with = "humantime_serde")]
    whole_path_wait: Duration = ms(100),
    /// A search gives up, with the retry error, after this many restarts in a row without a result.
    search_restarts: u64 = 16,
    /// What one search may hold of the files that its ranges and prefixes match. With more of them than
    /// fit, at one bit to a few bytes each, it reads that part of the index more than once.
    search_window_bytes: u64 = 16 * MIB,
    /// A range or prefix that has more entries than this, or stands beside exact tags, is tried on the inodes
    /// of this many files before the index is read for it. A search whose range keeps being compacted away
    /// tries as many, and then ever more. 0: never.
    search_tried_files: u64 = 8 * KIB,
    /// A node has the leader find up to this many of the first matches of exact tags, which saves it several round
    /// trips. More than the default is no more. 0: never.
    search_leader_matches: u64 = KIB,
    /// Above this many searches a second, the leader has the standbys answer them. Each then keeps up to three times
    /// `server_cache_bytes` of pages in memory. One more standby answers for each as many again. 0: always, and all of them.
    leader_searches_per_s: u64 = 500,
    /// Likewise for any searches above this many commits a second, when round trips to the leader are the slowest.
    leader_commits_per_s: u64 = 20,
    /// Above this many requests for locks a second, a leader with four standbys or more has about half of them grant the
    /// locks. A path then costs a round trip for each server that it crosses. 0: always, and every standby. 1G or more: never,
    /// and a standby so set doesn't offer.
    leader_locks_per_s: u64 = 5000,
    /// So many inodes in a row have the same lock server. Files that a node makes together should. Only tests change it.
    lock_stripe: u64 = 16 * KIB,

    /// The server's cache of pages. The leader's cache of directories takes up to a quarter as much again.
    server_cache_bytes: u64 = 1024 * MIB,
    /// The server's threads for merging and compacting. 0: three for every four cores, and at most twelve.
    server_threads: u64 = 0,
    /// The leader's threads for its nodes' connections. 0: four with 8 to 19 cores, fewer below, and up to eight above.
    session_threads: u64 = 0,
    /// A shard is merged when its oldest run is this old. Waiting lets changes to one leaf add up.
    #[serde(with = "humantime_serde")]
    merge_delay: Duration = ms(3000),
    /// Shards are split and joined so that each merge goes through about this many bytes. That takes a core a
    /// few tenths of a second, and dwarfs the cost of starting and publishing it. Only tests change it.
    shard_bytes: u64 = 32 * MIB,
    /// When scattered changes wait in a middle level. Only tests and comparisons change it.
    deferral: Deferral = Deferral::ByCost,
    /// Merging takes in at most this many bytes of items a second, to leave the disk to others. 0: no limit.
    ///
    /// Off by default. What it gains for the disk's other users wasn't measured. It is off because writers are slowed
    /// to what merging takes in. Turn it on if merging starves others of a shared disk, or to rehearse a backlog.
    /// The limit has no entry of its own: journal/decisions/031-a-backlog-that-costs-little.md says how writers are slowed.
    merge_bytes_per_s: u64 = 0,
    /// Writers are slowed above this many unmerged runs, and stopped at `backlog_hard_factor` times it.
    backlog_runs: u64 = 12_000,
    /// Likewise for the bytes of items in those runs.
    backlog_bytes: u64 = 1024 * MIB,
    /// Likewise for what the leader must remember of those runs: their ranges of keys. It is in every checkpoint.
    backlog_state_bytes: u64 = 128 * MIB,
    /// Likewise for chunks not yet compacted. Searches are refused at the hard limit.
    backlog_chunks: u64 = 3000,
    /// Likewise for the entries in those chunks. At most half as many are compacted at once.
    backlog_entries: u64 = 8 * MIB,
    /// Likewise for the pieces of freed space that are resting. Above half as many, rests are cut
    /// short. A checkpoint is due when the journal has moved half as many.
    backlog_extents: u64 = 256 * KIB,
    backlog_hard_factor: u64 = 3,

    /// Chunks are compacted when the oldest is this old.
    #[serde(with = "humantime_serde")]
    compact_delay: Duration = ms(400),
    /// This many sorted files of a tier are merged into one of the next. A search reads up to this
    /// many for each tier, and an entry is rewritten once for each. Writers are slowed when a tier
    /// has four times as many.
    compact_fan_in: u64 = 6,
    /// One compaction merges at most this many chunks. More would not fit a core's cache.
    compact_max_chunks: u64 = 256,
    /// At most this many compactions of chunks run side by side: twice as many with six servers, thrice with nine.
    /// Each higher tier has one.
    compact_jobs: u64 = 4,
    /// A compaction publishes its work after this many entries, or eight times as many bytes of
    /// tags. A failover loses no more than that and a second's work. A volume that is nearly full uses the default, since
    /// short slices take more space.
    compact_slice_entries: u64 = 8 * MIB,
    /// Each tier's compaction reads at most this many entries a second. 0: no limit.
    ///
    /// Off by default. It leaves the disk and the cores to others; that gain wasn't measured. It is off because writers
    /// are slowed, and by too much: with compaction held to 200,000 files a second they made about 150,000. Turn it on
    /// if compaction starves others, or to rehearse a backlog, and set `backlog_entries` to three seconds' worth.
    /// See journal/decisions/040-compaction-that-keeps-up.md, and journal/measurements/compaction.md for the runs.
    compact_entries_per_s: u64 = 0,
    /// A list of inodes is cut after this many, so that an AND can skip the rest undecoded.
    list_entries: u64 = 1024,

    /// Freed space rests this long before reuse, so that searches seldom restart.
    #[serde(with = "humantime_serde")]
    rest_time: Duration = ms(5000),
    /// The free space that the server keeps at hand, on a volume that can spare it.
    pool_bytes: u64 = 2048 * MIB,
    /// The extents that the server keeps at hand, at most. It keeps its large ones all the same.
    pool_extents: u64 = 64 * KIB,

    /// The leader starts to read the whole volume this often, to find damage that nobody has met yet.
    #[serde(with = "humantime_serde")]
    scrub_interval: Duration = Duration::from_hours(7 * 24),
    /// It reads this fast, or a sixteenth as fast while many nodes are writing. 0: never.
    scrub_bytes_per_s: u64 = 128 * MIB,

    /// The snapshots that the leader makes by itself, and how many it keeps: `hourly:24,daily:30`.
    ///
    /// Off by default. It gains a way to undo a deletion. It is off because deleted files then keep their space for as long
    /// as the schedule says. Turn it on, on every server, if the volume has room for that. See journal/decisions/snapshots.md.
    snapshot_schedule: Schedule = Schedule::default(),

    /// For fault tests only: what this server does wrong, on purpose, while it helps another. A release build lacks it.
    ///
    /// Off by default, since it spoils real jobs. It shows that the leader notices each misdeed, and gains nothing
    /// that could be measured. Turn it on only in a test. See journal/decisions/076-what-can-go-wrong-with-a-helping-server.md.
    #[doc(hidden)]
    #[cfg_attr(not(debug_assertions), serde(skip))]
    test_misdeed: Misdeed = Misdeed::None,
}

/// A node leaves out every other heartbeat, if its lease outlasts a dozen. It waits a little more, so that a sync which
/// comes every four takes the next one along.
pub fn longest_between_heartbeats(heartbeat: Duration, lease: Duration) -> Duration {
    if lease >= 12 * heartbeat { heartbeat * 9 / 4 } else { heartbeat }
}

/// What a helping server can be made to get wrong. The leader must notice each.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Misdeed {
    None,
    /// One of the others, in one job of eight.
    Any,
    /// It answers heartbeats, but sits on the job for three leases.
    Slow,
    /// It returns things as they were before the job.
    Stale,
    /// A merge leaves a run out, or a slice of a compaction counts an entry that it didn't write.
    Unbalanced,
    /// It says that it has used space which was never granted to it.
    ForeignSpace,
    /// The root of what it wrote doesn't match its checksum.
    Unreadable,
    /// A merge frees the root of a shard that it returns.
    FreesLiveBlock,
    /// A merge frees a run, which other shards may yet need.
    FreesRun,
    /// It answers a merge with a slice of a compaction, or the other way round.
    OtherKind,
    /// A merge says that a sound root is damaged, and gives its keys up.
    FalseDamage,
}

impl Misdeed {
    /// Only a build with assertions, as tests use, has their code.
    pub const ARE_BUILT: bool = cfg!(debug_assertions);

    pub const EACH: [Self; 9] = {
        use Misdeed::*;
        [Slow, Stale, Unbalanced, ForeignSpace, Unreadable, FreesLiveBlock, FreesRun, OtherKind, FalseDamage]
    };
}

/// Whether a merge leaves a leaf alone when it has less than a page of changes for it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Deferral {
    Never,
    /// If more changes are likely to come soon enough to pay for the waiting.
    ByCost,
    Always,
}

#[derive(Debug, thiserror::Error)]
#[error("bad setting `{assignment}`: {why}")]
pub struct BadSetting {
    assignment: String,
    why: String,
}

impl Settings {
    /// A rate that is never reached.
    pub const NEVER: u64 = 1_000_000_000;

    /// A node that hasn't been heard for longer may well be dead.
    pub fn longest_silence(&self) -> Duration {
        longest_between_heartbeats(self.heartbeat, self.lease) + self.heartbeat
    }

    /// A change that is older than this should have been committed.
    pub fn commit_is_overdue_after(&self) -> Duration {
        self.commit_interval + 2 * self.heartbeat
    }

    /// With no more in an inode than the format allows.
    #[must_use]
    pub fn within_format(self) -> Self {
        Self {
            inline_data_bytes: self.inline_data_bytes.min(MAX_INLINE_DATA),
            inline_xattr_bytes: self.inline_xattr_bytes.min(MAX_INLINE_XATTRS),
            ..self
        }
    }

    /// Applies `name=value`, such as `lease=2s` or `page_bytes=4KiB`.
    pub fn set(&mut self, assignment: &str) -> Result<(), BadSetting> {
        let bad = |why: String| BadSetting { assignment: assignment.into(), why };
        let (name, text) = assignment.split_once('=').ok_or_else(|| bad("write it as name=value".into()))?;
        let mut all = serde_json::to_value(&*self).expect("settings are plain values");
        let value = all.get_mut(name).ok_or_else(|| bad("there is no such setting".into()))?;
        *value = match value {
            Value::Number(_) => text.parse::<bytesize::ByteSize>().map_err(bad)?.0.into(),
            Value::Bool(_) => text.parse::<bool>().map_err(|error| bad(error.to_string()))?.into(),
            _ => text.into(),
        };
        if value.as_u64().is_some_and(|number| number > LARGEST) {
            return Err(bad("it must be at most 1 TiB, or 2^40".into()));
        }
        if humantime_serde::deserialize(&*value).is_ok_and(|time: Duration| time > LONGEST) {
            return Err(bad("it must be at most a year".into()));
        }
        let changed: Settings = serde_json::from_value(all).map_err(|error| bad(error.to_string()))?;
        changed.check().map_err(|why| bad(why.into()))?;
        *self = changed;
        Ok(())
    }

    fn check(&self) -> Result<(), &'static str> {
        let counts = [
            self.commit_item_bytes,
            self.commit_data_bytes,
            self.max_locks,
            self.inode_grant,
            self.lock_stripe,
            self.trim_step_spans,
            self.shard_bytes,
            self.backlog_runs,
            self.backlog_bytes,
            self.backlog_state_bytes,
            self.backlog_chunks,
            self.backlog_entries,
            self.backlog_extents,
            self.compact_max_chunks,
            self.compact_jobs,
            self.compact_slice_entries,
        ];
        let rules = [
            (
                !counts.contains(&0) && !self.heartbeat.is_zero() && !self.lease.is_zero(),
                "it must not be zero",
            ),
            ((128..=64 * KIB).contains(&self.page_bytes), "a page is 128 bytes to 64 KiB"),
            (self.inline_data_bytes.max(self.inline_xattr_bytes) <= 4 * KIB, "it must be at most 4 KiB"),
            ((1..=4 * KIB).contains(&self.list_entries), "a list holds 1 to 4096 inodes"),
            (self.compact_fan_in.min(self.backlog_hard_factor) >= 2, "it must be at least 2"),
            // These multiply other settings.
            (
                self.compact_fan_in.max(self.backlog_hard_factor).max(self.compact_jobs) <= 1_000_000,
                "it must be at most a million",
            ),
            (self.server_threads.max(self.session_threads) <= 1024, "it must be at most 1024"),
        ];
        rules.into_iter().find(|(holds, _)| !holds).map_or(Ok(()), |(_, why)| Err(why))
    }
}
