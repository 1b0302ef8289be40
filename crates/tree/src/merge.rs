//! One round of merging runs into the main tree.
//!
//! The runs are loaded side by side. The key space is then cut into parts of about equal work, at
//! any key: most of a round's items may fall into the last leaf, so cutting only between leaves
//! would leave them all to one task. Each part is rewritten by a task of its own, which hands back
//! the right edge of what it built, unwritten. A last builder joins those into one tree.
//! The changes that are to wait go into a new [`middle`] level, which is built in the same way.
//!
//! Every task is awaited, even when another has failed, so none outlives the call.

use std::ops::Range;
use std::sync::Arc;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use shoal_disk::{BlockWriter, Caching, Error, Packing, Result, Space, Volume};
use shoal_env::{Env, Lane, Mark};
use shoal_format::catalog::{MainTree, Middle, Scatter};
use shoal_format::page::Page;
use shoal_format::record::{Run, Turnover};
use shoal_format::{ExtentSet, Ino, Key, KeyRange, Kind, Ledger, Malformed, Ptr, Settings};

use crate::builder::{Builder, Unfinished};
use crate::middle::{self, Thrift};
use crate::rewrite::{Bounds, Main, Outcome, retire, rewrite};
use crate::runs::Overlay;
use crate::{pages, runs};

/// How many runs each task reads at once.
const LOADS: usize = 16;
/// A cut between parts costs a few pages, so a part has at least this many pages' worth of work.
const LEAST_PART: usize = 64;
/// About how many keys are sampled for each part.
const SAMPLES: usize = 256;

#[derive(Debug, Clone)]
pub struct Merged {
    pub root: Option<Ptr>,
    pub middle: Middle,
    /// What is freed is the replaced pages, not the runs. A few may be among the used.
    pub space: Turnover,
    /// Items put in the leaves, less items taken out.
    pub ledger: Ledger,
    /// What was lost before, and what damage took in this round. Sorted and disjoint.
    pub lost: Vec<KeyRange>,
    /// The next [`MainTree::end`].
    pub end: Ino,
    /// Some changes were to keys that are lost, so `ledger` can't be expected to match the runs'.
    pub dropped: bool,
}

impl Merged {
    /// Whether the leaves have changed by what `runs` and the old middle level said that they would.
    /// What a change replaces is known only once it reaches its leaf, so while any wait, the rest of the
    /// ledger is carried forward. (That each entry went somewhere has been checked in any case.)
    pub fn balances(&self, main: &MainTree, runs: &[Arc<Run>]) -> bool {
        let has_dropped = self.dropped || main.middle.root.is_some() && !main.lost.is_empty();
        has_dropped || self.middle.root.is_some() || self.ledger == owed(main, runs)
    }
}

fn owed(main: &MainTree, runs: &[Arc<Run>]) -> Ledger {
    main.middle.owed + runs.iter().map(|run| run.ledger).sum()
}

