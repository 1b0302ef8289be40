//! Reading ahead: through a file, and through small files that follow one another on the disk.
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

/// How far ahead a pass through a file starts. It then keeps twice as far ahead as it has come.
const FIRST_LEAD: u64 = 512 << 10;
/// A fetch that nobody has used up in this time makes way for others.
const ABANDONED: Duration = Duration::from_secs(1);
/// For a file that is in crumbs. They are searched one by one.
const MOST_FETCHES: usize = 128;

pub struct ReadAhead {
    env: Env,
    volume: Volume,
    /// The longest lead of one pass. All together hold twice as much.
    most: u64,
    in_files: Mutex<Passes>,
    on_disk: Mutex<Passes>,
    fetches: Mutex<BTreeMap<DiskAddr, Fetch>>,
}

type Sectors = Arc<[(Ptr, Bytes)]>;

#[derive(Clone)]
struct Fetch {
    extent: Extent,
    began: Instant,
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

impl ReadAhead {
    pub fn new(env: &Env, volume: &Volume, most: u64) -> Self {
        let (in_files, on_disk, fetches) = Default::default();
        Self { env: env.clone(), volume: volume.clone(), most, in_files, on_disk, fetches }
    }

    /// Notes a read of a file, and gives the bytes after it whose sectors should be fetched.
    pub fn after(&self, ino: Ino, read: Range<u64>) -> Range<u64> {
        let starts_file = read.start == 0;
        let lead = |come: u64| match come {
            0 if !starts_file => 0,
            _ => come.saturating_mul(2).max(FIRST_LEAD).min(self.most),
        };
        self.in_files.lock().advance(ino, read, lead)
    }

    /// Notes that a whole file has been read from here. Files that were written in turn lie in
    /// turn, and are often read so.
    pub fn after_file(&self, file: Extent) {
        let lead = |come: u64| come.min(self.most / 2) / (2 * SECTOR) * (4 * SECTOR);
        let next = self.on_disk.lock().advance(Ino::VOLUME, file.start.0..file.end().0, lead);
        self.fetch(Extent { start: DiskAddr(next.start), len: next.end - next.start });
    }

    /// Starts reading, as far as there is room.
    pub fn fetch(&self, mut rest: Extent) {
        while rest.len > 0 {
            let (extent, began) = (rest.split_front(MAX_REQUEST.into()), self.env.now());
            let mut fetches = self.fetches.lock();
            let is_full = |fetches: &BTreeMap<_, Fetch>| {
                let held = || fetches.values().map(|fetch| fetch.extent.len).sum::<u64>();
                fetches.len() >= MOST_FETCHES || held() + extent.len > 2 * self.most
            };
            if is_full(&fetches) {
                fetches.retain(|_, fetch| began - fetch.began < ABANDONED);
                if is_full(&fetches) {
                    return;
                }
            }
            let volume = self.volume.clone();
            // The checksums too are worked out ahead, on another thread than the reader's.
            let sectors = self.env.start(Lane::Bulk, async move {
                let bytes = volume.read_raw(extent.start, extent.len as usize).await.unwrap_or_default();
                let sectors = (0..).step_by(SECTOR as usize).zip(bytes.chunks(SECTOR as usize));
                sectors
                    .map(|(at, it)| (volume.id().point_to(extent.start + at, it), bytes.slice_ref(it)))
                    .collect()
            });
            fetches.insert(extent.start, Fetch { extent, began, sectors: sectors.shared() });
        }
    }

    /// The first few of `ptrs`, verified, if one fetch has them.
    pub async fn take(&self, ptrs: &[Ptr]) -> Vec<Bytes> {
        let holder = |ptr: &Ptr| {
            let fetches = self.fetches.lock();
            fetches
                .range(..=ptr.addr)
                .next_back()
                .filter(|(_, it)| ptr.addr < it.extent.end())
                .map(|it| it.1.clone())
        };
        let Some(Fetch { extent, sectors, .. }) = ptrs.first().and_then(holder) else { return Vec::new() };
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
