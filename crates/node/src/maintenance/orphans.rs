//! Frees what was too large, or still too open, to free at once.
//!
//! The operation that leaves such work commits an orphan item under our incarnation, so a crash
//! leaks nothing: the server then has another node sweep those items into its own keeping. The work
//! goes in small transactions, and stalls nobody.
//!
//! Each node that has a file open holds its `Open` key shared, and doesn't give it up until the last
//! close. Taking that key exclusively is thus how we wait for a file to be closed everywhere.
//!
//! After a fence no file that we may have open is freed until we have locked them anew. After `absence_timeout` that holds only
//! for those that are listed (`open_files`). If another is freed while it is open here, every call on it fails, and so must a sync of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use shoal_env::{Instant, Mark};
use shoal_format::key::range;
use shoal_format::lock::Intent;
use shoal_format::wire::{Call, Reply, ToServer};
use shoal_format::{Incarnation, Ino, Key};
use tracing::warn;

use crate::ops::File;
use crate::state::{Core, State};
use crate::txn::{Effect, Sequel, Step, Txn};
use crate::{Error, Node, Result};

/// Orphan items that one transaction takes over.
const SWEEP_STEP: usize = 128;
/// Each file that is being freed takes kilobytes, here and at the leader, and all may have to wait for a node that is away.
/// So only so many more are begun in a heartbeat, and none while one is.
const REAPS_AT_ONCE: usize = 4096;
/// How long a call that lacks space waits for deleted files to be freed. One that is open elsewhere won't be.
const PATIENCE: Duration = Duration::from_secs(10);
/// In leases, between attempts to free a file that has a damaged page.
const LONGEST_WAIT_FOR_DAMAGE: u32 = 32;

#[derive(Default)]
pub struct Orphans {
    /// The files that we have an orphan item for, and whether a job is at work on each.
    kept: BTreeMap<Ino, bool>,
    jobs: BTreeSet<Job>,
    /// Files that were open when we were fenced, and haven't been found whole since.
    unconfirmed: BTreeSet<Ino>,
    /// How often we have joined again.
    fences: u64,
    /// Our earlier incarnations, for which the leader keeps our open files, and whether this one has locked them all.
    was: Vec<Incarnation>,
    is_back: bool,
    /// Some of the space has waited for another node, and may well be wanted. So the last to be freed brings a commit.
    is_overdue: bool,
    /// The steps that have freed something, and until when another is to be expected.
    steps: u64,
    hope: Instant,
    /// The last heartbeat at which they may have been waiting for a node that is away.
    held_up: Instant,
    /// When we were last seen to have no lease, and so could free nothing.
    lapsed: Instant,
    is_shortening: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Job {
    /// After a fence, or a time without a lease: see [`Core::reopen`].
    Reopen,
    Reap(Ino),
    Sweep(Incarnation),
    /// See [`shorten_items`].
    Shorten,
}

impl Orphans {
    pub fn is_empty(&self) -> bool {
        self.kept.is_empty()
    }

    pub fn has(&self, ino: Ino) -> bool {
        self.kept.contains_key(&ino)
    }

    /// The last incarnation's orphans are for a sweeper to find.
    pub fn start_anew(&mut self, fenced: Option<Incarnation>, open: BTreeSet<Ino>) {
        let (kept, jobs) = (BTreeMap::new(), [Job::Reopen].into());
        let was = self.was.iter().copied().chain(fenced).collect();
        *self = Self { kept, jobs, unconfirmed: open, fences: self.fences + 1, was, ..Self::default() };
    }

    fn next_job(&mut self, may_reap: bool) -> Option<Job> {
        let may_begin = |job: &&Job| may_reap || !matches!(job, Job::Reap(_));
        let job = *self.jobs.first().into_iter().chain(self.jobs.last()).find(may_begin)?;
        self.jobs.take(&job)
    }

    fn is_any_at_work(&self) -> bool {
        self.kept.values().any(|at_work| *at_work)
    }

    /// For [`Core::wait_for_freeing`].
    pub fn steps(&self) -> u64 {
        self.steps
    }

    pub fn closed(&mut self, ino: Ino) {
        self.unconfirmed.remove(&ino);
    }
}

impl State {
    pub fn keep_orphan(&mut self, ino: Ino) {
        self.orphans.kept.entry(ino).or_default();
        self.note_open_orphan(ino);
        self.look_at_orphan(ino);
    }

