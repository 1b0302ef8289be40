//! One run of an operation. Its changes join the open set all together, or not at all.

use shoal_format::limits::SECTOR;
use shoal_format::lock::Intent;
use shoal_format::snapshot::Problem;
use shoal_format::{Extent, Ino, Kind, Timestamp};

use super::op::Op;
use super::{Effect, Miss, Step, Stop, Txn};
use crate::Error;
use crate::commit::pacing::FREED_COST;
use crate::items::changes;
use crate::search::Bearing;
use crate::state::{Core, State};

impl<'a> Txn<'a> {
    pub(super) fn new(state: &'a mut State, op: &'a Op<'a>) -> Self {
        let now = state.env.now();
        if let Some((cause, since)) = op.waiting {
            state.meters.waited[cause as usize] += now - since;
        }
        let (used, writes, tags, sectors, rewritten, freed, sequels) = Default::default();
        let passes_recall = op.pages_of.filter(|ino| state.lets_truncations_pass(*ino));
        Self {
            state,
            now,
            op,
            effect: Effect::Adds,
            filled: None,
            used,
            writes,
            tags,
            sectors,
            rewritten,
            freed,
            inodes: 0,
            sums: Default::default(),
            liability: Default::default(),
            former_dirs: Default::default(),
            passes_recall,
            reshapes: false,
            touched_by: None,
            can_be_undone: false,
            fills_pages: false,
            passes_queue: false,
            resized: None,
            sequels,
            leased: None,
        }
    }

    pub(super) fn run<T>(&mut self, effect: Effect, body: &mut impl FnMut(&mut Txn) -> Step<T>) -> Step<T> {
        self.effect = effect;
        self.state.check_alive()?;
        if self.state.leaving {
            return Err(Error::Left.into());
        }
        if effect != Effect::Reads && self.state.snapshots.is_view {
            return Err(Problem::ReadOnly.into());
        }
        if !self.state.has_lease(self.now) {
            return Miss::Lease.stop();
        }
        // It was admitted just before the barrier. On a node that is always short of room it would never get past both.
        let is_admitted = self.op.barrier.is_open() && self.state.snapshots.paused_by.is_none();
        if effect != Effect::Reads && !is_admitted && !self.state.skips_backlog(self.op.pages_of) {
            self.state.admit(self.now)?;
        }
        let output = body(self);
        let (used, written) =
            (self.used.iter().map(|(keys, _)| keys), self.writes.iter().map(|(key, _)| key));
        self.state.rings.yield_to(used, written);
        let output = output?;
        if !self.writes.is_empty() {
            self.check_quotas(self.op.has_settled_quotas)?;
            self.state.check_room(effect)?;
        }
        self.finish(effect, output)
    }

    fn finish<T>(&mut self, effect: Effect, output: T) -> Step<T> {
        if !self.writes.is_empty() {
            debug_assert!(effect != Effect::Reads);
            let bearing = self.bearing()?;
            for place in &bearing.places {
                self.state.locks.use_now(&place.only(), Intent::Read, None, self.now);
            }
            self.apply(effect)?;
            super::unmade::note_change();
            self.state.note_bearing(bearing);
        }
        if let Some((ino, from, to)) = self.resized {
            self.state.resized(ino, from, to);
        }
        self.sequels.drain(..).for_each(|(sequel, ino)| sequel(self.state, ino));
        self.state.meters.operations += 1;
        Ok(output)
    }

    fn bearing(&self) -> Step<Bearing> {
        // Chores change nothing that a search goes by, and a repair may meet inodes that make no sense.
        if self.effect == Effect::Tidies || self.state.is_repairing {
            return Ok(Bearing::default());
        }
        let writes = self.writes.iter().map(|(key, value)| (key, value.as_deref()));
        let bearing = self.state.bearing_of(writes, self.reshapes)?;
        if !bearing.lacking.is_empty() && bearing.dirs.is_empty() && self.op.levels_left > 0 {
            Miss::Surroundings(bearing.lacking).stop()
        } else if self.op.barrier.is_passed(&bearing.dirs) {
            Ok(bearing)
        } else {
            Miss::Barrier(bearing.dirs).stop()
        }
    }

