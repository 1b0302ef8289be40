//! Walks, copies and compares files on any file system, by ordinary system calls.
//!
//! It decides nothing: what may be made, replaced or removed is for `shoal backup` and `shoal copy` to say.

pub mod attributes;
pub mod contents;
pub mod tree;

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

#[derive(Default)]
pub struct Progress {
    /// The names that have been looked at.
    pub seen: AtomicU64,
    /// The files that have been copied, and their data.
    pub files: AtomicU64,
    pub bytes: AtomicU64,
    /// Setting this interrupts the work.
    pub is_cancelled: AtomicBool,
    /// The most bytes a second, and when those that have been counted will be paid for.
    limit: Option<(u64, Mutex<Instant>)>,
}

/// A thread that is held back looks for an interruption so often.
const NAP: Duration = Duration::from_millis(50);

pub fn about(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

impl Progress {
    pub fn at_rate(bytes_per_s: Option<u64>) -> Self {
        Self { limit: bytes_per_s.map(|rate| (rate.max(1), Instant::now().into())), ..Self::default() }
    }

    /// Counts data that is about to be written, and waits until the rate allows it.
    pub fn add_bytes(&self, bytes: u64) -> io::Result<()> {
        if let Some((rate, paid)) = &self.limit {
            let mut paid = paid.lock();
            // A sleep that overruns is made up for, but an idle spell isn't.
            let due =
                (*paid).max(Instant::now() - NAP) + Duration::from_secs_f64(bytes as f64 / *rate as f64);
            *paid = due;
            drop(paid);
            while let Some(left) = due.checked_duration_since(Instant::now()) {
                self.check_cancelled()?;
                std::thread::sleep(left.min(NAP));
            }
        }
        self.bytes.fetch_add(bytes, Relaxed);
        Ok(())
    }

    pub fn cancel(&self) {
        self.is_cancelled.store(true, Relaxed);
    }

    pub fn check_cancelled(&self) -> io::Result<()> {
        if self.is_cancelled.load(Relaxed) { Err(ErrorKind::Interrupted.into()) } else { Ok(()) }
    }
}
