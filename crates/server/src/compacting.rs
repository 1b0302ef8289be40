//! When to compact the tag index, and which files. `shoal_tags::compact_slice` does the compacting.
//!
//! Each tier has a lane of its own, which merges that tier's oldest files into one of the next. So
//! only neighbours in commit order are ever merged, no two lanes want the same file, and a huge
//! compaction delays no small one. Every slice is published, so a new leader resumes where the last stopped.
//!
//! A removal meets its addition only as new entries push it up the tiers. When none come, [`purge`] does it.

use std::ops::Range;
use std::sync::Arc;

use shoal_disk::{Error, Result};
use shoal_env::Mark;
use shoal_format::catalog::{Body, Catalog, SortedFile};
use shoal_format::record::{Record, Slice, Turnover};
use shoal_format::{CommitNo, Ledger, Settings};
use shoal_tags::compact_slice;
use tracing::error;

use crate::backlog::Load;
use crate::leader::Leader;
use crate::merging::{keep_to, look_interval};
use crate::space::{Loan, Need};
use crate::{Work, backlog};

/// With a fan-in of two and a thousand compactions a second, the last tier is reached in 30 years.
pub const TIERS: Range<u8> = 0..40;

/// The index is at rest when nothing has been added for this many times `compact_delay`.
const REST_DELAYS: u32 = 16;

/// What is left to do of one compaction.
struct Job {
    first: CommitNo,
    last: CommitNo,
    inputs: Vec<Body>,
    unmoved: Ledger,
    begun: bool,
}

impl Job {
    /// Of neighbours, oldest first.
    fn of<'a>(files: impl Iterator<Item = &'a SortedFile>) -> Option<Self> {
        let files: Vec<_> = files.collect();
        Some(Job {
            first: files.first()?.first,
            last: files.last()?.last,
            inputs: files.iter().map(|file| file.body.clone()).collect(),
            unmoved: files.iter().map(|file| file.ledger).sum(),
            begun: false,
        })
    }
}

pub async fn run(leader: Arc<Leader>, tier: u8) -> Result<()> {
    let Leader { env, .. } = &*leader;
    let mut settings = leader.settings.clone();
    let mut has_worked = false;
    loop {
        leader.compacted.when(|| tier == 0 || due_job(&leader, tier).is_some()).await;
        let working = leader.reindexer.compactions.read().await;
        let Some(job) = due_job(&leader, tier).filter(|_| !leader.server.holds(Work::Compacting)) else {
            drop(working);
            env.sleep(look_interval(settings.compact_delay)).await;
            continue;
        };
        if job.begun && !has_worked {
            env.mark(Mark::CompactionResumed);
        }
        has_worked = true;
        if tier == 0 && !job.begun {
            let size = job.inputs.iter().flatten().map(|segment| segment.entries).sum();
            let load = Load { count: job.inputs.len() as u64, size };
            leader.published.write().compacting.begin(job.last, load, env.now());
        }
        let outcome = compact(&leader, &job, &settings).await;
        if let Err(Error::Mismatch(_) | Error::Malformed(_) | Error::Volume(_)) = outcome {
            leader.reindexer.report_damage();
        }
        drop(working);
        if tier == 0 {
            let waiting = leader.published.read().chunks();
            leader.sketches.retire(job.inputs.iter().flatten().map(|chunk| chunk.part.root), waiting);
        }
        match outcome {
            Ok(()) => {
                settings.compact_slice_entries =
                    leader.settings.compact_slice_entries.min(2 * settings.compact_slice_entries)
            }
            Err(Error::NoSpace) if settings.compact_slice_entries > 1024 => {
                settings.compact_slice_entries /= 4
            }
            Err(why @ (Error::NoSpace | Error::Mismatch(_) | Error::Malformed(_) | Error::Volume(_))) => {
                error!("the tags of commits {} to {} can't be compacted: {why}", job.first, job.last);
                env.sleep(settings.lease).await;
            }
            Err(error) => return Err(error),
        }
    }
}

