//! Compaction's memory, as the allocator sees it. The count is global, so this program has only one test.

#[path = "../../tree/tests/trees/rig.rs"]
mod rig;
#[allow(dead_code, reason = "it searches nothing")]
#[path = "index/subject.rs"]
mod subject;

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::executor::block_on;
use shoal_format::Settings;

use crate::subject::{Subject, tag};

struct Counted;

static HELD: AtomicUsize = AtomicUsize::new(0);
static PEAK: AtomicUsize = AtomicUsize::new(0);

#[global_allocator]
static ALLOCATOR: Counted = Counted;

// SAFETY: all the work is the system allocator's.
unsafe impl GlobalAlloc for Counted {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        PEAK.fetch_max(HELD.fetch_add(layout.size(), Relaxed) + layout.size(), Relaxed);
        // SAFETY: our caller's promises are passed on.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        HELD.fetch_sub(layout.size(), Relaxed);
        // SAFETY: likewise.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// The most that any slice but the last adds, in merging six files whose inodes interleave. The last frees
/// the inputs, and the rig takes memory to overwrite them.
async fn peak(entries: u64, values: u64) -> usize {
    let settings = Settings { page_bytes: 256, compact_slice_entries: 20_000, ..Settings::default() };
    let mut subject = Subject::new(settings).await;
    for file in 1..=6 {
        subject
            .toggle((file..entries).step_by(6).map(|ino| (tag(&format!("a={}", ino % values)), ino)))
            .await;
    }
    subject.rig.empty_cache(0);
    let mut most = 0;
    loop {
        subject.rig.volume.flush().await.unwrap();
        let before = HELD.load(Relaxed);
        PEAK.store(before, Relaxed);
        if subject.slice(0..subject.catalog.files.len()).await.unwrap() {
            return most;
        }
        most = most.max(PEAK.load(Relaxed) - before);
    }
}

#[test]
fn ten_times_the_input_takes_no_more_memory_with_one_value_or_with_unique_ones() {
    for values in [1, u64::MAX] {
        let [small, large] = [60_000, 600_000].map(|entries| block_on(peak(entries, values)));
        assert!(small > 0 && large < small * 3 / 2, "{small} and {large} bytes, with {values} values");
    }
}
