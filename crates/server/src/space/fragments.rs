//! Gives small pieces of free space back to the disk, once it is clear that nobody wants them.
//!
//! Large extents are [discarded](super::discards) as they are freed. Small ones are mostly written again within seconds,
//! by merges, and punching them out would only cost. But files never take fragments while there is
//! anything larger, so those that deleting and overwriting leave would fill a sparse disk in the end.
//!
//! What is noted here is only a hint. Nothing is discarded but by a settlement that holds it.

use std::cmp::Reverse;
use std::time::Duration;

use futures::future::try_join_all;
use shoal_disk::Result;
use shoal_env::{Instant, Mark};
use shoal_format::{Extent, ExtentSet};

use super::Settler;
use super::discards::{DISCARD_BYTES, PIECE_BYTES};

/// The time that a settlement gives to shorter ones, for the pool and again for the tree. A slow disk
/// is thus asked for less, and a mass deletion doesn't wait for a hundred million holes to be punched.
const ALLOWANCE: Duration = Duration::from_millis(20);
const AT_ONCE: usize = 32;
/// Space is unwanted once it has lain in the pool for this many times its rest.
const RESTS: u32 = 3;

/// Space in the pool that may still take up room on the disk, in two generations.
pub struct Fragments {
    young: ExtentSet,
    old: ExtentSet,
    /// When the old were last young.
    turned: Instant,
}

impl Fragments {
    /// A new leader can't know what the last one discarded.
    pub fn new(pool: &ExtentSet, now: Instant) -> Self {
        let young = pool.iter().filter(|extent| extent.len < DISCARD_BYTES).collect();
        Self { young, old: ExtentSet::default(), turned: now }
    }

    pub fn note(&mut self, extents: impl Iterator<Item = Extent>) {
        self.young.extend(extents);
    }

    /// The space has been used, or has gone to the free tree.
    pub fn forget(&mut self, space: &ExtentSet) {
        self.young.remove_all(space);
        self.old.remove_all(space);
    }

    /// Highest first, since after a failover those are the least likely to be holes already.
    fn pop_old(&mut self) -> Option<Extent> {
        let extent = self.old.iter().next_back()?.split_front(DISCARD_BYTES);
        self.old.remove(extent);
        Some(extent)
    }
}

/// Discards what has lain in the pool. It is taken out meanwhile, and no `Loan` would do for that:
/// after a failure a discard may yet land, so the space must stay out until the next leader has fenced us.
pub async fn sweep_pool(settler: &Settler) -> Result<()> {
    let Settler { env, settings, allocator, .. } = settler;
    let began = env.now();
    while env.now() - began < ALLOWANCE {
        let borrowed = {
            let state = &mut *allocator.state.lock();
            let (fragments, pool) = (&mut state.fragments, &mut state.pool);
            if fragments.old.is_empty() && began - fragments.turned > settings.rest_time * RESTS {
                (fragments.old, fragments.turned) = (std::mem::take(&mut fragments.young), began);
            }
            let mut borrowed = Vec::<Extent>::new();
            // Never the last of the pool, for which some can't wait.
            while has_room(&borrowed)
                && pool.large_bytes() >= pool.reserve + DISCARD_BYTES
                && let Some(extent) = fragments.pop_old()
            {
                borrowed.extend(pool.take_within(extent));
            }
            borrowed
        };
        if borrowed.is_empty() {
            break;
        }
        discard(settler, &borrowed).await?;
        let pool = &mut allocator.state.lock().pool;
        borrowed.into_iter().for_each(|extent| pool.insert(extent));
    }
    Ok(())
}

/// Discards the longest of the short extents that are `leaving` for the free tree.
pub async fn sweep_settled(settler: &Settler, leaving: &ExtentSet) -> Result<()> {
    let mut short = Vec::from_iter(leaving.iter().filter(|extent| extent.len < DISCARD_BYTES));
    short.sort_by_key(|extent| Reverse(extent.len));
    let (began, mut short) = (settler.env.now(), short.into_iter().peekable());
    while short.peek().is_some() && settler.env.now() - began < ALLOWANCE {
        let mut some = Vec::new();
        while let Some(extent) = short.next_if(|_| has_room(&some)) {
            some.push(extent);
        }
        discard(settler, &some).await?;
    }
    Ok(())
}

/// Whether one more can be discarded along with these.
fn has_room(extents: &[Extent]) -> bool {
    extents.len() < AT_ONCE && extents.iter().map(|extent| extent.len).sum::<u64>() < PIECE_BYTES
}

async fn discard(settler: &Settler, extents: &[Extent]) -> Result<()> {
    try_join_all(Vec::from_iter(extents.iter().map(|extent| settler.volume.discard(*extent)))).await?;
    settler.env.marks().add(Mark::Discard, extents.len() as u64);
    Ok(())
}
