//! What the kernel has been told that it may cache.
//!
//! The kernel answers from its cache even while we are paused, so a promise is made only under a
//! lock and never outlasts the lease. To give up the lock sooner we revoke the promise. But the kernel
//! can't drop a name while a call in that directory is unanswered, nor a page that is being read, and
//! that call may be waiting for the very node that waits for us. So a recall goes on when the kernel
//! is done *or* the promise has run out, whichever is first.
//!
//! ACLs and mapped pages never run out in the kernel, so for those the recall must really wait. It
//! asks only for what can be done: the pages that the kernel has locked while it waits for us are
//! left out, since they will be filled after the other node's change.

use std::collections::{BTreeMap, HashMap, VecDeque, hash_map};
use std::ops::Range;
use std::sync::Weak;
use std::time::Duration;

use foldhash::fast::FixedState;
use futures::future::BoxFuture;
use shoal_env::Instant;
use shoal_format::{Ino, Key, KeyRange, Kind};

use crate::state::{Core, State};

/// The kernel starts its clock when the caller next runs, which on a busy machine is well after we
/// answered. We wait this much longer than we promised, and still revoke until `MEMORY` after.
const SLACK: Duration = Duration::from_millis(50);
const MEMORY: Duration = Duration::from_secs(1);
/// A directory in which a name had to be revoked gets no promises for this long. Where nodes
/// rename one another's files, waiting for promises to run out would be most of what they did.
const RESTLESS: Duration = Duration::from_secs(30);

/// A cache outside the node: the kernel's. No call may block.
pub trait OuterCache: Send {
    /// Something must go sooner than it was promised for.
    fn revoke(&self, revocation: Revocation);

    /// These inodes' promises have run out, so there is no point in keeping them.
    fn prune(&self, inos: Vec<Ino>);

    /// Resolves once it has the present attributes of those of these inodes that it has at all.
    fn refresh(&self, inos: Vec<Ino>) -> BoxFuture<'static, ()>;
}

/// Something in the kernel's cache.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Cached {
    Attributes(Ino),
    Name {
        dir: Ino,
        name: Vec<u8>,
    },
    Acls(Ino),
    /// Pages of a file that is mapped into memory, except those in these ranges of bytes, which are sorted.
    Pages {
        ino: Ino,
        except: Vec<Range<u64>>,
    },
}

/// A request to drop something from the kernel's cache.
pub struct Revocation {
    key: Key,
    serial: u64,
    being_read: Vec<Range<u64>>,
    /// The name may stay, once the call that changed it has ended.
    only_waits: bool,
    /// After this it has run out anyway.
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
            match state.promises.made.get_mut(&self.key) {
                Some(promise) if promise.outdated == Outdated::Until(self.serial) => {
                    promise.outdated = Outdated::No
                }
                Some(promise) if promise.revoking == Some(self.serial) => {
                    _ = state.promises.made.remove(&self.key)
                }
                _ => return,
            }
            state.answer_recalls();
        });
    }
}

#[derive(Clone, Copy)]
struct Promise {
    /// ACLs and pages have no end until they are revoked.
    until: Option<Instant>,
    revoking: Option<u64>,
    outdated: Outdated,
}

/// Whether the kernel may yet have to take in a change of our own.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Outdated {
    No,
    Yes,
    /// Until the revocation with this serial is done.
    Until(u64),
}

impl Promise {
    fn new(until: Option<Instant>) -> Self {
        Self { until, revoking: None, outdated: Outdated::No }
    }
}

/// Dropping a name that no file can have drops nothing, but waits for the calls in its directory to end.
const NO_NAME: &[u8] = b"/";

#[derive(Default)]
pub struct Promises {
    cache: Option<Box<dyn OuterCache>>,
    made: BTreeMap<Key, Promise>,
    restless: BTreeMap<Ino, Instant>,
    /// How often the kernel has been handed each inode that it still has.
    lookups: HashMap<Ino, u64, FixedState>,
    /// When each promise of ACLs was made. They are revoked after a while, or would hold locks for ever.
    acls: VecDeque<(Instant, Ino)>,
    busy_pages: Vec<(Ino, PageUse)>,
    last_serial: u64,
    awaited: bool,
}

/// Why the kernel keeps some of a file's pages locked until we answer.
#[derive(Clone, PartialEq, Eq)]
pub enum PageUse {
    Reading(Range<u64>),
    /// Or truncating, during which it writes none back. Pages that it must write can't be dropped
    /// until we have the lock again, so a recall doesn't wait for the file's pages at all.
    Writing,
}

