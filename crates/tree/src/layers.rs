//! Reads committed items from the disk: the main tree, with its middle level and some runs laid over it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use shoal_disk::Error::Mismatch;
use shoal_disk::{Caching, Error, Result, Volume};
use shoal_format::key::range;
use shoal_format::lock::{LeafRef, Place, RunRef, Trail};
use shoal_format::shard::Shard;
use shoal_format::{CommitNo, Key, KeyRange, Kind, Malformed, Ptr, Settings};

use crate::trails::{follow, shorten_by_reading};
use crate::{Cursor, Detail};

type Value = Arc<[u8]>;

/// How far ahead a read goes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Reach {
    pub items: usize,
    /// Runs that touch only keys after the first.
    runs: usize,
}

impl Reach {
    /// For one key. Its neighbours are in the same leaf, and are often wanted next.
    pub const POINT: Reach = Reach { items: 24, runs: 2 };
    pub const SCAN: Reach = Reach { items: 1024, runs: 256 };
    /// For items of up to 64 KiB. A few such reads must fit in a node's cache, or trimming that would void each next one.
    pub const LARGE_ITEMS: Reach = Reach { items: 32, ..Reach::SCAN };

    /// Some dozens of leaves, which a cursor reads in a few round trips.
    pub fn listing(settings: &Settings) -> Reach {
        Reach { items: settings.page_bytes as usize, ..Reach::SCAN }
    }
}

pub struct Layers {
    /// Those that hold the keys to be read, in order.
    pub shards: Vec<Arc<Shard>>,
    /// All the runs after their merge points that touch those keys, in any order. Earlier ones are passed over.
    pub runs: Vec<RunRef>,
    /// Any of the shards' leaves, in order.
    pub leaves: Vec<LeafRef>,
}

/// The items of one tree from some key on, and the key before which there are no others.
type Page = (Vec<(Key, Option<Value>)>, Key);

impl Layers {
    /// Shortens `window` to one shard, and so that few runs are read only for the sake of reading ahead.
    pub fn within_reach(
        shard: &Arc<Shard>,
        mut runs: Vec<RunRef>,
        leaves: Vec<LeafRef>,
        window: &mut KeyRange,
        reach: Reach,
    ) -> Self {
        *window = range::clip(window, &shard.keys);
        runs.retain(|run| run.commit > shard.through && range::overlap(&run.range, window));
        runs.sort_by(|a, b| a.range.start.cmp(&b.range.start));
        let needed = runs.partition_point(|run| run.range.start <= window.start);
        if let Some(too_far) = runs.get(needed + reach.runs) {
            window.end = too_far.range.start.clone();
        }
        Self { shards: vec![shard.clone()], runs, leaves }
    }

    /// The items at the start of `window`, and the part of it that they cover, which is never empty.
    /// It stops after `most` items of any one tree. From `enough` on, it takes only what is in the
    /// leaves that it had to read anyway.
    pub async fn scan(
        &self,
        volume: &Volume,
        window: &KeyRange,
        enough: &Key,
        most: usize,
    ) -> Result<(KeyRange, Vec<(Key, Value)>)> {
        let shard = self.shard_of(&window.start)?;
        let mut window = range::clip(window, &shard.keys);
        for lost in shard.unreadable() {
            if lost.contains(&window.start) {
                return Err(Error::Lost);
            } else if range::overlap(lost, &window) {
                window.end = lost.start.clone();
            }
        }
        window.end = self
            .leaf_of(&window.start)
            .map_or(&window.end, |leaf| (&leaf.range.end).min(&window.end))
            .clone();
        let scanned = self.scan_whole(volume, &window, enough, most).await;
        // A damaged run that touches only later keys must not fail the first.
        let later = self.runs.iter().map(|run| &run.range.start).filter(|key| **key > window.start);
        match (scanned, later.filter(|key| **key < window.end).min()) {
            (Err(Mismatch(_)), Some(end)) => {
                self.scan_whole(volume, &(window.start..end.clone()), enough, most).await
            }
            (scanned, _) => scanned,
        }
    }

    /// Like [`Layers::scan`], for a long way. The main tree is read first, and the runs only as far as that got.
    /// Among random names each run is thinly spread, and would otherwise be read to its end for every batch.
    pub async fn scan_far(
        &self,
        volume: &Volume,
        mut window: KeyRange,
        reach: Reach,
    ) -> Result<(KeyRange, Vec<(Key, Value)>)> {
        let shard = self.shard_of(&window.start)?;
        let layers = Self::within_reach(shard, self.runs.clone(), Vec::new(), &mut window, reach);
        if let Some(root) = shard.root.filter(|_| shard.unreadable().next().is_none()) {
            (_, window.end) = read_page(volume, root, &window, &window.end, reach.items).await?;
        }
        layers.scan(volume, &window, &window.end, reach.items).await
    }

    async fn scan_whole(
        &self,
        volume: &Volume,
        window: &KeyRange,
        enough: &Key,
        most: usize,
    ) -> Result<(KeyRange, Vec<(Key, Value)>)> {
        let shard = self.shard_of(&window.start)?;
        // A leaf is a tree by itself.
        let main = self.leaf_of(&window.start).map(|leaf| leaf.page).or(shard.root);
        let runs: BTreeMap<CommitNo, Ptr> = self
            .runs
            .iter()
            .filter(|run| run.commit > shard.through && range::overlap(&run.range, window))
            .map(|run| (run.commit, run.root))
            .collect();
        let merged = main.into_iter().chain(shard.middle_for(window));
        let oldest_first = merged.filter(|_| window.start.ino < shard.end).chain(runs.into_values());
        let pages =
            try_join_all(oldest_first.map(|root| read_page(volume, root, window, enough, most))).await?;

        let end = pages.iter().map(|(_, end)| end).min().unwrap_or(&window.end).clone();
        let mut items = BTreeMap::new();
        items.extend(pages.into_iter().flat_map(|(items, _)| items).filter(|(key, _)| *key < end));
        Ok((
            window.start.clone()..end,
            items.into_iter().filter_map(|(key, value)| Some((key, value?))).collect(),
        ))
    }

