//! The inodes that the kernel has been handed, and hasn't yet forgotten.

use std::collections::{BTreeMap, btree_map};
use std::time::Duration;

use shoal_env::Instant;
use shoal_format::key::range;
use shoal_format::{Ino, KeyRange};

use crate::state::State;

/// The kernel is asked to forget a file that hasn't been looked up for this long.
const MEMORY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Handed {
    /// How often each has been looked up.
    lookups: BTreeMap<Ino, u64>,
    /// When last, of those that the kernel hasn't since been asked to forget.
    recent: BTreeMap<Ino, Instant>,
}

impl Handed {
    pub fn has(&self, ino: Ino) -> bool {
        self.lookups.contains_key(&ino)
    }

    pub fn all(&self) -> impl Iterator<Item = Ino> {
        self.lookups.keys().copied()
    }

    /// Those whose bodies `keys` touch.
    pub fn within(&self, keys: &KeyRange) -> impl Iterator<Item = Ino> {
        let inos = self.lookups.range(keys.start.ino..=keys.end.ino).map(|(ino, _)| *ino);
        inos.filter(|ino| range::overlap(keys, &range::body(*ino)))
    }
}

impl State {
    /// Notes that the kernel is about to be handed `ino`, and will say when it has forgotten it.
    pub fn count_lookup(&mut self, ino: Ino) {
        if self.promises.is_attached() {
            *self.promises.handed.lookups.entry(ino).or_default() += 1;
            self.promises.handed.recent.insert(ino, self.env.now());
        }
    }

    /// Only this can tell an inode that the kernel has dropped from one that it is about to take in.
    /// True if it has none left.
    pub fn forget_lookups(&mut self, ino: Ino, count: u64) -> bool {
        let Handed { lookups, recent } = &mut self.promises.handed;
        let btree_map::Entry::Occupied(mut held) = lookups.entry(ino) else { return true };
        *held.get_mut() = held.get().saturating_sub(count);
        if *held.get() > 0 {
            return false;
        }
        held.remove();
        recent.remove(&ino);
        self.sizes.forgotten(ino);
        true
    }

    pub fn prune_unused(&mut self, now: Instant) {
        let is_unused =
            |ino: &Ino, since: &mut Instant| now - *since > MEMORY && !self.opens.contains_key(ino);
        let unused =
            Vec::from_iter(self.promises.handed.recent.extract_if(.., is_unused).map(|(ino, _)| ino));
        if let Some(cache) = self.promises.cache().filter(|_| !unused.is_empty()) {
            cache.prune(unused);
        }
    }
}
