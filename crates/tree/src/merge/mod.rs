//! One job of merging: takes runs into a shard of the main tree, or into a few neighbours.
//!
//! The job reads only its own keys of each run. It cuts them into parts ([`divide`]), which are rewritten side by
//! side ([`part`]), and then makes shards of the parts. Splitting and joining shards is only a matter of which
//! parts go together. Changes that are to wait go into a new middle level, which is built in the same way.
//!
//! A block that can't be read costs nothing but time: see [`points`].
//!
//! Every task is awaited, even when another has failed, so none outlives the call.

mod conflicts;
mod divide;
mod overlay;
mod part;
mod points;
mod quarantine;

use std::sync::Arc;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use shoal_disk::{Error, Result, Space, Volume};
use shoal_env::{Env, Lane, Mark, Task};
use shoal_format::key::range;
use shoal_format::page::Page;
use shoal_format::shard::{Middle, Place, Shard};
use shoal_format::work::{MergeJob, Merged, RunShare};
use shoal_format::{Ino, Key, KeyRange, Malformed, Ptr};

pub use self::conflicts::conflicts;
pub use self::divide::may_join;
use self::overlay::Layer;
use self::part::{Output, Part, Source};
pub use self::points::{able_to_catch_up, give_up};
pub use self::quarantine::{keys_in_doubt, quarantine};
use crate::deferral::Policy;
use crate::load::{Loaded, Scrutiny, find_damage, load};
use crate::rewrite::{Bounds, retire};

/// How many tasks read a job's runs, at most, and how many runs each reads at once. A job may have thousands, with
/// a few keys in each, and each takes two round trips.
const LOADING_TASKS: usize = 8;
const LOADS: usize = 256;

/// What it writes is not yet flushed. It may also have written to space that it took and doesn't report as used.
pub async fn merge(env: &Env, volume: &Volume, space: Arc<dyn Space>, job: &MergeJob) -> Result<Merged> {
    env.charge(Mark::MergeNanoseconds, Merge::new(env, volume, space, job).run()).await
}

struct Merge<'a> {
    env: &'a Env,
    job: &'a MergeJob,
    output: Output,
    /// The job's shards, with the damage to their trees that is known by now.
    shards: Vec<Shard>,
    /// Damaged parts of earlier middle levels, which are being tried again.
    old_middles: Vec<(Ptr, KeyRange)>,
}

impl<'a> Merge<'a> {
    fn new(env: &'a Env, volume: &Volume, space: Arc<dyn Space>, job: &'a MergeJob) -> Self {
        let (mut shards, mut old_middles) =
            (Vec::from_iter(job.shards.iter().map(|it| Shard::clone(it))), Vec::new());
        for shard in &mut shards {
            let retried = shard.damage.extract_if(.., |it| !it.is_given_up && job.retry.contains(&it.block));
            let of_middles = retried.filter(|damage| damage.place == Place::Middle);
            old_middles.extend(of_middles.map(|damage| (damage.block, damage.keys[0].clone())));
        }
        let (volume, page_bytes) = (volume.clone(), job.limits.page_bytes);
        Self {
            env,
            job,
            output: Output {
                volume,
                space,
                page_bytes,
                adds_parity: job.limits.adds_parity,
                untouchable: [].into(),
            },
            shards,
            old_middles,
        }
    }

    async fn run(mut self) -> Result<Merged> {
        for key in &self.job.examine {
            self.examine(key).await?;
        }
        let mut scrutiny = Scrutiny::Checksum;
        loop {
            match self.attempt(scrutiny).await {
                Ok(Some(merged)) => return Ok(merged),
                Ok(None) => {}
                Err(Error::Malformed(_)) if scrutiny == Scrutiny::Checksum => scrutiny = Scrutiny::EveryEntry,
                Err(error) => return Err(error),
            }
        }
    }

