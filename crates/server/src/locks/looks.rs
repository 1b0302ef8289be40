//! Reads a few items for a node, and locks the file that a name among them leads to.
//!
//! A node that follows a path into cold directories would otherwise take turns at asking for a lock and
//! reading a leaf, each only to learn what to ask for next. We have the inner pages, the pages that all
//! nodes pass through, and the runs; and the leaf that we read now is one that a merge will soon want.
//!
//! The items are as of a moment after the grant was sent, so they are right for as long as it is held.

use shoal_disk::Caching;
use shoal_env::Mark;
use shoal_format::inode::{FileType, Inode};
use shoal_format::item::{Entry, Span};
use shoal_format::key::range;
use shoal_format::limits::SPAN_SECTORS;
use shoal_format::lock::{Intent, LeafRef, Mode, Need};
use shoal_format::status::FileSector;
use shoal_format::wire::Found;
use shoal_format::{Ino, Key, KeyRange, Kind};
use shoal_tree::{Cursor, Layers, Reach};
use tokio::sync::oneshot;

use super::{Holder, Locks};

impl Locks {
    /// The items at the start of `keys`, which `holder` has in `mode`, and those of the file that they name.
    /// Whatever goes wrong, the node will meet too when it reads for itself.
    pub async fn look(&self, holder: Holder, id: u64, keys: KeyRange, mode: Mode) -> Vec<Found> {
        self.env.mark(Mark::Look);
        let mut found = self.read_granted(holder, keys, mode).await;
        let named = found.first().and_then(|first| match first.items.first()? {
            (key, value) if key.kind == Kind::Entry && *key == first.keys.start => Entry::decode(value).ok(),
            _ => None,
        });
        let is_given = |entry: &Entry| entry.ino < self.published.read().state.accounts.next_ino;
        let offered = named.filter(|entry| self.grants(entry.ino)).filter(is_given).and_then(
            |Entry { ino, file_type }| {
                // Somebody who only passes through a directory should not be in the way of those who add to it.
                let wish =
                    if file_type == FileType::Directory { range::body(ino) } else { range::whole(ino) };
                let need = Need {
                    range: range::body(ino),
                    intent: Intent::Pass,
                    wish,
                    is_optional: Default::default(),
                };
                Some((range::body(ino), self.offer(holder, id, need)?))
            },
        );
        if let Some((keys, mode)) = offered {
            found.extend(self.read_granted(holder, keys, mode).await);
        }
        found
    }

    /// The items at the start of `keys`. With a busy directory's inode comes the holder's stamp.
    pub(super) async fn read_granted(&self, holder: Holder, keys: KeyRange, mode: Mode) -> Vec<Found> {
        let slot = || self.lock().connection(holder).map(|connection| connection.slot).ok();
        let stamp = (mode == Mode::Joint).then(slot).flatten().and_then(|slot| mode.own_stamp(&keys, slot));
        let mut found = Vec::from_iter(self.read(keys, mode).await);
        if let Some(stamp) = stamp {
            found.extend(self.read(stamp, mode).await);
        }
        found
    }

    /// Grants `need` as part of a look, if that is in nobody's way, and gives its mode.
    fn offer(&self, holder: Holder, id: u64, need: Need) -> Option<Mode> {
        let (first, (granted, mut mode)) = (need.range.start.clone(), oneshot::channel());
        self.with(|state| {
            if state.connection(holder).is_ok() && state.table.offer(holder, id, need) {
                state.connection(holder).ok()?.looks.insert((id, first), granted);
            }
            Some(())
        });
        mode.try_recv().ok()?
    }

