//! The space that is set aside for stores to mapped holes.
//!
//! The kernel doesn't say when a page is stored to, and by its write-back it is too late to refuse. So a page that
//! could be stored to, and has no sector yet, is given out only with one set aside. Any other page frees a sector for
//! the one that it takes, and so may borrow from the volume's reserve.
//!
//! A file that lives in its inode has no sector to free, and a store can make the tree larger for good: even where it
//! had bytes, those may have compressed better. So its page counts as a hole, and is written back to the sector once
//! the tree has no room to grow. If no sector is to be had, the page is given out on [credit](super::credit).
//!
//! While there are snapshots, a sector that is replaced may stay held. So every such page then has one set aside, and
//! those that the kernel got before the newest snapshot are taken back.
//!
//! Invariant: the data space at hand is at least what is set aside.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;
use shoal_format::limits::SECTOR;
use shoal_format::{Ino, SnapshotId};

use crate::kernel_cache::PageUse;
use crate::state::State;
use crate::txn::{Effect, Step};

/// A node sets aside about this share of the free space at most, since a program may only be reading the holes.
const SHARE: u64 = 64;
/// But one instruction must have room for all the pages that it touches, and for those that are read ahead.
const LEAST_BYTES: u64 = 8 << 20;

#[derive(Default)]
pub struct Holes {
    files: BTreeMap<Ino, Sectors>,
    count: u64,
    newest_snapshot: Option<SnapshotId>,
    /// Files whose pages are older than that, and are yet to be revoked.
    outdated: Vec<Ino>,
}

#[derive(Default)]
struct Sectors {
    numbers: RangeSet<u64>,
    count: u64,
    /// Those of them that are no holes, but may be a snapshot's.
    stored: RangeSet<u64>,
}

impl Holes {
    pub fn bytes(&self) -> u64 {
        self.count * SECTOR
    }

    pub fn count_within(&self, ino: Ino, numbers: &Range<u64>) -> u64 {
        self.overlapping(ino, numbers)
            .map(|hole| hole.end.min(numbers.end) - hole.start.max(numbers.start))
            .sum()
    }

    /// The same, but only those that the file has no sector for.
    pub fn true_holes_within(&self, ino: Ino, numbers: &Range<u64>) -> u64 {
        let Some(file) = self.files.get(&ino) else { return 0 };
        file.stored.gaps(numbers).map(|unstored| self.count_within(ino, &unstored)).sum()
    }

    pub fn overlapping(&self, ino: Ino, numbers: &Range<u64>) -> impl Iterator<Item = Range<u64>> {
        self.files.get(&ino).into_iter().flat_map(move |holes| holes.numbers.overlapping(numbers)).cloned()
    }
}

impl State {
    /// For pages that the kernel is about to get, and could store to. `holes` are in order.
    pub fn set_aside_for_pages(&mut self, ino: Ino, bytes: &Range<u64>, holes: &[u64]) -> Step<()> {
        if self.purse.holes.newest_snapshot.is_none() {
            return self.set_aside_for_holes(ino, holes);
        }
        let numbers = bytes.start / SECTOR..bytes.end.div_ceil(SECTOR);
        let stored = Vec::from_iter(numbers.filter(|number| holes.binary_search(number).is_err()));
        self.set_aside_for_holes(ino, &[holes, &stored].concat())?;
        if let Some(file) = self.purse.holes.files.get_mut(&ino) {
            file.stored.extend(stored.into_iter().map(|number| number..number + 1));
        }
        Ok(())
    }

    /// For whatever the leader says, and so at each heartbeat.
    pub fn note_newest_snapshot(&mut self, newest: Option<SnapshotId>) {
        if newest > std::mem::replace(&mut self.purse.holes.newest_snapshot, newest) {
            self.purse.holes.outdated = self.files_with_stores();
        }
        for ino in std::mem::take(&mut self.purse.holes.outdated) {
            if self.promises.pages.has(ino, &PageUse::Turn) {
                self.purse.holes.outdated.push(ino);
            } else {
                self.revoke_twin(ino);
            }
        }
    }

    pub fn set_aside_for_holes(&mut self, ino: Ino, numbers: &[u64]) -> Step<()> {
        let known = self.purse.holes.files.get(&ino);
        if numbers.iter().any(|number| known.is_none_or(|known| !known.numbers.contains(number))) {
            // Room for those that are known too, since the check may forget them.
            self.check_data_space(numbers.len() as u64 * SECTOR, Effect::Adds, 0)?;
        }
        let holes = &mut self.purse.holes;
        for &number in numbers {
            let file = holes.files.entry(ino).or_default();
            let added = u64::from(!file.numbers.contains(&number));
            file.numbers.insert(number..number + 1);
            file.stored.remove(number..number + 1);
            (file.count, holes.count) = (file.count + added, holes.count + added);
        }
        Ok(())
    }

    /// Whether a small file must leave its inode, since growing there would take what is kept for deleting.
    pub fn must_use_first_sector(&self, ino: Ino) -> bool {
        self.news.room.adding == 0 && self.purse.holes.count_within(ino, &(0..1)) > 0
    }

    /// These sectors have been written back.
    pub fn fill_holes(&mut self, ino: Ino, numbers: Range<u64>) {
        self.charge_credit(ino);
        let holes = &mut self.purse.holes;
        let filled = holes.count_within(ino, &numbers);
        if let Some(file) = holes.files.get_mut(&ino) {
            file.stored.remove(numbers.clone());
            file.numbers.remove(numbers);
            (file.count, holes.count) = (file.count - filled, holes.count - filled);
        }
        self.purse.borrowed = self.purse.borrowed.min(self.purse.spare_data(Effect::Deletes, 0));
    }

    /// Those of files whose pages have gone.
    pub(super) fn forget_unmapped_holes(&mut self) {
        let Holes { files, count, .. } = &mut self.purse.holes;
        for (_, gone) in files.extract_if(.., |ino, _| !self.promises.may_be_dirty(*ino)) {
            *count -= gone.count;
        }
    }

    /// True if more may be set aside. If not, the kernel has been asked to drop the pages.
    ///
    /// A file whose drop is waiting for a direct read is left out, so that it holds no other up.
    pub fn make_room_for_holes(&mut self) -> bool {
        let bound = LEAST_BYTES.max(self.news.free_bytes / SHARE) / SECTOR;
        if self.purse.holes.count <= bound {
            return true;
        }
        self.forget_unmapped_holes();
        let mut counted = Vec::from_iter(self.purse.holes.files.iter().map(|(ino, it)| (*ino, it.count)));
        counted.retain(|(ino, count)| *count > 0 && !self.promises.is_unpinning(*ino));
        let has_room = counted.iter().map(|(_, count)| count).sum::<u64>() <= bound;
        if !has_room {
            counted.into_iter().for_each(|(ino, _)| self.revoke_twin(ino));
        }
        has_room
    }
}
