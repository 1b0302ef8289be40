//! Giving up the locks that the leader took while we had no lease ([`shoal_format::forfeit`]).
//!
//! Unlike a recall this waits for no operation and no commit, since the locks are gone already. If we had changed
//! anything under them, another node has gone by what was there before, and this incarnation must end, unless that can be undone (`chores.rs`).

use shoal_format::forfeit::Forfeited;
use shoal_format::key::range;
use shoal_format::wire::Reply;

use crate::bypass::Shut;
use crate::kernel_cache::PageUse;
use crate::state::State;

#[derive(PartialEq, Eq)]
pub enum Forfeit {
    Done,
    /// The kernel has yet to drop something that was under them.
    NotYet,
    /// We are to be closed. That may cost nothing.
    Retire,
    /// Another node has asked for what we had changed, and the leader can't close us until our mount has ended.
    Lost,
}

impl State {
    pub fn forfeit(&mut self, Forfeited { locks, counter, number, news, must_stay }: Forfeited) -> Forfeit {
        self.lease_until = Default::default();
        let state = &mut *Shut::new(self);
        state.end_leases(&range::all());
        // The last commit may have got in, and only its reply been lost.
        state.answer_commit(counter, Reply::Committed { number, news });
        let has_stake = state.items.owes_changes()
            || state.promises.may_have_stores()
            || !state.declare_file_locks().is_empty();
        let is_changed = |keys| {
            state.has_lasting_changes_in(keys)
                || state
                    .promises
                    .within(keys)
                    .any(|key| state.promises.pages.has(key.ino, &PageUse::WritingBack))
        };
        if locks.iter().any(|(keys, _)| is_changed(keys)) {
            return if must_stay.0 { Forfeit::Lost } else { Forfeit::Retire };
        } else if !has_stake && !must_stay.0 {
            return Forfeit::Retire;
        }
        let is_done = locks.iter().fold(true, |is_done, (keys, _)| is_done & state.revoke(keys));
        state.promises.pages.is_fenced = !is_done && !state.items.owes_changes();
        if !is_done || !locks.iter().all(|(keys, _)| state.undo_chores(keys)) {
            return Forfeit::NotYet;
        }
        state.link.abandon_lock_requests();
        for (keys, keep_shared) in locks {
            state.locks.pins.retain(|_, pins| {
                pins.retain(|(pinned, _)| !range::overlap(pinned, &keys));
                !pins.is_empty()
            });
            state.unused_inos.retain(|inos| !range::overlap(&keys, &range::inodes(inos.clone())));
            state.release(&[keys], keep_shared, false);
        }
        Forfeit::Done
    }
}
