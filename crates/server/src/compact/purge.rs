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
    loop {
        let before = tags();
        if wish.stands() {
            env.sleep(settings.heartbeat).await;
        } else {
            _ = env.timeout(REST_DELAYS * delay, wish.changed.when(|| wish.stands())).await;
        }
        let is_wished = wish.stands();
        let is_due = || is_free(&compactor) && (is_wished || tags() == before && is_mostly_dead(&compactor));
        if !is_due() {
            continue;
        }
        let _no_lane_works = reindexer.compactions.write().await;
        if !is_due() {
            continue;
        }
        if let Some(job) = everything(&compactor) {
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
    !compactor.tools.holds.holds(Work::Compacting) && !files.iter().any(is_being_made)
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

/// `None` unless there are two files or more.
fn everything(compactor: &Compactor) -> Option<Job> {
    let files = &compactor.tools.published.read().state.catalog.files;
    let files = || files.iter().filter(|file| is_in_a_lane(file));
    files().nth(1).and_then(|_| Job::of(files()))
}

fn is_in_a_lane(file: &SortedFile) -> bool {
    (1..TIERS.end).contains(&file.tier)
}
