//! The hidden mount. It is in no tree, and lasts as long as we have its root.
//!
//! Its files are named by their numbers. A number is used again only once the kernel has forgotten its inode, and so
//! has neither pages nor requests of it. Whatever waits for this mount blocks.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, mpsc};

use fuser::{BackingId, INodeNo, Notifier};
use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags};
use rustix::ioctl::{Opcode, Setter, ioctl, opcode};
use rustix::mount::{self, FsMountFlags, FsOpenFlags, MountAttrFlags};
use tracing::debug;

use crate::dispatch::background::Background;
use crate::dispatch::{HiddenRequests, Requests};
use crate::mount::attach;

/// The root has the number before it.
pub const FIRST_TWIN: u64 = 2;
/// The first of each so many numbers stays in the kernel, and is never lent. A warden finds the last batch by that.
pub const BATCH: u64 = 1024;
const FUSE_DEV_IOC_BACKING_CLOSE: Opcode = opcode::write::<u32>(229, 2);

#[derive(Clone, Copy)]
pub struct Twin {
    pub number: u64,
    /// The id by which an `open` is passed through to it.
    pub backing: u32,
}

#[derive(Default)]
struct Numbers {
    /// The kernel may still have these.
    retired: BTreeSet<u64>,
    free: BTreeSet<u64>,
}

pub struct Hidden {
    root: OwnedFd,
    pub connection: Arc<File>,
    /// Ends the connection when it is written.
    pub abort: File,
    pub background: Arc<Background>,
    /// The visible mount's connection.
    visible: Arc<OwnedFd>,
    numbers: Arc<Mutex<Numbers>>,
    /// How many have been begun. It is held while the next is.
    batches: Mutex<u64>,
    pub retirements: mpsc::Sender<Twin>,
}

/// The kernel frees the inode once nothing else has it open.
fn retire(twin: Twin, visible: &OwnedFd, hidden: &Notifier) -> io::Result<()> {
    // SAFETY: this command reads one `u32`.
    unsafe { ioctl(visible, Setter::<FUSE_DEV_IOC_BACKING_CLOSE, u32>::new(twin.backing)) }?;
    hidden.inval_entry(INodeNo::ROOT, twin.number.to_string().as_ref())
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
    /// It fails unless the `visible` connection can be passed through.
    pub fn start(requests: &Requests, visible: BorrowedFd) -> io::Result<Self> {
        let ((connection, root), background) = (mount_apart("40000")?, Arc::<Background>::default());
        let identity = attach::identify(format!("/proc/self/fd/{}", root.as_raw_fd()).as_ref())?;
        let abort = attach::open_abort(identity.device)?;
        let session = crate::serve(HiddenRequests::new(requests, background.clone()), connection)?;
        let connection = Arc::new(session.as_fd().try_clone_to_owned()?.into());
        let (notifier, warden) = (session.notifier(), requests.mounted().warden.clone());
        std::thread::Builder::new().name("pages".into()).spawn(move || {
            let _ = session.run();
            // No mapped page can be dropped any more, so the visible mount must end too.
            warden.dismiss();
        })?;
        if let Err(error) = attach::limit_dirty_pages(identity) {
            debug!(%error, "can't limit the mount's dirty pages");
        }
        let (visible, numbers) = (Arc::new(visible.try_clone_to_owned()?), Arc::<Mutex<Numbers>>::default());
        let ((retirements, retiring), batches) = (mpsc::channel(), Mutex::default());
        let hidden = Self { root, connection, abort, background, visible, numbers, batches, retirements };
        hidden.begin_batch(&mut hidden.batches.lock())?;
        let (visible, numbers) = (hidden.visible.clone(), hidden.numbers.clone());
        std::thread::Builder::new().name("retire-twins".into()).spawn(move || {
            for twin in retiring {
                numbers.lock().retired.insert(twin.number);
                if let Err(error) = retire(twin, &visible, &notifier) {
                    debug!(%error, "can't free a twin");
                }
            }
        })?;
        Ok(hidden)
    }

    fn open(&self, twin: u64, how: OFlags) -> io::Result<File> {
        Ok(rustix::fs::openat(&self.root, twin.to_string(), how | OFlags::CLOEXEC, Mode::empty())?.into())
    }

    /// Gives the id by which an `open` is passed through to this twin. The kernel keeps the twin from then on.
    fn register(&self, twin: u64) -> io::Result<u32> {
        BackingId::create_raw(&self.visible, self.open(twin, OFlags::RDONLY)?)
    }

    fn begin_batch(&self, batches: &mut u64) -> io::Result<()> {
        let first = FIRST_TWIN + *batches * BATCH;
        self.register(first)?;
        self.numbers.lock().free.extend(first + 1..first + BATCH);
        *batches += 1;
        Ok(())
    }

    fn take_number(&self) -> io::Result<u64> {
        let mut batches = self.batches.lock();
        loop {
            if let Some(number) = self.numbers.lock().free.pop_first() {
                return Ok(number);
            }
            self.begin_batch(&mut batches)?;
        }
    }

    pub fn make_twin(&self) -> io::Result<Twin> {
        let number = self.take_number()?;
        let backing = self.register(number).inspect_err(|_| _ = self.numbers.lock().free.insert(number))?;
        Ok(Twin { number, backing })
    }

    /// The kernel has freed this inode.
    pub fn note_forgotten(&self, number: u64) {
        let mut numbers = self.numbers.lock();
        if numbers.retired.remove(&number) {
            numbers.free.insert(number);
        }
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
