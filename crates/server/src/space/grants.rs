//! Gives space to a node or a helping server. A node's call that is sent again gets the same answer.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use shoal_env::Mark;
use shoal_format::accounts::Accounts;
use shoal_format::limits::{MIN_LOG_EXTENT, SECTOR};
use shoal_format::record::{Record, Refusal};
use shoal_format::wire::{Reply, SpaceCall, SpaceUse};
use shoal_format::work::SPACE_CLASSES;
use shoal_format::{ExtentSet, Incarnation};

use super::{Allocator, Loan, Need};

/// The most extents in one grant to a node.
const GRANT_EXTENTS: usize = 256;
/// Enough for a commit that deletes a few ordinary files.
const LEAST_FOR_DELETING: u64 = 8 * SECTOR;
/// How long a grant waits for the space that merges and compactions have borrowed, or are about to free.
/// It is measured in [uptime](super::uptime).
const PATIENCE: Duration = Duration::from_secs(10);
const LOOK: Duration = Duration::from_millis(50);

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
    let SpaceCall { purpose, heard, bytes, crumb, is_loan, is_last_hope } = call;
    let is_deleting = match purpose {
        SpaceUse::Data => is_loan,
        SpaceUse::Log => false,
        SpaceUse::Deleting => true,
        SpaceUse::Helping => return Err(Refusal("a node asks for a server's space".into())),
    };
    let least = crumb.clamp(SECTOR, MIN_LOG_EXTENT).next_multiple_of(SECTOR);
    let (began, env) = (allocator.uptime(), &allocator.env);
    loop {
        let need = match purpose {
            _ if is_deleting => allocator.budget().need_of_deleting(),
            SpaceUse::Data => Need::Data,
            _ => Need::Log,
        };
        let bytes = match purpose {
            SpaceUse::Deleting => share_for_deleting(allocator, need).max(least),
            _ => bytes.min(largest_grant(allocator)).max(if is_loan { SECTOR } else { MIN_LOG_EXTENT }),
        };
        let loan = Loan::new(allocator, need);
        let is_within_budget = match gather(&loan, purpose, bytes, least).await {
            Ok(space) => {
                let granted = Record::SpaceGranted { to, purpose, earlier: heard, space: space.clone() };
                return loan.spend(&space, granted).await.map(|()| Reply::Space(space));
            }
            Err(lack) => lack == Lack::AtHand,
        };
        drop(loan);
        let is_reclaiming = is_last_hope && allocator.hurry_reclaiming();
        // A deletion asks for an ordinary grant first, and shouldn't wait for one: it can have the reserve.
        // And waiting doesn't join fragments up.
        if !(is_last_hope || is_deleting)
            || !is_worth_waiting(allocator, is_deleting, is_reclaiming, began)
            || is_within_budget && least > SECTOR
        {
            env.mark(Mark::VolumeFull);
            return Ok(Reply::Full);
        }
        env.sleep(LOOK).await;
    }
}

/// Takes back what a node hasn't used of the reserve, unless that was done already.
pub async fn take_back(allocator: &Allocator, by: Incarnation, space: ExtentSet, heard: [u64; 3]) {
    let (journal, record) = (&allocator.journal, Record::SpaceReturned { by, space });
    let has_had_no_more = |accounts: &Accounts| {
        accounts
            .open(by)
            .is_ok_and(|member| member.last_grants.iter().zip(heard).all(|(had, heard)| had.0 == heard))
    };
    let _done_before = journal.enqueue_if(record, has_had_no_more, |_| ()).await;
    journal.durable(journal.ahead(|_| ()).1).await;
}

#[derive(PartialEq)]
enum Lack {
    InBudget,
    AtHand,
}

