//! The pages that the kernel keeps of a file, on either [`Side`], and the one rule that keeps them right.
//!
//! **The kernel holds a page only under the lock for the most that it could do with it, and the lock stays
//! until the page is gone.** FUSE doesn't say when a page is first stored to. So while a file could be
//! mapped for writing, its twin's pages are read under the exclusive lock, and any of them may be dirty.
//!
//! Invariants:
//! - A file with pages in the kernel, or with a write-back that isn't made yet, has a promise of pages. That
//!   never runs out. If the pages may be dirty it is *outdated*, so that a reader's recall revokes it too.
//! - A write-back is made under the very lock that its page was read under. A node that is fenced with one
//!   still to make has lost a change, and ends.
//! - What a recall waits for never waits for that recall. So write-backs pass it, and so do truncations,
//!   which a read of pages may be waiting for.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use shoal_env::Lane;
use shoal_format::key::range;
use shoal_format::{Ino, Key, KeyRange, Kind};

use super::{Outdated, Promise, Promises, Spared, Stage, Uncopied};
use crate::state::{Core, Ending, State};
use crate::{Error, Node, Result};

/// How long a program gets to use the page that it waited for. Without this, nodes that want the same
/// file could take it from one another for ever, and none would get its store in.
const TURN: Duration = Duration::from_millis(2);
/// For how many leases a node that is fenced or leaving waits for its pages to go.
const PATIENCE: u32 = 4;

/// One of the kernel's two caches of a file's pages.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Side {
    /// That of the file which programs open. It has only clean pages.
    Visible,
    /// That of the file's twin on the hidden mount, which is what programs map.
    Twin,
}

impl Side {
    pub(super) fn other(self) -> Self {
        if self == Side::Twin { Side::Visible } else { Side::Twin }
    }
}

/// Something that bears on when a file's pages can go.
#[derive(Clone, PartialEq, Eq)]
pub enum PageUse {
    /// The kernel keeps these pages locked and empty until we answer, so a revocation goes round them.
    Reading(Side, Range<u64>),
    WritingBack,
    /// A write-back has been answered before it was made, so all other requests wait for it.
    Held,
    Truncating,
    /// A truncation is waiting for other nodes' looks, which need the lock.
    AwaitingLooks,
    /// The kernel may be clearing those beyond the file's end, so the file mustn't grow.
    Clearing,
    /// Some of them are being dropped (`parts`).
    Dropping(Side),
    /// A fault, or a write that must be made again, has just got the exclusive lock, and recalls leave it a [`TURN`].
    Turn,
    /// A read for this side is waiting for the other's pages to go, and then comes first.
    Displacing(Side),
    /// This side has just got its first pages, and the other leaves it a [`TURN`].
    Fresh(Side),
    /// One of our own changes is being made in place. It comes with a turn.
    Changing,
    /// An `lseek` may have yet to read the kernel's size. It comes with a turn.
    Seeking,
}

#[derive(Default)]
pub struct Pages {
    /// How many of each file's handles could map it for writing, and whether its twin has had pages since the first.
    writable: BTreeMap<Ino, (u32, bool)>,
    pub spared: BTreeMap<Ino, Spared>,
    pub uncopied: BTreeMap<Ino, Uncopied>,
    /// Includes each file whose pages may be dirty and are being revoked.
    pub(super) draining: BTreeSet<Ino>,
    uses: BTreeMap<Ino, Vec<PageUse>>,
    /// The heartbeats for which a node that is fenced or leaving has waited for pages to go.
    beats_stuck: u32,
    pub is_fenced: bool,
    /// The node is about to leave, and gives no more pages that could be stored to.
    pub are_closed: bool,
    /// Why write-backs failed, until a sync of that very file has said so. Otherwise the node does, as it leaves.
    pub lost: BTreeMap<Ino, Error>,
}

impl Pages {
    pub fn has(&self, ino: Ino, how: &PageUse) -> bool {
        self.uses.get(&ino).is_some_and(|uses| uses.contains(how))
    }

