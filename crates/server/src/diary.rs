//! What a leader notes only for operators: who committed how much, and why a node was fenced or writers
//! were slowed. Nothing is decided by it, and it ends with the term.
//!
//! Each line of the log has an `event`, which scripts may rely on. `docs/monitoring.md` lists them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use parking_lot::Mutex;
use shoal_env::{Instant, Mark, Spell, Turn};
use shoal_format::Incarnation;
use shoal_format::record::{Commit, Record};
use shoal_format::status::{Committed, Fence};
use tracing::{info, warn};

use crate::leader::Leader;
use crate::status;

/// The fences that the status tells of. The log has them all.
const FENCES: usize = 16;

#[derive(Default)]
pub struct Tally {
    pub all: Committed,
    pub by_member: BTreeMap<Incarnation, Committed>,
}

impl Tally {
    pub fn count(&mut self, record: &Record) {
        match record {
            Record::Committed { by, commit } => {
                add(&mut self.all, commit);
                add(self.by_member.entry(*by).or_default(), commit);
            }
            Record::Closed { who, .. } => _ = self.by_member.remove(who),
            _ => {}
        }
    }
}

/// The figures are a peer's word, so they may overflow.
fn add(sum: &mut Committed, Commit { run, chunk, data, inodes, .. }: &Commit) {
    sum.commits += 1;
    sum.inodes = sum.inodes.wrapping_add(*inodes);
    sum.tag_entries = sum.tag_entries.wrapping_add(chunk.as_ref().map_or(0, |chunk| chunk.segment.entries));
    sum.item_bytes = sum.item_bytes.wrapping_add(run.as_ref().map_or(0, |run| run.item_bytes()));
    sum.data_bytes = sum.data_bytes.wrapping_add(data.bytes());
}

pub struct Diary {
    pub began: Instant,
    fences: Mutex<VecDeque<(Instant, Fence)>>,
}

/// A node that is about to be fenced, as it is before the journal forgets it.
pub struct Accused {
    pub who: Incarnation,
    name: String,
    why: &'static str,
    silence: Duration,
}

impl Diary {
    pub fn new(now: Instant) -> Self {
        Self { began: now, fences: Mutex::default() }
    }

    pub fn fences(&self, now: Instant) -> Vec<Fence> {
        let aged =
            |(at, fence): &(Instant, Fence)| Fence { ago_s: (now - *at).as_secs_f64(), ..fence.clone() };
        self.fences.lock().iter().map(aged).collect()
    }
}

impl Leader {
    pub fn accuse(&self, who: Incarnation, why: &'static str, silence: Duration) -> Accused {
        let name = self.published.read().state.accounts.members.get(&who).map(|member| member.name.clone());
        Accused { who, name: name.unwrap_or_default(), why, silence }
    }

    pub fn note_fence(&self, Accused { who, name, why, silence }: Accused) {
        let silent_s = silence.as_millis() as f64 / 1e3;
        warn!(event = "node_fenced", node = name, incarnation = who.0, why, silent_s, "fencing a node");
        self.env.mark(Mark::NodeFenced);
        let mut fences = self.diary.fences.lock();
        fences.push_front((self.env.now(), Fence { name, incarnation: who, why: why.into(), ago_s: 0.0 }));
        fences.truncate(FENCES);
    }
}

/// Logs when each kind of trouble begins and ends.
pub struct Troubles {
    slowed: Spell,
    stopped: Spell,
    full: Spell,
    /// Of requests for space, so far.
    refusals: u64,
}

impl Troubles {
    pub fn new(leader: &Leader) -> Self {
        let (slowed, stopped, full) = Default::default();
        Self { slowed, stopped, full, refusals: leader.env.marks().get(Mark::VolumeFull) }
    }

    pub fn look(&mut self, leader: &Leader) {
        let now = leader.env.now();
        let backlog = status::backlog(leader, &leader.published.read(), now);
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
        let before = std::mem::replace(&mut self.refusals, leader.env.marks().get(Mark::VolumeFull));
        if self.full.observe(self.refusals > before, now) == Some(Turn::Began) {
            let free_bytes = leader.news().free_bytes;
            warn!(event = "volume_full", free_bytes, "a node was refused space; delete files, or add a disk");
        }
    }
}
