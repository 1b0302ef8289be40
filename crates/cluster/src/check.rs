//! Runs the checker: on a stopped cluster's directory, or through stores that are running.

use std::net::{SocketAddr, UdpSocket};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use futures::executor::block_on;
use futures::future::try_join_all;
use shoal_check::{Damage, Limits, Problem, Progress, Report};
use shoal_disk::{Access, Device, Volume};
use shoal_env::{Keys, RealHost, Threads};

use crate::{Bar, Cluster, Config, Role, seen};

/// Runs the offline checker on the disks in `dir`. Changes nothing, and refuses a volume in use.
/// Disks that were added are read through their stores, which must be running.
pub fn check(dir: &Path) -> Result<Report> {
    Bar::checking(|progress| check_with(dir, progress))
}

pub fn check_with(dir: &Path, progress: &Progress) -> Result<Report> {
    check_with_added(dir, &[], progress)
}

/// `added` names added disks, as for `shoal up`.
pub fn check_with_added(dir: &Path, added: &[String], progress: &Progress) -> Result<Report> {
    let cluster = Cluster::open(dir)?;
    cluster.ensure_formatted()?;
    ensure!(!cluster.is_running(), "the volume in {} is in use; stop it with `shoal down`", dir.display());
    for store in cluster.manifest.named(Role::Store) {
        cluster.await_death(store)?;
    }
    if cluster.has_outside_disks() {
        let mut access = cluster.access.clone();
        access.stores.extend_from_slice(added);
        return access.check(&cluster.dir.join("seen"), progress);
    }
    // Only a disk that was added needs them, and its store will say so.
    let keys = cluster.access.keys.as_deref().and_then(|keys| Keys::load(keys).ok());
    let env = RealHost::start(Threads::whole_machine(), keys)?;
    block_on(async {
        let mut devices = Vec::new();
        for index in 0..cluster.manifest.stores {
            devices.push(shoal_store::read_only(&env, &cluster.disk(index)).await?);
        }
        // What the manifest of a copy names is the original's.
        let is_own = cluster.manifest.site.is_of(&cluster.dir)?;
        let added = if added.is_empty() && is_own { &cluster.manifest.added } else { added };
        devices.extend(added.iter().map(|address| shoal_disk::device(&env, address)));
        let has_moved = async |volume: &Volume| {
            Ok(!is_own
                || shoal_server::recorded_home(volume).await?.as_ref() != Some(&cluster.access.stores[0]))
        };
        ensure_own_disks(&devices, has_moved).await?;
        let first = devices[0].open(Access::Observer).await?;
        // Before the check, which holds the journal to what the notes say.
        let by_servers =
            seen::servers::refuse_rollback(&cluster.dir.join("seen"), &*first, &cluster.access.stores[0])
                .await;
        let by_store = seen::stores::refuse_rollback(&cluster.dir.join("stores-seen"), &*first).await;
        let report = shoal_check::check_with(&env, &devices, &Limits::default(), progress).await?;
        Ok(with_verdict_of_notes(report, by_servers.and(by_store)))
    })
}

/// The signposts of a copy lead to its original's added disks, and those say nothing of the copy's own.
async fn ensure_own_disks(
    devices: &[Arc<dyn Device>],
    has_moved: impl AsyncFn(&Volume) -> shoal_disk::Result<bool>,
) -> Result<()> {
    let unnamed = async {
        let volume = Volume::open(devices, Access::Observer, 0).await?;
        if volume.signpost().await?.is_some() && has_moved(&volume).await? {
            while let Some(signpost) = volume.signpost().await? {
                if volume.named(&signpost.label).is_none() {
                    return Ok(Some(signpost));
                }
                volume.reach(signpost.label.index).await?;
            }
        }
        Ok::<_, shoal_disk::Error>(None)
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

/// As a leader would judge. One that reached the first disk by loopback has recorded its own host, which may be ours.
async fn has_moved(volume: &Volume) -> shoal_disk::Result<bool> {
    let home = shoal_server::recorded_home(volume).await?;
    let is_ours =
        |home: &String| home.parse::<SocketAddr>().is_ok_and(|it| UdpSocket::bind((it.ip(), 0)).is_ok());
    shoal_server::has_moved(volume, &home.filter(is_ours).unwrap_or_default()).await
}

fn with_verdict_of_notes(mut report: Report, verdict: Result<()>) -> Report {
    if let Err(why) = verdict
        && report.problems.iter().all(|problem| problem.kind != Damage::Unrecoverable)
    {
        report.problems.insert(0, Problem { kind: Damage::Unrecoverable, what: why.to_string() });
    }
    report
}

impl Config {
    /// Runs the checker on disks that are being served, if no server leads them. `state_dir` has this machine's servers' notes, if any.
    ///
    /// Nothing keeps a server from taking the lead during the check, so the lead is compared afterwards.
    pub fn check(&self, state_dir: &Path, progress: &Progress) -> Result<Report> {
        const IN_USE: &str = "the volume is in use; stop its servers first";
        let (env, devices) = self.connect(Threads::whole_machine())?;
        block_on(async {
            let leads = async || {
                try_join_all(devices.iter().map(async |it| it.open(Access::Observer).await?.lead().await))
                    .await
            };
            let before = leads().await?;
            ensure_own_disks(&devices, has_moved).await?;
            // If the volume can't be opened, the checker says why.
            ensure!(shoal_check::in_use(&env, &devices, &self.settings).await != Ok(true), IN_USE);
            let by_notes = match Volume::open(&devices, Access::Observer, 0).await {
                Ok(volume) => {
                    seen::servers::refuse_served_rollback(&env, state_dir, &*devices[0], &volume).await
                }
                Err(_) => Ok(()),
            };
            let report = shoal_check::check_with(&env, &devices, &Limits::default(), progress).await;
            ensure!(leads().await? == before, IN_USE);
            Ok(with_verdict_of_notes(report?, by_notes))
        })
    }
}