    /// The inodes in `keys` that have a turn, in order.
    pub fn turns_within(&self, keys: &KeyRange) -> impl DoubleEndedIterator<Item = Key> {
        let uses = self.uses.range(keys.start.ino..=keys.end.ino);
        uses.filter(|(ino, uses)| uses.contains(&PageUse::Turn) && range::overlap(keys, &range::body(**ino)))
            .map(|(ino, _)| Key::inode(*ino))
    }

    pub(super) fn begin_use(&mut self, ino: Ino, how: PageUse) {
        self.uses.entry(ino).or_default().push(how);
    }

    /// In order.
    pub fn being_read(&self, ino: Ino, side: Side) -> Vec<Range<u64>> {
        let reading = |how: &PageUse| match how {
            PageUse::Reading(read, bytes) if *read == side => Some(bytes.clone()),
            _ => None,
        };
        let mut ranges: Vec<_> = self.uses.get(&ino).into_iter().flatten().filter_map(reading).collect();
        ranges.sort_by_key(|bytes| bytes.start);
        ranges
    }
}

/// Both lie within the file's body.
pub(super) fn key_of(ino: Ino, side: Side) -> Key {
    Key::span(ino, side as u64)
}

pub(super) fn side_of(key: &Key) -> Option<Side> {
    [Side::Visible, Side::Twin].into_iter().find(|side| *key == key_of(key.ino, *side))
}

impl Promises {
    /// If so, we have held the file's lock ever since the kernel got them.
    pub fn has_pages(&self, ino: Ino, side: Side) -> bool {
        self.made.contains_key(&key_of(ino, side))
    }

    /// Whether its twin's pages are about to go, and a program may need more before they can.
    pub fn is_unpinning(&self, ino: Ino) -> bool {
        self.made.get(&key_of(ino, Side::Twin)).is_some_and(|promise| promise.stage == Stage::Unpinning)
    }

    /// If so, we hold the file exclusively, and go on doing so until the pages have gone.
    pub fn may_be_dirty(&self, ino: Ino) -> bool {
        self.made.get(&key_of(ino, Side::Twin)).is_some_and(|promise| promise.outdated != Outdated::No)
    }

    /// Whether a description that could store to this file's twin is still there, and that has had pages. They may have gone since.
    pub fn is_mapped_for_writing(&self, ino: Ino) -> bool {
        self.may_be_dirty(ino)
            || self.pages.writable.get(&ino).is_some_and(|(_, has_had_pages)| *has_had_pages)
    }

    /// Whether there may be stores to a mapping that the node hasn't taken in.
    pub fn may_have_stores(&self) -> bool {
        !self.pages.lost.is_empty() || self.dirty_within(&range::all()).next().is_some()
    }

    pub(super) fn dirty_within(&self, keys: &KeyRange) -> impl Iterator<Item = Key> {
        self.outdated_within(keys).filter(|key| side_of(key) == Some(Side::Twin))
    }

    /// Whether somebody is waiting for any file's pages to go, that may be dirty.
    pub fn are_draining(&self) -> bool {
        let is_draining =
            |ino: &Ino| self.may_be_dirty(*ino) && self.made[&key_of(*ino, Side::Twin)].stage != Stage::Kept;
        self.pages.draining.iter().any(is_draining)
    }

    /// Whether a page must be read under the exclusive lock. A twin's pages are all of one kind, and clean ones go
    /// before the file can be mapped for writing.
    pub fn needs_exclusive(&self, ino: Ino, side: Side) -> bool {
        match side {
            Side::Twin if self.has_pages(ino, side) => self.may_be_dirty(ino),
            Side::Twin => self.pages.writable.contains_key(&ino),
            Side::Visible => false,
        }
    }
}

/// Counts as a use of pages until it is dropped.
pub struct BusyPages(Arc<Core>, Option<(Ino, PageUse)>);

impl BusyPages {
    /// For a caller that holds the node's mutex.
    pub fn end(&mut self, state: &mut State) {
        self.1.take().inspect(|(ino, how)| state.end_use(*ino, how));
    }

    /// For a [`PageUse::Turn`], once the kernel can have its pages.
    pub fn end_soon(self) {
        let env = self.0.env.clone();
        let turn = env.sleep(TURN);
        env.detach(Lane::Prompt, async move {
            turn.await;
            drop(self)
        });
    }
}

