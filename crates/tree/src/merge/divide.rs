//! Where a job is cut into parts, and which parts then make a shard.

use std::ops::Range;

use shoal_format::key::range;
use shoal_format::limits::SHARD_ALIGNMENT;
use shoal_format::shard::Shard;
use shoal_format::work::MergeLimits;
use shoal_format::{Ino, Key, KeyRange};

use super::overlay::{Layer, first_key};

/// A shard of the usual work is cut into this many parts, and none into more than twice as many.
const PARTS: usize = 8;
/// A cut between parts costs a few pages, so a part has at least this many pages' worth of work.
const LEAST_PART: usize = 4;
/// About how many keys are sampled for each part.
const SAMPLES: usize = 64;

/// Cuts a shard into stretches of about equal work. A leaf of a run stands for a page to write, and so does each
/// range that a run touches, however little is in it.
///
/// A cut can be at any key. Most of a job's items may fall into one leaf, so cutting only between leaves would
/// leave them all to one task.
pub fn into_parts(shard: &Shard, layers: &[Layer], limits: &MergeLimits) -> Vec<KeyRange> {
    let leaves = layers.iter().flat_map(|layer| &layer.leaves);
    let touches = layers.iter().flat_map(Layer::touches);
    let work = leaves.clone().count() + touches.clone().count();
    let each = ((limits.shard_bytes / limits.page_bytes) as usize / PARTS).max(LEAST_PART);
    // One leaf of a run may have random names for hundreds of the shard's. Only the last merge tells that, and a
    // shard can be split only between parts.
    let pieces = (shard.work / limits.shard_bytes).min(limits.more_shards + 1);
    let parts = (work / each).max(pieces as usize).clamp(1, 2 * PARTS);
    // Not every nth, which could be the same one of each run.
    let every = (work / (parts * SAMPLES)).max(1) as u64;
    let is_drawn = |i: usize| ((i as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32).is_multiple_of(every);
    let leaves =
        leaves.enumerate().filter(|(i, _)| is_drawn(*i)).map(|(_, leaf)| Key::least_from(first_key(leaf)));
    let touches =
        touches.enumerate().filter(|(i, _)| is_drawn(*i)).map(|(_, touch)| touch.keys.start.clone());
    let mut sample: Vec<Key> = leaves.chain(touches).filter(|key| shard.keys.contains(key)).collect();
    sample.sort_unstable();

    let mut cuts = vec![shard.keys.start.clone()];
    for part in (1..parts).filter(|_| !sample.is_empty()) {
        let at = |halves: usize| &sample[halves * sample.len() / (2 * parts)];
        let cut = roundest(at(2 * part - 1), at(2 * part));
        // A damaged page can only be passed on whole.
        let is_near_damage = shard.blocked().any(|keys| keys.start <= cut && cut <= keys.end);
        if Some(&cut) > cuts.last() && !is_near_damage {
            cuts.push(cut);
        }
    }
    cuts.push(shard.keys.end.clone());
    cuts.windows(2).map(|pair| pair[0].clone()..pair[1].clone()).collect()
}

/// A key from `low` to `high` that runs' ranges are least likely to cross. It may become a shard's border.
fn roundest(low: &Key, high: &Key) -> Key {
    let round = [high.ino.0 - high.ino.0 % SHARD_ALIGNMENT, high.ino.0].map(|ino| Key::inode(Ino(ino)));
    round.into_iter().find(|key| key >= low).unwrap_or_else(|| high.clone())
}

/// Neighbouring parts that become one shard.
pub struct Group {
    pub parts: Range<usize>,
    /// The places of the old shards that they come from.
    pub shards: Range<usize>,
    pub work: u64,
}

/// Takes the work that each part of each shard turned out to be. Splits the shards that were too much, and joins
/// those that were too little. One that has damage stays as it is.
pub fn into_shards(shards: &[Shard], work: &[Vec<u64>], limits: &MergeLimits) -> Vec<Group> {
    let (mut groups, mut next_part, mut spare) = (Vec::<Group>::new(), 0, limits.more_shards);
    for (place, (shard, parts)) in shards.iter().zip(work).enumerate() {
        let total: u64 = parts.iter().sum();
        let joins =
            |last: &&mut Group| may_join(&shards[place - 1], shard, last.work + total, limits.shard_bytes);
        if let Some(last) = groups.last_mut().filter(joins) {
            next_part += parts.len();
            (last.parts.end, last.shards.end, last.work) = (next_part, place + 1, last.work + total);
            continue;
        }
        let pieces = if shard.is_healthy() { (total / limits.shard_bytes).clamp(1, spare + 1) } else { 1 };
        let (mut done, mut piece) = (0, None);
        for work in parts {
            let its_piece = Some(((done + work / 2) * pieces / (total + 1)).min(pieces - 1));
            if std::mem::replace(&mut piece, its_piece) != its_piece {
                groups.push(Group { parts: next_part..next_part, shards: place..place + 1, work: 0 });
            }
            let group = groups.last_mut().expect("the first part starts one");
            (done, next_part) = (done + work, next_part + 1);
            (group.parts.end, group.work) = (next_part, group.work + work);
        }
        spare -= pieces - 1;
    }
    groups
}

/// Whether two neighbours are better off as one, if together they are this much `work`. The last shard is where
/// new inodes go, and stays small enough to be cut again.
pub fn may_join(lower: &Shard, upper: &Shard, work: u64, shard_bytes: u64) -> bool {
    work < shard_bytes / 2 && lower.is_healthy() && upper.is_healthy() && upper.keys.end != range::all().end
}
