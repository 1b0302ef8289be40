//! Commits: freeze the open set, write its data, run and chunk (`commit/logs`), flush, and tell the server.
//!
//! One is in flight at a time, and operations go on into a fresh open set meanwhile.

pub mod hedge;
pub mod logs;
pub mod pacing;

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::select;
use shoal_disk::{Area, BlockWriter, Packing, Volume, Writes};
use shoal_env::{Mark, Milestone};
use shoal_format::record::Commit;
use shoal_format::shard::MainTree;
use shoal_format::wire::{Call, Reply};
use shoal_format::{Extent, ExtentSet, Ino, Key, KeyRange, Settings, codec};

use self::hedge::Hedging;
use self::logs::Logs;
use crate::bypass::Shut;
use crate::items::changes::Changes;
use crate::state::{Core, Ending, Life, State};
use crate::{Error, Result};

/// The most file data in one request.
const WRITE_BYTES: u64 = 1 << 20;
/// A run's ranges are coarsened to fit this. They stay in the server's memory until it is merged.
const TOUCHES_BYTES: u64 = 320 << 10;
/// The most that a range's size and ledger take.
const TOUCH_OVERHEAD: usize = 16;

#[derive(Default)]
pub struct Commits {
    /// How many open sets have been frozen, how many are committed, and how many somebody is waiting for.
    frozen: u64,
    done: u64,
    wanted: u64,
    /// What `done` was when this incarnation began.
    inherited: u64,
    /// About what the ranges of names granted since the last freeze will take in the next run's.
    touch_bytes: u64,
    pub hedging: Hedging,
    /// How often chores have been undone or dropped. A sync doesn't vouch for those.
    pub undoings: u64,
}

impl Commits {
    /// How many open sets have been frozen, and how many of those are committed.
    pub fn counts(&self) -> (u64, u64) {
        (self.frozen, self.done)
    }

    /// The counter of the commit in flight.
    pub fn in_flight(&self) -> Option<u64> {
        (self.frozen > self.done).then(|| self.frozen - self.inherited)
    }

    /// Whatever was still to be committed was chores, for which nobody need wait any longer.
    pub fn start_counting_anew(&mut self) {
        let last = self.frozen.max(self.wanted);
        *self = Self {
            frozen: last,
            done: last,
            wanted: last,
            inherited: last,
            undoings: self.undoings + 1,
            ..Self::default()
        };
    }
}

impl Life {
    fn touches_bytes(&self) -> u64 {
        TOUCHES_BYTES.min(self.max_commit / 4)
    }
}

struct Frozen {
    changes: Arc<Changes>,
    counter: u64,
    sizes: Vec<(Ino, u64)>,
    touches: Vec<KeyRange>,
    main: MainTree,
    log: ExtentSet,
    may_hedge: bool,
    settings: Arc<Settings>,
    life: Life,
}

impl State {
    /// Asks for all changes so far to be committed, and says which commit will have done it.
    pub fn want_commit(&mut self) -> u64 {
        let target = self.commits.frozen + u64::from(!self.items.open.is_empty());
        if target > self.commits.wanted {
            self.commits.wanted = target;
            self.signals.commit_wanted.raise();
        }
        target
    }

    /// Commits before a run's ranges would have to be coarsened. Among random names, that would have
    /// every reader of the directory consult the run.
    pub fn expect_touch(&mut self, names: &KeyRange) {
        self.commits.touch_bytes +=
            (names.start.rest.len() + names.end.rest.len() + 16 + TOUCH_OVERHEAD) as u64;
        if self.commits.touch_bytes > self.life().touches_bytes() / 2 {
            self.commits.touch_bytes = 0;
            self.want_commit();
        }
    }

    /// The same for a file that has been changed among thousands, which may lie anywhere.
    pub fn expect_scattered(&mut self, ino: Ino) {
        if self.items.changed(&Key::inode(Ino(ino.0 - 1))).is_none() {
            self.expect_touch(&Key::inode(ino).only());
        }
    }

    fn is_commit_urgent(&self) -> bool {
        self.commits.wanted > self.commits.frozen || self.is_commit_due_by_size()
    }

    pub fn has_data_to_send(&self) -> bool {
        let open = &self.items.open;
        self.items.frozen.is_some() && open.data_bytes() - open.sent.bytes() >= 2 * WRITE_BYTES
    }

    /// The oldest of the open set's data that isn't sent, if there is plenty.
    fn next_to_send(&mut self, volume: &Volume) -> Option<(Extent, Vec<Bytes>)> {
        let has_plenty = self.has_data_to_send();
        let open = has_plenty.then_some(&mut self.items.open)?;
        // The sender may be dropped at any moment, and must not be left waiting for a new disk to open.
        let piece = open.unsent().take_front(WRITE_BYTES).filter(|piece| volume.is_open_at(piece.start))?;
        open.sent.insert(piece);
        self.env.mark(Mark::DataSentEarly);
        Some((piece, open.sectors_in(piece)))
    }

