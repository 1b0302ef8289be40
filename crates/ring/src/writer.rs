//! The program's end of a ring. It never waits, allocates or calls the kernel.
//!
//! Every answer rests on what was read between two looks at an open gate that had the same value. The second
//! look is the compare-and-swap, if there is a call to publish.

use std::sync::atomic::Ordering::{Acquire, Relaxed, SeqCst};
use std::sync::atomic::fence;

use crate::{Call, Cost, FILES, File, Gate, LEASES, RING_WORDS, Record, Shared, Terms, Wish};

/// After this many wishes in a row that did no good, only one file in 2⁶ comes with a wish.
const MOST_FAILURES: u8 = 6;

pub trait Clock {
    /// Nanoseconds, as [`Shared::deadline`] counts them.
    fn uptime(&self) -> u64;
    /// Nanoseconds since 1970.
    fn date(&self) -> i64;
}

/// Why a call wasn't taken. Nothing has been done.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Refusal {
    /// Make it through the mount.
    Mount,
    /// The same, or ring the bell and try again once the node has looked.
    Busy,
}

/// A directory, and the mount through which it was reached. Another mount may have other rules.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Directory {
    pub mount: u64,
    pub ino: u64,
}

/// How wishes have done in some directories.
#[derive(Clone, Copy, Default)]
struct Luck {
    failures: u8,
    skips: u8,
    /// The last of them to have had a permit, or a `mkdir` without one.
    permit: (Directory, Option<Permit>),
}

/// One that the node has noted. It may have run out.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Permit {
    pub serial: u32,
    pub makes_directories: bool,
}

pub struct Writer {
    spent: Cost,
    files: [Option<File>; FILES],
    /// What each slot was last wished for, and the serial of that wish.
    leases: [(Directory, u32); LEASES],
    /// How many names we have added to each slot's filter.
    added: [usize; LEASES],
    /// The slot that is tried first.
    last_used: usize,
    next_file: usize,
    next_lease: usize,
    last_serial: u32,
    luck: [Luck; 1021],
}

impl Default for Writer {
    fn default() -> Self {
        let (spent, files, next_file, next_lease, last_serial) = Default::default();
        let (leases, luck) = ([Default::default(); _], [Luck::default(); _]);
        Self { spent, files, leases, added: [0; _], last_used: 0, next_file, next_lease, last_serial, luck }
    }
}

impl Writer {
    /// As it was last known. [`Writer::confirm`] says whether that is still so.
    pub fn file(&self, slot: usize) -> &File {
        self.files[slot].as_ref().expect("slots come from `create` and `find`")
    }

    pub fn is_leased(&self, shared: &Shared, slot: usize) -> bool {
        self.files[slot].as_ref().is_some_and(|file| shared.ended[slot].load(SeqCst) != file.ino)
    }

    fn is_running(&self, shared: &Shared, lease: usize) -> bool {
        let (_, serial) = self.leases[lease];
        serial != 0 && shared.lease(lease).serial.load(SeqCst) == serial
    }

    fn lease_on(&self, shared: &Shared, dir: Directory, name: &[u8]) -> Result<(usize, Terms), Refusal> {
        let slots = [self.last_used].into_iter().chain(0..LEASES);
        let running = slots.filter(|lease| self.leases[*lease].0 == dir && self.is_running(shared, *lease));
        let mut terms = running.map(|lease| (lease, shared.lease(lease).terms()));
        terms.find(|(_, terms)| terms.dir == dir.ino && terms.cover(name)).ok_or(Refusal::Mount)
    }

    fn vacancy(&self, shared: &Shared, dir: Directory, name: &[u8]) -> Result<(usize, Terms), Refusal> {
        let (lease, terms) = self.lease_on(shared, dir, name)?;
        if shared.lease(lease).may_be_taken(name) { Err(Refusal::Mount) } else { Ok((lease, terms)) }
    }

    fn take(&mut self, shared: &Shared, lease: usize, name: &[u8]) {
        shared.lease(lease).take(name);
        (self.added[lease], self.last_used) = (self.added[lease] + 1, lease);
    }

    /// Makes a file, and gives its slot.
    pub fn create(
        &mut self,
        shared: &Shared,
        clock: &impl Clock,
        (dir, name): (Directory, &[u8]),
        mode: u16,
        is_open: bool,
    ) -> Result<usize, Refusal> {
        let (gate, open) = (shared.gate(), shared.open.load(Relaxed));
        let (lease, terms) = self.vacancy(shared, dir, name)?;
        let mut slots = (self.next_file..).take(FILES).map(|slot| slot % FILES);
        let slot = slots.find(|slot| open & 1 << slot == 0).ok_or(Refusal::Mount)?;
        let (ino, time) = (shared.first_ino.load(Relaxed).wrapping_add(self.spent.files), clock.date());
        let (file, cost) = File::new(&terms, ino, name, mode, time).ok_or(Refusal::Mount)?;
        // The node must never find the file there and closed.
        shared.open.fetch_or(u32::from(is_open) << slot, SeqCst);
        let record = Record { slot, time, call: Call::Create { lease, name, mode } };
        self.publish(shared, clock, gate, &record, cost).inspect_err(|_| self.close(shared, slot))?;
        self.take(shared, lease, name);
        (self.files[slot], self.next_file) = (Some(file), slot + 1);
        let luck = self.luck_in(dir);
        (luck.failures, luck.skips) = (luck.failures.saturating_sub(2), 0);
        Ok(slot)
    }

