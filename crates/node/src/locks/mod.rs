//! The locks that a node holds. They are kept until they are recalled (`recall`), or go unused.
//!
//! Invariants: held ranges don't overlap; every uncommitted change, cached item and promise to the
//! kernel (`promises`) lies within them; and only an exclusive or joint range has changes.

mod busy_dirs;
mod forfeit;
mod pending;
mod recall;
mod stamps;
mod transient;
pub mod undo;
mod widen;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use shoal_env::{Instant, Mark};
use shoal_format::key::range;
use shoal_format::limits::SHARD_ALIGNMENT;
use shoal_format::lock::{Granted, Intent, LeafRef, Mode, Need, RunRef};
use shoal_format::shard::MainTree;
use shoal_format::{Ino, Key, KeyRange, Kind, TreeVersion};
use smallvec::SmallVec;

pub use self::forfeit::Forfeit;
use self::pending::PendingRecalls;
pub use self::transient::Origin;
use self::widen::Wishes;
use crate::prefetch::name_sequence::Counters;
use crate::state::State;

/// An operation that has had to wait.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct OpId(u64);

/// The ranges that an operation uses, and for what.
pub type Pins = SmallVec<[(KeyRange, Intent); 4]>;

#[derive(Clone)]
pub struct Lock {
    pub end: Key,
    pub mode: Mode,
    pub whereabouts: Arc<Whereabouts>,
    used: Instant,
    /// It is kept through long idle spells, and not only through short ones.
    is_lasting: bool,
    /// It came with a path that we hadn't followed lately, and is unlikely to be wanted again (`passing`).
    is_passing: bool,
    /// It is joint, and the server takes our stamp to stay as it is (`stamps`).
    is_stamp_final: bool,
    /// We change it all the same, and tell the server afterwards.
    tells_of_changes: bool,
    /// No other node has ever held it.
    pub is_fresh: bool,
    /// The key that it was taken for, or last written under. A split leaves us this side.
    anchor: Key,
}

/// Where a range's items were when it was granted.
pub struct Whereabouts {
    pub runs: Vec<RunRef>,
    pub leaves: Vec<LeafRef>,
    /// The main tree that the leaves belong to.
    pub leaves_of: TreeVersion,
}

#[derive(Default)]
pub struct Locks {
    /// By first key.
    held: BTreeMap<Key, Lock>,
    /// The operations that have had to wait and aren't over. Any number may be waiting for files to be closed.
    ops: BTreeSet<OpId>,
    /// Of those that pin anything.
    pins: BTreeMap<OpId, Pins>,
    last_op: u64,
    pub(crate) recalls: PendingRecalls,
    wishes: Wishes,
    counters: Counters,
    streaks: busy_dirs::Streaks,
    /// Inodes whose idle locks we gave up lately, and when.
    shed: BTreeMap<Ino, Instant>,
    /// Where the search for idle locks goes on, and how many locks were held when it last stopped.
    shed_from: Option<Key>,
    held_before: usize,
}

impl Locks {
    pub fn at(&self, key: &Key) -> Option<&Lock> {
        self.held.range(..=key).next_back().map(|(_, lock)| lock).filter(|lock| *key < lock.end)
    }

    pub fn all(&self) -> impl Iterator<Item = (KeyRange, Mode)> {
        self.held.iter().map(|(start, lock)| (start.clone()..lock.end.clone(), lock.mode))
    }

    pub fn is_exclusive(&self, key: &Key) -> bool {
        self.at(key).is_some_and(|lock| lock.mode == Mode::Exclusive)
    }

