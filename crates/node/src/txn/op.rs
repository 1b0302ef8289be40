//! Runs an operation until it lacks nothing, and waits in between.
//!
//! While it waits it *pins* locks, so that they aren't recalled before it runs again. Waiting for a
//! lock, it pins only locks on lower inodes, which rules out deadlock, and
//! those for a lease at most: the lock may be kept for a follower that needs one of them to reach its own mount.
//! Waiting for space or the
//! backlog, it pins none, so giving up a lock never waits for those. The exception is a file with dirty
//! pages, whose write-backs need space (`kernel_cache/pages.rs`).

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;

use bytes::Bytes;
use shoal_env::Instant;
use shoal_format::cold::Chunk;
use shoal_format::key::range;
use shoal_format::lock::{Intent, Need};
use shoal_format::release::Since;
use shoal_format::status::FileSector;
use shoal_format::wire::Reply;
use shoal_format::{Ino, Key, KeyRange, Kind, Ptr};
use shoal_tree::Reach;

use super::{Effect, Miss, Step, Stop, Txn, Urgency};
use crate::bypass::Shut;
use crate::items::fill::Fill;
use crate::kernel_cache::size::unannounced::Untold;
use crate::locks::{OpId, Pins};
use crate::meters::Cause;
use crate::session::link::Answer;
use crate::space::Shortfall;
use crate::state::{Core, State};
use crate::{Error, Result};

/// More than an ordinary operation needs.
const UNBROKEN_FILLS: u32 = 8;
/// After so many requests for one inode's locks, optional ones are taken to have been declined.
const OPTIONAL_TRIES: u32 = 3;
/// An operation fetches its surroundings so often at most. Each time it learns of one more level.
const SURROUNDING_LEVELS: u32 = 8;

/// What an operation keeps from one run to the next.
pub struct Op<'a> {
    pub core: &'a Core,
    /// Given when it first pins anything.
    pub id: Option<OpId>,
    /// The kernel can't drop this file's dirty pages until the operation is over.
    pub pages_of: Option<Ino>,
    /// A turn may be waiting for it, as for the pages that it reads.
    passes_queue: bool,
    /// The inodes or names that it and the operations after it are for: see [`Core::transact_among`].
    among: &'a [Key],
    urgency: Urgency,
    pub sectors: Vec<(Ptr, Bytes)>,
    /// A failure counts only if the next run still needs the chunk: its file may have been staged, and the object pruned.
    pub chunks: BTreeMap<Chunk, Result<Bytes>>,
    damaged: Option<Ptr>,
    /// The last name that it had the server read. If that came to nothing, it reads for itself.
    looked_at: Option<Key>,
    fills: u32,
    pub has_asked_watchers: bool,
    pub has_settled_quotas: bool,
    pub barrier: crate::search::Barrier,
    /// How often it may still fetch its surroundings.
    pub levels_left: u32,
    /// When it was first refused space.
    refused_at: Option<Instant>,
    /// The rank of the lock that it is waiting for, if it pins lower ones.
    pins_below: Option<(Ino, bool)>,
    /// What it waited for last, if that was a size.
    untold: Option<Untold>,
    /// How often it has waited for each inode's locks.
    waited: BTreeMap<Ino, u32>,
    /// What it is waiting for, and since when.
    pub waiting: Option<(Cause, Instant)>,
}

impl Drop for Op<'_> {
    fn drop(&mut self) {
        if let Some(id) = self.id {
            self.core.with(|state| {
                self.untold.inspect(|untold| state.end_waiting(*untold));
                state.unpin(id)
            });
        }
    }
}

/// A [`Miss`], with what could be done about it under the mutex done.
enum Wait {
    Lease,
    Grant(Answer),
    /// Or until this file gets pages that may be dirty, or a turn: the node ahead of us would then wait for us.
    GrantOrPages(Answer, Ino),
    /// Likewise for a read of pages, or what that waits for, until this file has a turn.
    GrantOrTurn(Answer, Ino),
    /// For a silent node, whose lock we may not take.
    Silence,
    Fill(Box<Fill>),
    Sector(FileSector),
    Chunks(Vec<Chunk>),
    Space(Shortfall),
    Inodes,
    Room,
    Until(Instant),
    Told(Untold),
    Quota(Vec<crate::Subject>),
    Watchers(Ino, Range<u64>, OpId),
    Barrier(Vec<Ino>, OpId),
    Surroundings(Vec<Ino>),
}

impl Core {
    pub fn transact<T>(
        &self,
        effect: Effect,
        body: impl FnMut(&mut Txn) -> Step<T>,
    ) -> impl Future<Output = Result<T>> {
        self.transact_for(None, effect, body)
    }

