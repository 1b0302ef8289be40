//! How hard writers must be held back.
//!
//! The server only says where the backlog stands between its soft and hard limits. Each node turns
//! that into a delay for each byte that it changes, so all are slowed alike, and the backlog settles
//! where ingest equals what merging can take. No commit is ever refused or delayed for it, since
//! the commit may be what frees a lock.
//!
//! Runs drain a shard at a time, which is smooth enough. Chunks fall in large steps, and writers who followed
//! those would lurch. So the step that is under way counts as draining evenly, at the speed of the one before.
//!
//! Slowed nodes commit as often as before, so a *count* of runs or chunks answers only once those of
//! the fast times have drained, and writers who followed it would overshoot. The limits on sizes are
//! therefore set to be met first.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use shoal_disk::Disk;
use shoal_env::{Env, Instant};
use shoal_format::catalog::Catalog;
use shoal_format::shard::TreeUpdate;
use shoal_format::state::State;
use shoal_format::status::{self, Limit};
use shoal_format::wire::News;
use shoal_format::{CommitNo, Settings};

use crate::bulletin::Bulletins;
use crate::pace::{Holds, Work};
use crate::space::Allocator;
use crate::upgrade::LongItems;
use crate::view::{self, Published};

/// With a fan-in of two and a thousand compactions a second, the last tier is reached in 30 years.
pub const TIERS: Range<u8> = 0..40;

/// A lane above the chunks that has fallen behind catches up by taking this many files at once.
pub fn most_inputs(settings: &Settings) -> u64 {
    4 * settings.compact_fan_in
}

pub struct Backlog {
    env: Env,
    settings: Settings,
    holds: Holds,
    first_disk: Arc<dyn Disk>,
    published: view::Reader,
    allocator: Arc<Allocator>,
    drain: Mutex<Drain>,
    pub long_items: Arc<LongItems>,
    pub spans_to_move: Arc<crate::spans_to_move::SpansToMove>,
    pub bulletins: Bulletins,
}

/// So many runs and the bytes of their unmerged items, or so many chunks and their entries.
#[derive(Debug, Clone, Copy, Default)]
pub struct Load {
    pub count: u64,
    pub size: u64,
}

/// How the compaction of chunks is getting on.
#[derive(Default)]
struct Drain {
    /// The last commit in the present step, what that takes in, and when it began.
    step: Option<(CommitNo, Load, Instant)>,
    /// The size of the last step, and how long it took.
    last: (u64, Duration),
}

impl Drain {
    fn begin(&mut self, through: CommitNo, load: Load, now: Instant) {
        self.step = Some((through, load, now));
    }

    /// Notes the oldest commit that still waits.
    fn observe(&mut self, oldest: Option<CommitNo>, now: Instant) {
        let is_done = |(through, ..): &mut (CommitNo, _, _)| oldest.is_none_or(|oldest| oldest > *through);
        if let Some((_, load, began)) = self.step.take_if(is_done) {
            self.last = (load.size, now - began);
        }
    }

    /// What is left of `waiting`, if the present step goes as fast as the last.
    fn rest_of(&self, waiting: Load, now: Instant) -> Load {
        let (Some((_, step, began)), (size @ 1.., took)) = (self.step, self.last) else { return waiting };
        let done = ((now - began).div_duration_f64(took) * size as f64 / step.size as f64).min(1.0);
        let less = |all: u64, part: u64| all.saturating_sub((part as f64 * done) as u64);
        Load { count: less(waiting.count, step.count), size: less(waiting.size, step.size) }
    }
}

impl Backlog {
    pub fn new(
        env: &Env,
        settings: &Settings,
        holds: &Holds,
        first_disk: Arc<dyn Disk>,
        published: view::Reader,
        allocator: Arc<Allocator>,
    ) -> Self {
        Self {
            env: env.clone(),
            settings: settings.clone(),
            holds: holds.clone(),
            first_disk,
            published,
            allocator,
            drain: Mutex::default(),
            long_items: Arc::default(),
            spans_to_move: Arc::default(),
            bulletins: Bulletins::default(),
        }
    }

    /// A compaction begins of the chunks up to `through`.
    pub fn begin_step(&self, through: CommitNo, load: Load) {
        self.drain.lock().begin(through, load, self.env.now());
    }

    /// For each batch that is published, so that a step's time is known even if nobody asks for news.
    pub fn observe(&self) {
        drop(self.drain(&self.published.read(), self.env.now()));
    }

