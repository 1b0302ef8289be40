//! Keeps the kernel's idea of an open file's size from falling behind.
//!
//! `copy_file_range`, `sendfile`, faults where no twin is mapped, and asynchronous reads stop at the size that the kernel last
//! saw, without asking us, and `RWF_APPEND` writes there. That size never runs out: the kernel must
//! be given a new one. So a node *follows* the files that it has open, and a call that makes a file
//! longer returns only once the followers' kernels have its size (`growth`).
//!
//! The writer keeps the lock until then (`untold`), so a follower must do without. It can't have its kernel look, since a
//! look waits for the pages that are being read, and those wait for the lock. It raises the size to that in the notice.
//! A size that comes late may be too large, which only makes those calls ask, once its last page is guarded (`tails`).

pub mod after_failover;
pub mod growth;
pub mod own_kernel;
pub mod tails;
pub mod unannounced;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use shoal_env::{Instant, Lane};
use shoal_format::key::range;
use shoal_format::lock::Intent;
use shoal_format::{Ino, Key, KeyRange};

use super::Side;
use super::notices::Looked;
use crate::ops::File;
use crate::state::{Core, State};
use crate::txn::Effect;
use crate::{Node, Result};

#[derive(Default)]
pub struct Sizes {
    /// How many of a file's handles can only append. They have no use for its size.
    appenders: BTreeMap<Ino, u32>,
    /// Open files whose lock we have been without. A write may be on its way with an old end in it.
    shared: BTreeSet<Ino>,
    /// Files whose lock we have let go since the kernel got them or was last made to look, each with a serial. A lookup
    /// since is no proof that it has the present size: the kernel disregards an answer that an older one has overtaken.
    doubted: BTreeMap<Ino, u64>,
    last_doubt: u64,
    /// How often we have been without a lease, when nobody waits for us to look.
    lapses: u64,
    made_up_for: u64,
    /// The files whose sizes the kernel is being given, and since when.
    taking: Vec<(Instant, Weak<[Ino]>)>,
}

impl Sizes {
    fn is_shared(&self, ino: Ino) -> bool {
        self.shared.contains(&ino)
    }

    pub fn closed(&mut self, ino: Ino) {
        self.shared.remove(&ino);
    }

    fn doubt(&mut self, inos: impl Iterator<Item = Ino>) {
        self.last_doubt += 1;
        self.doubted.extend(inos.map(|ino| (ino, self.last_doubt)));
    }

    /// By the kernel.
    pub fn forgotten(&mut self, ino: Ino) {
        self.doubted.remove(&ino);
    }
}

impl State {
    pub fn follows(&self, ino: Ino) -> bool {
        self.promises.has(ino) && self.opens.get(&ino) > self.sizes.appenders.get(&ino)
    }

    /// Has the kernel take a file to be so long at least. The result must be run to its end.
    pub(crate) fn raise_size(&mut self, ino: Ino, size: u64) -> BoxFuture<'static, ()> {
        self.tails.expect(ino, size);
        let (core, raising) =
            (self.core.clone(), self.promises.cache().map(|cache| cache.raise_size(ino, size)));
        let landed = move |state: &mut State| {
            state.tails.landed(ino, size, state.opens.contains_key(&ino));
            state.signals.progress.raise();
        };
        OptionFuture::from(raising).map(move |_| _ = core.upgrade().map(|core| core.with(landed))).boxed()
    }

    /// The result is kept until the kernel has been given the sizes of these files.
    pub(crate) fn begin_taking(&mut self, inos: &[Ino]) -> Arc<[Ino]> {
        let (taking, inos) = (&mut self.sizes.taking, Arc::from(inos));
        if taking.len() == taking.capacity() {
            taking.retain(|(_, inos)| inos.strong_count() > 0);
            taking.reserve(taking.len());
        }
        taking.push((self.env.now(), Arc::downgrade(&inos)));
        inos
    }

    /// The files whose sizes the kernel has lacked for over this `time`.
    pub fn long_behind(&self, time: Duration) -> Vec<Ino> {
        let old = self.sizes.taking.iter().filter(|(since, _)| self.env.now() - *since > time);
        let inos = old.filter_map(|(_, inos)| inos.upgrade()).flat_map(|inos| inos.to_vec());
        BTreeSet::from_iter(inos).into_iter().collect()
    }

    /// For when a lease comes after a time without one.
    pub fn note_lapse(&mut self) {
        self.sizes.lapses += 1;
        self.programs.note_lapse();
        self.watchers.note_lapse();
        self.promises.cache().inspect(|cache| cache.note_lapse());
        self.reopen_soon();
    }

    /// From now on other nodes may open the files in `keys` and, unless we keep them shared, resize them.
    pub fn let_sizes_go(&mut self, keys: &KeyRange, keep_shared: bool) {
        self.growth.let_go(keys);
        self.own_kernel.let_go(keys);
        self.let_watches_go(keys, keep_shared);
        if !keep_shared {
            self.programs.let_go(keys);
            self.sizes.doubt(self.promises.handed.within(keys));
            let open = self.opens.range(keys.start.ino..=keys.end.ino).map(|(ino, _)| *ino);
            for ino in open.filter(|ino| range::overlap(keys, &range::body(*ino))) {
                let inode = self.items.cached_inode(ino);
                self.sizes.shared.insert(ino);
                self.tails.may_keep(ino, inode.map_or(u64::MAX, |inode| inode.size));
            }
        }
    }
}

