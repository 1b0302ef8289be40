//! One pass over all of a volume's items: the main tree with the unmerged runs laid over it.
//!
//! It is for working out again what was derived from them, so any damage that hasn't been given up fails it. The runs are held
//! in memory, and the caller sees to it that no block is reused meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;

use shoal_disk::{Caching, Error, Result, Volume};
use shoal_format::catalog::Catalog;
use shoal_format::shard::{Damage, Place, Shard};
use shoal_format::{ExtentSet, Key, Ptr};

use crate::load::{Scrutiny, load};
use crate::pages;
use crate::rewrite::Bounds;

pub struct Scan {
    volume: Volume,
    /// What the runs say of the keys that are not passed yet.
    changes: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    /// The pages still to be read, each with its level. The next is last.
    pending: Vec<(Ptr, Option<u8>)>,
    /// Pages that have been given up, which are passed over.
    lost: Vec<Ptr>,
    /// Pages that end before this key are passed over too.
    from: Vec<u8>,
    /// The pages of the main tree and its middle level so far.
    pub pages: ExtentSet,
}

impl Scan {
    pub async fn new(volume: &Volume, catalog: &Catalog) -> Result<Self> {
        let is_waiting =
            |shard: &Arc<Shard>| shard.damage.iter().any(|it| !it.is_given_up) || !shard.behind.is_empty();
        if catalog.main.shards.iter().any(is_waiting) {
            return Err(Error::Lost);
        }
        Self::begin(volume, catalog, &catalog.main.shards, &[]).await
    }

    /// For a snapshot, whose list of damage may be out of date. It tries the blocks that were being waited for.
    pub async fn of_snapshot(volume: &Volume, catalog: &Catalog) -> Result<Self> {
        Self::begin(volume, catalog, &catalog.main.shards, &[]).await
    }

    /// From the shard that has `from`, passing over all the damage that is known. What it gives of earlier keys means
    /// nothing, and what it gives of those that a damaged block may have held can be out of date.
    pub async fn around_damage(volume: &Volume, catalog: &Catalog, from: &Key) -> Result<Self> {
        let shards = &catalog.main.shards;
        let known = Vec::from_iter(shards.iter().flat_map(|shard| &shard.damage).map(|damage| damage.block));
        let shards = &shards[shards.partition_point(|it| it.keys.end <= *from)..];
        Ok(Self { from: from.encode(), ..Self::begin(volume, catalog, shards, &known).await? })
    }

    async fn begin(
        volume: &Volume,
        catalog: &Catalog,
        shards: &[Arc<Shard>],
        excused: &[Ptr],
    ) -> Result<Self> {
        let main = &catalog.main;
        let damage = || main.shards.iter().flat_map(|shard| &shard.damage);
        let merge_point = |key: &Key| {
            let shard = main.shard_of(key);
            shard
                .behind
                .iter()
                .find(|(keys, _)| keys.contains(key))
                .map_or(shard.through, |(_, point)| *point)
        };
        let (mut changes, mut pages, all) = (BTreeMap::new(), ExtentSet::default(), Bounds::default());
        let middles = shards.iter().filter_map(|shard| Some((None, shard.middle?.root)));
        let is_tried = |damage: &Damage| !damage.is_given_up && !excused.contains(&damage.block);
        let old_middles = damage().filter(|it| it.place == Place::Middle && is_tried(it));
        let middles = old_middles.map(|damage| (None, damage.block)).chain(middles);
        let runs = catalog.all_runs().map(|(number, run)| (Some(*number), run.root));
        for (commit, root) in middles.chain(runs).collect::<Vec<_>>() {
            let loaded = load(volume, root, all.clone(), &all, Scrutiny::Checksum).await?;
            // Only one of a run's bad pages is listed, and none of a kept run's.
            let is_kept = commit.is_some_and(|commit| commit <= main.floor);
            let is_known = !excused.is_empty()
                && (is_kept || damage().any(|it| Some(it.place) == commit.map(Place::Run)));
            if let Some((ptr, _)) = loaded.damaged.iter().find(|(ptr, _)| !is_known && !excused.contains(ptr))
            {
                return Err(Error::Mismatch(*ptr));
            }
            pages.extend(loaded.pages.into_iter().filter(|_| commit.is_none()).map(Ptr::extent));
            for leaf in loaded.leaves {
                let mut reader = leaf.read()?;
                while let Some((key, value)) = reader.item() {
                    if commit.is_none_or(|commit| commit > merge_point(&Key::least_from(key))) {
                        changes.insert(key.to_vec(), value.map(Vec::from));
                    }
                    reader.advance()?;
                }
            }
        }
        let lost = damage()
            .filter(|damage| damage.place == Place::Tree && !is_tried(damage))
            .map(|damage| damage.block)
            .collect();
        let pending = shards.iter().rev().filter_map(|shard| Some((shard.root?, None))).collect();
        Ok(Self { volume: volume.clone(), changes, pending, lost, from: Vec::new(), pages })
    }

    /// The next items in order, which may be none. `None` at the end.
    pub async fn next_batch(&mut self) -> Result<Option<Vec<(Key, Vec<u8>)>>> {
        if self.pending.is_empty() && self.changes.is_empty() {
            return Ok(None);
        }
        let mut items: BTreeMap<_, _> = self.read_pages().await?.into_iter().collect();
        let last = items.keys().next_back().cloned();
        let is_due = |key: &Vec<u8>| self.pending.is_empty() || Some(key) <= last.as_ref();
        while let Some(change) = self.changes.first_entry().filter(|change| is_due(change.key())) {
            items.extend([change.remove_entry()]);
        }
        let items = items.into_iter().filter_map(|(key, value)| Some((key, value?)));
        items.map(|(key, value)| Ok((Key::decode(&key)?, value))).collect::<Result<_>>().map(Some)
    }

    /// Reads the next inner page, or the next few leaves.
    async fn read_pages(&mut self) -> Result<Vec<(Vec<u8>, Option<Vec<u8>>)>> {
        let Some(&(_, level)) = self.pending.last() else { return Ok(Vec::new()) };
        let leaves = self.pending.iter().rev().take(pages::BATCH).take_while(|(_, level)| *level == Some(0));
        let from = self.pending.len() - leaves.count().max(1);
        let ptrs: Vec<Ptr> = self.pending.drain(from..).rev().map(|(ptr, _)| ptr).collect();
        self.pages.extend(ptrs.iter().map(|ptr| ptr.extent()));

        let ptrs = Vec::from_iter(ptrs.into_iter().filter(|ptr| !self.lost.contains(ptr)));

        let mut items = Vec::new();
        for page in pages::read_many(&self.volume, &ptrs, level, Caching::Skip).await {
            let mut reader = page?.read()?;
            while let Some((key, value)) = reader.item() {
                match reader.page().child_level() {
                    None => items.push((key.to_vec(), value.map(Vec::from))),
                    level => {
                        self.pending.truncate(if *key <= *self.from { from } else { usize::MAX });
                        self.pending.push((reader.child()?, level))
                    }
                }
                reader.advance()?;
            }
        }
        self.pending[from..].reverse();
        Ok(items)
    }
}
