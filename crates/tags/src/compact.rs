//! Merges neighbouring sorted files into one, a slice at a time, in fixed memory.
//!
//! A slice ends between two positions, so all the entries for one tag and file move together, and the
//! index sums to the same before and after it is published.
//!
//! What is merged is whole lists, in the order of their first entries. Lists seldom overlap, since
//! each node has inodes of its own, so laying them end to end leaves little to sort. An entry is settled
//! once the next list starts above it. Each input has at most one list that reaches past that point.

use std::sync::Arc;

use futures::future::try_join_all;
use shoal_disk::{BlockWriter, Packing, Result, Space, Volume};
use shoal_format::catalog::Body;
use shoal_format::limits::MAX_TAG_VALUE;
use shoal_format::page::shared_prefix;
use shoal_format::postings::{self, Posting};
use shoal_format::work::Sliced;
use shoal_format::{Ino, Ledger, Malformed, Settings};

use crate::bounds::{at_least, at_most};
use crate::lists::{Lists, Scope};
use crate::net_change;
use crate::tournament::Tournament;
use crate::write::{SegmentWriter, Written, ledger_of};

/// The leaves that all inputs together hold, read ahead. Each has two reads of 2 to 64.
const READ_AHEAD: usize = 512;
/// The entries that are gathered before those that are settled are written, if the slice has room for so many.
const BATCH: u64 = 4096;
/// So many bytes of a tag count as one more entry, so that a slice of long values takes no longer than
/// any other, and little more space.
pub const ENTRY_BYTES: usize = 8;
/// What a tag shares with the one before is stored once, and counts for no more space than this. Otherwise such tags would
/// be cut into tiny segments, each with two long positions in the leader's state. A page has every sixteenth key whole.
const MOST_FOR_SHARED: usize = MAX_TAG_VALUE / 16;
/// But no slice is cut below this. Each costs flushes, and must move something for them.
const FEWEST_ENTRIES: u64 = 32;

/// Does the next slice. `inputs` are as the catalog left them after the one before. What it writes is not
/// yet flushed.
pub async fn compact_slice(
    volume: &Volume,
    space: Arc<dyn Space>,
    inputs: &[Body],
    settings: &Settings,
) -> Result<Sliced> {
    compact_slice_within(volume, space, inputs, settings, u64::MAX).await
}

/// The same, but it also ends once what it has read would take as much space as `most_stored` entries.
pub async fn compact_slice_within(
    volume: &Volume,
    space: Arc<dyn Space>,
    inputs: &[Body],
    settings: &Settings,
    most_stored: u64,
) -> Result<Sliced> {
    let start = inputs.iter().filter_map(|input| Some(input.first()?.part.first.clone())).min();
    let (mut inputs, mut last_read) = (Inputs::open(volume, inputs).await?, Vec::new());
    let mut writer = BlockWriter::new(volume, space, Packing::Tight);
    let mut segment = SegmentWriter::new(&mut writer, settings);
    let (mut read, mut moved, mut resume) = (0, Ledger::default(), None);
    let (mut to_read, mut to_store) = (settings.compact_slice_entries, most_stored);
    let mut room = to_read.min(to_store);
    let fewest = room.min(FEWEST_ENTRIES);
    while let settled @ 1.. = inputs.gather(room).await? {
        let Inputs { tag, gathered, .. } = &mut inputs;
        let mut count = room.min(settled as u64) as usize;
        while (1..settled).contains(&count) && gathered[count].0 == gathered[count - 1].0 {
            count += 1;
        }
        read += count as u64;
        let stored = tag.len() - shared_prefix(tag, &last_read).saturating_sub(MOST_FOR_SHARED);
        to_read = to_read.saturating_sub((count + tag.len() / ENTRY_BYTES) as u64);
        to_store = to_store.saturating_sub((count + stored / ENTRY_BYTES) as u64);
        room = to_read.min(to_store).max(fewest.saturating_sub(read));
        moved += ledger_of(tag, &gathered[..count]);
        if let Some((ino, _)) = gathered[..count].last() {
            postings::encode_key(tag, *ino, &mut last_read);
        }
        segment.extend(tag, cancel(&mut gathered[..count])?).await?;
        if count < settled {
            let mut position = Vec::new();
            postings::encode_key(tag, gathered[count].0, &mut position);
            resume = Some(at_most(&position, &last_read));
            break;
        }
        gathered.drain(..count);
    }

    let mut written = segment.finish().await?;
    if let Some(Written { part, .. }) = &mut written {
        part.first = at_most(&part.first.0, &start.unwrap_or_default().0);
        part.last = resume.as_ref().map_or(part.last.clone(), |resume| at_least(&part.last.0, &resume.0));
    }
    if written.as_ref().map_or(Ledger::default(), |written| written.ledger) != moved {
        return Err(Malformed("compaction: what it wrote doesn't balance what it read").into());
    }
    let space = writer.finish().await?;
    Ok(Sliced { output: written.map(|written| written.into_segment(space)), resume, moved, read })
}

