//! Making, listing, deleting and opening snapshots.
//!
//! The list is cached under the lease. The leader has every node drop it before it reports a change, or waits until
//! that node's lease is over. So does each new connection, since a notice may have been lost with the last.

mod feed;
mod masks;
mod temporary;
mod view;

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::OptionFuture;
use shoal_disk::recover::read_image;
use shoal_env::Lane;
use shoal_format::accounts::Standing;
use shoal_format::key::range;
use shoal_format::release::Since;
use shoal_format::snapshot::{DIRECTORY, Problem, Request, Snapshot, Summary, check_name};
use shoal_format::wire::{Call, Notice, Reply, Ticket};
use shoal_format::{Ino, SnapshotId};

pub use self::feed::{ChangeKind, ChangeQuery, Changed, Until};
pub use self::masks::{Confines, Doubt, Hidden, Mask};
pub use self::temporary::Temporary;
pub use self::view::Image;
use crate::bypass::Shut;
use crate::state::{Core, Ending, State};
use crate::{Error, Node, Result};

/// So many views keep their caches while nobody has them open.
const IDLE_VIEWS: usize = 8;

#[derive(Default)]
pub struct Snapshots {
    /// This node is itself a view of one.
    pub is_view: bool,
    /// While this notice is in force, no change may begin.
    pub paused_by: Option<u64>,
    list: Option<Arc<[Snapshot]>>,
    /// How often that has been dropped.
    drops: u64,
    views: BTreeMap<SnapshotId, Weak<Core>>,
    /// The last to be opened is last.
    recent: VecDeque<(SnapshotId, Arc<Core>)>,
}

/// Whether a mount shows the snapshots under this name, unless an older volume has a file there. No file can be given it.
pub fn is_reserved(dir: Ino, name: &[u8]) -> bool {
    dir == Ino::ROOT && name == DIRECTORY.as_bytes()
}

impl Snapshots {
    fn take_list(&mut self, list: Arc<[Snapshot]>) {
        let is_listed = |id: &SnapshotId| list.iter().any(|it| it.id == *id);
        for (_, view) in self.views.extract_if(.., |id, view| !is_listed(id) || view.strong_count() == 0) {
            view.upgrade().inspect(|view| view.with(|view| view.end(Ending::Deleted)));
        }
        self.recent.retain(|(id, _)| is_listed(id));
        self.list = Some(list);
    }

    fn note_use(&mut self, id: SnapshotId, view: &Arc<Core>) {
        self.views.insert(id, Arc::downgrade(view));
        self.recent.retain(|(other, _)| *other != id);
        self.recent.push_back((id, view.clone()));
        self.recent.drain(..self.recent.len().saturating_sub(IDLE_VIEWS));
    }

    fn reopen(&mut self, id: SnapshotId) -> Option<Arc<Core>> {
        self.views.get(&id)?.upgrade().inspect(|view| self.note_use(id, view))
    }
}

impl State {
    pub fn drop_snapshot_list(&mut self) {
        (self.snapshots.list, self.snapshots.drops) = (None, self.snapshots.drops + 1);
        // A view of one that is deleted should end before its blocks are reused, which would look like damage.
        if let Some(core) = self.core.upgrade().filter(|_| !self.snapshots.views.is_empty()) {
            self.env.detach(Lane::Prompt, async move { drop(core.snapshot_list().await) });
        }
    }

    pub fn pause_for_snapshot(&mut self, ticket: Ticket, most: Duration) {
        let Some(core) = self.core.upgrade() else { return };
        Shut::new(&mut *self).snapshots.paused_by = Some(ticket.number);
        let until = self.env.now() + most;
        self.env.detach(Lane::Prompt, async move {
            // Only a fault can hold a store back, so no page may be left that could take one.
            let draining = core.poll_until(|state| state.take_back_dirty_twins(&range::all()));
            if core.env.timeout(most, draining).await.is_ok_and(|drained| drained.is_ok()) {
                core.with(|state| state.heed_accountant(ticket, Notice::Counting));
            }
            core.env.sleep_until(until).await;
            core.with(|state| {
                if state.snapshots.paused_by == Some(ticket.number) {
                    state.resume_after_snapshot();
                }
            });
        });
    }

    pub fn resume_after_snapshot(&mut self) {
        Shut::new(&mut *self).snapshots.paused_by = None;
        self.signals.progress.raise();
    }

    /// Answers once all that programs have done here is committed, stores to mapped pages too.
    pub fn commit_for_snapshot(&mut self, ticket: Ticket) {
        let Some(core) = self.core.upgrade() else { return };
        let collecting = self.promises.cache().map(|cache| cache.write_back_all());
        self.env.detach(Lane::Prompt, async move {
            OptionFuture::from(collecting).await;
            if core.sync().await.is_ok() {
                core.with(|state| state.note(ticket, true));
            }
        });
    }
}

fn list_in(reply: Reply) -> Result<Vec<Snapshot>> {
    match reply {
        Reply::SnapshotList(list) => Ok(list?),
        Reply::Late(whom) => Err(Error::Late(whom)),
        _ => Err(Error::unexpected()),
    }
}

