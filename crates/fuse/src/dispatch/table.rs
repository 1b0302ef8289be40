//! Every request that we answer: its arguments in the node's terms, one call, and the reply.
//!
//! Nothing is decided here. What takes more than one call on the node is in `mounted`.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use fuser::{
    CopyFileRangeFlags, Errno, FallocateFlags, FileHandle, FileType, Filesystem, FopenFlags, Forget, INodeNo,
    IoctlFlags, KernelConfig, LockOwner, LockType, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr,
    ReplyCopyFileRange, ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyIoctl,
    ReplyLock, ReplyLseek, ReplyOpen, ReplyStatfs, ReplyStatx, ReplyWrite, ReplyXattr, Request, RequestId,
    SecurityContext, SetAttr, StatxMask, Whence, WriteFlags, XattrFlags,
};
use futures::executor::block_on;
use shoal_env::Lane;
use shoal_format::inode::ACCESS_ACL;
use shoal_node::{Attr, Error, New};

use super::convert;
use super::convert::ino;
use super::fatal_signals::{outliving, unless_dead, unless_killed};
use super::{Requests, answer, change, init};
use crate::bypass::{blank, is_ticket};
use crate::caller::identity::Asker;
use crate::coherence::attrs::late_replies::{Proof, Setter};
use crate::coherence::size::former_ends::is_probing;
use crate::ioctl;
use crate::ops::file_locks;
use crate::ops::{Mounted, nfs, send_open, send_parts, send_usage, send_xattr, writes};
use crate::reentry::open_inode;
use crate::reentry::unless_given_up;

/// A copy that can outlive the request's buffer.
type Name = smallvec::SmallVec<[u8; 48]>;

fn own(name: &OsStr) -> Name {
    Name::from_slice(name.as_bytes())
}

impl Requests {
    fn make(&self, request: &Request, dir: INodeNo, name: &OsStr, new: New<'static>, reply: ReplyEntry) {
        let (asker, dir, name) = (Asker::of(request), ino(dir), own(name));
        let setter = Setter::of(request, dir);
        let allowed = if new.file_type == shoal_node::FileType::Regular {
            self.mounted.check_setter(setter)
        } else {
            Ok(())
        };
        change!(
            self,
            reply,
            |fs| {
                allowed?;
                fs.make(asker, dir, &name, new).await
            },
            |attr| fs.made(reply, setter, (dir, &name), attr).await
        );
    }

    fn sync<F>(
        &self,
        request: &Request,
        reply: ReplyEmpty,
        sync: impl FnOnce(Arc<Mounted>) -> F + Send + 'static,
    ) where
        F: Future<Output = shoal_node::Result<()>> + Send + 'static,
    {
        let thread = request.pid();
        answer!(self, reply, |fs| outliving(fs.node.env(), thread, sync(fs.clone())).await, |()| reply.ok());
    }
}