    /// If `ino` is an orphan, there may now be something to do about it.
    pub fn look_at_orphan(&mut self, ino: Ino) {
        if let Some(at_work @ false) = self.orphans.kept.get_mut(&ino) {
            *at_work = true;
            self.orphans.hope = self.env.now() + PATIENCE;
            self.add_job(Job::Reap(ino));
        }
    }

    /// With each heartbeat. If the last word is lost, the files are only kept for longer.
    pub fn tell_of_return(&mut self) {
        let Orphans { was, is_back, .. } = &mut self.orphans;
        if !was.is_empty() && self.link.is_connected() {
            let was = if *is_back { std::mem::take(was) } else { was.clone() };
            self.link.send(&ToServer::Returned { was, is_done: *is_back });
        }
    }

    /// With each heartbeat.
    pub fn note_absences(&mut self) {
        self.note_lack_of_lease();
        if self.news.is_any_away && self.orphans.is_any_at_work() {
            (self.orphans.held_up, self.orphans.hope) = (self.env.now(), self.env.now() + PATIENCE);
        }
    }

    /// With each heartbeat.
    pub fn help_to_upgrade(&mut self) {
        if self.news.has_long_items && !std::mem::replace(&mut self.orphans.is_shortening, true) {
            self.add_job(Job::Shorten);
        }
    }

    fn note_lack_of_lease(&mut self) {
        let now = self.env.now();
        if !self.has_lease(now)
            && self.check_alive().is_ok()
            && !self.leaving
            && self.orphans.is_any_at_work()
        {
            (self.orphans.lapsed, self.orphans.hope) = (now, now + PATIENCE);
        }
    }

    /// Whether a call that has lacked space `since` then should still wait for deleted files.
    ///
    /// Other programs may go on deleting for ever, and never free enough. But the time doesn't count in which files are
    /// kept for a node that is away, for one such absence: a fault may cost time, but must not cause an error.
    /// Nor does the time until our own lease is back.
    pub fn has_patience(&mut self, since: Instant) -> bool {
        self.note_lack_of_lease();
        let held_up = self.orphans.held_up.clamp(since, since + self.settings.absence_timeout);
        self.env.now() < held_up.max(self.orphans.lapsed) + PATIENCE
    }

    pub fn reopen_soon(&mut self) {
        self.add_job(Job::Reopen);
    }

    pub fn sweep(&mut self, who: Incarnation) {
        self.add_job(Job::Sweep(who));
    }

    fn count_freeing(&mut self) {
        (self.orphans.steps, self.orphans.hope) = (self.orphans.steps + 1, self.env.now() + PATIENCE);
    }

    fn add_job(&mut self, job: Job) {
        self.orphans.jobs.insert(job);
        self.signals.orphans_wanted.raise();
    }
}

impl Txn<'_> {
    /// Leaves the rest of a deletion or truncation of `ino` for later.
    pub fn orphan(&mut self, ino: Ino) -> Step<()> {
        let key = Key::orphan(self.state.life().who, ino);
        self.lock(key.only(), Intent::Write)?;
        self.put(key, &[])?;
        self.afterwards(State::keep_orphan, ino);
        Ok(())
    }
}

pub async fn run(core: Arc<Core>) {
    let mut running: FuturesUnordered<BoxFuture<()>> = FuturesUnordered::new();
    let mut most = REAPS_AT_ONCE;
    loop {
        most = most.min(running.len() + REAPS_AT_ONCE);
        let may_reap = running.len() < most;
        let next = core.signals.orphans_wanted.until(|| core.with(|state| state.orphans.next_job(may_reap)));
        tokio::select! {
            biased;
            Some(()) = running.next() => {}
            job = next => running.push(work(&core, job).boxed()),
            () = async { core.env.sleep(core.settings.heartbeat).await }, if !may_reap => {
                if !core.with(|state| state.news.is_any_away) {
                    most += REAPS_AT_ONCE;
                }
            }
        }
    }
}

async fn work(core: &Core, job: Job) {
    use shoal_disk::Error::{BadSector, Lost, Mismatch};
    let mut leases = 1;
    loop {
        let done = match job {
            Job::Reopen => core.reopen().await,
            Job::Reap(ino) => reap(core, ino).await,
            Job::Sweep(who) => sweep(core, who).await,
            Job::Shorten => shorten_items(core).await,
        };
        match done {
            Err(Error::NoSpace | Error::ReadOnly) => core.env.sleep(core.settings.lease).await,
            // The block may read right again, and nothing else would then free the space.
            Err(Error::Disk(Mismatch(_) | BadSector { .. } | Lost)) if job != Job::Reopen => {
                core.env.sleep(core.settings.lease.saturating_mul(leases)).await;
                leases = LONGEST_WAIT_FOR_DAMAGE.min(2 * leases);
            }
            Err(error) if core.with(|state| state.ending.is_none() && !state.leaving) => {
                return warn!(?job, %error, "gave up");
            }
            _ => return,
        }
    }
}

