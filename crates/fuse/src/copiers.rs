//! Keeps a copy from costing a mapping its stores.
//!
//! After our answer to `copy_file_range` the kernel discards every page that the copy touched, dirty or not. So where
//! the target could be mapped for writing, we copy only into pages that hold no other bytes. The kernel makes other copies by
//! plain writes. Elsewhere we copy anything, and an `open` that could map the target waits until those pages have gone.

use std::collections::HashMap;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use parking_lot::Mutex;
use shoal_env::Env;
use shoal_format::Ino;

use crate::callers;

/// A copier that is asleep may be at one of the pages, or at anything else. It is looked at so often.
const NAP: Duration = Duration::from_millis(1);
const NAPS: u32 = 1000;

/// To be kept until the answer has been sent.
pub type Copying = oneshot::Sender<()>;
type Answered = Shared<oneshot::Receiver<()>>;

/// The last thread to copy into each file. The kernel lets one do so at a time.
#[derive(Default)]
pub struct Copiers(Mutex<HashMap<Ino, (u32, Answered)>>);

impl Copiers {
    /// Comes before the look at how the file is open.
    pub fn begin(&self, ino: Ino, thread: u32) -> Copying {
        let (copying, answered) = oneshot::channel();
        self.0.lock().insert(ino, (thread, answered.shared()));
        copying
    }

    /// Comes after a handle has been counted that could map the file for writing.
    pub async fn wait_for(&self, env: &Env, ino: Ino) {
        let Some((thread, answered)) = self.0.lock().get(&ino).cloned() else { return };
        let _ = answered.await;
        for _ in 0..NAPS {
            if env.blocking(move || callers::wait_until_it_has_run(thread, || true)).await {
                break;
            }
            env.sleep(NAP).await;
        }
    }

    /// The kernel no longer has these files.
    pub fn forget(&self, inos: &[Ino]) {
        let files = &mut *self.0.lock();
        inos.iter().for_each(|ino| _ = files.remove(ino));
    }
}
