//! The timing that merging, compacting and settling share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use shoal_env::{Env, Instant};

/// Background work that an operator or a test can hold back.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Work {
    Merging,
    Compacting,
}

/// Which [`Work`] is held back. Clones share it.
#[derive(Clone, Default)]
pub struct Holds(Arc<[AtomicBool; 2]>);

impl Holds {
    pub fn set(&self, work: Work, held: bool) {
        self.0[work as usize].store(held, Ordering::Relaxed);
    }

    pub fn holds(&self, work: Work) -> bool {
        self.0[work as usize].load(Ordering::Relaxed)
    }
}

/// How often to look whether work that waits for `delay` is due.
pub fn look_interval(delay: Duration) -> Duration {
    (delay / 8).max(Duration::from_millis(5))
}

/// Waits until work on `amount`, which began at `started`, has kept to `per_s`, unless that is zero.
pub async fn keep_to(env: &Env, per_s: u64, amount: u64, started: Instant) {
    if per_s > 0 {
        env.sleep(started + Duration::from_secs_f64(amount as f64 / per_s as f64) - env.now()).await;
    }
}