    /// Without a step that `published` shows to be done, which would otherwise count twice.
    fn drain(&self, published: &Published, now: Instant) -> MutexGuard<'_, Drain> {
        let mut drain = self.drain.lock();
        drain.observe(published.first_chunk(), now);
        drain
    }

    /// What a node is told with each lease and each commit.
    pub fn news(&self) -> News {
        let published = self.published.read();
        let State { accounts, catalog, .. } = &published.state;
        let budget = self.allocator.budget();
        let reserve = budget.reserve();
        News {
            main: TreeUpdate(catalog.main.clone()),
            last_commit: catalog.last_commit,
            pressure: self.pressure(&published, self.env.now()),
            total_bytes: accounts.extent.bytes().saturating_sub(reserve),
            free_bytes: (accounts.free_bytes() + accounts.granted.bytes() + budget.idle())
                .saturating_sub(reserve + budget.owed() + budget.sizes.stranded + budget.kept_for_moving()),
            inodes: catalog.ledgers.inodes.max(0) as u64,
            last_disk: accounts.extent.iter().last().map_or(0, |space| space.start.disk()),
            room: budget.room(),
            unbacked_bytes: shoal_format::release::Since(
                budget.avoided + budget.host.map_or(0, |host| host.unbacked),
            ),
            wants_kernel_files: shoal_format::release::Since(
                published.state.features.has(shoal_format::features::KERNEL_FILES),
            ),
            wants_open_files: shoal_format::release::Since(
                published.state.features.has(shoal_format::features::OPEN_FILES),
            ),
            written: self.first_disk.written(),
            is_any_away: !published.state.away.is_empty() || !published.state.forfeiting().is_empty(),
            is_read_only: budget.sizes.is_read_only,
            removal: self.spans_to_move.news(),
            has_long_items: self.long_items.are_waiting(),
            quotas: self.bulletins.latest(&published.state, self.env.now(), self.settings.heartbeat / 4),
            newest_snapshot: self.allocator.newest_snapshot(),
            revoked: shoal_format::release::Since(self.env.revocations().count()),
        }
    }
    /// From 0 to [`News::STOP`].
    fn pressure(&self, published: &Published, now: Instant) -> u16 {
        let settings = &self.settings;
        let runs = runs(published);
        let chunks = self.drain(published, now).rest_of(chunks(published), now);
        let waiting = between(runs, run_limit(settings), settings).max(between(
            chunks,
            chunk_limit(settings),
            settings,
        ));
        let resting = Load { count: self.resting(published), size: 0 };
        let of_resting = between(resting, Load { count: settings.backlog_extents, size: 1 }, settings);
        let state = Load { count: 0, size: self.allocator.budget().sizes.runs };
        let of_state = between(state, Load { count: 1, size: settings.backlog_state_bytes }, settings);
        waiting.max(of_resting).max(of_state).max(of_tiers(&published.state.catalog, settings))
    }

    /// The pieces of freed space that have yet to reach the free tree. They are all in memory, and in each
    /// checkpoint, and a node can free them faster than the tree takes them in. Under a pin they rest on
    /// purpose, for as long as it takes to read the volume, and don't count.
    fn resting(&self, published: &Published) -> u64 {
        if self.allocator.is_pinned() { 0 } else { published.state.accounts.resting.len() as u64 }
    }

    /// For operators.
    pub fn report(&self) -> status::Backlog {
        self.report_on(&self.published.read(), self.env.now())
    }

    pub fn report_on(&self, published: &Published, now: Instant) -> status::Backlog {
        let settings = &self.settings;
        let (runs, chunks) = (published.state.catalog.runs.len() as u64, published.chunks() as u64);
        let limit = |setting: &str, waiting, soft: u64, work| Limit {
            setting: setting.into(),
            waiting,
            soft,
            hard: soft.saturating_mul(settings.backlog_hard_factor),
            stops_writers: true,
            work: if work == Work::Merging { "merging" } else { "compaction" }.into(),
            held: self.holds.holds(work),
        };
        let files = fullest_tier(&published.state.catalog, settings).div_ceil(WHOLE);
        let age = |arrival: Option<Instant>| arrival.map_or(0.0, |at| (now - at).as_secs_f64());
        status::Backlog {
            runs,
            run_bytes: published.state.catalog.unmerged_bytes,
            chunks,
            merge_lag_s: age(published.oldest_run()),
            compact_lag_s: age(published.oldest_chunk()),
            pressure: f64::from(self.pressure(published, now)) / f64::from(News::STOP),
            limits: vec![
                limit("backlog_runs", runs, settings.backlog_runs, Work::Merging),
                limit(
                    "backlog_bytes",
                    published.state.catalog.unmerged_bytes,
                    settings.backlog_bytes,
                    Work::Merging,
                ),
                limit("backlog_chunks", chunks, settings.backlog_chunks, Work::Compacting),
                limit("backlog_entries", published.chunk_entries, settings.backlog_entries, Work::Compacting),
                Limit {
                    stops_writers: false,
                    ..limit("compact_fan_in", files, most_inputs(settings), Work::Compacting)
                },
                Limit {
                    work: "freeing".into(),
                    held: false,
                    ..limit(
                        "backlog_extents",
                        self.resting(published),
                        settings.backlog_extents,
                        Work::Merging,
                    )
                },
                limit(
                    "backlog_state_bytes",
                    self.allocator.budget().sizes.runs,
                    settings.backlog_state_bytes,
                    Work::Merging,
                ),
            ],
            refuses_searches: refuses_searches(published, settings),
        }
    }
}