fn due_job(leader: &Leader, tier: u8) -> Option<Job> {
    let settings = &leader.settings;
    let published = leader.published.read();
    let catalog = &published.state.catalog;
    if let Some(file) = of_tier(catalog, tier + 1).last().filter(|file| file.is_unfinished()) {
        let (first, last, unmoved) = (file.first, file.last, file.unmoved);
        return Some(Job { first, last, inputs: file.inputs.clone(), unmoved, begun: true });
    }
    let (least, most) = if tier == 0 {
        let is_due = leader.env.now() - published.oldest_chunk()? >= settings.compact_delay
            || backlog::of_chunks(&published, settings) > 0;
        (if is_due { 1 } else { settings.compact_max_chunks }, settings.compact_max_chunks)
    } else {
        // A lane that has fallen behind catches up by taking more at once.
        (settings.compact_fan_in, 4 * settings.compact_fan_in)
    };
    let ready = || of_tier(catalog, tier).take_while(|file| !file.is_unfinished()).take(most as usize);
    if (ready().count() as u64) < least {
        return None;
    }
    let mut room = if tier == 0 { settings.backlog_entries.div_ceil(2) } else { u64::MAX };
    Job::of(ready().take_while(|file| {
        let left = room.saturating_sub(file.entries());
        std::mem::replace(&mut room, left) > 0
    }))
}

/// Merges all files into one when the index is at rest and half its entries would cancel. So it reads
/// at most two entries for each that it drops, and never while tags are being changed.
pub async fn purge(leader: Arc<Leader>) -> Result<()> {
    // All lanes wait for the first slice, so it is short. The highest lane then finds it unfinished.
    let compact_slice_entries = leader.settings.compact_slice_entries.min(1024);
    let settings = Settings { compact_slice_entries, ..leader.settings.clone() };
    let tags = || {
        let catalog = &leader.published.read().state.catalog;
        (catalog.ledgers.tags, catalog.files.back().map(|file| file.last))
    };
    loop {
        let before = tags();
        leader.env.sleep(REST_DELAYS * settings.compact_delay.max(settings.heartbeat)).await;
        if tags() == before
            && !leader.server.holds(Work::Compacting)
            && let Ok(_no_lane_works) = leader.reindexer.compactions.try_write()
            && let Some(job) = due_purge(&leader)
        {
            match compact(&leader, &job, &settings).await {
                Ok(()) => leader.env.mark(Mark::IndexPurged),
                Err(Error::NoSpace) => {}
                Err(Error::Mismatch(_) | Error::Malformed(_) | Error::Volume(_)) => {
                    leader.reindexer.report_damage()
                }
                Err(error) => return Err(error),
            }
        }
    }
}

fn due_purge(leader: &Leader) -> Option<Job> {
    let files = &leader.published.read().state.catalog.files;
    let is_settled = |file: &SortedFile| (1..TIERS.end).contains(&file.tier) && !file.is_unfinished();
    let segments = || files.iter().flat_map(SortedFile::segments);
    let (entries, removals): (u64, u64) =
        (segments().map(|s| s.entries).sum(), segments().map(|s| s.removals).sum());
    // Each removal takes an addition with it.
    Job::of(files.iter())
        .filter(|_| files.len() > 1 && files.iter().all(is_settled) && 4 * removals >= entries)
}

/// Oldest first.
fn of_tier(catalog: &Catalog, tier: u8) -> impl Iterator<Item = &SortedFile> {
    let files = &catalog.files;
    files.range(
        files.partition_point(|file| file.tier > tier)..files.partition_point(|file| file.tier >= tier),
    )
}

/// Does one slice of `job`, and publishes it.
async fn compact(leader: &Arc<Leader>, job: &Job, settings: &Settings) -> Result<()> {
    leader.env.mark(Mark::CompactionBegun);
    let started = leader.env.now();
    let loan = Arc::new(Loan::new(leader, Need::Compacting));
    let sliced = compact_slice(&leader.volume, loan.clone(), &job.inputs, settings).await;
    // Also before the loan's space goes back: a write that isn't flushed may yet be sent again.
    leader.volume.flush().await?;
    let sliced = sliced?;
    if sliced.resume.is_none() && sliced.moved != job.unmoved {
        leader.env.mark(Mark::Unbalanced);
        return Err(Error::Volume("the ledger doesn't balance".into()));
    }

    keep_to(&leader.env, settings.compact_entries_per_s, sliced.read, started).await;
    let passed = job
        .inputs
        .iter()
        .flatten()
        .filter(|input| sliced.resume.as_ref().is_none_or(|resume| input.part.last < *resume));
    let freed = passed.flat_map(|input| input.space.iter()).collect();
    let used = sliced.output.as_ref().map(|output| output.space.clone()).unwrap_or_default();
    let slice = Slice {
        first: job.first,
        last: job.last,
        output: sliced.output,
        resume: sliced.resume,
        moved: sliced.moved,
    };
    let record = Record::Compacted { slice, space: Turnover { used: used.clone(), freed } };
    loan.spend(&used, record).await.map_err(|refusal| Error::Volume(refusal.0))?;
    leader.env.mark(Mark::CompactionSlice);
    leader.compacted.raise();
    Ok(())
}
