//! Fetches chunks, and checks them. Nothing from a bucket reaches a file or a reader in any other way.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::future::Shared;
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use shoal_env::{Bucket, Env, Lane, Task, Unread};
use shoal_format::Ino;
use shoal_format::block::VolumeId;
use shoal_format::cold::{CHUNK_BYTES, Chunk, Neighbours};
use tokio::sync::Semaphore;

use crate::state::Core;
use crate::{Error, Result};

/// A file that is read in order has so many chunks on their way.
pub const CHUNKS_AHEAD: usize = 8;
const KEPT_CHUNKS: usize = 64;
/// Each is in memory twice while it is verified.
pub const OBJECTS_AT_ONCE: usize = 6;
/// Of all the files that are being staged, whoever asked.
const STAGED_CHUNKS_AT_ONCE: usize = 64;

/// A node's way to the bucket, which its snapshots share.
pub struct Tier {
    env: Env,
    pub(super) bucket: Arc<dyn Bucket>,
    pub(super) volume: VolumeId,
    pub(super) origin: u32,
    pub(super) uploads: Semaphore,
    pub(super) downloads: Semaphore,
    /// How many fetches have failed as any other would have.
    pub(super) outages: Arc<AtomicU64>,
    pub(super) arrivals: super::stage::Arrivals,
    /// For files that are read without being staged. The last to be used is last.
    recent: Mutex<VecDeque<(Chunk, Fetch)>>,
}

type Fetch = Shared<Task<Result<Bytes>>>;

fn unreadable(why: String) -> Error {
    tracing::warn!("a released file can't be read: {why}");
    Error::Cold(why)
}

fn verified(stored: &Result<Bytes>, verify: impl Fn(&[u8]) -> Result<&[u8], String>) -> Result<Bytes> {
    let stored = stored.clone()?;
    Ok(stored.slice_ref(verify(&stored).map_err(unreadable)?))
}

impl Tier {
    pub(super) fn new(core: &Core, bucket: Arc<dyn Bucket>, origin: &[u8]) -> Self {
        let copy = core.volume.arbiter().copy().map_or(0, |copy| copy.id);
        Self {
            env: core.env.clone(),
            bucket,
            volume: core.volume.id(),
            origin: core.volume.id().checksum(&[&copy.to_le_bytes(), origin].concat()) as u32,
            uploads: Semaphore::new(OBJECTS_AT_ONCE),
            downloads: Semaphore::new(STAGED_CHUNKS_AT_ONCE),
            outages: Arc::default(),
            arrivals: Default::default(),
            recent: Mutex::default(),
        }
    }

    pub(super) fn fetch(&self, chunk: Chunk) -> Task<Result<Bytes>> {
        let (volume, (name, bytes)) = (self.volume, chunk.place(self.volume));
        let reading = self.get(name, bytes);
        self.env
            .start(Lane::Bulk, async move { verified(&reading.await, |stored| chunk.verify(volume, stored)) })
    }

    /// The data of each, by one request.
    pub(super) fn fetch_together(&self, group: Neighbours) -> Task<Vec<(Ino, Chunk, Result<Bytes>)>> {
        let (volume, reading) = (self.volume, self.get(group.object.clone(), group.bytes.clone()));
        self.env.start(Lane::Bulk, async move {
            let stored = reading.await;
            let each = |&(ino, chunk): &(Ino, Chunk)| {
                (ino, chunk, verified(&stored, |stored| group.verify(volume, chunk, stored)))
            };
            group.chunks.iter().map(each).collect()
        })
    }

    fn get(&self, name: String, bytes: Range<u64>) -> impl Future<Output = Result<Bytes>> + use<> {
        let (bucket, outages) = (self.bucket.clone(), self.outages.clone());
        async move {
            let stored = bucket.get_any_version(name.clone(), bytes).await.map(|(stored, is_deleted)| {
                if is_deleted {
                    tracing::warn!("the object {name} was read from its deleted version; run `shoal check`");
                }
                stored
            });
            outages.fetch_add(matches!(stored, Err(Unread::NoBucket(_))).into(), Relaxed);
            stored.map_err(|why| unreadable(why.into()))
        }
    }

    /// Also says whether it had been asked for before.
    fn fetch_through_cache(&self, chunk: Chunk) -> (Fetch, bool) {
        let recent = &mut *self.recent.lock();
        let known = recent.iter().position(|(held, _)| *held == chunk).and_then(|at| recent.remove(at));
        let was_known = known.is_some();
        let fetch = known.map_or_else(|| self.fetch(chunk).shared(), |(_, fetch)| fetch);
        recent.push_back((chunk, fetch.clone()));
        recent.drain(..recent.len().saturating_sub(KEPT_CHUNKS));
        (fetch, was_known)
    }

    async fn read(&self, chunk: Chunk) -> (Chunk, Result<Bytes>) {
        let bytes = chunk.bytes();
        let precedes = |other: &Chunk| other.replica == chunk.replica && other.bytes().end == bytes.start;
        if self.recent.lock().iter().any(|(other, _)| precedes(other)) {
            let ahead = chunk.replica.chunks(bytes.end..bytes.start + CHUNKS_AHEAD as u64 * CHUNK_BYTES);
            ahead.filter(|later| *later != chunk).for_each(|later| drop(self.fetch_through_cache(later)));
        }
        loop {
            let (fetch, was_known) = self.fetch_through_cache(chunk);
            let fetched = fetch.await;
            if fetched.is_err() {
                self.recent.lock().retain(|(held, _)| *held != chunk);
            }
            // An earlier failure may be long over.
            if fetched.is_ok() || !was_known {
                return (chunk, fetched);
            }
        }
    }
}

impl Core {
    pub async fn read_chunks(&self, chunks: Vec<Chunk>) -> Result<Vec<(Chunk, Result<Bytes>)>> {
        let tier = self.tier()?;
        Ok(stream::iter(chunks).map(|chunk| tier.read(chunk)).buffered(CHUNKS_AHEAD).collect().await)
    }
}
