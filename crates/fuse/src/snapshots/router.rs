//! Answers each request that is for a snapshot's inode or for the [`HOOK`], and passes the others on to the live volume.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;

use fuser::*;
use futures::FutureExt;
use shoal_env::Lane;
use shoal_format::Ino;

use super::{DIRECTORY, HOOK, Located, Snapshots, kept_for, manage, numbers};
use crate::caller::identity::Asker;
use crate::dispatch::convert;
use crate::dispatch::convert::ino;
use crate::dispatch::fatal_signals::unless_killed;
use crate::dispatch::{Requests, park};
use crate::mount::umount_hook;
use crate::ops::{FOR_RUNNING, send_parts, send_xattr};
use crate::{VOLUME_XATTR, ioctl};

pub struct Router {
    live: Requests,
    snapshots: Arc<Snapshots>,
}

fn is_ours(number: INodeNo) -> bool {
    numbers::is_ours(ino(number))
}

impl Router {
    pub fn new(live: Requests) -> Self {
        let (mounted, (in_use, names, directories)) = (live.mounted().clone(), Default::default());
        Self { live, snapshots: Arc::new(Snapshots { mounted, in_use, names, directories }) }
    }

    fn control(
        &self,
        request: &Request,
        top: Ino,
        handle: FileHandle,
        command: u32,
        packet: Vec<u8>,
        reply: ReplyIoctl,
    ) {
        let (true, Ok(dir)) = (ioctl::is_ours(command), self.snapshots.directories.get(handle)) else {
            return reply.error(Errno::ENOTTY);
        };
        let asker = Asker::of(request);
        answer!(
            self,
            request,
            reply,
            |fs| {
                let node =
                    if top == DIRECTORY { fs.mounted.node.clone() } else { fs.locate(top).await?.view };
                let place = (fs.mounted.device(), top);
                dir.lock().await.conversation.handle(&node, &fs.mounted, asker, place, command, &packet).await
            },
            |packet| reply.ioctl(0, &packet)
        );
    }
}

/// Answers `reply` with what the call gives, or with its error.
macro_rules! answer {
    ($router:ident, $request:ident, $reply:ident, |$fs:ident| $call:expr, |$ok:pat_param| $send:expr) => {{
        let ($fs, thread) = ($router.snapshots.clone(), $request.pid());
        let env = $fs.mounted.node.env().clone();
        let answering = async move {
            match unless_killed($fs.mounted.node.env(), thread, async { $call }).await {
                Ok($ok) => $send,
                Err(error) => $reply.error(convert::errno(&error)),
            }
        };
        park(answering.boxed(), move |answering| env.spawn(Lane::Bulk, answering))
    }};
}
use answer;

/// Each line is a request, the inodes of which any makes it ours, and our answer.
macro_rules! route {
    ($self:ident, $request:ident; $($name:ident($($argument:ident: $type:ty),*) [$($inode:ident),*] => $ours:expr;)*) => {$(
        fn $name(&$self, $request: &Request, $($argument: $type),*) {
            if false $(|| is_ours($inode))* { $ours } else { $self.live.for_caller($request.pid()).$name($request, $($argument),*) }
        }
    )*};
}

// A request that was left out here would never reach the live volume.
#[deny(clippy::missing_trait_methods)]
#[rustfmt::skip]
impl Filesystem for Router {
    fn init(&mut self, request: &Request, config: &mut KernelConfig) -> io::Result<()> {
        self.live.init(request, config)
    }

    fn destroy(&self) {
        self.live.destroy();
    }

    fn interrupt(&self, request: &Request, interrupted: RequestId) -> Result<(), Errno> {
        self.live.interrupt(request, interrupted)
    }

    fn batch_forget(&self, request: &Request, forgotten: &[Forget]) {
        if !forgotten.iter().any(|forget| is_ours(forget.ino())) {
            return self.live.batch_forget(request, forgotten);
        }
        forgotten.iter().for_each(|forget| self.forget(request, forget.ino(), forget.nlookup()));
    }

