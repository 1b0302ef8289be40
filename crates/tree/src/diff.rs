//! Finds the items that differ between two states of a volume, reading little but the pages that they don't share.
//!
//! Shards split and join, so the states are compared by key, in stretches that lie within one shard of each. There each
//! state is a stack of *layers*: leaves, middle level, runs. A key can differ only if it does in some layer, and a page
//! that both states have in that layer can't tell them apart. A merge moves items from layer to layer, so what
//! the layers show is only a list of suspects, whose topmost values are then compared.
//!
//! Directories' entries are left out, and pages that hold nothing else aren't read. Each file's own items have its names.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{OptionFuture, try_join, try_join_all};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use shoal_disk::{Caching, Error, Result, Volume};
use shoal_env::{Env, Lane};
use shoal_format::catalog::Catalog;
use shoal_format::key::range;
use shoal_format::page::{Page, Reader};
use shoal_format::shard::Shard;
use shoal_format::{Key, KeyRange, Kind, Ptr};

use crate::load::children;
use crate::rewrite::Bounds;
use crate::{get_many, pages};

/// The inner pages of one tree that are opened at once. Their children, which may be 100,000, are kept until they are read.
const PLANNED_PAGES: usize = 128;
/// The leaves that begin in one window.
const WINDOW_LEAVES: usize = 64;
const STRETCHES_AT_ONCE: usize = 8;
const WINDOWS_AT_ONCE: usize = 16;

pub struct Difference {
    pub key: Key,
    /// In the first state, and in the second.
    pub values: [Option<Bytes>; 2],
}

/// The differences `within` some ranges, which are sorted and apart. In order of key, in batches that may be empty. The caller sees to it that no block of either state is reused meanwhile.
///
/// It reads in tasks on `lane`, which finish whether or not the stream is polled. A read that stood still would hold up
/// everybody who wants the same page from the cache.
pub fn diff(
    env: &Env,
    lane: Lane,
    volume: &Volume,
    states: [Arc<Catalog>; 2],
    within: impl IntoIterator<Item = KeyRange, IntoIter: Send + 'static>,
) -> BoxStream<'static, Result<Vec<Difference>>> {
    let shards = states.iter().flat_map(|state| state.main.shards.iter());
    let starts = BTreeSet::from_iter(shards.map(|shard| shard.keys.start.clone()));
    let cut = move |keys: KeyRange| {
        let later = starts.range(keys.start.next()..).take_while(|start| **start < keys.end);
        Vec::from_iter([&keys.start].into_iter().chain(later).map(|start| start.clone()..keys.end.clone()))
    };
    let (volume, planner, comparer) = (volume.clone(), env.clone(), env.clone());
    let begin = move |keys: KeyRange| {
        let (stretch, env) = (Stretch::at(&volume, &states, &keys), planner.clone());
        planner.start(lane, async move {
            let stretch = Arc::new(stretch?);
            let (first, rest) = stretch.plan(Bounds::of(&stretch.keys)).await?;
            let later = stream::try_unfold(rest, move |rest| {
                let stretch = stretch.clone();
                let planning = rest.map(|rest| env.start(lane, async move { stretch.plan(rest).await }));
                OptionFuture::from(planning).map(Option::transpose)
            });
            Ok::<_, Error>(stream::iter([Ok(first)]).chain(later).boxed())
        })
    };
    let plans =
        stream::iter(within.into_iter().flat_map(cut)).map(begin).buffered(STRETCHES_AT_ONCE).try_flatten();
    let windows = plans.map_ok(|windows| stream::iter(windows).map(Ok::<Window, Error>)).try_flatten();
    windows.map_ok(move |window| comparer.start(lane, window.compare())).try_buffered(WINDOWS_AT_ONCE).boxed()
}

/// Keys that one shard holds in each state.
struct Stretch {
    volume: Volume,
    keys: KeyRange,
    shards: [Arc<Shard>; 2],
    /// From the bottom up.
    layers: Vec<Layer>,
}

struct Layer {
    roots: [Option<Ptr>; 2],
    /// Sorted ranges that hold all its keys of the stretch, but for directories' entries.
    ranges: Vec<Bounds>,
}

