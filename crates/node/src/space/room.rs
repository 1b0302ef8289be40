//! Keeps uncommitted changes within the [`Room`](shoal_format::wire::Room) that the leader says there is to merge them.
//!
//! Having space for a run is not enough. Its items take more once they are merged, and the space may have been
//! granted long before the volume filled.

use shoal_format::wire::Call;

use super::{RESERVE_TRIES, Shortfall};
use crate::state::{Core, State};
use crate::txn::{Effect, Miss, Step};
use crate::{Error, Result};

impl State {
    /// The cost of the changes that there is yet room for.
    pub fn room_left(&self, effect: Effect) -> u64 {
        let room = if effect == Effect::Adds { self.news.room.adding } else { self.news.room.deleting };
        room.saturating_sub(self.items.uncommitted().map(|changes| changes.cost).sum())
    }

    /// An operation of any size gets in while there is some room, since it can't be divided.
    pub fn check_room(&self, effect: Effect) -> Step<()> {
        if self.room_left(effect) > 0 { Ok(()) } else { Miss::Space(Shortfall::Room).stop() }
    }

    pub fn check_room_for_times(&self) -> Step<()> {
        let has_room = self.news.room.allows_longer_times.0 || self.room_left(Effect::Adds) > 0;
        if has_room { Ok(()) } else { Miss::Space(Shortfall::RoomForTimes).stop() }
    }

    pub fn check_room_to_add(&self) -> Step<()> {
        self.check_room(Effect::Adds).or_else(|_| Miss::Space(Shortfall::RoomToAdd).stop())
    }
}

impl Core {
    /// It asks before it refuses, since a disk may have been added a moment ago.
    pub async fn check_writable(&self) -> Result<()> {
        let is_read_only = || self.with(|state| state.news.is_read_only);
        if is_read_only() {
            self.refresh().await?;
        }
        if is_read_only() { Err(Error::ReadOnly) } else { Ok(()) }
    }

    /// Deletions may have taken that room for a while. Waiting for room to add has the leader finish them.
    pub(super) async fn get_room_for_times(&self) -> Result<()> {
        match self.get_room(Effect::Adds).await {
            Err(Error::NoSpace) if self.with(|state| state.news.room.allows_longer_times.0) => Ok(()),
            got => got,
        }
    }

    /// After this the operation should run again.
    pub(super) async fn get_room(&self, effect: Effect) -> Result<()> {
        if self.with(|state| state.news.is_read_only) {
            return self.check_writable().await;
        }
        if !self.with(|state| state.items.is_all_committed()) {
            return self.sync().await;
        }
        let is_deleting = effect != Effect::Adds;
        for tried in 0..if is_deleting { RESERVE_TRIES } else { 1 } {
            if tried > 0 {
                self.env.sleep(self.settings.heartbeat).await;
            }
            self.call(Call::Room { is_deleting }).await?;
            if self.with(|state| state.room_left(effect) > 0 || !state.items.is_all_committed()) {
                return Ok(());
            }
        }
        Err(Error::NoSpace)
    }
}
