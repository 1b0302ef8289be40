//! **Nothing shows a size that is untold:** one that some kernel with the file open for reading may still lack.
//!
//! Otherwise one call could show the new end, and a later one stop at the old. So the lock stays here, and our
//! own operations don't read the file, until the followers (`growth`) and our own kernel (`own_kernel`) are told.
//! That can't deadlock, because a follower answers without that lock (`sizes`), and no other waits for it for long (`txn/op.rs`).

use std::collections::BTreeMap;

use shoal_env::Mark;
use shoal_format::key::range;
use shoal_format::{Ino, Key, KeyRange};

use crate::kernel_cache::PageUse;
use crate::state::State;

/// How many operations are waiting to read each file. It doesn't grow meanwhile, or they could wait for ever.
#[derive(Default)]
pub struct Onlookers(BTreeMap<Ino, u32>);

/// What an operation waits for.
#[derive(Debug, Clone, Copy)]
pub enum Untold {
    /// To read a file.
    Anywhere(Ino),
    /// To read its pages. Our kernel shows no more of those than its own size allows, and telling it may wait for them.
    Elsewhere(Ino),
    /// To make it longer.
    Unseen(Ino),
}

impl State {
    /// If so, the telling is under way.
    pub fn must_wait(&mut self, untold: Untold) -> bool {
        match untold {
            // A change in place is shown only once it is whole (`ops/in_place.rs`).
            Untold::Anywhere(ino) if self.promises.pages.has(ino, &PageUse::Changing) => true,
            Untold::Unseen(ino) => {
                self.onlookers.0.contains_key(&ino) || self.promises.pages.has(ino, &PageUse::Clearing)
            }
            Untold::Elsewhere(ino) => self.growth.is_telling(ino),
            // In this order, since our kernel shows whatever size it is given.
            Untold::Anywhere(ino) if self.growth.is_telling(ino) => true,
            Untold::Anywhere(ino) if self.is_behind_here(ino) => {
                self.tell_own_kernel(ino);
                true
            }
            Untold::Anywhere(_) => false,
        }
    }

    /// Lasts until the operation has run again.
    pub fn begin_waiting(&mut self, untold: Untold) {
        if let Untold::Anywhere(ino) | Untold::Elsewhere(ino) = untold {
            self.env.mark(Mark::UntoldSizeAwaited);
            *self.onlookers.0.entry(ino).or_default() += 1;
        }
    }

    pub fn end_waiting(&mut self, untold: Untold) {
        let (Untold::Anywhere(ino) | Untold::Elsewhere(ino)) = untold else { return };
        match self.onlookers.0.get_mut(&ino) {
            Some(count @ 2..) => *count -= 1,
            _ => {
                self.onlookers.0.remove(&ino);
                self.signals.progress.raise();
            }
        }
    }

    /// The inodes in `keys` whose lock must stay, in two series that are each in order.
    pub(crate) fn untold_within<'a>(
        &'a self,
        keys: &'a KeyRange,
    ) -> (impl DoubleEndedIterator<Item = Key>, impl DoubleEndedIterator<Item = Key>) {
        let within = |ino| range::overlap(keys, &range::body(ino)).then(|| Key::inode(ino));
        (self.growth.being_told(keys).filter_map(within), self.behind_here(keys).filter_map(within))
    }

    /// For a recall. True if no size in `keys` is untold. If one is, it soon won't be.
    pub(crate) fn tell_sizes(&mut self, keys: &KeyRange) -> bool {
        let (elsewhere, here) = self.untold_within(keys);
        let untold = Vec::from_iter(elsewhere.chain(here));
        untold.into_iter().fold(true, |is_done, key| is_done & !self.must_wait(Untold::Anywhere(key.ino)))
    }

    /// A step of telling is over.
    pub(crate) fn note_told(&mut self, ino: Ino) {
        self.signals.progress.raise();
        self.answer_recalls_of([&range::body(ino)]);
    }
}