/// A page that only one state has in its layer.
#[derive(Clone)]
struct Unshared {
    ptr: Ptr,
    /// `None` for a root that hasn't been read.
    level: Option<u8>,
    bounds: Bounds,
    layer: usize,
    side: usize,
}

/// Some keys, and all the unshared leaves that may hold any of them.
struct Window {
    stretch: Arc<Stretch>,
    bounds: Bounds,
    leaves: Vec<Unshared>,
}

/// What a tree has for a key: nothing, a tombstone or a value.
type Held = Option<Option<Bytes>>;

fn has_only_entries(Bounds { low, high }: &Bounds) -> bool {
    let low = Key::least_from(low);
    low.kind >= Kind::Entry
        && high.as_ref().is_some_and(|high| Key::least_from(high) <= Key::inode(low.ino.next()))
}

/// Each damaged block, with its share of `keys`.
fn damage_within(shard: &Shard, keys: &KeyRange) -> Vec<(Ptr, KeyRange)> {
    let all =
        shard.damage.iter().flat_map(|it| it.keys.iter().map(|lost| (it.block, range::clip(lost, keys))));
    all.filter(|(_, lost)| !lost.is_empty() && !has_only_entries(&Bounds::of(lost))).collect()
}

impl Stretch {
    /// The first of `wanted`.
    fn at(volume: &Volume, states: &[Arc<Catalog>; 2], wanted: &KeyRange) -> Result<Self> {
        let shards = states.each_ref().map(|state| state.main.shard_of(&wanted.start).clone());
        let keys = range::clip(&range::clip(&shards[0].keys, &shards[1].keys), wanted);
        // The changes to keys that are behind are in none of the layers. Nor are those that were given up between the states.
        let is_behind =
            shards.iter().flat_map(|it| &it.behind).any(|(behind, _)| range::overlap(behind, &keys));
        if is_behind || damage_within(&shards[0], &keys) != damage_within(&shards[1], &keys) {
            return Err(Error::Lost);
        }
        let mut runs = BTreeMap::new();
        for (side, state) in states.iter().enumerate() {
            for (commit, run) in state.runs_after(state.main.merge_point(&shards[side])) {
                let touches = run.touches_within(&keys).iter().map(|touch| Bounds::of(&touch.keys));
                let ranges = Vec::from_iter(touches.filter(|touch| !has_only_entries(touch)));
                if !ranges.is_empty() {
                    runs.entry(*commit).or_insert(Layer { roots: [None; 2], ranges }).roots[side] =
                        Some(run.root);
                }
            }
        }
        let merged = |root: fn(&Shard) -> Option<Ptr>| Layer {
            roots: shards.each_ref().map(|shard| root(shard)),
            ranges: vec![Bounds::of(&keys)],
        };
        let middle = merged(|shard| Some(shard.middle.filter(|it| !it.has_only_names)?.root));
        let layers = [merged(|shard| shard.root), middle].into_iter().chain(runs.into_values()).collect();
        Ok(Self { volume: volume.clone(), keys, shards, layers })
    }

    /// The windows at the start of `wanted`, and the keys that are left after them.
    async fn plan(self: &Arc<Self>, wanted: Bounds) -> Result<(Vec<Window>, Option<Bounds>)> {
        let walks = (0..self.layers.len()).map(|layer| self.unshared_leaves(layer, wanted.clone()));
        let (leaves, ends): (Vec<_>, Vec<_>) = try_join_all(Vec::from_iter(walks)).await?.into_iter().unzip();
        let planned = Bounds { low: wanted.low, high: ends.into_iter().flatten().min() };
        let mut leaves =
            Vec::from_iter(leaves.into_iter().flatten().filter(|it| it.bounds.overlaps(&planned)));
        leaves.sort_by(|a, b| a.bounds.low.cmp(&b.bounds.low));

        let (mut windows, mut open, mut low) = (Vec::new(), Vec::<Unshared>::new(), planned.low.clone());
        let mut groups = leaves.chunks(WINDOW_LEAVES).peekable();
        while let Some(group) = groups.next() {
            open.retain(|leaf| leaf.bounds.ends_above(&low));
            open.extend_from_slice(group);
            let high = groups.peek().map(|next| &next[0].bounds.low).or(planned.high.as_ref());
            if let Some(high) = high.filter(|high| **high > low) {
                let bounds =
                    Bounds { low: std::mem::replace(&mut low, high.clone()), high: Some(high.clone()) };
                windows.push(Window { stretch: self.clone(), bounds, leaves: open.clone() });
            }
        }
        let end = planned.high.filter(|end| Some(end) != wanted.high.as_ref());
        Ok((windows, end.map(|low| Bounds { low, high: wanted.high })))
    }

