//! How a disk leaves its volume.
//!
//! 1. While it is *leaving*, none of its space is given out, and what is on it moves by ordinary commits and merges.
//! 2. [`Step::Emptied`] takes its space out of the accounts. That is refused unless every sector of it is free, so
//!    whatever the movers overlook can only make a removal wait.
//! 3. The first disk gets a [`Tombstone`] for it. From then on no process needs its store.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::features::REMOVALS;
use crate::record::{Refusal, require};
use crate::state::State;
use crate::superblock::{Label, Signpost};

/// On the first disk: two copies of a [note](crate::note) whose bytes are all the tombstones. The higher serial counts.
pub const TOMBSTONE_OFFSETS: [u64; 2] = [640 << 10, 896 << 10];

/// The state of the feature [`REMOVALS`].
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Removals {
    pub leaving: Option<Leaving>,
    /// The disks whose space is out of the accounts. Their indexes are never used again.
    pub emptied: BTreeSet<usize>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leaving {
    pub disk: usize,
    pub bytes_per_s: u64,
    /// It is only to be emptied, and stays leaving until that is cancelled.
    pub is_kept: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Step {
    /// Or goes on at another rate.
    Began(Leaving),
    Cancelled(usize),
    /// All of this disk's space is in the pool, and leaves the volume.
    Emptied(usize),
}

/// What stands in for a removed disk.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tombstone {
    pub label: Label,
    /// Where the leader knew its store.
    pub address: String,
    pub signpost: Option<Signpost>,
    /// Set only once the rest is durable. Until then the disk itself is used.
    pub is_final: bool,
}

/// What nodes are told.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct RemovalNews {
    /// They give back what they were granted of this disk.
    pub leaving: Option<usize>,
    /// The leader wants [`Call::SpansToMove`](crate::wire::Call::SpansToMove).
    pub has_spans: bool,
    pub tombstones: usize,
}

/// What an operator is told.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RemovalStatus {
    pub leaving: Leaving,
    /// What isn't free of the disk. `None` until that has been counted.
    pub bytes_left: Option<u64>,
    pub waits_for: Option<String>,
}

/// What a removed disk is called in a status.
pub fn removed_name(address: &str) -> String {
    format!("{address} (removed)")
}

impl State {
    pub fn removals(&self) -> Removals {
        self.features.state(REMOVALS).expect("it is checked as a checkpoint is read")
    }

    pub(crate) fn take_removal_step(&mut self, step: &Step) -> Result<(), Refusal> {
        require!(self.features.has(REMOVALS), "the volume lacks the feature for removing disks");
        let (Step::Began(Leaving { disk, .. }) | Step::Cancelled(disk) | Step::Emptied(disk)) = *step;
        let listed =
            self.disks.get(&disk).ok_or_else(|| Refusal(format!("the volume has no disk {disk}")))?;
        let (space, mut removals) = (listed.label.usable(), self.removals());
        require!(self.accounts.extent.contains(space), "disk {disk} is no longer part of the volume");
        if let Some(Leaving { disk: other, .. }) = removals.leaving {
            require!(other == disk, "disk {other} is being emptied; wait for that, or cancel it");
        }
        removals.leaving = match *step {
            Step::Began(leaving) => {
                require!(disk > 0 || leaving.is_kept, "the first disk has the journal");
                require!(leaving.bytes_per_s > 0, "the rate is zero");
                Some(leaving)
            }
            Step::Cancelled(_) => None,
            Step::Emptied(_) => {
                require!(removals.leaving.is_some_and(|it| !it.is_kept), "disk {disk} is to stay");
                require!(self.accounts.pool.contains(space), "disk {disk} is still in use");
                self.accounts.pool.remove(space);
                self.accounts.extent.remove(space);
                removals.emptied.insert(disk);
                None
            }
        };
        self.features.set_state(REMOVALS, &removals);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::VolumeId;
    use crate::limits::SECTOR;

    #[test]
    fn one_sector_in_use_keeps_a_disk() {
        let label = |index| Label {
            volume: VolumeId(1),
            index,
            disks: 2,
            size: 64 << 20,
            journal_bytes: 1 << 20,
            serial: 0,
        };
        let (mut state, sector) = (State::new([0, 1].map(label)), label(1).usable().split_front(SECTOR));
        state.features.turn_on(REMOVALS);
        state.take_removal_step(&Step::Began(Leaving { disk: 1, bytes_per_s: 1, is_kept: false })).unwrap();
        state.accounts.pool.remove(sector);
        assert!(state.take_removal_step(&Step::Emptied(1)).is_err());
        state.accounts.pool.insert(sector);
        state.take_removal_step(&Step::Emptied(1)).unwrap();
        assert_eq!(state.accounts.extent.bytes(), label(0).usable().len);
    }
}
