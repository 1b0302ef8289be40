//! Merges runs into the main tree, a shard at a time and many shards at once.
//!
//! [`schedule`] says which shard goes when, and [`plan`] which runs it takes. Any of the [`Workers`] does the job,
//! with `shoal_tree::merge`. This file checks and publishes the result, and [`damage`] deals with bad blocks.
//!
//! Invariants: no two jobs have the same shard; and a shard stays its job's until the result is durable.

mod affordable;
mod damage;
mod lending;
mod plan;
mod schedule;

use std::sync::Arc;

use parking_lot::Mutex;
use shoal_disk::{Error, Result};
use shoal_env::{Env, Instant, Mark, Signal};
use shoal_format::record::{Merge, Record, Refusal, Turnover};
use shoal_format::shard::Shard;
use shoal_format::status::ShardStatus;
use shoal_format::work::{Job, MergeJob, Merged, Product};
use shoal_format::{ExtentSet, Settings, TreeVersion};
use tracing::debug;

use self::damage::Requests;
pub use self::damage::{Quarantine, report as damage_report, try_again};
pub use self::schedule::run;
use crate::journal::Journal;
use crate::space::{Allocator, Loan, Need};
use crate::view;
use crate::workers::{Done, Links, Slot, Workers};

/// What merging is given to work with.
pub struct Tools {
    pub env: Env,
    pub settings: Settings,
    pub links: Links,
    pub published: view::Reader,
    pub journal: Arc<Journal>,
    pub allocator: Arc<Allocator>,
    pub workers: Arc<Workers>,
}

pub struct Merger {
    tools: Tools,
    requests: Mutex<Requests>,
    requested: Signal,
    wish: Mutex<Option<lending::Wish>>,
    /// As of the scheduler's last turn: each shard, and when its oldest run arrived.
    board: Mutex<Vec<(ShardStatus, Option<Instant>)>>,
}

/// Why a job wasn't published.
enum Setback {
    /// A smaller one might be.
    Failed(String),
    /// Likewise, or a larger one in which more cancels.
    NoSpace,
    /// A helping server returned something wrong, and has been dismissed.
    Rejected,
}

impl Merger {
    pub fn new(tools: Tools) -> Self {
        let (requests, requested, wish, board) = Default::default();
        Self { tools, requests, requested, wish, board }
    }

    pub fn shards(&self, now: Instant) -> Vec<ShardStatus> {
        let with_lag = |(status, oldest): &(ShardStatus, Option<Instant>)| ShardStatus {
            lag_s: oldest.map_or(0.0, |oldest| (now - oldest).as_secs_f64()),
            ..status.clone()
        };
        self.board.lock().iter().map(with_lag).collect()
    }

    /// Has the job done, and publishes the result, but not before `earliest`.
    async fn carry_out(
        &self,
        slot: Slot,
        job: MergeJob,
        based_on: TreeVersion,
        earliest: Instant,
    ) -> Result<Result<(), Setback>> {
        let (shards, runs) = (job.shards.clone(), job.runs.clone());
        match self.attempt(slot, job, based_on, earliest).await? {
            Err(Setback::Failed(why))
                if is_imbalance(&why) && self.isolate_conflicts(&shards, &runs, based_on).await? =>
            {
                Ok(Ok(()))
            }
            outcome => Ok(outcome),
        }
    }

