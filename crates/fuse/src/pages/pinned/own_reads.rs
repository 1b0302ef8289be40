//! The direct reads that this mount answers. Their bytes land as we answer, so none of those need be late.
//!
//! We can't see a read's buffer. But it can only be in a watch that is newer than its thread's last read. If there are such,
//! the answer is sent with their files locked and their pages out of the twins, until the merge (`pages/in_place.rs`).

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use shoal_env::Instant;
use shoal_format::Ino;

use super::Pins;
use super::references::{page_size, runs};

/// A read that takes longer may be waiting for another node, whose drop may be waiting for ours.
const STUCK: Duration = Duration::from_millis(100);
/// A read is taken to reach us within so long of pinning its first page. The faults of its other pages come in between.
const LONGEST_PINNING: Duration = Duration::from_secs(30);
const MOST_THREADS: usize = 4096;

#[derive(Default)]
pub struct OwnReads {
    /// So many of the warden's sweeps had ended before we last looked for the pages that it drops.
    sweeps: AtomicU64,
    /// How many began at each time.
    under_way: Mutex<BTreeMap<Instant, usize>>,
    /// When each thread had its last answer.
    answered: Mutex<HashMap<u32, Instant>>,
    /// Shared while an answer is sent.
    answering: RwLock<()>,
}

impl OwnReads {
    pub fn is_one_stuck(&self, now: Instant) -> bool {
        self.under_way.lock().keys().next().is_some_and(|began| *began + STUCK < now)
    }

    /// Comes after a drop has been counted, and before it begins.
    pub fn outwait_answers(&self) {
        drop(self.answering.write());
    }
}

/// Lasts until a read has been answered.
pub struct OwnRead {
    pins: Arc<Pins>,
    thread: u32,
    began: Instant,
    /// It had pinned nothing before.
    earliest: Instant,
}

/// What keeps a read from being answered at once.
pub enum Obstacle {
    /// This file's twin is being invalidated.
    Drop(Ino),
    Watch(Ino),
}

impl Drop for OwnRead {
    fn drop(&mut self) {
        let mut reads = self.pins.own_reads.under_way.lock();
        let count = reads.remove(&self.began).expect("it was counted");
        reads.extend((count > 1).then_some((self.began, count - 1)));
    }
}

impl OwnRead {
    /// No drop begins while the result lives. `is_held` says which files have been seen to.
    pub fn clear_to_answer(
        &self,
        is_held: impl Fn(Ino) -> bool,
    ) -> Result<RwLockReadGuard<'_, ()>, Obstacle> {
        let pins = &self.pins;
        let answering = pins.own_reads.answering.read();
        if pins.files.lock().is_empty() {
            return Ok(answering);
        }
        if pins.is_swept_since(pins.own_reads.sweeps.load(Ordering::SeqCst)) {
            let ended = pins.sweeps_ended();
            let inos = Vec::from_iter(pins.files.lock().keys().copied());
            inos.into_iter().for_each(|ino| pins.find_orphans(ino, 0..0));
            pins.own_reads.sweeps.fetch_max(ended, Ordering::SeqCst);
        }
        let mut dropping = Vec::new();
        for (ino, suspects) in pins.files.lock().iter().filter(|(ino, _)| !is_held(**ino)) {
            if suspects.watches().next_back().is_some_and(|watch| watch.since >= self.earliest) {
                return Err(Obstacle::Watch(*ino));
            }
            dropping.extend((suspects.drops > 0).then_some(*ino));
        }
        if let Some(ino) = dropping.into_iter().find(|ino| pins.node.may_have_stores(*ino)) {
            return Err(Obstacle::Drop(ino));
        }
        // Threads that we can't see are all 0.
        if self.thread != 0 {
            let mut answered = pins.own_reads.answered.lock();
            if answered.len() >= MOST_THREADS {
                answered.clear();
            }
            answered.insert(self.thread, pins.now());
        }
        Ok(answering)
    }

    /// The bytes of this file whose old pages it may have pinned.
    pub fn watched(&self, ino: Ino) -> Vec<Range<u64>> {
        self.pins.find_orphans(ino, 0..0);
        let recent = |it: &mut super::Suspects| {
            runs(it.watches().filter(|it| it.since >= self.earliest).flat_map(|it| it.pages()))
        };
        let pages = self.pins.with(ino, recent).unwrap_or_default();
        pages.into_iter().map(|run| run.start * page_size()..run.end * page_size()).collect()
    }
}

impl Pins {
    /// For a direct read from this mount, which may be into a mapping.
    pub fn own_read(self: &Arc<Self>, thread: u32) -> OwnRead {
        let began = self.now();
        *self.own_reads.under_way.lock().entry(began).or_default() += 1;
        let long_ago = Instant::default() + (began - Instant::default()).saturating_sub(LONGEST_PINNING);
        let earliest = self.own_reads.answered.lock().get(&thread).map_or(long_ago, |it| long_ago.max(*it));
        OwnRead { pins: self.clone(), thread, began, earliest }
    }
}
