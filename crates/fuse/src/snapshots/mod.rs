//! `.snapshots`, and all beneath it.
//!
//! Requests for these inodes (`numbers`) are taken out (`router`) before the rest of the mount sees them. Nothing here
//! ever changes, so none of its care for what the kernel keeps is needed: the kernel may keep attributes and pages.
//! Names are asked for at each use, since a snapshot can be deleted, and callers differ in their `rights`.

mod directories;
mod manage;
mod numbers;
mod rights;
mod router;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use fuser::{FileAttr, Generation, ReplyEntry};
use parking_lot::Mutex;
use shoal_format::snapshot::Problem;
use shoal_format::{Ino, SnapshotId, snapshot};
use shoal_node::{Attr, Error, Node, Result};

use self::directories::Directories;
pub use self::manage::{create_snapshot, delete_snapshot, is_snapshot_of_copy, snapshots};
use self::numbers::{DIRECTORY, InUse};
pub use self::numbers::{HOOK, Prefix, is_ours as is_in_snapshots};
pub use self::router::Router;
use crate::caller::identity::Asker;
use crate::dispatch::convert;
use crate::ops::Mounted;
use crate::ops::nfs::Substitute;

/// For how long the kernel may go by what it was told. Only that of a deleted snapshot ever runs out to any purpose.
const KEPT_FOR: &Duration = &Duration::from_secs(60);
/// For the kernel to tell us of all the inodes that it has dropped.
const FORGETTING: Duration = Duration::from_secs(5);

struct Snapshots {
    mounted: Arc<Mounted>,
    in_use: InUse,
    /// The name under which each was last looked up.
    names: Mutex<HashMap<Prefix, Vec<u8>>>,
    directories: Directories,
}

/// A file of a snapshot.
struct Located {
    id: SnapshotId,
    view: Node,
    ino: Ino,
}

impl Located {
    fn show(&self, attr: Attr) -> Result<FileAttr> {
        Ok(convert::attr(&Attr { ino: Prefix::of(self.id).join(attr.ino)?, ..attr }))
    }
}

fn kept_for(ino: Ino) -> Duration {
    if ino == DIRECTORY { Duration::ZERO } else { *KEPT_FOR }
}

/// Its times are now, as a busy directory's are. An NFS client keeps a listing for as long as they stay the same.
fn attr_of_directory() -> FileAttr {
    let [mtime, ctime] = [std::time::SystemTime::now(); 2];
    FileAttr {
        mtime,
        ctime,
        kind: fuser::FileType::Directory,
        perm: 0o555,
        ..convert::unknown_file(DIRECTORY)
    }
}

/// Answers a lookup of `.snapshots` that has found no file. None can be given that name.
pub fn send_directory(reply: ReplyEntry) {
    reply.entry_with_ttls(
        &Duration::ZERO,
        KEPT_FOR,
        &attr_of_directory(),
        crate::mount::generation::of(DIRECTORY),
    );
}

/// For a search from `top`: what its hits' numbers get, and that directory's own number.
pub fn split_top(top: Ino) -> Result<(Prefix, Ino)> {
    const WHICH: Error = Error::Invalid("name one snapshot, as in .snapshots/NAME");
    if top == DIRECTORY { Err(WHICH) } else { Ok(Prefix::split(top)) }
}

impl Snapshots {
    async fn locate(&self, ino: Ino) -> Result<Located> {
        let (node, (prefix, ino)) = (&self.mounted.node, Prefix::split(ino));
        let id = match self.in_use.snapshot(prefix) {
            Some(id) => id,
            // By a file handle. The kernel will compare its generation.
            None => {
                let all = node.known_snapshots().await?;
                all.iter().map(|it| it.id).find(|id| Prefix::of(*id) == prefix).ok_or(Error::Stale)?
            }
        };
        Ok(Located { id, view: node.open_snapshot(id).await?, ino })
    }

    async fn root_of(&self, name: &[u8]) -> Result<Located> {
        let node = &self.mounted.node;
        let found =
            node.known_snapshots().await?.iter().find(|it| it.name.as_bytes() == name).map(|it| it.id);
        let id = found.ok_or(Error::NotFound)?;
        self.free_numbers_for(id, name).await;
        Ok(Located { id, view: node.open_snapshot(id).await?, ino: Ino::ROOT })
    }

