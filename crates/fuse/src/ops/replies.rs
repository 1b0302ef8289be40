//! Replies, and above all those with a name or attributes.
//!
//! The kernel is given no timeout for either, but by `lending`. It starts one only when the caller next runs, which may be after the lock
//! has gone, and it answers from its cache even while the node is paused.

use std::io::IoSlice;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::{
    Errno, FileAttr, FileHandle, FopenFlags, ReplyAttr, ReplyCreate, ReplyData, ReplyEntry, ReplyOpen,
    ReplyStatfs, ReplyXattr,
};
use shoal_format::Ino;
use shoal_format::limits::{MAX_NAME, SECTOR};
use shoal_node::{Attr, FileType, Usage};

use super::Mounted;
use crate::caller::identity::Asker;
use crate::dispatch::convert;
use crate::mount::generation;

/// For how long the kernel may go by a name or attributes without asking again.
pub(crate) const NO_TIME: &Duration = &Duration::ZERO;
/// Reads and writes pass by the kernel's cache, and come to us even if the file has a twin.
const UNCACHED: FopenFlags = FopenFlags::FOPEN_DIRECT_IO;
/// Inodes are limited only by space, of which one takes about this much.
const INODE_BYTES: u64 = 128;

impl Mounted {
    /// The kernel is about to be sent `attr`.
    pub(crate) fn offer(&self, attr: &Attr) {
        if attr.file_type == FileType::Regular {
            self.kept_sizes.offer(attr.ino, attr.size);
        }
        self.kept_modes.offer(attr);
    }

    pub fn attr(&self, reply: ReplyAttr, attr: &Attr) {
        self.attr_as(reply, attr, &convert::attr(attr));
    }

    pub(crate) fn attr_as(&self, reply: ReplyAttr, attr: &Attr, shown: &FileAttr) {
        self.known.update(attr);
        self.offer(attr);
        reply.attr(NO_TIME, shown);
    }

    pub fn entry(&self, reply: ReplyEntry, dir: Ino, name: &[u8], attr: &Attr) {
        self.entry_as(reply, dir, name, attr, &convert::attr(attr));
    }

    pub(crate) fn entry_as(&self, reply: ReplyEntry, dir: Ino, name: &[u8], attr: &Attr, shown: &FileAttr) {
        self.known.found(dir, name, attr);
        self.offer(attr);
        reply.entry(NO_TIME, shown, generation::of(attr.ino));
    }

    /// For a probe, which can't wait for the file's attributes (`coherence/size/former_ends`). The kernel is made to disregard these.
    pub fn entry_for_probe(&self, reply: ReplyEntry, ino: Ino) {
        if !self.node.find_open(ino) {
            return reply.error(Errno::ENOENT);
        }
        self.revoker.drop_attributes(ino);
        reply.entry(NO_TIME, &convert::unknown_file(ino), generation::of(ino));
    }

    /// No other node can change such a file yet.
    pub async fn created_unnamed(
        self: &Arc<Self>,
        reply: ReplyCreate,
        asker: Asker,
        attr: &Attr,
        flags: i32,
    ) {
        let (handle, _) = self.new_handle(asker.account(), 0, attr.ino, flags);
        match self.lend_twin(attr.ino, handle, asker.thread, None).await {
            Ok(backing) => self.created_as(reply, attr, &convert::attr(attr), (handle, backing, flags)),
            Err(error) => {
                self.withhold(attr.ino);
                reply.error(convert::errno(&error));
            }
        }
    }

    pub(crate) fn created_as(
        &self,
        reply: ReplyCreate,
        attr: &Attr,
        shown: &FileAttr,
        (handle, backing, flags): (FileHandle, Option<u32>, i32),
    ) {
        if flags & libc::O_EXCL == 0 {
            self.kept_sizes.offer_until_used(attr.ino, attr.size, handle);
        }
        self.offer(attr);
        let Some(backing) = backing else {
            return reply.created(NO_TIME, shown, generation::of(attr.ino), handle, UNCACHED);
        };
        // SAFETY: it is this connection's, and is never closed.
        let backing = unsafe { reply.wrap_backing(backing) };
        reply.created_passthrough(NO_TIME, shown, generation::of(attr.ino), handle, UNCACHED, &backing);
        backing.into_raw();
    }
}

pub fn send_open(reply: ReplyOpen, handle: FileHandle, backing: Option<u32>) {
    let Some(backing) = backing else { return reply.opened(handle, UNCACHED) };
    // SAFETY: it is this connection's, and is never closed.
    let backing = unsafe { reply.wrap_backing(backing) };
    reply.opened_passthrough(handle, UNCACHED, &backing);
    backing.into_raw();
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
    let more_inodes = usage.free_inodes.unwrap_or(usage.available_bytes / INODE_BYTES);
    reply.statfs(
        total,
        free,
        usage.available_bytes / SECTOR,
        usage.inodes + more_inodes,
        more_inodes,
        sector,
        MAX_NAME as u32,
        sector,
    );
}
