//! Checks a record against the promises. It knows nothing of the faults, nor of how Shoal works.
//!
//! The volume must behave as one machine's would, with one allowance: a mount that dies may lose its
//! last changes. A change is past losing, or *kept*, once its mount has synced, or another mount has
//! seen it or anything that its mount did later. Searches owe only what was synced.
//! A change that finds no space, or is refused its mapping, must leave no trace.

mod items;
mod logs;
mod registers;
#[cfg(test)]
mod tests;

use std::borrow::Cow;
use std::collections::BTreeMap;

use foldhash::HashMap;
use rustix::io::Errno;
use serde::Serialize;

use super::item::Stage;
use super::record::{Answer, Call, Life, NEVER, Op, Sync, Time};

/// Of each kind, so many are described.
const EXAMPLES: u64 = 8;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Offence {
    /// P1: a read misses a change that was synced before it began.
    LostSynced,
    /// P2: a read misses a change that was made before it began, and not lost.
    Stale,
    /// An answer shows what had not been written, or never was.
    Invented,
    /// P3, P5: a search misses a file, or gives one that it mustn't.
    WrongSearch,
    /// Two mounts held one file lock.
    LockShared,
    /// A call failed, other than by its mount dying.
    Error,
}

#[derive(Debug, Default, Serialize)]
pub struct Verdict {
    pub offences: BTreeMap<Offence, u64>,
    pub examples: Vec<String>,
}

impl Verdict {
    fn add(&mut self, offence: Offence, what: impl FnOnce() -> String) {
        let count = self.offences.entry(offence).or_default();
        *count += 1;
        if *count <= EXAMPLES {
            self.examples.push(format!("{offence:?}: {}", what()));
        }
    }
}

/// `ops` are in the order of their starts. The clocks of two mounts differ by `skew` at most.
pub fn judge(ops: &[Op], skew: Time) -> Verdict {
    let (mut verdict, mut ops) = (Verdict::default(), Cow::Borrowed(ops));
    let is_full = |op: &Op| op.answer == Answer::Full;
    for op in ops.iter().filter(|op| is_full(op) && !takes_space(op.call)) {
        verdict.add(Offence::Error, || format!("{op}, though it must work on a full volume"));
    }
    let is_refused = |op: &Op| is_full(op) || op.answer == Answer::Unmappable;
    if ops.iter().any(is_refused) {
        ops.to_mut().retain(|op| !is_refused(op));
    }

    let ops = &*ops;
    let mut lives = Lives::new(ops.iter(), skew);
    let (mut items, registers, logs) = (items::Items::new(ops), registers::gather(ops), logs::gather(ops));
    items.note_what_was_seen(ops, &mut lives);
    registers.values().for_each(|register| register.note_what_was_seen(&mut lives));
    logs.values().for_each(|log| log.note_what_was_seen(&mut lives));

    items.check(ops, &lives, &mut verdict);
    registers.values().for_each(|register| register.check(&lives, &mut verdict));
    logs.values().for_each(|log| log.check(&lives, &mut verdict));
    let heard = Lives::new(ops.iter().filter(|op| op.call != Call::Sync(Sync::UnheardMount)), skew);
    for op in ops {
        match op.answer {
            Answer::Garbled(_) => verdict.add(Offence::Invented, || op.to_string()),
            Answer::Failed(errno) => {
                let deaths = [Errno::IO, Errno::NOTCONN, Errno::CONNABORTED];
                if !deaths.contains(&Errno::from_raw_os_error(errno))
                    || heard.synced_at(op.life, op.end) < NEVER
                {
                    verdict.add(Offence::Error, || format!("{op}, and not because its mount was dead"));
                }
            }
            _ => {}
        }
    }
    verdict
}

fn takes_space(call: Call) -> bool {
    match call {
        Call::Advance(_, stage) => !matches!(stage, Stage::Unlinked | Stage::Deleted),
        _ => matches!(call, Call::Write { .. } | Call::Append(..) | Call::Hoard | Call::Sync(Sync::Write)),
    }
}

/// What is known of how much each mount saved.
struct Lives {
    skew: Time,
    /// For each successful sync, by its start: that, and the earliest end of it and all later ones.
    syncs: HashMap<Life, Vec<(Time, Time)>>,
    /// The start of the last change that another mount has seen.
    seen: HashMap<Life, Time>,
}

impl Lives {
    fn new<'a>(ops: impl DoubleEndedIterator<Item = &'a Op>, skew: Time) -> Self {
        let mut syncs: HashMap<Life, Vec<_>> = HashMap::default();
        for op in ops.rev().filter(|op| matches!(op.call, Call::Sync(_)) && op.is_answered()) {
            let later = syncs.entry(op.life).or_default();
            later.push((op.start, later.last().map_or(op.end, |&(_, end)| op.end.min(end))));
        }
        syncs.values_mut().for_each(|syncs| syncs.reverse());
        Self { skew, syncs, seen: HashMap::default() }
    }

    /// When a sync first vouched for what `life` had done by `time`.
    fn synced_at(&self, life: Life, time: Time) -> Time {
        let syncs = self.syncs.get(&life).map_or(&[][..], Vec::as_slice);
        syncs.get(syncs.partition_point(|&(start, _)| start < time)).map_or(NEVER, |&(_, end)| end)
    }

    fn was_synced_before(&self, change: &Op, read: &Op) -> bool {
        change.is_answered() && self.synced_at(change.life, change.end) + self.skew < read.start
    }

    fn note_seen(&mut self, change: &Op) {
        let seen = self.seen.entry(change.life).or_default();
        *seen = change.start.max(*seen);
    }

    /// Whether a change is kept because of what its mount went on to do.
    fn keeps(&self, change: &Op) -> bool {
        let is_followed = self.seen.get(&change.life).is_some_and(|&seen| change.end <= seen);
        change.is_answered() && (is_followed || self.synced_at(change.life, change.end) < NEVER)
    }

    /// Whether `first` surely ended before `second` began.
    fn precedes(&self, first: &Op, second: &Op) -> bool {
        first.is_answered()
            && first.end + if first.life == second.life { 0 } else { self.skew } < second.start
    }

    /// What it is for `read` to have missed `change`.
    fn missed(&self, change: &Op, read: &Op) -> Offence {
        if self.was_synced_before(change, read) { Offence::LostSynced } else { Offence::Stale }
    }
}
