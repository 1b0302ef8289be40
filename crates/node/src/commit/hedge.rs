//! Hedged commits. Among many stores some are always slow, so a run and a chunk whose flush is late are written again on
//! another disk. The commit names whichever copy is durable first. `journal/decisions/hedged-commits.md` has the figures.
//!
//! Invariant: the other copy's space is in nobody's hands until its own flush has returned, or we are fenced. Until then
//! its writes may still land.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Either, select};
use shoal_disk::Writes;
use shoal_env::{Lane, Mark};
use shoal_format::{ExtentSet, Incarnation};

use super::logs::Logs;
use crate::Result;
use crate::bypass::Shut;
use crate::items::changes::Changes;
use crate::state::{Core, State};

/// With fewer, a slow store is likely to be one of the journal's two, for which every commit waits anyway.
const LEAST_DISKS: usize = 8;
/// A larger commit's time is mostly its transfer, which a second copy would double.
const MOST_COST: u64 = 2 << 20;
/// A flush is late after so many times the usual. So where all stores are slow, few are.
const LATE: u32 = 3;

#[derive(Default)]
pub struct Hedging {
    /// A moving average of the flushes that commits went by.
    usual: Duration,
}

impl State {
    /// File data can't be moved, since the items point to it.
    pub fn may_hedge(&self, changes: &Changes) -> bool {
        !self.settings.hedge_delay.is_zero()
            && !changes.has_had_data
            && changes.cost <= MOST_COST
            && self.can_choose_space()
            && self.life().volume.disks().count() >= LEAST_DISKS
    }
}

/// One copy, on its way to its disks.
struct Attempt {
    logs: Logs,
    disks: BTreeSet<usize>,
    /// Gives how long it took.
    flush: BoxFuture<'static, Result<Duration>>,
}

impl Attempt {
    fn new(core: &Core, (logs, writes): (Logs, Writes)) -> Self {
        let (env, began, disks) = (core.env.clone(), core.env.now(), writes.disks().clone());
        let flush = async move {
            writes.flush_alone().await?;
            Ok(env.now() - began)
        };
        Self { logs, disks, flush: flush.boxed() }
    }

    fn abandon(self, core: &Arc<Core>, who: Incarnation, patience: Duration) {
        let (Self { logs, disks, flush }, owner) = (self, Arc::downgrade(core));
        core.env.detach(Lane::Prompt, async move {
            let Ok(took) = flush.await else { return };
            let Some(core) = owner.upgrade() else { return };
            core.with(|state| {
                if state.is(who) {
                    state.return_log_space(logs.space);
                    if took >= patience {
                        state.note_slow_disks(&disks);
                    }
                }
            });
        });
    }
}

/// Gives logs of `changes` that are durable: the `first`, or those that `write` puts in other space.
pub async fn flush<F: Future<Output = Result<(Logs, Writes)>>>(
    core: &Arc<Core>,
    who: Incarnation,
    changes: &Changes,
    first: (Logs, Writes),
    write: impl FnOnce(ExtentSet) -> F,
) -> Result<Logs> {
    let patience = core.settings.hedge_delay.max(LATE * core.state.lock().commits.hedging.usual);
    let mut best = Attempt::new(core, first);
    let took = if let Ok(took) = core.env.timeout(patience, &mut best.flush).await {
        took
    } else if let Some(space) =
        core.with(|state| state.is(who).then(|| Shut::new(state).take_log_space_off(&best.disks, changes))?)
    {
        core.env.mark(Mark::CommitHedged);
        let mut other = Attempt::new(core, write(space).await?);
        let took = match select(&mut best.flush, &mut other.flush).await {
            Either::Left((took, _)) => took,
            Either::Right((took, _)) => {
                core.env.mark(Mark::HedgeWon);
                core.with(|state| state.note_slow_disks(&best.disks));
                std::mem::swap(&mut best, &mut other);
                took
            }
        };
        other.abandon(core, who, patience);
        took
    } else {
        (&mut best.flush).await
    }?;
    core.with(|state| {
        let usual = &mut state.commits.hedging.usual;
        *usual = (*usual * 7 + took.min(2 * patience)) / 8;
        if took >= patience {
            state.note_slow_disks(&best.disks);
        }
    });
    Ok(best.logs)
}
