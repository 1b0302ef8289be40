//! Who waits for whom, for an operator.

use std::collections::BTreeSet;

use shoal_env::Instant;
use shoal_format::lock::{Intent, Need};
use shoal_format::status::Wanted;
use shoal_format::{Ino, Kind};

use super::{Holder, Locks, Waiter};

pub struct Waiting {
    pub waiter: Holder,
    pub wants: Wanted,
    pub ino: Ino,
    pub holders: BTreeSet<Holder>,
    pub since: Instant,
}

impl Locks {
    /// Those that hold up no program come last, since they can be days old.
    pub fn longest_waits(&self, most: usize) -> Vec<Waiting> {
        let mut all: Vec<&Waiter> = self.waiters.values().flatten().collect();
        all.sort_by_key(|waiter| (wanted(&waiter.needs[0]) == Wanted::LastClose, waiter.since));
        let describe = |Waiter { holder, needs, since, .. }: &Waiter| Waiting {
            waiter: *holder,
            wants: wanted(&needs[0]),
            ino: needs[0].range.start.ino,
            holders: (needs.iter())
                .flat_map(|need| self.holds.blocking(*holder, &need.range, self.mode_for(*holder, need)))
                .map(|hold| hold.holder)
                .collect(),
            since: *since,
        };
        all.into_iter().take(most).map(describe).collect()
    }
}

fn wanted(need: &Need) -> Wanted {
    match (need.range.start.kind, need.intent) {
        (Kind::Open, Intent::Write) => Wanted::LastClose,
        (Kind::Entry, _) | (_, Intent::Stamp) => Wanted::Names,
        (_, Intent::Write) => Wanted::Write,
        (_, Intent::Read | Intent::Pass) => Wanted::Read,
    }
}
