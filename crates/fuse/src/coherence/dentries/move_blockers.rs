//! What stands in the way of moving a directory's name in the kernel (`coherence/dentries/follow_moves.rs`).
//!
//! The kernel has one name for a directory, and moves it when a lookup finds the directory elsewhere. For a new parent
//! that takes the lock that every rename between directories holds, and the old parent's. The kernel only *tries* them,
//! and otherwise fails the lookup as stale.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_env::Instant;
use shoal_format::Ino;

/// After this, a thread that has made no further request is taken to have needed no second try.
const MEMORY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Moves(Mutex<Tables>);

#[derive(Default)]
struct Tables {
    /// By thread: a moved directory that it has just come across, and when.
    met: BTreeMap<u32, (Ino, Instant)>,
    /// By serial.
    under_way: BTreeMap<u64, Work>,
    last_serial: u64,
    last_change: Instant,
}

pub enum Work {
    /// An unanswered request, which its caller may have made with those locks in hand. It came at this time.
    Request(Instant),
    /// A change that holds them until other nodes' kernels have followed it.
    Announcement(Change),
    /// Our own lookups for one move, which began at this time.
    Following(Instant),
    /// A lookup of our own keeps failing. Calls that would take those locks wait, in these old parents above all.
    Clearing(Vec<Ino>),
}

#[derive(Clone, Copy)]
pub enum Change {
    /// Other kernels need their own such locks to follow it.
    Rename,
    Removal,
}

pub struct UnderWay<'a>(&'a Moves, u64);

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.0.lock().under_way.remove(&self.1);
    }
}

impl Moves {
    pub fn begin(&self, work: Work) -> UnderWay<'_> {
        let tables = &mut *self.0.lock();
        tables.last_serial += 1;
        tables.under_way.insert(tables.last_serial, work);
        UnderWay(self, tables.last_serial)
    }

    /// For a request that changes names.
    pub fn begin_change(&self, now: Instant) -> UnderWay<'_> {
        self.0.lock().last_change = now;
        self.begin(Work::Request(now))
    }

    pub fn has_changed_since(&self, time: Instant) -> bool {
        self.0.lock().last_change > time
    }

    pub fn longest_wait(&self, now: Instant) -> Option<Duration> {
        let wait = |work: &Work| if let Work::Request(since) = work { Some(now - *since) } else { None };
        self.0.lock().under_way.values().find_map(wait)
    }

    pub fn longest_following(&self, now: Instant) -> Duration {
        let time = |work: &Work| if let Work::Following(since) = work { Some(now - *since) } else { None };
        self.0.lock().under_way.values().find_map(time).unwrap_or_default()
    }

    pub fn is_announcing(&self) -> bool {
        self.0.lock().under_way.values().any(|work| matches!(work, Work::Announcement(_)))
    }

    /// If so, the locks that our kernel holds may be waiting for those of another.
    pub fn is_announcing_a_rename(&self) -> bool {
        self.0.lock().under_way.values().any(|work| matches!(work, Work::Announcement(Change::Rename)))
    }

    /// `None` unless the way is being cleared, and then whether `dir` is one of the old parents.
    pub fn is_clearing(&self, dir: Ino) -> Option<bool> {
        let has_it =
            |work: &Work| if let Work::Clearing(dirs) = work { Some(dirs.contains(&dir)) } else { None };
        self.0.lock().under_way.values().filter_map(has_it).max()
    }

    pub fn note(&self, thread: u32, moved: Ino, now: Instant) {
        let met = &mut self.0.lock().met;
        met.retain(|_, (_, since)| now - *since < MEMORY);
        met.insert(thread, (moved, now));
    }

    pub fn has_met(&self, thread: u32) -> bool {
        self.0.lock().met.contains_key(&thread)
    }

    pub fn take_met(&self, thread: u32) -> Option<Ino> {
        self.0.lock().met.remove(&thread).map(|(moved, _)| moved)
    }
}
