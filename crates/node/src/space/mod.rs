//! The space and the inode numbers that the server has granted us, refilled ahead of need.
//!
//! Invariant: the log space at hand is enough for the run and the chunk of the open set. An operation
//! that would break that fails with "no space", so a commit never does.

mod credit;
mod fit;
mod holes;
mod inos;
mod leaving;
mod lent;
mod room;
mod slow;

use std::collections::BTreeSet;
use std::sync::Arc;

use shoal_env::{Instant, Mark};
use shoal_format::free::is_large;
use shoal_format::limits::SECTOR;
use shoal_format::wire::{Call, Reply, SpaceCall, SpaceUse};
use shoal_format::{Extent, ExtentSet, Settings};

use self::credit::Credit;
use self::fit::{Fit, for_crumbs};
use self::holes::Holes;
use crate::items::changes::Changes;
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
    /// How much of that is set aside for mapped holes, and how much came out of the server's reserve.
    pub holes: Holes,
    borrowed: u64,
    credit: Credit,
    /// Apart from data, so that runs, which are soon freed, leave large holes and not small ones.
    log: ExtentSet,
    /// Those whose log space is to be given back.
    slow_disks: BTreeSet<usize>,
    /// Below these, more is asked for without waiting. Zero while the volume is full.
    data_low: u64,
    log_low: u64,
    /// The log space came out of the server's reserve, and is only for deleting.
    on_reserve: bool,
    /// When an operation that may use the reserve last wanted space.
    last_deleting: Instant,
    /// The last grant of log space had extents that aren't large, and some grant had.
    is_in_crumbs: bool,
    has_had_crumbs: bool,
    /// The grants so far, by purpose.
    heard: [u64; 3],
    bytes_granted: u64,
    inos_granted: u64,
}

impl Purse {
    /// The bytes of data space that an operation may take. Only one that frees as much may have the reserve's.
    pub fn spare_data(&self, effect: Effect, set_aside_for_it: u64) -> u64 {
        let borrowed = if effect == Effect::Adds { self.borrowed } else { 0 };
        self.data.bytes().saturating_sub(self.holes.bytes() - set_aside_for_it + borrowed)
    }
}

/// What to ask the server for.
#[derive(Clone, Copy)]
enum Wish {
    /// In extents of this length at least.
    Grant(SpaceUse, u64),
    /// So many bytes for data, out of the reserve.
    Loan(u64),
}

#[derive(Clone, Copy)]
pub enum Shortfall {
    Data {
        bytes: u64,
    },
    Log {
        /// The shortest extent that is of use.
        crumb: u64,
        /// It would be shorter but for another operation's item in the open set.
        is_for_others: bool,
    },
    /// To merge the changes: see [`room`].
    Room,
    /// Likewise, for an operation that might have deleted something, but turns out to add.
    RoomToAdd,
    /// Likewise, if only its times take more bytes.
    RoomForTimes,
}

impl State {
    /// Checks that the open set can grow by items of `cost` in all, none above `greatest_cost`.
    pub fn check_log_space(&mut self, cost: u64, greatest_cost: u64, effect: Effect) -> Step<()> {
        if effect != Effect::Adds {
            self.purse.last_deleting = self.env.now();
        }
        let (open, log, own_greatest) = (&self.items.open, &self.purse.log, greatest_cost);
        let (cost, greatest_cost) = (open.cost + cost, open.greatest_cost.max(greatest_cost));
        let (usual, in_crumbs) =
            (Fit::usual(&self.settings, cost, greatest_cost), Fit::in_crumbs(cost, greatest_cost));
        let crumb = in_crumbs.shortest();
        let spare = match usual.spare(log) {
            Some(plenty) if plenty >= self.purse.log_low => Some(plenty),
            little => little.max(in_crumbs.spare(log)),
        };
        match spare {
            Some(spare) if !(self.purse.on_reserve && effect == Effect::Adds) => {
                if spare < self.purse.log_low && !self.is_returning_space() {
                    self.purse.log_low = 0;
                    drop(self.ask_for_space(Wish::Grant(SpaceUse::Log, crumb), false));
                }
                Ok(())
            }
            _ => {
                let is_for_others = crumb > Fit::in_crumbs(0, own_greatest).shortest();
                Miss::Space(Shortfall::Log { crumb, is_for_others }).stop()
            }
        }
    }

