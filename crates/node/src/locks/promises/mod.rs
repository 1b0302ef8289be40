//! What the kernel has been told that it may cache.
//!
//! The kernel answers from its cache even while we are paused, so a promise is made only under a
//! lock and never outlasts the lease. To give up the lock sooner we revoke the promise (`revoking`).
//!
//! The kernel starts a timeout only when its caller runs. So no promise is taken to be over without asking the cache
//! whether that may have been late ([`Promise::end`]).

mod cache;
mod load;
mod pages;
mod revoking;

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque, hash_map};
use std::time::Duration;

use foldhash::fast::FixedState;
use futures::future::BoxFuture;
use shoal_env::Instant;
use shoal_format::key::range;
use shoal_format::{Ino, Key, KeyRange, Kind};

pub use self::cache::{Cached, LateAnswer, LateTimeouts, OuterCache};
use self::load::Load;
use self::pages::Pages;
pub use self::pages::{BusyPages, PageUse};
pub use self::revoking::Revocation;
use crate::state::State;

/// We wait this much longer than we promised, so an answer that is taken in within it needs no record.
pub const SLACK: Duration = Duration::from_millis(50);
/// A promise is forgotten this long after its end.
const MEMORY: Duration = Duration::from_secs(1);
/// The same for a brief one, whose lock should go back soon.
const BRIEF_MEMORY: Duration = SLACK.saturating_mul(2);
/// A directory in which a name had to be revoked gets no promises for this long. Where nodes
/// rename one another's files, waiting for promises to run out would be most of what they did.
const RESTLESS: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
struct Promise {
    /// ACLs and pages have no end until they are revoked.
    until: Option<Instant>,
    /// The file that the kernel was told of, and the one that had this name before a rename.
    files: [Option<Ino>; 2],
    revoking: Option<u64>,
    outdated: Outdated,
    /// The kernel has let these pages go, but we have yet to make some of their write-backs.
    is_dropped: bool,
    /// It is meant only for the call that is passing by (`passing`).
    is_brief: bool,
}

/// Whether the kernel may yet have to take in a change of our own, or may have stores that we lack.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Outdated {
    No,
    Yes,
    /// Until the revocation with this serial is done.
    Until(u64),
}

impl Promise {
    fn new(until: Option<Instant>) -> Self {
        Self {
            until,
            files: [None; 2],
            revoking: None,
            outdated: Outdated::No,
            is_dropped: false,
            is_brief: false,
        }
    }

    /// When it runs out, as far as that matters `now`.
    fn end(
        &self,
        kind: Kind,
        now: Instant,
        late: &LazyCell<LateTimeouts, impl FnOnce() -> LateTimeouts>,
    ) -> Option<Instant> {
        let until = self.until?;
        let files = self.files.iter().flatten().filter(|_| until + SLACK <= now);
        // Later answers are no part of it, and could keep it from ever ending.
        let answers = files.filter_map(|ino| late.get(ino)).flatten().filter(|answer| answer.given < until);
        let ends = answers.map(|it| if kind == Kind::Entry { it.name_end } else { it.attributes_end });
        Some(ends.fold(until, Instant::max))
    }
}

/// Asks the cache only if some promise looks to be over.
fn late_timeouts(
    cache: &Option<Box<dyn OuterCache>>,
) -> LazyCell<LateTimeouts, impl FnOnce() -> LateTimeouts> {
    LazyCell::new(|| cache.as_ref().map(|cache| cache.late_timeouts()).unwrap_or_default())
}

#[derive(Default)]
pub struct Promises {
    cache: Option<Box<dyn OuterCache>>,
    made: BTreeMap<Key, Promise>,
    /// Includes every name whose promise is outdated.
    changed_names: BTreeSet<Key>,
    restless: BTreeMap<Ino, Instant>,
    /// How often the kernel has been handed each inode that it still has.
    lookups: HashMap<Ino, u64, FixedState>,
    /// When each promise of ACLs was made. They are revoked after a while, or would hold locks for ever.
    acls: VecDeque<(Instant, Ino)>,
    pub pages: Pages,
    load: Load,
    last_serial: u64,
    awaited: bool,
}

impl Promises {
    pub fn attach(&mut self, cache: Box<dyn OuterCache>) {
        self.cache = Some(cache);
    }

    pub fn is_attached(&self) -> bool {
        self.cache.is_some()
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

    pub(super) fn refresh(&self, inos: Vec<Ino>) -> Option<BoxFuture<'static, bool>> {
        self.cache.as_ref().map(|cache| cache.refresh(inos))
    }

    pub fn cache(&self) -> Option<&dyn OuterCache> {
        self.cache.as_deref()
    }