    fn overlapping<'a>(&'a self, keys: &'a KeyRange) -> impl DoubleEndedIterator<Item = (&'a Key, &'a Lock)> {
        let straddling = self.held.range(..&keys.start).next_back().filter(|(_, lock)| lock.end > keys.start);
        straddling.into_iter().chain(self.held.range(&keys.start..&keys.end))
    }

    /// How we hold `keys`, if that serves `intent` and no recall stands in the way.
    pub fn use_now(
        &mut self,
        keys: &KeyRange,
        intent: Intent,
        op: Option<OpId>,
        now: Instant,
    ) -> Option<Mode> {
        let has_pinned = || {
            op.and_then(|op| self.pins.get(&op)).is_some_and(|pins| {
                pins.iter().any(|(pinned, to)| range::covers(pinned, keys) && to.with(intent) == *to)
            })
        };
        if self.recalls.forbid(keys, intent) && !has_pinned() {
            return None;
        }
        self.use_despite_recalls(keys, intent, now)
    }

    /// Even if we are to keep them shared.
    pub fn are_recalled(&self, keys: &KeyRange) -> bool {
        self.recalls.forbid(keys, Intent::Write)
    }

    fn use_despite_recalls(&mut self, keys: &KeyRange, intent: Intent, now: Instant) -> Option<Mode> {
        let (mut from, mut weakest) = (keys.start.clone(), Mode::Exclusive);
        loop {
            let (_, lock) = self.held.range_mut(..=&from).next_back()?;
            if from >= lock.end
                || !intent.is_met_by(lock.mode)
                || lock.is_stamp_final && intent == Intent::Stamp
            {
                return None;
            }
            lock.used = now;
            weakest = weakest.min(lock.mode);
            if intent == Intent::Write {
                lock.anchor = keys.start.clone();
                if keys.start.kind == Kind::Entry && lock.end == keys.end {
                    self.wishes.note_name(&keys.start);
                    self.counters.note(&keys.start, now);
                }
            }
            if keys.end <= lock.end {
                return Some(weakest);
            }
            from = lock.end.clone();
        }
    }

    /// What to ask the server for, in order to use `keys`.
    pub fn need(&mut self, keys: KeyRange, intent: Intent, now: Instant) -> Need {
        let is_busy = self.is_busy(keys.start.ino);
        if is_busy && keys.start.kind == Kind::Entry {
            self.streaks.note_request_for_name(keys.start.ino);
        }
        self.wishes.need(keys, intent, is_busy, now)
    }

    /// The next lock may be on this directory, for a path that goes through it.
    pub fn expect_directory(&mut self, dir: Ino) {
        self.wishes.directory = dir;
    }

    /// A path has led to `dir` by `name`. If we mean to keep the directory, we will want the way to it again too.
    pub fn keep_way_to(&mut self, dir: Ino, name: &Key) {
        if self.at(&Key::inode(dir)).is_some_and(|lock| lock.is_lasting) {
            // A wider lock would be in the way of those who add to the parent.
            for keys in [name.only(), range::body(name.ino)] {
                let lock = self.held.get_mut(&keys.start).filter(|lock| lock.end == keys.end);
                lock.into_iter().for_each(|lock| lock.is_lasting = true);
            }
        }
    }

    /// What the locks that we mean to keep will be used for next: a directory's inode, or the next names of a series.
    pub fn lasting(&self) -> impl Iterator<Item = KeyRange> {
        self.held.iter().filter(|(_, lock)| lock.is_lasting).map(|(start, lock)| {
            let is_series = start.kind == Kind::Entry && (start..&lock.end).contains(&&lock.anchor);
            (if is_series { &lock.anchor } else { start }).clone()..lock.end.clone()
        })
    }

    /// The server has locked this file for us unasked, because a name led to it.
    pub fn note_offer(&mut self, ino: Ino, now: Instant) {
        self.wishes.step_to(ino, now);
    }

    pub fn is_walking(&self, now: Instant) -> bool {
        self.wishes.is_walking(now)
    }

    pub fn is_busy(&self, dir: Ino) -> bool {
        self.at(&Key::inode(dir)).is_some_and(|lock| lock.mode == Mode::Joint)
    }

    pub fn new_op(&mut self) -> OpId {
        self.last_op += 1;
        self.ops.insert(OpId(self.last_op));
        OpId(self.last_op)
    }

    pub fn pins_of(&self, op: OpId) -> &[(KeyRange, Intent)] {
        self.pins.get(&op).map_or(&[], |pins| pins)
    }

    /// Ranges that hold all of `keys`, which are sorted: one for each series of inodes within
    /// one lock. So a run is said to touch no range that another node could have been writing, and
    /// hardly an inode that it doesn't hold. A directory's entries start a new range, since its inode is
    /// in every run that adds to it, and any one name is not. No range crosses damage, a shard's border,
    /// or a place that is likely to become one.
    pub fn ranges_of<'a>(&self, keys: impl Iterator<Item = &'a Key>, main: &MainTree) -> Vec<KeyRange> {
        let (mut ranges, mut keys) = (Vec::new(), keys.peekable());
        while let Some(first) = keys.next() {
            let end = &self.at(first).expect("changes are under a lock").end;
            let end = end.min(main.border_after(first));
            let mut last = first;
            let follows = |last: &Key, key: &Key| {
                key < end
                    && key.ino <= last.ino.next()
                    && key.ino.0 / SHARD_ALIGNMENT == last.ino.0 / SHARD_ALIGNMENT
                    && (key.kind != Kind::Entry || last.kind == Kind::Entry)
            };
            while let Some(key) = keys.next_if(|key| follows(last, key)) {
                last = key;
            }
            ranges.push(first.clone()..last.next());
        }
        ranges
    }

    pub fn forget_all(&mut self) {
        self.held.clear();
        self.pins.clear();
        self.forget_recalls();
    }

    /// Takes out the held parts of `keys`.
    fn cut(&mut self, keys: &KeyRange) -> Vec<(Key, Lock)> {
        self.split_at([&keys.start, &keys.end].map(Key::clone));
        self.held.extract_if(&keys.start..&keys.end, |_, _| true).collect()
    }

    /// From now on, what lies on either side of these keys is used and given up separately.
    pub fn split_at(&mut self, keys: impl IntoIterator<Item = Key>) {
        for at in keys {
            if let Some((_, lock)) = self.held.range_mut(..&at).next_back().filter(|(_, lock)| at < lock.end)
            {
                let upper = lock.clone();
                lock.end = at.clone();
                self.held.insert(at, upper);
            }
        }
    }
}

