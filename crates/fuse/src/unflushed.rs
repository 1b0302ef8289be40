//! Descriptors whose `close` sends no `FLUSH`, which spares a request for each file that is ingested.
//!
//! A `FLUSH` is the only word that a process's `fcntl` locks must end, and is asked for or not as a file is opened.
//! So a file takes no such lock on this node while it has one of these descriptors. To make that refusal rare, only
//! a thread that has made many files and locked none is given them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use shoal_env::Instant;
use shoal_format::Ino;
use shoal_node::{Error, Node, Result};

/// How many files a thread makes in the ordinary way first.
const STREAK: u32 = 64;
/// A pause that ends a streak. The thread's number may be another's by then.
const PAUSE: Duration = Duration::from_secs(10);
const MAX_THREADS: usize = 4096;
/// The `RELEASE` comes after `close` has returned, so a lock waits a second for it.
const NAP: Duration = Duration::from_millis(5);
const NAPS: u32 = 200;

#[derive(Default)]
pub struct Unflushed(Mutex<Tables>);

#[derive(Default)]
struct Tables {
    /// How many files each thread has made, and when it made the last.
    streaks: BTreeMap<u32, (u32, Instant)>,
    /// With their handles.
    files: BTreeSet<(Ino, u64)>,
}

impl Unflushed {
    /// For a file that is made only to be written. Its descriptor may then be one of these.
    pub fn offer(&self, thread: u32, now: Instant, ino: Ino, handle: u64) {
        let tables = &mut *self.0.lock();
        if tables.streaks.len() >= MAX_THREADS {
            tables.streaks.clear();
        }
        let (count, last) = tables.streaks.entry(thread).or_insert((0, now));
        (*count, *last) = (if now - *last > PAUSE { 1 } else { count.saturating_add(1) }, now);
        if *count > STREAK {
            tables.files.insert((ino, handle));
        }
    }

    pub fn has(&self, ino: Ino, handle: u64) -> bool {
        self.0.lock().files.contains(&(ino, handle))
    }

    pub fn release(&self, ino: Ino, handle: u64) {
        self.0.lock().files.remove(&(ino, handle));
    }

    /// Comes before `thread` takes an `fcntl` lock.
    pub async fn check_lock(&self, node: &Node, thread: u32, ino: Ino) -> Result<()> {
        self.0.lock().streaks.remove(&thread);
        for _ in 0..NAPS {
            if self.0.lock().files.range((ino, 0)..=(ino, u64::MAX)).next().is_none() {
                return Ok(());
            }
            node.env().sleep(NAP).await;
        }
        Err(Error::TooManyLocks)
    }
}
