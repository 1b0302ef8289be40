//! Which tags each waiting chunk has, for when so many wait that no search can afford to look in all.

use std::collections::HashMap;

use foldhash::fast::FixedState;
use futures::future::join_all;
use parking_lot::RwLock;
use shoal_disk::{Caching, Result, Volume};
use shoal_format::catalog::Part;
use shoal_format::{Ptr, Settings, Tag, postings};
use shoal_tree::Cursor;
use xxhash_rust::xxh3::xxh3_64;

type Filter = Box<[u32]>;

/// For each chunk, by its root: the hashes of its tags, sorted. `None` while some search is working them out.
#[derive(Default)]
pub struct ChunkFilters(RwLock<HashMap<Ptr, Option<Filter>, FixedState>>);

impl ChunkFilters {
    /// Leaves out chunks that don't have `tag`, if there are many.
    pub async fn sift(&self, volume: &Volume, chunks: &mut Vec<Part>, tag: &Tag, settings: &Settings) {
        if (chunks.len() as u64) < settings.backlog_chunks / 6 {
            return;
        }
        let (hash, mut new) = (xxh3_64(tag.as_bytes()) as u32, Vec::new());
        {
            let known = self.0.read();
            chunks.retain(|Part { root, .. }| match known.get(root) {
                Some(hashes) => hashes.as_ref().is_none_or(|hashes| hashes.binary_search(&hash).is_ok()),
                None => {
                    new.push(*root);
                    true
                }
            });
        }
        {
            let mut known = self.0.write();
            new.retain(|root| !known.contains_key(root) && known.insert(*root, None).is_none());
        }
        // The search will meet any damage again, and deal with it.
        let built = join_all(new.iter().map(|root| build(volume, *root))).await;
        self.0.write().extend(new.into_iter().zip(built.into_iter().map(Result::ok)));
    }

    /// These chunks wait no longer. A search that is under way may yet build filters for a few, hence `waiting`.
    pub fn retire(&self, chunks: impl Iterator<Item = Ptr>, waiting: usize) {
        let mut known = self.0.write();
        chunks.for_each(|root| drop(known.remove(&root)));
        if known.len() > 2 * waiting {
            *known = HashMap::default();
        }
    }
}

async fn build(volume: &Volume, root: Ptr) -> Result<Filter> {
    let (mut cursor, mut hashes) = (Cursor::seek(volume, root, &[], Caching::Keep).await?, Vec::new());
    while let Some((key, _)) = cursor.item() {
        hashes.push(xxh3_64(postings::decode_key(key)?.0) as u32);
        cursor.next().await?;
    }
    hashes.sort_unstable();
    Ok(hashes.into())
}
