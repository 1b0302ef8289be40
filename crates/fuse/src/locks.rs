//! The kernel's side of `flock` and `fcntl` locks: when they end, and how a wait is interrupted.
//!
//! A process's locks end when it closes any descriptor of the file, which is a `FLUSH` that names
//! it. The locks of an open file description end at its `RELEASE`, but the kernel doesn't say which
//! `fcntl` locks are of that kind. So a `RELEASE` ends the locks of whichever owners last locked
//! through that handle and haven't flushed since.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use fuser::{FileHandle, INodeNo, LockType, ReplyLock, RequestId};
use futures::channel::oneshot;
use futures::future::try_join_all;
use parking_lot::Mutex;
use shoal_format::Ino;
use shoal_node::{Family, FileLock, LockOwner, Node, Result};

use crate::unflushed::Unflushed;

#[derive(Default)]
pub struct Locks {
    pub unflushed: Unflushed,
    handles: Mutex<BTreeMap<LockOwner, FileHandle>>,
    /// Dropping the sender interrupts the wait.
    waits: Mutex<BTreeMap<u64, oneshot::Sender<()>>>,
}

pub fn owner(file: INodeNo, family: Family, fuser::LockOwner(id): fuser::LockOwner) -> LockOwner {
    LockOwner { ino: Ino(file.0), family, id }
}

/// A lock as the kernel asks for it, with its last byte included.
pub fn lock(owner: LockOwner, pid: u32, bytes: RangeInclusive<u64>, kind: LockType) -> FileLock {
    let bytes = *bytes.start()..bytes.end().saturating_add(1);
    FileLock { owner, pid, bytes, exclusive: kind == LockType::Write }
}

pub fn send_conflict(reply: ReplyLock, found: Option<FileLock>, asked: RangeInclusive<u64>) {
    match found {
        Some(FileLock { bytes, exclusive, pid, .. }) => {
            let kind = if exclusive { LockType::Write } else { LockType::Read };
            reply.locked(bytes.start, bytes.end - 1, kind, pid)
        }
        None => reply.locked(*asked.start(), *asked.end(), LockType::Unlock, 0),
    }
}

impl Locks {
    /// `wait` is the request, if it may wait.
    pub async fn set(
        &self,
        node: &Node,
        lock: FileLock,
        kind: LockType,
        (thread, by): (u32, FileHandle),
        wait: Option<RequestId>,
    ) -> Result<()> {
        let owner = lock.owner;
        if kind == LockType::Unlock {
            return node.unlock(owner, lock.bytes).await;
        }
        // A wait must be known from the start, or its interrupt could be missed.
        let (waiting, interrupted) = oneshot::channel();
        wait.map(|RequestId(request)| self.waits.lock().insert(request, waiting));
        let taking = async {
            if owner.family == Family::Fcntl {
                self.unflushed.check_lock(node, thread, owner.ino).await?;
            }
            match wait {
                Some(_) => node.lock(lock, async { _ = interrupted.await }).await,
                None => node.try_lock(lock).await,
            }
        };
        let taken = taking.await;
        wait.map(|RequestId(request)| self.waits.lock().remove(&request));
        taken?;
        self.handles.lock().insert(owner, by);
        node.catch_up().await
    }

    pub fn interrupt(&self, RequestId(request): RequestId) {
        self.waits.lock().remove(&request);
    }

    pub async fn flush(&self, node: &Node, process: LockOwner) -> Result<()> {
        self.handles.lock().remove(&process);
        node.unlock(process, FileLock::WHOLE_FILE).await
    }

    pub async fn release(&self, node: &Node, ino: Ino, handle: FileHandle) -> Result<()> {
        let of_file = LockOwner { ino, family: Family::Flock, id: 0 }..=LockOwner {
            ino,
            family: Family::Fcntl,
            id: u64::MAX,
        };
        let owners: Vec<_> = self.handles.lock().extract_if(of_file, |_, by| *by == handle).collect();
        if !owners.is_empty() {
            let unlocks = owners.into_iter().map(|(owner, _)| node.unlock(owner, FileLock::WHOLE_FILE));
            try_join_all(unlocks).await?;
        }
        Ok(())
    }
}
