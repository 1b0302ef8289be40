//! The calls that wait for a first disk's witnesses.

use std::time::Duration;

use shoal_format::reservation::Control;
use shoal_format::witness::{Claim, ClaimKind, Fork, Phase, Role, RollCall, Stance};

use super::NbdDisk;
use crate::{Error, Lineage, Result};

const PAUSE: Duration = Duration::from_millis(20);
/// For witnesses that are running to be heard from. That is several times what it takes one to dial again.
const GATHERING_TIME: Duration = Duration::from_secs(3);
/// For each to make a note durable, on a machine that is overloaded.
const SIGNING_TIME: Duration = Duration::from_secs(60);

impl NbdDisk {
    /// Asks until `verdict` is good, and gives its last complaint if that takes too long. A complaint inside `Ok` is final.
    async fn watch<T>(
        &self,
        patience: Duration,
        mut verdict: impl FnMut(RollCall) -> Result<Result<T, String>, String>,
    ) -> Result<T> {
        let until = self.store.env.now() + patience;
        loop {
            let call = self.attend(None).await?.ok_or_else(|| self.store.failed("it has no roster"))?;
            match verdict(call) {
                Ok(verdict) => return verdict.map_err(Error::Volume),
                Err(why) if self.store.env.now() >= until => return Err(Error::Volume(why)),
                Err(_) => self.store.env.sleep(PAUSE).await,
            }
        }
    }

    /// For a new first disk: waits until its store's own witness is a member.
    pub(super) async fn until_enrolled(&self) -> Result<()> {
        self.watch(SIGNING_TIME, |call| {
            if call.roster.members.values().any(|member| member.role == Role::Store) {
                return Ok(Ok(()));
            }
            match call.reports.iter().find(|report| report.member.role == Role::Store).map(|it| &it.stance) {
                Some(Stance::Unable(why)) => Ok(Err(format!("the store at {}: {why}", self.store.name))),
                _ => Err(format!(
                    "the store at {} has made no note of the volume; see its log",
                    self.store.name
                )),
            }
        })
        .await
    }

    /// Fails if the store was started for a copy, and the disk is to belong to another, or to the volume.
    pub(super) fn refuse_undeclared(&self, copy: Option<&Fork>) -> Result<()> {
        match &self.declared_copy {
            Some(name) if copy.is_none_or(|copy| copy.name != *name) => Err(Error::Volume(format!(
                "the store at {} serves only the copy `{name}`; for anything else, start that store without --copy",
                self.store.name
            ))),
            _ => Ok(()),
        }
    }

    /// Fails if the claim is of a new copy, and the store wasn't started as that copy's.
    pub(super) async fn refuse_original(&self, claim: &Claim) -> Result<()> {
        let ClaimKind::Copy(copy) = &claim.kind else { return Ok(()) };
        if self.copy.as_ref().is_some_and(|present| present.id == copy.id) && self.speaks(17) {
            return self.refuse_undeclared(Some(copy));
        }
        if self.ask(Control::MayBecomeCopy(copy.name.clone())).await?.yes {
            return Ok(());
        }
        Err(Error::Volume(format!(
            "the disk at {} is no copy, as far as its store can tell; nothing was changed. \
             If it is a new copy, start its store with --copy {}",
            self.store.name, copy.name
        )))
    }

    /// Gives the round in which `claim` is allowed, and the timeline that it would begin.
    pub(super) async fn until_allowed(&self, claim: &Claim) -> Result<(u64, u64)> {
        let allowing = self.watch(GATHERING_TIME, |call| match call.allow(claim) {
            Ok(signing) => Ok(Ok((call.round, signing.roster.timeline))),
            Err(why) if call.phase == Phase::Open => Ok(Err(why)),
            Err(why) => Err(why),
        });
        let allowed = allowing.await?;
        self.refuse_original(claim).await.map(|()| allowed)
    }

    pub(super) async fn claim_first(&self, claim: &Claim) -> Result<()> {
        let timeline = loop {
            let (round, timeline) = self.until_allowed(claim).await?;
            if self.ask(Control::Claim(Some(round), claim.clone())).await?.yes {
                break timeline;
            }
        };
        self.watch(SIGNING_TIME, |call| {
            let why = call.why_closed().unwrap_or_default();
            match &call.phase {
                Phase::Signing(_) if !call.reports.iter().any(|report| report.stance.objects()) => Err(why),
                Phase::Signing(_) => Ok(Err(why)),
                Phase::Open if call.roster.timeline >= timeline => Ok(Ok(())),
                _ => Ok(Err(format!("the claim was cut short; give it again. {why}"))),
            }
        })
        .await
    }
}
