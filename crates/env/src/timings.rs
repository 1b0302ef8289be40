//! How long something has taken, in a few counters. Whoever shares one brings the mutex.

use std::time::Duration;

#[derive(Debug, Clone, Default)]
pub struct Timings {
    /// How many took no more than each of [`Self::BOUNDS_MS`] but more than the one before, and the rest.
    pub counts: [u64; Self::BOUNDS_MS.len() + 1],
    pub sum: Duration,
}

impl Timings {
    /// The aims for searches and syncs, 100 and 250 ms, are among them, so that they are judged exactly.
    pub const BOUNDS_MS: [u64; 10] = [1, 4, 10, 25, 50, 100, 250, 1000, 4000, 15_000];

    pub fn add(&mut self, time: Duration) {
        self.counts[Self::BOUNDS_MS.partition_point(|bound| Duration::from_millis(*bound) < time)] += 1;
        self.sum += time;
    }
}
