//! Remembers answers about the last few threads for a moment, since their requests come in bursts.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// Too short for a thread's number to pass to another.
const MOMENT: Duration = Duration::from_millis(20);

const THREADS: usize = 8;

pub struct Memo<K, V>([Cell<Option<(K, V, Instant)>>; THREADS]);

impl<K: Copy + PartialEq, V: Copy> Memo<K, V> {
    pub const fn new() -> Self {
        Self([const { Cell::new(None) }; THREADS])
    }

    pub fn get(&self, key: K, find: impl FnOnce() -> V) -> V {
        let now = Instant::now();
        let known = self
            .0
            .iter()
            .filter_map(Cell::get)
            .find(|(other, _, since)| *other == key && now - *since < MOMENT);
        known.map(|(_, found, _)| found).unwrap_or_else(|| {
            let (found, oldest) =
                (find(), self.0.iter().min_by_key(|place| place.get().map(|(.., since)| since)));
            oldest.inspect(|place| place.set(Some((key, found, now))));
            found
        })
    }
}
