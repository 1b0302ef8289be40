//! Chooses the runs that one job takes. No I/O, and no clock.
//!
//! For any key, commit order is version order. So a shard can merge any prefix of the commits, and no node is
//! asked or waited for. A job takes all that has piled up, to a budget.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use shoal_format::key::range;
use shoal_format::limits::SHARD_ALIGNMENT;
use shoal_format::record::{Run, Touch};
use shoal_format::shard::{MainTree, Shard};
use shoal_format::work::{RunShare, touch_work};
use shoal_format::{CommitNo, Ino, Key, Ptr};

/// The scheduler's copy of what is durable, so that it looks through the runs with no lock held.
#[derive(Default)]
pub struct Backlog {
    pub main: MainTree,
    pub last_commit: CommitNo,
    pub runs: VecDeque<(CommitNo, Arc<Run>)>,
    pub kept: Vec<(CommitNo, Arc<Run>)>,
}

pub struct Plan {
    /// Of the job's shards in the main tree.
    pub places: Range<usize>,
    pub runs: Vec<RunShare>,
    pub upto: CommitNo,
    /// Of the items that it takes.
    pub bytes: u64,
}

impl Backlog {
    /// The first run after `commit` that touches `shard`.
    pub fn next_for(&self, shard: &Shard, commit: CommitNo) -> Option<CommitNo> {
        self.after(commit)
            .find(|(_, run)| !run.touches_within(&shard.keys).is_empty())
            .map(|(number, _)| *number)
    }

    fn after(&self, commit: CommitNo) -> impl Iterator<Item = &(CommitNo, Arc<Run>)> {
        self.runs.range(self.runs.partition_point(|(number, _)| *number <= commit)..)
    }

    /// Plans a job for the shards at `places`, and for any neighbours that their first run ties them to.
    /// `None` if those can't all be brought to one commit within the budget.
    pub fn plan(
        &self,
        mut places: Range<usize>,
        budget: u64,
        page_bytes: u64,
        retry: &[Ptr],
    ) -> Option<Plan> {
        'widened: loop {
            let shards = &self.main.shards[places.clone()];
            let keys = shards[0].keys.start.clone()..shards[shards.len() - 1].keys.end.clone();
            let behind: Vec<_> =
                shards.iter().flat_map(|it| shoal_tree::able_to_catch_up(it, retry)).collect();
            let throughs = || shards.iter().map(|shard| shard.through);
            let oldest = throughs().chain(behind.iter().map(|(_, point)| *point)).min()?;

            let (mut runs, mut upto, mut bytes, mut cost) = (Vec::new(), self.last_commit, 0, 0);
            for (number, run) in self.kept.iter().filter(|_| !behind.is_empty()).chain(self.after(oldest)) {
                let is_new = |touch: &Touch| *number > self.main.shard_of(&touch.keys.start).through;
                let is_awaited = |touch: &Touch| {
                    behind.iter().any(|(keys, at)| at < number && range::overlap(keys, &touch.keys))
                };
                let touches =
                    run.touches_within(&keys).iter().filter(|touch| is_new(touch) || is_awaited(touch));
                let touches: Arc<[Touch]> = touches.cloned().collect();
                let crossing =
                    touches.iter().find(|touch| is_new(touch) && !range::covers(&keys, &touch.keys));
                if let Some(crossing) = crossing.filter(|_| runs.is_empty()) {
                    let others = self.main.places_of(&crossing.keys);
                    places = places.start.min(others.start)..places.end.max(others.end);
                    continue 'widened;
                }
                let its_bytes: u64 = touches.iter().map(|touch| touch.bytes).sum();
                cost += its_bytes + touches.len() as u64 * touch_work(page_bytes);
                if crossing.is_some() || cost > budget && !runs.is_empty() {
                    upto = CommitNo(number.0 - 1);
                    break;
                }
                bytes += its_bytes;
                runs.extend((!touches.is_empty()).then_some(RunShare {
                    commit: *number,
                    root: run.root,
                    touches,
                }));
            }
            // A shard that stopped short of its neighbour would be left with all its keys behind.
            let keeps_up = throughs().all(|through| upto >= through) || throughs().min() == throughs().max();
            return keeps_up.then_some(Plan { places, runs, upto, bytes });
        }
    }
}

/// Cuts the inodes that have been given out, but that the last shard has never held, into at most `most` new
/// shards of at least `width`. That spreads new files over the servers. `None` if there are too few.
pub fn cut_last(last: &Shard, next_ino: Ino, width: u64, most: u64, work: u64) -> Option<Vec<Arc<Shard>>> {
    let first = last.end.0.max(last.keys.start.ino.0 + width).next_multiple_of(SHARD_ALIGNMENT);
    let given = next_ino.0.checked_sub(first).filter(|_| most > 0)?;
    let width = width.max(given / most + 1).next_multiple_of(SHARD_ALIGNMENT);
    let (mut rest, mut shards) = (last.clone(), Vec::new());
    for at in (first..=next_ino.0).step_by(width as usize).map(Ino) {
        debug_assert!(rest.keys.contains(&Key::inode(at)));
        let upper = Shard { work, ..rest.split_off(at) };
        shards.push(std::mem::replace(&mut rest, upper).into());
    }
    shards.push(rest.into());
    Some(shards)
}
