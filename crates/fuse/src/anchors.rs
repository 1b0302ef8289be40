//! Keeps `munmap` from returning before its stores are committed, on a mount that commits each change.
//!
//! There a write-back is committed before its answer. But a drop writes back one page at a time. A commit for each would
//! make a recall take minutes, and in an outage the warden would never get to the pages behind the first.
//!
//! Whatever waits for a file's write-backs waits for all of them. So one, the file's *anchor*, stays unanswered, a second
//! drop goes on behind it, and the others are answered at once.
//!
//! Invariant: while a file has a write-back that is answered and not committed, it has an anchor.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use parking_lot::Mutex;
use shoal_format::Ino;
use shoal_node::Result;

/// For each file that has one, whether a write-back has gone ahead of it since it last began to commit.
#[derive(Default)]
pub struct Anchors(Mutex<BTreeMap<Ino, bool>>);

impl Anchors {
    /// For a write-back that has been taken in. True if it is now the anchor, and must call [`Anchors::hold`].
    pub fn take(&self, ino: Ino) -> bool {
        let mut files = self.0.lock();
        let has_one = files.contains_key(&ino);
        files.insert(ino, has_one);
        !has_one
    }

    /// Returns when the anchor may be answered. `commit` must save all the write-backs that have been taken in.
    pub async fn hold<F: Future<Output = Result<()>>>(&self, ino: Ino, commit: impl Fn() -> F) -> Result<()> {
        loop {
            let committed = commit().await;
            match self.0.lock().entry(ino) {
                Entry::Occupied(mut file) if *file.get() && committed.is_ok() => _ = file.insert(false),
                Entry::Occupied(file) => return committed.and(Ok(_ = file.remove())),
                Entry::Vacant(_) => unreachable!("only the anchor takes its file off the list"),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::executor::block_on;

    use super::*;

    #[test]
    fn an_anchor_commits_again_for_a_write_back_that_crossed_its_commit() {
        let (anchors, commits) = (Anchors::default(), Cell::new(0));
        assert!(anchors.take(Ino(7)) && anchors.take(Ino(8)));
        let commit = || {
            assert!(commits.replace(commits.get() + 1) >= 2 || !anchors.take(Ino(7)));
            std::future::ready(Ok(()))
        };
        assert_eq!((block_on(anchors.hold(Ino(7), commit)), commits.get()), (Ok(()), 3));
        assert!(anchors.take(Ino(7)));
    }
}