    /// Goes down both of a layer's trees a level at a time. Also gives the key up to which it has left none out.
    async fn unshared_leaves(
        &self,
        layer: usize,
        mut wanted: Bounds,
    ) -> Result<(Vec<Unshared>, Option<Vec<u8>>)> {
        let Layer { roots, ranges } = &self.layers[layer];
        let root = |side: usize| {
            Some(Unshared { ptr: roots[side]?, level: None, bounds: Bounds::default(), layer, side })
        };
        let mut rows = [0, 1].map(|side| Vec::from_iter(root(side)));
        loop {
            let ptrs = rows.each_ref().map(|row| BTreeSet::from_iter(row.iter().map(|page| page.ptr)));
            for row in &mut rows {
                row.retain(|page| {
                    let touch = ranges.get(ranges.partition_point(|it| !it.ends_above(&page.bounds.low)));
                    !ptrs[1 - page.side].contains(&page.ptr)
                        && page.bounds.overlaps(&wanted)
                        && touch.is_some_and(|touch| touch.overlaps(&page.bounds))
                        && !has_only_entries(&page.bounds)
                });
            }
            // One tree may be a subtree of the other.
            let height = |row: &Vec<Unshared>| row.first().map_or(0, |page| page.level.unwrap_or(u8::MAX));
            let highest = height(&rows[0]).max(height(&rows[1]));
            if highest == 0 {
                return Ok((rows.concat(), wanted.high));
            }
            for row in rows.iter_mut().filter(|row| height(row) == highest && row.len() > PLANNED_PAGES) {
                wanted.high = wanted.high.min(Some(row.split_off(PLANNED_PAGES).swap_remove(0).bounds.low));
            }
            let [first, second] = rows.map(|row| async move {
                if height(&row) == highest { self.row_below(row).await } else { Ok(row) }
            });
            rows = try_join(first, second).await?.into();
        }
    }

    async fn row_below(&self, row: Vec<Unshared>) -> Result<Vec<Unshared>> {
        let (ptrs, mut below) = (Vec::from_iter(row.iter().map(|page| page.ptr)), Vec::new());
        let read = pages::read_many(&self.volume, &ptrs, row[0].level, Caching::Keep).await;
        for (above, page) in row.into_iter().zip(read) {
            let page = page?;
            if above.level.is_none() {
                below.push(Unshared { level: Some(page.level()), ..above });
            } else {
                let level = page.child_level();
                let child = |(ptr, bounds)| Unshared { ptr, level, bounds, ..above };
                below.extend(children(page, &above.bounds)?.into_iter().map(child));
            }
        }
        shoal_env::yield_now().await;
        Ok(below)
    }
}

impl Window {
    async fn compare(self) -> Result<Vec<Difference>> {
        let Stretch { volume, shards, layers, .. } = &*self.stretch;
        let mut suspects = self.suspects().await?;

        // Where a layer hasn't shown a suspect, both states have the same there. It counts for one that has nothing higher up.
        let look = |(place, layer): (usize, &Layer)| {
            let root = layer.roots[0].and(layer.roots[1]);
            let ranges = layer.ranges.iter().filter(|_| root.is_some());
            let within = ranges
                .flat_map(|it| suspects.range(it.low.clone()..).take_while(|(key, _)| it.ends_above(key)));
            let keys =
                Vec::from_iter(within.filter(|(_, it)| it.depends_on(place)).map(|(key, _)| key.clone()));
            let root = root.filter(|_| !keys.is_empty())?;
            Some(
                async move { Ok::<_, Error>((place, get_many(volume, root, &keys, Caching::Keep).await?, keys)) },
            )
        };
        let looks = Vec::from_iter(layers.iter().enumerate().filter_map(look));
        for (place, found, keys) in try_join_all(looks).await? {
            for (key, held) in keys.iter().zip(found).filter(|(_, held)| held.is_some()) {
                suspects.get_mut(key).expect("it came from there").note(place, [held.clone(), held]);
            }
        }

        let mut differences = Vec::new();
        for (key, suspect) in suspects {
            let (key, values) = (Key::decode(&key)?, suspect.top.map(|top| top?.1));
            match shards.each_ref().map(|shard| shard.unreadable().any(|lost| lost.contains(&key))) {
                [false, false] if values[0] != values[1] => differences.push(Difference { key, values }),
                [false, false] => {}
                _ => return Err(Error::Lost),
            }
        }
        Ok(differences)
    }

