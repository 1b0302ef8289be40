//! Hands out free space. `shoal_format::accounts` says where space can be; this decides what moves.
//!
//! Whoever needs space borrows it from the pool, in memory only, and then names what it kept in a
//! journal record. A crash in between thus leaks nothing.

mod adding;
mod areas;
mod budget;
mod census;
mod discards;
mod fragments;
mod free_tree;
mod full_hosts;
mod grants;
mod hosts;
mod keeper;
mod leaks;
mod leaving;
mod packed;
mod patrol;
mod pool;
mod rebuild;
mod relocate;
mod signposts;
mod turns;
mod uptime;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use shoal_disk::{Error, Result, Space};
use shoal_env::{Env, Instant, Mark, Signal};
use shoal_format::features::RESERVE;
use shoal_format::limits::{MIN_LOG_EXTENT, SECTOR};
use shoal_format::record::{Record, Refusal};
use shoal_format::snapshot::Step;
use shoal_format::{Extent, ExtentSet, Settings, SnapshotId};

pub use self::adding::{DiskAdder, add_disks, take_added_disks};
pub use self::budget::{Budget, least_to_purge};
use self::budget::{MIN_RESERVE, reserve_of};
pub use self::census::free_by_disk;
use self::discards::Discards;
pub use self::discards::discard_rested;
use self::fragments::Fragments;
pub use self::free_tree::{Settler, most_at_once, settle};
pub use self::full_hosts::avoid_full_hosts;
pub use self::grants::{class_lengths, grant, restock, take_back, wait_for_reclaiming, wait_for_room};
pub use self::hosts::{lack_for_moving, measure_hosts, watch_hosts};
pub use self::keeper::keep_snapshots;
pub use self::leaks::{free_leaks, is_damaged};
pub use self::pool::{Need, Pool, Resort};
pub use self::relocate::{Pages, relocate};
use self::uptime::Uptime;
use crate::journal::{Journal, Ticket};
use crate::pace::{Holds, Work};

/// Compaction counts as under way for so long after a slice, if it has more to do. Chunks wait for less, and so does a purge when space is short.
const LULL: Duration = Duration::from_secs(2);
/// A merge has many writers, each of which takes its next extent whole. One gets this share of the pool at most.
const WRITERS: u64 = 128;
/// Settlements that find little, for which a borrower waits before it concludes that the volume is full.
const TRIES: u64 = 3;

pub struct Allocator {
    env: Env,
    journal: Arc<Journal>,
    state: Mutex<State>,
    uptime: Mutex<Uptime>,
    /// The bytes of large extents that the pool should have.
    target: u64,
    page_bytes: u64,
    holds: Holds,
    /// Somebody wants a settlement, or one has finished.
    wanted: Signal,
    settled: Signal,
    /// The hosts have been asked for their room.
    measured: Signal,
    /// There may be more to discard.
    ripened: Signal,
    keeper_wanted: Signal,
    /// Held by whoever frees space that nothing leads to, so that it isn't freed twice.
    finding_leaks: tokio::sync::Mutex<()>,
    measuring: tokio::sync::Mutex<()>,
}

struct State {
    pool: Pool,
    fragments: Fragments,
    discards: Discards,
    hosts: hosts::Hosts,
    keeper: keeper::Inbox,
    /// Durably freed space that no snapshot uses, and since when.
    resting: VecDeque<(Instant, ExtentSet)>,
    leaving: Option<usize>,
    /// See [`Sizes::stranded`](crate::journal::Sizes::stranded).
    stranded: u64,
    /// A borrower is waiting, so nothing may rest any longer.
    starving: bool,
    /// Somebody is reading an old state, so space rests for as long as it can be spared.
    pins: u32,
    /// How many settlements there have been, and how many of them found plenty in the free tree.
    settlements: u64,
    refills: u64,
    /// When a merge, and a slice of a compaction, were last published.
    merged: Instant,
    compacted: Instant,
    /// Until when holds give way, because a deletion has lacked space.
    pressed_until: Instant,
    /// Until when a call that adds counts as waiting for the space of what was deleted.
    awaited_until: Instant,
}

