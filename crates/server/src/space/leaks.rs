//! Frees the space that nothing leads to: lost pages, and the data of lost items.
//!
//! It is freed like any other, so snapshots keep what they use of it. Such space stays as it is whatever writers do,
//! so any one state tells it, and nobody waits while that is read.

use shoal_disk::{Result, Volume};
use shoal_format::record::Record;
use shoal_format::repair::Correction;
use shoal_format::snapshot::{HeldTree, Step};

use super::Allocator;
use super::free_tree::most_at_once;
use super::keeper::claims_of_tree;
use super::rebuild::{claims, gaps};
use crate::view;

pub async fn free_leaks(allocator: &Allocator, volume: &Volume, published: &view::Reader) -> Result<()> {
    let (_alone, _pin) = (allocator.finding_leaks.lock().await, allocator.pin());
    let (state, most) = (published.read().state.clone(), most_at_once(allocator));
    let snapshots = state.snapshots();
    if snapshots.unlisted.is_some() {
        // It can't be told from what a damaged held tree listed. Both come back once today's snapshots are gone.
        if let Some(newest) = snapshots.newest() {
            allocator.journal.append(Record::Snapshots(Step::Unlisted(newest))).await?;
        }
        return Ok(());
    }
    // The free tree first, since it changes fastest.
    let free_tree = HeldTree { root: state.accounts.free_root, bytes: state.accounts.free_tree_bytes };
    let mut owned = claims_of_tree(volume, free_tree, most).await?;
    owned.extend(claims(volume, &state, most).await?);
    for some in Vec::from_iter(gaps(&owned)).chunks(most) {
        allocator
            .journal
            .append(Record::Corrected(Correction::Freed(some.iter().copied().collect())))
            .await?;
    }
    Ok(())
}
