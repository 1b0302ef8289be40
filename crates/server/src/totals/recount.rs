//! Makes the totals exact, on a volume that had files before it had totals, or has lost some to damage.
//!
//! Commits keep their sums up meanwhile, so the totals are off by a fixed amount. That is the difference between the
//! inodes and the totals as of any one commit. Those inodes are read while freed space is kept from reuse.

use std::sync::Arc;

use shoal_disk::{Error, Result};
use shoal_env::Mark;
use shoal_format::Kind;
use shoal_format::catalog::Catalog;
use shoal_format::record::Record;
use shoal_format::totals::{Step, Sums};
use shoal_tree::Scan;
use tracing::{info, warn};

use super::Accountant;

impl Accountant {
    /// Runs for as long as this server leads.
    pub async fn keep_exact(self: Arc<Self>) -> Result<()> {
        let mut pause = self.settings.heartbeat;
        loop {
            match self.recount().await {
                Ok(()) => pause = self.settings.heartbeat,
                Err(
                    why @ (Error::Mismatch(_) | Error::Malformed(_) | Error::BadSector { .. } | Error::Lost),
                ) => {
                    warn!("the volume's files can't be counted yet: {why}");
                    pause = self.settings.absence_timeout.min(2 * pause);
                }
                Err(error) => return Err(error),
            }
            self.env.sleep(pause).await;
        }
    }

    pub async fn recount(&self) -> Result<()> {
        let _alone = self.counting.lock().await;
        if self.look(|totals| totals.are_exact) != Some(false) {
            return Ok(());
        }
        let pin = self.allocator.pin();
        let (catalog, totals) = {
            let state = &self.published.read().state;
            (state.catalog.clone(), state.features.totals().expect("no feature is turned off").clone())
        };
        let mut lacking = self.count(&catalog).await?;
        drop(pin);
        lacking.subtract(&totals.sums);

        let mut lines = lacking.iter();
        loop {
            let most = self.journal.max_record() / 2 / Sums::LINE_BYTES;
            let by = Vec::from_iter(lines.by_ref().take(most as usize)).into();
            let step = Step::Corrected { gaps: totals.gaps, by, is_last: lines.len() == 0 };
            if self.journal.append(Record::Totals(step)).await.is_err() {
                return Ok(());
            } else if lines.len() == 0 {
                self.env.mark(Mark::Recounted);
                info!(event = "counted", "the volume's files have been counted");
                return Ok(());
            }
        }
    }

    async fn count(&self, catalog: &Catalog) -> Result<Sums> {
        let (mut scan, mut sums) = (Scan::new(&self.volume, catalog).await?, Sums::default());
        let is_whole = catalog.main.is_whole();
        while let Some(items) = scan.next_batch().await? {
            for (key, inode) in items.iter().filter(|(key, _)| key.kind == Kind::Inode) {
                if is_whole || catalog.main.can_read(&key.only()) {
                    sums.add_change(key.ino, None, Some(inode));
                }
            }
            shoal_env::yield_now().await;
        }
        Ok(sums)
    }
}
