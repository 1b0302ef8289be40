//! Keeps the space that snapshots use from being reused. [`shoal_format::snapshot`] says where it goes.
//!
//! While there are snapshots, freed space comes here before the settler hears of it. What the newest snapshot uses
//! (`map`) goes into that one's held tree (`held`), and the rest goes on. A deleted snapshot's tree is put through the same
//! test, against the snapshot before it. Making a snapshot (`making`) is part of the same task, so it races with neither.
//!
//! Invariants: no snapshot uses what the settler has been given. Until a record has moved it into a held tree, space
//! rests in the accounts, so a new leader sorts it again. All that rests in an image was sorted before its snapshot was made.

mod held;
mod making;
mod map;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use shoal_disk::{BlockWriter, Error, Packing, Result};
use shoal_env::{Instant, Mark};
use shoal_format::record::{Record, Turnover};
use shoal_format::snapshot::{HeldTree, Snapshot, Snapshots, Step};
use shoal_format::{ExtentSet, SnapshotId};
use tracing::{debug, error};

use self::held::Edit;
pub use self::held::claims_of_tree;
use self::making::Order;
use self::map::Map;
use super::free_tree::most_at_once;
use super::{Allocator, Loan, Need, Settler};

/// Less isn't worth rewriting a held tree for. It rests until there is more.
const LEAST_TO_HOLD: u64 = 64 << 10;
/// A tree counts as damaged once so many reads in a row have failed, a heartbeat apart. What follows reads the whole volume.
pub const READS: usize = 3;
/// For so long a snapshot that can't be read at all isn't tried again.
const UNKNOWN_FOR: Duration = Duration::from_secs(60);

/// What the keeper shares with the rest of the allocator.
#[derive(Default)]
pub struct Inbox {
    /// While there is no snapshot, and none is being made, freed space goes straight to the settler.
    pub newest: Option<SnapshotId>,
    pub is_making: bool,
    /// Durably freed space, and since when.
    pub unsorted: VecDeque<(Instant, ExtentSet)>,
    orders: VecDeque<Order>,
    /// A snapshot has been deleted.
    pub has_news: bool,
    /// The free tree is to be rebuilt, so that it gets the space that is unlisted up to this snapshot. Or it has been.
    pub to_relist: Option<SnapshotId>,
    pub relisted: Option<SnapshotId>,
    /// A repair has failed to read the free tree, so it is to be read through at once.
    pub is_free_tree_in_doubt: bool,
    /// A held tree that the scrub has failed to read. It is dropped if its snapshot still has it.
    unreadable: Option<(SnapshotId, HeldTree)>,
}

struct Keeper {
    tools: Settler,
    /// Those in use, and when each was read.
    maps: BTreeMap<SnapshotId, (Map, Instant)>,
    /// Resting space that this snapshot uses.
    to_hold: (SnapshotId, ExtentSet),
    last_held: Instant,
}

pub fn is_damage(error: &Error) -> bool {
    matches!(error, Error::Mismatch(_) | Error::Malformed(_) | Error::Volume(_) | Error::Lost)
}

/// `None` for a trouble that may pass, and doesn't end our lead.
fn excused<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(why) if why == Error::NoSpace || is_damage(&why) => {
            debug!("snapshots' space has to wait: {why}");
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}

impl Settler {
    fn snapshots(&self) -> Snapshots {
        self.published.read().state.snapshots()
    }

    /// The inner error is damage that has lasted.
    async fn insist<T, F: Future<Output = Result<T>>>(&self, read: impl Fn() -> F) -> Result<Result<T>> {
        let mut left = READS;
        loop {
            left -= 1;
            match read().await {
                Err(why) if !is_damage(&why) => return Err(why),
                Err(_) if left > 0 => self.env.sleep(self.settings.heartbeat).await,
                outcome => return Ok(outcome),
            }
        }
    }
}

