//! Keeps the open files of a node that is fenced but may come back.
//!
//! A file with no name lives for as long as somebody holds its `Open` key. A fence hands on all of a node's locks, but
//! one that was only paused joins again and carries on. So a *stand-in* holds those keys until the node counts as absent.
//! It is a holder with no connection, and is never asked for anything else.

use parking_lot::Mutex;
use shoal_env::Instant;
use shoal_format::{Incarnation, Ino};

use super::Members;
use crate::locks::Holder;

/// Files in one call of the locks.
const STEP: usize = 64;

/// Each with when it is to go.
#[derive(Default)]
pub struct StandIns(Mutex<Vec<(Holder, Instant)>>);

impl Members {
    /// For a node that is fenced, while it still has its locks.
    pub(super) async fn stand_in_for(&self, who: Incarnation) {
        let kept = self.with_roster(|roster| {
            let seat = roster.seats.get_mut(&who)?;
            Some((seat.holder?, seat.may_return_until?, std::mem::take(&mut seat.open_files)))
        });
        let Some((holder, until, open)) = kept.filter(|(.., open)| !open.is_empty()) else { return };
        let (open, stand_in) = (Vec::<Ino>::from_iter(open), self.locks.enter_stand_in());
        for some in open.chunks(STEP) {
            self.locks.keep_open(stand_in, holder, some);
            shoal_env::yield_now().await;
        }
        self.stand_ins.0.lock().push((stand_in, until));
    }

    pub(super) fn dismiss_stand_ins(&self, now: Instant) {
        let due =
            Vec::from_iter(self.stand_ins.0.lock().extract_if(.., |(_, until)| *until <= now).map(|it| it.0));
        if !due.is_empty() {
            self.locks.depart(&due);
        }
    }
}
