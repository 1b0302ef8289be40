//! Gives a node space. A call that is sent again gets the same answer.

use std::sync::Arc;

use shoal_env::Mark;
use shoal_format::Incarnation;
use shoal_format::limits::{MIN_LOG_EXTENT, SECTOR};
use shoal_format::record::{Record, Refusal};
use shoal_format::wire::{Reply, SpaceCall, SpaceUse};

use super::{Loan, Need};
use crate::leader::Leader;

/// The most extents in one grant to a node.
const GRANT_EXTENTS: usize = 256;

/// Grants a node space, journalled before the node hears of it.
pub async fn grant(leader: &Arc<Leader>, to: Incarnation, call: SpaceCall) -> Result<Reply, Refusal> {
    if let Some(reply) = unheard(leader, to, call).await {
        return Ok(reply);
    }
    match grant_anew(leader, to, call).await {
        // The same call, on an earlier connection, may have got there first.
        Err(refusal) => unheard(leader, to, call).await.ok_or(refusal),
        granted => granted,
    }
}

/// A grant whose reply was lost would otherwise be of use to nobody until the node leaves.
async fn unheard(leader: &Leader, to: Incarnation, call: SpaceCall) -> Option<Reply> {
    let (space, ticket) = leader.journal.ahead(|accounts| {
        let (count, last) = &accounts.open(to).ok()?.last_grants[call.purpose as usize];
        (*count > call.heard).then(|| last.clone())
    });
    let reply = Reply::Space(space?);
    leader.env.mark(Mark::DuplicateGrant);
    leader.journal.durable(ticket).await;
    Some(reply)
}

async fn grant_anew(leader: &Arc<Leader>, to: Incarnation, call: SpaceCall) -> Result<Reply, Refusal> {
    let SpaceCall { purpose, heard, bytes, crumb } = call;
    // As the volume fills, grants shrink, so that little sits unused in nodes that have gone quiet.
    let (free, members) = leader.journal.ahead(|accounts| (accounts.free_bytes(), accounts.members.len())).0;
    let share = free.saturating_sub(leader.treasury.reserve) / (8 * members.max(1) as u64);
    let need = match purpose {
        SpaceUse::Data => Need::Data,
        SpaceUse::Log => Need::Log,
        SpaceUse::Deleting => Need::Deleting,
    };
    let loan = Loan::new(leader, need);
    let bytes = bytes.min(share).min(leader.treasury.target / 8).max(MIN_LOG_EXTENT);
    let mut gathered = loan.gather(bytes, GRANT_EXTENTS).await;
    if gathered.is_err() && need == Need::Deleting {
        let least = crumb.clamp(SECTOR, MIN_LOG_EXTENT).next_multiple_of(SECTOR);
        gathered = loan.gather_pieces(MIN_LOG_EXTENT, least, GRANT_EXTENTS).await;
    }
    let Ok(space) = gathered else {
        leader.env.mark(Mark::VolumeFull);
        return Ok(Reply::Full);
    };
    loan.spend(&space, Record::SpaceGranted { to, purpose, earlier: heard, space: space.clone() }).await?;
    Ok(Reply::Space(space))
}
