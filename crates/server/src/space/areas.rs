//! Keeps the checkpoints' areas at the size that the state needs. Extents of any length will do.

use std::sync::Arc;
use std::time::Duration;

use shoal_disk::Result;
use shoal_format::limits::{MIN_LOG_EXTENT, SECTOR};
use shoal_format::record::{Record, Turnover};
use shoal_format::{Extent, ExtentSet};

use super::budget::ample;
use super::{Allocator, Budget, Loan, Need};
use crate::journal::checkpoint::{Areas, area_for};

const LOOK: Duration = Duration::from_secs(1);

fn is_wanted_back(budget: &Budget, area_bytes: u64) -> bool {
    budget.is_short() && budget.idle_in(area_bytes) > 0
}

impl Allocator {
    /// The disk that is leaving, while the others have room.
    fn to_vacate(&self, budget: &Budget) -> Option<Extent> {
        self.leaving().filter(|_| budget.has_room_for_moving()).map(Extent::whole_disk)
    }
}

impl Areas for Arc<Allocator> {
    async fn fit(&self, area: usize, state_bytes: u64, has_overflowed: bool) -> Result<bool> {
        let (old, budget) = (self.journal.ahead(|it| it.checkpoint_areas[area].clone()).0, self.budget());
        // The record must fit the part of the journal that is kept for it.
        let most_extents = (self.journal.max_record() / 64) as usize;
        let (loan, mut space) = (Loan::new(self, Need::Checkpoint), Turnover::default());
        if let Some(disk) = self.to_vacate(&budget).filter(|disk| old.overlaps(*disk)) {
            space.freed = old.within(disk).take(most_extents).collect();
        } else if old.bytes() < area_for(state_bytes) || has_overflowed {
            let lacking = |state_bytes| area_for(state_bytes).saturating_sub(old.bytes());
            let wanted = match budget.spare(Need::Data) {
                _ if has_overflowed => (old.bytes() / 8).max(MIN_LOG_EXTENT),
                spare if lacking(2 * state_bytes) < spare / 4 => lacking(2 * state_bytes),
                1.. => lacking(state_bytes),
                // What it is owed may not be there, and merges need some of the rest.
                0 => return Ok(false),
            };
            space.used = loan.gather(wanted, SECTOR, most_extents).await.unwrap_or_default();
            if space.used.bytes() < wanted {
                // It can't wait for a settlement, but the next try may find more.
                self.state.lock().starving = true;
                self.wanted.raise();
            }
        } else if is_wanted_back(&budget, old.bytes()) {
            let excess = old.bytes().saturating_sub(ample(budget.sizes.state.max(state_bytes)));
            space.freed = smallest_of(&old, excess, most_extents);
        }
        let (used, is_changed) = (space.used.clone(), !space.used.is_empty() || !space.freed.is_empty());
        if is_changed {
            loan.spend(&used, Record::CheckpointResized { area, space }).await?;
        }
        Ok(is_changed)
    }

    async fn wanted_back(&self) {
        loop {
            self.env.sleep(LOOK).await;
            let budget = self.budget();
            let has_part_of =
                |disk| self.journal.ahead(|it| it.checkpoint_areas.iter().any(|area| area.overlaps(disk))).0;
            if self.to_vacate(&budget).is_some_and(has_part_of)
                || budget.sizes.checkpoint_areas.iter().any(|bytes| is_wanted_back(&budget, *bytes))
            {
                return;
            }
        }
    }
}

fn smallest_of(area: &ExtentSet, mut bytes: u64, most_extents: usize) -> ExtentSet {
    let mut extents = Vec::from_iter(area.iter());
    extents.sort_by_key(|extent| extent.len);
    let front = |mut extent: Extent| {
        let front = extent.split_front(bytes);
        bytes -= front.len;
        front
    };
    extents.into_iter().take(most_extents).map(front).collect()
}
