//! Keeps this release away from a volume that an earlier one is still using.
//!
//! Mounts of an earlier release can't talk to this store, so they keep dialling, with their unsynced changes in hand.
//! A server that was let in would upgrade the volume and fence them, and never know that they were alive.
//! So a disk of an earlier format is opened only once no such process has dialled for a while.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::Mutex;
use shoal_env::{Env, Instant};
use shoal_format::limits::{FORMAT_VERSION, OLDEST_PROTOCOL, QUIET_BEFORE_UPGRADE, SECTOR};
use shoal_format::nbd::option;
use shoal_format::reservation::Unwelcome;
use shoal_format::superblock::{self, LABEL_OFFSETS};

use crate::Medium;

pub struct EarlierRelease {
    /// The disk had an earlier format when we last looked.
    was_old: AtomicBool,
    /// When one of its processes last dialled, or else when we began to listen.
    quiet_since: Mutex<Option<Instant>>,
}

impl EarlierRelease {
    /// This reads the medium.
    pub fn new(medium: &dyn Medium) -> Self {
        Self { was_old: is_old(medium).into(), quiet_since: Mutex::default() }
    }

    pub fn start_listening(&self, now: Instant) {
        *self.quiet_since.lock() = Some(now);
    }

    /// For an option of NBD's handshake that we don't support.
    pub fn hear(&self, unsupported: u32, now: Instant) {
        if option::protocol_of(unsupported).is_some_and(|protocol| protocol < OLDEST_PROTOCOL) {
            self.start_listening(now);
        }
    }

    /// For a client of this release.
    pub async fn wait_until_gone(&self, env: &Env, medium: &Arc<dyn Medium>) -> Result<(), Unwelcome> {
        let since = self.quiet_since.lock().filter(|_| self.was_old.load(SeqCst));
        let Some(since) = since else { return Ok(()) };
        let medium = medium.clone();
        if !env.blocking(move || is_old(&*medium)).await {
            self.was_old.store(false, SeqCst);
            return Ok(());
        }
        env.sleep(QUIET_BEFORE_UPGRADE.saturating_sub(env.now() - since)).await;
        if *self.quiet_since.lock() == Some(since) { Ok(()) } else { Err(Unwelcome::EarlierReleaseRuns) }
    }
}

fn is_old(medium: &dyn Medium) -> bool {
    let version = |offset| {
        let mut sector = [0; SECTOR as usize];
        (offset + SECTOR <= medium.size() && medium.read(offset, &mut sector).is_ok())
            .then(|| superblock::version_of(&sector))?
    };
    LABEL_OFFSETS.into_iter().filter_map(version).max().is_some_and(|version| version < FORMAT_VERSION)
}
