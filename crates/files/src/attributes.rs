//! Gives a copy its original's owner, mode, times and extended attributes, and reads them back.
//!
//! Owner, mode and ACL can't be set in one step. So a file is closed to all before any of them changes.

use std::collections::BTreeMap;
use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};

use rustix::buffer::spare_capacity;
use rustix::fs::{AtFlags, CWD, IFlags, Timespec, Timestamps, XattrFlags};
use rustix::io::Errno;
use shoal_format::limits::{MAX_XATTR_NAMES, MAX_XATTR_VALUE};

use crate::tree::Entry;

/// On the top of a backup. It describes that directory, and no copy of it.
pub const BACKUP_MARKER: &str = "trusted.shoal.backup";
const ACL: &[u8] = b"system.posix_acl_access";
/// Stands for the immutable flag, which would keep the copy from being moved, replaced or removed.
const IMMUTABLE: &[u8] = b"trusted.shoal.immutable";
/// The destination has its own. XFS shows each ACL a second time, in its own form.
const UNCOPIED_XATTRS: [&[u8]; 4] =
    [BACKUP_MARKER.as_bytes(), b"security.selinux", b"trusted.SGI_ACL_FILE", b"trusted.SGI_ACL_DEFAULT"];
/// For the longest attribute, and what a file system sets aside while it stores one.
const AMPLE_BYTES: u64 = 1 << 20;

type Xattrs = BTreeMap<Vec<u8>, Vec<u8>>;

impl Entry {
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

    /// `None` if its file system shows none, as in a snapshot of a mount that has yet to be upgraded.
    pub fn flags(&self) -> io::Result<Option<IFlags>> {
        match rustix::fs::ioctl_getflags(File::open(self.path())?) {
            Err(Errno::NOTTY | Errno::NOTSUP) => Ok(None),
            flags => Ok(Some(flags?)),
        }
    }

    fn is_immutable(&self) -> io::Result<bool> {
        Ok((self.status.is_file() || self.status.is_dir())
            && self.flags()?.is_some_and(|flags| flags.contains(IFlags::IMMUTABLE)))
    }

    /// Those that a copy of this file must have.
    fn wanted_xattrs(&self) -> io::Result<Xattrs> {
        let mut wanted = self.xattrs()?;
        wanted.extend(self.is_immutable()?.then(|| (IMMUTABLE.to_vec(), Vec::new())));
        Ok(wanted)
    }

    /// For a copy that was last brought up to date with no sight of flags.
    pub fn take_flag_of(&self, original: &Entry) -> io::Result<()> {
        match (original.is_immutable()? || original.xattr(IMMUTABLE).is_ok(), self.xattr(IMMUTABLE).is_ok()) {
            (true, false) => Ok(rustix::fs::setxattr(self.path(), IMMUTABLE, &[], XattrFlags::empty())?),
            (false, true) => Ok(rustix::fs::removexattr(self.path(), IMMUTABLE)?),
            _ => Ok(()),
        }
    }

