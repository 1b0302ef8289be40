//! The cache of metadata blocks. It is keyed by pointer, checksum included, so it is never stale and
//! never invalidated.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use foldhash::fast::FixedState;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use shoal_format::Ptr;

use crate::Pins;

pub struct BlockCache {
    pub recent: Cache<Ptr, Bytes, BySize, FixedState>,
    /// Few processes have any.
    pub pins: OnceLock<Arc<Pins>>,
}

/// Whether a block that is read or written is worth keeping in memory.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Caching {
    Keep,
    /// For a single pass, which would only push out better things.
    Skip,
}

#[derive(Clone)]
pub struct BySize;

impl Weighter<Ptr, Bytes> for BySize {
    fn weight(&self, _: &Ptr, contents: &Bytes) -> u64 {
        contents.len() as u64 + 128
    }
}

pub fn new_cache(bytes: u64) -> Arc<BlockCache> {
    let mut options = OptionsBuilder::new();
    // Tables for so many are allocated at once. They grow if there are more.
    let pages = (bytes / (16 << 10)).clamp(1, 1 << 20);
    options.estimated_items_capacity(pages as usize).weight_capacity(bytes);
    options.shards((bytes >> 24).clamp(1, 64) as usize);
    // The other half is for pages that have yet to be used again. By default they get a thirtieth, and
    // what was read ahead is gone before its turn.
    options.hot_allocation(0.5);
    let options = options.build().expect("both capacities are set");
    let recent = Cache::with_options(options, BySize, FixedState::default(), DefaultLifecycle::default());
    Arc::new(BlockCache { recent, pins: OnceLock::new() })
}