    /// Any call but a create or a rename.
    pub fn change(
        &mut self,
        shared: &Shared,
        clock: &impl Clock,
        slot: usize,
        call: Call,
    ) -> Result<(), Refusal> {
        self.change_at(shared, clock, shared.gate(), slot, call)
    }

    pub fn rename(
        &mut self,
        shared: &Shared,
        clock: &impl Clock,
        slot: usize,
        (dir, name): (Directory, &[u8]),
    ) -> Result<(), Refusal> {
        let gate = shared.gate();
        let (lease, terms) = self.vacancy(shared, dir, name)?;
        if self.file(slot).dir != dir.ino || !terms.cover(self.file(slot).name.get()) {
            return Err(Refusal::Mount);
        }
        self.change_at(shared, clock, gate, slot, Call::Rename { lease, name })?;
        self.take(shared, lease, name);
        Ok(())
    }

    fn change_at(
        &mut self,
        shared: &Shared,
        clock: &impl Clock,
        gate: Gate,
        slot: usize,
        call: Call,
    ) -> Result<(), Refusal> {
        let mut file = *self.is_leased(shared, slot).then(|| self.file(slot)).ok_or(Refusal::Mount)?;
        let time = clock.date();
        let cost = file.apply(&call, time, shared.inline_bytes.load(Relaxed)).ok_or(Refusal::Mount)?;
        // Other nodes' searches know of the file, so a call that may hide it must wait for a commit.
        let rights = |file: &File| (file.mode & 0o444, file.uid, file.gid);
        if shared.committed[slot].load(SeqCst) == file.ino && rights(&file) != rights(self.file(slot)) {
            return Err(Refusal::Mount);
        }
        self.publish(shared, clock, gate, &Record { slot, time, call }, cost)?;
        self.files[slot] = Some(file);
        Ok(())
    }

    fn publish(
        &mut self,
        shared: &Shared,
        clock: &impl Clock,
        gate: Gate,
        record: &Record,
        cost: Cost,
    ) -> Result<(), Refusal> {
        let (unread, spent) = (gate.words_after(shared.head.load(Acquire)), self.spent.plus(cost));
        let [read, limit] = shared.credit();
        if !spent.is_within(limit) || unread + record.call.words() > RING_WORDS {
            // The node reads the calls while the gate is open, and renews the credit only after it has applied them.
            let is_renewed = read == self.spent;
            check(shared, clock, gate)?;
            let may_improve = unread > 0 || !is_renewed || shared.is_paced.load(Relaxed) != 0;
            return Err(if may_improve { Refusal::Busy } else { Refusal::Mount });
        }
        record.write(shared, gate.position());
        check(shared, clock, gate)?;
        let moved = gate.advanced(record.call.words());
        shared.gate.compare_exchange(gate.0, moved.0, SeqCst, SeqCst).map_err(|_| Refusal::Busy)?;
        self.spent = spent;
        Ok(())
    }

    /// Whether to wake the node now, so that it has made room before we need any.
    pub fn should_ring(&self, shared: &Shared) -> bool {
        let [read, limit] = shared.credit();
        let is_half_gone = |part: fn(Cost) -> u64| {
            part(self.spent) > part(read) && 2 * part(self.spent) >= part(read) + part(limit)
        };
        is_half_gone(|cost| cost.bytes)
            || is_half_gone(|cost| cost.sectors)
            || is_half_gone(|cost| cost.growth)
            || shared.gate().words_after(shared.head.load(Relaxed)) > RING_WORDS / 2
    }

    /// The leased file that has this name, or `None` if nothing has.
    pub fn find(
        &self,
        shared: &Shared,
        clock: &impl Clock,
        (dir, name): (Directory, &[u8]),
    ) -> Result<Option<usize>, Refusal> {
        let gate = shared.gate();
        let (lease, _) = self.lease_on(shared, dir, name)?;
        let is_there = |file: &File| file.dir == dir.ino && file.name.get() == name;
        let found = (0..FILES).find(|slot| self.is_leased(shared, *slot) && is_there(self.file(*slot)));
        if found.is_none() && shared.lease(lease).may_be_taken(name) {
            return Err(Refusal::Mount);
        }
        check(shared, clock, gate).map(|()| found)
    }

    /// Succeeds if [`Writer::file`] is true of this moment.
    pub fn confirm(&self, shared: &Shared, clock: &impl Clock, slot: usize) -> Result<(), Refusal> {
        let gate = shared.gate();
        if self.is_leased(shared, slot) { check(shared, clock, gate) } else { Err(Refusal::Mount) }
    }

