//! Tells a leader that has gone from one that is only slow, long before `leader_timeout` is over.
//!
//! When a beat is late, a standby dials the leader's port. The kernel there accepts however starved or stuck the process is,
//! so an overloaded leader gets its whole timeout. A refusal means that the process has gone, and silence that its machine
//! has, or stands still. A wrong guess costs only a failover, since the disk decides who leads.

use std::io::ErrorKind;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use shoal_disk::{Disk, Lead, Result};
use shoal_env::{Env, Instant, Lane};
use shoal_format::Settings;

/// A machine that has stood still once is expected to do so again for this long.
const MEMORY: Duration = Duration::from_secs(3600);
const STRAIN: Duration = Duration::from_secs(30);
/// While a beat is late, we look so often in a `leader_timeout`. The counts below are of such looks, and not of time, so
/// that a pause of ours or of the disk isn't held against the leader.
const LOOKS: u32 = 32;
/// The least for which a machine may be silent.
const SILENT_LOOKS: u32 = 7;
/// A standby with no copy of a busy leader's state lets one that has a copy go first.
const YIELDING_LOOKS: u32 = 3;

/// How soon a standby should take the lead, beside the others.
#[derive(Clone, Copy)]
pub enum Fitness {
    HasCopy,
    LacksCopy,
    /// A leader has no use for the pages that searches need, and another standby has a copy too.
    Searching,
}

pub struct Prober {
    env: Env,
    timeout: Duration,
    /// Between two beats, at most.
    interval: Duration,
    /// As last seen, and for how long we have slept since it changed.
    lead: Lead,
    still: Duration,
    /// A new leader is slow to begin beating.
    term_seen: Instant,
    /// It was beating far more often than it must.
    is_busy: bool,
    /// A leader that has lately missed a beat may be overloaded, its network included. Its silence then proves nothing.
    strained_until: Instant,
    probe: Option<Probe>,
    /// This leader accepted the probe before that one. A firewall between servers looks like a death.
    was_reached: bool,
    /// The longest that a leader's machine has taken to accept, or a store's to answer, and when.
    longest_stall: Arc<Mutex<(Duration, Instant)>>,
}

/// Any number of dials, since a packet may be lost. The first answer counts.
struct Probe {
    began: Instant,
    looks: u32,
    is_accepted: Arc<OnceLock<bool>>,
}

impl Prober {
    pub fn new(env: &Env, settings: &Settings) -> Self {
        let (timeout, interval) = (settings.leader_timeout, settings.heartbeat / 2);
        let (lead, still, term_seen, is_busy, strained_until, probe, was_reached, longest_stall) =
            Default::default();
        Self {
            env: env.clone(),
            timeout,
            interval,
            lead,
            still,
            term_seen,
            is_busy,
            strained_until,
            probe,
            was_reached,
            longest_stall,
        }
    }

    /// Passes the time between two looks at all disks. Gives the lead as last seen if that leader seems to have gone.
    pub async fn watch(
        &mut self,
        first: &dyn Disk,
        mut lead: Lead,
        fitness: Fitness,
    ) -> Result<Option<Lead>> {
        let mut left = self.interval;
        loop {
            let pause = if lead != self.lead {
                self.note_beat(lead);
                self.interval / if self.is_busy { 2 } else { 1 }
            } else if self.has_gone(fitness) {
                self.was_reached = false;
                return Ok(Some(lead));
            } else {
                self.timeout / LOOKS
            };
            let pause = pause.max(Duration::from_millis(1)).min(left);
            self.env.sleep(pause).await;
            (self.still, left) = (self.still + pause, left - pause);
            if left.is_zero() {
                return Ok(None);
            }
            let asked = self.env.now();
            lead = first.lead().await?;
            left = left.saturating_sub(self.env.now() - asked);
        }
    }

    /// For a question that all stores have just answered. Where their machines or ours stand still, so will the leader's,
    /// and dozens of them show that long before it does.
    pub fn note_stall(&self, asked: Instant) {
        note_stall(&mut self.longest_stall.lock(), asked, self.env.now(), self.timeout);
    }

    fn note_beat(&mut self, lead: Lead) {
        let (before, still) = (std::mem::replace(&mut self.lead, lead), std::mem::take(&mut self.still));
        let beats = self.lead.beat.saturating_sub(before.beat).min(LOOKS.into()) as u32;
        self.is_busy = self.interval * beats > still * 3 / 2;
        if self.lead.term != before.term {
            (self.probe, self.was_reached, self.term_seen) = (None, false, self.env.now());
        } else if still > self.interval * 2 && self.env.now() - self.term_seen > 2 * self.timeout {
            self.strained_until = self.env.now() + STRAIN;
        }
        if let Some(probe) = &self.probe {
            self.was_reached = probe.is_accepted.get() == Some(&true);
        }
        self.probe.take_if(|probe| self.was_reached || self.env.now() - probe.began > self.timeout);
        if !self.was_reached && self.probe.is_none() {
            self.dial();
        }
    }

    /// For a look that has found no new beat.
    fn has_gone(&mut self, fitness: Fitness) -> bool {
        self.was_reached |= self.probe.take_if(|probe| probe.is_accepted.get() == Some(&true)).is_some();
        let (looks, is_refused) = self.probe.as_mut().map_or((0, false), |probe| {
            probe.looks += 1;
            (probe.looks, probe.is_accepted.get() == Some(&false))
        });
        if !self.was_reached {
            return false;
        } else if !is_refused {
            self.dial();
        }
        let look = self.timeout / LOOKS;
        let yielding = match fitness {
            // The other may have seen the last beat a whole interval later than we did.
            Fitness::Searching => self.interval + look * YIELDING_LOOKS,
            Fitness::LacksCopy if self.is_busy => look * YIELDING_LOOKS,
            _ => Duration::ZERO,
        };
        let is_strained = self.env.now() < self.strained_until;
        let patience = (look * SILENT_LOOKS).max(2 * self.longest_stall.lock().0);
        self.still > self.interval + yielding
            && (is_refused || !is_strained && look.min(self.interval) * looks >= patience + yielding)
    }

    /// It goes on if we take the lead meanwhile, so that we learn from a wrong guess.
    fn dial(&mut self) {
        let Some(address) = self.lead.address.clone() else { return };
        let (env, timeout, longest_stall) = (self.env.clone(), self.timeout, self.longest_stall.clone());
        let probe = self.probe.get_or_insert_with(|| Probe {
            began: env.now(),
            looks: 0,
            is_accepted: Arc::default(),
        });
        let (began, is_accepted) = (probe.began, probe.is_accepted.clone());
        self.env.detach(Lane::Prompt, async move {
            match env.timeout(began + timeout - env.now(), env.connect(&address)).await {
                Ok(Ok(_)) if is_accepted.set(true).is_ok() => {
                    note_stall(&mut longest_stall.lock(), began, env.now(), timeout);
                }
                Ok(Err(why)) if why.kind() == ErrorKind::ConnectionRefused => _ = is_accepted.set(false),
                _ => {}
            }
        });
    }
}

fn note_stall(longest: &mut (Duration, Instant), began: Instant, now: Instant, timeout: Duration) {
    if now - began < timeout && (now - began > longest.0 || now - longest.1 > MEMORY) {
        *longest = (now - began, now);
    }
}