impl State {
    /// To a request for one name, adds those that we expect to make next.
    pub fn add_guesses(&mut self, needs: &mut Vec<Need>, now: Instant) {
        let [need] = &mut needs[..] else { return };
        if need.range.start.kind != Kind::Entry || need.wish != need.range.start.only() {
            return;
        }
        let names = self.locks.counters.after(&need.range.start, self.settings.lock_idle_time / 40, now);
        if !names.is_empty() {
            self.env.mark(Mark::NamesGuessed);
            need.intent = Intent::Write;
            let lacking = names.iter().filter(|name| self.locks.at(name).is_none());
            needs.extend(lacking.map(|name| Need {
                range: name.only(),
                intent: Intent::Write,
                wish: name.only(),
                is_optional: shoal_format::release::Since(true),
            }));
        }
    }

    /// Takes in a grant, and keeps `needs` for `op` until it has run.
    pub fn take_locks(
        &mut self,
        granted: Vec<Granted>,
        leaves_of: TreeVersion,
        origin: Origin,
        op: Option<OpId>,
        needs: &[Need],
    ) {
        let (now, is_fresh) = (self.env.now(), origin == Origin::Fresh);
        for Granted { range: keys, mode, is_vacant, is_watched, runs, leaves } in granted {
            self.end_watches(&keys);
            self.end_leases(&keys);
            if is_vacant {
                self.items.know(keys.clone());
            }
            if mode == Mode::Exclusive && keys.start.kind == Kind::Entry {
                self.expect_touch(&keys);
            }
            let need = needs.iter().find(|need| range::covers(&keys, &need.range));
            let anchor = need.map_or(&keys.start, |need| &need.range.start).clone();
            let is_series =
                self.locks.is_busy(anchor.ino) && mode == Mode::Exclusive && keys != anchor.only();
            let is_passing = origin == Origin::Walk && self.is_met_in_passing(anchor.ino, mode, now);
            let is_lasting = !is_passing
                && (mode == Mode::Joint
                    || is_series
                    || keys != anchor.only() && self.locks.shed.contains_key(&anchor.ino));
            let whereabouts = Arc::new(Whereabouts { runs, leaves, leaves_of });
            let new = Lock {
                end: keys.end.clone(),
                mode,
                whereabouts,
                used: now,
                is_lasting,
                is_passing,
                is_stamp_final: is_watched,
                tells_of_changes: false,
                is_fresh,
                anchor,
            };
            let mut from = keys.start.clone();
            for (start, old) in self.locks.cut(&keys) {
                if old.mode == Mode::Joint && mode != Mode::Joint {
                    // Other nodes' stamps matter now.
                    self.items.forget(&(start..old.end));
                } else if old.mode == Mode::Exclusive && (mode != Mode::Exclusive || old.is_fresh) {
                    // What we had is stronger, or is still known never to have been anybody else's.
                    if from < start {
                        self.locks.held.insert(from, Lock { end: start.clone(), ..new.clone() });
                    }
                    from = old.end.clone();
                    self.locks.held.insert(start, old);
                }
            }
            if from < keys.end {
                self.locks.held.insert(from, new);
            }
        }
        if let Some(op) = op.filter(|op| !needs.is_empty() && self.locks.ops.contains(op)) {
            let pins = self.locks.pins.entry(op).or_default();
            pins.extend(needs.iter().map(|need| (need.range.clone(), need.intent)));
        }
    }

