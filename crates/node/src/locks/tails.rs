//! Keeps the zeros past a file's end from being taken for data.
//!
//! The kernel fills the rest of a last page with zeros, and `sendfile` gives all of a page that lies within
//! the size that it has a moment later. So such a *tail* is given only once that size is known to be small
//! enough. After another node's truncation it may not be.

use std::collections::BTreeMap;

use shoal_format::Ino;

use crate::Node;

/// Of open files.
#[derive(Default)]
pub struct Tails(BTreeMap<Ino, Largest>);

/// The most that the kernel can take a file's size to be, if that is more than it is.
#[derive(Default)]
struct Largest {
    ever: u64,
    /// Of what it may have been told since [`Node::measure_kept_size`] began.
    lately: u64,
}

impl Tails {
    pub(super) fn may_keep(&mut self, ino: Ino, size: u64) {
        let Largest { ever, lately } = self.0.entry(ino).or_default();
        (*ever, *lately) = (size.max(*ever), size.max(*lately));
    }

    pub fn closed(&mut self, ino: Ino) {
        self.0.remove(&ino);
    }
}

impl Node {
    /// Whether the kernel may be told that this file ends at `end`, by a short read of pages.
    pub fn may_give_tail(&self, ino: Ino, end: u64) -> bool {
        self.core.with(|state| state.tails.0.get(&ino).is_none_or(|largest| largest.ever <= end))
    }

    /// The kernel is about to take this size for a file's, in the middle of a write.
    pub fn note_kept_size(&self, ino: Ino, size: u64) {
        self.core.with(|state| state.tails.may_keep(ino, size));
    }

    /// `kept` must have the kernel disregard the answers that are on their way, and then give the size
    /// that it has. One call at a time.
    pub async fn measure_kept_size(&self, ino: Ino, kept: impl Future<Output = u64>) {
        self.core.with(|state| state.tails.0.get_mut(&ino).map(|largest| largest.lately = 0));
        let kept = kept.await;
        self.core
            .with(|state| state.tails.0.get_mut(&ino).map(|largest| largest.ever = kept.max(largest.lately)));
    }
}
