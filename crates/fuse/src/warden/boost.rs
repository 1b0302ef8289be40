//! Gets setters' answers out of the warden's way. Taken in later, one would undo the size that the warden gives.
//! Likewise for a seek to the end, which would return that size.
//!
//! One that the node hasn't sent yet is sent by the warden (`coherence/attrs/reply_copy`). One that is sent can't be taken back, so its
//! caller is made to run: it gets nearly the highest priority on the machine, for about a millisecond at most.
//! Where we may not give that, the leader waits with us until the caller has run by itself (`warden/leader_link`).

use std::collections::BTreeSet;
use std::time::Duration;

use shoal_env::{Instant, RealHost};

use crate::caller;
use crate::coherence::open_files::OpenFiles;

/// Ours, so that a caller can never keep us from taking its priority away again.
const HIGHEST: u32 = 99;
const LENT: u32 = 98;
const RESET_ON_FORK: u64 = libc::SCHED_FLAG_RESET_ON_FORK as u64;

/// Returns once none of these answers can be taken in any more, or after `patience`. Gives the threads that have yet to run.
pub fn hurry(open_files: &OpenFiles, patience: Duration) -> Vec<u32> {
    let until = RealHost::now() + patience;
    let setters = open_files.setters();
    let starved = make_all_run(setters.iter().map(|it| it.thread).chain(open_files.seekers()), patience);
    // We can neither hurry nor watch one from outside our process namespace.
    if setters.iter().any(|setter| setter.thread == 0) {
        std::thread::sleep(until - RealHost::now());
    }
    starved
}

/// Returns once these threads have taken in what they have been sent, or after `patience`. Gives those that may not have.
pub fn make_all_run(threads: impl IntoIterator<Item = u32>, patience: Duration) -> Vec<u32> {
    let until = RealHost::now() + patience;
    let runnable = BTreeSet::from_iter(threads).into_iter().filter(|thread| caller::is_runnable(*thread));
    std::thread::scope(|scope| {
        let start = |thread| {
            (thread, std::thread::Builder::new().spawn_scoped(scope, move || make_run(thread, until)))
        };
        let starved = Vec::from_iter(runnable.map(start)).into_iter().filter_map(|(thread, making)| {
            (!making.is_ok_and(|making| making.join().unwrap_or(false))).then_some(thread)
        });
        starved.collect()
    })
}

/// Without the right to set priorities, this only waits. False if its time ran out.
fn make_run(thread: u32, until: Instant) -> bool {
    let Some(ours) = scheduling_of(0) else { return false };
    schedule(0, real_time(HIGHEST, ours));
    let has_run = lend_priority(thread, until);
    schedule(0, libc::sched_attr { sched_flags: RESET_ON_FORK, ..ours });
    has_run
}

fn real_time(sched_priority: u32, own: libc::sched_attr) -> libc::sched_attr {
    libc::sched_attr {
        sched_policy: libc::SCHED_RR as u32,
        sched_priority,
        sched_flags: RESET_ON_FORK,
        ..own
    }
}

/// This is all that Shoal runs at real-time priority. It must neither allocate nor take a lock, since either can spin on
/// a thread that we keep from running.
fn lend_priority(thread: u32, until: Instant) -> bool {
    // Another mount's loan must not be taken for its own.
    let own = scheduling_of(thread).filter(|own| {
        own.sched_policy != libc::SCHED_DEADLINE as u32 && own.sched_priority < LENT && !is_lent(own)
    });
    let process = process_of(thread);
    if let Some(own) = own {
        schedule(thread, real_time(LENT, own));
    }
    caller::wait_until_it_has_run(thread, || RealHost::now() < until);
    let has_run = RealHost::now() < until;
    let Some(own) = own else { return has_run };
    let take_back = |thread| scheduling_of(thread).filter(is_lent).map(|_| schedule(thread, own));
    take_back(thread);
    // A thread that runs another program takes its process's number.
    if let Some(process) = process.filter(|_| process_of(thread).is_none()) {
        take_back(process);
    }
    has_run
}

/// Any thread may lower a real-time priority, so that says nothing. But only with privilege can it clear this flag.
fn is_lent(how: &libc::sched_attr) -> bool {
    how.sched_priority > 0 && how.sched_flags & RESET_ON_FORK != 0
}

/// `None` if the thread has ended.
fn process_of(thread: u32) -> Option<u32> {
    caller::status_field::<char>(thread, "State:").ok()?.filter(|state| !matches!(state, 'Z' | 'X'))?;
    caller::status_field(thread, "Tgid:").ok()?
}

fn scheduling_of(thread: u32) -> Option<libc::sched_attr> {
    // SAFETY: all zeros is a valid `sched_attr`, which is valid for writing.
    unsafe {
        let mut found: libc::sched_attr = std::mem::zeroed();
        (libc::syscall(libc::SYS_sched_getattr, thread, &raw mut found, size_of_val(&found), 0) == 0)
            .then_some(found)
    }
}

fn schedule(thread: u32, how: libc::sched_attr) {
    // SAFETY: `how` is valid for reading, and has its size from the kernel.
    unsafe { libc::syscall(libc::SYS_sched_setattr, thread, &raw const how, 0) };
}
