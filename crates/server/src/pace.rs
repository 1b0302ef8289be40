//! The timing that merging, compacting and settling share.

use std::time::Duration;

use shoal_env::{Env, Instant};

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
