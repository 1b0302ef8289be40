//! Every request that the hidden mount answers (`pages`).
//!
//! A program's description of a twin has the same handle as its description of the file. Our own have [`OURS`].

use std::ffi::OsStr;
use std::io;
use std::sync::{Arc, Once};
use std::time::Duration;

use bytes::Bytes;
use fuser::{
    Errno, FallocateFlags, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation, INodeNo,
    InitFlags, KernelConfig, LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyEmpty, ReplyEntry, ReplyOpen,
    ReplyWrite, Request, WriteFlags,
};
use shoal_env::{RealHost, Threads};
use shoal_format::Ino;
use shoal_node::{Error, Result};

use super::background::Background;
use super::convert;
use super::{Requests, answer, init};
use crate::ops::{send_parts, writes};
use crate::pages::Lent;

const OURS: FileHandle = FileHandle(0);
const FOR_EVER: &Duration = &Duration::from_secs(u32::MAX as u64);
/// As long as can be, with room left for the kernel to round it up.
const TWIN_SIZE: u64 = (1 << 63) - (1 << 30);

pub struct HiddenRequests {
    requests: Requests,
    background: Arc<Background>,
    /// For the one thread that takes these requests, which inherits no priority.
    put_first: Once,
}

fn attr(INodeNo(number): INodeNo) -> FileAttr {
    let file = FileAttr { perm: 0o600, nlink: 1, ..convert::unknown_file(Ino(number)) };
    if INodeNo(number) == INodeNo::ROOT {
        FileAttr { kind: FileType::Directory, perm: 0o700, ..file }
    } else {
        FileAttr { size: TWIN_SIZE, ..file }
    }
}

impl HiddenRequests {
    pub fn new(visible: &Requests, background: Arc<Background>) -> Self {
        let requests = Requests { is_hidden: true, goes_ahead: true, ..visible.clone() };
        Self { requests, background, put_first: Once::new() }
    }

    fn lent(&self, INodeNo(twin): INodeNo) -> Result<Arc<Lent>> {
        self.requests.mounted.twins.by_number(twin).ok_or(Error::Stale)
    }
}

#[rustfmt::skip]
impl Filesystem for HiddenRequests {
    /// With a write-back cache, or without this flag, the kernel would change pages by itself.
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        init::negotiate_for(config, InitFlags::FUSE_EXPLICIT_INVAL_DATA)
    }

    fn lookup(&self, _: &Request, _: INodeNo, name: &OsStr, reply: ReplyEntry) {
        match name.to_str().and_then(|name| name.parse().ok()) {
            Some(twin) => reply.entry(FOR_EVER, &attr(INodeNo(twin)), Generation(0)),
            None => reply.error(Errno::ENOENT),
        }
    }

    fn forget(&self, _: &Request, INodeNo(twin): INodeNo, _: u64) {
        self.requests.mounted.twins.hidden().inspect(|hidden| hidden.note_forgotten(twin));
    }

    fn getattr(&self, _: &Request, twin: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(FOR_EVER, &attr(twin));
    }

    fn open(&self, request: &Request, twin: INodeNo, OpenFlags(flags): OpenFlags, _: bool, reply: ReplyOpen) {
        let (requests, how) = (&self.requests, FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH);
        let Some((ino, handle)) = requests.mounted.twins.note_open(twin.0, request.pid()) else {
            return reply.opened(OURS, how);
        };
        if flags & libc::O_ACCMODE != libc::O_RDWR {
            return reply.opened(handle, how);
        } else if !requests.mounted.terms.keeps_stores() {
            // The kernel then refuses its shared mappings.
            return reply.opened(handle, how | FopenFlags::FOPEN_DIRECT_IO);
        }
        answer!(requests, reply, |fs| fs.open_for_stores(ino).await, |()| reply.opened(handle, how));
    }

    fn release(
        &self, _: &Request, twin: INodeNo, handle: FileHandle, OpenFlags(flags): OpenFlags, _: Option<LockOwner>,
        _: bool, reply: ReplyEmpty,
    ) {
        let (_under_way, fs) = (self.background.begin(), &self.requests.mounted);
        if let (Ok(lent), true) = (self.lent(twin), handle != OURS) {
            if flags & libc::O_ACCMODE == libc::O_RDWR && fs.terms.keeps_stores() {
                fs.node.remove_writable(lent.ino);
            }
            if fs.twins.note_unmapped(lent.ino, handle) {
                self.requests.end_description(lent.ino, handle);
            }
        }
        reply.ok();
    }

    fn read(
        &self, request: &Request, twin: INodeNo, by: FileHandle, offset: u64, len: u32, _: OpenFlags,
        _: Option<LockOwner>, reply: ReplyData,
    ) {
        let (thread, bytes) = (request.pid(), offset..offset + u64::from(len));
        let Some((lent, in_use)) = self.requests.mounted.twins.begin_fault(twin.0) else {
            return reply.error(Errno::ESTALE);
        };
        let requests = self.requests.for_read(len as usize).ahead_if(true);
        answer!(requests, reply, |fs| fs.fault(&lent, thread, bytes, writes(by)).await, |parts| {
            send_parts(reply, &parts);
            drop(in_use);
        });
    }

    fn write(
        &self, _: &Request, twin: INodeNo, _: FileHandle, offset: u64, data: &[u8], how: WriteFlags, _: OpenFlags,
        _: Option<LockOwner>, reply: ReplyWrite,
    ) {
        // The warden's sweep waits for write-backs, and its threads would crowd this one out.
        self.put_first.call_once(|| RealHost::put_first(Threads::NODE.priorities[0]));
        let (lent, len, data) = (self.lent(twin), data.len() as u32, Bytes::copy_from_slice(data));
        let (is_write_back, fs) = (how.contains(WriteFlags::FUSE_WRITE_CACHE), self.requests.mounted.clone());
        let under_way = is_write_back.then(|| self.background.begin());
        self.requests.run(async move {
            match async { fs.take_pages(&*lent?, offset, data, is_write_back).await }.await {
                Ok(()) => reply.written(len),
                Err(error) => reply.error(convert::errno(&error)),
            }
            drop(under_way);
        });
    }

    /// This is `msync`.
    fn fsync(&self, _: &Request, twin: INodeNo, by: FileHandle, _: bool, reply: ReplyEmpty) {
        let (lent, requests) = (self.lent(twin), self.requests.clone().ahead_if(false));
        answer!(requests, reply, |fs| {
            let lent = lent?;
            fs.collect_for_msync(&lent).await?;
            fs.save(lent.ino, by).await
        }, |()| reply.ok());
    }

    /// This is `MADV_REMOVE`.
    fn fallocate(
        &self, _: &Request, twin: INodeNo, _: FileHandle, offset: u64, len: u64, _: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let (lent, requests) = (self.lent(twin), &self.requests);
        answer!(requests, reply, |fs| fs.remove_pages(lent?.ino, offset..offset + len).await, |()| reply.ok());
    }
}