/// From the tier that is furthest behind: it has more sorted files than one compaction takes.
///
/// It never stops writers, since a tier may be waiting for the space that deleting would free.
fn of_tiers(catalog: &Catalog, settings: &Settings) -> u16 {
    let (size, most) = (fullest_tier(catalog, settings), most_inputs(settings));
    between(Load { count: 0, size }, Load { count: 1, size: most * WHOLE }, settings).min(News::STOP / 8 * 7)
}

/// One file, to [`fullest_tier`].
const WHOLE: u64 = 1000;

/// A file that is being made counts for as much as is done, and its inputs for as much as is left, so
/// nothing jumps.
fn fullest_tier(catalog: &Catalog, settings: &Settings) -> u64 {
    let (most, mut waiting) = (most_inputs(settings), [0; TIERS.end as usize + 1]);
    for file in catalog.files.iter().take_while(|file| file.tier > 0).filter(|file| file.tier <= TIERS.end) {
        let left = (WHOLE as f64 * file.unmoved.count as f64 / file.ledger.count as f64) as u64;
        waiting[usize::from(file.tier)] += WHOLE - left.min(WHOLE);
        waiting[usize::from(file.tier) - 1] += left.min(WHOLE) * most.min(file.inputs.len() as u64);
    }
    waiting[1..].iter().copied().max().unwrap_or(0)
}

/// The part of it that compacting relieves, unsmoothed.
pub fn of_chunks(published: &Published, settings: &Settings) -> u16 {
    between(chunks(published), chunk_limit(settings), settings)
}

/// Whether there are so many chunks that a search would cost more than it is worth.
pub fn refuses_searches(published: &Published, settings: &Settings) -> bool {
    between(Load { size: 0, ..chunks(published) }, chunk_limit(settings), settings) == News::STOP
}

fn runs(published: &Published) -> Load {
    Load { count: published.state.catalog.runs.len() as u64, size: published.state.catalog.unmerged_bytes }
}

fn chunks(published: &Published) -> Load {
    Load { count: published.chunks() as u64, size: published.chunk_entries }
}

fn run_limit(settings: &Settings) -> Load {
    Load { count: settings.backlog_runs, size: settings.backlog_bytes }
}

fn chunk_limit(settings: &Settings) -> Load {
    Load { count: settings.backlog_chunks, size: settings.backlog_entries }
}

fn between(waiting: Load, soft: Load, settings: &Settings) -> u16 {
    let place = |waiting: u64, soft: u64| {
        let (over, span) =
            (waiting.saturating_sub(soft), soft.saturating_mul(settings.backlog_hard_factor - 1));
        (u128::from(over.min(span)) * u128::from(News::STOP) / u128::from(span)) as u16
    };
    place(waiting.count, soft.count).max(place(waiting.size, soft.size))
}

#[cfg(test)]
mod tests {
    use shoal_format::Ledger;
    use shoal_format::catalog::SortedFile;

    use super::*;

    #[test]
    fn a_tier_that_is_behind_slows_writers_with_no_jump_and_never_stops_them() {
        // The files that wait in tier 2, and how many of the 24 before them are yet to be read.
        let pressure = |waiting, left: Option<i64>| {
            let file = |tier, inputs, left| {
                let [ledger, unmoved] = [24, left].map(|count| Ledger { count, sum: 0 });
                let (first, last, body) = Default::default();
                SortedFile { first, last, tier, body, inputs: vec![Vec::new(); inputs], ledger, unmoved }
            };
            let files = left.map(|left| file(3, 24, left)).into_iter().chain(vec![file(2, 0, 0); waiting]);
            of_tiers(&Catalog { files: files.collect(), ..Catalog::default() }, &Settings::default())
        };
        assert_eq!([pressure(24, None), pressure(48, None)], [0, News::STOP / 2]);
        assert_eq!(pressure(24, Some(24)), pressure(48, None));
        assert_eq!(pressure(24, Some(12)), pressure(36, None));
        assert!((pressure(60, None)..News::STOP).contains(&pressure(1000, None)));
    }

    #[test]
    fn a_step_drains_evenly_at_the_speed_of_the_last_and_is_never_counted_twice() {
        let (at, mut drain) = (|s| Instant::default() + Duration::from_secs(s), Drain::default());
        let left = |drain: &Drain, s| {
            Some(drain.rest_of(Load { count: 50, size: 500 }, at(s))).map(|l| (l.count, l.size))
        };
        drain.begin(CommitNo(1), Load { count: 1, size: 100 }, at(0));
        assert_eq!(left(&drain, 1), Some((50, 500)));
        drain.observe(Some(CommitNo(2)), at(2));
        drain.begin(CommitNo(9), Load { count: 8, size: 200 }, at(2));
        drain.observe(Some(CommitNo(2)), at(3));
        assert_eq!(
            [3, 4, 6, 99].map(|s| left(&drain, s).unwrap()),
            [(48, 450), (46, 400), (42, 300), (42, 300)]
        );
        drain.observe(None, at(99));
        assert_eq!(left(&drain, 100), Some((50, 500)));
    }
}
