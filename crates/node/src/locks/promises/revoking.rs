//! Taking a promise back before it runs out.
//!
//! The kernel can't drop a name while a call in that directory is unanswered, nor a page that is being
//! read, and that call may be waiting for the very node that waits for us. So a recall goes on when the
//! kernel is done *or* the promise has run out, whichever is first.
//!
//! ACLs and mapped pages never run out in the kernel, so for those the recall must really wait (`pages`). It
//! asks only for what can be done: the pages that the kernel has locked while it waits for us are
//! left out, since they will be filled after the other node's change.

use std::ops::Range;
use std::sync::Weak;

use shoal_env::Instant;
use shoal_format::key::range;
use shoal_format::{Ino, Key, KeyRange, Kind};

use super::{Cached, Outdated, PageUse, Promise, Promises, SLACK, late_timeouts};
use crate::state::{Core, State};

/// Dropping a name that no file can have drops nothing, but waits for the calls in its directory to end.
const NO_NAME: &[u8] = b"/";

/// A request to drop something from the kernel's cache.
pub struct Revocation {
    key: Key,
    serial: u64,
    being_read: Vec<Range<u64>>,
    /// The name may stay, once the call that changed it has ended.
    only_waits: bool,
    /// After this there is no point in trying again.
    pub deadline: Instant,
    core: Weak<Core>,
}

impl Revocation {
    pub fn what(&self) -> Cached {
        match self.key.kind {
            Kind::Entry if self.only_waits => Cached::Name { dir: self.key.ino, name: NO_NAME.to_vec() },
            Kind::Entry => Cached::Name { dir: self.key.ino, name: self.key.rest.to_vec() },
            Kind::Xattr => Cached::Acls(self.key.ino),
            Kind::Span => Cached::Pages { ino: self.key.ino, except: self.being_read.clone() },
            _ => Cached::Attributes(self.key.ino),
        }
    }

    /// The kernel has dropped it.
    pub fn done(self) {
        let Some(core) = self.core.upgrade() else { return };
        core.with(|state| {
            let is_written_back = state.promises.pages.has(self.key.ino, &PageUse::WritingBack);
            match state.promises.made.get_mut(&self.key) {
                Some(promise) if promise.outdated == Outdated::Until(self.serial) => {
                    promise.outdated = Outdated::No
                }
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
                _ if self.key.kind == Kind::Entry => {}
                _ => return,
            }
            // Each look at a recall goes through all its names, so of thousands only the last may ask for one.
            if !state.promises.is_next_name_going(&self) {
                state.answer_recalls();
            }
        });
    }
}

impl Promises {
    /// Whether the next revocation is of the next name in the same directory, and so about to be done too.
    fn is_next_name_going(&self, done: &Revocation) -> bool {
        let (names, serial) = (range::kind(done.key.ino, Kind::Entry), done.serial + 1);
        let is_going = |promise: &Promise| {
            promise.revoking == Some(serial) || promise.outdated == Outdated::Until(serial)
        };
        names.contains(&done.key)
            && self.made.range(done.key.next()..names.end).next().is_some_and(|(_, next)| is_going(next))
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
        // Once we are fenced the locks are gone, and nobody waits for us.
        let (late, mut waiting) =
            (late_timeouts(if self.life.is_some() { &promises.cache } else { &None }), false);
        for (key, promise) in promises.made.range_mut(&keys.start..&keys.end) {
            let deadline = promise.end(key.kind, now, &late).unwrap_or(now + self.settings.lease) + SLACK;
            let are_pages = key.kind == Kind::Span;
            waiting |= now < deadline;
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
                    only_waits: false,
                    deadline,
                    core: self.core.clone(),
                });
                if key.kind == Kind::Inode && promises.lookups.contains_key(&key.ino) {
                    self.sizes.revoked(key.ino, promises.last_serial);
                }
                if key.kind == Kind::Entry && now < deadline {
                    promises.restless.insert(key.ino, now);
                }
                if are_pages && promise.outdated != Outdated::No {
                    // Write-backs that the backlog holds up may go now.
                    self.signals.progress.raise();
                }
            }
        }
        if waiting {
            promises.awaited = true;
            self.signals.alarm.raise();
        } else {
            promises.made.extract_if(&keys.start..&keys.end, |_, _| true).for_each(drop);
        }
        !waiting
    }

    /// For when we keep a shared lock. No other node may see a change while our kernel still hides it.
    pub fn revoke_outdated(&mut self, keys: &KeyRange) -> bool {
        let mut is_done = true;
        for key in Vec::from_iter(self.promises.outdated_within(keys)) {
            is_done &= if key.kind == Kind::Entry { self.await_name(key) } else { self.revoke(&key.only()) };
        }
        is_done
    }

    /// True once the kernel has the name right, or has let it run out. It isn't revoked, since that would
    /// tear a directory that has just been renamed from under its users.
    fn await_name(&mut self, key: Key) -> bool {
        let (now, promises) = (self.env.now(), &mut self.promises);
        let (Some(cache), Some(promise)) = (&promises.cache, promises.made.get_mut(&key)) else {
            return true;
        };
        let deadline = promise.end(key.kind, now, &late_timeouts(&promises.cache)).unwrap_or(now) + SLACK;
        if now >= deadline {
            return true;
        }
        if promise.outdated == Outdated::Yes {
            promises.last_serial += 1;
            let (serial, core) = (promises.last_serial, self.core.clone());
            promise.outdated = Outdated::Until(serial);
            cache.revoke(Revocation {
                key,
                serial,
                being_read: Vec::new(),
                only_waits: true,
                deadline,
                core,
            });
        }
        promises.awaited = true;
        self.signals.alarm.raise();
        false
    }

    /// For when the lease is over, as all other promises are by then. True if there are none.
    pub fn revoke_unending(&mut self) -> bool {
        let unending = self.promises.made.iter().filter(|(_, promise)| promise.until.is_none());
        let keys = Vec::from_iter(unending.map(|(key, _)| key.clone()));
        keys.into_iter().fold(true, |is_done, key| is_done & self.revoke(&key.only()))
    }

    /// For when we hold nothing any more. True if there is nothing left to wait for.
    pub fn revoke_all(&mut self) -> bool {
        self.revoke(&(Key::inode(Ino(0))..Key::open(Ino(u64::MAX))))
    }
}