impl Allocator {
    /// Has the keeper drop this tree, unless it has been replaced: its pages may then only have been reused.
    pub fn report_unreadable(&self, id: SnapshotId, tree: HeldTree) {
        let inbox = &mut self.state.lock().keeper;
        (inbox.unreadable, inbox.has_news) = (Some((id, tree)), true);
        self.keeper_wanted.raise();
    }
}

pub async fn keep_snapshots(tools: Settler) -> Result<()> {
    let (env, allocator, pause) = (tools.env.clone(), tools.allocator.clone(), tools.settings.heartbeat);
    let mut keeper =
        Keeper { maps: BTreeMap::new(), to_hold: Default::default(), last_held: env.now(), tools };
    loop {
        let order = allocator.state.lock().keeper.orders.pop_front();
        if let Some(order) = order {
            keeper.obey(order).await?;
        }
        allocator.state.lock().keeper.has_news = false;
        let unreadable = allocator.state.lock().keeper.unreadable.take();
        if let Some(snapshot) =
            keeper.tools.snapshots().all.iter().find(|it| Some((it.id, it.held)) == unreadable)
        {
            keeper.drop_held_tree(snapshot, "the scrub can't read it").await?;
        }
        keeper.sort(None).await?;
        let is_due = |keeper: &Keeper| keeper.to_hold.1.bytes() >= LEAST_TO_HOLD;
        // The budget takes resting space for free, so that mustn't be much for long.
        let is_urgent = keeper.to_hold.1.bytes() > allocator.budget().spare(Need::Data) / 16;
        let mut is_stuck = false;
        if is_due(&keeper) && (is_urgent || env.now() - keeper.last_held >= pause) {
            is_stuck = excused(keeper.hold().await)?.is_none();
        }
        let snapshots = keeper.tools.snapshots();
        if keeper.release_any(&snapshots).await? {
            continue;
        }
        keeper.tidy(&snapshots).await;
        if is_stuck {
            env.sleep(pause / 4).await;
        }
        let called = allocator.keeper_wanted.when(|| {
            let inbox = &allocator.state.lock().keeper;
            inbox.has_news || !inbox.unsorted.is_empty() || !inbox.orders.is_empty()
        });
        if is_due(&keeper) || snapshots.unlisted.is_some() || snapshots.all.iter().any(|it| it.is_deleted) {
            let _ = env.timeout(pause, called).await;
        } else {
            called.await;
        }
    }
}

impl Keeper {
    /// Sorts what has been freed, or only the part of it that is `within` some space.
    async fn sort(&mut self, within: Option<&ExtentSet>) -> Result<()> {
        let (allocator, snapshots) = (self.tools.allocator.clone(), self.tools.snapshots());
        let newest = snapshots.live().next_back();
        let mut batch = std::mem::take(&mut allocator.state.lock().keeper.unsorted);
        let id = newest.map(|it| it.id).unwrap_or_default();
        if self.to_hold.0 != id {
            batch.push_front((
                self.last_held,
                std::mem::replace(&mut self.to_hold, (id, ExtentSet::default())).1,
            ));
        }
        if let Some(within) = within {
            for (since, space) in batch.iter_mut().rev() {
                let mut later = std::mem::replace(space, space.shared_with(within));
                later.remove_all(space);
                allocator.state.lock().keeper.unsorted.push_front((*since, later));
            }
        }
        let freed: ExtentSet = batch.iter().flat_map(|(_, space)| space.iter()).collect();
        if let Some(newest) = newest.filter(|_| !freed.is_empty()) {
            let used = self.used_by(newest, &snapshots, &freed).await?;
            batch.iter_mut().for_each(|(_, space)| space.remove_all(&space.shared_with(&used)));
            self.to_hold.1.insert_all(&used);
        }
        allocator.state.lock().resting.extend(batch.into_iter().filter(|(_, space)| !space.is_empty()));
        Ok(())
    }

