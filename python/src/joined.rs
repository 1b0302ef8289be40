//! A node's operations by path, on behalf of this process's user.

use std::sync::Arc;

use shoal_format::Ino;
use shoal_node::{Aim, Error, FileType, New, Node, Owner, Result};

use crate::text::Xattrs;

pub struct Joined {
    pub node: Node,
    pub owner: Owner,
    pub umask: u16,
}

impl Joined {
    fn owned<'a>(&self, new: New<'a>) -> New<'a> {
        New { owner: self.owner, umask: self.umask, ..new }
    }

    pub async fn create(&self, dir: Ino, name: &[u8], contents: &[u8], xattrs: &Xattrs) -> Result<()> {
        let new = New { contents, xattrs: &borrowed(xattrs), ..self.owned(New::file(0o666)) };
        self.node.create(dir, name, new).await.map(drop)
    }

    pub async fn create_unnamed(self: Arc<Self>, dir: Ino, xattrs: &Xattrs) -> Result<Open> {
        let new = New { xattrs: &borrowed(xattrs), ..self.owned(New::file(0o666)) };
        let ino = self.node.create_unnamed(dir, new).await?.ino;
        Ok(Open(self, ino))
    }

    /// Finds a directory, making it and those above it if need be.
    pub async fn make_directories(&self, path: &[u8]) -> Result<Ino> {
        let mut at = Ino::ROOT;
        for name in path.split(|&byte| byte == b'/').filter(|name| !matches!(*name, b"" | b".")) {
            let found = loop {
                match self.node.lookup(at, name).await {
                    Err(Error::NotFound) => {}
                    found => break found?,
                }
                match self.node.create(at, name, self.owned(New::directory(0o777))).await {
                    // Somebody else was quicker.
                    Err(Error::Exists) => {}
                    made => break made?,
                }
            };
            at = Some(found.ino).filter(|_| found.file_type == FileType::Directory).ok_or(Error::NotDir)?;
        }
        Ok(at)
    }

    /// On a mount it is the kernel that keeps tags off other kinds of file.
    pub async fn taggable(&self, path: &[u8], aim: Aim) -> Result<Ino> {
        let found = self.node.resolve_for(path, aim).await?;
        match found.file_type {
            FileType::Regular | FileType::Directory => Ok(found.ino),
            _ => Err(Error::Invalid("only files and directories have tags")),
        }
    }
}

/// Closed when dropped.
pub struct Open(pub Arc<Joined>, pub Ino);

impl Drop for Open {
    fn drop(&mut self) {
        self.0.node.close(self.1);
    }
}

/// The directories, and the last name.
pub fn split(path: &[u8]) -> (&[u8], &[u8]) {
    path.split_at(path.iter().rposition(|&byte| byte == b'/').map_or(0, |slash| slash + 1))
}

fn borrowed(xattrs: &Xattrs) -> Vec<(&[u8], &[u8])> {
    xattrs.iter().map(|(name, value)| (&name[..], &value[..])).collect()
}
