//! Finds out whether a direct read may have ended after the kernel copied a page that it is dropping, and before our look.
//!
//! We never hear when a read ends, but `/proc` keeps counts. Until a filler has been seen, they say whether it is worth reading the page anew.
//!
//! Where we can't do that, a filler's last read is early enough if it was counted well before the write-back, or before the drop
//! began, or if that very thread is making the drop. Any other is taken to be lost.
//!
//! All of this blocks. A count can't be read during its thread's `execve`, which may be waiting for a write-back.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::PathBuf;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_env::Instant;

use crate::direct_reads::PATIENCE;
use crate::reach::Target;
use crate::{callers, entrance};

/// From the kernel's copy of a page until its write-back is checked.
const TRANSIT: Duration = Duration::from_millis(100);
/// Between counts, when nothing else asks for one.
pub const PERIOD: Duration = Duration::from_millis(250);
/// Of those that have read a file's pages, the latest.
const MOST_PROCESSES: usize = 8;

/// For one file.
#[derive(Default)]
pub struct LateReads {
    fillers: Mutex<BTreeMap<u32, Count>>,
    /// Each with the bytes that it had asked of any disk, when it was noted, at the last lone page but one, and at the last.
    processes: Mutex<VecDeque<(u32, [u64; 3])>>,
    /// The last thread that truncated it. That need have no descriptor.
    truncator: Mutex<Option<u32>>,
}

#[derive(Clone, Copy, PartialEq)]
struct Count {
    /// `None` once the thread has ended, or if it can't be seen.
    reads: Option<u64>,
    /// When it was first seen. `None` if the thread is yet to be looked at.
    since: Option<Instant>,
    precedes_our_drop: bool,
    precedes_other_drops: bool,
}

impl Count {
    fn new(reads: Option<u64>, since: Option<Instant>) -> Self {
        Self { reads, since, precedes_our_drop: false, precedes_other_drops: false }
    }
}

impl LateReads {
    /// One of its threads is waiting for a page, so it is in no `execve`.
    pub fn note_process(&self, process: u32) {
        let is_known = self.processes.lock().iter().any(|(known, _)| *known == process);
        if !is_known && let Some(bytes) = bytes_asked(process) {
            let processes = &mut *self.processes.lock();
            processes.push_front((process, [bytes; 3]));
            processes.truncate(MOST_PROCESSES);
        }
    }

    /// For a write-back of one page, after a look that has found no read. Whether one of those processes has read from a disk of late.
    /// A read that began just after the last look was counted then, and may not have ended. So this goes by the count before that.
    pub fn may_have_had_a_first(&self) -> bool {
        let processes = self.processes.lock().clone();
        let counts = processes.iter().filter_map(|(process, _)| Some((*process, bytes_asked(*process)?)));
        let (counts, mut has_read) = (BTreeMap::from_iter(counts), false);
        for (process, earlier) in &mut *self.processes.lock() {
            if let Some(bytes) = counts.get(process) {
                has_read |= *bytes != earlier[1];
                *earlier = [earlier[0], earlier[2], *bytes];
            }
        }
        has_read
    }

    /// The same for a longer write-back. Many of those are copied before the first is looked at, so any read since the process was noted counts.
    pub fn may_have_had_any(&self) -> bool {
        let processes = self.processes.lock().clone();
        processes
            .iter()
            .any(|(process, earlier)| bytes_asked(*process).is_some_and(|bytes| bytes != earlier[0]))
    }

    pub fn note_filler(&self, thread: u32) {
        self.fillers.lock().entry(thread).or_insert(Count::new(None, None));
    }

    pub fn note_truncation(&self, thread: u32) {
        *self.truncator.lock() = Some(thread);
    }

