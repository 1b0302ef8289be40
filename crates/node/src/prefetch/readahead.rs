//! Reading ahead: through a file, in `strides` or `sweeps` across one, through small files that follow one another on
//! the disk, and `around` reads that keep missing.
//!
//! What is fetched is known only by its address. It is verified when a pointer asks for it, so it
//! needs no lock, is never stale, and fails no read if it is damaged or was fetched too soon.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::Shared;
use parking_lot::Mutex;
use shoal_disk::Volume;
use shoal_env::{Env, Instant, Lane, Mark, Task};
use shoal_format::limits::SECTOR;
use shoal_format::nbd::MAX_REQUEST;
use shoal_format::{DiskAddr, Extent, Ino, Ptr};

use super::around::Misses;
use super::strides::Strides;
use super::sweeps::Sweeps;
use crate::ops::SectorCache;
use crate::ops::sectors::SHORT_READ;

/// How far ahead a pass through a file starts. It then keeps twice as far ahead as it has come.
const FIRST_LEAD: u64 = 512 << 10;
/// A fetch that nobody has used up in this time makes way for others.
const ABANDONED: Duration = Duration::from_secs(1);
/// For a file that is in crumbs. They are searched one by one.
const MOST_FETCHES: usize = 128;
/// Reading across a gap of this size costs less than another request does.
const WIDEST_GAP: u64 = 4 * SECTOR;

pub struct ReadAhead {
    env: Env,
    volume: Volume,
    cache: Arc<SectorCache>,
    pub(crate) misses: Misses,
    /// The longest lead of one pass. All together hold twice as much.
    most: u64,
    in_files: Mutex<Passes>,
    on_disk: Mutex<Passes>,
    strides: Mutex<Strides>,
    sweeps: Mutex<Sweeps>,
    fetches: Mutex<BTreeMap<DiskAddr, Fetch>>,
}

/// The bytes of a file whose sectors should be fetched.
#[derive(Default)]
pub struct Wanted {
    pub bytes: Vec<Range<u64>>,
    /// Some will be skipped, so they go into the cache. Otherwise they wait to be read.
    pub is_sweep: bool,
}

type Sectors = Arc<[(Ptr, Bytes)]>;

#[derive(Clone)]
struct Fetch {
    extent: Extent,
    began: Instant,
    /// It goes into the cache as it arrives.
    is_kept: bool,
    /// With the pointer that each answers to. None if the read failed.
    sectors: Shared<Task<Sectors>>,
}

/// The last few, latest first.
#[derive(Default)]
struct Passes([Pass; 8]);

#[derive(Default, Clone, Copy)]
struct Pass {
    ino: Ino,
    start: u64,
    end: u64,
    fetched_to: u64,
}

impl Passes {
    /// Notes a read, and gives what to fetch now. `lead` is told how far the pass had come before.
    fn advance(&mut self, ino: Ino, read: Range<u64>, lead: impl Fn(u64) -> u64) -> Range<u64> {
        let follows = self.0.iter().position(|pass| (pass.ino, pass.end) == (ino, read.start));
        self.0[..=follows.unwrap_or(7)].rotate_right(1);
        let pass = &mut self.0[0];
        if follows.is_none() {
            *pass = Pass { ino, start: read.start, ..Pass::default() };
        }
        let (from, lead) = (pass.fetched_to.max(read.end), lead(read.start - pass.start));
        // Only once half the lead is used up, so that requests are large.
        let to = if from - read.end <= lead / 2 { read.end.saturating_add(lead) } else { from };
        (pass.end, pass.fetched_to) = (read.end, to);
        from..to
    }
}

/// Where these sectors are, joined where they follow one another.
pub fn stretches(ptrs: &[Ptr]) -> impl Iterator<Item = Extent> {
    ptrs.chunk_by(|a, b| a.addr + SECTOR == b.addr)
        .map(|stretch| Extent { start: stretch[0].addr, len: stretch.len() as u64 * SECTOR })
}

impl ReadAhead {
    pub fn new(env: &Env, volume: &Volume, cache: &Arc<SectorCache>, most: u64) -> Self {
        let (in_files, on_disk, strides, sweeps, fetches) = Default::default();
        let (env, volume, cache, misses) =
            (env.clone(), volume.clone(), cache.clone(), Misses::new(cache.bytes));
        Self { env, volume, cache, misses, most, in_files, on_disk, strides, sweeps, fetches }
    }

    /// Notes a read of a file, and gives what to fetch after it.
    pub fn after(&self, ino: Ino, read: Range<u64>) -> Wanted {
        // What is fetched must last in the cache until its turn.
        if read.end - read.start <= SHORT_READ
            && let Some(bytes) =
                self.sweeps.lock().advance(ino, read.start, self.most.min(self.cache.bytes / 8))
        {
            return Wanted { bytes: Vec::from_iter((!bytes.is_empty()).then_some(bytes)), is_sweep: true };
        }
        let starts_file = read.start == 0;
        let lead = |come: u64| match come {
            0 if !starts_file => 0,
            _ => come.saturating_mul(2).max(FIRST_LEAD).min(self.most),
        };
        let mut ahead = self.strides.lock().advance(ino, &read, self.most);
        ahead.extend(Some(self.in_files.lock().advance(ino, read, lead)).filter(|bytes| !bytes.is_empty()));
        Wanted { bytes: ahead, is_sweep: false }
    }

