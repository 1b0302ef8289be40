//! Finds and fetches pages before they are needed, a level at a time. These are hints: what fails here fails again
//! when it matters.

use std::ops::RangeInclusive;

use shoal_disk::{Caching, Result, Volume};
use shoal_format::Ptr;

use crate::pages;

/// The first `most` leaves that hold any of `ranges`, which are sorted and apart, each with the least key that is wanted
/// of it. It reads the inner pages above them, and keeps those.
pub async fn leaves_over(
    volume: &Volume,
    root: Ptr,
    ranges: &[RangeInclusive<Vec<u8>>],
    most: usize,
) -> Result<Vec<(Vec<u8>, Ptr)>> {
    let Some(first) = ranges.first() else { return Ok(Vec::new()) };
    // Each page, with its least wanted key and the ranges that reach into it.
    let (mut visits, mut level) = (vec![(first.start().clone(), root, ranges)], None);
    while level != Some(0) {
        let ptrs: Vec<_> = visits.iter().map(|(_, page, _)| *page).collect();
        let pages = pages::read_many(volume, &ptrs, level, Caching::Keep).await;
        let mut below = Vec::new();
        for (page, (mut from, _, mut ranges)) in pages.into_iter().zip(visits) {
            let mut reader = page?.read()?;
            level = reader.page().child_level();
            if level.is_none() {
                return Ok(vec![(from, root)]);
            }
            while below.len() < most {
                let child = reader.pass_child_for(&from)?;
                let end = reader.key();
                let within = ranges.partition_point(|range| end.is_none_or(|end| &range.start()[..] < end));
                below.push((from, child, &ranges[..within]));
                let Some(end) = end else { break };
                ranges = &ranges[ranges.partition_point(|range| &range.end()[..] < end)..];
                let Some(next) = ranges.first() else { break };
                from = end.max(next.start()).to_vec();
            }
        }
        visits = below;
    }
    Ok(visits.into_iter().map(|(from, leaf, _)| (from, leaf)).collect())
}

/// Brings a tree's root into the cache, and each level of inner pages below it that has no more than `most(level)`.
pub async fn fetch_inner(volume: &Volume, root: Ptr, most: impl Fn(u8) -> usize) -> Result<()> {
    let (mut ptrs, mut level) = (vec![root], None);
    while !ptrs.is_empty() {
        let (mut below, mut child_level) = (Vec::new(), None);
        for batch in ptrs.chunks(pages::BATCH) {
            for page in pages::read_many(volume, batch, level, Caching::Keep).await {
                let mut reader = page?.read()?;
                child_level = reader.page().child_level();
                while child_level.is_some_and(|level| level > 0 && below.len() <= most(level))
                    && reader.key().is_some()
                {
                    below.push(reader.child()?);
                    reader.advance()?;
                }
            }
        }
        if child_level.is_some_and(|level| below.len() > most(level)) {
            break;
        }
        (ptrs, level) = (below, child_level);
    }
    Ok(())
}
