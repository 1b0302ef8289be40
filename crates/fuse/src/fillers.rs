//! Keeps a direct read from another file system or mount into a shared mapping from being lost.
//!
//! Such a read pins its pages, and its bytes land in them even if they have been dropped meanwhile. We hear of no pin. But
//! pinning makes a page dirty, so it is written back before it can go, and nobody can store to it until we have answered.
//! So at each write-back we look for threads that are reading into those pages (`direct_reads`), read the same bytes from
//! their source, and write those. A buffer may be filled at any time during its call.
//!
//! Waiting for the read instead would deadlock: it may be faulting in its next page, which waits for this drop.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use parking_lot::Mutex;
use shoal_env::{Instant, RealHost};
use shoal_format::Ino;
use shoal_node::Node;

use crate::callers;
use crate::direct_reads::{DirectRead, PATIENCE, Place};

/// How often a look that hasn't ended is looked at.
const CHECK: Duration = Duration::from_millis(10);
/// One that is found asleep this often in a row is waiting for an `mmap`, `munmap` or `execve`, which is waiting for us.
const TIMES_ASLEEP: u32 = 5;
/// Looking at all of a file's threads may take this long at every write-back. Beyond that it rests for so many times as long.
const QUICK: Duration = Duration::from_micros(500);
const REST: u32 = 4;
const MOST_THREADS: usize = 4096;
const MOST_REMEMBERED: usize = 8;
/// Fillers are forgotten once so many looks in a row have found none reading. Each look may wait for them to have a millisecond on a processor.
const MOST_MISSES: u32 = 64;

#[derive(Default)]
pub struct Fillers(Mutex<BTreeMap<Ino, Arc<File>>>);

/// One that may be mapped for writing.
#[derive(Default)]
struct File {
    known: Mutex<Known>,
    /// The looks that we have given up on, and that haven't ended. No other begins meanwhile.
    overdue: AtomicU32,
}

#[derive(Default, Clone)]
struct Known {
    /// Those that have read its pages.
    processes: BTreeSet<u32>,
    /// The threads that last did so, and those that were last seen to fill some. They are looked at every time.
    readers: VecDeque<u32>,
    fillers: VecDeque<u32>,
    misses: u32,
    next_census: Instant,
}

impl Known {
    fn note_look(&mut self, has_found_a_filler: bool) {
        self.misses = if has_found_a_filler || self.fillers.is_empty() { 0 } else { self.misses + 1 };
        if self.misses >= MOST_MISSES {
            self.fillers.clear();
        }
    }
}

#[derive(Default)]
struct Progress {
    thread: AtomicU32,
    is_at_source: AtomicBool,
}

impl Progress {
    fn note_thread(&self) {
        self.thread.store(nix::unistd::gettid().as_raw() as u32, Ordering::Relaxed);
    }

    fn is_asleep(&self) -> bool {
        callers::read(self.thread.load(Ordering::Relaxed), "status")
            .is_ok_and(|it| it.contains("\nState:\tD"))
    }
}

/// A read's source has kept us waiting for a lease, and its bytes may be lost.
pub struct Unfinished;

impl Fillers {
    /// This thread is reading pages that it could store to.
    pub fn note(&self, ino: Ino, thread: u32) {
        let file = self.0.lock().entry(ino).or_default().clone();
        if thread == 0 || file.known.lock().readers.contains(&thread) {
            return;
        }
        let process = callers::process_of(thread);
        let known = &mut *file.known.lock();
        remember(&mut known.readers, thread);
        if process.is_some_and(|it| known.processes.insert(it)) && known.processes.len().is_power_of_two() {
            known.processes.retain(|process| callers::exists(*process));
        }
    }

    /// It can no longer be mapped for writing.
    pub fn forget(&self, ino: Ino) {
        self.0.lock().remove(&ino);
    }