    /// Brings the counts up to date, and gives them.
    fn count(&self, now: impl Fn() -> Instant) -> BTreeMap<u32, Count> {
        let threads = Vec::from_iter(self.fillers.lock().keys().copied());
        let mut counts = BTreeMap::new();
        for thread in threads {
            let reads = reads_ended(thread);
            let (is_hidden, now) = (reads.is_none() && callers::exists(thread), now());
            let fillers = &mut *self.fillers.lock();
            let Some(count) = fillers.get_mut(&thread) else { continue };
            if count.reads != reads || count.since.is_none() || is_hidden {
                *count = Count::new(reads, Some(now));
            }
            counts.insert(thread, *count);
            if reads.is_none() && count.since.is_some_and(|since| now - since > PERIOD + TRANSIT) {
                fillers.remove(&thread);
            }
        }
        counts
    }

    /// Comes every [`PERIOD`].
    pub fn keep_count(&self, now: impl Fn() -> Instant) {
        self.count(now);
    }

    /// Comes before a drop of ours begins.
    pub fn before_dropping(&self, now: impl Fn() -> Instant) {
        self.amend(&self.count(now), |count| count.precedes_our_drop = true);
    }

    /// For a write-back that `arrived` then, and after the look for reads that are still under way.
    pub fn may_have_lost_one(
        &self,
        target: &Target,
        arrived: Instant,
        is_dropping: bool,
        now: impl Fn() -> Instant,
    ) -> bool {
        let mut recent = self.count(now);
        recent.retain(|_, count| count.since.is_none_or(|since| since + TRANSIT > arrived));
        if is_dropping && recent.values().any(|count| !count.precedes_our_drop) {
            return true;
        }
        recent.retain(|_, count| !count.precedes_other_drops);
        if recent.is_empty() {
            return false;
        }
        let droppers = self.droppers(target);
        let is_lost = recent.keys().any(|filler| droppers.iter().any(|dropper| dropper != filler));
        self.amend(&recent, |count| count.precedes_other_drops |= !is_lost);
        is_lost
    }

    /// Those of these `counts` that still stand.
    fn amend(&self, counts: &BTreeMap<u32, Count>, amend: impl Fn(&mut Count)) {
        let fillers = &mut *self.fillers.lock();
        let stands = |thread, count: &Count| counts.get(thread).is_some_and(|it| it.since == count.since);
        fillers
            .iter_mut()
            .filter(|(thread, count)| stands(thread, count))
            .for_each(|(_, count)| amend(count));
    }

    /// The threads that are in a call during which the kernel drops the file's pages.
    fn droppers(&self, target: &Target) -> BTreeSet<u32> {
        let is_ours = |descriptor: PathBuf| target.entrance.file_at(&descriptor) == Some(target.ino);
        let has_it_open = |thread: &u32| entrance::listed(format!("/proc/{thread}/fd").into()).any(is_ours);
        let holders = entrance::processes().map(entrance::live_thread_of).filter(has_it_open);
        let tasks = holders.flat_map(|thread| entrance::listed(format!("/proc/{thread}/task").into()));
        let truncator = *self.truncator.lock();
        let is_dropping = |thread: &u32| match callers::own_call_within(*thread, PATIENCE) {
            Some((libc::SYS_mmap, [.., descriptor, _])) => {
                is_ours(format!("/proc/{thread}/fd/{}", descriptor as u32).into())
            }
            Some((libc::SYS_ftruncate | libc::SYS_truncate, _)) => Some(*thread) == truncator,
            _ => false,
        };
        let threads = tasks.filter_map(|task| task.file_name()?.to_str()?.parse().ok());
        threads.chain(truncator).filter(is_dropping).collect()
    }
}

pub fn reads_ended(thread: u32) -> Option<u64> {
    field(&callers::read(thread, "io").ok()?, "syscr:")
}

/// By all its threads. They are counted as each read begins.
fn bytes_asked(process: u32) -> Option<u64> {
    field(&std::fs::read_to_string(format!("/proc/{process}/io")).ok()?, "read_bytes:")
}

fn field(counts: &str, name: &str) -> Option<u64> {
    counts.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok())
}
