//! The hidden mount. It is in no tree, and lasts as long as we have its root.
//!
//! Its files are named by their numbers, which are consecutive. Whatever waits for it blocks.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::Arc;

use fuser::BackingId;
use rustix::fs::{Mode, OFlags};
use rustix::mount::{self, FsMountFlags, FsOpenFlags, MountAttrFlags};
use tracing::debug;

use crate::attach;
use crate::background::Background;
use crate::requests::{HiddenRequests, Requests};

/// The root has the number before it.
pub const FIRST_TWIN: u64 = 2;

pub struct Hidden {
    root: OwnedFd,
    pub connection: Arc<File>,
    /// Ends the connection when it is written.
    pub abort: File,
    pub background: Arc<Background>,
    /// The visible mount's connection.
    visible: OwnedFd,
}

/// A new connection, and the root of its mount, which is in no tree. `root_mode` is in octal.
pub fn mount_apart(root_mode: &str) -> io::Result<(OwnedFd, OwnedFd)> {
    let context = mount::fsopen("fuse", FsOpenFlags::FSOPEN_CLOEXEC)?;
    let connection = File::options().read(true).write(true).open("/dev/fuse")?;
    let fd = connection.as_raw_fd().to_string();
    for (name, value) in [("fd", &*fd), ("rootmode", root_mode), ("user_id", "0"), ("group_id", "0")] {
        mount::fsconfig_set_string(&context, name, value)?;
    }
    mount::fsconfig_set_flag(&context, "allow_other")?;
    mount::fsconfig_create(&context)?;
    let root = mount::fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::MOUNT_ATTR_NOATIME)?;
    Ok((connection.into(), root))
}

impl Hidden {
    /// Also gives the first twin's backing id. It fails unless the `visible` connection can be passed through.
    pub fn start(requests: &Requests, visible: BorrowedFd) -> io::Result<(Self, u32)> {
        let ((connection, root), background) = (mount_apart("40000")?, Arc::<Background>::default());
        let identity = attach::identify(format!("/proc/self/fd/{}", root.as_raw_fd()).as_ref())?;
        let abort = attach::open_abort(identity.device)?;
        let session = crate::serve(HiddenRequests::new(requests, background.clone()), connection)?;
        let connection = Arc::new(session.as_fd().try_clone_to_owned()?.into());
        std::thread::Builder::new().name("pages".into()).spawn(move || session.run())?;
        if let Err(error) = attach::limit_dirty_pages(identity) {
            debug!(%error, "can't limit the mount's dirty pages");
        }
        let hidden = Self { root, connection, abort, background, visible: visible.try_clone_to_owned()? };
        hidden.register(FIRST_TWIN).map(|backing| (hidden, backing))
    }

    fn open(&self, twin: u64, how: OFlags) -> io::Result<File> {
        Ok(rustix::fs::openat(&self.root, twin.to_string(), how | OFlags::CLOEXEC, Mode::empty())?.into())
    }

    /// Gives the id by which an `open` is passed through to this twin. The kernel keeps the twin from then on.
    pub fn register(&self, twin: u64) -> io::Result<u32> {
        BackingId::create_raw(&self.visible, self.open(twin, OFlags::RDONLY)?)
    }

    /// Only while the twin has no dirty page.
    ///
    /// The kernel writes back only through a description that has been mapped for writing, so this one is. A direct read
    /// can make a page dirty after the program's own has gone.
    pub fn open_own(&self, twin: u64) -> io::Result<File> {
        let file = self.open(twin, OFlags::RDWR)?;
        memmap2::MmapOptions::new().len(1).map_raw(&file)?;
        Ok(file)
    }

    /// Returns once every ordinary request that the kernel has queued has been read.
    pub fn catch_up(&self) {
        let _ = rustix::fs::fstatfs(&self.root);
    }
}
