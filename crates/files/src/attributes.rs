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

use crate::tree::{Entry, Time};

/// On the top of a backup. It describes that directory, and no copy of it.
pub const BACKUP_MARKER: &str = "trusted.shoal.backup";
pub const ACL: &[u8] = b"system.posix_acl_access";
/// Stands for the immutable flag, which would keep the copy from being moved, replaced or removed.
const IMMUTABLE: &[u8] = b"trusted.shoal.immutable";
/// The destination has its own. XFS shows each ACL a second time, in its own form.
const UNCOPIED_XATTRS: [&[u8]; 4] =
    [BACKUP_MARKER.as_bytes(), b"security.selinux", b"trusted.SGI_ACL_FILE", b"trusted.SGI_ACL_DEFAULT"];
/// For the longest attribute, and what a file system sets aside while it stores one.
const AMPLE_BYTES: u64 = 1 << 20;

pub type Xattrs = BTreeMap<Vec<u8>, Vec<u8>>;

/// All that a copy is given, apart from its contents.
#[derive(Clone)]
pub struct Attributes {
    /// The twelve permission bits.
    pub mode: u32,
    pub uid: u32,
    pub gid: u32,
    pub atime: Time,
    pub mtime: Time,
    pub xattrs: Xattrs,
}

impl Attributes {
    pub fn new(
        mode: u32,
        (uid, gid): (u32, u32),
        [atime, mtime]: [Time; 2],
        xattrs: impl IntoIterator<Item = (Vec<u8>, Vec<u8>)>,
    ) -> Self {
        let xattrs = xattrs.into_iter().filter(|(name, _)| !UNCOPIED_XATTRS.contains(&&name[..])).collect();
        Self { mode: mode & 0o7777, uid, gid, atime, mtime, xattrs }
    }

    pub fn has_access_of(&self, other: &Self) -> bool {
        (self.mode, self.uid, self.gid, self.xattrs.get(ACL))
            == (other.mode, other.uid, other.gid, other.xattrs.get(ACL))
    }

    pub fn allow_owner_all(&mut self) {
        /// In an ACL the owner's entry is the first, and its permissions follow a version and a tag.
        const OWNER_PERMISSIONS: usize = 6;
        self.mode |= 0o700;
        if let Some(permissions) = self.xattrs.get_mut(ACL).and_then(|acl| acl.get_mut(OWNER_PERMISSIONS)) {
            *permissions = 7;
        }
    }
}

impl Entry {
    pub fn xattr(&self, name: &[u8]) -> rustix::io::Result<Vec<u8>> {
        read_xattrs(MAX_XATTR_VALUE, |value| match self.is_open {
            true => rustix::fs::fgetxattr(self.file(), name, spare_capacity(value)),
            false => rustix::fs::getxattr(self.path(), name, spare_capacity(value)),
        })
    }

    fn xattrs(&self) -> io::Result<Xattrs> {
        let names = read_xattrs(MAX_XATTR_NAMES, |names| match self.is_open {
            true => rustix::fs::flistxattr(self.file(), spare_capacity(names)),
            false => rustix::fs::listxattr(self.path(), spare_capacity(names)),
        });
        let names = if names == Err(Errno::NOTSUP) { Vec::new() } else { names? };
        let names =
            names.split(|byte| *byte == 0).filter(|name| !name.is_empty() && !UNCOPIED_XATTRS.contains(name));
        // One may have been removed since it was listed.
        let values =
            names.map(|name| (name, self.xattr(name))).filter(|(_, value)| *value != Err(Errno::NODATA));
        values.map(|(name, value)| Ok((name.to_vec(), value?))).collect()
    }

    pub fn attributes(&self) -> io::Result<Attributes> {
        self.xattrs().map(|xattrs| self.attributes_with(xattrs))
    }

    fn attributes_with(&self, xattrs: Xattrs) -> Attributes {
        let (status, mtime) = (&self.status, self.mtime());
        let (mode, atime) = (status.mode() & 0o7777, (status.atime(), status.atime_nsec()));
        Attributes { mode, uid: status.uid(), gid: status.gid(), atime, mtime, xattrs }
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

    /// To all but root, or the other user who runs this.
    pub fn close(&self) -> io::Result<()> {
        if self.status.is_symlink() {
            return Ok(());
        }
        // Its owner could open it again, and root's group must not gain its group's rights.
        let user = rustix::process::geteuid();
        chown(self.path(), Some(user.as_raw()), None)?;
        fs::set_permissions(self.path(), Permissions::from_mode(if user.is_root() { 0o000 } else { 0o700 }))
    }

    /// Reads them back too, since the destination may be any file system.
    pub fn take_attributes_of(&self, original: &Entry) -> io::Result<()> {
        let wanted = original.attributes_with(original.wanted_xattrs()?);
        self.take_attributes(&wanted)?;
        let lacked = self.refreshed()?.lacked_of(original, &wanted.xattrs)?;
        lacked
            .map_or(Ok(()), |what| Err(io::Error::other(format!("the destination doesn't keep its {what}"))))
    }

    /// In this order, since a new owner clears capabilities and set-ID bits, and the `mtime` shows that a file is finished.
    /// If its ACL can't be set it stays closed. Any other attribute that can't doesn't hold up the rest.
    pub fn take_attributes(&self, wanted: &Attributes) -> io::Result<()> {
        let (path, is_root) = (&self.path(), rustix::process::geteuid().is_root());
        let before = self.refreshed()?.attributes()?;
        // Any other user needs permission to write, even to its own file.
        if before.mode != 0 && !before.has_access_of(wanted) || !is_root && before.mode & 0o600 != 0o600 {
            self.close()?;
        }
        chown(path, Some(wanted.uid), Some(wanted.gid))?;
        // All that differ go first, since old and new values may not fit side by side.
        for (name, _) in self.xattrs()?.iter().filter(|(name, value)| wanted.xattrs.get(*name) != Some(value))
        {
            match rustix::fs::removexattr(path, &name[..]) {
                // Another part of a copy may be doing the same to this directory.
                Err(Errno::NODATA) => {}
                removed => removed?,
            }
        }
        let mut outcome = Ok(());
        // An ACL may take that permission away.
        let mut xattrs = Vec::from_iter(&wanted.xattrs);
        xattrs.sort_by_key(|(name, _)| !is_root && *name == ACL);
        for (name, value) in xattrs {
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
        if !self.status.is_symlink() {
            fs::set_permissions(path, Permissions::from_mode(wanted.mode))?;
        }
        self.set_times([wanted.atime, wanted.mtime]).and(outcome)
    }

    /// Of access and modification.
    pub fn set_times(&self, times: [Time; 2]) -> io::Result<()> {
        let [last_access, last_modification] = times.map(|(tv_sec, tv_nsec)| Timespec { tv_sec, tv_nsec });
        Ok(rustix::fs::utimensat(
            CWD,
            self.path(),
            &Timestamps { last_access, last_modification },
            AtFlags::empty(),
        )?)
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
