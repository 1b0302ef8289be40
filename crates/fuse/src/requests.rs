//! Each request from the kernel, as a call on the node.
//!
//! A call is polled once on the thread that read the request. Most finish there, which saves waking
//! another thread twice; one that must wait moves to the node's own threads.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;
use std::task::{Context, Waker};

use bytes::Bytes;
use fuser::{
    CopyFileRangeFlags, Errno, FallocateFlags, FileHandle, Filesystem, FopenFlags, INodeNo, InitFlags,
    IoctlFlags, KernelConfig, LockOwner, LockType, Mode, OpenFlags, RenameFlags, ReplyAttr,
    ReplyCopyFileRange, ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyIoctl,
    ReplyLock, ReplyLseek, ReplyOpen, ReplyStatfs, ReplyWrite, ReplyXattr, Request, RequestId,
    SecurityContext, WriteFlags, XattrFlags,
};
use futures::FutureExt;
use shoal_env::Lane;
use shoal_format::Ino;
use shoal_format::limits::{MAX_NAME, SECTOR};
use shoal_node::{
    Attr, Error, Existing, Family, FileLock, FileType, New, Owner, Rename, Result, SetAttr, Whence,
};
use tracing::warn;

use crate::control::{self};
use crate::convert::{self, errno};
use crate::locks::{self};
use crate::mounted::Mounted;
use crate::owners::Asker;

/// The most that the kernel sends or asks for at once, which the node writes atomically.
const MAX_IO: u32 = 1 << 20;
/// Verifying more than this would hold up recalls.
const SMALL_IO: usize = 32 << 10;
/// The protocol of Linux 6.18, the first to pass `syncfs` on to a mount on a block device.
const BLOCK_DEVICES_SYNC: fuser::Version = fuser::Version(7, 45);

/// The lane is where a call goes on if it has to wait.
pub struct Requests(Arc<Mounted>, Lane);

/// Answers `reply` with what the block gives, or with its error. A request that can be part of a call
/// on a path names its `Asker`, whom the kernel will have try again if the file turns out to be stale.
macro_rules! answer {
    ($requests:ident, $reply:ident, $asker:ident, |$shared:ident| $call:expr, |$value:pat_param| $send:expr) => {
        answer!(
            $requests,
            $reply,
            |$shared| {
                let outcome: Result<_> = async { $call }.await;
                if matches!(outcome, Err(Error::Stale)) {
                    $shared.retries.expect($asker.thread, $shared.node.env().now());
                }
                outcome
            },
            |$value| $send
        )
    };
    ($requests:ident, $reply:ident, |$shared:ident| $call:expr, |$value:pat_param| $send:expr) => {{
        let $shared = $requests.0.clone();
        $requests.run(async move {
            let outcome: Result<_> = async { $call }.await;
            match outcome {
                Ok($value) => $send,
                Err(error) => $reply.error(errno(&error)),
            }
        })
    }};
}

type Name = smallvec::SmallVec<[u8; 48]>;

fn name(name: &OsStr) -> Name {
    Name::from_slice(name.as_bytes())
}

fn ino(number: INodeNo) -> Ino {
    Ino(number.0)
}

fn lock_owner(file: INodeNo, family: Family, LockOwner(id): LockOwner) -> shoal_node::LockOwner {
    shoal_node::LockOwner { ino: ino(file), family, id }
}

fn new(file_type: FileType, mode: Mode, umask: Mode, owner: fuser::Owner) -> New<'static> {
    New {
        umask: umask.bits(),
        owner: Owner { uid: owner.uid, gid: owner.gid },
        ..New::of(file_type, mode.bits())
    }
}

impl Requests {
    pub fn new(mounted: Mounted) -> Self {
        Self(Arc::new(mounted), Lane::Prompt)
    }

    fn run(&self, request: impl Future<Output = ()> + Send + 'static) {
        let mut request = request.boxed();
        if request.poll_unpin(&mut Context::from_waker(Waker::noop())).is_pending() {
            self.0.node.env().spawn(self.1, request);
        } else {
            self.0.linger.wait(&self.0.node);
        }
    }