impl State {
    /// After a change to which disks are leaving or avoided. A settlement must then fill the pool from the others.
    fn shun_disks(&mut self) {
        self.pool.shun(self.hosts.avoided.disks.iter().copied().chain(self.leaving).collect());
        self.starving = true;
    }

    /// Where space goes as it is freed.
    fn freed(&mut self) -> &mut VecDeque<(Instant, ExtentSet)> {
        if self.keeper.newest.is_some() || self.keeper.is_making {
            &mut self.keeper.unsorted
        } else {
            &mut self.resting
        }
    }
}

impl Allocator {
    pub fn new(
        env: &Env,
        journal: Arc<Journal>,
        durable: &shoal_format::state::State,
        settings: &Settings,
        holds: &Holds,
    ) -> Self {
        let (accounts, now) = (&durable.accounts, env.now());
        let target = settings.pool_bytes.max(4 * MIN_RESERVE);
        let reserve = reserve_of(accounts.extent.bytes()).min(target / 4);
        let mut state = State {
            keeper: keeper::Inbox::default(),
            pool: Pool::new(&accounts.pool, reserve),
            fragments: Fragments::new(&accounts.pool, now),
            discards: Discards::default(),
            hosts: hosts::Hosts::default(),
            resting: VecDeque::new(),
            leaving: durable.removals().leaving.map(|it| it.disk),
            stranded: 0,
            starving: false,
            pins: 0,
            settlements: 0,
            refills: 0,
            merged: now,
            compacted: now,
            pressed_until: now,
            awaited_until: now,
        };
        state.pool.shun(state.leaving.into_iter().collect());
        state.keeper.newest = durable.snapshots().newest();
        state.freed().push_back((now, accounts.resting.clone()));
        Self {
            env: env.clone(),
            journal,
            state: Mutex::new(state),
            uptime: Mutex::new(Uptime::new(settings.heartbeat, now)),
            target,
            page_bytes: settings.page_bytes,
            holds: holds.clone(),
            wanted: Signal::default(),
            settled: Signal::default(),
            measured: Signal::default(),
            ripened: Signal::default(),
            keeper_wanted: Signal::default(),
            finding_leaks: Default::default(),
            measuring: Default::default(),
        }
    }

    pub fn budget(&self) -> Budget {
        let mut sizes = self.journal.sizes();
        let (compacted, stranded, host, avoided) = {
            let State { compacted, stranded, hosts, .. } = &*self.state.lock();
            (*compacted, *stranded, hosts.tightest, hosts.avoided.free)
        };
        let leaving = self.leaving_bytes();
        let stranded = stranded.min(leaving);
        sizes.to_move = leaving - stranded;
        (sizes.free, sizes.stranded) = (sizes.free.saturating_sub(stranded), stranded);
        let avoided = avoided.min(sizes.free);
        (sizes.free, sizes.volume) = (sizes.free - avoided, sizes.volume.saturating_sub(avoided));
        let is_any_due = sizes.can_compact || sizes.removal_bytes > least_to_purge(sizes.volume);
        let can_compact =
            self.holds_back(Work::Compacting) || is_any_due && self.env.now() < compacted + LULL;
        let reserve_at_hand = reserve_of(sizes.volume).min(self.target / 4);
        let is_stalled = !sizes.can_merge && !can_compact;
        Budget { sizes, page_bytes: self.page_bytes, is_stalled, reserve_at_hand, host, avoided }
    }

    /// Whether an operator's hold is in force. Only that work gives space back, so it goes on while deleting lacks any.
    /// A volume that is read-only is held too, since it may lack the space to finish what it begins.
    pub fn holds_back(&self, work: Work) -> bool {
        self.journal.sizes().is_read_only
            || self.holds.holds(work) && self.env.now() >= self.state.lock().pressed_until
    }

    /// See [`Budget::has_reserve_and`].
    pub fn has_reserve_and(&self, bytes: u64) -> bool {
        self.budget().has_reserve_and(bytes, self.journal.ahead(|accounts| accounts.granted.bytes()).0)
    }

