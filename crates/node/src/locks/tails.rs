//! Keeps the zeros past a file's end from being taken for data.
//!
//! The kernel fills the rest of a last page with zeros, and `sendfile` gives all of a page that lies within
//! the size that it has a moment later. So the kernel must never have such a *tail* and a larger size.
//! A tail is given only once the kernel's size is known to be small enough, and goes before the file grows.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_format::{Ino, Key, Kind};

use crate::Node;

/// How often to see whether pages have gone.
const LOOK: Duration = Duration::from_micros(250);

/// Of open files.
#[derive(Default)]
pub struct Tails(BTreeMap<Ino, Tail>);

#[derive(Default)]
struct Tail {
    /// The most that the kernel can take the size to be, if that is more than it is.
    largest: u64,
    /// The same, of what it may have been told since [`Node::measure_kept_size`] began.
    lately: u64,
    /// Counts the appends that will raise it too far as they end, and those of them that have ended.
    overshoots: u64,
    settled: u64,
    /// Writes that have had the tail dropped, and aren't made yet.
    growing: u32,
    /// Where the file ended when its tail was last read, if a call such as `sendfile` has ever read it.
    sent: Option<u64>,
}

impl Tails {
    pub(super) fn may_keep(&mut self, ino: Ino, size: u64) {
        let Tail { largest, lately, .. } = self.0.entry(ino).or_default();
        (*largest, *lately) = (size.max(*largest), size.max(*lately));
    }

    pub(super) fn is_sent(&self, ino: Ino) -> bool {
        self.0.get(&ino).is_some_and(|tail| tail.sent.is_some())
    }

    pub fn closed(&mut self, ino: Ino) {
        self.0.remove(&ino);
    }
}

/// No tail is given until this is dropped.
pub struct Growing<'a>(&'a Node, Ino);

impl Drop for Growing<'_> {
    fn drop(&mut self) {
        self.0.with_tail(self.1, |tail| tail.growing = tail.growing.saturating_sub(1));
    }
}

impl Node {
    fn with_tail<T>(&self, ino: Ino, change: impl FnOnce(&mut Tail) -> T) -> Option<T> {
        self.core.with(|state| state.tails.0.get_mut(&ino).map(change))
    }

    /// Whether the kernel may be told that this file ends at `end`, by a short read of pages.
    pub fn may_give_tail(&self, ino: Ino, end: u64) -> bool {
        let is_safe =
            |tail: &mut Tail| tail.largest <= end && tail.settled == tail.overshoots && tail.growing == 0;
        self.with_tail(ino, is_safe).unwrap_or(true)
    }

    pub fn is_tail_sent(&self, ino: Ino) -> bool {
        self.core.with(|state| state.tails.is_sent(ino))
    }

    pub fn note_sent_tail(&self, ino: Ino, end: u64) {
        self.core.with(|state| state.tails.0.entry(ino).or_default().sent = Some(end));
    }

    /// For a write that may reach as far as `end`. If its file's tail is ever sent, it must call [`Node::drop_pages`].
    pub fn begin_growing(&self, ino: Ino, end: u64) -> Option<Growing<'_>> {
        let begin = |tail: &mut Tail| tail.sent.filter(|sent| end > *sent).map(|_| tail.growing += 1);
        self.with_tail(ino, begin).flatten().map(|()| Growing(self, ino))
    }

    /// All but those that are waiting to be filled.
    pub async fn drop_pages(&self, ino: Ino) {
        let keys = [Kind::Span, Kind::Stamp].map(|kind| Key::first(ino, kind).only());
        while !self.core.with(|state| keys.iter().all(|key| state.revoke(key))) {
            self.core.env.sleep(LOOK).await;
        }
    }

    /// For an append that landed sooner than the kernel thinks. Gives a number for [`Node::settle`].
    pub fn overshoot(&self, ino: Ino) -> u64 {
        self.core.with(|state| {
            let tail = state.tails.0.entry(ino).or_default();
            tail.overshoots += 1;
            tail.overshoots
        })
    }

    /// The kernel has ended those appends, up to this one.
    pub fn settle(&self, ino: Ino, overshoot: u64) {
        self.with_tail(ino, |tail| {
            tail.settled = tail.settled.max(overshoot.min(tail.overshoots));
            (tail.largest, tail.lately) = (u64::MAX, u64::MAX);
        });
    }

    /// `kept` must have the kernel disregard the answers that are on their way, and then give the size
    /// that it has. One call at a time.
    pub async fn measure_kept_size(&self, ino: Ino, kept: impl Future<Output = u64>) {
        self.with_tail(ino, |tail| tail.lately = 0);
        let kept = kept.await;
        self.with_tail(ino, |tail| tail.largest = kept.max(tail.lately));
    }
}