    /// All that decides who may use it.
    fn access<'a>(&self, xattrs: &'a Xattrs) -> (u32, u32, u32, Option<&'a Vec<u8>>) {
        (self.status.mode(), self.status.uid(), self.status.gid(), xattrs.get(ACL))
    }

    pub fn has_access_of(&self, original: &Entry) -> io::Result<bool> {
        Ok(self.access(&self.xattrs()?) == original.access(&original.xattrs()?))
    }

    /// And its other extended attributes, but for the ACL.
    pub fn has_all_tags_of(&self, copy: &Entry) -> io::Result<bool> {
        let own = self.wanted_xattrs()?;
        Ok(copy.xattrs()?.iter().all(|(name, value)| name == ACL || own.get(name) == Some(value)))
    }

    /// Whether this directory may keep some user from what is beneath it.
    pub fn bars_anyone(&self) -> io::Result<bool> {
        const ENTRY_BYTES: usize = 8;
        // An ACL is a version of four bytes, and then entries: a tag and permissions of two bytes each, and an id.
        let acl = self.xattrs()?.remove(ACL).unwrap_or_default();
        let mut entries = acl.get(4..).unwrap_or_default().chunks_exact(ENTRY_BYTES);
        Ok(self.status.mode() & 0o011 != 0o011 || entries.any(|entry| entry[2] & 1 == 0))
    }

    pub fn admits_only_root(&self) -> bool {
        self.status.uid() == 0 && self.status.mode() & 0o011 == 0
    }

    /// The first that differs. Reading a file may change its `atime`, so that doesn't count. Nor does the mark of the
    /// immutable flag, which an earlier release can't see.
    pub fn lacked_attribute(&self, original: &Entry) -> io::Result<Option<&'static str>> {
        let mut wanted = original.xattrs()?;
        wanted.extend(self.xattr(IMMUTABLE).map(|value| (IMMUTABLE.to_vec(), value)));
        self.lacked_of(original, &wanted)
    }

    fn lacked_of(&self, original: &Entry, wanted: &Xattrs) -> io::Result<Option<&'static str>> {
        let present = self.xattrs()?;
        let differences = [
            (self.access(&present) != original.access(wanted), "owner, mode or ACL"),
            (self.mtime() != original.mtime(), "modification time"),
            (present != *wanted, "extended attributes"),
        ];
        Ok(differences.into_iter().find_map(|(differs, what)| differs.then_some(what)))
    }

    /// As a file is that the backup has yet to finish.
    pub fn is_closed(&self) -> bool {
        (self.status.mode() & 0o7777, self.status.uid()) == (0, 0)
    }

    pub fn remove_user_xattrs(&self) -> io::Result<()> {
        let mut names = self.xattrs()?.into_keys().filter(|name| name.starts_with(b"user."));
        Ok(names.try_for_each(|name| rustix::fs::removexattr(self.path(), name))?)
    }

    /// Whether its file system has space for any attribute.
    fn has_room_left(&self) -> bool {
        rustix::fs::statvfs(self.path()).is_ok_and(|it| it.f_bfree.saturating_mul(it.f_frsize) >= AMPLE_BYTES)
    }

    /// To all but root.
    pub fn close(&self) -> io::Result<()> {
        if self.status.is_symlink() {
            return Ok(());
        }
        // Its owner could open it again, and root's group must not gain its group's rights.
        chown(self.path(), Some(0), None)?;
        fs::set_permissions(self.path(), Permissions::from_mode(0o000))
    }

    /// In this order, since a new owner clears capabilities and set-ID bits, and the `mtime` shows that a file is finished.
    /// If its ACL can't be set it stays closed. Any other attribute that can't doesn't hold up the rest.
    pub fn take_attributes_of(&self, original: &Entry) -> io::Result<()> {
        let (path, status, wanted) = (&self.path(), &original.status, original.wanted_xattrs()?);
        let before = self.refreshed()?;
        if before.status.mode() & 0o7777 != 0 && before.access(&self.xattrs()?) != original.access(&wanted) {
            self.close()?;
        }
        chown(path, Some(status.uid()), Some(status.gid()))?;
        // All that differ go first, since old and new values may not fit side by side.
        for (name, _) in self.xattrs()?.iter().filter(|(name, value)| wanted.get(*name) != Some(value)) {
            rustix::fs::removexattr(path, &name[..])?;
        }
        let mut outcome = Ok(());
        for (name, value) in &wanted {
            let set = rustix::fs::setxattr(path, &name[..], value, XattrFlags::empty()).map_err(|errno| {
                // That is also how ext4 says that one file's attributes are too long, which no removal mends.
                let is_too_long = errno == Errno::NOSPC && self.has_room_left();
                io::Error::new(
                    if is_too_long { Errno::TOOBIG } else { errno }.kind(),
                    format!("its attribute {} can't be set: {errno}", name.escape_ascii()),
                )
            });
            if name == ACL { set? } else { outcome = outcome.and(set) }
        }
        if !status.is_symlink() {
            fs::set_permissions(path, status.permissions())?;
        }
        let times = Timestamps {
            last_access: Timespec { tv_sec: status.atime(), tv_nsec: status.atime_nsec() },
            last_modification: Timespec { tv_sec: status.mtime(), tv_nsec: status.mtime_nsec() },
        };
        rustix::fs::utimensat(CWD, path, &times, AtFlags::empty())?;
        outcome?;
        let lacked = self.refreshed()?.lacked_of(original, &wanted)?;
        lacked
            .map_or(Ok(()), |what| Err(io::Error::other(format!("the destination doesn't keep its {what}"))))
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
    within(1024).or_else(|errno| if errno == Errno::RANGE { within(most) } else { Err(errno) })
}
