//! Reads committed items from the disk: the main tree, with its middle level and some runs laid over it.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use shoal_disk::Error::Mismatch;
use shoal_disk::{Caching, Error, Result, Volume};
use shoal_format::key::range;
use shoal_format::lock::{LeafRef, RunRef};
use shoal_format::shard::Shard;
use shoal_format::{CommitNo, Key, KeyRange, Kind, Malformed, Ptr};
use smallvec::SmallVec;

use crate::Cursor;
use crate::lookup::{get_in_leaves, get_many};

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
        let shards = keys.iter().map(|key| self.shard_of(key)).collect::<Result<Vec<_>>>()?;
        if keys.iter().zip(&shards).any(|(key, shard)| shard.unreadable().any(|lost| lost.contains(key))) {
            return Err(Error::Lost);
        }
        // For each key, the runs that may hold it, oldest first.
        let mut runs = vec![SmallVec::<[&RunRef; 2]>::new(); keys.len()];
        for run in &self.runs {
            let place = |bound: &Key| keys.partition_point(|key| key < bound);
            let places = place(&run.range.start)..place(&run.range.end);
            places.filter(|at| run.commit > shards[*at].through).for_each(|at| runs[at].push(run));
        }
        runs.iter_mut().for_each(|runs| runs.sort_by_key(|run| run.commit));

        // The newest place nearly always has the key. Where it hasn't, all the others are read at once.
        let mut found = vec![None; keys.len()];
        let newest = runs.iter_mut().enumerate().map(|(place, runs)| (place, runs.pop()));
        let first_round: Vec<_> = newest.collect();
        self.look(volume, keys, first_round.iter().copied(), &mut found).await?;
        let missed = first_round.iter().filter(|(place, run)| run.is_some() && found[*place].is_none());
        let others = missed.flat_map(|&(place, _)| {
            runs[place].iter().map(|run| Some(*run)).chain([None]).map(move |run| (place, run))
        });
        let second_round: Vec<_> = others.collect();
        self.look(volume, keys, second_round.iter().copied(), &mut found).await?;
        Ok(found.into_iter().map(Option::flatten).collect())
    }

    /// Of sorted `keys` that [`Layers::get_many`] has failed on, the first that it fails on.
    pub async fn culprit<'a>(&self, volume: &Volume, mut keys: &'a [Key]) -> Option<&'a Key> {
        while keys.len() > 1 {
            let (lower, upper) = keys.split_at(keys.len() / 2);
            keys = if self.get_many(volume, lower).await.is_err() { lower } else { upper };
        }
        keys.first()
    }

    /// Looks for the keys at these places, in order, each in a run or else in the main tree. Keeps the
    /// newest that is found.
    async fn look(
        &self,
        volume: &Volume,
        keys: &[Key],
        looks: impl Iterator<Item = (usize, Option<&RunRef>)>,
        found: &mut [Option<Option<Bytes>>],
    ) -> Result<()> {
        let (mut in_leaves, mut trees) = (Vec::new(), BTreeMap::<(CommitNo, Ptr), Vec<usize>>::new());
        for (place, run) in looks {
            let (key, shard) = (&keys[place], self.shard_of(&keys[place])?);
            let middle = shard.middle.filter(|middle| !middle.has_only_names || key.kind == Kind::Entry);
            if let (None, Some(middle)) = (run, middle) {
                trees.entry((shard.through, middle.root)).or_default().push(place);
            }
            match (run, self.leaf_of(key), shard.root) {
                (Some(run), ..) => trees.entry((run.commit, run.root)).or_default().push(place),
                _ if key.ino >= shard.end => {}
                (None, Some(leaf), _) => in_leaves.push((leaf.page, place)),
                (None, None, Some(root)) => trees.entry((CommitNo(0), root)).or_default().push(place),
                (None, None, None) => {}
            }
        }
        let read_leaves = async {
            let encoded: Vec<Vec<u8>> = in_leaves.iter().map(|(_, place)| keys[*place].encode()).collect();
            let mut rest = &encoded[..];
            let visit = |same: &[(Ptr, usize)]| Some((same[0].0, rest.split_off(..same.len())?));
            let leaves = in_leaves.chunk_by(|a, b| a.0 == b.0).filter_map(visit).collect();
            get_in_leaves(volume, leaves, Caching::Skip).await
        };
        let reads = trees.into_iter().map(|((_, root), places)| async move {
            let encoded: Vec<Vec<u8>> = places.iter().map(|&place| keys[place].encode()).collect();
            Ok(places.into_iter().zip(get_many(volume, root, &encoded, Caching::Keep).await?))
        });
        let (from_leaves, from_trees) = futures::try_join!(read_leaves, try_join_all(reads))?;
        let from_leaves = in_leaves.iter().map(|(_, place)| *place).zip(from_leaves);
        for (place, item) in
            from_leaves.chain(from_trees.into_iter().flatten()).filter(|(_, item)| item.is_some())
        {
            found[place] = item;
        }
        Ok(())
    }

    fn shard_of(&self, key: &Key) -> Result<&Shard> {
        let shard = self.shards.get(self.shards.partition_point(|shard| shard.keys.end <= *key));
        Ok(shard.filter(|shard| shard.keys.contains(key)).ok_or(Malformed("view: no shard holds a key"))?)
    }

    fn leaf_of(&self, key: &Key) -> Option<&LeafRef> {
        self.leaves
            .get(self.leaves.partition_point(|leaf| leaf.range.end <= *key))
            .filter(|leaf| leaf.range.contains(key))
    }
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
