//! Blocks that stay in memory for as long as somebody holds them, however seldom they are read.
//!
//! A pin is only a copy. It keeps nothing on the disk from being freed or reused.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use shoal_format::Ptr;

/// Enough that no table of millions of blocks stops its readers for long while it grows.
const TABLES: usize = 256;
/// What a pin takes besides its block's bytes.
const OVERHEAD: u64 = 200;

type Table = Mutex<HashMap<Ptr, Weak<Pinned>, FixedState>>;

pub struct Pins {
    tables: [Table; TABLES],
    bytes: AtomicU64,
}

pub type Pin = Arc<Pinned>;

pub struct Pinned {
    all: Arc<Pins>,
    ptr: Ptr,
    pub contents: Bytes,
    /// Further blocks that stay for as long as this one does.
    pub below: Mutex<Vec<Pin>>,
    pub has_all_below: AtomicBool,
}

impl Default for Pins {
    fn default() -> Self {
        Self { tables: std::array::from_fn(|_| Table::default()), bytes: AtomicU64::new(0) }
    }
}

impl Pins {
    fn table(&self, ptr: Ptr) -> &Table {
        &self.tables[ptr.sum as usize % TABLES]
    }

    pub fn get(&self, ptr: Ptr) -> Option<Pin> {
        self.table(ptr).lock().get(&ptr)?.upgrade()
    }

    /// `contents` must have been verified.
    pub fn add(self: &Arc<Self>, ptr: Ptr, contents: &[u8]) -> Pin {
        let mut table = self.table(ptr).lock();
        let place = table.entry(ptr).or_default();
        place.upgrade().unwrap_or_else(|| {
            self.bytes.fetch_add(contents.len() as u64 + OVERHEAD, Relaxed);
            // A copy, since the original may be a part of a longer read.
            let contents = Bytes::copy_from_slice(contents);
            let (below, has_all_below) = Default::default();
            let pin = Arc::new(Pinned { all: self.clone(), ptr, contents, below, has_all_below });
            *place = Arc::downgrade(&pin);
            pin
        })
    }

    /// The memory that all of them take.
    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }
}

impl Drop for Pinned {
    fn drop(&mut self) {
        self.all.bytes.fetch_sub(self.contents.len() as u64 + OVERHEAD, Relaxed);
        let mut table = self.all.table(self.ptr).lock();
        // It may have been pinned anew just now.
        if table.get(&self.ptr).is_some_and(|pin| pin.strong_count() == 0) {
            table.remove(&self.ptr);
        }
    }
}

#[cfg(test)]
mod tests {
    use shoal_format::DiskAddr;

    use super::*;

    #[test]
    fn a_block_stays_until_its_last_holder_has_gone() {
        let pins = Arc::new(Pins::default());
        let [above, below] =
            [1, 2].map(|sum| Ptr { addr: DiskAddr(0), len: 1, front: 0, has_parity: false, sum });
        let [first, second] = [(); 2].map(|()| pins.add(above, b"above"));
        first.below.lock().push(pins.add(below, b"below"));
        drop(first);
        assert_eq!(
            (&pins.get(below).unwrap().contents[..], pins.bytes()),
            (&b"below"[..], 2 * (5 + OVERHEAD))
        );
        drop(second);
        assert!(pins.bytes() == 0 && pins.tables.iter().all(|table| table.lock().is_empty()));
    }
}
