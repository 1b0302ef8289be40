//! Taking a promise back.
//!
//! ACLs and mapped pages never run out in the kernel, so a recall must wait until they have gone. But the kernel can't
//! drop a page that is being read, and that read may be waiting for the very node that waits for us (`pages`). So we
//! ask only for what can be done: the pages that the kernel has locked while it waits for us are
//! left out, since they will be filled after the other node's change.

use std::ops::Range;
use std::sync::Weak;

use shoal_env::Instant;
use shoal_format::{Ino, Key, KeyRange, Kind};

use super::pages::key_of;
use super::{Cached, Outdated, PageUse, Promise};
use crate::state::{Core, State};

/// A request to drop something from the kernel's cache.
pub struct Revocation {
    key: Key,
    serial: u64,
    being_read: Vec<Range<u64>>,
    core: Weak<Core>,
}

impl Revocation {
    pub fn what(&self) -> Cached {
        match self.key.kind {
            Kind::Span => Cached::Pages { ino: self.key.ino, except: self.being_read.clone() },
            _ => Cached::Acls(self.key.ino),
        }
    }

    /// False once another has taken its place, or will.
    pub fn is_current(&self) -> bool {
        self.core.upgrade().is_some_and(|core| core.with(|state| self.promise_in(state).is_some()))
    }

    fn promise_in<'a>(&self, state: &'a mut State) -> Option<&'a mut Promise> {
        state.promises.made.get_mut(&self.key).filter(|promise| promise.revoking == Some(self.serial))
    }

    /// For pages that a program has pinned. Until `wait` is over it can get more, whatever the bounds. They are then revoked anew.
    pub async fn put_off(self, wait: impl Future) {
        let Some(core) = self.core.upgrade() else { return };
        let uses = core.with(|state| {
            self.promise_in(state)?.revoking = None;
            // A read may be queueing for the lock, or for room.
            state.signals.progress.raise();
            Some([PageUse::Pinned, PageUse::Turn].map(|how| state.use_pages(self.key.ino, how)))
        });
        if uses.is_some() {
            wait.await;
        }
    }

    /// Whether the bound on holes is among those that want it.
    pub fn is_for_holes(&self) -> bool {
        let is_for_holes = |state: &mut State| self.promise_in(state).is_some_and(|it| it.has_holes_to_free);
        self.core.upgrade().is_some_and(|core| core.with(is_for_holes))
    }

    /// For pages that a direct read is filling. Until `wait` is over their holes don't count. Whoever else wants them revokes them anew.
    pub async fn spare_holes(self, wait: impl Future) {
        let Some(core) = self.core.upgrade() else { return };
        let filling = core.with(|state| {
            let promise = self.promise_in(state)?;
            (promise.revoking, promise.has_holes_to_free) = (None, false);
            let filling = state.use_pages(self.key.ino, PageUse::Filling);
            state.signals.progress.raise();
            state.answer_recalls();
            Some(filling)
        });
        if filling.is_some() {
            wait.await;
        }
    }

    /// The kernel has dropped it.
    pub fn done(self) {
        let Some(core) = self.core.upgrade() else { return };
        core.with(|state| {
            let is_written_back = state.promises.pages.has(self.key.ino, &PageUse::WritingBack);
            match state.promises.made.get_mut(&self.key) {
                Some(promise) if promise.revoking == Some(self.serial) => {
                    if is_written_back && self.key.kind == Kind::Span {
                        return promise.is_dropped = true;
                    }
                    state.promises.made.remove(&self.key);
                    match self.key.kind {
                        Kind::Span => state.signals.progress.raise(),
                        Kind::Xattr => state.promises.load.note_acls_gone(self.key.ino),
                        _ => {}
                    }
                }
                _ => return,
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
        let now = self.env.now();
        let (has_lease, promises) = (self.has_lease(now), &mut self.promises);
        let Some(cache) = &promises.cache else { return true };
        if promises.is_abandoned {
            promises.made.extract_if(&keys.start..&keys.end, |_, _| true).for_each(drop);
        }
        let mut waiting = false;
        for (key, promise) in promises.made.range_mut(&keys.start..&keys.end) {
            let are_pages = key.kind == Kind::Span;
            waiting = true;
            if are_pages && has_lease && promises.pages.has(key.ino, &PageUse::Turn) {
                continue;
            }
            if promise.revoking.is_none() {
                promises.last_serial += 1;
                promise.revoking = Some(promises.last_serial);
                cache.revoke(Revocation {
                    key: key.clone(),
                    serial: promises.last_serial,
                    being_read: if are_pages { promises.pages.being_read(key.ino) } else { Vec::new() },
                    core: self.core.clone(),
                });
                if are_pages && promise.outdated != Outdated::No {
                    // Write-backs that the backlog holds up may go now.
                    promises.pages.draining.insert(key.ino);
                    self.signals.progress.raise();
                }
            }
        }
        if waiting {
            promises.awaited = true;
            self.signals.alarm.raise();
        }
        !waiting
    }

    pub fn revoke_for_holes(&mut self, ino: Ino) {
        self.promises.made.entry(key_of(ino)).and_modify(|promise| promise.has_holes_to_free = true);
        self.revoke(&key_of(ino).only());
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
        self.revoke(&(Key::inode(Ino(0))..Key::open(Ino(u64::MAX))))
    }
}