impl Core {
    /// For a call that lacked space after so many `steps`: a program that has deleted a file expects to have its space.
    /// True once more has been freed and committed, and false if no more is coming while it [has patience](State::has_patience).
    pub async fn wait_for_freeing(&self, steps: u64, since: Instant) -> Result<bool> {
        let look = |state: &mut State| match (state.has_patience(since), &state.orphans) {
            (false, _) => Some(false),
            (_, orphans) if orphans.steps != steps => Some(true),
            (_, orphans) if state.env.now() < orphans.hope && orphans.is_any_at_work() => None,
            _ => Some(false),
        };
        loop {
            match self.with(look) {
                Some(true) => return self.sync().await.map(|()| true),
                Some(false) => return Ok(false),
                None => self.env.sleep(self.settings.heartbeat / 16).await,
            }
        }
    }

    /// Makes sure that we hold the `Open` key of each file that is open here, and gives those files.
    pub async fn lock_open_files(&self) -> Result<Vec<Ino>> {
        let (fences, open) =
            self.with(|state| (state.orphans.fences, Vec::from_iter(state.opens.keys().copied())));
        for ino in &open {
            let locked = self.transact(Effect::Reads, |txn| txn.lock(Key::open(*ino).only(), Intent::Read));
            // Or we would ask for more time for ever.
            locked.await.inspect_err(|_| self.with(|state| state.orphans.was.clear()))?;
        }
        self.with(|state| state.orphans.is_back |= state.orphans.fences == fences);
        Ok(open)
    }
}

impl Node {
    /// [`Node::sync`], which also fails if this open file didn't outlast a fence.
    pub async fn sync_file(&self, ino: Ino) -> Result<()> {
        self.sync().await?;
        // With nothing to commit, that asked nobody. Only a lease says that there has been no fence.
        let is_sure =
            |state: &mut State| state.has_lease(state.env.now()) && !state.orphans.unconfirmed.contains(&ino);
        if self.core.with(is_sure) {
            return Ok(());
        }
        let confirming = self.core.transact(Effect::Reads, |txn| {
            if txn.state.orphans.unconfirmed.contains(&ino) {
                // A change in place may be waiting for this `msync`, as for a fault.
                txn.fills_pages = true;
                txn.join_turn(ino);
                txn.lock(Key::open(ino).only(), Intent::Read)?;
                File::load(txn, ino, Intent::Pass)?;
                txn.afterwards(|state, ino| _ = state.orphans.unconfirmed.remove(&ino), ino);
            }
            Ok(())
        });
        confirming.await
    }
}

/// Tells whoever is finishing a truncation that another node is at it too. If both went on, the lock would
/// pass to and fro for each step, with a commit each time.
#[derive(Default, Clone, Copy)]
pub struct Trimmer {
    /// The sectors that our last step left.
    left: Option<u64>,
}

impl Trimmer {
    /// One step. Gives what to take the next with, and whether another node has taken any since our last.
    pub fn step(self, txn: &mut Txn, file: &mut File) -> Step<(Self, bool)> {
        let has_rival = txn.has_waited_for_lock() && self.left.is_some_and(|left| file.sectors < left);
        file.trim(txn)?;
        Ok((Self { left: Some(file.sectors) }, has_rival))
    }

    /// For so long that the other's work dwarfs the cost of asking for the lock again.
    pub async fn stand_back(&mut self, core: &Core) {
        self.left = None;
        core.env.sleep(core.settings.heartbeat.mul_f64(1.0 + (core.env.random() % 64) as f64 / 64.0)).await;
    }
}

enum Progress {
    More,
    /// What [`Trimmer::step`] gave.
    Trimmed(Trimmer, bool),
    /// It is open here, and its last close will bring us back.
    Later,
    /// Our steps could still be undone, so its orphan item must stay until they are committed.
    Uncommitted,
    Done,
}

