//! Makes the mount's own `umount` wait for a sync, whatever copies it has.
//!
//! The kernel syncs only when the last copy goes. But if a process namespace keeps its accounts (`acct(2)`) in a file, the kernel
//! flushes that as the mount on which it was opened goes, and `umount` waits. The *hook* is such a file, which is on no volume and gets no
//! bytes. A small process, its *keeper*, is alone in that namespace, and lasts as long as we hold its line.
//!
//! The hook is set before the first unsaved change is answered. A read-only remount or the keeper's death flushes it too,
//! and it is then set again before the next.

use std::ffi::CString;
use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use fuser::{FileAttr, ReplyAttr, ReplyEntry};
use futures::FutureExt;
use futures::channel::oneshot;
use nix::errno::Errno;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, Mode, StatxFlags, statx};
use rustix::thread::{UnshareFlags, unshare_unsafe};
use shoal_env::{Env, Instant, Lane, Signal};
use tracing::warn;

use crate::dispatch::convert;
use crate::reentry;
use crate::reentry::GivenUp;
use crate::reentry::find_mount::{Entrance, ONLY_PATH};
use crate::snapshots::HOOK;

/// For the root's attributes, which setting it needs. Their holder may be paused, or waiting for the very change that waits here.
const ROOT_PATIENCE: Duration = Duration::from_secs(1);
/// For a whole attempt.
const PATIENCE: Duration = Duration::from_secs(2);
/// After a failure. It doubles with each that follows.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const KEPT_FOR: &Duration = &Duration::from_secs(60);

#[derive(Default)]
pub struct UmountHook {
    state: Mutex<State>,
    /// Raised when an attempt to set it ends.
    tried: Signal,
}

#[derive(Default)]
struct State {
    /// From before the keeper starts, until the hook is flushed or can't be set.
    line: Option<Arc<UnixStream>>,
    /// When the attempt began that is under way.
    began: Option<Instant>,
    not_before: Instant,
    pause: Duration,
}

impl UmountHook {
    /// Returns once it is set, if it can be. It is left alone unless it `is_needed`.
    ///
    /// False if an attempt is still under way. That holds the mount, so even with no copy `umount -l` wouldn't sync.
    pub async fn set(
        self: &Arc<Self>,
        env: &Env,
        entrance: &Arc<Entrance>,
        is_needed: impl FnOnce() -> bool,
    ) -> bool {
        let is_due = |it: &State| it.line.is_none() && it.began.is_none() && it.not_before <= env.now();
        let may_be_due = is_due(&self.state.lock());
        let is_needed = may_be_due && is_needed();
        let began = {
            let state = &mut *self.state.lock();
            if is_needed && is_due(state) {
                state.began = Some(env.now());
                let (hook, clock, entrance) = (self.clone(), env.clone(), entrance.clone());
                env.spawn_blocking(Box::new(move || hook.attempt(&clock, &entrance)));
            }
            state.began
        };
        if let Some(left) = began.and_then(|began| PATIENCE.checked_sub(env.now() - began)) {
            let _ = Box::pin(env.timeout(left, self.tried.when(|| self.state.lock().began.is_none()))).await;
        }
        began.is_none() || self.state.lock().began.is_none()
    }

    fn attempt(&self, env: &Env, entrance: &Entrance) {
        let (waiting, given_up) = oneshot::channel();
        env.detach(Lane::Prompt, env.sleep(ROOT_PATIENCE).map(|()| drop(waiting)));
        let outcome = with_path(entrance, given_up.shared(), |path| self.start_keeper(path));
        let mut state = self.state.lock();
        if let Err(error) = outcome {
            if state.pause.is_zero() {
                warn!(%error, "`umount` can't reach this mount beside a copy; run `sync` on it first");
            }
            state.pause = FIRST_PAUSE.max(2 * state.pause);
            (state.line, state.not_before) = (None, env.now() + state.pause);
        } else {
            state.pause = Duration::ZERO;
        }
        state.began = None;
        drop(state);
        self.tried.raise();
    }