    async fn suspects(&self) -> Result<BTreeMap<Vec<u8>, Suspect>> {
        let volume = &self.stretch.volume;
        let ptrs = Vec::from_iter(self.leaves.iter().map(|leaf| leaf.ptr));
        let mut layers = BTreeMap::<usize, [Vec<Page>; 2]>::new();
        for (leaf, page) in
            self.leaves.iter().zip(pages::read_many(volume, &ptrs, Some(0), Caching::Skip).await)
        {
            layers.entry(leaf.layer).or_default()[leaf.side].push(page?);
        }
        let mut suspects = BTreeMap::<_, Suspect>::new();
        for (place, leaves) in layers {
            let mut sides =
                leaves.map(|leaves| Items { leaves: leaves.into_iter(), at: None, bounds: &self.bounds });
            sides.iter_mut().try_for_each(Items::advance)?;
            loop {
                let mut items = sides.each_ref().map(Items::item);
                match items {
                    [None, None] => break,
                    [Some((first, _)), Some((second, _))] => match first.cmp(second) {
                        Ordering::Less => items[1] = None,
                        Ordering::Greater => items[0] = None,
                        Ordering::Equal => {}
                    },
                    _ => {}
                }
                let (key, _) = items[0].or(items[1]).expect("one is left");
                let held = items.map(|item| item.map(|(_, value)| value));
                if held[0] != held[1] && key.get(8) < Some(&(Kind::Entry as u8)) {
                    let held = held.map(|held| held.map(|value| value.map(Bytes::copy_from_slice)));
                    suspects.entry(key.to_vec()).or_default().note(place, held);
                }
                let used = held.map(|held| held.is_some());
                sides
                    .iter_mut()
                    .zip(used)
                    .filter(|(_, used)| *used)
                    .try_for_each(|(side, _)| side.advance())?;
            }
        }
        Ok(suspects)
    }
}

#[derive(Default)]
struct Suspect {
    /// In each state, the highest layer that is known to have the key, and its value there.
    top: [Option<(usize, Option<Bytes>)>; 2],
    /// The layers that have been asked.
    known: smallvec::SmallVec<[usize; 2]>,
}

impl Suspect {
    fn note(&mut self, layer: usize, held: [Held; 2]) {
        self.known.push(layer);
        for (top, held) in self.top.iter_mut().zip(held) {
            if let Some(value) = held.filter(|_| top.as_ref().is_none_or(|(top, _)| *top < layer)) {
                *top = Some((layer, value));
            }
        }
    }

    fn depends_on(&self, layer: usize) -> bool {
        !self.known.contains(&layer)
            && self.top.iter().any(|top| top.as_ref().is_none_or(|(top, _)| *top < layer))
    }
}

/// The items of some leaves that are within bounds. It starts before the first.
struct Items<'a> {
    leaves: std::vec::IntoIter<Page>,
    at: Option<Reader>,
    bounds: &'a Bounds,
}

impl Items<'_> {
    fn item(&self) -> Option<(&[u8], Option<&[u8]>)> {
        self.at.as_ref()?.item().filter(|(key, _)| self.bounds.ends_above(key))
    }

    fn advance(&mut self) -> Result<()> {
        self.at.iter_mut().try_for_each(Reader::advance)?;
        while self.at.as_ref().is_none_or(|at| at.key().is_none())
            && let Some(leaf) = self.leaves.next()
        {
            self.at.insert(leaf.read()?).skip_to(&self.bounds.low)?;
        }
        Ok(())
    }
}
