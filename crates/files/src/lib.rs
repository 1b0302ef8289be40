//! Walks, copies and compares files on any file system, by ordinary system calls.
//!
//! It decides nothing: what may be made, replaced or removed is for `shoal backup` and `shoal copy` to say.

pub mod attributes;
pub mod contents;
pub mod tree;

use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

#[derive(Default)]
pub struct Progress {
    /// The names that have been looked at.
    pub seen: AtomicU64,
    /// The files that have been copied, and their data.
    pub files: AtomicU64,
    pub bytes: AtomicU64,
    /// Setting this interrupts the work.
    pub is_cancelled: AtomicBool,
}

impl Progress {
    pub fn check_cancelled(&self) -> io::Result<()> {
        if self.is_cancelled.load(Relaxed) { Err(ErrorKind::Interrupted.into()) } else { Ok(()) }
    }
}