    fn freeze(&mut self) -> Frozen {
        self.end_file_leases();
        self.end_loans();
        let changes = Arc::new(std::mem::take(&mut self.items.open));
        self.items.frozen = Some(changes.clone());
        self.commits.frozen += 1;
        self.commits.touch_bytes = 0;
        self.charge_for_commit();
        self.signals.progress.raise();
        let counter = self.commits.in_flight().expect("it was just frozen");
        self.env.witness(Milestone::Froze { counter });
        self.return_slow_space(&changes);
        let (log, settings) = self.take_log_space(&changes);
        let sizes = self.freeze_sizes();
        self.plan_commit(changes, sizes, log, settings)
    }

    fn plan_commit(
        &self,
        changes: Arc<Changes>,
        sizes: Vec<(Ino, u64)>,
        log: ExtentSet,
        settings: Arc<Settings>,
    ) -> Frozen {
        Frozen {
            counter: self.commits.in_flight().expect("its changes are frozen"),
            sizes,
            touches: self.locks.ranges_of(
                changes.items.iter().filter(|(_, item)| item.value != item.before).map(|(key, _)| key),
                &self.main,
            ),
            main: self.main.clone(),
            log,
            may_hedge: self.may_hedge(&changes),
            settings,
            life: self.life().clone(),
            changes,
        }
    }

    pub fn note_undoing(&mut self) {
        self.commits.undoings += 1;
        self.signals.commit_wanted.raise();
    }

    /// Somebody may be waiting for changes that have all been undone.
    fn has_open_set(&self) -> bool {
        !self.items.open.is_empty() || self.commits.wanted > self.commits.frozen
    }

    pub fn finish_commit(&mut self) {
        let sums = self.items.frozen.as_ref().map(|changes| changes.sums.clone());
        self.items.thaw();
        self.note_committed(self.link.lock_servers.committed, sums.unwrap_or_default());
        // Or a change that crossed the news of damage would be cached, and invite more.
        self.forget_all_blocked();
        self.commits.done = self.commits.frozen;
        self.announce_sizes();
        self.answer_recalls();
        self.bound_cache();
        self.signals.progress.raise();
    }
}

impl Core {
    pub async fn sync(&self) -> Result<()> {
        let target = Shut::new(self.state.lock()).want_commit();
        self.wait(|state| (state.commits.done >= target).then_some(())).await
    }
}

pub async fn run(core: Arc<Core>) {
    let wanted = &core.signals.commit_wanted;
    loop {
        let since =
            wanted.until(|| core.with(|state| state.has_open_set().then_some(state.items.open.since)));
        let left = since.await + core.settings.commit_interval - core.env.now();
        let _ = core.env.timeout(left, wanted.when(|| core.state.lock().is_commit_urgent())).await;
        if let Err(error) = commit_or_drop(&core).await {
            let error = if error == Error::Disk(shoal_disk::Error::Fenced) { Error::Lost } else { error };
            if error == Error::Lost && core.state.lock().ending.is_none() {
                core.env.mark(Mark::ChangesLost);
            }
            return core.with(|state| state.end(Ending::Failed(error)));
        }
    }
}

/// The session may find us fenced at any moment, drop the changes if they are chores, and join again.
async fn commit_or_drop(core: &Arc<Core>) -> Result<()> {
    let freeze = |state: &mut State| state.has_open_set().then(|| Shut::new(state).freeze());
    let Some(frozen) = core.with(|state| state.check_alive().map(|()| freeze(state)))? else { return Ok(()) };
    let who = frozen.life.who;
    match commit(core, frozen).await {
        Err(_) if !core.with(|state| state.is(who)) => Ok(()),
        Err(Error::Disk(shoal_disk::Error::Fenced)) if !core.with(|state| state.items.owes_changes()) => {
            core.wait(|state| (!state.is(who)).then_some(())).await
        }
        outcome => outcome,
    }
}

