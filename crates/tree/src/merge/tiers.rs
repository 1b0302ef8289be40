//! A rival to the middle level: several levels for each shard, in tiers by size. Nodes can't read it, and it
//! fails on damage. It is here to be measured, by `examples/scatter.rs`.
//!
//! Each job *sweeps* the next stretch of the shard: it takes all that the levels and the runs hold for those keys
//! into the leaves. The rest of the runs becomes a new level, together with the newest levels once there are
//! enough of one tier. So a change is rewritten once for each tier, and no job rewrites all the leaves.
//!
//! Invariants: a level is never changed, and counts for a key only if it is newer than that key's last sweep.
//! The shard's `middle` says what all its levels owe to the ledger, so the catalog judges these merges too.

use std::sync::Arc;

use rangemap::RangeMap;
use shoal_disk::{BlockWriter, Caching, Error, Packing, Result, Space, Volume};
use shoal_format::key::range;
use shoal_format::record::Turnover;
use shoal_format::shard::{Middle, Shard};
use shoal_format::work::{MergeJob, Merged, touch_work};
use shoal_format::{CommitNo, ExtentSet, Ino, Key, KeyRange, Ledger, Malformed, Ptr};

use super::overlay::{Layer, Overlay, overlay};
use super::points::Segment;
use crate::builder::Builder;
use crate::changes::Changes;
use crate::load::{Scrutiny, children, load};
use crate::pages;
use crate::rewrite::{Bounds, Outcome, Root, retire, rewrite};

/// So many levels of one tier make one of the next.
const FAN_IN: usize = 4;

/// The levels of one shard.
#[derive(Clone, Default)]
pub struct Tiers {
    /// Oldest first. Shards that have split share them.
    levels: Vec<Arc<Level>>,
    /// The levels up to this commit are in the leaves already.
    swept: RangeMap<Key, CommitNo>,
    /// Where the next sweep starts.
    cursor: Option<Key>,
}

struct Level {
    root: Ptr,
    through: CommitNo,
    tier: u8,
    space: ExtentSet,
}

impl Tiers {
    /// The trees that a reader of `key` must look in before the leaves, newest first.
    pub fn roots_for(&self, key: &Key) -> impl Iterator<Item = Ptr> {
        let swept = self.swept.get(key).copied().unwrap_or_default();
        self.levels.iter().rev().filter(move |level| level.through > swept).map(|level| level.root)
    }

    /// The space of each level, by its root.
    pub fn bytes(&self) -> impl Iterator<Item = (Ptr, u64)> {
        self.levels.iter().map(|level| (level.root, level.space.bytes()))
    }

    /// From the first to the last of `keys` that `level` still counts for.
    fn live(&self, level: &Level, keys: &KeyRange) -> Option<KeyRange> {
        let live = self.swept.overlapping(keys).filter(|(_, swept)| **swept < level.through);
        live.map(|(live, _)| range::clip(live, keys)).reduce(|first, last| first.start..last.end)
    }

    /// Drops the levels that count for none of `keys`, and adds the space of those that nobody shares to `freed`.
    fn tidy(&mut self, keys: &KeyRange, freed: &mut ExtentSet) {
        for level in std::mem::take(&mut self.levels) {
            match self.live(&level, keys) {
                Some(_) => self.levels.push(level),
                None => Arc::into_inner(level).iter().for_each(|level| freed.insert_all(&level.space)),
            }
        }
        // Sweeps that no level came between are as one.
        let throughs = || self.levels.iter().map(|level| level.through);
        let rounded = |swept: CommitNo| throughs().filter(|it| *it <= swept).max().unwrap_or_default();
        let swept = self.swept.overlapping(keys).map(|(it, swept)| (range::clip(it, keys), rounded(*swept)));
        self.swept = swept.collect();
    }
}

pub struct TieredMerge {
    pub merged: Merged,
    /// One for each of the new shards.
    pub tiers: Vec<Tiers>,
    /// The bytes of changes that the job held.
    pub held: u64,
}

struct Job<'a> {
    volume: &'a Volume,
    space: Arc<dyn Space>,
    page_bytes: u64,
    turnover: Turnover,
}