    /// For a volume that is read-only, once it has its reserve.
    pub async fn allow_writing(&self) -> Result<(), Refusal> {
        self.journal.append(Record::FeatureOn { name: RESERVE.into() }).await
    }

    /// Whether to reclaim the space of deleted items and tags now, and not once they are at rest.
    pub fn is_awaited(&self) -> bool {
        self.env.now() < self.state.lock().awaited_until
    }

    /// A call that adds lacks space. True if deleted items and tags may still take much of it, whose end is then hurried.
    fn hurry_reclaiming(&self) -> bool {
        let sizes = self.journal.sizes();
        let unless_held = |work, bytes| if self.holds_back(work) { 0 } else { bytes };
        let leaves = sizes.thinned_leaves.saturating_mul(self.page_bytes.max(SECTOR)).min(sizes.volume);
        let bytes = unless_held(Work::Merging, leaves) + unless_held(Work::Compacting, sizes.dead_tags);
        let is_much = bytes > reserve_of(sizes.volume) / 8;
        if is_much {
            self.state.lock().awaited_until = self.env.now() + LULL;
        }
        is_much
    }

    /// Ends the rest of what has been freed, and waits for the next settlement.
    async fn hurry_settlement(&self) {
        let settlements = {
            let mut state = self.state.lock();
            state.starving = true;
            state.settlements
        };
        self.wanted.raise();
        self.settled.when(|| self.state.lock().settlements > settlements).await;
    }

    /// A deletion lacks space.
    fn press(&self) {
        let (was_held, now) = (self.holds_back(Work::Compacting), self.env.now());
        let state = &mut *self.state.lock();
        // Or deleting would take its last share before compaction had had a turn.
        state.compacted = if was_held { now } else { state.compacted };
        state.pressed_until = now + LULL;
        // A host counts nothing as free while it rests.
        if state.hosts.are_in_reserve() {
            state.starving = true;
            self.wanted.raise();
        }
    }

    /// For each round of the leader's watch, which goes on only once every disk has answered.
    pub fn note_round(&self) {
        self.uptime.lock().begin_round(self.env.now());
    }

    /// For how long we have led, without the outages.
    fn uptime(&self) -> Duration {
        self.uptime.lock().at(self.env.now())
    }

    fn is_in_an_outage(&self) -> bool {
        self.uptime.lock().is_stopped(self.env.now())
    }

    /// For each batch that is published.
    pub fn observe(&self, records: &[Record]) {
        for record in records {
            match record {
                Record::Merged { .. } => self.state.lock().merged = self.env.now(),
                Record::Compacted { .. } | Record::SegmentCut { .. } => {
                    self.state.lock().compacted = self.env.now()
                }
                Record::Removal(step) => self.observe_removal(step),
                Record::Snapshots(Step::Made(made)) => self.state.lock().keeper.newest = Some(made.id),
                Record::Snapshots(Step::Deleted(_)) => {
                    self.state.lock().keeper.has_news = true;
                    self.keeper_wanted.raise();
                }
                _ => {}
            }
        }
    }

    /// Whether merges or compactions are being published, which may give space back.
    fn is_at_work(&self) -> bool {
        let state = self.state.lock();
        self.env.now() < state.merged.max(state.compacted) + LULL
    }

    /// It may have been deleted a moment ago.
    pub fn newest_snapshot(&self) -> Option<SnapshotId> {
        self.state.lock().keeper.newest
    }

    pub fn is_low(&self) -> bool {
        let pool = &self.state.lock().pool;
        pool.bytes() < pool.reserve + pool.reserve / 2
    }

    /// Whether the volume is nearly full, and the pool not just low until its next refill.
    pub fn is_short(&self) -> bool {
        let budget = self.budget();
        budget.is_short()
            || self.is_low()
                && self.journal.ahead(|accounts| accounts.free_tree_bytes).0
                    < self.target + budget.sizes.stranded + budget.avoided
    }

