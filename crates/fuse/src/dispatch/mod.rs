//! Each request from the kernel, as a call on the node (`table`).
//!
//! A call is polled once on the thread that read the request. Most finish there, which saves waking
//! another thread twice; one that must wait moves to the node's own threads (`parked`).

pub mod background;
pub mod convert;
pub mod estale;
pub mod fatal_signals;
mod hidden;
mod init;
pub mod linger;
pub mod parked;
mod table;

use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Waker};

use fuser::FileHandle;
use futures::FutureExt;
use futures::future::OptionFuture;
use shoal_env::Lane;
use shoal_format::Ino;
use tracing::{debug, warn};

use self::fatal_signals::unless_dead;
pub use self::hidden::HiddenRequests;
pub use self::init::{Terms, largest_read, negotiate};
pub use self::parked::park;
use crate::ops::Mounted;
use crate::pages::hidden::Hidden;
use crate::pages::pinned::Pins;

/// Verifying more than this would hold up recalls.
const SMALL_IO: usize = 32 << 10;

#[derive(Clone)]
pub struct Requests {
    mounted: Arc<Mounted>,
    /// Where a call goes on if it has to wait.
    lane: Lane,
    /// It doesn't wait here for write-backs that are held.
    goes_ahead: bool,
    /// It has come by the hidden mount.
    is_hidden: bool,
    /// The thread whose death ends that wait, or 0.
    caller: u32,
}

impl Requests {
    pub fn new(mounted: Mounted) -> Self {
        Self { mounted: mounted.share(), lane: Lane::Prompt, goes_ahead: false, is_hidden: false, caller: 0 }
    }

    pub fn for_caller(&self, caller: u32) -> Self {
        Self { caller, ..self.clone() }
    }

    pub fn mounted(&self) -> &Arc<Mounted> {
        &self.mounted
    }

    /// Finds out which shared mappings the mount can keep, and says which it can't. It comes before any request but the first.
    pub fn offer_mappings(&self, connection: BorrowedFd) {
        let Mounted { twins, terms, .. } = &*self.mounted;
        match Hidden::start(self, connection) {
            Ok(hidden) => twins.start(hidden),
            Err(error) => {
                debug!(%error, "can't pass mappings through to a hidden mount");
                return warn!(
                    "this mount refuses shared mappings (`MAP_SHARED`) with ENODEV. They need one that root makes, outside any user namespace, on Linux 6.9 or later"
                );
            }
        }
        let lack = if terms.commits_each_change() {
            "`syncfs` to reach the mount, or else --only-fsync-saves".into()
        } else if let Err(error) = Pins::probe() {
            format!("`mbind`, which takes CAP_SYS_NICE ({error})")
        } else {
            if let Err(error) = crate::pages::pinned::check_counter() {
                warn!(
                    "a mapped file that this node keeps storing to while another uses it will get slow, and fail syncs. The node needs tracefs and `perf_event_open` ({error})"
                );
            }
            return terms.keeps_stores.store(true, Ordering::Relaxed);
        };
        warn!(
            "this mount refuses shared mappings (`MAP_SHARED`) of files that are open with O_RDWR, with ENODEV. They need {lack}"
        );
    }

    /// For a description that is neither open nor mapped any more. Nothing waits for the leader here, or later closes would queue behind it, unseen.
    fn end_description(&self, ino: Ino, handle: FileHandle) {
        if let Some(unlocking) = self.mounted.locks.release(&self.mounted.node, ino, handle) {
            let mounted = self.mounted.clone();
            self.clone().ahead_if(false).run(async move {
                mounted.pins.settle_all().await;
                unlocking.await
            });
        }
        self.mounted.end_description(ino, handle);
    }

    fn for_read(&self, len: usize) -> Self {
        self.in_lane(if len > SMALL_IO { Lane::Bulk } else { Lane::Prompt })
    }

    fn in_lane(&self, lane: Lane) -> Self {
        Self { lane, goes_ahead: false, ..self.clone() }
    }

    /// For pages, which the kernel keeps locked meanwhile, and for a wait that must hear of an interrupt.
    fn ahead_if(self, goes_ahead: bool) -> Self {
        Self { goes_ahead, ..self }
    }

    /// Resolves once the write-backs that are held by now have been made. A request that fails here has not begun.
    fn turn(&self) -> impl Future<Output = shoal_node::Result<()>> + Send + use<> {
        let waiting = self.mounted.held.last().filter(|_| !self.goes_ahead).map(|held| {
            let (env, caller) = (self.mounted.node.env().clone(), self.caller);
            async move { unless_dead(&env, caller, held.map(|_| Ok(()))).await }.boxed()
        });
        OptionFuture::from(waiting).map(|waited| waited.unwrap_or(Ok(())))
    }

    /// For a request that must be seen to, whatever becomes of its caller.
    fn run(&self, request: impl Future<Output = ()> + Send + 'static) {
        self.start(self.for_caller(0).turn().then(|_| request));
    }

    /// For one that awaits its [`Requests::turn`] itself.
    fn start(&self, request: impl Future<Output = ()> + Send + 'static) {
        let mut request = request.boxed();
        if request.poll_unpin(&mut Context::from_waker(Waker::noop())).is_pending() {
            let (env, lane) = (self.mounted.node.env().clone(), self.lane);
            parked::park(request, move |request| env.spawn(lane, request));
        } else if !self.is_hidden {
            self.mounted.linger.wait(&self.mounted.node);
        }
    }
}

/// Answers `reply` with what the call gives, or with its error. A request that can be part of a call
/// on a path names its `Asker`, whom the kernel will have try again if the file turns out to be stale.
macro_rules! answer {
    ($requests:ident, $reply:ident, $($asker:ident,)? |$fs:ident| $call:expr, |$ok:pat_param| $send:expr) => {{
        let ($fs, turn) = ($requests.mounted.clone(), $requests.turn());
        $requests.start(async move {
            let outcome: shoal_node::Result<_> = async { turn.await?; $call }.await;
            $(if outcome.as_ref().is_err_and(|error| crate::dispatch::convert::errno(error) == fuser::Errno::ESTALE) {
                $fs.retries.expect($asker.thread, $fs.node.env().now());
            })?
            match outcome {
                Ok($ok) => $send,
                Err(error) => $reply.error(crate::dispatch::convert::errno(&error)),
            }
        })
    }};
}
use answer;

/// [`answer`], for a request that changes something. Some mounts must commit that first.
macro_rules! change {
    ($requests:ident, $reply:ident, $($asker:ident,)? |$fs:ident| $call:expr, |$ok:pat_param| $send:expr) => {
        answer!($requests, $reply, $($asker,)? |$fs| {
            let changed = $call?;
            $fs.commit_if_due().await.map(|()| changed)
        }, |$ok| $send)
    };
}
use change;
