//! Keeps the kernel's idea of an open file's size from falling behind.
//!
//! `copy_file_range`, `sendfile`, page faults and asynchronous reads stop at the size that the kernel last
//! saw, without asking us, and `RWF_APPEND` writes there. Revoking doesn't erase that size: the kernel must
//! be made to look again. So a node *follows* the files that it has open, and a call that makes a file
//! longer returns only once the followers' kernels have looked (`growth`).
//!
//! The notice carries the inode, and that look is answered from it. To take the lock instead would
//! cost the writer a commit for each append.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use futures::future::OptionFuture;
use shoal_format::inode::Inode;
use shoal_format::key::range;
use shoal_format::lock::Intent;
use shoal_format::{Ino, Key, KeyRange};

use crate::fs::File;
use crate::state::{Core, State};
use crate::txn::Effect;
use crate::{Attr, Node, Result};

#[derive(Default)]
pub struct Sizes {
    /// From the last notice, and so newer than anything that the kernel has, until we get the lock.
    heard: BTreeMap<Ino, Attr>,
    /// How many of a file's handles can only append. They have no use for its size.
    appenders: BTreeMap<Ino, u32>,
    /// Open files whose lock we have been without. A write may be on its way with an old end in it.
    shared: BTreeSet<Ino>,
    /// The kernel disregards attributes that cross a revocation. By file: the last since it has looked.
    revoked: BTreeMap<Ino, u64>,
    /// How often we have been without a lease, when nobody waits for us to look.
    lapses: u64,
    made_up_for: u64,
}

impl Sizes {
    fn is_shared(&self, ino: Ino) -> bool {
        self.shared.contains(&ino)
    }

    pub fn closed(&mut self, ino: Ino) {
        self.shared.remove(&ino);
        self.heard.remove(&ino);
    }

    pub(super) fn heard(&self, ino: Ino) -> Option<Attr> {
        self.heard.get(&ino).cloned()
    }

    pub(super) fn hear(&mut self, ino: Ino, inode: Option<Inode>) {
        match inode {
            Some(inode) => self.heard.insert(ino, File::new(ino, inode).unpromised_attr()),
            None => self.heard.remove(&ino),
        };
    }

    pub(super) fn forget_heard(&mut self, inos: RangeInclusive<Ino>) {
        self.heard.extract_if(inos, |_, _| true).for_each(drop);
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
    pub fn follows(&self, ino: Ino) -> bool {
        self.promises.has(ino) && self.opens.get(&ino) > self.sizes.appenders.get(&ino)
    }

    /// For when a lease comes after a time without one.
    pub fn note_lapse(&mut self) {
        self.sizes.lapses += 1;
        self.sizes.heard.clear();
        self.reopen_soon();
    }

    /// From now on other nodes may open the files in `keys` and, unless we keep them shared, resize them.
    pub fn let_sizes_go(&mut self, keys: &KeyRange, keep_shared: bool) {
        self.growth.let_go(keys);
        if !keep_shared {
            let open = self.opens.range(keys.start.ino..=keys.end.ino).map(|(ino, _)| *ino);
            for ino in open.filter(|ino| range::overlap(keys, &range::body(*ino))) {
                let inode = self
                    .items
                    .get(&Key::inode(ino))
                    .ok()
                    .flatten()
                    .and_then(|inode| Inode::decode(&inode).ok());
                self.sizes.shared.insert(ino);
                self.tails.may_keep(ino, inode.map_or(u64::MAX, |inode| inode.size));
            }
        }
    }
}

impl Core {
    /// Makes sure that the leader knows which files we have open, and then has the kernel look at them.
    pub async fn reopen(&self) -> Result<()> {
        let (lapses, open) =
            self.with(|state| (state.sizes.lapses, Vec::from_iter(state.opens.keys().copied())));
        for ino in &open {
            self.transact(Effect::Reads, |txn| txn.lock(Key::open(*ino).only(), Intent::Read)).await?;
        }
        for ino in open {
            OptionFuture::from(self.with(|state| state.follows(ino).then(|| state.look_again(ino)))).await;
        }
        self.with(|state| state.sizes.made_up_for = state.sizes.made_up_for.max(lapses));
        Ok(())
    }
}

impl Node {
    /// For a file that has just been opened, and may have grown since the kernel looked it up.
    pub async fn follow(&self, ino: Ino) {
        let revoked = |state: &State| state.sizes.revoked.get(&ino).copied();
        let doubt = self.core.with(|state| {
            // An appender's writes take the kernel's size astray, and nothing has set it right.
            let is_sure = revoked(state).is_none()
                && state.promises.covers(&Key::inode(ino))
                && !state.sizes.appenders.contains_key(&ino);
            (!is_sure && state.follows(ino)).then(|| {
                state.tails.may_keep(ino, u64::MAX);
                state.sizes.shared.insert(ino);
                (revoked(state), state.look_again(ino))
            })
        });
        if let Some((before, looking)) = doubt {
            Box::pin(looking).await;
            self.core.with(|state| (revoked(state) == before).then(|| state.sizes.revoked.remove(&ino)));
        }
    }

    /// For whoever has just taken a file lock, and must see all that its last holder wrote.
    pub async fn catch_up(&self) -> Result<()> {
        let is_behind = |state: &mut State| {
            state.sizes.made_up_for < state.sizes.lapses || !state.has_lease(state.env.now())
        };
        if self.core.with(is_behind) { Box::pin(self.core.reopen()).await } else { Ok(()) }
    }

    /// For the look that [`crate::OuterCache::refresh`] causes, and for no program: it may be out of date.
    pub fn last_heard(&self, ino: Ino) -> Option<Attr> {
        self.core.with(|state| state.sizes.heard(ino))
    }

    pub fn follows(&self, ino: Ino) -> bool {
        self.core.with(|state| state.follows(ino))
    }

    /// Has the kernel look at the file again.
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

    /// Whether another node may have changed this file since it was opened.
    pub fn has_shared(&self, ino: Ino) -> bool {
        self.core.with(|state| state.sizes.is_shared(ino))
    }

    /// Whether another node may have moved the end of this open file, and still has the lock.
    pub fn is_end_elsewhere(&self, ino: Ino) -> bool {
        self.core.with(|state| state.sizes.is_shared(ino) && !state.locks.is_exclusive(&Key::inode(ino)))
    }
}
