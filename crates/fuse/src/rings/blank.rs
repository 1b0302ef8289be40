//! The inode that placeholders are descriptors of. A system call that goes past the preloaded library must fail on one.
//!
//! The kernel asks for a file's attributes before it shows them or lets anybody in, so it is enough to refuse those.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::time::Duration;

use fuser::{Generation, INodeNo, ReplyEntry};
use shoal_format::{Ino, Timestamp};
use shoal_node::{Attr, FileType};
use shoal_ring::{BLANK_INO, BLANK_NAME};

use crate::convert;

pub const INODE: INodeNo = INodeNo(BLANK_INO);

pub fn is_name(name: &OsStr) -> bool {
    name.as_bytes() == BLANK_NAME
}

pub fn send(reply: ReplyEntry) {
    let (mode, uid, gid, rdev, size, bytes_used) = Default::default();
    let [atime, mtime, ctime] = [Timestamp(0); 3];
    let (ino, file_type, nlink) = (Ino(BLANK_INO), FileType::Regular, 1);
    let attr = Attr { ino, file_type, mode, uid, gid, nlink, rdev, size, bytes_used, atime, mtime, ctime };
    reply.entry(&Duration::ZERO, &convert::attr(&attr), Generation(0));
}
