//! The threads that may have an answer with a timeout still to take in (`answers`), listed in memory that the warden shares.
//!
//! The list is a file in memory, of threads' numbers and zeros. A thread stays on it for as long as it keeps being
//! answered, so a busy program costs no write.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileExt;

use foldhash::fast::FixedState;
use rustix::fs::MemfdFlags;

const ENTRY: usize = size_of::<u32>();

pub struct Answered {
    list: File,
    places: HashMap<u32, u64, FixedState>,
    free_places: Vec<u64>,
}

impl From<File> for Answered {
    fn from(list: File) -> Self {
        Self { list, places: HashMap::default(), free_places: Vec::new() }
    }
}

impl AsFd for Answered {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.list.as_fd()
    }
}

impl Answered {
    pub fn new() -> io::Result<Self> {
        Ok(File::from(rustix::fs::memfd_create("answered threads", MemfdFlags::CLOEXEC)?).into())
    }

    /// False if it couldn't be listed.
    pub fn add(&mut self, thread: u32) -> bool {
        if !self.places.contains_key(&thread) {
            let place = self.free_places.last().copied().unwrap_or((self.places.len() * ENTRY) as u64);
            if self.list.write_all_at(&thread.to_ne_bytes(), place).is_err() {
                return false;
            }
            self.free_places.pop();
            self.places.insert(thread, place);
        }
        true
    }

    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    pub fn retain(&mut self, is_kept: impl Fn(u32) -> bool) {
        for (_, place) in self.places.extract_if(|thread, _| !is_kept(*thread)) {
            let _ = self.list.write_all_at(&[0; ENTRY], place);
            self.free_places.push(place);
        }
    }

    /// For the warden.
    pub fn threads(&self) -> Vec<u32> {
        let mut bytes = vec![0; self.list.metadata().map_or(0, |list| list.len() as usize)];
        let _ = self.list.read_exact_at(&mut bytes, 0);
        bytes
            .as_chunks()
            .0
            .iter()
            .map(|entry| u32::from_ne_bytes(*entry))
            .filter(|thread| *thread != 0)
            .collect()
    }
}
