//! Gives out no space on a disk whose [host](super::hosts) is full, for as long as other disks have room.
//!
//! The pool *avoids* such a disk as it does one that is leaving, and its free space counts for nobody. Its host then no
//! longer bounds the volume. Once the other disks have nothing left for files, none is avoided, so that deleting can use
//! every reserve.
//!
//! Invariant: each disk is either avoided by the pool, or has its host in the budget. [`measure_hosts`] changes both at once.

use std::collections::BTreeSet;
use std::sync::Arc;

use shoal_disk::{Result, Volume};
use shoal_format::Settings;

use super::budget::reserve_of;
use super::{Allocator, free_by_disk, measure_hosts};
use crate::view;

/// Counting free space reads the free tree. So many times as long passes between two counts.
const IDLE_SHARE: u32 = 8;

/// Some disks, and the free space on them.
#[derive(Default, Clone, PartialEq, Eq)]
pub struct Avoided {
    pub disks: BTreeSet<usize>,
    pub free: u64,
}

/// Whether a host with so much `room` counts as full. That begins before files are refused, and ends only well after.
pub fn is_full(room: u64, reserve: u64, is_avoided: bool) -> bool {
    room < if is_avoided { 3 * reserve } else { reserve + reserve / 2 }
}

impl Allocator {
    /// Whether the other disks have room for files.
    fn can_do_without(&self, full: &Avoided) -> bool {
        let budget = self.budget();
        let (volume, free) = (budget.sizes.volume + budget.avoided, budget.sizes.free + budget.avoided);
        let reserve = reserve_of(volume.saturating_sub(full.free));
        let margin = if self.state.lock().hosts.avoided.disks.is_empty() { reserve / 4 } else { 0 };
        free.saturating_sub(full.free) > budget.owed() + budget.kept_for_moving() + reserve + margin
    }
}

async fn count_free(volume: &Volume, published: &view::Reader, disks: BTreeSet<usize>) -> Result<Avoided> {
    let mut free = 0;
    for &disk in &disks {
        free += free_by_disk(volume, published, disk..disk + 1).await?[&disk];
    }
    Ok(Avoided { disks, free })
}

/// It never returns.
pub async fn avoid_full_hosts(
    allocator: Arc<Allocator>,
    volume: Volume,
    published: view::Reader,
    settings: Settings,
) -> Result<()> {
    let env = &allocator.env;
    loop {
        let work = || {
            let hosts = &allocator.state.lock().hosts;
            (!hosts.full.is_empty() || !hosts.to_avoid.disks.is_empty()).then(|| hosts.full.clone())
        };
        let (disks, began) = (allocator.measured.until(work).await, env.now());
        // A free tree that can't be read is rebuilt by others. Meanwhile the tightest host bounds the volume.
        let full =
            count_free(&volume, &published, disks).await.ok().filter(|it| allocator.can_do_without(it));
        let (full, took) = (full.unwrap_or_default(), env.now() - began);
        if std::mem::replace(&mut allocator.state.lock().hosts.to_avoid, full.clone()) != full {
            measure_hosts(&allocator, &volume).await;
        }
        env.sleep(settings.heartbeat + IDLE_SHARE * took.min(settings.lease)).await;
    }
}
