//! What an operator can change while the cluster runs. Asking twice is harmless, so whoever gets no
//! answer just asks the next leader.

use shoal_env::Mark;
use shoal_format::Incarnation;
use shoal_format::accounts::Standing;
use shoal_format::record::Record;
use shoal_format::wire::{Objection, Order};
use tracing::warn;

use crate::leader::Leader;

/// Returns once the change is complete and durable.
pub async fn obey(leader: &Leader, order: Order) -> Result<(), Objection> {
    match order {
        Order::Evict(who) => evict(leader, who).await,
        Order::GiveUp(blocks) => {
            leader.merger.give_up(&blocks).await;
            Ok(())
        }
        Order::AddDisk { address, serial } => leader.offers.make(address, serial).await,
    }
}

/// The node may be alive and trusting its locks. So this only ends its heartbeats, and `members` fences it
/// like any other whose lease is over.
async fn evict(leader: &Leader, who: Incarnation) -> Result<(), Objection> {
    // It has no lease to run out, so we would wait for ever.
    if leader.journal.ahead(|accounts| accounts.open(who).is_ok_and(|member| member.is_helper)).0 {
        let why = format!("incarnation {who} is a helping server, and not a node; stop that server instead");
        return Err(Objection { why, may_pass: false });
    }
    leader
        .journal
        .append(Record::Evicted { who })
        .await
        .map_err(|why| Objection { why: why.0, may_pass: false })?;
    warn!(incarnation = %who, "evicting a node");
    leader.env.mark(Mark::EvictionBegun);
    let standing = || leader.published.read().state.accounts.members.get(&who).map(|member| member.standing);
    while standing().is_some_and(|standing| standing != Standing::Fenced) {
        leader.env.sleep(leader.settings.heartbeat / 4).await;
    }
    Ok(())
}
