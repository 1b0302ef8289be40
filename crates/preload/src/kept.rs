//! The two descriptors that a process keeps while it makes one file after another.
//!
//! - **A blank,** of which placeholders are copies. To open one takes two requests. It keeps its mount busy.
//! - **Its table of mounts,** which tells when something may have been mounted on a path (`paths`).

use std::os::fd::AsFd;
use std::sync::atomic::Ordering::SeqCst;

use rustix::fs::{AtFlags, CWD, Mode, OFlags, openat};
use rustix::io::{dup, fcntl_dupfd_cloexec};
use shoal_ring::{BLANK_NAME, Directory, blank_of};

use crate::descriptors::out_of_the_way;
use crate::entry::Answer;
use crate::fd::Fd;
use crate::memory::Path;
use crate::place::{borrow, identify, leads_to};
use crate::process::{Process, home};

/// After so many files through a ring.
const STREAK: u32 = 32;

#[derive(Default)]
pub struct Kept {
    made: u32,
    blank: Option<(i32, Directory)>,
    mounts: Option<(i32, Directory)>,
}

impl Process {
    pub fn note_made(&mut self) {
        self.kept.made = self.kept.made.saturating_add(1);
        if self.kept.made == STREAK {
            let table = openat(CWD, c"/proc/thread-self/mountinfo", OFlags::CLOEXEC, Mode::empty());
            self.kept.mounts = table.map(Fd::new).ok().and_then(|table| self.keep(&table));
            self.home.paths.watch(self.kept.mounts.map(|(fd, _)| fd));
        }
    }

    /// A descriptor of some blank on the mount of `dir`, with the lowest free number.
    pub fn open_blank(&mut self, (anchor, dir): (&Fd, Directory), flags: OFlags) -> Option<(Fd, Directory)> {
        if let Some((kept, blank)) = self.kept.blank.filter(|(_, blank)| blank.mount == dir.mount) {
            let closes = flags.contains(OFlags::CLOEXEC);
            let copy = if closes { fcntl_dupfd_cloexec(borrow(kept), 0) } else { dup(borrow(kept)) };
            // The program may have closed it unseen.
            if let Some(copy) = copy.map(Fd::new).ok().filter(|copy| leads_to(copy.number(), blank)) {
                return Some((copy, blank));
            }
        }
        if self.kept.blank.is_some() {
            self.close_kept();
        }
        let how = OFlags::PATH | flags & OFlags::CLOEXEC;
        let new = openat(anchor, Path::of(&[&BLANK_NAME])?.get(), how, Mode::empty()).map(Fd::new).ok()?;
        self.kept.blank = self.kept.mounts.and_then(|_| self.keep(&new));
        Some((new, Directory { ino: blank_of(dir.ino), ..dir }))
    }

    fn keep(&mut self, fd: &Fd) -> Option<(i32, Directory)> {
        let (_, what, _) = identify(fd.as_fd(), c"", AtFlags::empty())?;
        let number = out_of_the_way(fd)?.into_number();
        self.home.is_placeholder[number as usize].store(true, SeqCst);
        Some((number, what))
    }

    /// For a number that the program is about to use.
    pub fn give_way(&mut self, fd: i32) {
        if [self.kept.blank, self.kept.mounts].iter().flatten().any(|(kept, _)| *kept == fd) {
            self.close_kept();
        }
    }

    pub fn close_kept(&mut self) {
        self.home.paths.watch(None);
        let Kept { blank, mounts, .. } = std::mem::take(&mut self.kept);
        for (fd, what) in [blank, mounts].into_iter().flatten() {
            self.home.is_placeholder[fd as usize].store(false, SeqCst);
            if leads_to(fd, what) {
                // SAFETY: it is ours, and has been forgotten.
                unsafe { rustix::io::close(fd) }
            }
        }
    }
}

pub fn close_all() -> Answer {
    home().filter(|home| home.paths.is_watching())?.with(|process| {
        process.close_kept();
        None
    })
}
