//! Has the server read one name or one inode for us, along with granting its lock (`server/locks/looks.rs`).
//!
//! The server reads after it has sent the grant, so a fill that begins when the grant arrives is in
//! time: any commit of ours that the server's view lacks is acknowledged behind the grant. A standby's grants keep no order
//! with the leader's acknowledgements, so each says how far its view goes, and we don't use items that may lack a commit.

use shoal_env::Lane;
use shoal_format::key::range;
use shoal_format::lock::{LeafRef, Mode, Need};
use shoal_format::wire::Found;
use shoal_format::{Key, KeyRange, Kind};
use shoal_tree::Reach;
use smallvec::SmallVec;

use super::FillId;
use crate::state::State;

/// The server stops listening to a node that has thousands of calls waiting, releases and all.
const MAX_UNANSWERED: usize = 256;

/// The fills that a look's answer will end, each with its first key.
#[derive(Default)]
pub struct Awaited(SmallVec<[(Key, FillId); 2]>);

impl Awaited {
    pub fn take(&mut self, start: &Key) -> Option<FillId> {
        let place = self.0.iter().position(|(key, _)| key == start)?;
        Some(self.0.remove(place).1)
    }
}

impl State {
    pub fn may_look(&self) -> bool {
        self.link.unanswered_count() < MAX_UNANSWERED && !self.snapshots.is_view
    }

    /// Whether to have the server read what we are about to lock. Whoever walks through many files or
    /// names does better to read their leaves itself.
    pub fn should_look_with(&self, need: &Need) -> bool {
        let (keys, ino) = (&need.range, need.range.start.ino);
        let is_one = match keys.start.kind {
            Kind::Inode => range::covers(&range::whole(ino), &need.wish),
            Kind::Entry => keys.end == keys.start.next(),
            _ => false,
        };
        is_one && self.items.get(&keys.start).is_err() && self.may_look()
    }

    /// What to have it read. If we wish for a series of names, the next ones will be in the gap after this one.
    pub fn keys_to_look_at(&self, Need { range: keys, wish, .. }: &Need) -> KeyRange {
        let is_series = keys.start.kind == Kind::Entry && self.locks.is_busy(keys.start.ino);
        keys.start.clone()..if is_series { wish } else { keys }.end.clone()
    }

    /// Whether to have it read a name that we hold. Not among names that we are adding: the server has no part in that.
    /// Nor if the last few led to files side by side.
    pub fn should_look_at(&self, key: &Key) -> bool {
        key.kind == Kind::Entry
            && self.locks.at(key).is_some_and(|lock| lock.mode == Mode::Shared)
            && !self.locks.is_walking(self.env.now())
            && self.may_look()
    }

    /// Begins a fill of as much of `keys` as their first lock covers.
    pub fn await_items(&mut self, awaited: &mut Awaited, keys: &KeyRange) {
        let Some(lock) = self.locks.at(&keys.start) else { return };
        let mut window = lock.mode.readable(keys.start.clone()..(&keys.end).min(&lock.end).clone());
        let stamp = lock.mode.own_stamp(keys, self.life().slot);
        awaited.0.push((keys.start.clone(), self.items.begin_fill(&mut window)));
        awaited.0.extend(stamp.map(|mut stamp| (stamp.start.clone(), self.items.begin_fill(&mut stamp))));
    }

    /// Does the last step of the server's reading, and calls `then`. If the leaf can't be read, as when a merge has
    /// freed it, whoever needs its items will read for them in the usual way.
    pub fn fill_from_leaf(&self, fill: FillId, leaf: LeafRef, then: impl FnOnce() + Send + 'static) {
        let Some(core) = self.core.upgrade() else { return };
        self.env.detach(Lane::Prompt, async move {
            let read = tokio::select! {
                biased;
                read = shoal_tree::read_leaf(&core.volume, &leaf, Reach::POINT.items) => read.ok(),
                () = core.ended.when(|| core.state.lock().ending.is_some()) => None,
            };
            core.with(|state| state.items.end_fill(fill, read));
            then();
        });
    }

    pub fn take_in(&mut self, awaited: Awaited, mut found: Vec<Found>) {
        for (start, fill) in awaited.0 {
            let read = found.extract_if(.., |found| found.keys.start == start).next();
            self.items.end_fill(fill, read.map(|Found { keys, items }| (keys, items)));
        }
    }
}
