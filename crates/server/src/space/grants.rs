//! Gives space to a node, a helping server or a checkpoint. A node's call that is sent again gets the same answer.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use shoal_disk::Error;
use shoal_env::Mark;
use shoal_format::limits::{MIN_LOG_EXTENT, SECTOR};
use shoal_format::record::{Record, Refusal, Turnover};
use shoal_format::wire::{Reply, SpaceCall, SpaceUse};
use shoal_format::work::SPACE_CLASSES;
use shoal_format::{ExtentSet, Incarnation};
use tracing::warn;

use super::{Allocator, Loan, Need};

/// The most extents in one grant to a node.
const GRANT_EXTENTS: usize = 256;
/// How long a grant waits for the space that merges and compactions have borrowed.
const PATIENCE: Duration = Duration::from_secs(10);

/// Grants a node space, journalled before the node hears of it.
pub async fn grant(allocator: &Arc<Allocator>, to: Incarnation, call: SpaceCall) -> Result<Reply, Refusal> {
    if let Some(reply) = unheard(allocator, to, call).await {
        return Ok(reply);
    }
    match grant_anew(allocator, to, call).await {
        // The same call, on an earlier connection, may have got there first.
        Err(refusal) => unheard(allocator, to, call).await.ok_or(refusal),
        granted => granted,
    }
}

/// A grant whose reply was lost would otherwise be of use to nobody until the node leaves.
async fn unheard(allocator: &Allocator, to: Incarnation, call: SpaceCall) -> Option<Reply> {
    let (space, ticket) = allocator.journal.ahead(|accounts| {
        let (count, last) = &accounts.open(to).ok()?.last_grants[call.purpose as usize];
        (*count > call.heard).then(|| last.clone())
    });
    let reply = Reply::Space(space?);
    allocator.env.mark(Mark::DuplicateGrant);
    allocator.journal.durable(ticket).await;
    Some(reply)
}

async fn grant_anew(allocator: &Arc<Allocator>, to: Incarnation, call: SpaceCall) -> Result<Reply, Refusal> {
    let SpaceCall { purpose, heard, bytes, crumb, is_loan } = call;
    let need = match purpose {
        SpaceUse::Data if is_loan => Need::Deleting,
        SpaceUse::Data => Need::Data,
        SpaceUse::Log => Need::Log,
        SpaceUse::Deleting => Need::Deleting,
        SpaceUse::Helping => return Err(Refusal("a node asks for a server's space".into())),
    };
    let loan = Loan::new(allocator, need);
    let bytes = bytes.min(largest_grant(allocator)).max(if is_loan { SECTOR } else { MIN_LOG_EXTENT });
    let least = crumb.clamp(SECTOR, MIN_LOG_EXTENT).next_multiple_of(SECTOR);
    let mut gathered = Err(Error::NoSpace);
    if purpose != SpaceUse::Data && !allocator.state.lock().pool.is_fragmented() {
        gathered = loan.gather(bytes, MIN_LOG_EXTENT, GRANT_EXTENTS).await;
    }
    if gathered.is_err() {
        gathered = loan.gather(bytes, least, GRANT_EXTENTS).await;
    }
    let deadline = allocator.env.now() + PATIENCE;
    while gathered.is_err() && least == SECTOR && is_only_in_use(allocator) && allocator.env.now() < deadline
    {
        allocator.env.sleep(PATIENCE / 200).await;
        gathered = loan.gather(bytes, least, GRANT_EXTENTS).await;
    }
    let Ok(space) = gathered else {
        allocator.env.mark(Mark::VolumeFull);
        return Ok(Reply::Full);
    };
    loan.spend(&space, Record::SpaceGranted { to, purpose, earlier: heard, space: space.clone() }).await?;
    Ok(Reply::Space(space))
}

/// Whether there is plenty of free space that the pool will soon have. A merge holds the new pages as well as the
/// old until it is done, and on a small volume that can be all the rest.
fn is_only_in_use(allocator: &Allocator) -> bool {
    let (free, _) = allocator.journal.ahead(|accounts| accounts.free_bytes());
    free > allocator.reserve + allocator.reserve / 2
}

/// As the volume fills, grants shrink, so that little sits unused with those who have gone quiet.
fn largest_grant(allocator: &Allocator) -> u64 {
    let (free, members) =
        allocator.journal.ahead(|accounts| (accounts.free_bytes(), accounts.members.len())).0;
    let share = free.saturating_sub(allocator.reserve) / (8 * members.max(1) as u64);
    share.min(allocator.target / 8).max(MIN_LOG_EXTENT)
}

/// The lengths of the extents in one of the [`SPACE_CLASSES`].
pub fn class_lengths(class: usize) -> Range<u64> {
    SPACE_CLASSES[class]..SPACE_CLASSES.get(class + 1).copied().unwrap_or(u64::MAX)
}

/// Takes back a helping server's `excess`, and grants it what is at hand of the `bytes` that it wants of each class.
pub async fn restock(
    allocator: &Arc<Allocator>,
    to: Incarnation,
    bytes: [u64; SPACE_CLASSES.len()],
    excess: ExtentSet,
) -> Result<ExtentSet, Refusal> {
    let (journal, purpose) = (&allocator.journal, SpaceUse::Helping);
    if !excess.is_empty() {
        journal.enqueue(Record::SpaceReturned { by: to, space: excess }, |_| ()).await?;
    }
    let (loan, most_bytes) = (Loan::new(allocator, Need::Helping), largest_grant(allocator));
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

/// Replaces a checkpoint area with one of about `bytes`. If there is no room, it only waits for `pause`.
pub async fn grow_checkpoint_area(
    allocator: Arc<Allocator>,
    area: usize,
    old: ExtentSet,
    bytes: u64,
    pause: Duration,
) -> shoal_disk::Result<()> {
    let loan = Loan::new(&allocator, Need::Checkpoint);
    match loan.gather(bytes, MIN_LOG_EXTENT, usize::MAX).await {
        Ok(used) if used.bytes() >= bytes / 2 => {
            let space = Turnover::from_pool(used.clone(), old);
            Ok(loan.spend(&used, Record::CheckpointGrown { area, space }).await?)
        }
        Ok(_) | Err(Error::NoSpace) => {
            warn!("no room for a larger checkpoint; commits will stall unless files are deleted");
            drop(loan);
            allocator.env.sleep(pause).await;
            Ok(())
        }
        Err(error) => Err(error),
    }
}