    /// Notes that a whole file has been read from here. Files that were written in turn lie in
    /// turn, and are often read so.
    pub fn after_file(&self, file: Extent) {
        let lead = |come: u64| come.min(self.most / 2) / (2 * SECTOR) * (4 * SECTOR);
        let next = self.on_disk.lock().advance(Ino::VOLUME, file.start.0..file.end().0, lead);
        self.start(Extent { start: DiskAddr(next.start), len: next.end - next.start }, &[]);
    }

    /// For sectors that are expected to be read next.
    pub fn fetch(&self, ptrs: &[Ptr]) {
        stretches(ptrs).for_each(|stretch| self.start(stretch, &[]));
    }

    /// For sectors that may be read at any time.
    pub fn fetch_into_cache(&self, mut ptrs: Vec<Ptr>) {
        ptrs.retain(|ptr| !self.cache.has(*ptr) && !self.is_fetching(ptr));
        ptrs.sort_unstable_by_key(|ptr| ptr.addr);
        self.env.marks().add(Mark::SectorsReadAround, ptrs.len() as u64);
        for near in ptrs.chunk_by(|a, b| b.addr.0 - a.addr.0 <= SECTOR + WIDEST_GAP) {
            let (start, end) = (near[0].addr, near[near.len() - 1].extent().end());
            self.start(Extent { start, len: end.0 - start.0 }, near);
        }
    }

    pub fn is_fetching(&self, ptr: &Ptr) -> bool {
        self.holder(ptr).is_some()
    }

    fn holder(&self, ptr: &Ptr) -> Option<Fetch> {
        let fetches = self.fetches.lock();
        fetches
            .range(..=ptr.addr)
            .next_back()
            .map(|(_, it)| it)
            .filter(|it| ptr.addr < it.extent.end())
            .cloned()
    }

    /// Starts reading, as far as there is room. `kept` go into the cache, and are in the order of their addresses.
    fn start(&self, mut rest: Extent, kept: &[Ptr]) {
        let is_kept = !kept.is_empty();
        while rest.len > 0 {
            let (extent, began) = (rest.split_front(MAX_REQUEST.into()), self.env.now());
            let mut fetches = self.fetches.lock();
            let is_full = |fetches: &BTreeMap<_, Fetch>| {
                let held = || fetches.values().map(|fetch| fetch.extent.len).sum::<u64>();
                fetches.len() >= MOST_FETCHES || held() + extent.len > 2 * self.most
            };
            if is_full(&fetches) {
                let is_cached =
                    |fetch: &Fetch| fetch.is_kept && fetch.sectors.clone().now_or_never().is_some();
                fetches.retain(|_, fetch| began - fetch.began < ABANDONED && !is_cached(fetch));
                if is_full(&fetches) {
                    return;
                }
            }
            let (volume, cache) = (self.volume.clone(), self.cache.clone());
            let kept = kept.to_vec();
            // The checksums too are worked out ahead, on another thread than the reader's.
            let sectors = self.env.start(Lane::Bulk, async move {
                let bytes = volume.read_raw(extent.start, extent.len as usize).await.unwrap_or_default();
                let sectors = (0..).step_by(SECTOR as usize).zip(bytes.chunks(SECTOR as usize));
                sectors
                    .map(|(at, it)| (volume.id().point_to(extent.start + at, it), bytes.slice_ref(it)))
                    .inspect(|(ptr, sector)| {
                        if kept.binary_search_by_key(&ptr.addr, |kept| kept.addr).is_ok() {
                            cache.keep(*ptr, sector);
                        }
                    })
                    .collect()
            });
            fetches.insert(extent.start, Fetch { extent, began, is_kept, sectors: sectors.shared() });
        }
    }

    /// The first few of `ptrs`, verified, if one fetch has them.
    pub async fn take(&self, ptrs: &[Ptr]) -> Vec<Bytes> {
        let Some(Fetch { extent, sectors, .. }) = ptrs.first().and_then(|ptr| self.holder(ptr)) else {
            return Vec::new();
        };
        let fetched = sectors.await;
        let sector = |ptr: &Ptr| {
            let (found, sector) = fetched.get((ptr.addr.0.checked_sub(extent.start.0)? / SECTOR) as usize)?;
            (found == ptr).then(|| sector.clone())
        };
        let sectors: Vec<_> = ptrs.iter().map_while(sector).collect();
        if ptrs[..sectors.len()].last().is_none_or(|last| last.extent().end() == extent.end()) {
            self.fetches.lock().remove(&extent.start);
        }
        self.env.marks().add(Mark::SectorsReadAhead, sectors.len() as u64);
        sectors
    }
}
