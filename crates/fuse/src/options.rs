//! What a mount is asked to be.

use std::ffi::CStr;

use rustix::mount::{MountAttrFlags, MountFlags};

/// Any directory of a mount has this attribute, whose value is [`Options::volume`].
pub const VOLUME_XATTR: &CStr = c"system.shoal.volume";
/// Likewise for [`Options::access`].
pub const ACCESS_XATTR: &CStr = c"system.shoal.access";

pub fn access_of(mount: &std::path::Path) -> std::io::Result<Vec<u8>> {
    let mut value = Vec::with_capacity(64 << 10);
    rustix::fs::getxattr(mount, ACCESS_XATTR, rustix::buffer::spare_capacity(&mut value))?;
    Ok(value)
}

#[derive(Debug, Clone, Default)]
pub struct Options {
    pub restrictions: Restrictions,
    /// Don't commit each change, even if the kernel won't pass `syncfs` on.
    pub only_fsync_saves: bool,
    /// How the volume was named, by which a later `mount` can tell that it has nothing to do.
    pub volume: String,
    /// How another process on this machine can reach the disks, if it may read the keys.
    pub access: String,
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
