//! A volume's disks as one address space, with verified reads and a cache of metadata blocks.
//!
//! A sector that the disk can't read is given as zeros. Everything is checksummed, so that makes it
//! one more kind of damage, and leaves its neighbours in the same request unharmed.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, try_join_all};
use parking_lot::Mutex;
use shoal_env::Env;
use shoal_format::limits::SECTOR;
use shoal_format::removal::Tombstone;
use shoal_format::superblock::{Label, Signpost};
use shoal_format::wire::{Cost, Hello, Purpose};
use shoal_format::{DiskAddr, Extent, ExtentSet, Malformed, Ptr, VolumeId, block};

use crate::added::{Named, copy_id};
use crate::cache::{BlockCache, Caching, new_cache};
use crate::label::{read_signpost, require_label};
use crate::removed::{Tombstones, open_set};
use crate::throttle::Throttle;
use crate::witness::Labelled;
use crate::{Access, Device, Disk, Error, Meter, Pins, Progress, Result};

const OUTSIDE: Malformed = Malformed("pointer: it leads outside the volume");

/// Cheap to clone.
#[derive(Clone)]
pub struct Volume(Arc<Inner>, Option<Arc<Meter>>, Option<Arc<Throttle>>);

struct Inner {
    founders: Vec<Member>,
    /// Without it, no disk can be added to these.
    origin: Option<(Arc<Named>, Access)>,
    cache: Arc<BlockCache>,
}

type Opened = (Arc<dyn Disk>, Label);

struct Member {
    disk: Arc<dyn Disk>,
    label: Label,
    /// Counts of writes, so that a flush can leave out a disk with none since the last.
    started: AtomicU64,
    flushed: AtomicU64,
    /// The disk that was added after this one.
    next: OnceLock<Box<Member>>,
    /// Whoever waits for that drives this, so a caller that is polled no more holds up nobody.
    opening: Mutex<Option<Shared<BoxFuture<'static, Result<Opened>>>>>,
}

/// Counts a write as it begins, and again as it ends or is dropped, since a flush in between may have missed it.
struct Writing<'a>(&'a AtomicU64);

impl<'a> Writing<'a> {
    fn begin(count: &'a AtomicU64) -> Self {
        count.fetch_add(1, Ordering::SeqCst);
        Self(count)
    }
}

impl Drop for Writing<'_> {
    fn drop(&mut self) {
        self.0.fetch_add(1, Ordering::SeqCst);
    }
}

impl Volume {
    /// Opens the founders, given in any order, and checks that they are all of one volume's. Disks that
    /// were added may be given too, but are opened only when they are first needed.
    pub async fn open(devices: &[Arc<dyn Device>], access: Access, cache_bytes: u64) -> Result<Self> {
        let open = |device| async move {
            open_labelled(&device, access).await.map(|(disk, label)| Labelled { device, disk, label })
        };
        let (set, tombstones) = open_set(devices, access, open).await?;
        let (mut disks, named): (Vec<Opened>, _) =
            set.into_iter().map(|it| ((it.disk, it.label), (it.label, it.device))).unzip();
        let count = disks[0].1.disks;
        let copy = copy_id(&*disks[0].0);
        if let Some((disk, _)) = disks.iter().find(|(disk, _)| copy_id(&**disk) != copy) {
            let name = disk.name();
            return Err(Error::Volume(format!("disk {name} belongs to another copy; name the disks of one")));
        }
        disks.truncate(count);
        Ok(Self::assemble(
            disks,
            Some((Arc::new(Named(named, copy, tombstones)), access)),
            new_cache(cache_bytes),
        ))
    }

    /// The same disks for another access.
    pub async fn reopen(&self, access: Access, cache_bytes: u64) -> Result<Self> {
        self.open_again(access, new_cache(cache_bytes)).await
    }

