//! Tells other nodes' kernels of a file's new owner (`notices`), unless none of them can have the file. Likewise
//! of a directory's new place, or its removal.
//!
//! A notice is a round trip to every node, and `chown -R` would wait for one for each file. So each answer also says
//! which of the file's [`Neighbours`] any other kernel has. A kernel gets a file only under its lock. So one that no
//! kernel had when it answered, and that we have held exclusively ever since we asked, is in no kernel but ours.

use std::collections::BTreeMap;

use shoal_env::Mark;
use shoal_format::key::range;
use shoal_format::wire::{Call, Neighbours, Notice, Reply};
use shoal_format::{Ino, Key, KeyRange};

use crate::state::State;

/// Forgetting a neighbourhood costs one round trip.
const MAX_REMEMBERED: usize = 4096;

/// By the first of each set of neighbours.
#[derive(Default)]
pub struct Owners(BTreeMap<Ino, Neighbourhood>);

#[derive(Default)]
struct Neighbourhood {
    /// Notices that are under way, and the files that we have held exclusively since before the oldest was sent.
    under_way: u32,
    ours: Neighbours,
    /// In no other kernel.
    unseen: Neighbours,
}

impl Owners {
    /// From now on other kernels may get the files in `keys`.
    pub fn let_go(&mut self, keys: &KeyRange) {
        for (first, files) in self.0.range_mut(Neighbours::first(keys.start.ino)..=keys.end.ino) {
            let gone = Neighbours::of(*first, |ino| range::overlap(keys, &range::body(ino)));
            (files.ours, files.unseen) = (files.ours.without(gone), files.unseen.without(gone));
        }
    }
}

impl State {
    pub fn announce_owner(&mut self, ino: Ino) {
        self.announce_to_all(ino, Notice::Owner);
    }

    pub fn announce_move(&mut self, dir: Ino) {
        self.announce_to_all(dir, Notice::Moved);
    }

    /// Whether any kernel but ours may have this file, which we hold exclusively.
    pub(crate) fn may_be_known_elsewhere(&self, ino: Ino) -> bool {
        !self.locks.at(&Key::inode(ino)).is_some_and(|lock| lock.is_fresh)
            && !self.owners.0.get(&Neighbours::first(ino)).is_some_and(|files| files.unseen.contains(ino))
    }

    /// For a file that we hold exclusively.
    fn announce_to_all(&mut self, ino: Ino, notice: Notice) {
        let remembered = &mut self.owners.0;
        if remembered.len() >= MAX_REMEMBERED {
            remembered.retain(|_, files| files.under_way > 0);
        }
        let files = remembered.entry(Neighbours::first(ino)).or_default();
        if files.unseen.contains(ino) {
            return self.env.mark(Mark::OwnerNoticeSpared);
        }
        if files.under_way == 0 {
            files.ours = Neighbours::of(ino, |ino| self.locks.is_exclusive(&Key::inode(ino)));
        }
        files.under_way += 1;
        drop(self.link.call(Call::Announce(ino, notice), self.env.now()));
    }

    pub fn owner_announced(&mut self, ino: Ino, reply: &Reply) {
        if let Some(files) = self.owners.0.get_mut(&Neighbours::first(ino)) {
            files.under_way = files.under_way.saturating_sub(1);
            if let Reply::Kept(kept) = reply {
                files.unseen = files.unseen.with(files.ours.without(*kept));
            }
        }
        self.signals.progress.raise();
    }

    /// For a notice of a new owner. More are likely to follow, so the kernel is asked to forget the
    /// neighbours that nothing uses.
    pub(crate) fn prune_neighbours(&self, ino: Ino) {
        let useless = Vec::from_iter(Neighbours::all(ino).filter(|ino| self.promises.has(*ino)));
        if let Some(cache) = self.promises.cache().filter(|_| !useless.is_empty()) {
            cache.prune(useless);
        }
    }
}