    /// Gives a write-back's data as it will be once the reads into it have ended.
    pub async fn complete(&self, node: &Node, place: Place, data: Bytes) -> Result<Bytes, Unfinished> {
        let file = self.0.lock().get(&place.ino).cloned();
        let Some(file) = file.filter(|it| it.overdue.load(Ordering::Relaxed) == 0) else { return Ok(data) };
        let (env, progress, (finish, mut finished)) =
            (node.env(), Arc::<Progress>::default(), oneshot::channel());
        let (their_file, their_progress, their_data) = (file.clone(), progress.clone(), data.clone());
        env.spawn_blocking(Box::new(move || {
            _ = finish.send(their_file.complete(place, their_data, &their_progress))
        }));
        let (began, mut times_asleep) = (env.now(), 0);
        let outcome = loop {
            if let Ok(completed) = env.timeout(CHECK, &mut finished).await {
                return Ok(completed.unwrap_or(data));
            }
            let is_at_source = progress.is_at_source.load(Ordering::Relaxed);
            times_asleep = if !is_at_source && progress.is_asleep() { times_asleep + 1 } else { 0 };
            if times_asleep >= TIMES_ASLEEP || env.now() - began > node.lease().1 {
                break if is_at_source { Err(Unfinished) } else { Ok(data) };
            }
        };
        file.overdue.fetch_add(1, Ordering::Relaxed);
        env.detach(shoal_env::Lane::Prompt, async move {
            let _ = finished.await;
            file.overdue.fetch_sub(1, Ordering::Relaxed);
        });
        outcome
    }
}

impl File {
    /// It blocks.
    fn complete(&self, place: Place, data: Bytes, progress: &Progress) -> Bytes {
        progress.note_thread();
        let reads = self.direct_reads(place.device);
        if reads.is_empty() {
            return data;
        }
        let mut data = Vec::from(data);
        let fills = Vec::from_iter(reads.iter().filter_map(|read| read.prepare(place, data.len())));
        fills.iter().for_each(|fill| remember(&mut self.known.lock().fillers, fill.thread()));
        progress.is_at_source.store(!fills.is_empty(), Ordering::Relaxed);
        fills.iter().for_each(|fill| fill.apply(&mut data));
        data.into()
    }

    /// The look at all threads comes last, lest it put off that at the likely ones.
    fn direct_reads(&self, device: (u32, u32)) -> Vec<DirectRead> {
        let known = self.known.lock().clone();
        let look = |thread, patience| DirectRead::of(thread, device, patience);
        let mut reads = Vec::from_iter(known.fillers.iter().filter_map(|thread| look(*thread, PATIENCE)));
        self.known.lock().note_look(!reads.is_empty());
        let began = RealHost::now();
        let is_thorough = began >= known.next_census;
        let patience = if is_thorough { PATIENCE } else { Duration::ZERO };
        let readers = known.readers.iter().filter(|it| !known.fillers.contains(it));
        reads.extend(readers.filter_map(|thread| look(*thread, patience)));
        if is_thorough {
            let is_new = |it: &u32| !known.fillers.contains(it) && !known.readers.contains(it);
            let others = threads_of(known.processes.clone()).into_iter().filter(is_new);
            reads.extend(others.filter_map(|thread| look(thread, Duration::ZERO)));
            let now = RealHost::now();
            self.known.lock().next_census = now + REST * (now - began).saturating_sub(QUICK);
        }
        reads
    }
}

fn remember(latest: &mut VecDeque<u32>, thread: u32) {
    if !latest.contains(&thread) {
        latest.push_front(thread);
        latest.truncate(MOST_REMEMBERED);
    }
}

/// And of their descendants, which may have inherited the mapping with its pages in place.
fn threads_of(mut processes: BTreeSet<u32>) -> BTreeSet<u32> {
    let mut threads = BTreeSet::new();
    while let Some(process) = processes.pop_first() {
        let listed = std::fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
        for thread in listed.filter_map(|entry| entry.file_name().to_str()?.parse().ok()) {
            if threads.len() == MOST_THREADS {
                return threads;
            } else if threads.insert(thread) {
                let children = callers::read(thread, "children").unwrap_or_default();
                processes.extend(children.split_whitespace().filter_map(|child| child.parse::<u32>().ok()));
            }
        }
    }
    threads
}
