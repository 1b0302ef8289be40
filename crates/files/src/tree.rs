//! Files beneath one directory, on either side.
//!
//! We may be root, in directories that users own. So no path leads through a symbolic link, nor into another mount unless
//! that is asked for, and a file is changed only by its descriptor.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use rayon::prelude::*;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, ResolveFlags};
use rustix::io::Errno;

/// The kernel takes no longer path at once.
const PATH_MAX: usize = 4095;
const DIRECTORIES_AT_ONCE: usize = 256;
const FUSE_SUPER_MAGIC: rustix::fs::FsWord = 0x6573_5546;

/// Seconds and nanoseconds.
pub type Time = (i64, i64);

pub struct Tree(File, ResolveFlags);

/// A file of any type, and its status when it was found.
pub struct Entry {
    file: File,
    pub status: Metadata,
    /// Its descriptor isn't only a path, and so takes `fgetxattr` and the like.
    pub(crate) is_open: bool,
    how: ResolveFlags,
}

/// A name in a directory, whether or not a file has it.
pub struct Place {
    dir: Entry,
    name: Vec<u8>,
}

/// `None` for an error of this kind.
pub fn unless<T>(kind: ErrorKind, outcome: io::Result<T>) -> io::Result<Option<T>> {
    outcome.map(Some).or_else(|error| if error.kind() == kind { Ok(None) } else { Err(error) })
}

/// The top's path is `.`, which is its own parent.
pub fn split(path: &[u8]) -> (&[u8], &[u8]) {
    path.iter()
        .rposition(|byte| *byte == b'/')
        .map_or((b".", path), |slash| (&path[..slash], &path[slash + 1..]))
}

pub fn join(dir: &[u8], name: &[u8]) -> Vec<u8> {
    if dir == b"." { name.to_vec() } else { [dir, b"/", name].concat() }
}

pub fn depth(path: &[u8]) -> usize {
    path.iter().filter(|byte| **byte == b'/').count()
}

/// From `path` itself up to the top.
pub fn ancestors(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::successors(Some(path), |path| (*path != b".").then(|| split(path).0))
}

/// `visit` is given each directory, and gives its subdirectories. It takes no stack for a deep tree.
pub fn walk<T: Send + Sync>(
    mut left: Vec<T>,
    visit: impl Fn(&T) -> io::Result<Vec<Option<T>>> + Sync,
) -> io::Result<()> {
    while !left.is_empty() {
        let some = left.split_off(left.len().saturating_sub(DIRECTORIES_AT_ONCE));
        let below = |dir: &T| Ok(Vec::from_iter(visit(dir)?.into_iter().flatten()));
        left.extend(
            some.par_iter().with_max_len(1).map(below).collect::<io::Result<Vec<_>>>()?.into_iter().flatten(),
        );
    }
    Ok(())
}

/// `None` if there is no such name, or no directory on the way to it.
fn found(opened: io::Result<Entry>) -> io::Result<Option<Entry>> {
    opened.map(Some).or_else(|error| match Errno::from_io_error(&error) {
        Some(Errno::NOENT | Errno::NOTDIR | Errno::LOOP) => Ok(None),
        _ => Err(error),
    })
}

fn open_beneath(dir: &File, mut path: &[u8], last: OFlags, how: ResolveFlags) -> io::Result<Entry> {
    let mut reached = None;
    loop {
        let piece = if path.len() > PATH_MAX { split(&path[..PATH_MAX]).0 } else { path };
        let flags =
            if piece.len() == path.len() { last } else { OFlags::PATH } | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let file = File::from(rustix::fs::openat2(
            reached.as_ref().unwrap_or(dir),
            piece,
            flags,
            Mode::empty(),
            how,
        )?);
        match path.get(piece.len() + 1..) {
            Some(rest) => (reached, path) = (Some(file), rest),
            None => return Ok(Entry { status: file.metadata()?, file, is_open: last != OFlags::PATH, how }),
        }
    }
}

/// Only a file's owner, or root, may read it and leave its time of access alone.
pub(crate) fn sparing_atime<T>(open: impl Fn(OFlags) -> io::Result<T>) -> io::Result<T> {
    unless(ErrorKind::PermissionDenied, open(OFlags::NOATIME))?.map_or_else(|| open(OFlags::RDONLY), Ok)
}

impl Tree {
    pub fn open(path: &Path) -> io::Result<Self> {
        let how = ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV;
        Ok(Self(rustix::fs::open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?.into(), how))
    }

    /// Lets paths lead into the mounts beneath it.
    pub fn across_mounts(self) -> Self {
        Self(self.0, self.1 - ResolveFlags::NO_XDEV)
    }

    pub fn file(&self) -> &File {
        &self.0
    }

    /// Open for listing.
    pub fn directory(&self, path: &[u8]) -> io::Result<Entry> {
        sparing_atime(|flags| open_beneath(&self.0, path, flags | OFlags::DIRECTORY, self.1))
    }

    pub fn top(&self) -> io::Result<Entry> {
        self.at(b".")
    }

    pub fn at(&self, path: &[u8]) -> io::Result<Entry> {
        open_beneath(&self.0, path, OFlags::PATH, self.1)
    }

    pub fn find(&self, path: &[u8]) -> io::Result<Option<Entry>> {
        found(self.at(path))
    }

    pub fn place(&self, path: &[u8]) -> io::Result<Place> {
        let (dir, name) = split(path);
        Ok(Place { dir: self.at(dir)?, name: name.to_vec() })
    }

