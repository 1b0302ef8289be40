//! Late bytes must not undo a write of another node's that began after they had landed (`node/kernel_cache/direct_reads.rs`).

use std::ops::Range;
use std::sync::Arc;

use shoal_env::Lane;
use shoal_format::Ino;

use super::{Late, Pins};

/// A writer waits so many leases for our merge, which may be waiting for a dead node, or for that very writer.
const PATIENCE: u32 = 3;

impl Pins {
    pub fn may_get_late_bytes(&self, ino: Ino) -> bool {
        self.with(ino, |it| it.has_pages()) == Some(true)
    }

    /// For another node that is about to change these bytes. It takes no lock unless some of them have landed.
    pub async fn settle_for_writer(self: Arc<Self>, ino: Ino, bytes: Range<u64>) {
        let mut late = self.find_late(ino, bytes.clone()).await;
        late.retain(|late| late.is_among(&bytes));
        if late.is_empty() {
            return;
        }
        let (env, patience) = (self.node.env(), PATIENCE * self.node.lease().1);
        if env.timeout(patience, self.settle_apart(ino, bytes)).await.is_err() {
            self.discard(ino, &late, "another node's write couldn't wait for it");
        }
    }

    /// [`Pins::settle`] in a task of its own, so that it is never left half done.
    pub fn settle_apart(self: &Arc<Self>, ino: Ino, bytes: Range<u64>) -> impl Future + Unpin + Send + use<> {
        let (pins, (settling, settled)) = (self.clone(), futures::channel::oneshot::channel::<()>());
        self.node.env().detach(Lane::Prompt, async move { drop((pins.settle(ino, bytes).await, settling)) });
        settled
    }

    fn may_be_overwritten(&self, ino: Ino) -> bool {
        self.with(ino, |it| it.settled).is_some_and(|it| Some(it) <= self.node.missed_writes_until(ino))
    }

    /// Comes under the file's lock, before we answer a read. What lands afterwards is newer than any write that we have missed.
    pub async fn discard_overwritten(&self, ino: Ino) {
        if self.may_be_overwritten(ino) {
            let began = self.now();
            self.discard_if_overwritten(ino, &self.find_late(ino, 0..u64::MAX).await);
            self.with(ino, |it| it.settled = it.settled.max(began));
        }
    }

    /// Comes before these are merged, under the file's lock.
    pub fn discard_if_overwritten(&self, ino: Ino, late: &[Late]) {
        if self.may_be_overwritten(ino) {
            self.discard(ino, late, "another node changed the file while this one had no lease");
        }
    }

    fn discard(&self, ino: Ino, late: &[Late], why: &str) {
        let _alone = self.discarding.lock();
        if late.iter().any(Late::is_pending) {
            self.lose(ino, why);
        }
        late.iter().for_each(|late| _ = late.note_merged());
    }
}
