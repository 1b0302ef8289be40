//! Keeps the kernel's idea of an open file's size from falling behind.
//!
//! `copy_file_range`, `sendfile`, page faults and asynchronous reads stop at the size that the kernel last
//! saw, without asking us, and `RWF_APPEND` writes there. Revoking doesn't erase that size: the kernel must
//! be made to look again. So a node *follows* the files that it has open, and a call that makes a file
//! longer returns only once the followers' kernels have looked (`server/notices.rs`).
//!
//! Most files have no follower, and the writer knows that without asking each time: nobody can open a
//! file without taking its lock away.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::OptionFuture;
use shoal_format::key::range;
use shoal_format::lock::Mode;
use shoal_format::wire::{Call, Notice, Reply};
use shoal_format::{Ino, Key, KeyRange};

use crate::state::{Core, State};
use crate::{Node, Result};

/// Files that we remember to have no follower. Forgetting one costs a round trip.
const MAX_UNFOLLOWED: usize = 4096;

#[derive(Default)]
pub struct Sizes {
    /// Of the files that we have held exclusively ever since a notice: its request, until it is answered.
    unfollowed: BTreeMap<Ino, Option<u64>>,
    /// How many of a file's handles can only append. They have no use for its size.
    appenders: BTreeMap<Ino, u32>,
    /// Open files whose lock we have been without. A write may be on its way with an old end in it.
    shared: BTreeSet<Ino>,
    /// The kernel disregards attributes that cross a revocation. By file: the last since it has looked.
    revoked: BTreeMap<Ino, u64>,
}

impl Sizes {
    pub fn is_shared(&self, ino: Ino) -> bool {
        self.shared.contains(&ino)
    }

    pub fn closed(&mut self, ino: Ino) {
        self.shared.remove(&ino);
    }

    pub fn revoked(&mut self, ino: Ino, serial: u64) {
        self.revoked.insert(ino, serial);
    }

    /// By the kernel.
    pub fn forgotten(&mut self, ino: Ino) {
        self.revoked.remove(&ino);
    }
}

impl State {
    fn holds_alone(&self, key: &Key) -> bool {
        self.locks.at(key).is_some_and(|lock| lock.mode == Mode::Exclusive)
    }

    /// Of a file that we hold exclusively.
    pub fn may_be_followed(&self, ino: Ino) -> bool {
        !self.holds_alone(&Key::open(ino)) && self.sizes.unfollowed.get(&ino) != Some(&None)
    }

    pub fn follows(&self, ino: Ino) -> bool {
        self.promises.has(ino) && self.opens.get(&ino) > self.sizes.appenders.get(&ino)
    }

    /// From now on other nodes may open the files in `keys` and, unless we keep them shared, resize them.
    pub fn let_sizes_go(&mut self, keys: &KeyRange, keep_shared: bool) {
        let (inos, Sizes { unfollowed, shared, .. }) = (keys.start.ino..=keys.end.ino, &mut self.sizes);
        let is_let_go = |ino: &Ino| range::overlap(keys, &range::body(*ino));
        unfollowed.extract_if(inos.clone(), |ino, _| is_let_go(ino)).for_each(drop);
        if !keep_shared {
            shared.extend(self.opens.range(inos).map(|(ino, _)| *ino).filter(is_let_go));
        }
    }
}

impl Core {
    /// Returns once the kernels that follow `ino` know that it has grown.
    pub async fn announce_size(&self, ino: Ino) -> Result<()> {
        let asked = self.with(|state| {
            if state.sizes.unfollowed.len() >= MAX_UNFOLLOWED {
                state.sizes.unfollowed.clear();
            }
            let asked = state.link.next_attempt();
            state.holds_alone(&Key::inode(ino)).then(|| state.sizes.unfollowed.insert(ino, Some(asked)));
            asked
        });
        if matches!(self.call(Call::Announce(ino, Notice::Size)).await?, Reply::Unheeded) {
            self.with(|state| {
                state.sizes.unfollowed.get_mut(&ino).map(|last| last.take_if(|id| *id == asked))
            });
        }
        Ok(())
    }

    /// For when we have begun to follow `ino`, or may have missed its notices.
    pub async fn catch_up_with(&self, ino: Ino) {
        let looking = self.with(|state| state.follows(ino).then(|| state.look_again(ino)));
        OptionFuture::from(looking).await;
    }
}

impl Node {
    /// For a file that has just been opened, and may have grown since the kernel looked it up.
    pub async fn follow(&self, ino: Ino) {
        let revoked = |state: &State| state.sizes.revoked.get(&ino).copied();
        let doubt = self.core.with(|state| {
            let is_sure = revoked(state).is_none() && state.promises.covers(&Key::inode(ino));
            (!is_sure && state.follows(ino)).then(|| (revoked(state), state.look_again(ino)))
        });
        if let Some((before, looking)) = doubt {
            Box::pin(looking).await;
            self.core.with(|state| (revoked(state) == before).then(|| state.sizes.revoked.remove(&ino)));
        }
    }

    pub fn follows(&self, ino: Ino) -> bool {
        self.core.with(|state| state.follows(ino))
    }

    /// For an append that landed further on than the kernel thinks.
    pub async fn show_size(&self, ino: Ino) {
        self.core.with(|state| state.look_again(ino)).await;
    }

    /// One of the handles that `ino` is open with can only append.
    pub fn add_appender(&self, ino: Ino) {
        self.core.with(|state| *state.sizes.appenders.entry(ino).or_default() += 1);
    }

    /// Comes before that handle's [`Node::close`].
    pub fn remove_appender(&self, ino: Ino) {
        self.core.with(|state| match state.sizes.appenders.get_mut(&ino) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(state.sizes.appenders.remove(&ino)),
        });
    }

    /// Whether another node may have moved the end of this open file, and still has the lock.
    pub fn is_end_elsewhere(&self, ino: Ino) -> bool {
        self.core.with(|state| state.sizes.is_shared(ino) && !state.holds_alone(&Key::inode(ino)))
    }
}