    /// If the dirty pages of the file `pages_of` wait for this operation, it passes that file's recall.
    pub fn transact_for<T>(
        &self,
        pages_of: Option<Ino>,
        effect: Effect,
        body: impl FnMut(&mut Txn) -> Step<T>,
    ) -> impl Future<Output = Result<T>> {
        self.run_op(Urgency::Need, pages_of, &[], effect, body)
    }

    /// For the first of `keys`, when the others come next. They are sorted, and either inodes of one group or names in
    /// one directory. If the first must be locked or read, so are the others, as far as that is in nobody's way.
    pub fn transact_among<T>(
        &self,
        keys: &[Key],
        effect: Effect,
        body: impl FnMut(&mut Txn) -> Step<T>,
    ) -> impl Future<Output = Result<T>> {
        let urgency = if effect == Effect::Tidies { Urgency::Chore } else { Urgency::Need };
        self.run_op(urgency, None, keys, effect, body)
    }

    /// For work that no program is waiting for.
    pub fn transact_as<T>(
        &self,
        urgency: Urgency,
        effect: Effect,
        body: impl FnMut(&mut Txn) -> Step<T>,
    ) -> impl Future<Output = Result<T>> {
        self.run_op(urgency, None, &[], effect, body)
    }

    async fn run_op<T>(
        &self,
        urgency: Urgency,
        pages_of: Option<Ino>,
        among: &[Key],
        effect: Effect,
        mut body: impl FnMut(&mut Txn) -> Step<T>,
    ) -> Result<T> {
        let mut op = Op::new(self, pages_of);
        (op.among, op.urgency) = (among, if super::is_guessing() { Urgency::Guess } else { urgency });
        let mut chores_turn = None;
        let (output, untold, watched) = loop {
            let (wait, outboxes) = {
                let state = &mut *Shut::new(self.state.lock());
                op.untold.take().inspect(|untold| state.end_waiting(*untold));
                let mut txn = Txn::new(state, &op);
                match txn.run(effect, &mut body) {
                    Ok(output) => {
                        let untold = txn.used.iter().filter(|(keys, intent)| txn.must_tell(keys, *intent));
                        let untold = Vec::from_iter(untold.map(|(keys, _)| keys.start.ino));
                        let changed =
                            txn.used.iter().filter(|(_, to)| *to == Intent::Stamp && effect != Effect::Reads);
                        let watched = Vec::from_iter(
                            changed.filter_map(|(keys, _)| txn.state.note_change_of(keys.start.ino)),
                        );
                        if untold.is_empty() {
                            break (output, untold, watched);
                        }
                        let used = std::mem::take(&mut txn.used);
                        drop(txn);
                        let id = *op.id.get_or_insert_with(|| state.locks.new_op());
                        state.pin(id, used);
                        break (output, untold, watched);
                    }
                    Err(Stop::Failed(error)) => return Err(error),
                    Err(Stop::Missed(miss)) => {
                        let used = std::mem::take(&mut txn.used);
                        let passes_queue = txn.fills_pages || txn.passes_queue;
                        drop(txn);
                        op.passes_queue = passes_queue;
                        (op.prepare(state, *miss, used), state.link.lock_servers.outboxes())
                    }
                }
            };
            if let Wait::Grant(_) | Wait::GrantOrPages(..) | Wait::GrantOrTurn(..) = &wait {
                outboxes.write_here();
            }
            if !matches!((effect, &wait), (Effect::Tidies, Wait::Space(_))) {
                chores_turn = None;
            } else if chores_turn.is_none() {
                // Those before it may have left enough.
                chores_turn = Some(Box::pin(self.signals.chores_turn.lock()).await);
                continue;
            }
            // Boxed, so that the future of an operation that never waits stays small.
            Box::pin(op.wait(wait, effect)).await?;
        };
        for dir in untold {
            Box::pin(self.tell_of_change(dir)).await;
        }
        // While it pins the directory, our stamp can't be final.
        drop(op);
        watched.into_iter().for_each(|ticket| self.end_brief_watch(ticket));
        Ok(output)
    }
}

/// The order in which locks may be waited for. An inode's `Open` key has a rank of its own: the wait
/// for it lasts until the file is closed, and a request that also named the body would queue ahead
/// of every use of the open file.
fn rank_of(keys: &KeyRange) -> (Ino, bool) {
    (keys.start.ino, keys.start.kind != Kind::Open)
}

/// From the first of some inodes or names to the last.
fn span(keys: &[Key]) -> KeyRange {
    let last = &keys[keys.len() - 1];
    keys[0].clone()..if last.kind == Kind::Inode { range::whole(last.ino).end } else { last.next() }
}

