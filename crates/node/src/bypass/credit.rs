//! What a ring may spend while it is open.
//!
//! Nothing is set aside but inode numbers. Whoever else spends shuts the rings first, and their credit is
//! worked out again from what is left. A node that is pacing its writers gives none.
//!
//! Credit also bounds how long rings keep the node's mutex. All that it allows may have to be applied at once, so the
//! rings share one allowance however many they are. And once they have had more than half of the time, they get none.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use shoal_env::Instant;
use shoal_format::Ino;
use shoal_format::key::range;
use shoal_format::limits::{INODE_GROUP, SECTOR};
use shoal_format::lock::Intent;
use shoal_format::totals::Amount;
use shoal_ring::{Cost, Gate};

use super::{EVERYWHERE, MOST_LOOKS};
use crate::state::State;
use crate::txn::Effect;

/// For all rings together, but for the files, which are each one's. A ring is drained when half of its share is gone.
const MOST: Cost = Cost { files: 4 * INODE_GROUP, bytes: 512 << 10, sectors: 256, growth: 2 << 20 };

/// The most that all rings together can add to any quota on one credit.
pub const MOST_ADDED: Amount =
    Amount { files: (MOST.bytes / Cost::FILE) as i64, directories: 0, bytes: MOST.growth as i128 };

/// How far the rings may run ahead of their share of the time.
const BURST: Duration = Duration::from_millis(50);

/// The most that an inode costs, apart from the contents and attributes in it.
const INODE_COST: u64 = 600;
/// The most that any other item or entry of the index costs, if it came through a ring.
const GREATEST_COST: u64 = 4800;

impl State {
    pub(super) fn open_rings(&mut self) {
        let is_running = self.ending.is_none() && !self.leaving && !self.quotas.ends_leases();
        let is_in_the_way = std::mem::take(&mut self.rings.is_in_the_way);
        for at in 0..self.rings.all.len() {
            let ring = &mut self.rings.all[at];
            if !is_running || is_in_the_way {
                ring.end_names(EVERYWHERE, |lease| !is_running || lease.looks > MOST_LOOKS);
                ring.end_files(|_| !is_running);
            }
            if !ring.has_leases() {
                ring.shared.deadline.store(0, Relaxed);
                ring.steps.end(&ring.shared, EVERYWHERE, |_, _| true);
            }
            if ring.names.is_empty() { self.take_back_inos(at) } else { self.lend_inos(at) }
        }
        let count = self.rings.all.iter().filter(|ring| ring.has_leases()).count() as u64;
        if count == 0 {
            return;
        }
        let (now, date) = (self.env.now(), self.env.wall_time().0 as i64);
        let is_paced = self.admit(now).is_err() || self.rings.rested > now + BURST;
        let (bytes, sectors) =
            if is_paced { (0, 0) } else { (self.bytes_for(count), self.sectors_for(count)) };
        let growth = if self.quotas.are_none() { u32::MAX.into() } else { MOST.growth / count };
        let deadline = (self.lease_until - Instant::default()).as_nanos() as u64;
        for ring in self.rings.all.iter_mut().filter(|ring| ring.has_leases()) {
            ring.limit =
                ring.spent.plus(Cost { files: ring.inos.end.0 - ring.inos.start.0, bytes, sectors, growth });
            (ring.is_open, ring.openings, ring.opened) = (true, ring.openings + 1, date);
            let shared = &ring.shared;
            shared.set_credit(ring.spent, ring.limit);
            shared.first_ino.store(ring.inos.start.0.wrapping_sub(ring.spent.files), Relaxed);
            shared.is_paced.store(is_paced.into(), Relaxed);
            shared.deadline.store(deadline, Relaxed);
            shared.gate.store(Gate::open(ring.openings, ring.head).0, SeqCst);
        }
    }

    /// For each of so many rings.
    fn bytes_for(&mut self, rings: u64) -> u64 {
        let inode = INODE_COST + self.settings.inline_data_bytes + self.settings.inline_xattr_bytes;
        let greatest = GREATEST_COST.max(inode);
        // No call pays for its directory's inode, nor for the items that its transaction only replaces.
        let leases: u64 = self.rings.all.iter().map(|ring| ring.names.len() as u64).sum();
        let files = self.rings.all.iter().flat_map(|ring| ring.files.iter().flatten());
        let carried = files.filter(|file| file.is_carried).count() as u64;
        let unpaid = (leases + 2 * carried) * inode + 3 * greatest;
        let most = MOST.bytes.min(self.settings.commit_item_bytes).min(self.room_left(Effect::Adds)) / rings;
        let mut shares = (0..8).map(|halvings| most >> halvings);
        shares.find(|share| self.has_log_space(share * rings + unpaid, greatest)).unwrap_or(0)
    }

    fn sectors_for(&mut self, rings: u64) -> u64 {
        // Each may be an extent of its own in the commit's message.
        let most = (self.settings.commit_data_bytes / SECTOR).min(self.life().max_commit / 128);
        let share = MOST.sectors.min(most).min(self.purse.spare_data(Effect::Adds, 0) / SECTOR) / rings;
        if self.check_data_space(share * rings * SECTOR, Effect::Adds, 0).is_ok() { share } else { 0 }
    }

    fn lend_inos(&mut self, at: usize) {
        let held = self.rings.all[at].inos.clone();
        let Some(unused) = self.unused_inos.front().cloned() else {
            self.want_inos();
            return;
        };
        // The node's own operations need some too.
        let count = MOST.files.min((unused.end.0 - unused.start.0).div_ceil(2));
        if !held.is_empty() && (held.end != unused.start || held.end.0 - held.start.0 > count / 2) {
            return;
        }
        let more = unused.start..Ino(unused.start.0 + count);
        let keys = range::inodes(more.clone());
        if self.locks.use_now(&keys, Intent::Write, None, self.env.now()).is_some()
            && self.items.scan(&keys, 1).is_ok_and(|found| found.is_empty())
        {
            self.rings.all[at].inos = if held.is_empty() { more.start } else { held.start }..more.end;
            self.use_inos(more);
        }
    }

    pub(super) fn take_back_inos(&mut self, at: usize) {
        let inos = std::mem::replace(&mut self.rings.all[at].inos, Ino(0)..Ino(0));
        match self.unused_inos.front_mut() {
            _ if inos.is_empty() => {}
            Some(next) if next.start == inos.end => next.start = inos.start,
            _ => self.unused_inos.push_front(inos),
        }
    }
}
