//! Makes and deletes snapshots, for a node or by the schedule. `space/keeper` sees to their space.
//!
//! A snapshot holds only commits, so every node commits first. Nodes cache the list, so all are told of a change before its caller is.
//!
//! A named snapshot is of one moment: no node changes anything between its last commit and the image. Otherwise it could
//! have one node's deletion of a file, and lack the copy that another had made before.

mod temporary;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shoal_env::{Env, Instant};
use shoal_format::record::Record;
use shoal_format::snapshot::{Maker, Problem, Request, Series, Snapshots, Step};
use shoal_format::wire::{Notice, Reply};
use shoal_format::{Settings, SnapshotId, Timestamp};
use tracing::{info, warn};

use crate::election::Heartbeat;
use crate::journal::Journal;
use crate::members::{Late, Members, with_slack};
use crate::space::Allocator;
use crate::view;

/// For so many leases one try waits for the nodes that have a lease.
const LEASES_TO_COMMIT: u32 = 8;
/// Unlike the others that ask for a commit, it has stores to mapped pages written back first.
const COMMIT: Notice = Notice::Commit { is_binding: false };

pub struct Snapshotter {
    pub env: Env,
    pub settings: Settings,
    pub heartbeat: Arc<Heartbeat>,
    pub published: view::Reader,
    pub journal: Arc<Journal>,
    pub allocator: Arc<Allocator>,
    pub members: Arc<Members>,
    pub holds: tokio::sync::Mutex<temporary::Holds>,
    /// Held while writers are paused. It says when they may next be.
    pub pausing: tokio::sync::Mutex<Instant>,
}

impl Snapshotter {
    pub async fn answer(&self, request: Request) -> Result<Reply, Late> {
        // A successor may have made or deleted some.
        self.heartbeat.confirm().await;
        let named = || self.list().live().filter(|it| !it.is_temporary()).cloned().collect();
        Ok(Reply::SnapshotList(match request {
            Request::List { with_held } if with_held.0 => Ok([named(), self.held().await].concat()),
            Request::List { .. } => Ok(named()),
            Request::Create { name, token } => {
                self.create(name, Maker::Call { token }).await?.map(|()| named())
            }
            Request::Delete(id) => {
                self.delete(id).await;
                Ok(named())
            }
            Request::Take { token, after, uid } => {
                if after.is_none() {
                    self.have_all_commit().await?;
                }
                self.take(token, after, uid.0).await.map(Vec::from_iter)
            }
            Request::Renew { token, id, uid } => Ok(Vec::from_iter(self.renew(token, id, uid.0).await)),
            Request::Release { token } => {
                self.release(token).await;
                Ok(Vec::new())
            }
        }))
    }

    fn list(&self) -> Snapshots {
        self.published.read().state.snapshots()
    }

    async fn have_all_commit(&self) -> Result<(), Late> {
        self.members.have_all_commit(COMMIT, self.settings.lease * LEASES_TO_COMMIT).await
    }

    async fn announce(&self) {
        let newest = self.list().newest();
        self.members.tell_all(Notice::Snapshots { newest }).answered().await;
    }

    async fn create(&self, name: String, maker: Maker) -> Result<Result<(), Problem>, Late> {
        let mut pause = self.settings.heartbeat;
        while self.list().named(&name).is_none_or(|made| made.maker != maker) {
            let state = self.published.read().state.clone();
            if let Err(problem) = state.snapshots().admit(&name, &maker, &state.features) {
                return Ok(Err(problem));
            }
            let made = match self.have_all_commit().await {
                Err(late) if matches!(maker, Maker::Call { .. }) => return Err(late),
                // A schedule goes ahead with what has been committed.
                Err(late) if !late.are_all_silent() => {
                    warn!(name, "a scheduled snapshot goes ahead after {late}");
                    self.allocator.make_snapshot(name.clone(), maker.clone(), None).await
                }
                _ => self.make_within(pause, &name, &maker).await,
            };
            match made {
                Ok(()) => {
                    info!(event = "snapshot_made", name, "made a snapshot");
                    break;
                }
                Err(Problem::NodeIsLate) => pause = (2 * pause).min(self.settings.lease * LEASES_TO_COMMIT),
                Err(problem) => return Ok(Err(problem)),
            }
        }
        self.announce().await;
        Ok(Ok(()))
    }

    /// Pauses all writers for so long at most. Fails with [`Problem::NodeIsLate`] if that isn't enough.
    async fn make_within(&self, pause: Duration, name: &str, maker: &Maker) -> Result<(), Problem> {
        let mut due = self.pausing.lock().await;
        self.env.sleep(*due - self.env.now()).await;
        let began = self.env.now();
        let made = match self.members.have_all_commit(Notice::Pause(with_slack(pause)), pause).await {
            Err(late) if !late.are_all_silent() || matches!(maker, Maker::Call { .. }) => {
                Err(Problem::NodeIsLate)
            }
            _ => self.allocator.make_snapshot(name.into(), maker.clone(), Some(began + pause)).await,
        };
        drop(self.members.tell_all(Notice::Resume));
        // Writers get half of the time, however many snapshots are made.
        *due = self.env.now() + pause.min(self.env.now() - began);
        made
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
        // A volume that is being upgraded is read-only at first.
        while self.journal.sizes().is_read_only {
            self.env.sleep(self.settings.heartbeat).await;
        }
        // Each period is tried once, so that one which an operator deletes doesn't come back.
        let (began, list) = (self.env.wall_time(), self.list());
        let delay = schedule.iter().map(|series| series.first_delay(began, &list)).max().unwrap_or_default();
        self.env.sleep(delay).await;
        let now = self.env.wall_time().max(Timestamp(began.0 + delay.as_nanos() as i128));
        let mut tried =
            BTreeMap::from_iter(schedule.iter().map(|series| (&series.label, series.name_at(now))));
        for series in schedule {
            self.advance(series, series.first_name_at(now, &list)).await;
        }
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
        if let Err(problem) =
            self.create(name.clone(), maker.clone()).await.unwrap_or(Err(Problem::NodeIsLate))
        {
            return warn!(event = "snapshot_skipped", name, "a scheduled snapshot is skipped: {problem}");
        }
        let ours = Vec::from_iter(self.list().live().filter(|it| it.maker == maker).map(|it| it.id));
        for id in &ours[..ours.len().saturating_sub(series.kept)] {
            self.delete(*id).await;
        }
    }
}