    fn apply(&mut self, effect: Effect) -> Step<()> {
        let item_costs = self.writes.iter().map(|(key, value)| changes::cost(key, value.as_ref()));
        let costs = item_costs.chain(self.tags.iter().map(|(tag, ..)| changes::tag_cost(tag)));
        let (sum, greatest) = costs.fold((0, 0), |(sum, greatest), cost| (sum + cost, cost.max(greatest)));
        let state = &mut *self.state;
        state.check_log_space(sum, greatest, effect)?;

        // From here on, nothing can fail.
        for (key, _) in self.writes.iter().filter(|(key, _)| key.kind == Kind::Inode) {
            let asker = self.touched_by.filter(|&(ino, thread)| ino == key.ino && thread != 0);
            state.change_lent(key.ino, asker.map(|(_, thread)| thread));
        }
        state.meters.inodes_made += self.inodes.max(0) as u64;
        state.meters.inodes_deleted += (-self.inodes).max(0) as u64;
        state.meters.tag_entries += self.tags.len() as u64;
        state.meters.data_bytes += (self.sectors.len() + self.rewritten.len()) as u64 * SECTOR;
        let was_empty = state.items.open.is_empty();
        let can_be_undone = self.can_be_undone && self.sums.is_empty() && self.tags.is_empty();
        self.writes.iter().for_each(|(key, _)| state.items.open.note_author(key.ino, can_be_undone));
        let mut grown: u64 = self.writes.drain(..).map(|(key, value)| state.items.set(key, value)).sum();
        let open = &mut state.items.open;
        if was_empty {
            open.since = self.now;
        }
        grown += self.tags.drain(..).map(|entry| open.add_tag(entry)).sum::<u64>();
        self.sectors.drain(..).for_each(|(ptr, sector)| open.add_sector(ptr, sector));
        self.rewritten.drain(..).for_each(|(ptr, sector)| open.rewrite_sector(ptr, sector));
        let pieces = open.freed.len();
        for ptr in self.freed.drain(..) {
            state.purse.data.extend(open.free_sector(ptr));
        }
        grown += open.freed.len().saturating_sub(pieces) as u64 * FREED_COST;
        open.inodes += self.inodes;
        self.sums.iter().for_each(|(line, amount)| open.sums.add(*line, *amount));
        state.quotas.add_own(self.sums.iter().copied());
        open.reshapes |= self.reshapes;
        open.are_owed |= effect != Effect::Tidies && !self.can_be_undone;
        if let Some((ino, numbers)) = self.filled.take() {
            state.fill_holes(ino, numbers);
        }
        state.charge(grown, self.now);
        if was_empty || state.is_commit_due_by_size() || state.has_data_to_send() {
            state.signals.commit_wanted.raise();
        }
        Ok(())
    }
}

impl State {
    /// Runs calls that a program made at `time` under a lease on `ino`, or on its name. They have been admitted
    /// already, and it is too late to ask whether our own lease is over: the disks will refuse their commit if it is.
    pub fn transact_leased(
        &mut self,
        core: &Core,
        ino: Ino,
        time: Timestamp,
        body: impl FnOnce(&mut Txn) -> Step<()>,
    ) -> Result<(), String> {
        let op = Op::new(core, None);
        let mut txn = Txn::new(self, &op);
        txn.leased = Some((ino, time));
        let made = body(&mut txn);
        debug_assert!(txn.check_quotas(false).is_ok(), "a ring's credit was more than a quota had left");
        // The volume may have filled since the credit was given, and the space at hand count as the reserve's.
        made.and_then(|()| txn.finish(Effect::Deletes, ())).map_err(|stop| match stop {
            Stop::Failed(error) => error.to_string(),
            Stop::Missed(miss) => format!("it would wait for: {:?}", miss.cause(txn.state)),
        })
    }
}

impl Drop for Txn<'_> {
    /// Any sectors still here belong to a run that didn't succeed.
    fn drop(&mut self) {
        self.state.purse.data.extend(self.sectors.iter().map(|(ptr, _)| Extent::covering(ptr.addr, SECTOR)));
    }
}
