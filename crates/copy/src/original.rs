//! A file of the source, what its copy should be, and how a copy differs from that.

use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;

use bytes::Bytes;
use shoal_files::attributes::{ACL, Attributes, Xattrs};
use shoal_files::tree::{Entry, Time};
use shoal_format::Timestamp;
use shoal_format::inode::FileType;
use shoal_node::WholeFile;

use crate::Run;

const NANOS: i128 = 1_000_000_000;

pub fn timestamp((seconds, nanos): Time) -> Timestamp {
    Timestamp(i128::from(seconds) * NANOS + i128::from(nanos))
}

pub fn time(Timestamp(nanos): Timestamp) -> Time {
    (nanos.div_euclid(NANOS) as i64, nanos.rem_euclid(NANOS) as i64)
}

/// Whom this process can give files to.
pub struct Rights {
    pub uid: u32,
    /// The primary one first.
    groups: Vec<u32>,
}

impl Rights {
    pub fn own() -> io::Result<Self> {
        let groups = [rustix::process::getegid()].into_iter().chain(rustix::process::getgroups()?);
        Ok(Self { uid: rustix::process::geteuid().as_raw(), groups: groups.map(|it| it.as_raw()).collect() })
    }

    pub fn is_root(&self) -> bool {
        self.uid == 0
    }

    /// Keeps a file that can't be given away, without opening it to anybody new. Says what it loses.
    fn narrow(&self, wanted: &mut Attributes) -> Option<&'static str> {
        let mut lost = None;
        if !self.is_root() && wanted.uid != self.uid {
            (wanted.uid, lost) = (self.uid, Some("only root can keep its owner; the copy is yours"));
            wanted.mode &= !0o4000;
        }
        if !self.is_root() && !self.groups.contains(&wanted.gid) {
            (wanted.gid, lost) = (self.groups[0], Some("you aren't in its group; the copy is in yours"));
            // Any user may now be in its group or outside it, so both get only what both had.
            let common =
                if wanted.xattrs.remove(ACL).is_some() { 0 } else { wanted.mode >> 3 & wanted.mode & 7 };
            wanted.mode = wanted.mode & !0o2077 | common << 3 | common;
        }
        lost
    }
}

pub struct Original {
    pub entry: Entry,
    pub wanted: Attributes,
    /// What the caller can't give to its copy.
    pub lost: Option<&'static str>,
}

/// What is compared of a copy, whichever way that was found out.
pub struct Present {
    pub is_same_type: bool,
    pub size: u64,
    pub ctime: Time,
    pub attributes: Attributes,
}

/// In the order of the work that it takes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Difference {
    None,
    /// A directory's.
    Time,
    Attributes,
    /// The copy must be replaced.
    Contents,
}

impl Run<'_> {
    /// `paths` are the names of `entry`, any of which the manifest may give tags.
    pub(crate) fn original(&self, entry: Entry, paths: &[&[u8]]) -> io::Result<Original> {
        let mut wanted = entry.attributes()?;
        if let Some(tags) = &self.options.tags {
            wanted.xattrs.extend(tags.of(paths)?);
        }
        let lost = self.rights.narrow(&mut wanted);
        Ok(Original { entry, wanted, lost })
    }

    /// When a copy last changed, but for the loss of another name to this run. That would make it seem up to date.
    pub(crate) fn changed_at(&self, ino: u64, ctime: Time) -> Time {
        self.split.read().get(&ino).copied().unwrap_or(ctime)
    }

    pub(crate) fn report_loss(&self, path: &[u8], original: &Original) {
        original.lost.inspect(|why| self.fault(path, &io::Error::new(ErrorKind::PermissionDenied, *why)));
    }
}

impl Original {
    /// For the types that can be made in a batch.
    pub fn file_type(&self) -> Option<FileType> {
        let status = &self.entry.status;
        let types = [
            (status.is_file(), FileType::Regular),
            (status.is_dir(), FileType::Directory),
            (status.is_symlink(), FileType::Symlink),
        ];
        types.into_iter().find_map(|(is, file_type)| is.then_some(file_type))
    }

    /// Whether it has changed in any way since its copy last did. Programs can set the other times, but not this.
    pub fn is_newer_than(&self, copy: &Present) -> bool {
        self.entry.ctime() >= copy.ctime
    }

    /// The attributes that were added on the mount stay, until the original changes.
    pub fn kept_xattrs(&self, copy: &Present) -> Xattrs {
        let is_kept = |name: &[u8]| {
            !self.wanted.xattrs.contains_key(name) && name.starts_with(b"user.") && !self.is_newer_than(copy)
        };
        let kept = copy.attributes.xattrs.iter().filter(|(name, _)| is_kept(name));
        kept.map(|(name, value)| (name.clone(), value.clone())).collect()
    }

    /// As far as can be told without reading either.
    pub fn difference(&self, copy: &Present) -> Difference {
        let (status, wanted, present) = (&self.entry.status, &self.wanted, &copy.attributes);
        let has_time = present.mtime == wanted.mtime;
        if !copy.is_same_type || !status.is_dir() && (!has_time || copy.size != status.size()) {
            Difference::Contents
        } else if (present.uid, present.gid) != (wanted.uid, wanted.gid)
            || !status.is_symlink() && present.mode & 0o7777 != wanted.mode & 0o7777
            || wanted.xattrs.iter().any(|(name, value)| present.xattrs.get(name) != Some(value))
            || present.xattrs.len() != wanted.xattrs.len() + self.kept_xattrs(copy).len()
        {
            Difference::Attributes
        } else if has_time {
            Difference::None
        } else {
            Difference::Time
        }
    }

    /// Comes after its contents have been read.
    pub fn check_unchanged(&self) -> io::Result<()> {
        let state =
            |it: &std::fs::Metadata| (it.size(), it.mtime(), it.mtime_nsec(), it.ctime(), it.ctime_nsec());
        if state(&self.entry.file().metadata()?) == state(&self.entry.status) {
            Ok(())
        } else {
            Err(changed())
        }
    }

    pub fn whole(&self, file_type: FileType, contents: Vec<u8>) -> WholeFile {
        let Attributes { mode, uid, gid, atime, mtime, ref xattrs } = self.wanted;
        let xattrs =
            xattrs.iter().map(|(name, value)| (Bytes::copy_from_slice(name), Bytes::copy_from_slice(value)));
        let (mode, times) = ((mode & 0o7777) as u16, [atime, mtime].map(timestamp));
        WholeFile { file_type, mode, uid, gid, times, xattrs: xattrs.collect(), contents: contents.into() }
    }
}

pub fn changed() -> io::Error {
    io::Error::other("it changed while it was being read")
}