    fn ioctl(
        &self, request: &Request, top: INodeNo, handle: FileHandle, flags: IoctlFlags, command: u32, packet: &[u8],
        room: u32, reply: ReplyIoctl,
    ) {
        if command == manage::COMMAND {
            let (asker, packet) = (Asker::of(request), packet.to_vec());
            answer!(self, request, reply, |fs| manage::answer(&fs.mounted.node, asker, fs.mounted.device(), &packet).await,
                |packet| reply.ioctl(0, &packet));
        } else if command == ioctl::STAGE_FILE {
            let asker = Asker::of(request);
            answer!(self, request, reply, |fs| Ok(ioctl::answer_for_file(&fs.mounted.node, asker, (fs.mounted.device(), ino(top))).await),
                |packet| reply.ioctl(0, &packet));
        } else if is_ours(top) && crate::ioctl::flags::is_ours(command) {
            answer!(self, request, reply, |fs| crate::ioctl::flags::answer_in_snapshot(command, fs.is_immutable(ino(top)).await?, room),
                |packet| reply.ioctl(0, &packet));
        } else if is_ours(top) {
            self.control(request, ino(top), handle, command, packet.to_vec(), reply);
        } else if crate::ioctl::flags::is_ours(command) {
            let (asker, packet) = (Asker::of(request), packet.to_vec());
            answer!(self, request, reply, |fs| crate::ioctl::flags::answer(&fs.mounted, asker, ino(top), command, &packet, room).await,
                |packet| reply.ioctl(0, &packet));
        } else {
            self.live.ioctl(request, top, handle, flags, command, packet, room, reply);
        }
    }

