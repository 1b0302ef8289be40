//! Gives large freed extents back to the disk, a small piece at a time and beside the settlements.
//!
//! A discard can take as long as writing did, and nothing interrupts it: not a refill of the pool, nor the fence of a
//! new leader. So none is long, and nobody waits for more than one.
//!
//! Invariant: what is being discarded is resting in the accounts and no settlement has it, or is still on loan from the pool.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::try_join_all;
use shoal_disk::{Result, Volume};
use shoal_env::Mark;
use shoal_format::{Extent, ExtentSet};

use super::Allocator;

/// Freed extents this long are always discarded, unless they are needed at once.
pub const DISCARD_BYTES: u64 = 4 << 20;
/// The most that one disk is asked to discard at a time.
pub const PIECE_BYTES: u64 = 8 << 20;

/// Space that has rested.
#[derive(Default)]
pub struct Discards {
    to_do: ExtentSet,
    pub done: ExtentSet,
    /// What jobs have borrowed and not spent. It goes back to the pool afterwards.
    pub lent: ExtentSet,
}

impl Discards {
    /// Takes the long extents out of `rested`, or `all`.
    pub fn take_from(&mut self, rested: &mut ExtentSet, all: bool) {
        for extent in Vec::from_iter(rested.iter().filter(|extent| all || extent.len >= DISCARD_BYTES)) {
            rested.remove(extent);
            self.to_do.insert(extent);
        }
    }

    /// Gives up so many bytes as they are, for a volume that has nothing else. Not on the disks whose hosts need them back.
    pub fn spare(&mut self, bytes: u64, kept: &BTreeSet<usize>) -> ExtentSet {
        let mut spared = ExtentSet::default();
        for mut extent in self.to_do.iter().filter(|extent| !kept.contains(&extent.start.disk())) {
            if spared.bytes() >= bytes {
                break;
            }
            spared.insert(extent.split_front(bytes - spared.bytes()));
        }
        self.to_do.remove_all(&spared);
        spared
    }

    pub fn is_busy(&self) -> bool {
        !self.to_do.is_empty() || !self.lent.is_empty()
    }

    /// Also says whether they are lent.
    fn next_pieces(&mut self, disks: usize) -> Option<(Vec<Extent>, bool)> {
        let are_lent = !self.lent.is_empty();
        let space = if are_lent { &mut self.lent } else { &mut self.to_do };
        let first = |disk| Some(space.within(Extent::whole_disk(disk)).next()?.split_front(PIECE_BYTES));
        let pieces = Vec::from_iter((0..disks).filter_map(first));
        pieces.iter().for_each(|piece| space.remove(*piece));
        (!pieces.is_empty()).then_some((pieces, are_lent))
    }
}

/// After a failure a discard may yet land, so its space must stay out of use until the next leader has fenced us.
pub async fn discard_rested(allocator: Arc<Allocator>, volume: Volume) -> Result<()> {
    loop {
        let next = || allocator.state.lock().discards.next_pieces(volume.disks().count());
        let (pieces, are_lent) = allocator.ripened.until(next).await;
        try_join_all(Vec::from_iter(pieces.iter().map(|piece| volume.discard(*piece)))).await?;
        allocator.env.marks().add(Mark::Discard, pieces.len() as u64);
        let state = &mut *allocator.state.lock();
        if are_lent {
            pieces.into_iter().for_each(|piece| state.pool.insert(piece));
        } else {
            state.discards.done.extend(pieces);
        }
    }
}
