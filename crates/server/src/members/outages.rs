//! Which of a node's silence is its own fault.
//!
//! While the leader hears no node at all, or stands still itself, a silent node may be perfectly well. After such an
//! *outage* nodes come back one by one, and the first back would have all the others fenced for their locks. So
//! silence counts afresh, and only after a grace. All this only ever puts a fence off, so safety doesn't rest on it.
//!
//! An outage may spare a few nodes, such as one on the leader's machine. Those are served meanwhile, at the cost of
//! whoever has their locks. But when most nodes are silent and one of them comes back, the rest get the same grace.
//!
//! An outage may be older than the leader, which then sees only its end. So no silence counts before the leader has heard
//! its first node. And if its predecessor stepped aside, it takes each node to have been silent for a lease already.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_env::Instant;
use shoal_format::{Incarnation, Settings};

use super::links::Links;
use super::roster::Seat;

pub struct Outages {
    /// A gap that is longer than this is an outage.
    longest_gap: Duration,
    /// The grace is as long as the outage was, since retries back off meanwhile, up to this.
    longest_grace: Duration,
    /// When this leader began to watch.
    began: Instant,
    /// For how long nodes had been silent by then, as far as it knows.
    inherited: Duration,
    /// The latest that any node was heard.
    heard: Instant,
    /// When each silent node was last heard, if most were silent in the last round.
    silent_majority: BTreeMap<Incarnation, Instant>,
    listening_since: Instant,
    grace_ends: Instant,
}

impl Outages {
    pub fn new(settings: &Settings, stepped_aside: bool, now: Instant) -> Self {
        let (longest_gap, longest_grace) = (settings.heartbeat + settings.lease / 4, settings.lease);
        Self {
            longest_gap,
            longest_grace,
            began: now,
            inherited: if stepped_aside { settings.lease } else { Duration::ZERO },
            heard: now,
            silent_majority: BTreeMap::new(),
            listening_since: now,
            grace_ends: now,
        }
    }

    /// Takes in one round of the leader's watch, which `began` with a sleep and has asked every disk.
    pub fn observe(
        &mut self,
        began: Instant,
        seats: &BTreeMap<Incarnation, Seat>,
        links: &Links,
        now: Instant,
    ) {
        if now - began > self.longest_gap {
            self.listening_since = now;
            self.excuse(now - began, now);
        }
        let greeted = seats.values().filter(|seat| seat.has_spoken());
        let heard = greeted.map(Seat::last_sign).fold(self.heard, Instant::max);
        if heard - self.heard > self.longest_gap {
            self.excuse_silence(self.heard, heard);
        } else if self.heard == self.began && heard > self.began {
            self.excuse(self.inherited, heard);
        }
        self.heard = heard;

        for (who, before) in std::mem::take(&mut self.silent_majority) {
            if let Some(back) = seats.get(&who).filter(|seat| seat.last_heard > before) {
                self.excuse_silence(before, back.last_heard);
            }
        }
        // Lossy nodes fall silent and come back all the time, which must excuse no other.
        let is_silent = |seat: &Seat| now - seat.last_heard > self.longest_gap;
        let silent = seats.iter().filter(|(who, seat)| is_silent(seat) && !links.is_lossy(**who));
        if 2 * silent.clone().count() > seats.len() {
            self.silent_majority = silent.map(|(who, seat)| (*who, seat.last_heard)).collect();
        }
    }

    fn excuse_silence(&mut self, since: Instant, ended: Instant) {
        let earlier = if since <= self.began { self.inherited } else { Duration::ZERO };
        self.excuse(earlier.saturating_add(ended - since), ended);
    }

    fn excuse(&mut self, outage: Duration, ended: Instant) {
        self.grace_ends = self.grace_ends.max(ended + outage.min(self.longest_grace));
    }

    pub fn has_heard_anyone(&self) -> bool {
        self.heard > self.began
    }

    /// For how long a node has been silent while the leader was running and had its disks.
    pub fn silence(&self, last_heard: Instant, now: Instant) -> Duration {
        now - last_heard.max(self.listening_since)
    }

    /// For how long a node has been silent while others got through.
    pub fn own_silence(&self, last_heard: Instant, now: Instant) -> Duration {
        if now - self.heard > self.longest_gap {
            Duration::ZERO
        } else {
            now - last_heard.max(self.grace_ends)
        }
    }
}
