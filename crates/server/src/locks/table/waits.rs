//! Who waits for whom, for an operator.

use std::collections::BTreeSet;

use shoal_env::Instant;
use shoal_format::lock::{Intent, Need};
use shoal_format::status::Wanted;
use shoal_format::{Ino, Kind};

use super::queue::Request;
use super::{Holder, Table};

pub struct Waiting {
    pub waiter: Holder,
    pub wants: Wanted,
    pub ino: Ino,
    pub holders: BTreeSet<Holder>,
    pub since: Instant,
}

impl Table {
    /// Those that hold up no program come last, since they can be days old.
    pub fn longest_waits(&self, most: usize) -> Vec<Waiting> {
        let describe = |request: &Request| Waiting {
            waiter: request.holder,
            wants: wanted(&request.needs[0]),
            ino: request.ino(),
            holders: self.blockers(request).map(|asked| asked.holder).collect(),
            since: request.since,
        };
        self.queue.by_urgency().take(most).map(describe).collect()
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
