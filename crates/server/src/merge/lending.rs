//! Lends a shard to whoever moves its pages. To the scheduler that is one more job, so no merge has the shard meanwhile.

use std::sync::Arc;

use shoal_format::shard::Shard;
use shoal_format::{Key, TreeVersion};
use tokio::sync::oneshot;

use super::Merger;

pub type Wish = (Key, oneshot::Sender<LentShard>);

/// Any change must be durable before this is dropped.
pub struct LentShard {
    pub shard: Arc<Shard>,
    pub based_on: TreeVersion,
    pub(super) _until_dropped: oneshot::Sender<()>,
}

impl Merger {
    /// The shard that has `key`, once that has no job. For one caller at a time.
    pub async fn borrow_shard(&self, key: Key) -> Option<LentShard> {
        let (borrower, lent) = oneshot::channel();
        *self.wish.lock() = Some((key, borrower));
        lent.await.ok()
    }
}