/// Merges a job of one shard. The sweep goes at the pace that lets `gather` bytes of changes wait for each leaf,
/// or over the whole shard if that is zero.
pub async fn merge_in_tiers(
    volume: Volume,
    space: Arc<dyn Space>,
    job: MergeJob,
    mut tiers: Tiers,
    gather: u64,
) -> Result<TieredMerge> {
    let [old] = &job.shards[..] else { panic!("tiered shards are merged one by one") };
    let mut it =
        Job { volume: &volume, space, page_bytes: job.limits.page_bytes, turnover: Turnover::default() };
    let touches = || job.runs.iter().flat_map(|run| run.touches.iter());
    let mut runs = Vec::new();
    for run in &job.runs {
        let wanted = run.touches[0].keys.start.clone()..run.touches[run.touches.len() - 1].keys.end.clone();
        runs.push(it.layer(run.root, run.commit, &wanted).await?);
    }
    let unswept: Vec<_> = tiers.swept.gaps(&old.keys).collect();
    tiers.swept.extend(unswept.into_iter().map(|keys| (keys, CommitNo(0))));

    // New inodes are in no level, so they always go straight to the leaves.
    let KeyRange { start, end } = old.keys.clone();
    let fresh = Key::inode(old.end).clamp(start.clone(), end.clone());
    let from =
        tiers.cursor.take().filter(|at| gather > 0 && start < *at && *at < fresh).unwrap_or(start.clone());
    let scattered: u64 = touches().filter(|touch| touch.keys.start < fresh).map(|touch| touch.bytes).sum();
    let to = match scattered.checked_div(gather).zip(old.root) {
        Some((leaves, root)) => it.pass_leaves(root, &from, leaves + 1).await?,
        None => None,
    };
    let to = to.unwrap_or(fresh.clone()).min(fresh.clone());
    tiers.cursor = Some(to.clone());

    let (mut kept, mut tier) = (tiers.levels.len(), 0);
    while kept >= FAN_IN - 1 && tiers.levels[kept + 1 - FAN_IN..kept].iter().all(|level| level.tier == tier) {
        (kept, tier) = (kept + 1 - FAN_IN, tier + 1);
    }

    let mut writer = BlockWriter::new(&volume, it.space.clone(), Packing::Tight);
    let mut builder = Builder::new(&mut writer, it.page_bytes, Caching::Skip);
    let (mut due, mut held) = (Changes::default(), 0);
    let mut owed = old.middle.map_or(Ledger::default(), |middle| middle.owed);
    owed += touches().map(|touch| touch.ledger).sum();
    let stretches = [
        (start..from.clone(), false),
        (from..to.clone(), true),
        (to..fresh.clone(), false),
        (fresh..end, true),
    ];
    for (keys, is_swept) in stretches.into_iter().filter(|(keys, _)| !keys.is_empty()) {
        let Overlay { changes, taken, .. } =
            it.read(&tiers, if is_swept { 0 } else { kept }, &runs, &keys).await?;
        held += changes.bytes(&changes.all()) as u64;
        owed -= taken.expect("it was asked for");
        for change in changes.all().map(|index| changes.get(index)) {
            if is_swept {
                due.push(change.key, change.value);
            } else {
                owed += Ledger::of_change(change.key, change.value, change.replaces);
                builder.push_change(change.key, change.value, change.replaces).await?;
            }
        }
        tiers.swept.extend(is_swept.then_some((keys, job.upto)));
    }
    let (root, space) = (builder.finish().await?, writer.finish().await?);
    it.turnover.used.insert_all(&space);
    let replaced = tiers.levels.drain(kept..).filter_map(Arc::into_inner);
    replaced.for_each(|level| it.turnover.freed.insert_all(&level.space));
    tiers.levels.extend(root.map(|root| Arc::new(Level { root, through: job.upto, tier, space })));

    let (root, outcome) = it.rewrite(old.root, &old.keys, &old.keys, &due).await?;
    let work = held
        + outcome.leaves_rewritten * it.page_bytes
        + touches().count() as u64 * touch_work(it.page_bytes);
    let end =
        touches().map(|touch| touch.keys.end.ino.next()).fold(old.end, Ino::max).min(old.keys.end.ino.next());
    let whole = Shard { root, end, work, through: job.upto, ..Shard::clone(old) };
    let is_too_much = work >= 2 * job.limits.shard_bytes && job.limits.more_shards > 0;
    let pieces = match root.filter(|_| is_too_much) {
        Some(root) => it.halve(root, whole, tiers, owed).await?,
        None => vec![(whole, tiers, owed)],
    };

    let (mut shards, mut all_tiers) = (Vec::new(), Vec::new());
    for (shard, mut tiers, owed) in pieces {
        tiers.tidy(&shard.keys, &mut it.turnover.freed);
        if tiers.levels.is_empty() && owed != Ledger::default() {
            return Err(Malformed("merge: the levels are gone, but their ledger doesn't balance").into());
        }
        let summary =
            |top: &Arc<Level>| Middle { root: top.root, owed, bytes: 0, leaves: 0, has_only_names: false };
        shards.push(Arc::new(Shard { middle: tiers.levels.last().map(summary), ..shard }));
        all_tiers.push(tiers);
    }
    let merged = Merged { shards, leaves: outcome.ledger, space: it.turnover, inner_pages: Vec::new() };
    Ok(TieredMerge { merged, tiers: all_tiers, held })
}

