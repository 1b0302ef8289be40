//! Counts the memory that each user makes the mount hold, so that one who asks for too much is the only one refused.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

/// For one kind of use.
#[derive(Default)]
pub struct Budgets(Mutex<BTreeMap<u32, Weak<AtomicUsize>>>);

impl Budgets {
    pub const fn new() -> Self {
        Self(Mutex::new(BTreeMap::new()))
    }

    pub fn of(&self, uid: u32) -> Budget {
        let mut all = self.0.lock();
        all.get(&uid).and_then(Weak::upgrade).map(Budget).unwrap_or_else(|| {
            all.retain(|_, used| used.strong_count() > 0);
            let new = Budget::default();
            all.insert(uid, Arc::downgrade(&new.0));
            new
        })
    }
}

/// One user's.
#[derive(Clone, Default)]
pub struct Budget(Arc<AtomicUsize>);

impl Budget {
    pub fn used(&self) -> usize {
        self.0.load(Relaxed)
    }

    pub fn take(&self, bytes: usize) -> Taken {
        self.0.fetch_add(bytes, Relaxed);
        Taken(self.clone(), bytes)
    }
}

/// Counts until it is dropped. Keep it with the memory that it stands for.
pub struct Taken(Budget, usize);

impl Taken {
    pub fn budget(&self) -> &Budget {
        &self.0
    }
}

impl Clone for Taken {
    fn clone(&self) -> Self {
        self.0.take(self.1)
    }
}

impl Drop for Taken {
    fn drop(&mut self) {
        self.0.0.fetch_sub(self.1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_user_is_charged_for_its_own_until_that_is_dropped() {
        let budgets = Budgets::new();
        let (first, other) = (budgets.of(1).take(10), budgets.of(2).take(5));
        let copy = first.clone();
        assert_eq!([1, 2].map(|uid| budgets.of(uid).used()), [20, 5]);
        drop((copy, other));
        assert_eq!([1, 2].map(|uid| budgets.of(uid).used()), [10, 0]);
    }
}
