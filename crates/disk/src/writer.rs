//! Writes metadata blocks into fresh space, in few and large requests.

use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use futures::future::{BoxFuture, try_join};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use shoal_format::block::Packed;
use shoal_format::limits::SECTOR;
use shoal_format::{DiskAddr, Extent, ExtentSet, Ptr, parity};

use crate::{Caching, Error, Result, Volume};

/// The most that one request writes.
const REQUEST_BYTES: u64 = 1 << 20;
/// The most that one writer has in flight. It is counted in bytes, because a merge that reuses holes writes each
/// page by itself, and eight pages for each round trip would be slow.
const BYTES_IN_FLIGHT: u64 = 8 * REQUEST_BYTES;

/// Where fresh space comes from. Whoever provides it takes back what an abandoned writer held.
#[async_trait::async_trait]
pub trait Space: Send + Sync {
    /// One extent of `least` to `most` bytes, both whole sectors.
    async fn take(&self, least: u64, most: u64) -> Result<Extent>;

    /// Returns part of what was taken, never written.
    fn give_back(&self, extent: Extent);

    /// The longest extent that there is to take, if blocks may be too long for it. One that can be split should be no longer.
    fn longest(&self) -> Option<u64> {
        None
    }
}

/// Space that is already the writer's own.
pub struct Area(Mutex<ExtentSet>);

impl Area {
    pub fn new(space: ExtentSet) -> Self {
        Self(Mutex::new(space))
    }

    /// Takes out all that hasn't been used.
    pub fn drain(&self) -> ExtentSet {
        std::mem::take(&mut self.0.lock())
    }
}

#[async_trait::async_trait]
impl Space for Area {
    async fn take(&self, least: u64, most: u64) -> Result<Extent> {
        let mut space = self.0.lock();
        let taken = space.iter().find(|extent| extent.len >= least).ok_or(Error::NoSpace)?.split_front(most);
        space.remove(taken);
        Ok(taken)
    }

    fn give_back(&self, extent: Extent) {
        self.0.lock().insert(extent);
    }