impl Drop for BusyPages {
    fn drop(&mut self) {
        if self.1.is_some() {
            self.0.clone().with(|state| self.end(state));
        }
    }
}

impl State {
    /// The result must not be dropped under the node's mutex.
    pub fn use_pages(&mut self, ino: Ino, how: PageUse) -> BusyPages {
        self.promises.pages.begin_use(ino, how.clone());
        if let PageUse::Reading(side, _) = how
            && let Some(promise) = self.promises.made.get_mut(&key_of(ino, side))
            && matches!(promise.stage, Stage::Dropping(_))
            && !promise.is_dropped
        {
            // The revocation that is under way may be stuck behind these, so another is started.
            promise.stage = Stage::Due;
            self.take_back(&key_of(ino, side));
        }
        BusyPages(self.core.upgrade().expect("its state is in use"), Some((ino, how)))
    }

    pub(super) fn end_use(&mut self, ino: Ino, how: &PageUse) {
        let Promises { pages, made, .. } = &mut self.promises;
        let uses = pages.uses.get_mut(&ino).expect("a use is listed until it ends");
        uses.swap_remove(uses.iter().position(|other| other == how).expect("a use is listed until it ends"));
        let is_last = !uses.contains(how);
        if uses.is_empty() {
            pages.uses.remove(&ino);
        }
        let twin = key_of(ino, Side::Twin);
        match how {
            PageUse::WritingBack if is_last && made.get(&twin).is_some_and(|pages| pages.is_dropped) => {
                made.remove(&twin);
                self.forget_all_blocked();
                self.signals.progress.raise();
                self.answer_recalls();
            }
            PageUse::Turn => self.answer_recalls(),
            PageUse::Changing => {
                if made.get(&twin).is_some_and(|pages| pages.stage == Stage::Due) {
                    self.take_back(&twin);
                }
                self.signals.progress.raise();
            }
            PageUse::Clearing | PageUse::Displacing(_) | PageUse::Fresh(_) => self.signals.progress.raise(),
            _ => {}
        }
    }

    /// If so, an operation that joins the turn has the file's lock.
    pub fn has_turn(&self, ino: Ino) -> bool {
        self.promises.pages.has(ino, &PageUse::Turn) && self.locks.is_exclusive(&Key::inode(ino))
    }

    /// The same, for one that only reads. A clearing's turn may have a shared lock.
    pub fn has_turn_to_read(&self, ino: Ino) -> bool {
        self.has_turn(ino)
            || [PageUse::Clearing, PageUse::Seeking].iter().any(|how| self.promises.pages.has(ino, how))
                && self.locks.at(&Key::inode(ino)).is_some()
    }

    /// Whether a recall may be waiting for a truncation: for dirty pages, or for a turn that waits for a page.
    pub fn lets_truncations_pass(&self, ino: Ino) -> bool {
        self.promises.may_be_dirty(ino) || self.has_turn(ino)
    }

    /// Notes that the kernel is about to get pages of a file that is locked. Gives the turns that it is owed.
    pub fn promise_pages(
        &mut self,
        (ino, side): (Ino, Side),
        bytes: &Range<u64>,
        has_waited: bool,
    ) -> Vec<BusyPages> {
        let (was_dirty, is_first) = (self.promises.may_be_dirty(ino), !self.promises.has_pages(ino, side));
        let is_exclusive = self.promises.needs_exclusive(ino, side);
        let outdated = if is_exclusive { Outdated::Yes } else { Outdated::No };
        self.promises.made.entry(key_of(ino, side)).or_insert(Promise { outdated, ..Promise::new() });
        self.promises.load.add((ino, side), bytes, is_first);
        if side == Side::Twin {
            if is_first {
                self.promises.note_copied(ino, &(0..u64::MAX));
            }
            self.promises.note_given(ino, bytes);
            self.promises.pages.writable.entry(ino).and_modify(|(_, has_had_pages)| *has_had_pages = true);
        }
        let may_be_displaced = is_first && self.promises.pages.writable.contains_key(&ino);
        let mut turns = Vec::from_iter(may_be_displaced.then(|| self.use_pages(ino, PageUse::Fresh(side))));
        if !is_exclusive {
            return turns;
        }
        debug_assert!(self.locks.is_exclusive(&Key::inode(ino)));
        if !was_dirty && self.promises.pages.has(ino, &PageUse::Truncating) {
            // It may be queueing for the lock, behind a node whose recall will now wait for it.
            self.signals.progress.raise();
        }
        let is_owed = (has_waited || !was_dirty) && !self.promises.pages.has(ino, &PageUse::Turn);
        turns.extend(is_owed.then(|| self.use_pages(ino, PageUse::Turn)));
        turns
    }

