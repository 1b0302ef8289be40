//! Transactions: how an operation reads and changes items.
//!
//! An operation is a plain function. It runs under the node's mutex, so it is atomic, and it never
//! waits: when it lacks something it stops with a [`Miss`], its changes are dropped, the lack is made
//! good, and it runs again from the top (`op`). So it may discover its locks in any order, and by the time
//! it changes anything (`attempt`) it has every lock, and the space for its commit.

mod attempt;
mod guessing;
mod miss;
mod op;
mod unmade;

use std::ops::Range;

use bytes::Bytes;
use shoal_env::Instant;
use shoal_format::cold::Chunk;
use shoal_format::key::range;
use shoal_format::limits::SECTOR;
use shoal_format::lock::{Intent, Mode};
use shoal_format::status::FileSector;
use shoal_format::tag::Change;
use shoal_format::totals::{Amount, Line};
use shoal_format::{Ino, Key, KeyRange, Kind, Malformed, Ptr, Tag, Timestamp};
use shoal_tree::Reach;
use smallvec::SmallVec;

pub use self::guessing::{as_guess, is_guessing};
pub use self::miss::{Miss, Step, Stop};
use self::op::Op;
pub use self::unmade::while_unmade;
use crate::items::{Unknown, Value};
use crate::kernel_cache::PageUse;
use crate::kernel_cache::size::unannounced::Untold;
use crate::locks::Pins;
use crate::state::State;

/// What an operation does to the volume, which decides what may hold it back.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Effect {
    Reads,
    /// It must work on a full volume, and takes no more space for good than it frees or has had set aside.
    Deletes,
    /// Likewise, and no program asked for it: a fence may take it unnoticed.
    Tidies,
    Adds,
}

/// Why an operation wants its locks. Only a program's own call takes one from a silent node, which may lose its work by that.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    Need,
    /// It fails with [`Error::Retry`](crate::Error::Retry) instead.
    Guess,
    /// It waits until that node is back or closed, and keeps no lock meanwhile.
    Chore,
}

/// A change to the node's own state that goes with a transaction's success.
pub type Sequel = fn(&mut State, Ino);

pub struct Txn<'a> {
    pub state: &'a mut State,
    pub now: Instant,
    op: &'a Op<'a>,
    effect: Effect,
    /// For a write-back, the numbers of its sectors. It may use what was set aside for those.
    pub filled: Option<(Ino, Range<u64>)>,
    used: Pins,
    writes: SmallVec<[(Key, Option<Value>); 4]>,
    tags: SmallVec<[(Tag, Ino, Change); 4]>,
    /// Already out of the purse.
    sectors: Vec<(Ptr, Bytes)>,
    /// New contents for sectors of the open set.
    rewritten: Vec<(Ptr, Bytes)>,
    freed: Vec<Ptr>,
    pub inodes: i64,
    /// Its change to the totals.
    pub sums: SmallVec<[(Line, Amount); 2]>,
    pub liability: crate::quotas::Liability,
    /// While any tree is filling: for each file that it moves or links into another tree, the directories that held it.
    pub former_dirs: Vec<Vec<Ino>>,
    /// A file whose pages, or a turn, keep its exclusive lock here, and whose recall doesn't hold this operation back.
    passes_recall: Option<Ino>,
    /// See [`crate::items::changes::Changes::reshapes`].
    pub reshapes: bool,
    /// An inode whose times the kernel will mark as stale, and the thread that asks it to (`kernel_cache/attr_timeouts.rs`).
    pub touched_by: Option<(Ino, u32)>,
    /// It only changes where a file's data is (`chores.rs`).
    pub can_be_undone: bool,
    /// What it reads is for the kernel's cache of pages.
    pub fills_pages: bool,
    /// It stops queueing for its file's lock if a turn begins, as one that fills pages does. It must join that turn.
    pub passes_queue: bool,
    /// A file, and its old and new sizes.
    pub resized: Option<(Ino, u64, u64)>,
    sequels: SmallVec<[(Sequel, Ino); 4]>,
    /// For calls that came through a ring: the inode that was lent, and when they were made.
    leased: Option<(Ino, Timestamp)>,
}

