//! Refuses a set of disks that don't belong together, because one is an older copy of itself.
//!
//! Whatever a leader makes durable says how far each disk had come with the writes that it depends on. A batch of
//! the journal says so itself; a superblock is preceded by a [`Note`] on every disk. A disk that hasn't reached
//! what any of these says of it is old. `server/journal/notes.rs` writes them, and `docs/internals/promises.md` has the argument.
//!
//! Invariant: a note or a batch tells only of what was durable before it was written. So all that is whole can be
//! believed, whoever wrote it, and even while a leader is at work. Nothing is written here.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use shoal_format::VolumeId;
use shoal_format::journal::{Batch, JournalPos};
use shoal_format::limits::SECTOR;
use shoal_format::note::{NOTE_BYTES, NOTE_OFFSETS, Note, RECEIPT_OFFSETS, SPARE_DISK};
use shoal_format::superblock::Label;

use crate::{Disk, Error, Progress, Result, Volume};

/// What the disks' notes say.
#[derive(Default)]
pub struct Notes {
    /// The serials in each open disk's two places, with zero where there is no whole note.
    pub serials: Vec<[u64; 2]>,
    /// Spares and receipts too.
    all: Vec<Note>,
}

impl Notes {
    /// Reads the notes, and fails if they show that a disk is old. Opens the added disks that they tell of.
    pub(crate) async fn verified(volume: &Volume) -> Result<Self> {
        let (mut notes, mut known) = (Self::default(), 0);
        while notes.serials.len() < volume.disks().count() {
            let unread = volume.disks().zip(volume.labels()).skip(notes.serials.len());
            for (serials, found) in
                try_join_all(unread.map(|(disk, label)| read_disk(&**disk, label))).await?
            {
                known = found.iter().map(|note| note.progress.len()).fold(known, usize::max);
                notes.serials.push(serials);
                notes.all.extend(found);
            }
            // A disk that a note tells of is durably part of the volume, so its signpost may be followed.
            if known > notes.serials.len() && volume.signpost().await?.is_some() {
                volume.reach(notes.serials.len()).await?;
            }
        }
        // An old disk may lack the signpost to the very disk that would give it away.
        for (disk, label) in volume.strays().await? {
            notes.all.extend(read_disk(&*disk, &label).await?.1);
        }
        require(volume, demands(volume.id(), &notes.all)?).await?;
        Ok(notes)
    }