    /// Revokes the pages within `keys` that may be dirty. True if there are none, and no turn. Writing them back makes
    /// more changes, so a recall waits for this before it asks for a commit.
    pub fn drain_pages(&mut self, keys: &KeyRange) -> bool {
        let mut used = self.promises.pages.uses.range(keys.start.ino..=keys.end.ino);
        if used.any(|(ino, uses)| uses.contains(&PageUse::Turn) && keys.contains(&key_of(*ino, Side::Twin))) {
            return false;
        }
        let dirty = self.promises.dirty_within(keys);
        Vec::from_iter(dirty).into_iter().fold(true, |is_done, key| is_done & self.revoke(&key.only()))
    }

    /// The same, but it waits for no turn to end, as no lock is to go.
    pub fn take_back_dirty_twins(&mut self, keys: &KeyRange) -> bool {
        let dirty = Vec::from_iter(self.promises.dirty_within(keys));
        dirty.iter().for_each(|key| self.take_back(key));
        dirty.is_empty() || !self.promises.is_attached()
    }

    pub fn files_with_stores(&self) -> Vec<Ino> {
        self.promises.dirty_within(&range::all()).map(|key| key.ino).collect()
    }

    /// For a node that has been fenced. True once the kernel has nothing left from under the old locks,
    /// and an error if it had stored to any of it.
    pub fn give_up_pages(&mut self) -> Result<bool> {
        if self.promises.pages.uses.values().any(|uses| uses.contains(&PageUse::WritingBack)) {
            return Err(Error::Lost);
        }
        self.lease_until = Default::default();
        let is_done = self.revoke_all();
        self.promises.pages.is_fenced = !is_done;
        Ok(is_done)
    }

    /// For each heartbeat. A lock can't go while its pages stay. While the lock is ours we wait, since ending would lose
    /// everybody's unsynced work. A node that is fenced or leaving has none to lose, and its warden's abort frees the pages.
    pub fn end_if_pages_are_stuck(&mut self) {
        let Promises { pages, made, .. } = &mut self.promises;
        let is_going = |promise: &Promise| promise.stage != Stage::Kept;
        pages.draining.retain(|ino| made.get(&key_of(*ino, Side::Twin)).is_some_and(is_going));
        let is_stuck = (pages.is_fenced || self.leaving)
            && made.iter().any(|(key, promise)| key.kind == Kind::Span && is_going(promise));
        pages.beats_stuck = if is_stuck { pages.beats_stuck + 1 } else { 0 };
        if self.heartbeat_interval() * self.promises.pages.beats_stuck > self.lease() * PATIENCE {
            self.end(Ending::Failed(Error::PagesStuck));
        }
    }
}

impl Core {
    pub fn use_pages(&self, ino: Ino, how: PageUse) -> BusyPages {
        self.with(|state| state.use_pages(ino, how))
    }

    /// Returns once every store to a mapping has been written back, and no more can be made.
    pub async fn collect_stores(&self) -> Result<()> {
        let drain = |state: &mut State| {
            state.promises.pages.are_closed = true;
            state.check_alive().map(|()| state.drain_pages(&range::all()))
        };
        while !self.with(drain)? {
            self.env.sleep(TURN).await;
        }
        Ok(())
    }
}

impl Node {
    pub(crate) fn report_lost_stores(&self) -> Result<()> {
        let lost = self.core.with(|state| state.promises.pages.lost.values().next().cloned());
        lost.map_or(Ok(()), |why| Err(Error::StoreLost(why.into())))
    }

    pub fn note_lost_store(&self, ino: Ino, why: &Error) {
        self.core.with(|state| state.promises.pages.lost.insert(ino, why.clone()));
    }