/// Merges `runs`, oldest first, into `main`. What it writes is not yet flushed.
pub async fn merge(
    env: &Env,
    volume: &Volume,
    space: Arc<dyn Space>,
    main: &MainTree,
    runs: &[Arc<Run>],
    settings: &Settings,
) -> Result<Merged> {
    let ends = runs.iter().filter_map(|run| run.touches.last()).map(|keys| keys.end.ino.next());
    let end = ends.fold(main.end, Ino::max);
    let unchanged = |lost| {
        let (space, ledger) = Default::default();
        Merged { root: main.root, middle: main.middle, space, ledger, lost, end, dropped: !runs.is_empty() }
    };
    let (mut loaded, mut lost) = (Vec::new(), main.lost.clone());
    for (run, leaves) in runs.iter().zip(load(env, volume, runs, settings.merge_parts as usize).await?) {
        if leaves.is_none() {
            env.mark(Mark::RunLost);
            lost.extend_from_slice(&run.touches);
        }
        loaded.extend(leaves);
    }
    let mut dropped = loaded.len() < runs.len();
    if loaded.is_empty() {
        return Ok(unchanged(coalesce(lost)));
    }
    let mut root = None;
    if let Some(ptr) = main.root {
        match pages::insist(volume, pages::read(volume, ptr, None, Caching::Skip).await, None).await? {
            Some(page) => root = Some((ptr, page)),
            None => return Ok(unchanged(vec![lose(env, ptr, &Bounds::default())])),
        }
    }
    let old_middle = middle::load(volume, main.middle.root).await?;
    let old_end = Key::inode(main.end).encode();
    for (ptr, Bounds { low, high }) in old_middle.damaged {
        lost.push(lose(env, ptr, &Bounds { low, high: high.or(Some(old_end.clone())) }));
        dropped = true;
    }
    loaded.insert(0, old_middle.leaves);
    let mut lost = coalesce(lost);
    let mut unaccounted = loaded.iter().flatten().map(Page::count).sum::<usize>();

    let round = Arc::new(Round {
        volume: volume.clone(),
        space: space.clone(),
        root,
        lost: lost.iter().map(|range| range.start.encode()..range.end.encode()).collect(),
        main: Main { end: old_end, thrift: Thrift::new(main.middle.scatter, settings) },
        page_bytes: settings.page_bytes,
    });
    let start = |stretch: Bounds| {
        let leaves = loaded.iter().map(|leaves| runs::leaves_within(leaves, &stretch)).collect();
        env.start(Lane::Bulk, round.clone().merge_part(stretch, leaves))
    };
    let tasks: Vec<_> = divide(runs, &loaded, settings.merge_parts as usize).into_iter().map(start).collect();
    drop(loaded);
    let parts: Vec<Part> = join_all(tasks).await.into_iter().collect::<Result<_>>()?;

    let mut damaged: Vec<_> = parts.iter().flat_map(|part| &part.outcome.damaged).collect();
    damaged.dedup_by_key(|(ptr, _)| *ptr);
    for (ptr, bounds) in damaged {
        // Two parts disagree about a page that they share. It is not beyond reading, so try again.
        if parts.iter().any(|part| part.tree.edge.replaced().contains(ptr)) {
            return Err(Error::Mismatch(*ptr));
        }
        lost.push(lose(env, *ptr, bounds));
        dropped = true;
    }

    let (mut ledger, mut scatter) = (Ledger::default(), Scatter::default());
    for Part { outcome, entries, dropped: has_dropped, .. } in &parts {
        ledger += outcome.ledger;
        scatter.leaves += outcome.scatter.leaves;
        scatter.bytes += outcome.scatter.bytes;
        unaccounted = unaccounted.wrapping_sub(*entries);
        dropped |= has_dropped;
    }
    if unaccounted != 0 && !dropped {
        return Err(Malformed("merge: what it wrote doesn't balance what it read").into());
    }

    let (trees, middles) = parts.into_iter().map(|part| (part.tree, part.middle)).unzip();
    let mut space = Turnover { freed: retire(volume, old_middle.pages), ..Turnover::default() };
    let (root, middle) = (round.join(trees, &mut space).await?, round.join(middles, &mut space).await?);
    let owed = middle.map(|_| owed(main, runs) - ledger).unwrap_or_default();
    let middle = Middle { root: middle, owed, scatter };
    Ok(Merged { root, middle, space, ledger, lost: coalesce(lost), end, dropped })
}

/// What all parts of a round share.
struct Round {
    volume: Volume,
    space: Arc<dyn Space>,
    root: Option<(Ptr, Page)>,
    lost: Vec<Range<Vec<u8>>>,
    main: Main,
    page_bytes: u64,
}

struct Part {
    tree: Piece,
    middle: Piece,
    outcome: Outcome,
    /// How many entries it applied, deferred or found superseded.
    entries: usize,
    dropped: bool,
}

/// One part's share of a tree.
struct Piece {
    edge: Unfinished,
    used: ExtentSet,
}

impl Round {
    async fn merge_part(self: Arc<Self>, stretch: Bounds, runs: Vec<Vec<Page>>) -> Result<Part> {
        let Overlay { changes, superseded, dropped } = runs::overlay(runs, &stretch, &self.lost)?;
        let mut writer = self.writer();
        let mut builder = Builder::for_rewriting(&mut writer, self.page_bytes);
        let outcome =
            rewrite(&self.volume, &mut builder, self.root.clone(), &stretch, &changes, Some(&self.main))
                .await?;
        let tree = Piece { edge: builder.suspend(), used: writer.finish().await? };

        let (mut writer, mut entries) = (self.writer(), superseded + outcome.applied);
        let mut builder = Builder::new(&mut writer, self.page_bytes, Caching::Keep);
        for index in outcome.deferred.iter().cloned().flatten() {
            builder.push(changes.key(index), changes.value(index)).await?;
            entries += 1;
        }
        let middle = Piece { edge: builder.suspend(), used: writer.finish().await? };
        Ok(Part { tree, middle, outcome, entries, dropped })
    }

