//! Which names a crowded directory certainly lacks, so that a node which is granted one reads nothing.
//!
//! Where names have no pattern each gets a lock of its own, and finding it absent would take a leaf
//! and some runs. So the leader keeps a Bloom filter of every name that may exist. It needs no word
//! from commits, because a name is only ever made under an exclusive lock. Invariant: a filter holds
//! all that was committed or held exclusively when it began, and all that was granted exclusively since.
//!
//! None of this is durable, and nothing waits for it. Without a filter, as after a failover, nodes
//! read; and once they have done enough of that to pay for one, it is built.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use rangemap::RangeSet;
use shoal_disk::{Caching, Error, Result, Volume};
use shoal_env::{Instant, Mark};
use shoal_format::key::range;
use shoal_format::lock::Mode;
use shoal_format::shard::Shard;
use shoal_format::{Ino, Key, KeyRange, Kind, Ptr, Settings};
use shoal_tree::Cursor;
use xxhash_rust::xxh3::xxh3_64;

use super::{Locks, PAUSE};

/// A node's reading for one name costs about as much as our counting of so many.
const NAMES_PER_MISS: u64 = 128;
/// A filter is full at 16 bits a name, when it is wrong about one in 200.
const NAMES_PER_WORD: u64 = 4;
/// For all filters together: 128 MiB.
const MAX_NAMES: u64 = 64 << 20;
const TREES_AT_ONCE: usize = 16;

/// The directories that are looked over, and the words of a filter that are joined, in one step.
const DIRECTORIES_AT_ONCE: usize = 4096;
const WORDS_AT_ONCE: usize = 64 << 10;

pub struct NameFilters {
    directories: BTreeMap<Ino, Directory>,
    /// Those whose misses have paid for a filter.
    due: BTreeSet<Ino>,
    /// For names, in all filters together.
    room: u64,
    /// Where the search for directories that have gone quiet goes on.
    next_looked_over: Ino,
    least_misses: u64,
    idle_time: Duration,
    interval: Duration,
}

#[derive(Default)]
struct Directory {
    filter: Option<NameFilter>,
    /// What has been granted while the next is being built.
    next: Option<NameFilter>,
    /// Grants that the filter did and didn't vouch for.
    hits: u64,
    misses: u64,
    /// About how many names there are, and how many trees the last filter had to read.
    names: u64,
    trees: u64,
    /// Each filter that does no good doubles the wait for the next.
    setbacks: u32,
    asked: Instant,
}

impl Directory {
    fn room(&self) -> u64 {
        self.filter.as_ref().map_or(0, NameFilter::room)
    }
}

struct NameFilter {
    /// A name sets five bits in one word.
    words: Vec<u64>,
    /// Under a lock on more than one name, any may have been made.
    unknown: RangeSet<Key>,
}

fn is_one_name(keys: &KeyRange) -> bool {
    keys.start.kind == Kind::Entry && keys.end == keys.start.next()
}

impl NameFilter {
    fn new(room: u64) -> Self {
        Self { words: vec![0; room.div_ceil(NAMES_PER_WORD) as usize], unknown: RangeSet::new() }
    }

    fn room(&self) -> u64 {
        self.words.len() as u64 * NAMES_PER_WORD
    }

    fn place(&self, name: &[u8]) -> (usize, u64) {
        let hash = xxh3_64(name);
        let bits = (0..5).fold(0, |bits, nth| bits | 1 << (hash >> (6 * nth) & 63));
        ((hash >> 32) as usize % self.words.len(), bits)
    }

    fn add_name(&mut self, name: &[u8]) {
        let (word, bits) = self.place(name);
        self.words[word] |= bits;
    }

    fn add(&mut self, keys: &KeyRange) {
        if is_one_name(keys) { self.add_name(&keys.start.rest) } else { self.unknown.insert(keys.clone()) }
    }

