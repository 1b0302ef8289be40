//! Counts the tags beneath a small directory from its files' inodes, without the index.

use std::collections::BTreeMap;

use shoal_format::filter::{Cell, Column, Condition};
use shoal_format::{Filter, Ino, Tag};

use super::candidates::Candidates;
use super::index_view::Snapshots;
use super::metered::Metered;
use super::{Count, Query, Search, subtree};
use crate::{Caller, Result};

/// A directory is small if it holds no more than this many files, or than this part of the volume.
const ALWAYS_SMALL: u64 = 4096;
const SMALL_PART: u64 = 8;
/// For all the keys or values, and what each takes besides its bytes.
const MAX_BYTES: usize = 16 << 20;
const OVERHEAD: usize = 64;

/// The values of `key`, or else the keys, in the index's order. `None` if the files or the counts are too many.
pub async fn beneath(
    core: &Metered,
    key: Option<&[u8]>,
    top: Ino,
    caller: &Caller,
) -> Result<Option<Vec<Count>>> {
    let Ok(any_value) = key.map(|key| Tag::new(key, b"")).transpose() else { return Ok(None) };
    let (_, end) = Snapshots::default().take(core, Vec::new(), None).await?;
    let Some(inos) = subtree::list(core, top, ALWAYS_SMALL.max(end.0 / SMALL_PART)).await? else {
        return Ok(None);
    };

    let filter = Filter::all(any_value.clone().map(|tag| Filter::Is(Condition::Prefix(tag))));
    let columns = Vec::from_iter(any_value.map(Column::Tag));
    let query = Query { top, paths: false, columns, caller: caller.clone(), ..Query::new(filter) };
    let mut search = Search::new(core.clone(), query, Ino(0));
    (search.candidates, search.waste, search.began) = (Some(Candidates::listed(inos)), None, None);
    search.every_key = key.is_none();

    let (mut counts, mut bytes) = (BTreeMap::<Tag, u64>::new(), 0);
    while let Some(hits) = search.next().await? {
        for cell in hits.iter().flat_map(|hit| &hit.cells) {
            let Cell::Text(text) = cell else { continue };
            let files = counts
                .entry(key.map_or_else(|| Tag::new(text, b""), |key| Tag::new(key, text))?)
                .or_default();
            bytes += if *files == 0 { key.map_or(0, <[u8]>::len) + text.len() + OVERHEAD } else { 0 };
            *files += 1;
        }
        if bytes > MAX_BYTES {
            return Ok(None);
        }
        shoal_env::yield_now().await;
    }
    let name = |tag: Tag| if key.is_some() { tag.value() } else { tag.key().to_vec() };
    Ok(Some(counts.into_iter().map(|(tag, files)| Count { name: name(tag), files }).collect()))
}
