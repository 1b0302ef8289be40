//! Log space for [hedged commits](crate::commit::hedge): we keep some on two disks, and give back what is on a slow one.

use std::collections::BTreeSet;

use shoal_env::Mark;
use shoal_format::limits::SECTOR;
use shoal_format::wire::{Call, SpaceUse};
use shoal_format::{Extent, ExtentSet};

use super::Wish;
use super::fit::Fit;
use super::lent::is_about_space;
use crate::items::changes::Changes;
use crate::state::State;

/// With so many whole grants at hand, we ask for no more, wherever they lie.
const MOST_GRANTS: u64 = 3;

impl State {
    /// Whether the volume has so much room that we may be choosy.
    pub fn can_choose_space(&self) -> bool {
        self.news.free_bytes > self.news.total_bytes / 8 && !self.purse.on_reserve && !self.purse.is_in_crumbs
    }

    fn may_trade_space(&self) -> bool {
        self.can_choose_space() && !self.leaving && !self.link.awaits(is_about_space)
    }

    fn fit_of(&self, changes: &Changes) -> Fit {
        Fit::usual(&self.settings, changes.cost, changes.greatest_cost)
    }

    fn log_space_off(&self, disks: &BTreeSet<usize>) -> ExtentSet {
        self.purse.log.iter().filter(|extent| !disks.contains(&extent.start.disk())).collect()
    }

    pub fn note_slow_disks(&mut self, disks: &BTreeSet<usize>) {
        self.purse.slow_disks.extend(disks);
    }

    /// Sets aside enough for `changes` on other disks than these, if the open set can do without it. Rings must be shut.
    pub fn take_log_space_off(&mut self, disks: &BTreeSet<usize>, changes: &Changes) -> Option<ExtentSet> {
        let fit = self.can_choose_space().then(|| self.fit_of(changes))?;
        let choices = [&(disks | &self.purse.slow_disks), disks].map(|disks| self.log_space_off(disks));
        let taken = fit.take(&mut choices.into_iter().find(|space| fit.spare(space).is_some())?);
        let mut rest = self.purse.log.clone();
        rest.remove_all(&taken);
        self.fit_of(&self.items.open).spare(&rest)?;
        self.purse.log = rest;
        Some(taken)
    }

    /// As `changes` are frozen, when nothing else rests on the log space.
    pub fn return_slow_space(&mut self, changes: &Changes) {
        if self.purse.slow_disks.is_empty() || !self.may_trade_space() {
            return;
        }
        let kept = self.log_space_off(&self.purse.slow_disks);
        if self.fit_of(changes).spare(&kept).is_none() {
            return;
        }
        self.purse.slow_disks.clear();
        let mut space = std::mem::replace(&mut self.purse.log, kept);
        space.remove_all(&self.purse.log);
        if !space.is_empty() {
            self.env.mark(Mark::SlowSpaceReturned);
            drop(self.link.call(Call::ReturnSpace { space, heard: self.purse.heard }, self.env.now()));
        }
    }

    /// Asks for a grant, unless two disks that aren't slow have so many `bytes` each.
    pub fn keep_log_space_on_two_disks(&mut self, bytes: u64) {
        let quick = self.log_space_off(&self.purse.slow_disks);
        let mut disks = BTreeSet::from_iter(quick.iter().map(|extent| extent.start.disk()));
        disks.retain(|disk| quick.bytes_within(Extent::whole_disk(*disk)) >= bytes);
        let has_plenty = self.purse.log.bytes() / MOST_GRANTS >= self.settings.space_grant_bytes;
        if disks.len() < 2 && !has_plenty && self.may_trade_space() {
            drop(self.ask_for_space(Wish::Grant(SpaceUse::Log, SECTOR), false));
        }
    }
}
