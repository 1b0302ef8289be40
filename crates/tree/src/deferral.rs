//! Decides which changes wait in a shard's middle level, rather than have their leaf rewritten now.
//!
//! Rewriting a leaf costs a page, however little changes in it. Waiting costs the changes' own bytes in every
//! merge, since each takes the whole level in and writes a new one. If a leaf gets `r` bytes of changes in a
//! merge, the sum is least when it is rewritten at `sqrt(2 × page × r)` bytes. That is the whole rule, and `r`
//! is measured among the leaves of one parent, in the merge itself. So the level appears where it pays, and
//! drains when the changes stop.
//!
//! Names and inodes are measured apart. New names go where the last ones went, so `r` is shared among the leaves
//! that have some. A retag is no likelier to hit one leaf than its neighbour, so `r` is shared among them all.
//!
//! A leaf is freed only once its merge is published. So a job may rewrite no more of them than there is space for, and the
//! changes for the rest wait too.

use std::cmp::Reverse;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use shoal_format::Ptr;
use shoal_format::settings::Deferral;
use shoal_format::shard::Middle;
use shoal_format::work::MergeLimits;

/// Inodes begin to wait only where so many changes will gather for a leaf, since every search must then look in the
/// shard's middle level too. Once searches pay for that, a smaller gain is worth having.
const GATHERED_TO_BEGIN: f64 = 4.0;
const GATHERED_TO_GO_ON: f64 = 2.0;
/// Among thousands of parents, some get twice their share of changes by chance. So the count that begins the waiting
/// under one must be enough by this many standard deviations.
const DEVIATIONS: f64 = 2.0;

/// A leaf that has less than a page of changes.
#[derive(Default)]
pub struct Candidate {
    /// Among its parent's children.
    pub place: usize,
    pub bytes: usize,
    /// Of those changes that come from runs, and not from the old middle level.
    pub new_bytes: usize,
    pub new_count: usize,
    pub has_only_names: bool,
}

pub struct Policy {
    deferral: Deferral,
    page_bytes: usize,
    least_gathered: f64,
    /// The chance that a leaf may wait at all, which keeps the level to its size.
    room: f64,
    /// The chance that a leaf whose changes have stopped coming is rewritten in this merge, and not a later one.
    drain: f64,
    salt: u64,
    /// How many more candidates may be rewritten, by all parts of the job together.
    leaves_left: AtomicU64,
}

impl Policy {
    pub fn new(old: Option<Middle>, limits: &MergeLimits, most_leaves: u64) -> Self {
        let share = |most: u64, had: u64| most as f64 / had.max(1) as f64;
        let inodes_wait = old.is_some_and(|old| !old.has_only_names);
        Self {
            least_gathered: if inodes_wait { GATHERED_TO_GO_ON } else { GATHERED_TO_BEGIN },
            deferral: limits.deferral,
            page_bytes: limits.page_bytes as usize,
            room: share(limits.middle_bytes, old.map_or(0, |old| old.bytes)),
            drain: share(limits.idle_leaves, old.map_or(0, |old| old.leaves)),
            salt: old.map_or(0, |old| old.root.sum),
            leaves_left: most_leaves.into(),
        }
    }

    /// Whether a leaf with so many bytes of changes is a candidate.
    pub fn is_little(&self, bytes: usize) -> bool {
        (1..self.page_bytes).contains(&bytes)
    }

    /// The places, in order, of the candidates that are to wait. `parent` has `children` leaves in all.
    pub fn choose(&self, parent: Ptr, children: usize, candidates: &[Candidate]) -> Vec<usize> {
        let [for_inodes, for_names] = [false, true].map(|names| {
            let alike = || candidates.iter().filter(move |leaf| leaf.has_only_names == names);
            let (bytes, count) =
                alike().fold((0, 0), |sum, leaf| (sum.0 + leaf.new_bytes, sum.1 + leaf.new_count));
            let each = bytes as f64 / count.max(1) as f64;
            // One change is no sign of more to come, so it isn't counted.
            let rate = (bytes as f64 - each) / if names { alike().count().max(1) } else { children } as f64;
            let best = (2.0 * self.page_bytes as f64 * rate).sqrt();
            let has_begun = alike().any(|leaf| leaf.bytes > leaf.new_bytes);
            let sure_share =
                if has_begun { 1.0 } else { (1.0 - DEVIATIONS / (count as f64).sqrt()).max(0.0) };
            if names || best * sure_share.sqrt() >= self.least_gathered * each { best } else { 0.0 }
        });
        let waits = |leaf: &&Candidate| {
            let mixed =
                (parent.sum ^ self.salt).wrapping_add(leaf.place as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let chance = (mixed >> 40) as f64 / f64::from(1 << 24);
            let is_too_early = (leaf.bytes as f64) < if leaf.has_only_names { for_names } else { for_inodes };
            let is_left_for_later = leaf.new_count == 0 && 1.0 - chance > self.drain;
            let is_worth_it = match self.deferral {
                Deferral::Never => false,
                Deferral::ByCost => is_too_early || is_left_for_later,
                Deferral::Always => true,
            };
            chance < self.room && is_worth_it
        };
        let (waiting, mut due): (Vec<_>, Vec<_>) = candidates.iter().partition(waits);
        let take = |left: u64| Some(left.saturating_sub(due.len() as u64));
        let allowed = self.leaves_left.fetch_update(Relaxed, Relaxed, take).expect("it always changes");
        due.sort_by_key(|leaf| Reverse(leaf.bytes));
        let put_off = due.into_iter().skip(allowed as usize);
        let mut places = Vec::from_iter(waiting.into_iter().chain(put_off).map(|leaf| leaf.place));
        places.sort_unstable();
        places
    }
}