impl Job<'_> {
    async fn layer(&self, root: Ptr, commit: CommitNo, keys: &KeyRange) -> Result<Layer> {
        let loaded =
            load(self.volume, root, Bounds::default(), &Bounds::of(keys), Scrutiny::Checksum).await?;
        loaded.damaged.iter().try_for_each(|(ptr, _)| Err(Error::Mismatch(*ptr)))?;
        Ok(Layer::of_level(commit, loaded.leaves))
    }

    /// The net changes to `keys` in `runs`, and in the levels from `first` on.
    async fn read(&self, tiers: &Tiers, first: usize, runs: &[Layer], keys: &KeyRange) -> Result<Overlay> {
        let stretch = Bounds::of(keys);
        let mut layers: Vec<_> = runs.iter().filter_map(|run| run.within(keys, &stretch)).collect();
        for level in &tiers.levels[first..] {
            if let Some(live) = tiers.live(level, keys) {
                layers.push(self.layer(level.root, level.through, &live).await?);
            }
        }
        let segment =
            |(keys, swept): (&KeyRange, &CommitNo)| Segment { end: keys.end.encode(), point: Some(*swept) };
        overlay(layers, &stretch, &Vec::from_iter(tiers.swept.overlapping(keys).map(segment)), true)
    }

    /// Makes a tree of the `stretch` of an old one that has `keys`, with `changes` applied.
    async fn rewrite(
        &mut self,
        root: Option<Ptr>,
        keys: &KeyRange,
        stretch: &KeyRange,
        changes: &Changes,
    ) -> Result<(Option<Ptr>, Outcome)> {
        let mut old = None;
        if let Some(ptr) = root {
            let page = pages::read(self.volume, ptr, None, Caching::Keep).await?;
            old = Some(Root { ptr, page, bounds: Bounds::of(keys), lost: Vec::new() });
        }
        let mut writer = BlockWriter::new(self.volume, self.space.clone(), Packing::Aligned);
        let mut builder = Builder::for_rewriting(&mut writer, self.page_bytes, Arc::default());
        let outcome = rewrite(&mut builder, old, &Bounds::of(stretch), changes, None).await?;
        outcome.damaged.iter().try_for_each(|(ptr, _)| Err(Error::Mismatch(*ptr)))?;
        let built = builder.finish_rewriting().await?;
        self.turnover.used.insert_all(&writer.finish().await?);
        self.turnover.freed.insert_all(&retire(self.volume, built.replaced));
        Ok((built.root, outcome))
    }

    /// The key that is `count` leaves after `from`, unless the tree ends first.
    async fn pass_leaves(&self, root: Ptr, from: &Key, mut count: u64) -> Result<Option<Key>> {
        let (from, mut pending) = (from.encode(), vec![(root, Bounds::default())]);
        while let Some((ptr, bounds)) = pending.pop() {
            let page = pages::read(self.volume, ptr, None, Caching::Keep).await?;
            let Some(level) = page.child_level() else { break };
            let mut below = children(page, &bounds)?;
            below.retain(|(_, bounds)| bounds.ends_above(&from));
            match below.get(count as usize) {
                _ if level > 0 => pending.extend(below.into_iter().rev()),
                Some((_, bounds)) => return Ok(Some(Key::least_from(&bounds.low))),
                None => count -= below.len() as u64,
            }
        }
        Ok(None)
    }

    /// Splits a shard near its middle leaf. The halves share its levels, which are read only to divide the debt.
    async fn halve(
        &mut self,
        root: Ptr,
        shard: Shard,
        tiers: Tiers,
        owed: Ledger,
    ) -> Result<Vec<(Shard, Tiers, Ledger)>> {
        let mut row = vec![(root, Bounds::of(&shard.keys))];
        while row.len() < 16 {
            let mut below = Vec::new();
            for (ptr, bounds) in &row {
                let page = pages::read(self.volume, *ptr, None, Caching::Keep).await?;
                if page.level() == 0 {
                    return Ok(vec![(shard, tiers, owed)]);
                }
                below.extend(children(page, bounds)?);
            }
            row = below;
        }
        let cut = Key::least_from(&row[row.len() / 2].1.low);
        let (lower, upper) = (shard.keys.start.clone()..cut.clone(), cut..shard.keys.end.clone());
        let upper_owes = self.read(&tiers, 0, &[], &upper).await?.taken.expect("it was asked for");
        let mut halves = Vec::new();
        for (keys, owed) in [(lower, owed - upper_owes), (upper, upper_owes)] {
            let (root, _) = self.rewrite(Some(root), &shard.keys, &keys, &Changes::default()).await?;
            let end = shard.end.min(keys.end.ino.next());
            halves.push((
                Shard { keys, root, end, work: shard.work / 2, ..shard.clone() },
                tiers.clone(),
                owed,
            ));
        }
        Ok(halves)
    }
}
