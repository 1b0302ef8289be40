//! A node's operations by path, on behalf of this process's user.

use std::sync::Arc;

use shoal_cluster::state_dir::node::Noting;
use shoal_format::Ino;
use shoal_format::tag::XATTR_PREFIX;
use shoal_node::{Aim, Error, Existing, FileType, New, Node, Owner, Result};

use crate::text::Xattrs;

pub struct Joined {
    pub node: Node,
    pub noting: Option<Noting>,
    pub owner: Owner,
    pub umask: u16,
}

impl Joined {
    pub async fn leave(&self) -> Result<()> {
        let left = self.node.leave().await;
        if let Some(noting) = &self.noting {
            noting.finish().await;
        }
        left
    }

    fn owned<'a>(&self, new: New<'a>) -> New<'a> {
        New { owner: self.owner, umask: self.umask, ..new }
    }

    /// The path is followed for each file, since another node may have moved the last one's directory.
    pub async fn create(&self, path: &[u8], contents: &[u8], xattrs: &Xattrs) -> Result<()> {
        let ((dirs, name), xattrs) = (split(path), &borrowed(xattrs));
        let create =
            |dir| self.node.create(dir, name, New { contents, xattrs, ..self.owned(New::file(0o666)) });
        follow(|| self.make_directories(dirs), create).await.map(drop)
    }

    pub async fn create_unnamed(self: Arc<Self>, dir: Ino, xattrs: &Xattrs) -> Result<Open> {
        let new = New { xattrs: &borrowed(xattrs), ..self.owned(New::file(0o666)) };
        let ino = self.node.create_unnamed(dir, new).await?.ino;
        Ok(Open(self, ino))
    }

    /// Finds a directory, making it and those above it if need be.
    pub async fn make_directories(&self, path: &[u8]) -> Result<Ino> {
        // A walk needs only the names, and not the directories' attributes. But it would follow `..`.
        if !path.split(|&byte| byte == b'/').any(|name| name == b"..") {
            match self.node.walk(Ino::ROOT, path, Aim::Pass).await {
                Err(Error::NotFound | Error::Stale) => {}
                found => return found,
            }
        }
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

    /// Keys and values.
    pub async fn tags(&self, ino: Ino) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
        let mut tags = Vec::new();
        for name in self.node.list_xattrs(ino).await? {
            let Some(key) = name.strip_prefix(XATTR_PREFIX) else { continue };
            match self.node.get_xattr(ino, &name).await {
                // It has just been removed.
                Err(Error::NoAttribute) => {}
                value => tags.push((key.to_vec(), value?)),
            }
        }
        Ok(tags)
    }

    /// A value of `None` removes the attribute, if it is there.
    pub async fn change(&self, ino: Ino, xattrs: &[(Vec<u8>, Option<Vec<u8>>)]) -> Result<()> {
        for (name, value) in xattrs {
            match value {
                Some(value) => self.node.set_xattr(ino, name, value, Existing::Either).await?,
                None => match self.node.remove_xattr(ino, name).await {
                    Err(Error::NoAttribute) => {}
                    removed => removed?,
                },
            }
        }
        Ok(())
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

/// Acts on the inode that a path leads to. If that is deleted meanwhile, another may have taken its name, which then
/// was never missing. So the path is followed again, for as long as it leads somewhere new.
pub async fn follow<T, F: Future<Output = Result<Ino>>, A: Future<Output = Result<T>>>(
    find: impl Fn() -> F,
    act: impl Fn(Ino) -> A,
) -> Result<T> {
    let mut gone = None;
    loop {
        let ino = find().await?;
        match act(ino).await {
            Err(Error::Stale) if gone.replace(ino) != Some(ino) => {}
            outcome => return outcome,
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
