//! What one witness makes of a disk.

use serde::{Deserialize, Serialize};

use super::{Note, old_disk};
use crate::reservation::{Progress, Written};

/// All that a disk has been through.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Past {
    pub now: Progress,
    /// Where each of the last boots ended. Progress from before them is judged by its count of flushes alone.
    pub boots: Vec<Progress>,
}

impl Past {
    /// Whether a claim may have [overruled](super::ClaimKind::overrules) it. Only a past that is remembered whole can deny that.
    pub fn may_be_of_a_backup(&self) -> bool {
        self.boots.first().is_some_and(|first| first.boot > 0)
            || self.boots.iter().any(|it| it.disk != self.now.disk)
    }

    /// Whether the disk was once at `seen`. Its id is left out, since a restore changes that.
    pub fn has_reached(&self, seen: Progress) -> bool {
        // Against the end of that boot and not the present, which other clients may have pushed past it.
        match self.boots.iter().chain([&self.now]).find(|end| end.boot == seen.boot) {
            Some(end) => {
                end.boot_id == seen.boot_id && end.flushes >= seen.flushes && end.saves >= seen.saves
            }
            None => seen.boot < self.now.boot && seen.flushes <= self.now.flushes,
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stance {
    /// It has no note from the disk's last opening or later, as when its directory is empty.
    Unknown,
    Vouches,
    /// It has written a note of the present boot, durably.
    Signed,
    /// It objects: the disk hasn't reached its note.
    SawMore,
    /// It objects: it has signed a claim that the disk doesn't know of.
    Overtaken,
    /// An earlier release's notes speak against the disk, but may be of a copy. Any claim overrules those.
    Doubts,
    /// It would vouch, but for this reason only a claim of a copy may go ahead.
    Busy(String),
    /// It can't take part, for this reason.
    Unable(String),
    /// Its process is stopping, so the roster need not wait for it to come back.
    Leaving,
}

impl Stance {
    pub fn objects(&self) -> bool {
        matches!(self, Self::SawMore | Self::Overtaken)
    }

    /// For the operator, if the witness with this name objects.
    pub fn objection(&self, name: &str) -> Option<String> {
        match self {
            Self::SawMore => Some(old_disk(format_args!("{name} has seen it further on"))),
            Self::Overtaken => Some(format!(
                "{name} has signed a claim that this disk doesn't know of. If that was interrupted, give it again"
            )),
            _ => None,
        }
    }
}

/// A witness's notes of one line that still count: those of its highest timeline. Each process that shares the
/// directory writes its own.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Notes(Vec<Note>);

impl FromIterator<Note> for Notes {
    fn from_iter<I: IntoIterator<Item = Note>>(notes: I) -> Self {
        let mut notes = Self(Vec::from_iter(notes));
        let timeline = notes.timeline();
        notes.0.retain(|note| note.timeline == timeline);
        notes
    }
}

impl Notes {
    pub fn timeline(&self) -> u64 {
        self.0.iter().map(|note| note.timeline).max().unwrap_or(0)
    }

    /// `note`, or further if another of the same boot is. The disk must have reached them all.
    pub fn extend(&self, mut note: Note) -> Note {
        let peers = self.0.iter().filter(|other| other.timeline == note.timeline);
        for other in Vec::from_iter(peers) {
            if other.progress.boot_id == note.progress.boot_id {
                note.progress = note.progress.merge(other.progress);
            }
            other.written.inspect(|written| written.add_to(&mut note.written));
        }
        note
    }

    /// How far the journal of a disk on that timeline must reach.
    pub fn written(&self, timeline: u64) -> Option<Written> {
        let notes = self.0.iter().filter(|note| note.timeline >= timeline);
        notes.filter_map(|note| note.written).max_by_key(|written| written.end)
    }

    /// On a disk of that timeline, which was last opened in the boot `opened`.
    pub fn stance(&self, timeline: u64, opened: u64, past: &Past) -> Stance {
        if self.timeline() >= timeline && self.0.iter().any(|note| !past.has_reached(note.progress)) {
            Stance::SawMore
        } else if self.timeline() > timeline {
            Stance::Overtaken
        } else if self.timeline() == timeline && self.0.iter().any(|note| note.progress.boot >= opened) {
            Stance::Vouches
        } else {
            Stance::Unknown
        }
    }
}

/// What releases from before the roster left in a state directory about one disk. They kept notes for each address.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct FormerNotes {
    pub places: Vec<FormerPlace>,
    /// The disk's own address would be among those, so if all speak against it, none is merely a copy's.
    pub is_complete: bool,
    /// One about the disk's present address was written after all of this release's.
    pub are_latest: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct FormerPlace {
    pub notes: Notes,
    /// Another disk has taken this one's place.
    pub is_replaced: bool,
    /// The disk is at this address now. At any other it may be a copy that has reached the same notes.
    pub is_here: bool,
}

impl FormerPlace {
    fn objects(&self, past: &Past) -> bool {
        self.is_replaced || self.notes.stance(0, 0, past).objects()
    }
}

impl FormerNotes {
    /// For a disk that has no roster yet. `stance` is that of the present release's notes.
    pub fn amend(&self, stance: Stance, past: &Past) -> Stance {
        let vouches =
            |place: &FormerPlace| place.is_here && place.notes.stance(0, 0, past) == Stance::Vouches;
        match self.places.iter().filter(|place| place.objects(past)).count() {
            _ if stance.objects() => stance,
            0 if self.places.iter().any(vouches) => Stance::Vouches,
            0 => stance,
            count if count == self.places.len() && self.is_complete => Stance::SawMore,
            _ => Stance::Doubts,
        }
    }

    /// For a disk that has a roster: whether the earlier release has since gone on with another copy. They didn't object when it
    /// got that roster, unless a claim overruled them. So after a claim only later ones count.
    pub fn went_on_without(&self, timeline: u64, past: &Past) -> bool {
        (timeline == 0 || self.are_latest)
            && self.places.iter().any(|place| place.is_here && place.objects(past))
    }

    /// How far the journal must reach.
    pub fn written(&self) -> Option<Written> {
        self.places.iter().filter_map(|place| place.notes.written(0)).max_by_key(|written| written.end)
    }
}
