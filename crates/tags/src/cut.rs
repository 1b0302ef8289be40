//! Gives up the leaves of a segment that a compaction has passed.

use std::sync::Arc;

use shoal_disk::{BlockWriter, Packing, Result, Space, Volume};
use shoal_format::catalog::{Part, Segment};
use shoal_format::tag::Change;
use shoal_format::{Malformed, postings};
use shoal_tree::Cursor;

const READ_AHEAD: usize = 32;

/// The same entries count in the segment that this gives. `None` unless it is smaller. What it writes is not yet flushed.
pub async fn cut_front(
    volume: &Volume,
    space: Arc<dyn Space>,
    old: &Segment,
    page_bytes: u64,
) -> Result<Option<Segment>> {
    let mut cursor = Cursor::scan(volume, old.part.root, &[], READ_AHEAD).await?;
    if cursor.leaf_end().is_none_or(|end| *old.part.first.0 < *end) {
        return Ok(None);
    }
    let mut writer = BlockWriter::new(volume, space, Packing::Tight);
    let (root, first) =
        shoal_tree::drop_front(&mut writer, old.part.root, &old.part.first.0, page_bytes).await?;
    let written = writer.finish().await?;

    let (mut entries, mut removals, mut list) = (0, 0, Vec::new());
    while let Some((key, value)) = cursor.item().filter(|(key, _)| **key < *first) {
        let value = value.ok_or(Malformed("tag index: a tombstone"))?;
        postings::decode(postings::decode_key(key)?.1, value, &mut list)?;
        entries += list.len() as u64;
        removals += list.iter().filter(|(_, change)| *change == Change::Removed).count() as u64;
        cursor.next().await?;
    }
    let less = |all: u64, gone| all.checked_sub(gone).ok_or(Malformed("tag index: a count of entries"));
    let (entries, removals) = (less(old.entries, entries)?, less(old.removals, removals)?);
    let mut space = shoal_tree::sectors_of(volume, root).await?;
    space.insert_all(&written);
    let new = Segment { part: Part { root, ..old.part.clone() }, space, entries, removals };
    Ok((new.space.bytes() < old.space.bytes()).then_some(new))
}
