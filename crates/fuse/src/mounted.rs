//! What a mount keeps between requests, and the answers that take more than a call on the node.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use fuser::{FileHandle, FopenFlags, Generation, INodeNo, ReplyAttr, ReplyCreate, ReplyEntry, ReplyOpen};
use parking_lot::Mutex;
use shoal_format::Ino;
use shoal_node::{Attr, Cached, Error, FileType, New, Node, Owner, Result, SetAttr};

use crate::control::{Conversation, Seats};
use crate::convert;
use crate::known::Known;
use crate::linger::Linger;
use crate::listing::Listing;
use crate::locks::Locks;
use crate::moves::Moves;
use crate::owners::Asker;
use crate::retries::Retries;
use crate::revoker::Revoker;
use crate::warden::Warden;

/// An answer written later than this after its timeouts were worked out may outlive its promise.
const LATE: Duration = Duration::from_millis(50);
/// Inode numbers are never reused.
const GENERATION: Generation = Generation(0);
/// Reads and writes pass by the kernel's cache.
const UNCACHED: FopenFlags = FopenFlags::FOPEN_DIRECT_IO;

pub struct Mounted {
    pub node: Node,
    revoker: Revoker,
    pub warden: Arc<Warden>,
    pub linger: Arc<Linger>,
    pub on_block_device: bool,
    dirs: Mutex<BTreeMap<u64, Arc<futures::lock::Mutex<OpenDir>>>>,
    pub at: PathBuf,
    pub known: Known,
    pub moves: Moves,
    pub retries: Retries,
    pub locks: Locks,
    pub seats: Seats,
    last_handle: AtomicU64,
}

#[derive(Default)]
pub struct OpenDir {
    pub listing: Listing,
    pub conversation: Conversation,
}

impl Mounted {
    pub fn new(
        node: Node,
        revoker: Revoker,
        warden: Arc<Warden>,
        linger: Arc<Linger>,
        at: &Path,
        on_block_device: bool,
    ) -> Self {
        let (dirs, known, moves, retries, locks, seats, last_handle) = Default::default();
        let at = at.to_owned();
        Self {
            node,
            revoker,
            warden,
            linger,
            on_block_device,
            dirs,
            at,
            known,
            moves,
            retries,
            locks,
            seats,
            last_handle,
        }
    }

    fn new_handle(&self) -> FileHandle {
        FileHandle(self.last_handle.fetch_add(1, Ordering::Relaxed) + 1)
    }

    /// Calls `send` with how long the kernel may keep `attr` and its name.
    fn promise(&self, attr: &Attr, place: Option<(INodeNo, &[u8])>, send: impl FnOnce(&Duration, &Duration)) {
        let now = self.node.env().now();
        send(&(attr.keep_until - now), &(attr.keep_name_until - now));
        // We may have been paused between those two lines.
        if self.node.env().now() - now > LATE {
            self.revoker.drop_late(Cached::Attributes(attr.ino));
            if let Some((dir, name)) = place.filter(|_| attr.file_type != FileType::Directory) {
                self.revoker.drop_late(Cached::Name { dir: Ino(dir.0), name: name.to_vec() });
            }
        }
    }

    pub async fn settle_moves(&self, asker: Asker) {
        if let Some(moved) = self.moves.settle(&self.node, &self.at, asker.thread).await {
            self.known.settled(moved);
        }
    }

    pub async fn lookup(&self, asker: Asker, dir: Ino, name: &[u8]) -> Result<Attr> {
        self.settle_moves(asker).await;
        let _under_way = self.moves.begin_lookup(self.node.env().now());
        let found = match name {
            // The kernel asks for the dots only to open a file handle, and for `.` of any type of file.
            b"." => return self.node.find(dir).await,
            b".." => return self.node.find(self.node.parent(dir).await?).await,
            _ => self.retries.lookup(&self.node, asker.thread, dir, name).await?,
        };
        if self.known.has_moved(&found, dir) {
            self.moves.note(asker.thread, found.ino, self.node.env().now());
            self.revoker.make_way(found.ino, dir);
            if self.known.is_beneath(dir, found.ino) {
                return Err(Error::Stale);
            }
        }
        Ok(found)
    }

