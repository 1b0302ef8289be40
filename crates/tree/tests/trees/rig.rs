//! A volume on a store in memory, with its space and its reads counted. The tag index's tests use it too.
#![allow(dead_code, reason = "each test program uses a part")]

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use parking_lot::Mutex;
use shoal_disk::{Access, BlockWriter, Disk, Error, Io, Packing, Result, Space, Volume, Wrapper};
use shoal_env::{Env, RealHost, Threads};
use shoal_format::release::Release;
use shoal_format::reservation::HostRoom;
use shoal_format::superblock::Label;
use shoal_format::{Extent, ExtentSet, Ptr, Term, VolumeId};

const LABEL: Label =
    Label { volume: VolumeId(7), index: 0, disks: 1, size: 1 << 44, journal_bytes: 1 << 20, serial: 0 };

pub struct Rig {
    pub env: Env,
    pub volume: Volume,
    pub pool: Arc<Pool>,
    pub medium: Arc<shoal_store::Memory>,
    disk: Arc<Counted>,
}

impl Rig {
    pub async fn new() -> Self {
        Self::with(Threads { prompt: 1, transfer: 0, bulk: 3, priorities: [0, 0] }, 1 << 20).await
    }

    pub async fn with(threads: Threads, cache_bytes: u64) -> Self {
        let env = RealHost::start(threads, None).unwrap();
        let medium = Arc::new(shoal_store::Memory::new(LABEL.size));
        let store = shoal_store::Store::new(&env, medium.clone()).await.unwrap();
        let observer = store.device().open(Access::Observer).await.unwrap();
        assert!(observer.take_lead(Term(1), "", None).await.unwrap());
        let disk = store.device().open(Access::Leader(Term(1))).await.unwrap();
        let disk = Arc::new(Counted(disk, 0.into(), 0.into(), Mutex::default(), Mutex::default()));
        let pool = Arc::new(Pool(Mutex::new([LABEL.usable()].into_iter().collect())));
        Self { env, volume: Volume::new(vec![(disk.clone(), LABEL)], cache_bytes), pool, medium, disk }
    }

    pub fn empty_cache(&mut self, cache_bytes: u64) {
        self.volume = Volume::new(vec![(self.disk.clone(), LABEL)], cache_bytes);
    }

    /// Runs `work`, and counts its round trips in a row. Reads are answered only when it can do nothing else, and then
    /// all together, so the count doesn't depend on how fast the store's thread is.
    pub fn round_trips<T>(&self, work: impl Future<Output = T>) -> (T, u64) {
        let (mut work, woken, mut count) = (std::pin::pin!(work), Arc::<Woken>::default(), 0);
        *self.disk.3.lock() = Some(Vec::new());
        loop {
            if let Poll::Ready(output) =
                work.as_mut().poll(&mut Context::from_waker(&Waker::from(woken.clone())))
            {
                *self.disk.3.lock() = None;
                return (output, count);
            }
            if !woken.0.swap(false, Ordering::Relaxed) {
                let held = self.disk.3.lock().replace(Vec::new()).unwrap();
                assert!(!held.is_empty(), "it waits for something other than a read");
                held.into_iter().for_each(|release| _ = release.send(()));
                count += 1;
            }
        }
    }

    pub fn writer(&self, packing: Packing) -> BlockWriter {
        BlockWriter::new(&self.volume, self.pool.clone(), packing)
    }

    /// The read requests since the last call.
    pub fn reads(&self) -> u64 {
        self.disk.1.swap(0, Ordering::Relaxed)
    }

    /// The bytes read since the last call.
    pub fn bytes_read(&self) -> u64 {
        self.disk.2.swap(0, Ordering::Relaxed)
    }

    /// The same disk, with a cache of its own.
    pub fn cold_volume(&self) -> Volume {
        Volume::new(vec![(self.disk.clone(), LABEL)], 1 << 20)
    }

    /// The space that is taken and not freed.
    pub fn in_use(&self) -> ExtentSet {
        let mut all: ExtentSet = [LABEL.usable()].into_iter().collect();
        all.remove_all(&self.pool.0.lock());
        all
    }

    /// Frees space, and overwrites it as its next owner would.
    pub async fn free(&self, space: &ExtentSet) {
        for extent in space.iter() {
            self.volume.write(extent.start, vec![0xa5; extent.len as usize].into()).await.unwrap();
            self.pool.give_back(extent);
        }
    }

