//! Which shard is merged when, and by whom.
//!
//! A shard is due when its oldest run has waited `merge_delay`, and the one that has waited longest goes first.
//! Jobs start whenever a worker has room, so one job's reads overlap another's work and a third's flush. The
//! busier the cluster, the more each job takes, and the more changes share each rewritten leaf.
//!
//! A job that fails is tried with less.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shoal_disk::{Error, Result};
use shoal_env::{Instant, Lane, Mark, Task};
use shoal_format::features::PARITY;
use shoal_format::settings::Deferral;
use shoal_format::shard::{self, Shard};
use shoal_format::status::ShardStatus;
use shoal_format::work::{MergeJob, MergeLimits};
use shoal_format::{CommitNo, Ino, Key, KeyRange, TreeVersion};
use tracing::{error, warn};

use super::affordable::Affordable;
use super::lending::LentShard;
use super::plan::{Backlog, Plan, cut_last};
use super::{Merger, Setback, Tools, middle_bytes};
use crate::pace::{Work, look_interval};

/// Every node knows every shard. With this many, a merge of the usual size in each is 8 GiB.
const MOST_SHARDS: u64 = 256;
/// New inodes get a new shard for every `shard_bytes` over this. A file is a few hundred bytes, but nodes take
/// numbers well ahead of using them, so such a shard fills over several merges.
const BYTES_PER_INODE: u64 = 64;
/// After so many halvings, a job of one run has few leaves left to put off.
const FEWEST_LEAVES: u32 = 12;

/// What the scheduler remembers of a shard.
#[derive(Clone)]
struct Track {
    version: TreeVersion,
    /// The oldest run that it has yet to merge, if any up to `searched` touches it.
    oldest: Option<CommitNo>,
    searched: CommitNo,
    changed: Instant,
    /// When it last had runs to merge.
    fed: Instant,
    /// When its middle level last held no more deletions than additions.
    settled: Instant,
    /// Whether its latest job took no runs, and only drained.
    has_drained: bool,
    server: Option<Arc<str>>,
    is_busy: bool,
    /// After a failure: how often its budget is halved, and when it may try again.
    halvings: u32,
    not_before: Instant,
}

/// A job's keys, how many runs it took, and how it went.
type Ended = (KeyRange, usize, Result<Result<(), Setback>>);

struct Scheduler {
    merger: Arc<Merger>,
    backlog: Backlog,
    next_ino: Ino,
    /// By the shards' first keys.
    tracks: BTreeMap<Key, Track>,
    running: FuturesUnordered<Task<Ended>>,
    /// The keys of those.
    busy: Vec<KeyRange>,
    /// When `merge_bytes_per_s` allows another job.
    paid_until: Instant,
    /// Merging is falling behind, so any server may be given a job.
    is_late: bool,
}

pub async fn run(merger: Arc<Merger>) -> Result<()> {
    let Tools { env, settings, .. } = &merger.tools;
    let (backlog, next_ino, tracks, running, busy, paid_until, is_late) = Default::default();
    let mut it =
        Scheduler { merger: merger.clone(), backlog, next_ino, tracks, running, busy, paid_until, is_late };
    loop {
        it.turn();
        let asked = |requests: &super::Requests| {
            requests.retry.len() + requests.examine.len() + requests.give_up.len()
        };
        let known = asked(&merger.requests.lock());
        tokio::select! {
            biased;
            Some(ended) = it.running.next() => it.finish(ended)?,
            () = merger.requested.when(|| asked(&merger.requests.lock()) > known) => {}
            () = env.sleep(look_interval(settings.merge_delay).min(settings.heartbeat / 2)) => {}
        }
    }
}

