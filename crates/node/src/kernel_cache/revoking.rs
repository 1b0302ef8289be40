//! Taking a promise back.
//!
//! ACLs and mapped pages never run out in the kernel, so a recall must wait until they have gone. But the kernel can't
//! drop a page that is being read, and that read may be waiting for the very node that waits for us (`pages`). So we
//! ask only for what can be done: the pages that the kernel has locked while it waits for us are
//! left out, since they will be filled after the other node's change.
//!
//! Once begun, a revocation of pages runs to its end ([`Stage`]).

use std::sync::Weak;

use shoal_env::Instant;
use shoal_format::{Ino, Key, KeyRange, Kind};

use super::pages::side_of;
use super::{Cached, Outdated, PageUse, Promise, Side, Stage};
use crate::state::{Core, State};

/// A request to drop something from the kernel's cache, or to get ready for that.
pub struct Revocation {
    key: Key,
    stage: Stage,
    what: Cached,
    core: Weak<Core>,
}

impl Revocation {
    pub fn what(&self) -> Cached {
        self.what.clone()
    }

    /// False once another has taken its place, or will.
    pub fn is_current(&self) -> bool {
        self.core.upgrade().is_some_and(|core| core.with(|state| self.promise_in(state).is_some()))
    }

    fn promise_in<'a>(&self, state: &'a mut State) -> Option<&'a mut Promise> {
        state.promises.made.get_mut(&self.key).filter(|promise| promise.stage == self.stage)
    }

    /// The kernel has dropped it, or it is ready for that.
    pub fn done(self) {
        let Some(core) = self.core.upgrade() else { return };
        core.with(|state| {
            let is_written_back = state.promises.pages.has(self.key.ino, &PageUse::WritingBack);
            let Some(promise) = self.promise_in(state) else { return };
            if self.stage == Stage::Unpinning {
                return state.end_unpinning(&self.key);
            }
            if is_written_back && side_of(&self.key) == Some(Side::Twin) {
                return promise.is_dropped = true;
            }
            state.promises.made.remove(&self.key);
            match self.key.kind {
                Kind::Span => {
                    state.forget_all_blocked();
                    state.signals.progress.raise();
                }
                _ => state.promises.load.note_acls_gone(self.key.ino),
            }
            state.answer_recalls();
        });
    }
}

impl State {
    pub fn revoke_old_acls(&mut self, now: Instant) {
        let time = self.settings.lease;
        while let Some((_, ino)) = self.promises.acls.pop_front_if(|(since, _)| now - *since > time) {
            self.revoke(&Key::first(ino, Kind::Xattr).only());
        }
    }

    /// Revokes the promises within `keys`. True if none of them need be waited for.
    pub fn revoke(&mut self, keys: &KeyRange) -> bool {
        let has_lease = self.has_lease(self.env.now());
        for key in Vec::from_iter(self.promises.within(keys)) {
            if !(key.kind == Kind::Span && has_lease && self.promises.pages.has(key.ino, &PageUse::Turn)) {
                self.take_back(&key);
            }
        }
        let is_waiting = self.promises.cache.is_some() && self.promises.within(keys).next().is_some();
        if is_waiting {
            self.promises.awaited = true;
            self.signals.alarm.raise();
        }
        !is_waiting
    }

    /// Takes the next step of revoking one promise, if it can be taken.
    pub(super) fn take_back(&mut self, key: &Key) {
        let (has_lease, promises, ino) = (self.has_lease(self.env.now()), &mut self.promises, key.ino);
        if promises.is_abandoned {
            if side_of(key) == Some(Side::Twin) && promises.pages.has(ino, &PageUse::WritingBack) {
                promises.made.entry(key.clone()).and_modify(|promise| promise.is_dropped = true);
            } else {
                promises.made.remove(key);
            }
            return;
        }
        let (Some(promise), true) = (promises.made.get_mut(key), promises.cache.is_some()) else { return };
        let side = side_of(key);
        let may_be_dirty = side == Some(Side::Twin) && promise.outdated != Outdated::No;
        // Without a lease that change can't end before the pages have gone.
        let is_changing =
            side == Some(Side::Twin) && has_lease && promises.pages.has(ino, &PageUse::Changing);
        promise.stage = match promise.stage {
            Stage::Unpinning | Stage::Dropping(_) => return,
            Stage::Kept if may_be_dirty => Stage::Unpinning,
            Stage::Kept | Stage::Due if is_changing => return promise.stage = Stage::Due,
            Stage::Kept | Stage::Due => {
                promises.last_serial += 1;
                Stage::Dropping(promises.last_serial)
            }
        };
        let stage = promise.stage;
        let what = match side {
            Some(_) if stage == Stage::Unpinning => Cached::Pins(ino),
            Some(side) => Cached::Pages { ino, side, except: promises.pages.being_read(ino, side) },
            None => Cached::Acls(ino),
        };
        if stage == Stage::Unpinning {
            self.promises.pages.begin_use(ino, PageUse::Turn);
            self.promises.pages.draining.insert(ino);
            // Write-backs that the backlog holds up may go now, and faults that queue for the lock or for room.
            self.signals.progress.raise();
        }
        let revocation = Revocation { key: key.clone(), stage, what, core: self.core.clone() };
        self.promises.cache().inspect(|cache| cache.revoke(revocation));
    }

    pub(super) fn end_unpinning(&mut self, key: &Key) {
        if let Some(promise) = self.promises.made.get_mut(key).filter(|it| it.stage == Stage::Unpinning) {
            promise.stage = Stage::Due;
            self.take_back(key);
            self.end_use(key.ino, &PageUse::Turn);
        }
    }

    /// For when we keep a shared lock. No other node may see a change while our kernel still hides it.
    pub fn revoke_outdated(&mut self, keys: &KeyRange) -> bool {
        let mut is_done = true;
        for key in Vec::from_iter(self.promises.outdated_within(keys)) {
            is_done &= self.revoke(&key.only());
        }
        is_done
    }

    /// For when the lease is over, or we hold nothing any more. True if there is nothing left to wait for.
    pub fn revoke_all(&mut self) -> bool {
        self.end_loans();
        self.revoke(&(Key::inode(Ino(0))..Key::open(Ino(u64::MAX))))
    }
}
