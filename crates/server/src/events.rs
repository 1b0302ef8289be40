//! What a leader notes only for operators: why a node was fenced, or writers were slowed.
//! Nothing is decided by it, and it ends with the term.
//!
//! Each line of the log has an `event`, which scripts may rely on. `docs/internals/events.md` lists them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_env::{Env, Instant, Mark, Spell, Turn};
use shoal_format::Incarnation;
use shoal_format::status::Fence;
use tracing::{info, warn};

use crate::backlog::Backlog;

/// The fences that the status tells of. The log has them all.
const FENCES: usize = 16;

pub struct Events {
    env: Env,
    pub began: Instant,
    fences: Mutex<VecDeque<(Instant, Fence)>>,
}

/// A node that is about to be fenced, as it is before the journal forgets it.
pub struct Accused {
    pub who: Incarnation,
    pub name: String,
    pub why: &'static str,
    pub silence: Duration,
}

impl Events {
    pub fn new(env: &Env) -> Self {
        Self { env: env.clone(), began: env.now(), fences: Mutex::default() }
    }

    pub fn fences(&self, now: Instant) -> Vec<Fence> {
        let aged =
            |(at, fence): &(Instant, Fence)| Fence { ago_s: (now - *at).as_secs_f64(), ..fence.clone() };
        self.fences.lock().iter().map(aged).collect()
    }

    pub fn note_fence(&self, Accused { who, name, why, silence }: Accused) {
        let silent_s = silence.as_millis() as f64 / 1e3;
        warn!(event = "node_fenced", node = name, incarnation = who.0, why, silent_s, "fencing a node");
        self.env.mark(Mark::NodeFenced);
        let mut fences = self.fences.lock();
        fences.push_front((self.env.now(), Fence { name, incarnation: who, why: why.into(), ago_s: 0.0 }));
        fences.truncate(FENCES);
    }
}

/// Logs when each kind of trouble begins and ends.
pub struct Troubles {
    env: Env,
    backlog: Arc<Backlog>,
    slowed: Spell,
    stopped: Spell,
    full: Spell,
    /// Of requests for space, so far.
    refusals: u64,
}

impl Troubles {
    pub fn new(env: &Env, backlog: Arc<Backlog>) -> Self {
        let (slowed, stopped, full) = Default::default();
        Self { env: env.clone(), backlog, slowed, stopped, full, refusals: env.marks().get(Mark::VolumeFull) }
    }

    pub fn look(&mut self) {
        let now = self.env.now();
        let backlog = self.backlog.report();
        for (spell, holds, [begins, ends], how) in [
            (&mut self.slowed, backlog.pressure > 0.0, ["writers_slowed", "writers_free"], "slowed"),
            (&mut self.stopped, backlog.pressure >= 1.0, ["writers_stopped", "writers_restarted"], "stopped"),
        ] {
            match (spell.observe(holds, now), backlog.fullest()) {
                (Some(Turn::Began), Some(limit)) => warn!(
                    event = begins,
                    limit = limit.setting,
                    waiting = limit.waiting,
                    soft = limit.soft,
                    hard = limit.hard,
                    "writers are {how}, because {} is {}",
                    limit.work,
                    if limit.held { "held" } else { "behind" }
                ),
                (Some(Turn::Ended { lasted_s }), _) => {
                    info!(event = ends, lasted_s, "writers are no longer {how}")
                }
                _ => {}
            }
        }
        let before = std::mem::replace(&mut self.refusals, self.env.marks().get(Mark::VolumeFull));
        if self.full.observe(self.refusals > before, now) == Some(Turn::Began) {
            let news = self.backlog.news();
            let remedy = match news.unbacked_bytes.0 {
                0 => "add a disk",
                _ => "make room on the file systems that hold the disks, or add a disk on another",
            };
            warn!(
                event = "volume_full",
                free_bytes = news.free_bytes,
                "a node was refused space; delete files, or {remedy}"
            );
        }
    }
}
