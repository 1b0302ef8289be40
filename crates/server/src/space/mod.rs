//! Hands out free space. `shoal_format::accounts` says where space can be; this decides what moves.
//!
//! Whoever needs space borrows it from the pool, in memory only, and then names what it kept in a
//! journal record. A crash in between thus leaks nothing.

mod free_tree;
mod grants;
mod litter;
mod packed;
mod pool;
mod rebuild;

use std::collections::VecDeque;
use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use shoal_disk::{Error, Result, Space};
use shoal_env::{Env, Instant, Mark, Signal};
use shoal_format::accounts::Accounts;
use shoal_format::limits::{MIN_LOG_EXTENT, SECTOR};
use shoal_format::record::{Record, Refusal};
use shoal_format::{Extent, ExtentSet, Settings};

pub use self::free_tree::settle;
pub use self::grants::{class_lengths, grant, restock};
use self::litter::Litter;
pub use self::pool::{Need, Pool, Resort};
use crate::journal::{Journal, Ticket};

/// Enough for a few nodes to delete, and for that to be merged, on the smallest volume.
const MIN_RESERVE: u64 = 8 << 20;
/// Settlements that find little, for which a borrower waits before it concludes that the volume is full.
const TRIES: u64 = 3;

pub struct Treasury {
    env: Env,
    journal: Arc<Journal>,
    vault: Mutex<Vault>,
    /// The bytes of large extents that the pool should have.
    target: u64,
    reserve: u64,
    /// Somebody wants a settlement, or one has finished.
    wanted: Signal,
    settled: Signal,
}

struct Vault {
    pool: Pool,
    litter: Litter,
    /// Durably freed space, and since when.
    resting: VecDeque<(Instant, ExtentSet)>,
    /// A borrower is waiting, so nothing may rest any longer.
    starving: bool,
    /// Somebody is reading an old state, so space rests for as long as it can be spared.
    pinned: bool,
    /// How many settlements there have been, and how many of them found plenty in the free tree.
    settlements: u64,
    refills: u64,
}

impl Treasury {
    pub fn new(env: &Env, journal: Arc<Journal>, accounts: &Accounts, settings: &Settings) -> Self {
        let now = env.now();
        let target = settings.pool_bytes.max(4 * MIN_RESERVE);
        let reserve = (accounts.extent.bytes() / 12).clamp(MIN_RESERVE, target / 4);
        let resting = [(now, accounts.resting.clone())].into();
        let vault = Vault {
            pool: Pool::new(&accounts.pool, reserve),
            litter: Litter::new(&accounts.pool, now),
            resting,
            starving: false,
            pinned: false,
            settlements: 0,
            refills: 0,
        };
        Self {
            env: env.clone(),
            journal,
            vault: Mutex::new(vault),
            target,
            reserve,
            wanted: Signal::default(),
            settled: Signal::default(),
        }
    }

    /// What is kept from files, so that deleting, merging and compacting work on a full volume.
    pub fn reserve(&self) -> u64 {
        self.reserve
    }

    pub fn is_low(&self) -> bool {
        self.vault.lock().pool.bytes() < self.reserve + self.reserve / 2
    }

    /// Whether the pool is low because the volume is nearly full, and not just until its next refill.
    pub fn is_short(&self) -> bool {
        self.is_low() && self.journal.ahead(|accounts| accounts.free_tree_bytes).0 < self.target
    }

    /// Keeps what is freed from now on out of use, unless the volume runs short. One at a time.
    pub fn pin(&self) -> Pin<'_> {
        self.vault.lock().pinned = true;
        Pin(self)
    }

    /// Takes in a new disk's space. A settlement then spills what is too much.
    pub fn deposit(&self, space: Extent) {
        self.vault.lock().pool.insert(space);
    }

    /// Whether much may be resting on purpose, however fast settlements are.
    pub fn is_pinned(&self) -> bool {
        self.vault.lock().pinned
    }

    pub fn lay_to_rest<'a>(&self, freed: impl Iterator<Item = &'a ExtentSet>, now: Instant) {
        let freed: Vec<_> =
            freed.filter(|space| !space.is_empty()).map(|space| (now, space.clone())).collect();
        self.vault.lock().resting.extend(freed);
    }
}

pub struct Pin<'a>(&'a Treasury);

impl Drop for Pin<'_> {
    fn drop(&mut self) {
        self.0.vault.lock().pinned = false;
    }
}

/// Space borrowed from the pool. What isn't spent goes back when the loan is dropped, so anything
/// written there must be flushed by then.
pub struct Loan {
    treasury: Arc<Treasury>,
    need: Need,
    taken: Mutex<ExtentSet>,
}

