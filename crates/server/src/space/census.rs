//! Adds up the free space of each disk, while settlements go on. Space that moves meanwhile may be missed or counted twice.

use std::collections::BTreeMap;
use std::ops::Range;

use shoal_disk::{Error, Result, Volume};
use shoal_format::{DiskAddr, Extent, free};
use shoal_tree::Cursor;

use super::free_tree::extent_at;
use crate::view;

const LEAVES_AT_ONCE: usize = 64;

/// The bytes of each of these disks that are in the pool, resting, or in the free tree.
pub async fn free_by_disk(
    volume: &Volume,
    published: &view::Reader,
    disks: Range<usize>,
) -> Result<BTreeMap<usize, u64>> {
    let mut sums = BTreeMap::from_iter(disks.clone().map(|disk| (disk, 0)));
    let mut count = |extent: Extent| _ = sums.entry(extent.start.disk()).and_modify(|sum| *sum += extent.len);
    let mut tree = {
        let accounts = &published.read().state.accounts;
        accounts.pool.iter().chain(accounts.resting.iter()).for_each(&mut count);
        accounts.free_root
    };
    let mut reached = DiskAddr::new(disks.start, 0);
    while let Some(root) = tree {
        let reading = async {
            let mut cursor =
                Cursor::scan(volume, root, &free::key_by_end(reached + 1), LEAVES_AT_ONCE).await?;
            while let Some(extent) = extent_at(&cursor, free::BY_ADDRESS)?
                && extent.start.disk() < disks.end
            {
                count(Extent { len: extent.len.min(extent.end().0 - reached.0), ..extent });
                reached = extent.end();
                cursor.next().await?;
            }
            Ok(())
        };
        let read = reading.await;
        tree = published.read().state.accounts.free_root;
        match read {
            // A page may have been freed and reused.
            Err(Error::Mismatch(_)) if tree != Some(root) => {}
            read => return read.map(|()| sums),
        }
    }
    Ok(sums)
}
