//! Empties the disk that is [leaving](shoal_format::removal), and says how far that is.
//!
//! Only the order is journalled. A new leader begins a new [`pass`], which finds what is still on the disk.
//! Nothing here decides that the disk is empty: `space/leaving.rs` does, by the accounts.

mod pass;

use std::sync::Arc;

use bytesize::ByteSize;
use parking_lot::Mutex;
use shoal_disk::{Result, Volume};
use shoal_env::Env;
use shoal_format::features::{RELEASE, REMOVALS};
use shoal_format::record::Record;
use shoal_format::removal::{Leaving, RemovalStatus, Step};
use shoal_format::state::State;
use shoal_format::wire::Objection;
use shoal_format::{Extent, Settings};
use tracing::info;

use self::pass::Pass;
use crate::compact::Compactor;
use crate::journal::Journal;
use crate::merge::Merger;
use crate::space::{self, Allocator, DiskAdder, Need};
use crate::spans_to_move::SpansToMove;
use crate::view;
use crate::workers::Workers;

/// Counting the free space, and passes that find nothing, take one part in so many of the time.
const IDLE_SHARE: u32 = 8;

pub struct Remover {
    pub env: Env,
    pub settings: Settings,
    pub volume: Volume,
    pub published: view::Reader,
    pub journal: Arc<Journal>,
    pub allocator: Arc<Allocator>,
    pub disk_adder: Arc<DiskAdder>,
    pub merger: Arc<Merger>,
    pub compactor: Arc<Compactor>,
    pub workers: Arc<Workers>,
    pub spans: Arc<SpansToMove>,
    /// A disk, and how much of it was last found free.
    pub counted: Mutex<Option<(usize, u64)>>,
    /// Why the last pass had to leave some page where it is.
    pub trouble: Mutex<Option<String>>,
}

fn refusal(why: String) -> Objection {
    Objection { why, may_pass: false }
}

fn named_snapshot(state: &State) -> Option<String> {
    state.snapshots().live().find(|it| !it.is_temporary()).map(|it| it.name.clone())
}

impl Remover {
    fn leaving(&self) -> Option<Leaving> {
        self.published.read().state.removals().leaving
    }

    /// An operator's order. Returns once it is durable.
    pub async fn begin(&self, leaving: Leaving) -> Result<(), Objection> {
        // If we have been deposed, it is for our successor to say.
        self.disk_adder.heartbeat.confirm().await;
        let removals = self.published.read().state.removals();
        if removals.emptied.contains(&leaving.disk) {
            return Ok(());
        }
        if removals.leaving.is_none() {
            self.check_can_leave(leaving.disk).map_err(refusal)?;
            self.check_hosts(leaving.disk).await.map_err(refusal)?;
            self.append(Record::FeatureOn { name: REMOVALS.into() }).await?;
        }
        self.append(Record::Removal(Step::Began(leaving))).await?;
        info!(event = "disk_leaving", index = leaving.disk, leaving.bytes_per_s, "emptying a disk");
        Ok(())
    }

    pub async fn cancel(&self, disk: usize) -> Result<(), Objection> {
        if !self.published.read().state.features.has(REMOVALS) {
            return Ok(());
        }
        self.append(Record::Removal(Step::Cancelled(disk))).await
    }

    async fn append(&self, record: Record) -> Result<(), Objection> {
        self.journal.append(record).await.map_err(|why| refusal(why.0))
    }

    fn check_can_leave(&self, disk: usize) -> Result<(), String> {
        // This compares the disks' nominal sizes.
        let budget = crate::space::Budget { host: None, ..self.allocator.budget() };
        let state = &self.published.read().state;
        if !state.features.has(RELEASE) {
            return Err("the volume is as an earlier release left it; run `shoal upgrade` first".into());
        }
        let size = state.disks.get(&disk).ok_or(format!("the volume has no disk {disk}"))?.label.usable().len;
        let needed = size + budget.reserve();
        match needed.saturating_sub(budget.spare(Need::Data) + state.accounts.granted.bytes()) {
            0 if let Some(name) = named_snapshot(state) => {
                Err(format!("snapshot {name:?} holds space on disk {disk}; delete the snapshots first"))
            }
            0 if !state.catalog.main.is_healthy() => {
                Err("some files' metadata is damaged, so their data can't be found; see `shoal status`"
                    .into())
            }
            0 => Ok(()),
            lacking => Err(format!(
                "the other disks lack room for what is on disk {disk}; add a disk, or free {}",
                ByteSize(lacking)
            )),
        }
    }

    /// A sparse disk may have room that the file system beneath it lacks.
    async fn check_hosts(&self, disk: usize) -> Result<(), String> {
        if self.allocator.budget().host.is_none() {
            return Ok(());
        }
        // If the free tree is damaged, the removal will say what it waits for.
        let Ok(free) = space::free_by_disk(&self.volume, &self.published, disk..disk + 1).await else {
            return Ok(());
        };
        let ((held, granted), _) = self.journal.ahead(|accounts| {
            let whole = Extent::whole_disk(disk);
            let held =
                accounts.extent.bytes_within(whole).saturating_sub(accounts.granted.bytes_within(whole));
            (held.saturating_sub(free[&disk]), accounts.granted.bytes())
        });
        let sizes = self.journal.sizes();
        let used = sizes.volume.saturating_sub(sizes.free + granted);
        match space::lack_for_moving(&self.volume, disk, held.min(used), used).await {
            0 => Ok(()),
            lacking => Err(format!(
                "the file system beneath another disk lacks room for what is on disk {disk}; free {} there",
                ByteSize(lacking)
            )),
        }
    }

