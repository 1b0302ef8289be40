//! Transactions: how an operation reads and changes items.
//!
//! An operation is a plain function. It runs under the node's mutex, so it is atomic, and it never
//! waits: when it lacks something it stops with a [`Miss`], its changes are dropped, the lack is made
//! good, and it runs again from the top. So it may discover its locks in any order, and by the time
//! it changes anything it has every lock, and the space for its commit.
//!
//! While it waits it *pins* locks, so that they aren't recalled before it runs again. Waiting for a
//! lock, it pins only locks on lower inodes, which rules out deadlock. Waiting for space or the
//! backlog, it pins none, so giving up a lock never waits for those.

use std::collections::BTreeMap;

use bytes::Bytes;
use shoal_env::Instant;
use shoal_format::key::range;
use shoal_format::limits::SECTOR;
use shoal_format::lock::{Intent, Mode};
use shoal_format::tag::Change;
use shoal_format::wire::{News, Reply};
use shoal_format::{Extent, Ino, Key, KeyRange, Kind, Malformed, Ptr, Tag, Timestamp};
use shoal_tree::Reach;
use smallvec::SmallVec;

use crate::fill::Fill;
use crate::items::{self, Unknown, Value};
use crate::link::Answer;
use crate::locks::{OpId, Pins};
use crate::meters::Cause;
use crate::pacing::FREED_COST;
use crate::space::Shortfall;
use crate::state::{Core, State};
use crate::{Error, Result};

/// Why an operation didn't run to its end.
pub enum Stop {
    Failed(Error),
    Missed(Box<Miss>),
}

pub enum Miss {
    Lease,
    /// All within one inode.
    Locks(Vec<(KeyRange, Intent)>),
    Items(KeyRange, Reach),
    Sector(Ptr),
    Space(Shortfall),
    Inodes,
    /// The open set is full, or the backlog is at its hard limit.
    Room,
    Pace(Instant),
}

pub type Step<T> = std::result::Result<T, Stop>;

impl<E: Into<Error>> From<E> for Stop {
    fn from(error: E) -> Self {
        Stop::Failed(error.into())
    }
}

impl Miss {
    pub fn stop<T>(self) -> Step<T> {
        Err(Stop::Missed(Box::new(self)))
    }

    fn cause(&self, state: &State) -> Cause {
        match self {
            Miss::Lease => Cause::Lease,
            Miss::Locks(_) => Cause::Lock,
            Miss::Items(..) | Miss::Sector(_) => Cause::Read,
            Miss::Space(_) | Miss::Inodes => Cause::Space,
            Miss::Room if state.news.pressure < News::STOP => Cause::Commit,
            Miss::Room | Miss::Pace(_) => Cause::Backlog,
        }
    }
}

/// What an operation does to the volume, which decides what may hold it back.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Effect {
    Reads,
    /// It must work on a full volume.
    Deletes,
    /// Likewise, and no program asked for it: a fence may take it unnoticed.
    Tidies,
    Adds,
}

/// A change to the node's own state that goes with a transaction's success.
pub type Sequel = fn(&mut State, Ino);

pub struct Txn<'a> {
    pub state: &'a mut State,
    pub now: Instant,
    op: &'a Op<'a>,
    used: Pins,
    writes: SmallVec<[(Key, Option<Value>); 4]>,
    tags: SmallVec<[(Tag, Ino, Change); 4]>,
    /// Already out of the purse.
    sectors: Vec<(Ptr, Bytes)>,
    freed: Vec<Ptr>,
    pub inodes: i64,
    /// See [`items::Changes::reshapes`].
    pub reshapes: bool,
    sequels: SmallVec<[(Sequel, Ino); 4]>,
}

/// What an operation keeps from one run to the next.
struct Op<'a> {
    core: &'a Core,
    /// Given when it first pins anything.
    id: Option<OpId>,
    sectors: Vec<(Ptr, Bytes)>,
    damaged: Option<Ptr>,
    /// The last name that it had the server read. If that came to nothing, it reads for itself.
    looked_at: Option<Key>,
    /// How often it has waited for each inode's locks.
    waited: BTreeMap<Ino, u32>,
    /// What it is waiting for, and since when.
    waiting: Option<(Cause, Instant)>,
}