    /// Whether we have held `key` ever since the kernel was last told of it.
    pub fn covers(&self, key: &Key) -> bool {
        self.made.contains_key(key)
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
        let late = late_timeouts(&self.cache);
        let expired = self.made.extract_if(.., |key, promise| {
            let memory = if promise.is_brief { BRIEF_MEMORY } else { MEMORY };
            let is_old = |end: Option<Instant>| end.is_some_and(|end| end + memory <= now);
            is_old(promise.until) && is_old(promise.end(key.kind, now, &late))
        });
        let inos = expired.filter(|(key, _)| key.kind == Kind::Inode).map(|(key, _)| key.ino);
        let useless: Vec<Ino> = inos.filter(|ino| !opens.contains_key(ino)).collect();
        if let Some(cache) = self.cache.as_ref().filter(|_| !useless.is_empty()) {
            cache.prune(useless);
        }
        self.changed_names.retain(|name| self.made.contains_key(name));
        self.restless.retain(|_, since| now < *since + RESTLESS);
    }

    /// We have changed this, and the kernel will learn of that only from our answer.
    pub fn outdate(&mut self, key: &Key) {
        if let Some(promise) = self.made.get_mut(key) {
            promise.outdated = Outdated::Yes;
            self.changed_names.extend((key.kind == Kind::Entry).then(|| key.clone()));
        }
    }

    /// The inodes in `keys` of the directories in which a name is outdated.
    pub fn outdated_directories(&self, keys: &KeyRange) -> impl DoubleEndedIterator<Item = Key> {
        let names = self.changed_names.range(Key::inode(keys.start.ino)..Key::open(keys.end.ino));
        let is_outdated = |name: &&Key| self.made.get(name).is_some_and(|it| it.outdated != Outdated::No);
        names.filter(is_outdated).map(|name| Key::inode(name.ino)).filter(|dir| keys.contains(dir))
    }

    /// The kernel has taken in all our changes to the names in `dir`. True if there were any.
    pub fn note_names_shown(&mut self, dir: Ino) -> bool {
        let mut were_any = false;
        for name in self.changed_names.extract_if(range::kind(dir, Kind::Entry), |_| true) {
            self.made.entry(name).and_modify(|promise| promise.outdated = Outdated::No);
            were_any = true;
        }
        were_any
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
    pub fn carry_over(&mut self, old: &Key, new: &Key) {
        let both = [old, new].map(|key| self.made.get(key).copied());
        let Some(until) = both.iter().flatten().map(|promise| promise.until).max() else { return };
        let [moved, replaced] = both.map(|promise| promise?.files[0]);
        self.made.insert(old.clone(), Promise { files: [replaced, moved], ..Promise::new(until) });
        self.made.insert(new.clone(), Promise { files: [moved, replaced], ..Promise::new(until) });
    }
}

impl State {
    /// Lets the kernel cache `file`'s inode or entry at `key`, which is locked, for up to `time`. Gives
    /// until when, which may be the past.
    pub fn promise(&mut self, key: Key, file: Ino, time: Duration, now: Instant) -> Instant {
        let is_restless = key.kind == Kind::Entry && self.promises.restless.contains_key(&key.ino);
        if self.promises.cache.is_none()
            || is_restless
            || self.locks.is_recalled(&key)
            || self.is_leased_from_kernel(&key)
        {
            return Instant::default();
        }
        // A kernel that asks again after a brief promise has run out is doing more than passing by.
        let is_first = |promise: &Promise| promise.is_brief && Some(now) < promise.until;
        let is_brief = self.locks.is_passing(&key) && self.promises.made.get(&key).is_none_or(is_first);
        let time = if is_brief { time.min(self.settings.kernel_cache_time / 10) } else { time };
        let until = now + time.min((self.lease_until - now).saturating_sub(SLACK));
        let promise = self.promises.made.entry(key).or_insert(Promise::new(Some(until)));
        promise.is_brief = is_brief;
        (promise.until, promise.revoking) = (promise.until.max(Some(until)), None);
        promise.files[0] = Some(file);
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
        self.sizes.forgotten(ino);
        if self.promises.made.remove(&Key::inode(ino)).is_some_and(|promise| promise.revoking.is_some()) {
            self.answer_recalls();
        }
        true
    }

    /// Notes that the kernel is caching an ACL, or the lack of one, of a file that is locked.
    pub fn promise_acls(&mut self, ino: Ino) {
        let (now, promises) = (self.env.now(), &mut self.promises);
        if promises.cache.is_some() {
            promises.load.add_acls(ino);
            let before = promises.made.insert(Key::first(ino, Kind::Xattr), Promise::new(None));
            promises.acls.extend(before.is_none_or(|before| before.revoking.is_some()).then_some((now, ino)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_promise_is_lengthened_only_by_its_own_answers_and_timeouts() {
        let (at, file) = (|seconds| Instant::default() + Duration::from_secs(seconds), Ino(7));
        let answer = |given, attributes, name| LateAnswer {
            given: at(given),
            attributes_end: at(attributes),
            name_end: at(name),
        };
        let late =
            LazyCell::new(|| LateTimeouts::from([(file, vec![answer(9, 30, 20), answer(11, 50, 40)])]));
        let promise = Promise { files: [None, Some(file)], ..Promise::new(Some(at(10))) };
        assert_eq!(
            [Kind::Inode, Kind::Entry].map(|kind| promise.end(kind, at(12), &late)),
            [Some(at(30)), Some(at(20))]
        );
    }
}
