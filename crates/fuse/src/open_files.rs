//! The files that are open for reading, listed in memory that the warden shares.
//!
//! `sendfile`, `splice`, `copy_file_range` and asynchronous reads report the end of a file at the size that the
//! kernel last saw, without asking. Other nodes don't wait for one that is dead or has no lease, so that end may
//! be false. The warden therefore makes these files *endless*: it gives each a size beyond any real one. Such a
//! call then has to ask the node, and waits or fails.
//!
//! The list is a file in memory, since a message for each `open` would wake the warden every time. Its first
//! word is the warden's, and each of the others is an inode's number or zero.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileExt;

use parking_lot::Mutex;
use rustix::fs::MemfdFlags;
use shoal_format::Ino;

use crate::revoker::raise_size;

pub const ENDLESS: u64 = 1 << 62;
/// In a word: the file is open for appending too. An append would leave its descriptor's position at
/// [`ENDLESS`], so the file is spared for as long as its node may come back.
const IS_APPENDED: u64 = 1 << 63;
const WORD: usize = size_of::<u64>();

pub struct OpenFiles {
    list: File,
    handles: Mutex<Handles>,
}

#[derive(Default)]
struct Handles {
    of_files: HashMap<Ino, Counts, foldhash::fast::FixedState>,
    free_places: Vec<u64>,
    last_place: u64,
}

#[derive(Default)]
struct Counts {
    readers: u32,
    appenders: u32,
    place: Option<u64>,
}

impl Counts {
    fn word(&self, ino: Ino) -> u64 {
        if self.readers == 0 { 0 } else { ino.0 | if self.appenders == 0 { 0 } else { IS_APPENDED } }
    }
}

impl From<File> for OpenFiles {
    fn from(list: File) -> Self {
        Self { list, handles: Mutex::default() }
    }
}

impl AsFd for OpenFiles {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.list.as_fd()
    }
}

impl OpenFiles {
    pub fn new() -> io::Result<Self> {
        let list = File::from(rustix::fs::memfd_create("open files", MemfdFlags::CLOEXEC)?);
        list.set_len(WORD as u64)?;
        Ok(list.into())
    }

    /// Counts a handle that is opened, with a `change` of 1, or closed, with -1.
    pub fn count(&self, ino: Ino, reads: bool, appends: bool, change: i32) {
        if !reads && !appends {
            return;
        }
        let Handles { of_files, free_places, last_place } = &mut *self.handles.lock();
        let counts = of_files.entry(ino).or_default();
        let before = counts.word(ino);
        counts.readers = counts.readers.strict_add_signed(change * i32::from(reads));
        counts.appenders = counts.appenders.strict_add_signed(change * i32::from(appends));
        if counts.word(ino) != before {
            let place = *counts.place.get_or_insert_with(|| {
                free_places.pop().unwrap_or_else(|| {
                    *last_place += WORD as u64;
                    *last_place
                })
            });
            self.write(place, counts.word(ino));
        }
        if counts.readers + counts.appenders == 0 {
            free_places.extend(of_files.remove(&ino).and_then(|counts| counts.place));
        }
    }

    pub fn inodes(&self) -> Vec<Ino> {
        self.words().into_iter().map(|word| Ino(word & !IS_APPENDED)).collect()
    }

    /// Their pages must have been dropped, or the zeros that fill up a last page would become data.
    pub fn make_endless(&self, connection: &File, is_for_good: bool) {
        for word in self.words().into_iter().filter(|word| is_for_good || word & IS_APPENDED == 0) {
            raise_size(connection, Ino(word & !IS_APPENDED), ENDLESS);
        }
    }

    /// The warden's word.
    pub fn acknowledged(&self) -> u64 {
        let mut word = [0; WORD];
        self.list.read_exact_at(&mut word, 0).map_or(0, |()| u64::from_ne_bytes(word))
    }

    pub fn acknowledge(&self, word: u64) {
        self.write(0, word);
    }

    fn write(&self, place: u64, word: u64) {
        if let Err(error) = self.list.write_all_at(&word.to_ne_bytes(), place) {
            tracing::warn!(%error, "can't list an open file for the warden");
        }
    }

    fn words(&self) -> Vec<u64> {
        let mut bytes = vec![0; self.list.metadata().map_or(WORD, |list| list.len() as usize) - WORD];
        let _ = self.list.read_exact_at(&mut bytes, WORD as u64);
        bytes.as_chunks().0.iter().map(|word| u64::from_ne_bytes(*word)).filter(|word| *word != 0).collect()
    }
}