    fn make(&self, dir: INodeNo, name: Name, new: New<'static>, reply: ReplyEntry) {
        answer!(self, reply, |fs| fs.node.create(ino(dir), &name, new).await, |attr| fs
            .entry(reply, dir, &name, &attr));
    }

    fn sync(&self, reply: ReplyEmpty) {
        answer!(self, reply, |fs| fs.node.sync().await, |()| reply.ok());
    }

    fn set_lock(
        &self,
        lock: FileLock,
        kind: LockType,
        by: FileHandle,
        wait: Option<RequestId>,
        reply: ReplyEmpty,
    ) {
        answer!(
            self,
            reply,
            |fs| match kind {
                LockType::Unlock => fs.node.unlock(lock.owner, lock.bytes).await,
                _ => fs.locks.take(&fs.node, lock, by, wait).await,
            },
            |()| reply.ok()
        );
    }
}

fn send_xattr(reply: ReplyXattr, value: &[u8], room: u32) {
    match room as usize {
        0 => reply.size(value.len() as u32),
        room if room < value.len() => reply.error(Errno::ERANGE),
        _ => reply.data(value),
    }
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
        | InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP
        | InitFlags::FUSE_HAS_SYNCFS;
    let refused = |flags| io::Error::other(format!("the kernel refuses {flags:?}"));
    config.add_capabilities(wanted & config.capabilities()).map_err(refused)?;
    config.set_max_write(MAX_IO).map_err(|_| io::Error::other("the kernel refuses large writes"))?;
    // Closes are sent in the background, and would otherwise queue behind slow ones.
    config.set_max_background(1024).map(drop).map_err(|_| io::Error::other("the kernel refuses a deep queue"))
}

