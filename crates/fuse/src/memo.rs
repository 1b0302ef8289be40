//! Remembers one answer about a thread for a moment, since its requests come in bursts.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// Too short for a thread's number to pass to another.
const MOMENT: Duration = Duration::from_millis(20);

pub struct Memo<K, V>(Cell<Option<(K, V, Instant)>>);

impl<K: Copy + PartialEq, V: Copy> Memo<K, V> {
    pub const fn new() -> Self {
        Self(Cell::new(None))
    }

    pub fn get(&self, key: K, find: impl FnOnce() -> V) -> V {
        let now = Instant::now();
        let known = self.0.get().filter(|(last, _, since)| *last == key && now - *since < MOMENT);
        let found = known.unwrap_or_else(|| (key, find(), now));
        self.0.set(Some(found));
        found.1
    }
}
