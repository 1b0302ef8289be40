//! Snapshots that last only while some reader *holds* them. No list shows them, so nodes aren't told of each.
//! A heartbeat's news is enough for them to set space aside for mapped pages.
//!
//! Holds are in the leader's memory alone, and readers renew them. A new leader holds all that it finds until every node has had the time to.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use shoal_env::Instant;
use shoal_format::record::Record;
use shoal_format::snapshot::{HOLD_TIME, MAX_SNAPSHOTS, Maker, Problem, RENEWAL, Snapshot, Step};
use shoal_format::{CommitNo, SnapshotId};
use tracing::warn;

use super::{COMMIT, Snapshotter};
use crate::space::Need;

/// However many follow the volume's changes, they share one new snapshot in ten times the time that the last
/// took to make, within these bounds.
const LEAST_INTERVAL: Duration = Duration::from_millis(200);
const MOST_INTERVAL: Duration = Duration::from_millis(500);
/// Any user can cause them, so they must leave room for root's.
const MAX_TEMPORARY: usize = MAX_SNAPSHOTS / 4;
/// So many of those are kept for root's readers, and no other user's hold more.
const SHARE: usize = MAX_TEMPORARY / 4;
/// How often followers have stores to mapped pages written back.
const COLLECTION_INTERVAL: Duration = Duration::from_secs(1);

struct Hold {
    id: SnapshotId,
    uid: u32,
    renewed: Instant,
}

#[derive(Default)]
pub struct Holds {
    /// By token.
    all: BTreeMap<u64, Hold>,
    /// The newest of those that an earlier leader made, while their readers may have yet to renew their holds.
    inherited: Option<SnapshotId>,
    next_collection: Instant,
    /// Before this, followers get no new snapshot.
    next_due: Instant,
}

impl Holds {
    fn keep(&self, snapshot: &Snapshot) -> bool {
        self.all.values().any(|hold| hold.id == snapshot.id) || Some(snapshot.id) <= self.inherited
    }
}

impl Snapshotter {
    pub(super) async fn held(&self) -> Vec<Snapshot> {
        let holds = self.holds.lock().await;
        self.temporary().into_iter().filter(|it| holds.keep(it)).collect()
    }

    fn temporary(&self) -> Vec<Snapshot> {
        self.list().live().filter(|it| it.is_temporary()).cloned().collect()
    }

    pub(super) async fn take(
        &self,
        token: u64,
        after: Option<CommitNo>,
        uid: u32,
    ) -> Result<Option<Snapshot>, Problem> {
        let latest = self.published.read().state.catalog.last_commit;
        let mut holds = self.holds.lock().await;
        if after.is_some() && self.env.now() >= holds.next_collection {
            holds.next_collection = self.env.now() + COLLECTION_INTERVAL;
            // A later round will have what this brings.
            drop(self.members.tell_all(COMMIT));
        }
        if after >= Some(latest) {
            return Ok(None);
        }
        let own = BTreeSet::from_iter(holds.all.values().filter(|it| it.uid == uid).map(|it| it.id));
        if uid != 0 && own.len() >= SHARE {
            return Err(Problem::TooManyReaders);
        }
        let all = self.temporary();
        let is_too_soon = after.is_some() && self.env.now() < holds.next_due;
        if !is_too_soon && all.last().is_none_or(|newest| newest.commit < latest) {
            if all.len() >= MAX_TEMPORARY - if uid == 0 { 0 } else { SHARE } {
                return Err(Problem::TooManyReaders);
            }
            let began = self.env.now();
            holds.next_due = began + MOST_INTERVAL;
            let name = format!("temporary-{:016x}", self.env.random());
            self.allocator.make_snapshot(name, Maker::TEMPORARY, None).await?;
            holds.next_due = began + (10 * (self.env.now() - began)).clamp(LEAST_INTERVAL, MOST_INTERVAL);
        }
        let newest = self.temporary().pop().filter(|newest| Some(newest.commit) > after);
        Ok(newest.inspect(|newest| {
            _ = holds.all.insert(token, Hold { id: newest.id, uid, renewed: self.env.now() })
        }))
    }

    /// Gives the snapshot, unless it has been deleted.
    pub(super) async fn renew(&self, token: u64, id: SnapshotId, uid: u32) -> Option<Snapshot> {
        self.holds.lock().await.all.insert(token, Hold { id, uid, renewed: self.env.now() });
        self.temporary().into_iter().find(|it| it.id == id)
    }

    pub(super) async fn release(&self, token: u64) {
        self.holds.lock().await.all.remove(&token);
    }

    fn are_all_in_touch(&self) -> bool {
        let (now, silence) = (self.env.now(), self.settings.longest_silence());
        let are_heard = self.members.with_roster(|roster| {
            roster.seats.values().all(|seat| !seat.undeclared && now - seat.last_heard <= silence)
        });
        are_heard && self.published.read().state.away.is_empty()
    }

    /// Runs for as long as this server leads.
    pub async fn keep_temporary(self: Arc<Self>) -> shoal_disk::Result<()> {
        let (began, inherited) = (self.env.now(), self.list().newest());
        self.holds.lock().await.inherited = inherited;
        let mut all_in_touch_since = began;
        loop {
            self.env.sleep(self.settings.heartbeat).await;
            let (mut holds, now) = (self.holds.lock().await, self.env.now());
            holds.all.retain(|_, hold| now - hold.renewed < HOLD_TIME);
            if holds.inherited.is_some() && !self.are_all_in_touch() {
                all_in_touch_since = now;
            }
            holds.inherited.take_if(|_| {
                now - began >= HOLD_TIME || now - all_in_touch_since > RENEWAL + self.settings.lease
            });
            let (held, mut unwanted): (Vec<_>, Vec<_>) =
                self.temporary().into_iter().partition(|it| holds.keep(it));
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
