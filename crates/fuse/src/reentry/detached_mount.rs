//! A way into our own mount when no path leads there: the same file system, mounted once more, in no tree.
//!
//! It is only for seeing that a caller outside our process namespace has run, and lasts a moment. Meanwhile an `umount` of the last
//! other copy wouldn't wait for a sync, so all is committed first, and then each change.
//! Opening it waits for an `umount` that is under way, so no sync may need it.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::PathBuf;
use std::sync::{Arc, Weak};

use futures::executor::block_on;
use rustix::mount::{self, FsMountFlags, FsOpenFlags, MountAttrFlags};

use crate::mount::attach;
use crate::ops::Mounted;

pub struct SideDoor {
    connection: Weak<File>,
    /// A warden has none.
    mounted: Weak<Mounted>,
    /// Each [`Open`] holds a clone.
    users: Arc<()>,
}

pub struct Open {
    root: OwnedFd,
    _user: Arc<()>,
}

impl Open {
    pub fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.root.as_raw_fd()).into()
    }
}

impl SideDoor {
    pub fn new(connection: &Arc<File>, mounted: Weak<Mounted>) -> Self {
        Self { connection: Arc::downgrade(connection), mounted, users: Arc::default() }
    }

    /// It blocks.
    pub fn open(&self, device: (u32, u32)) -> Option<Open> {
        let (connection, _user) =
            (self.connection.upgrade().filter(|_| !self.has_ended())?, self.users.clone());
        // If this fails, so would the sync.
        self.mounted.upgrade().map(|mounted| block_on(mounted.node.commit_now()));
        Some(Open { root: mount_again(&connection, device).ok()?, _user })
    }

    pub fn is_open(&self) -> bool {
        Arc::strong_count(&self.users) > 1
    }

    /// Whether the mount is gone or aborted.
    pub fn has_ended(&self) -> bool {
        self.connection.upgrade().is_none_or(|connection| attach::has_ended(&connection))
    }
}

/// The kernel finds the file system by its loop device, or else by its connection. It lacks the options to make a new one.
fn mount_again(connection: &File, (major, minor): (u32, u32)) -> io::Result<OwnedFd> {
    let (kind, option, value) = if major == 0 {
        ("fuse", "fd", connection.as_raw_fd().to_string())
    } else {
        let device = std::fs::read_link(format!("/sys/dev/block/{major}:{minor}"))?;
        ("fuseblk", "source", format!("/dev/{}", device.file_name().unwrap_or_default().display()))
    };
    let attempt = |access| {
        let context = mount::fsopen(kind, FsOpenFlags::FSOPEN_CLOEXEC)?;
        mount::fsconfig_set_string(&context, option, &value)?;
        mount::fsconfig_set_flag(&context, access)?;
        mount::fsconfig_create(&context)?;
        mount::fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())
    };
    Ok(attempt("rw").or_else(|_| attempt("ro"))?)
}
