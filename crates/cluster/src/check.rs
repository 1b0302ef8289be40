//! Runs the checker: on a stopped cluster's directory, or through stores that are running.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use futures::executor::block_on;
use futures::future::try_join_all;
use shoal_check::{Damage, Limits, Problem, Progress, Report};
use shoal_disk::witness::Labelled;
use shoal_disk::{Access, Device, Disk, Error, Volume};
use shoal_env::{Env, Keys, RealHost, Threads};
use shoal_format::witness::{self, Stance};

use crate::online_check::with_bucket;
use crate::{Bar, Cluster, Config, Role, state_dir};

/// Runs the offline checker on the disks in `dir`. Changes nothing, and refuses a volume in use.
/// Disks that were added are read through their stores, which must be running.
pub fn check(dir: &Path) -> Result<Report> {
    Bar::checking(|progress| check_with(dir, progress))
}

pub fn check_with(dir: &Path, progress: &Progress) -> Result<Report> {
    check_with_added(dir, &[], &Limits::default(), progress)
}

/// `added` names added disks, as for `shoal up`.
pub fn check_with_added(
    dir: &Path,
    added: &[String],
    limits: &Limits,
    progress: &Progress,
) -> Result<Report> {
    let cluster = Cluster::open(dir)?;
    cluster.ensure_formatted()?;
    ensure!(!cluster.is_running(), "the volume in {} is in use; stop it with `shoal down`", dir.display());
    for store in cluster.manifest.named(Role::Store).chain(cluster.manifest.named(Role::StandbyStore)) {
        cluster.await_death(store)?;
    }
    if cluster.has_outside_disks() {
        let mut access = cluster.access.clone();
        access.stores.extend_from_slice(added);
        return access.check(&cluster.dir.join("seen"), limits, progress);
    }
    let limits = &with_bucket(limits, cluster.access.s3.clone());
    // Only a disk that was added needs them, and its store will say so.
    let keys = cluster.access.keys.as_deref().and_then(|keys| Keys::load(keys).ok());
    let env = RealHost::start(Threads::whole_machine(), keys)?;
    block_on(async {
        let mut devices = Vec::new();
        for store in cluster.manifest.named(Role::Store) {
            devices.push(shoal_store::read_only(&env, &cluster.disk(store.index)).await?);
        }
        // What the manifest of a copy names is the original's.
        let is_own = !cluster.manifest.has_moved && cluster.manifest.site.is_of(&cluster.dir)?;
        let added = if added.is_empty() && is_own { &cluster.manifest.added } else { added };
        devices.extend(added.iter().map(|address| shoal_disk::device(&env, address)));
        if !is_own {
            ensure_own_disks(&devices).await?;
        }
        let first = devices[0].open(Access::Observer).await?;
        // Before the check, which holds the journal to what the notes say.
        let by_servers = objection(&env, witness::Role::Server, &cluster.dir.join("seen"), &*first).await;
        let by_store = objection(&env, witness::Role::Store, &cluster.dir.join("stores-seen"), &*first).await;
        let report = shoal_check::check_with(&env, &devices, limits, progress).await?;
        Ok(with_verdict_of_notes(report, by_servers.or(by_store)))
    })
}

/// The signposts of a copy lead to its original's added disks, and those say nothing of the copy's own.
async fn ensure_own_disks(devices: &[Arc<dyn Device>]) -> Result<()> {
    let unnamed = async {
        let volume = Volume::open(devices, Access::Observer, 0).await?;
        while let Some(signpost) = volume.signpost().await? {
            if volume.named(&signpost.label).is_none() {
                return Ok(Some(signpost));
            }
            volume.reach(signpost.label.index).await?;
        }
        Ok::<_, Error>(None)
    };
    // If the disks can't be read, the checker says why.
    let Ok(Some(signpost)) = unnamed.await else { return Ok(()) };
    bail!(
        "the volume's first disk has moved, or is a copy, so the disk that was added at {} may be another volume's; \
         name this volume's disk {} too, with --store",
        signpost.address,
        signpost.label.index
    )
}

/// That of the witness in `dir`, if it has one. Notes that can't be read say nothing.
async fn objection(env: &Env, role: witness::Role, dir: &Path, first: &dyn Disk) -> Option<String> {
    let name = format!("the {role} whose state is in {}", dir.display());
    match state_dir::witness(env, role, Some(dir.into()), Some(name), None).refuse_old_disk(first).await {
        Err(Error::Notes(_)) | Ok(()) => None,
        Err(why) => Some(why.to_string()),
    }
}

/// It is closed, and not even its own store's witness vouches for it.
async fn may_be_a_copy(first: &Labelled) -> Result<bool> {
    let reports = first.disk.attend(None).await?.map(|call| call.reports).unwrap_or_default();
    let vouches =
        |it: &witness::Report| it.member.role == witness::Role::Store && it.stance == Stance::Vouches;
    Ok(first.why_closed().await?.is_some() && !reports.iter().any(vouches))
}

/// Why the first disk's own store, or its pool, takes it for old.
async fn objection_on_the_spot(first: &Labelled) -> Option<String> {
    match first.disk.attend(None).await.ok()? {
        Some(call) => call.reports.iter().find_map(|report| report.stance.objection(&report.member.name)),
        None => first.why_closed().await.ok()?,
    }
}

fn with_verdict_of_notes(mut report: Report, objection: Option<String>) -> Report {
    if let Some(what) = objection
        && report.problems.iter().all(|problem| problem.kind != Damage::Unrecoverable)
    {
        report.problems.insert(0, Problem { kind: Damage::Unrecoverable, what });
    }
    report
}

impl Config {
    /// Runs the checker on disks that are being served, if no server leads them. `state_dir` has this machine's servers' notes, if any.
    ///
    /// Nothing keeps a server from taking the lead during the check, so the lead is compared afterwards.
    pub fn check(&self, state_dir: &Path, limits: &Limits, progress: &Progress) -> Result<Report> {
        const IN_USE: &str = "the volume is in use; stop its servers first";
        let limits = &with_bucket(limits, self.s3.clone());
        let (env, devices) = self.connect(Threads::whole_machine())?;
        block_on(async {
            // The store of a removed disk may still be listed.
            let set = Labelled::open_all(&devices).await;
            let needed = set.map_or(devices.clone(), |set| set.into_iter().map(|it| it.device).collect());
            let leads = async || {
                try_join_all(needed.iter().map(async |it| it.open(Access::Observer).await?.lead().await))
                    .await
            };
            let before = leads().await?;
            // If the volume can't be opened, the checker says why.
            ensure!(shoal_check::in_use(&env, &devices, &self.settings).await != Ok(true), IN_USE);
            let mut by_notes = None;
            if let Ok(first) = Labelled::first(&devices).await {
                if may_be_a_copy(&first).await? {
                    ensure_own_disks(&devices).await?;
                }
                let disk = first.device.open(Access::Observer).await?;
                by_notes = objection(&env, witness::Role::Server, state_dir, &*disk).await;
                by_notes = by_notes.or(objection_on_the_spot(&first).await);
            }
            let report = shoal_check::check_with(&env, &devices, limits, progress).await;
            ensure!(leads().await? == before, IN_USE);
            Ok(with_verdict_of_notes(report?, by_notes))
        })
    }
}
