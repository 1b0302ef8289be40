//! What Shoal adds to NBD: who may use a disk, as SCSI and NVMe reservations have it, and how a
//! client knows that it is still the same disk. These travel as `postcard` inside NBD's frames.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::journal::JournalPos;
use crate::machine_keys::KeyId;
use crate::note::Note;
use crate::release::{Release, Since};
use crate::witness::{Claim, Fork, Report, RollCall};
use crate::{Incarnation, Term, VolumeId};

/// Whose I/O an open disk carries.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    /// Reads only, and is never fenced.
    Observer,
    /// Works for as long as this is the disk's term.
    Leader(Term),
    /// Works from when the leader admits the incarnation until a leader fences it.
    Node(Incarnation),
}

/// Who leads, as a disk has it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lead {
    /// Zero on a disk that nobody has ever led.
    pub term: Term,
    /// Changes whenever the leader confirms. Standbys watch it.
    pub beat: u64,
    /// Where the leader serves, or `None` once it has resigned, and while the disk is closed.
    pub address: Option<String>,
}

/// How far a disk has come. A store tells only of progress that is durable, so a store that has
/// less than a client was told has lost something.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Progress {
    /// Drawn when the disk is first served, and again by a claim that [overrules](crate::witness::ClaimKind::overrules).
    pub disk: u64,
    /// How often a store has started on it. Each start may have lost what wasn't flushed.
    pub boot: u64,
    /// Drawn at each start, because a disk that is rolled back counts the same boots again.
    pub boot_id: u64,
    /// Flushes that made something durable.
    pub flushes: u64,
    /// Saves of the lead, the admissions and the fences.
    pub saves: u64,
}

impl Progress {
    /// All that two reports, which may have overtaken each other, say of one disk.
    #[must_use]
    pub fn merge(self, other: Self) -> Self {
        let later = if other.boot > self.boot { other } else { self };
        Self { flushes: self.flushes.max(other.flushes), saves: self.saves.max(other.saves), ..later }
    }
}

/// A place in the journal, all before which was flushed when the leader of `term` told of it. Damage can wipe out every
/// trace of a batch on the disk, so stores, servers and nodes remember the furthest that they have heard of.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Written {
    pub volume: VolumeId,
    pub term: Term,
    pub end: JournalPos,
    /// One that was garbled on its way could have a sound volume refused.
    checksum: u64,
}

impl Written {
    pub fn new(volume: VolumeId, term: Term, end: JournalPos) -> Self {
        let checksum = xxh3_64_with_seed(&[term.0, end.0].map(u64::to_le_bytes).concat(), volume.0);
        Self { volume, term, end, checksum }
    }

    pub fn is_sound(&self) -> bool {
        *self == Self::new(self.volume, self.term, self.end)
    }

    pub fn is_beyond(&self, volume: VolumeId, end: JournalPos) -> bool {
        self.volume == volume && self.end > end
    }

    /// Takes the place of `known`, unless that is further on.
    pub fn add_to(self, known: &mut Option<Self>) {
        if self.is_sound() && !known.is_some_and(|known| known.is_beyond(self.volume, self.end)) {
            *known = Some(self);
        }
    }
}

/// A client's first words, in [`crate::nbd::option::HELLO`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    pub access: Access,
    /// Drawn by the client, and the same each time it reconnects.
    pub link: u64,
    /// Counts those times. A connection ends the I/O of its link's earlier ones.
    pub attempt: u64,
    /// The furthest that the client has known the disk to be.
    pub seen: Option<Progress>,
    pub written: Option<Written>,
    /// An observer that is let in even if the disk was rolled back, and that no claim shuts out.
    pub is_witness: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Welcome {
    pub size: u64,
    pub progress: Progress,
    pub copy: Option<Fork>,
    pub release: Release,
    /// The store's `--copy`.
    pub declared_copy: Since<17, Option<String>>,
    /// The disk may be a copy, has no mark at its end to show that it is whole, and hasn't been led yet.
    pub may_be_cut_short: Since<18, bool>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Unwelcome {
    #[error("fenced")]
    Fenced,
    #[error(
        "the store came back empty, or with another disk; start it on its own directory, \
         or after `shoal claim` start this process again"
    )]
    OtherDisk,
    #[error(
        "the store was rolled back, and has lost writes that it had flushed; start it on its latest directory, \
         or give those up with `shoal claim restore`"
    )]
    RolledBack,
    #[error("this process has met an older copy of the store's disk; start the process again")]
    MetOlderCopy,
    #[error(
        "a server or mount of an earlier release is still running, so the volume wasn't upgraded; put that release back on the store, and stop them all first"
    )]
    EarlierReleaseRuns,
    /// This one passes.
    #[error("the disk is closed until its witnesses have signed; `shoal status` says more")]
    Closed,
    #[error("this machine's key has been revoked; `shoal keys issue` makes another")]
    Revoked,
    /// This one passes too. Since protocol 17.
    #[error(
        "it was started with --copy, and serves nobody before `shoal claim copy`. If the disk is the volume's own, \
         start its store without --copy"
    )]
    UnclaimedCopy,
    /// Likewise.
    #[error(
        "it admits no machine's key until the first disk's store has told it which are revoked. Start that store. \
         If that has moved, list it under `stores` in this store's configuration file, and restart this one"
    )]
    AwaitsRevocations,
}

