//! Tells the nodes that follow a file (`sizes`) when we have made it longer. We keep its lock until they have answered.
//!
//! A kernel shows the size that it has without asking, and nothing could take it back if we died. So **a size is told only
//! once it is committed.** The commit names it too, and the leader tells of it if we then don't (`server/members/owed.rs`).
//!
//! Most files have no follower, and need no such commit. So we first ask. We know the answer from then on: nobody can open
//! a file without taking its lock from us.
//!
//! They are told of a truncation too. A size that is too large makes no call stop early, so the lock needn't stay for that.

use std::collections::{BTreeMap, BTreeSet};

use shoal_format::key::range;
use shoal_format::wire::{Call, Notice, Reply};
use shoal_format::{Ino, Key, KeyRange};

use crate::state::{Core, State};
use crate::{Node, Result};

/// Files that we remember to have no follower, and likewise to have one. Forgetting one costs a round trip.
const MAX_REMEMBERED: usize = 4096;

#[derive(Default)]
pub struct Growth {
    /// Counts the changes that had to be told of.
    last: u64,
    untold: BTreeMap<Ino, Untold>,
    /// Held exclusively ever since a notice that nobody heeded.
    unfollowed: BTreeSet<Ino>,
    /// The last notice was heeded, so we don't ask again.
    followed: BTreeSet<Ino>,
}

/// The stages of a file's changes, each with the first change that is at it.
#[derive(Default)]
struct Untold {
    size: u64,
    uncommitted: Option<u64>,
    /// With the size in that commit.
    committing: Option<(u64, u64)>,
    /// By the requests of their notices.
    announced: BTreeMap<u64, u64>,
    /// The request that asks whether it has a follower.
    question: Option<u64>,
    /// We have held the file exclusively throughout. Only a fence ends that.
    is_ours: bool,
}

impl Untold {
    fn first(&self) -> Option<u64> {
        self.announced
            .values()
            .copied()
            .min()
            .or(self.committing.map(|(first, _)| first))
            .or(self.uncommitted)
    }
}

fn remember(files: &mut BTreeSet<Ino>, ino: Ino) {
    if files.len() >= MAX_REMEMBERED {
        files.clear();
    }
    files.insert(ino);
}

impl Growth {
    pub fn is_telling(&self, ino: Ino) -> bool {
        self.untold.contains_key(&ino)
    }

    pub(crate) fn being_told(&self, keys: &KeyRange) -> impl DoubleEndedIterator<Item = Ino> {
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
        let is_ours = self.locks.is_exclusive(&Key::inode(ino));
        let untold =
            self.growth.untold.entry(ino).or_insert(Untold { size: to, is_ours, ..Untold::default() });
        untold.uncommitted.get_or_insert(self.growth.last);
        if self.growth.followed.contains(&ino) {
            self.want_commit();
        } else if untold.question.is_none() {
            drop(self.link.call(Call::Announce(ino, Notice::Growing), self.env.now()));
            untold.question = Some(self.link.last_id());
        }
    }

    /// For a commit that is being frozen. Gives the untold sizes that are in it.
    pub fn freeze_sizes(&mut self) -> Vec<(Ino, u64)> {
        let freeze = |(ino, untold): (&Ino, &mut Untold)| {
            untold.committing = Some((untold.uncommitted.take()?, untold.size));
            Some((*ino, untold.size))
        };
        self.growth.untold.iter_mut().filter_map(freeze).collect()
    }

    /// That commit is in.
    pub fn announce_sizes(&mut self) {
        for (ino, untold) in &mut self.growth.untold {
            if let Some((first, size)) = untold.committing.take() {
                drop(self.link.call(Call::Announce(*ino, Notice::Size(size)), self.env.now()));
                untold.announced.insert(self.link.last_id(), first);
            }
        }
    }

    /// For the reply to a notice or a question.
    pub fn size_announced(&mut self, ino: Ino, request: u64, reply: &Reply) {
        let Growth { untold: files, unfollowed, followed, .. } = &mut self.growth;
        let Some(untold) = files.get_mut(&ino) else { return };
        let was_question = untold.question.take_if(|question| *question == request).is_some();
        if !was_question && untold.announced.remove(&request).is_none() {
            return;
        }
        if untold.is_ours && matches!(reply, Reply::Unheeded) {
            untold.uncommitted = None;
            followed.remove(&ino);
            remember(unfollowed, ino);
        } else {
            remember(followed, ino);
        }
        let needs_commit = untold.uncommitted.is_some();
        if untold.first().is_none() {
            files.remove(&ino);
        }
        if needs_commit {
            self.want_commit();
        }
        self.note_told(ino);
    }
}

impl Core {
    /// Returns once other nodes' kernels know how long we have made `ino` so far, or else every file.
    pub async fn sizes_known(&self, ino: Option<Ino>) -> Result<bool> {
        let inos = ino.map_or(Ino(0)..=Ino(u64::MAX), |ino| ino..=ino);
        let first = |state: &State| {
            state.growth.untold.range(inos.clone()).filter_map(|(_, untold)| untold.first()).min()
        };
        let Some(last) = self.with(|state| first(state).map(|_| state.growth.last)) else { return Ok(false) };
        Box::pin(self.wait(|state| first(state).is_none_or(|first| first > last).then_some(true))).await
    }

    /// Returns once other nodes' kernels have looked at `ino` since we made it shorter, or else at every such file.
    pub async fn truncations_known(&self, ino: Option<Ino>) -> Result<()> {
        let is_awaited = |call: &Call| match call {
            Call::Announce(file, Notice::Shorter) => ino.is_none_or(|ino| ino == *file),
            _ => false,
        };
        self.wait(|state| (!state.link.awaits(is_awaited)).then_some(())).await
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
        let _pages = self.core.use_pages(ino, crate::kernel_cache::PageUse::AwaitingLooks);
        self.while_truncating(ino, self.core.truncations_known(Some(ino))).await
    }
}
