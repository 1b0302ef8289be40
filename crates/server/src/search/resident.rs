//! Keeps in a searching standby's memory what searches would otherwise read, so that they wait for few stores or none.
//!
//! Each page of a large volume is needed too seldom for a cache to keep it, and each merge replaces some. So pages are
//! fetched as soon as they are published, and [pinned](shoal_disk::Pins) until no tree has them any more:
//!
//! - the inner pages of every tree;
//! - the digests of the waiting runs, and of the newest files' leaves;
//! - all of the waiting chunks, and of the newest sorted files.
//!
//! No answer depends on it. A search reads whatever is missing, and meets any damage itself.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use shoal_disk::{Caching, Pin, Volume};
use shoal_env::{Env, Lane, Signal, Task};
use shoal_format::catalog::{Catalog, Segment};
use shoal_format::page::Page;
use shoal_format::record::Record;
use shoal_format::{CommitNo, Extent, Ptr, Settings};
use tokio::sync::Semaphore;

use crate::view::{Published, Reader};

/// Its thread, which has connections of its own to the disks, so that no search queues behind it.
pub const LANE: Lane = Lane::Transfer(0);
/// The memory that a file's digest takes, if its name is one of a series.
const DIGEST_BYTES: u64 = 10;
/// Of a backlog, only the newest so many commits are kept.
const MAX_COMMITS: u64 = 8192;
/// Merged pages are read in so many groups at a time, each of which takes this long at least. That comes to 100 MB or
/// 50,000 digests a second, which leaves the link and the stores to the searches.
const GROUPS: usize = 8;
const GROUP_TIME: Duration = Duration::from_millis(10);
const GROUP_PAGES: usize = 8;
const GROUP_DIGESTS: usize = 64;

/// How much of a tree's leaves is kept.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Leaves {
    None,
    Digests,
    Whole,
}

/// A tree stays in memory for as long as this does.
type Kept = Task<Vec<Pin>>;

pub struct Resident {
    fetcher: Arc<Fetcher>,
    /// The last commit that has been seen, and the runs and the chunks that are kept.
    logs: Mutex<(CommitNo, [BTreeMap<CommitNo, Kept>; 2])>,
    is_outdated: Mutex<bool>,
    outdated: Signal,
}

struct Fetcher {
    env: Env,
    volume: Volume,
    bytes: u64,
    groups: Arc<Semaphore>,
}

impl Resident {
    pub fn new(env: &Env, settings: &Settings, volume: Volume, last_commit: CommitNo) -> Self {
        let (env, bytes, groups) =
            (env.clone(), 3 * settings.server_cache_bytes, Arc::new(Semaphore::new(GROUPS)));
        Self {
            fetcher: Arc::new(Fetcher { env, volume, bytes, groups }),
            logs: Mutex::new((last_commit, Default::default())),
            is_outdated: Mutex::new(true),
            outdated: Signal::default(),
        }
    }

    /// Must be shown every batch, as it arrives. Its runs and chunks are then in memory by the time that it is durable.
    pub fn foresee(&self, records: &[Record], is_wanted: bool) {
        let (last, [runs, chunks]) = &mut *self.logs.lock();
        for record in records {
            let Record::Committed { commit, .. } = record else { continue };
            *last = last.next();
            if let Some(run) = commit.run.as_ref().filter(|_| is_wanted) {
                runs.insert(*last, self.fetcher.keep_log(run.root, Leaves::Digests, None));
            }
            if let Some(Segment { part, space, .. }) =
                commit.chunk.as_ref().filter(|_| is_wanted).map(|it| &it.segment)
            {
                chunks.insert(*last, self.fetcher.keep_log(part.root, Leaves::Whole, space.iter().next()));
            }
            let too_old = CommitNo(last.0.saturating_sub(MAX_COMMITS));
            drop((runs.remove(&too_old), chunks.remove(&too_old)));
        }
    }

