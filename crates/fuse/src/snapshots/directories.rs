//! Open directories of snapshots. Their names never change, so an offset is just a count.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;

use fuser::{FileHandle, FileType, INodeNo, ReplyDirectory};
use parking_lot::Mutex;
use shoal_format::Ino;
use shoal_node::{Error, Result};

use super::{DIRECTORY, Located, Prefix, Snapshots};
use crate::dispatch::convert;
use crate::ioctl::Conversation;

/// The most names in one reply.
const BATCH: usize = 256;
/// The offset after `.` and `..`.
const DOTS: u64 = 2;

type Shared = Arc<futures::lock::Mutex<Directory>>;

/// By their handles.
#[derive(Default)]
pub struct Directories(Mutex<HashMap<u64, Shared>>);

#[derive(Default)]
pub struct Directory {
    /// Where it began and ended: after how many names, and which. The kernel may have had room for only some.
    last_reply: [(u64, Vec<u8>); 2],
    pub conversation: Conversation,
}

impl Directories {
    pub fn open(&self, handle: FileHandle) {
        self.0.lock().insert(handle.0, Arc::default());
    }

    pub fn get(&self, handle: FileHandle) -> Result<Shared> {
        self.0.lock().get(&handle.0).cloned().ok_or(Error::NotDir)
    }

    pub fn close(&self, handle: FileHandle) {
        let closed = self.0.lock().remove(&handle.0);
        drop(closed);
    }
}

impl Snapshots {
    pub(super) async fn read_dir(
        &self,
        thread: u32,
        dir: Ino,
        handle: FileHandle,
        offset: u64,
        reply: &mut ReplyDirectory,
    ) -> Result<()> {
        // True once the reply is full.
        let mut add = |ino: Ino, next: u64, kind, name: &[u8]| {
            next > offset && reply.add(INodeNo(ino.0), next, kind, OsStr::from_bytes(name))
        };
        if add(dir, 1, FileType::Directory, b".") {
            return Ok(());
        }
        if dir == DIRECTORY {
            let mut is_full = add(Ino::ROOT, DOTS, FileType::Directory, b"..");
            let all = self.mounted.node.known_snapshots().await?;
            self.mounted.note_listed(thread, (dir, handle), all.iter().map(|it| &it.name));
            for snapshot in &*all {
                let (root, next) = (Prefix::of(snapshot.id).join(Ino::ROOT)?, DOTS + snapshot.id.0);
                is_full = is_full || add(root, next, FileType::Directory, snapshot.name.as_bytes());
            }
            return Ok(());
        }

        let Located { id, view, ino } = self.locate(dir).await?;
        let prefix = Prefix::of(id);
        let parent = if ino == Ino::ROOT { DIRECTORY } else { prefix.join(view.parent(ino).await?)? };
        if add(parent, DOTS, FileType::Directory, b"..") {
            return Ok(());
        }
        let (directory, position) = (self.directories.get(handle)?, offset.saturating_sub(DOTS));
        let [first, last] = &mut directory.lock().await.last_reply;
        loop {
            let known = [&*last, &*first].into_iter().find(|(at, _)| *at <= position).cloned();
            *first = known.unwrap_or_default();
            let after = Some(&first.1[..]).filter(|name| !name.is_empty());
            let names = view.list(&mut Default::default(), ino, after, BATCH).await?;
            let is_enough = names.is_empty() || first.0 + names.len() as u64 > position;
            for (count, (name, entry)) in (first.0 + 1..).zip(names) {
                if add(prefix.join(entry.ino)?, DOTS + count, convert::kind(entry.file_type), &name) {
                    break;
                }
                *last = (count, name);
            }
            if is_enough {
                return Ok(());
            }
            shoal_env::yield_now().await;
        }
    }
}