// With a line for each parameter, this would be twice as long.
#[rustfmt::skip]
impl Filesystem for Requests {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        self.mounted.terms.settle(config);
        init::negotiate(config)
    }

    /// On a block device `umount` waits for this, and whoever ran it may turn the machine off next.
    fn destroy(&self) {
        block_on(self.mounted.save_before_ending());
    }

    fn lookup(&self, request: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEntry) {
        if blank::is_name(name) && !is_ticket(ino(dir)) {
            return blank::send_entry(reply, dir);
        }
        if let Some(file) = open_inode::by_private_name(request.pid(), name.as_bytes())
            && is_probing(request.pid())
        {
            return self.mounted.entry_for_probe(reply, file);
        }
        let (asker, dir, name) = (Asker::of(request), ino(dir), own(name));
        let (fs, since) = (self.mounted.clone(), self.mounted.previous_request(asker));
        let turn = self.turn();
        self.start(async move {
            if let Err(error) = turn.await {
                return reply.error(convert::errno(&error));
            }
            let _inside = fs.gates.begin_lookup(dir, &name);
            let finding = unless_killed(fs.node.env(), asker.thread, fs.lookup(asker, dir, &name));
            let found = unless_given_up(asker.thread, finding).await;
            if let Some(substitute) = fs.substitute(asker.thread, (dir, &name), &found).await {
                substitute.send(reply);
                return fs.after_lookup((asker.thread, since), (dir, &name), Err(Error::NotFound));
            }
            let answer = match found {
                Ok(attr) => {
                    let (attr, _clearing) = fs.before_entry(asker.thread, attr).await;
                    fs.found(reply, asker.thread, (dir, &name), &attr);
                    Ok(attr.ino)
                }
                Err(Error::NotFound) if shoal_node::is_reserved(dir, &name) => {
                    crate::snapshots::send_directory(reply);
                    Err(Error::NotFound)
                }
                Err(error) => {
                    reply.error(convert::errno(&error));
                    Err(error)
                }
            };
            fs.after_lookup((asker.thread, since), (dir, &name), answer);
        });
    }

    fn forget(&self, _: &Request, file: INodeNo, count: u64) {
        self.mounted.forget([(ino(file), count)].into_iter());
    }

    fn batch_forget(&self, _: &Request, forgotten: &[Forget]) {
        self.mounted.forget(forgotten.iter().map(|forget| (ino(forget.ino()), forget.nlookup())));
    }

    fn getattr(&self, request: &Request, file: INodeNo, by: Option<FileHandle>, reply: ReplyAttr) {
        let asker = Asker::of(request);
        if blank::is(file) {
            let may_pass = self.mounted.rings.is_reopening(asker);
            return if may_pass { blank::send_attr(reply, file) } else { reply.error(Errno::EPERM) };
        }
        if nfs::is_substitute(ino(file)) {
            return nfs::send_attr(reply, ino(file));
        }
        if by.is_some() {
            let (fs, RequestId(id)) = (self.mounted.clone(), request.request_id());
            return self.run(async move { fs.answer_seek(asker, id, ino(file), reply).await });
        }
        answer!(self, reply, asker, |fs| {
            let (shown, inside) = fs.through_gate(asker, ino(file), || fs.show_attr(asker, ino(file))).await;
            match shown {
                Err(Error::Stale) => Ok((Err(fs.attr_as_listed(asker.thread, ino(file)).ok_or(Error::Stale)?), inside)),
                shown => Ok((Ok(shown?), inside)),
            }
        }, |(shown, _inside)| match shown {
            Ok((attr, _clearing)) => fs.lend_attr(reply, asker.thread, &attr),
            Err(listed) => reply.attr(&std::time::Duration::ZERO, &listed),
        });
    }

    /// It would add only a time of birth, which we don't keep. This answer makes the kernel stop asking.
    fn statx(&self, _: &Request, _: INodeNo, _: Option<FileHandle>, _: StatxMask, reply: ReplyStatx) {
        reply.error(Errno::ENOSYS);
    }

    fn setattr(
        &self, request: &Request, file: INodeNo, set: SetAttr, by: Option<FileHandle>, drop_privileges: bool,
        reply: ReplyAttr,
    ) {
        if blank::is(file) {
            return reply.error(Errno::EPERM);
        }
        if is_probing(request.pid()) {
            return reply.error(Errno::EPERM);
        }
        // Ganesha truncates as root, whoever has asked.
        let drop_privileges = drop_privileges || self.mounted.terms.options.nfs && set.size.is_some();
        let (asker, setter, set) = (Asker::of(request), Setter::of(request, ino(file)), convert::set_attr(set, drop_privileges));
        let turn = self.mounted.take_turn(ino(file), setter, Proof::Lock);
        change!(self, reply, asker, |fs| { fs.check_setter(setter)?; fs.set_attr(asker, ino(file), &set, by).await },
            |attr| fs.changed_attr(reply, turn, attr, set.size.is_some()).await);
    }

    fn readlink(&self, request: &Request, file: INodeNo, reply: ReplyData) {
        if let Some(target) = self.mounted.target_of_substitute(ino(file)) {
            return reply.data(&target);
        }
        let asker = Asker::of(request);
        answer!(self, reply, asker, |fs| unless_killed(fs.node.env(), asker.thread, fs.node.read_link(ino(file))).await,
            |target| reply.data(&target));
    }

    fn mknod(
        &self, request: &Request, dir: INodeNo, name: &OsStr, kind: FileType, mode: Mode, umask: Mode,
        rdev: u32, owner: Owner, _: &[SecurityContext], reply: ReplyEntry,
    ) {
        self.make(request, dir, name, New { rdev, ..convert::new(kind, mode, umask, owner) }, reply);
    }

    fn mkdir(
        &self, request: &Request, dir: INodeNo, name: &OsStr, mode: Mode, umask: Mode, owner: Owner,
        _: &[SecurityContext], reply: ReplyEntry,
    ) {
        self.make(request, dir, name, convert::new(FileType::Directory, mode, umask, owner), reply);
    }

    fn symlink(
        &self, request: &Request, dir: INodeNo, name: &OsStr, target: &Path, owner: Owner, _: &[SecurityContext],
        reply: ReplyEntry,
    ) {
        let (asker, dir, name) = (Asker::of(request), ino(dir), own(name));
        let (target, owner) = (own(target.as_os_str()), convert::owner(owner));
        change!(self, reply, |fs| fs.make(asker, dir, &name, New { owner, ..New::symlink(&target) }).await,
            |attr| fs.entry(reply, dir, &name, &attr));
    }

    fn create(
        &self, request: &Request, dir: INodeNo, name: &OsStr, mode: Mode, umask: Mode, OpenFlags(flags): OpenFlags,
        _: bool, owner: Owner, _: &[SecurityContext], reply: ReplyCreate,
    ) {
        let (dir, name) = (ino(dir), own(name));
        let new = New { open: true, ..convert::new(FileType::RegularFile, mode, umask, owner) };
        let (asker, setter) = (Asker::of(request), Setter::of(request, dir));
        change!(self, reply, |fs| { fs.check_setter(setter)?; fs.create(asker, dir, &name, new, flags).await },
            |(attr, _using)| fs.created(reply, setter, asker.account(), attr, flags).await);
    }

    fn tmpfile(
        &self, request: &Request, dir: INodeNo, mode: Mode, umask: Mode, OpenFlags(flags): OpenFlags, _: bool,
        owner: Owner, _: &[SecurityContext], reply: ReplyCreate,
    ) {
        let (asker, new) = (Asker::of(request), convert::new(FileType::RegularFile, mode, umask, owner));
        // The kernel expects one link, and takes it away itself.
        answer!(self, reply, |fs| fs.create_unnamed(asker, ino(dir), new, flags).await,
            |attr| fs.created_unnamed(reply, asker, &Attr { nlink: 1, ..attr }, flags & (libc::O_DSYNC | libc::O_ACCMODE)).await);
    }

    fn link(&self, request: &Request, file: INodeNo, dir: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let (asker, dir, name) = (Asker::of(request), ino(dir), own(name));
        let setter = Setter::of(request, ino(file));
        let turn = self.mounted.take_turn(ino(file), setter, Proof::Lock);
        change!(self, reply, asker, |fs| {
            fs.check_setter(setter)?;
            let linked = fs.link(asker, ino(file), dir, &name).await?;
            fs.node.searches_know(dir).await.map(|_| linked)
        }, |attr| fs.linked(reply, turn, (dir, &name), attr).await);
    }

    fn unlink(&self, request: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (asker, name) = (Asker::of(request), own(name));
        change!(self, reply, |fs| {
            let unanswered = fs.unlink(asker, ino(dir), &name).await?;
            fs.node.searches_know(ino(dir)).await.map(|_| unanswered)
        }, |_unanswered| reply.ok());
    }

    fn rmdir(&self, request: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (asker, name) = (Asker::of(request), own(name));
        change!(self, reply, |fs| fs.rmdir(asker, ino(dir), &name).await, |()| reply.ok());
    }

    fn rename(
        &self, request: &Request, dir: INodeNo, old: &OsStr, new_dir: INodeNo, new: &OsStr,
        flags: RenameFlags, owner: Option<Owner>, reply: ReplyEmpty,
    ) {
        let (asker, old, new, how) = (Asker::of(request), own(old), own(new), convert::rename(flags, owner));
        change!(self, reply, |fs| fs.rename(asker, (ino(dir), &old), (ino(new_dir), &new), how).await.map_err(|error| fs.refusal_of_rename(error)),
            |_unanswered| reply.ok());
    }

    fn open(&self, request: &Request, file: INodeNo, OpenFlags(flags): OpenFlags, _: bool, reply: ReplyOpen) {
        let asker = Asker::of(request);
        answer!(self, reply, asker, |fs| fs.open(asker, ino(file), flags).await.map_err(|error| fs.refusal_of_open(error)),
            |(handle, backing)| send_open(reply, handle, backing));
    }

    fn release(
        &self, _: &Request, file: INodeNo, handle: FileHandle, _: OpenFlags, _: Option<LockOwner>, _: bool,
        reply: ReplyEmpty,
    ) {
        let _under_way = self.mounted.locks.background.begin();
        if self.mounted.close(ino(file), handle) {
            self.mounted.locks.note_lingering(ino(file), handle);
        } else {
            self.end_description(ino(file), handle);
        }
        reply.ok();
    }

    fn flush(&self, request: &Request, file: INodeNo, by: FileHandle, process: LockOwner, reply: ReplyEmpty) {
        if self.mounted.rings.is_own_close(Asker::of(request), ino(file)) {
            return reply.ok();
        }
        let process = file_locks::fcntl_owner(file, process);
        // Only an unlock must wait for other files' write-backs.
        let turn = self.for_caller(0).ahead_if(!self.mounted.locks.may_be_held_by(process)).turn();
        let (thread, requests, mounted) = (request.pid(), self.clone().ahead_if(true), self.mounted.clone());
        let closing = async move {
            turn.await?;
            let is_change = writes(by) && mounted.node.may_have_stores(ino(file));
            let collected = mounted.collect_for_close(ino(file)).await;
            mounted.locks.flush(&mounted.node, process).await.and(collected)?;
            if is_change { mounted.commit_if_due().await } else { Ok(()) }
        };
        answer!(requests, reply, |fs| fs.locks.outliving(thread, ino(file), closing).await, |()| reply.ok());
    }

    fn getlk(
        &self, request: &Request, file: INodeNo, by: FileHandle, owner: LockOwner, start: u64, end: u64,
        kind: LockType, reply: ReplyLock,
    ) {
        // Linux lets a description ask for its own locks this way, but doesn't say that it is one.
        if kind == LockType::Unlock {
            return reply.error(Errno::EINVAL);
        }
        let lock = file_locks::lock(file_locks::fcntl_owner(file, owner), 0, start..=end, kind);
        let thread = request.pid();
        answer!(self, reply, |fs| {
            let testing = async { fs.locks.test(&fs.node, fs.lock_as_meant(thread, by, lock, kind).await?, thread).await };
            unless_dead(fs.node.env(), thread, testing).await
        }, |found| file_locks::send_conflict(reply, found, start..=end));
    }

    fn setlk(
        &self, request: &Request, file: INodeNo, by: FileHandle, owner: LockOwner, start: u64, end: u64,
        kind: LockType, pid: u32, wait: bool, reply: ReplyEmpty,
    ) {
        let lock = file_locks::lock(file_locks::fcntl_owner(file, owner), pid, start..=end, kind);
        let (by, wait) = ((Asker::of(request).account(), by), wait.then(|| request.request_id()));
        let (requests, thread) = (self.clone().ahead_if(kind != LockType::Unlock), request.pid());
        answer!(requests, reply,
            |fs| { fs.before_locking(kind).await; fs.locks.set(&fs.node, fs.lock_as_meant(thread, by.1, lock, kind), kind, by, (thread, wait)).await },
            |()| reply.ok());
    }

    fn flock(
        &self, request: &Request, file: INodeNo, by: FileHandle, _: LockOwner, kind: LockType, pid: u32,
        wait: bool, reply: ReplyEmpty,
    ) {
        let lock = file_locks::lock(file_locks::flock_owner(file, by), pid, 0..=i64::MAX as u64, kind);
        let (by, wait) = ((Asker::of(request).account(), by), wait.then(|| request.request_id()));
        let (requests, thread) = (self.clone().ahead_if(kind != LockType::Unlock), request.pid());
        answer!(requests, reply, |fs| { fs.before_locking(kind).await; fs.locks.set(&fs.node, async { Ok(lock) }, kind, by, (thread, wait)).await },
            |()| reply.ok());
    }

    /// Only a wait for a lock can be cut short.
    fn interrupt(&self, _: &Request, request: RequestId) -> Result<(), Errno> {
        self.mounted.locks.interrupt(request);
        Ok(())
    }

    fn read(
        &self, request: &Request, file: INodeNo, handle: FileHandle, offset: u64, len: u32, _: OpenFlags,
        by: Option<LockOwner>, reply: ReplyData,
    ) {
        // A read on behalf of no process is the page cache's.
        let (asker, len, for_pages) = (Asker::of(request), len as usize, by.is_none());
        if !for_pages {
            self.mounted.note_user(ino(file), handle, asker.thread);
        }
        let requests = self.for_read(len).ahead_if(for_pages);
        let reading = (!for_pages).then(|| self.mounted.pins.own_read(asker.thread));
        answer!(requests, reply, |fs| {
            if !for_pages {
                fs.stage_to_read(asker.thread, ino(file), handle).await?;
            }
            fs.read(asker, ino(file), offset, len, for_pages).await
        }, |parts| match reading {
            Some(reading) => fs.land(reading, || send_parts(reply, &parts)).await,
            None => send_parts(reply, &parts),
        });
    }

    fn write(
        &self, request: &Request, file: INodeNo, by: FileHandle, offset: u64, data: &[u8], how: WriteFlags,
        OpenFlags(flags): OpenFlags, _: Option<LockOwner>, reply: ReplyWrite,
    ) {
        self.mounted.use_handle(ino(file), by);
        let (asker, len, data) = (Asker::of(request), data.len() as u32, Bytes::copy_from_slice(data));
        self.mounted.note_user(ino(file), by, asker.thread);
        answer!(self, reply, |fs| fs.write(asker, (ino(file), by), offset, data, how, flags).await,
            |()| reply.written(len));
    }

    fn copy_file_range(
        &self, request: &Request, from: INodeNo, _: FileHandle, from_offset: u64, to: INodeNo, by: FileHandle,
        to_offset: u64, len: u64, _: CopyFileRangeFlags, reply: ReplyCopyFileRange,
    ) {
        let (asker, requests) = (Asker::of(request), self.in_lane(Lane::Bulk));
        let (from, to) = ((ino(from), from_offset), (ino(to), to_offset));
        change!(requests, reply, |fs| fs.node.while_truncating(to.0, fs.copy(asker, from, to, len, by)).await,
            |(copied, _resizer)| reply.copied(copied));
    }

    fn fallocate(
        &self, request: &Request, file: INodeNo, by: FileHandle, offset: u64, len: u64, how: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let asker = Asker::of(request);
        change!(self, reply,
            |fs| fs.node.while_truncating(ino(file), fs.allocate(asker, ino(file), offset, len, how, by)).await,
            |_resizer| reply.ok());
    }

    fn lseek(
        &self, request: &Request, file: INodeNo, _: FileHandle, offset: u64, whence: Whence, reply: ReplyLseek,
    ) {
        let (thread, whence) = (request.pid(), convert::whence(whence));
        answer!(self, reply, |fs| {
            fs.pins.settle(ino(file), offset..u64::MAX).await;
            unless_killed(fs.node.env(), thread, fs.node.seek(ino(file), offset, whence)).await
        }, |found| reply.offset(found));
    }

    fn fsync(&self, request: &Request, file: INodeNo, by: FileHandle, _: bool, reply: ReplyEmpty) {
        let asker = Asker::of(request);
        self.sync(request, reply, move |fs| async move { fs.sync_file(asker, ino(file), by).await });
    }

    fn fsyncdir(&self, request: &Request, dir: INodeNo, by: FileHandle, _: bool, reply: ReplyEmpty) {
        // The kernel holds the directory's lock throughout.
        self.mounted.see_lock(ino(dir));
        self.sync(request, reply, move |fs| async move { fs.sync(by).await });
    }

    fn syncfs(&self, request: &Request, _: INodeNo, reply: ReplyEmpty) {
        let thread = request.pid();
        answer!(self, reply, |fs| fs.sync_all(thread).await, |()| reply.ok());
    }

    fn opendir(&self, request: &Request, dir: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        match self.mounted.open_dir(Asker::of(request).account(), ino(dir)) {
            Ok(handle) => reply.opened(handle, FopenFlags::empty()),
            Err(error) => reply.error(convert::errno(&error)),
        }
    }

    fn releasedir(&self, _: &Request, dir: INodeNo, handle: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        let _under_way = self.mounted.locks.background.begin();
        self.mounted.close_dir(ino(dir), handle);
        reply.ok();
    }

    fn readdir(&self, request: &Request, dir: INodeNo, handle: FileHandle, offset: u64, mut reply: ReplyDirectory) {
        let thread = request.pid();
        answer!(self, reply, |fs| {
            let reading = async {
                let open = fs.dir(handle)?;
                let listing = &mut open.lock().await.listing;
                listing.read(&fs.node, ino(dir), offset, &mut reply).await?;
                fs.note_listed(thread, (ino(dir), handle), listing.last_names());
                Ok(())
            };
            unless_killed(fs.node.env(), thread, reading).await
        }, |()| reply.ok());
    }

    fn ioctl(
        &self, request: &Request, top: INodeNo, handle: FileHandle, _: IoctlFlags, command: u32, packet: &[u8],
        _: u32, reply: ReplyIoctl,
    ) {
        let (true, Ok(dir)) = (ioctl::is_ours(command), self.mounted.dir(handle)) else {
            return reply.error(Errno::ENOTTY);
        };
        let (asker, packet) = (Asker::of(request), packet.to_vec());
        answer!(self, reply,
            |fs| dir.lock().await.conversation.handle(&fs.node, &fs, asker, (fs.device(), ino(top)), command, &packet).await,
            |packet| reply.ioctl(0, &packet));
    }

    fn statfs(&self, request: &Request, file: INodeNo, reply: ReplyStatfs) {
        let asker @ Asker { thread, .. } = Asker::of(request);
        answer!(self, reply, |fs| unless_killed(fs.node.env(), thread, fs.node.usage_at(ino(file), move || asker.caller_or_user())).await, |usage| send_usage(reply, usage));
    }

    fn setxattr(
        &self, request: &Request, file: INodeNo, name: &OsStr, value: &[u8], flags: XattrFlags, _: u32,
        drop_sgid: bool, reply: ReplyEmpty,
    ) {
        let (asker, name, value) = (Asker::of(request), own(name), Name::from_slice(value));
        let (file, existing) = (ino(file), convert::existing(flags));
        change!(self, reply, asker, |fs| fs.set_xattr(asker, file, &name, &value, existing, drop_sgid).await,
            |()| reply.ok());
    }

    fn getxattr(&self, request: &Request, file: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr) {
        let (asker, name) = (Asker::of(request), own(name));
        answer!(self, reply, asker, |fs| {
            let read = || unless_killed(fs.node.env(), asker.thread, unless_given_up(asker.thread, fs.get_xattr(asker, ino(file), &name)));
            // That there is no ACL is an answer too.
            match if name[..] == *ACCESS_ACL { fs.through_gate(asker, ino(file), read).await } else { (read().await, None) } {
                (Err(Error::NoAttribute), inside) => Ok((None, inside)),
                (value, inside) => Ok((Some(value?), inside)),
            }
        }, |(value, _inside)| match value {
            Some(value) => send_xattr(reply, &value, room),
            None => reply.error(Errno::ENODATA),
        });
    }

    fn listxattr(&self, request: &Request, file: INodeNo, room: u32, reply: ReplyXattr) {
        let asker = Asker::of(request);
        answer!(self, reply, asker, |fs| unless_killed(fs.node.env(), asker.thread, fs.list_xattrs(asker, ino(file))).await,
            |names| send_xattr(reply, &names, room));
    }

    fn removexattr(&self, request: &Request, file: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (asker, name) = (Asker::of(request), own(name));
        change!(self, reply, asker, |fs| fs.remove_xattr(asker, ino(file), &name).await, |()| reply.ok());
    }
}
