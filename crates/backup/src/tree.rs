//! Files beneath one directory, on either side.
//!
//! We are root, in directories that users own. So no path leads through a symbolic link or into another mount, and a
//! file is changed only by its descriptor.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use rustix::buffer::spare_capacity;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, ResolveFlags, Timespec, Timestamps, XattrFlags};
use shoal_format::limits::{MAX_XATTR_NAMES, MAX_XATTR_VALUE};

use crate::marker;

/// The kernel takes no longer path at once.
const PATH_MAX: usize = 4095;
/// The destination has its own.
const UNCOPIED_XATTRS: [&[u8]; 2] = [marker::XATTR.as_bytes(), b"security.selinux"];

/// Seconds and nanoseconds.
pub type Time = (i64, i64);
type Xattrs = BTreeMap<Vec<u8>, Vec<u8>>;

pub struct Tree(File);

/// A file of any type, and its status when it was found.
pub struct Entry {
    file: File,
    pub status: Metadata,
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

fn open_beneath(dir: &File, mut path: &[u8]) -> io::Result<Entry> {
    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let how = ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV;
    let mut reached = None;
    loop {
        let piece = if path.len() > PATH_MAX { split(&path[..PATH_MAX]).0 } else { path };
        let file = File::from(rustix::fs::openat2(
            reached.as_ref().unwrap_or(dir),
            piece,
            flags,
            Mode::empty(),
            how,
        )?);
        match path.get(piece.len() + 1..) {
            Some(rest) => (reached, path) = (Some(file), rest),
            None => return Ok(Entry { status: file.metadata()?, file }),
        }
    }
}

impl Tree {
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self(rustix::fs::open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?.into()))
    }

    pub fn top(&self) -> io::Result<Entry> {
        self.at(b".")
    }

    pub fn at(&self, path: &[u8]) -> io::Result<Entry> {
        open_beneath(&self.0, path)
    }

    pub fn find(&self, path: &[u8]) -> io::Result<Option<Entry>> {
        unless(ErrorKind::NotFound, self.at(path))
    }

    pub fn place(&self, path: &[u8]) -> io::Result<Place> {
        let (dir, name) = split(path);
        Ok(Place { dir: self.at(dir)?, name: name.to_vec() })
    }

    /// Its whole file system. Fails if any write there has since it was opened.
    pub fn sync(&self) -> io::Result<()> {
        Ok(rustix::fs::syncfs(&self.0)?)
    }

    /// With all beneath it.
    pub fn remove_all(&self, path: &[u8]) -> io::Result<()> {
        let mut left = vec![path.to_vec()];
        while let Some(path) = left.pop() {
            if unless(ErrorKind::DirectoryNotEmpty, self.place(&path)?.remove())?.is_none() {
                left.push(path.clone());
                left.extend(self.at(&path)?.names()?.iter().map(|name| join(&path, name)));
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

    pub fn entry(&self) -> io::Result<Entry> {
        self.dir.child(&self.name)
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
        open_beneath(&self.file, name)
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

    pub fn xattr(&self, name: &[u8]) -> rustix::io::Result<Vec<u8>> {
        read_xattrs(MAX_XATTR_VALUE, |value| rustix::fs::getxattr(self.path(), name, spare_capacity(value)))
    }

    fn xattrs(&self) -> io::Result<Xattrs> {
        let names =
            read_xattrs(MAX_XATTR_NAMES, |names| rustix::fs::listxattr(self.path(), spare_capacity(names)))?;
        let names =
            names.split(|byte| *byte == 0).filter(|name| !name.is_empty() && !UNCOPIED_XATTRS.contains(name));
        names.map(|name| Ok((name.to_vec(), self.xattr(name)?))).collect()
    }

    /// Reading a file may change its `atime`, so that doesn't count.
    pub fn has_attributes_of(&self, original: &Entry) -> io::Result<bool> {
        let plain = |it: &Entry| (it.status.mode(), it.status.uid(), it.status.gid(), it.mtime());
        Ok(plain(self) == plain(original) && self.xattrs()? == original.xattrs()?)
    }

    /// In this order, since a new owner clears capabilities and set-ID bits, and the `mtime` shows that a file is finished.
    pub fn take_attributes_of(&self, original: &Entry) -> io::Result<()> {
        let (path, status, wanted) = (&self.path(), &original.status, original.xattrs()?);
        std::os::unix::fs::chown(path, Some(status.uid()), Some(status.gid()))?;
        for name in self.xattrs()?.keys().filter(|name| !wanted.contains_key(*name)) {
            rustix::fs::removexattr(path, &name[..])?;
        }
        for (name, value) in &wanted {
            rustix::fs::setxattr(path, &name[..], value, XattrFlags::empty()).map_err(|errno| {
                io::Error::new(
                    errno.kind(),
                    format!("its attribute {} can't be set: {errno}", name.escape_ascii()),
                )
            })?;
        }
        if !status.is_symlink() {
            fs::set_permissions(path, status.permissions())?;
        }
        let times = Timestamps {
            last_access: Timespec { tv_sec: status.atime(), tv_nsec: status.atime_nsec() },
            last_modification: Timespec { tv_sec: status.mtime(), tv_nsec: status.mtime_nsec() },
        };
        Ok(rustix::fs::utimensat(CWD, path, &times, AtFlags::empty())?)
    }
}

/// The kernel clears as much memory as it is offered, so little is offered first.
fn read_xattrs(
    most: usize,
    read: impl Fn(&mut Vec<u8>) -> rustix::io::Result<usize>,
) -> rustix::io::Result<Vec<u8>> {
    let within = |room| {
        let mut bytes = Vec::with_capacity(room);
        read(&mut bytes).map(|_| bytes)
    };
    within(1024).or_else(|errno| if errno == rustix::io::Errno::RANGE { within(most) } else { Err(errno) })
}