impl Scheduler {
    fn turn(&mut self) {
        let merger = self.merger.clone();
        let Tools { env, settings, published, allocator, workers, .. } = &merger.tools;
        let (now, is_short) = (env.now(), allocator.is_short());
        let is_hurried = self.catch_up(now);
        let arrivals: Vec<_> = {
            let published = published.read();
            self.tracks.values().map(|track| published.arrival(track.oldest?)).collect()
        };
        self.is_late =
            is_hurried || arrivals.iter().flatten().any(|at| now - *at > settings.merge_delay * 3 / 2);
        self.obey_orders();
        self.change_quarantine();
        if is_short {
            workers.take_space_back("the volume is nearly full");
        }
        if !allocator.holds_back(Work::Merging) {
            if !self.is_late {
                self.lend_shard();
            }
            self.spread_new_inodes(now);
            // Near the backlog's limits, the older half doesn't wait for its time.
            let runs = &self.backlog.runs;
            let early = runs.get(runs.len() / 2).map(|(number, _)| *number).filter(|_| is_hurried);
            let early = early.max(Some(merger.requests.lock().hurried));
            let (mut due, space) = (Vec::new(), self.affordable());
            for (place, (track, arrival)) in self.tracks.values().zip(&arrivals).enumerate() {
                let is_old = arrival.is_some_and(|at| is_short || now - at >= settings.merge_delay);
                let is_early = track.oldest.is_some_and(|oldest| Some(oldest) <= early);
                if self.has_errand(&self.backlog.main.shards[place]) {
                    due.push((None, place));
                } else if is_old || is_early {
                    due.push((track.oldest, place));
                } else if self.should_drain(place, &space, now) {
                    due.push((Some(self.backlog.last_commit.next()), place));
                }
            }
            due.sort_unstable();
            for (_, place) in due {
                self.start_if_possible(place, now, is_short);
            }
            if !is_short {
                self.join_quiet_shards(now);
            }
        }
        self.post(&arrivals);
    }

    /// Takes in what has become durable. True if the backlog is half way to slowing writers.
    fn catch_up(&mut self, now: Instant) -> bool {
        let (Tools { settings, published, journal, .. }, backlog) = (&self.merger.tools, &mut self.backlog);
        let unmerged_bytes = {
            let state = &published.read().state;
            backlog.runs.extend(state.catalog.runs_after(backlog.last_commit).cloned());
            (backlog.main, backlog.last_commit) = (state.catalog.main.clone(), state.catalog.last_commit);
            (backlog.kept, self.next_ino) = (state.catalog.kept.clone(), state.accounts.next_ino);
            state.catalog.unmerged_bytes
        };
        while backlog.runs.pop_front_if(|(number, _)| *number <= backlog.main.floor).is_some() {}

        let old = std::mem::take(&mut self.tracks);
        for shard in &*backlog.main.shards {
            // A new shard takes after the one that had its first key.
            let mut track = match old.range(..=&shard.keys.start).next_back() {
                Some((_, track)) if track.version == shard.version => track.clone(),
                before => Track {
                    version: shard.version,
                    oldest: None,
                    searched: shard.through,
                    changed: now,
                    fed: before.map_or(now, |(_, track)| track.fed),
                    settled: before.map_or(now, |(_, track)| track.settled),
                    has_drained: before.is_some_and(|(_, track)| track.has_drained),
                    server: before.and_then(|(_, track)| track.server.clone()),
                    is_busy: false,
                    halvings: before.map_or(0, |(_, track)| track.halvings.saturating_sub(1)),
                    not_before: now,
                },
            };
            track.oldest = track.oldest.or_else(|| backlog.next_for(shard, track.searched));
            track.searched = backlog.last_commit;
            track.fed = if track.oldest.is_some() { now } else { track.fed };
            let holds_deletions = shard.middle.is_some_and(|middle| middle.owed.count < 0);
            track.settled = if holds_deletions { track.settled } else { now };
            track.is_busy = self.busy.iter().any(|keys| keys.contains(&shard.keys.start));
            self.tracks.insert(shard.keys.start.clone(), track);
        }
        backlog.runs.len() as u64 > settings.backlog_runs / 2
            || unmerged_bytes > settings.backlog_bytes / 2
            || journal.sizes().runs > settings.backlog_state_bytes / 2
    }

    fn track(&self, place: usize) -> &Track {
        &self.tracks[&self.backlog.main.shards[place].keys.start]
    }

    fn is_free(&self, place: usize, now: Instant) -> bool {
        !self.track(place).is_busy && self.track(place).not_before <= now
    }

    /// Whether it needs a job for the sake of damage, whatever runs there are.
    fn has_errand(&self, shard: &Shard) -> bool {
        let requests = self.merger.requests.lock();
        requests.examine.iter().any(|key| shard.keys.contains(key))
            || shard.damage.iter().any(|damage| !damage.is_given_up && requests.retry.contains(&damage.block))
            || super::damage::has_aftermath(shard)
    }

    fn affordable(&self) -> Affordable {
        Affordable::new(self.merger.tools.allocator.budget(), self.merger.tools.journal.max_record())
    }

