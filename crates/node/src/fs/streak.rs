//! Lets a program that appends without a pause keep its file's lock for a while.
//!
//! `tail -f` on another node asks for the lock again as soon as it has lost it. Each time costs the appender a commit and
//! several round trips, and it would get in a line or two between them. So an append that had to wait for its lock earns
//! a turn, during which recalls wait and appends pass them. The turn ends when the appends stop, or when it is
//! [`SHARE`] times as long as the wait was, whatever the appender is waiting for by then.

use std::sync::Arc;
use std::time::Duration;

use shoal_env::{Lane, Mark};
use shoal_format::{Ino, Key};

use crate::locks::PageUse;
use crate::state::{Core, State};

/// So handing the lock back and forth takes about a ninth of an appender's time.
const SHARE: u32 = 8;
/// The most that a turn keeps another node waiting.
const LONGEST: Duration = Duration::from_millis(50);
/// With no append for this long, the appender has stopped.
const PAUSE: Duration = Duration::from_millis(2);

/// For an append that has just been made, after it `waited` for the lock.
pub fn begin(core: &Arc<Core>, ino: Ino, waited: Duration) {
    let key = Key::inode(ino);
    let inode = move |state: &State| state.items.get(&Key::inode(ino)).ok().flatten();
    let begun = core.with(|state| {
        // Turns that overlapped could keep the lock here for ever.
        let may = state.locks.is_exclusive(&key) && !state.promises.pages.has(ino, &PageUse::Turn);
        may.then(|| (state.use_pages(ino, PageUse::Turn), inode(state)))
    });
    let Some((turn, mut last)) = begun else { return };
    let (env, core) = (core.env.clone(), core.clone());
    let end = env.now() + (waited * SHARE).min(LONGEST);
    env.detach(Lane::Prompt, async move {
        loop {
            core.env.sleep_until(end.min(core.env.now() + PAUSE)).await;
            // An append that is waiting for its followers hasn't paused.
            let (now, is_telling) = core.with(|state| (inode(state), state.growth.is_telling(ino)));
            if core.env.now() >= end || std::mem::replace(&mut last, now.clone()) == now && !is_telling {
                break drop(turn);
            }
            core.env.mark(Mark::AppendsKeptLock);
        }
    });
}
