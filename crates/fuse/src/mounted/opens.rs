//! Handles, and an `open` that creates. Only a directory's handle has any state of its own.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use fuser::FileHandle;
use shoal_format::Ino;
use shoal_node::{Attr, Error, FileType, New, Result, SetAttr};

use super::Mounted;
use crate::control::Conversation;
use crate::listing::Listing;
use crate::owners::Asker;

/// In a handle: the file was opened with `O_SYNC` or `O_DSYNC`, which no `fcntl` can change.
const SYNCS: u64 = 1 << 63;
/// In a handle: the file was opened only for appending.
const APPENDS: u64 = 1 << 62;
/// In a handle: it could map the file for writing.
const STORES: u64 = 1 << 61;

#[derive(Default)]
pub struct OpenDir {
    pub listing: Listing,
    pub conversation: Conversation,
}

impl Mounted {
    fn next_handle(&self) -> u64 {
        self.last_handle.fetch_add(1, Ordering::Relaxed) + 1
    }

    pub(super) fn new_handle(&self, ino: Ino, flags: i32) -> FileHandle {
        // `O_SYNC` includes this bit.
        let mut handle = self.next_handle() | if flags & libc::O_DSYNC == 0 { 0 } else { SYNCS };
        if flags & (libc::O_APPEND | libc::O_ACCMODE) == libc::O_APPEND | libc::O_WRONLY {
            self.node.add_appender(ino);
            handle |= APPENDS;
        }
        if flags & libc::O_ACCMODE == libc::O_RDWR {
            self.node.add_writable(ino);
            handle |= STORES;
        }
        FileHandle(handle)
    }

    pub async fn open(&self, ino: Ino, flags: i32) -> Result<FileHandle> {
        self.node.open(ino).await?;
        let handle = self.new_handle(ino, flags);
        self.node.follow(ino).await;
        Ok(handle)
    }

    pub fn close(&self, ino: Ino, handle: FileHandle) {
        if handle.0 & APPENDS != 0 {
            self.node.remove_appender(ino);
        }
        if handle.0 & STORES != 0 {
            self.node.remove_writable(ino);
        }
        self.node.close(ino);
    }

    /// For a change that isn't a write. The kernel neither syncs after it nor passes the file's flags.
    pub(super) async fn sync_if_asked(&self, by: FileHandle) -> Result<()> {
        if by.0 & SYNCS == 0 { Ok(()) } else { self.node.sync().await }
    }

    /// The kernel has just found the name missing, but another node may have made it since.
    pub async fn create(
        &self,
        asker: Asker,
        dir: Ino,
        name: &[u8],
        new: New<'_>,
        flags: i32,
    ) -> Result<Attr> {
        loop {
            match self.node.create(dir, name, new).await {
                Err(Error::Exists) if flags & libc::O_EXCL == 0 => {}
                created => return created,
            }
            let found = match self.node.lookup(dir, name).await {
                Err(Error::NotFound) => continue,
                found => found?,
            };
            let ino = found.ino;
            match self.open_existing(found, asker, flags).await.inspect_err(|_| self.withhold(ino)) {
                Err(Error::NotFound) => {}
                opened => return opened,
            }
        }
    }

    /// The kernel takes this for a new file and checks no permissions. So we open only what the
    /// caller plainly may; "stale" makes the kernel look the name up again and decide for itself.
    async fn open_existing(&self, found: Attr, asker: Asker, flags: i32) -> Result<Attr> {
        let is_theirs = asker.uid == found.uid && found.mode & 0o600 == 0o600 || asker.is_root();
        if found.file_type != FileType::Regular || !is_theirs {
            return Err(Error::Stale);
        }
        self.node
            .open(found.ino)
            .await
            .map_err(|error| if error == Error::Stale { Error::NotFound } else { error })?;
        let opened = if flags & libc::O_TRUNC == 0 {
            // It may have grown before it was open.
            self.node
                .stat(found.ino)
                .await
                .map(|attr| Attr { keep_name_until: found.keep_name_until, ..attr })
        } else {
            self.node.set_attr(found.ino, SetAttr { size: Some(0), ..SetAttr::default() }).await
        };
        opened.inspect_err(|_| self.node.close(found.ino))
    }

    pub fn open_dir(&self) -> FileHandle {
        let handle = FileHandle(self.next_handle());
        self.dirs.lock().insert(handle.0, Arc::default());
        handle
    }

    pub fn close_dir(&self, handle: FileHandle) {
        self.dirs.lock().remove(&handle.0);
    }

    pub fn dir(&self, handle: FileHandle) -> Result<Arc<futures::lock::Mutex<OpenDir>>> {
        self.dirs.lock().get(&handle.0).cloned().ok_or(Error::NotDir)
    }
}