    /// Whether its next job should take no runs, and only move changes from the middle level into the leaves.
    fn should_drain(&self, place: usize, space: &Affordable, now: Instant) -> bool {
        let (shard, track) = (&self.backlog.main.shards[place], self.track(place));
        // With no leaves to its name, it holds only what damage keeps there.
        let Some(middle) = shard.middle.filter(|middle| middle.leaves > 0 && !self.has_errand(shard)) else {
            return false;
        };
        let merge_delay = self.merger.tools.settings.merge_delay;
        let is_at_rest = now - track.fed >= merge_delay
            || middle.owed.count < 0 && self.merger.tools.allocator.is_awaited();
        // Rest may never come, so deletions wait for it only so long. Then draining takes turns with the runs,
        // unless jobs have been failing.
        let is_overdue = middle.owed.count < 0 && now - track.settled >= merge_delay && track.halvings == 0;
        let is_its_turn = track.oldest.is_none() || !track.has_drained;
        space.is_outgrown_by(middle)
            || is_overdue && is_its_turn && space.may_gain_by(middle)
            || track.oldest.is_none()
                && (space.holds_deleting_up() || is_at_rest && space.may_gain_by(middle))
    }

    /// An order that finds its shard busy is dropped, and given again.
    fn obey_orders(&mut self) {
        let listed = std::mem::take(&mut self.merger.requests.lock().give_up);
        if !super::damage::is_as_listed(&self.backlog.main.shards, &listed) {
            return;
        }
        let blocks = Vec::from_iter(listed.iter().map(|damage| damage.block));
        for (place, old) in self.backlog.main.shards.clone().iter().enumerate().filter(|_| !blocks.is_empty())
        {
            let mut shard = Shard::clone(old);
            shoal_tree::give_up(&mut shard, &blocks);
            if shard.damage != old.damage && !self.track(place).is_busy {
                error!(
                    event = "damage_given_up",
                    ?blocks,
                    "giving up the keys of damaged blocks, as ordered"
                );
                self.merger.tools.env.mark(Mark::DamageGivenUp);
                self.rearrange(place, vec![shard.into()]);
            }
        }
    }

    fn lend_shard(&mut self) {
        let main = self.backlog.main.clone();
        let wish =
            self.merger.wish.lock().take_if(|(key, _)| !self.tracks[&main.shard_of(key).keys.start].is_busy);
        let Some((key, borrower)) = wish else { return };
        let (shard, (_until_dropped, returned)) = (main.shard_of(&key), tokio::sync::oneshot::channel());
        drop(borrower.send(LentShard { shard: shard.clone(), based_on: main.version, _until_dropped }));
        self.launch(shard.keys.clone(), 0, async move {
            let _ = returned.await;
            Ok(Ok(()))
        });
    }

    fn change_quarantine(&mut self) {
        let Some(change) = self.merger.requests.lock().quarantine.clone() else { return };
        for (place, old) in self.backlog.main.shards.clone().iter().enumerate() {
            if let Some(shard) = change.applied_to(old).filter(|_| !self.track(place).is_busy) {
                self.rearrange(place, vec![shard.into()]);
            }
        }
    }

    fn spread_new_inodes(&mut self, now: Instant) {
        let (shards, shard_bytes) = (&self.backlog.main.shards, self.merger.tools.settings.shard_bytes);
        let (last, width) = (shards.len() - 1, shard_bytes.div_ceil(BYTES_PER_INODE));
        if self.is_free(last, now)
            && let Some(new) = cut_last(&shards[last], self.next_ino, width, self.spare_shards(), shard_bytes)
        {
            self.merger.tools.env.marks().add(Mark::ShardSplit, new.len() as u64 - 1);
            self.rearrange(last, new);
        }
    }

    /// Half of what is left, since several jobs may be splitting at once.
    fn spare_shards(&self) -> u64 {
        MOST_SHARDS.saturating_sub(self.backlog.main.shards.len() as u64).div_ceil(2)
    }

    /// The work that its next merge is likely to be.
    fn expected_work(&self, place: usize, now: Instant) -> u64 {
        let (settings, shard) = (&self.merger.tools.settings, &self.backlog.main.shards[place]);
        let work = if self.is_quiet(place, now) { middle_bytes(shard) } else { shard.work };
        work.max(2 * settings.page_bytes)
    }

    fn is_quiet(&self, place: usize, now: Instant) -> bool {
        let (settings, track) = (&self.merger.tools.settings, self.track(place));
        track.oldest.is_none() && now - track.changed > (2 * settings.merge_delay).max(settings.lease)
    }