    /// Keeps what is freed from now on out of use, unless the volume runs short. One at a time.
    pub fn pin(&self) -> Pin<'_> {
        self.state.lock().pins += 1;
        Pin(self)
    }

    /// Takes in a new disk's space. A settlement then spills what is too much.
    pub fn deposit(&self, space: Extent) {
        self.state.lock().pool.insert(space);
        self.fit_reserve();
    }

    /// For a volume that has grown or shrunk.
    fn fit_reserve(&self) {
        let reserve = self.budget().reserve_at_hand;
        self.state.lock().pool.reserve = reserve;
    }

    /// Whether much may be resting on purpose, however fast settlements are.
    pub fn is_pinned(&self) -> bool {
        self.state.lock().pins > 0
    }

    pub fn lay_to_rest<'a>(&self, freed: impl Iterator<Item = &'a ExtentSet>, now: Instant) {
        let freed: Vec<_> =
            freed.filter(|space| !space.is_empty()).map(|space| (now, space.clone())).collect();
        let is_for_keeper = {
            let state = &mut *self.state.lock();
            state.freed().extend(freed);
            !state.keeper.unsorted.is_empty()
        };
        if is_for_keeper {
            self.keeper_wanted.raise();
        }
    }
}

pub struct Pin<'a>(&'a Allocator);

impl Drop for Pin<'_> {
    fn drop(&mut self) {
        self.0.state.lock().pins -= 1;
    }
}

/// Space borrowed from the pool. What isn't spent goes back when the loan is dropped, so anything
/// written there must be flushed by then.
pub struct Loan {
    allocator: Arc<Allocator>,
    need: Need,
    is_for_slices: bool,
    taken: Mutex<ExtentSet>,
}

impl Loan {
    pub fn new(allocator: &Arc<Allocator>, need: Need) -> Self {
        Self { allocator: allocator.clone(), need, is_for_slices: false, taken: Mutex::default() }
    }

