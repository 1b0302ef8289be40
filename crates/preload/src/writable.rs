//! Whether a mount may be written to at this moment. The kernel tells no file system when that ends.
//!
//! We ask to set an ACL that is too short to be one. The kernel looks at the mount first and at the ACL next, and so
//! never gets to the file system. By an open directory that takes no lock. Without one `statmount` is cheaper than
//! following a path, though all the machine's cores share its lock, and the filters of services and containers forbid it.

use std::ffi::CStr;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI32, AtomicU64};

use rustix::fs::{XattrFlags, fsetxattr, setxattr};
use rustix::io::Errno;

use crate::memory::Path;
use crate::missing::bare_call;
use crate::place::{borrow, is_filtered, path_of};
use crate::process::home;

const ACL: &CStr = c"system.posix_acl_access";

/// The directory that the process keeps open (`kept`), for threads that don't hold its lock. All zeros is none.
pub struct OpenDirectory {
    fd: AtomicI32,
    mount: AtomicU64,
    /// How often it has been withdrawn.
    version: AtomicU64,
}

impl OpenDirectory {
    pub fn offer(&self, fd: i32, mount: u64) {
        self.fd.store(fd, SeqCst);
        self.mount.store(mount, SeqCst);
    }

    /// Must come before it is closed.
    pub fn withdraw(&self) {
        self.mount.store(0, SeqCst);
        self.version.fetch_add(1, SeqCst);
    }

    fn proves_writable(&self, mount: u64) -> bool {
        let version = self.version.load(SeqCst);
        self.mount.load(SeqCst) == mount
            && fsetxattr(borrow(self.fd.load(SeqCst)), ACL, &[0], XattrFlags::empty()) == Err(Errno::INVAL)
            && self.version.load(SeqCst) == version
    }
}

pub fn is_writable(mount: u64, from: i32, dir: &[u8]) -> bool {
    home().is_some_and(|home| home.open_directory.proves_writable(mount))
        || (!is_filtered())
            .then(|| is_writable_mount(mount))
            .flatten()
            .unwrap_or_else(|| takes_an_acl(from, dir))
}

/// `None` for a mount that is detached, or in another namespace.
fn is_writable_mount(mount: u64) -> Option<bool> {
    const STATMOUNT: i64 = 457;
    const BASICS: u64 = 3;
    let (request, mut found) = ([24, mount, BASICS], [0u64; 10]);
    let (asked, room) = ((&raw const request).expose_provenance(), (&raw mut found).expose_provenance());
    let result = bare_call(STATMOUNT, [asked, room, size_of_val(&found), 0, 0, 0]);
    // The superblock's flags, and then the mount's. In both, the lowest bit means read-only.
    (result == 0 && found[1] & BASICS == BASICS).then_some((found[4] | found[8]) & 1 == 0)
}

#[inline(never)]
fn takes_an_acl(from: i32, dir: &[u8]) -> bool {
    let refusal = |path: &Path| setxattr(path.get(), ACL, &[0], XattrFlags::empty());
    path_of(from, dir).as_ref().map(refusal) == Some(Err(Errno::INVAL))
}