    fn longest(&self) -> Option<u64> {
        self.0.lock().iter().map(|extent| extent.len).max()
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Packing {
    /// Each block has sectors of its own, and so can be freed alone.
    Aligned,
    /// Blocks follow one another with no padding, and are freed together.
    Tight,
}

/// Writes that have been started. A flush covers those, so it needn't wait for their answers.
pub struct Writes {
    volume: Volume,
    /// Each gives its bytes.
    in_flight: FuturesUnordered<BoxFuture<'static, Result<u64>>>,
    bytes: u64,
}

impl Writes {
    pub fn new(volume: &Volume) -> Self {
        Self { volume: volume.clone(), in_flight: FuturesUnordered::new(), bytes: 0 }
    }

    /// Starts one more, and waits only if much is in flight. If this is dropped, the write has been
    /// started all the same, provided that the volume [was open there](Volume::is_open_at).
    pub async fn start(&mut self, addr: DiskAddr, parts: Vec<Bytes>) -> Result<()> {
        self.volume.reach(addr.disk()).await?;
        let volume = self.volume.clone();
        let bytes = parts.iter().map(|part| part.len() as u64).sum();
        let mut write = async move { volume.write_parts(addr, parts).await.map(|()| bytes) }.boxed();
        // Polling is what sends the request on its way.
        match futures::poll!(&mut write) {
            Poll::Ready(written) => _ = written?,
            Poll::Pending => {
                self.in_flight.push(write);
                self.bytes += bytes;
            }
        }
        while let Poll::Ready(Some(written)) = futures::poll!(self.in_flight.next()) {
            self.bytes -= written?;
        }
        while self.bytes >= BYTES_IN_FLIGHT
            && let Some(written) = self.in_flight.next().await
        {
            self.bytes -= written?;
        }
        Ok(())
    }

    /// Takes over another's.
    pub fn join(&mut self, other: Writes) {
        self.in_flight.extend(other.in_flight);
        self.bytes += other.bytes;
    }

    pub async fn finish(self) -> Result<()> {
        self.in_flight.map_ok(drop).try_collect().await
    }

    /// Makes them durable, with all else that was written through the volume.
    pub async fn flush(self) -> Result<()> {
        let volume = self.volume.clone();
        try_join(self.finish(), volume.flush()).await.map(drop)
    }
}

/// What became of a block that can be split.
pub enum Placed {
    At(Ptr),
    /// No free extent is long enough. It should be split into about so many.
    Nowhere {
        parts: usize,
    },
}

fn room_for(packed: &Packed, has_parity: bool) -> u64 {
    let len = packed.stored.len() as u64;
    if has_parity { len.next_multiple_of(SECTOR) + SECTOR } else { len }
}

/// Blocks as they are stored.
pub type Copies = Arc<Mutex<Vec<(Ptr, Bytes)>>>;

pub struct BlockWriter {
    volume: Volume,
    space: Arc<dyn Space>,
    packing: Packing,
    /// The extent being filled, and its contents so far.
    open: Option<Extent>,
    buffer: Vec<u8>,
    writes: Writes,
    used: ExtentSet,
    copies: Option<Copies>,
}

impl BlockWriter {
    pub fn new(volume: &Volume, space: Arc<dyn Space>, packing: Packing) -> Self {
        Self {
            volume: volume.clone(),
            space,
            packing,
            open: None,
            buffer: Vec::new(),
            writes: Writes::new(volume),
            used: ExtentSet::default(),
            copies: None,
        }
    }

    /// It also adds each block to `copies`, if there are any.
    #[must_use]
    pub fn copying_to(self, copies: Option<Copies>) -> Self {
        Self { copies, ..self }
    }

    pub fn volume(&self) -> &Volume {
        &self.volume
    }

    /// Adds a block. It can be read from the disk once [`BlockWriter::finish`] returns.
    pub async fn put(&mut self, contents: Bytes, caching: Caching) -> Result<Ptr> {
        self.put_with_digest(contents, None, caching).await
    }

    /// The same, with a digest that can be read by itself if the pointer says so.
    pub async fn put_with_digest(
        &mut self,
        contents: Bytes,
        digest: Option<&[u8]>,
        caching: Caching,
    ) -> Result<Ptr> {
        let packed = self.volume.id().pack(&contents, digest);
        self.put_packed(contents, packed, caching, false).await
    }

    /// The same, with [`parity`]. The packing must be aligned. `None` if no free extent is long enough for both.
    pub async fn put_with_parity(
        &mut self,
        contents: Bytes,
        digest: Option<&[u8]>,
        caching: Caching,
    ) -> Result<Option<Ptr>> {
        assert_eq!(self.packing, Packing::Aligned);
        let packed = self.volume.id().pack(&contents, digest);
        let len = room_for(&packed, true);
        if self.open_with_room(len).is_none() && !self.has_place_for(len) {
            return Ok(None);
        }
        match self.put_packed(contents, packed, caching, true).await {
            Err(Error::NoSpace) => Ok(None),
            put => put.map(Some),
        }
    }

    /// The same, for a block that the caller can split.
    pub async fn put_if_it_fits(
        &mut self,
        contents: Bytes,
        digest: Option<&[u8]>,
        caching: Caching,
    ) -> Result<Placed> {
        let packed = self.volume.id().pack(&contents, digest);
        let len = packed.stored.len() as u64;
        // With some slack, since the parts won't be equal, and will compress less well.
        let split_for = |longest: u64| Placed::Nowhere { parts: len.div_ceil(longest / 8 * 7) as usize };
        if len > SECTOR
            && self.open_with_room(len).is_none()
            && let Some(longest) = self.space.longest().filter(|longest| *longest < len)
        {
            return Ok(split_for(longest.max(SECTOR)));
        }
        match self.put_packed(contents, packed, caching, false).await {
            // Others share the space, and may have been quicker.
            Err(Error::NoSpace) if len > SECTOR => Ok(split_for(SECTOR)),
            put => put.map(Placed::At),
        }
    }

    /// As far as can be told, whether a block of `len` bytes would find a place.
    pub fn has_place_for(&self, len: u64) -> bool {
        self.space.longest().is_none_or(|longest| len <= longest)
    }

    fn open_with_room(&self, len: u64) -> Option<Extent> {
        self.open.filter(|extent| self.buffer.len() as u64 + len <= extent.len)
    }

    async fn put_packed(
        &mut self,
        contents: Bytes,
        packed: Packed,
        caching: Caching,
        has_parity: bool,
    ) -> Result<Ptr> {
        let len = room_for(&packed, has_parity);
        let extent = match self.open_with_room(len) {
            Some(extent) => extent,
            None => {
                self.close().await?;
                let least = len.next_multiple_of(SECTOR);
                *self.open.insert(self.space.take(least, REQUEST_BYTES).await?)
            }
        };
        let offset = self.buffer.len();
        let ptr =
            Ptr { has_parity, ..self.volume.id().point_to_packed(extent.start + offset as u64, &packed) };
        self.buffer.extend_from_slice(&packed.stored);
        if self.packing == Packing::Aligned {
            self.pad();
        }
        if has_parity {
            self.buffer.extend(parity::of(&self.buffer[offset..]));
        }
        if caching == Caching::Keep {
            self.volume.remember(ptr, contents);
        }
        if let Some(copies) = &self.copies {
            copies.lock().push((ptr, packed.stored.into()));
        }
        Ok(ptr)
    }

    /// Waits for all writes, without flushing them, and gives the space that they took.
    pub async fn finish(self) -> Result<ExtentSet> {
        let (used, writes) = self.send().await?;
        writes.finish().await.map(|()| used)
    }

    /// The same, but the waiting is left to the caller.
    pub async fn send(mut self) -> Result<(ExtentSet, Writes)> {
        self.close().await?;
        Ok((self.used, self.writes))
    }

    fn pad(&mut self) {
        self.buffer.resize(self.buffer.len().next_multiple_of(SECTOR as usize), 0);
    }

    /// Starts writing the open extent, and gives back what is left of it.
    async fn close(&mut self) -> Result<()> {
        let Some(mut rest) = self.open.take() else { return Ok(()) };
        self.pad();
        let filled = rest.split_front(self.buffer.len() as u64);
        if rest.len > 0 {
            self.space.give_back(rest);
        }
        self.used.insert(filled);
        self.writes.start(filled.start, vec![std::mem::take(&mut self.buffer).into()]).await
    }
}
