//! The descriptors that a process keeps while it makes one file after another.
//!
//! - **A blank,** of which placeholders are copies. To open one takes two requests. It keeps its mount busy.
//! - **Its table of mounts,** which tells when something may have been mounted on a path (`paths`).
//! - **An open directory** on the blank's mount, which tells whether that is read-only (`writable`).
//! - **The anchors** of its last few directories, for the next files there (`descriptors`).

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
    directory: Option<(i32, Directory)>,
    mounts: Option<(i32, Directory)>,
    /// The latest first.
    anchors: [Option<(i32, Directory)>; 4],
}

impl Kept {
    fn all(&self) -> impl Iterator<Item = (i32, Directory)> {
        [self.blank, self.directory, self.mounts].into_iter().chain(self.anchors).flatten()
    }

    /// The program may have closed it unseen, as it may any anchor.
    pub fn anchor_of(&mut self, dir: Directory) -> Option<&mut Option<(i32, Directory)>> {
        self.blank.filter(|(_, blank)| blank.mount == dir.mount)?;
        self.anchors.iter_mut().find(|anchor| anchor.is_some_and(|it| it.1 == dir))
    }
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
    pub fn open_blank(&mut self, (anchor, dir): (i32, Directory), flags: OFlags) -> Option<(Fd, Directory)> {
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
        let new =
            openat(borrow(anchor), Path::of(&[&BLANK_NAME])?.get(), how, Mode::empty()).map(Fd::new).ok()?;
        self.kept.blank = self.kept.mounts.and_then(|_| self.keep(&new));
        self.kept.directory = self.kept.blank.and_then(|_| {
            let opened = openat(borrow(anchor), c".", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty());
            self.keep(&opened.map(Fd::new).ok()?)
        });
        self.kept.directory.inspect(|(fd, dir)| self.home.open_directory.offer(*fd, dir.mount));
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
        if self.kept.all().any(|(kept, _)| kept == fd) {
            self.close_kept();
        }
    }

    pub fn close_kept(&mut self) {
        self.home.paths.watch(None);
        self.home.open_directory.withdraw();
        std::mem::take(&mut self.kept).all().for_each(|kept| self.close_own(kept));
    }

    /// For the anchor of a placeholder that has gone.
    pub fn retire_anchor(&mut self, anchor: (i32, Directory)) {
        let mut spare = Some(anchor);
        if self.kept.blank.is_some() {
            self.home.is_placeholder[anchor.0 as usize].store(true, SeqCst);
            spare = self.kept.anchors.iter_mut().try_fold(anchor, |newer, place| place.replace(newer));
        }
        spare.into_iter().for_each(|anchor| self.close_own(anchor));
    }

    fn close_own(&self, (fd, what): (i32, Directory)) {
        self.home.is_placeholder[fd as usize].store(false, SeqCst);
        if leads_to(fd, what) {
            // SAFETY: it is ours, and has been forgotten.
            unsafe { rustix::io::close(fd) }
        }
    }
}

pub fn close_all() -> Answer {
    home().filter(|home| home.paths.is_watching())?.with(|process| {
        process.close_kept();
        None
    })
}
