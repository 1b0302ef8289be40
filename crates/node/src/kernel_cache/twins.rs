//! What keeps a file's two caches of pages from contradicting each other, and a twin from contradicting the file.
//!
//! Invariants:
//! - A twin that may be stored to and the visible file never have pages at the same time. Each *displaces* the other.
//! - A twin has no page outside those that it was *given*, and none of those lies wholly beyond the file's end.
//! - No change of ours touches a given page, unless it has been *spared* (`ops/in_place.rs`).

use std::ops::Range;

use shoal_format::Ino;

use super::pages::key_of;
use super::{BusyPages, Outdated, PageUse, Promises, Side, Stage};
use crate::Node;
use crate::state::{Core, State};

/// Bytes of a twin that a change has seen to.
pub struct Spared {
    pub bytes: Range<u64>,
    /// Otherwise a fault ends this.
    pub holds_faults: bool,
}

fn overlap(a: &Range<u64>, b: &Range<u64>) -> bool {
    a.start.max(b.start) < a.end.min(b.end)
}

impl Promises {
    /// The first stretch of `bytes` whose pages the file's twin may have.
    pub fn first_given(&self, ino: Ino, bytes: &Range<u64>) -> Option<Range<u64>> {
        let promise = self.made.get(&key_of(ino, Side::Twin)).filter(|_| !bytes.is_empty())?;
        let given = promise.given.overlapping(bytes).next()?;
        Some(given.start.max(bytes.start)..given.end.min(bytes.end))
    }

    /// Whether a change to these bytes would leave the twin behind.
    pub fn is_in_twin(&self, ino: Ino, bytes: &Range<u64>) -> bool {
        let is_given = |bytes| self.first_given(ino, &bytes).is_some();
        match self.pages.spared.get(&ino) {
            Some(Spared { bytes: spared, .. }) => {
                is_given(bytes.start..bytes.end.min(spared.start))
                    || is_given(bytes.start.max(spared.end)..bytes.end)
            }
            None => is_given(bytes.clone()),
        }
    }

    /// The twin has no page of these bytes.
    pub fn strike_given(&mut self, ino: Ino, bytes: Range<u64>) {
        if let Some(promise) = self.made.get_mut(&key_of(ino, Side::Twin)).filter(|_| !bytes.is_empty()) {
            promise.given.remove(bytes);
        }
    }

    /// The twin has these bytes as the file has them.
    pub fn note_copied(&mut self, ino: Ino, bytes: &Range<u64>) {
        if let Some(write) = self.pages.uncopied.get_mut(&ino).filter(|_| !bytes.is_empty()) {
            write.left.remove(bytes.clone());
        }
    }

    pub(super) fn note_given(&mut self, ino: Ino, bytes: &Range<u64>) {
        if let Some(promise) = self.made.get_mut(&key_of(ino, Side::Twin)).filter(|_| !bytes.is_empty()) {
            promise.given.insert(bytes.clone());
        }
        if self.pages.spared.get(&ino).is_some_and(|spared| overlap(&spared.bytes, bytes)) {
            self.pages.spared.remove(&ino);
        }
    }

    pub fn is_dropping(&self, ino: Ino, side: Side) -> bool {
        self.made.get(&key_of(ino, side)).is_some_and(|it| matches!(it.stage, Stage::Dropping(_)))
    }
}