impl Loan {
    pub fn new(treasury: &Arc<Treasury>, need: Need) -> Self {
        Self { treasury: treasury.clone(), need, taken: Mutex::default() }
    }

    fn take_now(&self, resort: Resort, least: u64, most: u64) -> Option<Extent> {
        self.borrow(|pool| pool.take(self.need, resort, least, most))
    }

    fn borrow<T: IntoIterator<Item = Extent> + Clone>(&self, take: impl FnOnce(&mut Pool) -> T) -> T {
        let treasury = &self.treasury;
        let (taken, running_low) = {
            let pool = &mut treasury.vault.lock().pool;
            let had_plenty = pool.large_bytes() >= treasury.target / 2;
            (take(pool), had_plenty && pool.large_bytes() < treasury.target / 2)
        };
        if running_low {
            treasury.wanted.raise();
        }
        self.taken.lock().extend(taken.clone());
        taken
    }

    /// Borrows about `bytes`, or less if no more is at hand, in at most so many extents.
    pub async fn gather(&self, bytes: u64, most_extents: usize) -> Result<ExtentSet> {
        self.gather_pieces(bytes, if self.need == Need::Data { SECTOR } else { MIN_LOG_EXTENT }, most_extents)
            .await
    }

    async fn gather_pieces(&self, bytes: u64, least: u64, most_extents: usize) -> Result<ExtentSet> {
        let wanted = |space: &ExtentSet| (bytes - space.bytes()).next_multiple_of(SECTOR).max(least);
        let mut space = ExtentSet::default();
        space.insert(self.take(least, wanted(&space)).await?);
        let resort = if self.need == Need::Checkpoint { Resort::Last } else { Resort::First };
        while space.bytes() < bytes
            && space.len() < most_extents
            && let Some(more) = self.take_now(resort, least, wanted(&space))
        {
            space.insert(more);
        }
        Ok(space)
    }

    /// Journals `record`, which takes `used` out of the pool for good.
    pub async fn spend(&self, used: &ExtentSet, record: Record) -> Result<(), Refusal> {
        self.treasury.journal.durable(self.pledge(used, record).await?).await;
        Ok(())
    }

    /// The same, but the record is only queued.
    pub async fn pledge(&self, used: &ExtentSet, record: Record) -> Result<Ticket, Refusal> {
        let treasury @ Treasury { env, journal, .. } = &*self.treasury;
        let ((), ticket) = journal.enqueue(record, |_| ()).await?;
        self.taken.lock().remove_all(used);
        env.marks().add(Mark::BytesReused, treasury.vault.lock().pool.count_reuse(used));
        treasury.vault.lock().litter.forget(used);
        Ok(ticket)
    }
}

#[async_trait]
impl Space for Loan {
    async fn take(&self, least: u64, most: u64) -> Result<Extent> {
        let treasury = &self.treasury;
        // A settlement can't wait for itself. Nor can a checkpoint wait for one, whose record may
        // be waiting for the room in the journal that the checkpoint will make.
        let mut tries = if matches!(self.need, Need::FreeTree | Need::Checkpoint) { 0 } else { TRIES };
        let take = |resort| self.take_now(resort, least, most);
        let mut has_waited = false;
        while tries > 0 {
            // The free tree may have crumbs that a settlement brings to hand.
            if let Some(extent) = take(Resort::First).or_else(|| has_waited.then(|| take(Resort::Last))?) {
                return Ok(extent);
            }
            let (settlements, refills) = {
                let mut vault = treasury.vault.lock();
                vault.starving = true;
                (vault.settlements, vault.refills)
            };
            treasury.wanted.raise();
            treasury.settled.when(|| treasury.vault.lock().settlements > settlements).await;
            has_waited = true;
            // If the pool was refilled and others got there first, the volume is anything but full.
            tries -= u64::from(treasury.vault.lock().refills == refills);
        }
        take(Resort::First).or_else(|| take(Resort::Last)).ok_or_else(|| {
            let pool = &treasury.vault.lock().pool;
            let (bytes, large_bytes, extents) = (pool.bytes(), pool.large_bytes(), pool.extents());
            tracing::debug!(need = ?self.need, least, bytes, large_bytes, extents, "no space at hand");
            Error::NoSpace
        })
    }

    fn give_back(&self, extent: Extent) {
        self.taken.lock().remove(extent);
        self.treasury.vault.lock().pool.insert(extent);
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        let pool = &mut self.treasury.vault.lock().pool;
        self.taken.get_mut().iter().for_each(|extent| pool.insert(extent));
    }
}