    pub fn report(&self, has_damaged_data: impl Fn(usize) -> bool) -> Option<RemovalStatus> {
        let removals = self.published.read().state.removals();
        if let Some(&disk) = removals.emptied.iter().find(|disk| !self.volume.is_removed(**disk)) {
            let leaving = Leaving { disk, bytes_per_s: 0, is_kept: false };
            return Some(RemovalStatus { leaving, bytes_left: Some(0), waits_for: None });
        }
        let leaving = removals.leaving?;
        let (is_short, trouble) =
            (!self.allocator.budget().has_room_for_moving(), self.trouble.lock().clone());
        let (counted, has_spans) = (*self.counted.lock(), self.spans.news().has_spans);
        let state = &self.published.read().state;
        let space = state.disks[&leaving.disk].label.usable();
        let bytes_left =
            counted.filter(|it| it.0 == leaving.disk).map(|(_, free)| space.len.saturating_sub(free));
        let holder = state.accounts.members.values().find(|it| !it.is_helper && it.grant.overlaps(space));
        let reasons = [
            is_short.then(|| "room on the other disks".into()),
            (has_spans && state.accounts.open_nodes().next().is_none())
                .then(|| "a mount to move the data".into()),
            trouble.map(|why| format!("metadata that can't be moved: {why}")),
            (!state.catalog.main.is_healthy()).then(|| "damaged metadata to read right, or for `shoal repair`".into()),
            has_damaged_data(leaving.disk).then(|| "damaged files to be deleted or restored".into()),
            holder.map(|member| format!("{:?} to give back its space", member.name)),
            named_snapshot(state)
                .map(|name| format!("snapshot {name:?} to be deleted, if that holds the rest")),
            state.snapshots().live().any(|it| it.is_temporary()).then(|| {
                "each `shoal changes`, `backup` or `check` to end, if its temporary snapshot holds the rest".into()
            }),
        ];
        // A little of what a snapshot holds can still be resting, and is then counted as free.
        let is_done = leaving.is_kept && bytes_left == Some(0);
        let waits_for = reasons.into_iter().flatten().next().filter(|_| !is_done);
        Some(RemovalStatus { leaving, bytes_left, waits_for })
    }

    /// Runs for as long as this server leads.
    pub async fn run(self: Arc<Self>) -> Result<()> {
        futures::try_join!(self.keep_telling(), self.keep_counting(), self.keep_moving()).map(drop)
    }

    async fn keep_telling(&self) -> Result<()> {
        loop {
            let removals = self.published.read().state.removals();
            let tombstones = removals.emptied.iter().filter(|disk| self.volume.is_removed(**disk)).count();
            self.spans.announce(removals.leaving.map(|it| it.disk), tombstones);
            if tombstones < removals.emptied.len() {
                self.disk_adder.offers.wake();
            }
            if let Some(space) = removals.leaving.map(|it| Extent::whole_disk(it.disk))
                && self
                    .journal
                    .ahead(|all| all.members.values().any(|it| it.is_helper && it.grant.overlaps(space)))
                    .0
            {
                self.workers.take_space_back("a disk is being emptied");
            }
            self.env.sleep(self.settings.heartbeat).await;
        }
    }

    async fn keep_counting(&self) -> Result<()> {
        loop {
            let (began, mut counted) = (self.env.now(), None);
            if let Some(Leaving { disk, .. }) = self.leaving()
                && let Ok(free) = space::free_by_disk(&self.volume, &self.published, disk..disk + 1).await
            {
                self.allocator.note_stranded(disk, free[&disk]);
                counted = Some((disk, free[&disk]));
            }
            *self.counted.lock() = counted;
            self.env
                .sleep(
                    self.settings.heartbeat + IDLE_SHARE * (self.env.now() - began).min(self.settings.lease),
                )
                .await;
        }
    }

    async fn keep_moving(&self) -> Result<()> {
        let Self { env, settings, published, .. } = self;
        loop {
            env.sleep(settings.heartbeat).await;
            let Some(status) = self.report(|_| false).filter(|it| it.bytes_left != Some(0)) else { continue };
            let (began, mut pass) = (env.now(), Pass::new(self, status.leaving));
            pass.run().await?;
            *self.trouble.lock() = pass.trouble.take();

            // A pass reads no runs, so the next would find the same spans again.
            let (commit, took) = (published.read().state.catalog.last_commit, env.now() - began);
            let until = env.now() + if pass.has_found_any { settings.heartbeat } else { IDLE_SHARE * took };
            let is_merged = || published.read().state.catalog.runs.front().is_none_or(|run| run.0 > commit);
            pass.wait_until(|| is_merged() && env.now() >= until).await;
        }
    }
}
