//! Attributes that the kernel may keep for a while. The mount decides which to ask for (`fuse/mounted/lending.rs`).
//!
//! Invalidating an inode drops its attributes, and makes the kernel disregard any answer to a `GETATTR` that is on its way.
//! It waits for no request. So:
//!
//! - **A loan is invalidated before its lock goes, and before the inode changes,** unless the kernel has asked for that change and
//!   will mark the times as stale. That voids no answer, so none may be on its way.
//! - **A loan runs out before the lease does,** so a node that is paused or dead need do nothing. But its time starts only when its
//!   *taker*, the thread that asked, next runs. So a program is lent only an inode that has never been committed, and which no
//!   other node can therefore change. If it hasn't been heard from by the commit, the loan is invalidated.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_env::Instant;
use shoal_format::inode::Inode;
use shoal_format::key::range;
use shoal_format::lock::Intent;
use shoal_format::{Ino, Key, KeyRange};

use crate::fs::File;
use crate::state::State;
use crate::txn::Effect;
use crate::{Attr, Node, Result};

/// In place of a taker, for several threads, or one that can't be told from others.
const UNKNOWN: u32 = 0;
/// In place of a thread that asks for a write. After one, the kernel itself voids the answers that are on their way.
pub const ANY_WRITER: u32 = u32::MAX;

#[derive(Default)]
pub struct Loans {
    /// Answers that may be on their way, each with its taker.
    sent: BTreeMap<Ino, u32>,
    /// Those that are in, each with a time by which it has run out.
    taken: BTreeMap<Ino, Instant>,
    /// No directory is lent before this.
    paused_until: Instant,
}

impl State {
    fn loan_time(&self) -> Duration {
        self.lease() / 4
    }

    /// Whether a loan that began now would run out with as long again to spare.
    fn has_time_for_loan(&self) -> bool {
        self.has_lease(self.env.now() + 2 * self.loan_time())
    }

    /// Gives the timeout for the inode's present attributes.
    fn lend(&mut self, attr: &Attr, taker: u32) -> Duration {
        let is_paused =
            attr.file_type == crate::FileType::Directory && self.env.now() < self.loans.paused_until;
        // A program changes what its ring has without our hearing of it.
        if is_paused
            || attr.nlink == 0
            || !self.has_time_for_loan()
            || self.rings.have_lent(&range::whole(attr.ino))
        {
            return Duration::ZERO;
        }
        let listed = self.loans.sent.entry(attr.ino).or_insert(taker);
        if *listed != taker {
            *listed = UNKNOWN;
        }
        self.loan_time()
    }

    /// `thread` has taken in all its answers.
    fn note_taken(&mut self, ino: Ino, thread: u32) {
        match self.loans.sent.get(&ino) {
            Some(&taker) if taker == thread && taker != UNKNOWN && self.has_time_for_loan() => {
                self.loans.sent.remove(&ino);
                self.loans.taken.insert(ino, self.env.now() + 2 * self.loan_time());
            }
            Some(_) => self.end_loan(ino),
            None => {}
        }
    }

    /// We are changing `ino`. `asker` is the thread whose kernel will mark its times as stale, if there is one.
    pub(crate) fn change_lent(&mut self, ino: Ino, asker: Option<u32>) {
        match asker {
            Some(ANY_WRITER) => {}
            Some(thread) => self.note_taken(ino, thread),
            None => self.end_loan(ino),
        }
    }

    pub(crate) fn end_loan(&mut self, ino: Ino) {
        if self.loans.sent.remove(&ino).is_some() | self.loans.taken.remove(&ino).is_some() {
            self.promises.cache().inspect(|cache| cache.invalidate(ino));
        }
    }

    pub(crate) fn end_loans(&mut self, keys: &KeyRange) {
        let (Loans { sent, taken, .. }, inos) = (&self.loans, keys.start.ino..=keys.end.ino);
        let near = sent.range(inos.clone()).map(|it| *it.0).chain(taken.range(inos).map(|it| *it.0));
        for ino in Vec::from_iter(near.filter(|ino| range::overlap(keys, &range::body(*ino)))) {
            self.end_loan(ino);
        }
    }

    /// Comes before a commit.
    pub(crate) fn end_untaken_loans(&mut self) {
        while let Some((&ino, _)) = self.loans.sent.first_key_value() {
            self.end_loan(ino);
        }
    }

    pub(super) fn forget_old_loans(&mut self, now: Instant) {
        // The kernel's clock stands still on a suspended machine.
        if self.has_time_for_loan() {
            self.loans.taken.retain(|_, until| now < *until);
        } else {
            self.end_loans(&range::all());
        }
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

    /// The same for any inode, and a `taker` that can't be starved. It must have its answer within half of that timeout.
    pub async fn lend(&self, attr: &Attr, taker: u32) -> Result<Duration> {
        let lending = self.core.transact(Effect::Reads, |txn| {
            let file = File::load(txn, attr.ino, Intent::Pass)?;
            Ok(if !file.is_joint && file.stored_attr() == *attr {
                txn.state.lend(attr, taker)
            } else {
                Duration::ZERO
            })
        });
        lending.await
    }

    /// `taker` has taken its answer in.
    pub fn note_loan_taken(&self, ino: Ino, taker: u32) {
        self.core.with(|state| state.note_taken(ino, taker));
    }

    pub fn end_loan(&self, ino: Ino) {
        self.core.with(|state| state.end_loan(ino));
    }

    /// Ends all loans, and lends no directory `until` then.
    pub fn pause_loans(&self, until: Instant) {
        self.core.with(|state| {
            if std::mem::replace(&mut state.loans.paused_until, until) <= state.env.now() {
                state.end_loans(&range::all());
            }
        });
    }
}