    /// The part of `freed` that `snapshot` uses. Damage can only make it more.
    async fn used_by(
        &mut self,
        snapshot: &Snapshot,
        all: &Snapshots,
        freed: &ExtentSet,
    ) -> Result<ExtentSet> {
        let (tools @ Settler { env, volume, settings, .. }, name) = (&self.tools, &snapshot.name);
        let is_due =
            |(map, since): &(Map, Instant)| matches!(map, Map::Unknown) && env.now() - *since > UNKNOWN_FOR;
        let known = match self.maps.remove(&snapshot.id).filter(|known| !is_due(known)) {
            Some(known) => Ok(known),
            None => tools.insist(|| Map::read(volume, snapshot)).await?.map(|map| (map, env.now())),
        };
        let why = match known {
            Ok(known) => match tools.insist(|| known.0.used_of(volume, all, freed)).await? {
                Ok(used) => {
                    self.maps.insert(snapshot.id, known);
                    return Ok(used);
                }
                Err(why) => why,
            },
            Err(why) => why,
        };
        error!("the map of snapshot {name:?} is damaged: {why}; reading the snapshot through instead");
        env.mark(Mark::SnapshotScanned);
        let scanned = tools.insist(|| Map::scan(volume, snapshot, settings.pool_extents as usize)).await?;
        let map = scanned.unwrap_or_else(|why| {
            error!("snapshot {name:?} is damaged: {why}; it holds all that is freed until you delete it, or make another");
            Map::Unknown
        });
        self.maps.entry(snapshot.id).or_insert((map, env.now())).0.used_of(volume, all, freed).await
    }

    /// Moves all that was sorted out into its snapshot's held tree.
    async fn hold(&mut self) -> Result<()> {
        self.last_held = self.tools.env.now();
        while !self.to_hold.1.is_empty() {
            let (id, snapshots) = (self.to_hold.0, self.tools.snapshots());
            let snapshot =
                snapshots.all.iter().find(|it| it.id == id).expect("only we take one off the list");
            let some = self.to_hold.1.iter().take(most_at_once(&self.tools.allocator)).collect();
            let edit = self.plan(snapshot, || Edit::adding(&self.tools.volume, snapshot.held, &some)).await?;
            self.publish(Need::Cutting, vec![(id, edit)], &some, &ExtentSet::default()).await?;
            self.tools.env.marks().add(Mark::SnapshotBytesHeld, some.bytes());
            self.to_hold.1.remove_all(&some);
        }
        Ok(())
    }

