//! Tells what users have done to a file from what damage or a repair has, by its inode.
//!
//! The last run's snapshot says which inode a copy is of. That it is still there also shows that the disks haven't gone
//! back before it. Whatever can't be read, or isn't recorded, proves nothing.

use std::io;
use std::os::unix::fs::MetadataExt;

use shoal_format::Ino;
use shoal_node::{LOST_AND_FOUND, RepairNote};

use crate::Progress;
use crate::disposal::read_through;
use crate::marker::Marker;
use crate::source::{Source, live_number, number_in, paths_of};
use crate::tree::{Entry, Tree};

pub struct Succession {
    /// The directory in the last run's snapshot, and the volume's root there.
    former: Tree,
    former_root: Entry,
    /// The whole volume in this run's snapshot.
    present: Tree,
    /// Of each repair between the two.
    repairs: Vec<RepairNote>,
}

impl Succession {
    /// `None` if the last run's snapshot is gone, or a repair since then has left no note.
    pub fn find(source: &Source, marker: &Marker, snapshot: &str) -> io::Result<Option<Self>> {
        let former = source.snapshots_of(marker)?.into_iter().find(|name| name != snapshot);
        let (Some(former), Some(numbers)) =
            (former, source.history()?.repairs_since(marker.history.as_ref()))
        else {
            return Ok(None);
        };
        let mut repairs = if numbers.is_empty() { Vec::new() } else { source.repair_notes()? };
        repairs.retain(|note| numbers.contains(&note.number));
        if !numbers.into_iter().all(|number| repairs.iter().any(|note| note.number == number)) {
            return Ok(None);
        }
        let (former_root, present) = (source.whole(&former)?.top()?, source.whole(snapshot)?);
        Ok(Some(Self { former: source.tree(&former)?, former_root, present, repairs }))
    }

    /// Whether no repair can have taken it, or set it back.
    pub fn has_spared(&self, ino: Ino) -> bool {
        !self.repairs.iter().any(|note| note.may_have_taken(ino))
    }

    /// That of the last snapshot's file at `path`, if it `is_original`, and has been spared.
    pub fn inode_at(&self, path: &[u8], is_original: impl Fn(&Entry) -> io::Result<bool>) -> Option<Ino> {
        let former = self.former.at(path).ok()?;
        let ino = live_number(&self.former_root, Ino(former.status.ino()));
        (self.has_spared(ino) && is_original(&former).ok()?).then_some(ino)
    }

    /// For an inode that has been spared: whether a user has deleted it, or it is sound, wherever it is now.
    pub fn is_sound_or_deleted(&self, ino: Ino, progress: &Progress) -> bool {
        let judge = || {
            let root = self.present.top()?;
            for path in paths_of(&root, [number_in(&root, ino)])?.into_values().flatten() {
                // It has gone there with a directory that lost its name.
                if !self.repairs.is_empty() && path.starts_with(LOST_AND_FOUND.as_bytes()) {
                    return Ok(false);
                }
                read_through(&self.present.at(&path)?, progress)?;
            }
            io::Result::Ok(true)
        };
        judge().unwrap_or(false)
    }
}
