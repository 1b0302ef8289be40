//! Applies rows to the files beneath a directory of a mount.
//!
//! A batch is first offered to the mount as a whole. What that skips gets the usual calls, and so the kernel's verdict.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};

use rustix::fs::{FileType, Mode, OFlags, ResolveFlags, Stat, XattrFlags};
use rustix::io::Errno;
use shoal_format::Ino;
use shoal_format::tag::XATTR_PREFIX;

use crate::{ABSENT_XATTR, BULK_THREADS, CALL_THREADS, Faults, Offered, Result, Row, in_parts, left_to_do};

pub struct Mount {
    /// Opened before the first change. If the mount dies and another takes its place, it is the dead one that is synced.
    dir: File,
    /// What a row's path may start with, to mean the directory.
    pub prefixes: Vec<PathBuf>,
}

impl Mount {
    pub fn open(path: &Path) -> io::Result<Self> {
        let dir = rustix::fs::open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?.into();
        if shoal_fuse::is_outside_shoal(path)? {
            return Err(io::Error::other("not a directory of a Shoal mount"));
        }
        // A mount that has been detached has no path from the root.
        Ok(Self {
            dir,
            prefixes: [std::path::absolute(path), path.canonicalize()].into_iter().flatten().collect(),
        })
    }

    /// Tries every row, and gives the number of files, or the failures that come first in the manifest.
    pub fn apply(&self, rows: &[Row]) -> Result<usize> {
        let offer = |rows: &[Row]| {
            let (retags, paths): (Vec<_>, Vec<_>) =
                rows.iter().map(|row| (&row.retag, &row.path[..])).unzip();
            shoal_fuse::retag(&self.dir, &retags, &paths).unwrap_or_else(|_| vec![None; rows.len()])
        };
        let done = Vec::from_iter(rows.iter().zip(in_parts(rows, BULK_THREADS, &offer)));
        let identify = |&(row, done): &(&Row, Option<Ino>)| match done.filter(|ino| *ino != Ino::VOLUME) {
            Some(ino) => Offered::Done(ino),
            None => Offered::Skipped(self.find(row).ok().map(|(_, status)| Ino(status.st_ino))),
        };
        let (files, rest) =
            left_to_do(rows, &in_parts(&done, CALL_THREADS, &|some| some.iter().map(identify).collect()));
        let call = |row: &Row| self.apply_by_calls(row).map_err(|error| row.failed(error));
        let outcomes = in_parts(&rest, CALL_THREADS, &|some| some.iter().map(call).collect());
        Faults::from_iter(outcomes.into_iter().filter_map(Result::err)).into_result().map(|()| files)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.dir.sync_all()
    }

    fn find(&self, row: &Row) -> io::Result<(OwnedFd, Stat)> {
        let (flags, within) = (OFlags::PATH | OFlags::CLOEXEC, ResolveFlags::BENEATH | ResolveFlags::NO_XDEV);
        let file = loop {
            match rustix::fs::openat2(&self.dir, &row.path[..], flags, Mode::empty(), within) {
                // A rename anywhere on the machine crossed a `..`.
                Err(Errno::AGAIN) => {}
                Err(Errno::XDEV) => return Err(crate::leads_out()),
                opened => break opened?,
            }
        };
        Ok(rustix::fs::fstat(&file).map(|status| (file, status))?)
    }

    fn apply_by_calls(&self, row: &Row) -> io::Result<()> {
        let (file, status) = self.find(row)?;
        let file_type = FileType::from_raw_mode(status.st_mode);
        if !matches!(file_type, FileType::RegularFile | FileType::Directory) {
            return Err(io::Error::other("only files and directories have tags"));
        }
        let place = format!("/proc/self/fd/{}", file.as_raw_fd());
        if row.retag.set.is_empty() {
            return match rustix::fs::setxattr(&place, ABSENT_XATTR, b"", XattrFlags::REPLACE) {
                Err(Errno::NODATA) => Ok(()),
                outcome => Ok(outcome?),
            };
        }
        for tag in &row.retag.set {
            rustix::fs::setxattr(
                &place,
                [XATTR_PREFIX, tag.key()].concat(),
                &tag.value(),
                XattrFlags::empty(),
            )?;
        }
        Ok(())
    }
}
