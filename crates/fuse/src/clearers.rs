//! Finds out when a thread that may be clearing a file's pages is through (`mounted/clearings.rs`).
//!
//! One thread watches them all: after an outage the warden may have one for each of thousands of files.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_env::{Instant, RealHost};
use shoal_format::Ino;
use shoal_node::Node;

use crate::{callers, outside};

const NAP: Duration = Duration::from_micros(250);
/// For a thread that is hidden, or sleeps at something other than a page. That may be the lock of an append that we hold up.
const BLIND_WAIT: Duration = Duration::from_millis(100);

/// Those that the watcher has yet to take over. `None` if there is no watcher.
#[derive(Default)]
pub struct Clearers(Mutex<Option<Vec<Clearer>>>);

/// What is dropped once a thread is through.
pub type Kept = Box<dyn Send + Sync>;

/// Must be kept until the answer has been sent. Until then its caller sleeps, and would seem to be through.
pub struct Clearing {
    clearers: Arc<Clearers>,
    node: Node,
    ino: Ino,
    thread: u32,
    is_ours: bool,
    kept: Option<Kept>,
}

struct Clearer {
    ino: Ino,
    thread: u32,
    last_runnable: Instant,
    /// Since when each look has found it asleep at something else.
    blind_since: Option<Instant>,
    _kept: Option<Kept>,
}

impl Clearers {
    pub fn begin(self: &Arc<Self>, node: &Node, ino: Ino, thread: u32, kept: Kept) -> Clearing {
        let is_ours = outside::is_calling(thread);
        Clearing { clearers: self.clone(), node: node.clone(), ino, thread, is_ours, kept: Some(kept) }
    }

    /// It blocks.
    fn watch(&self, node: &Node) {
        let mut watched = Vec::new();
        loop {
            let mut new = self.0.lock();
            watched.extend(new.replace(Vec::new()).unwrap_or_default());
            if watched.is_empty() {
                return *new = None;
            }
            drop(new);
            watched.retain_mut(|clearer| clearer.is_awaited(node));
            std::thread::sleep(NAP);
        }
    }
}

impl Clearer {
    /// A thread is waited for as long as it can run, and for a lease while it sleeps at a page. That is given up for a
    /// truncation here that waits for other nodes' looks: those need the lock, and the page may need that truncation.
    fn is_awaited(&mut self, node: &Node) -> bool {
        if callers::is_idle(self.thread) {
            return false;
        }
        let now = RealHost::now();
        if callers::is_runnable(self.thread) {
            (self.last_runnable, self.blind_since) = (now, None);
            return true;
        }
        self.blind_since = self.blind_since.or(Some(now)).filter(|_| !callers::is_at_page(self.thread));
        !node.awaits_looks(self.ino)
            && now - self.last_runnable < node.lease().1
            && self.blind_since.is_none_or(|since| now - since < BLIND_WAIT)
    }
}

impl Drop for Clearing {
    fn drop(&mut self) {
        let (node, ino, thread, kept, now) =
            (self.node.clone(), self.ino, self.thread, self.kept.take(), RealHost::now());
        // A program may never sleep again. But it is a setter, whose answer has the size that our look has brought, and only has to be taken in.
        if !self.is_ours && thread != 0 {
            return self.node.env().spawn_blocking(Box::new(move || {
                callers::wait_until_it_has_run(thread, || {
                    RealHost::now() - now < node.lease().1 && !node.awaits_looks(ino)
                });
                drop(kept)
            }));
        }
        let mut new = self.clearers.0.lock();
        if new.is_none() {
            let clearers = self.clearers.clone();
            self.node.env().spawn_blocking(Box::new(move || clearers.watch(&node)));
        }
        new.get_or_insert_default().push(Clearer {
            ino,
            thread,
            last_runnable: now,
            blind_since: None,
            _kept: kept,
        });
    }
}