    /// One founder alone, for a server that has yet to take the others.
    pub async fn reopen_founder(&self, index: usize, access: Access) -> Result<Option<Arc<dyn Disk>>> {
        let Some(device) = self.origin()?.0.founders().nth(index) else { return Ok(None) };
        device.open(access).await.map(Some)
    }

    /// The same disks and cache by connections of their own, for requests that must not queue behind ours.
    pub async fn open_beside(&self, access: Access) -> Result<Self> {
        self.open_again(access, self.0.cache.clone()).await
    }

    /// The same, with every disk open that is open here. A signpost that is damaged later then stops nobody who
    /// has followed it.
    pub async fn open_all_beside(&self, access: Access) -> Result<Self> {
        let beside = self.open_beside(access).await?;
        beside.reach(self.disks().count() - 1).await?;
        Ok(beside)
    }

    async fn open_again(&self, access: Access, cache: Arc<BlockCache>) -> Result<Self> {
        let (named, _) = self.origin()?;
        let disks = try_join_all(named.founders().map(|device| device.open(access))).await?;
        let founders = disks.into_iter().zip(self.labels().copied()).collect();
        Ok(Self::assemble(founders, Some((named.clone(), access)), cache))
    }

    /// From disks in order, whose labels need not be written yet.
    pub fn new(disks: Vec<(Arc<dyn Disk>, Label)>, cache_bytes: u64) -> Self {
        Self::assemble(disks, None, new_cache(cache_bytes))
    }

    fn assemble(founders: Vec<Opened>, origin: Option<(Arc<Named>, Access)>, cache: Arc<BlockCache>) -> Self {
        Self(
            Arc::new(Inner { founders: founders.into_iter().map(Member::new).collect(), origin, cache }),
            None,
            None,
        )
    }

    /// The same connections and cache, with the reads that are made through this handle counted.
    pub fn metered(&self, meter: &Arc<Meter>) -> Self {
        Self(self.0.clone(), Some(meter.clone()), self.2.clone())
    }

    /// Likewise, with those reads held to a rate.
    pub fn throttled(&self, env: &Env, bytes_per_s: u64) -> Self {
        Self(self.0.clone(), self.1.clone(), Some(Arc::new(Throttle::new(env, bytes_per_s))))
    }

    /// Waits until a read of `len` bytes fits the rate, if this is [throttled](Self::throttled).
    pub async fn keep_to_rate(&self, len: usize) {
        if let Some(throttle) = &self.2 {
            throttle.admit(len).await;
        }
    }

    fn origin(&self) -> Result<&(Arc<Named>, Access)> {
        self.0.origin.as_ref().ok_or(OUTSIDE.into())
    }

    pub fn id(&self) -> VolumeId {
        self.label().volume
    }

    /// What to say to a server that these disks have named.
    pub fn hello(&self, purpose: Purpose) -> Hello {
        Hello { volume: self.id(), boot_id: self.arbiter().history(), purpose }
    }

    /// The first disk's.
    pub fn label(&self) -> &Label {
        &self.0.founders[0].label
    }

    fn members(&self) -> impl Iterator<Item = &Member> {
        let first_added = self.0.founders.last().and_then(Member::next);
        self.0.founders.iter().chain(std::iter::successors(first_added, |member| member.next()))
    }

    fn last(&self) -> &Member {
        self.members().last().expect("a volume has a disk")
    }

    /// Of the disks that are open.
    pub fn labels(&self) -> impl Iterator<Item = &Label> {
        self.members().map(|member| &member.label)
    }

    /// Those that are open.
    pub fn disks(&self) -> impl Iterator<Item = &Arc<dyn Disk>> {
        self.members().map(|member| &member.disk)
    }

    /// Of the disks that are open: see [`Lineage::progress`](crate::Lineage::progress).
    pub fn progress(&self) -> Vec<Progress> {
        self.disks().map(|disk| disk.progress()).collect()
    }

