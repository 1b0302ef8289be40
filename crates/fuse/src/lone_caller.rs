//! Serves a lone, busy caller on its own core (journal/decisions/lone-callers-core.md).
//!
//! Otherwise each request wakes two sleeping cores, which costs several times its work. It isn't enough to pin the threads that
//! answer: the scheduler then wakes the caller on another core, unless they have `SCHED_IDLE`.
//!
//! Anything can starve such a thread. So another one, which stays as it was, makes both changes, and undoes them after any
//! [`TICK`] with a second caller, or with few requests.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_setaffinity};
use shoal_env::Mark;
use shoal_node::Node;

use crate::{callers, linger};

/// A caller is alone once it has sent so many requests in a row.
const IN_A_ROW: u64 = 256;
const TICK: Duration = Duration::from_millis(4);
/// In a tick.
const FEWEST_REQUESTS: u64 = 16;
/// After a try that didn't last for so many ticks, there is no other for a while.
const WORTHWHILE: u32 = 8;
const REST: Duration = Duration::from_millis(250);

/// The cores that our threads would have, while any is pinned.
static HOME: Mutex<Option<CpuSet>> = Mutex::new(None);

#[derive(Default)]
pub struct LoneCaller {
    caller: AtomicU32,
    in_a_row: AtomicU64,
    is_trying: AtomicBool,
    is_beside: AtomicBool,
    /// The thread that answers the hidden mount.
    hidden: OnceLock<Pid>,
}

impl LoneCaller {
    /// For the thread that reads requests. Those in the background come from thread 0.
    pub fn note(self: &Arc<Self>, node: &Node, thread: u32) {
        if thread == 0 {
            return;
        } else if self.caller.swap(thread, Relaxed) != thread {
            return self.disturb();
        }
        if self.in_a_row.fetch_add(1, Relaxed) >= IN_A_ROW && !self.is_trying.swap(true, Relaxed) {
            let (lone, node, visible) = (self.clone(), node.clone(), gettid());
            let started = std::thread::Builder::new().name("lone-caller".into()).spawn(move || {
                if lone.accompany(node, thread, visible).is_none_or(|ticks| ticks < WORTHWHILE) {
                    std::thread::sleep(REST);
                }
                lone.is_trying.store(false, Relaxed);
            });
            started.is_err().then(|| self.is_trying.store(false, Relaxed));
        }
    }

    /// For the thread that answers the hidden mount, since an `open` needs that too.
    pub fn enlist(&self) {
        self.hidden.get_or_init(gettid);
    }

    /// There is other work than the caller's.
    pub fn disturb(&self) {
        self.in_a_row.store(0, Relaxed);
    }

    pub fn is_beside(&self) -> bool {
        self.is_beside.load(Relaxed)
    }

    /// Says for how many ticks that lasted.
    fn accompany(&self, node: Node, caller: u32, visible: Pid) -> Option<u32> {
        let cores = sched_getaffinity(None).ok()?;
        let is_wanted = !node.settings().linger.is_zero() && linger::has_room(cores.count() as usize);
        let servants = Vec::from_iter([visible].into_iter().chain(self.hidden.get().copied()));
        if !is_wanted || servants.iter().any(|it| policy_of(*it) != libc::SCHED_OTHER) || !can_come_back() {
            return None;
        }
        HOME.lock().replace(cores).is_none().then_some(())?;
        self.is_beside.store(true, Relaxed);
        let mut ticks = 0;
        while let Some(core) = core_of(caller).filter(|core| cores.is_set(*core)) {
            let (mut only, before) = (CpuSet::new(), self.in_a_row.load(Relaxed));
            only.set(core);
            for servant in &servants {
                let _ =
                    sched_setaffinity(Some(*servant), &only).map(|()| set_policy(*servant, libc::SCHED_IDLE));
            }
            std::thread::sleep(TICK);
            // From here to their restoring we take no lock, which a starved thread could have.
            if self.in_a_row.load(Relaxed) < before + FEWEST_REQUESTS || self.caller.load(Relaxed) != caller {
                break;
            }
            // The threads that they have started have inherited both.
            own_threads().filter(|it| !servants.contains(it)).for_each(|it| restore(it, &cores));
            node.env().mark(Mark::LoneCallerTick);
            ticks += 1;
        }
        servants.into_iter().for_each(|it| restore(it, &cores));
        self.is_beside.store(false, Relaxed);
        own_threads().for_each(|it| restore(it, &cores));
        // One may have been in the middle of starting a thread.
        std::thread::sleep(TICK);
        own_threads().for_each(|it| restore(it, &cores));
        *HOME.lock() = None;
        Some(ticks)
    }
}

/// Comes before a thread starts a process, which would keep for good what that thread has inherited.
pub fn restore_this_thread() {
    HOME.lock().inspect(|cores| restore(gettid(), cores));
}

fn restore(thread: Pid, cores: &CpuSet) {
    if policy_of(thread) == libc::SCHED_IDLE {
        let _ = set_policy(thread, libc::SCHED_OTHER);
    }
    if sched_getaffinity(Some(thread)).is_ok_and(|its| its.count() == 1) {
        let _ = sched_setaffinity(Some(thread), cores);
    }
}

fn own_threads() -> impl Iterator<Item = Pid> {
    let names = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    names.filter_map(|it| Pid::from_raw(it.file_name().to_str()?.parse().ok()?))
}

/// Leaving `SCHED_IDLE` takes `CAP_SYS_NICE`. And `/proc` must number threads as we do.
fn can_come_back() -> bool {
    static ANSWER: OnceLock<bool> = OnceLock::new();
    let try_it = || {
        own_threads().any(|it| it == gettid())
            && [libc::SCHED_IDLE, libc::SCHED_OTHER]
                .iter()
                .all(|policy| set_policy(gettid(), *policy).is_ok())
    };
    *ANSWER
        .get_or_init(|| std::thread::Builder::new().spawn(try_it).is_ok_and(|it| it.join().unwrap_or(false)))
}

fn core_of(thread: u32) -> Option<usize> {
    let stat = callers::read(thread, "stat").ok()?;
    stat.rsplit_once(") ")?.1.split(' ').nth(36)?.parse().ok().filter(|core| *core < CpuSet::MAX_CPU)
}

fn policy_of(thread: Pid) -> i32 {
    // SAFETY: it takes only a number.
    unsafe { libc::sched_getscheduler(thread.as_raw_pid()) }
}

fn set_policy(thread: Pid, policy: i32) -> io::Result<()> {
    // SAFETY: the parameter outlasts the call.
    let failed = unsafe {
        libc::sched_setscheduler(thread.as_raw_pid(), policy, &libc::sched_param { sched_priority: 0 })
    };
    Ok(nix::errno::Errno::result(failed).map(drop)?)
}
