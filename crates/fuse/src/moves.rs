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
//! included. We go on looking for as long as there is any sign of such a rename, and however long a fault holds one up.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_env::{Env, Instant};
use shoal_format::Ino;
use shoal_node::Node;

use crate::outside;

/// Our lookup waits for the caller only if we have mistaken what the caller is doing.
const PATIENCE: Duration = Duration::from_secs(1);
/// Likewise, with no sign of anybody else for this long, it is the caller that has the kernel's lock.
/// A renamer that waits for a core gives no sign, so this is about as long as a node may itself be starved.
const QUIET: Duration = Duration::from_secs(3);
const BETWEEN_LOOKS: Duration = Duration::from_millis(1);
/// A wait is counted in these, so that it is longer if we are starved.
const TICK: Duration = Duration::from_millis(20);
/// Or if the signs go on for this long, with no request held up for more than a moment.
const PERSISTENCE: Duration = Duration::from_secs(30);
/// After this, a thread that has made no further request is taken to have needed no second try.
const MEMORY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Moves(Arc<Mutex<Tables>>);

#[derive(Default)]
struct Tables {
    /// By thread: a moved directory that it has just come across, and when.
    met: BTreeMap<u32, (Ino, Instant)>,
    /// The threads that make our own lookups.
    ours: BTreeSet<u32>,
    /// By serial: when each unanswered lookup or rename came.
    under_way: BTreeMap<u64, Instant>,
    last_serial: u64,
    last_rename: Instant,
}

/// A request that its caller may have made with the kernel's lock in hand.
pub struct UnderWay<'a>(&'a Moves, u64);

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.0.lock().under_way.remove(&self.1);
    }
}

impl Moves {
    pub fn begin_lookup(&self, now: Instant) -> UnderWay<'_> {
        let tables = &mut *self.0.lock();
        tables.last_serial += 1;
        tables.under_way.insert(tables.last_serial, now);
        UnderWay(self, tables.last_serial)
    }

    pub fn begin_rename(&self, now: Instant) -> UnderWay<'_> {
        self.0.lock().last_rename = now;
        self.begin_lookup(now)
    }

    fn longest_wait(&self, now: Instant) -> Option<Duration> {
        self.0.lock().under_way.first_key_value().map(|(_, since)| now - *since)
    }

    pub fn note(&self, thread: u32, moved: Ino, now: Instant) {
        let Tables { met, ours, .. } = &mut *self.0.lock();
        met.retain(|_, (_, since)| now - *since < MEMORY);
        if !ours.contains(&thread) {
            met.insert(thread, (moved, now));
        }
    }

    /// For each request with which a second try can begin. Gives a directory that needs no more looks.
    pub async fn settle(&self, node: &Node, at: &Path, thread: u32) -> Option<Ino> {
        let (moved, _) = self.0.lock().met.remove(&thread)?;
        let env = node.env();
        let (mut began, mut last_sign) = (env.now(), env.now());
        while env.now() - last_sign < QUIET && env.now() - began < PERSISTENCE {
            let asked = env.now();
            let path = at.join(OsStr::from_bytes(&Box::pin(node.path(moved)).await.ok()?));
            if Box::pin(self.look(env, path)).await? != Err(ErrorKind::StaleNetworkFileHandle) {
                return Some(moved);
            }
            env.sleep(BETWEEN_LOOKS).await;
            let (now, wait) = (env.now(), self.longest_wait(env.now()));
            if wait.unwrap_or_default().max(now - asked) > PATIENCE {
                (began, last_sign) = (now, now);
            } else if wait.is_some() || self.0.lock().last_rename > asked {
                last_sign = now;
            }
        }
        None
    }

    /// `None` if it waits in the kernel while nothing waits for us.
    async fn look(&self, env: &Env, path: PathBuf) -> Option<Result<(), ErrorKind>> {
        let tables = self.0.clone();
        let look = move || {
            let thread = rustix::thread::gettid().as_raw_pid() as u32;
            tables.lock().ours.insert(thread);
            let found = path.symlink_metadata();
            tables.lock().ours.remove(&thread);
            found.map(drop).map_err(|error| error.kind())
        };
        let mut looking = std::pin::pin!(env.blocking(move || outside::call(look)));
        let mut waited = Duration::ZERO;
        while waited < PATIENCE {
            if let Ok(found) = env.timeout(TICK, &mut looking).await {
                return found;
            }
            let is_excused = self.longest_wait(env.now()).is_some_and(|wait| wait > PATIENCE / 2);
            waited = if is_excused { Duration::ZERO } else { waited + TICK };
        }
        None
    }
}