    /// Flips one bit of a block. A second call mends it.
    pub async fn damage(&self, ptr: Ptr) {
        let extent = ptr.extent();
        let mut stored = self.volume.read_raw(extent.start, extent.len as usize).await.unwrap().to_vec();
        stored[(ptr.addr.0 - extent.start.0) as usize + ptr.len as usize / 2] ^= 4;
        self.volume.write(extent.start, stored.into()).await.unwrap();
        self.volume.forget(ptr);
    }
}

/// Gives out the lowest space that will do, so that what is freed is reused at once.
pub struct Pool(pub Mutex<ExtentSet>);

#[async_trait]
impl Space for Pool {
    async fn take(&self, least: u64, most: u64) -> Result<Extent> {
        let mut free = self.0.lock();
        let taken = free.iter().find(|extent| extent.len >= least).ok_or(Error::NoSpace)?.split_front(most);
        free.remove(taken);
        Ok(taken)
    }

    fn give_back(&self, extent: Extent) {
        let mut free = self.0.lock();
        assert!(!free.overlaps(extent), "{extent} is freed twice");
        free.insert(extent);
    }
}

#[derive(Default)]
struct Woken(AtomicBool);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Counts the requests to read, and their bytes. For [`Rig::round_trips`] it also holds their answers back.
struct Counted(Arc<dyn Disk>, AtomicU64, AtomicU64, Mutex<Option<Vec<oneshot::Sender<()>>>>, Mutex<Writes>);

#[derive(Default)]
struct Writes {
    /// The next write is overtaken by a flush of this volume, as by another thread's, and is never answered.
    overtaker: Option<Volume>,
    are_unflushed: bool,
}

#[async_trait]
impl Io for Counted {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn size(&self) -> u64 {
        self.0.size()
    }

    async fn read(&self, offset: u64, len: usize) -> Result<Bytes> {
        self.1.fetch_add(1, Ordering::Relaxed);
        self.2.fetch_add(len as u64, Ordering::Relaxed);
        let (mut read, (release, released)) = (self.0.read(offset, len), oneshot::channel());
        if self.3.lock().as_mut().map(|held| held.push(release)).is_some() {
            released.await.unwrap();
            loop {
                match read.as_mut().now_or_never() {
                    Some(bytes) => return bytes,
                    None => std::thread::yield_now(),
                }
            }
        }
        read.await
    }

    async fn write(&self, offset: u64, data: Bytes) -> Result<()> {
        let overtaker = self.4.lock().overtaker.take();
        if let Some(volume) = &overtaker {
            volume.flush().await?;
        }
        self.4.lock().are_unflushed = true;
        self.0.write(offset, data).await?;
        if overtaker.is_some() {
            std::future::pending::<()>().await;
        }
        Ok(())
    }

    async fn flush(&self) -> Result<()> {
        self.4.lock().are_unflushed = false;
        self.0.flush().await
    }

    async fn discard(&self, offset: u64, len: u64) -> Result<()> {
        self.0.discard(offset, len).await
    }

    fn size_for_volume(&self) -> u64 {
        self.0.size_for_volume()
    }

    fn release(&self) -> Option<Release> {
        self.0.release()
    }

    fn failure(&self) -> Option<Error> {
        self.0.failure()
    }

    async fn until_unclogged(&self) {
        self.0.until_unclogged().await
    }

    async fn host_room(&self) -> Result<Option<HostRoom>> {
        self.0.host_room().await
    }

    fn outage_ended(&self) -> Option<shoal_env::Instant> {
        self.0.outage_ended()
    }
}

impl Wrapper for Counted {
    fn inner(&self) -> &dyn Disk {
        &*self.0
    }
}

#[test]
fn a_flush_covers_a_dropped_write_that_an_earlier_flush_overtook() {
    futures::executor::block_on(async {
        let rig = Rig::new().await;
        rig.disk.4.lock().overtaker = Some(rig.volume.clone());
        let mut write = Box::pin(rig.volume.write(LABEL.usable().start, vec![1; 4096].into()));
        while !rig.disk.4.lock().are_unflushed {
            assert!(write.as_mut().now_or_never().is_none());
            std::thread::yield_now();
        }
        drop(write);
        rig.volume.flush().await.unwrap();
        assert!(!rig.disk.4.lock().are_unflushed);
    });
}
