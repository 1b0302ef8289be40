//! The space and the inode numbers that the server has granted us, refilled ahead of need.
//!
//! Invariant: the log space at hand is enough for the run and the chunk of the open set. An operation
//! that would break that fails with "no space", so a commit never does.

use std::ops::Range;

use shoal_format::key::range;
use shoal_format::limits::{INODE_GROUP, SECTOR};
use shoal_format::wire::{Call, Reply, SpaceCall, SpaceUse};
use shoal_format::{Extent, ExtentSet, Ino, Key};

use crate::items::Changes;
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
    /// What may go unused at the end of each extent: one page, with its largest item.
    fn waste(&self, greatest_cost: u64) -> u64 {
        self.settings.page_bytes + 3 * greatest_cost.min(8 << 10) + greatest_cost + 2 * SECTOR
    }

    /// The most that changes of this cost take on the disk, padding included.
    fn footprint(&self, cost: u64) -> u64 {
        // Pages of a few hundred bytes, which only tests use, are mostly pointers and separators.
        let factor = if self.settings.page_bytes < SECTOR { 2 } else { 1 };
        cost * factor + cost / 8 + 4 * SECTOR
    }

    /// Checks that the open set can grow by items of `cost` in all, none above `greatest_cost`.
    pub fn check_log_space(&mut self, cost: u64, greatest_cost: u64, effect: Effect) -> Step<()> {
        let (open, log) = (&self.items.open, &self.purse.log);
        let usable =
            log.bytes().saturating_sub(log.len() as u64 * self.waste(open.greatest_cost.max(greatest_cost)));
        match usable.checked_sub(self.footprint(open.cost + cost)) {
            Some(spare) if !(self.purse.on_reserve && effect == Effect::Adds) => {
                if spare < self.purse.log_low {
                    self.purse.log_low = 0;
                    drop(self.ask_for_space(SpaceUse::Log));
                }
                Ok(())
            }
            _ => Miss::Space(Shortfall::Log).stop(),
        }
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
            .max(4 * self.items.open.data_bytes());
        let bytes = bytes.max(FIRST_GRANT.min(self.settings.space_grant_bytes));
        let heard = self.purse.heard[purpose as usize];
        self.link.call(Call::Space(SpaceCall { purpose, heard, bytes }), self.env.now())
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

    /// Sets aside enough log space to commit `changes`.
    pub fn take_log_space(&mut self, changes: &Changes) -> ExtentSet {
        let (waste, mut needed) = (self.waste(changes.greatest_cost), self.footprint(changes.cost));
        let mut taken = ExtentSet::default();
        while needed > 0
            && let Some(extent) = self.purse.log.take_front((needed + waste).next_multiple_of(SECTOR))
        {
            needed = needed.saturating_sub(extent.len.saturating_sub(waste));
            taken.insert(extent);
        }
        assert_eq!(needed, 0, "the space was checked as each change was made");
        taken
    }

    /// Takes back what a commit didn't use.
    ///
    /// Scraps would count against the open set, each by more than its length, so they hold data
    /// instead. Whatever goes back into the log must only add to what is usable there.
    pub fn return_log_space(&mut self, unused: ExtentSet) {
        let waste = self.waste(self.items.open.greatest_cost);
        let purse = &mut self.purse;
        for extent in unused.iter() {
            let adjoins = purse.log.contains(Extent { start: extent.end(), len: SECTOR });
            if adjoins || extent.len > waste { purse.log.insert(extent) } else { purse.data.insert(extent) }
        }
    }

    /// Whether an inode number is at hand. If not, asks for more.
    pub fn want_inos(&mut self) -> bool {
        if self.unused_inos.is_empty() {
            self.ask_for_inos();
        }
        !self.unused_inos.is_empty() || self.life.is_none()
    }

    fn ask_for_inos(&mut self) {
        if self.life.is_some() && !self.link.awaits(|call| matches!(call, Call::Inodes { .. })) {
            // Doubling keeps the numbers dense, though a node that goes away takes some with it.
            let count = self.purse.inos_granted.max(INODE_GROUP).min(self.settings.inode_grant);
            drop(self.link.call(Call::Inodes { count }, self.env.now()));
        }
    }

    pub fn receive_inos(&mut self, inos: Range<Ino>) {
        self.purse.inos_granted += inos.end.0 - inos.start.0;
        self.items.know(range::inodes(inos.clone()));
        // Each piece then falls idle soon after it is used up.
        self.locks.split_at(
            (inos.start.0..inos.end.0).step_by(4 * INODE_GROUP as usize).map(|ino| Key::inode(Ino(ino))),
        );
        self.unused_inos.push_back(inos);
        self.signals.progress.raise();
    }

    pub fn use_ino(&mut self, ino: Ino) {
        let inos = self.unused_inos.front_mut().expect("the number came from here");
        assert_eq!(inos.start, ino);
        inos.start = ino.next();
        if inos.is_empty() {
            self.unused_inos.pop_front();
        }
        // Asked for once, as the last range runs down past a mark that even the smallest one has.
        let mark = (self.purse.inos_granted.min(self.settings.inode_grant) / 4).max(1);
        if self.unused_inos.len() == 1 && self.unused_inos[0].end.0 - self.unused_inos[0].start.0 == mark {
            self.ask_for_inos();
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
