//! Frees the space that nothing leads to: lost pages, and the data of lost items.
//!
//! It is freed like any other, so snapshots keep what they use of it. Such space stays as it is whatever writers do,
//! so any one state tells it, and nobody waits while that is read.

use shoal_disk::{Error, Result, Volume};
use shoal_format::record::Record;
use shoal_format::repair::Correction;
use shoal_format::snapshot::{HeldTree, Snapshot, Step};
use tracing::error;

use super::Allocator;
use super::free_tree::most_at_once;
use super::keeper::{READS, claims_of_tree, is_damage};
use super::rebuild::{claims, gaps};
use crate::view;

/// One bad read isn't enough.
pub async fn is_damaged(volume: &Volume, tree: HeldTree, most: usize) -> Result<bool> {
    for _ in 0..READS {
        match claims_of_tree(volume, tree, most).await {
            Err(why) if is_damage(&why) => {}
            read => return read.map(|_| false),
        }
    }
    Ok(true)
}

pub async fn free_leaks(allocator: &Allocator, volume: &Volume, published: &view::Reader) -> Result<()> {
    let (_alone, _pin) = (allocator.finding_leaks.lock().await, allocator.pin());
    let (state, most) = (published.read().state.clone(), most_at_once(allocator));
    let snapshots = state.snapshots();
    let mut is_any_unlisted = snapshots.unlisted.is_some();
    for Snapshot { id, name, held, .. } in &snapshots.all {
        if is_damaged(volume, *held, most).await? {
            error!(
                "the list of what snapshot {name:?} holds is damaged; that space comes back once today's snapshots are deleted"
            );
            allocator.journal.append(Record::Snapshots(Step::Unlisted(*id))).await?;
            is_any_unlisted = true;
        }
    }
    if is_any_unlisted {
        // It can't be told from what a damaged held tree listed. Both come back once today's snapshots are gone.
        if let Some(newest) = snapshots.newest() {
            allocator.journal.append(Record::Snapshots(Step::Unlisted(newest))).await?;
        }
        return Ok(());
    }
    // The free tree first, since it changes fastest.
    let free_tree = HeldTree { root: state.accounts.free_root, bytes: state.accounts.free_tree_bytes };
    // The order is given again, and finds it rebuilt.
    let report = |_: &Error| allocator.state.lock().keeper.is_free_tree_in_doubt = true;
    let mut owned = claims_of_tree(volume, free_tree, most).await.inspect_err(report)?;
    owned.extend(claims(volume, &state, false, most).await?);
    for some in Vec::from_iter(gaps(&owned)).chunks(most) {
        allocator
            .journal
            .append(Record::Corrected(Correction::Freed(some.iter().copied().collect())))
            .await?;
    }
    Ok(())
}
