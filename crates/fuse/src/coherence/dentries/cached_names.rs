//! The names of directories that the kernel may use without asking, and which are worth that (`coherence/dentries/name_timeouts.rs`).
//!
//! A *loan* is a timeout on a name. It can't be ended early, so whoever changes that name waits for it. Loans therefore
//! begin short, grow only while a name stays in use, and stop for a while once anybody has had to wait.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use parking_lot::Mutex;
use shoal_env::{Instant, Signal};
use shoal_format::Ino;

use super::mirror::Place;

const SHORTEST: Duration = Duration::from_millis(50);
const LONGEST: Duration = Duration::from_millis(400);
/// A loan costs about as much as so many lookups. They must come within twice the shortest.
const HOT: u32 = 12;
/// After a wait, nothing is lent for so many times as long as that loan.
const REST: u32 = 40;
/// Every recall goes through the loans' pins.
const MAX_LOANS: usize = 128;
const MAX_COUNTED: usize = 4096;

#[derive(Default)]
pub struct LentNames {
    tables: Mutex<Tables>,
    ended: Signal,
}

#[derive(Default)]
struct Tables {
    uses: HashMap<Ino, Use, foldhash::fast::FixedState>,
    /// By serial.
    loans: BTreeMap<u64, Loan>,
    last_serial: u64,
    /// Our kernel has asked to change these.
    changing: Vec<Place>,
    rests_until: Instant,
    /// Names that a call may have gone by and still have locked, each with the end of its last loan.
    lent: BTreeMap<Place, (Ino, Instant)>,
    /// The inverse.
    places: BTreeMap<Ino, Place>,
}

#[derive(Default)]
struct Use {
    lookups: u32,
    since: Instant,
    /// The last loan's length, and when it runs out.
    last: (Duration, Instant),
    /// The thread whose lookup has made a loan due.
    due_for: Option<u32>,
}

struct Loan {
    place: Place,
    ino: Ino,
    time: Duration,
    /// Our thread whose next lookup is to get it, and until when the name's lock is surely ours.
    taker: Option<(u32, Instant)>,
    is_given: bool,
}

impl Loan {
    fn is_overdue(&self, now: Instant) -> bool {
        self.is_given && self.taker.is_some_and(|(_, sure_until)| now >= sure_until)
    }
}

/// No loan of this name begins until it is dropped.
pub struct Changing<'a>(&'a LentNames, Place);

impl Drop for Changing<'_> {
    fn drop(&mut self) {
        let changing = &mut self.0.tables.lock().changing;
        changing.iter().position(|place| *place == self.1).map(|at| changing.swap_remove(at));
    }
}

impl Tables {
    fn is_live(&self, place: &Place) -> bool {
        self.loans.values().any(|loan| loan.is_given && loan.place == *place)
    }

    fn forget(&mut self, ino: Ino) {
        self.places.remove(&ino).and_then(|place| self.lent.remove(&place));
    }
}

impl LentNames {
    /// A program's thread has found this directory.
    pub fn note_lookup(&self, ino: Ino, thread: u32, now: Instant) {
        let uses = &mut self.tables.lock().uses;
        if uses.len() >= MAX_COUNTED {
            uses.clear();
        }
        let used = uses.entry(ino).or_default();
        if now - used.since > 2 * SHORTEST {
            (used.lookups, used.since) = (0, now);
        }
        used.lookups += 1;
        let has_just_run_out = (used.last.1..used.last.1 + SHORTEST / 2).contains(&now);
        used.due_for = (used.lookups >= HOT || has_just_run_out).then_some(thread);
    }

    /// Gives a serial and a length, if a loan is due. [`Self::end`] must follow.
    pub fn begin(
        &self,
        (ino, thread): (Ino, u32),
        now: Instant,
        place: impl FnOnce() -> Option<Place>,
    ) -> Option<(u64, Place, Duration)> {
        let Tables { uses, loans, last_serial, changing, rests_until, .. } = &mut *self.tables.lock();
        let used = uses.get_mut(&ino)?;
        used.due_for.take_if(|due_for| *due_for == thread)?;
        let is_under_way = loans.values().any(|loan| loan.ino == ino && !loan.is_given);
        if now < *rests_until || loans.len() >= MAX_LOANS || is_under_way {
            return None;
        }
        let place = place().filter(|place| !changing.contains(place))?;
        let earned = if now < used.last.1 + 4 * SHORTEST { 2 * used.last.0 } else { Duration::ZERO };
        let time = earned.clamp(SHORTEST, LONGEST);
        (used.lookups, used.last) = (0, (time, now + time));
        *last_serial += 1;
        loans.insert(*last_serial, Loan { place: place.clone(), ino, time, taker: None, is_given: false });
        Some((*last_serial, place, time))
    }

    pub fn expect(&self, serial: u64, thread: u32, sure_until: Instant) {
        self.tables.lock().loans.entry(serial).and_modify(|loan| loan.taker = Some((thread, sure_until)));
    }

    /// The timeout for a lookup's answer, if it is one that we [expect](Self::expect).
    pub fn give(&self, thread: u32, (dir, name): (Ino, &[u8]), ino: Ino, now: Instant) -> Option<Duration> {
        let tables = &mut *self.tables.lock();
        let loan = tables.loans.values_mut().find(|loan| {
            loan.taker.is_some_and(|(taker, sure_until)| taker == thread && now + 2 * loan.time < sure_until)
                && !loan.is_given
                && (loan.place.0, &loan.place.1[..], loan.ino) == (dir, name, ino)
        })?;
        loan.is_given = true;
        let (place, time) = (loan.place.clone(), loan.time);
        tables.forget(ino);
        tables.lent.insert(place.clone(), (ino, now)).and_then(|(former, _)| tables.places.remove(&former));
        tables.places.insert(ino, place);
        Some(time)
    }