    /// After anything that may have replaced a tree.
    pub fn review(&self) {
        *self.is_outdated.lock() = true;
        self.outdated.raise();
    }

    pub async fn keep_up(&self, published: &Reader, is_wanted: impl Fn() -> bool) -> Infallible {
        let mut kept = BTreeMap::new();
        loop {
            self.outdated.when(|| std::mem::take(&mut self.is_outdated.lock())).await;
            let (trees, firsts) = {
                let published = published.read();
                let Catalog { main, last_commit, .. } = &published.state.catalog;
                let trees = if is_wanted() { choose(&published, if super::x("cold") { 160 << 20 } else { self.fetcher.bytes }) } else { Vec::new() };
                (trees, [main.floor.next(), published.first_chunk().unwrap_or(last_commit.next())])
            };
            let same = Vec::from_iter(trees.iter().filter_map(|tree| kept.remove_entry(tree)));
            // New trees share most of their pages with those that they replace.
            let replaced = Arc::new(Mutex::new(std::mem::replace(&mut kept, same.into_iter().collect())));
            for (root, leaves) in trees {
                kept.entry((root, leaves)).or_insert_with(|| -> Kept {
                    let (fetcher, replaced) = (self.fetcher.clone(), replaced.clone());
                    self.fetcher
                        .env
                        .start(LANE, async move { (fetcher.tree(root, leaves, true).await, replaced).0 })
                });
            }
            let logs = &mut self.logs.lock().1;
            logs.iter_mut().zip(firsts).for_each(|(logs, first)| *logs = logs.split_off(&first));
        }
    }
}

/// The merged trees. Digests get a quarter of the memory, and so do the leaves of the index.
fn choose(published: &Published, bytes: u64) -> Vec<(Ptr, Leaves)> {
    let (Catalog { main, files, .. }, mut trees, mut taken) = (&published.state.catalog, Vec::new(), 0);
    for file in files.iter().rev().skip(published.chunks()) {
        // They take about twice as much uncompressed.
        taken += 2 * file.bodies().flatten().map(|segment| segment.space.bytes()).sum::<u64>();
        let leaves = if taken <= bytes / 4 { Leaves::Whole } else { Leaves::None };
        trees.extend(file.bodies().flatten().map(|segment| (segment.part.root, leaves)));
    }
    let oldest = published.state.accounts.next_ino.0.saturating_sub(bytes / 4 / DIGEST_BYTES);
    for shard in main.shards.iter().rev() {
        let leaves = if shard.keys.start.ino.0 >= oldest { Leaves::Digests } else { Leaves::None };
        let middle = shard.middle.filter(|middle| !middle.has_only_names).map(|middle| middle.root);
        trees.extend(shard.root.into_iter().chain(middle).map(|root| (root, leaves)));
    }
    trees
}

/// Their level, and the pages just below this one. `None` for a leaf.
fn children(page: &Pin) -> Option<(u8, Vec<Ptr>)> {
    let (mut reader, mut children) = (Page::decode(page.contents.clone()).ok()?.read().ok()?, Vec::new());
    let level = reader.page().child_level()?;
    while reader.key().is_some() {
        children.push(reader.child().ok()?);
        reader.advance().ok()?;
    }
    Some((level, children))
}

fn level_of(page: &Pin) -> Option<u8> {
    Some(Page::decode(page.contents.clone()).ok()?.level())
}

impl Fetcher {
    /// `space` is what may be read in one piece.
    fn keep_log(self: &Arc<Self>, root: Ptr, leaves: Leaves, space: Option<Extent>) -> Kept {
        let fetcher = self.clone();
        self.env.start(LANE, async move {
            let _ = shoal_tree::fetch_top(&fetcher.volume, root, space).await;
            fetcher.tree(root, leaves, false).await
        })
    }

