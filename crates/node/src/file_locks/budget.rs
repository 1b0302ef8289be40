//! How many ranges each user may lock. A node declares them all in one message, so their sum has a bound.
//!
//! A user may have no more than is left for the others. So one who takes all that it can still leaves as much again.

use std::collections::BTreeMap;

use shoal_format::file_lock::LockOwner;
use shoal_format::limits::{MAX_FILE_LOCKS, MAX_FILE_LOCKS_OF_USER};

/// However many users have taken their share, root has this much.
const ROOT_ONLY: usize = 1 << 16;

/// A call that is under way counts as a range.
#[derive(Default)]
pub struct Budget {
    /// Each owner's user, and its count.
    owners: BTreeMap<LockOwner, (u32, usize)>,
    users: BTreeMap<u32, usize>,
    all: usize,
}

impl Budget {
    /// For a call that may add a range. False if there is no room for it.
    pub fn begin_call(&mut self, owner: LockOwner, user: Option<u32>) -> bool {
        let user = self.owners.get(&owner).map(|(first, _)| *first).or(user).unwrap_or(0);
        let (own, left) =
            (self.users.get(&user).copied().unwrap_or(0), MAX_FILE_LOCKS.saturating_sub(self.all));
        let has_room =
            own < MAX_FILE_LOCKS_OF_USER && if user == 0 { left > 0 } else { own + ROOT_ONLY < left };
        if has_room {
            self.owners.entry(owner).or_insert((user, 0));
            self.count(owner, 1);
        }
        has_room
    }

    pub fn end_call(&mut self, owner: LockOwner) {
        self.count(owner, -1);
    }

    /// The owner has so many more ranges than before.
    pub fn count(&mut self, owner: LockOwner, more: isize) {
        // It is unknown only if its caller dropped the call, which a mount never does.
        let (user, of_owner) = self.owners.entry(owner).or_insert((0, 0));
        let (user, of_user) = (*user, self.users.entry(*user).or_default());
        for count in [&mut *of_owner, &mut *of_user, &mut self.all] {
            *count = count.checked_add_signed(more).expect("no more is given up than was counted");
        }
        if *of_owner == 0 {
            self.owners.remove(&owner);
        }
        if *of_user == 0 {
            self.users.remove(&user);
        }
    }
}

#[cfg(test)]
mod tests {
    use shoal_format::Ino;
    use shoal_format::file_lock::Family;

    use super::*;

    fn owner(user: u32) -> LockOwner {
        LockOwner { ino: Ino(7), family: Family::Fcntl, id: user.into() }
    }

    fn take_all(budget: &mut Budget, user: u32) -> usize {
        std::iter::repeat_with(|| budget.begin_call(owner(user), Some(user))).take_while(|has| *has).count()
    }

    #[test]
    fn a_user_who_takes_all_that_it_can_leaves_room_for_others() {
        let budget = &mut Budget::default();
        assert_eq!(take_all(budget, 1), MAX_FILE_LOCKS_OF_USER);
        assert!(!budget.begin_call(owner(1), None), "a hole counts against the same user");
        assert_eq!(take_all(budget, 2), MAX_FILE_LOCKS_OF_USER / 2);
        (3..100).for_each(|user| _ = take_all(budget, user));
        assert_eq!(take_all(budget, 0), ROOT_ONLY);
        assert_eq!(budget.all, MAX_FILE_LOCKS);

        budget
            .owners
            .clone()
            .into_iter()
            .for_each(|(owner, (_, count))| budget.count(owner, -(count as isize)));
        assert!(budget.owners.is_empty() && budget.users.is_empty() && budget.all == 0);
    }
}