    fn lacks(&self, key: &Key) -> bool {
        let (word, bits) = self.place(&key.rest);
        self.words[word] & bits != bits && !self.unknown.contains(key)
    }
}

impl NameFilters {
    pub fn new(settings: &Settings) -> Self {
        let (directories, due, room, next_looked_over) = Default::default();
        let (least_misses, interval) = (settings.name_filter_misses, settings.heartbeat / 4);
        let idle_time = settings.lock_idle_time.max(settings.lease);
        Self { directories, due, room, next_looked_over, least_misses, idle_time, interval }
    }

    /// Must hear of every grant. True if `keys` is one name, and that name doesn't exist.
    pub fn grant(&mut self, keys: &KeyRange, mode: Mode, now: Instant) -> bool {
        let mut is_vacant = false;
        if is_one_name(keys) {
            let dir = self.directories.entry(keys.start.ino).or_default();
            is_vacant = dir.filter.as_ref().is_some_and(|filter| filter.lacks(&keys.start));
            *(if is_vacant { &mut dir.hits } else { &mut dir.misses }) += 1;
            (dir.names, dir.asked) = (dir.names + u64::from(mode == Mode::Exclusive), now);
            if dir.misses > (self.least_misses + dir.names / NAMES_PER_MISS + dir.trees) << dir.setbacks {
                self.due.insert(keys.start.ino);
            }
        }
        if mode == Mode::Exclusive {
            for (ino, dir) in self.directories.range_mut(keys.start.ino..=keys.end.ino) {
                let names = range::clip(keys, &range::kind(*ino, Kind::Entry));
                if !names.is_empty() {
                    dir.filter.iter_mut().chain(&mut dir.next).for_each(|filter| filter.add(&names));
                }
            }
        }
        is_vacant
    }

    /// Any name may be made from now on without our hearing of it, until the next grant. Only grants make a filter due.
    pub fn distrust(&mut self, now: Instant) {
        self.grant(&range::all(), Mode::Exclusive, now);
        self.due.clear();
    }

    /// Forgets some of the directories that have gone quiet.
    fn look_over(&mut self, now: Instant) {
        let from = self.next_looked_over;
        let next = self.directories.range(from..).nth(DIRECTORIES_AT_ONCE).map(|(ino, _)| *ino);
        let is_quiet = |_: &Ino, dir: &mut Directory| now - dir.asked > self.idle_time;
        for (ino, dir) in self.directories.extract_if(from..next.unwrap_or(Ino(u64::MAX)), is_quiet) {
            self.room -= dir.room();
            self.due.remove(&ino);
        }
        self.next_looked_over = next.unwrap_or_default();
    }

    /// Begins a filter that is due, and gives its room.
    fn begin(&mut self) -> Option<(Ino, u64)> {
        let spare = MAX_NAMES - self.room;
        let due = self.due.iter().take(DIRECTORIES_AT_ONCE).map(|ino| (*ino, &self.directories[ino]));
        let (ino, _) =
            due.filter(|(_, dir)| dir.names < spare + dir.room()).max_by_key(|(_, dir)| dir.misses)?;
        self.due.remove(&ino);
        let dir = self.directory(ino);
        let room = (2 * dir.names).max(dir.misses * NAMES_PER_MISS).min(spare + dir.room());
        dir.setbacks = if dir.hits > dir.misses { 0 } else { (dir.setbacks + 1).min(32) };
        (dir.next, dir.hits, dir.misses) = (Some(NameFilter::new(room)), 0, 0);
        Some((ino, room))
    }

    /// The one that is being built.
    fn next(&mut self, ino: Ino) -> &mut NameFilter {
        self.directory(ino).next.as_mut().expect("it was begun")
    }

