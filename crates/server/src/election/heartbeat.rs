//! Shows standbys that the leader is alive, and the leader that it still leads.
//!
//! A lease or a snapshot from a deposed leader would be a lie, so each waits for a beat that
//! *started* after it was asked for. One beat serves all who are waiting.

use std::time::Duration;

use futures::future::{try_join, try_join_all};
use parking_lot::Mutex;
use shoal_disk::{Result, Volume};
use shoal_env::{Env, Instant, Signal};

#[derive(Default)]
pub struct Heartbeat {
    beats: Mutex<Beats>,
    hurried: Signal,
    beaten: Signal,
}

#[derive(Default)]
struct Beats {
    started: u64,
    finished: u64,
    hurry: bool,
    is_awaited: bool,
    is_halted: bool,
    /// When the other disks were asked for a beat that they haven't all answered.
    others_asked: Option<Instant>,
}

impl Heartbeat {
    /// Runs until this server is deposed.
    pub async fn run(&self, env: &Env, volume: &Volume, interval: Duration) -> Result<()> {
        try_join(self.beat_first(env, volume, interval), self.beat_others(env, volume, interval))
            .await
            .map(drop)
    }

    /// Beats no more on the first disk, so that a standby takes over.
    pub fn halt(&self) {
        self.beats.lock().is_halted = true;
    }

    /// Apart from the first, so that leases are renewed while one of these is away.
    async fn beat_others(&self, env: &Env, volume: &Volume, interval: Duration) -> Result<()> {
        loop {
            self.beats.lock().others_asked = Some(env.now());
            try_join_all(volume.disks().skip(1).map(|disk| disk.confirm_lead())).await?;
            self.beats.lock().others_asked = None;
            env.sleep(interval).await;
        }
    }

    async fn beat_first(&self, env: &Env, volume: &Volume, interval: Duration) -> Result<()> {
        while !self.beats.lock().is_halted {
            let beat = {
                let mut beats = self.beats.lock();
                (beats.hurry, beats.is_awaited) = (false, false);
                beats.started += 1;
                beats.started
            };
            volume.arbiter().confirm_lead().await?;
            self.beats.lock().finished = beat;
            self.beaten.raise();
            // A standby gets the lead only if no beat comes between its look and its bid, so leave it room.
            let lacks_a_disk =
                self.beats.lock().others_asked.is_some_and(|asked| env.now() - asked > 4 * interval);
            let soonest = env.now() + interval / 4;
            let wanted = async {
                self.hurried.when(|| !lacks_a_disk && self.beats.lock().is_awaited).await;
                env.timeout(soonest - env.now(), self.hurried.when(|| self.beats.lock().hurry)).await
            };
            let _ = env.timeout(interval, wanted).await;
        }
        std::future::pending().await
    }

    /// Returns once we are known to have led at some moment after the call. Gives how many beats that took.
    pub async fn confirm(&self) -> u64 {
        let (started, finished) = {
            let mut beats = self.beats.lock();
            (beats.hurry, beats.is_awaited) = (true, true);
            (beats.started, beats.finished)
        };
        self.hurried.raise();
        self.after(started).await;
        started + 1 - finished
    }

    /// The same, for a caller that can wait a quarter of the time between regular beats.
    pub async fn confirm_at_leisure(&self) {
        let (started, is_first) = {
            let mut beats = self.beats.lock();
            (beats.started, !std::mem::replace(&mut beats.is_awaited, true))
        };
        if is_first {
            self.hurried.raise();
        }
        self.after(started).await;
    }

    async fn after(&self, beat: u64) {
        self.beaten.when(|| self.beats.lock().finished > beat).await;
    }
}
