//! Wakes a busy caller on the core of the thread that answers it.
//!
//! Linux wakes a thread on an idle core if there is one. So a caller and the mount's thread sleep on two cores by turns, and in a
//! virtual machine waking those takes several times as long as the call. A real-time thread stays on its core, and nothing ordinary
//! runs there before it sleeps. So the mount's thread takes the lowest such priority, narrows its sleeping caller's affinity to
//! that core, answers, and puts the affinity back, as a rule before the caller runs.
//!
//! **It is off unless the mount has `--steer-callers`,** since it touches programs' threads: a change of their affinity from outside
//! can be undone, and a node that is killed meanwhile leaves one on a single core. Any user's calls also get that priority.
//! Turn it on where a thread or two do little
//! but make small files, and cores are idle. `journal/decisions/steering-callers.md` has what it gains.

use std::cell::{OnceCell, RefCell};
use std::time::Duration;

use nix::sched::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use nix::unistd::Pid;
use shoal_env::{Instant, RealHost};

/// A caller that comes back so soon, so often in a row, has little else to do.
const SOON: Duration = Duration::from_micros(500);
const IN_A_ROW: u32 = 2;
/// Below the node's prompt thread, which renews the lease.
const PRIORITY: i32 = 1;

thread_local! {
    static IS_REAL_TIME: OnceCell<bool> = const { OnceCell::new() };
    /// The last few, each with when it last came, and how often in a row that was soon.
    static CALLERS: RefCell<[(u32, Instant, u32); 4]> = RefCell::default();
}

/// The thread has its own affinity again once this is dropped.
pub struct Steered(Pid, CpuSet);

impl Drop for Steered {
    fn drop(&mut self) {
        let _ = sched_setaffinity(self.0, &self.1);
    }
}

fn is_busy(thread: u32, now: Instant) -> bool {
    CALLERS.with_borrow_mut(|callers| {
        let place = callers.iter_mut().min_by_key(|(other, came, _)| (*other != thread, *came));
        let place = place.expect("there are places");
        let streak = if place.0 == thread && now - place.1 < SOON { place.2.saturating_add(1) } else { 0 };
        *place = (thread, now, streak);
        streak >= IN_A_ROW
    })
}

fn take_priority() -> bool {
    RealHost::put_first(PRIORITY);
    // SAFETY: it takes only a number.
    let has_it = unsafe { libc::sched_getscheduler(0) } & !libc::SCHED_RESET_ON_FORK == libc::SCHED_RR;
    if !has_it {
        tracing::warn!("--steer-callers does nothing without real-time priority, which takes CAP_SYS_NICE");
    }
    has_it
}

/// For the mount's thread, with a request whose `thread` is waiting. The result must be dropped before it reads the next.
pub fn begin(thread: u32) -> Option<Steered> {
    let is_due = IS_REAL_TIME.with(|it| *it.get_or_init(take_priority))
        && thread != 0
        && is_busy(thread, RealHost::now());
    let thread = is_due.then_some(Pid::from_raw(thread as i32))?;
    let (own, core, mut here) = (sched_getaffinity(thread).ok()?, sched_getcpu().ok()?, CpuSet::new());
    here.set(core).ok().filter(|()| own.is_set(core) == Ok(true))?;
    sched_setaffinity(thread, &here).ok().map(|()| Steered(thread, own))
}

/// If so, this thread would keep its caller from running by staying awake.
pub fn is_on() -> bool {
    IS_REAL_TIME.with(|it| it.get() == Some(&true))
}
