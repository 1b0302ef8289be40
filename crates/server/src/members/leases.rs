//! When a node's lease is surely over, although leaders may have been started with different ones.
//!
//! A node keeps a lease from one leader under the next, and so does its kernel. So the volume's accounts
//! hold a bound, with this invariant: *no lease that may still be running is longer than the bound.* A leader
//! raises it before it gives a lease. It lowers it to its own only once its predecessors' are all over.

use std::time::Duration;

use shoal_disk::Result;
use shoal_env::{Env, Instant, Mark};
use shoal_format::Incarnation;
use shoal_format::accounts::Accounts;
use shoal_format::record::Record;
use tracing::info;

use crate::journal::Journal;

#[derive(Clone, Copy)]
pub struct Leases {
    /// What this leader gives.
    own: Duration,
    /// The volume's bound when this leader took over.
    inherited: Duration,
    /// Every lease from an earlier leader was asked for before this.
    took_lead: Instant,
    /// Incarnations from this one on have known no earlier leader.
    first_newcomer: Incarnation,
}

/// The slack is for clocks that run at different rates.
pub fn with_slack(lease: Duration) -> Duration {
    lease.saturating_add(lease / 8)
}

impl Leases {
    pub fn new(accounts: &Accounts, own: Duration, took_lead: Instant) -> Self {
        Self { own, inherited: accounts.longest_lease, took_lead, first_newcomer: accounts.next_incarnation }
    }

    /// When the last lease of `who` ends, if each is taken to last `stretch` of its length.
    pub fn end(&self, who: Incarnation, last_heard: Instant, stretch: fn(Duration) -> Duration) -> Instant {
        let ours = last_heard + stretch(self.own);
        if who < self.first_newcomer { ours.max(self.took_lead + stretch(self.inherited)) } else { ours }
    }

    /// No node may be welcomed until this has returned.
    pub async fn raise_bound(&self, journal: &Journal) -> Result<()> {
        if self.own > self.inherited {
            self.record_own(journal).await?;
        }
        Ok(())
    }

    /// Spares our successor a wait for leases that nobody has any more.
    pub async fn lower_bound(&self, env: &Env, journal: &Journal) -> Result<()> {
        if self.own < self.inherited {
            info!(lease = ?self.inherited, "nodes that were members before may still have a longer lease");
            env.sleep(self.took_lead + with_slack(self.inherited) - env.now()).await;
            self.record_own(journal).await?;
            env.mark(Mark::LeaseShortened);
        }
        Ok(())
    }

    async fn record_own(&self, journal: &Journal) -> Result<()> {
        journal.append(Record::LongestLease { length: self.own }).await?;
        info!(event = "lease_changed", lease_s = self.own.as_secs_f64(), "the volume's lease has changed");
        Ok(())
    }
}
