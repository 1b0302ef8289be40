//! How much of the free space is spoken for.
//!
//! A commit is accepted long before its cost is paid: its items grow as they are merged, its tags are held twice while
//! they are compacted, and its run is in both copies of both checkpoints. That much of the free space is *owed*. Whatever
//! nodes are given leaves what is owed, and their part of the reserve besides. So the leader can always finish its work.
//!
//! A budget follows from the durable state and the [hosts](super::hosts) alone, so a new leader or an added disk changes nobody's share.

use shoal_format::limits::SECTOR;
use shoal_format::release::Since;
use shoal_format::wire::Room;

use super::Need;
use super::hosts::Host;
use crate::journal::Sizes;
use crate::journal::checkpoint::area_for;

/// Enough for a few nodes to delete, and for that to be merged, on the smallest volume.
pub const MIN_RESERVE: u64 = 8 << 20;
const MAX_RESERVE: u64 = 512 << 20;
const MAX_MOVING_STEP: u64 = 32 << 20;
/// What a node's commit may come to as long as there is any room at all.
const LEAST_COMMIT: u64 = 256 << 10;
/// Besides being merged, a byte of a commit can be in a chunk, and five times in the checkpoints' areas.
const OTHER_COPIES: u64 = 6;

#[derive(Debug, Clone, Copy)]
pub struct Budget {
    pub sizes: Sizes,
    pub page_bytes: u64,
    /// Deleting waits for nothing, since no merge or compaction is about to make room for it.
    pub is_stalled: bool,
    /// The part of the reserve that the pool keeps at hand: all, unless `pool_bytes` is small.
    pub reserve_at_hand: u64,
    pub host: Option<Host>,
    /// The free space of [disks whose hosts are full](super::full_hosts). It is left out of `sizes`.
    pub avoided: u64,
}

/// What is kept from files, so that deleting, merging and compacting work on a full volume.
pub fn reserve_of(volume_bytes: u64) -> u64 {
    (volume_bytes / 12).clamp(MIN_RESERVE, MAX_RESERVE)
}

/// Removals that take no more than this are never worth a purge for the sake of space.
pub fn least_to_purge(volume_bytes: u64) -> u64 {
    reserve_of(volume_bytes) / 64
}

/// The size to which a checkpoint's area is cut back.
pub fn ample(state_bytes: u64) -> u64 {
    area_for(state_bytes + state_bytes / 2)
}

impl Budget {
    pub fn reserve(&self) -> u64 {
        reserve_of(self.sizes.volume)
    }

    /// The same, or what is kept on the tightest host if that is less.
    pub fn working_reserve(&self) -> u64 {
        self.host.map_or(self.reserve(), |host| host.reserve.min(self.reserve()))
    }

    /// What items of so many bytes take in a tree: pages are padded to sectors, and have others above them.
    pub fn in_tree(&self, bytes: u64) -> u64 {
        (bytes + bytes / 4).saturating_mul(self.page_bytes + SECTOR) / self.page_bytes
    }

    /// The most that one slice of a compaction should write. The smaller its segments, the less an index is owed.
    pub fn segment_bytes(&self) -> u64 {
        self.sizes.volume / 512
    }

    fn owed_to_checkpoints(&self) -> u64 {
        self.sizes.checkpoint_areas.iter().map(|area| area_for(self.sizes.state).saturating_sub(*area)).sum()
    }

    fn owed_to_merges(&self) -> u64 {
        self.in_tree(self.sizes.unmerged + self.sizes.middle)
    }

    pub fn owed(&self) -> u64 {
        self.owed_to_checkpoints() + self.owed_to_merges() + self.sizes.index
    }

    /// What a checkpoint's area gives back once space is short. A little isn't worth two checkpoints.
    pub fn idle_in(&self, area_bytes: u64) -> u64 {
        Some(area_bytes.saturating_sub(ample(self.sizes.state)))
            .filter(|idle| *idle > self.reserve() / 16)
            .unwrap_or(0)
    }

    pub fn idle(&self) -> u64 {
        self.sizes.checkpoint_areas.iter().map(|area| self.idle_in(*area)).sum()
    }

    /// What can be taken for `need`, and leave enough for all that gives space back to it.
    pub fn spare(&self, need: Need) -> u64 {
        self.spare_in_volume(need).min(self.spare_on_hosts(need).unwrap_or(u64::MAX))
    }

    fn spare_in_volume(&self, need: Need) -> u64 {
        self.sizes.free.saturating_sub(self.owed_before(need) + self.reserve() / 16 * need.leaves().0)
    }

    fn owed_before(&self, need: Need) -> u64 {
        match need {
            // What is freed on a leaving disk can't repay the reserve. The room that was kept for it does.
            Need::Data | Need::Log | Need::Helping => self.owed() + self.kept_for_moving(),
            Need::Deleting => self.owed() - self.sizes.index + self.sizes.index_if_cut,
            Need::Compacting | Need::DeletingLast => self.owed() - self.sizes.index,
            Need::Merging => self.owed_to_checkpoints(),
            Need::Checkpoint | Need::Cutting | Need::FreeTree => 0,
        }
    }

    /// Deleting gives a host nothing back until it is merged, and so must wait for that too.
    fn spare_on_hosts(&self, need: Need) -> Option<u64> {
        let owed = match need {
            Need::Data | Need::Log | Need::Helping | Need::Deleting => self.owed(),
            _ => self.owed_before(need),
        };
        Some(self.host?.spare(need)?.saturating_sub(owed))
    }

