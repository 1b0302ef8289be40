//! A file system that takes the main job's files and keeps none of them.
//!
//! It is mounted with our options, and answers so that the kernel sends it the requests that it sends
//! us: `getxattr`, for one, says "no such attribute", since "not implemented" would end the asking.
//! Directories have odd inode numbers, and files even ones.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, UNIX_EPOCH};

use foldhash::HashSet;
use fuser::{
    Errno, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation, INodeNo, KernelConfig,
    LockOwner, Mode, Notifier, OpenFlags, Owner, ReplyAttr, ReplyCreate, ReplyEmpty, ReplyEntry, ReplyWrite,
    ReplyXattr, Request, SecurityContext, Session, WriteFlags, XattrFlags,
};
use parking_lot::Mutex;

/// The kernel is told to drop files this many at a time, or it would keep them until memory ran out.
const PRUNED_AT_ONCE: u64 = 256;

pub struct Nothing {
    owner: (u32, u32),
    files: AtomicU64,
    directories: Mutex<HashSet<INodeNo>>,
    notifier: Arc<OnceLock<Notifier>>,
}

pub fn mount(at: &Path) -> io::Result<Session<Nothing>> {
    let notifier = Arc::<OnceLock<_>>::default();
    let session = shoal_fuse::session(at, |_| Nothing {
        owner: (rustix::process::geteuid().as_raw(), rustix::process::getegid().as_raw()),
        files: AtomicU64::new(0),
        directories: Mutex::default(),
        notifier: notifier.clone(),
    })?;
    notifier.get_or_init(|| session.notifier());
    Ok(session)
}

fn directory(parent: INodeNo, name: &OsStr) -> INodeNo {
    INodeNo(xxhash_rust::xxh3::xxh3_64_with_seed(name.as_bytes(), parent.0) | 1)
}

fn file(serial: u64) -> INodeNo {
    INodeNo(2 * serial + 2)
}

impl Nothing {
    fn attr(&self, ino: INodeNo) -> FileAttr {
        FileAttr {
            ino,
            size: 0,
            blocks: 0,
            atime: UNIX_EPOCH,
            mtime: UNIX_EPOCH,
            ctime: UNIX_EPOCH,
            crtime: UNIX_EPOCH,
            kind: if ino.0 % 2 == 1 { FileType::Directory } else { FileType::RegularFile },
            perm: 0o755,
            nlink: 1,
            uid: self.owner.0,
            gid: self.owner.1,
            rdev: 0,
            blksize: 4096,
            flags: 0,
        }
    }
}

impl Filesystem for Nothing {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        shoal_fuse::negotiate(config)
    }

    /// The directories that the job's first node makes for all are simply there.
    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let is_common =
            ["run-", "survey-", "shared"].iter().any(|it| name.as_bytes().starts_with(it.as_bytes()));
        let ino = directory(parent, name);
        if is_common || self.directories.lock().contains(&ino) {
            reply.entry(&Duration::ZERO, &self.attr(ino), Generation(0));
        } else {
            reply.error(Errno::ENOENT);
        }
    }

    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(&Duration::ZERO, &self.attr(ino));
    }

    fn mkdir(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        _: Mode,
        _: Mode,
        _: Owner,
        _: &[SecurityContext],
        reply: ReplyEntry,
    ) {
        let ino = directory(parent, name);
        self.directories.lock().insert(ino);
        reply.entry(&Duration::ZERO, &self.attr(ino), Generation(0));
    }

    fn create(
        &self,
        _: &Request,
        _: INodeNo,
        _: &OsStr,
        _: Mode,
        _: Mode,
        _: OpenFlags,
        _: bool,
        _: Owner,
        _: &[SecurityContext],
        reply: ReplyCreate,
    ) {
        let serial = self.files.fetch_add(1, Ordering::Relaxed);
        let how = FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_NOFLUSH;
        reply.created(&Duration::ZERO, &self.attr(file(serial)), Generation(0), FileHandle(0), how);

        // A batch behind, since an open file would stay.
        if serial.is_multiple_of(PRUNED_AT_ONCE)
            && let (Some(first), Some(notifier)) =
                (serial.checked_sub(2 * PRUNED_AT_ONCE), self.notifier.get())
        {
            drop(notifier.prune(&(first..first + PRUNED_AT_ONCE).map(file).collect::<Vec<_>>()));
        }
    }

    fn write(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        _: u64,
        data: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        reply.written(data.len() as u32);
    }

    fn setxattr(
        &self,
        _: &Request,
        _: INodeNo,
        _: &OsStr,
        _: &[u8],
        _: XattrFlags,
        _: u32,
        _: bool,
        reply: ReplyEmpty,
    ) {
        reply.ok();
    }

    fn getxattr(&self, _: &Request, _: INodeNo, _: &OsStr, _: u32, reply: ReplyXattr) {
        reply.error(Errno::ENODATA);
    }

    fn syncfs(&self, _: &Request, _: INodeNo, reply: ReplyEmpty) {
        reply.ok();
    }
}
