//! What damage does to a shard's merge point.
//!
//! The keys of a block that can't be read are *blocked*: no merge changes them. They fall *behind* the rest of
//! the shard, and the runs that touch them are kept. When the block reads right again, they catch up.

use rangemap::{RangeMap, RangeSet};
use shoal_format::key::range;
use shoal_format::record::Touch;
use shoal_format::shard::{Damage, Place, Shard};
use shoal_format::{CommitNo, Key, KeyRange, Ptr};

use crate::rewrite::Bounds;

/// Neighbouring keys that have the same merge point.
pub struct Segment {
    pub end: Vec<u8>,
    /// `None` if they are blocked.
    pub point: Option<CommitNo>,
}

/// The last commit that has been merged, for each of a shard's keys.
fn points(shard: &Shard) -> RangeMap<Key, CommitNo> {
    [(shard.keys.clone(), shard.through)].into_iter().chain(shard.behind.iter().cloned()).collect()
}

/// In order, covering the shard.
pub fn segments(shard: &Shard) -> Vec<Segment> {
    let points = points(shard).into_iter().map(|(keys, point)| (keys, Some(point)));
    let all: RangeMap<_, _> = points.chain(shard.blocked().map(|keys| (keys.clone(), None))).collect();
    all.into_iter().map(|(keys, point)| Segment { end: keys.end.encode(), point }).collect()
}

/// The keys that are behind, but that nothing would block if the blocks in `retry` read right.
pub fn able_to_catch_up(shard: &Shard, retry: &[Ptr]) -> Vec<(KeyRange, CommitNo)> {
    let mut behind: RangeMap<_, _> = shard.behind.iter().cloned().collect();
    let standing =
        shard.damage.iter().filter(|damage| !retry.contains(&damage.block) && !damage.is_in_quarantine());
    standing.flat_map(|damage| &damage.keys).for_each(|keys| behind.remove(keys.clone()));
    behind.into_iter().collect()
}

/// Moves the shard on to `through`, when all its keys that aren't blocked have taken in the runs up to `upto`.
pub fn advance(shard: &mut Shard, upto: CommitNo, through: CommitNo) {
    let old = points(shard);
    let mut new: RangeMap<_, _> = old.iter().map(|(keys, point)| (keys.clone(), upto.max(*point))).collect();
    for blocked in shard.blocked() {
        new.extend(old.overlapping(blocked).map(|(keys, point)| (range::clip(keys, blocked), *point)));
    }
    let lost = shard
        .damage
        .iter()
        .filter(|damage| damage.is_given_up && !damage.is_in_quarantine())
        .flat_map(|damage| &damage.keys);
    let lost: RangeSet<Key> = lost.cloned().collect();
    lost.iter().for_each(|keys| new.remove(keys.clone()));
    // No run is kept for lost keys, so they can't wait for one.
    for damage in shard.damage.iter_mut().filter(|it| !it.is_given_up && matches!(it.place, Place::Run(_))) {
        damage.keys = damage.keys.iter().flat_map(|keys| lost.gaps(keys)).collect();
    }
    shard.damage.retain(|damage| !damage.keys.is_empty());
    (shard.through, shard.behind) =
        (through, new.into_iter().filter(|(_, point)| *point < through).collect());
}

/// Marks these blocks as given up, so that no run is kept for their keys.
pub fn give_up(shard: &mut Shard, blocks: &[Ptr]) {
    shard.damage.iter_mut().for_each(|damage| damage.is_given_up |= blocks.contains(&damage.block));
    advance(shard, CommitNo(0), shard.through);
}

/// Notes a page of the shard's tree or middle level. False if it was known.
pub fn note_page(shard: &mut Shard, block: Ptr, place: Place, bounds: &Bounds) -> bool {
    // The last page stands for all keys to come, but can't have held them.
    let held = shard.keys.start.clone()..Key::inode(shard.end).min(shard.keys.end.clone());
    let high = bounds.high.as_deref().map_or(held.end.clone(), Key::least_from);
    note(shard, block, place, vec![range::clip(&(Key::least_from(&bounds.low)..high), &held)])
}

/// Notes a page of a run. All the changes that the shard still needs from that run have to wait.
pub fn note_run(shard: &mut Shard, block: Ptr, commit: CommitNo, touches: &[Touch]) -> bool {
    note(shard, block, Place::Run(commit), lacking(shard, commit, touches))
}

/// The keys of a run that the shard has yet to merge.
pub fn lacking(shard: &Shard, commit: CommitNo, touches: &[Touch]) -> Vec<KeyRange> {
    let points = points(shard);
    let needed = touches.iter().flat_map(|Touch { keys, .. }| {
        let lacking = points.overlapping(keys).filter(|(_, point)| **point < commit);
        lacking.map(|(lacking, _)| range::clip(lacking, keys))
    });
    needed.collect()
}

fn note(shard: &mut Shard, block: Ptr, place: Place, mut keys: Vec<KeyRange>) -> bool {
    keys.retain(|keys| !keys.is_empty());
    let known = shard.damage.iter().filter(|known| known.block == block).flat_map(|known| &known.keys);
    let known: RangeSet<Key> = known.cloned().collect();
    keys.retain(|keys| known.gaps(keys).next().is_some());
    let is_new = !keys.is_empty();
    if is_new {
        shard.damage.push(Damage { block, place, keys, is_given_up: false });
    }
    is_new
}
