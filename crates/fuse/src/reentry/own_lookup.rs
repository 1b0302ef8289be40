//! A lookup that we make in our own mount, and that may have to wait for its directory's lock in the kernel.
//!
//! The kernel first asks us about a name that it has, and drops it if it is wrong. Only then does it take the lock, shared.

use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use rustix::fs::{Mode, OFlags, openat, removexattr};
use rustix::io::Errno;
use shoal_env::{Env, Instant, Signal};

use super::find_mount::ONLY_PATH;
use super::open_inode::{Target, Trail};
use crate::reentry;

/// No file has it.
pub const NO_ATTRIBUTE: &[u8] = b"system.shoal";

const BETWEEN_LOOKS: Duration = Duration::from_millis(5);
/// If we can't see our own thread, it is taken to be at the lock after this long.
const UNSEEN_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
pub enum Progress {
    /// The kernel has said whether the name is there.
    Ended,
    /// We found no way to the directory, or may not search it.
    Failed,
    AtLock,
}

pub struct OwnLookup {
    began: Instant,
    /// Its thread's place in `/proc`.
    thread: OnceLock<PathBuf>,
    end: OnceLock<Progress>,
    ended: Signal,
}

impl OwnLookup {
    pub fn start(env: &Env, dir: Target, trail: Trail, name: Vec<u8>) -> Arc<Self> {
        Self::of(env, dir, move |dir| {
            let dir = dir.by_any_way(Some(&trail))?;
            Some(openat(dir, name, ONLY_PATH | OFlags::NOFOLLOW, Mode::empty()).map(drop))
        })
    }

    /// Takes the lock of any type of file, by removing [`NO_ATTRIBUTE`]. The kernel checks no permission for that, so it asks
    /// nothing else about the file. Only root can.
    pub fn for_lock_alone(env: &Env, file: Target) -> Arc<Self> {
        Self::of(env, file, move |file| {
            let file = file.by_any_way(None)?;
            Some(removexattr(format!("/proc/thread-self/fd/{}", file.as_raw_fd()), NO_ATTRIBUTE))
        })
    }

    fn of(
        env: &Env,
        target: Target,
        call: impl FnOnce(Target) -> Option<Result<(), Errno>> + Send + 'static,
    ) -> Arc<Self> {
        let (thread, end, ended) = Default::default();
        let lookup = Arc::new(Self { began: env.now(), thread, end, ended });
        let own = lookup.clone();
        env.spawn_blocking(Box::new(move || {
            let found = target.entrance.surely(|way| {
                reentry::call(|| {
                    own.thread.get_or_init(|| {
                        Path::new("/proc").join(std::fs::read_link("/proc/thread-self").unwrap_or_default())
                    });
                    let (_dir, way) = way.hold()?;
                    call(Target { entrance: way.into(), ..target })
                })
            });
            let has_ended =
                matches!(found.flatten(), Some(Ok(()) | Err(Errno::NOENT | Errno::STALE | Errno::NODATA)));
            own.end.get_or_init(|| if has_ended { Progress::Ended } else { Progress::Failed });
            own.ended.raise();
        }));
        lookup
    }

    pub fn is_over(&self) -> bool {
        self.end.get().is_some()
    }

    /// Waits for as long as it can get on by itself.
    pub async fn progress(&self, env: &Env) -> Progress {
        let mut was_at_lock = false;
        loop {
            if let Ok(end) = env.timeout(BETWEEN_LOOKS, self.ended.until(|| self.end.get().copied())).await {
                return end;
            }
            // A wait for our answer can be interrupted, and so looks different. Once isn't enough, since others are short.
            let status = self.thread.get().map(|thread| std::fs::read(thread.join("status")));
            let is_at_lock = match status {
                None => false,
                Some(Ok(status)) => String::from_utf8_lossy(&status).contains("\nState:\tD"),
                Some(Err(_)) => env.now() - self.began > UNSEEN_TIME,
            };
            if is_at_lock && was_at_lock {
                return Progress::AtLock;
            }
            was_at_lock = is_at_lock;
        }
    }
}