    route! { self, request;
        lookup(dir: INodeNo, name: &OsStr, reply: ReplyEntry) [dir] => {
            if ino(dir) == HOOK {
                return umount_hook::send_entry(reply);
            } else if ino(dir) == DIRECTORY && name == ".." {
                return self.live.lookup(request, INodeNo::ROOT, ".".as_ref(), reply);
            }
            let (asker, name) = (Asker::of(request), name.as_bytes().to_vec());
            answer!(self, request, reply, |fs| fs.look_up_listed(asker, ino(dir), &name).await, |found| match found {
                Ok((attr, generation)) => reply.entry_with_ttls(&kept_for(ino(attr.ino)), &Default::default(), &attr, generation),
                Err(substitute) => substitute.send(reply),
            })
        };
        forget(file: INodeNo, count: u64) [file] => if ino(file) != HOOK { self.snapshots.in_use.forget(ino(file), count) };
        getattr(file: INodeNo, by: Option<FileHandle>, reply: ReplyAttr) [file] => if ino(file) == HOOK {
            umount_hook::send_attr(reply)
        } else {
            answer!(self, request, reply, |fs| fs.attr(ino(file)).await, |attr| reply.attr(&kept_for(ino(file)), &attr))
        };
        readlink(file: INodeNo, reply: ReplyData) [file] => answer!(self, request, reply, |fs| {
            let Located { view, ino, .. } = fs.locate(ino(file)).await?;
            view.read_link(ino).await
        }, |target| reply.data(&target));
        getxattr(file: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr) [file] => {
            if ino(file) == HOOK {
                return reply.error(Errno::ENODATA);
            } else if [VOLUME_XATTR, shoal_ring::ADDRESS_XATTR].iter().any(|of_mount| of_mount.to_bytes() == name.as_bytes()) {
                return self.live.getxattr(request, INodeNo::ROOT, name, room, reply);
            }
            let name = name.as_bytes().to_vec();
            answer!(self, request, reply, |fs| fs.xattr(ino(file), &name).await, |value| send_xattr(reply, &value, room))
        };
        listxattr(file: INodeNo, room: u32, reply: ReplyXattr) [file] => {
            let asker = Asker::of(request);
            answer!(self, request, reply, |fs| fs.xattr_names(ino(file)).await,
                |names| send_xattr(reply, &convert::xattr_names(&names, asker), room))
        };

        open(file: INodeNo, flags: OpenFlags, drop_privileges: bool, reply: ReplyOpen) [file] => {
            if ino(file) == HOOK {
                return reply.opened(FileHandle(0), FopenFlags::FOPEN_DIRECT_IO);
            } else if flags.0 & (libc::O_ACCMODE | libc::O_TRUNC) != libc::O_RDONLY {
                return reply.error(convert::errno(&self.snapshots.mounted.refusal_of_open(shoal_node::Error::ReadOnlyMount)));
            }
            answer!(self, request, reply, |fs| if flags.0 & FOR_RUNNING == 0 { Ok(()) } else { fs.check_run(ino(file)).await },
                |()| reply.opened(FileHandle(0), FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH))
        };
        read(file: INodeNo, by: FileHandle, offset: u64, len: u32, flags: OpenFlags, owner: Option<LockOwner>, reply: ReplyData) [file] =>
            answer!(self, request, reply, |fs| {
                let Located { view, ino, .. } = fs.locate(ino(file)).await?;
                view.read_parts(ino, offset, len as usize, shoal_node::Reader::Program).await
            }, |parts| send_parts(reply, &parts));
        lseek(file: INodeNo, by: FileHandle, offset: u64, whence: Whence, reply: ReplyLseek) [file] =>
            answer!(self, request, reply, |fs| {
                let Located { view, ino, .. } = fs.locate(ino(file)).await?;
                view.seek(ino, offset, convert::whence(whence)).await
            }, |found| reply.offset(found));
        flush(file: INodeNo, by: FileHandle, owner: LockOwner, reply: ReplyEmpty) [file] => if ino(file) == HOOK {
            let mounted = self.snapshots.mounted.clone();
            self.snapshots.mounted.node.env().detach(Lane::Prompt, async move {
                mounted.umount_hook.note_flushed();
                // Their next permits set it again.
                mounted.rings.end_leases();
                mounted.save_before_ending().await;
                reply.ok()
            })
        } else {
            reply.ok()
        };
        release(file: INodeNo, by: FileHandle, flags: OpenFlags, owner: Option<LockOwner>, flush: bool, reply: ReplyEmpty) [file] => reply.ok();
        // The kernel then copies by reading and writing.
        copy_file_range(from: INodeNo, reader: FileHandle, at: u64, to: INodeNo, writer: FileHandle, to_at: u64, len: u64,
            flags: CopyFileRangeFlags, reply: ReplyCopyFileRange) [from, to] => reply.error(Errno::EXDEV);

        opendir(dir: INodeNo, flags: OpenFlags, reply: ReplyOpen) [dir] =>
            match self.snapshots.mounted.handle_for_dir(Asker::of(request).account()) {
                Ok(handle) => {
                    self.snapshots.directories.open(handle);
                    reply.opened(handle, FopenFlags::empty())
                }
                Err(error) => reply.error(convert::errno(&error)),
            };
        readdir(dir: INodeNo, by: FileHandle, offset: u64, reply: ReplyDirectory) [dir] => {
            let (mut reply, thread) = (reply, request.pid());
            answer!(self, request, reply, |fs| fs.read_dir(thread, ino(dir), by, offset, &mut reply).await, |()| reply.ok())
        };
        releasedir(dir: INodeNo, by: FileHandle, flags: OpenFlags, reply: ReplyEmpty) [dir] => {
            self.snapshots.directories.close(by);
            self.snapshots.mounted.close_dir(ino(dir), by);
            reply.ok()
        };

        // Nobody can have an exclusive lock, so a shared one is in nobody's way. The kernel refuses those of `fcntl`.
        getlk(file: INodeNo, by: FileHandle, owner: LockOwner, start: u64, end: u64, kind: LockType, reply: ReplyLock) [file] =>
            crate::ops::file_locks::send_conflict(reply, None, start..=end);
        setlk(file: INodeNo, by: FileHandle, owner: LockOwner, start: u64, end: u64, kind: LockType, pid: u32, wait: bool,
            reply: ReplyEmpty) [file] => reply.ok();
        flock(file: INodeNo, by: FileHandle, owner: LockOwner, kind: LockType, pid: u32, wait: bool, reply: ReplyEmpty) [file] =>
            if kind == LockType::Write { reply.error(Errno::EROFS) } else { reply.ok() };

        // These are for the whole mount, whichever of its files they come by.
        fsync(file: INodeNo, by: FileHandle, only_data: bool, reply: ReplyEmpty) [file] => self.live.syncfs(request, INodeNo::ROOT, reply);
        fsyncdir(dir: INodeNo, by: FileHandle, only_data: bool, reply: ReplyEmpty) [dir] => self.live.syncfs(request, INodeNo::ROOT, reply);
        syncfs(file: INodeNo, reply: ReplyEmpty) [] => ();
        // After this error the kernel writes no accounts.
        statfs(file: INodeNo, reply: ReplyStatfs) [file] =>
            if ino(file) == HOOK { reply.error(Errno::EPERM) } else { self.live.statfs(request, INodeNo::ROOT, reply) };

        setattr(file: INodeNo, set: SetAttr, by: Option<FileHandle>, drop_privileges: bool, reply: ReplyAttr) [file] => reply.error(Errno::EROFS);
        setxattr(file: INodeNo, name: &OsStr, value: &[u8], flags: XattrFlags, at: u32, drop_sgid: bool, reply: ReplyEmpty) [file] =>
            reply.error(Errno::EROFS);
        removexattr(file: INodeNo, name: &OsStr, reply: ReplyEmpty) [file] => reply.error(Errno::EROFS);
        mknod(dir: INodeNo, name: &OsStr, kind: FileType, mode: Mode, umask: Mode, rdev: u32, owner: Owner,
            contexts: &[SecurityContext], reply: ReplyEntry) [dir] => reply.error(Errno::EROFS);
        mkdir(dir: INodeNo, name: &OsStr, mode: Mode, umask: Mode, owner: Owner, contexts: &[SecurityContext], reply: ReplyEntry) [dir] =>
            reply.error(Errno::EROFS);
        symlink(dir: INodeNo, name: &OsStr, target: &Path, owner: Owner, contexts: &[SecurityContext], reply: ReplyEntry) [dir] =>
            reply.error(Errno::EROFS);
        create(dir: INodeNo, name: &OsStr, mode: Mode, umask: Mode, flags: OpenFlags, drop_privileges: bool, owner: Owner,
            contexts: &[SecurityContext], reply: ReplyCreate) [dir] => reply.error(Errno::EROFS);
        tmpfile(dir: INodeNo, mode: Mode, umask: Mode, flags: OpenFlags, drop_privileges: bool, owner: Owner,
            contexts: &[SecurityContext], reply: ReplyCreate) [dir] => reply.error(Errno::EROFS);
        link(file: INodeNo, dir: INodeNo, name: &OsStr, reply: ReplyEntry) [file, dir] =>
            reply.error(if is_ours(dir) { Errno::EROFS } else { Errno::EXDEV });
        unlink(dir: INodeNo, name: &OsStr, reply: ReplyEmpty) [dir] => reply.error(Errno::EROFS);
        rmdir(dir: INodeNo, name: &OsStr, reply: ReplyEmpty) [dir] => reply.error(Errno::EROFS);
        rename(dir: INodeNo, old: &OsStr, new_dir: INodeNo, new: &OsStr, flags: RenameFlags, owner: Option<Owner>, reply: ReplyEmpty)
            [dir, new_dir] => reply.error(Errno::EROFS);

        // These need a file that is open for writing, or are never agreed with the kernel.
        write(file: INodeNo, by: FileHandle, offset: u64, data: &[u8], how: WriteFlags, flags: OpenFlags, owner: Option<LockOwner>,
            reply: ReplyWrite) [file] => reply.error(Errno::EROFS);
        fallocate(file: INodeNo, by: FileHandle, offset: u64, len: u64, how: FallocateFlags, reply: ReplyEmpty) [file] => reply.error(Errno::EROFS);
        statx(file: INodeNo, by: Option<FileHandle>, mask: StatxMask, reply: ReplyStatx) [file] => reply.error(Errno::ENOSYS);
        readdirplus(dir: INodeNo, by: FileHandle, offset: u64, reply: ReplyDirectoryPlus) [dir] => reply.error(Errno::ENOSYS);
        access(file: INodeNo, mask: AccessFlags, reply: ReplyEmpty) [file] => reply.error(Errno::ENOSYS);
        bmap(file: INodeNo, size: u32, block: u64, reply: ReplyBmap) [file] => reply.error(Errno::ENOSYS);
        poll(file: INodeNo, by: FileHandle, events: PollEvents, notifier: Option<PollNotifier>, reply: ReplyPoll) [file] => reply.error(Errno::ENOSYS);
    }
}
