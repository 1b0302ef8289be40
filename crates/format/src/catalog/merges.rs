//! Judges a merge against the catalog, and works out what follows from it.
//!
//! Nothing that the merge says is taken on trust if the catalog can tell: which shards it replaces, what the
//! runs added to their ledger, and which runs are no longer needed.

use std::sync::Arc;

use super::Catalog;
use crate::key::range;
use crate::record::{Merge, Refusal, Run, require};
use crate::shard::{self, MainTree, Shard};
use crate::{CommitNo, ExtentSet, Ledger};

/// What a merge does to the catalog.
pub struct Effect {
    main: MainTree,
    /// How many of the oldest runs every shard has now passed.
    passed: usize,
    kept: Vec<(CommitNo, Arc<Run>)>,
    merged_bytes: u64,
    held_back: Ledger,
    /// The space of the runs that are no longer needed. No record lists it, since there can be any number of them.
    pub freed: ExtentSet,
}

impl Catalog {
    pub fn effect_of(&self, merge: &Merge) -> Result<Effect, Refusal> {
        let Merge { based_on, shards: new, leaves } = merge;
        let keys = shard::span(new).filter(|_| shard::are_sound(new));
        let keys = keys.ok_or_else(|| Refusal("a merge's shards are out of order".into()))?;
        let places = self.main.places_of(&keys);
        let old = &self.main.shards[places.clone()];
        require!(shard::span(old).as_ref() == Some(&keys), "a merge's shards replace only part of one");
        require!(
            old.iter().all(|shard| shard.version <= *based_on),
            "a merge is of shards that have changed"
        );
        let through = new[0].through;
        require!(
            through <= self.last_commit
                && new.iter().all(|shard| shard.through == through)
                && old.iter().all(|shard| shard.through <= through),
            "a merge through commit {through} is out of order"
        );

        let (mut added, mut merged_bytes) = (Ledger::default(), 0);
        let oldest = old.iter().map(|shard| shard.through).min().unwrap_or(through);
        for (number, run) in self.runs_after(oldest).take_while(|(number, _)| *number <= through) {
            for touch in run.touches_within(&keys) {
                if *number > self.main.shard_of(&touch.keys.start).through {
                    require!(
                        range::covers(&keys, &touch.keys),
                        "a merge takes part of a range of run {number}"
                    );
                    added += touch.ledger;
                    merged_bytes += touch.bytes;
                }
            }
        }

        let version = self.main.version.next();
        let stamped = new.iter().map(|shard| Arc::new(Shard { version, ..Shard::clone(shard) }));
        let (before, after) = (&self.main.shards[..places.start], &self.main.shards[places.end..]);
        let shards = before.iter().cloned().chain(stamped).chain(after.iter().cloned()).collect();
        let mut main = MainTree { version, floor: self.main.floor, shards };

        let owed = |shards: &[Arc<Shard>]| shards.iter().flat_map(|it| it.middle).map(|it| it.owed).sum();
        let missing = added + owed(old) - owed(new) - *leaves;
        let is_healthy = old.iter().chain(new).all(|shard| shard.is_healthy());
        require!(missing == Ledger::default() || !is_healthy, "a merge's ledger doesn't balance");
        let held_back = self.held_back + missing;
        require!(
            held_back == Ledger::default() || !main.is_healthy(),
            "the ledger doesn't balance once the damage has passed"
        );

        let passed = self.runs.iter().take_while(|(number, run)| is_passed(&main, *number, run)).count();
        main.floor = self.runs.get(passed).map_or(self.last_commit, |(number, _)| CommitNo(number.0 - 1));
        let (kept, done): (Vec<_>, Vec<_>) = (self.kept.iter().chain(self.runs.range(..passed)).cloned())
            .partition(|(number, run)| main.shards.iter().any(|shard| is_awaited(shard, *number, run)));
        let freed = done.iter().flat_map(|(_, run)| run.space.iter()).collect();
        Ok(Effect { main, passed, kept, merged_bytes, held_back, freed })
    }

    pub(super) fn take_effect(&mut self, effect: Effect) {
        self.runs.drain(..effect.passed);
        self.unmerged_bytes -= effect.merged_bytes;
        (self.main, self.kept, self.held_back) = (effect.main, effect.kept, effect.held_back);
    }
}

fn is_passed(main: &MainTree, number: CommitNo, run: &Run) -> bool {
    main.shards.iter().all(|shard| shard.through >= number || run.touches_within(&shard.keys).is_empty())
}

/// Whether the run has changes to keys that damage has kept behind it.
fn is_awaited(shard: &Shard, number: CommitNo, run: &Run) -> bool {
    shard.behind.iter().any(|(keys, point)| *point < number && !run.touches_within(keys).is_empty())
}
