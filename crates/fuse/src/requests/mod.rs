//! Each request from the kernel, as a call on the node (`table`).
//!
//! A call is polled once on the thread that read the request. Most finish there, which saves waking
//! another thread twice; one that must wait moves to the node's own threads (`parked`).

mod parked;
mod table;
mod terms;

use std::sync::Arc;
use std::task::{Context, Waker};

use futures::FutureExt;
use shoal_env::Lane;

pub use self::terms::{Terms, largest_read, negotiate};
use crate::mounted::Mounted;

#[derive(Clone)]
pub struct Requests {
    mounted: Arc<Mounted>,
    /// Where a call goes on if it has to wait.
    lane: Lane,
    /// It doesn't wait here for write-backs that are held.
    goes_ahead: bool,
}

impl Requests {
    pub fn new(mounted: Mounted) -> Self {
        Self { mounted: mounted.share(), lane: Lane::Prompt, goes_ahead: false }
    }

    fn in_lane(&self, lane: Lane) -> Self {
        Self { mounted: self.mounted.clone(), lane, goes_ahead: false }
    }

    /// For pages, which the kernel keeps locked meanwhile, and for a wait that must hear of an interrupt.
    fn ahead_if(self, goes_ahead: bool) -> Self {
        Self { goes_ahead, ..self }
    }

    fn run(&self, request: impl Future<Output = ()> + Send + 'static) {
        let mut request = request.boxed();
        if let Some(held) = self.mounted.held.last().filter(|_| !self.goes_ahead) {
            request = held.then(|_| request).boxed();
        }
        if request.poll_unpin(&mut Context::from_waker(Waker::noop())).is_pending() {
            let (env, lane) = (self.mounted.node.env().clone(), self.lane);
            let waiting = self.mounted.revoker.seekers.note_waiting();
            let request = request.map(move |()| drop(waiting)).boxed();
            parked::park(request, move |request| env.spawn(lane, request));
        } else {
            self.mounted.linger.wait(&self.mounted.node);
        }
    }
}

/// Answers `reply` with what the call gives, or with its error. A request that can be part of a call
/// on a path names its `Asker`, whom the kernel will have try again if the file turns out to be stale.
macro_rules! answer {
    ($requests:ident, $reply:ident, $($asker:ident,)? |$fs:ident| $call:expr, |$ok:pat_param| $send:expr) => {{
        let $fs = $requests.mounted.clone();
        $requests.run(async move {
            let outcome: shoal_node::Result<_> = async { $call }.await;
            $(if outcome.as_ref().is_err_and(|error| crate::convert::errno(error) == fuser::Errno::ESTALE) {
                $fs.retries.expect($asker.thread, $fs.node.env().now());
            })?
            match outcome {
                Ok($ok) => $send,
                Err(error) => $reply.error(crate::convert::errno(&error)),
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