    /// For an observer, the disks that were named but that no signpost has led to.
    pub(crate) async fn strays(&self) -> Result<Vec<Opened>> {
        let Some((named, Access::Observer)) = &self.0.origin else { return Ok(Vec::new()) };
        let strays = named.0.iter().filter(|(label, _)| self.labels().all(|open| open != label));
        try_join_all(strays.map(|(_, device)| open_labelled(device, Access::Observer))).await
    }

    /// The disk that decides who leads.
    pub fn arbiter(&self) -> &Arc<dyn Disk> {
        &self.0.founders[0].disk
    }

    /// The one on the last disk that is open.
    pub async fn signpost(&self) -> Result<Option<Signpost>> {
        let Member { disk, label, .. } = self.last();
        current_signpost(self.tombstones(), &**disk, label).await
    }

    fn tombstones(&self) -> Option<&Tombstones> {
        self.0.origin.as_ref().map(|(named, _)| &*named.2)
    }

    /// As far as this process knows.
    pub fn is_removed(&self, index: usize) -> bool {
        self.tombstones().is_some_and(|tombstones| tombstones.has(index))
    }

    /// The first disk after the arbiter that is open, and isn't removed, with its index.
    pub fn second(&self) -> Option<(usize, &Arc<dyn Disk>)> {
        self.disks().enumerate().skip(1).find(|(index, _)| !self.is_removed(*index))
    }

    /// Finds out which disks are removed, and closes them for the whole process.
    pub async fn note_removals(&self) -> Result<()> {
        self.origin()?.0.2.refresh().await
    }

    /// Does so whenever a disk is silent. A process that lasts must run this, or a call could wait for a removed disk for ever.
    pub async fn watch_removals(&self, env: &Env) {
        match self.tombstones() {
            Some(tombstones) => tombstones.watch(env).await,
            None => std::future::pending().await,
        }
    }

    /// For the leader: gives an open disk its tombstone, or rewrites that. Its space must be durably out of the accounts.
    pub async fn remove(&self, index: usize) -> Result<()> {
        let ((named, access), Member { disk, label, .. }) = (self.origin()?, self.member(index).await?);
        if !named.2.has(index) {
            let (address, signpost) = (disk.name().into(), read_signpost(&**disk, label).await?);
            if signpost.is_none() && self.labels().nth(index + 1).is_some_and(|next| !next.is_founder()) {
                return Err(Error::Volume(format!(
                    "both copies of the signpost on disk {index} are damaged"
                )));
            }
            let tombstone = Tombstone { label: *label, address, signpost, is_final: false };
            named.2.change(*access, |table| _ = table.insert(index, tombstone)).await?;
        }
        named.2.change(*access, |table| _ = table.entry(index).and_modify(|it| it.is_final = true)).await
    }

    /// A handle of the caller's own on the disk that `signpost` leads to.
    pub async fn open_added(&self, signpost: &Signpost, access: Access) -> Result<Arc<dyn Disk>> {
        self.origin()?.0.open(signpost, access).await
    }

    /// The device that was named for this disk, if one was.
    pub fn named(&self, label: &Label) -> Option<Arc<dyn Device>> {
        self.0.origin.as_ref()?.0.device_for(label)
    }

    /// Whether I/O at `addr` is sent as soon as it is polled.
    pub fn is_open_at(&self, addr: DiskAddr) -> bool {
        self.members().nth(addr.disk()).is_some()
    }

    /// Opens the disks up to this one, which must be durably part of the volume.
    pub async fn reach(&self, index: usize) -> Result<&Arc<dyn Disk>> {
        Ok(&self.member(index).await?.disk)
    }

    async fn member(&self, index: usize) -> Result<&Member> {
        loop {
            // Before we look, or a disk that is opened in between would send us after one more.
            let last = self.last();
            match self.members().nth(index) {
                Some(member) => return Ok(member),
                None => Box::pin(last.open_next(self.origin()?)).await?,
            }
        }
    }