    /// The shard, and its free neighbours on either side for as long as together they are too little work.
    fn with_small_neighbours(&self, place: usize, now: Instant) -> Range<usize> {
        let (shards, shard_bytes) = (&self.backlog.main.shards, self.merger.tools.settings.shard_bytes);
        let (mut places, mut work) = (place..place + 1, self.expected_work(place, now));
        let mut joins = |lower: usize, next: usize| {
            let more = work + self.expected_work(next, now);
            let joins = self.is_free(next, now)
                && shoal_tree::may_join(&shards[lower], &shards[lower + 1], more, shard_bytes);
            work = if joins { more } else { work };
            joins
        };
        while places.start > 0 && joins(places.start - 1, places.start - 1) {
            places.start -= 1;
        }
        while places.end < shards.len() && joins(places.end - 1, places.end) {
            places.end += 1;
        }
        places
    }

    /// No run will make them due, and nothing else would ever join them.
    fn join_quiet_shards(&mut self, now: Instant) {
        for place in 0..self.backlog.main.shards.len() {
            if self.is_quiet(place, now) && self.with_small_neighbours(place, now).len() > 1 {
                self.start_if_possible(place, now, false);
            }
        }
    }

    fn start_if_possible(&mut self, place: usize, now: Instant, is_short: bool) {
        let merger = self.merger.clone();
        let Tools { env, settings, workers, .. } = &merger.tools;
        // On a full volume, the next job may need what this one frees.
        let must_wait = now < self.paid_until || is_short && !self.running.is_empty();
        if must_wait || !self.is_free(place, now) || !workers.has_room(self.is_late) {
            return;
        }
        let retry = merger.requests.lock().retry.clone();
        let (space, &Track { halvings, .. }) = (self.affordable(), self.track(place));
        let mut budget = (2 * settings.shard_bytes).min(space.run_bytes()) >> halvings;
        if settings.merge_bytes_per_s > 0 {
            budget = budget.min(settings.merge_bytes_per_s);
        }
        let wished = if is_short { place..place + 1 } else { self.with_small_neighbours(place, now) };
        let plan = [wished.clone(), place..place + 1].into_iter().take(wished.len()).find_map(|places| {
            let plan = self.backlog.plan(places, budget, settings.page_bytes, &retry)?;
            plan.places.clone().all(|place| self.is_free(place, now)).then_some(plan)
        });
        let shard = &self.backlog.main.shards[place];
        let is_draining = self.should_drain(place, &space, now);
        let draining = || Plan { places: place..place + 1, runs: Vec::new(), upto: shard.through, bytes: 0 };
        let Some(Plan { places, runs, upto, bytes }) = is_draining.then(draining).or(plan) else { return };
        let shards = self.backlog.main.shards[places.clone()].to_vec();
        let has_errand = shards.iter().any(|shard| self.has_errand(shard));
        if runs.is_empty() && shards.len() == 1 && !has_errand && !is_draining {
            return;
        }
        let slot = if is_short || has_errand || shards.iter().any(|shard| !shard.is_healthy()) {
            workers.take_leader()
        } else {
            workers.take_least_busy(self.track(place).server.as_deref(), self.is_late)
        };

        env.marks().add(Mark::ShardsMergedTogether, (places.len() > wished.len()).into());
        let keys = shard::span(&shards).expect("they are neighbours");
        let examine = {
            let requests = &mut *merger.requests.lock();
            let others = self.backlog.main.shards.iter().filter(|shard| !keys.contains(&shard.keys.start));
            let others: Vec<_> = others.flat_map(|shard| &shard.damage).map(|damage| damage.block).collect();
            requests.retry.retain(|block| others.contains(block));
            let taken = Vec::from_iter(requests.examine.extract_if(.., |key| keys.contains(key)));
            requests.examining.extend_from_slice(&taken);
            taken
        };
        if settings.merge_bytes_per_s > 0 {
            let cost = Duration::from_secs_f64(bytes as f64 / settings.merge_bytes_per_s as f64);
            self.paid_until = now + cost;
        }
        let rewritten = bytes + shards.iter().map(|shard| middle_bytes(shard)).sum::<u64>();
        let mut limits =
            self.limits(&space, (space.leaves(rewritten) >> halvings).max(1), is_short, is_draining);
        // The budget keeps no space for parity, so that must never be why a shard can't be merged.
        limits.adds_parity &= halvings == 0;
        let job = MergeJob { shards, runs, upto, retry, examine, limits };
        let (based_on, earliest, count) = (self.backlog.main.version, self.paid_until, job.runs.len());
        for (_, track) in self.tracks.range_mut(keys.clone()) {
            (track.server, track.has_drained) = (Some(slot.address()), is_draining);
        }
        let merger = merger.clone();
        self.launch(keys, count, async move { merger.carry_out(slot, job, based_on, earliest).await });
    }

