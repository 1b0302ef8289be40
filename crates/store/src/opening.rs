//! Opens a first disk once its witnesses have signed, keeps its roster, and carries out claims.
//!
//! [`RollCall`] decides. This takes its steps, one at a time, and lets none take effect before it is saved.

use std::sync::Arc;
use std::time::Duration;

use shoal_env::Lane;
use shoal_format::VolumeId;
use shoal_format::release::Since;
use shoal_format::reservation::Answer;
use shoal_format::witness::{Claim, ClaimKind, Fork, Phase, Report, RollCall, Roster, Signing, Stance, Step};

use crate::Refusal;
use crate::gate::{Gate, Inner, Session};

/// How long the answer to a report waits for news. So this is how often a witness reports.
const REPORT_INTERVAL: Duration = Duration::from_millis(250);

impl Gate {
    pub fn roll_call(&self) -> Option<RollCall> {
        let inner = self.inner.lock();
        let call = inner.attendance.call(&inner.state, self.shared.env.now())?;
        Some(RollCall { originals: Since(inner.relatives.originals.clone()), ..call })
    }

    pub async fn attend(
        self: &Arc<Self>,
        session: &Session,
        report: Option<Report>,
    ) -> Result<Answer, Refusal> {
        if let Some(report) = report {
            let (round, id) = (report.round, report.id);
            let standing = || {
                let Inner { state, attendance, .. } = &*self.inner.lock();
                (attendance.round, state.roster.as_ref().is_some_and(|it| it.members.contains_key(&id)))
            };
            let (before, is_leaving) = ((round, standing().1), report.stance == Stance::Leaving);
            self.hear_report(session, report).await?;
            let next = self.changed.when(|| is_leaving || standing() != before);
            let _ = self.shared.env.timeout(REPORT_INTERVAL, next).await;
        }
        Ok(Answer { call: self.roll_call().map(Box::new), ..self.answer(false) })
    }

    async fn hear_report(self: &Arc<Self>, session: &Session, mut report: Report) -> Result<(), Refusal> {
        self.shared.env.revocations().add(std::mem::take(&mut report.revoked.0));
        let is_disproved = {
            let inner = &mut *self.inner.lock();
            // Under the lock, since a restore forgets how far the journal reached as it ends its round.
            if report.round != inner.attendance.round {
                return Ok(());
            }
            let is_lacking = report.written.is_some_and(|written| inner.state.hear(written).is_err());
            inner.attendance.hear(report, session.link(), self.shared.env.now());
            is_lacking && inner.shut(self.shared.env.now())
        };
        if is_disproved {
            self.save().await?;
        }
        // Apart from the connection, which may end half way through a step.
        let gate = self.clone();
        self.shared.env.detach(Lane::Prompt, async move { _ = gate.advance().await });
        Ok(())
    }

    /// Takes all the steps that are due. If one is under way, whoever takes that looks again after it.
    pub async fn advance(self: &Arc<Self>) -> Result<(), Refusal> {
        let Ok(_alone) = self.stepping.try_lock() else { return Ok(()) };
        while let Some(call) = self.roll_call() {
            match call.next_step().or_else(|| self.step_as_successor(&call)) {
                Some(Step::Start(signing)) => self.start(call.round, signing).await?,
                Some(Step::Open(signing)) => self.open_as_signed(call.round, signing).await?,
                Some(Step::Enrol(id, member)) => {
                    tracing::info!("{} ({id}) joins the roster", member.name);
                    self.save_first(move |state| state.enrol(id, member.clone()), |_| ()).await?;
                }
                None => {
                    let inner = &mut *self.inner.lock();
                    // Judged anew under the lock, so that it can't have taken the lead meanwhile.
                    let now = self.shared.env.now();
                    let call = inner.attendance.call(&inner.state, now);
                    let Some(id) = call.and_then(|call| inner.attendance.gone(&call, now)) else { break };
                    let gone = inner.state.roster.as_mut().and_then(|roster| roster.members.remove(&id));
                    gone.inspect(|member| {
                        tracing::info!("{} ({id}) is gone, and leaves the roster", member.name)
                    });
                    // If this save is lost, the disk only waits for one more witness.
                    drop(self.save());
                }
            }
        }
        Ok(())
    }

