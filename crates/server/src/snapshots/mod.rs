//! Makes and deletes snapshots, for a node or by the schedule. `space/keeper` sees to their space.
//!
//! A snapshot holds only commits, so every node commits first. Nodes cache the list, so all are told of a change before its caller is.

mod temporary;

use std::collections::BTreeMap;
use std::sync::Arc;

use shoal_env::Env;
use shoal_format::record::Record;
use shoal_format::snapshot::{Maker, Problem, Request, Series, Snapshot, Snapshots, Step};
use shoal_format::wire::Notice;
use shoal_format::{Incarnation, Ino, Settings, SnapshotId};
use tracing::{info, warn};

use crate::election::Heartbeat;
use crate::journal::Journal;
use crate::members::{Members, Posted};
use crate::space::Allocator;
use crate::view;

/// For so many leases a snapshot waits for the nodes to commit. A silent one is fenced after one or two.
const LEASES_TO_COMMIT: u32 = 8;

pub struct Snapshotter {
    pub env: Env,
    pub settings: Settings,
    pub heartbeat: Arc<Heartbeat>,
    pub published: view::Reader,
    pub journal: Arc<Journal>,
    pub allocator: Arc<Allocator>,
    pub members: Arc<Members>,
    pub holds: tokio::sync::Mutex<temporary::Holds>,
}

impl Snapshotter {
    pub async fn answer(&self, request: Request) -> Result<Vec<Snapshot>, Problem> {
        // A successor may have made or deleted some.
        self.heartbeat.confirm().await;
        match request {
            Request::List => {}
            Request::Create { name, token } => self.create(name, Maker::Call { token }).await?,
            Request::Delete(id) => self.delete(id).await,
            Request::Take { token, after } => return Ok(Vec::from_iter(self.take(token, after).await?)),
            Request::Renew { token, id } => return Ok(Vec::from_iter(self.renew(token, id).await)),
            Request::Release { token } => {
                self.release(token).await;
                return Ok(Vec::new());
            }
        }
        Ok(self.list().live().filter(|it| !it.is_temporary()).cloned().collect())
    }

    fn list(&self) -> Snapshots {
        self.published.read().state.snapshots()
    }

    async fn tell_all(&self, notice: Notice) {
        let post = |roster: &mut _| Posted::new(&self.members, roster, Incarnation(0), Ino::VOLUME, notice);
        self.members.with_roster(post).answered().await;
    }

    async fn announce(&self) {
        let newest = self.list().newest();
        self.tell_all(Notice::Snapshots { newest }).await;
    }

    async fn create(&self, name: String, maker: Maker) -> Result<(), Problem> {
        let list = self.list();
        if list.named(&name).is_none_or(|made| made.maker != maker) {
            list.admit(&name)?;
            // Nobody has asked for a scheduled one just now, so it isn't worth any node's unsynced changes.
            let is_binding = matches!(maker, Maker::Call { .. });
            let committing = self.tell_all(Notice::Commit { is_binding });
            if self.env.timeout(self.settings.lease * LEASES_TO_COMMIT, committing).await.is_err()
                && is_binding
            {
                return Err(Problem::NodeIsLate);
            }
            self.allocator.make_snapshot(name.clone(), maker).await?;
            info!(event = "snapshot_made", name, "made a snapshot");
        }
        self.announce().await;
        Ok(())
    }

    async fn delete(&self, id: SnapshotId) {
        let name = self.list().live().find(|it| it.id == id).map(|it| it.name.clone());
        // Refused only if it has gone altogether.
        let _ = self.journal.append(Record::Snapshots(Step::Deleted(id))).await;
        name.inspect(|name| info!(event = "snapshot_deleted", name, "deleted a snapshot"));
        self.announce().await;
        // Whoever deletes one to make room will write next. Most give their space back at once.
        let until = self.env.now() + 4 * self.settings.heartbeat;
        while self.env.now() < until && self.list().all.iter().any(|it| it.id == id) {
            self.env.sleep(self.settings.heartbeat / 32).await;
        }
    }

    /// Runs for as long as this server leads.
    pub async fn keep_schedule(self: Arc<Self>) -> shoal_disk::Result<()> {
        let schedule = &self.settings.snapshot_schedule.0;
        if schedule.is_empty() {
            return std::future::pending().await;
        }
        // Each period is tried once, so that one which an operator deletes doesn't come back.
        let mut tried = BTreeMap::new();
        loop {
            for series in schedule {
                let name = series.name_at(self.env.wall_time());
                if tried.insert(&series.label, name.clone()).as_ref() != Some(&name) {
                    self.advance(series, name).await;
                }
            }
            self.env.sleep(self.settings.heartbeat).await;
        }
    }

    /// No old snapshot goes unless a new one has been made.
    async fn advance(&self, series: &Series, name: String) {
        let maker = Maker::Schedule(series.label.clone());
        if let Err(problem) = self.create(name.clone(), maker.clone()).await {
            return warn!(event = "snapshot_skipped", name, "a scheduled snapshot is skipped: {problem}");
        }
        let ours = Vec::from_iter(self.list().live().filter(|it| it.maker == maker).map(|it| it.id));
        for id in &ours[..ours.len().saturating_sub(series.kept)] {
            self.delete(*id).await;
        }
    }
}