    /// Fails if a further disk isn't the one that the last claim took. A disk and its copy have the same notes, until a
    /// leader has written the next.
    pub(crate) async fn require_claimed(&self, volume: &Volume) -> Result<()> {
        let is_last = |note: &Note| Some(&note.serial) == self.serials[0].iter().max();
        let Some(note) = volume.arbiter().note_of_claim(None).await?.filter(is_last) else { return Ok(()) };
        for (index, progress) in demands(volume.id(), &[note])? {
            let disk = volume.reach(index).await?;
            if !disk.has_reached(progress).await? {
                return Err(Error::Volume(format!(
                    "disk {index} of the volume, at {}, is an old copy: the last claim took another in its place. \
                     If the disk has moved, list its new address under `stores`",
                    disk.name()
                )));
            }
        }
        Ok(())
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// Every batch before this place was flushed.
    pub(crate) fn journal(&self) -> JournalPos {
        self.all.iter().map(|note| note.journal).max().unwrap_or_default()
    }

    /// The batch at `pos`, if a spare has it.
    pub(crate) fn spare_at(&self, volume: &Volume, pos: JournalPos) -> Option<Batch> {
        let spares = self.all.iter().filter_map(|note| Batch::open(volume.id(), pos, &note.batch));
        spares.max_by_key(|batch| batch.term)
    }
}

/// How far these notes say that each disk had come, by its index.
fn demands(volume: VolumeId, notes: &[Note]) -> Result<BTreeSet<(usize, Progress)>> {
    let mut demands = BTreeSet::new();
    for note in notes {
        let spare = Batch::open(volume, note.journal, &note.batch);
        demands.extend(
            spare.map_or(Ok(note.progress.clone()), |batch| batch.progress())?.into_iter().enumerate(),
        );
    }
    // That of a disk which was removed.
    demands.retain(|(_, progress)| *progress != Progress::default());
    Ok(demands)
}

/// For disks that are still closed: fails if the notes on any show that another is old.
pub(crate) async fn require_together(disks: &[(&dyn Disk, &Label)]) -> Result<()> {
    let read = try_join_all(disks.iter().map(|(disk, label)| read_disk(*disk, label))).await?;
    let notes = Vec::from_iter(read.into_iter().flat_map(|(_, found)| found));
    for (index, progress) in demands(disks[0].1.volume, &notes)? {
        if let Some((disk, _)) = disks.iter().find(|(_, label)| label.index == index)
            && !disk.has_reached(progress).await?
        {
            return Err(old_copy(index, *disk));
        }
    }
    Ok(())
}

/// For a claim, which has taken the further disks with this `progress`, by index.
pub(crate) async fn of_claim(first: &dyn Disk, label: &Label, progress: Vec<Progress>) -> Result<Note> {
    let ([one, other], _) = read_disk(first, label).await?;
    Ok(Note { serial: one.max(other), journal: JournalPos::default(), progress, batch: Vec::new() })
}

/// Fails unless the disk with each index has reached that progress. Those that aren't open are left out.
pub async fn require(volume: &Volume, claims: impl IntoIterator<Item = (usize, Progress)>) -> Result<()> {
    let disks = Vec::from_iter(volume.disks());
    let claims: BTreeSet<_> = claims.into_iter().filter(|(index, _)| *index < disks.len()).collect();
    let asked = Vec::from_iter(claims.iter().map(|&(index, progress)| disks[index].has_reached(progress)));
    match claims.iter().zip(try_join_all(asked).await?).find(|(_, has_reached)| !has_reached) {
        None => Ok(()),
        Some((&(index, _), _)) => Err(old_copy(index, &**disks[index])),
    }
}

/// For a node that is about to use an added disk, and so may never have seen the true one. Its space is its own only there.
/// The disk before it, which has this `label`, knows the node, and so fails if it has been restored meanwhile.
pub(crate) async fn vouch_for_next(before: &dyn Disk, label: &Label, next: &dyn Disk) -> Result<()> {
    let (index, notes) = (label.index + 1, NOTE_OFFSETS.map(|at| read_note(before, label, at, NOTE_BYTES)));
    let latest = try_join_all(notes).await?.into_iter().flatten().max_by_key(|note| note.serial);
    match latest.and_then(|note| note.progress.get(index).copied()) {
        Some(progress) if !next.has_reached(progress).await? => Err(old_copy(index, next)),
        _ => Ok(()),
    }
}

/// False for a disk that was labelled, and whose space was never given out.
pub async fn has_any(disk: &dyn Disk, label: &Label) -> Result<bool> {
    Ok(!read_disk(disk, label).await?.1.is_empty())
}

fn old_copy(index: usize, disk: &dyn Disk) -> Error {
    Error::Volume(format!(
        "disk {index} of the volume, at {}, is an old copy or was rolled back: it lacks writes that the volume \
         depends on; put the latest copy back, or restore all the disks from the same moment",
        disk.name()
    ))
}

/// The serials in its two places for notes, and all the notes that it has.
async fn read_disk(disk: &dyn Disk, label: &Label) -> Result<([u64; 2], Vec<Note>)> {
    let mut places = Vec::from(NOTE_OFFSETS.map(|offset| (offset, NOTE_BYTES)));
    if label.index != SPARE_DISK {
        places.extend(RECEIPT_OFFSETS.map(|offset| (offset, SECTOR)));
    }
    if label.index == SPARE_DISK {
        places.extend([0, 1].map(|which| label.spare(which)).map(|spare| (spare.start.offset(), spare.len)));
    }
    let found =
        try_join_all(places.into_iter().map(|(offset, most)| read_note(disk, label, offset, most))).await?;
    let serials = [0, 1].map(|place| found[place].as_ref().map_or(0, |note| note.serial));
    Ok((serials, found.into_iter().flatten().collect()))
}

pub(crate) async fn read_note(
    disk: &dyn Disk,
    label: &Label,
    offset: u64,
    most: u64,
) -> Result<Option<Note>> {
    let read = async {
        let sector = disk.read(offset, SECTOR as usize).await?;
        match Note::claimed_len(&sector) {
            Some(len) if len > SECTOR && len <= most => disk.read(offset, len as usize).await,
            _ => Ok(sector),
        }
    };
    match read.await {
        Err(Error::BadSector { .. }) => Ok(None),
        bytes => Ok(Note::open(label.volume, &bytes?)),
    }
}
