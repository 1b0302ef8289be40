//! Who has yet to hear that a store to a mapping couldn't be written back.
//!
//! A sync through any descriptor vouches for the whole mount, and we can't tell whose store it was. So each descriptor
//! that was open fails its next sync, and so does the next `syncfs`. One that is opened later fails only if no other has, or if it is
//! the first to sync that very file.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use shoal_format::Ino;
use shoal_node::{Error, Result};

#[derive(Default)]
pub struct Losses(Mutex<Table>);

#[derive(Default)]
struct Table {
    /// That of the latest handle.
    serial: u64,
    last: Option<Loss>,
    /// The files that may have had a pinned page dropped unwatched, and whether they are still open or mapped.
    out_of_sight: BTreeMap<Ino, bool>,
}

struct Loss {
    why: Error,
    /// Handles up to this serial were open before it.
    serial: u64,
    /// Those of them that are still open and have been told.
    told: BTreeSet<u64>,
    is_any_told: bool,
    is_syncfs_told: bool,
}

impl Loss {
    fn tell_if(&self, is_due: bool) -> Result<()> {
        if is_due { Err(Error::StoreLost(self.why.clone().into())) } else { Ok(()) }
    }
}

impl Losses {
    /// For a new handle.
    pub fn next_serial(&self) -> u64 {
        let mut table = self.0.lock();
        table.serial += 1;
        table.serial
    }

    /// Comes before the write-back is answered, or counts as done.
    pub fn note(&self, why: &Error) {
        let Table { serial, last, .. } = &mut *self.0.lock();
        let (why, serial, told) = (why.clone(), *serial, BTreeSet::new());
        *last = Some(Loss { why, serial, told, is_any_told: false, is_syncfs_told: false });
    }

    /// For the end of a sync through the handle with this serial.
    pub fn check(&self, serial: u64) -> Result<()> {
        let Some(loss) = &mut self.0.lock().last else { return Ok(()) };
        let is_first = !std::mem::replace(&mut loss.is_any_told, true);
        let is_due = if serial <= loss.serial { loss.told.insert(serial) } else { is_first };
        loss.tell_if(is_due)
    }

    pub fn lose_sight(&self, ino: Ino) {
        self.0.lock().out_of_sight.insert(ino, true);
    }

    pub fn note_unmapped(&self, ino: Ino) {
        self.0.lock().out_of_sight.entry(ino).and_modify(|is_mapped| *is_mapped = false);
    }

    /// For the end of a sync of this file. We can't tell when the read ends, so all fail while it is mapped, and one after.
    pub fn check_sight(&self, ino: Ino) -> Result<()> {
        let files = &mut self.0.lock().out_of_sight;
        let Some(is_mapped) = files.get(&ino) else { return Ok(()) };
        if !is_mapped {
            files.remove(&ino);
        }
        Err(Error::StoreLost(Error::ReadUnfinished.into()))
    }

    /// For the end of a `syncfs`. That may be part of a `sync`, which tells nobody, so it spares no descriptor.
    pub fn check_syncfs(&self) -> Result<()> {
        let Some(loss) = &mut self.0.lock().last else { return Ok(()) };
        let is_due = !std::mem::replace(&mut loss.is_syncfs_told, true);
        loss.tell_if(is_due)
    }

    /// For a call that has seen a write-back fail. It spares no sync.
    pub fn last(&self) -> Result<()> {
        self.0.lock().last.as_ref().map_or(Ok(()), |loss| loss.tell_if(true))
    }

    pub fn close(&self, serial: u64) {
        self.0.lock().last.as_mut().map(|loss| loss.told.remove(&serial));
    }
}