/// Counts as a use of pages until it is dropped.
pub struct BusyPages<'a>(&'a Core, Option<(Ino, PageUse)>);

impl BusyPages<'_> {
    /// The pages' contents have been decided, and a revocation must cover them from now on.
    pub fn end(&mut self, state: &mut State) {
        let (ours, all) = (self.1.take(), &mut state.promises.busy_pages);
        all.iter().position(|busy| Some(busy) == ours.as_ref()).map(|at| all.swap_remove(at));
    }
}

impl Drop for BusyPages<'_> {
    fn drop(&mut self) {
        self.0.with(|state| self.end(state));
    }
}

impl Core {
    pub fn use_pages(&self, ino: Ino, how: PageUse) -> BusyPages<'_> {
        self.with(|state| {
            state.promises.busy_pages.push((ino, how.clone()));
            // A revocation that is under way may be stuck behind these, so another is started.
            let promise = state.promises.made.get_mut(&Key::first(ino, Kind::Span));
            if promise.is_some_and(|promise| promise.revoking.take().is_some()) {
                state.answer_recalls();
            }
        });
        BusyPages(self, Some((ino, how)))
    }
}

impl Promises {
    pub fn attach(&mut self, cache: Box<dyn OuterCache>) {
        self.cache = Some(cache);
    }

    pub(super) fn has(&self, ino: Ino) -> bool {
        ino == Ino::ROOT || self.lookups.contains_key(&ino)
    }

    /// Any of them may be in use without our knowing, through `O_PATH`.
    pub(super) fn inodes(&self) -> Vec<Ino> {
        let mut inos = Vec::from_iter(self.lookups.keys().copied().chain([Ino::ROOT]));
        inos.sort_unstable();
        inos
    }

    pub(super) fn refresh(&self, inos: Vec<Ino>) -> Option<BoxFuture<'static, ()>> {
        self.cache.as_ref().map(|cache| cache.refresh(inos))
    }

    pub fn within(&self, keys: &KeyRange) -> impl DoubleEndedIterator<Item = Key> {
        self.made.range(&keys.start..&keys.end).map(|(key, _)| key.clone())
    }

    /// Whether a recall is waiting for one to run out.
    pub fn are_awaited(&self) -> bool {
        self.awaited
    }

    pub fn set_awaited(&mut self, awaited: bool) {
        self.awaited = awaited;
    }

    pub fn expire(&mut self, now: Instant, opens: &BTreeMap<Ino, u32>) {
        let expired =
            self.made.extract_if(.., |_, promise| promise.until.is_some_and(|until| until + MEMORY <= now));
        let inos = expired.filter(|(key, _)| key.kind == Kind::Inode).map(|(key, _)| key.ino);
        let useless: Vec<Ino> = inos.filter(|ino| !opens.contains_key(ino)).collect();
        if let Some(cache) = self.cache.as_ref().filter(|_| !useless.is_empty()) {
            cache.prune(useless);
        }
        self.restless.retain(|_, since| now < *since + RESTLESS);
    }

    /// We have changed this, and the kernel will learn of that only from our answer.
    pub fn outdate(&mut self, key: &Key) {
        if let Some(promise) = self.made.get_mut(key) {
            promise.outdated = Outdated::Yes;
        }
    }

    pub fn outdated_within(&self, keys: &KeyRange) -> impl DoubleEndedIterator<Item = Key> {
        let within = self.made.range(&keys.start..&keys.end);
        within.filter(|(_, promise)| promise.outdated != Outdated::No).map(|(key, _)| key.clone())
    }

    /// The kernel has dropped this of its own accord.
    pub fn withdraw(&mut self, key: &Key) {
        self.made.remove(key);
    }

    /// The kernel moves a cached name along with the file, and keeps its timeout.
    pub fn carry_over(&mut self, from: &Key, to: Key) {
        if let Some(until) = self.made.get(from).map(|promise| promise.until) {
            let until = self.made.get(&to).map_or(until, |other| other.until.max(until));
            self.made.insert(to, Promise::new(until));
        }
    }
}

impl State {
    /// Lets the kernel cache the inode or entry at `key`, which is locked, for up to `time`. Gives
    /// until when, which may be the past.
    pub fn promise(&mut self, key: Key, time: Duration, now: Instant) -> Instant {
        let is_restless = key.kind == Kind::Entry && self.promises.restless.contains_key(&key.ino);
        if self.promises.cache.is_none() || is_restless || self.locks.is_recalled(&key) {
            return Instant::default();
        }
        let until = now + time.min((self.lease_until - now).saturating_sub(SLACK));
        let promise = self.promises.made.entry(key).or_insert(Promise::new(Some(until)));
        (promise.until, promise.revoking) = (promise.until.max(Some(until)), None);
        until
    }

