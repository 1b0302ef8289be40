//! What an operator can change while the cluster runs. Asking twice is harmless, so whoever gets no
//! answer just asks the next leader.

use shoal_env::Mark;
use shoal_format::Incarnation;
use shoal_format::accounts::Standing;
use shoal_format::features::FLAGS;
use shoal_format::record::Record;
use shoal_format::wire::{Objection, Order};
use tracing::warn;

use super::Parts;

/// Returns once the change is complete and durable.
pub async fn obey(parts: &std::sync::Arc<Parts>, order: Order) -> Result<(), Objection> {
    match order {
        Order::Evict(who) => evict(parts, who).await,
        Order::AllowFlags if parts.published.read().state.features.has(FLAGS) => Ok(()),
        Order::AllowFlags => {
            let turning_on = parts.journal.append(Record::FeatureOn { name: FLAGS.into() });
            turning_on.await.map_err(|why| Objection { why: why.0, may_pass: false })
        }
        Order::Keys(order) => parts.keys.obey(order).await,
        Order::Upgrade(wanted) => parts.reporter.peers.upgrade(&parts.journal, wanted).await,
        Order::RemoveDisk(leaving) => parts.reporter.remover.begin(leaving).await,
        Order::KeepDisk(disk) => parts.reporter.remover.cancel(disk).await,
        Order::Scrub => parts.reporter.scrubber.begin().await,
        Order::Repair { by, stage } => {
            let ours = parts.clone();
            parts
                .env
                .start(shoal_env::Lane::Bulk, async move { crate::repair::obey(&ours, by, stage).await })
                .await
        }
        Order::GiveUp(listed) => parts.merger.give_up(&listed).await,
        Order::AddDisk { address, serial } => parts.disk_adder.offers.make(address, serial).await,
    }
}

/// The node may be alive and trusting its locks. So this only ends its heartbeats, and `members` fences it
/// like any other whose lease is over.
async fn evict(parts: &Parts, who: Incarnation) -> Result<(), Objection> {
    // It has no lease to run out, so we would wait for ever.
    if parts.journal.ahead(|accounts| accounts.open(who).is_ok_and(|member| member.is_helper)).0 {
        let why = format!("incarnation {who} is a helping server, and not a node; stop that server instead");
        return Err(Objection { why, may_pass: false });
    }
    parts
        .journal
        .append(Record::Evicted { who })
        .await
        .map_err(|why| Objection { why: why.0, may_pass: false })?;
    warn!(incarnation = %who, "evicting a node");
    parts.env.mark(Mark::EvictionBegun);
    let standing = || parts.published.read().state.accounts.members.get(&who).map(|member| member.standing);
    while standing().is_some_and(|standing| standing != Standing::Fenced) {
        parts.env.sleep(parts.settings.heartbeat / 4).await;
    }
    Ok(())
}
