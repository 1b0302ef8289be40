//! Keeps a sparse disk from outgrowing the file system that holds it, its *host*. Its store would stop, and all would wait.
//!
//! Files get no more than the tightest host has free, less a reserve and what the journal has yet to fill. That holds whichever disks share a host, and
//! whichever the space is given out on, but for [disks that are avoided](super::full_hosts). Deleting may use half of that reserve, and merging nearly all of it.
//! What they free gives a host nothing until it has been discarded, so a merge that lacks room hurries that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use shoal_disk::{Error, Result, Volume};
use shoal_format::reservation::HostRoom;
use tracing::{info, warn};

use super::budget::reserve_of;
use super::full_hosts::{Avoided, is_full};
use super::{Allocator, Need, TRIES};

/// With this much to spare, or with no host to heed, the stores are asked only seldom.
const PLENTY: u64 = 64 << 30;
/// The last shares are of no more than this, so that deleting works on a large host of which another program has left little.
const LAST_RESERVE: u64 = 32 << 20;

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

impl Host {
    /// `None` for the little that is never refused.
    pub fn spare(&self, need: Need) -> Option<u64> {
        let reserve = match need {
            Need::Checkpoint | Need::Cutting | Need::FreeTree => return None,
            Need::DeletingLast | Need::Merging => self.reserve.min(LAST_RESERVE),
            _ => self.reserve,
        };
        Some(self.room.saturating_sub(reserve / 16 * need.leaves().0))
    }
}

#[derive(Default)]
pub struct Hosts {
    /// `None` if every host can hold its whole disks, or has only avoided ones.
    pub tightest: Option<Host>,
    /// The disks whose hosts are full. It is empty if all are.
    pub full: BTreeSet<usize>,
    /// The second becomes the first when the hosts are next measured.
    pub avoided: Avoided,
    pub to_avoid: Avoided,
    /// Given out since the stores were last asked.
    spent: u64,
    /// How often they have been asked, and have answered.
    rounds: u64,
}

impl Hosts {
    pub fn spend(&mut self, bytes: u64) {
        self.spent += bytes;
        self.tightest.iter_mut().for_each(|host| host.room = host.room.saturating_sub(bytes));
    }

    /// For what was spent and not written.
    pub fn refund(&mut self, bytes: u64) {
        let bytes = bytes.min(self.spent);
        self.spent -= bytes;
        self.tightest.iter_mut().for_each(|host| host.room += bytes);
    }

    pub fn spare(&self, need: Need) -> u64 {
        self.tightest.and_then(|host| host.spare(need)).unwrap_or(u64::MAX)
    }

    /// If so, all that is freed goes back to its host, however many pieces there are.
    pub fn are_in_reserve(&self) -> bool {
        self.spare(Need::Data) == 0
    }

    /// If so, even small pieces of freed space go back to their host, or deleting small files would make no room.
    pub fn are_tight(&self) -> bool {
        self.tightest.is_some_and(|host| host.room < host.used) || !self.avoided.disks.is_empty()
    }
}

impl Allocator {
    /// Whether deleting would lack its share of the hosts even once all that rests has been discarded, and what is `lent` is back.
    pub(super) fn are_hosts_spent(&self, lent: u64) -> bool {
        let Some(host) = self.state.lock().hosts.tightest else { return false };
        let (resting, _) = self.journal.ahead(|accounts| accounts.resting.bytes());
        Host { room: host.room.saturating_add(resting + lent), ..host }.spare(Need::Deleting) == Some(0)
    }

    /// Returns once the hosts have so many bytes for `need`. Fails if they still lack them when all that was freed has been discarded.
    pub(super) async fn wait_for_hosts(&self, need: Need, least: u64) -> Result<()> {
        let mut tries = TRIES;
        while self.state.lock().hosts.spare(need) < least {
            tries = tries.checked_sub(1).ok_or(Error::NoSpace)?;
            self.hurry_settlement().await;
            let rounds = self.state.lock().hosts.rounds;
            // The first may have been under way.
            self.measured.when(|| self.state.lock().hosts.rounds > rounds + 1).await;
            tries += u64::from(self.state.lock().discards.is_busy());
        }
        Ok(())
    }
}

