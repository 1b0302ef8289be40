//! What we agree with the kernel as a mount begins.

use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use fuser::{InitFlags, KernelConfig};
use tracing::warn;

use crate::Options;

/// The most that the kernel sends or asks for at once, which the node writes atomically.
const MAX_IO: u32 = 1 << 20;
/// The protocol of Linux 6.18, the first to pass `syncfs` on to a mount on a block device.
const BLOCK_DEVICES_SYNC: fuser::Version = fuser::Version(7, 45);

/// The most bytes of pages in one request. The kernel fixes that as the mount begins.
pub fn largest_read() -> usize {
    static LARGEST: OnceLock<usize> = OnceLock::new();
    *LARGEST.get_or_init(|| {
        let limit = std::fs::read_to_string("/proc/sys/fs/fuse/max_pages_limit").unwrap_or_default();
        // A read of one page must never pass for reading ahead.
        let pages = limit.trim().parse().unwrap_or(256).max(2);
        (pages * rustix::param::page_size()).min(MAX_IO as usize)
    })
}

/// What we ask of the kernel, which decides what it will ask of us.
pub fn negotiate(config: &mut KernelConfig) -> io::Result<()> {
    let wanted = InitFlags::FUSE_DONT_MASK
        | InitFlags::FUSE_POSIX_ACL
        | InitFlags::FUSE_POSIX_LOCKS
        | InitFlags::FUSE_FLOCK_LOCKS
        | InitFlags::FUSE_EXPORT_SUPPORT
        | InitFlags::FUSE_PARALLEL_DIROPS
        | InitFlags::FUSE_HAS_IOCTL_DIR
        | InitFlags::FUSE_CACHE_SYMLINKS
        | InitFlags::FUSE_HAS_SYNCFS;
    // We don't ask for `DIRECT_IO_ALLOW_MMAP`, so a shared mapping that isn't passed through gets `ENODEV`.
    if crate::is_root() && config.set_max_stack_depth(1).is_ok() {
        return negotiate_for(config, wanted | InitFlags::FUSE_PASSTHROUGH);
    }
    negotiate_for(config, wanted)
}

/// What the visible mount and the hidden one have in common.
pub(super) fn negotiate_for(config: &mut KernelConfig, wanted: InitFlags) -> io::Result<()> {
    largest_read();
    let refused = |flags| io::Error::other(format!("the kernel refuses {flags:?}"));
    config.add_capabilities(wanted & config.capabilities()).map_err(refused)?;
    // Reads in the background could queue in the kernel with their pages locked. A revocation would stick
    // at a page that we had never heard of, and leave those behind it stale. The node reads ahead by itself.
    config.remove_capabilities(InitFlags::FUSE_ASYNC_READ);
    // We don't ask for `READDIRPLUS`. The kernel would keep none of the attributes that it brings.
    // A write's caller must wait in its call, or `callers` would read the flags of a later one.
    config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);
    config.set_max_write(MAX_IO).map_err(|_| io::Error::other("the kernel refuses large writes"))?;
    // Closes are sent in the background, and would otherwise queue behind slow write-backs.
    let allowed = config.set_max_background(crate::dispatch::background::allowance());
    allowed.map(drop).map_err(|_| io::Error::other("the kernel refuses a deep queue"))
}

/// What this mount was asked to be, and what follows from that on this kernel.
pub struct Terms {
    pub options: Options,
    on_block_device: bool,
    commits_each_change: AtomicBool,
    awaits_write_backs: AtomicBool,
    pub(super) keeps_stores: AtomicBool,
}

impl Terms {
    pub fn new(options: Options, on_block_device: bool) -> Self {
        let (commits_each_change, awaits_write_backs, keeps_stores) = Default::default();
        Self { options, on_block_device, commits_each_change, awaits_write_backs, keeps_stores }
    }

    /// Where the kernel passes on neither `syncfs` nor the sync before unmounting, they are true only if nothing is ever unsaved.
    pub(super) fn settle(&self, config: &KernelConfig) {
        let is_recent = config.kernel_abi() >= BLOCK_DEVICES_SYNC;
        self.awaits_write_backs.store(is_recent, Ordering::Relaxed);
        // NFS has a change durable once it is answered, and Ganesha syncs only data. An SMB client
        // opens its files again after a gateway's crash, and its next sync would vouch for what was lost.
        if self.options.is_gateway() {
            return self.commits_each_change.store(true, Ordering::Relaxed);
        }
        let as_block_device = self.on_block_device && is_recent;
        if as_block_device || config.capabilities().contains(InitFlags::FUSE_HAS_SYNCFS) {
            return;
        }
        self.commits_each_change.store(!self.options.only_fsync_saves, Ordering::Relaxed);
        let so = if self.options.only_fsync_saves {
            "and with --only-fsync-saves they return without saving"
        } else {
            "so it commits each change before it answers, which is slow; if your programs save by `fsync` alone, --only-fsync-saves turns that off"
        };
        warn!(
            "`sync` and `syncfs` can't reach this mount, {so}. They reach one that root makes, with loop devices, on Linux 6.18 or later"
        );
    }

    /// Whether `sync_file_range` waits for our answers. An older kernel is content once it has copied the pages.
    pub fn awaits_write_backs(&self) -> bool {
        self.awaits_write_backs.load(Ordering::Relaxed)
    }

    /// Whether a file that is open with `O_RDWR` may have shared mappings.
    pub fn keeps_stores(&self) -> bool {
        self.keeps_stores.load(Ordering::Relaxed)
    }

    pub fn commits_each_change(&self) -> bool {
        self.commits_each_change.load(Ordering::Relaxed)
    }
}