    /// Notes that the kernel is about to be handed `ino`, and will say when it has forgotten it.
    pub fn count_lookup(&mut self, ino: Ino) {
        if self.promises.cache.is_some() {
            *self.promises.lookups.entry(ino).or_default() += 1;
        }
    }

    /// Only this can tell an inode that the kernel has dropped from one that it is about to take in.
    /// True if it has none left.
    pub fn forget_lookups(&mut self, ino: Ino, count: u64) -> bool {
        let hash_map::Entry::Occupied(mut held) = self.promises.lookups.entry(ino) else { return true };
        *held.get_mut() = held.get().saturating_sub(count);
        if *held.get() > 0 {
            return false;
        }
        held.remove();
        if self.promises.made.remove(&Key::inode(ino)).is_some_and(|promise| promise.revoking.is_some()) {
            self.answer_recalls();
        }
        true
    }

    /// Notes that the kernel is caching pages of a file that is locked.
    pub fn promise_pages(&mut self, ino: Ino) {
        let promise = self.promises.made.entry(Key::first(ino, Kind::Span)).or_insert(Promise::new(None));
        (promise.until, promise.revoking) = (None, None);
    }

    /// Notes that the kernel is caching an ACL, or the lack of one, of a file that is locked.
    pub fn promise_acls(&mut self, ino: Ino) {
        let (now, promises) = (self.env.now(), &mut self.promises);
        if promises.cache.is_some() {
            let before = promises.made.insert(Key::first(ino, Kind::Xattr), Promise::new(None));
            promises.acls.extend(before.is_none_or(|before| before.revoking.is_some()).then_some((now, ino)));
        }
    }

    pub(super) fn revoke_old_acls(&mut self, now: Instant) {
        let time = self.settings.lease;
        while let Some((_, ino)) = self.promises.acls.pop_front_if(|(since, _)| now - *since > time) {
            self.revoke(&Key::first(ino, Kind::Xattr).only());
        }
    }

    /// Revokes the promises within `keys`. True if none of them need be waited for.
    pub(super) fn revoke(&mut self, keys: &KeyRange) -> bool {
        let (now, promises) = (self.env.now(), &mut self.promises);
        let Some(cache) = &promises.cache else { return true };
        let mut waiting = false;
        for (key, promise) in promises.made.range_mut(&keys.start..&keys.end) {
            let deadline = *promise.until.get_or_insert(now + self.settings.lease) + SLACK;
            let busy =
                promises.busy_pages.iter().filter(|(ino, _)| key.kind == Kind::Span && *ino == key.ino);
            if promise.revoking.is_none() {
                let reading = |(_, how): &(_, PageUse)| match how {
                    PageUse::Reading(bytes) => Some(bytes.clone()),
                    PageUse::Writing => None,
                };
                let mut being_read: Vec<_> = busy.clone().filter_map(reading).collect();
                being_read.sort_by_key(|bytes| bytes.start);
                promises.last_serial += 1;
                promise.revoking = Some(promises.last_serial);
                cache.revoke(Revocation {
                    key: key.clone(),
                    serial: promises.last_serial,
                    being_read,
                    only_waits: false,
                    deadline,
                    core: self.core.clone(),
                });
                if key.kind == Kind::Entry && now < deadline {
                    promises.restless.insert(key.ino, now);
                }
            }
            waiting |= now < deadline && busy.clone().all(|(_, how)| *how != PageUse::Writing);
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
    pub(super) fn revoke_outdated(&mut self, keys: &KeyRange) -> bool {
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
        let deadline = promise.until.unwrap_or(now) + SLACK;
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

    /// For when the lease is over, as all other promises are by then.
    pub fn revoke_unending(&mut self) {
        let unending = self.promises.made.iter().filter(|(_, promise)| promise.until.is_none());
        for key in Vec::from_iter(unending.map(|(key, _)| key.clone())) {
            self.revoke(&key.only());
        }
    }

    /// For when we hold nothing any more. True if there is nothing left to wait for.
    pub fn revoke_all(&mut self) -> bool {
        self.revoke(&(Key::inode(Ino(0))..Key::open(Ino(u64::MAX))))
    }
}
