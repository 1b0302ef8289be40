//! A volume's disks as one address space, with verified reads and a cache of metadata blocks.
//!
//! The cache is keyed by pointer, checksum included, so it is never stale and never invalidated.
//!
//! A sector that the disk can't read is given as zeros. Everything is checksummed, so that makes it
//! one more kind of damage, and leaves its neighbours in the same request unharmed.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use foldhash::fast::FixedState;
use futures::future::try_join_all;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use shoal_format::limits::SECTOR;
use shoal_format::superblock::{self, LABEL_OFFSETS, Label, Unreadable};
use shoal_format::{DiskAddr, Extent, ExtentSet, Ptr, VolumeId, block};

use crate::{Access, Device, Disk, Error, Result};

/// Whether a block that is read or written is worth keeping in memory.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Caching {
    Keep,
    /// For a single pass, which would only push out better things.
    Skip,
}

#[derive(Clone)]
struct BySize;

impl Weighter<Ptr, Bytes> for BySize {
    fn weight(&self, _: &Ptr, contents: &Bytes) -> u64 {
        contents.len() as u64 + 128
    }
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Volume(Arc<Inner>);

struct Inner {
    disks: Vec<Member>,
    cache: Arc<Cache<Ptr, Bytes, BySize, FixedState>>,
}

struct Member {
    disk: Arc<dyn Disk>,
    label: Label,
    /// Counts of writes, so that a flush can leave out a disk with none since the last.
    started: AtomicU64,
    flushed: AtomicU64,
}

impl Volume {
    /// Opens the disks, given in any order, and checks that they are all of one volume's.
    pub async fn open(devices: &[Arc<dyn Device>], access: Access, cache_bytes: u64) -> Result<Self> {
        let opened = devices.iter().map(|device| async move {
            let disk = device.open(access).await?;
            let unreadable = |why| Error::Unreadable { disk: device.name().to_owned(), why };
            let label = read_label(&*disk).await?.map_err(unreadable)?;
            Ok::<_, Error>((disk, label))
        });
        let mut disks = try_join_all(opened).await?;
        disks.sort_by_key(|(_, label)| label.index);
        let (_, first) = disks.first().ok_or_else(|| Error::Volume("no disk was named".into()))?;
        let belongs = |(i, (disk, label)): (usize, &(Arc<dyn Disk>, Label))| {
            label.volume == first.volume
                && label.index == i
                && label.disks == disks.len()
                && label.size <= disk.size()
        };
        if !disks.iter().enumerate().all(belongs) {
            let count = first.disks;
            return Err(Error::Volume(format!(
                "these are not the {count} disks of one volume; name each of them once"
            )));
        }
        Ok(Self::new(disks, cache_bytes))
    }

    /// The same disks and cache by connections of their own, for requests that must not queue behind ours.
    pub async fn open_beside(&self, devices: &[Arc<dyn Device>], access: Access) -> Result<Self> {
        let Inner { disks, .. } =
            Arc::into_inner(Self::open(devices, access, 0).await?.0).expect("it is new");
        Ok(Self(Arc::new(Inner { disks, cache: self.0.cache.clone() })))
    }

    /// From disks in order, whose labels need not be written yet.
    pub fn new(disks: Vec<(Arc<dyn Disk>, Label)>, cache_bytes: u64) -> Self {
        let mut options = OptionsBuilder::new();
        options
            .estimated_items_capacity((cache_bytes / (16 << 10)).max(1) as usize)
            .weight_capacity(cache_bytes);
        options.shards((cache_bytes >> 24).clamp(1, 64) as usize);
        let options = options.build().expect("both capacities are set");
        let cache = Cache::with_options(options, BySize, FixedState::default(), DefaultLifecycle::default());
        let member = |(disk, label)| Member { disk, label, started: 0.into(), flushed: 0.into() };
        Self(Arc::new(Inner { disks: disks.into_iter().map(member).collect(), cache: Arc::new(cache) }))
    }

    pub fn id(&self) -> VolumeId {
        self.label().volume
    }

    /// The first disk's.
    pub fn label(&self) -> &Label {
        &self.0.disks[0].label
    }

    pub fn labels(&self) -> impl Iterator<Item = &Label> {
        self.0.disks.iter().map(|member| &member.label)
    }

    pub fn disks(&self) -> impl Iterator<Item = &Arc<dyn Disk>> {
        self.0.disks.iter().map(|member| &member.disk)
    }

    /// The disk that decides who leads.
    pub fn arbiter(&self) -> &Arc<dyn Disk> {
        &self.0.disks[0].disk
    }

    fn holder(&self, addr: DiskAddr, len: u64) -> Result<&Member> {
        let member =
            self.0.disks.get(addr.disk()).filter(|m| addr.offset().saturating_add(len) <= m.label.size);
        member.ok_or(shoal_format::Malformed("pointer: it leads outside the volume").into())
    }

    /// Bytes as they are on the disk, unverified.
    pub async fn read_raw(&self, addr: DiskAddr, len: usize) -> Result<Bytes> {
        Ok(self.salvage(addr, len).await?.0)
    }

    /// The same, and the sectors that couldn't be read.
    pub(crate) async fn salvage(&self, addr: DiskAddr, len: usize) -> Result<(Bytes, ExtentSet)> {
        let disk = &self.holder(addr, len as u64)?.disk;
        match disk.read(addr.offset(), len).await {
            Err(Error::BadSector { .. }) => Box::pin(read_singly(&**disk, addr, len)).await,
            read => Ok((read?, ExtentSet::default())),
        }
    }

