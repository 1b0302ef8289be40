//! What the server does for a search's snapshot: finds where a tag's entries may be, and reads those
//! in chunks itself.

use std::task::Poll;

use futures::TryStreamExt;
use futures::stream::FuturesUnordered;
use shoal_disk::{Result, Volume};
use shoal_format::catalog::{Body, Part, Position, SortedFile};
use shoal_format::postings::Posting;
use shoal_format::wire::{Origin, Sought, Sources};
use shoal_format::{Ino, Tag};

use crate::lists::{Lists, Scope};
use crate::net_change;

/// The parts of `body` that may hold what is sought, in order.
pub fn parts_for(body: &Body, sought: &Sought) -> Vec<Part> {
    let start = match sought {
        Sought::Tag(tag) => tag.as_bytes(),
        Sought::Stretch(stretch) => &stretch.start.0,
    };
    let starts_in_time = |part: &&Part| match sought {
        Sought::Tag(_) => part.first.0 <= start || part.first.0.starts_with(start),
        Sought::Stretch(stretch) => part.first < stretch.end,
    };
    let later = &body[body.partition_point(|segment| segment.part.last.0 < start)..];
    later.iter().map(|segment| &segment.part).take_while(starts_in_time).cloned().collect()
}

/// The entries of `tag` in these chunks, summed and in inode order. `None` if the chunks hold more
/// than `limit` of them, counted before any cancel.
pub async fn entries_of(
    volume: &Volume,
    parts: &[Part],
    tag: &Tag,
    limit: usize,
) -> Result<Option<Vec<Posting>>> {
    let start = Position::of(tag, Ino(0));
    let (mut all, mut waiting) = (Vec::new(), FuturesUnordered::new());
    // Most chunks are cached, and are done at the first poll, with none of a task set's bookkeeping.
    for part in parts {
        let mut read = Box::pin(read_chunk(volume, part, tag, &start, limit));
        match futures::poll!(&mut read) {
            Poll::Ready(entries) => all.extend(entries?),
            Poll::Pending => waiting.push(read),
        }
        if all.len() > limit {
            return Ok(None);
        }
    }
    while let Some(entries) = waiting.try_next().await? {
        all.extend(entries);
        if all.len() > limit {
            return Ok(None);
        }
    }

    all.sort_by_key(|(ino, _)| *ino);
    let mut summed = Vec::with_capacity(all.len());
    for same in all.chunk_by(|a, b| a.0 == b.0) {
        let sum = same.iter().map(|(_, change)| change.weight()).sum();
        summed.extend(net_change(sum)?.map(|change| (same[0].0, change)));
    }
    Ok(Some(summed))
}

/// Stops once it has more than `limit`.
async fn read_chunk(
    volume: &Volume,
    part: &Part,
    tag: &Tag,
    start: &Position,
    limit: usize,
) -> Result<Vec<Posting>> {
    let (mut lists, mut entries) = (Lists::new(volume, [part.clone()], Scope::Tag(tag.clone())), Vec::new());
    lists.seek(&start.0).await?;
    while !lists.entries().is_empty() && entries.len() <= limit {
        entries.extend_from_slice(lists.entries());
        lists.next_list().await?;
    }
    Ok(entries)
}

/// Where the entries that are sought are in these files.
pub fn sources_in<'a>(files: impl IntoIterator<Item = &'a SortedFile>, sought: &Sought) -> Sources {
    let bodies = files.into_iter().flat_map(|file| {
        file.bodies().map(|body| (Origin(file.first, file.last, file.tier), parts_for(body, sought)))
    });
    let (origins, bodies) = bodies.filter(|(_, parts)| !parts.is_empty()).unzip();
    Sources { bodies, origins, recent: Vec::new() }
}
