//! Real-time priority for a thread whose work any user can ask for, and so only for a share of its time.
//!
//! Beyond that share it is an ordinary thread. So on a crowded machine a short task runs as soon as it is woken,
//! and a flood of them starves nothing.

use std::cell::Cell;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;

use crate::{Instant, RealHost};

/// Below a node's prompt thread, which renews the lease.
const PRIORITY: i32 = 1;
/// It has priority for one part in so many of the time, and can save up this much.
const SHARE: u32 = 10;
const BURST: Duration = Duration::from_millis(30);

#[derive(Clone, Copy, Default)]
struct Ration {
    /// When all the processor time that it has `used` is paid for.
    paid_at: Instant,
    used: Duration,
    is_granted: bool,
}

thread_local! {
    static RATION: Cell<Ration> = Cell::default();
}

impl Ration {
    fn after(self, used: Duration, now: Instant) -> Self {
        let charged = if self.is_granted { used.saturating_sub(self.used) } else { Duration::ZERO };
        let paid_at = self.paid_at.max(now) + charged * SHARE;
        Self { paid_at, used, is_granted: paid_at - now < BURST * SHARE }
    }
}

/// Settles the thread's priority after each poll of `task`.
pub fn rationed(mut task: BoxFuture<'static, ()>) -> impl Future<Output = ()> {
    std::future::poll_fn(move |context| {
        let (polled, before) = (task.poll_unpin(context), RATION.get());
        RATION.set(before.after(RealHost::thread_time(), RealHost::now()));
        match (before.is_granted, RATION.get().is_granted) {
            (false, true) => RealHost::put_first(PRIORITY),
            (true, false) => RealHost::put_back(),
            _ => {}
        }
        polled
    })
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;

    use super::*;
    use crate::{Lane, Threads};

    #[test]
    fn a_thread_that_never_rests_has_priority_for_its_share() {
        let (mut ration, mut granted) = (Ration::default(), 0);
        for time in (0..10_000).map(Duration::from_millis) {
            ration = ration.after(time, Instant::default() + time);
            granted += u32::from(ration.is_granted);
        }
        assert!((1000..1050).contains(&granted), "{granted}");
    }

    #[test]
    fn a_flood_of_first_hits_loses_its_priority() {
        let env = RealHost::start(Threads::NODE, None).unwrap();
        // SAFETY: 0 is this thread.
        let is_ordinary =
            || unsafe { libc::sched_getscheduler(0) } & !libc::SCHED_RESET_ON_FORK == libc::SCHED_OTHER;
        let is_allowed = !block_on(env.start(Lane::Prompt, async move { is_ordinary() }));
        block_on(env.start(Lane::Query { is_long: false }, async move {
            crate::yield_now().await;
            assert_eq!(is_ordinary(), !is_allowed);
            while !is_ordinary() {
                assert!(RealHost::thread_time() < Duration::from_secs(5));
                crate::yield_now().await;
            }
        }));
    }
}
