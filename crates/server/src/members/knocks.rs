//! A leader with no members misses nobody, and so can't tell that it is cut off. A node that can't reach it *knocks* on the
//! first disk instead, again and again.

use std::time::Duration;

use shoal_disk::{Disk, Result};
use shoal_env::Instant;

/// For one stretch of time with no members.
pub struct Knocks {
    began: Instant,
    has_asked: bool,
    first_heard: Option<Instant>,
}

impl Knocks {
    pub fn new(now: Instant) -> Self {
        Self { began: now, has_asked: false, first_heard: None }
    }

    /// Whether a node has knocked, and then had `patience` to get through. It may have knocked while no server was ready.
    pub async fn is_anyone_shut_out(
        &mut self,
        first: &dyn Disk,
        patience: Duration,
        now: Instant,
    ) -> Result<bool> {
        if self.first_heard.is_none() && now - self.began > patience {
            // The first answer may tell of a node that has long since come and gone.
            let is_fresh = std::mem::replace(&mut self.has_asked, true);
            self.first_heard = (first.take_knocks().await? && is_fresh).then_some(now);
        }
        Ok(self.first_heard.is_some_and(|heard| now - heard > patience))
    }
}
