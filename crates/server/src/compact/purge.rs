//! Merges all sorted files into one: when that frees much space and nothing else would, or when asked to.
//!
//! Only the first slice is done here. The highest lane then finds the file unfinished, and carries on.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use shoal_disk::{Error, Result};
use shoal_env::{Mark, Signal};
use shoal_format::Settings;
use shoal_format::catalog::SortedFile;

use super::Compactor;
use super::slices::{Job, compact};
use crate::backlog::TIERS;
use crate::pace::Work;
use crate::space::{Need, least_to_purge};

/// The index is at rest when nothing has been added for this many times `compact_delay`.
const REST_DELAYS: u32 = 16;

/// An operator's wish for a purge.
#[derive(Default)]
pub struct Wish {
    stands: AtomicBool,
    changed: Signal,
}

impl Wish {
    pub async fn make(&self) {
        self.set(true);
        self.changed.when(|| !self.stands()).await;
    }

    fn stands(&self) -> bool {
        self.stands.load(SeqCst)
    }

    fn set(&self, stands: bool) {
        self.stands.store(stands, SeqCst);
        self.changed.raise();
    }
}

pub async fn run(compactor: Arc<Compactor>) -> Result<()> {
    let (env, Compactor { reindexer, purge_wish: wish, .. }) = (&compactor.tools.env, &*compactor);
    // All lanes wait for the first slice, so it is short.
    let compact_slice_entries = compactor.tools.settings.compact_slice_entries.min(1024);
    let settings = Settings { compact_slice_entries, ..compactor.tools.settings.clone() };
    let delay = settings.compact_delay.max(settings.heartbeat);
    let tags = || {
        let catalog = &compactor.tools.published.read().state.catalog;
        (catalog.ledgers.tags, catalog.files.back().map(|file| file.last))
    };
    let mut unchanged = (tags(), env.now());
    loop {
        env.sleep(settings.heartbeat).await;
        if tags() != unchanged.0 {
            unchanged = (tags(), env.now());
        }
        let (is_wished, is_at_rest) = (wish.stands(), env.now() - unchanged.1 >= REST_DELAYS * delay);
        let is_at_rest = is_at_rest || compactor.tools.allocator.is_awaited();
        let everything = || everything(&compactor);
        let is_due = || {
            is_free(&compactor)
                && (is_wished || is_at_rest && is_mostly_dead(&compactor) || would_make_room(&compactor))
                && everything().map_or(is_wished, |job| can_finish(&compactor, &job))
        };
        if !is_due() {
            continue;
        }
        let _no_lane_works = reindexer.compactions.write().await;
        if !is_due() {
            continue;
        }
        if let Some(job) = everything() {
            let (first, last) = (job.first, job.last);
            let is_there = || compactor.tools.published.read().state.catalog.files_of(first, last).len() > 1;
            match compact(&compactor, &[job], &settings, Duration::ZERO).await {
                // A helping server's slice was refused.
                Ok(()) if is_there() => continue,
                Ok(()) => env.mark(Mark::IndexPurged),
                Err(Error::NoSpace) => continue,
                Err(Error::Mismatch(_) | Error::Malformed(_) | Error::Volume(_)) => reindexer.report_damage(),
                Err(error) => return Err(error),
            }
        }
        if is_wished {
            wish.set(false);
        }
    }
}

/// Whether no compaction is in the way.
fn is_free(compactor: &Compactor) -> bool {
    let files = &compactor.tools.published.read().state.catalog.files;
    let is_being_made = |file: &SortedFile| file.is_unfinished() && file.tier != SortedFile::FROZEN;
    !compactor.tools.allocator.holds_back(Work::Compacting) && !files.iter().any(is_being_made)
}

/// Whether half the entries would cancel. Then a purge reads at most two for each that it drops.
fn is_mostly_dead(compactor: &Compactor) -> bool {
    let files = &compactor.tools.published.read().state.catalog.files;
    let segments = || files.iter().flat_map(SortedFile::segments);
    let (entries, removals): (u64, u64) =
        (segments().map(|s| s.entries).sum(), segments().map(|s| s.removals).sum());
    // Each removal takes an addition with it.
    files.iter().all(is_in_a_lane) && 4 * removals >= entries
}

/// Deleting a tagged file adds entries about as large as the tags that it frees. So on a full volume only a purge makes room.
fn would_make_room(compactor: &Compactor) -> bool {
    let budget = compactor.tools.allocator.budget();
    let dead_bytes = || {
        let files = &compactor.tools.published.read().state.catalog.files;
        let segments = files.iter().filter(|file| is_in_a_lane(file)).flat_map(SortedFile::segments);
        segments.map(|it| it.space.bytes() / it.entries.max(1) * it.removals).sum::<u64>()
    };
    // The less room deleting has, the less a purge need give.
    budget.is_short()
        && dead_bytes() > (budget.spare(Need::Deleting) / 2).max(least_to_purge(budget.sizes.volume))
}

fn can_finish(compactor: &Compactor, job: &Job) -> bool {
    let budget = compactor.tools.allocator.budget();
    job.space_needed(&budget) <= budget.spare_for_compacting()
}

/// `None` if there are fewer than two files.
fn everything(compactor: &Compactor) -> Option<Job> {
    let files = &compactor.tools.published.read().state.catalog.files;
    let files = || files.iter().filter(|file| is_in_a_lane(file));
    files().nth(1).and_then(|_| Job::of(files()))
}

fn is_in_a_lane(file: &SortedFile) -> bool {
    (1..TIERS.end).contains(&file.tier)
}
