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
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use shoal_disk::{Caching, Pin, Volume};
use shoal_env::{Env, Lane, Mark, Signal, Task};
use shoal_format::catalog::{Catalog, Segment};
use shoal_format::page::Page;
use shoal_format::record::Record;
use shoal_format::{CommitNo, Extent, Ptr, Settings, Term};
use tokio::sync::Semaphore;

use crate::view::{Published, Reader};

/// Its thread, which has connections of its own to the disks, so that no search queues behind it.
pub const LANE: Lane = Lane::Transfer(0);
/// The memory that a file's digest takes, if its name is one of a series.
const DIGEST_BYTES: u64 = 10;
/// Of a backlog, only the newest so many commits are kept.
const MAX_COMMITS: u64 = 8192;
/// Merged pages of each [`Age`] are read in so many groups at a time, each of which takes this long at least. That comes to 150 MB or
/// 50,000 digests a second, which leaves the link and the stores to the searches.
const GROUPS: usize = 8;
const GROUP_TIME: Duration = Duration::from_millis(10);
const GROUP_PAGES: usize = 12;
const GROUP_DIGESTS: usize = 64;
/// So many groups of old leaves may wait for a turn. Every search for old files needs inner pages, and few need these.
const OLD_LEAF_GROUPS: usize = 3;
/// Long enough to follow a new leader, be chosen by it, and take the pages over.
const LEGACY_TIME: Duration = Duration::from_secs(30);

/// How much of a tree's leaves is kept.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Leaves {
    None,
    Digests,
    Whole,
}

/// Most searches are for new files, whose pages must not queue behind the whole volume's.
#[derive(Clone, Copy)]
enum Age {
    /// With what may be read in one piece.
    Unmerged(Option<Extent>),
    New,
    Old,
}

/// A tree stays in memory for as long as this does.
struct Kept {
    pages: Arc<Pages>,
    _fetching: Task<()>,
}

/// What has been fetched of a tree.
#[derive(Default)]
struct Pages {
    pins: Mutex<Vec<Pin>>,
    /// Those of the trees that it may have replaced, until it has taken the pages that it shares with them.
    inherited: Mutex<Option<Arc<[Pin]>>>,
}

/// The pages of a [`Resident`] that has gone, for the next. They are known by their checksums, so any leader's trees may use them.
pub struct Legacy {
    pub term: Term,
    /// Its cache has them.
    pub volume: Volume,
    _pins: Arc<[Pin]>,
}

/// Where a legacy is found while it lasts. Clones share it.
pub type Estate = Arc<Mutex<Weak<Legacy>>>;

pub struct Resident {
    fetcher: Arc<Fetcher>,
    heir: (Term, Estate),
    trees: Mutex<BTreeMap<(Ptr, Leaves), Kept>>,
    /// The last commit that has been seen, and the runs and the chunks that are kept.
    logs: Mutex<(CommitNo, [BTreeMap<CommitNo, Kept>; 2])>,
    is_outdated: Mutex<bool>,
    outdated: Signal,
}

struct Fetcher {
    env: Env,
    volume: Volume,
    bytes: u64,
    /// For new trees, and for old ones.
    groups: [Arc<Semaphore>; 2],
    old_leaves: Arc<Semaphore>,
}

impl Drop for Resident {
    fn drop(&mut self) {
        let pins = bequest(std::mem::take(self.trees.get_mut()).into_values());
        if !pins.is_empty() {
            let (Fetcher { env, volume, .. }, (term, estate)) = (&*self.fetcher, &self.heir);
            let legacy = Arc::new(Legacy { term: *term, volume: volume.clone(), _pins: pins });
            *estate.lock() = Arc::downgrade(&legacy);
            let time = env.sleep(LEGACY_TIME);
            env.detach(Lane::Bulk, async move { drop((time.await, legacy)) });
        }
    }
}