    /// What files leave for a disk that is being emptied: what is still on it, and room to work in.
    pub fn kept_for_moving(&self) -> u64 {
        if self.sizes.to_move == 0 { 0 } else { self.sizes.to_move + self.reserve() / 2 }
    }

    /// Whether all that is on a leaving disk fits elsewhere, with the reserve untouched. Files may overrun their share a little.
    pub fn has_room_for_moving(&self) -> bool {
        self.sizes.free >= self.owed() + self.sizes.to_move + self.reserve() + self.reserve() / 8
            && self.spare_on_hosts(Need::Data).is_none_or(|spare| spare >= self.moving_step())
    }

    /// The most that is moved at once.
    pub fn moving_step(&self) -> u64 {
        MAX_MOVING_STEP.min(self.reserve() / 4)
    }

    /// Deleting has one more share, for when nothing else would ever make room.
    pub fn need_of_deleting(&self) -> Need {
        if self.is_stalled && self.spare(Need::Deleting) < self.working_reserve() / 16 {
            Need::DeletingLast
        } else {
            Need::Deleting
        }
    }

    /// Compaction may borrow that share once its own is all but gone, and no merge will change that. Merging's is idle then too.
    /// If it waited instead, deleting would spend all the rest on small chunks, and no purge could then read them all.
    pub fn need_of_compacting(&self) -> Need {
        let is_stuck = !self.sizes.can_merge && self.spare(Need::Compacting) < self.working_reserve() / 16;
        if is_stuck { Need::Merging } else { Need::Compacting }
    }

    /// What a compaction may count on. With that share it leaves nothing for what the checkpoints are owed: only it can shrink the state.
    pub fn spare_for_compacting(&self) -> u64 {
        match self.need_of_compacting() {
            Need::Compacting => self.spare(Need::Compacting),
            last => {
                let on_hosts = self.host.and_then(|host| host.spare(last)).unwrap_or(u64::MAX);
                self.sizes.free.saturating_sub(self.reserve_at_hand / 16 * last.leaves().0).min(on_hosts)
            }
        }
    }

    /// Whether a volume is no fuller than today's rules let deleting make one, with so many `bytes` to spare besides.
    /// What is `granted` comes back as its holders are fenced. Segments that outweigh the reserve are cut as they are read.
    pub fn has_reserve_and(&self, bytes: u64, granted: u64) -> bool {
        let index = self.sizes.index.min(self.sizes.index_if_cut + self.reserve());
        let needed = self.owed() - self.sizes.index + index + self.reserve() / 16 * Need::Deleting.leaves().0;
        self.sizes.free + granted + self.idle() > needed + bytes
    }

    /// Whether files are about to be refused.
    pub fn is_short(&self) -> bool {
        self.spare(Need::Data) < self.host.map_or(self.reserve(), |host| host.reserve) / 2
    }

    /// Whether it would not be short, once the runs are merged and the helping servers have given back what is `lent`.
    /// Disks that are avoided are about to be used again if it is.
    pub fn is_room_coming(&self, lent: u64) -> bool {
        let lasting = self.sizes.index.min(self.reserve() / 2) + self.kept_for_moving();
        self.sizes.free + self.idle() + lent > self.reserve() + self.reserve() / 2 + lasting
            || self.avoided > 0
    }

    /// A node may hold space from better times, and a run is smaller than what it comes to. So grants alone don't
    /// keep commits within the budget.
    pub fn room(&self) -> Room {
        if self.sizes.is_read_only {
            return Room::default();
        }
        let weight = self.in_tree(1024) + OTHER_COPIES * 1024;
        // A node has two sets of changes, and hears of the others' only later.
        let share = |spare: u64| match spare {
            0 => 0,
            _ => (spare / 2 / self.sizes.members.max(1)).max(LEAST_COMMIT) / weight * 1024,
        };
        // Data can take all that is spare, and the items that point to it must still get in.
        let host = self.host.map(|mut host| {
            host.room += host.reserve / 8;
            host
        });
        let adding =
            Self { sizes: Sizes { free: self.sizes.free + self.reserve() / 8, ..self.sizes }, host, ..*self };
        Room {
            adding: share(adding.spare(Need::Log)),
            deleting: share(self.spare(self.need_of_deleting())),
            // That is a few bytes, once for a file. Deleting must keep a part of its share even after very many.
            allows_longer_times: Since(self.spare_in_volume(Need::Deleting) > self.reserve() / 8),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_volume_has_its_reserve_unless_deleting_would_lack_its_share() {
        for volume in [64 << 20, 1 << 30, 1 << 40] {
            let has_it = |free, unmerged| {
                let checkpoint_areas = [area_for(0); 2];
                let sizes = Sizes { volume, free, unmerged, checkpoint_areas, ..Sizes::default() };
                let budget = Budget {
                    sizes,
                    page_bytes: 16 << 10,
                    is_stalled: false,
                    reserve_at_hand: MIN_RESERVE,
                    host: None,
                    avoided: 0,
                };
                assert_eq!(budget.has_reserve_and(0, 0), budget.spare(Need::Deleting) > 0);
                budget.has_reserve_and(0, 0)
            };
            let reserve = reserve_of(volume);
            assert!(has_it(reserve, 0) && has_it(reserve / 4 * 3, 0));
            assert!(!has_it(reserve / 4, 0) && !has_it(reserve, reserve));
        }
    }
}