/// For a notice of this size.
pub(crate) async fn take_size(core: Weak<Core>, ino: Ino, mut size: u64) {
    let Some(core) = core.upgrade() else { return };
    OptionFuture::from(core.with(|state| state.promises.cache().map(|cache| cache.settle(vec![ino])))).await;
    let is_locked = |state: &State| state.promises.has_pages(ino, Side::Visible) || state.has_turn(ino);
    let raising = loop {
        if let Some(raising) = core.with(|state| (!is_locked(state)).then(|| state.raise_size(ino, size))) {
            break raising;
        }
        // Pages and turns are under a lock, so the notice is late, and the file may be shorter. If that lock is going, so are they.
        let clipping = core.transact(Effect::Reads, |txn| {
            txn.join_turn(ino);
            size = size.min(File::load(txn, ino, Intent::Pass)?.size);
            Ok(txn.state.raise_size(ino, size))
        });
        match core.env.timeout(core.settings.heartbeat / 16, clipping).await {
            Ok(Ok(raising)) => break raising,
            Ok(Err(_)) => return,
            Err(_) => {}
        }
    };
    raising.await;
}

impl Core {
    /// For a kernel that can't be made to look, or disregards what it sees, as during a call that may resize the file.
    /// A size that is too large does far less harm, and can't be lowered so.
    pub(crate) async fn raise_to_true_size(&self, ino: Ino) {
        if self.with(|state| state.follows(ino)) {
            self.force_size(ino).await;
        }
    }

    async fn force_size(&self, ino: Ino) {
        let raising = self.transact(Effect::Reads, |txn| {
            // The turn may have been taken for this very purpose.
            txn.join_turn(ino);
            let size = File::load(txn, ino, Intent::Pass)?.size;
            // It goes on even if we are given up on.
            let raising = txn.state.raise_size(ino, size).shared();
            self.env.detach(Lane::Prompt, raising.clone());
            Ok(raising)
        });
        OptionFuture::from(raising.await.ok()).await;
    }

    /// Makes sure that the leader knows which files we have open, and then has the kernel look at them.
    pub async fn reopen(&self) -> Result<()> {
        let lapses = self.with(|state| state.sizes.lapses);
        for ino in self.lock_open_files().await? {
            OptionFuture::from(self.with(|state| state.follows(ino).then(|| state.look_again(ino)))).await;
        }
        self.with(|state| state.sizes.made_up_for = state.sizes.made_up_for.max(lapses));
        Ok(())
    }
}

impl Node {
    /// For a file that has just been opened, and may have grown since the kernel looked it up.
    pub async fn follow(&self, ino: Ino) {
        let doubted = |state: &State| state.sizes.doubted.get(&ino).copied();
        let doubt = self.core.with(|state| {
            // An appender's writes take the kernel's size astray, and nothing has set it right.
            let is_sure = doubted(state).is_none() && !state.sizes.appenders.contains_key(&ino);
            (!is_sure && state.follows(ino)).then(|| {
                state.tails.may_keep(ino, u64::MAX);
                state.sizes.shared.insert(ino);
                (doubted(state), state.look_again(ino))
            })
        });
        if let Some((before, looking)) = doubt {
            if Box::pin(looking).await == Looked::TooLong {
                Box::pin(self.core.raise_to_true_size(ino)).await;
            }
            self.core.with(|state| (doubted(state) == before).then(|| state.sizes.doubted.remove(&ino)));
        }
        // With no reader, a size of our own may have been shown untold.
        if self.core.with(|state| state.is_behind_here(ino)) {
            let _ = Box::pin(self.core.transact(Effect::Reads, |txn| txn.show_size(ino))).await;
        }
    }

    /// For whoever has just taken a file lock, and must see all that its last holder wrote.
    pub async fn catch_up(&self) -> Result<()> {
        let is_behind = |state: &mut State| {
            state.sizes.made_up_for < state.sizes.lapses || !state.has_lease(state.env.now())
        };
        if self.core.with(is_behind) { Box::pin(self.core.reopen()).await } else { Ok(()) }
    }

    pub fn follows(&self, ino: Ino) -> bool {
        self.core.with(|state| state.follows(ino))
    }

    /// Has the kernel look at the file again.
    pub async fn show_size(&self, ino: Ino) {
        self.core.with(|state| state.look_again(ino)).await;
    }

    /// The same, for an open file whose size may be too large. Without root [`Node::show_size`] can only raise it.
    pub async fn restore_size(&self, ino: Ino) {
        self.core.with(|state| state.look_at_size(ino)).await;
    }

    /// Forces the file's size on the kernel, if that has a smaller one. The file needn't be open.
    pub async fn force_size(&self, ino: Ino) {
        self.core.force_size(ino).await;
        // It may have landed after a truncation, so the next reader has the kernel look.
        self.core.with(|state| state.sizes.doubt([ino].into_iter()));
    }

    /// Returns once no size above this one is being forced on the kernel. It would undo the answer to a truncation.
    pub async fn outwait_larger_sizes(&self, ino: Ino, size: u64) -> Result<()> {
        self.core.wait(|state| (!state.tails.is_larger_coming(ino, size)).then_some(())).await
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
