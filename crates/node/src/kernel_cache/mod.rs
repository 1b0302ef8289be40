//! What the kernel has been told that it may cache: mapped pages and ACLs.
//!
//! The kernel answers from those even while we are paused, so a promise is made only under a lock. To give up
//! the lock we revoke the promise (`revoking`). Names and attributes are never promised, though some are lent for a time (`loans`).

pub mod attr_timeouts;
mod cache;
pub mod direct_reads;
pub mod held_names;
pub mod journalled;
mod load;
mod lookup_counts;
pub mod move_barrier;
mod needed;
pub mod notices;
pub mod owners;
mod pages;
mod parts;
mod revoking;
pub mod size;
mod twins;
mod uncopied;

use std::collections::{BTreeMap, VecDeque};

use futures::future::BoxFuture;
use rangemap::RangeSet;
use shoal_env::Instant;
use shoal_format::{Ino, Key, KeyRange, Kind};

pub use self::cache::{Cached, OuterCache};
use self::load::Load;
use self::lookup_counts::Handed;
use self::pages::Pages;
pub use self::pages::{BusyPages, PageUse, Side};
pub use self::revoking::Revocation;
pub use self::twins::Spared;
pub use self::uncopied::Uncopied;
use crate::state::State;

/// It lasts until it is revoked.
struct Promise {
    stage: Stage,
    outdated: Outdated,
    /// The kernel has let these pages go, but we have yet to make some of their write-backs.
    is_dropped: bool,
    /// For a twin, the pages that it may have.
    given: RangeSet<u64>,
}

/// How far a promise's revocation has come.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Kept,
    /// A twin that may be dirty is waiting for direct reads into it to end. It has a turn, and gets pages whatever the bounds.
    Unpinning,
    /// It is waiting for a change in place to end.
    Due,
    /// It gets no more pages. Only the request with this serial counts.
    Dropping(u64),
}

/// Whether the kernel may yet have to take in a change of our own, or may have stores that we lack.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Outdated {
    No,
    Yes,
}

impl Promise {
    fn new() -> Self {
        Self { stage: Stage::Kept, outdated: Outdated::No, is_dropped: false, given: RangeSet::new() }
    }
}

#[derive(Default)]
pub struct Promises {
    cache: Option<Box<dyn OuterCache>>,
    made: BTreeMap<Key, Promise>,
    pub(crate) handed: Handed,
    /// When each promise of ACLs was made. They are revoked after a while, or would hold locks for ever.
    acls: VecDeque<(Instant, Ino)>,
    pub pages: Pages,
    load: Load,
    last_serial: u64,
    awaited: bool,
    /// Nothing more can be dropped from the cache, so nothing is waited for.
    is_abandoned: bool,
}

impl Promises {
    pub fn attach(&mut self, cache: Box<dyn OuterCache>) {
        self.cache = Some(cache);
    }

    pub fn is_attached(&self) -> bool {
        self.cache.is_some()
    }

    pub fn has(&self, ino: Ino) -> bool {
        ino == Ino::ROOT || self.handed.has(ino)
    }

    /// Any of them may be in use without our knowing, through `O_PATH`.
    pub(crate) fn inodes(&self) -> Vec<Ino> {
        Vec::from_iter([Ino::ROOT].into_iter().chain(self.handed.all().filter(|ino| *ino != Ino::ROOT)))
    }

    pub(crate) fn refresh(&self, inos: Vec<Ino>) -> Option<BoxFuture<'static, bool>> {
        self.cache.as_ref().map(|cache| cache.refresh(inos))
    }

    pub fn cache(&self) -> Option<&dyn OuterCache> {
        self.cache.as_deref()
    }

    pub fn within(&self, keys: &KeyRange) -> impl DoubleEndedIterator<Item = Key> {
        self.made.range(&keys.start..&keys.end).map(|(key, _)| key.clone())
    }

    /// Whether a recall is waiting for one to be revoked.
    pub fn are_awaited(&self) -> bool {
        self.awaited
    }

    pub fn set_awaited(&mut self, awaited: bool) {
        self.awaited = awaited;
    }

    /// We have changed this file, and the kernel will drop its visible pages only once it has our answer.
    pub fn outdate(&mut self, ino: Ino) {
        if let Some(promise) = self.made.get_mut(&pages::key_of(ino, Side::Visible)) {
            promise.outdated = Outdated::Yes;
        }
    }

    pub fn outdated_within(&self, keys: &KeyRange) -> impl DoubleEndedIterator<Item = Key> {
        let within = self.made.range(&keys.start..&keys.end);
        within.filter(|(_, promise)| promise.outdated != Outdated::No).map(|(key, _)| key.clone())
    }

    /// For a file that has been closed. The kernel drops its visible pages when it is next opened.
    pub fn withdraw(&mut self, ino: Ino) {
        self.made.remove(&pages::key_of(ino, Side::Visible));
    }
}

impl State {
    /// Notes that the kernel is caching an ACL, or the lack of one, of a file that is locked.
    pub fn promise_acls(&mut self, ino: Ino) {
        let (now, promises) = (self.env.now(), &mut self.promises);
        if promises.cache.is_some() {
            promises.load.add_acls(ino);
            let before = promises.made.insert(Key::first(ino, Kind::Xattr), Promise::new());
            promises
                .acls
                .extend(before.is_none_or(|before| before.stage != Stage::Kept).then_some((now, ino)));
        }
    }
}
