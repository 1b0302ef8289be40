//! The space and the inode numbers that the server has granted us, refilled ahead of need.
//!
//! Invariant: the log space at hand is enough for the run and the chunk of the open set. An operation
//! that would break that fails with "no space", so a commit never does.

mod fit;
mod inos;

use std::sync::Arc;

use shoal_env::Mark;
use shoal_format::limits::SECTOR;
use shoal_format::wire::{Call, Reply, SpaceCall, SpaceUse};
use shoal_format::{Extent, ExtentSet, Settings};

use self::fit::{Fit, for_crumbs};
use crate::changes::Changes;
use crate::state::{Core, State};
use crate::txn::{Effect, Miss, Step};
use crate::{Error, Result};

/// How often a deletion asks for the reserve before it gives up. Merging refills it meanwhile.
const RESERVE_TRIES: u32 = 40;

/// Enough for the largest single write.
const FIRST_GRANT: u64 = 2 << 20;

#[derive(Default)]
pub struct Purse {
    pub data: ExtentSet,
    /// Apart from data, so that runs, which are soon freed, leave large holes and not small ones.
    log: ExtentSet,
    /// Below these, more is asked for without waiting. Zero while the volume is full.
    data_low: u64,
    log_low: u64,
    /// The log space came out of the server's reserve, and is only for deleting.
    on_reserve: bool,
    /// The shortest extent that is of use to the last operation that lacked log space.
    crumb: u64,
    /// The grants so far, by purpose.
    heard: [u64; 3],
    bytes_granted: u64,
    inos_granted: u64,
}

#[derive(Clone, Copy)]
pub enum Shortfall {
    Data,
    Log,
}

impl State {
    /// Checks that the open set can grow by items of `cost` in all, none above `greatest_cost`.
    pub fn check_log_space(&mut self, cost: u64, greatest_cost: u64, effect: Effect) -> Step<()> {
        let (open, Purse { log, on_reserve, .. }) = (&self.items.open, &self.purse);
        let (cost, greatest_cost) = (open.cost + cost, open.greatest_cost.max(greatest_cost));
        let in_crumbs = || Fit::in_crumbs(cost, greatest_cost);
        let spare = Fit::usual(&self.settings, cost, greatest_cost).spare(log);
        match spare.or_else(|| on_reserve.then(|| in_crumbs().spare(log))?) {
            Some(spare) if !(self.purse.on_reserve && effect == Effect::Adds) => {
                if spare < self.purse.log_low {
                    self.purse.log_low = 0;
                    drop(self.ask_for_space(SpaceUse::Log));
                }
                Ok(())
            }
            _ => {
                self.purse.crumb = in_crumbs().waste * 5 / 4;
                Miss::Space(Shortfall::Log).stop()
            }
        }
    }

    /// The same for what adds to the volume, without preparing to wait.
    pub fn has_log_space(&mut self, cost: u64, greatest_cost: u64) -> bool {
        let crumb = self.purse.crumb;
        let has = self.check_log_space(cost, greatest_cost, Effect::Adds).is_ok();
        self.purse.crumb = crumb;
        has
    }

    pub fn check_data_space(&mut self, bytes: u64) -> Step<()> {
        let Some(spare) = self.purse.data.bytes().checked_sub(bytes) else {
            return Miss::Space(Shortfall::Data).stop();
        };
        if spare < self.purse.data_low {
            self.purse.data_low = 0;
            drop(self.ask_for_space(SpaceUse::Data));
        }
        Ok(())
    }

    fn ask_for_space(&mut self, purpose: SpaceUse) -> crate::link::Answer {
        // Grants double, so that a thousand nodes which write little don't hold gigabytes. One that
        // writes much gets enough to fill the next commit while this one is written.
        let bytes = self
            .purse
            .bytes_granted
            .min(self.settings.space_grant_bytes)
            .max(4 * self.items.uncommitted().map(Changes::data_bytes).max().unwrap_or(0));
        let bytes = bytes.max(FIRST_GRANT.min(self.settings.space_grant_bytes));
        let (heard, crumb) = (self.purse.heard[purpose as usize], self.purse.crumb);
        self.link.call(Call::Space(SpaceCall { purpose, heard, bytes, crumb }), self.env.now())
    }

