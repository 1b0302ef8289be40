//! Locks that came with a path, and will hardly be wanted again.
//!
//! Among many nodes, a directory that one of them passes through is far likelier to be changed by another than to be
//! passed again by the same. That change must recall every passer-by, and waits for the slowest. To lock the
//! directory again costs no message, since the next path needs a request anyway. So these locks go back with the
//! next heartbeat or two.
//!
//! This decides only how long locks are kept, so no answer depends on it.

use shoal_env::Instant;
use shoal_format::lock::Mode;
use shoal_format::{Ino, Key};

use super::Locks;
use crate::state::State;

/// What a grant answers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    /// A request for inode numbers that were never used.
    Fresh,
    /// A whole path.
    Walk,
    /// An operation's own need.
    Need,
}

impl Locks {
    /// We are adding a name to this busy directory, which is called `name`, and will probably add more.
    pub fn settle_in(&mut self, dir: Ino, name: impl FnOnce() -> Key) {
        if let Some(lock) = self.held.get_mut(&Key::inode(dir)).filter(|lock| lock.is_passing) {
            (lock.is_passing, lock.is_lasting) = (false, true);
            self.keep_way_to(dir, &name());
        }
    }
}

impl State {
    /// False if we gave up a lock on `ino` too soon. A joint lock is in nobody's way, so less evidence will do for it.
    pub(crate) fn is_met_in_passing(&self, ino: Ino, mode: Mode, now: Instant) -> bool {
        let lately = self.settings.lock_idle_time / if mode == Mode::Joint { 1 } else { 10 };
        self.locks.shed.get(&ino).is_none_or(|since| now - *since > lately)
    }
}
