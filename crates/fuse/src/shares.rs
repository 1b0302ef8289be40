//! Who has which files open for reading, so that a user who fills the list of them (`open_files`) is the only one refused.
//!
//! Beyond the list's bound there is a reserve, for users who have few.

use std::collections::HashMap;

use parking_lot::Mutex;
use shoal_format::Ino;

#[derive(Default)]
pub struct Shares(Mutex<Readers>);

#[derive(Default)]
struct Readers {
    of_handles: HashMap<u64, u32>,
    /// How many handles each user has of each file.
    of_users: HashMap<u32, HashMap<Ino, u32>>,
}

impl Shares {
    pub fn add(&self, uid: u32, ino: Ino, handle: u64) {
        let mut readers = self.0.lock();
        readers.of_handles.insert(handle, uid);
        *readers.of_users.entry(uid).or_default().entry(ino).or_default() += 1;
    }

    pub fn remove(&self, ino: Ino, handle: u64) {
        let Readers { of_handles, of_users } = &mut *self.0.lock();
        let Some(uid) = of_handles.remove(&handle) else { return };
        let files = of_users.get_mut(&uid).expect("it has this handle");
        if *files.entry(ino).and_modify(|handles| *handles -= 1).or_default() == 0 {
            files.remove(&ino);
        }
        if files.is_empty() {
            of_users.remove(&uid);
        }
    }

    /// Whether this user may add to a list that has `listed` files, and is full at `bound`.
    ///
    /// Each may have a quarter of what is left of the reserve, so it takes dozens to use that up. Root has some even then.
    pub fn may_use_reserve(&self, uid: u32, listed: usize, bound: usize) -> bool {
        let own = self.0.lock().of_users.get(&uid).map_or(0, HashMap::len);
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
                shares.add(uid, Ino(listed as u64), listed as u64);
                listed += 1;
            }
            listed - before
        };
        assert_eq!(fill(1), bound);
        assert!((2..10).all(|uid| fill(uid) > 256));
        (10..1000).for_each(|uid| _ = fill(uid));
        assert_eq!(fill(0), bound / 4);
        assert!(listed < 2 * bound);
        (0..listed as u64).for_each(|handle| shares.remove(Ino(handle), handle));
        assert!(shares.0.lock().of_users.is_empty());
    }
}