    pub fn receive_space(&mut self, SpaceCall { purpose, heard, .. }: SpaceCall, reply: &Reply) {
        self.signals.progress.raise();
        let Reply::Space(space) = reply else { return };
        let purse = &mut self.purse;
        // Two calls that were unanswered together are given the same grant.
        if heard != purse.heard[purpose as usize] {
            return;
        }
        purse.heard[purpose as usize] += 1;
        purse.bytes_granted += space.bytes();
        if purpose == SpaceUse::Data {
            purse.data.insert_all(space);
            purse.data_low = space.bytes() / 2;
        } else {
            purse.log.insert_all(space);
            purse.on_reserve = purpose == SpaceUse::Deleting;
            purse.log_low = if purse.on_reserve { 0 } else { space.bytes() / 4 };
        }
    }

    /// Sets aside enough log space to commit `changes`, and gives the settings with which they fit it.
    pub fn take_log_space(&mut self, changes: &Changes) -> (ExtentSet, Arc<Settings>) {
        let (Fit { bytes: mut needed, waste }, settings) =
            match Fit::usual(&self.settings, changes.cost, changes.greatest_cost) {
                fit if fit.spare(&self.purse.log).is_some() => (fit, self.settings.clone()),
                _ => {
                    self.env.mark(Mark::CommitInCrumbs);
                    (Fit::in_crumbs(changes.cost, changes.greatest_cost), for_crumbs(&self.settings).into())
                }
            };
        let mut taken = ExtentSet::default();
        while needed > 0
            && let Some(extent) = self.purse.log.take_front((needed + waste).next_multiple_of(SECTOR))
        {
            needed = needed.saturating_sub(extent.len.saturating_sub(waste));
            taken.insert(extent);
        }
        assert_eq!(needed, 0, "the space was checked as each change was made");
        (taken, settings)
    }

    /// Takes back what a commit didn't use. Scraps hold data instead, unless they are the reserve's.
    pub fn return_log_space(&mut self, unused: ExtentSet) {
        let waste = Fit::usual(&self.settings, 0, self.items.open.greatest_cost).waste;
        let purse = &mut self.purse;
        for extent in unused.iter() {
            let adjoins = purse.log.contains(Extent { start: extent.end(), len: SECTOR });
            if adjoins || extent.len > waste || purse.on_reserve {
                purse.log.insert(extent)
            } else {
                purse.data.insert(extent)
            }
        }
    }
}

impl Core {
    /// Gets more space, after which the operation should run again.
    pub async fn get_space(&self, shortfall: Shortfall, effect: Effect) -> Result<()> {
        let purpose = match shortfall {
            Shortfall::Data => SpaceUse::Data,
            Shortfall::Log => SpaceUse::Log,
        };
        if self.ask(purpose).await? {
            return Ok(());
        }
        // Committing gives back what the open set frees, and what it holds in hand.
        if !self.with(|state| state.items.is_all_committed()) {
            return self.sync().await;
        }
        for _ in 0..if effect == Effect::Adds { 0 } else { RESERVE_TRIES } {
            if self.ask(if purpose == SpaceUse::Log { SpaceUse::Deleting } else { purpose }).await? {
                return Ok(());
            } else if purpose == SpaceUse::Data {
                break;
            }
            self.env.sleep(self.settings.heartbeat).await;
        }
        self.with(|state| state.meters.out_of_space += 1);
        Err(Error::NoSpace)
    }

    /// False if the volume is full.
    async fn ask(&self, purpose: SpaceUse) -> Result<bool> {
        let is_asking = |call: &Call| matches!(call, Call::Space(asked) if asked.purpose == purpose);
        let mut joined = false;
        let asking = self.wait(|state| {
            if state.link.awaits(is_asking) {
                joined = true;
                return None;
            }
            // If another's request has been answered meanwhile, that may have been enough.
            Some((!joined && state.life.is_some()).then(|| state.ask_for_space(purpose)))
        });
        let Some(answer) = asking.await? else { return Ok(true) };
        match answer.await {
            Ok(Reply::Full) => Ok(false),
            Ok(Reply::Refused(refusal)) => Err(Error::Refused(refusal.0)),
            _ => Ok(true),
        }
    }
}