impl Drop for Op<'_> {
    fn drop(&mut self) {
        if let Some(id) = self.id {
            self.core.with(|state| state.unpin(id));
        }
    }
}

/// A [`Miss`], with what could be done about it under the mutex done.
enum Wait {
    Lease,
    Grant(Answer),
    Fill(Box<Fill>),
    Sector(Ptr),
    Space(Shortfall),
    Inodes,
    Room,
    Until(Instant),
}

impl Core {
    pub async fn transact<T>(&self, effect: Effect, mut body: impl FnMut(&mut Txn) -> Step<T>) -> Result<T> {
        let mut op = Op {
            core: self,
            id: None,
            sectors: Vec::new(),
            damaged: None,
            looked_at: None,
            waited: BTreeMap::new(),
            waiting: None,
        };
        loop {
            let (wait, outbox) = {
                let state = &mut *self.state.lock();
                let mut txn = Txn::new(state, &op);
                match txn.run(effect, &mut body) {
                    Ok(output) => return Ok(output),
                    Err(Stop::Failed(error)) => return Err(error),
                    Err(Stop::Missed(miss)) => {
                        let used = std::mem::take(&mut txn.used);
                        drop(txn);
                        (op.prepare(state, *miss, used), state.link.outbox())
                    }
                }
            };
            if let (Wait::Grant(_), Some(outbox)) = (&wait, outbox) {
                outbox.write_here();
            }
            // Boxed, so that the future of an operation that never waits stays small.
            Box::pin(op.wait(wait, effect)).await?;
        }
    }
}

/// The order in which locks may be waited for. An inode's `Open` key has a rank of its own: the wait
/// for it lasts until the file is closed, and a request that also named the body would queue ahead
/// of every use of the open file.
fn rank_of(keys: &KeyRange) -> (Ino, bool) {
    (keys.start.ino, keys.start.kind != Kind::Open)
}

impl Op<'_> {
    fn prepare(&mut self, state: &mut State, miss: Miss, mut used: Pins) -> Wait {
        let id = *self.id.get_or_insert_with(|| state.locks.new_op());
        // This run may have stopped short of a lock that an earlier one waited for. If that were let
        // go, two nodes that both need a high inode and then a low one would trade them for ever.
        for pin in state.locks.pins_of(id) {
            if !used.contains(pin) {
                used.push(pin.clone());
            }
        }
        self.waiting = Some((miss.cause(state), state.env.now()));
        let wait = match miss {
            Miss::Locks(mut wanted) => {
                let rank = rank_of(&wanted[0].0);
                let waited = *self.waited.entry(rank.0).and_modify(|times| *times += 1).or_insert(1);
                // Its other locks of this rank can't stay pinned. If they keep being lost in the
                // meantime, all are asked for together.
                for (keys, intent) in used.iter().filter(|(keys, _)| rank_of(keys) == rank && waited > 2) {
                    match wanted.iter_mut().find(|(other, _)| other == keys) {
                        Some((_, both)) => *both = both.with(*intent),
                        None => wanted.push((keys.clone(), *intent)),
                    }
                }
                used.retain(|(keys, _)| rank_of(keys) < rank);
                let now = state.env.now();
                let need = |(range, intent)| state.locks.need(range, intent, now);
                let mut needs: Vec<_> = wanted.into_iter().map(need).collect();
                state.add_guesses(&mut needs, now);
                Wait::Grant(match &needs[..] {
                    [need] if state.should_look_with(need) => state.look(need.range.clone(), needs.pop(), id),
                    _ => state.link.acquire(needs, id, now),
                })
            }
            Miss::Items(keys, Reach::POINT)
                if self.looked_at.as_ref() != Some(&keys.start) && state.should_look_at(&keys.start) =>
            {
                self.looked_at = Some(keys.start.clone());
                Wait::Grant(state.look(keys, None, id))
            }
            Miss::Items(keys, reach) => Wait::Fill(Box::new(state.plan_fill(keys, reach))),
            Miss::Sector(ptr) => Wait::Sector(ptr),
            Miss::Lease => Wait::Lease,
            Miss::Space(shortfall) => Wait::Space(shortfall),
            Miss::Inodes => Wait::Inodes,
            Miss::Room => Wait::Room,
            Miss::Pace(until) => Wait::Until(until),
        };
        let keeps_locks = matches!(wait, Wait::Grant(_) | Wait::Fill(_) | Wait::Sector(_));
        state.pin(id, if keeps_locks { used } else { Pins::new() });
        wait
    }

    async fn wait(&mut self, wait: Wait, effect: Effect) -> Result<()> {
        let core = self.core;
        match wait {
            Wait::Lease => {
                core.wait(|state| (state.leaving || state.has_lease(core.env.now())).then_some(())).await
            }
            Wait::Grant(answer) => match answer.await {
                Ok(Reply::Refused(_)) => Err(Error::Stale),
                _ => Ok(()),
            },
            Wait::Fill(fill) => core.fill(*fill).await,
            Wait::Sector(ptr) => {
                let read = core.read_sectors(&[ptr], &mut self.damaged).await?;
                self.sectors.extend(read.into_iter().flatten().map(|sector| (ptr, sector)));
                Ok(())
            }
            Wait::Space(shortfall) => core.get_space(shortfall, effect).await,
            Wait::Inodes => core.wait(|state| state.want_inos().then_some(())).await,
            Wait::Room => core.wait(|state| (state.life.is_none() || state.has_room()).then_some(())).await,
            Wait::Until(time) => {
                core.env.sleep_until(time).await;
                Ok(())
            }
        }
    }
}

