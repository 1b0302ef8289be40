//! Counts what one search costs. Nothing is decided by it.
//!
//! A request is taken to follow every other that had been answered when it was sent. So requests that are sent
//! together count as one round trip, and the count is never less than the longest chain of them.

use parking_lot::Mutex;
use shoal_format::wire::Cost;

#[derive(Default)]
pub struct Meter(Mutex<Cost>);

impl Meter {
    pub fn total(&self) -> Cost {
        *self.0.lock()
    }

    /// Waits for `request`, and adds what `cost` makes of its answer.
    pub async fn count<T>(&self, request: impl Future<Output = T>, cost: impl FnOnce(&T) -> Cost) -> T {
        let before = self.total().round_trips;
        let answer = request.await;
        let (cost, mut total) = (cost(&answer), self.0.lock());
        let round_trips = total.round_trips.max(before.saturating_add(cost.round_trips));
        *total = Cost { round_trips, ..*total + cost };
        answer
    }
}