    async fn start(self: &Arc<Self>, round: u64, signing: Signing) -> Result<(), Refusal> {
        let (boot_id, env) = (self.shared.env.random(), self.shared.env.clone());
        let is_overruling = signing.overrules();
        let then = move |inner: &mut Inner| {
            if inner.attendance.round == round || is_overruling {
                inner.attendance.enter(Phase::Signing(signing), env.now());
            }
        };
        self.save_first(move |state| state.begin_boot(boot_id), then).await
    }

    async fn open_as_signed(self: &Arc<Self>, round: u64, signing: Signing) -> Result<(), Refusal> {
        let (disk, env) = (self.shared.env.random(), self.shared.env.clone());
        let is_overruling = signing.overrules();
        let then = move |inner: &mut Inner| {
            if is_overruling {
                inner.hang_up();
            }
            if inner.attendance.round == round || is_overruling {
                inner.attendance.enter(Phase::Open, env.now());
                tracing::info!("the disk is open");
            }
        };
        self.save_first(move |state| state.open(&signing, disk), then).await
    }

    /// It counts only in the round that its sender has seen, so that a repeat can't reach the next disk at this address.
    pub async fn claim(self: &Arc<Self>, round: Option<u64>, claim: Claim) -> Result<Answer, Refusal> {
        let (gate, (tell, told)) = (self.clone(), futures::channel::oneshot::channel());
        let claiming = async move {
            let _alone = gate.stepping.lock().await;
            if !gate.may_take(&claim.kind) {
                return Ok(false);
            }
            match (gate.roll_call(), round) {
                (Some(call), Some(round)) if call.round == round => {
                    let Ok(mut signing) = call.allow(&claim) else { return Ok(false) };
                    if claim.kind == ClaimKind::Restore
                        || claim.kind.overrules() && claim.kind.copy(None) == call.copy.as_ref()
                    {
                        // Mounts may know of claims that no witness here does, and a restore is to overrule those too.
                        // A wrong clock only leaves such mounts refusing the disk.
                        let seconds = gate.shared.env.wall_time().0 / 1_000_000_000;
                        let seconds = u32::try_from(seconds).unwrap_or(0).into();
                        signing.roster.timeline = signing.roster.timeline.max(seconds);
                    }
                    if matches!(claim.kind, ClaimKind::Copy(_)) && call.copy.is_none() {
                        gate.inner.lock().relatives.originals = call.roster.members;
                    }
                    tracing::warn!(claim = ?claim.kind, "an operator has claimed the disk");
                    gate.start(round, signing).await.map(|()| true)
                }
                (None, None) => gate.claim_further_disk(claim.kind).await.map(|()| true),
                _ => Ok(false),
            }
        };
        // Apart from the connection, as any step is.
        self.shared.env.detach(Lane::Prompt, async move { _ = tell.send(claiming.await) });
        let is_taken = told.await.unwrap_or(Err(Refusal::HangUp))?;
        Ok(Answer { call: self.roll_call().map(Box::new), ..self.answer(is_taken) })
    }

    /// Whether the claim agrees with the store's `--copy`.
    fn may_take(&self, kind: &ClaimKind) -> bool {
        let present = self.inner.lock().state.copy.clone();
        match kind {
            ClaimKind::Copy(copy) if present.as_ref().is_none_or(|it| it.id != copy.id) => {
                self.may_become_copy(&copy.name)
            }
            _ => self.may_belong_to(kind.copy(present.as_ref())),
        }
    }

    async fn claim_further_disk(self: &Arc<Self>, kind: ClaimKind) -> Result<(), Refusal> {
        if !kind.overrules() {
            return Ok(());
        }
        let (disk, env) = (self.shared.env.random(), self.shared.env.clone());
        let then = move |inner: &mut Inner| {
            inner.hang_up();
            inner.attendance.enter(Phase::Open, env.now());
        };
        // Its first disk may be another from now on.
        self.inner.lock().relatives.first_store = None;
        self.save_first(move |state| state.overrule(&kind, disk), then).await
    }

    /// For a disk that is about to be labelled. The caller saves.
    pub fn enlist(&self, inner: &mut Inner, first_of: Option<VolumeId>, copy: Option<Fork>) {
        let (state, first_of) = (&mut inner.state, first_of.filter(|_| self.keeps_roster));
        state.copy = copy;
        if state.roster.as_ref().map(|roster| roster.volume) != first_of {
            state.roster = first_of.map(|volume| Roster::empty(volume, state.past.now.boot));
            inner.attendance.enter(Phase::Open, self.shared.env.now());
            self.changed.raise();
        }
    }
}
