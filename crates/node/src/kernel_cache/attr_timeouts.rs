//! Attributes that the kernel may keep for a while. The mount decides which to ask for (`fuse/coherence/attrs/timeouts.rs`).
//!
//! A timeout bounds nothing. It starts only when the thread that asked, its *taker*, next runs, and it stands still while the
//! machine is suspended. But invalidating an inode drops its attributes, makes the kernel disregard any answer to a `GETATTR`
//! that is on its way, and waits for no request. So:
//!
//! - **Only an inode that has never been committed is lent, and every loan is invalidated before a commit.** No other node can
//!   change what is lent, whatever becomes of this one.
//! - **A loan is invalidated before its inode changes,** unless the kernel has asked for that change and will mark the times as
//!   stale. That voids no answer, so none may be on its way.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_env::Instant;
use shoal_format::inode::Inode;
use shoal_format::{Ino, Key};

use crate::ops::File;
use crate::state::State;
use crate::{Attr, Node};

/// In place of a taker, for several threads, or one that can't be told from others.
const UNKNOWN: u32 = 0;
/// In place of a thread that asks for a write. After one, the kernel itself voids the answers that are on their way.
pub const ANY_WRITER: u32 = u32::MAX;

#[derive(Default)]
pub struct Loans {
    /// Each with its taker, if the answer may be on its way.
    lent: BTreeMap<Ino, Option<u32>>,
    /// No directory is lent before this.
    paused_until: Instant,
}

impl State {
    /// Gives the timeout for the inode's present attributes. It is short, so that files which are lost with a lease don't linger.
    fn lend(&mut self, attr: &Attr, taker: u32) -> Duration {
        let (now, time) = (self.env.now(), self.lease() / 4);
        // A program changes what its ring has without our hearing of it.
        if attr.file_type == crate::FileType::Directory && now < self.loans.paused_until
            || attr.nlink == 0
            || !self.has_lease(now + 2 * time)
            || self.rings.have_lent(&shoal_format::key::range::whole(attr.ino))
        {
            return Duration::ZERO;
        }
        let listed = self.loans.lent.entry(attr.ino).or_default();
        *listed = Some(if listed.is_none_or(|other| other == taker) { taker } else { UNKNOWN });
        time
    }

    /// We are changing `ino`. `asker` is the thread whose kernel will mark its times as stale, if there is one.
    pub(crate) fn change_lent(&mut self, ino: Ino, asker: Option<u32>) {
        match (self.loans.lent.get_mut(&ino), asker) {
            (None, _) | (_, Some(ANY_WRITER)) | (Some(None), Some(_)) => {}
            // It has taken in all its answers.
            (Some(taker), Some(thread)) if *taker == asker && thread != UNKNOWN => *taker = None,
            _ => self.end_loan(ino),
        }
    }

    pub(crate) fn end_loan(&mut self, ino: Ino) {
        if self.loans.lent.remove(&ino).is_some() {
            self.promises.cache().inspect(|cache| cache.invalidate(ino));
        }
    }

    /// Comes before a commit.
    pub(crate) fn end_loans(&mut self) {
        let lent = std::mem::take(&mut self.loans.lent);
        self.promises.cache().inspect(|cache| lent.keys().for_each(|ino| cache.invalidate(*ino)));
    }
}

impl Node {
    /// Gives the timeout for these attributes. It is zero unless they still hold, and their inode has never been committed.
    pub fn lend_new(&self, attr: &Attr, taker: u32) -> Duration {
        self.core.with(|state| {
            let changed = state.items.open.items.get(&Key::inode(attr.ino));
            let new = changed
                .filter(|it| it.before.is_none())
                .and_then(|it| Inode::decode(it.value.as_ref()?).ok());
            let holds = new.is_some_and(|inode| File::new(attr.ino, inode).stored_attr() == *attr);
            if holds { state.lend(attr, taker) } else { Duration::ZERO }
        })
    }

    pub fn end_loan(&self, ino: Ino) {
        self.core.with(|state| state.end_loan(ino));
    }

    /// Ends all loans, and lends no directory `until` then.
    pub fn pause_loans(&self, until: Instant) {
        self.core.with(|state| {
            if std::mem::replace(&mut state.loans.paused_until, until) <= state.env.now() {
                state.end_loans();
            }
        });
    }
}
