//! Counts down the time in which a fenced node may come back to its open files. `locks/table/away.rs` keeps them meanwhile.
//!
//! The record that closes such a node says how long it has, so every leader and lock server knows of it before any
//! of its locks is handed on. Later records say what is left, or each failover would start that time again.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_env::Instant;
use shoal_format::Incarnation;
use shoal_format::record::Record;

use super::Members;

/// The journal is told what is left about so many times.
const STEPS: u32 = 16;

/// How long each has had, or will have, from when.
#[derive(Default)]
pub struct Countdowns(Mutex<BTreeMap<Incarnation, (Duration, Instant)>>);

impl Members {
    /// A node has joined again, and was these incarnations. They get more time until it has locked its files anew.
    pub fn note_return(&self, was: &[Incarnation], is_done: bool) {
        let left = if is_done { Duration::ZERO } else { self.settings.absence_timeout };
        let (mut countdowns, published) = (self.countdowns.0.lock(), self.published.read());
        let away = was.iter().filter(|who| published.state.away.contains_key(who));
        countdowns.extend(away.map(|who| (*who, (left, self.env.now()))));
    }

    /// For a node that is about to be closed, after so much `silence`.
    pub(super) fn time_to_return(&self, who: Incarnation, silence: Duration) -> Duration {
        let longest = self.settings.absence_timeout;
        if self.wardens.is_connected(who) { longest } else { longest.saturating_sub(silence) }
    }

    /// A closed node's warden keeps calling for as long as its mount lasts. Each call starts its time again.
    pub(super) fn note_sign_of_life(&self, who: Incarnation) {
        if let Some(countdown) = self.countdowns.0.lock().get_mut(&who).filter(|(time, _)| !time.is_zero()) {
            *countdown = (self.settings.absence_timeout, self.env.now());
        }
    }

    /// The records that would bring the journal up to date.
    fn count_down(&self, now: Instant) -> Vec<Record> {
        let (mut countdowns, published) = (self.countdowns.0.lock(), self.published.read());
        let (state, longest) = (&published.state, self.settings.absence_timeout);
        countdowns.retain(|who, _| state.away.contains_key(who));
        let due = state.away.iter().filter_map(|(&who, away)| {
            let (time, since) = *countdowns.entry(who).or_insert((away.left.min(longest), now));
            let is_evicted = state.accounts.evicted.contains(&who);
            let left = if is_evicted { Duration::ZERO } else { time.saturating_sub(now - since) };
            (left.is_zero() || left.abs_diff(away.left) > longest / STEPS)
                .then_some(Record::StillAway { who, left })
        });
        due.collect()
    }

    pub(super) async fn record_absences(&self) {
        let records = self.count_down(self.env.now());
        futures::future::join_all(records.into_iter().map(|record| self.journal.append(record))).await;
    }
}
