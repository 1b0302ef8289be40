//! What a mount is asked to be.

use std::ffi::{CStr, OsString};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use rustix::mount::{MountAttrFlags, MountFlags};

/// Any directory of a mount has this attribute, whose value is [`Options::volume`].
pub const VOLUME_XATTR: &CStr = c"system.shoal.volume";
/// Likewise for [`Options::access`].
pub const ACCESS_XATTR: &CStr = c"system.shoal.access";
/// And for [`Options::s3`].
pub const S3_XATTR: &CStr = c"system.shoal.s3";

pub fn access_of(mount: &Path) -> std::io::Result<Vec<u8>> {
    attribute(mount, ACCESS_XATTR)
}

/// `None` if the mount names none, or is of an earlier release.
pub fn s3_of(mount: &Path) -> Option<PathBuf> {
    attribute(mount, S3_XATTR)
        .ok()
        .filter(|path| !path.is_empty())
        .map(|path| OsString::from_vec(path).into())
}

fn attribute(mount: &Path, name: &CStr) -> std::io::Result<Vec<u8>> {
    let mut value = Vec::with_capacity(64 << 10);
    rustix::fs::getxattr(mount, name, rustix::buffer::spare_capacity(&mut value))?;
    Ok(value)
}

#[derive(Debug, Clone, Default)]
pub struct Options {
    pub restrictions: Restrictions,
    /// Don't commit each change, even if the kernel won't pass `syncfs` on.
    pub only_fsync_saves: bool,
    /// It is for Ganesha alone. See `ops/nfs.rs`.
    pub nfs: bool,
    /// It is for Samba.
    pub smb: bool,
    /// See [`shoal_node::Node::timeline`].
    pub timeline: u64,
    /// How the volume was named, by which a later `mount` can tell that it has nothing to do.
    pub volume: String,
    /// How another process on this machine can reach the disks, if it may read the keys.
    pub access: String,
    /// Likewise, the file that describes the bucket.
    pub s3: PathBuf,
}

impl Options {
    /// Whether a server exports the mount, to clients that outlive it.
    pub(crate) fn is_gateway(&self) -> bool {
        self.nfs || self.smb
    }
}

/// A mount has them before it is in the tree. Set later, they would be missing from the copies that it has spread.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Restrictions {
    pub ro: bool,
    pub nosuid: bool,
    pub nodev: bool,
    pub noexec: bool,
}

impl Restrictions {
    fn each(self) -> impl Iterator<Item = (&'static str, MountAttrFlags, MountFlags)> {
        [
            (self.ro, ("ro", MountAttrFlags::MOUNT_ATTR_RDONLY, MountFlags::RDONLY)),
            (self.nosuid, ("nosuid", MountAttrFlags::MOUNT_ATTR_NOSUID, MountFlags::NOSUID)),
            (self.nodev, ("nodev", MountAttrFlags::MOUNT_ATTR_NODEV, MountFlags::NODEV)),
            (self.noexec, ("noexec", MountAttrFlags::MOUNT_ATTR_NOEXEC, MountFlags::NOEXEC)),
        ]
        .into_iter()
        .filter_map(|(is_set, forms)| is_set.then_some(forms))
    }

    pub(crate) fn names(self) -> impl Iterator<Item = &'static str> {
        self.each().map(|(name, ..)| name)
    }

    pub(crate) fn attributes(self) -> MountAttrFlags {
        self.each().fold(MountAttrFlags::MOUNT_ATTR_NOATIME, |all, (_, one, _)| all | one)
    }

    pub(crate) fn flags(self) -> MountFlags {
        self.each().fold(MountFlags::NOATIME, |all, (.., one)| all | one)
    }
}