    /// Has the kernel forget a deleted snapshot whose inode numbers `id` now has. It keeps any file that is still in use.
    async fn free_numbers_for(&self, id: SnapshotId, name: &[u8]) {
        let (env, prefix) = (self.mounted.node.env(), Prefix::of(id));
        let is_taken = || self.in_use.snapshot(prefix).is_some_and(|owner| owner != id);
        let former = self.names.lock().insert(prefix, name.to_vec());
        if let Some(former) = former.filter(|former| former != name && is_taken()) {
            // The kernel learns that the name is gone, and drops all that is beneath it.
            let path = [snapshot::DIRECTORY.as_bytes(), &former].join(&b'/');
            self.mounted.look_up_own(Ino::ROOT, path).await;
        }
        let until = env.now() + FORGETTING;
        while is_taken() && env.now() < until {
            env.sleep(FORGETTING / 1000).await;
        }
    }

    /// On a mount for NFS, a snapshot that is deleted between its listing and its lookup has a substitute.
    async fn look_up_listed(
        &self,
        asker: Asker,
        dir: Ino,
        name: &[u8],
    ) -> Result<Result<(FileAttr, Generation), Substitute>> {
        let is_ghost = self.mounted.is_ghost(asker.thread, (dir, name));
        match if is_ghost { Err(Error::NotFound) } else { self.lookup(asker, dir, name).await } {
            Err(error @ (Error::NotFound | Error::Stale | Error::Snapshot(Problem::Deleted))) => self
                .mounted
                .substitute(asker.thread, (dir, name), &Err(Error::NotFound))
                .await
                .map(Err)
                .ok_or(error),
            found => found.map(Ok),
        }
    }

    async fn lookup(&self, asker: Asker, dir: Ino, name: &[u8]) -> Result<(FileAttr, Generation)> {
        let (from, name) = match (dir, name) {
            (DIRECTORY, b".") => return Ok((attr_of_directory(), crate::mount::generation::of(DIRECTORY))),
            (DIRECTORY, name) => (self.root_of(name).await?, &b"."[..]),
            _ => (self.locate(dir).await?, name),
        };
        let Located { id, ref view, ino } = from;
        let found = match name {
            b".." if ino == Ino::ROOT => {
                return Ok((attr_of_directory(), crate::mount::generation::of(DIRECTORY)));
            }
            b".." => view.find(view.parent(ino).await?).await?,
            b"." => view.find(ino).await?,
            _ => {
                let found = view.lookup(ino, name).await?;
                self.check_lookup(asker, &from, name, &found).await.map(|()| found)?
            }
        };
        let shown = from.show(self.disarm(found))?;
        let all = self.mounted.node.known_snapshots().await?;
        let place = all.binary_search_by_key(&id, |it| it.id).map_err(|_| Problem::Deleted)?;
        self.in_use.count_lookup(id).map(|()| (shown, crate::mount::generation::in_snapshot(&all[place])))
    }

    async fn attr(&self, ino: Ino) -> Result<FileAttr> {
        if ino == DIRECTORY {
            return Ok(attr_of_directory());
        }
        let file = self.locate(ino).await?;
        file.show(self.disarm(file.view.stat(file.ino).await?))
    }

    async fn is_immutable(&self, ino: Ino) -> Result<bool> {
        if ino == DIRECTORY {
            return Ok(false);
        }
        let Located { view, ino, .. } = self.locate(ino).await?;
        view.is_immutable(ino).await
    }

    async fn xattr(&self, ino: Ino, name: &[u8]) -> Result<Vec<u8>> {
        if ino == DIRECTORY {
            return Err(Error::NoAttribute);
        }
        let Located { view, ino, .. } = self.locate(ino).await?;
        view.get_xattr(ino, name).await
    }

    async fn xattr_names(&self, ino: Ino) -> Result<Vec<Vec<u8>>> {
        if ino == DIRECTORY {
            return Ok(Vec::new());
        }
        let Located { view, ino, .. } = self.locate(ino).await?;
        view.list_xattrs(ino).await
    }
}