    /// Takes one step with the oldest deleted snapshot that allows it. False if none does.
    async fn release_any(&mut self, snapshots: &Snapshots) -> Result<bool> {
        // Above this the settler cuts rests short. Much more would slow the writers.
        let resting = self.tools.published.read().state.accounts.resting.len();
        if resting.saturating_sub(self.to_hold.1.len()) as u64 > self.tools.settings.backlog_extents / 2 {
            return Ok(false);
        }
        for deleted in &snapshots.all {
            if deleted.is_deleted && excused(self.release(deleted, snapshots).await)?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn release(&mut self, deleted: &Snapshot, snapshots: &Snapshots) -> Result<()> {
        let (volume, most) = (self.tools.volume.clone(), most_at_once(&self.tools.allocator));
        let mut taken = self.plan(deleted, || Edit::taking(&volume, deleted.held, most)).await?;
        let (mut released, mut edits) = (taken.old.clone(), Vec::new());
        // A step that only takes from a tree writes a few pages at most, and frees far more.
        let mut need = Need::FreeTree;
        if let Some(earlier) = snapshots.live().rfind(|it| it.id < deleted.id && !released.is_empty()) {
            let newest = self.to_hold.0;
            self.maps.retain(|id, _| [earlier.id, newest].contains(id));
            let mut kept = self.used_by(earlier, snapshots, &released).await?;
            released.remove_all(&kept);
            // One extent can fall into any number of pieces, and a record has room for only so many.
            let too_far = released.iter().nth(most);
            if let Some(too_far) = too_far {
                let rest = taken.leave_from(too_far.start);
                released.remove(rest);
                kept.remove(rest);
            }
            if !kept.is_empty() {
                edits.push((
                    earlier.id,
                    self.plan(earlier, || Edit::adding(&volume, earlier.held, &kept)).await?,
                ));
                need = Need::Cutting;
                self.tools.env.marks().add(Mark::SnapshotBytesHandedDown, kept.bytes());
            }
        }
        edits.push((deleted.id, taken));
        self.publish(need, edits, &ExtentSet::default(), &released).await
    }

    /// Reads for a change to a snapshot's held tree. If that is damaged it is dropped, and the change fails.
    async fn plan<T, F>(&self, snapshot: &Snapshot, read: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let edit = self.tools.insist(read).await?;
        if let Err(why) = &edit {
            self.drop_held_tree(snapshot, &why.to_string()).await?;
        }
        edit
    }

    async fn drop_held_tree(&self, snapshot: &Snapshot, why: &str) -> Result<()> {
        error!(
            "the list of what snapshot {:?} holds is damaged: {why}; that space comes back once it and all earlier ones are deleted",
            snapshot.name
        );
        self.tools.allocator.journal.append(Record::Snapshots(Step::Unlisted(snapshot.id))).await?;
        self.tools.env.mark(Mark::HeldTreeDropped);
        Ok(())
    }

    async fn publish(
        &self,
        need: Need,
        edits: Vec<(SnapshotId, Edit)>,
        held: &ExtentSet,
        released: &ExtentSet,
    ) -> Result<()> {
        let Settler { env, settings, volume, allocator, .. } = &self.tools;
        let loan = Arc::new(Loan::new(allocator, need));
        let (mut trees, mut freed) = (Vec::new(), ExtentSet::default());
        let writing = async {
            let mut writer = BlockWriter::new(volume, loan.clone(), Packing::Aligned);
            for (id, edit) in &edits {
                let (tree, pages) = edit.write(&mut writer, settings.page_bytes).await?;
                trees.push((*id, tree));
                freed.insert_all(&pages);
            }
            writer.finish().await
        };
        let used = writing.await;
        volume.flush().await?;
        let edited = Vec::from_iter(
            self.tools.snapshots().all.into_iter().filter(|it| edits.iter().any(|(id, _)| *id == it.id)),
        );
        if used.as_ref().is_err_and(is_damage) {
            // Writing reads pages that planning doesn't.
            for snapshot in &edited {
                self.plan(snapshot, || claims_of_tree(volume, snapshot.held, most_at_once(allocator)))
                    .await?;
            }
        }
        let (used, mut released) = (used?, released.clone());
        for snapshot in edited {
            if trees.iter().any(|(id, tree)| *id == snapshot.id && tree.root.is_none()) {
                released.insert_all(&snapshot.image_space);
            }
        }
        let space = Turnover::from_pool(used.clone(), freed);
        let step = Step::Held { trees, held: held.clone(), released: released.clone(), space };
        loan.spend(&used, Record::Snapshots(step)).await?;
        env.marks().add(Mark::SnapshotBytesReleased, released.bytes());
        allocator.state.lock().resting.extend((!released.is_empty()).then(|| (env.now(), released)));
        Ok(())
    }

    /// Drops what is no longer needed, and has unlisted space found again once no snapshot uses it.
    async fn tidy(&mut self, snapshots: &Snapshots) {
        let (allocator, newest) = (&self.tools.allocator, snapshots.newest());
        self.maps.retain(|id, _| Some(*id) == newest || snapshots.all.iter().any(|it| it.is_deleted));
        let to_relist = snapshots.unlisted.filter(|_| snapshots.using_unlisted().next().is_none());
        let is_relisted = {
            let inbox = &mut allocator.state.lock().keeper;
            let is_relisted = inbox.relisted.take().is_some_and(|id| Some(id) == to_relist);
            (inbox.newest, inbox.is_making, inbox.to_relist) =
                (newest, false, to_relist.filter(|_| !is_relisted));
            is_relisted
        };
        if is_relisted {
            let _ = allocator.journal.append(Record::Snapshots(Step::Relisted)).await;
        }
    }
}