    /// The values of `keys`, which are sorted.
    pub async fn get_many(&self, volume: &Volume, keys: &[Key]) -> Result<Vec<Option<Bytes>>> {
        follow(volume, keys, &self.trails(keys)?, Detail::Whole).await
    }

    /// The same, for a reader that won't come back to their leaves. It keeps only the inner pages cached.
    pub async fn get_scattered(&self, volume: &Volume, keys: &[Key]) -> Result<Vec<Option<Bytes>>> {
        let mut trails = self.trails(keys)?;
        shorten_by_reading(volume, keys, &mut trails).await;
        follow(volume, keys, &trails, Detail::Whole).await
    }

    /// Of sorted `keys` that [`Layers::get_many`] has failed on, the first that it fails on.
    pub async fn culprit<'a>(&self, volume: &Volume, mut keys: &'a [Key]) -> Option<&'a Key> {
        while keys.len() > 1 {
            let (lower, upper) = keys.split_at(keys.len() / 2);
            keys = if self.get_many(volume, lower).await.is_err() { lower } else { upper };
        }
        keys.first()
    }

    /// At most how many places in runs the [trails](Layers::trails) of sorted `keys` have.
    pub fn looks(&self, keys: &[Key]) -> usize {
        let place = |bound: &Key| keys.partition_point(|key| key < bound);
        self.runs.iter().map(|run| place(&run.range.end).saturating_sub(place(&run.range.start))).sum()
    }

    /// Where each of `keys`, which are sorted, may be.
    pub fn trails(&self, keys: &[Key]) -> Result<Vec<Trail>> {
        let shards = keys.iter().map(|key| self.shard_of(key)).collect::<Result<Vec<_>>>()?;
        if keys.iter().zip(&shards).any(|(key, shard)| shard.unreadable().any(|lost| lost.contains(key))) {
            return Err(Error::Lost);
        }
        let mut trails = vec![Trail::default(); keys.len()];
        let mut newest_first: Vec<_> = self.runs.iter().collect();
        newest_first.sort_by_key(|run| Reverse(run.commit));
        for run in newest_first {
            let place = |bound: &Key| keys.partition_point(|key| key < bound);
            let places = place(&run.range.start)..place(&run.range.end);
            for at in places.filter(|at| run.commit > shards[*at].through) {
                trails[at].places.push(Place::Tree(run.root));
            }
        }
        for ((trail, key), shard) in trails.iter_mut().zip(keys).zip(shards) {
            trail.runs = trail.places.len();
            let middle = shard.middle.filter(|middle| !middle.has_only_names || key.kind == Kind::Entry);
            trail.places.extend(middle.map(|middle| Place::Tree(middle.root)));
            if key.ino < shard.end {
                let leaf = self.leaf_of(key).map(|leaf| Place::Leaf(leaf.page));
                trail.places.extend(leaf.or(shard.root.map(Place::Tree)));
            }
        }
        Ok(trails)
    }

    fn shard_of(&self, key: &Key) -> Result<&Arc<Shard>> {
        let shard = self.shards.get(self.shards.partition_point(|shard| shard.keys.end <= *key));
        Ok(shard.filter(|shard| shard.keys.contains(key)).ok_or(Malformed("view: no shard holds a key"))?)
    }

    fn leaf_of(&self, key: &Key) -> Option<&LeafRef> {
        self.leaves
            .get(self.leaves.partition_point(|leaf| leaf.range.end <= *key))
            .filter(|leaf| leaf.range.contains(key))
    }
}

/// Up to `most` items at the start of a leaf's range, and the part of it that they cover.
pub async fn read_leaf(
    volume: &Volume,
    leaf: &LeafRef,
    most: usize,
) -> Result<(KeyRange, Vec<(Key, Value)>)> {
    let (items, end) = read_page(volume, leaf.page, &leaf.range, &leaf.range.end, most).await?;
    let items = items.into_iter().filter_map(|(key, value)| Some((key, value?)));
    Ok((leaf.range.start.clone()..end, items.collect()))
}

async fn read_page(volume: &Volume, root: Ptr, window: &KeyRange, enough: &Key, most: usize) -> Result<Page> {
    let mut cursor = Cursor::seek_in_leaf(volume, root, &window.start.encode(), Caching::Keep).await?;
    let mut items = Vec::new();
    // The keys after a leaf's last item are known to be absent, whatever has become of the next leaf.
    if let (None, Some(end)) = (cursor.item(), cursor.leaf_end()) {
        let end = Key::least_from(&end).min(window.end.clone());
        match if end < *enough { Some(cursor.settle().await) } else { None } {
            None | Some(Err(Mismatch(_))) => return Ok((items, end)),
            Some(settled) => settled?,
        }
    }
    while let Some((key, value)) = cursor.item() {
        let key = Key::decode(key)?;
        if key >= window.end {
            break;
        }
        let covered = key.next();
        items.push((key, value.map(Value::from)));
        if items.len() == most || covered == window.end {
            return Ok((items, covered));
        }
        let moved =
            if covered < *enough { cursor.next().await.map(|()| true) } else { cursor.next_in_leaf() };
        match moved {
            // Reading ahead must not fail a read. Whoever needs the next leaf will meet this again.
            Ok(false) | Err(Mismatch(_)) => return Ok((items, covered)),
            moved => _ = moved?,
        }
    }
    Ok((items, window.end.clone()))
}