impl Filesystem for Requests {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let as_block_device = self.0.on_block_device && config.kernel_abi() >= BLOCK_DEVICES_SYNC;
        if !as_block_device && !config.capabilities().contains(InitFlags::FUSE_HAS_SYNCFS) {
            warn!(
                "`sync` and `syncfs` can't reach this mount, and will return without saving; use `fsync`, or mount as root, with loop devices, on Linux 6.18 or later"
            );
        }
        negotiate(config)
    }

    /// On a block device `umount` waits for this, and whoever ran it may turn the machine off next.
    fn destroy(&self) {
        let _ = futures::executor::block_on(self.0.node.sync());
    }

    fn lookup(&self, request: &Request, dir: INodeNo, n: &OsStr, reply: ReplyEntry) {
        let (asker, name) = (Asker::of(request), name(n));
        answer!(self, reply, |fs| fs.lookup(asker, ino(dir), &name).await, |attr| fs
            .entry(reply, dir, &name, &attr));
    }

    fn forget(&self, _: &Request, file: INodeNo, count: u64) {
        self.0.forget([(ino(file), count)].into_iter());
    }

    fn batch_forget(&self, _: &Request, forgotten: &[fuser::Forget]) {
        self.0.forget(forgotten.iter().map(|forget| (ino(forget.ino()), forget.nlookup())));
    }

    /// The kernel asks this of every directory that a path goes through, and doesn't say whether it
    /// wants the times or only the permissions. So a busy directory gets a glance.
    fn getattr(&self, request: &Request, file: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let (asker, file) = (Asker::of(request), ino(file));
        answer!(
            self,
            reply,
            asker,
            |fs| {
                fs.settle_moves(asker).await;
                fs.or_remains(fs.node.glance(file).await, file, &SetAttr::default(), Ok)
            },
            |attr| fs.attr(reply, &attr)
        );
    }

    /// It would add only a time of birth, which we don't keep. This answer makes the kernel stop asking.
    fn statx(
        &self,
        _: &Request,
        _: INodeNo,
        _: Option<FileHandle>,
        _: fuser::StatxMask,
        reply: fuser::ReplyStatx,
    ) {
        reply.error(Errno::ENOSYS);
    }

    fn setattr(
        &self,
        request: &Request,
        file: INodeNo,
        set: fuser::SetAttr,
        _: Option<FileHandle>,
        kill: bool,
        reply: ReplyAttr,
    ) {
        let (asker, file, set) = (Asker::of(request), ino(file), convert::set_attr(set, kill));
        answer!(
            self,
            reply,
            asker,
            |fs| fs.or_remains(asker.set_attr(&fs.node, file, set.clone()).await, file, &set, Ok),
            |attr| fs.attr(reply, &attr)
        );
    }

    fn readlink(&self, request: &Request, file: INodeNo, reply: ReplyData) {
        let asker = Asker::of(request);
        answer!(self, reply, asker, |fs| fs.node.read_link(ino(file)).await, |target| reply.data(&target));
    }

    fn mknod(
        &self,
        _: &Request,
        dir: INodeNo,
        n: &OsStr,
        kind: fuser::FileType,
        mode: Mode,
        umask: Mode,
        rdev: u32,
        owner: fuser::Owner,
        _: &[SecurityContext],
        reply: ReplyEntry,
    ) {
        self.make(dir, name(n), New { rdev, ..new(convert::file_type(kind), mode, umask, owner) }, reply);
    }

    fn mkdir(
        &self,
        _: &Request,
        dir: INodeNo,
        n: &OsStr,
        mode: Mode,
        umask: Mode,
        owner: fuser::Owner,
        _: &[SecurityContext],
        reply: ReplyEntry,
    ) {
        self.make(dir, name(n), new(FileType::Directory, mode, umask, owner), reply);
    }

    fn symlink(
        &self,
        _: &Request,
        dir: INodeNo,
        n: &OsStr,
        target: &Path,
        owner: fuser::Owner,
        _: &[SecurityContext],
        reply: ReplyEntry,
    ) {
        let (name, target, owner) =
            (name(n), name(target.as_os_str()), Owner { uid: owner.uid, gid: owner.gid });
        answer!(
            self,
            reply,
            |fs| fs.node.create(ino(dir), &name, New { owner, ..New::symlink(&target) }).await,
            |attr| fs.entry(reply, dir, &name, &attr)
        );
    }

    fn create(
        &self,
        _: &Request,
        dir: INodeNo,
        n: &OsStr,
        mode: Mode,
        umask: Mode,
        flags: OpenFlags,
        _: bool,
        owner: fuser::Owner,
        _: &[SecurityContext],
        reply: ReplyCreate,
    ) {
        let (name, new) = (name(n), New { open: true, ..new(FileType::Regular, mode, umask, owner) });
        answer!(self, reply, |fs| fs.create(ino(dir), &name, new, flags.0).await, |attr| fs.created(
            reply,
            Some((dir, &name)),
            &attr,
            flags.0
        ));
    }

    fn tmpfile(
        &self,
        _: &Request,
        dir: INodeNo,
        mode: Mode,
        umask: Mode,
        _: OpenFlags,
        _: bool,
        owner: fuser::Owner,
        _: &[SecurityContext],
        reply: ReplyCreate,
    ) {
        let new = new(FileType::Regular, mode, umask, owner);
        // The kernel expects one link, and takes it away itself.
        answer!(self, reply, |fs| fs.node.create_unnamed(ino(dir), new).await, |attr| fs.created(
            reply,
            None,
            &Attr { nlink: 1, ..attr },
            0
        ));
    }

    fn link(&self, request: &Request, file: INodeNo, dir: INodeNo, n: &OsStr, reply: ReplyEntry) {
        let name = name(n);
        let asker = Asker::of(request);
        answer!(self, reply, asker, |fs| fs.node.link(ino(file), ino(dir), &name).await, |attr| fs
            .entry(reply, dir, &name, &attr));
    }

    fn unlink(&self, _: &Request, dir: INodeNo, n: &OsStr, reply: ReplyEmpty) {
        let name = name(n);
        answer!(self, reply, |fs| fs.node.unlink(ino(dir), &name).await, |()| reply.ok());
    }

    fn rmdir(&self, request: &Request, dir: INodeNo, n: &OsStr, reply: ReplyEmpty) {
        let (asker, dir, name) = (Asker::of(request), ino(dir), name(n));
        answer!(
            self,
            reply,
            |fs| {
                asker.check_removal(&fs.node, dir, &name).await?;
                fs.node.rmdir(dir, &name).await
            },
            |()| reply.ok()
        );
    }

    fn rename(
        &self,
        request: &Request,
        dir: INodeNo,
        old: &OsStr,
        new_dir: INodeNo,
        new: &OsStr,
        flags: RenameFlags,
        owner: Option<fuser::Owner>,
        reply: ReplyEmpty,
    ) {
        let replace = !flags.contains(RenameFlags::RENAME_NOREPLACE);
        let how = match owner.map(|owner| Owner { uid: owner.uid, gid: owner.gid }).unwrap_or_default() {
            _ if flags.contains(RenameFlags::RENAME_EXCHANGE) => Rename::Exchange,
            owner if flags.contains(RenameFlags::RENAME_WHITEOUT) => Rename::Whiteout { replace, owner },
            _ if replace => Rename::Replace,
            _ => Rename::NoReplace,
        };
        let (asker, old, new) = (Asker::of(request), name(old), name(new));
        answer!(
            self,
            reply,
            |fs| {
                let _under_way = (dir != new_dir).then(|| fs.moves.begin_rename(fs.node.env().now()));
                asker.check_removal(&fs.node, ino(dir), &old).await?;
                asker.check_removal(&fs.node, ino(new_dir), &new).await?;
                fs.node.rename(ino(dir), &old, ino(new_dir), &new, how).await
            },
            |()| {
                fs.known.renamed(
                    (ino(dir), old.to_vec()),
                    (ino(new_dir), new.to_vec()),
                    how == Rename::Exchange,
                );
                reply.ok()
            }
        );
    }

    fn open(&self, request: &Request, file: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        let asker = Asker::of(request);
        answer!(self, reply, asker, |fs| fs.node.open(ino(file)).await, |()| fs.opened(reply));
    }

    fn release(
        &self,
        _: &Request,
        file: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.0.node.close(ino(file));
        answer!(self, reply, |fs| fs.locks.release(&fs.node, ino(file), handle).await, |()| reply.ok());
    }

    fn flush(&self, _: &Request, file: INodeNo, _: FileHandle, process: LockOwner, reply: ReplyEmpty) {
        let process = lock_owner(file, Family::Fcntl, process);
        answer!(self, reply, |fs| fs.locks.flush(&fs.node, process).await, |()| reply.ok());
    }

    fn getlk(
        &self,
        _: &Request,
        file: INodeNo,
        _: FileHandle,
        owner: LockOwner,
        start: u64,
        end: u64,
        kind: LockType,
        reply: ReplyLock,
    ) {
        // Linux lets a description ask for its own locks this way, but doesn't say that it is one.
        if kind == LockType::Unlock {
            return reply.error(Errno::EINVAL);
        }
        let lock = locks::lock(lock_owner(file, Family::Fcntl, owner), 0, start..=end, kind);
        answer!(self, reply, |fs| fs.node.test_lock(lock).await, |found| match found {
            Some(FileLock { bytes, exclusive, pid, .. }) => {
                let kind = if exclusive { LockType::Write } else { LockType::Read };
                reply.locked(bytes.start, bytes.end - 1, kind, pid)
            }
            None => reply.locked(start, end, LockType::Unlock, 0),
        });
    }

    fn setlk(
        &self,
        request: &Request,
        file: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        start: u64,
        end: u64,
        kind: LockType,
        pid: u32,
        wait: bool,
        reply: ReplyEmpty,
    ) {
        let lock = locks::lock(lock_owner(file, Family::Fcntl, owner), pid, start..=end, kind);
        self.set_lock(lock, kind, handle, wait.then(|| request.request_id()), reply);
    }

    fn flock(
        &self,
        request: &Request,
        file: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        kind: LockType,
        pid: u32,
        wait: bool,
        reply: ReplyEmpty,
    ) {
        let lock = locks::lock(lock_owner(file, Family::Flock, owner), pid, 0..=i64::MAX as u64, kind);
        self.set_lock(lock, kind, handle, wait.then(|| request.request_id()), reply);
    }

    /// Only a wait for a lock can be cut short.
    fn interrupt(&self, _: &Request, request: RequestId) -> std::result::Result<(), Errno> {
        self.0.locks.interrupt(request);
        Ok(())
    }

    fn read(
        &self,
        _: &Request,
        file: INodeNo,
        _: FileHandle,
        offset: u64,
        len: u32,
        _: OpenFlags,
        by: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let (file, len) = (ino(file), len as usize);
        let requests = Self(self.0.clone(), if len > SMALL_IO { Lane::Bulk } else { Lane::Prompt });
        // A read on behalf of no process is the page cache's.
        answer!(
            requests,
            reply,
            |fs| {
                if by.is_none() {
                    fs.warden.watch(&fs.node, file, offset + len as u64);
                }
                fs.node.read_parts(file, offset, len, by.is_none()).await
            },
            |parts| {
                reply.data_vectored(&parts.iter().map(|part| io::IoSlice::new(part)).collect::<Vec<_>>())
            }
        );
    }

    fn write(
        &self,
        _: &Request,
        file: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        how: WriteFlags,
        OpenFlags(flags): OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let (file, len, data) = (ino(file), data.len() as u32, Bytes::copy_from_slice(data));
        answer!(
            self,
            reply,
            |fs| {
                if how.contains(WriteFlags::FUSE_WRITE_CACHE) {
                    return fs.node.write_back(file, offset, data).await;
                }
                // The kernel's idea of where the file ends may be another node's append behind.
                let offset = (flags & libc::O_APPEND == 0).then_some(offset);
                fs.node
                    .write_once(file, offset, data, how.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID))
                    .await?;
                // `O_SYNC` includes this bit.
                if flags & libc::O_DSYNC == 0 { Ok(()) } else { fs.node.sync().await }
            },
            |()| reply.written(len)
        );
    }

    fn copy_file_range(
        &self,
        request: &Request,
        from: INodeNo,
        _: FileHandle,
        from_offset: u64,
        to: INodeNo,
        _: FileHandle,
        to_offset: u64,
        len: u64,
        _: CopyFileRangeFlags,
        reply: ReplyCopyFileRange,
    ) {
        let (asker, requests) = (Asker::of(request), Self(self.0.clone(), Lane::Bulk));
        answer!(
            requests,
            reply,
            |fs| {
                asker.drop_privileges(&fs.node, ino(to)).await?;
                fs.node.copy(ino(from), from_offset, ino(to), to_offset, len).await
            },
            |copied| reply.copied(copied)
        );
    }

    fn fallocate(
        &self,
        request: &Request,
        file: INodeNo,
        _: FileHandle,
        offset: u64,
        len: u64,
        how: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let (file, extend) = (ino(file), !how.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE));
        let asker = Asker::of(request);
        answer!(
            self,
            reply,
            |fs| {
                asker.drop_privileges(&fs.node, file).await?;
                if !how.contains(FallocateFlags::FALLOC_FL_PUNCH_HOLE) {
                    fs.node.allocate(file, offset, len, extend).await?;
                }
                let zeroes = how
                    .intersects(FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE);
                if zeroes { fs.node.punch_hole(file, offset, len).await } else { Ok(()) }
            },
            |()| reply.ok()
        );
    }

    fn lseek(
        &self,
        _: &Request,
        file: INodeNo,
        _: FileHandle,
        offset: u64,
        whence: fuser::Whence,
        reply: ReplyLseek,
    ) {
        let whence = if whence == fuser::Whence::Data { Whence::Data } else { Whence::Hole };
        answer!(self, reply, |fs| fs.node.seek(ino(file), offset, whence).await, |found| reply.offset(found));
    }

    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        self.sync(reply);
    }

    fn fsyncdir(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        self.sync(reply);
    }

    fn syncfs(&self, _: &Request, _: INodeNo, reply: ReplyEmpty) {
        self.sync(reply);
    }

    fn opendir(&self, _: &Request, _: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        reply.opened(self.0.open_dir(), FopenFlags::empty());
    }

    fn releasedir(&self, _: &Request, _: INodeNo, handle: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        self.0.close_dir(handle);
        reply.ok();
    }

    fn readdir(&self, _: &Request, dir: INodeNo, handle: FileHandle, offset: u64, mut reply: ReplyDirectory) {
        answer!(
            self,
            reply,
            |fs| fs.dir(handle)?.lock().await.listing.read(&fs.node, ino(dir), offset, &mut reply).await,
            |()| reply.ok()
        );
    }

    fn ioctl(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: IoctlFlags,
        command: u32,
        packet: &[u8],
        _: u32,
        reply: ReplyIoctl,
    ) {
        let (true, Ok(dir)) = (control::is_ours(command), self.0.dir(handle)) else {
            return reply.error(Errno::ENOTTY);
        };
        let (packet, caller, node) = (packet.to_vec(), control::caller(request), self.0.node.clone());
        let (seats, uid) = (self.0.seats.clone(), request.uid().unwrap_or(u32::MAX));
        let answer = async move {
            match dir.lock().await.conversation.handle(&node, (&seats, uid), command, &packet, caller).await {
                Ok(packet) => reply.ioctl(0, &packet),
                Err(error) => reply.error(errno(&error)),
            }
        };
        self.run(answer)
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        // Inodes are limited only by space, of which one takes about this much.
        const INODE_BYTES: u64 = 128;
        answer!(self, reply, |fs| fs.node.usage().await, |usage| {
            let (total, free, more_inodes) =
                (usage.total_bytes / SECTOR, usage.free_bytes / SECTOR, usage.free_bytes / INODE_BYTES);
            reply.statfs(
                total,
                free,
                free,
                usage.inodes + more_inodes,
                more_inodes,
                SECTOR as u32,
                MAX_NAME as u32,
                SECTOR as u32,
            );
        });
    }

    fn setxattr(
        &self,
        request: &Request,
        file: INodeNo,
        n: &OsStr,
        value: &[u8],
        flags: XattrFlags,
        _: u32,
        kill_sgid: bool,
        reply: ReplyEmpty,
    ) {
        let existing = match flags {
            _ if flags.contains(XattrFlags::XATTR_CREATE) => Existing::Forbidden,
            _ if flags.contains(XattrFlags::XATTR_REPLACE) => Existing::Required,
            _ => Existing::Either,
        };
        let (file, name, value) = (ino(file), name(n), Name::from_slice(value));
        let asker = Asker::of(request);
        answer!(
            self,
            reply,
            asker,
            |fs| {
                asker.check_xattr(&fs.node, file, &name).await?;
                if kill_sgid {
                    let mode = Some(fs.node.glance(file).await?.mode & !(libc::S_ISGID as u16));
                    fs.node.set_attr(file, SetAttr { mode, ..SetAttr::default() }).await?;
                }
                fs.node.set_xattr(file, &name, &value, existing).await
            },
            |()| reply.ok()
        );
    }

    fn getxattr(&self, request: &Request, file: INodeNo, n: &OsStr, room: u32, reply: ReplyXattr) {
        let (asker, file, name, none) = (Asker::of(request), ino(file), name(n), |_| Err(Error::NoAttribute));
        if name.starts_with(b"system.posix_acl_") {
            self.0.warden.watch(&self.0.node, file, 0);
        }
        answer!(
            self,
            reply,
            asker,
            |fs| fs.or_remains(fs.node.get_xattr(file, &name).await, file, &SetAttr::default(), none),
            |value| send_xattr(reply, &value, room)
        );
    }

    fn listxattr(&self, request: &Request, file: INodeNo, room: u32, reply: ReplyXattr) {
        let (asker, file, is_root) = (Asker::of(request), ino(file), request.uid() == Some(0));
        let list = async move |fs: &Mounted| {
            fs.or_remains(fs.node.list_xattrs(file).await, file, &SetAttr::default(), |_| Ok(Vec::new()))
        };
        answer!(self, reply, asker, |fs| list(&fs).await, |names| {
            let visible = names.iter().filter(|name| is_root || !name.starts_with(b"trusted."));
            send_xattr(
                reply,
                &visible.flat_map(|name| name.iter().chain(&[0])).copied().collect::<Vec<u8>>(),
                room,
            );
        });
    }

    fn removexattr(&self, request: &Request, file: INodeNo, n: &OsStr, reply: ReplyEmpty) {
        let (asker, file, name) = (Asker::of(request), ino(file), name(n));
        answer!(
            self,
            reply,
            asker,
            |fs| {
                asker.check_xattr(&fs.node, file, &name).await?;
                fs.node.remove_xattr(file, &name).await
            },
            |()| reply.ok()
        );
    }
}