impl<'a> Op<'a> {
    pub(super) fn new(core: &'a Core, pages_of: Option<Ino>) -> Self {
        Op {
            core,
            id: None,
            pages_of,
            passes_queue: false,
            among: &[],
            urgency: Urgency::Need,
            sectors: Vec::new(),
            chunks: BTreeMap::new(),
            damaged: None,
            looked_at: None,
            fills: 0,
            has_asked_watchers: false,
            has_settled_quotas: false,
            barrier: Default::default(),
            levels_left: SURROUNDING_LEVELS,
            refused_at: None,
            pins_below: None,
            untold: None,
            waited: BTreeMap::new(),
            waiting: None,
        }
    }

    pub fn has_waited_for_lock(&self) -> bool {
        !self.waited.is_empty()
    }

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
        self.barrier.close();
        let filled = match &miss {
            Miss::Locks(wanted) if self.passes_queue => Some(wanted[0].0.start.ino),
            _ => None,
        };
        let wait = match miss {
            Miss::Locks(wanted)
                if self.urgency != Urgency::Need
                    && self.waited.get(&wanted[0].0.start.ino) >= Some(&OPTIONAL_TRIES) =>
            {
                self.waited.clear();
                Wait::Silence
            }
            Miss::Locks(mut wanted) => {
                let rank = rank_of(&wanted[0].0);
                let waited = *self.waited.entry(rank.0).and_modify(|times| *times += 1).or_insert(1);
                // Its other locks of this rank can't stay pinned. If they keep being lost in the
                // meantime, as many as may be are asked for together.
                for (keys, intent) in used.iter().filter(|(keys, _)| rank_of(keys) == rank && waited > 2) {
                    match wanted.iter_mut().find(|(other, _)| other == keys) {
                        Some((_, both)) => *both = both.with(*intent),
                        None => wanted.push((keys.clone(), *intent)),
                    }
                }
                wanted.truncate(Need::MOST_IN_A_REQUEST);
                used.retain(|(keys, _)| rank_of(keys) < rank);
                self.pins_below = (!used.is_empty()).then_some(rank);
                let now = state.env.now();
                let is_among = self.among.first() == Some(&wanted[0].0.start);
                let need = |(range, intent): (KeyRange, _)| match self.among {
                    keys @ [first, ..] if *first == range.start => {
                        Need { range, intent, wish: span(keys), is_optional: Default::default() }
                    }
                    _ => state.locks.need(range, intent, now),
                };
                let mut needs: Vec<_> = wanted.into_iter().map(need).collect();
                if self.urgency != Urgency::Need {
                    needs.iter_mut().for_each(|need| need.is_optional = Since(true));
                }
                if !is_among && waited <= OPTIONAL_TRIES {
                    state.add_guesses(&mut needs, now);
                }
                Wait::Grant(match &needs[..] {
                    [need] if !is_among && state.should_look_with(need) => {
                        state.look(state.keys_to_look_at(need), needs.pop(), id)
                    }
                    _ => state.link.acquire(needs, id, now),
                })
            }
            Miss::Items(keys, Reach::POINT) if self.among.first() == Some(&keys.start) => {
                Wait::Fill(Box::new(state.plan_fill_of(self.among)))
            }
            Miss::Items(keys, Reach::POINT)
                if self.looked_at.as_ref() != Some(&keys.start) && state.should_look_at(&keys.start) =>
            {
                self.looked_at = Some(keys.start.clone());
                Wait::Grant(state.look(keys, None, id))
            }
            Miss::Items(keys, reach) => Wait::Fill(Box::new(state.plan_fill(keys, reach))),
            Miss::Sector(sector) => Wait::Sector(sector),
            Miss::Chunks(chunks) => Wait::Chunks(chunks),
            Miss::Lease => Wait::Lease,
            Miss::Space(shortfall) => Wait::Space(shortfall),
            Miss::Inodes => Wait::Inodes,
            Miss::Room => Wait::Room,
            Miss::Quota(subjects) => Wait::Quota(subjects),
            Miss::Barrier(dirs) => Wait::Barrier(dirs, id),
            Miss::Surroundings(lacking) => Wait::Surroundings(lacking),
            Miss::Pace(until) => Wait::Until(until),
            Miss::Watchers(ino, bytes) => {
                self.has_asked_watchers = true;
                state.watchers.begin_asking(ino, id);
                Wait::Watchers(ino, bytes, id)
            }
            Miss::Untold(untold) => {
                state.begin_waiting(*self.untold.insert(untold));
                Wait::Told(untold)
            }
        };
        let keeps_locks =
            matches!(wait, Wait::Grant(_) | Wait::Fill(_) | Wait::Sector(_) | Wait::Barrier(..));
        state.pin(id, if keeps_locks { used } else { Pins::new() });
        match (wait, self.pages_of) {
            (Wait::Grant(answer), Some(ino)) if !state.lets_truncations_pass(ino) => {
                Wait::GrantOrPages(answer, ino)
            }
            (Wait::Grant(answer), None)
                if let Some(ino) = filled.filter(|ino| !state.has_turn_to_read(*ino)) =>
            {
                Wait::GrantOrTurn(answer, ino)
            }
            (wait, _) => wait,
        }
    }

    async fn wait(&mut self, wait: Wait, effect: Effect) -> Result<()> {
        let (core, id, pins_below) = (self.core, self.id, self.pins_below.take());
        let mut waiting = pin!(self.make_good(wait, effect));
        if let (Some(id), Some(rank)) = (id, pins_below) {
            if let Ok(outcome) = core.env.timeout(core.settings.lease, &mut waiting).await {
                return outcome;
            }
            core.with(|state| {
                let granted = state.locks.pins_of(id).iter().filter(|(keys, _)| rank_of(keys) >= rank);
                state.pin(id, granted.cloned().collect());
            });
        }
        waiting.await
    }

    /// A request that is given up is granted all the same, and must then pin nothing: we may be queueing again by that time,
    /// behind the node that waits for the pin. So we go on under a new number.
    async fn granted_or(&mut self, answer: Answer, can_pass: impl Fn(&State) -> bool) -> Result<()> {
        tokio::select! {
            biased;
            reply = answer => if let Ok(Reply::Refused(_)) = reply { Err(Error::Stale) } else { Ok(()) },
            passing = self.core.wait(|state| can_pass(state).then_some(())) => {
                self.id.take().inspect(|id| self.core.with(|state| state.unpin(*id)));
                passing
            }
        }
    }

    async fn make_good(&mut self, wait: Wait, effect: Effect) -> Result<()> {
        let core = self.core;
        match wait {
            Wait::Lease => {
                core.wait(|state| (state.leaving || state.has_lease(core.env.now())).then_some(())).await
            }
            Wait::Grant(answer) => match answer.await {
                Ok(Reply::Refused(_)) => Err(Error::Stale),
                _ => Ok(()),
            },
            Wait::GrantOrPages(answer, ino) => {
                self.granted_or(answer, |state| state.lets_truncations_pass(ino)).await
            }
            Wait::GrantOrTurn(answer, ino) => {
                self.granted_or(answer, |state| state.has_turn_to_read(ino)).await
            }
            Wait::Silence if self.urgency == Urgency::Guess => Err(Error::Retry),
            Wait::Silence => {
                core.env.sleep(core.settings.heartbeat).await;
                Ok(())
            }
            Wait::Fill(fill) => {
                // A fill from cached pages doesn't wait, and a range of thousands of locks may take one for
                // each. The thread that makes them also renews the lease.
                core.fill(*fill).await?;
                self.fills += 1;
                if self.fills > UNBROKEN_FILLS {
                    shoal_env::yield_now().await;
                }
                Ok(())
            }
            Wait::Sector(wanted @ FileSector { ptr, .. }) => {
                let read = core.read_sectors(&[ptr], &mut self.damaged).await;
                if let Err(Error::Disk(shoal_disk::Error::Mismatch(_))) = read {
                    core.damaged_data.note(wanted);
                }
                self.sectors.extend(read?.into_iter().flatten().map(|sector| (ptr, sector)));
                Ok(())
            }
            Wait::Chunks(chunks) => {
                Box::pin(core.read_chunks(chunks)).await.map(|read| self.chunks.extend(read))
            }
            Wait::Space(shortfall) => core.get_space(shortfall, effect, &mut self.refused_at).await,
            Wait::Quota(subjects) => {
                core.settle_quotas(subjects).await.map(|()| self.has_settled_quotas = true)
            }
            Wait::Barrier(dirs, id) => Box::pin(self.barrier.try_to_pass(core, id, dirs)).await,
            Wait::Surroundings(lacking) => {
                let is_quick = crate::search::places::fetch(core, lacking).await;
                self.levels_left = if is_quick { self.levels_left - 1 } else { 0 };
                Ok(())
            }
            Wait::Inodes => core.wait(|state| state.want_inos().then_some(())).await,
            Wait::Room => {
                let may_go = |state: &State| state.has_room() || state.skips_backlog(self.pages_of);
                core.wait(|state| (state.life.is_none() || may_go(state)).then_some(())).await
            }
            Wait::Told(untold) => core.wait(|state| (!state.must_wait(untold)).then_some(())).await,
            Wait::Watchers(ino, bytes, id) => core.ask_watchers(ino, bytes, id).await,
            Wait::Until(time) => {
                let is_over = |state: &State| state.news.pressure == 0 || state.skips_backlog(self.pages_of);
                let spared = core.wait(|state| is_over(state).then_some(()));
                core.env.timeout(time - core.env.now(), spared).await.unwrap_or(Ok(()))
            }
        }
    }
}
