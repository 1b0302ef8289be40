//! Replaces a damaged free tree with one worked out from everything else.
//!
//! It runs in place of a settlement. Only settlements change the tree or let space be reused, so what
//! the tree should hold stays the same meanwhile, and every block of the state stays readable.
//! Writers carry on for as long as the pool lasts, and then wait. It takes a few bytes of memory for
//! each piece of the volume that is in use.

use std::sync::Arc;

use shoal_disk::recover::read_image;
use shoal_disk::{BlockWriter, Caching, Error, Packing, Result, Volume};
use shoal_env::Mark;
use shoal_format::catalog::Catalog;
use shoal_format::item::Span;
use shoal_format::record::Record;
use shoal_format::snapshot::Snapshot;
use shoal_format::state::State;
use shoal_format::{DiskAddr, Extent, ExtentSet, Kind, Ptr, free};
use shoal_tree::{Builder, Scan};
use tracing::error;

use super::keeper::claims_of_tree;
use super::packed::{Packed, merge};
use super::{Loan, Settler};

pub async fn rebuild(settler: &Settler, loan: &Arc<Loan>, damage: &Error) -> Result<()> {
    error!("the free tree is damaged: {damage}; rebuilding it");
    let _alone = settler.allocator.finding_leaks.lock().await;
    let state = settler.published.read().state.clone();
    // Until a repair has ended, it may have yet to free what was lost.
    let has_leaks = !state.catalog.main.is_healthy();
    let claims = claims(&settler.volume, &state, has_leaks, settler.settings.pool_extents as usize).await?;

    let mut writer = BlockWriter::new(&settler.volume, loan.clone(), Packing::Aligned);
    let mut builder = Builder::new(&mut writer, settler.settings.page_bytes, Caching::Skip);
    let mut large = vec![Packed::default(); settler.volume.disks().count()];
    let mut bytes = 0;
    for extent in gaps(&claims) {
        builder.push(&free::key_by_end(extent.end()), Some(&free::value(extent))).await?;
        if free::is_large(extent) {
            large[extent.start.disk()].push(extent);
        }
        bytes += extent.len;
    }
    for extent in merge(&large, |extent| extent.start.offset()) {
        let key = free::keys(extent).last().expect("an extent has a key");
        builder.push(&key, Some(&free::value(extent))).await?;
    }
    let (root, used) = (builder.finish().await?, writer.finish().await?);
    settler.volume.flush().await?;

    let record = Record::FreeTreeRebuilt { root, bytes, used: used.clone() };
    loan.spend(&used, record).await?;
    settler.env.mark(Mark::FreeTreeRebuilt);
    Ok(())
}

/// What lies between the claims, in order.
pub fn gaps(claims: &[Packed]) -> impl Iterator<Item = Extent> {
    let mut claimed_to = DiskAddr(0);
    merge(claims, |claim| claim.start.0).filter_map(move |claim| {
        let start = claimed_to;
        claimed_to = claimed_to.max(claim.end());
        (claim.start > start).then(|| Extent { start, len: claim.start.0 - start.0 })
    })
}

/// All that isn't the free tree's to hold, what lies outside the volume too, packed about `most` at a time.
/// If the volume `has_leaks`, that includes those which snapshots reach.
pub async fn claims(volume: &Volume, state: &State, has_leaks: bool, most: usize) -> Result<Vec<Packed>> {
    let (State { accounts, catalog, .. }, snapshots) = (state, state.snapshots());
    let mut claimed = ExtentSet::from_iter([Extent { start: DiskAddr(0), len: 1 << 63 }]);
    claimed.remove_all(&accounts.extent);
    let booked =
        [&accounts.pool, &accounts.resting, &accounts.granted].into_iter().chain(&accounts.checkpoint_areas);
    booked.chain(snapshots.all.iter().map(|it| &it.image_space)).for_each(|claim| claimed.insert_all(claim));
    let mut packs = claims_of(Scan::new(volume, catalog).await?, catalog, most).await?;
    packs.push(claimed.iter().collect());

    for snapshot in &snapshots.all {
        let name = &snapshot.name;
        let complain =
            |why: &Error| error!("snapshot {name:?} can't be read: {why}; if that lasts, delete it");
        packs.extend(claims_of_tree(volume, snapshot.held, most).await.inspect_err(complain)?);
        // The data of items that were given up was never freed, so no held tree has it. A snapshot may still reach it.
        if !snapshot.is_deleted && (has_leaks || Some(snapshot.id) <= snapshots.unlisted) {
            packs.extend(claims_of_snapshot(volume, snapshot, most).await.inspect_err(complain)?);
        }
    }
    Ok(packs)
}

pub async fn claims_of_snapshot(volume: &Volume, snapshot: &Snapshot, most: usize) -> Result<Vec<Packed>> {
    let catalog = read_image(volume, snapshot).await?.0.catalog;
    claims_of(Scan::of_snapshot(volume, &catalog).await?, &catalog, most).await
}

/// The space of a catalog's trees, and of its files' data.
async fn claims_of(mut scan: Scan, catalog: &Catalog, most: usize) -> Result<Vec<Packed>> {
    let runs = catalog.all_runs().map(|(_, run)| &run.space);
    let segments = catalog.files.iter().flat_map(|file| file.segments()).map(|segment| &segment.space);
    let mut claimed: ExtentSet = runs.chain(segments).flat_map(ExtentSet::iter).collect();

    let mut packs = Vec::new();
    while let Some(items) = scan.next_batch().await? {
        for (_, value) in items.iter().filter(|(key, _)| key.kind == Kind::Span) {
            claimed.extend(Span::decode(value)?.sectors().map(Ptr::extent));
        }
        claimed.insert_all(&std::mem::take(&mut scan.pages));
        if claimed.len() > most {
            packs.push(std::mem::take(&mut claimed).iter().collect());
        }
    }
    packs.push(claimed.iter().collect());
    Ok(packs)
}
