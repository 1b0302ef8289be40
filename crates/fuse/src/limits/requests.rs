//! Bounds the conversations that each user has unfinished, since every one holds memory of ours.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use shoal_node::Error;

use crate::caller::identity::Asker;

/// The conversations that one user other than root may have unfinished. Further ones are told to retry.
const SEATS: usize = 64;

/// How many conversations each user has unfinished.
#[derive(Default, Clone)]
pub struct Seats(Arc<Mutex<BTreeMap<u32, usize>>>);

pub struct Seat(Seats, u32);

impl Seats {
    pub fn take(&self, asker: Asker) -> Result<Seat, Error> {
        let uid = asker.account();
        let mut taken = self.0.lock();
        let count = taken.entry(uid).or_default();
        if *count >= SEATS && !asker.is_root() {
            return Err(Error::Retry);
        }
        *count += 1;
        Ok(Seat(self.clone(), uid))
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let Seat(Seats(taken), uid) = self;
        taken.lock().retain(|user, count| {
            *count -= usize::from(user == uid);
            *count > 0
        });
    }
}
