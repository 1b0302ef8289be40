//! Our own changes to a file whose twin has pages.
//!
//! Only the mount changes those, so a change that would touch one fails with [`Error::Mapped`]. The mount then makes it
//! in both, within an [`InPlace`]. Meanwhile the lock stays here, the twin's pages aren't
//! revoked, and nothing reads the file but its faults.

use std::ops::Range;

use bytes::Bytes;
use shoal_format::Ino;
use shoal_format::limits::{MAX_FILE_SIZE, SECTOR};
use shoal_format::lock::Intent;

use super::File;
use crate::kernel_cache::{BusyPages, PageUse, Side, Spared, Uncopied};
use crate::state::State;
use crate::txn::{Effect, Step, Txn};
use crate::{Error, Node, Result};

/// What is about to be done in place.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Change {
    /// So many bytes.
    Write(u64),
    Truncation,
    /// Late bytes, if there are any. Reads wait for that, so the backlog doesn't hold it up.
    Merge,
    Other,
}

/// A file has one at a time.
pub struct InPlace {
    /// The only one through which the file's contents can be changed meanwhile.
    pub node: Node,
    ino: Ino,
    /// As it began.
    pub size: u64,
    _uses: [BusyPages; 2],
}

impl Node {
    /// Comes before these bytes are changed.
    pub(crate) fn check_unmapped(&self, txn: &Txn, ino: Ino, bytes: Range<u64>) -> Step<()> {
        let promises = &txn.state.promises;
        let is_anothers = !self.is_in_place && promises.pages.has(ino, &PageUse::Changing);
        if is_anothers || promises.is_in_twin(ino, &bytes) { Err(Error::Mapped.into()) } else { Ok(()) }
    }

    /// Comes after a change that began at this size. A page may have been stored to beyond the old end.
    pub(crate) fn check_resizing(&self, txn: &Txn, file: &File, from: u64) -> Step<()> {
        if file.size > from {
            self.check_unmapped(txn, file.ino, from..file.size)
        } else if file.size < from && !self.is_in_place {
            self.check_unmapped(txn, file.ino, file.size..MAX_FILE_SIZE)
        } else {
            Ok(())
        }
    }

    /// These bytes have come back from a write to the twin, after all earlier write-backs.
    pub fn note_copied(&self, ino: Ino, bytes: Range<u64>) {
        self.core.with(|state| state.promises.note_copied(ino, &bytes));
    }

    /// For the `parts` that a fault has read at `offset`. Takes out a write that the twin is still to be given.
    pub fn hide_uncopied(&self, ino: Ino, offset: u64, parts: Vec<Bytes>) -> Vec<Bytes> {
        self.core.with(|state| match state.promises.pages.uncopied.get(&ino) {
            Some(write) => vec![write.hide_from_fault(offset, &parts)],
            None => parts,
        })
    }

    /// Whatever would refuse the change, or make it wait for long, does so here.
    pub async fn begin_in_place(&self, ino: Ino, change: Change) -> Result<InPlace> {
        let effect = match change {
            Change::Write(_) => Effect::Adds,
            Change::Truncation | Change::Other => Effect::Deletes,
            Change::Merge => Effect::Reads,
        };
        let is_free = |State { promises, .. }: &mut State| {
            !promises.is_dropping(ino, Side::Twin) && !promises.pages.has(ino, &PageUse::Changing)
        };
        loop {
            let pages_of = (change == Change::Truncation).then_some(ino);
            let beginning = self.core.transact_for(pages_of, effect, |txn| {
                // A turn may be waiting for a fault, and that for a merge.
                txn.passes_queue = true;
                txn.join_turn(ino);
                let file = File::load(txn, ino, Intent::Write)?;
                let size = file.check_mutable().map(|()| file.size)?;
                txn.look_for_missed_writes(ino);
                txn.wait_for_onlookers(ino)?;
                if let Change::Write(len) = change {
                    txn.reserve_sectors(len.div_ceil(SECTOR) + 1)?;
                }
                if !is_free(txn.state) {
                    return Ok(None);
                }
                // A fault may be queueing for the lock, or for room.
                txn.state.signals.progress.raise();
                Ok(Some((size, [PageUse::Changing, PageUse::Turn].map(|how| txn.state.use_pages(ino, how)))))
            });
            if let Some((size, _uses)) = beginning.await? {
                return Ok(InPlace { node: Node { is_in_place: true, ..self.clone() }, ino, size, _uses });
            }
            self.core.poll_until(is_free).await?;
        }
    }
}

impl InPlace {
    /// The first stretch of `bytes` whose pages the twin may have.
    pub fn first_given(&self, bytes: Range<u64>) -> Option<Range<u64>> {
        self.node.core.with(|state| state.promises.first_given(self.ino, &bytes))
    }

    /// Comes before a write to [`super::Place::BeneathTwin`], with those of its bytes that lie within the file.
    pub async fn expect_write(&self, offset: u64, data: Bytes) -> Result<()> {
        let (core, len) = (&self.node.core, data.len());
        core.with(|state| state.promises.pages.uncopied.insert(self.ino, Uncopied::new(offset, data)));
        let old = self.node.read_parts(self.ino, offset, len, super::Reader::Merge).await?.concat();
        core.with(|state| {
            _ = state.promises.pages.uncopied.entry(self.ino).and_modify(|write| write.note_old(&old))
        });
        Ok(())
    }

    /// The next part of a write to [`super::Place::BeneathTwin`] that must be put into the twin.
    pub fn next_to_copy(&self) -> Option<(u64, Bytes)> {
        self.node.core.with(|State { promises, .. }| {
            promises
                .pages
                .uncopied
                .get(&self.ino)
                .filter(|_| promises.has_pages(self.ino, Side::Twin))?
                .first_left()
        })
    }

    /// Whether the file still has the size that it began with.
    pub fn is_at_old_end(&self) -> bool {
        self.node
            .core
            .with(|state| state.items.cached_inode(self.ino))
            .is_some_and(|inode| inode.size == self.size)
    }

    /// These bytes are about to be put into the twin. The file may then get them, unless a fault has come in between.
    pub fn expect_copy(&self, bytes: Range<u64>) {
        self.spare(Some(Spared { bytes, holds_faults: false }));
    }

    /// Drops the twin's pages of these bytes, whole ones, and gives it none until the next call here.
    pub async fn clear(&self, bytes: Range<u64>) {
        self.hold_faults(bytes.clone());
        self.drop_held(bytes).await;
    }

    /// Gives the twin no page of these bytes until the next call here. The file may then change beneath those that it has.
    pub fn hold_faults(&self, bytes: Range<u64>) {
        self.spare(Some(Spared { bytes, holds_faults: true }));
    }

    /// Drops the twin's pages of these bytes, whose faults are being held.
    pub async fn drop_held(&self, bytes: Range<u64>) {
        if self.first_given(bytes.clone()).is_some() {
            self.node.core.drop_pages((self.ino, Side::Twin), bytes.clone()).await;
            self.node.core.with(|state| state.promises.strike_given(self.ino, bytes));
        }
    }

    fn spare(&self, spared: Option<Spared>) {
        self.node.core.with(|state| {
            let all = &mut state.promises.pages.spared;
            match spared {
                Some(spared) => all.insert(self.ino, spared),
                None => all.remove(&self.ino),
            };
            state.signals.progress.raise();
        });
    }
}

impl Drop for InPlace {
    fn drop(&mut self) {
        self.node.core.with(|state| state.promises.pages.uncopied.remove(&self.ino));
        self.spare(None);
    }
}