async fn gather(loan: &Loan, purpose: SpaceUse, bytes: u64, least: u64) -> Result<ExtentSet, Lack> {
    let spare = || loan.allocator.budget().spare(loan.need) / SECTOR * SECTOR;
    let is_for_long_items = loan.need == Need::Log && least > SECTOR;
    let bytes =
        if is_for_long_items { bytes.min(spare_for_long_items(&loan.allocator, least)) } else { bytes };
    let bytes = Some(bytes.min(spare())).filter(|bytes| *bytes >= least).ok_or(Lack::InBudget)?;
    let mut gathered = None;
    if purpose != SpaceUse::Data
        && bytes >= MIN_LOG_EXTENT
        && !loan.allocator.state.lock().pool.is_fragmented()
    {
        gathered = loan.gather(bytes, MIN_LOG_EXTENT, GRANT_EXTENTS).await.ok();
    }
    if gathered.is_none() {
        gathered = loan.gather(bytes, least, GRANT_EXTENTS).await.ok();
    }
    // Others may have waited for the same settlement, and been given what was spare.
    gathered.ok_or(Lack::AtHand).and_then(|space| if spare() > 0 { Ok(space) } else { Err(Lack::InBudget) })
}

/// The budget counts bytes, but an item that is longer than a sector needs one hole, of up to twice its length, when it is
/// merged. So the holes of at least `least` bytes must be enough for all that is unmerged, and for what this grant will hold.
fn spare_for_long_items(allocator: &Allocator, least: u64) -> u64 {
    let (sizes, pool) = (allocator.journal.sizes(), &allocator.state.lock().pool);
    if !pool.is_out_of_large {
        return u64::MAX;
    }
    let owed = 2 * (sizes.unmerged + sizes.middle) + pool.reserve / 2;
    pool.bytes_between(&(least..u64::MAX)).saturating_sub(owed) / 3 / SECTOR * SECTOR
}

/// Returns once a node may make changes, or there is no more hope of that.
pub async fn wait_for_room(allocator: &Allocator, is_deleting: bool) {
    let began = allocator.uptime();
    while let room = allocator.budget().room()
        && (if is_deleting { room.deleting } else { room.adding }) == 0
    {
        let is_reclaiming = !is_deleting && allocator.hurry_reclaiming();
        if !is_worth_waiting(allocator, is_deleting, is_reclaiming, began) {
            return allocator.env.mark(Mark::VolumeFull);
        }
        allocator.env.sleep(LOOK).await;
    }
}

/// For a call that only compares with what is free.
pub async fn wait_for_reclaiming(allocator: &Allocator, is_lacking: impl Fn() -> bool) {
    let until = allocator.uptime() + PATIENCE;
    while is_lacking() && allocator.hurry_reclaiming() && allocator.uptime() < until {
        allocator.env.sleep(LOOK).await;
    }
}

/// A merge holds the new pages as well as the old until it is done, and on a small volume that can be all the rest.
/// A deletion waits for as long as any work is being done, since it has no other way out. That work is no longer held.
/// It also waits out an outage, or its node would use up its tries while no work can be done.
fn is_worth_waiting(allocator: &Allocator, is_deleting: bool, is_reclaiming: bool, since: Duration) -> bool {
    if is_deleting {
        allocator.press();
    }
    let (lent, _) = allocator.journal.ahead(|accounts| {
        accounts.members.values().filter(|member| member.is_helper).map(|member| member.grant.bytes()).sum()
    });
    let is_room_coming =
        || allocator.budget().is_room_coming(lent) && !(is_deleting && allocator.are_hosts_spent(lent));
    is_deleting && (allocator.is_at_work() || allocator.is_in_an_outage())
        || (is_reclaiming || is_room_coming()) && allocator.uptime() < since + PATIENCE
}

/// As the volume fills, grants shrink, so that little sits unused with those who have gone quiet.
fn largest_grant(allocator: &Allocator) -> u64 {
    let budget = allocator.budget();
    let share = budget.spare(Need::Data) / (8 * budget.sizes.members.max(1));
    share.min(allocator.target / 8).max(MIN_LOG_EXTENT)
}

/// A node keeps what it doesn't use, so the reserve must go round them all.
fn share_for_deleting(allocator: &Allocator, need: Need) -> u64 {
    let budget = allocator.budget();
    (budget.spare(need) / (4 * budget.sizes.members.max(1))).clamp(LEAST_FOR_DELETING, MIN_LOG_EXTENT)
        / SECTOR
        * SECTOR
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
    let most_bytes = if allocator.budget().is_short() { 0 } else { largest_grant(allocator) };
    let loan = Loan::new(allocator, Need::Helping);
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
