//! Directories that another node has moved to a new parent.
//!
//! The kernel has one name for a directory, and moves it when a lookup finds the directory elsewhere.
//! That takes the lock that a rename holds, so the lookup of a rename can't do it: the call fails as
//! stale, is tried again, and fails again. The old name is dropped if it is unused, but any
//! open file beneath it keeps it alive. So before the second try takes its locks,
//! we look the new name up ourselves.
//!
//! If the new parent used to be beneath the directory, the kernel would see a loop and not try again
//! at all. Then we say "stale" for it, and our own lookup, which comes from the top, untangles the two.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_env::Instant;
use shoal_format::Ino;
use shoal_node::Node;

use crate::outside;

/// Our lookup waits for the caller only if we have mistaken what the caller is doing.
const PATIENCE: Duration = Duration::from_secs(1);
/// After this, a thread that has made no further request is taken to have needed no second try.
const MEMORY: Duration = Duration::from_secs(10);

/// By thread: a moved directory that it has just come across, and when.
#[derive(Default)]
pub struct Moves(Mutex<BTreeMap<u32, (Ino, Instant)>>);

impl Moves {
    pub fn note(&self, thread: u32, moved: Ino, now: Instant) {
        let mut threads = self.0.lock();
        threads.retain(|_, (_, since)| now - *since < MEMORY);
        threads.insert(thread, (moved, now));
    }

    /// For each request with which a second try can begin.
    pub async fn settle(&self, node: &Node, at: &Path, thread: u32) {
        let Some((moved, _)) = self.0.lock().remove(&thread) else { return };
        let looking = async {
            let path = at.join(OsStr::from_bytes(&node.path(moved).await.ok()?));
            node.env().blocking(move || outside::call(|| path.symlink_metadata())).await
        };
        let _ = Box::pin(node.env().timeout(PATIENCE, looking)).await;
    }
}
