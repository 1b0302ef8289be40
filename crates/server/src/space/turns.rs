//! Which space the next settlement takes.
//!
//! Small pieces are freed all over the volume, so each would have a leaf of the free tree read and rewritten for itself.
//! Instead a hand goes round the addresses, some leaves at a time, and a piece waits for it. The more is freed, the more
//! pieces share a leaf, and the leader's I/O stays the same. Large extents never wait, nor does anything if the tree is small.

use shoal_disk::Volume;
use shoal_format::{DiskAddr, Extent, ExtentSet, Ptr, free};

/// In the accounts it is still resting, or still in the pool. So a new leader finds it there.
#[derive(Default)]
pub struct Waiting {
    pub rested: ExtentSet,
    pub spilled: ExtentSet,
    hand: DiskAddr,
}

impl Waiting {
    pub fn len(&self) -> usize {
        self.rested.len() + self.spilled.len()
    }

    /// Takes out up to `limit` extents of each kind, rested and spilled. If a `tree` is given, the small ones
    /// are in at most so many of its leaves.
    pub async fn take_turn(
        &mut self,
        volume: &Volume,
        tree: Option<Ptr>,
        limit: usize,
        most_leaves: usize,
    ) -> (ExtentSet, ExtentSet) {
        let mut next = [&self.rested, &self.spilled].map(|space| self.next_of(space, limit));
        let mut small = Vec::from_iter(next.iter().flatten().copied().filter(|it| !free::is_large(*it)));
        small.sort_unstable_by_key(|extent| extent.start);
        let keys = Vec::from_iter(small.iter().map(|extent| free::key_by_end(extent.start)));
        // If the tree can't be read, the settlement will find that out too, and see to it.
        if let Some(root) = tree.filter(|_| small.len() > most_leaves)
            && let Ok(leaves) = shoal_tree::leaves_of(volume, root, &keys).await
        {
            let mut placed = Vec::from_iter(small.iter().map(|extent| self.distance(*extent)).zip(leaves));
            placed.sort_unstable_by_key(|(distance, _)| *distance);
            if let Some([(too_far, _), ..]) = placed.chunk_by(|a, b| a.1 == b.1).nth(most_leaves) {
                let is_due = |extent: &Extent| free::is_large(*extent) || self.distance(*extent) < *too_far;
                next.iter_mut().for_each(|extents| extents.retain(is_due));
            }
        }
        // No more than `limit` are ever spilled and waiting, so the hand passes none of those.
        let passed = next.iter().filter_map(|extents| extents.last().filter(|last| !free::is_large(**last)));
        let last = match next[0].len() == limit {
            true => next[0].last().filter(|last| !free::is_large(**last)),
            false => passed.max_by_key(|extent| self.distance(**extent)),
        };
        self.hand = last.map_or(self.hand, |extent| extent.end());

        let [rested, spilled] = next.map(ExtentSet::from_iter);
        self.rested.remove_all(&rested);
        self.spilled.remove_all(&spilled);
        (rested, spilled)
    }

    /// The large ones, and then the others from the hand on.
    fn next_of(&self, space: &ExtentSet, limit: usize) -> Vec<Extent> {
        let small = || space.iter().filter(|extent| !free::is_large(*extent));
        let is_passed = |extent: &Extent| extent.start < self.hand;
        let in_turn = small().skip_while(is_passed).chain(small().take_while(is_passed));
        space.iter().filter(|extent| free::is_large(*extent)).chain(in_turn).take(limit).collect()
    }

    fn distance(&self, extent: Extent) -> u64 {
        extent.start.0.wrapping_sub(self.hand.0)
    }
}