    /// Makes one tree of them, and gives its root.
    async fn join(&self, pieces: Vec<Piece>, space: &mut Turnover) -> Result<Option<Ptr>> {
        let mut writer = self.writer();
        let mut builder = Builder::for_rewriting(&mut writer, self.page_bytes);
        for piece in pieces {
            builder.append(piece.edge).await?;
            space.used.insert_all(&piece.used);
        }
        let (root, replaced) = builder.finish_rewriting().await?;
        space.used.insert_all(&writer.finish().await?);
        space.freed.insert_all(&retire(&self.volume, replaced));
        Ok(root)
    }

    fn writer(&self) -> BlockWriter {
        BlockWriter::new(&self.volume, self.space.clone(), Packing::Aligned)
    }
}

/// Each run's leaves, or `None` if it is damaged.
async fn load(env: &Env, volume: &Volume, runs: &[Arc<Run>], tasks: usize) -> Result<Vec<Option<Vec<Page>>>> {
    let start = |share: &[Arc<Run>]| {
        let volume = volume.clone();
        let loads = share.iter().cloned().map(|run| (volume.clone(), run));
        let loads: Vec<_> =
            loads.map(|(volume, run)| async move { runs::load(&volume, &run).await }).collect();
        env.start(Lane::Bulk, stream::iter(loads).buffered(LOADS).try_collect::<Vec<_>>())
    };
    let tasks: Vec<_> = runs.chunks(runs.len().div_ceil(tasks).max(1)).map(start).collect();
    let shares: Vec<_> = join_all(tasks).await.into_iter().collect::<Result<_>>()?;
    Ok(shares.into_iter().flatten().collect())
}

/// Cuts the key space into at most `most` stretches. A leaf of a run stands for a page to write, and
/// so does each range that a run touches, however little is in it.
fn divide(runs: &[Arc<Run>], loaded: &[Vec<Page>], most: usize) -> Vec<Bounds> {
    let (leaves, places) = (loaded.iter().flatten(), runs.iter().flat_map(|run| &run.touches));
    let work = leaves.clone().count() + places.clone().count();
    let parts = (work / LEAST_PART).clamp(1, most);
    // Not every nth, which could be the same one of each run.
    let every = (work / (parts * SAMPLES)).max(1) as u64;
    let is_drawn = |i: usize| ((i as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32).is_multiple_of(every);
    let leaves =
        leaves.enumerate().filter(|(i, _)| is_drawn(*i)).map(|(_, leaf)| runs::first_key(leaf).to_vec());
    let places = places.enumerate().filter(|(i, _)| is_drawn(*i)).map(|(_, range)| range.start.encode());
    let mut sample: Vec<Vec<u8>> = leaves.chain(places).collect();
    sample.sort_unstable();

    let mut lows = vec![Vec::new()];
    lows.extend((1..parts).map(|part| sample[part * sample.len() / parts].clone()));
    lows.dedup();
    (0..lows.len()).map(|i| Bounds { low: lows[i].clone(), high: lows.get(i + 1).cloned() }).collect()
}

/// Reports a damaged page of the main tree or its middle level, and gives the keys that go with it.
fn lose(env: &Env, page: Ptr, bounds: &Bounds) -> KeyRange {
    let end = bounds.high.as_deref().map_or(Key::first(Ino(u64::MAX), Kind::Open), Key::least_from);
    let keys = Key::least_from(&bounds.low)..end;
    tracing::error!(?page, ?keys, "a page of the main tree is damaged");
    env.mark(Mark::RunLost);
    keys
}

fn coalesce(mut ranges: Vec<KeyRange>) -> Vec<KeyRange> {
    ranges.retain(|keys| !keys.is_empty());
    ranges.sort_by(|a, b| a.start.cmp(&b.start));
    ranges.dedup_by(|next, kept| {
        let meets = next.start <= kept.end;
        if meets && next.end > kept.end {
            kept.end = next.end.clone();
        }
        meets
    });
    ranges
}