    fn start_keeper(&self, hook: &str) -> io::Result<()> {
        let ((line, theirs), mut keeper) = (UnixStream::pair()?, Command::new("/proc/self/exe"));
        let line = self.state.lock().line.insert(line.into()).clone();
        keeper.arg0("shoal").args(["umount-hook", hook]).current_dir("/");
        keeper.stdin(OwnedFd::from(theirs)).stdout(Stdio::null()).stderr(Stdio::null());
        // There is nothing to wait for if whoever started us had `SIGCHLD` ignored.
        let _ = keeper.spawn()?.wait();
        drop(keeper);
        (&*line)
            .read_exact(&mut [0])
            .map_err(|_| io::Error::other("`acct` or a new process namespace was refused"))
    }

    /// The kernel has let go of the hook.
    pub fn note_flushed(&self) {
        self.state.lock().line = None;
    }
}

/// Calls `call` with a path by which another process can open the hook, on the mount that is where ours was made. It blocks.
fn with_path(
    entrance: &Entrance,
    given_up: GivenUp,
    call: impl FnOnce(&str) -> io::Result<()>,
) -> io::Result<()> {
    if !reentry::can_look() {
        return Err(io::Error::other("this process may not open files by handle"));
    }
    let ((tell, told), (using, used)) = (mpsc::channel(), mpsc::channel::<()>());
    let hold = move || {
        let hook =
            reentry::within(&entrance.open_dir(&entrance.at)?, || reentry::open_by_number(HOOK))?.ok()?;
        // Our own number for this thread is another's there, if `/proc` is that of an outer namespace.
        let thread = std::fs::read_link("/proc/thread-self").ok()?;
        tell.send(format!("/proc/{}/fd/{}", thread.display(), hook.as_raw_fd())).ok()?;
        used.recv().ok()
    };
    std::thread::scope(|scope| {
        let _using = using;
        std::thread::Builder::new()
            .spawn_scoped(scope, || reentry::call(|| reentry::until_given_up(given_up, hold)))?;
        call(
            &told
                .recv()
                .map_err(|_| io::Error::other("it isn't where it was made, or its root is out of reach"))?,
        )
    })
}

/// The keeper's whole life. The process that calls this, which must have one thread, returns at once.
pub fn run(hook: &str) -> io::Result<()> {
    // SAFETY: this changes only where our children are, and touches no descriptor.
    unsafe { unshare_unsafe(UnshareFlags::NEWPID) }?;
    if crate::caller::peeker::detach()? {
        return Ok(());
    }
    // Only in a namespace of our own. Anywhere else this would replace the machine's accounting.
    assert_eq!(std::process::id(), 1);
    keep_accounts_in(hook)?;
    let mut line = UnixStream::from(rustix::io::dup(io::stdin())?);
    line.write_all(&[0])?;
    line.read_to_end(&mut Vec::new()).map(drop)
}

/// The kernel would append to any other file. The path can lead to one if the node has died, and its number has been used again.
fn keep_accounts_in(hook: &str) -> io::Result<()> {
    let hook = rustix::fs::open(hook, ONLY_PATH, Mode::empty())?;
    if statx(&hook, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::INO)?.stx_ino != HOOK.0 {
        return Err(io::Error::other("that isn't a mount's hook"));
    }
    let path = CString::new(format!("/proc/self/fd/{}", hook.as_raw_fd()))?;
    // SAFETY: it only reads the path.
    Ok(Errno::result(unsafe { libc::acct(path.as_ptr()) }).map(drop)?)
}

fn attr() -> FileAttr {
    FileAttr { perm: 0o200, ..convert::unknown_file(HOOK) }
}

pub fn send_entry(reply: ReplyEntry) {
    reply.entry(KEPT_FOR, &attr(), crate::mount::generation::of(HOOK));
}

pub fn send_attr(reply: ReplyAttr) {
    reply.attr(KEPT_FOR, &attr());
}
