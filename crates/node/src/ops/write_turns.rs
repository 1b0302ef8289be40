//! Lets a program that writes without a pause keep its file's lock for a while.
//!
//! `tail -f` on another node, or another writer, asks for the lock again as soon as it has lost it. Each time costs a commit and
//! several round trips, and only a write or two would get in between them. So a write that had to wait for its lock earns
//! a turn, during which recalls wait and writes pass them. The turn ends when the writes stop, or when it is
//! [`SHARE`] times as long as the wait was, whatever the writer is waiting for by then.
//!
//! Programs that wait for one another after a few writes, as at a barrier or a database's lock, lose a [`PAUSE`] or two by each turn.
//! So after a turn that was hardly used, only appends earn one for a while (`journal/decisions/writers-of-one-file.md`).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shoal_env::{Lane, Mark};
use shoal_format::{Ino, Key};

use crate::kernel_cache::PageUse;
use crate::state::{Core, State};

/// So handing the lock back and forth takes about a ninth of a writer's time.
const SHARE: u32 = 8;
/// The most that a turn keeps another node waiting.
const LONGEST: Duration = Duration::from_millis(50);
/// With no write for this long, the writer has stopped.
const PAUSE: Duration = Duration::from_millis(2);
/// A turn was worth its idle end if there were writes in so many of those periods.
const WORTHWHILE: u32 = 2;
/// A file's first few waits earn no turn. Each wasted turn in a row multiplies their number by as much, up to the second.
const WAITS: u32 = 4;
const MOST_WAITS: u32 = 64;
const MAX_FILES: usize = 4096;

/// Of the files whose writes have had to wait. No answer depends on it.
#[derive(Default)]
pub struct Turns(BTreeMap<Ino, Waits>);

/// How many there have been since the last turn, and how many the next takes.
struct Waits {
    had: u32,
    needed: u32,
}

impl Turns {
    /// Counts a wait.
    fn is_earned(&mut self, ino: Ino) -> bool {
        if self.0.len() >= MAX_FILES {
            self.0.clear();
        }
        let waits = self.0.entry(ino).or_insert(Waits { had: 0, needed: WAITS });
        waits.had = waits.had.saturating_add(1);
        waits.had >= waits.needed
    }

    fn note_end(&mut self, ino: Ino, was_worthwhile: bool) {
        self.0.entry(ino).and_modify(|waits| {
            let needed = if was_worthwhile { 1 } else { MOST_WAITS.min(waits.needed * WAITS) };
            *waits = Waits { had: 0, needed };
        });
    }
}

/// For a write that has just been made, after it `waited` for the lock.
pub fn begin(core: &Arc<Core>, ino: Ino, waited: Duration, is_append: bool) {
    let key = Key::inode(ino);
    let inode = move |state: &State| state.items.get(&Key::inode(ino)).ok().flatten();
    let begun = core.with(|state| {
        // Turns that overlapped could keep the lock here for ever.
        let may = state.locks.is_exclusive(&key) && !state.promises.pages.has(ino, &PageUse::Turn);
        (may && (is_append || state.turns.is_earned(ino)))
            .then(|| (state.use_pages(ino, PageUse::Turn), inode(state)))
    });
    let Some((turn, mut last)) = begun else { return };
    let (env, core) = (core.env.clone(), core.clone());
    // A shorter one could never be worthwhile.
    let shortest = if is_append { Duration::ZERO } else { PAUSE * WORTHWHILE };
    let end = env.now() + (waited * SHARE).clamp(shortest, LONGEST);
    env.detach(Lane::Prompt, async move {
        let mut busy_periods = 0;
        loop {
            core.env.sleep_until(end.min(core.env.now() + PAUSE)).await;
            // A write that is waiting for its followers hasn't paused.
            let (now, is_telling) = core.with(|state| (inode(state), state.growth.is_telling(ino)));
            let has_written = std::mem::replace(&mut last, now.clone()) != now;
            busy_periods += u32::from(has_written);
            if core.env.now() >= end || !has_written && !is_telling {
                break;
            }
            core.env.mark(Mark::AppendsKeptLock);
        }
        core.with(|state| state.turns.note_end(ino, busy_periods >= WORTHWHILE));
        drop(turn)
    });
}
