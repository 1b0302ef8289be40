//! Snapshots that last only while some reader *holds* them. No list shows them, so nodes aren't told of each.
//! A heartbeat's news is enough for them to set space aside for mapped pages.
//!
//! Holds are in the leader's memory alone, and readers renew them. A new leader holds all that it finds until they have.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shoal_env::Instant;
use shoal_format::record::Record;
use shoal_format::snapshot::{HOLD_TIME, MAX_SNAPSHOTS, Maker, Problem, Snapshot, Step};
use shoal_format::wire::Notice;
use shoal_format::{CommitNo, SnapshotId};
use tracing::warn;

use super::{LEASES_TO_COMMIT, Snapshotter};
use crate::space::Need;

/// However many follow the volume's changes, they share one new snapshot in ten times the time that the last
/// took to make, within these bounds.
const LEAST_INTERVAL: Duration = Duration::from_millis(200);
const MOST_INTERVAL: Duration = Duration::from_millis(500);
/// Any user can cause them, so they must leave room for root's.
const MAX_TEMPORARY: usize = MAX_SNAPSHOTS / 4;

#[derive(Default)]
pub struct Holds {
    /// By token, each with when it was last renewed.
    all: BTreeMap<u64, (SnapshotId, Instant)>,
    /// Before this, followers get no new snapshot.
    next_due: Instant,
}

impl Snapshotter {
    fn temporary(&self) -> Vec<Snapshot> {
        self.list().live().filter(|it| it.is_temporary()).cloned().collect()
    }

    pub(super) async fn take(
        &self,
        token: u64,
        after: Option<CommitNo>,
    ) -> Result<Option<Snapshot>, Problem> {
        if after.is_none() {
            let committing = self.tell_all(Notice::Commit { is_binding: false });
            let _ = self.env.timeout(self.settings.lease * LEASES_TO_COMMIT, committing).await;
        }
        let latest = self.published.read().state.catalog.last_commit;
        if after >= Some(latest) {
            return Ok(None);
        }
        let mut holds = self.holds.lock().await;
        let all = self.temporary();
        let is_too_soon = after.is_some() && self.env.now() < holds.next_due;
        if !is_too_soon && all.last().is_none_or(|newest| newest.commit < latest) {
            if all.len() >= MAX_TEMPORARY {
                return Err(Problem::TooManyReaders);
            }
            let began = self.env.now();
            holds.next_due = began + MOST_INTERVAL;
            let name = format!("temporary-{:016x}", self.env.random());
            self.allocator.make_snapshot(name, Maker::TEMPORARY).await?;
            holds.next_due = began + (10 * (self.env.now() - began)).clamp(LEAST_INTERVAL, MOST_INTERVAL);
        }
        let newest = self.temporary().pop().filter(|newest| Some(newest.commit) > after);
        Ok(newest.inspect(|newest| _ = holds.all.insert(token, (newest.id, self.env.now()))))
    }

    /// Gives the snapshot, unless it has been deleted.
    pub(super) async fn renew(&self, token: u64, id: SnapshotId) -> Option<Snapshot> {
        self.holds.lock().await.all.insert(token, (id, self.env.now()));
        self.temporary().into_iter().find(|it| it.id == id)
    }

    pub(super) async fn release(&self, token: u64) {
        self.holds.lock().await.all.remove(&token);
    }

    /// Runs for as long as this server leads.
    pub async fn keep_temporary(self: Arc<Self>) -> shoal_disk::Result<()> {
        let (began, inherited) = (self.env.now(), self.list().newest());
        loop {
            self.env.sleep(self.settings.heartbeat).await;
            let (mut holds, now) = (self.holds.lock().await, self.env.now());
            holds.all.retain(|_, (_, renewed)| now - *renewed < HOLD_TIME);
            let (held, mut unwanted): (Vec<_>, Vec<_>) = self.temporary().into_iter().partition(|it| {
                holds.all.values().any(|(id, _)| *id == it.id)
                    || Some(it.id) <= inherited && now - began < HOLD_TIME
            });
            // No operator can delete them, so they must not be what keeps a volume full.
            let bytes: u64 = held.iter().map(|it| it.held.bytes).sum();
            if bytes > 0 && bytes > self.allocator.budget().spare(Need::Data) {
                warn!("the volume is nearly full, so the snapshots that readers of changes hold are deleted");
                unwanted.extend(held);
            }
            for snapshot in unwanted {
                let _ = self.journal.append(Record::Snapshots(Step::Deleted(snapshot.id))).await;
            }
        }
    }
}
