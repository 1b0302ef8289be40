//! Shared memory in which each writer shows how far it has got, and which files it has changed.
//!
//! Each word has one thread that writes it. Work is posted as begun before the file system can know
//! of it, and as done or synced only after it is. So a [`View`] taken before an operation holds only
//! what it must see, and a view of what is begun, taken after, holds all that it may.
//! The writers of other machines are shown as of their last [news](super::news).

use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use anyhow::{Context, Result};
use memmap2::MmapRaw;
use rustix::fs::{MemfdFlags, memfd_create};
use serde::{Deserialize, Serialize};

use super::workload::{Change, FileId};

/// A cache line for each writer's counters.
const COUNTER_WORDS: usize = 8;
/// The word among those that says that the writer's node has been struck.
const LOST_WORD: usize = 6;
/// And the word that says how many of its changes the first machine has been told of.
const TOLD_WORD: usize = 7;
/// Room for the changes of all writers, at two words each. Only what is used takes memory.
const LOG_WORDS: usize = 1 << 31;

#[derive(Debug, Clone, Copy)]
pub enum Stage {
    Begun,
    Done,
    Synced,
}

/// How many of one writer's files, and of its changes, have reached some stage.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub files: u64,
    pub changes: u64,
}

/// By writer.
pub type View = Vec<Progress>;

/// A change, and the file that it is made to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edit {
    /// The earlier run that wrote the file, if this one didn't.
    pub earlier: Option<usize>,
    pub file: FileId,
    pub change: Change,
}

pub struct Board {
    file: File,
    map: MmapRaw,
    writers: usize,
}

impl Board {
    pub fn create(writers: u32) -> Result<Self> {
        let file = File::from(memfd_create("shoal-bench", MemfdFlags::CLOEXEC)?);
        file.set_len((writers as usize * COUNTER_WORDS + LOG_WORDS) as u64 * 8)?;
        Self::map(file, writers)
    }

    /// Where other processes find it.
    pub fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.file.as_raw_fd()).into()
    }

    pub fn open(path: &Path, writers: u32) -> Result<Self> {
        Self::map(File::options().read(true).write(true).open(path)?, writers)
    }

    fn map(file: File, writers: u32) -> Result<Self> {
        let map = MmapRaw::map_raw(&file).context("can't map the writers' shared memory")?;
        Ok(Self { file, map, writers: writers as usize })
    }

    fn words(&self) -> &[AtomicU64] {
        // SAFETY: the mapping is aligned to a page, lives as long as `self` and never shrinks, and
        // every process reaches it only through these atomics.
        unsafe { std::slice::from_raw_parts(self.map.as_ptr().cast(), self.map.len() / 8) }
    }

    fn counters(&self, writer: u32, stage: Stage) -> (&AtomicU64, &AtomicU64) {
        let at = writer as usize * COUNTER_WORDS + stage as usize * 2;
        (&self.words()[at], &self.words()[at + 1])
    }

    fn log(&self, writer: u32) -> &[[AtomicU64; 2]] {
        let room = LOG_WORDS / self.writers;
        self.words()[self.writers * COUNTER_WORDS + writer as usize * room..][..room].as_chunks().0
    }

    pub fn post(&self, writer: u32, stage: Stage, progress: Progress) {
        let (files, changes) = self.counters(writer, stage);
        files.store(progress.files, Release);
        changes.store(progress.changes, Release);
    }

    pub fn progress(&self, writer: u32, stage: Stage) -> Progress {
        let (files, changes) = self.counters(writer, stage);
        Progress { files: files.load(Acquire), changes: changes.load(Acquire) }
    }

    pub fn view(&self, stage: Stage) -> View {
        (0..self.writers as u32).map(|writer| self.progress(writer, stage)).collect()
    }

    /// Before its node is struck, or once its machine is found to be lost.
    pub fn lose(&self, writer: u32) {
        self.words()[writer as usize * COUNTER_WORDS + LOST_WORD].store(1, Release);
    }

    /// How far a writer had synced, if all that it did since is in doubt.
    pub fn saved_by_lost(&self, writer: u32) -> Option<Progress> {
        let is_lost = self.words()[writer as usize * COUNTER_WORDS + LOST_WORD].load(Acquire) != 0;
        is_lost.then(|| self.progress(writer, Stage::Synced))
    }

    /// The first machine knows of so many of a writer's changes.
    pub fn post_told(&self, writer: u32, changes: u64) {
        self.words()[writer as usize * COUNTER_WORDS + TOLD_WORD].store(changes, Release);
    }

    pub fn told(&self, writer: u32) -> u64 {
        self.words()[writer as usize * COUNTER_WORDS + TOLD_WORD].load(Acquire)
    }

    /// Notes a writer's `nth` change, which it then posts as begun.
    pub fn note_change(&self, writer: u32, nth: u64, edit: Edit) -> Result<()> {
        let [run, word] = self.log(writer).get(nth as usize).context("no room to note more changes")?;
        run.store(edit.earlier.map_or(0, |run| run as u64 + 1), Release);
        word.store(edit.file.0 << 2 | edit.change as u64, Release);
        Ok(())
    }

    /// A change that has been posted as begun.
    pub fn change(&self, writer: u32, nth: u64) -> Edit {
        let [run, word] = self.log(writer)[nth as usize].each_ref().map(|word| word.load(Acquire));
        let change = [Change::Delete, Change::NewStation, Change::NewInstrument][word as usize & 3];
        Edit { earlier: (run as usize).checked_sub(1), file: FileId(word >> 2), change }
    }
}
