//! The leader's part in a repair. It keeps nothing in memory, so a new leader can be given any [`Stage`] again.

use shoal_disk::Error;
use shoal_env::Mark;
use shoal_format::catalog::Catalog;
use shoal_format::features::REPAIR;
use shoal_format::record::Record;
use shoal_format::repair::{Stage, is_within};
use shoal_format::wire::{Notice, Objection};
use shoal_format::{Incarnation, Ino, KeyRange};
use tracing::warn;

use crate::members::Posted;
use crate::merge::Quarantine;
use crate::pace::Work;
use crate::sessions::Parts;
use crate::{compact, space};

const MORE_DAMAGE: &str = "the damage has changed since it was listed; run the command again";

fn refuse<T>(why: &str) -> Result<T, Objection> {
    Err(Objection { why: why.into(), may_pass: false })
}

/// A long read can meet a block that has been reused.
fn object(error: impl Into<Error>) -> Objection {
    let error = error.into();
    Objection { may_pass: error != Error::NoSpace, why: error.to_string() }
}

/// `by` holds the lock that keeps other repairs out, unless it has been fenced.
pub async fn obey(parts: &Parts, by: Incarnation, stage: Stage) -> Result<(), Objection> {
    let _turn = parts.turn_to_repair.lock().await;
    let (is_member, all_so_far) = parts.journal.ahead(|accounts| accounts.open(by).is_ok());
    parts.journal.durable(all_so_far).await;
    match stage {
        _ if !is_member => refuse("this repair has been cut off; run the command again"),
        Stage::Examine(keys) => {
            parts.merger.examine(keys);
            parts.merge_all().await
        }
        Stage::Quarantine(listed) => parts.quarantine(&listed).await,
        Stage::Release => parts.release().await,
    }
}

impl Parts {
    fn catalog<T>(&self, look: impl FnOnce(&Catalog) -> T) -> T {
        look(&self.published.read().state.catalog)
    }

    async fn merge_all(&self) -> Result<(), Objection> {
        let last = self.catalog(|catalog| catalog.last_commit);
        while !self.merger.hurry(last) {
            if self.allocator.holds_back(Work::Merging) {
                return refuse("merging is held, or the volume is read-only; see `shoal status`");
            }
            self.env.sleep(self.settings.heartbeat / 4).await;
        }
        Ok(())
    }

    async fn quarantine(&self, listed: &[KeyRange]) -> Result<(), Objection> {
        // The repair has taken those keys' locks, so a silent node has no changes to them.
        for notice in [Notice::Quotas, Notice::Commit { is_binding: false }] {
            let post =
                |roster: &mut _| Posted::new(&self.members, roster, Incarnation(0), Ino::VOLUME, notice);
            self.members.with_roster(post).answered().await;
        }
        self.merge_all().await?;
        let catalog = self.catalog(Catalog::clone);
        let in_doubt = shoal_tree::keys_in_doubt(&self.volume, &catalog).await.map_err(object)?;
        if !is_within(&in_doubt, listed) || self.merger.has_any_come_back().await.map_err(object)? {
            return refuse(MORE_DAMAGE);
        }
        self.journal.append(Record::FeatureOn { name: REPAIR.into() }).await.map_err(object)?;
        warn!(event = "repair_begun", "letting go of the damaged blocks, for a repair");
        self.merger.change_quarantine(Quarantine::Begin(in_doubt)).await;
        self.merge_all().await
    }

    async fn release(&self) -> Result<(), Objection> {
        // From here on every merge balances.
        self.merge_all().await?;
        if self.catalog(|catalog| catalog.main.is_healthy()) {
            return Ok(());
        } else if !self.catalog(|catalog| catalog.main.is_whole()) {
            return refuse(MORE_DAMAGE);
        }
        compact::rebuild_after_loss(&self.compactor).await.map_err(object)?;
        self.accountant.recount().await.map_err(object)?;
        space::free_leaks(&self.allocator, &self.volume, &self.published).await.map_err(object)?;
        self.merger.change_quarantine(Quarantine::End).await;
        self.env.mark(Mark::Repaired);
        warn!(event = "repaired", "the repair is complete");
        Ok(())
    }
}
