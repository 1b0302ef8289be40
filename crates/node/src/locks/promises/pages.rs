//! The mapped pages that the kernel keeps locked while it waits for us, and so can't drop.

use std::ops::Range;

use shoal_format::{Ino, Key, Kind};

use crate::Node;
use crate::state::{Core, State};

/// Why the kernel keeps some of a file's pages locked until we answer.
#[derive(Clone, PartialEq, Eq)]
pub enum PageUse {
    Reading(Range<u64>),
    /// Or truncating, during which it writes none back. Pages that it must write can't be dropped
    /// until we have the lock again, so a recall doesn't wait for the file's pages at all.
    Writing,
}

/// Counts as a use of pages until it is dropped.
pub struct BusyPages<'a>(&'a Core, Option<(Ino, PageUse)>);

impl BusyPages<'_> {
    /// The pages' contents have been decided, and a revocation must cover them from now on.
    pub fn end(&mut self, state: &mut State) {
        let (ours, all) = (self.1.take(), &mut state.promises.busy_pages);
        all.iter().position(|busy| Some(busy) == ours.as_ref()).map(|at| all.swap_remove(at));
    }
}

impl Drop for BusyPages<'_> {
    fn drop(&mut self) {
        self.0.with(|state| self.end(state));
    }
}

impl Core {
    pub fn use_pages(&self, ino: Ino, how: PageUse) -> BusyPages<'_> {
        self.with(|state| {
            state.promises.busy_pages.push((ino, how.clone()));
            // A revocation that is under way may be stuck behind these, so another is started.
            let promise = state.promises.made.get_mut(&Key::first(ino, Kind::Span));
            if promise.is_some_and(|promise| promise.revoking.take().is_some()) {
                state.answer_recalls();
            }
            if how != PageUse::Writing {
                state.revoke_again_if_unfinished(ino);
            }
        });
        BusyPages(self, Some((ino, how)))
    }
}

impl Node {
    /// For a wait that comes before these pages are read. Revocations go round them meanwhile.
    pub async fn before_reading_pages(&self, ino: Ino, bytes: Range<u64>, wait: impl Future) {
        let _pages = self.core.use_pages(ino, PageUse::Reading(bytes));
        wait.await;
    }

    /// For a wait that comes before a truncation is answered. The kernel writes nothing back until then.
    pub async fn after_truncating<T>(&self, ino: Ino, wait: impl Future<Output = T>) -> T {
        let _pages = self.core.use_pages(ino, PageUse::Writing);
        wait.await
    }

    /// Whether we have given up this file's lock, and the attached cache has yet to drop its pages.
    pub fn may_pages_lag(&self, ino: Ino) -> bool {
        self.core.with(|state| state.promises.unfinished.contains_key(&ino))
    }
}
