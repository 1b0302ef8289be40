//! The chunks that wait to be compacted, as searches share them. Hundreds wait at any time.
//!
//! Each new chunk, and the root of each new run, is brought into the cache by one read, and once for all searches.
//! Read only when each is needed, they would cost a search three round trips in a row. A chunk that many searches look
//! into gets a filter of its tags. Without searches, nothing is read or built.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use futures::FutureExt;
use futures::future::{Shared, join_all};
use shoal_disk::{Caching, Result, Volume};
use shoal_env::{Env, Lane, Mark, Task};
use shoal_format::catalog::Part;
use shoal_format::{CommitNo, Ptr, Settings, Tag, postings};
use shoal_tree::Cursor;
use tokio::sync::OnceCell;
use xxhash_rust::xxh3::xxh3_64;

use crate::view::Published;

/// Of the commits since the last search, only the newest so many are fetched ahead.
const MAX_FETCHED: usize = 512;
/// Putting so many entries into a filter costs about as much as looking into the chunk once.
const ENTRIES_FOR_A_LOOK: u64 = 64;

#[derive(Default)]
pub struct Recent {
    /// As of the last search.
    chunks: Chunks,
    last_commit: CommitNo,
    fetched_through: CommitNo,
    under_way: Vec<Shared<Task<()>>>,
}

/// Oldest first. Cheap to clone.
#[derive(Clone, Default)]
pub struct Chunks(Arc<[Arc<Chunk>]>);

struct Chunk {
    commit: CommitNo,
    part: Part,
    entries: u64,
    /// How often searches have had to look into it.
    looks: AtomicU64,
    filter: OnceCell<TagFilter>,
}

/// A Bloom filter that keeps all of a tag's bits in one word. A search asks hundreds, and misses the processor's cache
/// once for each. With a word for every two tags, about one answer in two thousand is a false yes.
struct TagFilter(Box<[u64]>);

impl TagFilter {
    fn of(hashes: &[u64]) -> Self {
        let mut filter = Self(vec![0; hashes.len() / 2 + 1].into());
        for hash in hashes {
            let (word, bits) = filter.place(*hash);
            filter.0[word] |= bits;
        }
        filter
    }

    fn may_have(&self, hash: u64) -> bool {
        let (word, bits) = self.place(hash);
        self.0[word] & bits == bits
    }

    fn place(&self, hash: u64) -> (usize, u64) {
        let word = (u128::from(hash) * self.0.len() as u128) >> 64;
        (word as usize, (0..6).fold(0, |bits, nth| bits | 1 << (hash >> (6 * nth) & 63)))
    }
}

impl Recent {
    /// All the chunks that wait in `published`.
    pub fn chunks(&mut self, published: &Published) -> Chunks {
        let (catalog, count) = (&published.state.catalog, published.chunks());
        // Only a commit adds a chunk.
        if (self.last_commit, self.chunks.0.len()) != (catalog.last_commit, count) {
            let (mut known, mut chunks) = (self.chunks.0.iter().peekable(), Vec::with_capacity(count));
            for file in catalog.files.range(catalog.files.len() - count..) {
                for segment in file.segments() {
                    while known.next_if(|chunk| chunk.commit < file.first).is_some() {}
                    chunks.push(known.next_if(|chunk| chunk.part == segment.part).cloned().unwrap_or_else(
                        || {
                            let (part, (looks, filter)) = (segment.part.clone(), Default::default());
                            Arc::new(Chunk {
                                commit: file.first,
                                part,
                                entries: segment.entries,
                                looks,
                                filter,
                            })
                        },
                    ));
                }
            }
            (self.last_commit, self.chunks) = (catalog.last_commit, Chunks(chunks.into()));
        }
        self.chunks.clone()
    }

    /// Starts on what is new in `published`, and gives all that is under way. What fails is left for its reader to meet.
    pub fn fetch(
        &mut self,
        env: &Env,
        volume: &Volume,
        published: &Published,
        page_bytes: u64,
    ) -> Vec<Shared<Task<()>>> {
        let catalog = &published.state.catalog;
        self.under_way.retain(|task| task.clone().now_or_never().is_none());
        let after = std::mem::replace(&mut self.fetched_through, catalog.last_commit);
        let chunks = catalog.files.iter().rev().take_while(|file| file.tier == 0 && file.first > after);
        let chunks = chunks.take(MAX_FETCHED).flat_map(|file| &file.body);
        let chunks = chunks.map(|chunk| (chunk.part.root, chunk.space.iter().next()));
        let runs = catalog.runs.iter().rev().take_while(|(number, _)| *number > after).take(MAX_FETCHED);
        let runs = runs.filter(|(_, run)| run.item_bytes() > page_bytes).map(|(_, run)| (run.root, None));
        let (trees, volume) = (Vec::from_iter(chunks.chain(runs)), volume.clone());
        if !trees.is_empty() {
            let fetch = async move {
                join_all(trees.into_iter().map(|(root, space)| shoal_tree::fetch_top(&volume, root, space)))
                    .await;
            };
            self.under_way.push(env.start(Lane::Prompt, fetch).shared());
        }
        self.under_way.clone()
    }
}

impl Chunks {
    /// Those that may have `tag`, and their commits.
    pub async fn with(
        &self,
        env: &Env,
        volume: &Volume,
        tag: &Tag,
        settings: &Settings,
    ) -> (Vec<CommitNo>, Vec<Part>) {
        let hash = xxh3_64(tag.as_bytes());
        // So many may not all fit the cache, and then a look costs a read.
        let are_many = self.0.len() as u64 >= settings.backlog_chunks / 6;
        let is_due = |chunk: &&Arc<Chunk>| {
            !chunk.filter.initialized()
                && (are_many || (chunk.looks.fetch_add(1, Relaxed) + 1) * ENTRIES_FOR_A_LOOK >= chunk.entries)
        };
        // One search builds each, and the others wait. If each built its own, slow searches would make one another slower.
        let building = self.0.iter().filter(is_due).map(|chunk| {
            chunk.filter.get_or_try_init(|| {
                env.mark(Mark::ChunkFiltered);
                Box::pin(build(volume, chunk.part.root))
            })
        });
        // The search will meet any damage again, and deal with it.
        join_all(building.collect::<Vec<_>>()).await;
        let chunks =
            self.0.iter().filter(|chunk| chunk.filter.get().is_none_or(|filter| filter.may_have(hash)));
        chunks.map(|chunk| (chunk.commit, chunk.part.clone())).unzip()
    }
}

async fn build(volume: &Volume, root: Ptr) -> Result<TagFilter> {
    let (mut cursor, mut hashes) = (Cursor::seek(volume, root, &[], Caching::Keep).await?, Vec::new());
    while let Some((key, _)) = cursor.item() {
        hashes.push(xxh3_64(postings::decode_key(key)?.0));
        cursor.next().await?;
    }
    Ok(TagFilter::of(&hashes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_filter_has_all_its_tags_and_few_others() {
        let hashes: Vec<_> = (0..101_000u64).map(|tag| xxh3_64(&tag.to_le_bytes())).collect();
        let (ours, others) = hashes.split_at(1000);
        let filter = TagFilter::of(ours);
        assert!(ours.iter().all(|hash| filter.may_have(*hash)));
        let wrong = others.iter().filter(|hash| filter.may_have(**hash)).count();
        assert!(wrong < 100, "{wrong}");
    }
}
