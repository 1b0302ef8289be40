//! A node reached by the system calls that a careful program would make, on any file system.

use std::ffi::CStr;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use rustix::fs::{self, Mode, OFlags, XattrFlags};
use rustix::io::Errno;
use shoal_format::Tag;
use shoal_format::limits::{MAX_TAG_VALUE, MAX_XATTR_NAMES};
use shoal_format::wire::Cost;

use super::Client;

pub struct Mounted {
    path: PathBuf,
    root: OwnedFd,
    is_shoal: bool,
}

impl Mounted {
    pub fn open(path: &Path) -> io::Result<Self> {
        let root = fs::open(path, OFlags::DIRECTORY, Mode::empty())?;
        let path = path.canonicalize()?;
        Ok(Self { is_shoal: Self::is_shoal(&path), path, root })
    }

    /// Even if its cluster has no leader just now.
    pub fn is_shoal(path: &Path) -> bool {
        !shoal_fuse::status(path).is_err_and(|error| error.kind() == io::ErrorKind::Unsupported)
    }
}

fn open(at: &OwnedFd, path: &[u8], flags: OFlags) -> io::Result<File> {
    Ok(fs::openat(at, path, flags, Mode::from(0o644))?.into())
}

impl Client for Mounted {
    type Dir = OwnedFd;

    fn root(&self) -> &OwnedFd {
        &self.root
    }

    fn open_dir(&self, at: &OwnedFd, path: &[u8]) -> io::Result<OwnedFd> {
        Ok(crate::libc_calls::open(at, path, OFlags::DIRECTORY | OFlags::PATH)?.into())
    }

    fn make_dir(&self, at: &OwnedFd, path: &[u8]) -> io::Result<()> {
        Ok(nix::sys::stat::mkdirat(at, path, nix::sys::stat::Mode::from_bits_retain(0o755))?)
    }

    fn create<'a>(
        &self,
        at: &OwnedFd,
        path: &[u8],
        contents: &[u8],
        xattrs: impl Iterator<Item = (&'a CStr, &'a [u8])>,
    ) -> io::Result<()> {
        let mut file = crate::libc_calls::open(at, path, OFlags::CREATE | OFlags::EXCL | OFlags::WRONLY)?;
        file.write_all(contents)?;
        for (name, value) in xattrs {
            crate::libc_calls::set_xattr(&file, name, value)?;
        }
        // Some file systems report a failed write only here.
        Ok(nix::unistd::close(file)?)
    }

    fn write_pieces(
        &self,
        at: &OwnedFd,
        path: &[u8],
        mut pieces: impl Iterator<Item = Bytes>,
        sync: bool,
    ) -> io::Result<()> {
        let mut file = open(at, path, OFlags::CREATE | OFlags::EXCL | OFlags::WRONLY)?;
        pieces.try_for_each(|piece| file.write_all(&piece))?;
        if sync {
            file.sync_all()?;
        }
        Ok(nix::unistd::close(file)?)
    }

    fn starts_with(
        &self,
        at: &OwnedFd,
        path: &[u8],
        pieces: impl Iterator<Item = Bytes>,
    ) -> io::Result<bool> {
        let (mut file, mut found) = (open(at, path, OFlags::RDONLY)?, Vec::new());
        for piece in pieces {
            found.resize(piece.len(), 0);
            file.read_exact(&mut found)?;
            if found != piece {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn replace_xattr(&self, at: &OwnedFd, path: &[u8], name: &CStr, value: &[u8]) -> io::Result<()> {
        crate::libc_calls::set_xattr_as(
            &crate::libc_calls::open(at, path, OFlags::RDONLY)?,
            name,
            value,
            XattrFlags::REPLACE,
        )
    }

    fn remove(&self, at: &OwnedFd, path: &[u8]) -> io::Result<()> {
        Ok(nix::unistd::unlinkat(at, path, nix::unistd::UnlinkatFlags::NoRemoveDir)?)
    }

    fn rename(&self, at: &OwnedFd, from: &[u8], to: &[u8]) -> io::Result<()> {
        Ok(nix::fcntl::renameat(at, from, at, to)?)
    }

    fn set_mode(&self, at: &OwnedFd, path: &[u8], mode: u16) -> io::Result<()> {
        use nix::sys::stat::{FchmodatFlags, Mode, fchmodat};
        Ok(fchmodat(at, path, Mode::from_bits_retain(mode.into()), FchmodatFlags::FollowSymlink)?)
    }

    fn read(&self, at: &OwnedFd, path: &[u8]) -> io::Result<(Vec<u8>, Vec<Tag>)> {
        let mut file = open(at, path, OFlags::RDONLY)?;
        let mut contents = Vec::new();
        file.read_to_end(&mut contents)?;
        let mut names = vec![0; MAX_XATTR_NAMES];
        let length = fs::flistxattr(&file, &mut names[..])?;
        let tags = super::tags_among(names[..length].split(|&byte| byte == 0), |name| {
            let mut value = [0; MAX_TAG_VALUE];
            match fs::fgetxattr(&file, name, &mut value[..]) {
                Err(Errno::NODATA) => Ok(None),
                length => Ok(Some(value[..length?].to_vec())),
            }
        })?;
        Ok((contents, tags))
    }

    /// On Shoal any `fsync` covers the whole mount, and unlike `syncfs` it needs no root to get
    /// there. The kernel locks the directory meanwhile, so it is one that the writers stay out of.
    fn sync(&self) -> io::Result<()> {
        Ok(if self.is_shoal { fs::fsync(&self.root) } else { fs::syncfs(&self.root) }?)
    }

    fn search(
        &self,
        tags: Vec<Tag>,
        limit: Option<u64>,
        mut found: impl FnMut(Vec<u8>),
    ) -> io::Result<Option<Cost>> {
        for batch in shoal_fuse::search(&self.path, &tags, true, limit)? {
            batch?.into_iter().for_each(|hit| found(hit.path));
        }
        Ok(None)
    }

    fn leave(&self) -> io::Result<()> {
        Ok(())
    }
}
