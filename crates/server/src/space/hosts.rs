//! Keeps a sparse disk from outgrowing the file system that holds it, its *host*. Its store would stop, and all would wait.
//!
//! Files get no more than the tightest host has free, less a reserve and what the journal has yet to fill. That holds whichever disks share a host, and
//! whichever the space is given out on. Deleting may use half of that reserve, and merging all of it.

use std::sync::Arc;

use futures::future::join_all;
use shoal_disk::{Result, Volume};

use super::Allocator;
use super::budget::reserve_of;

/// With this much to spare, or with no host to heed, the stores are asked only seldom.
const PLENTY: u64 = 64 << 30;

#[derive(Debug, Clone, Copy)]
pub struct Host {
    /// What it will have free once all that has been given out is written.
    pub room: u64,
    pub reserve: u64,
    /// About how much of the volume's free space it has no room for.
    pub unbacked: u64,
    /// What the volume holds.
    used: u64,
}

#[derive(Default)]
pub struct Hosts {
    /// `None` if every host can hold its whole disk.
    pub tightest: Option<Host>,
    /// Given out since the stores were last asked.
    spent: u64,
}

impl Hosts {
    pub fn spend(&mut self, bytes: u64) {
        self.spent += bytes;
        self.tightest.iter_mut().for_each(|host| host.room = host.room.saturating_sub(bytes));
    }

    /// If so, even small pieces of freed space go back to their host, or deleting small files would make no room.
    pub fn are_tight(&self) -> bool {
        self.tightest.is_some_and(|host| host.room < host.used)
    }
}

pub async fn measure_hosts(allocator: &Allocator, volume: &Volume) {
    allocator.state.lock().hosts.spent = 0;
    let (granted, _) = allocator.journal.ahead(|accounts| accounts.granted.bytes());
    // Nothing more is put on a disk that is leaving, and its full host may be why it is.
    let leaving = allocator.leaving();
    let journal = allocator.journal.unwritten_bytes();
    let staying = volume.disks().enumerate().filter(|(index, _)| Some(*index) != leaving);
    let asks = Vec::from_iter(staying.map(|(index, disk)| async move {
        // A store that has just been put back to the last release refuses the question.
        let room = disk.host_room().await.ok()??;
        Some(room.saturating_sub(if index == 0 { journal } else { 0 }))
    }));
    let rooms = join_all(asks).await;
    let sizes = allocator.journal.sizes();
    let (used, hosts) =
        (sizes.volume.saturating_sub(sizes.free + granted), &mut allocator.state.lock().hosts);
    let nominal = (sizes.free + granted).saturating_sub(reserve_of(sizes.volume));
    let shown = hosts.tightest.map_or(0, |host| host.unbacked);
    hosts.tightest = rooms.into_iter().flatten().min().map(|room| {
        let reserve = reserve_of(used.saturating_add(room));
        let unbacked = unbacked(nominal, room.saturating_sub(reserve), shown);
        Host { room: room.saturating_sub(granted + hosts.spent), reserve, used, unbacked }
    });
}

/// It moves in coarse steps, so that between those `df` shows just what files take and give back, whatever else a host does.
fn unbacked(nominal: u64, backed: u64, shown: u64) -> u64 {
    let (exact, step) = (nominal.saturating_sub(backed), (backed / 64).next_power_of_two());
    if exact.abs_diff(shown) <= 2 * step { shown } else { exact.next_multiple_of(step) }
}

pub async fn watch_hosts(
    allocator: Arc<Allocator>,
    volume: Volume,
    settings: shoal_format::Settings,
) -> Result<()> {
    loop {
        let has_plenty = allocator.state.lock().hosts.tightest.is_none_or(|host| host.room > PLENTY);
        allocator.env.sleep(if has_plenty { 16 * settings.heartbeat } else { settings.heartbeat }).await;
        measure_hosts(&allocator, &volume).await;
    }
}