    /// False if it has been given.
    pub fn cancel(&self, serial: u64) -> bool {
        let loans = &mut self.tables.lock().loans;
        loans.retain(|other, loan| *other != serial || loan.is_given);
        !loans.contains_key(&serial)
    }

    /// The kernel no longer goes by it.
    pub fn end(&self, serial: u64, was_wanted: bool, now: Instant) {
        {
            let tables = &mut *self.tables.lock();
            let Some(loan) = tables.loans.remove(&serial).filter(|loan| loan.is_given) else { return };
            tables.lent.entry(loan.place.clone()).and_modify(|(_, end)| *end = now);
            if was_wanted || tables.changing.contains(&loan.place) {
                tables.rests_until = tables.rests_until.max(now + REST * loan.time);
            }
        }
        self.ended.raise();
    }

    /// Comes before our own kernel's change of a name.
    pub async fn outwait(&self, (dir, name): (Ino, &[u8])) -> Changing<'_> {
        let changing = Changing(self, (dir, name.to_vec()));
        {
            let tables = &mut *self.tables.lock();
            tables.changing.push(changing.1.clone());
            tables.loans.retain(|_, loan| loan.is_given || loan.place != changing.1);
        }
        self.ended.when(|| !self.tables.lock().is_live(&changing.1)).await;
        changing
    }

    /// Returns once no loan is left that may have outlasted its lock by `now`.
    pub async fn outwait_overdue(&self, now: Instant) {
        self.ended.when(|| !self.tables.lock().loans.values().any(|loan| loan.is_overdue(now))).await
    }

    /// The directory that a call has under this name, which it has locked, unless its thread has `looked` that up since the last loan.
    pub fn gone_by(&self, (dir, name): (Ino, &[u8]), looked: Option<Instant>) -> Option<Ino> {
        let (tables, place) = (self.tables.lock(), (dir, name.to_vec()));
        let (ino, end) = *tables.lent.get(&place)?;
        (tables.is_live(&place) || looked.is_none_or(|looked| looked < end)).then_some(ino)
    }

    /// The nearest directory at or above `dir` whose name isn't lent, and the names from there down.
    pub fn way_to(&self, mut dir: Ino) -> (Ino, Vec<Vec<u8>>) {
        let (loans, mut names) = (&self.tables.lock().loans, Vec::new());
        while let Some(loan) = loans.values().find(|loan| loan.is_given && loan.ino == dir)
            && names.len() < loans.len()
        {
            names.insert(0, loan.place.1.clone());
            dir = loan.place.0;
        }
        (dir, names)
    }

    /// Another name under which a call may have this directory with no lookup.
    pub fn other_place(&self, ino: Ino, (dir, name): (Ino, &[u8])) -> Option<Place> {
        self.tables.lock().places.get(&ino).filter(|place| (place.0, &place.1[..]) != (dir, name)).cloned()
    }

    /// No call that has the lock of `dir` from now on can have gone by the loans there that are over.
    pub fn see_lock(&self, dir: Ino) {
        let tables = &mut *self.tables.lock();
        let within = tables.lent.range((dir, Vec::new())..).take_while(|(place, _)| place.0 == dir);
        for ino in
            Vec::from_iter(within.filter(|(place, _)| !tables.is_live(place)).map(|(_, (ino, _))| *ino))
        {
            tables.forget(ino);
        }
    }

    /// The kernel no longer has these files under the names that were lent.
    pub fn forget(&self, inos: &[Ino]) {
        let tables = &mut *self.tables.lock();
        inos.iter().for_each(|ino| tables.forget(*ino));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const DIR: Ino = Ino(7);
    const NAME: (Ino, &[u8]) = (Ino::ROOT, b"dir");
    const LEASE: Duration = Duration::from_secs(3);
    const TAKER: u32 = 2;

    fn expected(names: &LentNames, now: Instant) -> Option<u64> {
        (0..HOT).for_each(|_| names.note_lookup(DIR, 1, now));
        let (serial, ..) = names.begin((DIR, 1), now, || Some((NAME.0, NAME.1.to_vec())))?;
        names.expect(serial, TAKER, now + LEASE);
        Some(serial)
    }

    #[test]
    fn paths_wait_for_a_loan_that_has_outlasted_its_lease() {
        let (names, now) = (LentNames::default(), Instant::default());
        let serial = expected(&names, now).unwrap();
        assert_eq!(names.give(1, NAME, DIR, now), None, "a program's timeout may begin at any time");
        assert_eq!(names.give(TAKER, NAME, DIR, now + LEASE), None);
        assert_eq!(names.give(TAKER, NAME, DIR, now), Some(SHORTEST));
        assert!(names.outwait_overdue(now).now_or_never().is_some());
        assert!(names.outwait_overdue(now + LEASE).now_or_never().is_none());
        names.end(serial, false, now + LEASE);
        assert!(names.outwait_overdue(now + LEASE).now_or_never().is_some());
    }

    #[test]
    fn a_change_cancels_a_loan_or_waits_for_it() {
        let (names, now) = (LentNames::default(), Instant::default());
        expected(&names, now).unwrap();
        let changing = names.outwait(NAME).now_or_never().unwrap();
        assert_eq!((names.give(TAKER, NAME, DIR, now), expected(&names, now)), (None, None));
        drop(changing);
        expected(&names, now).unwrap();
        names.give(TAKER, NAME, DIR, now).unwrap();
        assert!(names.outwait(NAME).now_or_never().is_none());
    }
}