    /// Keeps a file from being deleted until [`Writer::close`], however often it is opened.
    pub fn open(&self, shared: &Shared, clock: &impl Clock, slot: usize) -> Result<(), Refusal> {
        // The node shuts the gate and then reads the bits. We set ours and then read the gate.
        let before = shared.open.fetch_or(1 << slot, SeqCst);
        self.confirm(shared, clock, slot).inspect_err(|_| shared.open.store(before, SeqCst))
    }

    pub fn close(&self, shared: &Shared, slot: usize) {
        shared.open.fetch_and(!(1 << slot), SeqCst);
    }

    /// For a file that couldn't be made here. Gives what to ask with, if the names around it are worth asking for.
    pub fn wish(
        &mut self,
        shared: &Shared,
        (dir, name): (Directory, &[u8]),
    ) -> Option<(Wish, Option<Permit>)> {
        // A new lease would be no better, unless this one's filter has filled.
        let has_room = |(lease, _): (usize, _)| self.added[lease] < shared.lease(lease).room();
        if self.lease_on(shared, dir, name).is_ok_and(has_room) {
            return None;
        }
        let luck = self.luck_in(dir);
        if luck.skips > 0 {
            luck.skips -= 1;
            return None;
        }
        (luck.skips, luck.failures) = ((1 << luck.failures) - 1, (luck.failures + 1).min(MOST_FAILURES));
        let permit = luck.permit.1.filter(|_| luck.permit.0 == dir);
        Some((self.new_wish(shared, dir), permit))
    }

    /// The same for a new directory in `dir`. The first isn't worth its probes.
    pub fn wish_beneath(&mut self, shared: &Shared, dir: Directory) -> Option<(Wish, Option<Permit>)> {
        let (last, permit) = self.luck_in(dir).permit;
        if last != dir {
            self.luck_in(dir).permit = (dir, None);
            return None;
        }
        Some((self.new_wish(shared, dir), permit.filter(|permit| permit.makes_directories)))
    }

    fn new_wish(&mut self, shared: &Shared, dir: Directory) -> Wish {
        let mut slots = (self.next_lease..).take(LEASES).map(|slot| slot % LEASES);
        let slot = slots.find(|slot| !self.is_running(shared, *slot)).unwrap_or(self.next_lease % LEASES);
        self.last_serial = self.last_serial.checked_add(1).unwrap_or(1);
        (self.leases[slot], self.added[slot], self.next_lease) = ((dir, self.last_serial), 0, slot + 1);
        Wish { slot, serial: self.last_serial }
    }

    /// The permit holds in each of `dirs`, and the lease is on the last. Neither counts if leases were forgotten meanwhile.
    pub fn note_permit(&mut self, wish: Wish, dirs: impl IntoIterator<Item = Directory>, permit: Permit) {
        if self.leases[wish.slot].1 == wish.serial {
            for dir in dirs {
                (self.luck_in(dir).permit, self.leases[wish.slot].0) = ((dir, Some(permit)), dir);
            }
        }
    }

    /// For when what the kernel judged them by has changed, such as the umask.
    pub fn forget_leases(&mut self) {
        self.leases.fill(Default::default());
        self.luck.iter_mut().for_each(|luck| luck.permit = Default::default());
    }

    fn luck_in(&mut self, dir: Directory) -> &mut Luck {
        let count = self.luck.len();
        &mut self.luck[dir.ino as usize % count]
    }
}

/// Whether all that has been read since `gate` was is still true, and the node may still speak for it.
fn check(shared: &Shared, clock: &impl Clock, gate: Gate) -> Result<(), Refusal> {
    if !shared.is_kept() || clock.uptime() >= shared.deadline.load(Relaxed) {
        return Err(Refusal::Mount);
    }
    fence(Acquire);
    if gate.is_shut() || shared.gate() != gate { Err(Refusal::Busy) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Stopped;

    impl Clock for Stopped {
        fn uptime(&self) -> u64 {
            0
        }

        fn date(&self) -> i64 {
            0
        }
    }

    #[test]
    fn a_call_without_credit_waits_until_the_node_has_applied_what_it_has_read() {
        let (shared, mut writer, cost) =
            (Shared::boxed(), Writer::default(), Cost { files: 1, ..Cost::default() });
        let record = Record { slot: 0, time: 0, call: Call::Chmod { mode: 0 } };
        let mut publish = || writer.publish(&shared, &Stopped, shared.gate(), &record, cost);
        shared.keeper.store(1, SeqCst);
        shared.deadline.store(1, SeqCst);
        shared.set_credit(Cost::default(), cost);
        shared.gate.store(Gate::open(1, 0).0, SeqCst);
        assert_eq!([publish(), publish()], [Ok(()), Err(Refusal::Busy)]);
        shared.head.store(shared.gate().position(), SeqCst);
        assert_eq!(publish(), Err(Refusal::Busy));
        shared.set_credit(cost, cost);
        assert_eq!(publish(), Err(Refusal::Mount));
    }
}
