//! The checker: every sector has exactly one owner, no synced item or tag is lost, and
//! names, inodes, data and the index agree with one another.
//!
//! It reads the state as a new leader would, so it works on a volume left by a crash, and it writes
//! nothing. Beyond that it shares only decoders with the rest of Shoal: it walks trees and lays runs
//! over them by itself, so that a bug there can't hide from it. A volume that is in use is checked by a snapshot.
//!
//! Memory doesn't grow with the volume. What concerns one inode is checked as its items go by.
//! What relates distant things is only added up (`balance`), and the volume is read again to name
//! the culprits if a sum is off. A healthy volume is read once, and none more than three times.

mod ancestry;
mod balance;
mod data;
mod files;
mod in_use;
mod index;
mod items;
mod orphans;
mod pass;
mod paths;
mod reads;
mod released;
mod report;
mod snapshots;
mod space;
mod state;
mod tally;
mod totals;
mod walk;

use std::sync::Arc;

use shoal_disk::recover::{Recovered, read_image, recover, recover_unclaimed};
use shoal_disk::{Access, Device, Error, Result, Volume};
use shoal_env::{Bucket, Env};
use shoal_format::snapshot::Snapshot;
use shoal_format::superblock::Unreadable;

use crate::balance::Balance;
use crate::pass::Subject;
use crate::report::Problems;

pub use in_use::in_use;
pub use pass::Progress;
pub use report::{Damage, Problem, Report};

/// What bounds the checker's memory and time. Only the last four can change whether a volume is found clean.
#[derive(Debug, Clone)]
pub struct Limits {
    /// Jobs that run side by side. Each takes a window, 4 MiB of sums and up to 16 MiB of reads.
    pub workers: usize,
    /// A job holds this much of the unmerged runs at a time.
    pub window_bytes: usize,
    /// The pages that several jobs need: those of runs, and those above directories.
    pub cache_bytes: u64,
    /// About this much goes to naming what is wrong with each of the four relations.
    pub naming_bytes: u64,
    /// The most problems listed of each kind, so that a flood of one kind hides no other.
    pub listed: usize,
    /// The most that is read in a second.
    pub bytes_per_s: Option<u64>,
    /// Files' data is read and verified. Otherwise only its space is checked.
    pub reads_data: bool,
    /// Each snapshot is checked as the volume is, which takes as long again. Otherwise only its image and its space are.
    pub reads_snapshots: bool,
    /// Where released files' data is looked for.
    pub bucket: Option<Arc<dyn Bucket>>,
    /// It may be another than the volume's, so what it lacks is no damage, but can't be checked.
    pub is_bucket_guessed: bool,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            workers: 48,
            window_bytes: 16 << 20,
            cache_bytes: 512 << 20,
            naming_bytes: 256 << 20,
            listed: 50,
            bytes_per_s: None,
            reads_data: true,
            reads_snapshots: false,
            bucket: None,
            is_bucket_guessed: false,
        }
    }
}

/// Checks a volume that nobody is changing: see [`in_use`]. Damage is in the report; an error
/// means that the disks couldn't be read, or aren't a volume's.
pub async fn check(env: &Env, devices: &[Arc<dyn Device>]) -> Result<Report> {
    check_with(env, devices, &Limits::default(), &Progress::default()).await
}

pub async fn check_with(
    env: &Env,
    devices: &[Arc<dyn Device>],
    limits: &Limits,
    progress: &Progress,
) -> Result<Report> {
    let opened = async {
        let volume = open(env, devices, limits).await?;
        Ok(match recover(&volume).await {
            Err(error @ (Error::Volume(_) | Error::Malformed(_))) => Err(error),
            recovered => {
                // A store that has recorded its own rollback can be read offline, but will serve nobody.
                let (recovered, failure) = (recovered?, volume.disks().find_map(|disk| disk.failure()));
                failure.map_or(Ok((recovered, volume)), Err)
            }
        })
    };
    let (recovered, volume) = match opened.await {
        Ok(Ok(opened)) => opened,
        Ok(Err(error)) | Err(error @ Error::Unreadable { why: Unreadable::Damaged, .. }) => {
            let problem = Problem { kind: Damage::Unrecoverable, what: error.to_string() };
            return Ok(Report { problems: vec![problem], ..Report::default() });
        }
        Err(error) => return Err(error),
    };
    check_recovered(env, volume, recovered, limits, progress).await
}

/// For disks that await a claim: a block that is in use and isn't what was written, if there is one.
pub async fn first_bad_block(
    env: &Env,
    volume: Volume,
    limits: &Limits,
    progress: &Progress,
) -> Result<Option<String>> {
    let recovered = match recover_unclaimed(&volume).await {
        Err(error @ (Error::Volume(_) | Error::Malformed(_) | Error::Mismatch(_))) => {
            return Ok(Some(error.to_string()));
        }
        recovered => recovered?,
    };
    let problems = check_recovered(env, volume, recovered, limits, progress).await?.problems;
    let is_bad = |it: &Problem| matches!(it.kind, Damage::Unrecoverable | Damage::Checksum);
    Ok(problems.into_iter().find(is_bad).map(|it| it.what))
}