    /// The one leaf that has all of `keys`, if we haven't it in the cache and nothing newer lies over them.
    ///
    /// The node does better to read that itself. It takes as many hops, and spares us most of all that we would read.
    pub(super) async fn cold_leaf(&self, keys: &KeyRange) -> Option<LeafRef> {
        let (items, volume) = (self.published.read().items(), &self.prompt_volume);
        let (shard, leaf) = (items.main.shard_of(&keys.start), items.leaves(volume, keys, 1).pop()?);
        let is_whole = leaf.range == *keys && keys.start.ino < shard.end && shard.is_healthy();
        if !is_whole || volume.cached(leaf.page).is_some() || items.runs(keys).next().is_some() {
            return None;
        }
        if let Some(middle) = shard.middle_for(keys) {
            let cursor = Cursor::seek(volume, middle, &keys.start.encode(), Caching::Keep).await.ok()?;
            if cursor.item().is_some_and(|(key, _)| *key < *keys.end.encode()) {
                return None;
            }
        }
        self.env.mark(Mark::LeafLeftToNode);
        Some(leaf)
    }

    /// A file's size in the latest commit, whoever has its lock.
    pub async fn committed_size(&self, ino: Ino) -> Option<u64> {
        Some(Inode::decode(&self.committed(Key::inode(ino)).await?.items.first()?.1).ok()?.size)
    }

    /// Whether the file has this sector in the latest commit. `None` if that can't be read.
    pub async fn is_committed(&self, FileSector { ino, number, ptr }: FileSector) -> Option<bool> {
        let found = self.committed(Key::span(ino, number / SPAN_SECTORS)).await?;
        let Some((_, span)) = found.items.first() else { return Some(false) };
        Some(Span::decode(span).ok()?.0[(number % SPAN_SECTORS) as usize] == Some(ptr))
    }

    /// The sectors of the file's next span from index `from` on, which may be none, and the index to go on from, if any.
    /// `None` if that can't be read.
    pub async fn committed_sectors(&self, ino: Ino, from: u64) -> Option<(Vec<FileSector>, Option<u64>)> {
        let end = Key::first(ino, Kind::Entry);
        let (mut window, items) = (Key::span(ino, from)..end.clone(), self.published.read().items());
        let (shard, runs) = (items.main.shard_of(&window.start), items.runs(&window).collect());
        let layers = Layers::within_reach(shard, runs, Vec::new(), &mut window, Reach::POINT);
        let (keys, spans) = layers.scan(&self.prompt_volume, &window, &window.end, 1).await.ok()?;
        let Some((key, span)) = spans.first() else {
            // A page's bound may be a prefix of a key, or lie just after one.
            let mut index = keys.end.rest.to_vec();
            index.resize(8, 0);
            let next = u64::from_be_bytes(index.try_into().ok()?).max(from + 1);
            return Some((Vec::new(), (keys.end < end).then_some(next)));
        };
        let index = key.as_span().ok()?;
        let numbered =
            Span::decode(span).ok()?.0.into_iter().zip(index.checked_mul(SPAN_SECTORS)?..=u64::MAX);
        let sectors = numbered.filter_map(|(ptr, number)| Some(FileSector { ino, number, ptr: ptr? }));
        Some((sectors.collect(), Some(index + 1)))
    }

    pub async fn committed_inode(&self, ino: Ino) -> Option<Inode> {
        Inode::decode(&self.committed(Key::inode(ino)).await?.items.first()?.1).ok()
    }

    async fn committed(&self, key: Key) -> Option<Found> {
        /// A merge may reuse a block meanwhile.
        const ATTEMPTS: u32 = 8;
        if key.ino >= self.published.read().state.accounts.next_ino {
            return None;
        }
        for _ in 0..ATTEMPTS {
            if let Some(found) = self.read(key.clone().only(), Mode::Shared).await {
                return Some(found);
            }
        }
        None
    }

    pub(super) async fn read(&self, keys: KeyRange, mode: Mode) -> Option<Found> {
        let mut window = mode.readable(keys);
        let items = self.published.read().items();
        let (shard, runs) = (items.main.shard_of(&window.start), items.runs(&window).collect());
        let layers = Layers::within_reach(shard, runs, Vec::new(), &mut window, Reach::POINT);
        let (keys, items) =
            layers.scan(&self.prompt_volume, &window, &window.end, Reach::POINT.items).await.ok()?;
        // Large attributes aren't worth a place in the queue of everybody's locks.
        (items.iter().map(|(_, value)| value.len()).sum::<usize>() <= Found::MAX_BYTES)
            .then_some(Found { keys, items })
    }
}
