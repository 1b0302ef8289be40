//! Threads that may make the kernel drop a directory's present name (`coherence/dentries/restore.rs`).
//!
//! The kernel asks about each name that it has, with no lock. If the answer is not that directory, the caller, a *dropper*, drops
//! the name when it next runs. The kernel may have moved the directory by then, and so it loses its *new* name: `getcwd` says that
//! it has been removed, until something looks that name up.
//!
//! Such a request looks like any other lookup, and can reach us long after the move. But before it finds the name, the kernel asks for
//! the parent's attributes. So a thread whose previous request came after the move is no dropper.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use shoal_env::Instant;
use shoal_format::Ino;

use super::mirror::Place;

/// So many departures are remembered: in all, and from one name. The directories of earlier ones are [`Departures::take_forgotten`].
const KEPT: usize = 4096;
const KEPT_OF_A_NAME: usize = 16;

/// A directory has left a name.
pub struct Departure {
    pub dir: Ino,
    /// By when the kernel had moved it. We find that out only once we have need to.
    pub over: OnceLock<Instant>,
    has_had_unseen: AtomicBool,
}

impl Departure {
    /// `since` is when the thread's previous request came. Threads that we can't tell apart count once.
    fn may_concern(&self, thread: u32, since: Instant) -> bool {
        match thread {
            0 => !self.has_had_unseen.swap(true, Ordering::Relaxed),
            _ => self.over.get().is_none_or(|over| since <= *over),
        }
    }
}

/// Both have the latest last.
#[derive(Default)]
pub struct Departures {
    from: BTreeMap<Place, VecDeque<Arc<Departure>>>,
    order: VecDeque<Place>,
    forgotten: BTreeSet<Ino>,
}

impl Departures {
    pub fn note(&mut self, dir: Ino, place: Place) {
        let departure = Departure { dir, over: OnceLock::new(), has_had_unseen: false.into() };
        let all = self.from.entry(place.clone()).or_default();
        all.push_back(Arc::new(departure));
        self.forgotten.extend(all.iter().nth_back(KEPT_OF_A_NAME).map(|it| it.dir));
        self.order.push_back(place);
        if self.order.len() > KEPT
            && let Some(oldest) = self.order.pop_front()
            && let Entry::Occupied(mut all) = self.from.entry(oldest)
        {
            self.forgotten.extend(all.get_mut().pop_front().map(|it| it.dir));
            if all.get().is_empty() {
                all.remove();
            }
        }
    }

    /// The directories whose droppers we would no longer know for such.
    pub fn take_forgotten(&mut self) -> BTreeSet<Ino> {
        std::mem::take(&mut self.forgotten)
    }

    pub fn of(&self, place: &Place) -> impl Iterator<Item = Ino> {
        self.from.get(place).into_iter().flatten().map(|it| it.dir)
    }

    pub fn left_by(&self, dir: Ino) -> impl Iterator<Item = &Place> {
        self.from.iter().filter(move |(_, all)| all.iter().any(|it| it.dir == dir)).map(|(place, _)| place)
    }

    /// Those that a lookup may have crossed, other than that of the directory which it has `found`.
    pub fn crossed(
        &self,
        place: &Place,
        found: Option<Ino>,
        thread: u32,
        since: Instant,
    ) -> Vec<Arc<Departure>> {
        let latest = self.from.get(place).into_iter().flatten().rev().take(KEPT_OF_A_NAME);
        latest.filter(|it| Some(it.dir) != found && it.may_concern(thread, since)).cloned().collect()
    }
}

/// The droppers of one directory that we have yet to wait for.
#[derive(Default)]
pub struct Round {
    pub threads: BTreeSet<u32>,
    pub departures: Vec<Arc<Departure>>,
}

/// Has an entry for each directory that some task is seeing to.
#[derive(Default)]
pub struct Droppers(Mutex<BTreeMap<Ino, Round>>);

impl Droppers {
    /// True if the caller must start that task.
    pub fn note(&self, dir: Ino, thread: u32, departure: Option<Arc<Departure>>) -> bool {
        let rounds = &mut *self.0.lock();
        let is_first = !rounds.contains_key(&dir);
        let round = rounds.entry(dir).or_default();
        round.threads.insert(thread);
        round
            .departures
            .extend(departure.filter(|new| !round.departures.iter().any(|it| Arc::ptr_eq(it, new))));
        is_first
    }

    /// After `None` the task must end.
    pub fn next_round(&self, dir: Ino) -> Option<Round> {
        let rounds = &mut *self.0.lock();
        let round = rounds.get_mut(&dir).map(std::mem::take).filter(|round| !round.threads.is_empty());
        if round.is_none() {
            rounds.remove(&dir);
        }
        round
    }

    pub fn are_none(&self) -> bool {
        self.0.lock().is_empty()
    }
}
