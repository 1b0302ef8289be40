//! How `up` gets its volume open, by its own witnesses or by a claim.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use futures::executor::block_on;
use shoal_disk::recover::refuse_old_disks;
use shoal_disk::witness::Labelled;
use shoal_disk::{Access, Device, Volume, read_signpost};
use shoal_env::{Env, Threads};
use shoal_format::Settings;
use shoal_format::limits::FORMAT_VERSION;
use shoal_format::witness::{Claim, ClaimKind, Phase, RollCall, Stance};

use crate::manifest::Role;
use crate::start::{OUTAGE_PATIENCE, PATIENCE};
use crate::{Cluster, wait_until};

/// What the roster calls the first store, and the servers, who share one witness.
pub const WITNESSES: [&str; 2] = ["store-0", "server"];

/// How long a member that `up` didn't start is waited for. It dials several times a second.
const GRACE: Duration = Duration::from_secs(2);

/// A volume whose stores are running.
pub struct Opening<'a> {
    cluster: &'a Cluster,
    env: Env,
    devices: Vec<Arc<dyn Device>>,
    first: Labelled,
    claim: Option<Claim>,
}

impl<'a> Opening<'a> {
    /// For before the servers start, so that a foreign, newer or old disk is reported here, and not in their logs.
    pub fn begin(cluster: &'a Cluster, claim: Option<Claim>) -> Result<Self> {
        let (env, devices) = cluster.access.connect(Threads::NODE)?;
        let first = block_on(Labelled::first(&devices))?;
        let mut opening = Self { cluster, env, devices, first, claim };
        if opening.claim.is_none() {
            opening.refuse_others_disks()?;
        } else if cluster.manifest.has_moved && opening.is_only_confirmed()? {
            opening.claim = None;
        } else if shoal_disk::is_rbd(opening.first.device.name()) {
            // An image needs no witness, and opens as soon as a server comes.
            opening.claim.take().map_or(Ok(()), |claim| opening.give(claim))?;
        }
        if opening.claim.is_none() {
            opening.refuse_old_disks()?;
        }
        Ok(opening)
    }

    /// Whether the servers are to wait for it.
    pub fn has_claim(&self) -> bool {
        self.claim.is_some()
    }

    /// A directory takes its witnesses along when it is copied, so they can't tell whose the disks outside it are.
    fn refuse_others_disks(&self) -> Result<()> {
        let Cluster { manifest, dir, .. } = self.cluster;
        if !manifest.has_moved {
            return Ok(());
        }
        let has_added_disk = block_on(async {
            let all = Labelled::open_all(&self.devices).await?;
            let inside = all.iter().enumerate().take_while(|(index, it)| {
                it.label.index == *index && (it.label.is_founder() || it.is_removed())
            });
            let (_, last) = inside.last().expect("the first disk is a founder");
            read_signpost(&*last.disk, &last.label).await
        })?;
        ensure!(
            manifest.outside.is_empty() && has_added_disk.is_none(),
            "the cluster in {} may have been copied or moved there, and has disks outside it. (Releases of \
             formats 7 and 8 recorded nothing that tells.) \
             If it is the original, give --claim latest. If it is a copy, give --claim copy NAME, and name its copies of those disks with --store",
            dir.display()
        );
        Ok(())
    }

    /// Whether the claim says no more than that the directory has moved.
    fn is_only_confirmed(&self) -> Result<bool> {
        let is_latest = self.claim.as_ref().is_some_and(|claim| claim.kind == ClaimKind::Latest);
        Ok(is_latest && block_on(self.first.why_closed())?.is_none())
    }

    fn refuse_old_disks(&self) -> Result<()> {
        let volume = block_on(Volume::open(&self.devices, Access::Observer, 0))?;
        // If the store of an added disk isn't running yet, the servers wait for it.
        block_on(self.env.timeout(Settings::default().lease, refuse_old_disks(&volume))).ok().transpose()?;
        Ok(())
    }

    /// All of `up`'s own witnesses are running, so any of its names that is absent is lost.
    fn give(&self, mut claim: Claim) -> Result<()> {
        claim.without.extend(WITNESSES.map(String::from));
        let copy = self.cluster.access.copy.as_deref();
        block_on(crate::claim_if_whole(&self.env, &self.devices, &claim, copy)).map_err(|why| for_up(&why))
    }

    /// For when the servers have been started.
    pub fn finish(self) -> Result<()> {
        if shoal_disk::is_rbd(self.first.device.name()) {
            return block_on(self.first.why_closed())?.map_or(Ok(()), |why| Err(for_up(&why)));
        }
        let kind = self.claim.as_ref().map_or(&ClaimKind::Latest, |claim| &claim.kind);
        let (mut asked, mut since, mut last_hope) = (Ok(None), None, Instant::now());
        wait_until(PATIENCE, || {
            asked = block_on(self.first.disk.attend(None));
            let Ok(Some(call)) = &asked else { return true };
            let is_stuck = call.is_stuck() && call.can_sign(kind);
            let is_ours = call.absent().all(|(_, member)| WITNESSES.contains(&&*member.name));
            let has_waited =
                is_stuck && (is_ours || since.get_or_insert_with(Instant::now).elapsed() >= GRACE);
            if self.cluster.can_serve() {
                last_hope = Instant::now();
            }
            call.phase == Phase::Open || has_waited || last_hope.elapsed() >= OUTAGE_PATIENCE
        });
        let Some(call) = asked? else { return Ok(()) };
        if call.phase != Phase::Open && !call.can_sign(kind) {
            // Says why, if one has died.
            self.cluster.await_all(Role::Server)?;
        }
        match self.claim.clone().or_else(|| claim_of_upgrade(&call)) {
            Some(claim) => self.give(claim),
            None => call.why_closed().map_or(Ok(()), |why| bail!(for_up(&why))),
        }
    }
}

/// By index.
pub fn removed_disks(cluster: &Cluster) -> Result<Vec<usize>> {
    let (_env, devices) = cluster.access.connect(Threads::NODE)?;
    let all = block_on(Labelled::open_all(&devices))?;
    Ok(all.iter().filter(|it| it.is_removed()).map(|it| it.label.index).collect())
}

/// An earlier release may have kept no notes in this directory. Then it would have served the disk too.
fn claim_of_upgrade(call: &RollCall) -> Option<Claim> {
    let is_calm = call
        .reports
        .iter()
        .all(|it| it.awaits_claim.is_none() && matches!(it.stance, Stance::Vouches | Stance::Unknown));
    (call.upgrade.is_some_and(|format| format < FORMAT_VERSION) && call.is_stuck() && is_calm)
        .then(|| Claim { kind: ClaimKind::Latest, without: Vec::new() })
}

/// The advice, for somebody who uses `up`.
fn for_up(why: &dyn std::fmt::Display) -> anyhow::Error {
    let why = why.to_string();
    let Some((_, claim)) = why.rsplit_once(": shoal claim ") else { return anyhow!(why) };
    let is_ours = |flag: &&str| WITNESSES.contains(flag);
    let claim = Vec::from_iter(claim.split(" --without ").filter(|part| !is_ours(part))).join(" --without ");
    anyhow!("{why} (here: shoal up --claim {claim})")
}
