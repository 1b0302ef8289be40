//! Keeps the late bytes of a direct read into a mapping from undoing another node's write.
//!
//! Such bytes land in a page that has left the file, and their node merges them a moment later (`fuse/pages/pinned/`). A merge
//! can't see that a byte was given its old value again. So before a call changes a file's bytes, the file's other *watchers*
//! merge what has landed among them.
//!
//! A node holds the file's [watch key](Key::watch) from before it has a page that can be pinned, until it watches none. That key
//! comes with the body whenever it is free, and a writer that has it exclusively asks nobody.
//!
//! A watcher without a lease isn't waited for. If the file has changed meanwhile, it can't merge what has landed.

use std::collections::BTreeMap;
use std::ops::Range;

use futures::future::OptionFuture;
use shoal_env::{Instant, Lane, Mark};
use shoal_format::key::range;
use shoal_format::lock::Intent;
use shoal_format::wire::{Call, Notice, Reply, Ticket};
use shoal_format::{Ino, Key, KeyRange, Timestamp};

use super::Side;
use crate::locks::OpId;
use crate::ops::File;
use crate::state::{Core, State};
use crate::txn::{Effect, Step, Txn};
use crate::{Node, Result};

#[derive(Default)]
pub struct Watchers {
    ours: BTreeMap<Ino, Watching>,
    /// Files that we have held exclusively ever since we asked their watchers.
    asked: BTreeMap<Ino, Asked>,
}

#[derive(PartialEq)]
enum Asked {
    By(OpId),
    NobodyWatches,
}

#[derive(Default)]
struct Watching {
    /// We have let the file's lock go, and haven't read its inode since.
    is_away: bool,
    /// As it was then.
    ctime: Option<Timestamp>,
    /// Since then there has been a time when writers didn't wait for us.
    was_unheard: bool,
    missed_until: Option<Instant>,
}

impl Watchers {
    pub fn note_lapse(&mut self) {
        self.ours.values_mut().for_each(|it| it.was_unheard |= it.is_away);
    }

    /// The operation `by` has the file's lock, and is about to ask.
    pub fn begin_asking(&mut self, ino: Ino, by: OpId) {
        self.asked.entry(ino).or_insert(Asked::By(by));
    }
}

impl State {
    fn is_watching(&self, ino: Ino) -> bool {
        self.promises.may_be_dirty(ino)
            || !self.promises.pages.being_read(ino, Side::Twin).is_empty()
            || self.promises.cache().is_some_and(|cache| cache.may_get_late_bytes(ino))
    }

    pub(crate) fn watch_keys(&self, keys: &KeyRange) -> impl DoubleEndedIterator<Item = Key> {
        let all = self.watchers.ours.range(keys.start.ino..=keys.end.ino).map(|(ino, _)| Key::watch(*ino));
        all.filter(|key| keys.contains(key) && self.is_watching(key.ino))
    }

    pub(crate) fn forget_ended_watches(&mut self) {
        let mut ours = std::mem::take(&mut self.watchers.ours);
        ours.retain(|ino, _| self.is_watching(*ino));
        self.watchers.ours = ours;
    }

    /// Comes while the items in `keys` are still cached.
    pub(crate) fn let_watches_go(&mut self, keys: &KeyRange, keep_shared: bool) {
        let (inos, has_body) = (keys.start.ino..=keys.end.ino, |ino| range::overlap(keys, &range::body(ino)));
        self.watchers.asked.extract_if(inos.clone(), |ino, _| has_body(*ino)).for_each(drop);
        for (ino, watching) in self.watchers.ours.range_mut(inos).filter(|_| !keep_shared) {
            if has_body(*ino) && !std::mem::replace(&mut watching.is_away, true) {
                watching.ctime = self.items.cached_inode(*ino).map(|inode| inode.ctime);
            }
            watching.was_unheard |= keys.contains(&Key::watch(*ino));
        }
    }

    pub(crate) fn merge_for_writer(&mut self, ticket: Ticket, bytes: Range<u64>) {
        let cache = self.promises.cache().filter(|cache| cache.may_get_late_bytes(ticket.ino));
        let (core, merging) = (self.core.clone(), cache.map(|it| it.merge_late_bytes(ticket.ino, bytes)));
        self.env.detach(Lane::Prompt, async move {
            let is_watching = OptionFuture::from(merging).await.is_some();
            core.upgrade().inspect(|core| core.with(|state| state.note(ticket, is_watching)));
        });
    }
}

