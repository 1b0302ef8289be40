//! Keeps the mount's thread on the core of a program that makes one call after another.
//!
//! Such a program and our thread take turns, and the scheduler gives each a core of its own. So each
//! call wakes two sleeping cores, which takes ten times as long as its work. Moving to the caller's core
//! is not enough: our answer finds that core busy, with us, and the caller is woken elsewhere. So while
//! we answer we have idle priority, and the core counts as free.
//!
//! At that priority a thread can be starved. So it has it only while it holds no lock, only on a machine
//! with cores to spare, and only for a short spell, which another thread ends.

use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_setaffinity};
use shoal_env::{Env, Instant, Lane};

/// So many calls from one thread, with none from another between, make it worth following.
const STREAK: u32 = 16;
/// How often we look where the caller is. Looking takes about a hundredth of this.
const LOOK_INTERVAL: Duration = Duration::from_millis(2);
/// The longest that a busy machine can starve us for.
const SPELL: Duration = Duration::from_millis(20);
/// How long we leave it after finding the machine crowded.
const REST: Duration = Duration::from_millis(250);

pub static FD: OnceLock<OwnedFd> = OnceLock::new();
fn mode() -> u32 {
    static MODE: OnceLock<u32> = OnceLock::new();
    *MODE.get_or_init(|| std::env::var("SHOAL_WAIT").ok().and_then(|m| m.parse().ok()).unwrap_or(0))
}

#[derive(Default)]
pub struct Escort {
    streak: Mutex<Streak>,
    spell: Arc<Spell>,
    roomy: Mutex<(Instant, bool)>,
}

#[derive(Default)]
struct Streak {
    caller: u32,
    calls: u32,
    next_look: Instant,
}

#[derive(Default)]
struct Spell {
    is_on: AtomicBool,
    /// The mount's thread may have idle priority.
    is_aside: AtomicBool,
}

thread_local! {
    static IS_MOUNTS: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

impl Escort {
    pub fn spin(&self, env: &Env) {
        if mode() & 1 == 0 || self.spell.is_on.load(SeqCst) {
            return;
        }
        let (now, mut roomy) = (env.now(), self.roomy.lock());
        if now > roomy.0 {
            *roomy = (now + Duration::from_millis(100), has_room(sched_getaffinity(None).unwrap().count()));
        }
        let mut fds = [rustix::event::PollFd::new(FD.get().unwrap(), rustix::event::PollFlags::IN)];
        while roomy.1
            && rustix::event::poll(&mut fds, Some(&Default::default())) == Ok(0)
            && env.now() - now < Duration::from_micros(200)
        {
            if mode() & 8 != 0 {
                std::thread::yield_now();
            }
        }
    }

    /// For the mount's thread, with each request.
    pub fn note(&self, env: &Env, caller: u32) {
        if mode() & 2 == 0 {
            return;
        }
        let streak = &mut *self.streak.lock();
        streak.calls = if streak.caller == caller { streak.calls.saturating_add(1) } else { 0 };
        streak.caller = caller;
        if streak.calls < STREAK && mode() & 4 == 0 {
            return;
        }
        let now = env.now();
        if now < streak.next_look {
            return;
        }
        let has_joined = join(caller).is_some();
        streak.next_look = now + if has_joined { LOOK_INTERVAL } else { REST };
        if has_joined && !self.spell.is_on.swap(true, SeqCst) {
            IS_MOUNTS.set(true);
            env.detach(Lane::Prompt, self.spell.clone().end(env.clone(), gettid()));
        }
    }

    /// Sends an answer. The caller holds no lock.
    pub fn answer(&self, send: impl FnOnce()) {
        if !IS_MOUNTS.get() {
            return send();
        }
        self.spell.is_aside.store(true, SeqCst);
        if self.spell.is_on.load(SeqCst) {
            set_policy(None, libc::SCHED_IDLE);
            send();
            set_policy(None, libc::SCHED_OTHER);
        } else {
            send();
        }
        self.spell.is_aside.store(false, SeqCst);
    }
}

impl Spell {
    async fn end(self: Arc<Self>, env: Env, thread: Pid) {
        env.sleep(SPELL).await;
        self.is_on.store(false, SeqCst);
        let _ = sched_getaffinity(None).and_then(|all| sched_setaffinity(Some(thread), &all));
        // It may have seen the spell still on, and be about to step aside.
        while self.is_aside.load(SeqCst) && !self.is_on.load(SeqCst) {
            set_policy(Some(thread), libc::SCHED_OTHER);
            env.sleep(LOOK_INTERVAL).await;
        }
    }
}

/// Moves this thread to the caller's core, until the spell ends.
fn join(caller: u32) -> Option<()> {
    let allowed = sched_getaffinity(Some(rustix::process::getpid())).ok().filter(|cores| has_room(cores.count()))?;
    // The 39th field, counting on from the second, a name that may hold anything.
    let status = std::fs::read(format!("/proc/{caller}/stat")).ok()?;
    let fields = str::from_utf8(status.rsplit(|&byte| byte == b')').next()?).ok()?;
    let core = fields.split_whitespace().nth(39 - 3)?.parse().ok();
    let core = core.filter(|&core| core < CpuSet::MAX_CPU && allowed.is_set(core))?;
    {
        let mut only = CpuSet::new();
        only.set(core);
        sched_setaffinity(None, &only).ok()?;
    }
    Some(())
}

/// Whether the threads that want to run, on the whole machine, are fewer than our cores.
fn has_room(cores: u32) -> bool {
    let load = std::fs::read_to_string("/proc/loadavg").unwrap_or_default();
    let running = load.split([' ', '/']).nth(3).and_then(|count| count.parse::<u32>().ok());
    running.is_some_and(|running| running < cores)
}

fn set_policy(thread: Option<Pid>, policy: i32) {
    let parameter = libc::sched_param { sched_priority: 0 };
    // SAFETY: the parameter is valid for reading.
    unsafe { libc::sched_setscheduler(Pid::as_raw(thread), policy, &parameter) };
}
