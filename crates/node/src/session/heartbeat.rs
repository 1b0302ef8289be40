//! When a node sends its heartbeats.
//!
//! Sent by itself, one costs the leader three packets: the call, its answer, and the acknowledgement of that. So each commit
//! takes one along, and a long lease needs only one more between two commits a second apart.

use std::time::Duration;

use shoal_env::Instant;
use shoal_format::settings::longest_between_heartbeats;

use crate::state::{Core, State};

impl State {
    pub fn may_beat(&self) -> bool {
        self.link.is_connected() && self.ending.is_none() && !self.doubts_disks
    }

    fn next_heartbeat(&self) -> Instant {
        let interval = self.heartbeat_interval();
        let awaits_news = self.news.pressure > 0 || !self.has_lease(self.env.now() + self.lease() * 3 / 4);
        let gap = if awaits_news { interval } else { longest_between_heartbeats(interval, self.lease()) };
        self.link.last_heartbeat + gap
    }

    /// For a moment when one costs little, as just before a commit is sent, or may be overdue.
    pub fn beat_along(&mut self) {
        if self.may_beat() && self.env.now() - self.link.last_heartbeat > self.heartbeat_interval() {
            drop(self.heartbeat());
        }
    }
}

pub async fn keep_beating(core: &Core) {
    let turn = |state: &mut State| -> Duration {
        let now = state.env.now();
        if !state.may_beat() {
            return state.heartbeat_interval();
        }
        if state.next_heartbeat() <= now {
            drop(state.heartbeat());
        }
        state.next_heartbeat() - now
    };
    loop {
        core.env.sleep(core.with(turn)).await;
    }
}
