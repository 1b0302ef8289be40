//! Reads the free tree through, slowly, so that a damaged page is found even if no settlement ever needs it.

use std::time::Duration;

use shoal_disk::{Result, Volume};
use shoal_env::Instant;
use shoal_format::Ptr;
use shoal_tree::Cursor;

/// Read after each settlement that isn't pressed: about ten leaves.
const ITEMS: usize = 16 << 10;
const LEAVES_AT_ONCE: usize = 4;
/// Between the end of one round and the start of the next. A new leader starts one at once.
const PAUSE: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Patrol {
    /// The key at which the round goes on.
    next: Vec<u8>,
    not_before: Instant,
    next_relisting: Instant,
}

impl Patrol {
    /// Whether to rebuild a sound tree, for space that it lacks. That reads the whole volume, so one try in a pause is enough.
    pub fn may_relist(&mut self, now: Instant) -> bool {
        let is_due = now >= self.next_relisting;
        self.next_relisting = if is_due { now + PAUSE } else { self.next_relisting };
        is_due
    }

    pub fn hurry(&mut self) {
        self.not_before = Instant::default();
    }

    /// Nothing may change the tree meanwhile. An error ends the round.
    pub async fn step(&mut self, volume: &Volume, root: Option<Ptr>, now: Instant) -> Result<()> {
        let Some(root) = root.filter(|_| now >= self.not_before) else { return Ok(()) };
        let from = std::mem::take(&mut self.next);
        // A rebuild reads the whole volume, so one bad read isn't enough for that.
        let next = match read_on(volume, root, &from).await {
            Err(_) => read_on(volume, root, &from).await,
            next => next,
        };
        match next {
            Ok(Some(ref key)) => self.next.clone_from(key),
            _ => self.not_before = now + PAUSE,
        }
        next.map(drop)
    }
}

/// Gives the key that comes next, if any does.
async fn read_on(volume: &Volume, root: Ptr, from: &[u8]) -> Result<Option<Vec<u8>>> {
    let mut cursor = Cursor::scan(volume, root, from, LEAVES_AT_ONCE).await?;
    for _ in 0..ITEMS {
        if cursor.item().is_none() {
            break;
        }
        cursor.next().await?;
    }
    Ok(cursor.item().map(|(key, _)| key.to_vec()))
}