impl<'a> Txn<'a> {
    fn new(state: &'a mut State, op: &'a Op<'a>) -> Self {
        let now = state.env.now();
        if let Some((cause, since)) = op.waiting {
            state.meters.waited[cause as usize] += now - since;
        }
        let (used, writes, tags, sectors, freed, sequels) = Default::default();
        Self { state, now, op, used, writes, tags, sectors, freed, inodes: 0, reshapes: false, sequels }
    }

    fn run<T>(&mut self, effect: Effect, body: &mut impl FnMut(&mut Txn) -> Step<T>) -> Step<T> {
        self.state.check_alive()?;
        if self.state.leaving {
            return Err(Error::Left.into());
        }
        if !self.state.has_lease(self.now) {
            return Miss::Lease.stop();
        }
        if effect != Effect::Reads {
            self.state.admit(self.now)?;
        }
        let output = body(self)?;
        if !self.writes.is_empty() {
            debug_assert!(effect != Effect::Reads);
            self.apply(effect)?;
        }
        self.sequels.drain(..).for_each(|(sequel, ino)| sequel(self.state, ino));
        self.state.meters.operations += 1;
        Ok(output)
    }

    fn apply(&mut self, effect: Effect) -> Step<()> {
        let item_costs = self.writes.iter().map(|(key, value)| items::cost(key, value.as_ref()));
        let costs = item_costs.chain(self.tags.iter().map(|(tag, ..)| items::tag_cost(tag)));
        let (sum, greatest) = costs.fold((0, 0), |(sum, greatest), cost| (sum + cost, cost.max(greatest)));
        let state = &mut *self.state;
        state.check_log_space(sum, greatest, effect)?;

        // From here on, nothing can fail.
        state.meters.inodes_made += self.inodes.max(0) as u64;
        state.meters.inodes_deleted += (-self.inodes).max(0) as u64;
        state.meters.tag_entries += self.tags.len() as u64;
        state.meters.data_bytes += self.sectors.len() as u64 * SECTOR;
        let was_empty = state.items.open.is_empty();
        let mut grown: u64 = self.writes.drain(..).map(|(key, value)| state.items.set(key, value)).sum();
        let open = &mut state.items.open;
        if was_empty {
            open.since = self.now;
        }
        for entry in self.tags.drain(..) {
            let cost = items::tag_cost(&entry.0);
            (open.cost, open.greatest_cost, grown) =
                (open.cost + cost, open.greatest_cost.max(cost), grown + cost);
            open.tags.push(entry);
        }
        for (ptr, sector) in self.sectors.drain(..) {
            open.data.insert(ptr.extent());
            open.sectors.insert(ptr.addr, sector);
        }
        let pieces = open.freed.len();
        for ptr in self.freed.drain(..) {
            // A sector that was never committed can simply be used again. Writes land in order.
            if open.sectors.remove(&ptr.addr).is_some() {
                open.data.remove(ptr.extent());
                open.sent.remove(ptr.extent());
                state.purse.data.insert(ptr.extent());
            } else {
                open.freed.insert(ptr.extent());
            }
        }
        grown += open.freed.len().saturating_sub(pieces) as u64 * FREED_COST;
        open.inodes += self.inodes;
        open.reshapes |= self.reshapes;
        open.are_owed |= effect != Effect::Tidies;
        state.charge(grown, self.now);
        if was_empty || state.is_commit_due_by_size() || state.has_data_to_send() {
            state.signals.commit_wanted.raise();
        }
        Ok(())
    }