    fn start<T: Send + 'static>(&self, task: impl Future<Output = T> + Send + 'static) -> Task<T> {
        self.env.start(Lane::Bulk, self.env.charge(Mark::MergeNanoseconds, task))
    }

    async fn examine(&mut self, key: &Key) -> Result<()> {
        let place = self.shards.iter().position(|shard| shard.keys.contains(key));
        if let Some((place, root)) = place.and_then(|place| Some((place, self.shards[place].root?))) {
            let bounds = Bounds::of(&self.shards[place].keys);
            if let Some((block, bounds)) =
                find_damage(&self.output.volume, root, bounds, &key.encode()).await?
                && !lost_blocks(&self.shards[place]).any(|lost| lost == block)
            {
                self.note_page(place, block, &bounds);
            }
        }
        Ok(())
    }

    /// `None` if it met damage in a shard's tree. That is noted, and the next attempt will go round it.
    async fn attempt(&mut self, scrutiny: Scrutiny) -> Result<Option<Merged>> {
        let Some(roots) = self.read_roots().await? else { return Ok(None) };
        // What one attempt can't load, the next may. So that damage is noted afresh each time.
        let mut shards = self.shards.clone();
        let (layers, old_pages) = self.load_layers(&mut shards, scrutiny).await?;
        self.output.untouchable = shards.iter().flat_map(|it| &it.damage).map(|it| it.block).collect();

        let mut tasks = Vec::new();
        for (shard, root) in shards.iter().zip(roots) {
            let mut bounds = Bounds::of(&shard.keys);
            let layers: Vec<_> =
                layers.iter().filter_map(|layer| layer.within(&shard.keys, &bounds)).collect();
            // With no upper bound the right edge is rewritten, so its underfull pages don't end up inside a joined tree.
            bounds.high.take_if(|_| self.shards.len() > 1 && shard.is_healthy());
            let most_leaves = self.job.limits.most_leaves.div_ceil(shards.len() as u64);
            let (segments, policy) =
                (points::segments(shard), Policy::new(shard.middle, &self.job.limits, most_leaves));
            let source = Arc::new(Source {
                root,
                bounds,
                lost: lost_blocks(shard).collect(),
                in_quarantine: shard
                    .in_quarantine()
                    .map(|keys| keys.start.encode()..keys.end.encode())
                    .collect(),
                segments,
                policy,
                is_healthy: shard.is_healthy(),
            });
            let start = |keys| {
                let stretch = Bounds::of(&keys);
                let layers = layers.iter().filter_map(|layer| layer.within(&keys, &stretch)).collect();
                self.start(self.output.clone().merge_part(source.clone(), keys, layers))
            };
            let parts = divide::into_parts(shard, &layers, &self.job.limits);
            tasks.push(join_all(parts.into_iter().map(start).collect::<Vec<_>>()));
        }
        drop(layers);
        let parts = join_all(tasks).await.into_iter().map(|parts| parts.into_iter().collect());
        let parts: Vec<Vec<Part>> = parts.collect::<Result<_>>()?;

        // From the last, since noting a page can add a shard after its own.
        let damaged = parts.iter().enumerate().rev().flat_map(|(place, parts)| {
            parts.iter().flat_map(|part| &part.outcome.damaged).map(move |damaged| (place, damaged))
        });
        let found: Vec<bool> =
            damaged.map(|(place, (block, bounds))| self.note_page(place, *block, bounds)).collect();
        match (found.is_empty(), found.contains(&true)) {
            (true, _) => self.assemble(&shards, parts, old_pages).await.map(Some),
            (false, true) => Ok(None),
            (false, false) => Err(Malformed("merge: it can't get round a damaged page").into()),
        }
    }

    /// One for each shard: none if it is empty, or if its root is known to be damaged.
    async fn read_roots(&mut self) -> Result<Option<Vec<Option<(Ptr, Page)>>>> {
        let mut roots = Vec::new();
        for place in 0..self.shards.len() {
            let shard = &self.shards[place];
            let Some(ptr) = shard.root.filter(|root| !lost_blocks(shard).any(|lost| lost == *root)) else {
                roots.push(None);
                continue;
            };
            let page = if has_damaged_root(shard) { None } else { self.output.read_root(ptr).await? };
            // A known page may have become the root since. It then stands for all the shard's keys.
            if page.is_none() && self.note_page(place, ptr, &Bounds::default()) {
                return Ok(None);
            }
            roots.push(page.map(|page| (ptr, page)));
        }
        Ok(Some(roots))
    }

    /// The middle levels and the runs, and the middle levels' pages. What can't be read is noted as damage.
    async fn load_layers(&self, shards: &mut [Shard], scrutiny: Scrutiny) -> Result<(Vec<Layer>, Vec<Ptr>)> {
        let (volume, all) = (&self.output.volume, &Bounds::default());
        let current = shards.iter().filter_map(|shard| Some((shard.middle?.root, shard.keys.clone())));
        let roots: Vec<_> = current.chain(self.old_middles.iter().cloned()).collect();
        let middles = roots.iter().map(|(root, keys)| load(volume, *root, Bounds::of(keys), all, scrutiny));
        let middles = futures::future::try_join_all(middles.collect::<Vec<_>>());
        let (middles, runs) = futures::join!(middles, self.load_runs(scrutiny));
        let (middles, runs) = (middles?, runs?);

        let (mut layers, mut pages) = (Vec::new(), Vec::new());
        for ((_, keys), middle) in roots.iter().zip(middles) {
            let shard = shards.iter_mut().find(|shard| shard.keys.contains(&keys.start));
            let shard = shard.expect("a middle level is its shard's");
            for (block, bounds) in middle.damaged {
                points::note_page(shard, block, Place::Middle, &bounds);
            }
            pages.extend(middle.pages);
            layers.push(Layer::of_middle(middle.leaves));
        }
        for (share, run) in self.job.runs.iter().zip(runs) {
            let is_excused = |shard: &Shard| {
                quarantine::excuses(
                    shard,
                    &points::lacking(shard, share.commit, &share.touches),
                    &run.damaged,
                )
            };
            match run.damaged.first().filter(|_| !shards.iter().all(is_excused)) {
                None => layers.push(Layer::of_run(share, run.leaves)),
                Some((block, _)) => {
                    for shard in &mut *shards {
                        points::note_run(shard, *block, share.commit, &share.touches);
                    }
                }
            }
        }
        Ok((layers, pages))
    }

    /// Of each run, the leaves that hold the job's keys.
    async fn load_runs(&self, scrutiny: Scrutiny) -> Result<Vec<Loaded>> {
        let start = |runs: &[RunShare]| {
            let read = |run: &RunShare| {
                let ends = run.touches.first().zip(run.touches.last());
                let keys = ends.map(|(first, last)| first.keys.start.clone()..last.keys.end.clone());
                let (volume, root, wanted) =
                    (self.output.volume.clone(), run.root, keys.as_ref().map(Bounds::of));
                async move { load(&volume, root, Bounds::default(), &wanted.unwrap_or_default(), scrutiny).await }
            };
            let reads = stream::iter(runs.iter().map(read).collect::<Vec<_>>()).buffered(LOADS);
            self.start(reads.try_collect::<Vec<_>>())
        };
        let each = self.job.runs.len().div_ceil(LOADING_TASKS).max(LOADS / 4);
        let loaded = join_all(self.job.runs.chunks(each).map(start).collect::<Vec<_>>()).await;
        Ok(loaded.into_iter().collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
    }

    /// Notes a damaged page of a shard's tree. False if it was known.
    fn note_page(&mut self, place: usize, block: Ptr, bounds: &Bounds) -> bool {
        let shard = &mut self.shards[place];
        let is_new = points::note_page(shard, block, Place::Tree, bounds);
        // New keys would go under the last page. They get a shard of their own instead.
        let unused = Key::inode(shard.end);
        let splits =
            bounds.ends_above(&unused.encode()) && shard.keys.start < unused && unused < shard.keys.end;
        if splits {
            let upper = shard.split_off(shard.end);
            self.shards.insert(place + 1, upper);
        }
        is_new || splits
    }

    async fn assemble(&self, old: &[Shard], parts: Vec<Vec<Part>>, old_pages: Vec<Ptr>) -> Result<Merged> {
        let work: Vec<Vec<u64>> =
            parts.iter().map(|parts| parts.iter().map(|part| part.work).collect()).collect();
        let mut parts = parts.into_iter().flatten();
        let groups = divide::into_shards(old, &work, &self.job.limits).into_iter().map(|group| {
            let parts = parts.by_ref().take(group.parts.len()).collect();
            self.make_shard(&old[group.shards], group.work, parts)
        });
        let made = join_all(groups.collect::<Vec<_>>()).await;

        let (shards, leaves, space, inner_pages) = Default::default();
        let mut all = Merged { shards, leaves, space, inner_pages };
        all.space.freed = retire(&self.output.volume, old_pages);
        for one in made {
            let one = one?;
            all.shards.extend(one.shards);
            all.leaves += one.leaves;
            all.space.used.insert_all(&one.space.used);
            all.space.freed.insert_all(&one.space.freed);
            all.inner_pages.extend(one.inner_pages);
        }
        Ok(all)
    }

    async fn make_shard(&self, old: &[Shard], work: u64, parts: Vec<Part>) -> Result<Merged> {
        let keys = parts[0].keys.start.clone()..parts[parts.len() - 1].keys.end.clone();
        let touches =
            self.job.runs.iter().flat_map(|run| &*run.touches).filter(|it| range::overlap(&it.keys, &keys));
        let ends = touches.map(|touch| touch.keys.end.ino.next()).chain(old.iter().map(|shard| shard.end));
        let end = ends.fold(Ino(0), Ino::max).min(keys.end.ino.next());

        let (leaves, owed) =
            (parts.iter().map(|it| it.outcome.ledger).sum(), parts.iter().map(|it| it.waiting.owed).sum());
        let bytes = parts.iter().map(|part| part.waiting.bytes).sum();
        let spared = parts.iter().map(|part| part.outcome.deferred.len() as u64).sum();
        let has_only_names = !parts.iter().any(|part| part.waiting.has_inodes);
        let (trees, middles) = parts.into_iter().map(|part| (part.tree, part.middle)).unzip();
        let (tree, waiting) = futures::join!(
            self.output.join(trees, part::OF_TREE),
            self.output.join(middles, part::OF_MIDDLE)
        );
        let (mut tree, waiting) = (tree?, waiting?);
        tree.space.used.insert_all(&waiting.space.used);
        tree.space.freed.insert_all(&waiting.space.freed);
        tree.inner_pages.extend(waiting.inner_pages);

        let root = if has_damaged_root(&old[0]) {
            assert!(tree.root.is_none(), "a damaged root blocks all its shard's keys");
            old[0].root
        } else {
            tree.root
        };
        let middle = waiting.root.map(|root| Middle { root, owed, bytes, leaves: spared, has_only_names });
        let mut shard = Shard { keys, root, middle, end, work, ..old[0].clone() };
        let through = self.shards.iter().map(|shard| shard.through).fold(self.job.upto, Ord::max);
        points::advance(&mut shard, self.job.upto, through);
        let is_merged = able_to_catch_up(&shard, &[]).is_empty();
        for damage in shard.damage.iter_mut().filter(|damage| damage.is_in_quarantine()) {
            damage.place = Place::Quarantine { is_merged };
        }
        Ok(Merged { shards: vec![shard.into()], leaves, space: tree.space, inner_pages: tree.inner_pages })
    }
}

/// Those that were given up.
fn lost_blocks(shard: &Shard) -> impl Iterator<Item = Ptr> {
    shard.damage.iter().filter(|damage| damage.is_given_up).map(|damage| damage.block)
}

/// One that was given up is dropped instead.
fn has_damaged_root(shard: &Shard) -> bool {
    shard.damage.iter().any(|damage| !damage.is_given_up && Some(damage.block) == shard.root)
}
