//! The pages of small files that are given out with no sector set aside, because none is to be had.
//!
//! Otherwise no such file could be read through a mapping on a full volume. But any of these pages may be stored to,
//! which makes the tree larger. So there are only a few at a time, and the kernel must drop them before it gets more.
//! One that is stored to while the tree has no room takes from the reserve, and goes on counting until there is room again.
//!
//! So loads cost nothing, and a node's stores take from the reserve at most what [`FOR_READERS`] small files can hold.

use std::collections::BTreeMap;

use shoal_format::Ino;

use crate::state::State;
use crate::txn::Effect;

/// The bound for a fault that may be a store: while the tree has room, and while it has none.
const WITH_ROOM: usize = 16;
const WITHOUT_ROOM: usize = 4;
/// For one through a descriptor that can't be mapped for writing. Such a page may still be stored to through another.
const FOR_READERS: usize = 24;

#[derive(Default)]
pub struct Credit {
    /// The files that may have such a page, and whether it has taken from the reserve.
    pages: BTreeMap<Ino, bool>,
    /// Those that did, and have gone.
    spent: usize,
}

impl State {
    /// The most pages that there may be now.
    fn credit(&mut self, may_store: bool) -> usize {
        let (has_room, credit) = (self.room_left(Effect::Adds) > 0, &mut self.purse.credit);
        for (_, has_taken) in credit.pages.extract_if(.., |ino, _| !self.promises.may_be_dirty(*ino)) {
            credit.spent += usize::from(has_taken);
        }
        if has_room {
            credit.spent = 0;
            credit.pages.values_mut().for_each(|has_taken| *has_taken = false);
        }
        let bound = match (may_store, has_room) {
            (true, true) => WITH_ROOM,
            (true, false) => WITHOUT_ROOM,
            (false, _) => FOR_READERS,
        };
        bound.saturating_sub(credit.spent)
    }

    /// True if the kernel may have this file's page.
    pub fn give_on_credit(&mut self, ino: Ino, may_store: bool) -> bool {
        let (most, pages) = (self.credit(may_store), &mut self.purse.credit.pages);
        if pages.len() < most {
            pages.entry(ino).or_default();
        }
        pages.contains_key(&ino)
    }

    /// Such a page may hold a store, even if the file has grown since.
    pub fn is_on_credit(&self, ino: Ino) -> bool {
        self.purse.credit.pages.contains_key(&ino) && self.promises.may_be_dirty(ino)
    }

    /// Asks the kernel to drop those pages, if they take all the credit. False if stores have spent it all.
    pub fn recall_credit(&mut self, may_store: bool) -> bool {
        let (most, pages) = (self.credit(may_store), &self.purse.credit.pages);
        let is_wanted = (1..=pages.len()).contains(&most);
        for ino in Vec::from_iter(pages.keys().copied().filter(|_| is_wanted)) {
            self.revoke_twin(ino);
        }
        most > 0
    }

    /// A page of this file has been written back.
    pub(super) fn charge_credit(&mut self, ino: Ino) {
        let has_room = self.room_left(Effect::Adds) > 0;
        self.purse.credit.pages.entry(ino).and_modify(|has_taken| *has_taken |= !has_room);
    }
}
