//! Brings a volume of an earlier format up to today's. `shoal_upgrade` knows how those differ.
//!
//! 1. A new leader makes sure that it is [`alone`]. Up to here the earlier release can be put back.
//! 2. It raises the labels, one at a time, which shuts that release out. Nothing else of today's is written before.
//! 3. It turns on the feature `reserve` if the volume has the space. If not, adding a disk does.
//! 4. It has the nodes cut the [`long_items`], and turns on `short_items`.
//!
//! Each step is durable by itself, and a leader starts from the first that isn't done. The next checkpoint replaces
//! the old one, and nothing waits for that.
//!
//! Within today's format, a leader upgrades nothing by itself: see [`rolling`].

pub mod alone;
mod long_items;
pub mod rolling;

use std::sync::Arc;

use shoal_disk::{Result, Volume};
use shoal_env::{Env, Lane, Task};
use shoal_format::Settings;
use shoal_format::features::{RESERVE, SHORT_ITEMS};
use shoal_format::record::Record;
use tracing::{info, warn};

pub use self::long_items::LongItems;
use crate::journal::Journal;
use crate::space::Allocator;
use crate::view;

pub struct Upgrader {
    pub env: Env,
    pub settings: Settings,
    pub volume: Volume,
    pub published: view::Reader,
    pub journal: Arc<Journal>,
    pub allocator: Arc<Allocator>,
    pub long_items: Arc<LongItems>,
}

impl Upgrader {
    fn has(&self, feature: &str) -> bool {
        self.published.read().state.features.has(feature)
    }

    /// No node may be served before this returns, or it could be refused a change only for having come early.
    /// The rest, if there is any, is done beside the nodes.
    pub async fn start(self) -> Result<Option<Task<Result<()>>>> {
        let env = self.env.clone();
        let this = Arc::new(self);
        if !this.has(RESERVE) {
            let this = this.clone();
            env.start(Lane::Bulk, async move { this.decide_on_writing().await }).await?;
        }
        Ok((!this.has(SHORT_ITEMS)).then(|| env.start(Lane::Bulk, async move { this.finish().await })))
    }

    async fn decide_on_writing(&self) -> Result<()> {
        // Long items must be cut before they have used up the long free extents, and that takes space too.
        let may_write = self.allocator.has_reserve_and(0)
            && (self.allocator.has_reserve_and(self.allocator.budget().reserve())
                || !self.has_long_items().await?);
        if may_write {
            self.allocator.allow_writing().await?;
        } else {
            warn!(
                event = "read_only",
                "an earlier release left the volume too full to change; add a disk with `shoal add-disk`"
            );
        }
        Ok(())
    }

    async fn finish(&self) -> Result<()> {
        while !self.has(RESERVE) {
            self.env.sleep(self.settings.heartbeat).await;
        }
        if self.have_long_items_cut().await? {
            self.journal.append(Record::FeatureOn { name: SHORT_ITEMS.into() }).await?;
            info!(event = "upgraded", "the volume's upgrade is complete");
        }
        Ok(())
    }
}
