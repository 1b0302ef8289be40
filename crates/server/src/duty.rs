//! Something that a standby does for the leader at some times, and not at others.

use std::sync::Arc;

use parking_lot::Mutex;
use shoal_env::Signal;

pub struct Duty<T> {
    present: Mutex<Option<Arc<T>>>,
    changed: Signal,
}

impl<T> Default for Duty<T> {
    fn default() -> Self {
        Self { present: Mutex::default(), changed: Signal::default() }
    }
}

impl<T> Duty<T> {
    pub fn get(&self) -> Option<Arc<T>> {
        self.present.lock().clone()
    }

    pub fn set(&self, present: Option<Arc<T>>) {
        *self.present.lock() = present;
        self.changed.raise();
    }

    /// Waits until there is one that is `wanted`.
    pub async fn begun(&self, wanted: impl Fn(&T) -> bool) -> Arc<T> {
        self.changed.until(|| self.get().filter(|present| wanted(present))).await
    }

    /// Runs `work` for as long as `this` is the present one.
    pub async fn during(&self, this: &Arc<T>, work: impl Future) {
        tokio::select! {
            biased;
            () = self.changed.when(|| self.get().is_none_or(|present| !Arc::ptr_eq(&present, this))) => {}
            _ = work => {}
        }
    }
}