    /// The contents of a metadata block.
    pub async fn read_block(&self, ptr: Ptr, caching: Caching) -> Result<Bytes> {
        if let Some(contents) = self.cached(ptr) {
            return Ok(contents);
        }
        if u64::from(ptr.len) > shoal_format::limits::MIN_LOG_EXTENT {
            return Err(shoal_format::Malformed("pointer: no block is that long").into());
        }
        let read = async { self.unpack(ptr, &self.read_raw(ptr.addr, ptr.len as usize).await?) };
        match caching {
            // Readers that miss the same block at once share one read.
            Caching::Keep => self.0.cache.get_or_insert_async(&ptr, read).await,
            Caching::Skip => read.await,
        }
    }

    /// Verifies a metadata block that was read along with its neighbours, and gives its contents.
    pub fn unpack(&self, ptr: Ptr, stored: &[u8]) -> Result<Bytes> {
        if self.id().verifies(ptr, stored) { Ok(block::unpack(stored)?) } else { Err(Error::Mismatch(ptr)) }
    }

    pub fn cached(&self, ptr: Ptr) -> Option<Bytes> {
        self.0.cache.get(&ptr)
    }

    pub fn remember(&self, ptr: Ptr, contents: Bytes) {
        self.0.cache.insert(ptr, contents);
    }

    /// Makes room by dropping a block that is known to be dead.
    pub fn forget(&self, ptr: Ptr) {
        self.0.cache.remove(&ptr);
    }

    /// Sectors of file data, verified. Those that follow one another on the disk are read together.
    pub async fn read_sectors(&self, ptrs: &[Ptr]) -> Result<Vec<Bytes>> {
        let stretches = ptrs.chunk_by(|a, b| a.addr + SECTOR == b.addr).map(|stretch| async move {
            let mut bytes = self.read_raw(stretch[0].addr, stretch.len() * SECTOR as usize).await?;
            let verify = |&ptr: &Ptr| {
                let sector = bytes.split_to(SECTOR as usize);
                if self.id().verifies(ptr, &sector) { Ok(sector) } else { Err(Error::Mismatch(ptr)) }
            };
            stretch.iter().map(verify).collect::<Result<Vec<_>>>()
        });
        Ok(try_join_all(stretches).await?.concat())
    }

    /// Whole sectors. Durable after the next [`Volume::flush`].
    pub async fn write(&self, addr: DiskAddr, data: Bytes) -> Result<()> {
        self.write_parts(addr, vec![data]).await
    }

    /// The same, of parts that follow one another.
    pub async fn write_parts(&self, addr: DiskAddr, mut parts: Vec<Bytes>) -> Result<()> {
        let len = parts.iter().map(|part| part.len() as u64).sum::<u64>();
        assert!((addr.0 | len).is_multiple_of(SECTOR), "a write of {len} bytes at {addr}");
        let member = self.holder(addr, len)?;
        // Counted on both sides: a flush that began in between may have missed the write, and one
        // that begins after this call is dropped must still wait for it.
        member.started.fetch_add(1, Ordering::SeqCst);
        let written = match parts.len() {
            1 => member.disk.write(addr.offset(), parts.remove(0)).await,
            _ => member.disk.write_parts(addr.offset(), parts).await,
        };
        member.started.fetch_add(1, Ordering::SeqCst);
        written
    }

    /// Makes every write through this volume durable.
    pub async fn flush(&self) -> Result<()> {
        try_join_all(self.0.disks.iter().map(Member::flush)).await.map(drop)
    }

    pub async fn discard(&self, extent: Extent) -> Result<()> {
        self.holder(extent.start, extent.len)?.disk.discard(extent.start.offset(), extent.len).await
    }
}

impl Member {
    async fn flush(&self) -> Result<()> {
        let started = self.started.load(Ordering::SeqCst);
        if self.flushed.load(Ordering::SeqCst) < started {
            self.disk.flush().await?;
            self.flushed.fetch_max(started, Ordering::SeqCst);
        }
        Ok(())
    }
}

/// Reads a sector at a time, with zeros for those that fail.
async fn read_singly(disk: &dyn Disk, addr: DiskAddr, len: usize) -> Result<(Bytes, ExtentSet)> {
    let (mut rest, mut bytes, mut bad) =
        (Extent::covering(addr, len as u64), Vec::new(), ExtentSet::default());
    while rest.len > 0 {
        let sector = rest.split_front(SECTOR);
        match disk.read(sector.start.offset(), SECTOR as usize).await {
            Err(error @ Error::BadSector { .. }) => {
                tracing::error!("{error}");
                bad.insert(sector);
                bytes.extend([0; SECTOR as usize]);
            }
            read => bytes.extend_from_slice(&read?),
        }
    }
    Ok((Bytes::from(bytes).slice((addr.0 % SECTOR) as usize..).slice(..len), bad))
}

/// A disk's label, from either copy.
pub async fn read_label(disk: &dyn Disk) -> Result<Result<Label, Unreadable>> {
    let mut verdict = Unreadable::Foreign;
    for offset in LABEL_OFFSETS.into_iter().filter(|offset| offset + SECTOR <= disk.size()) {
        let label = match disk.read(offset, SECTOR as usize).await {
            // Not foreign, or `mkfs` would take the disk for blank.
            Err(Error::BadSector { .. }) => Err(Unreadable::Damaged),
            sector => superblock::unseal::<Label>(&sector?),
        };
        match label {
            Ok(label) if label.is_sane() => return Ok(Ok(label)),
            Ok(_) => verdict = verdict.max(Unreadable::Damaged),
            Err(why) => verdict = verdict.max(why),
        }
    }
    Ok(Err(verdict))
}
