//! Who has what open, so that a user who opens too much is the only one refused.
//!
//! Every handle holds memory of ours. Files that are open for reading are also in a list with a bound (`coherence/open_files`).
//! Beyond that there is a reserve, for users who have few.

use std::collections::HashMap;

use parking_lot::Mutex;
use shoal_format::Ino;

/// Of all kinds, for each user but root.
const MOST_HANDLES: usize = 1 << 18;

#[derive(Default)]
pub struct Shares(Mutex<Tables>);

#[derive(Default)]
struct Tables {
    /// Each one's user, and its file if it can read that.
    of_handles: HashMap<u64, (u32, Option<Ino>)>,
    of_users: HashMap<u32, Share>,
}

#[derive(Default)]
struct Share {
    handles: usize,
    /// How many of them can read each file.
    read: HashMap<Ino, u32>,
}

impl Shares {
    pub fn add(&self, uid: u32, read: Option<Ino>, handle: u64) {
        let Tables { of_handles, of_users } = &mut *self.0.lock();
        of_handles.insert(handle, (uid, read));
        let share = of_users.entry(uid).or_default();
        share.handles += 1;
        read.inspect(|ino| *share.read.entry(*ino).or_default() += 1);
    }

    pub fn remove(&self, handle: u64) {
        let Tables { of_handles, of_users } = &mut *self.0.lock();
        let Some((uid, read)) = of_handles.remove(&handle) else { return };
        let share = of_users.get_mut(&uid).expect("it has this handle");
        share.handles -= 1;
        if let Some(ino) = read
            && *share.read.entry(ino).and_modify(|handles| *handles -= 1).or_default() == 0
        {
            share.read.remove(&ino);
        }
        if share.handles == 0 {
            of_users.remove(&uid);
        }
    }

    /// Only the opens that are under way can overstep the bound.
    pub fn may_open(&self, uid: u32) -> bool {
        uid == 0 || self.0.lock().of_users.get(&uid).is_none_or(|share| share.handles < MOST_HANDLES)
    }

    /// Whether this user may add to a list that has `listed` files, and is full at `bound`.
    ///
    /// Each may have a quarter of what is left of the reserve, so it takes dozens to use that up. Root has some even then.
    pub fn may_use_reserve(&self, uid: u32, listed: usize, bound: usize) -> bool {
        let own = self.0.lock().of_users.get(&uid).map_or(0, |share| share.read.len());
        let left = (bound + bound / 2).saturating_sub(listed);
        own < left / 4 || uid == 0 && own < bound / 4
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn greedy_users_leave_room_for_others_and_always_for_root() {
        let (shares, bound, mut listed) = (Shares::default(), 16384, 0);
        let mut fill = |uid| {
            let before = listed;
            while listed < bound || shares.may_use_reserve(uid, listed, bound) {
                shares.add(uid, Some(Ino(listed as u64)), listed as u64);
                listed += 1;
            }
            listed - before
        };
        assert_eq!(fill(1), bound);
        assert!((2..10).all(|uid| fill(uid) > 256));
        (10..1000).for_each(|uid| _ = fill(uid));
        assert_eq!(fill(0), bound / 4);
        assert!(listed < 2 * bound);
        (0..listed as u64).for_each(|handle| shares.remove(handle));
        assert!(shares.0.lock().of_users.is_empty());
    }
}