    /// The same for what adds to the volume.
    pub fn has_log_space(&mut self, cost: u64, greatest_cost: u64) -> bool {
        self.check_log_space(cost, greatest_cost, Effect::Adds).is_ok()
    }

    /// If log space comes in fragments, how many more the open set may need than an empty one.
    pub fn crumbs_needed(&self) -> u64 {
        if self.purse.is_in_crumbs {
            (Fit::in_crumbs(self.items.open.cost, 0).bytes - Fit::in_crumbs(0, 0).bytes) / SECTOR
        } else {
            0
        }
    }

    pub fn check_data_space(&mut self, bytes: u64, effect: Effect, set_aside: u64) -> Step<()> {
        if self.purse.spare_data(effect, set_aside) < bytes + self.purse.data_low {
            self.forget_unmapped_holes();
        }
        let at_hand = self.purse.spare_data(effect, set_aside);
        let Some(spare) = at_hand.checked_sub(bytes) else {
            return Miss::Space(Shortfall::Data { bytes: bytes - at_hand }).stop();
        };
        if spare < self.purse.data_low && !self.is_returning_space() {
            self.purse.data_low = 0;
            drop(self.ask_for_space(Wish::Grant(SpaceUse::Data, SECTOR), false));
        }
        Ok(())
    }

    fn ask_for_space(&mut self, wish: Wish, is_last_hope: bool) -> crate::session::link::Answer {
        // Grants double, so that a thousand nodes which write little don't hold gigabytes. One that
        // writes much gets enough to fill the next commit while this one is written.
        let bytes = self
            .purse
            .bytes_granted
            .min(self.settings.space_grant_bytes)
            .max(4 * self.items.uncommitted().map(Changes::data_bytes).max().unwrap_or(0));
        let bytes = bytes.max(FIRST_GRANT.min(self.settings.space_grant_bytes));
        let (purpose, bytes, crumb, is_loan) = match wish {
            Wish::Grant(purpose, crumb) => (purpose, bytes, crumb, false),
            Wish::Loan(bytes) => (SpaceUse::Data, bytes, SECTOR, true),
        };
        let heard = self.purse.heard[purpose as usize];
        self.link.call(
            Call::Space(SpaceCall { purpose, heard, bytes, crumb, is_loan, is_last_hope }),
            self.env.now(),
        )
    }

    pub fn receive_space(&mut self, SpaceCall { purpose, heard, is_loan, .. }: SpaceCall, reply: &Reply) {
        self.signals.progress.raise();
        if is_loan || purpose == SpaceUse::Deleting {
            self.purse.last_deleting = self.env.now();
        }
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
            (purse.data_low, purse.borrowed) =
                if is_loan { (0, purse.borrowed + space.bytes()) } else { (space.bytes() / 2, 0) };
        } else {
            purse.log.insert_all(space);
            purse.is_in_crumbs = !space.iter().all(is_large);
            purse.has_had_crumbs |= purse.is_in_crumbs;
            purse.on_reserve = purpose == SpaceUse::Deleting;
            purse.log_low = if purse.on_reserve { 0 } else { space.bytes() / 4 };
        }
    }

    /// Sets aside enough log space to commit `changes`, and gives the settings with which they fit it.
    pub fn take_log_space(&mut self, changes: &Changes) -> (ExtentSet, Arc<Settings>) {
        let (fit, settings) = match Fit::usual(&self.settings, changes.cost, changes.greatest_cost) {
            fit if fit.spare(&self.purse.log).is_some() => (fit, self.settings.clone()),
            _ => {
                self.env.mark(Mark::CommitInCrumbs);
                (Fit::in_crumbs(changes.cost, changes.greatest_cost), for_crumbs(&self.settings).into())
            }
        };
        (fit.take(&mut self.purse.log), settings)
    }

    /// Takes back what a commit didn't use. Scraps hold data instead, unless they are the reserve's, or were granted as such.
    pub fn return_log_space(&mut self, unused: ExtentSet) {
        let waste = Fit::usual(&self.settings, 0, self.items.open.greatest_cost).waste;
        let purse = &mut self.purse;
        for extent in unused.iter() {
            let adjoins = purse.log.contains(Extent { start: extent.end(), len: SECTOR });
            if adjoins || extent.len > waste || purse.on_reserve || purse.has_had_crumbs {
                purse.log.insert(extent)
            } else {
                purse.data.insert(extent)
            }
        }
    }
}

