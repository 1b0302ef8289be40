//! Keeps distant disks busy, with few and large requests.
//!
//! What a merge or a compaction wrote together lies together, so blocks that adjoin are read as one.
//! They stay as they were stored until their turn comes, which keeps a deep read-ahead small.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use shoal_disk::{Access, Caching, Device, Disk, Error, Result, Volume};
use shoal_env::{Env, Lane};
use shoal_format::limits::{MIN_LOG_EXTENT, SECTOR};
use shoal_format::page::Page;
use shoal_format::parity::{self, Condition};
use shoal_format::superblock::Signpost;
use shoal_format::{Malformed, Ptr, block, outlines};

/// The blocks of one batch take about this much of the disk.
const BATCH_BYTES: u64 = 512 << 10;
/// Batches in flight for one series. They take ten times as long to check as to fetch from 2 ms away.
const BATCHES: usize = 4;
/// Likewise for single blocks that go through the cache.
const SINGLES: usize = 16;

pub struct Block {
    pub contents: Bytes,
    /// One of its sectors is bad, and its parity makes up for that.
    pub is_worn: bool,
}

/// Metadata blocks, in order. Those that go through the cache never count as worn.
pub fn blocks(volume: &Volume, ptrs: Vec<Ptr>, caching: Caching) -> BoxStream<'_, Result<Block>> {
    if caching == Caching::Keep {
        let read = stream::iter(ptrs).map(move |ptr| volume.read_block(ptr, caching)).buffered(SINGLES);
        return read.map_ok(|contents| Block { contents, is_worn: false }).boxed();
    }
    let (mut batches, mut room) = (Vec::<Vec<Ptr>>::new(), 0u64);
    for ptr in ptrs {
        if room == 0 {
            batches.push(Vec::new());
            room = BATCH_BYTES;
        }
        batches.last_mut().expect("there is one with room").push(ptr);
        room = room.saturating_sub(u64::from(ptr.len).max(SECTOR));
    }
    let read = move |batch: Vec<Ptr>| async move {
        let stored = stored(volume, &batch).await?;
        let open = move |(ptr, stored): (Ptr, Result<Bytes, Malformed>)| unpack(volume, ptr, stored?);
        Ok::<_, Error>(stream::iter(batch.into_iter().zip(stored).map(open)))
    };
    stream::iter(batches).map(read).buffered(BATCHES).try_flatten().boxed()
}

/// Searches believe a leaf's digest without reading the leaf, so the two must agree.
fn unpack(volume: &Volume, ptr: Ptr, mut stored: Bytes) -> Result<Block> {
    let mut is_worn = false;
    if ptr.has_parity {
        let mut sectors = stored.to_vec();
        is_worn = parity::restore(volume.id(), ptr, &mut sectors) != Condition::Whole;
        stored = sectors.into();
    }
    let stored = &stored[..ptr.len as usize];
    let contents = volume.unpack(ptr, stored)?;
    if ptr.front > 0 {
        let digest = block::unpack(block::split_front(&stored[..ptr.front_len().unwrap_or(0)])?.0)?;
        if outlines::of(&Page::decode(contents.clone())?).is_none_or(|right| right != digest) {
            return Err(Malformed("digest: it isn't that of its leaf").into());
        }
    }
    Ok(Block { contents, is_worn })
}

fn len_with_parity(ptr: Ptr) -> u64 {
    if ptr.has_parity { ptr.extent().len } else { ptr.len.into() }
}

/// What lies at each pointer, unverified, or why nothing can. All the requests go out at once.
pub async fn stored(volume: &Volume, ptrs: &[Ptr]) -> Result<Vec<Result<Bytes, Malformed>>> {
    let mut all: Vec<_> = ptrs.iter().map(|ptr| vet(volume, *ptr).map(|()| Bytes::new())).collect();
    let mut order: Vec<usize> = (0..ptrs.len()).filter(|&at| all[at].is_ok()).collect();
    order.sort_unstable_by_key(|&at| ptrs[at].addr);

    let end = |at: usize| ptrs[at].addr + len_with_parity(ptrs[at]);
    let adjoin = |&a: &usize, &b: &usize| {
        ptrs[a].addr.disk() == ptrs[b].addr.disk() && (end(a)..end(a) + SECTOR).contains(&ptrs[b].addr)
    };
    let stretches: Vec<&[usize]> = order.chunk_by(adjoin).collect();
    let reads = stretches.iter().map(|stretch| {
        let start = ptrs[stretch[0]].addr;
        volume.read_raw(start, (end(stretch[stretch.len() - 1]).0 - start.0) as usize)
    });
    for (stretch, bytes) in stretches.iter().zip(try_join_all(Vec::from_iter(reads)).await?) {
        for &at in *stretch {
            let offset = (ptrs[at].addr.0 - ptrs[stretch[0]].addr.0) as usize;
            all[at] = Ok(bytes.slice(offset..offset + len_with_parity(ptrs[at]) as usize));
        }
    }
    Ok(all)
}

/// A wild pointer must not fail the request that its neighbours are in.
fn vet(volume: &Volume, ptr: Ptr) -> Result<(), Malformed> {
    let size = volume.labels().nth(ptr.addr.disk()).map(|label| label.size);
    match len_with_parity(ptr) {
        len if len > MIN_LOG_EXTENT => Err(Malformed("pointer: no block is that long")),
        len if Some(ptr.addr.offset() + len) > size => Err(Malformed("pointer: it leads outside the volume")),
        _ => Ok(()),
    }
}

/// The same devices, whose connections are dealt out among the threads. One couldn't decrypt it all.
pub fn dealt_out(env: &Env, devices: &[Arc<dyn Device>]) -> Vec<Arc<dyn Device>> {
    let deal = |(place, device): (usize, &Arc<dyn Device>)| {
        Arc::new(Dealt { env: env.clone(), place, device: device.clone() }) as _
    };
    devices.iter().enumerate().map(deal).collect()
}

struct Dealt {
    env: Env,
    place: usize,
    device: Arc<dyn Device>,
}

#[async_trait]
impl Device for Dealt {
    fn name(&self) -> &str {
        self.device.name()
    }

    async fn open(&self, access: Access) -> Result<Arc<dyn Disk>> {
        let device = self.device.clone();
        self.env.start(Lane::PromptOn(self.place), async move { device.open(access).await }).await
    }

    fn neighbour(&self, signpost: &Signpost) -> Option<Arc<dyn Device>> {
        Some(Arc::new(Dealt {
            env: self.env.clone(),
            place: self.place + 1,
            device: self.device.neighbour(signpost)?,
        }))
    }
}
