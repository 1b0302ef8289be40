//! Gives an operator's claim to a volume's disks. The first disk has it last, since it then opens.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use shoal_env::Env;
use shoal_format::witness::{Claim, ClaimKind};

use super::Labelled;
use crate::added::{copy_id, may_be_anothers};
use crate::{Access, Device, Error, Result, notes, read_signpost};

/// Several of a leader's beats.
const BEATS: Duration = Duration::from_secs(1);

/// Returns once the volume is open. If it is refused, nothing has changed. One that is interrupted must be given again.
pub async fn claim(env: &Env, devices: &[Arc<dyn Device>], claim: &Claim) -> Result<()> {
    let named = Labelled::open_all(devices).await?;
    let (first, mut further) = (&named[0], named[1..].to_vec());
    let unnamed = if claim.kind.overrules() { unnamed_disks(&named, &claim.kind).await? } else { Vec::new() };

    if claim.kind == ClaimKind::Restore && first.disk.copy().is_none() {
        let mut rolled_back = Vec::new();
        for disk in further.iter().chain(&unnamed) {
            let opened = disk.device.open(Access::Observer).await;
            rolled_back.extend(matches!(opened, Err(Error::Failed { .. })).then(|| disk.clone()));
        }
        // The first disk opens by itself if only others have gone back.
        if !rolled_back.is_empty() && first.why_closed().await?.is_none() {
            return give(&rolled_back, claim).await;
        }
        further
            .extend(rolled_back.into_iter().filter(|it| unnamed.iter().any(|other| other.label == it.label)));
    } else {
        further.extend(unnamed);
    }

    first.disk.check_claim(&first.label, claim).await?;
    if let ClaimKind::Copy(_) = claim.kind {
        refuse_disks_in_use(env, &further).await?;
    }
    try_join_all(further.iter().map(|it| it.disk.check_claim(&it.label, claim))).await?;
    if !further.is_empty() {
        let all = Vec::from_iter([first].into_iter().chain(&further).map(|it| (&*it.disk, &it.label)));
        notes::require_together(&all).await?;
    }
    give(&further, claim).await?;
    first.disk.claim(&first.label, claim).await
}

async fn give(disks: &[Labelled], claim: &Claim) -> Result<()> {
    try_join_all(disks.iter().map(|it| it.disk.claim(&it.label, claim))).await.map(drop)
}

/// The added disks that only signposts lead to. Those of a new copy lead to its original's.
async fn unnamed_disks(named: &[Labelled], kind: &ClaimKind) -> Result<Vec<Labelled>> {
    let (first, mut unnamed) = (&named[0], Vec::new());
    let mut last = named[first.label.disks - 1].clone();
    while let Some(signpost) = read_signpost(&*last.disk, &last.label).await? {
        if let Some(disk) = named.iter().find(|disk| disk.label == signpost.label) {
            if matches!(kind, ClaimKind::Copy(_))
                && disk.device.name() == signpost.address
                && disk.disk.copy().is_none()
            {
                return Err(Error::Volume(format!(
                    "the volume's own disk {} was added at {}, so that is no copy; serve its copy at another address, and name that",
                    signpost.label.index, signpost.address
                )));
            }
            last = disk.clone();
            continue;
        }
        let doubt = || may_be_anothers(&signpost);
        let device = first.device.neighbour(&signpost.address).filter(|_| *kind == ClaimKind::Restore);
        last = Labelled::open(device.ok_or_else(doubt)?).await?;
        if last.label != signpost.label || copy_id(&*first.disk) != copy_id(&*last.disk) {
            return Err(doubt());
        }
        unnamed.push(last.clone());
    }
    Ok(unnamed)
}

/// Nobody leads a copy's first disk yet, so a disk that is led is the original's.
async fn refuse_disks_in_use(env: &Env, disks: &[Labelled]) -> Result<()> {
    let leads = || try_join_all(disks.iter().map(|it| it.disk.lead()));
    let before = leads().await?;
    if before.iter().any(|lead| lead.address.is_some()) {
        env.sleep(BEATS).await;
    }
    match before.iter().zip(leads().await?).position(|(before, after)| *before != after) {
        None => Ok(()),
        Some(index) => Err(Error::Volume(format!(
            "a leader is using the disk at {}, so that is no copy; nothing was changed",
            disks[index].device.name()
        ))),
    }
}