/// Such an operation has no reserve to fall back on. A read needs space only for the holes of a writable mapping.
fn takes_new_space(effect: Effect) -> bool {
    matches!(effect, Effect::Adds | Effect::Reads)
}

impl Core {
    /// Gets more space, after which the operation should run again.
    /// `since` is set at its first refusal.
    pub async fn get_space(
        &self,
        shortfall: Shortfall,
        effect: Effect,
        since: &mut Option<Instant>,
    ) -> Result<()> {
        let effect = if matches!(shortfall, Shortfall::RoomToAdd | Shortfall::RoomForTimes) {
            Effect::Adds
        } else {
            effect
        };
        let (steps, had_changes) =
            self.with(|state| (state.orphans.steps(), !state.items.is_all_committed()));
        match self.get_space_now(shortfall, effect).await {
            Err(Error::NoSpace) => {
                let since = *since.get_or_insert(self.env.now());
                // Those changes have been committed by now, but perhaps only after the leader refused us.
                if takes_new_space(effect)
                    && self.with(|state| state.has_patience(since))
                    && (had_changes || self.wait_for_freeing(steps, since).await?)
                {
                    return Ok(());
                }
                self.with(|state| state.meters.out_of_space += 1);
                Err(Error::NoSpace)
            }
            got => got,
        }
    }

    async fn get_space_now(&self, shortfall: Shortfall, effect: Effect) -> Result<()> {
        let (usual, from_reserve, is_for_others) = match shortfall {
            Shortfall::Data { bytes } => (Wish::Grant(SpaceUse::Data, SECTOR), Wish::Loan(bytes), false),
            Shortfall::Log { crumb, is_for_others } => {
                (Wish::Grant(SpaceUse::Log, crumb), Wish::Grant(SpaceUse::Deleting, crumb), is_for_others)
            }
            Shortfall::Room | Shortfall::RoomToAdd => return self.get_room(effect).await,
            Shortfall::RoomForTimes => return self.get_room_for_times().await,
        };
        let is_last_hope = takes_new_space(effect);
        let asking = self.ask(usual, is_last_hope);
        // The leader may keep a call that adds waiting for long, and one that has the reserve needn't wait with it.
        let may_wait = |call: &Call| matches!(call, Call::Space(asked) if asked.is_last_hope);
        let is_granted = if !is_last_hope && self.with(|state| state.link.awaits(may_wait)) {
            self.env.timeout(self.settings.heartbeat, asking).await.unwrap_or(Ok(false))
        } else {
            asking.await
        };
        if is_granted? {
            return Ok(());
        }
        // Committing gives back what the open set frees, and what it holds in hand.
        if is_for_others || !self.with(|state| state.items.is_all_committed()) {
            return self.sync().await;
        }
        for _ in 0..if matches!(effect, Effect::Deletes | Effect::Tidies) { RESERVE_TRIES } else { 0 } {
            if self.ask(from_reserve, false).await? {
                return Ok(());
            }
            self.env.sleep(self.settings.heartbeat).await;
        }
        Err(Error::NoSpace)
    }

    /// False if the volume is full.
    async fn ask(&self, wish: Wish, is_last_hope: bool) -> Result<bool> {
        let purpose = if let Wish::Grant(purpose, _) = wish { purpose } else { SpaceUse::Data };
        let is_asking = |call: &Call| match call {
            Call::Space(asked) => asked.purpose == purpose,
            other => matches!(other, Call::ReturnSpace { .. }),
        };
        let mut joined = false;
        let asking = self.wait(|state| {
            if state.link.awaits(is_asking) {
                joined = true;
                return None;
            }
            // If another's request has been answered meanwhile, that may have been enough.
            Some((!joined && state.life.is_some()).then(|| state.ask_for_space(wish, is_last_hope)))
        });
        let Some(answer) = asking.await? else { return Ok(true) };
        match answer.await {
            Ok(Reply::Full) => Ok(false),
            Ok(Reply::Refused(refusal)) => Err(Error::Refused(refusal.0)),
            _ => Ok(true),
        }
    }
}