impl State {
    /// Whether this cache may be given these pages now. If not, it has been seen to that it soon may.
    /// `claim` must be kept until then, and must not be dropped under the node's mutex.
    pub fn admits_pages(
        &mut self,
        (ino, side): (Ino, Side),
        read: &Range<u64>,
        claim: &mut Option<BusyPages>,
    ) -> bool {
        let promises = &self.promises;
        let holds = |spared: &Spared| spared.holds_faults && overlap(&spared.bytes, read);
        if promises.is_dropping(ino, side)
            || side == Side::Visible && promises.pages.has(ino, &PageUse::Changing)
            || side == Side::Twin && promises.pages.spared.get(&ino).is_some_and(holds)
        {
            return false;
        }
        let (other, is_exclusive) = (side.other(), promises.needs_exclusive(ino, side));
        if is_exclusive && !promises.may_be_dirty(ino) && self.holds_stores_back(ino, claim.is_some()) {
            return false;
        }
        let is_in_the_way = match side {
            Side::Visible => promises.may_be_dirty(ino),
            // Until the kernel has dropped the pages that a change has outdated, no load may show that change.
            Side::Twin => {
                let visible = promises.made.get(&key_of(ino, other));
                visible.is_some_and(|visible| is_exclusive || visible.outdated != Outdated::No)
            }
        };
        if is_in_the_way {
            if claim.is_none() {
                *claim = Some(self.use_pages(ino, PageUse::Displacing(side)));
            }
            self.displace(ino, other);
            return false;
        }
        // Whoever had the last pages dropped comes first.
        let must_yield = claim.is_none()
            && (is_exclusive || side == Side::Visible)
            && !promises.has_pages(ino, side)
            && promises.pages.has(ino, &PageUse::Displacing(other));
        !must_yield && self.make_room_for_pages((ino, side), read.end - read.start)
    }

    pub fn takes_write_backs(&self, ino: Ino) -> bool {
        let promises = &self.promises;
        promises.may_be_dirty(ino)
            || promises.has_pages(ino, Side::Twin) && promises.pages.has(ino, &PageUse::Changing)
    }

    /// For a bound on what the pages of this file's twin hold back.
    pub fn revoke_twin(&mut self, ino: Ino) {
        self.revoke(&key_of(ino, Side::Twin).only());
    }

    /// Unlike a recall it doesn't wait for a turn, which may be waiting for the very read that needs this.
    fn displace(&mut self, ino: Ino, side: Side) {
        if !self.promises.pages.has(ino, &PageUse::Fresh(side)) {
            self.take_back(&key_of(ino, side));
        }
    }
}

impl Core {
    /// Returns once `is_done`. Not all that it depends on wakes us.
    pub async fn poll_until(&self, mut is_done: impl FnMut(&mut State) -> bool) -> crate::Result<()> {
        let nap = self.with(|state| state.heartbeat_interval()) / 16;
        loop {
            if let Ok(done) = self.env.timeout(nap, self.wait(|state| is_done(state).then_some(()))).await {
                return done;
            }
        }
    }
}

impl Node {
    /// Whether the kernel may have pages of this file's twin.
    pub fn has_twin_pages(&self, ino: Ino) -> bool {
        self.core.with(|state| state.promises.has_pages(ino, Side::Twin))
    }

    /// The kernel has asked for these pages of a twin, so it lacks them. False if a change in place may be waiting for them.
    pub fn note_fault(&self, ino: Ino, bytes: Range<u64>) -> bool {
        self.core.with(|State { promises, .. }| {
            let is_free = !promises.pages.has(ino, &PageUse::Changing);
            if is_free {
                promises.strike_given(ino, bytes);
            }
            is_free
        })
    }

    /// Comes after [`Node::add_writable`]. Returns once the twin has no page that was read under a shared lock.
    pub async fn drop_clean_twin(&self, ino: Ino) -> crate::Result<()> {
        self.drop_twin_unless(ino, |promises| promises.may_be_dirty(ino)).await
    }

    /// Returns once the twin has no page, and its stores are in the file, or once `is_spared`.
    pub async fn drop_twin(&self, ino: Ino, is_spared: impl Fn() -> bool) -> crate::Result<()> {
        self.drop_twin_unless(ino, |_| is_spared()).await
    }

    async fn drop_twin_unless(&self, ino: Ino, is_spared: impl Fn(&Promises) -> bool) -> crate::Result<()> {
        let is_done = |state: &mut State| {
            if !is_spared(&state.promises) {
                state.take_back(&key_of(ino, Side::Twin));
            }
            is_spared(&state.promises) || !state.promises.has_pages(ino, Side::Twin)
        };
        self.core.poll_until(is_done).await
    }
}
