//! The [outlines](shoal_format::inode::with_outline) of directories, which are all that paths and permissions need.
//!
//! Most paths lead through directories that the searching node has never seen, so they are cached here, for all
//! nodes. The cache is never searched for stale entries. Each commit says which outlines it alters, and an entry
//! serves a view only if no alteration is later than either of them.
//!
//! Invariant: a commit is noted in `altered` before any view, or any entry, is as of that commit.

use std::collections::{HashSet, VecDeque};
use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use foldhash::fast::FixedState;
use quick_cache::Weighter;
use quick_cache::sync::{Cache, DefaultLifecycle};
use shoal_disk::{Result, Volume};
use shoal_format::inode::{Head, directory_outline};
use shoal_format::wire::DirectoryChanges;
use shoal_format::{CommitNo, Ino, Key};
use shoal_tree::Detail;
use tokio::sync::Semaphore;

use super::matching::trails;
use super::siblings::Siblings;
use crate::view::{Feed, Items, Subscription};

/// The most that one answer holds. The node asks again for the rest.
const MAX_OUTLINES: usize = 4096;
const MAX_BYTES: usize = 1 << 20;
/// The most levels that are read from the disk for one answer.
const MAX_READINGS: usize = 8;
/// What an entry takes besides its bytes.
const OVERHEAD: u64 = 128;

pub type Noted = Arc<(CommitNo, DirectoryChanges)>;

pub struct Directories {
    /// Each outline, and the commit as of which it is.
    cache: Cache<Ino, (CommitNo, Bytes), BySize, FixedState>,
    /// The last commit that may have altered a directory. Many directories share each of these.
    altered: Box<[AtomicU64]>,
    /// The last that may have altered any.
    last_noted: AtomicU64,
    changes: Feed<Noted>,
    /// Only a standby reads them.
    pub siblings: Siblings,
}

#[derive(Clone)]
struct BySize;

impl Weighter<Ino, (CommitNo, Bytes)> for BySize {
    fn weight(&self, _: &Ino, (_, outline): &(CommitNo, Bytes)) -> u64 {
        outline.len() as u64 + OVERHEAD
    }
}

impl Directories {
    /// We know nothing of what the commits up to `last_commit` altered.
    pub fn new(bytes: u64, last_commit: CommitNo) -> Self {
        let (entries, lifecycle) = ((bytes / OVERHEAD).max(1) as usize, DefaultLifecycle::default());
        Self {
            cache: Cache::with(entries.min(1 << 21), bytes, BySize, FixedState::default(), lifecycle),
            altered: (0..entries.div_ceil(8)).map(|_| AtomicU64::new(last_commit.0)).collect(),
            last_noted: AtomicU64::new(last_commit.0),
            changes: Feed::default(),
            siblings: Siblings::default(),
        }
    }

    fn last_altered(&self, dir: Ino) -> &AtomicU64 {
        &self.altered[FixedState::default().hash_one(dir) as usize % self.altered.len()]
    }

    /// Must be called before the commit can be published.
    pub fn alter(&self, commit: CommitNo, changes: &DirectoryChanges) {
        changes.altered.iter().for_each(|dir| _ = self.last_altered(*dir).fetch_max(commit.0, SeqCst));
        if !changes.altered.is_empty() || !changes.outlines.is_empty() {
            self.last_noted.fetch_max(commit.0, SeqCst);
            self.changes.send(|| Arc::new((commit, changes.clone())));
        }
    }

    /// To the changes of all commits after the one that it gives.
    pub fn subscribe(&self) -> (Subscription<Noted>, CommitNo) {
        // In this order, so that a change which misses the subscription is counted.
        let subscription = self.changes.subscribe();
        (subscription, CommitNo(self.last_noted.load(SeqCst)))
    }

    pub fn remember(&self, as_of: CommitNo, outlines: impl IntoIterator<Item = (Ino, Bytes)>) {
        outlines.into_iter().for_each(|(dir, outline)| self.cache.insert(dir, (as_of, outline)));
    }

    /// Whether more can be cached without pushing any out.
    pub fn has_room(&self) -> bool {
        self.cache.weight() < self.cache.capacity() / 8 * 7
    }

    /// Reads and caches those that it can.
    pub async fn load(&self, volume: &Volume, items: &Items, dirs: Vec<Ino>) -> Vec<(Ino, Bytes)> {
        let read = read(volume, items, dirs).await.unwrap_or_default();
        self.remember(items.upto, read.iter().cloned());
        read
    }

    pub fn cached(&self, dir: Ino, view: CommitNo) -> Option<Bytes> {
        let (as_of, outline) = self.cache.get(&dir)?;
        (self.last_altered(dir).load(SeqCst) <= as_of.min(view).0).then_some(outline)
    }

    /// Of `dirs` and those above them, up to `top`. Any may be left out: the node then reads it for itself.
    pub async fn chains(
        &self,
        volume: &Volume,
        readers: &Semaphore,
        items: &Items,
        dirs: Vec<Ino>,
        top: Ino,
    ) -> Vec<(Ino, Bytes)> {
        let mut waiting: VecDeque<_> = dirs.into_iter().take(MAX_OUTLINES).map(|dir| (dir, None)).collect();
        let mut seen: HashSet<Ino, FixedState> = waiting.iter().map(|(dir, _)| *dir).collect();
        let (mut outlines, mut bytes) = (Vec::new(), 0);
        for readings in 0.. {
            let mut missing = Vec::new();
            while let Some((dir, read)) = waiting.pop_front().filter(|_| bytes < MAX_BYTES) {
                let Some(outline) = read.or_else(|| self.cached(dir, items.upto)) else {
                    missing.push(dir);
                    continue;
                };
                let Ok(Head { parent, .. }) = Head::decode(&outline) else { continue };
                if dir != top && seen.len() < MAX_OUTLINES && seen.insert(parent) {
                    waiting.push_back((parent, None));
                }
                bytes += outline.len();
                outlines.push((dir, outline));
            }
            if missing.is_empty() || bytes >= MAX_BYTES || readings == MAX_READINGS {
                break;
            }
            let Ok(_reading) = readers.try_acquire() else { break };
            let read = self.load(volume, items, missing).await;
            read.iter().flat_map(|(_, it)| Head::decode(it)).for_each(|head| self.siblings.want(head.parent));
            self.siblings.begin();
            waiting.extend(read.into_iter().map(|(dir, outline)| (dir, Some(outline))));
        }
        outlines
    }
}

async fn read(volume: &Volume, items: &Items, mut dirs: Vec<Ino>) -> Result<Vec<(Ino, Bytes)>> {
    dirs.sort_unstable();
    dirs.dedup();
    let keys: Vec<_> = dirs.iter().copied().map(Key::inode).collect();
    // Between two directories lie their entries, which every waiting run may touch.
    let Some(mut trails) = trails(volume, items, &keys, 0) else { return Ok(Vec::new()) };
    shoal_tree::shorten_by_reading(volume, &keys, &mut trails).await;
    let inodes = shoal_tree::follow(volume, &keys, &trails, Detail::Outline).await?;
    Ok(dirs
        .into_iter()
        .zip(inodes)
        .filter_map(|(dir, inode)| Some((dir, directory_outline(&inode?)?)))
        .collect())
}
