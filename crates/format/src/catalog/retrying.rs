//! A snapshot's catalog as its readers see it.
//!
//! The image lists the blocks that read wrongly when it was made, and no merge will ever take one off that list. But it has all
//! that such a merge would need: the block itself, and the runs that were kept. So a reader tries them.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::Catalog;
use crate::shard::{Damage, Middle, Place, Shard};
use crate::{CommitNo, KeyRange, Ledger};

impl Catalog {
    /// Only for looking keys up. Shards are cut at the borders of their damage, so several may share one tree.
    #[must_use]
    pub fn retrying_damage(mut self) -> Self {
        if self.main.is_healthy() {
            return self;
        }
        let mut shards = Vec::new();
        for shard in &*self.main.shards {
            let ranges = shard.unreadable().chain([&shard.keys]);
            let borders = BTreeSet::from_iter(ranges.flat_map(|keys| [&keys.start, &keys.end]));
            for (&start, &end) in borders.iter().zip(borders.iter().skip(1)) {
                let whole = Shard { through: self.main.merge_point(shard), ..Shard::clone(shard) };
                shards.push(Arc::new(retrying(whole, start.clone()..end.clone())));
            }
        }
        (self.main.shards, self.main.floor) = (shards.into(), CommitNo(0));
        self.runs = self.kept.drain(..).chain(self.runs.drain(..)).collect();
        self
    }
}

/// No damage begins or ends within `keys`.
fn retrying(shard: Shard, keys: KeyRange) -> Shard {
    let mut shard = shard.narrowed(keys);
    let middles = Vec::from_iter(shard.damage.iter().filter(|damage| damage.place == Place::Middle));
    match middles[..] {
        // No runs were kept for these keys.
        _ if shard.damage.iter().any(|damage| damage.is_given_up) => return shard,
        [] => {}
        // Nothing has been merged into these keys since, so later middle levels lack them.
        [&Damage { block: root, .. }] => {
            shard.middle =
                Some(Middle { root, owed: Ledger::default(), bytes: 0, leaves: 0, has_only_names: false })
        }
        _ => return shard,
    }
    shard.through = shard.behind.pop().map_or(shard.through, |(_, point)| point);
    shard.damage.clear();
    shard
}