    async fn holder(&self, addr: DiskAddr, len: u64) -> Result<&Member> {
        let member = self.member(addr.disk()).await?;
        if addr.offset().saturating_add(len) <= member.label.size { Ok(member) } else { Err(OUTSIDE.into()) }
    }

    /// Bytes as they are on the disk, unverified.
    pub async fn read_raw(&self, addr: DiskAddr, len: usize) -> Result<Bytes> {
        Ok(self.salvage(addr, len).await?.0)
    }

    /// The same, and the sectors that couldn't be read.
    pub(crate) async fn salvage(&self, addr: DiskAddr, len: usize) -> Result<(Bytes, ExtentSet)> {
        let disk = &self.holder(addr, len as u64).await?.disk;
        self.keep_to_rate(len).await;
        let reading = disk.read(addr.offset(), len);
        let cost = Cost { reads: 1, bytes_read: len as u64, ..Cost::ROUND_TRIP };
        let read = match &self.1 {
            Some(meter) => meter.count(reading, |_| cost).await,
            None => reading.await,
        };
        match read {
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
            return Err(Malformed("pointer: no block is that long").into());
        }
        let read =
            async { self.unpack_or_restore(ptr, &self.read_raw(ptr.addr, ptr.len as usize).await?).await };
        match caching {
            // Readers that miss the same block at once share one read.
            Caching::Keep => self.0.cache.recent.get_or_insert_async(&ptr, read).await,
            Caching::Skip => read.await,
        }
    }

    /// Verifies a metadata block that was read along with its neighbours, and gives its contents.
    pub fn unpack(&self, ptr: Ptr, stored: &[u8]) -> Result<Bytes> {
        if !self.id().verifies(ptr, stored) {
            return Err(Error::Mismatch(ptr));
        }
        Ok(block::unpack(if ptr.front > 0 { block::split_front(stored)?.1 } else { stored })?)
    }

    /// The same, with the help of its parity if need be.
    pub async fn unpack_or_restore(&self, ptr: Ptr, stored: &[u8]) -> Result<Bytes> {
        match self.unpack(ptr, stored) {
            Err(Error::Mismatch(_)) => self.unpack(ptr, &self.restore(ptr).await?),
            contents => contents,
        }
    }

    /// The digest of a metadata block that has a front. It reads nothing more, and caches nothing.
    pub async fn read_digest(&self, ptr: Ptr) -> Result<Bytes> {
        Ok(block::unpack(block::split_front(&self.read_front(ptr).await?)?.0)?)
    }

    /// That front, as it is stored.
    pub async fn read_front(&self, ptr: Ptr) -> Result<Bytes> {
        if let Some(front) = self.cached(ptr.to_front()) {
            return Ok(front);
        }
        let front = self.read_raw(ptr.addr, ptr.front_len().expect("the block has a front")).await?;
        if !self.id().verifies_front(ptr, &front) {
            return Ok(self.restore(ptr).await?.slice(..front.len()));
        }
        Ok(front)
    }

    pub fn cached(&self, ptr: Ptr) -> Option<Bytes> {
        let pinned = || Some(self.0.cache.pins.get()?.get(ptr)?.contents.clone());
        self.0.cache.recent.get(&ptr).or_else(pinned)
    }

    /// What is pinned counts as cached.
    pub fn pins(&self) -> &Arc<Pins> {
        self.0.cache.pins.get_or_init(Arc::default)
    }

    /// Caches a block, or its front, that came by another way than from the disk. It is verified all the same.
    pub fn accept(&self, ptr: Ptr, stored: Bytes) {
        if self.id().verifies_front(ptr, &stored) {
            self.remember(ptr.to_front(), stored);
        } else if let Ok(contents) = self.unpack(ptr, &stored) {
            self.remember(ptr, contents);
        }
    }

    pub fn remember(&self, ptr: Ptr, contents: Bytes) {
        self.0.cache.recent.insert(ptr, contents);
    }

