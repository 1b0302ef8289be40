//! Which disk is the volume. `docs/restoring.md` is for operators.
//!
//! A *witness* is a state directory with a random id, which keeps [`Note`]s of how far it has seen a first disk. That disk
//! has a [`Roster`]: the witnesses of its store and its servers. When the store starts, the disk stays closed until every
//! member has vouched for it and then signed, or until an operator gives a [`Claim`]. A majority isn't enough, since one
//! server can commit alone.
//!
//! `stance` has what one witness makes of a disk, and `roll_call` what a store makes of its witnesses.

mod roll_call;
mod stance;

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

pub use self::roll_call::{Phase, Report, RollCall, Signing, Step};
pub use self::stance::{FormerNotes, FormerPlace, Notes, Past, Stance};
use crate::reservation::{Progress, Written};
use crate::{Incarnation, VolumeId};

/// The longest name of a witness or a copy.
pub const MAX_NAME: usize = 80;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WitnessId(pub u64);

/// Short enough to type.
impl fmt::Display for WitnessId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:04x}", self.0 >> 48)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Store,
    Server,
    /// Never on a roster. It only refuses a disk that it objects to.
    Node,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(match self {
            Self::Store => "store",
            Self::Server => "server",
            Self::Node => "node",
        })
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub role: Role,
    /// Only for messages and [`Claim::without`].
    pub name: String,
}

/// The volume itself, or one copy of it. Notes of one line say nothing of another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    pub volume: VolumeId,
    /// The copy's [`Fork::id`].
    pub copy: Option<u64>,
}

impl Line {
    pub fn of(volume: VolumeId, copy: Option<&Fork>) -> Self {
        Self { volume, copy: copy.map(|copy| copy.id) }
    }
}

/// What every disk of a named copy is marked with.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fork {
    pub name: String,
    /// Drawn for each claim, so that a name can be used again.
    pub id: u64,
    /// Nodes up to this one are the original's. The disk fills it in, and only the first disk's counts.
    pub last_node: Incarnation,
}

/// How far a witness has seen one line.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    pub timeline: u64,
    pub progress: Progress,
    pub written: Option<Written>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub volume: VolumeId,
    /// Each claim raises it, and so overrules all earlier notes.
    pub timeline: u64,
    /// The [boot](Progress::boot) in which the disk was last opened.
    pub opened: u64,
    pub members: BTreeMap<WitnessId, Member>,
    /// The member that last took the lead.
    pub leader: Option<WitnessId>,
}

impl Roster {
    pub fn empty(volume: VolumeId, opened: u64) -> Self {
        Self { volume, timeline: 0, opened, members: BTreeMap::new(), leader: None }
    }
}

/// An operator's word on which disk is the volume. A store keeps it only in memory, so that no backup repeats it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub kind: ClaimKind,
    /// The names or ids of members that are gone for good.
    pub without: Vec<String>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClaimKind {
    /// The disk has moved, or witnesses are lost. Refused if one that is present has seen more.
    Latest,
    /// The disk is the volume, whatever anybody has seen. Running nodes are shut out.
    Restore,
    /// The disk begins a line of its own.
    Copy(Fork),
}

impl ClaimKind {
    /// The copy that a disk is after this claim, given that which it is now.
    pub fn copy<'a>(&'a self, present: Option<&'a Fork>) -> Option<&'a Fork> {
        match self {
            Self::Latest => present,
            Self::Restore => None,
            Self::Copy(copy) => Some(copy),
        }
    }

    /// Whether it gives up what others have seen and the disk lacks.
    pub fn overrules(&self) -> bool {
        *self != Self::Latest
    }
}

/// Why a process that was given `--copy wanted`, or no such flag, can't use a disk of the copy `found`, or of the volume.
pub fn why_other_line(wanted: Option<&str>, found: Option<&Fork>) -> Option<String> {
    match (wanted, found.map(|copy| &*copy.name)) {
        (wanted, found) if wanted == found => None,
        (_, Some(found)) => {
            Some(format!("this disk belongs to the copy `{found}`; give --copy {found} to use it"))
        }
        (wanted, None) => wanted.map(|wanted| {
            format!("this disk isn't the copy `{wanted}`. If it is to become that: shoal claim copy {wanted}")
        }),
    }
}

/// What to tell an operator of a disk that is refused for this reason.
pub fn old_disk(reason: impl fmt::Display) -> String {
    format!(
        "this disk is old: {reason}. Put the latest back, or give up everything since: shoal claim restore"
    )
}

/// The reason why a disk of this copy is refused. Without `--copy`, the restore that it advises would replace the volume.
pub fn advice_for(copy: Option<&Fork>, why: String) -> String {
    const RESTORE: &str = "shoal claim restore";
    copy.map(|copy| why.replace(RESTORE, &format!("{RESTORE} --copy {}", copy.name))).unwrap_or(why)
}
