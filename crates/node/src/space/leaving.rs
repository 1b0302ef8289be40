//! Gives back what we were granted of a disk that is leaving the volume.

use shoal_format::limits::SECTOR;
use shoal_format::wire::{Call, SpaceUse};
use shoal_format::{DiskAddr, Extent, ExtentSet};

use super::Wish;
use super::fit::Fit;
use super::lent::is_about_space;
use crate::bypass::Shut;
use crate::state::State;
use crate::txn::Effect;

impl State {
    pub fn leaving_disk(&self) -> Option<Extent> {
        self.news.removal.leaving.filter(|disk| *disk < DiskAddr::MAX_DISKS).map(Extent::whole_disk)
    }

    /// At each heartbeat. What the open set or mapped holes rely on is first replaced, and goes at a later call.
    pub fn return_space_on_leaving_disk(&mut self) {
        let Some(disk) = self.leaving_disk() else { return };
        let has_any = self.purse.data.overlaps(disk) || self.purse.log.overlaps(disk);
        if !has_any || self.leaving {
            return;
        }
        // A ring's credit may rest on this space.
        let state = &mut *Shut::new(self);
        if state.link.awaits(is_about_space) {
            return;
        }
        let (purse, open) = (&mut state.purse, &state.items.open);
        let (mut data, mut log, mut space) = (purse.data.clone(), purse.log.clone(), ExtentSet::default());
        data.remove(disk);
        log.remove(disk);
        if data.bytes() >= purse.holes.bytes() {
            space.extend(std::mem::replace(&mut purse.data, data).within(disk));
        }
        let fits = [
            Fit::in_crumbs(open.cost, open.greatest_cost),
            Fit::usual(&state.settings, open.cost, open.greatest_cost),
        ];
        if open.is_empty() || fits.iter().any(|fit| fit.spare(&log).is_some()) {
            space.extend(std::mem::replace(&mut purse.log, log).within(disk));
        }
        // Nothing more may be asked for until this is answered, not even ahead of need.
        (purse.log_low, purse.data_low) = (0, 0);
        purse.borrowed = purse.borrowed.min(purse.spare_data(Effect::Deletes, 0));
        drop(if !space.is_empty() {
            state.link.call(Call::ReturnSpace { space, heard: purse.heard }, state.env.now())
        } else if purse.data.overlaps(disk) {
            state.ask_for_space(Wish::Grant(SpaceUse::Data, SECTOR), false)
        } else {
            state.ask_for_space(Wish::Grant(SpaceUse::Log, fits[0].shortest()), false)
        });
    }
}