    /// Its whole file system. Fails if any write there has since it was opened.
    pub fn sync(&self) -> io::Result<()> {
        Ok(rustix::fs::syncfs(&self.0)?)
    }

    pub fn is_fuse(&self) -> io::Result<bool> {
        Ok(rustix::fs::fstatfs(&self.0)?.f_type == FUSE_SUPER_MAGIC)
    }

    pub fn remove_all(&self, path: &[u8]) -> io::Result<()> {
        self.bottom_up(path, |path| self.place(path)?.remove())
    }

    /// Shows `visit` all that is beneath `path`, and then `path`. Each directory comes after its entries.
    pub fn bottom_up(&self, path: &[u8], visit: impl Fn(&[u8]) -> io::Result<()>) -> io::Result<()> {
        let mut left = vec![(path.to_vec(), false)];
        while let Some((path, is_listed)) = left.pop() {
            match self.find(&path)? {
                Some(dir) if dir.status.is_dir() && !is_listed => {
                    left.push((path.clone(), true));
                    left.extend(dir.names()?.iter().map(|name| (join(&path, name), false)));
                }
                Some(_) => visit(&path)?,
                None => {}
            }
        }
        Ok(())
    }
}

impl Place {
    /// For calls that follow no link at its end, and only while this lasts.
    pub fn path(&self) -> PathBuf {
        self.dir.path().join(OsStr::from_bytes(&self.name))
    }

    pub fn name(&self) -> &[u8] {
        &self.name
    }

    pub fn sibling(&self, name: &[u8]) -> io::Result<Place> {
        Ok(Place { dir: self.dir.refreshed()?, name: name.into() })
    }

    /// An empty file for this directory that has no name yet, and is open. Only its owner may use it.
    pub(crate) fn open_unnamed(&self) -> io::Result<Entry> {
        let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
        let file = File::from(rustix::fs::openat(&self.dir.file, ".", flags, Mode::RUSR | Mode::WUSR)?);
        Ok(Entry { status: file.metadata()?, file, is_open: true, how: self.dir.how })
    }

    /// Gives `file` this name, if that is free.
    pub fn link(&self, file: &Entry) -> io::Result<()> {
        Ok(rustix::fs::linkat(CWD, file.path(), &self.dir.file, &self.name[..], AtFlags::SYMLINK_FOLLOW)?)
    }

    pub fn entry(&self) -> io::Result<Entry> {
        self.dir.child(&self.name)
    }

    pub fn find(&self) -> io::Result<Option<Entry>> {
        found(self.entry())
    }

    /// Unless something is there already. Gives whichever it is.
    pub fn make_directory(&self) -> io::Result<Entry> {
        unless(ErrorKind::AlreadyExists, DirBuilder::new().mode(0o700).create(self.path()))?;
        self.entry()
    }

    /// A file, or an empty directory.
    pub fn remove(&self) -> io::Result<()> {
        unless(ErrorKind::IsADirectory, fs::remove_file(self.path()))?
            .map_or_else(|| fs::remove_dir(self.path()), Ok)
    }

    pub fn move_to(&self, other: &Place) -> io::Result<()> {
        fs::rename(self.path(), other.path())
    }
}

impl Entry {
    /// Leads to this very file, even if it is a symbolic link, while this lasts.
    pub fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.file.as_raw_fd()).into()
    }

    pub fn child(&self, name: &[u8]) -> io::Result<Entry> {
        open_beneath(&self.file, name, OFlags::PATH, self.how)
    }

    /// For what was listed as a regular file or a directory. Its attributes and contents then take no further lookups.
    pub fn open_child(&self, name: &[u8]) -> io::Result<Entry> {
        sparing_atime(|flags| {
            open_beneath(&self.file, name, flags | OFlags::NONBLOCK | OFlags::NOCTTY, self.how)
        })
    }

    pub fn file(&self) -> &File {
        &self.file
    }

    pub fn into_file(self) -> File {
        self.file
    }

    pub fn names(&self) -> io::Result<BTreeSet<Vec<u8>>> {
        fs::read_dir(self.path())?.map(|entry| Ok(entry?.file_name().into_vec())).collect()
    }

    pub fn target(&self) -> io::Result<std::ffi::CString> {
        Ok(rustix::fs::readlinkat(&self.file, "", Vec::new())?)
    }

    pub fn mtime(&self) -> Time {
        (self.status.mtime(), self.status.mtime_nsec())
    }

    pub fn ctime(&self) -> Time {
        (self.status.ctime(), self.status.ctime_nsec())
    }

    /// If its file system keeps that.
    pub fn birth(&self) -> Option<Time> {
        let time = self.status.created().ok()?.duration_since(UNIX_EPOCH).ok()?;
        Some((time.as_secs().try_into().ok()?, time.subsec_nanos().into()))
    }

    /// What a copy has in common with its original, and `stat` shows. Directories' sizes differ between file systems.
    pub fn outline(&self) -> (fs::FileType, u64, u64, Time) {
        let size = if self.status.is_dir() { 0 } else { self.status.size() };
        (self.status.file_type(), size, self.status.rdev(), self.mtime())
    }

    /// The same file, with its present status.
    pub fn refreshed(&self) -> io::Result<Entry> {
        Ok(Entry { status: self.file.metadata()?, file: self.file.try_clone()?, ..*self })
    }

    /// Links and special files can't be opened, and are saved with their directories.
    pub fn sync(&self) -> io::Result<()> {
        if self.status.is_file() || self.status.is_dir() {
            File::open(self.path())?.sync_all()
        } else {
            Ok(())
        }
    }
}
