//! Keeps the kernel from counting the removal of a name twice.
//!
//! It takes one off a file's count of links when the *unlinker*, the caller of `unlink` or of a `rename` over the file, next runs.
//! An answer that came in before that may have had the new count already. Such errors add up, and with no link left it would
//! refuse a `link` without asking. So an answer about that file waits until the unlinker has run.

use std::collections::HashMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use parking_lot::Mutex;
use shoal_env::Signal;
use shoal_format::Ino;
use shoal_node::Result;

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// Or it has failed.
    Asked,
    Made,
    Answered,
}

pub struct Unlinker {
    pub thread: u32,
    stage: Mutex<Stage>,
    answered: Signal,
}

/// The last of each file. It has that file's lock in the kernel until it has run, so any earlier one is over.
#[derive(Default)]
pub struct Unlinkers(Mutex<HashMap<Ino, Arc<Unlinker>, foldhash::fast::FixedState>>);

/// To be dropped once the answer has been sent.
pub struct Unanswered(Arc<Unlinker>);

impl Drop for Unanswered {
    fn drop(&mut self) {
        *self.0.stage.lock() = Stage::Answered;
        self.0.answered.raise();
    }
}

impl Unlinker {
    pub async fn answered(&self) {
        self.answered.until(|| (*self.stage.lock() == Stage::Answered).then_some(())).await
    }
}

impl Unlinkers {
    /// Makes a `change` that takes a name from whichever of `files` the kernel has under it.
    pub async fn remove<T>(
        &self,
        thread: u32,
        files: impl Iterator<Item = Ino>,
        change: impl Future<Output = Result<T>>,
    ) -> Result<(T, Unanswered)> {
        let unlinker = Arc::new(Unlinker { thread, stage: Stage::Asked.into(), answered: Signal::default() });
        self.0.lock().extend(files.map(|ino| (ino, unlinker.clone())));
        let mut change = pin!(change);
        // Under the mutex, so that whoever has seen the change finds it made. Until then it may be waiting for other nodes.
        let making = poll_fn(|context| {
            let stage = &mut *unlinker.stage.lock();
            let progress = change.as_mut().poll(context);
            if matches!(progress, Poll::Ready(Ok(_))) {
                *stage = Stage::Made;
            }
            progress
        });
        Ok((making.await?, Unanswered(unlinker)))
    }

    /// Comes after the count has been read.
    pub fn of(&self, ino: Ino) -> Option<Arc<Unlinker>> {
        let unlinker = self.0.lock().get(&ino).cloned();
        unlinker.filter(|unlinker| *unlinker.stage.lock() != Stage::Asked)
    }

    pub fn has_run(&self, ino: Ino, unlinker: &Arc<Unlinker>) {
        let files = &mut *self.0.lock();
        if files.get(&ino).is_some_and(|last| Arc::ptr_eq(last, unlinker)) {
            files.remove(&ino);
        }
    }

    /// The kernel no longer has these files.
    pub fn forget(&self, inos: &[Ino]) {
        let files = &mut *self.0.lock();
        inos.iter().for_each(|ino| _ = files.remove(ino));
    }
}