    /// Makes room by dropping a block that is known to be dead.
    pub fn forget(&self, ptr: Ptr) {
        self.0.cache.recent.remove(&ptr);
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
        let member = self.holder(addr, len).await?;
        let _counted = Writing::begin(&member.started);
        match parts.len() {
            1 => member.disk.write(addr.offset(), parts.remove(0)).await,
            _ => member.disk.write_parts(addr.offset(), parts).await,
        }
    }

    /// Makes every write through this volume durable.
    pub async fn flush(&self) -> Result<()> {
        try_join_all(self.members().map(Member::flush)).await.map(drop)
    }

    pub(crate) async fn flush_disks(&self, disks: &BTreeSet<usize>) -> Result<()> {
        let chosen = self.members().filter(|member| disks.contains(&member.label.index));
        try_join_all(Vec::from_iter(chosen.map(Member::flush))).await.map(drop)
    }

    pub async fn discard(&self, extent: Extent) -> Result<()> {
        self.holder(extent.start, extent.len).await?.disk.discard(extent.start.offset(), extent.len).await
    }
}

/// Fails unless these, in order, are all of one volume's founders and any of its added disks. Gives how many founders it has.
pub(crate) fn check_set<'a>(
    disks: impl ExactSizeIterator<Item = (&'a dyn Disk, &'a Label)> + Clone,
) -> Result<usize> {
    let (_, first) = disks.clone().next().ok_or_else(|| Error::Volume("no disk was named".into()))?;
    let belongs = |(i, (disk, label)): (usize, (&dyn Disk, &Label))| {
        (label.volume, label.disks) == (first.volume, first.disks)
            && (label.index == i || i >= first.disks && !label.is_founder())
            && label.size <= disk.size()
    };
    let count = first.disks;
    if disks.len() < count || !disks.enumerate().all(belongs) {
        return Err(Error::Volume(format!(
            "these are not the {count} disks of one volume; name each of them once"
        )));
    }
    Ok(count)
}

/// The store of a removed disk may still be running, with a signpost that is out of date.
async fn current_signpost(
    tombstones: Option<&Tombstones>,
    disk: &dyn Disk,
    label: &Label,
) -> Result<Option<Signpost>> {
    if let Some(tombstones) = tombstones.filter(|it| label.index > 0 && !it.has(label.index)) {
        let (signpost, ()) = futures::try_join!(read_signpost(disk, label), tombstones.refresh())?;
        if !tombstones.has(label.index) {
            return Ok(signpost);
        }
    }
    read_signpost(disk, label).await
}

async fn open_labelled(device: &Arc<dyn Device>, access: Access) -> Result<Opened> {
    let disk = device.open(access).await?;
    require_label(&*disk).await.map(|label| (disk, label))
}

impl Member {
    fn new((disk, label): Opened) -> Self {
        let (started, flushed, next, opening) = Default::default();
        Self { disk, label, started, flushed, next, opening }
    }

    fn next(&self) -> Option<&Member> {
        self.next.get().map(|next| &**next)
    }

    async fn open_next(&self, origin: &(Arc<Named>, Access)) -> Result<()> {
        let (disk, label, (named, access)) = (self.disk.clone(), self.label, origin.clone());
        let open = async move {
            let signpost = current_signpost(Some(&named.2), &*disk, &label).await?.ok_or(OUTSIDE)?;
            let next = named.open(&signpost, access).await?;
            if let Access::Node(_) = access {
                let before = if named.2.has(label.index) { &named.2.first.disk } else { &disk };
                crate::notes::vouch_for_next(&**before, &label, &*next).await?;
            }
            Ok((next, signpost.label))
        };
        let opening = self.opening.lock().get_or_insert_with(|| open.boxed().shared()).clone();
        let opened = opening.await.inspect_err(|_| *self.opening.lock() = None)?;
        self.next.get_or_init(|| Box::new(Member::new(opened)));
        Ok(())
    }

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