    /// On a full volume all that can wait does, and jobs that take no runs then drain the middle level, some leaves at a time.
    /// Taking fewer runs would not help with one that is scattered widely.
    fn limits(&self, space: &Affordable, most_leaves: u64, is_short: bool, is_draining: bool) -> MergeLimits {
        let settings = &self.merger.tools.settings;
        let usual = MergeLimits {
            page_bytes: settings.page_bytes,
            shard_bytes: settings.shard_bytes,
            more_shards: if is_short { 0 } else { self.spare_shards() },
            deferral: if is_short { Deferral::Always } else { settings.deferral },
            middle_bytes: (4 * settings.shard_bytes).min(space.middle_bytes()),
            idle_leaves: (2 * settings.shard_bytes).min(space.middle_bytes()).div_ceil(settings.page_bytes),
            most_leaves,
            adds_parity: settings.page_parity
                && !is_short
                && self.merger.tools.published.read().state.features.has(PARITY),
        };
        // Idle leaves are drawn by chance, so enough are asked for that some are.
        let idle_leaves = most_leaves.max(32);
        if is_draining {
            MergeLimits { deferral: Deferral::ByCost, middle_bytes: u64::MAX, idle_leaves, ..usual }
        } else {
            usual
        }
    }

    fn rearrange(&mut self, place: usize, shards: Vec<Arc<Shard>>) {
        let (merger, main) = (self.merger.clone(), &self.backlog.main);
        let based_on = main.version;
        self.launch(
            main.shards[place].keys.clone(),
            0,
            async move { merger.rearrange(shards, based_on).await },
        );
    }

    fn launch(
        &mut self,
        keys: KeyRange,
        runs: usize,
        job: impl Future<Output = Result<Result<(), Setback>>> + Send + 'static,
    ) {
        for (_, track) in self.tracks.range_mut(keys.clone()) {
            assert!(!std::mem::replace(&mut track.is_busy, true), "two jobs have one shard");
        }
        self.busy.push(keys.clone());
        self.running.push(self.merger.tools.env.start(Lane::Bulk, async move { (keys, runs, job.await) }));
    }

    fn finish(&mut self, (keys, runs, outcome): Ended) -> Result<()> {
        let Tools { env, settings, .. } = &self.merger.tools;
        self.busy.retain(|busy| *busy != keys);
        self.merger.requests.lock().examining.retain(|key| !keys.contains(key));
        let why = match outcome? {
            Err(Setback::Failed(why)) => why,
            Err(Setback::NoSpace) => Error::NoSpace.to_string(),
            Ok(()) | Err(Setback::Rejected) => return Ok(()),
        };
        let (first, tracks) = (keys.start.ino, || self.tracks.range(keys.clone()).map(|(_, track)| track));
        let can_do_less = runs > 1 || tracks().any(|track| track.halvings < FEWEST_LEAVES);
        if can_do_less {
            warn!("a merge of {runs} runs into the shard from inode {first} failed: {why}; trying less");
            env.mark(Mark::MergeRoundShrunk);
        } else {
            error!("the shard from inode {first} can't be merged: {why}; the backlog will grow");
        }
        for (_, track) in self.tracks.range_mut(keys) {
            track.halvings = (track.halvings + 2).min(u64::BITS - 1);
            track.not_before = env.now() + if can_do_less { Duration::ZERO } else { settings.lease };
        }
        Ok(())
    }

    fn post(&self, arrivals: &[Option<Instant>]) {
        let main = &self.backlog.main;
        let describe = |(shard, track): (&Arc<Shard>, &Track)| ShardStatus {
            first_ino: shard.keys.start.ino,
            server: track.server.as_deref().map(String::from),
            is_merging: track.is_busy,
            merged_through: main.merge_point(shard),
            lag_s: 0.0,
            work_bytes: shard.work,
            middle_bytes: middle_bytes(shard),
        };
        let shards = main.shards.iter().zip(self.tracks.values()).map(describe);
        *self.merger.board.lock() = shards.zip(arrivals.iter().copied()).collect();
    }
}
