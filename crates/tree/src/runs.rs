//! The runs of a merge round: reads each whole, and lays them over one another.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::Range;

use bytes::Bytes;
use futures::future::try_join_all;
use shoal_disk::{Error, Result, Volume};
use shoal_format::page::{Page, Reader};
use shoal_format::record::Run;
use shoal_format::{Extent, Malformed, Ptr};

use crate::changes::Changes;
use crate::rewrite::Bounds;

/// The most that one request reads. A run is seldom longer.
const REQUEST_BYTES: u64 = 4 << 20;

/// A run's leaves, in order, checked to the last entry. `None` if it is damaged.
pub async fn load(volume: &Volume, run: &Run) -> Result<Option<Vec<Page>>> {
    let mut outcome = read_leaves(volume, run).await;
    if let Err(Error::Mismatch(_)) = outcome {
        outcome = read_leaves(volume, run).await;
    }
    match outcome {
        Err(error @ (Error::Mismatch(_) | Error::Malformed(_))) => {
            tracing::error!(root = ?run.root, touches = ?run.touches, %error, "a run is damaged");
            Ok(None)
        }
        leaves => leaves.map(Some),
    }
}

async fn read_leaves(volume: &Volume, run: &Run) -> Result<Vec<Page>> {
    let extents = try_join_all(run.space.iter().map(|extent| read_extent(volume, extent))).await?;
    let stored = |ptr: Ptr| {
        let holder = extents.partition_point(|(extent, _)| extent.start <= ptr.addr).checked_sub(1)?;
        let (extent, bytes) = &extents[holder];
        bytes.get((ptr.addr.0 - extent.start.0) as usize..)?.get(..ptr.len as usize)
    };

    let (mut leaves, mut last_key) = (Vec::new(), None::<Vec<u8>>);
    let mut pending = vec![(run.root, None)];
    while let Some((ptr, level)) = pending.pop() {
        let stored = stored(ptr).ok_or(Malformed("run: a page is outside its space"))?;
        let page = Page::decode(volume.unpack(ptr, stored)?)?.at_level(level)?;
        let (mut reader, siblings) = (page.clone().read()?, pending.len());
        while reader.key().is_some() {
            if let level @ Some(_) = page.child_level() {
                pending.push((reader.child()?, level));
            }
            reader.advance()?;
        }
        pending[siblings..].reverse();
        if page.level() == 0 {
            if last_key.replace(reader.latest_key().to_vec()).as_deref() >= Some(page.first_key()?) {
                return Err(Malformed("run: its leaves are out of order").into());
            }
            leaves.push(page);
        }
    }
    Ok(leaves)
}

async fn read_extent(volume: &Volume, extent: Extent) -> Result<(Extent, Bytes)> {
    let offsets = (0..extent.len).step_by(REQUEST_BYTES as usize);
    let read = |at| volume.read_raw(extent.start + at, (extent.len - at).min(REQUEST_BYTES) as usize);
    let mut pieces = try_join_all(offsets.map(read)).await?;
    Ok((extent, if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() }))
}

pub fn first_key(leaf: &Page) -> &[u8] {
    leaf.first_key().expect("the run was checked when it was loaded")
}

/// Those of a run's leaves that may hold keys of `stretch`.
pub fn leaves_within(leaves: &[Page], stretch: &Bounds) -> Vec<Page> {
    let start = leaves.partition_point(|leaf| first_key(leaf) <= &stretch.low[..]).saturating_sub(1);
    leaves[start..].iter().take_while(|leaf| stretch.ends_above(first_key(leaf))).cloned().collect()
}

#[derive(Default)]
pub struct Overlay {
    pub changes: Changes,
    /// How many entries gave way to a newer one.
    pub superseded: usize,
    /// Some were left out because their keys are lost.
    pub dropped: bool,
}

/// The newest change to each key of `stretch` that isn't in one of the sorted ranges `lost`. Runs
/// come oldest first. Each leaf is let go once it is passed, so nothing is in memory twice for long.
pub fn overlay(runs: Vec<Vec<Page>>, stretch: &Bounds, mut lost: &[Range<Vec<u8>>]) -> Result<Overlay> {
    let mut heads = BinaryHeap::with_capacity(runs.len());
    for (age, leaves) in runs.into_iter().enumerate() {
        let mut rest = leaves.into_iter();
        let Some(first) = rest.next() else { continue };
        let mut head = Head { leaf: first.read()?, rest, age };
        head.leaf.skip_to(&stretch.low)?;
        if head.settle()? {
            heads.push(Box::new(head));
        }
    }

    let mut overlay = Overlay::default();
    while let Some(mut head) = heads.peek_mut() {
        let Some((key, value)) = head.leaf.item().filter(|(key, _)| stretch.ends_above(key)) else { break };
        while lost.first().is_some_and(|range| &range.end[..] <= key) {
            lost = &lost[1..];
        }
        let changes = &mut overlay.changes;
        if lost.first().is_some_and(|range| &range.start[..] <= key) {
            overlay.dropped = true;
        } else if changes.all().next_back().is_some_and(|last| changes.key(last) == key) {
            overlay.superseded += 1;
        } else {
            changes.push(key, value);
        }
        head.leaf.advance()?;
        if !head.settle()? {
            PeekMut::pop(head);
        }
    }
    Ok(overlay)
}

/// What is left of one run. The greatest is that with the least key, and of those the newest.
struct Head {
    leaf: Reader,
    rest: std::vec::IntoIter<Page>,
    age: usize,
}

impl Head {
    /// Goes on to the next leaf if this one is used up. False at the end.
    fn settle(&mut self) -> Result<bool> {
        if self.leaf.key().is_none() {
            let Some(next) = self.rest.next() else { return Ok(false) };
            self.leaf = next.read()?;
        }
        Ok(true)
    }
}

impl Ord for Head {
    fn cmp(&self, other: &Self) -> Ordering {
        other.leaf.latest_key().cmp(self.leaf.latest_key()).then(self.age.cmp(&other.age))
    }
}

impl PartialOrd for Head {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Head {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Head {}