    /// Has `sequel` called if the transaction succeeds, before anything else can run.
    pub fn afterwards(&mut self, sequel: Sequel, ino: Ino) {
        self.sequels.push((sequel, ino));
    }

    pub fn wall_time(&self) -> Timestamp {
        self.state.env.wall_time()
    }

    /// Makes sure that we hold `keys`, which lie within one inode's, and says how.
    pub fn lock(&mut self, keys: KeyRange, intent: Intent) -> Step<Mode> {
        match self.state.locks.use_now(&keys, intent, self.op.id, self.now) {
            Some(mode) => {
                self.used.push((keys, intent));
                Ok(mode)
            }
            None => Miss::Locks(vec![(keys, intent)]).stop(),
        }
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
        self.state
            .items
            .scan(keys, most)
            .or_else(|Unknown(from)| Miss::Items(from..keys.end.clone(), Reach::SCAN).stop())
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
        let Some(ino) = self.state.unused_inos.front().map(|inos| inos.start) else {
            return Miss::Inodes.stop();
        };
        self.lock(range::body(ino), Intent::Write)?;
        self.afterwards(State::use_ino, ino);
        Ok(ino)
    }

    /// A sector of a file that is locked.
    pub fn sector(&self, ptr: Ptr) -> Step<Bytes> {
        let fetched =
            || self.op.sectors.iter().find(|(held, _)| *held == ptr).map(|(_, sector)| sector.clone());
        let found = self
            .state
            .items
            .unwritten(ptr.addr)
            .cloned()
            .or_else(fetched)
            .or_else(|| self.op.core.sectors.get(ptr));
        found.map_or_else(|| Miss::Sector(ptr).stop(), Ok)
    }

    /// Makes sure that so many calls of [`Txn::write_sector`] will find space.
    pub fn reserve_sectors(&mut self, count: u64) -> Step<()> {
        self.state.check_data_space(count * SECTOR)
    }

    /// Gives a new sector its place, to be written with the commit.
    pub fn write_sector(&mut self, sector: Bytes) -> Ptr {
        let place = self.state.purse.data.take_front(SECTOR).expect("sectors are reserved first");
        let ptr = self.op.core.volume.id().point_to(place.start, &sector);
        self.sectors.push((ptr, sector));
        ptr
    }

    pub fn free_sector(&mut self, ptr: Ptr) {
        self.freed.push(ptr);
    }
}

impl Drop for Txn<'_> {
    /// Any sectors still here belong to a run that didn't succeed.
    fn drop(&mut self) {
        self.state.purse.data.extend(self.sectors.iter().map(|(ptr, _)| Extent::covering(ptr.addr, SECTOR)));
    }
}
