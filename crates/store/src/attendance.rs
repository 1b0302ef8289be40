//! Who is attending a first disk, and how far its opening has come. None of this is saved.

use std::collections::BTreeMap;
use std::sync::Weak;
use std::time::Duration;

use shoal_env::Instant;
use shoal_format::release::Since;
use shoal_format::witness::{Phase, Report, RollCall, Stance, WitnessId};

use crate::gate::Link;
use crate::state::State;

/// A report counts for this long, if its connection lasts. Witnesses send several a second.
const PRESENCE: Duration = Duration::from_secs(3);
/// A server that has been silent for this long, or unable to keep its notes, is taken off the roster.
const ABSENCE: Duration = Duration::from_secs(10);

pub struct Attendance {
    pub round: u64,
    pub phase: Phase,
    /// See [`RollCall::upgrade`].
    pub upgrade: Option<u32>,
    pub began: Instant,
    reports: Vec<(Report, Instant, Weak<Link>)>,
    /// When each last said, in this round, that its note is up to date. `None` if it has since said that it is leaving.
    last_heard: BTreeMap<WitnessId, Option<Instant>>,
}

impl Attendance {
    /// `round` must be random.
    pub fn new(phase: Phase, round: u64, now: Instant) -> Self {
        Self { round, phase, upgrade: None, began: now, reports: Vec::new(), last_heard: BTreeMap::new() }
    }

    pub fn enter(&mut self, phase: Phase, now: Instant) {
        let upgrade = self.upgrade.filter(|_| phase != Phase::Open);
        *self = Self { upgrade, ..Self::new(phase, self.round.wrapping_add(1), now) };
    }

    pub fn hear(&mut self, report: Report, link: Weak<Link>, now: Instant) {
        self.reports.retain(|(old, when, _)| {
            now - *when < PRESENCE && (old.id, &old.address) != (report.id, &report.address)
        });
        match report.stance {
            Stance::Signed => _ = self.last_heard.insert(report.id, Some(now)),
            // Unless another server has the same directory.
            Stance::Leaving if self.reports.iter().any(|(other, ..)| other.id == report.id) => return,
            Stance::Leaving => {
                self.last_heard.insert(report.id, None);
                return;
            }
            _ => {}
        }
        self.reports.push((report, now, link));
    }

    /// `None` for a disk without a roster.
    pub fn call(&self, state: &State, now: Instant) -> Option<RollCall> {
        let fresh =
            self.reports.iter().filter(|(_, when, link)| now - *when < PRESENCE && link.strong_count() > 0);
        Some(RollCall {
            round: self.round,
            phase: self.phase.clone(),
            roster: state.roster.clone()?,
            upgrade: self.upgrade,
            copy: state.copy.clone(),
            past: state.past.clone(),
            written: state.written,
            reports: fresh.map(|(report, ..)| report.clone()).collect(),
            originals: Since::default(),
        })
    }

    /// A member that is to be dropped.
    pub fn gone(&self, call: &RollCall, now: Instant) -> Option<WitnessId> {
        let is_silent = |id: &WitnessId| {
            self.last_heard.get(id).unwrap_or(&Some(self.began)).is_none_or(|heard| now - heard >= ABSENCE)
        };
        call.roster.members.keys().copied().find(|id| is_silent(id) && call.may_drop(*id))
    }
}