    /// For a compaction. It packs its pages end to end, so each extent that it takes wastes a part of a sector or of a page.
    /// Once the reserve is being spent it has the longest, or rewriting the index would use up what is left.
    pub fn for_slices(allocator: &Arc<Allocator>) -> Self {
        let need = allocator.budget().need_of_compacting();
        Self { allocator: allocator.clone(), need, is_for_slices: true, taken: Mutex::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.taken.lock().is_empty()
    }

    /// Whether it is for many writers, which no grant holds to the budget.
    fn is_for_job(&self) -> bool {
        matches!(self.need, Need::Merging | Need::Compacting)
    }

    fn take_now(&self, resort: Resort, least: u64, most: u64) -> Option<Extent> {
        let taken = self.borrow(|pool| {
            if self.is_for_slices && pool.is_depleted() {
                return pool.take_longest(self.need, least, most.min(MIN_LOG_EXTENT));
            }
            let share = (pool.bytes() / WRITERS / SECTOR * SECTOR).max(least);
            pool.take(self.need, resort, least, if self.is_for_job() { most.min(share) } else { most })
        })?;
        if self.is_for_job() {
            self.allocator.state.lock().hosts.spend(taken.len);
        }
        Some(taken)
    }

    fn borrow<T: IntoIterator<Item = Extent> + Clone>(&self, take: impl FnOnce(&mut Pool) -> T) -> T {
        let allocator = &self.allocator;
        let (taken, running_low) = {
            let pool = &mut allocator.state.lock().pool;
            let had_plenty = pool.large_bytes() >= allocator.target / 2;
            (take(pool), had_plenty && pool.large_bytes() < allocator.target / 2)
        };
        if running_low {
            allocator.wanted.raise();
        }
        self.taken.lock().extend(taken.clone());
        taken
    }

    /// Borrows about `bytes`, or less if no more is at hand, in at most so many extents, none shorter than `least`.
    async fn gather(&self, bytes: u64, least: u64, most_extents: usize) -> Result<ExtentSet> {
        let wanted = |space: &ExtentSet| (bytes - space.bytes()).next_multiple_of(SECTOR).max(least);
        let mut space = ExtentSet::default();
        let mut last = self.take(least, wanted(&space)).await?;
        space.insert(last);
        while space.bytes() < bytes
            && space.len() < most_extents
            && let Some(more) =
                self.borrow(|pool| pool.take_beside(self.need, (&space, last), least, wanted(&space)))
        {
            space.insert(more);
            last = more;
        }
        Ok(space)
    }

    /// Journals `record`, which takes `used` out of the pool for good.
    pub async fn spend(&self, used: &ExtentSet, record: Record) -> Result<(), Refusal> {
        self.allocator.journal.durable(self.pledge(used, record).await?).await;
        Ok(())
    }

    /// The same, but the record is only queued.
    pub async fn pledge(&self, used: &ExtentSet, record: Record) -> Result<Ticket, Refusal> {
        let allocator @ Allocator { env, journal, .. } = &*self.allocator;
        // A settlement also takes out of the pool what it only moves to the free tree.
        let granted = if matches!(record, Record::SpaceGranted { .. }) { used.bytes() } else { 0 };
        let ((), ticket) = journal.enqueue(record, |_| ()).await?;
        self.taken.lock().remove_all(used);
        env.marks().add(Mark::BytesReused, allocator.state.lock().pool.count_reuse(used));
        allocator.state.lock().fragments.forget(used);
        allocator.state.lock().hosts.spend(granted);
        Ok(ticket)
    }
}

#[async_trait]
impl Space for Loan {
    async fn take(&self, least: u64, mut most: u64) -> Result<Extent> {
        let allocator = &self.allocator;
        if self.is_for_job() {
            allocator.wait_for_hosts(self.need, least).await?;
            let share = allocator.state.lock().hosts.spare(self.need) / WRITERS / SECTOR * SECTOR;
            most = most.min(share.max(least));
        }
        // A settlement can't wait for itself. Nor can a checkpoint wait for one, whose record may
        // be waiting for the room in the journal that the checkpoint will make.
        let mut tries = if matches!(self.need, Need::FreeTree | Need::Checkpoint) { 0 } else { TRIES };
        let take = |resort| self.take_now(resort, least, most);
        let mut has_waited = false;
        while tries > 0 {
            // The free tree may have fragments that a settlement brings to hand.
            if let Some(extent) = take(Resort::First).or_else(|| has_waited.then(|| take(Resort::Last))?) {
                return Ok(extent);
            }
            let refills = allocator.state.lock().refills;
            allocator.hurry_settlement().await;
            has_waited = true;
            // If the pool was refilled and others got there first, the volume is anything but full.
            tries -= u64::from(allocator.state.lock().refills == refills);
        }
        take(Resort::First).or_else(|| take(Resort::Last)).ok_or_else(|| {
            let pool = &allocator.state.lock().pool;
            let (bytes, large_bytes, extents) = (pool.bytes(), pool.large_bytes(), pool.extents());
            tracing::debug!(need = ?self.need, least, bytes, large_bytes, extents, "no space at hand");
            Error::NoSpace
        })
    }

    fn give_back(&self, extent: Extent) {
        self.taken.lock().remove(extent);
        let state = &mut *self.allocator.state.lock();
        state.pool.insert(extent);
        state.hosts.refund(if self.is_for_job() { extent.len } else { 0 });
    }

    fn longest(&self) -> Option<u64> {
        let pool = &self.allocator.state.lock().pool;
        if self.is_for_slices && pool.is_depleted() {
            return pool.longest_for(self.need).map(|extent| extent.len);
        }
        pool.longest_fragment()
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        let (taken, mut state) = (std::mem::take(self.taken.get_mut()), self.allocator.state.lock());
        if self.is_for_job() && state.hosts.are_in_reserve() {
            // A job that has failed must leave the next as much room.
            state.discards.lent.insert_all(&taken);
            drop(state);
            self.allocator.ripened.raise();
        } else {
            taken.iter().for_each(|extent| state.pool.insert(extent));
        }
    }
}
