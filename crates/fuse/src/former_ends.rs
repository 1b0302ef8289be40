//! Strikes a file's former ends off `kept_sizes`, where a caller that we can't see has it open for appending.
//!
//! Such a caller's write at a size that the kernel may have had must be taken for an append, or every shared log would
//! fail. But it could have `RWF_NOAPPEND`. So that kernel follows the file, and before it answers a notice of a larger
//! size, a *probe* takes the inode's lock. Any append that begins afterwards has that size in it at least.
//!
//! The writer keeps the file's lock meanwhile. So a probe's own requests are answered without it, and nobody waits for
//! a probe that is behind another request.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::thread::{CapabilitySet, capabilities};
use shoal_env::Env;
use shoal_format::Ino;

use crate::kept_sizes::KeptSizes;
use crate::outside;
use crate::reach::Target;
use crate::staggered::Staggered;

const NAP: Duration = Duration::from_millis(1);
/// For a probe that is behind a call which we don't count, such as an `unlink`. That may be waiting for the writer.
const LONGEST_WAIT: Duration = Duration::from_millis(500);

static PROBES: Mutex<BTreeSet<u32>> = Mutex::new(BTreeSet::new());

/// Whether a request from `thread` is a probe's.
pub fn is_probing(thread: u32) -> bool {
    PROBES.lock().contains(&thread)
}

/// Whether we may fail to see the calls of a program that has this thread. Any program can hide from a node that may not trace all.
pub fn may_hide(thread: u32) -> bool {
    static SEES_ALL: LazyLock<bool> =
        LazyLock::new(|| capabilities(None).is_ok_and(|it| it.effective.contains(CapabilitySet::SYS_PTRACE)));
    thread == 0 || !*SEES_ALL
}

#[derive(Default)]
pub struct FormerEnds {
    files: Mutex<HashMap<Ino, File, foldhash::fast::FixedState>>,
    probes: Arc<Staggered>,
}

#[derive(Default)]
struct File {
    handles: u32,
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
    pub fn add_handle(&self, ino: Ino) {
        self.files.lock().entry(ino).or_default().handles += 1;
    }

    pub fn remove_handle(&self, ino: Ino) {
        self.change(ino, |file| file.handles -= 1);
    }

    /// For as long as a request lasts whose caller holds the inode's lock.
    pub fn under_lock(&self, ino: Ino) -> Option<UnderLock<'_>> {
        self.change(ino, |file| file.requests += 1).map(|()| UnderLock(self, ino))
    }

    /// The kernel has been given `size`, since `kept` had made so many `offers`.
    pub async fn strike_off(&self, env: &Env, kept: Arc<KeptSizes>, target: Target, size: u64, offers: u64) {
        let ino = target.ino;
        if self.change(ino, |_| ()).is_none() || kept.bounds(ino).is_none_or(|(least, _)| least >= size) {
            return;
        }
        let probe = move || {
            let has_had_lock = outside::call(|| probe(&target)) == Some(true);
            if has_had_lock {
                kept.strike_below(ino, size, offers);
            }
            has_had_lock
        };
        let (mut probing, until) = (self.probes.run(env, ino, Box::new(probe)), env.now() + LONGEST_WAIT);
        let is_in_front = || self.change(ino, |file| file.requests == 0) == Some(true);
        while is_in_front() && env.now() < until && env.timeout(NAP, &mut probing).await.is_err() {}
    }

    fn change<T>(&self, ino: Ino, change: impl FnOnce(&mut File) -> T) -> Option<T> {
        let files = &mut *self.files.lock();
        let file = files.get_mut(&ino)?;
        let result = change(file);
        if file.handles == 0 && file.requests == 0 {
            files.remove(&ino);
        }
        Some(result)
    }
}

/// Whether it has had the inode's lock. It is refused once it has, by us, or by the kernel if the file isn't ours.
fn probe(target: &Target) -> bool {
    let thread = nix::unistd::gettid().as_raw() as u32;
    PROBES.lock().insert(thread);
    let outcome = target.by_any_way(None).map(|file| outside::set_no_time(&file));
    PROBES.lock().remove(&thread);
    outcome == Some(Err(Errno::PERM))
}
