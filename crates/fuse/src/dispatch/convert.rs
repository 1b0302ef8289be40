//! The node's types as `fuser`'s, and back.

use fuser::{Errno, FileAttr, INodeNo, Mode, RenameFlags, SetAttr, TimeOrNow, XattrFlags};
use shoal_format::Ino;
use shoal_node::{Attr, Error, Existing, FileType, New, Owner, Rename, SetTime, Whence};
use shoal_ring::BEST_IO_SIZE;

use crate::caller::identity::Asker;

const FILE_TYPES: [(FileType, fuser::FileType); 7] = [
    (FileType::Regular, fuser::FileType::RegularFile),
    (FileType::Directory, fuser::FileType::Directory),
    (FileType::Symlink, fuser::FileType::Symlink),
    (FileType::Fifo, fuser::FileType::NamedPipe),
    (FileType::Socket, fuser::FileType::Socket),
    (FileType::CharDevice, fuser::FileType::CharDevice),
    (FileType::BlockDevice, fuser::FileType::BlockDevice),
];

pub fn kind(file_type: FileType) -> fuser::FileType {
    FILE_TYPES.iter().find(|(ours, _)| *ours == file_type).expect("every type is listed").1
}

fn file_type(kind: fuser::FileType) -> FileType {
    FILE_TYPES.iter().find(|(_, theirs)| *theirs == kind).expect("every type is listed").0
}

pub fn ino(number: INodeNo) -> Ino {
    Ino(number.0)
}

pub fn owner(owner: fuser::Owner) -> Owner {
    Owner { uid: owner.uid, gid: owner.gid }
}

pub fn errno(error: &Error) -> Errno {
    Errno::from_i32(error.errno())
}

pub fn attr(attr: &Attr) -> FileAttr {
    FileAttr {
        ino: INodeNo(attr.ino.0),
        size: attr.size,
        blocks: attr.bytes_used / 512,
        atime: attr.atime.into(),
        mtime: attr.mtime.into(),
        ctime: attr.ctime.into(),
        crtime: std::time::UNIX_EPOCH,
        kind: kind(attr.file_type),
        perm: attr.mode,
        nlink: attr.nlink,
        uid: attr.uid,
        gid: attr.gid,
        rdev: attr.rdev,
        blksize: BEST_IO_SIZE,
        flags: 0,
    }
}

pub fn set_attr(set: SetAttr, drop_privileges: bool) -> shoal_node::SetAttr {
    let time = |time| match time {
        TimeOrNow::Now => SetTime::Now,
        TimeOrNow::SpecificTime(time) => SetTime::To(time.into()),
    };
    shoal_node::SetAttr {
        mode: set.mode.map(|mode| mode.bits()),
        uid: set.uid,
        gid: set.gid,
        size: set.size,
        atime: set.atime.map(time),
        mtime: set.mtime.map(time),
        drop_privileges,
    }
}

pub fn new(kind: fuser::FileType, mode: Mode, umask: Mode, maker: fuser::Owner) -> New<'static> {
    New { umask: umask.bits(), owner: owner(maker), ..New::of(file_type(kind), mode.bits()) }
}

/// `maker` is given for a whiteout.
pub fn rename(flags: RenameFlags, maker: Option<fuser::Owner>) -> Rename {
    let replace = !flags.contains(RenameFlags::RENAME_NOREPLACE);
    match maker.map(owner).unwrap_or_default() {
        _ if flags.contains(RenameFlags::RENAME_EXCHANGE) => Rename::Exchange,
        owner if flags.contains(RenameFlags::RENAME_WHITEOUT) => Rename::Whiteout { replace, owner },
        _ if replace => Rename::Replace,
        _ => Rename::NoReplace,
    }
}

pub fn existing(flags: XattrFlags) -> Existing {
    match flags {
        _ if flags.contains(XattrFlags::XATTR_CREATE) => Existing::Forbidden,
        _ if flags.contains(XattrFlags::XATTR_REPLACE) => Existing::Required,
        _ => Existing::Either,
    }
}

/// Those that `asker` may see, each ending in NUL.
pub fn xattr_names(names: &[Vec<u8>], asker: Asker) -> Vec<u8> {
    let visible =
        names.iter().filter(|name| !name.starts_with(b"trusted.") || asker.may_see_trusted_attributes());
    visible.flat_map(|name| name.iter().chain(&[0])).copied().collect()
}

pub fn whence(whence: fuser::Whence) -> Whence {
    if whence == fuser::Whence::Data { Whence::Data } else { Whence::Hole }
}

/// A regular file that nobody may use.
pub fn unknown_file(ino: Ino) -> FileAttr {
    let [atime, mtime, ctime, crtime] = [std::time::UNIX_EPOCH; 4];
    let (size, blocks, perm, uid, gid, rdev, blksize, flags) = Default::default();
    let (ino, kind, nlink) = (INodeNo(ino.0), fuser::FileType::RegularFile, 1);
    FileAttr {
        ino,
        size,
        blocks,
        atime,
        mtime,
        ctime,
        crtime,
        kind,
        perm,
        nlink,
        uid,
        gid,
        rdev,
        blksize,
        flags,
    }
}
