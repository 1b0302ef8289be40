//! Makes a snapshot of the durable state. That costs what a checkpoint does, and commits go on meanwhile.

use std::sync::Arc;

use bytes::Bytes;
use shoal_disk::{Error, Result};
use shoal_env::{Instant, Mark};
use shoal_format::features::SNAPSHOTS;
use shoal_format::record::Record;
use shoal_format::snapshot::{HeldTree, Maker, Problem, Snapshot, Step};
use shoal_format::{SnapshotId, codec};
use tokio::sync::oneshot;

use super::{Keeper, is_damage};
use crate::journal::checkpoint;
use crate::space::{Allocator, Loan, Need, Settler};

pub struct Order {
    name: String,
    maker: Maker,
    until: Option<Instant>,
    outcome: oneshot::Sender<Result<(), Problem>>,
}

impl Allocator {
    /// Returns once there is a durable snapshot of all that was durable at the call, or at an earlier one by this maker.
    /// It fails with [`Problem::NodeIsLate`] rather than take its image after `until`.
    pub async fn make_snapshot(
        &self,
        name: String,
        maker: Maker,
        until: Option<Instant>,
    ) -> Result<(), Problem> {
        let (outcome, answer) = oneshot::channel();
        self.state.lock().keeper.orders.push_back(Order { name, maker, until, outcome });
        self.keeper_wanted.raise();
        match answer.await {
            Ok(outcome) => outcome,
            // Our lead is ending.
            Err(_) => std::future::pending().await,
        }
    }
}

impl Keeper {
    pub(super) async fn obey(&mut self, Order { name, maker, until, outcome }: Order) -> Result<()> {
        while !outcome.is_closed() {
            let state = self.tools.published.read().state.clone();
            let snapshots = state.snapshots();
            let answer = match snapshots.admit(&name, &maker, &state.features) {
                Err(_) if snapshots.named(&name).is_some_and(|made| made.maker == maker) => Ok(()),
                Err(problem) => Err(problem),
                Ok(_) if until.is_some_and(|until| self.tools.env.now() > until) => Err(Problem::NodeIsLate),
                Ok(id) => match self.make(id, name.clone(), maker.clone()).await {
                    Err(Error::NoSpace) => Err(Problem::NoSpace),
                    // A held tree has been dropped, or will be at the next try.
                    Err(why) if is_damage(&why) => {
                        self.tools.env.sleep(self.tools.settings.heartbeat).await;
                        continue;
                    }
                    made => Ok(made?),
                },
            };
            let _ = outcome.send(answer);
            break;
        }
        Ok(())
    }

    async fn make(&mut self, id: SnapshotId, name: String, maker: Maker) -> Result<()> {
        let Settler { env, volume, published, allocator, .. } = self.tools.clone();
        let journal = &allocator.journal;
        // First, so that whatever is freed after the image waits for us.
        allocator.state.lock().keeper.is_making = true;
        let (state, created) = (published.read().state.clone(), env.wall_time());
        let (encoded, budget) = (Bytes::from(codec::encode(&state)), allocator.budget());
        if budget.sizes.is_read_only || budget.spare(Need::Data) < 2 * encoded.len() as u64 {
            return Err(Error::NoSpace);
        }

        // The new map calls all that rests unused, and an earlier snapshot may use some. It reaches us just after it is published.
        journal.durable(journal.ahead(|_| ()).1).await;
        self.sort(Some(&state.accounts.resting)).await?;
        self.hold().await?;

        let loan = Arc::new(Loan::new(&allocator, Need::Log));
        let (image, image_space) = checkpoint::write_twice(&volume, encoded, || loan.clone()).await?;
        if !state.features.has(SNAPSHOTS) {
            journal.enqueue(Record::FeatureOn { name: SNAPSHOTS.into() }, |_| ()).await?;
        }
        let (commit, held, used) = (state.catalog.last_commit, HeldTree::default(), image_space.clone());
        let snapshot =
            Snapshot { id, name, maker, created, commit, image, image_space, held, is_deleted: false };
        loan.spend(&used, Record::Snapshots(Step::Made(snapshot))).await?;
        env.mark(Mark::SnapshotMade);
        Ok(())
    }
}
