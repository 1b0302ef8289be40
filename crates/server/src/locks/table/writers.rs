//! Which directories many nodes take turns to change. It is only a hint, and a failover drops it.
//!
//! Handing a directory's inode from node to node takes a commit for each turn, and a recall from everybody who
//! has passed through. Among a few nodes that is the price of exact times. Among hundreds it is paid for
//! nearly every file, however seldom two of them meet.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_env::Instant;
use shoal_format::Ino;
use smallvec::SmallVec;

use super::Holder;

/// So many different nodes are *many*.
pub const MANY: usize = 5;
/// A change is remembered for this many times `busy_time`.
pub const MEMORY: u32 = 12;

pub struct Writers {
    /// The last few to change each directory, each once, and when. The latest is last.
    by_dir: BTreeMap<Ino, SmallVec<[(Holder, Instant); MANY]>>,
    memory: Duration,
    /// Where the search for directories to forget goes on.
    next_looked_over: Ino,
}

impl Writers {
    pub fn new(busy_time: Duration) -> Self {
        Self { by_dir: BTreeMap::new(), memory: busy_time * MEMORY, next_looked_over: Ino(0) }
    }

    pub fn note(&mut self, dir: Ino, holder: Holder, now: Instant) {
        // Two are looked over for each that may be added, so that the forgotten don't pile up.
        for _ in 0..2 {
            let next = self.by_dir.range(self.next_looked_over..).next();
            let next = next.map(|(dir, writers)| (*dir, writers.iter().all(|it| now - it.1 >= self.memory)));
            if let Some((dir, true)) = next {
                self.forget(dir);
            }
            self.next_looked_over = next.map_or(Ino(0), |(dir, _)| dir.next());
        }
        let writers = self.by_dir.entry(dir).or_default();
        writers.retain(|(other, _)| *other != holder);
        if writers.len() == MANY {
            writers.remove(0);
        }
        writers.push((holder, now));
    }

    pub fn forget(&mut self, dir: Ino) {
        self.by_dir.remove(&dir);
    }

    pub fn are_many(&self, dir: Ino, now: Instant) -> bool {
        self.by_dir.get(&dir).is_some_and(|writers| writers.len() == MANY && now - writers[0].1 < self.memory)
    }
}
