//! Gives space to a node or a helping server. A node's call that is sent again gets the same answer.

use std::ops::Range;
use std::sync::Arc;

use shoal_env::Mark;
use shoal_format::limits::{MIN_LOG_EXTENT, SECTOR};
use shoal_format::record::{Record, Refusal};
use shoal_format::wire::{Reply, SpaceCall, SpaceUse};
use shoal_format::work::SPACE_CLASSES;
use shoal_format::{ExtentSet, Incarnation};

use super::{Loan, Need, Treasury};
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
    let need = match purpose {
        SpaceUse::Data => Need::Data,
        SpaceUse::Log => Need::Log,
        SpaceUse::Deleting => Need::Deleting,
        SpaceUse::Helping => return Err(Refusal("a node asks for a server's space".into())),
    };
    let loan = Loan::new(&leader.treasury, need);
    let bytes = bytes.min(largest_grant(&leader.treasury));
    let mut gathered = loan.gather(bytes.max(MIN_LOG_EXTENT), GRANT_EXTENTS).await;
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

/// As the volume fills, grants shrink, so that little sits unused with those who have gone quiet.
fn largest_grant(treasury: &Treasury) -> u64 {
    let (free, members) =
        treasury.journal.ahead(|accounts| (accounts.free_bytes(), accounts.members.len())).0;
    let share = free.saturating_sub(treasury.reserve) / (8 * members.max(1) as u64);
    share.min(treasury.target / 8).max(MIN_LOG_EXTENT)
}

/// The lengths of the extents in one of the [`SPACE_CLASSES`].
pub fn class_lengths(class: usize) -> Range<u64> {
    SPACE_CLASSES[class]..SPACE_CLASSES.get(class + 1).copied().unwrap_or(u64::MAX)
}

/// Takes back a helping server's `excess`, and grants it what is at hand of the `bytes` that it wants of each class.
pub async fn restock(
    treasury: &Arc<Treasury>,
    to: Incarnation,
    bytes: [u64; SPACE_CLASSES.len()],
    excess: ExtentSet,
) -> Result<ExtentSet, Refusal> {
    let (journal, purpose) = (&treasury.journal, SpaceUse::Helping);
    if !excess.is_empty() {
        journal.enqueue(Record::SpaceReturned { by: to, space: excess }, |_| ()).await?;
    }
    let (loan, most_bytes) = (Loan::new(treasury, Need::Helping), largest_grant(treasury));
    let most_extents = (journal.max_record() / 128) as usize;
    let mut space = ExtentSet::default();
    for (class, bytes) in bytes.into_iter().enumerate() {
        let (lengths, bytes) = (class_lengths(class), bytes.min(most_bytes));
        space.extend(loan.borrow(|pool| pool.take_between(Need::Helping, &lengths, bytes, most_extents)));
    }
    if !space.is_empty() {
        let earlier =
            journal.ahead(|accounts| accounts.open(to).map(|it| it.last_grants[purpose as usize].0)).0?;
        loan.spend(&space, Record::SpaceGranted { to, purpose, earlier, space: space.clone() }).await?;
    }
    Ok(space)
}