    fn finish(&mut self, ino: Ino, count: u64, trees: usize, is_whole: bool) {
        // It was judged by the size that was guessed before this filter was built.
        self.due.remove(&ino);
        let dir = self.directory(ino);
        let filter = dir.next.take().expect("it was begun");
        (dir.names, dir.trees) = (if is_whole { count } else { dir.names.max(2 * count) }, trees as u64);
        if is_whole {
            let (freed, taken) = (dir.room(), filter.room());
            dir.filter = Some(filter);
            self.room = self.room - freed + taken;
        }
    }

    fn directory(&mut self, ino: Ino) -> &mut Directory {
        self.directories.get_mut(&ino).expect("none is forgotten while its filter is built")
    }
}

impl Locks {
    /// Builds one filter at a time.
    pub async fn build_name_filters(self: Arc<Self>) -> Result<()> {
        let interval = self.state.lock().name_filters.interval;
        loop {
            let begun = self.with(|state| {
                state.name_filters.look_over(self.env.now());
                state.name_filters.begin()
            });
            match begun {
                Some((ino, room)) => self.build_name_filter(ino, room).await?,
                None => self.env.sleep(interval).await,
            }
        }
    }

    async fn build_name_filter(&self, ino: Ino, room: u64) -> Result<()> {
        let names = range::kind(ino, Kind::Entry);
        // A lock that is given up before we get to it has been committed, and the view is taken afterwards.
        let mut left = Some(names.clone());
        while let Some(keys) = left {
            left = self.with(|state| {
                let next = state.name_filters.next(ino);
                state.table.visit_exclusive(&keys, |held| next.add(&held))
            });
            shoal_env::yield_now().await;
        }
        let items = self.published.read().items();
        let merged = items.main.shards_of(&names).iter().flat_map(|shard| {
            // Taken apart, because a tree that is left out here would have its names made twice.
            let Shard {
                root,
                middle,
                keys: _,
                version: _,
                through: _,
                end: _,
                work: _,
                damage: _,
                behind: _,
            } = **shard;
            root.into_iter().chain(middle.map(|middle| middle.root))
        });
        let trees: Vec<Ptr> = items.runs(&names).map(|run| run.root).chain(merged).collect();
        let (mut found, mut count) = (NameFilter::new(room), 0);
        let is_whole = match count_names(&self.volume, &trees, &names, &mut found, &mut count).await {
            Ok(()) => count <= room && items.main.can_read(&names),
            // A merge has overtaken us, or there is damage, which a node that reads will report.
            Err(Error::Mismatch(_) | Error::Malformed(_)) => false,
            Err(error) => return Err(error),
        };
        if is_whole {
            for (nth, words) in found.words.chunks(WORDS_AT_ONCE).enumerate() {
                if nth > 0 {
                    self.env.sleep(PAUSE).await;
                }
                self.with(|state| {
                    let filter = &mut state.name_filters.next(ino).words[nth * WORDS_AT_ONCE..];
                    filter.iter_mut().zip(words).for_each(|(word, found)| *word |= found);
                });
            }
            self.env.mark(Mark::NameFilterBuilt);
        }
        self.with(|state| state.name_filters.finish(ino, count, trees.len(), is_whole));
        Ok(())
    }
}

/// Adds the `names` that any of `trees` has, deleted or not. Stops when there is no more room.
async fn count_names(
    volume: &Volume,
    trees: &[Ptr],
    names: &KeyRange,
    found: &mut NameFilter,
    count: &mut u64,
) -> Result<()> {
    let (start, end) = (&names.start.encode(), names.end.encode());
    let seek = |root| Cursor::seek(volume, root, start, Caching::Skip);
    let mut cursors = stream::iter(trees.to_vec()).map(seek).buffered(TREES_AT_ONCE);
    while let Some(mut cursor) = cursors.try_next().await? {
        while let Some((key, _)) = cursor.item().filter(|(key, _)| *key < &end[..] && *count <= found.room())
        {
            found.add_name(key.strip_prefix(&start[..]).unwrap_or(key));
            *count += 1;
            cursor.next().await?;
        }
    }
    Ok(())
}
