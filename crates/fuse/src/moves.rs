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
//!
//! The kernel only *tries* that lock, so anybody's rename between directories can fail a lookup, ours
//! included. We go on looking for as long as there is any sign of such a rename.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use shoal_env::Instant;
use shoal_format::Ino;
use shoal_node::Node;

use crate::outside;

/// Our lookup waits for the caller only if we have mistaken what the caller is doing.
const PATIENCE: Duration = Duration::from_secs(1);
/// Likewise, with no sign of anybody else for this long, it is the caller that has the kernel's lock.
const QUIET: Duration = Duration::from_millis(100);
const BETWEEN_LOOKS: Duration = Duration::from_millis(1);
/// After this, a thread that has made no further request is taken to have needed no second try.
/// It is longer than a failover, which a rename may be waiting for.
const MEMORY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Moves {
    tables: Arc<Mutex<Tables>>,
    /// The lookups and renames that are unanswered.
    under_way: AtomicU64,
    renames: AtomicU64,
}

#[derive(Default)]
struct Tables {
    /// By thread: a moved directory that it has just come across, and when.
    met: BTreeMap<u32, (Ino, Instant)>,
    /// The threads that make our own lookups.
    ours: BTreeSet<u32>,
}

/// A request that its caller may have made with the kernel's lock in hand.
pub struct UnderWay<'a>(&'a AtomicU64);

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl Moves {
    pub fn begin_lookup(&self) -> UnderWay<'_> {
        self.under_way.fetch_add(1, Relaxed);
        UnderWay(&self.under_way)
    }

    pub fn begin_rename(&self) -> UnderWay<'_> {
        self.renames.fetch_add(1, Relaxed);
        self.begin_lookup()
    }

    pub fn note(&self, thread: u32, moved: Ino, now: Instant) {
        let Tables { met, ours } = &mut *self.tables.lock();
        met.retain(|_, (_, since)| now - *since < MEMORY);
        if !ours.contains(&thread) {
            met.insert(thread, (moved, now));
        }
    }

    /// For each request with which a second try can begin. Gives a directory that needs no more looks.
    pub async fn settle(&self, node: &Node, at: &Path, thread: u32) -> Option<Ino> {
        let (moved, _) = self.tables.lock().met.remove(&thread)?;
        let (env, began) = (node.env(), node.env().now());
        let (mut last_sign, mut renames) = (began, self.renames.load(Relaxed));
        while env.now() - last_sign < QUIET && env.now() - began < MEMORY {
            match Box::pin(env.timeout(PATIENCE, self.look(node, at, moved))).await.ok()?? {
                Err(ErrorKind::StaleNetworkFileHandle) => env.sleep(BETWEEN_LOOKS).await,
                _ => return Some(moved),
            }
            let earlier = std::mem::replace(&mut renames, self.renames.load(Relaxed));
            if renames != earlier || self.under_way.load(Relaxed) > 0 {
                last_sign = env.now();
            }
        }
        None
    }

    async fn look(&self, node: &Node, at: &Path, moved: Ino) -> Option<Result<(), ErrorKind>> {
        let (path, tables) = (at.join(OsStr::from_bytes(&node.path(moved).await.ok()?)), self.tables.clone());
        let look = move || {
            let thread = rustix::thread::gettid().as_raw_pid() as u32;
            tables.lock().ours.insert(thread);
            let found = path.symlink_metadata();
            tables.lock().ours.remove(&thread);
            found.map(drop).map_err(|error| error.kind())
        };
        node.env().blocking(move || outside::call(look)).await
    }
}