    async fn attempt(
        &self,
        mut slot: Slot,
        job: MergeJob,
        based_on: TreeVersion,
        earliest: Instant,
    ) -> Result<Result<(), Setback>> {
        let (Tools { env, allocator, .. }, volume) = (&self.tools, self.tools.links.next());
        env.mark(Mark::MergeBegun);
        let (started, old, runs) = (env.now(), job.shards.clone(), job.runs.len());
        let loan = Arc::new(Loan::new(allocator, Need::Merging));
        let done = slot.run(Job::Merge(job), volume, &loan).await;
        if slot.is_leader() {
            // Also before the loan's space goes back: a write that isn't flushed may yet be sent again.
            volume.flush().await?;
        }
        let (Merged { shards, leaves, mut space, .. }, receipt) = match done {
            Ok(Done { product: Product::Merged(merged), receipt }) => (merged, receipt),
            Ok(_) => unreachable!("a product is of its job's kind"),
            Err(Error::NoSpace) => return Ok(Err(Setback::NoSpace)),
            Err(error @ (Error::Mismatch(_) | Error::Malformed(_))) => {
                return Ok(Err(Setback::Failed(error.to_string())));
            }
            Err(error) => return Err(error),
        };
        let (server, took) = (slot.address(), env.now() - started);
        drop(slot);

        space.helper = receipt.helper();
        if earliest > env.now() {
            env.sleep_until(earliest).await;
        }
        let (written, extents) = (space.used.bytes(), space.used.len());
        match self.publish(Merge { based_on, shards: shards.clone(), leaves }, space, &loan).await {
            Ok(()) => receipt.accept(),
            Err(Refusal(why)) if receipt.helper().is_some() => {
                receipt.reject(&why);
                return Ok(Err(Setback::Rejected));
            }
            Err(Refusal(why)) => {
                env.marks().add(Mark::Unbalanced, is_imbalance(&why).into());
                return Ok(Err(Setback::Failed(why)));
            }
        }
        note_outcome(env, &old, &shards, written);
        let (work, middle) =
            shards.iter().fold((0, 0), |sum, it| (sum.0 + it.work, sum.1 + middle_bytes(it)));
        let (first, shards) = (old[0].keys.start.ino.0, (old.len(), shards.len()));
        let (all, cpu_ns_so_far) = (env.now() - started, env.marks().get(Mark::MergeNanoseconds));
        debug!(first, ?shards, %server, runs, work, middle, written, extents, cpu_ns_so_far, ?took, ?all, "merged");
        Ok(Ok(()))
    }

    /// Returns once the merge is durable. It also frees the runs that no shard needs any longer.
    async fn publish(&self, merge: Merge, space: Turnover, loan: &Loan) -> Result<(), Refusal> {
        let journal = &self.tools.journal;
        let borrowed = if space.helper.is_none() { space.used.clone() } else { ExtentSet::default() };
        let ticket = loan.pledge(&borrowed, Record::Merged { merge, space }).await?;
        journal.durable(ticket).await;
        Ok(())
    }

    /// Publishes a change to shards that takes no reading or writing.
    async fn rearrange(&self, shards: Vec<Arc<Shard>>, based_on: TreeVersion) -> Result<Result<(), Setback>> {
        let (merge, loan) = (
            Merge { based_on, shards, leaves: Default::default() },
            Loan::new(&self.tools.allocator, Need::Merging),
        );
        Ok(self.publish(merge, Turnover::default(), &loan).await.map_err(|Refusal(why)| Setback::Failed(why)))
    }
}

fn is_imbalance(why: &str) -> bool {
    why.contains("balance")
}

fn middle_bytes(shard: &Shard) -> u64 {
    shard.middle.map_or(0, |middle| middle.bytes)
}

fn note_outcome(env: &Env, old: &[Arc<Shard>], new: &[Arc<Shard>], written: u64) {
    let borders_lacking = |these: &[Arc<Shard>], those: &[Arc<Shard>]| {
        these.iter().filter(|this| those.iter().all(|that| that.keys.start != this.keys.start)).count() as u64
    };
    env.mark(Mark::MergeRound);
    env.marks().add(Mark::BytesMerged, written);
    env.marks().add(Mark::MiddleLevel, new.iter().any(|shard| shard.middle.is_some()).into());
    env.marks().add(Mark::ShardSplit, borders_lacking(new, old));
    env.marks().add(Mark::ShardsJoined, borders_lacking(old, new));
    damage::announce(env, old, new);
}
