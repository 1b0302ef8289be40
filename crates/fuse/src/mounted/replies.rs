//! Replies, and above all those that let the kernel cache what they say.

use std::io::IoSlice;
use std::time::Duration;

use bytes::Bytes;
use fuser::{
    Errno, FileAttr, FileHandle, FopenFlags, Generation, ReplyAttr, ReplyCreate, ReplyData, ReplyEntry,
    ReplyOpen, ReplyStatfs, ReplyXattr,
};
use shoal_format::Ino;
use shoal_format::limits::{MAX_NAME, SECTOR};
use shoal_node::{Attr, Cached, FileType, Usage};

use super::Mounted;
use crate::convert;

/// An answer written later than this after its timeouts were worked out may outlive its promise.
const LATE: Duration = Duration::from_millis(50);
/// Inode numbers are never reused.
const GENERATION: Generation = Generation(0);
/// Reads and writes pass by the kernel's cache.
pub(super) const UNCACHED: FopenFlags = FopenFlags::FOPEN_DIRECT_IO;
/// Inodes are limited only by space, of which one takes about this much.
const INODE_BYTES: u64 = 128;

impl Mounted {
    /// Calls `send` with how long the kernel may keep `attr` and its name.
    fn promise(
        &self,
        thread: u32,
        attr: &Attr,
        place: Option<(Ino, &[u8])>,
        send: impl FnOnce(&Duration, &Duration),
    ) {
        if attr.file_type == FileType::Regular {
            self.kept_sizes.offer(attr.ino, attr.size);
        }
        self.kept_modes.offer(attr);
        let now = self.node.env().now();
        self.revoker.answers.send(thread, attr, send);
        // We may have been paused in there, and have lost the lease.
        if self.node.env().now() - now > LATE {
            self.revoker.drop_late(Cached::Attributes(attr.ino));
            if let Some((dir, name)) = place.filter(|_| attr.file_type != FileType::Directory) {
                self.revoker.drop_late(Cached::Name { dir, name: name.to_vec() });
            }
        }
    }

    pub fn attr(&self, reply: ReplyAttr, thread: u32, attr: &Attr) {
        self.attr_as(reply, thread, attr, &convert::attr(attr));
    }

    pub(super) fn attr_as(&self, reply: ReplyAttr, thread: u32, attr: &Attr, shown: &FileAttr) {
        self.known.update(attr);
        self.promise(thread, attr, None, |time, _| reply.attr(time, shown));
    }

    pub fn entry(&self, reply: ReplyEntry, thread: u32, dir: Ino, name: &[u8], attr: &Attr) {
        self.entry_as(reply, thread, dir, name, attr, &convert::attr(attr));
    }

    pub(super) fn entry_as(
        &self,
        reply: ReplyEntry,
        thread: u32,
        dir: Ino,
        name: &[u8],
        attr: &Attr,
        shown: &FileAttr,
    ) {
        self.known.found(dir, name, attr);
        let send = |time: &_, name_time: &_| reply.entry_with_ttls(time, name_time, shown, GENERATION);
        self.promise(thread, attr, Some((dir, name)), send);
    }

    /// No other node can change such a file yet.
    pub fn created_unnamed(&self, reply: ReplyCreate, thread: u32, attr: &Attr, flags: i32) {
        let (handle, _) = self.new_handle(attr.ino, flags);
        self.created_as(reply, thread, None, attr, &convert::attr(attr), (handle, flags));
    }

    pub(super) fn created_as(
        &self,
        reply: ReplyCreate,
        thread: u32,
        place: Option<(Ino, &[u8])>,
        attr: &Attr,
        shown: &FileAttr,
        (handle, flags): (FileHandle, i32),
    ) {
        if flags & libc::O_EXCL == 0 {
            self.kept_sizes.offer_until_used(attr.ino, attr.size, handle);
        }
        self.promise(thread, attr, place, |time, name_time| {
            reply.created_with_ttls(time, name_time, shown, GENERATION, handle, UNCACHED);
        });
    }
}

pub fn send_open(reply: ReplyOpen, handle: FileHandle) {
    reply.opened(handle, UNCACHED);
}

pub fn send_parts(reply: ReplyData, parts: &[Bytes]) {
    reply.data_vectored(&parts.iter().map(|part| IoSlice::new(part)).collect::<Vec<_>>());
}

pub fn send_xattr(reply: ReplyXattr, value: &[u8], room: u32) {
    match room as usize {
        0 => reply.size(value.len() as u32),
        room if room < value.len() => reply.error(Errno::ERANGE),
        _ => reply.data(value),
    }
}

pub fn send_usage(reply: ReplyStatfs, usage: Usage) {
    let (total, free, sector) = (usage.total_bytes / SECTOR, usage.free_bytes / SECTOR, SECTOR as u32);
    let more_inodes = usage.free_bytes / INODE_BYTES;
    reply.statfs(total, free, free, usage.inodes + more_inodes, more_inodes, sector, MAX_NAME as u32, sector);
}