impl Core {
    async fn manage_snapshots(&self, request: Request) -> Result<Vec<Snapshot>> {
        list_in(self.call_patiently(Call::ManageSnapshots(request)).await?)
    }

    /// See [`Request::List`].
    pub async fn list_snapshots_anew(&self, with_held: bool) -> Result<Vec<Snapshot>> {
        self.manage_snapshots(Request::List { with_held: Since(with_held) }).await
    }

    async fn snapshot_list(&self) -> Result<Arc<[Snapshot]>> {
        loop {
            let cached = |state: &mut State| {
                state.has_lease(self.env.now()).then(|| (state.snapshots.list.clone(), state.snapshots.drops))
            };
            let drops = match self.wait(cached).await? {
                (Some(list), _) => return Ok(list),
                (None, drops) => drops,
            };
            let list = Box::pin(self.list_snapshots_anew(false)).await?;
            self.with(|state| {
                (state.snapshots.drops == drops).then(|| state.snapshots.take_list(list.into()))
            });
        }
    }
}

impl Node {
    /// Keeps all that any node had done before this call, synced or not. It is durable when this returns.
    pub async fn create_snapshot(&self, name: &str) -> Result<()> {
        loop {
            match self.try_create_snapshot(name).await {
                Err(Error::Late(_)) => {}
                outcome => return outcome,
            }
        }
    }

    /// The same, but fails with [`Error::Late`] rather than wait for long. No snapshot is made then.
    pub async fn try_create_snapshot(&self, name: &str) -> Result<()> {
        check_name(name)?;
        if self.has_name(Ino::ROOT, DIRECTORY.as_bytes()).await? {
            return Err(Problem::DirectoryTaken.into());
        }
        let request = Request::Create { name: name.into(), token: self.core.env.random() };
        list_in(self.core.call(Call::ManageSnapshots(request)).await?).map(drop)
    }

    /// Its views fail from then on, with [`Problem::Deleted`].
    pub async fn delete_snapshot(&self, name: &str) -> Result<()> {
        let id = self.find_snapshot(name).await?;
        self.core.manage_snapshots(Request::Delete(id)).await?;
        // It may have made room.
        self.core.refresh().await
    }

    /// Oldest first, with what each holds now.
    pub async fn snapshots(&self) -> Result<Vec<Summary>> {
        Ok(self.core.list_snapshots_anew(false).await?.iter().map(Snapshot::summary).collect())
    }

    /// The same, mostly without asking the leader. What each holds may be out of date, and nothing else.
    pub async fn known_snapshots(&self) -> Result<Arc<[Snapshot]>> {
        self.core.snapshot_list().await
    }

    pub async fn find_snapshot(&self, name: &str) -> Result<SnapshotId> {
        check_name(name)?;
        let found = self.known_snapshots().await?.iter().find(|it| it.name == name).map(|it| it.id);
        found.ok_or_else(|| Problem::Missing(name.into()).into())
    }

    /// The snapshot of this name, if this is a claimed copy and didn't inherit it from its original.
    pub async fn snapshot_of_copy(&self, name: &str) -> Result<Option<Summary>> {
        let list = self.known_snapshots().await?;
        let found = list.iter().find(|it| it.name == name).zip(self.core.volume.arbiter().copy());
        let Some((snapshot, copy)) = found else { return Ok(None) };
        let members = Box::pin(read_image(&self.core.volume, snapshot)).await?.0.accounts.members;
        let (theirs, ours): (Vec<_>, Vec<_>) = members.iter().partition(|(who, _)| **who <= copy.last_node);
        // A later number alone proves nothing: the original may have given it to a node that never reached the disk.
        let is_ours = ours.iter().any(|(_, it)| it.counter > 0)
            || !ours.is_empty() && theirs.iter().all(|(_, it)| it.standing != Standing::Open);
        Ok(is_ours.then(|| snapshot.summary()))
    }

    /// Asks the leader. The blocks of one that has been deleted may have been reused, which looks like damage.
    async fn check_listed(&self, id: SnapshotId) -> Result<()> {
        Ok(self.snapshots().await?.iter().any(|it| it.id == id).then_some(()).ok_or(Problem::Deleted)?)
    }

    /// A read-only view of a snapshot. It reads and searches as any node does, by the inode numbers of its time.
    pub async fn open_snapshot(&self, id: SnapshotId) -> Result<Node> {
        loop {
            let list = self.known_snapshots().await?;
            let place = list.binary_search_by_key(&id, |it| it.id).map_err(|_| Problem::Deleted)?;
            if let Some(core) = self.core.with(|state| state.snapshots.reopen(id)) {
                return Ok(Node { core, ..self.clone() });
            }
            let image = Box::pin(read_image(&self.core.volume, &list[place])).await;
            if image.is_err() {
                self.check_listed(id).await?;
            }
            let view = self.core.view_of(image?.0, self.core.wait(|state| state.life.clone()).await?);
            self.core.with(|State { snapshots, .. }| {
                snapshots.reopen(id).is_none().then(|| snapshots.note_use(id, &view))
            });
        }
    }
}
