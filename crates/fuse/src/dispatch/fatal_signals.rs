//! Lets a program that is killed end, though its request waits for an outage.
//!
//! Once we have read a request, its caller can't die before the answer. `INTERRUPT` doesn't say whether a signal is fatal,
//! and isn't sent again for one that is. So while a request waits long, we look at its caller's pending signals.
//!
//! This is only for requests that change no file, and for a transaction that has yet to run. A change that is answered early could be made after those of the program's successor.

use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, select};
use shoal_env::{Env, Lane};
use shoal_node::{Error, Result};

use crate::caller;

const BETWEEN_LOOKS: Duration = Duration::from_millis(500);
/// Those by which people and supervisors end a program, unless it handles them.
const FATAL: [i32; 7] =
    [libc::SIGKILL, libc::SIGTERM, libc::SIGINT, libc::SIGHUP, libc::SIGQUIT, libc::SIGABRT, libc::SIGALRM];

/// Drops `request` if its caller is killed. A [chore](crate::caller::low_priority) gets the same error if a silent node is in its way.
pub async fn unless_killed<T>(env: &Env, thread: u32, request: impl Future<Output = Result<T>>) -> Result<T> {
    let request = pin!(request);
    unless_dead(env, thread, crate::caller::low_priority::sparing(env, thread, request)).await
}

/// The same, for a wait that no other node can be in the way of.
pub async fn unless_dead<T>(env: &Env, thread: u32, request: impl Future<Output = Result<T>>) -> Result<T> {
    // Most never wait, and so start no timer.
    let death = async { Box::pin(death_of(env, thread)).await };
    select(pin!(request), pin!(death.map(|()| Err(Error::Interrupted)))).await.factor_first().0
}

/// The same, for a call on the node that changes something. Once it has, it is seen through.
pub async fn unless_killed_first<T>(
    env: &Env,
    thread: u32,
    change: impl Future<Output = Result<T>>,
) -> Result<T> {
    shoal_node::while_unmade(change, async { Box::pin(death_of(env, thread)).await }).await
}

/// For work that goes on without its caller. Others may be waiting for a sync's steps.
pub async fn outliving<T: 'static>(
    env: &Env,
    thread: u32,
    sync: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    match select(sync.boxed(), pin!(death_of(env, thread))).await {
        Either::Left((synced, _)) => synced,
        Either::Right(((), sync)) => {
            env.detach(Lane::Prompt, sync.map(drop));
            Err(Error::Interrupted)
        }
    }
}

pub async fn death_of(env: &Env, thread: u32) {
    if thread == 0 {
        return std::future::pending().await;
    }
    loop {
        env.sleep(BETWEEN_LOOKS).await;
        if env.blocking(move || is_killed(thread) || caller::is_exiting(thread)).await {
            return;
        }
    }
}

/// Linux turns a fatal signal into `SIGKILL` at once, but not if another is pending already.
fn is_killed(thread: u32) -> bool {
    let Ok(status) = caller::read(thread, "status") else { return false };
    let signals = |name: &str| {
        let set =
            status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix(name)?.trim(), 16).ok());
        set.unwrap_or_default()
    };
    let deadly = (signals("SigPnd:") | signals("ShdPnd:"))
        & !(signals("SigBlk:") | signals("SigIgn:") | signals("SigCgt:"));
    FATAL.iter().any(|signal| deadly >> (signal - 1) & 1 == 1)
}
