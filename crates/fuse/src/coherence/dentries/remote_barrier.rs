//! The directories that paths are kept out of, while some node moves or removes one of their subdirectories (`node/kernel_cache/move_barrier.rs`).
//!
//! A cordon is like one of the `gates`. But its renamer doesn't hold the directory's lock in our kernel, so a waiter may.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use shoal_env::{Instant, Signal};
use shoal_format::Ino;

use super::local_barrier::LONGEST;

#[derive(Default)]
pub struct Cordons {
    tables: Mutex<Tables>,
    pub changed: Signal,
}

#[derive(Default)]
struct Tables {
    all: BTreeMap<u64, Cordon>,
    /// How many requests wait at each directory.
    waiters: BTreeMap<Ino, usize>,
}

struct Cordon {
    parents: Vec<Ino>,
    until: Instant,
    /// It is put up only once those who waited at the last one have passed, or a busy renamer would starve them.
    is_up: bool,
    /// Its renamer, and each of our tasks that has yet to see the kernel follow.
    keepers: usize,
}

impl Cordon {
    fn is_round(&self, parent: Ino, now: Instant) -> bool {
        self.is_up && now < self.until && self.parents.contains(&parent)
    }
}

pub struct Waiter<'a>(&'a Cordons, Ino);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        {
            let waiters = &mut self.0.tables.lock().waiters;
            let others = waiters.remove(&self.1).unwrap_or(1) - 1;
            waiters.extend((others > 0).then_some((self.1, others)));
        }
        self.0.changed.raise();
    }
}

impl Cordons {
    pub fn plan(&self, id: u64, parents: Vec<Ino>, now: Instant) {
        let all = &mut self.tables.lock().all;
        all.retain(|_, cordon| now < cordon.until);
        all.insert(id, Cordon { parents, until: now + LONGEST, is_up: false, keepers: 1 });
    }

    /// Whether some who have waited there are free to pass, and have yet to.
    pub fn is_letting_in(&self, parent: Ino, now: Instant) -> bool {
        let Tables { all, waiters } = &*self.tables.lock();
        waiters.contains_key(&parent) && !all.values().any(|cordon| cordon.is_round(parent, now))
    }

    pub fn put_up(&self, id: u64) {
        self.tables.lock().all.entry(id).and_modify(|cordon| cordon.is_up = true);
        self.changed.raise();
    }

    /// Gives those round `parent`. Each then takes one more [`Self::end`].
    pub fn keep(&self, parent: Ino, now: Instant) -> Vec<u64> {
        let all = &mut self.tables.lock().all;
        let standing = all.iter_mut().filter(|(_, cordon)| cordon.is_round(parent, now));
        Vec::from_iter(standing.map(|(id, cordon)| {
            cordon.keepers += 1;
            *id
        }))
    }

    pub fn end(&self, id: u64) {
        self.tables.lock().all.retain(|other, cordon| {
            cordon.keepers -= usize::from(*other == id);
            cordon.keepers > 0
        });
        self.changed.raise();
    }

    pub fn are_round(&self, parent: Ino, now: Instant) -> bool {
        self.tables.lock().all.values().any(|cordon| cordon.is_round(parent, now))
    }

    pub fn wait_at(&self, parent: Ino) -> Waiter<'_> {
        *self.tables.lock().waiters.entry(parent).or_default() += 1;
        Waiter(self, parent)
    }
}
