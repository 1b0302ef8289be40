//! The node's cache of file data.
//!
//! It is keyed by pointer, checksum included, and a sector is never changed in place. So it is never stale,
//! needs no lock, and is never invalidated. It starts empty, and grows only as data is read.

use bytes::Bytes;
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, UnitWeighter};
use shoal_format::Ptr;
use shoal_format::limits::SECTOR;

/// What a longer read takes whole from a large file is unlikely to be wanted again.
pub const SHORT_READ: u64 = 64 << 10;
/// A file is large if fewer than this many of its size would fill the cache.
const LARGE_FILES: u64 = 16;

pub struct SectorCache {
    pub bytes: u64,
    sectors: Mutex<Cache<Ptr, Bytes, UnitWeighter, FixedState>>,
}

impl SectorCache {
    pub fn new(bytes: u64) -> Self {
        let mut options = OptionsBuilder::new();
        // The other half is for what was fetched ahead, which must last until its turn.
        options.weight_capacity((bytes / SECTOR).max(1)).hot_allocation(0.5);
        let options = options.build().expect("the capacity is set");
        let cache =
            Cache::with_options(options, UnitWeighter, FixedState::default(), DefaultLifecycle::default());
        Self { bytes, sectors: Mutex::new(cache) }
    }

    /// Whether a read of `len` bytes, from a file of `size`, is worth keeping.
    pub fn is_for(&self, len: u64, size: u64) -> bool {
        len <= SHORT_READ || size <= self.bytes / LARGE_FILES
    }

    pub fn get(&self, ptr: Ptr) -> Option<Bytes> {
        self.sectors.lock().get(&ptr).cloned()
    }

    /// This doesn't count as a use.
    pub fn has(&self, ptr: Ptr) -> bool {
        self.sectors.lock().peek(&ptr).is_some()
    }

    /// `sector` must match `ptr`.
    pub fn keep(&self, ptr: Ptr, sector: &[u8]) {
        if !self.has(ptr) {
            // A copy, or one sector would keep alive the whole buffer that it came in.
            let sector = Bytes::copy_from_slice(sector);
            self.sectors.lock().insert(ptr, sector);
        }
    }
}