    /// Fails if one of the file's write-backs has, and no sync of this very file has said so.
    pub fn check_stores(&self, ino: Ino) -> Result<()> {
        let lost = self.core.with(|state| state.promises.pages.lost.get(&ino).cloned());
        lost.map_or(Ok(()), |why| Err(Error::StoreLost(why.into())))
    }

    /// A sync of this file has failed, because one of its write-backs did.
    pub fn note_loss_reported(&self, ino: Ino) {
        self.core.with(|state| state.promises.pages.lost.remove(&ino));
    }

    /// One of the handles that `ino` is open with could map it for writing.
    pub fn add_writable(&self, ino: Ino) {
        self.core.with(|state| state.promises.pages.writable.entry(ino).or_default().0 += 1);
    }

    /// Comes before that handle's [`Node::close`].
    pub fn remove_writable(&self, ino: Ino) {
        self.core.with(|state| match state.promises.pages.writable.get_mut(&ino) {
            Some((count @ 2.., _)) => *count -= 1,
            _ => drop(state.promises.pages.writable.remove(&ino)),
        });
    }

    /// Whether the kernel has been given pages for such a handle that is still there.
    pub fn has_writable_pages(&self) -> bool {
        self.core
            .with(|state| state.promises.pages.writable.values().any(|(_, has_had_pages)| *has_had_pages))
    }

    /// The files whose twins may have stores that the kernel hasn't written back.
    pub fn files_with_stores(&self) -> Vec<Ino> {
        self.core.with(|state| state.files_with_stores())
    }

    /// Whether the kernel may have stores to this file that it hasn't written back.
    pub fn may_have_stores(&self, ino: Ino) -> bool {
        self.core.with(|state| state.promises.may_be_dirty(ino))
    }

    /// For a wait that comes before these pages are read. Revocations go round them meanwhile.
    pub async fn before_reading_pages<T>(
        &self,
        (ino, side): (Ino, Side),
        bytes: Range<u64>,
        wait: impl Future<Output = T>,
    ) -> T {
        let _pages = self.core.use_pages(ino, PageUse::Reading(side, bytes));
        wait.await
    }

    /// The visible ones that the kernel is waiting for, and that we haven't begun to fetch.
    pub fn pages_being_read(&self, ino: Ino) -> Vec<Range<u64>> {
        self.core.with(|state| state.promises.pages.being_read(ino, Side::Visible))
    }

    /// For all that comes before the kernel's truncation is answered. It takes in no size until then,
    /// and so this is for a copy and an allocation too.
    pub async fn while_truncating<T>(&self, ino: Ino, call: impl Future<Output = T>) -> T {
        let _pages = self.core.use_pages(ino, PageUse::Truncating);
        call.await
    }

    /// Whether that is under way.
    pub fn is_truncating(&self, ino: Ino) -> bool {
        self.core.with(|state| state.promises.pages.has(ino, &PageUse::Truncating))
    }

    /// For a write-back that the kernel takes to be done.
    pub async fn while_held<T>(&self, ino: Ino, write_back: impl Future<Output = T>) -> T {
        let _pages = self.core.use_pages(ino, PageUse::Held);
        self.core.signals.progress.raise();
        write_back.await
    }

    /// Whether the file's lock is being kept here.
    pub fn has_turn(&self, ino: Ino) -> bool {
        self.core.with(|state| state.has_turn(ino))
    }

    /// Whether a truncation of ours is waiting for other nodes' looks.
    pub fn awaits_looks(&self, ino: Ino) -> bool {
        self.core.with(|state| state.promises.pages.has(ino, &PageUse::AwaitingLooks))
    }

    /// The attached cache has been cut off, and nothing more can be dropped from it.
    pub fn abandon_cache(&self) {
        self.core.with(|state| {
            state.promises.is_abandoned = true;
            for key in Vec::from_iter(state.promises.dirty_within(&range::all())) {
                state.end_unpinning(&key);
            }
            let going = state.promises.made.iter().filter(|(_, promise)| promise.stage != Stage::Kept);
            for key in Vec::from_iter(going.map(|(key, _)| key.clone())) {
                state.take_back(&key);
            }
            state.signals.progress.raise();
            state.answer_recalls();
        });
    }
}