    async fn tree(&self, root: Ptr, leaves: Leaves, is_paced: bool) -> Vec<Pin> {
        let (mut all, mut ptrs, mut expected) = (Vec::new(), vec![root], None);
        while !ptrs.is_empty() {
            let mut pages = self.pin(std::mem::take(&mut ptrs), Leaves::None, is_paced).await;
            pages.retain(|page| expected.is_none() || level_of(page) == expected);
            if pages.first().and_then(level_of) == Some(1) {
                let each = Vec::from_iter(pages.iter().map(|page| self.leaves_of(page, leaves, is_paced)));
                stream::iter(each).buffer_unordered(GROUPS).count().await;
            } else {
                for (level, children) in pages.iter().filter_map(children) {
                    expected = Some(level);
                    ptrs.extend(children);
                }
            }
            all.extend(pages);
        }
        all
    }

    /// They hang from the page above them, so a tree that shares that page has them at no cost.
    async fn leaves_of(&self, page: &Pin, leaves: Leaves, is_paced: bool) {
        if leaves == Leaves::None {
            *page.below.lock() = None;
        } else if page.below.lock().is_none() {
            let (_, mut ptrs) = children(page).unwrap_or_default();
            if leaves == Leaves::Digests {
                ptrs.retain(|leaf| leaf.front > 0);
            }
            let pins = self.pin(ptrs, leaves, is_paced).await;
            *page.below.lock() = Some(pins);
        }
    }

    /// Those of `ptrs` that can be read, and that there is room for. With [`Leaves::None`] they are inner pages.
    async fn pin(&self, mut ptrs: Vec<Ptr>, leaves: Leaves, is_paced: bool) -> Vec<Pin> {
        let mut pins = self.take_pinned(&mut ptrs, leaves);
        let groups = ptrs.chunks(if leaves == Leaves::Digests { GROUP_DIGESTS } else { GROUP_PAGES });
        let groups = Vec::from_iter(groups.map(async |group| {
            if !is_paced {
                return self.read(group.to_vec(), leaves).await;
            }
            let turn = self.groups.clone().acquire_owned().await;
            let pause = self.env.sleep(GROUP_TIME);
            let pins = self.read(group.to_vec(), leaves).await;
            self.env.detach(LANE, async move { drop((pause.await, turn)) });
            pins
        }));
        pins.extend(stream::iter(groups).buffer_unordered(GROUPS).concat().await);
        pins
    }

    fn take_pinned(&self, ptrs: &mut Vec<Ptr>, leaves: Leaves) -> Vec<Pin> {
        let mut pins = Vec::new();
        ptrs.retain(|ptr| self.volume.pins().get(key(*ptr, leaves)).map(|pin| pins.push(pin)).is_none());
        pins
    }

    async fn read(&self, mut ptrs: Vec<Ptr>, leaves: Leaves) -> Vec<Pin> {
        // Another tree may have fetched them while these waited their turn.
        let (volume, mut pins) = (&self.volume, self.take_pinned(&mut ptrs, leaves));
        // Leaves may be larger than was reckoned, and must not crowd the inner pages out.
        if volume.pins().bytes() >= if leaves == Leaves::None { self.bytes } else { self.bytes / 8 * 7 } {
            return pins;
        }
        let blocks = match leaves {
            Leaves::Digests => join_all(ptrs.iter().map(|ptr| volume.read_front(*ptr))).await,
            _ => {
                let pages = shoal_tree::read_many(volume, &ptrs, None, Caching::Skip).await;
                pages.into_iter().map(|page| Ok(page?.bytes().clone())).collect()
            }
        };
        for (ptr, block) in ptrs.into_iter().map(|ptr| key(ptr, leaves)).zip(blocks) {
            pins.extend(block.map(|block| volume.pins().add(ptr, &block)));
            volume.forget(ptr);
        }
        pins
    }
}

fn key(ptr: Ptr, leaves: Leaves) -> Ptr {
    if leaves == Leaves::Digests { ptr.to_front() } else { ptr }
}
