//! A new file of any type: what its maker asks for, and what it inherits from its directory.

use bytes::Bytes;
use shoal_format::inode::{FileType, Inode};
use shoal_format::limits::MAX_SYMLINK;
use shoal_format::pieces::{PIECE_BYTES, TARGET_XATTR};
use shoal_format::quota::Label;

use super::File;
use super::attrs::SET_GID;
use super::xattrs::check_xattr;
use crate::Error;
use crate::txn::{Step, Txn};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Owner {
    pub uid: u32,
    pub gid: u32,
}

/// What to make.
#[derive(Debug, Clone, Copy)]
pub struct New<'a> {
    pub file_type: FileType,
    pub mode: u16,
    /// Taken off `mode`, unless the directory has a default ACL.
    pub umask: u16,
    pub owner: Owner,
    pub rdev: u32,
    /// Of a symbolic link.
    pub target: &'a [u8],
    /// Of a regular file, up to a mebibyte. With these and its attributes it appears whole or not at all.
    pub contents: &'a [u8],
    /// Extended attributes, tags among them, by name.
    pub xattrs: &'a [(&'a [u8], &'a [u8])],
    /// Leaves it open, as [`crate::Node::open`] would.
    pub open: bool,
}

impl<'a> New<'a> {
    pub fn of(file_type: FileType, mode: u16) -> Self {
        Self {
            file_type,
            mode,
            umask: 0,
            owner: Owner::default(),
            rdev: 0,
            target: &[],
            contents: &[],
            xattrs: &[],
            open: false,
        }
    }

    pub fn file(mode: u16) -> Self {
        Self::of(FileType::Regular, mode)
    }

    pub fn directory(mode: u16) -> Self {
        Self::of(FileType::Directory, mode)
    }

    pub fn symlink(target: &'a [u8]) -> Self {
        Self { target, ..Self::of(FileType::Symlink, 0o777) }
    }
}

impl File {
    /// A new inode in `parent`, not yet stored and with no entry. With no name it has no link.
    pub fn make(txn: &mut Txn, parent: &File, name: &[u8], new: &New) -> Step<File> {
        parent.check_names_mutable(txn)?;
        if new.target.len() > MAX_SYMLINK {
            return Err(Error::NameTooLong.into());
        }
        let mut file =
            File::new(txn.new_ino()?, Inode::new(new.file_type, new.mode & 0o7777, txn.wall_time()));
        (file.uid, file.gid, file.rdev) = (new.owner.uid, new.owner.gid, new.rdev);
        (file.parent, file.name) = (parent.ino, name.into());
        file.label = Label::within(parent.label.tree);
        file.nlink = if name.is_empty() { 0 } else { file.nlink };
        file.size = new.target.len() as u64;
        if new.target.len() <= PIECE_BYTES {
            file.inline = new.target.into();
        } else {
            file.put_xattr(txn, TARGET_XATTR, Some(new.target))?;
        }
        if parent.mode & SET_GID != 0 {
            file.gid = parent.gid;
            file.mode |= if file.is_dir() { SET_GID } else { 0 };
        }
        if new.file_type != FileType::Symlink {
            file.inherit_permissions(txn, parent, new.umask)?;
        }
        if !new.contents.is_empty() {
            file.check_regular()?;
            file.write(txn, 0, &Bytes::copy_from_slice(new.contents))?;
        }
        for (name, value) in new.xattrs {
            check_xattr(name, value)?;
            file.set_xattr(txn, name, Some(value))?;
        }
        if new.open {
            txn.open(file.ino)?;
        }
        txn.inodes += 1;
        Ok(file)
    }
}
