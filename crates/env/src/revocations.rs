//! The machine keys that this process knows to be revoked, and the end of their connections.
//!
//! A connection that a machine's key has opened is checked at each read and write. So no protocol has to look for revoked
//! peers itself, and none can forget to.

use std::any::Any;
use std::collections::BTreeSet;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::task::{Context, Poll};

use parking_lot::Mutex;
use shoal_format::machine_keys::KeyId;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::{Env, Side, Signal, Stream};

/// It only grows, so its count tells whether it has changed.
#[derive(Default)]
pub struct Revocations {
    keys: Mutex<BTreeSet<KeyId>>,
    count: AtomicUsize,
    grown: Signal,
}

impl Revocations {
    pub fn add(&self, more: impl IntoIterator<Item = KeyId>) {
        let mut keys = self.keys.lock();
        keys.extend(more);
        if self.count.swap(keys.len(), SeqCst) < keys.len() {
            drop(keys);
            self.grown.raise();
        }
    }

    /// The cluster's key is `None`, and is never revoked.
    pub fn has(&self, key: Option<KeyId>) -> bool {
        key.is_some_and(|key| self.keys.lock().contains(&key))
    }

    pub fn all(&self) -> Vec<KeyId> {
        self.keys.lock().iter().copied().collect()
    }

    pub fn count(&self) -> usize {
        self.count.load(SeqCst)
    }

    pub async fn until_more_than(&self, count: usize) {
        self.grown.when(|| self.count.load(SeqCst) > count).await;
    }
}

impl Env {
    /// [`Host::authenticate`](crate::Host::authenticate), for as long as the peer's key is valid.
    pub async fn secure(&self, stream: Stream, side: Side) -> io::Result<Stream> {
        let (stream, key) = self.authenticate(stream, side).await?;
        if self.revocations().has(key) { Err(revoked()) } else { Ok(self.until_revoked(stream, key)) }
    }

    pub fn until_revoked(&self, stream: Stream, key: Option<KeyId>) -> Stream {
        match key {
            Some(key) => Box::new(Revocable { stream, key, list: self.revocations().clone(), checked: 0 }),
            None => stream,
        }
    }

    /// Whether this process has heard that its own key is.
    pub fn is_revoked(&self) -> bool {
        self.revocations().has(self.own_key())
    }
}

/// For a stream that [`Env::secure`] has returned. `None` unless the peer has a machine's key.
pub fn peer_key(stream: &Stream) -> Option<KeyId> {
    (&**stream as &dyn Any).downcast_ref::<Revocable>().map(|stream| stream.key)
}

fn revoked() -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, "the other end's key has been revoked")
}

struct Revocable {
    stream: Stream,
    key: KeyId,
    list: Arc<Revocations>,
    /// The list lacked the key when it was this long.
    checked: usize,
}

impl Revocable {
    fn stream(&mut self) -> io::Result<Pin<&mut Stream>> {
        let count = self.list.count.load(SeqCst);
        if count > self.checked && self.list.has(Some(self.key)) {
            return Err(revoked());
        }
        self.checked = count;
        Ok(Pin::new(&mut self.stream))
    }
}

impl AsyncRead for Revocable {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, room: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.stream()?.poll_read(cx, room)
    }
}

crate::socket::write_to_stream!(Revocable);
