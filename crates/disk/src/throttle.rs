//! Holds reads to a rate.

use std::time::Duration;

use parking_lot::Mutex;
use shoal_env::{Env, Instant};

/// Time in which nothing was read can be made up for, up to this much.
const BURST: Duration = Duration::from_millis(50);

pub struct Throttle {
    env: Env,
    bytes_per_s: u64,
    /// When all the reads so far are paid for.
    paid_at: Mutex<Instant>,
}

impl Throttle {
    pub fn new(env: &Env, bytes_per_s: u64) -> Self {
        Self { env: env.clone(), bytes_per_s: bytes_per_s.max(1), paid_at: Mutex::default() }
    }

    pub async fn admit(&self, bytes: usize) {
        let (now, cost) = (self.env.now(), Duration::from_secs_f64(bytes as f64 / self.bytes_per_s as f64));
        let turn = {
            let paid_at = &mut *self.paid_at.lock();
            std::mem::replace(paid_at, now.max(*paid_at) + cost)
        };
        if turn - now > BURST {
            self.env.sleep(turn - now - BURST).await;
        }
    }
}