impl Resident {
    pub fn new(
        env: &Env,
        settings: &Settings,
        volume: Volume,
        last_commit: CommitNo,
        heir: (Term, Estate),
    ) -> Self {
        let (env, bytes, groups) =
            (env.clone(), 3 * settings.server_cache_bytes, [GROUPS; 2].map(Semaphore::new).map(Arc::new));
        Self {
            fetcher: Arc::new(Fetcher {
                env,
                volume,
                bytes,
                groups,
                old_leaves: Arc::new(Semaphore::new(OLD_LEAF_GROUPS)),
            }),
            heir,
            trees: Mutex::default(),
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
                runs.insert(*last, self.fetcher.keep(run.root, Leaves::Digests, Age::Unmerged(None), None));
            }
            if let Some(Segment { part, space, .. }) =
                commit.chunk.as_ref().filter(|_| is_wanted).map(|it| &it.segment)
            {
                chunks.insert(
                    *last,
                    self.fetcher.keep(part.root, Leaves::Whole, Age::Unmerged(space.iter().next()), None),
                );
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
        loop {
            self.outdated.when(|| std::mem::take(&mut self.is_outdated.lock())).await;
            let (trees, firsts) = {
                let published = published.read();
                let Catalog { main, last_commit, .. } = &published.state.catalog;
                let trees = if is_wanted() { choose(&published, self.fetcher.bytes) } else { Vec::new() };
                (trees, [main.floor.next(), published.first_chunk().unwrap_or(last_commit.next())])
            };
            let kept = &mut *self.trees.lock();
            let same = Vec::from_iter(trees.iter().filter_map(|(tree, _)| kept.remove_entry(tree)));
            let inherited = bequest(std::mem::replace(kept, same.into_iter().collect()).into_values());
            for ((root, leaves), age) in trees {
                let keep = || self.fetcher.keep(root, leaves, age, Some(inherited.clone()));
                kept.entry((root, leaves)).or_insert_with(keep);
            }
            let logs = &mut self.logs.lock().1;
            logs.iter_mut().zip(firsts).for_each(|(logs, first)| *logs = logs.split_off(&first));
        }
    }
}

/// All that these trees hold, each page once. Their fetching ends, or a slow store would have it pile up.
fn bequest(replaced: impl Iterator<Item = Kept>) -> Arc<[Pin]> {
    let (mut pins, mut earlier) = (Vec::new(), Vec::<Arc<[Pin]>>::new());
    for Kept { pages, .. } in replaced {
        let inherited = pages.inherited.lock().take();
        earlier.extend(inherited.filter(|pins| !earlier.iter().any(|known| Arc::ptr_eq(known, pins))));
        pins.append(&mut pages.pins.lock());
    }
    if !earlier.is_empty() {
        pins.extend(earlier.concat());
        pins.sort_unstable_by_key(Arc::as_ptr);
        pins.dedup_by(|a, b| Arc::ptr_eq(a, b));
    }
    pins.into()
}

/// The merged trees. Digests get a quarter of the memory, and so do the leaves of the index.
fn choose(published: &Published, bytes: u64) -> Vec<((Ptr, Leaves), Age)> {
    // For a tree that takes so much together with all newer ones.
    let judge = |root, leaves, taken| {
        (
            (root, if taken <= bytes / 4 { leaves } else { Leaves::None }),
            if taken <= bytes / 32 { Age::New } else { Age::Old },
        )
    };
    let (Catalog { main, files, .. }, mut trees, mut taken) = (&published.state.catalog, Vec::new(), 0);
    for file in files.iter().rev().skip(published.chunks()) {
        // They take about twice as much uncompressed.
        taken += 2 * file.bodies().flatten().map(|segment| segment.space.bytes()).sum::<u64>();
        trees.extend(file.bodies().flatten().map(|segment| judge(segment.part.root, Leaves::Whole, taken)));
    }
    for shard in main.shards.iter().rev() {
        let files = published.state.accounts.next_ino.0.saturating_sub(shard.keys.start.ino.0);
        let middle = shard.middle.filter(|middle| !middle.has_only_names).map(|middle| middle.root);
        trees.extend(
            shard
                .root
                .into_iter()
                .chain(middle)
                .map(|root| judge(root, Leaves::Digests, files.saturating_mul(DIGEST_BYTES))),
        );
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
    fn keep(self: &Arc<Self>, root: Ptr, leaves: Leaves, age: Age, inherited: Option<Arc<[Pin]>>) -> Kept {
        let pages = Arc::new(Pages { inherited: Mutex::new(inherited), ..Pages::default() });
        let (fetcher, fetched) = (self.clone(), pages.clone());
        Kept {
            pages,
            _fetching: self.env.start(LANE, async move { fetcher.tree(root, leaves, age, &fetched).await }),
        }
    }

    async fn tree(&self, root: Ptr, leaves: Leaves, age: Age, Pages { pins, inherited }: &Pages) {
        if let Age::Unmerged(space) = age {
            let _ = shoal_tree::fetch_top(&self.volume, root, space).await;
        }
        let (mut ptrs, mut expected) = (vec![root], None);
        while !ptrs.is_empty() {
            let (first, shared) = (pins.lock().len(), self.take_pinned(&mut ptrs, Leaves::None));
            pins.lock().extend(shared);
            inherited.lock().take_if(|_| expected == Some(1) && leaves == Leaves::None);
            // The upper pages are few, and every search needs them.
            let urgency = if matches!(age, Age::Old) && expected != Some(1) { Age::New } else { age };
            self.pin(std::mem::take(&mut ptrs), Leaves::None, urgency, pins).await;
            let mut pages = pins.lock().get(first..).unwrap_or_default().to_vec();
            pages.retain(|page| expected.is_none() || level_of(page) == expected);
            if pages.first().and_then(level_of) == Some(1) {
                let each = Vec::from_iter(pages.iter().filter_map(|page| self.leaves_of(page, leaves, age)));
                *inherited.lock() = None;
                stream::iter(each).buffer_unordered(GROUPS).count().await;
            } else {
                for (level, children) in pages.iter().filter_map(children) {
                    expected = Some(level);
                    ptrs.extend(children);
                }
            }
        }
        *inherited.lock() = None;
    }

    /// Takes the leaves that are pinned already, and gives the work of fetching the rest. They hang from the page above them,
    /// so a tree that shares that page has them at no cost.
    fn leaves_of(&self, page: &Pin, leaves: Leaves, age: Age) -> Option<impl Future<Output = ()>> {
        if leaves == Leaves::None {
            page.has_all_below.store(false, Relaxed);
            *page.below.lock() = Vec::new();
            return None;
        }
        let (_, mut ptrs) = Some(page).filter(|page| !page.has_all_below.load(Relaxed)).and_then(children)?;
        ptrs.retain(|leaf| leaves == Leaves::Whole || leaf.front > 0);
        let shared = self.take_pinned(&mut ptrs, leaves);
        *page.below.lock() = shared;
        Some(async move {
            self.pin(ptrs, leaves, age, &page.below).await;
            page.has_all_below.store(true, Relaxed);
        })
    }

    /// Adds those of `ptrs` that can be read, and that there is room for. With [`Leaves::None`] they are inner pages.
    async fn pin(&self, ptrs: Vec<Ptr>, leaves: Leaves, age: Age, pins: &Mutex<Vec<Pin>>) {
        let groups = ptrs.chunks(if leaves == Leaves::Digests { GROUP_DIGESTS } else { GROUP_PAGES });
        let groups = Vec::from_iter(groups.map(async |group| {
            let place = match (age, leaves) {
                (Age::Old, Leaves::Digests | Leaves::Whole) => {
                    Some(self.old_leaves.clone().acquire_owned().await)
                }
                _ => None,
            };
            let turn = match age {
                Age::Unmerged(_) => None,
                Age::New => Some(self.groups[0].clone().acquire_owned().await),
                Age::Old => Some(self.groups[1].clone().acquire_owned().await),
            };
            let turn = turn.map(|turn| (turn, self.env.sleep(GROUP_TIME)));
            let read = self.read(group.to_vec(), leaves).await;
            self.env.marks().add(Mark::PagePinned, if turn.is_some() { read.len() as u64 } else { 0 });
            pins.lock().extend(read);
            if let Some((turn, pause)) = turn {
                self.env.detach(LANE, async move { drop((pause.await, turn, place)) });
            }
        }));
        stream::iter(groups).buffer_unordered(GROUPS).count().await;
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
