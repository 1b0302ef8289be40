//! The inodes that placeholders are descriptors of. A system call that goes past the preloaded library must fail on one.
//!
//! The kernel asks for a file's attributes before it shows them or lets anybody in, so it is enough to refuse those.
//! Only a thread that is swapping a placeholder gets them, and can then present a ticket there (`tickets`).
//! That makes a blank a directory, and the kernel gives a directory only one place. So each real one has its own.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::time::Duration;

use fuser::{FileAttr, Generation, INodeNo, ReplyAttr, ReplyEntry};
use shoal_format::{Ino, Timestamp};
use shoal_node::{Attr, FileType};
use shoal_ring::{BLANK_NAME, blank_of};

use crate::dispatch::convert;

/// All may search it but a group that nobody is in. If that group could too, the kernel would ask for an ACL.
const MODE: u16 = 0o101;
const NO_GROUP: u32 = u32::MAX - 1;

pub fn is_name(name: &OsStr) -> bool {
    name.as_bytes() == BLANK_NAME
}

pub fn is(INodeNo(ino): INodeNo) -> bool {
    blank_of(ino) == ino
}

fn attr(ino: u64) -> FileAttr {
    let (uid, rdev, size, bytes_used) = Default::default();
    let [atime, mtime, ctime] = [Timestamp(0); 3];
    let (ino, file_type, mode, gid, nlink) = (Ino(ino), FileType::Directory, MODE, NO_GROUP, 1);
    convert::attr(&Attr {
        ino,
        file_type,
        mode,
        uid,
        gid,
        nlink,
        rdev,
        size,
        bytes_used,
        atime,
        mtime,
        ctime,
    })
}

pub fn send_entry(reply: ReplyEntry, INodeNo(dir): INodeNo) {
    reply.entry(&Duration::ZERO, &attr(blank_of(dir)), Generation(0));
}

pub fn send_attr(reply: ReplyAttr, INodeNo(blank): INodeNo) {
    reply.attr(&Duration::ZERO, &attr(blank));
}