async fn commit(core: &Arc<Core>, frozen: Frozen) -> Result<()> {
    let Frozen { changes, counter, sizes, mut touches, main, log, may_hedge, settings, life } = frozen;
    let (volume, settings) = (&life.volume, &settings);
    coarsen(&mut touches, life.touches_bytes(), &main);
    let write_logs = |mut writes: Writes, space: ExtentSet| {
        let (changes, touches) = (&*changes, &*touches);
        async move {
            let (area, copies) = (Arc::new(Area::new(space.clone())), core.search_connections.copies());
            let writer = || BlockWriter::new(volume, area.clone(), Packing::Tight).copying_to(copies.clone());
            let (run, chunk) = logs::write(&mut writes, writer, changes, touches, settings).await?;
            core.search_connections.hand_over(copies, run.as_deref());
            Ok::<_, Error>((Logs { run, chunk, space, unused: area.drain() }, writes))
        }
    };
    let last_disk = log.iter().chain(changes.data.iter()).map(|extent| extent.start.disk()).max();
    outwait_read_errors(core, volume, last_disk.unwrap_or(0)).await?;
    let (mut writes, began) = (Writes::new(volume), core.env.now());
    write_data(&mut writes, &changes).await?;
    let (logs, writes) = write_logs(writes, log).await?;
    let Logs { run, chunk, space, unused } = if may_hedge {
        let again = |space| write_logs(Writes::new(volume), space);
        meanwhile_send(core, &life, hedge::flush(core, life.who, &changes, (logs, writes), again)).await?
    } else {
        meanwhile_send(core, &life, writes.flush()).await.map(|()| logs)?
    };
    core.with(|state| state.pacer.note_flush(&changes, began, core.env.now()));

    debug_assert_eq!(changes.sums, changes.recount());
    let commit = Commit {
        counter,
        run,
        chunk,
        data: changes.data.clone(),
        freed: changes.freed.clone(),
        inodes: changes.inodes,
        sums: Some(changes.sums.clone()),
    };
    let directories = changes.directories();
    drop(changes);
    let (mut used, same_sizes) = (space.clone(), sizes.clone());
    used.remove_all(&unused);
    let answer = core.with(|state| {
        state.check_alive()?;
        if !state.is(life.who) {
            return Err(Error::Lost);
        }
        state.return_log_space(unused);
        if may_hedge {
            state.keep_log_space_on_two_disks(2 * space.bytes());
        }
        state.beat_along();
        state.list_open_orphans();
        Ok(state.link.call(Call::Commit(commit, volume.progress(), directories, sizes), core.env.now()))
    });
    match meanwhile_send(core, &life, answer?).await {
        Ok(Reply::Committed { .. }) => Ok(()),
        Ok(Reply::Refused(refusal)) => Err(Error::Refused(refusal.0)),
        Ok(_) => Err(Error::unexpected()),
        // We were fenced, and the session has found out whether the commit got in first. Or it has undone some chores.
        Err(_) => {
            let rest = core.with(|state| {
                let changes =
                    state.items.frozen.clone().filter(|_| state.is(life.who) && state.ending.is_none())?;
                Some(state.plan_commit(changes, same_sizes, used, settings.clone()))
            });
            match rest {
                Some(rest) => Box::pin(self::commit(core, rest)).await,
                None => core.with(|state| state.check_alive()),
            }
        }
    }
}

/// Keeps the link busy with the next commit's data. That commit's flush will cover it, or fail.
async fn meanwhile_send<T>(core: &Core, life: &Life, waiting: impl Future<Output = T>) -> T {
    let sending = async {
        let mut writes = Writes::new(&life.volume);
        loop {
            let next = || core.with(|state| state.is(life.who).then(|| state.next_to_send(&life.volume))?);
            let (piece, sectors) = core.signals.commit_wanted.until(next).await;
            if writes.start(piece.start, sectors).await.is_err() {
                return std::future::pending().await;
            }
        }
    };
    select(pin!(waiting), pin!(sending)).await.factor_first().0
}

/// An added disk is opened at its first use, which reads a signpost and a label. We have space on it, so both exist, and
/// a disk that fails to read them may soon do better. To fail instead would end the node.
async fn outwait_read_errors(core: &Core, volume: &shoal_disk::Volume, disk: usize) -> Result<()> {
    use shoal_disk::Error::{Malformed, Unreadable};
    while let Err(error @ (Malformed(_) | Unreadable { .. })) = volume.reach(disk).await {
        tracing::warn!(%error, disk, "can't open a disk that was added; trying again");
        core.env.sleep(core.settings.lease / 4).await;
        core.with(|state| state.check_alive())?;
    }
    Ok(())
}

async fn write_data(writes: &mut Writes, changes: &Changes) -> Result<()> {
    for mut rest in changes.unsent().iter().collect::<Vec<_>>() {
        while rest.len > 0 {
            let piece = rest.split_front(WRITE_BYTES);
            writes.start(piece.start, changes.sectors_in(piece)).await?;
        }
    }
    Ok(())
}

/// Joins neighbouring ranges until all can be encoded in `bytes`. Crossing a [border](MainTree::border_after) is the
/// last resort.
fn coarsen(ranges: &mut Vec<KeyRange>, bytes: u64, main: &MainTree) {
    while ranges.len() > 1 && (codec::encode(ranges).len() + ranges.len() * TOUCH_OVERHEAD) as u64 > bytes {
        let are_alike = |a: &KeyRange, b: &KeyRange| b.start < *main.border_after(&a.start);
        let may_cross = !ranges.windows(2).any(|pair| are_alike(&pair[0], &pair[1]));
        let alike = ranges.chunk_by(|a, b| may_cross || are_alike(a, b));
        let pairs = alike.flat_map(|alike| alike.chunks(2));
        *ranges = pairs.map(|pair| pair[0].start.clone()..pair[pair.len() - 1].end.clone()).collect();
    }
}