    /// Answers from what is left of a file that is stale, if anything is.
    pub fn or_remains<T>(
        &self,
        outcome: Result<T>,
        ino: Ino,
        set: &SetAttr,
        answer: fn(Attr) -> Result<T>,
    ) -> Result<T> {
        match outcome {
            Err(Error::Stale) => {
                answer(self.known.remains(ino, set, self.node.env().wall_time()).ok_or(Error::Stale)?)
            }
            outcome => outcome,
        }
    }

    pub fn attr(&self, reply: ReplyAttr, attr: &Attr) {
        self.known.update(attr);
        self.promise(attr, None, |time, _| reply.attr(time, &convert::attr(attr)));
    }

    pub fn entry(&self, reply: ReplyEntry, dir: INodeNo, name: &[u8], attr: &Attr) {
        self.known.found(Ino(dir.0), name, attr);
        let send = |time: &_, name_time: &_| {
            reply.entry_with_ttls(time, name_time, &convert::attr(attr), GENERATION)
        };
        self.promise(attr, Some((dir, name)), send);
    }

    pub fn created(&self, reply: ReplyCreate, place: Option<(INodeNo, &[u8])>, attr: &Attr, flags: i32) {
        // A `FLUSH` is only for ending locks, and would be one request more for each file ingested.
        // Whoever makes a new file just to write it seldom locks it, and then `RELEASE` will do.
        let only_fills = flags & (libc::O_EXCL | libc::O_ACCMODE) == libc::O_EXCL | libc::O_WRONLY;
        let how = if only_fills { UNCACHED | FopenFlags::FOPEN_NOFLUSH } else { UNCACHED };
        self.promise(attr, place, |time, name_time| {
            reply.created_with_ttls(
                time,
                name_time,
                &convert::attr(attr),
                GENERATION,
                self.new_handle(),
                how,
            );
        });
    }

    /// The kernel has just found the name missing, but another node may have made it since.
    pub async fn create(&self, dir: Ino, name: &[u8], new: New<'_>, flags: i32) -> Result<Attr> {
        loop {
            match self.node.create(dir, name, new).await {
                Err(Error::Exists) if flags & libc::O_EXCL == 0 => {}
                created => return created,
            }
            match self.open_existing(dir, name, new.owner, flags).await {
                Err(Error::NotFound) => {}
                opened => return opened,
            }
        }
    }

    /// The kernel takes this for a new file and checks no permissions. So we open only what the
    /// caller plainly may; "stale" makes the kernel look the name up again and decide for itself.
    async fn open_existing(&self, dir: Ino, name: &[u8], caller: Owner, flags: i32) -> Result<Attr> {
        let found = self.node.lookup(dir, name).await?;
        let is_theirs = caller.uid == 0 || caller.uid == found.uid && found.mode & 0o600 == 0o600;
        if found.file_type != FileType::Regular || !is_theirs {
            return Err(Error::Stale);
        }
        self.node
            .open(found.ino)
            .await
            .map_err(|error| if error == Error::Stale { Error::NotFound } else { error })?;
        if flags & libc::O_TRUNC == 0 {
            return Ok(found);
        }
        let truncated = self.node.set_attr(found.ino, SetAttr { size: Some(0), ..SetAttr::default() }).await;
        truncated.inspect_err(|_| self.node.close(found.ino))
    }

    pub fn forget(&self, forgotten: impl Iterator<Item = (Ino, u64)> + Clone) {
        forgotten.clone().for_each(|(ino, count)| self.known.forget(ino, count));
        self.warden.forget(self.node.forget(forgotten).into_iter());
    }

    pub fn opened(&self, reply: ReplyOpen) {
        reply.opened(self.new_handle(), UNCACHED);
    }

    pub fn open_dir(&self) -> FileHandle {
        let handle = self.new_handle();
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
