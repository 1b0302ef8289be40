//! Strikes a file's former ends off `kept_sizes`, where a caller that we can't see has it open for writing.
//!
//! Such a caller's write at a size that the kernel may have had must be taken for an append, or every shared log would
//! fail. But it could have `RWF_NOAPPEND`. So that kernel follows the file, and before it answers a notice of a larger
//! size, a *probe* takes the inode's lock. Any append that begins afterwards has that size in it at least.
//! After a truncation, probes likewise strike off the ends that were cut off.
//!
//! Without `O_APPEND` such a write must be refused, since it could have `RWF_APPEND`. The probe spares it that: a database
//! overwrites the page that another node has added, and doesn't try again.
//!
//! The writer keeps the file's lock meanwhile. So a probe's own requests are answered without it, and nobody waits for
//! a probe that is behind another request. A write may also hold the inode's lock before it sends one, asleep at a page
//! whose read is waiting for the writer.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use fuser::FileHandle;
use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::thread::{CapabilitySet, capabilities};
use shoal_env::Env;
use shoal_format::Ino;

use super::history::KeptSizes;
use crate::coherence::coalesce::{Outcome, Staggered};
use crate::reentry::open_inode::Target;
use crate::{caller, reentry};

const NAP: Duration = Duration::from_millis(1);
/// For a probe that is behind a call which we don't count, such as an `unlink`. That may be waiting for the writer.
const LONGEST_WAIT: Duration = Duration::from_millis(500);
/// A probe that is found asleep this often in a row, while a page is awaited, is taken to be behind that page.
const TIMES_ASLEEP: u32 = 5;

static PROBES: Mutex<BTreeMap<u32, Ino>> = Mutex::new(BTreeMap::new());

/// Whether a request from `thread` is a probe's.
pub fn is_probing(thread: u32) -> bool {
    PROBES.lock().contains_key(&thread)
}

/// Whether the file has probes, and all are asleep as at a lock. One that only lacks a processor isn't.
fn are_asleep(ino: Ino) -> bool {
    let threads = Vec::from_iter(PROBES.lock().iter().filter(|it| *it.1 == ino).map(|it| *it.0));
    let is_asleep = |thread| caller::read(thread, "status").is_ok_and(|it| it.contains("\nState:\tD"));
    !threads.is_empty() && threads.into_iter().all(is_asleep)
}

/// Whether we may fail to see the calls of a program that has this thread. Any program can hide from a node that may not trace all.
fn may_hide(thread: u32) -> bool {
    static SEES_ALL: LazyLock<bool> =
        LazyLock::new(|| capabilities(None).is_ok_and(|it| it.effective.contains(CapabilitySet::SYS_PTRACE)));
    thread == 0 || !*SEES_ALL
}

/// Whether a handle that this thread opens with these flags needs probes. A plain write that is refused does no harm,
/// so without `O_APPEND` it does only if the thread is hidden already.
pub fn is_needed(thread: u32, flags: i32) -> bool {
    let writes = flags & libc::O_ACCMODE != libc::O_RDONLY;
    may_hide(thread) && (flags & libc::O_APPEND != 0 || writes && !caller::may_trace(thread))
}

#[derive(Default)]
pub struct FormerEnds {
    files: Mutex<HashMap<Ino, File, foldhash::fast::FixedState>>,
    probes: Arc<Staggered>,
    recounts: Arc<Staggered>,
}

#[derive(Default)]
struct File {
    handles: BTreeSet<u64>,
    /// Those whose callers hold the inode's lock.
    requests: u32,
}

/// See [`FormerEnds::under_lock`].
pub struct UnderLock<'a>(&'a FormerEnds, Ino);

impl Drop for UnderLock<'_> {
    fn drop(&mut self) {
        self.0.change(self.1, |file| file.requests -= 1);
    }
}

impl FormerEnds {
    pub fn add_handle(&self, ino: Ino, handle: FileHandle) {
        self.files.lock().entry(ino).or_default().handles.insert(handle.0);
    }

    /// It need not have been added.
    pub fn remove_handle(&self, ino: Ino, handle: FileHandle) {
        self.change(ino, |file| file.handles.remove(&handle.0));
    }

    /// For as long as a request lasts whose caller holds the inode's lock.
    pub fn under_lock(&self, ino: Ino) -> Option<UnderLock<'_>> {
        self.change(ino, |file| file.requests += 1).map(|()| UnderLock(self, ino))
    }

    /// The kernel has been given `size`, since `kept` had made so many `offers`.
    /// `may_yield` says that a read of the file's pages is waiting, and that a late probe can only cause a refusal.
    pub async fn strike_off(
        &self,
        env: &Env,
        kept: Arc<KeptSizes>,
        target: Target,
        size: u64,
        offers: u64,
        may_yield: impl Fn() -> bool,
    ) {
        let ino = target.ino;
        if self.change(ino, |_| ()).is_none() || kept.bounds(ino).is_none_or(|(least, _)| least >= size) {
            return;
        }
        let probe = move || {
            let has_had_lock = reentry::call(|| probe(&target)) == Some(true);
            if has_had_lock {
                kept.strike_below(ino, size, offers);
            }
            has_had_lock
        };
        self.wait_for(env, ino, self.probes.run(env, ino, Box::new(probe)), may_yield).await;
    }

    /// The kernel has just looked at a file that may have become shorter. `revoke` drops its attributes.
    pub async fn strike_off_larger(
        &self,
        env: &Env,
        kept: Arc<KeptSizes>,
        target: Target,
        revoke: impl FnOnce() + Send + 'static,
    ) {
        let ino = target.ino;
        if self.change(ino, |_| ()).is_none() || kept.bounds(ino).is_none_or(|(least, most)| least == most) {
            return;
        }
        let recount = move || {
            let take_lock = || reentry::call(|| probe(&target)) == Some(true);
            kept.recount_among_writes(ino, take_lock, || {
                revoke();
                target.kept_size()
            })
        };
        self.wait_for(env, ino, self.recounts.run(env, ino, Box::new(recount)), || false).await;
    }

    async fn wait_for(&self, env: &Env, ino: Ino, mut probing: Outcome, may_yield: impl Fn() -> bool) {
        let until = env.now() + LONGEST_WAIT;
        let is_in_front = || self.change(ino, |file| file.requests == 0) == Some(true);
        let mut times_asleep = 0;
        while is_in_front()
            && times_asleep < TIMES_ASLEEP
            && env.now() < until
            && env.timeout(NAP, &mut probing).await.is_err()
        {
            times_asleep = if may_yield() && are_asleep(ino) { times_asleep + 1 } else { 0 };
        }
    }

    fn change<T>(&self, ino: Ino, change: impl FnOnce(&mut File) -> T) -> Option<T> {
        let files = &mut *self.files.lock();
        let file = files.get_mut(&ino)?;
        let result = change(file);
        if file.handles.is_empty() && file.requests == 0 {
            files.remove(&ino);
        }
        Some(result)
    }
}

/// Whether it has had the inode's lock. It is refused once it has, by us, or by the kernel if the file isn't ours.
fn probe(target: &Target) -> bool {
    let thread = nix::unistd::gettid().as_raw() as u32;
    PROBES.lock().insert(thread, target.ino);
    let outcome = target.open().map(|file| reentry::set_no_time(&file));
    PROBES.lock().remove(&thread);
    outcome == Some(Err(Errno::PERM))
}
