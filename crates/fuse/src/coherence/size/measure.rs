//! Finds out the size that the kernel has for a file, and has it take in the true one, with or without root (`reentry/open_inode`).
//!
//! All of this blocks.

use std::os::fd::OwnedFd;
use std::path::PathBuf;

use rustix::fs::{AtFlags, StatxFlags, statx};

use crate::reentry;
use crate::reentry::open_inode::Target;

impl Target {
    /// `None` if we found no way to the file.
    pub fn kept_size(&self) -> Option<u64> {
        self.with_file(|file| size(file, AtFlags::STATX_DONT_SYNC))
    }

    /// Looks once, and says whether the kernel then has the size that it found. This can wait for a page, once it has.
    pub fn show_size(&self) -> Option<bool> {
        self.look_at_size().map(|(found, kept)| found == kept)
    }

    /// The same, and gives both sizes.
    pub fn look_at_size(&self) -> Option<(u64, u64)> {
        self.with_file(|file| {
            Some((size(file, AtFlags::STATX_FORCE_SYNC)?, size(file, AtFlags::STATX_DONT_SYNC)?))
        })
    }

    /// Looks until it has. False if it keeps disregarding that, or we found no way to the file.
    pub fn keep_showing_size(&self) -> bool {
        (0..reentry::LOOKS).map(|_| self.show_size()).find(|is_in| *is_in != Some(false)) == Some(Some(true))
    }

    /// [`reentry::look_between_writes`], with or without root.
    pub fn look_between_writes(&self) {
        reentry::call(|| self.take_lock(None));
    }

    /// The same, from within an [`reentry::call`], and by `way` if that still leads to the file. That takes no other request.
    pub fn take_lock(&self, way: Option<PathBuf>) {
        reentry::look_between_writes_of(|| {
            let found = way.and_then(|way| self.entrance.open_if_ours(&way));
            found
                .filter(|(_, ino, _)| *ino == self.ino)
                .map(|(file, ..)| file)
                .or_else(|| self.by_any_way(None))
        });
    }

    /// If the usual ways fail, as on a mount that has been detached, it borrows one from any process. Only within an [`reentry::call`].
    pub fn open(&self) -> Option<OwnedFd> {
        let mut found = self.by_any_way(None);
        if found.is_none() && !self.entrance.open_each(&[self.ino], |file| found = file.try_clone().ok()) {
            let (_dir, entrance) = self.entrance.hold()?;
            found = Self { entrance: entrance.into(), ..*self }.by_any_way(None);
        }
        found
    }

    fn with_file<T: Send>(&self, look: impl Fn(&OwnedFd) -> Option<T> + Sync) -> Option<T> {
        if !reentry::can_look() {
            return reentry::call(|| look(&self.open()?))?;
        }
        let mut found = None;
        reentry::as_looker(&self.entrance, &[self.ino], |file| found = look(file));
        found
    }
}

pub fn size(file: &OwnedFd, how: AtFlags) -> Option<u64> {
    statx(file, "", AtFlags::EMPTY_PATH | how, StatxFlags::SIZE).ok().map(|found| found.stx_size)
}
