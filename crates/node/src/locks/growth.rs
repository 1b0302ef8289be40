//! Tells the nodes that follow a file (`sizes`) when we have made it longer. We keep its lock until they have answered.
//!
//! Most files have no follower, and we know that without asking each time: nobody can open a file
//! without taking its lock from us. A file has one notice that we wait for, and the next tells of all
//! that was added meanwhile.
//!
//! They are told of a truncation too. A size that is too large makes no call stop early, so the lock needn't stay for that.

use std::collections::{BTreeMap, BTreeSet};

use shoal_format::key::range;
use shoal_format::wire::{Call, Notice, Reply};
use shoal_format::{Ino, Key, KeyRange};

use crate::state::{Core, State};
use crate::{Node, Result};

/// Files that we remember to have no follower. Forgetting one costs a round trip.
const MAX_UNFOLLOWED: usize = 4096;

#[derive(Default)]
pub struct Growth {
    /// Counts the changes that had to be told of.
    last: u64,
    untold: BTreeMap<Ino, Untold>,
    /// Held exclusively ever since a notice that nobody heeded.
    unfollowed: BTreeSet<Ino>,
}

struct Untold {
    /// The request of the notice that we wait for.
    request: u64,
    /// The first change that it tells of, and the first that it doesn't.
    first: u64,
    next: Option<u64>,
    size: u64,
    /// We have held the file exclusively since it was sent. Only a fence ends that.
    is_ours: bool,
}

impl Growth {
    pub fn is_telling(&self, ino: Ino) -> bool {
        self.untold.contains_key(&ino)
    }

    pub(super) fn being_told(&self, keys: &KeyRange) -> impl DoubleEndedIterator<Item = Ino> {
        self.untold.range(keys.start.ino..=keys.end.ino).map(|(ino, _)| *ino)
    }

    /// From now on other nodes may open the files in `keys`.
    pub fn let_go(&mut self, keys: &KeyRange) {
        let inos = keys.start.ino..=keys.end.ino;
        let is_let_go = |ino: &Ino| range::overlap(keys, &range::body(*ino));
        self.unfollowed.extract_if(inos.clone(), is_let_go).for_each(drop);
        self.untold.range_mut(inos).for_each(|(ino, untold)| untold.is_ours &= !is_let_go(ino));
    }
}

impl State {
    /// For a file that we hold exclusively.
    pub fn resized(&mut self, ino: Ino, from: u64, to: u64) {
        self.resize_own(ino, from, to);
        if let Some(untold) = self.growth.untold.get_mut(&ino) {
            untold.size = to;
        }
        if to < from && self.opens.contains_key(&ino) {
            // Our own kernel keeps the old size until the truncation is answered.
            self.tails.may_keep(ino, from);
        }
        if self.locks.is_exclusive(&Key::open(ino)) || self.growth.unfollowed.contains(&ino) {
            return;
        }
        if to < from {
            return drop(self.link.call(Call::Announce(ino, Notice::Shorter), self.env.now()));
        }
        self.growth.last += 1;
        match self.growth.untold.get_mut(&ino) {
            Some(untold) => _ = untold.next.get_or_insert(self.growth.last),
            None => self.announce_size(ino, self.growth.last, to),
        }
    }

    fn announce_size(&mut self, ino: Ino, first: u64, size: u64) {
        let is_ours = self.locks.is_exclusive(&Key::inode(ino));
        drop(self.link.call(Call::Announce(ino, Notice::Size(size)), self.env.now()));
        let request = self.link.last_id();
        self.growth.untold.insert(ino, Untold { request, first, next: None, size, is_ours });
    }

    /// Comes before a commit. If we died after it, nobody would tell of the sizes that are waiting for their turn.
    pub fn announce_all_sizes(&mut self) {
        for (ino, untold) in self.growth.untold.iter().filter(|(_, untold)| untold.next.is_some()) {
            drop(self.link.call(Call::Announce(*ino, Notice::Size(untold.size)), self.env.now()));
        }
    }

    pub fn size_announced(&mut self, ino: Ino, request: u64, reply: &Reply) {
        let Growth { untold, unfollowed, .. } = &mut self.growth;
        if untold.get(&ino).is_none_or(|untold| untold.request != request) {
            return;
        }
        match untold.remove(&ino) {
            Some(Untold { is_ours: true, .. }) if matches!(reply, Reply::Unheeded) => {
                if unfollowed.len() >= MAX_UNFOLLOWED {
                    unfollowed.clear();
                }
                unfollowed.insert(ino);
            }
            Some(Untold { next: Some(next), size, .. }) => self.announce_size(ino, next, size),
            _ => {}
        }
        self.note_told(ino);
    }
}

impl Core {
    /// Returns once other nodes' kernels know how long we have made `ino` so far, or else every file.
    pub async fn sizes_known(&self, ino: Option<Ino>) -> Result<bool> {
        let inos = ino.map_or(Ino(0)..=Ino(u64::MAX), |ino| ino..=ino);
        let first =
            |state: &State| state.growth.untold.range(inos.clone()).map(|(_, untold)| untold.first).min();
        let Some(last) = self.with(|state| first(state).map(|_| state.growth.last)) else { return Ok(false) };
        Box::pin(self.wait(|state| first(state).is_none_or(|first| first > last).then_some(true))).await
    }

    /// Returns once other nodes' kernels have looked at `ino` since we made it shorter, or else at every such file.
    /// That isn't waited for while it may have dirty pages: a look would wait for those, and they for the truncation.
    pub async fn truncations_known(&self, ino: Option<Ino>) -> Result<()> {
        let is_awaited = |state: &State, call: &Call| match call {
            Call::Announce(file, Notice::Shorter) => {
                ino.is_none_or(|ino| ino == *file) && !state.promises.may_be_dirty(*file)
            }
            _ => false,
        };
        self.wait(|state| (!state.link.awaits(|call| is_awaited(state, call))).then_some(())).await
    }
}

impl Node {
    /// Returns once other nodes' kernels know how long this file has been made, and says whether that took
    /// any waiting. Until then, some of their calls may stop at its old end. With no cache attached,
    /// [`Node::sync`] waits for this too.
    pub async fn size_known(&self, ino: Ino) -> Result<bool> {
        self.core.sizes_known(Some(ino)).await
    }

    /// The same, for a truncation that the kernel is waiting for.
    pub async fn truncation_known(&self, ino: Ino) -> Result<()> {
        self.while_truncating(ino, self.core.truncations_known(Some(ino))).await
    }
}