    /// Replaces what `op` pins.
    pub fn pin(&mut self, op: OpId, pins: Pins) {
        let before =
            if pins.is_empty() { self.locks.pins.remove(&op) } else { self.locks.pins.insert(op, pins) };
        self.answer_recalls_of(before.iter().flatten().map(|(keys, _)| keys));
    }

    /// `op` is over.
    pub fn unpin(&mut self, op: OpId) {
        self.locks.ops.remove(&op);
        self.pin(op, Pins::new());
        self.bound_cache();
    }

    /// How long an unused lock is kept, if we have no reason to expect to want it again.
    pub fn short_idle_time(&self) -> Duration {
        self.settings.lock_idle_time / 120
    }

    /// Gives up locks that have been idle, or that are too many.
    ///
    /// Most are wanted once, and a release among others costs far less than a recall. So a lock goes
    /// soon, unless we have lately let one go on the same inode and had to ask for it again.
    pub fn shed_locks(&mut self) {
        let now = self.env.now();
        self.prune_unused(now);
        self.revoke_old_acls(now);
        self.forget_ended_watches();
        self.end_if_pages_are_stuck();
        // Whatever holds up a recall has it looked at when it ends. This is only in case one doesn't.
        self.answer_recalls();
        self.shed_down_to(self.settings.max_locks as usize);
    }

    /// What a new connection tells the server. A new leader grants nothing until it has entered everybody's
    /// locks, so we first give up most of those that are only kept in case.
    pub fn declare_locks(&mut self) -> Vec<(KeyRange, Mode)> {
        let most = (self.settings.max_locks as usize).div_ceil(4);
        if self.locks.held.len() > most {
            (self.locks.shed_from, self.locks.held_before) = (None, 0);
            self.shed_down_to(most);
        }
        self.locks.all().collect()
    }

    fn shed_down_to(&mut self, most: usize) {
        let now = self.env.now();
        // Each open file keeps a lock, so there may be far more than `most`. Then they take turns.
        let gained = self.locks.held.len().saturating_sub(self.locks.held_before);
        let mut rest = self.locks.held.range(self.locks.shed_from.take().unwrap_or(Key::inode(Ino(0)))..);
        let held = Vec::from_iter(rest.by_ref().take(most.saturating_mul(2).saturating_add(gained)));
        self.locks.shed_from = rest.next().map(|(start, _)| start.clone());
        self.env.marks().add(Mark::IdleLockExamined, held.len() as u64);
        let crowded_out = (held.len() > most).then(|| {
            let mut used: Vec<Instant> = held.iter().map(|(_, lock)| lock.used).collect();
            *used.select_nth_unstable(held.len() - 1 - most * 7 / 8).1
        });
        let (long, short) = (self.settings.lock_idle_time, self.short_idle_time());
        // A kernel asks for every name again at each use, so one that does more than pass by will be back.
        let middling = if self.promises.is_attached() { short * 4 } else { short };
        let is_idle = |lock: &Lock| {
            let brief = if lock.is_passing { short } else { middling };
            now - lock.used > if lock.is_lasting { long } else { brief }
                || crowded_out.is_some_and(|time| lock.used <= time)
        };
        let idle = held
            .into_iter()
            .filter(|(_, lock)| is_idle(lock))
            .map(|(start, lock)| start.clone()..lock.end.clone());
        let unused = self.unused(idle);
        self.locks.shed.extend(unused.iter().map(|keys| (keys.start.ino, now)));
        let is_fresh = |keys: &KeyRange| self.locks.at(&keys.start).is_some_and(|lock| lock.is_fresh);
        let may_wait = unused.iter().all(is_fresh);
        self.release(&unused, false, may_wait);
        self.locks.held_before = self.locks.held.len();
        self.locks.wishes.forget_older_than(long, now);
        self.locks.shed.retain(|_, since| now - *since < long);
    }

    /// Nothing in `ranges` is uncommitted, and nothing that the release forbids is pinned or promised.
    fn release(&mut self, ranges: &[KeyRange], keep_shared: bool, may_wait: bool) {
        for keys in ranges {
            debug_assert!(!self.items.has_changes_in(keys) && !self.rings.have_lent(keys));
            self.end_watches(keys);
            self.let_moves_go(keys);
            self.let_sizes_go(keys, keep_shared);
            self.owners.let_go(keys);
            for (start, lock) in self.locks.cut(keys) {
                if keep_shared && lock.mode != Mode::Joint {
                    self.locks.held.insert(start, Lock { mode: Mode::Shared, is_fresh: false, ..lock });
                } else {
                    self.items.forget(&(start..lock.end));
                }
            }
        }
        self.link.lock_servers.release(ranges, keep_shared, may_wait);
    }
}