pub async fn measure_hosts(allocator: &Allocator, volume: &Volume) {
    // Or an answer from before a disk was added could come last.
    let _turn = allocator.measuring.lock().await;
    allocator.state.lock().hosts.spent = 0;
    let (granted, _) = allocator.journal.ahead(|accounts| accounts.granted.bytes());
    // Nothing more is put on a disk that is leaving, and its full host may be why it is.
    let leaving = allocator.leaving();
    let journal = allocator.journal.unwritten_bytes();
    let answers = ask_hosts(volume, leaving).await;
    let mut rooms = rooms_of(&answers, journal);
    let disks_on = |id| {
        answers
            .iter()
            .enumerate()
            .filter(move |(_, it)| it.is_some_and(|host| host.id == id))
            .map(|(disk, _)| disk)
    };
    let (sizes, owed) = (allocator.journal.sizes(), allocator.budget().owed());
    let mut guard = allocator.state.lock();
    let state = &mut *guard;
    let (used, hosts) = (sizes.volume.saturating_sub(sizes.free + granted), &mut state.hosts);
    let before = std::mem::replace(&mut hosts.avoided, hosts.to_avoid.clone()).disks;
    let is_avoided = |id| disks_on(id).all(|disk| hosts.avoided.disks.contains(&disk));
    let full = rooms.iter().filter(|(id, room)| {
        is_full(
            room.saturating_sub(granted + owed),
            reserve_of(used.saturating_add(**room)),
            is_avoided(**id),
        )
    });
    let full = BTreeSet::from_iter(full.flat_map(|(id, _)| disks_on(*id)));
    let is_other = |disk| !full.contains(&disk) && Some(disk) != leaving && !volume.is_removed(disk);
    hosts.full = if (0..answers.len()).any(is_other) { full } else { BTreeSet::new() };
    rooms.retain(|id, _| !is_avoided(*id));

    let nominal = (sizes.free + granted)
        .saturating_sub(hosts.avoided.free + reserve_of(sizes.volume.saturating_sub(hosts.avoided.free)));
    hosts.rounds += 1;
    let shown = hosts.tightest.map_or(0, |host| host.unbacked);
    hosts.tightest = rooms.into_values().min().map(|room| {
        let reserve = reserve_of(used.saturating_add(room));
        let unbacked = unbacked(nominal, room.saturating_sub(reserve), shown);
        Host { room: room.saturating_sub(granted + hosts.spent), reserve, used, unbacked }
    });
    for disk in hosts.avoided.disks.difference(&before) {
        warn!(event = "disk_avoided", disk, "the file system beneath a disk is full; using the other disks");
    }
    for disk in before.difference(&hosts.avoided.disks) {
        info!(event = "disk_used_again", disk, "space is given out on this disk again");
    }
    let has_changed = before != hosts.avoided.disks;
    if has_changed {
        state.shun_disks();
    }
    drop(guard);
    if has_changed {
        allocator.fit_reserve();
        allocator.wanted.raise();
    }
    allocator.measured.raise();
}

/// For each disk but the one `left_out`.
async fn ask_hosts(volume: &Volume, left_out: Option<usize>) -> Vec<Option<HostRoom>> {
    let asks = volume.disks().enumerate().map(|(index, disk)| async move {
        // A store that has just been put back to the last release refuses the question.
        if Some(index) == left_out { None } else { disk.host_room().await.ok()? }
    });
    join_all(Vec::from_iter(asks)).await
}

/// What is free on each host that its disks could outgrow together, less the `journal`'s part on the first disk's.
fn rooms_of(hosts: &[Option<HostRoom>], journal: u64) -> BTreeMap<u64, u64> {
    let mut all = BTreeMap::<u64, HostRoom>::new();
    for host in hosts.iter().flatten() {
        let sum = all.entry(host.id).or_insert(HostRoom { holes: 0, ..*host });
        (sum.free, sum.holes) = (sum.free.min(host.free), sum.holes.saturating_add(host.holes));
    }
    let first = hosts[0].map(|host| host.id);
    let room = |host: HostRoom| host.free.saturating_sub(if Some(host.id) == first { journal } else { 0 });
    all.into_values().filter(|host| host.free < host.holes).map(|host| (host.id, room(host))).collect()
}

/// What some other disk's host lacks for its share of so many `bytes` from a disk that is to leave.
pub async fn lack_for_moving(volume: &Volume, disk: usize, bytes: u64, used: u64) -> u64 {
    let mut hosts = ask_hosts(volume, None).await;
    let own = hosts[disk].take().map(|host| host.id);
    let staying = (0..hosts.len()).filter(|other| *other != disk && !volume.is_removed(*other)).count();
    let lack = |(id, room): (u64, u64)| {
        let disks = hosts.iter().flatten().filter(|host| host.id == id).count();
        (bytes / staying as u64 * disks as u64 + reserve_of(used.saturating_add(room))).saturating_sub(room)
    };
    // Its own host gets back whatever is moved.
    rooms_of(&hosts, 0).into_iter().filter(|(id, _)| Some(*id) != own).map(lack).max().unwrap_or(0)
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
        let has_plenty = || allocator.state.lock().hosts.tightest.is_none_or(|host| host.room > PLENTY);
        let pause = if has_plenty() { 16 * settings.heartbeat } else { settings.heartbeat };
        // A disk that is added may end the plenty.
        let _ = allocator
            .env
            .timeout(pause, allocator.measured.when(|| pause > settings.heartbeat && !has_plenty()))
            .await;
        measure_hosts(&allocator, &volume).await;
    }
}
