//! Opens a first disk whose last store's machine is lost, along with its witness and perhaps a server's.
//!
//! Witnesses are there to tell the latest disk from an old copy. A successor with proof has seen for itself that this is the disk
//! that was being served. So it takes its predecessor's place on the roster, and doesn't wait long for servers that are absent. Still:
//!
//! - Any witness that is present and objects keeps the disk closed.
//! - A server on the roster must vouch, and sign. It then objects to every copy from before, each of which needs its word.
//! - Absent servers leave the roster, and one that led is deposed. Each joins again when it is back.

use std::time::Duration;

use shoal_format::reservation::Progress;
use shoal_format::witness::{Phase, Report, Role, RollCall, Signing, Stance, Step};

use super::Tenure;
use super::beat::Standing;
use crate::gate::Gate;

/// For the servers that are running to have their say. They dial several times a second.
const GATHERING_TIME: Duration = Duration::from_millis(450);

impl Gate {
    /// How far our predecessor had come at its end, if the disk as it was found is that very one.
    fn proof(&self) -> Option<Progress> {
        let proof = self.shared.tenure.as_ref().and_then(Tenure::proof);
        let state = &self.inner.lock().state;
        // It is of no use without a server's word.
        let roster = state
            .roster
            .as_ref()
            .filter(|it| it.members.values().any(|member| member.role == Role::Server))?;
        let found = state.found;
        proof.filter(|last| {
            (last.disk, last.boot_id, last.boot) == (found.disk, found.boot_id, roster.opened)
                && last.flushes <= found.flushes
                && last.saves <= found.saves
        })
    }

    /// For a roll call that has no step of its own.
    pub(crate) fn step_as_successor(&self, call: &RollCall) -> Option<Step> {
        self.proof().filter(|_| call.phase == Phase::Vouching)?;
        let present = present(call);
        let is_calm =
            |it: &Report| !it.stance.objects() && it.stance != Stance::Doubts && it.awaits_claim.is_none();
        present.clone().all(is_calm).then_some(())?;
        let own = present.clone().find(|report| report.member.role == Role::Store)?;
        matches!(own.stance, Stance::Vouches | Stance::Unknown).then_some(())?;
        let waited = self.shared.env.now() - self.inner.lock().attendance.began;
        (waited >= GATHERING_TIME || call.absent().all(|(_, member)| member.role == Role::Store))
            .then_some(())?;
        let mut roster = call.roster.clone();
        let vouches = |id| present.clone().any(|report| report.id == id && report.stance == Stance::Vouches);
        roster.members.retain(|id, member| member.role == Role::Server && vouches(*id));
        (!roster.members.is_empty()).then_some(())?;
        roster.members.insert(own.id, own.member.clone());
        Some(Step::Start(Signing { claim: None, roster }))
    }

    /// For our own standbys.
    pub(super) fn standing(&self) -> Standing {
        {
            let inner = self.inner.lock();
            if inner.attendance.phase == Phase::Open {
                return Standing::Reached(inner.state.past.now);
            }
        }
        // It is passed on, in case no server can reach us.
        if let Some(proof) = self.proof() {
            return Standing::Reached(proof);
        }
        let awaited = self.roll_call().and_then(|call| {
            // Until our own witness has answered, it is absent too.
            (call.phase == Phase::Vouching && present(&call).any(|it| it.member.role == Role::Store))
                .then_some(())?;
            call.absent().find(|(_, member)| member.role == Role::Store).map(|(id, _)| id)
        });
        awaited.map_or(Standing::Closed, Standing::Awaits)
    }
}

fn present(call: &RollCall) -> impl Iterator<Item = &Report> + Clone {
    call.reports.iter().filter(|report| report.round == call.round && report.is_for(call.copy.as_ref()))
}
