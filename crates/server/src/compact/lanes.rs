//! When to compact the tag index, and which files. [`super::slices`] carries that out.
//!
//! Each tier has a lane of its own, which merges that tier's oldest files into one of the next. So
//! only neighbours in commit order are ever merged, no two lanes want the same file, and a huge
//! compaction delays no small one. Every slice is published, so a new leader resumes where the last stopped.
//!
//! Chunks cost several times as much an entry as sorted files do, so their lane runs a few jobs side by
//! side. These are published oldest first, which keeps the files in order of tier.
//!
//! A removal meets its addition only as new entries push it up the tiers. When none come, [`super::purge`] does it.

use std::sync::Arc;
use std::time::Duration;

use shoal_disk::{Error, Result};
use shoal_env::Mark;
use shoal_format::Settings;
use shoal_format::catalog::{Catalog, SortedFile};
use tracing::error;

use super::Compactor;
use super::cuts::make_room;
use super::slices::{Intake, Job, compact};
use crate::backlog::{self, Load, most_inputs};
use crate::pace::{Work, look_interval};
use crate::space::Budget;

/// For so long a lane starts slices without waiting for the last to be published. A failover loses at
/// most this and one slice, and a purge or a rebuild waits no longer for the lane.
const STRETCH: Duration = Duration::from_secs(1);

pub async fn run(compactor: Arc<Compactor>, tier: u8) -> Result<()> {
    let env = &compactor.tools.env;
    let mut settings = compactor.tools.settings.clone();
    // Of a slice's entries, after one has lacked space.
    let mut most = u64::MAX;
    let (mut has_worked, mut lacked_space) = (false, false);
    loop {
        compactor.compacted.when(|| tier == 0 || !due_jobs(&compactor, tier).is_empty()).await;
        let working = compactor.reindexer.compactions.read().await;
        let jobs = due_jobs(&compactor, tier);
        // One that stopped half way would keep the space that it had taken.
        let budget = compactor.tools.allocator.budget();
        let can_finish = |job: &Job| job.begun || job.space_needed(&budget) <= budget.spare_for_compacting();
        let jobs = Vec::from_iter(jobs.into_iter().take_while(can_finish));
        let Some((oldest, newest)) =
            jobs.first().zip(jobs.last()).filter(|_| !compactor.tools.allocator.holds_back(Work::Compacting))
        else {
            drop(working);
            env.sleep(look_interval(settings.compact_delay)).await;
            continue;
        };
        if oldest.begun && !has_worked {
            env.mark(Mark::CompactionResumed);
        }
        has_worked = true;
        let segments = || jobs.iter().flat_map(|job| job.inputs.iter().flatten());
        if tier == 0 && !oldest.begun {
            let load = Load { count: segments().count() as u64, size: segments().map(|s| s.entries).sum() };
            compactor.tools.backlog.begin_step(newest.last, load);
        }
        settings.compact_slice_entries = most.min(slice_entries(&compactor.tools.settings, &budget));
        let outcome = match make_room(&compactor, &jobs, lacked_space).await {
            Ok(false) => compact(&compactor, &jobs, &settings, STRETCH).await,
            // The jobs are out of date.
            Ok(true) => {
                lacked_space = false;
                continue;
            }
            Err(error) => Err(error),
        };
        lacked_space = outcome == Err(Error::NoSpace);
        if let Err(Error::Mismatch(_) | Error::Malformed(_) | Error::Volume(_)) = outcome {
            compactor.reindexer.report_damage();
        }
        drop(working);
        match outcome {
            Ok(()) => most = most.saturating_mul(2),
            Err(Error::NoSpace) if settings.compact_slice_entries > 1024 => {
                most = settings.compact_slice_entries / 4
            }
            Err(why @ (Error::NoSpace | Error::Mismatch(_) | Error::Malformed(_) | Error::Volume(_))) => {
                error!("the tags of commits {} to {} can't be compacted: {why}", oldest.first, newest.last);
                env.sleep(settings.lease).await;
            }
            Err(error) => return Err(error),
        }
    }
}

/// Each slice becomes a segment, with two positions in the state and a last sector that is part empty. Nothing is kept for that.
/// So short slices may take only space that files could have had, and never the reserve.
fn slice_entries(settings: &Settings, budget: &Budget) -> u64 {
    let least = if budget.is_short() { Settings::default().compact_slice_entries } else { 0 };
    settings.compact_slice_entries.max(least)
}

