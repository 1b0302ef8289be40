//! Keeps the zeros past a file's end from being taken for data.
//!
//! The kernel fills the rest of a last page with zeros, and `sendfile` gives all of a page that lies within
//! the size that it has a moment later. So such a *tail* is given only once that size is known to be small
//! enough. After another node's truncation it may not be.

use std::collections::BTreeMap;

use shoal_format::Ino;

use crate::Node;
use crate::state::State;

#[derive(Default)]
pub struct Tails {
    /// Of open files.
    largest: BTreeMap<Ino, Largest>,
    /// Sizes that are being forced on the kernel. No measurement rules one out, since it may land afterwards.
    coming: Vec<(Ino, u64)>,
}

/// The most that the kernel can take a file's size to be, if that is more than it is.
#[derive(Default)]
struct Largest {
    ever: u64,
    /// Of what it may have been told since [`Node::measure_kept_size`] began.
    lately: u64,
}

impl Tails {
    pub(crate) fn may_keep(&mut self, ino: Ino, size: u64) {
        let Largest { ever, lately } = self.largest.entry(ino).or_default();
        (*ever, *lately) = (size.max(*ever), size.max(*lately));
    }

    pub(crate) fn expect(&mut self, ino: Ino, size: u64) {
        self.coming.push((ino, size));
    }

    pub(crate) fn landed(&mut self, ino: Ino, size: u64, is_open: bool) {
        let at = self.coming.iter().position(|coming| *coming == (ino, size));
        self.coming.swap_remove(at.expect("a size is expected before it lands"));
        if is_open {
            self.may_keep(ino, size);
        }
    }

    pub fn is_larger_coming(&self, ino: Ino, than: u64) -> bool {
        self.coming.iter().any(|(file, size)| *file == ino && *size > than)
    }

    pub fn closed(&mut self, ino: Ino) {
        self.largest.remove(&ino);
    }
}

impl Node {
    /// Whether the kernel may be told that this file ends at `end`, by a short read of pages.
    pub fn may_give_tail(&self, ino: Ino, end: u64) -> bool {
        self.core.with(|State { tails, .. }| {
            tails.largest.get(&ino).is_none_or(|largest| largest.ever <= end)
                && !tails.is_larger_coming(ino, end)
        })
    }

    /// The kernel is about to take this size for a file's, in the middle of a write.
    pub fn note_kept_size(&self, ino: Ino, size: u64) {
        self.core.with(|state| state.tails.may_keep(ino, size));
    }

    /// `kept` must have the kernel disregard the answers that are on their way, and then give the size
    /// that it has. One call at a time.
    pub async fn measure_kept_size(&self, ino: Ino, kept: impl Future<Output = u64>) {
        self.core.with(|state| state.tails.largest.get_mut(&ino).map(|largest| largest.lately = 0));
        let kept = kept.await;
        self.core.with(|state| {
            state.tails.largest.get_mut(&ino).map(|largest| largest.ever = kept.max(largest.lately))
        });
    }
}