impl Txn<'_> {
    /// Has `sequel` called if the transaction succeeds, before anything else can run.
    pub fn afterwards(&mut self, sequel: Sequel, ino: Ino) {
        self.sequels.push((sequel, ino));
    }

    pub fn wall_time(&self) -> Timestamp {
        self.leased.map_or_else(|| self.state.env.wall_time(), |(_, time)| time)
    }

    /// While a recall of this file is put off for a turn, this operation may use the lock too.
    pub fn join_turn(&mut self, ino: Ino) {
        if self.state.promises.pages.has(ino, &PageUse::Turn) {
            self.passes_recall = Some(ino);
        }
    }

    /// Makes sure that this file's size may be shown (`kernel_cache/size/unannounced.rs`). A truncation needn't: the kernel has finished
    /// its earlier writes, and telling it may wait for pages, which wait for the truncation.
    pub fn show_size(&mut self, ino: Ino) -> Step<()> {
        self.wait_for(ino, if self.fills_pages { Untold::Elsewhere(ino) } else { Untold::Anywhere(ino) })
    }

    /// Notes what has become of a file's size.
    pub fn resize(&mut self, ino: Ino, from: u64, to: u64) -> Step<()> {
        self.resized = (from != to).then_some((ino, from, to));
        if to > from { self.wait_for_onlookers(ino) } else { Ok(()) }
    }

    /// Comes before a change that they would have to wait for again.
    pub fn wait_for_onlookers(&mut self, ino: Ino) -> Step<()> {
        self.wait_for(ino, Untold::Unseen(ino))
    }

    fn wait_for(&mut self, ino: Ino, untold: Untold) -> Step<()> {
        let is_spared = self.op.pages_of == Some(ino) || self.leased.is_some();
        if !is_spared && self.state.must_wait(untold) { Miss::Untold(untold).stop() } else { Ok(()) }
    }

    /// Bytes that land after they have answered belong to a read that ran beside this operation, so either may win.
    pub fn ask_watchers_once(&self, ino: Ino, bytes: Range<u64>) -> Step<()> {
        if self.op.has_asked_watchers { Ok(()) } else { Miss::Watchers(ino, bytes).stop() }
    }

    /// Whether an earlier run of this operation stopped to wait for a lock.
    pub fn has_waited_for_lock(&self) -> bool {
        self.op.has_waited_for_lock()
    }

    /// Makes sure that we hold `keys`, which lie within one inode's, and says how.
    pub fn lock(&mut self, keys: KeyRange, intent: Intent) -> Step<Mode> {
        let mut held = self.state.locks.use_now(&keys, intent, self.op.id, self.now);
        if held.is_none() && self.must_tell(&keys, intent) {
            held = self.state.locks.use_now(&keys, Intent::Pass, self.op.id, self.now);
        }
        let pass = |ino: Ino| {
            let mode = self.state.locks.at(&keys.start)?.mode;
            let may = mode == Mode::Exclusive || intent.is_met_by(mode) && self.state.has_turn_to_read(ino);
            (may && range::covers(&range::body(ino), &keys)).then_some(mode)
        };
        // A turn may be waiting for any caller that holds the inode's lock, and few requests say so. A read can't prolong it.
        let reads_in_turn = |ino: &Ino| {
            let promises = &self.state.promises;
            matches!(intent, Intent::Pass | Intent::Read)
                && promises.is_attached()
                && promises.pages.has(*ino, &PageUse::Turn)
        };
        match held.or_else(|| pass(self.passes_recall.or(Some(keys.start.ino).filter(reads_in_turn))?)) {
            Some(mode) => {
                self.used.push((keys, intent));
                Ok(mode)
            }
            None => Miss::Locks(vec![(keys, intent)]).stop(),
        }
    }

    /// Whether this use of a lock changes a stamp that is final (`locks/stamps.rs`).
    fn must_tell(&self, keys: &KeyRange, intent: Intent) -> bool {
        intent == Intent::Stamp
            && self.effect != Effect::Reads
            && self.leased.is_none()
            && self.state.locks.must_tell(keys.start.ino)
    }

    /// Two locks within one inode, in one round trip.
    pub fn lock_both(&mut self, both: [(KeyRange, Intent); 2]) -> Step<()> {
        let lacking: Vec<_> =
            both.into_iter().filter(|(keys, to)| !self.try_lock(keys.clone(), *to)).collect();
        if lacking.is_empty() { Ok(()) } else { Miss::Locks(lacking).stop() }
    }

    /// The same as [`Txn::lock`], if it takes no waiting.
    pub fn try_lock(&mut self, keys: KeyRange, intent: Intent) -> bool {
        self.lock(keys, intent).is_ok()
    }

    /// `key` must be locked.
    pub fn get(&self, key: &Key) -> Step<Option<Value>> {
        debug_assert!(self.used.iter().any(|(keys, _)| keys.contains(key)), "{key:?} is read without a lock");
        match self.writes.iter().rev().find(|(written, _)| written == key) {
            Some((_, value)) => Ok(value.clone()),
            None => self
                .state
                .items
                .get(key)
                .or_else(|Unknown(from)| Miss::Items(from.only(), Reach::POINT).stop()),
        }
    }

    pub fn decode<T>(
        &self,
        key: &Key,
        decode: fn(&[u8]) -> std::result::Result<T, Malformed>,
    ) -> Step<Option<T>> {
        Ok(self.get(key)?.map(|value| decode(&value)).transpose()?)
    }

    /// The first `most` items in `keys`, which must be locked, as they were before this transaction.
    pub fn scan(&self, keys: &KeyRange, most: usize) -> Step<Vec<(Key, Value)>> {
        debug_assert!(
            self.used.iter().any(|(locked, _)| range::covers(locked, keys)),
            "{keys:?} are read without a lock"
        );
        let reach = if keys.start.kind == Kind::Xattr { Reach::LARGE_ITEMS } else { Reach::SCAN };
        self.state
            .items
            .scan(keys, most)
            .or_else(|Unknown(from)| Miss::Items(from..keys.end.clone(), reach).stop())
    }

    pub fn put(&mut self, key: Key, value: &[u8]) -> Step<()> {
        self.set(key, Some(value.into()))
    }

    pub fn delete(&mut self, key: Key) -> Step<()> {
        self.set(key, None)
    }

    fn set(&mut self, key: Key, value: Option<Value>) -> Step<()> {
        let may_write = |(keys, intent): &(KeyRange, Intent)| {
            keys.contains(&key) && matches!(intent, Intent::Write | Intent::Stamp)
        };
        debug_assert!(self.used.iter().any(may_write), "{key:?} is written without a lock");
        // The ledger needs what was there before.
        if !self.state.items.knows(&key) {
            return Miss::Items(key.only(), Reach::POINT).stop();
        }
        self.writes.push((key, value));
        Ok(())
    }

    /// Only for a real change: the entries for one tag and file must alternate.
    pub fn index(&mut self, tag: Tag, ino: Ino, change: Change) {
        self.tags.push((tag, ino, change));
    }

    /// A number for a new inode, locked.
    pub fn new_ino(&mut self) -> Step<Ino> {
        if let Some((ino, _)) = self.leased {
            return self.lock(range::body(ino), Intent::Write).map(|_| ino);
        }
        let Some(ino) = self.state.unused_inos.front().map(|inos| inos.start) else {
            return Miss::Inodes.stop();
        };
        self.lock(range::body(ino), Intent::Write)?;
        self.afterwards(State::use_ino, ino);
        Ok(ino)
    }

    /// A sector of a file that is locked.
    pub fn sector(&self, sector @ FileSector { ptr, .. }: FileSector) -> Step<Bytes> {
        let fetched =
            || self.op.sectors.iter().find(|(held, _)| *held == ptr).map(|(_, sector)| sector.clone());
        let found = self
            .state
            .items
            .unwritten(ptr.addr)
            .cloned()
            .or_else(fetched)
            .or_else(|| self.op.core.sectors.get(ptr));
        found.map_or_else(|| Miss::Sector(sector).stop(), Ok)
    }

    /// If this operation has tried to fetch it.
    pub fn chunk(&self, chunk: Chunk) -> Option<&crate::Result<Bytes>> {
        self.op.chunks.get(&chunk)
    }

    /// Makes sure that so many calls of [`Txn::write_sector`] will find space.
    pub fn reserve_sectors(&mut self, count: u64) -> Step<()> {
        let holes = &self.state.purse.holes;
        let set_aside = self.filled.as_ref().map_or(0, |(ino, numbers)| holes.count_within(*ino, numbers));
        self.state.check_data_space(count * SECTOR, self.effect, set_aside * SECTOR)
    }

    /// Gives a new sector its place, to be written with the commit.
    pub fn write_sector(&mut self, sector: Bytes) -> Ptr {
        let place = self.state.purse.data.take_front(SECTOR).expect("sectors are reserved first");
        let ptr = self.op.core.volume.id().point_to(place.start, &sector);
        self.sectors.push((ptr, sector));
        ptr
    }

    /// For a sector that replaces `old`. If that is in no commit yet, nobody else knows of it, and the new one takes its
    /// place. Otherwise a file that is written in odd pieces would lie on the disk out of order.
    pub fn rewrite_sector(&mut self, old: Ptr, sector: Bytes) -> Ptr {
        if !self.state.items.open.sectors.contains_key(&old.addr) {
            self.free_sector(old);
            return self.write_sector(sector);
        }
        let ptr = self.op.core.volume.id().point_to(old.addr, &sector);
        self.rewritten.push((ptr, sector));
        ptr
    }

    pub fn frees_sectors(&self) -> bool {
        !self.freed.is_empty()
    }

    pub fn free_sector(&mut self, ptr: Ptr) {
        self.freed.push(ptr);
    }
}