/// Oldest first. Those that are begun are finished before any other begins.
fn due_jobs(compactor: &Compactor, tier: u8) -> Vec<Job> {
    let settings = &compactor.tools.settings;
    let published = compactor.tools.published.read();
    let catalog = &published.state.catalog;
    let begun: Vec<_> =
        of_tier(catalog, tier + 1).filter(|file| file.is_unfinished()).map(Job::rest_of).collect();
    if !begun.is_empty() {
        begun
    } else if tier == 0 {
        let is_old = |arrival| compactor.tools.env.now() - arrival >= settings.compact_delay;
        let is_due = published.oldest_chunk().is_some_and(is_old)
            || published.chunks() as u64 >= settings.compact_max_chunks
            || backlog::of_chunks(&published, settings) > 0;
        let budget = compactor.tools.allocator.budget();
        let chunks = affordable(of_tier(catalog, 0), budget);
        if is_due || budget.is_short() {
            share_out(chunks, settings, compactor.tools.workers.count())
        } else {
            Vec::new()
        }
    } else {
        let ready = of_tier(catalog, tier).take_while(|file| !file.is_unfinished());
        let ready = Vec::from_iter(ready.take(most_inputs(settings) as usize));
        if (ready.len() as u64) < settings.compact_fan_in {
            return Vec::new();
        }
        // If not even two fit, the lane must still have a job, or it wouldn't look again when space comes.
        let count = affordable(ready.iter().copied(), compactor.tools.allocator.budget()).count().max(2);
        Job::of(ready.into_iter().take(count)).into_iter().collect()
    }
}

/// As many of the first as one compaction could finish.
fn affordable<'a>(
    chunks: impl Iterator<Item = &'a SortedFile>,
    budget: Budget,
) -> impl Iterator<Item = &'a SortedFile> {
    let (spare, mut intake) = (budget.spare_for_compacting(), Intake::default());
    chunks.take_while(move |chunk| intake.add(chunk.bodies(), &budget) <= spare)
}

/// Deals the oldest chunks to as few jobs as will be done soon.
fn share_out<'a>(
    chunks: impl Iterator<Item = &'a SortedFile>,
    settings: &Settings,
    servers: usize,
) -> Vec<Job> {
    let most_jobs = settings.compact_jobs.saturating_mul((servers as u64 / 3).clamp(1, 3));
    let (most, mut entries) = (settings.backlog_entries.div_ceil(2), 0);
    let has_room = |chunk: &&SortedFile| {
        entries += chunk.entries();
        entries - chunk.entries() < most
    };
    let most_chunks = settings.compact_max_chunks.saturating_mul(most_jobs);
    let chunks: Vec<_> = chunks.take(most_chunks as usize).take_while(has_room).collect();
    let jobs = (entries.min(most) * most_jobs / most).max(1);
    let each = (chunks.len() as u64).div_ceil(jobs).clamp(1, settings.compact_max_chunks);
    chunks.chunks(each as usize).filter_map(|share| Job::of(share.iter().copied())).collect()
}

/// Oldest first.
fn of_tier(catalog: &Catalog, tier: u8) -> impl Iterator<Item = &SortedFile> {
    let files = &catalog.files;
    files.range(
        files.partition_point(|file| file.tier > tier)..files.partition_point(|file| file.tier >= tier),
    )
}

#[cfg(test)]
mod tests {
    use shoal_format::catalog::{Part, Segment};
    use shoal_format::{DiskAddr, Extent, Ptr};

    use super::*;
    use crate::journal::Sizes;

    #[test]
    fn where_only_some_chunks_fit_those_that_are_chosen_can_be_finished() {
        let chunk = |number: u64| {
            let start = DiskAddr(number << 20);
            let (first, last) = Default::default();
            let part =
                Part { root: Ptr { addr: start, len: 1, front: 0, has_parity: false, sum: 0 }, first, last };
            let space = [Extent { start, len: 512 << 10 }].into_iter().collect();
            let (first, last, inputs, ledger, unmoved) = Default::default();
            let body = vec![Segment { part, space, entries: 1, removals: 0 }];
            SortedFile { first, last, tier: 0, body, inputs, ledger, unmoved }
        };
        let chunks = Vec::from_iter((0..44).map(chunk));
        let sizes = Sizes { volume: 64 << 20, free: 5 << 20, ..Sizes::default() };
        let budget = Budget {
            sizes,
            page_bytes: 16 << 10,
            is_stalled: false,
            reserve_at_hand: 8 << 20,
            host: None,
            avoided: 0,
        };
        let job = Job::of(affordable(chunks.iter(), budget)).unwrap();
        assert!(job.inputs.len() < chunks.len());
        assert!(job.space_needed(&budget) <= budget.spare_for_compacting());
    }
}
