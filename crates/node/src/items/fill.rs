//! Brings committed items that a lock covers into the cache.
//!
//! A read consults the main tree, the runs that came with the lock, and our own since. Its cost
//! follows that range's recent commits, and not the backlog.
//!
//! For one name or one inode, the server does that reading: see `look`.

use shoal_disk::Error::{Lost, Mismatch};
use shoal_env::Mark;
use shoal_format::key::range;
use shoal_format::lock::RunRef;
use shoal_format::wire::Call;
use shoal_format::{Key, KeyRange};
use shoal_tree::{Layers, Reach};
use tracing::error;

use super::FillId;
use crate::Result;
use crate::locks::Whereabouts;
use crate::state::{Core, State};

pub struct Fill {
    id: FillId,
    window: KeyRange,
    /// Where the keys that the operation is waiting for end.
    enough: Key,
    layers: Layers,
    items: usize,
    /// If there are any, only these are read.
    points: Vec<Key>,
}

impl State {
    /// Plans to read these keys, which a lock covers, and what follows them in their last leaf.
    pub fn plan_fill(&mut self, keys: KeyRange, reach: Reach) -> Fill {
        self.plan_fill_up_to(None, keys, reach)
    }

    /// Plans to read the first of `keys`, which are sorted, and those of the others that the same lock covers.
    pub fn plan_fill_of(&mut self, keys: &[Key]) -> Fill {
        let fill = self.plan_fill_up_to(keys.last().map(Key::next), keys[0].only(), Reach::SCAN);
        Fill { points: keys.iter().take_while(|key| **key < fill.window.end).cloned().collect(), ..fill }
    }

    fn plan_fill_up_to(&mut self, end: Option<Key>, keys: KeyRange, reach: Reach) -> Fill {
        let KeyRange { start: from, end: enough } = keys;
        let lock = self.locks.at(&from).expect("items are read under a lock");
        let end = end.filter(|end| *end < lock.end).unwrap_or_else(|| lock.end.clone());
        let mut window = lock.mode.readable(from..end);

        let shard = self.main.shard_of(&window.start);
        window = range::clip(&window, &shard.keys);

        let granted = lock.whereabouts.runs.iter().filter(|run| run.commit > self.main.floor);
        let granted = granted.filter(|run| range::overlap(&run.range, &window));
        let own =
            self.own_runs.iter().filter(|(commit, _)| *commit > shard.through).filter_map(|(commit, run)| {
                let range = run.touches_within(&window).first()?.keys.start.clone()..window.end.clone();
                Some(RunRef { commit: *commit, root: run.root, range })
            });
        let runs = granted.cloned().chain(own).collect();
        let Whereabouts { leaves, leaves_of, .. } = &*lock.whereabouts;
        let leaves = if shard.version <= *leaves_of { leaves.clone() } else { Vec::new() };

        let layers = Layers::within_reach(shard, runs, leaves, &mut window, reach);
        let id = self.items.begin_fill(&mut window);
        Fill { id, window, enough, layers, items: reach.items, points: Vec::new() }
    }

    /// The cache has no order of use, so when it is full it starts again from the latest fills, and the little
    /// that it needs of each shared directory. What else is really in use comes back from the cache of pages
    /// or with a few reads.
    pub fn bound_cache(&mut self) {
        if self.items.cache_bytes() > self.settings.item_cache_bytes {
            self.end_leases(&range::all());
            let needed = self.promises.needed_items();
            self.items.forget_older(needed, self.locks.lasting(), self.settings.item_cache_bytes / 4);
            if self.items.cache_bytes() > self.settings.item_cache_bytes {
                self.take_back_dirty_twins(&range::all());
            }
            self.unused_inos.iter().for_each(|inos| self.items.know(range::inodes(inos.clone())));
            self.items.sieves.bound(self.settings.item_cache_bytes / 2);
        }
    }
}

/// Ends the fill even if its reader gives up.
struct Ending<'a>(&'a Core, FillId);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.with(|state| state.items.end_fill(self.1, None));
    }
}

impl Core {
    /// On success the operation should run again, though the fill may have come to nothing.
    pub async fn fill(&self, fill: Fill) -> Result<()> {
        self.read_items(fill).await.inspect_err(|_| self.with(|state| state.notices.failed_reads += 1))
    }

    async fn read_items(&self, fill: Fill) -> Result<()> {
        let _ending = Ending(self, fill.id);
        // If this fails, it may be for a later key's sake. A scan tells, and knows what to do about it.
        if !fill.points.is_empty()
            && let Ok(values) = fill.layers.get_scattered(&self.volume, &fill.points).await
        {
            let read =
                fill.points.into_iter().zip(values.iter().map(|value| value.as_deref().map(Into::into)));
            self.with(|state| state.items.end_fill_of(fill.id, read));
            return Ok(());
        }
        match fill.layers.scan(&self.volume, &fill.window, &fill.enough, fill.items).await {
            Ok(read) => self.with(|state| state.items.end_fill(fill.id, Some(read))),
            Err(Mismatch(ptr)) => {
                // Only a merge frees pages. If none has freed any of these since, this is damage.
                let is_outdated = |State { main, .. }: &mut State| {
                    main.shard_of(&fill.window.start).version > fill.layers.shards[0].version
                        || fill.layers.runs.iter().any(|run| run.commit <= main.floor)
                };
                if !self.with(is_outdated) {
                    self.refresh().await?;
                }
                if !self.with(is_outdated) {
                    error!("the page at {ptr:?} is damaged; run `shoal check`");
                    self.call(Call::Recheck(fill.window.start)).await?;
                    return Err(Mismatch(ptr).into());
                }
                self.env.mark(Mark::ViewRefreshed);
            }
            Err(Lost) => {
                self.call(Call::Recheck(fill.window.start.clone())).await?;
                if !self.with(|state| state.main.can_read(&fill.window.start.only())) {
                    return Err(Lost.into());
                }
            }
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }
}
