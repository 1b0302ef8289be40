//! Finds the items that an earlier format left longer than a sector, and hands their keys to the nodes.
//!
//! The nodes cut them, since that takes the files' locks. A key is only a hint: the node looks at the item again.
//! No node makes a long item, so one pass finds them all, however old the state that it reads.

use std::collections::VecDeque;

use parking_lot::Mutex;
use shoal_disk::{Error, Result};
use shoal_env::Signal;
use shoal_format::{Ino, Key};
use shoal_tree::Scan;
use tracing::debug;

use super::Upgrader;

/// So many are found before the nodes are asked, and so many are given to a node for one commit.
const FOUND_AT_ONCE: usize = 16 << 10;
const GIVEN_AT_ONCE: usize = 64;

/// Those that have been found, and not yet cut.
#[derive(Default)]
pub struct LongItems {
    keys: Mutex<VecDeque<Key>>,
    some_cut: Signal,
}

impl LongItems {
    pub fn are_waiting(&self) -> bool {
        !self.keys.lock().is_empty()
    }

    /// Takes a node's word that it has cut and committed `done`, and gives it more. Those stay in line, in case it dies.
    pub fn exchange(&self, done: &[Key]) -> Vec<Key> {
        let next = {
            let mut keys = self.keys.lock();
            keys.retain(|key| !done.iter().take(GIVEN_AT_ONCE).any(|done| done == key));
            let next = Vec::from_iter(keys.iter().take(GIVEN_AT_ONCE).cloned());
            keys.rotate_left(next.len());
            next
        };
        self.some_cut.raise();
        next
    }
}

impl Upgrader {
    /// Damage may hide some, and is no reason to keep the volume read-only.
    pub(super) async fn has_long_items(&self) -> Result<bool> {
        let mut found = Vec::new();
        self.find(&mut Key::inode(Ino::ROOT), &mut found, 1).await?;
        Ok(!found.is_empty())
    }

    /// False if damage may hide some. The next leader then looks again.
    pub(super) async fn have_long_items_cut(&self) -> Result<bool> {
        let (mut from, mut pause, mut saw_all) = (Key::inode(Ino::ROOT), self.settings.heartbeat, true);
        loop {
            let (began_at, mut found) = (from.clone(), Vec::new());
            let shards = self.published.read().state.catalog.main.shards.clone();
            saw_all &=
                shards.iter().all(|it| it.behind.is_empty() && it.damage.iter().all(|it| it.is_given_up));
            let is_at_end = self.find(&mut from, &mut found, FOUND_AT_ONCE).await?;
            self.long_items.keys.lock().extend(found);
            self.long_items.some_cut.when(|| !self.long_items.are_waiting()).await;
            if is_at_end {
                return Ok(saw_all);
            }
            // A block that fails again and again is damaged, and nobody has noticed yet.
            if from == began_at {
                self.env.sleep(pause).await;
                pause = self.settings.absence_timeout.min(2 * pause);
            }
        }
    }

    /// Moves `from` on, until it has found `enough`, or a block has been reused or is damaged. True at the end.
    async fn find(&self, from: &mut Key, found: &mut Vec<Key>, enough: usize) -> Result<bool> {
        let catalog = self.published.read().state.catalog.clone();
        let scanning = async {
            let mut scan = Scan::around_damage(&self.volume, &catalog, from).await?;
            while found.len() < enough {
                let Some(items) = scan.next_batch().await? else { return Ok(true) };
                for (key, value) in items {
                    if key >= *from {
                        *from = key.next();
                        found.extend(shoal_upgrade::is_long(&key, &value).then_some(key));
                    }
                }
                shoal_env::yield_now().await;
            }
            Ok(false)
        };
        match scanning.await {
            Err(
                error @ (Error::Mismatch(_) | Error::Malformed(_) | Error::BadSector { .. } | Error::Lost),
            ) => {
                debug!(%error, "the search for long items was cut short");
                Ok(false)
            }
            scanned => scanned,
        }
    }
}
