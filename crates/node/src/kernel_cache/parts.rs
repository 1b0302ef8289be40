//! Drops some of a file's pages, which a change of our own has put out of date.
//!
//! Like a revocation, this goes round the pages whose read is waiting, since that may be waiting for us. They are read
//! again afterwards. Another read can begin to wait at any time, so a drop that is slow is followed by another.

use std::ops::Range;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rangemap::RangeSet;
use shoal_format::Ino;
use shoal_format::limits::MAX_FILE_SIZE;

use super::{PageUse, Side};
use crate::Node;
use crate::state::{Core, State};

/// How soon a drop that hasn't ended is first looked at, and how seldom in the end.
const FIRST_NAP: Duration = Duration::from_millis(1);
const LONGEST_NAP: Duration = Duration::from_millis(50);

impl Core {
    /// Returns once the kernel has no page of these bytes from before this call.
    pub async fn drop_pages(&self, (ino, side): (Ino, Side), bytes: Range<u64>) {
        if bytes.is_empty() || !self.with(|state| state.promises.has_pages(ino, side)) {
            return;
        }
        let _pages = self.use_pages(ino, PageUse::Dropping(side));
        let (mut drops, mut last_parts, mut nap) = (FuturesUnordered::new(), None, FIRST_NAP);
        loop {
            let drop_again = |state: &mut State| {
                let waiting =
                    state.promises.pages.being_read(ino, side).into_iter().filter(|read| !read.is_empty());
                let parts = Vec::from_iter(RangeSet::from_iter(waiting).gaps(&bytes));
                let is_new = last_parts.replace(parts.clone()).is_none_or(|last| last != parts);
                state.promises.cache().filter(|_| is_new).map(|cache| cache.drop_pages((ino, side), parts))
            };
            drops.extend(self.with(drop_again));
            if self.env.timeout(nap, drops.next()).await.is_ok() {
                return;
            }
            nap = LONGEST_NAP.min(nap * 2);
        }
    }
}

impl Node {
    /// Returns once the kernel has no page from the one that holds `from`, that it had before this call.
    pub async fn drop_tail(&self, pages: (Ino, Side), from: u64) {
        self.core.drop_pages(pages, from..MAX_FILE_SIZE).await;
    }

    /// Whether something is waiting for some of these pages to go.
    pub fn are_pages_going(&self, (ino, side): (Ino, Side)) -> bool {
        self.core.with(|State { promises, .. }| {
            promises.pages.has(ino, &PageUse::Dropping(side)) || promises.is_dropping(ino, side)
        })
    }
}
