//! What a node counts and logs for operators. Nothing is decided by it.
//!
//! The counters are plain numbers in the state. An operation that never waits holds the mutex already,
//! so it pays for a few additions: no atomic, no clock and no allocation.

use std::time::Duration;

use shoal_env::{Instant, Mark, Spell, Timings, Turn};
use shoal_format::status::Served;
use shoal_format::wire::News;
use strum::{EnumCount, EnumIter, IntoStaticStr};
use tracing::{info, warn};

use crate::state::State;
use crate::{Error, Node, Result};

/// Since the node started.
#[derive(Debug, Clone, Default)]
pub struct Meters {
    /// Transactions that succeeded.
    pub operations: u64,
    pub inodes_made: u64,
    pub inodes_deleted: u64,
    /// Tags set or removed.
    pub tag_entries: u64,
    /// In whole sectors, and so without what small files hold in their inodes.
    pub data_bytes: u64,
    /// Operations that failed for want of space.
    pub out_of_space: u64,
    /// By [`Cause`]: how long operations have waited, all together.
    pub waited: [Duration; Cause::COUNT],
    pub syncs: Timings,
    /// Until the first hits, or the end.
    pub searches: Timings,
    /// Searches that were refused or cut short.
    pub search_retries: u64,
}

/// What an operation waited for.
#[derive(Debug, Clone, Copy, EnumCount, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Cause {
    Lease,
    Lock,
    Read,
    /// Or inode numbers.
    Space,
    /// The last commit, when the next is full.
    Commit,
    Backlog,
}

/// How a node stands now.
pub struct Reading {
    pub meters: Meters,
    pub has_lease: bool,
    /// Of items and file data.
    pub uncommitted_bytes: u64,
}

impl Node {
    pub fn read_meters(&self) -> Reading {
        self.core.with(|state| Reading {
            meters: state.meters.clone(),
            has_lease: state.has_lease(state.env.now()),
            uncommitted_bytes: state.items.uncommitted().map(|set| set.cost + set.data_bytes()).sum(),
        })
    }
}

/// For logging the node's side of being slowed or fenced. The leader knows only that it went silent.
#[derive(Default)]
pub struct Troubles {
    /// Since when the heartbeats' task has been asleep, while it is.
    pub asleep_since: Option<Instant>,
    slowed: Spell,
    adrift: Spell,
    /// For the backlog, at the last look.
    waited: Duration,
}

impl State {
    /// After each step of a search. Only its first success is timed.
    pub fn count_search<T>(&mut self, began: &mut Option<Instant>, outcome: &Result<T>) {
        self.meters.search_retries += u64::from(matches!(outcome, Err(Error::Retry)));
        if let Some(began) = began.take_if(|_| outcome.is_ok()) {
            self.env.mark(Mark::SearchServed);
            self.meters.searches.add(self.env.now() - began);
        }
    }

    pub fn served(&self) -> Served {
        let [reads, read_bytes, searches] =
            [Mark::FileRead, Mark::FileBytesRead, Mark::SearchServed].map(|mark| self.env.marks().get(mark));
        Served { reads, read_bytes, searches }
    }

    /// Whether the whole process has just overslept. Word of a fence may come before the heartbeat's timer.
    pub fn note_stall(&mut self) -> bool {
        let asleep = self.troubles.asleep_since.take().map_or(Duration::ZERO, |since| self.env.now() - since);
        let late = asleep.saturating_sub(self.heartbeat_interval());
        let is_stall = self.life.as_ref().is_some_and(|life| late > life.lease / 2);
        if is_stall {
            self.env.mark(Mark::StoodStill);
            let stalled_s = late.as_millis() as f64 / 1e3;
            warn!(
                event = "node_stalled",
                stalled_s, "this process stood still: paused, swapped out or starved"
            );
        }
        is_stall
    }

    /// Once a heartbeat.
    pub fn look_for_troubles(&mut self) {
        // A lease of zero has yet to be given, or was given up.
        if self.note_stall() || self.lease_until == Instant::default() {
            return;
        }
        let now = self.env.now();
        match self.troubles.adrift.observe(!self.has_lease(now), now) {
            Some(Turn::Began) => warn!(
                event = "lease_lapsed",
                connected = self.link.is_connected(),
                "no leader has renewed the lease; every operation waits, and this node may be fenced"
            ),
            Some(Turn::Ended { lasted_s }) => info!(event = "lease_renewed", lasted_s, "the lease is back"),
            None => {}
        }
        let waited = self.meters.waited[Cause::Backlog as usize];
        let is_slowed = std::mem::replace(&mut self.troubles.waited, waited) < waited;
        match self.troubles.slowed.observe(is_slowed || self.news.pressure >= News::STOP, now) {
            Some(Turn::Began) => warn!(
                event = "node_slowed",
                pressure = f64::from(self.news.pressure) / f64::from(News::STOP),
                "writes are slowed by the leader's backlog; `shoal status` says which"
            ),
            Some(Turn::Ended { lasted_s }) => {
                info!(event = "node_free", lasted_s, "writes are no longer slowed")
            }
            None => {}
        }
    }
}
