//! Which inodes the latest requests were for. It only decides how the locks are spread.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use shoal_format::Ino;

const REQUESTS: usize = 8192;

pub struct Demand {
    latest: Box<[AtomicU64]>,
    noted: AtomicUsize,
}

impl Default for Demand {
    fn default() -> Self {
        Self { latest: (0..REQUESTS).map(|_| 0.into()).collect(), noted: 0.into() }
    }
}

impl Demand {
    pub fn note(&self, ino: Ino) {
        self.latest[self.noted.fetch_add(1, Relaxed) % REQUESTS].store(ino.0, Relaxed);
    }

    pub fn counts(&self) -> BTreeMap<Ino, u64> {
        let mut counts = BTreeMap::new();
        for ino in self.latest.iter().take(self.noted.load(Relaxed)) {
            *counts.entry(Ino(ino.load(Relaxed))).or_default() += 1;
        }
        counts
    }
}