/// Sums the entries for each inode, in place, and gives what is left.
fn cancel(entries: &mut [Posting]) -> Result<&[Posting], Malformed> {
    let Some(mut kept) = entries.windows(2).position(|pair| pair[0].0 == pair[1].0) else {
        return Ok(entries);
    };
    let mut at = kept;
    while let Some(&(ino, _)) = entries.get(at) {
        let same = entries[at..].iter().take_while(|entry| entry.0 == ino);
        let (count, sum) = same.fold((0, 0), |(count, sum), entry| (count + 1, sum + entry.1.weight()));
        at += count;
        if let Some(change) = net_change(sum)? {
            entries[kept] = (ino, change);
            kept += 1;
        }
    }
    Ok(&entries[..kept])
}

/// All inputs' entries in one order.
struct Inputs {
    bodies: Vec<Lists>,
    order: Tournament,
    /// Entries of one tag that have been taken from the bodies.
    tag: Vec<u8>,
    gathered: Vec<Posting>,
}

impl Inputs {
    async fn open(volume: &Volume, inputs: &[Body]) -> Result<Self> {
        let leaves = (READ_AHEAD / 2 / inputs.len().max(1)).clamp(2, 64);
        let lists = |body: &Body| {
            Lists::new(volume, body.iter().map(|segment| segment.part.clone()), Scope::All { leaves })
        };
        let mut bodies: Vec<Lists> = inputs.iter().map(lists).collect();
        try_join_all(bodies.iter_mut().map(|body| body.seek(&[])).collect::<Vec<_>>()).await?;
        let order = Tournament::new(bodies.iter().map(start_of));
        Ok(Self { bodies, order, tag: Vec::new(), gathered: Vec::new() })
    }

    /// Adds to what is gathered and sorts it. Gives how many of its entries are settled: none only at the end.
    /// What is gathered beyond the slice's `room` must be read again by the next.
    async fn gather(&mut self, room: u64) -> Result<usize> {
        // Half as many again as were left over, so that no entry is sorted more than a few times.
        let enough = (room.min(BATCH) as usize).max(self.gathered.len() * 3 / 2);
        while let Some(winner) = self.order.winner() {
            let body = &mut self.bodies[winner];
            let (first, last) = (body.entries()[0].0, body.entries()[body.entries().len() - 1].0);
            if self.gathered.is_empty() {
                body.tag().clone_into(&mut self.tag);
            } else if body.tag() != self.tag {
                break;
            } else if self.gathered.len() >= enough && self.gathered[0].0 < first {
                self.gathered.sort_by_key(|entry| entry.0);
                return Ok(self.gathered.partition_point(|entry| entry.0 < first));
            }
            self.gathered.extend_from_slice(body.entries());
            body.next_list().await?;
            let next = start_of(body);
            if next.is_some_and(|(tag, ino)| ino <= last && tag == self.tag) {
                return Err(Malformed("tag index: its lists overlap").into());
            }
            self.order.advance(next);
        }
        self.gathered.sort_by_key(|entry| entry.0);
        Ok(self.gathered.len())
    }
}

fn start_of(body: &Lists) -> Option<(&[u8], Ino)> {
    body.entries().first().map(|entry| (body.tag(), entry.0))
}