async fn reap(core: &Core, ino: Ino) -> Result<()> {
    let (mut trimmer, began) = (Trimmer::default(), core.env.now());
    loop {
        // What is decided here is noted in the same transaction. Otherwise a close or a new orphan
        // item could slip in between, find us at work, and be forgotten.
        let progress = core.transact(Effect::Tidies, |txn| {
            let progress = if txn.state.orphans.kept.contains_key(&ino) {
                reap_step(txn, ino, trimmer)?
            } else {
                Progress::Done
            };
            let sequel: Sequel = match progress {
                Progress::More | Progress::Trimmed(..) => |state, _| state.count_freeing(),
                Progress::Uncommitted => |_, _| {},
                Progress::Later => |state, ino| _ = state.orphans.kept.insert(ino, false),
                Progress::Done => |state, ino| {
                    state.orphans.kept.remove(&ino);
                    state.count_freeing();
                },
            };
            txn.afterwards(sequel, ino);
            Ok(progress)
        });
        match progress.await? {
            Progress::More => shoal_env::yield_now().await,
            Progress::Trimmed(_, true) => trimmer.stand_back(core).await,
            Progress::Trimmed(next, false) => {
                trimmer = next;
                shoal_env::yield_now().await;
            }
            Progress::Uncommitted => core.sync().await?,
            Progress::Later => return Ok(()),
            Progress::Done => {
                core.env.mark(Mark::OrphanReaped);
                core.with(|state| {
                    let Orphans { kept, is_overdue, .. } = &mut state.orphans;
                    *is_overdue |= core.env.now() - began > core.settings.lease;
                    if kept.is_empty() && std::mem::take(is_overdue) {
                        state.want_commit();
                    }
                });
                return Ok(());
            }
        }
    }
}

fn reap_step(txn: &mut Txn, ino: Ino, trimmer: Trimmer) -> Step<Progress> {
    // It might free sectors by a span that is out of date. Another node sweeps its orphans.
    if txn.state.is_repairing {
        return Ok(Progress::Later);
    }
    // A first look, under a weaker lock, leaves the file to those who still have it open.
    let seen = File::find(txn, ino, Intent::Read)?;
    if let Some(file) = seen.filter(|file| file.trimming || file.nlink == 0) {
        if file.trimming && !file.is_dying() {
            let mut file = File::load(txn, ino, Intent::Write)?;
            txn.can_be_undone = true;
            let (next, has_rival) = trimmer.step(txn, &mut file)?;
            file.store(txn)?;
            return Ok(Progress::Trimmed(next, has_rival));
        }
        if !file.is_dying() {
            if txn.state.opens.contains_key(&ino) {
                return Ok(Progress::Later);
            }
            txn.lock(Key::open(ino).only(), Intent::Write)?;
        }
        let file = File::find(txn, ino, Intent::Write)?.expect("it was there a moment ago");
        if !file.destroy(txn)? {
            return Ok(Progress::More);
        }
    } else if txn.state.items.uncommitted().any(|changes| changes.undoable.contains(&ino)) {
        return Ok(Progress::Uncommitted);
    }
    let key = Key::orphan(txn.state.life().who, ino);
    txn.lock(key.only(), Intent::Write)?;
    txn.delete(key)?;
    Ok(Progress::Done)
}

/// Until the leader has no more for us.
async fn shorten_items(core: &Core) -> Result<()> {
    let (mut done, fences) = (Vec::new(), core.with(|state| state.orphans.fences));
    while let Reply::Keys(keys) = core.call(Call::LongItems { done }).await?
        && !keys.is_empty()
    {
        for key in &keys {
            core.transact(Effect::Tidies, |txn| File::shorten_item(txn, key)).await?;
        }
        core.sync().await?;
        // A sync doesn't vouch for chores. Our next incarnation begins again.
        if core.with(|state| state.orphans.fences) != fences {
            return Ok(());
        }
        done = keys;
    }
    core.with(|state| state.orphans.is_shortening = false);
    Ok(())
}

async fn sweep(core: &Core, who: Incarnation) -> Result<()> {
    let step = |txn: &mut Txn| {
        txn.lock(range::orphans(who), Intent::Write)?;
        let found = txn.scan(&range::orphans(who), SWEEP_STEP)?;
        for (key, _) in &found {
            txn.orphan(key.as_orphan()?.1)?;
            txn.delete(key.clone())?;
        }
        txn.state.orphans.is_overdue |= !found.is_empty();
        Ok(found.len())
    };
    let fences = || core.with(|state| state.orphans.fences);
    loop {
        let before = fences();
        while core.transact(Effect::Tidies, step).await? > 0 {
            core.env.mark(Mark::OrphansSwept);
        }
        // Most nodes leave no orphan, and their death needn't hurry a commit of ours.
        if core.with(|state| state.items.has_changes_in(&range::orphans(who))) {
            core.sync().await?;
        }
        // A sync doesn't vouch for chores.
        if fences() == before {
            return core.call(Call::Swept(who)).await.map(drop);
        }
    }
}
