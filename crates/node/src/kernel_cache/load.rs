//! Bounds what the warden must drop if this node is paused, cut off or dead.
//!
//! It has three eighths of a lease, and takes longer the more pages and files there are. So the node counts what it
//! gives the kernel, and at the bound revokes the pages of the files that were read longest ago before it gives more.
//! Files with ACLs have a bound of their own, which only the reads that are under way can overstep.
//!
//! Invariants:
//! - Every file with a promise of pages is counted, with at least as many bytes as the kernel has of it.
//! - A file stays counted until it is listed for [`Node::take_unpromised`], by which the warden comes to pass over it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use shoal_format::{Ino, Key, Kind};

use super::pages::key_of;
use super::{PageUse, Promises, Side};
use crate::state::{Core, State};
use crate::{Node, Result};

/// For each second of the lease. The warden needs about a third of its time for this much (journal entry 97).
const BYTES_PER_SECOND: f64 = (512 << 20) as f64;
/// A file whose drop waits for the node costs the warden a thread, which takes as long as dropping this much.
const FILE_BYTES: u64 = 1 << 20;
/// However short the lease, one instruction must have room for all the pages that it touches.
const LEAST_BYTES: u64 = 32 << 20;
/// Files whose ACLs the kernel may have, for each second of the lease or part of one.
const ACLS_PER_SECOND: usize = 2048;

#[derive(Default)]
pub struct Load {
    files: BTreeMap<(Ino, Side), Counted>,
    total: u64,
    reads: u64,
    with_acls: BTreeSet<Ino>,
    unpromised: BTreeSet<Ino>,
}

struct Counted {
    bytes: u64,
    last_read: u64,
}

impl Load {
    /// `is_first` says that the kernel has no other pages of the file.
    pub(super) fn add(&mut self, pages: (Ino, Side), read: &Range<u64>, is_first: bool) {
        let before = self.files.remove(&pages).map(|file| file.bytes);
        let bytes = read.end - read.start + before.filter(|_| !is_first).unwrap_or(FILE_BYTES);
        (self.total, self.reads) = (self.total - before.unwrap_or(0) + bytes, self.reads + 1);
        self.files.insert(pages, Counted { bytes, last_read: self.reads });
    }

    pub(super) fn add_acls(&mut self, ino: Ino) {
        self.with_acls.insert(ino);
    }

    pub(super) fn note_acls_gone(&mut self, ino: Ino) {
        self.with_acls.remove(&ino);
        self.unpromised.insert(ino);
    }
}

impl Promises {
    fn stop_counting_what_has_gone(&mut self) {
        let Load { files, total, unpromised, .. } = &mut self.load;
        let is_gone =
            |(ino, side): &(Ino, Side), _: &mut Counted| !self.made.contains_key(&key_of(*ino, *side));
        for ((ino, side), file) in files.extract_if(.., is_gone) {
            *total -= file.bytes;
            unpromised.extend((side == Side::Visible).then_some(ino));
        }
    }
}

impl State {
    /// True if the kernel may be given so many more bytes of pages. If not, it has been asked to drop enough.
    pub(super) fn make_room_for_pages(&mut self, (ino, side): (Ino, Side), bytes: u64) -> bool {
        // No room can be made before these have had their pages.
        let is_awaited = self.promises.is_unpinning(ino) || self.promises.pages.has(ino, &PageUse::Changing);
        if is_awaited && side == Side::Twin {
            return true;
        }
        if self.promises.is_attached()
            && self.promises.needs_exclusive(ino, side)
            && !self.make_room_for_holes()
        {
            return false;
        }
        let bound = LEAST_BYTES.max((self.lease().as_secs_f64() * BYTES_PER_SECOND) as u64);
        let allowed = bound.saturating_sub(FILE_BYTES + bytes);
        if self.promises.load.total > allowed {
            self.promises.stop_counting_what_has_gone();
        }
        let Load { files, total, .. } = &self.promises.load;
        if *total <= allowed || !self.promises.is_attached() {
            return true;
        }
        let mut by_age = Vec::from_iter(files.iter().map(|(ino, file)| (file.last_read, *ino, file.bytes)));
        by_age.sort_unstable();
        let mut left = *total;
        for (_, (ino, side), bytes) in by_age {
            if left > allowed {
                left -= bytes;
                self.revoke(&key_of(ino, side).only());
            }
        }
        false
    }

    /// True if the kernel may be given one more file's ACLs. The oldest go early enough that it seldom has to wait.
    fn make_room_for_acls(&mut self) -> bool {
        let bound = self.lease().as_secs_f64().ceil() as usize * ACLS_PER_SECOND;
        while self.promises.acls.len() > bound / 8 * 7
            && let Some((_, ino)) = self.promises.acls.pop_front()
        {
            self.revoke(&Key::first(ino, Kind::Xattr).only());
        }
        self.promises.load.with_acls.len() < bound.max(1)
    }
}

impl Core {
    pub async fn wait_for_room_for_acls(&self) -> Result<()> {
        self.poll_until(State::make_room_for_acls).await
    }
}

impl Node {
    /// The files that have come to have no visible pages that a program could reach, each with whether its ACLs are still cached.
    pub fn take_unpromised(&self) -> Vec<(Ino, bool)> {
        self.core.with(|state| {
            let Promises { load, made, .. } = &mut state.promises;
            let inos = std::mem::take(&mut load.unpromised).into_iter();
            let without_pages = inos.filter(|ino| !load.files.contains_key(&(*ino, Side::Visible)));
            without_pages.map(|ino| (ino, made.contains_key(&Key::first(ino, Kind::Xattr)))).collect()
        })
    }
}