impl Unwelcome {
    #[must_use]
    pub fn in_protocol(self, protocol: u32) -> Self {
        match self {
            Self::UnclaimedCopy | Self::AwaitsRevocations if protocol < 17 => Self::Closed,
            known => known,
        }
    }
}

/// In [`crate::nbd::command::CONTROL`]. Each can be repeated, if its answer was lost.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Control {
    /// Also serves as a ping.
    Lead,
    TakeLead {
        term: Term,
        address: String,
        seen: Option<Lead>,
        /// Drawn for each call, so that the store can tell a repeat from a rival.
        token: u64,
    },
    ConfirmLead,
    Resign,
    Admit(Vec<Incarnation>),
    Fence(Vec<Incarnation>),
    /// Asks whether the disk has all that it had then. It changes nothing.
    HasReached(Progress),
    /// Like `Lead`, but the answer waits for a later term than this, for so long at most.
    LeadAfter(Term, Duration),
    /// From anybody who has heard so.
    Wrote(Written),
    /// A new leader has found the journal to end here. The answer is no if anybody has heard of more.
    TakeJournal(Written),
    /// From a node that can't reach the leader.
    Knock,
    /// Asks whether any has knocked since this was last asked. A repeat may lose a knock, so nodes knock again.
    TakeKnocks,
    /// Asks for the roll call. After a report, the answer waits a moment for the next round.
    Attend(Option<Report>),
    /// From the leader, for a blank disk: the volume that it is to be the first disk of, if any, and the copy.
    Enlist(Option<VolumeId>, Option<Fork>),
    /// With the round in which it is allowed, or none for a further disk. The answer says whether it was taken.
    Claim(Option<u64>, Claim),
    /// Asks whether the disk would take a claim of the copy with this name. It changes nothing.
    MayBecomeCopy(String),
    /// From the leader: refuse these keys for good. Since protocol 17, anybody may give none, to hear which are refused.
    Revoke(Vec<KeyId>),
    /// For a further disk that a claim has replaced. Since protocol 17.
    Close,
    /// From the leader to a further disk: the address of the first. Since protocol 17.
    FirstStore(String),
    /// Asks to be the only one who claims this first disk, for as long as the connection lasts. Since protocol 17.
    TakeTurnToClaim,
    /// To a first disk: how far each disk had come that a claim has taken. With none, it only asks. Since protocol 17.
    Claimed(Option<Note>),
    /// From the leader of an upgraded volume: have the disk's end give away a copy that was cut short. Since protocol 17.
    MarkEnd,
    /// Asks for [`Answer::host_room`]. Since protocol 17.
    HostRoom,
}

/// The reply to a [`Control`], and to a flush.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    pub progress: Progress,
    pub lead: Lead,
    /// Whether [`Control::TakeLead`] did, or the answer to a question.
    pub yes: bool,
    pub traffic: Traffic,
    pub written: Option<Written>,
    /// For [`Control::Attend`] and [`Control::Claim`], if the disk has a roster.
    pub call: Option<Box<RollCall>>,
    /// For [`Control::Revoke`]: all the keys that the store refuses.
    pub revoked: Vec<KeyId>,
    /// For [`Control::Claimed`].
    pub claimed: Since<17, Option<Note>>,
    /// For [`Control::HostRoom`].
    pub host_room: Since<17, Option<HostRoom>>,
}

/// Of the file system that holds a sparse disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostRoom {
    /// The same for disks that share it.
    pub id: u64,
    pub free: u64,
    /// What the disk may yet take of that.
    pub holes: u64,
}

/// What all clients together have asked of a store since it started.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    pub reads: u64,
    pub bytes_read: u64,
    pub writes: u64,
    pub bytes_written: u64,
    pub flushes: u64,
    /// Reads that the medium failed. A write or a flush that fails stops the store.
    pub read_errors: u64,
}