async fn check_recovered(
    env: &Env,
    volume: Volume,
    recovered: Recovered,
    limits: &Limits,
    progress: &Progress,
) -> Result<Report> {
    if !recovered.state.catalog.main.is_sound() {
        let what = "the main tree's shards don't cover every key once".into();
        return Ok(Report {
            problems: vec![Problem { kind: Damage::Unrecoverable, what }],
            ..Report::default()
        });
    }
    let mut problems = Problems::new(limits.listed);
    state::check(&volume, &recovered, &mut problems);
    let snapshots = recovered.state.snapshots();
    let subject = |state| Subject::new(env, &volume, state, limits, progress);
    let (mut unlisted, mut unread_bucket) = (0, None);
    for snapshot in Vec::from_iter(snapshots.live()) {
        let image = snapshots::image(&volume, snapshot, &mut problems).await?;
        if let Some(state) = image.filter(|_| limits.reads_snapshots) {
            let mut own = Problems::new(limits.listed);
            state::list_damage(&state.catalog.clone().retrying_damage(), &mut own);
            let report = check_state(subject(state), own).await?;
            for Problem { kind, what } in report.problems {
                problems.add(kind, format_args!("in snapshot {:?}: {what}", snapshot.name));
            }
            unlisted += report.unlisted;
            unread_bucket = unread_bucket.or(report.unread_bucket);
        }
    }
    let report = check_state(subject(recovered.state), problems).await?;
    Ok(Report {
        unlisted: report.unlisted + unlisted,
        unread_bucket: report.unread_bucket.or(unread_bucket),
        ..report
    })
}

pub async fn open(env: &Env, devices: &[Arc<dyn Device>], limits: &Limits) -> Result<Volume> {
    Volume::open(&reads::dealt_out(env, devices), Access::Observer, limits.cache_bytes).await
}

/// Checks the volume as it was when `snapshot` was made, whatever is done to it meanwhile. If the snapshot is deleted
/// before this returns, damage in the report means nothing.
pub async fn check_snapshot(
    env: &Env,
    volume: Volume,
    snapshot: &Snapshot,
    limits: &Limits,
    progress: &Progress,
) -> Result<Report> {
    let (state, _) = read_image(&volume, snapshot).await?;
    // A removed disk is listed, and has no space.
    let booked = state.accounts.extent.iter().map(|space| space.start.disk());
    volume.reach(booked.chain(state.disks.keys().copied()).max().unwrap_or(0)).await?;
    let mut problems = Problems::new(limits.listed);
    state::check_books(&volume, &state, &mut problems);
    check_state(Subject::new(env, &volume, state, limits, progress), problems).await
}

/// The volume's own state, or a snapshot's image.
async fn check_state(subject: Arc<Subject>, mut problems: Problems) -> Result<Report> {
    let (catalog, snapshots) = (&subject.state.catalog, subject.state.snapshots());
    problems.excuses_leaks = snapshots.unlisted.is_some();
    let first = subject.pass(Balance::sums(&catalog.ledgers)).await?;
    problems.absorb(first.problems);
    state::compare(&subject.state, &first.totals, &mut problems);
    totals::compare(&subject.state, &first.totals.sums, &mut problems);

    if let Some(suspects) = first.balance.suspects(subject.limits.naming_bytes) {
        let second = subject.pass(suspects).await?.balance;
        let edges = second.name_culprits(&mut problems);
        if let Some(watch) = space::Watch::over(&edges, &subject.limits) {
            let third = subject.pass(Balance::Owners(watch)).await?.balance;
            third.name_culprits(&mut problems);
        }
    }

    let run_bytes: u64 = catalog.all_runs().map(|(_, run)| run.space.bytes()).sum();
    let segments = catalog.files.iter().flat_map(|file| file.segments());
    let paths = paths::of(&subject, problems.take_affected()).await?;
    let (problems, unlisted) = problems.finish();
    Ok(Report {
        files: first.totals.files,
        directories: first.totals.directories,
        tags: first.totals.tags,
        metadata_bytes: first.totals.main_tree_bytes + run_bytes,
        index_bytes: segments.map(|segment| segment.space.bytes()).sum(),
        data_bytes: first.totals.data_bytes,
        snapshots: snapshots.live().count() as u64,
        snapshot_bytes: snapshots.held_bytes(),
        problems,
        unlisted,
        paths,
        unread_bucket: subject.unread_bucket.get().cloned(),
    })
}
