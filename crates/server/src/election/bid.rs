//! A bid for the lead, and the beats of a winner that has yet to lead.
//!
//! Standbys see a new term at once, but its winner hears of it only when the store has saved it, and then takes the other
//! disks. If it were silent through those flushes, on a slow disk each winner would be deposed by the next.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all, pending};
use futures::never::Never;
use shoal_disk::{Access, Disk, Lead, Result, Volume};
use shoal_env::Env;
use shoal_format::Term;

pub struct Winner {
    pub term: Term,
    beating: BoxFuture<'static, Never>,
}

impl Winner {
    /// Beats meanwhile on each founder that shows our term.
    pub async fn beating_through<T>(&mut self, work: impl Future<Output = T>) -> T {
        tokio::select! {
            biased;
            outcome = work => outcome,
            never = &mut self.beating => match never {},
        }
    }
}

/// `None` if the lead is no longer as it was `seen`.
pub async fn bid(
    env: &Env,
    volume: &Volume,
    address: &str,
    seen: &Lead,
    interval: Duration,
) -> Result<Option<Winner>> {
    let term = seen.term.next();
    let beats = Beats { env: env.clone(), volume: volume.clone(), address: address.into(), term, interval };
    let mut winner = Winner { term, beating: beats.on_each_founder().boxed() };
    let has_won = winner.beating_through(volume.arbiter().take_lead(term, address, Some(seen))).await?;
    Ok(has_won.then_some(winner))
}

struct Beats {
    env: Env,
    volume: Volume,
    address: String,
    term: Term,
    interval: Duration,
}

impl Beats {
    /// If we are deposed, the work that goes on beside this finds that out for itself.
    async fn on_each_founder(self) -> Never {
        let disks = Vec::from_iter(self.volume.disks());
        join_all((0..disks.len()).map(|index| self.on(index, &**disks[index]))).await;
        pending().await
    }

    async fn on(&self, index: usize, observed: &dyn Disk) -> Result<()> {
        // A rival may have won the term, and we must not beat for that one.
        loop {
            self.env.sleep(self.interval).await;
            let lead = observed.lead().await?;
            if lead.term == self.term && lead.address.as_ref() == Some(&self.address) {
                break;
            }
        }
        let Some(disk) = self.volume.reopen_founder(index, Access::Leader(self.term)).await? else {
            return Ok(());
        };
        loop {
            disk.confirm_lead().await?;
            self.env.sleep(self.interval).await;
        }
    }
}
