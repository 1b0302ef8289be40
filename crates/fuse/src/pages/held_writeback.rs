//! Write-backs that we answer before the node has made them, because its lease is running out.
//!
//! To drop a dirty page the kernel writes it back, and waits. If that waited for the next lease, so
//! would the drop, and the clean pages behind it would go stale. So the data is held here instead.
//! The file's lock stays until it is written, so no other node sees the file without it, unless this node is
//! fenced. Then it has lost a change, and ends.
//!
//! Whatever the kernel asks afterwards waits for all that is held, so nothing on this node sees the file
//! without it, and no sync or unlock overtakes it. A failure is kept for the syncs that must report it.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Either, OptionFuture, Shared, select};
use parking_lot::Mutex;
use shoal_env::Lane;
use shoal_format::Ino;
use shoal_node::{Error, Node, Result};

use super::writeback_errors::Losses;
use crate::warden::Lease;

/// Resolves once a write-back, and all that were held before it, have been made or have failed.
type Done = Shared<oneshot::Receiver<()>>;

#[derive(Default)]
pub struct Held {
    last: Mutex<Option<Done>>,
    /// The kernel hasn't heard of these. Each stays until it forgets the file.
    failures: Mutex<BTreeMap<Ino, Error>>,
    pub losses: Losses,
}

impl Held {
    /// What a call that arrives now must wait for.
    pub fn last(&self) -> Option<Done> {
        let mut last = self.last.lock();
        last.take_if(|done| done.clone().now_or_never().is_some());
        last.clone()
    }

    /// [`Node::write_back`], except that it returns as soon as the lease closes. Its place is from [`crate::pages::Lent::queue_write`].
    /// It `is_copy` if the node itself has put these bytes into the twin.
    pub async fn write_back(
        self: &Arc<Self>,
        node: &Node,
        (ino, offset): (Ino, u64),
        (data, is_copy): (Bytes, bool),
        (before, making): (Option<oneshot::Receiver<()>>, oneshot::Sender<()>),
    ) -> Result<()> {
        let accepted = node.accept_write_back(ino).inspect_err(|why| self.losses.note(why))?;
        let (earlier, writer, held) = (self.last(), node.clone(), self.clone());
        let writing = async move {
            OptionFuture::from(earlier).await;
            OptionFuture::from(before).await;
            let _making = making;
            if is_copy {
                writer.note_copied(ino, offset..offset + data.len() as u64);
            }
            writer.write_back(accepted, offset, data).await.inspect_err(|why| held.losses.note(why))
        };
        let writing = match select(writing.boxed(), pin!(Lease::closing(node))).await {
            Either::Left((written, _)) => return written,
            Either::Right(((), writing)) => writing,
        };
        // Each has a task of its own: one that has begun may have a lock pinned, and must go on to use it.
        let (held, (finish, done)) = (self.clone(), oneshot::channel());
        let before = OptionFuture::from(self.last.lock().replace(done.shared()));
        let writer = node.clone();
        node.env().detach(Lane::Prompt, async move {
            if let Err(error) = writer.while_held(ino, writing).await {
                held.failures.lock().insert(ino, Error::StoreLost(error.into()));
            }
            before.await;
            let _ = finish.send(());
        });
        Ok(())
    }

    /// For a sync or a close of this file.
    pub fn check(&self, ino: Ino) -> Result<()> {
        self.failures.lock().get(&ino).cloned().map_or(Ok(()), Err)
    }

    /// For a sync of the whole mount.
    pub fn check_all(&self) -> Result<()> {
        self.losses.check_syncfs()?;
        self.failures.lock().values().next().cloned().map_or(Ok(()), Err)
    }

    pub fn forget(&self, inos: &[Ino]) {
        let mut failures = self.failures.lock();
        inos.iter().for_each(|ino| _ = failures.remove(ino));
    }
}