impl Txn<'_> {
    /// Comes before the kernel gets a page that it can store to. If this is false, [`Core::take_watch_key`] must come first.
    pub fn begin_watching(&mut self, ino: Ino) -> bool {
        self.state.watchers.ours.entry(ino).or_default();
        self.try_lock(Key::watch(ino).only(), Intent::Read)
    }

    /// Comes before late bytes are merged into a file, and before we change it ourselves.
    pub fn look_for_missed_writes(&mut self, ino: Ino) {
        let State { watchers, items, locks, .. } = &mut *self.state;
        if let Some(watching) = watchers.ours.get_mut(&ino) {
            let was_unheard = std::mem::take(&mut watching.is_away) && watching.was_unheard;
            if was_unheard && items.cached_inode(ino).is_none_or(|inode| Some(inode.ctime) != watching.ctime)
            {
                watching.missed_until = Some(self.now);
            }
            watching.was_unheard = locks.at(&Key::watch(ino)).is_none();
        }
    }

    /// Comes before a call changes these bytes of a file that it has locked.
    pub fn before_overwriting(&mut self, ino: Ino, bytes: Range<u64>) -> Step<()> {
        self.look_for_missed_writes(ino);
        let is_unwatched = self.state.locks.is_exclusive(&Key::watch(ino))
            || self.state.watchers.asked.get(&ino) == Some(&Asked::NobodyWatches);
        if is_unwatched || bytes.is_empty() { Ok(()) } else { self.ask_watchers_once(ino, bytes) }
    }
}

impl Core {
    /// It is always asked for alone. Together with the body, it could queue behind a node that waits for our pages.
    pub async fn take_watch_key(&self, ino: Ino) -> Result<()> {
        self.transact(Effect::Reads, |txn| txn.lock(Key::watch(ino).only(), Intent::Read).map(drop)).await
    }

    pub async fn ask_watchers(&self, ino: Ino, bytes: Range<u64>, by: OpId) -> Result<()> {
        self.env.mark(Mark::WatchersAsked);
        let reply = self.call(Call::Announce(ino, Notice::Overwriting(bytes))).await?;
        self.with(|State { watchers, .. }| {
            if watchers.asked.get(&ino) == Some(&Asked::By(by)) {
                match reply {
                    Reply::Unheeded => watchers.asked.insert(ino, Asked::NobodyWatches),
                    _ => watchers.asked.remove(&ino),
                };
            }
        });
        Ok(())
    }
}

impl Node {
    /// Comes before the steps of a punch, and before any turn that is taken for them, since a watcher may need the lock.
    pub async fn before_punching(&self, ino: Ino, bytes: Range<u64>) -> Result<()> {
        let asking = self.core.transact_for(Some(ino), Effect::Reads, |txn| {
            txn.join_turn(ino);
            File::load(txn, ino, Intent::Write)?;
            self.before_overwriting(txn, ino, bytes.clone())
        });
        asking.await
    }

    /// A change in place has been tried on the file alone, and asked then.
    pub(crate) fn before_overwriting(&self, txn: &mut Txn, ino: Ino, bytes: Range<u64>) -> Step<()> {
        if self.is_in_place { Ok(()) } else { txn.before_overwriting(ino, bytes) }
    }

    /// Has writers wait for us again, if they have stopped.
    pub async fn go_on_watching(&self, ino: Ino) -> Result<()> {
        if self.core.with(|state| state.watchers.ours.get(&ino).is_some_and(|it| it.was_unheard)) {
            self.core.take_watch_key(ino).await?;
            let looking = self.core.transact(Effect::Reads, |txn| {
                File::find(txn, ino, Intent::Pass).map(|_| txn.look_for_missed_writes(ino))
            });
            looking.await?;
        }
        Ok(())
    }

    /// For a merge that has the file's lock. Bytes that landed before then may have been overwritten without our knowing.
    pub fn missed_writes_until(&self, ino: Ino) -> Option<Instant> {
        self.core.with(|state| state.watchers.ours.get(&ino)?.missed_until)
    }
}
