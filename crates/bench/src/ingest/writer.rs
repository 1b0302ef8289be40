//! One thread that writes files, and now and then retags or deletes anybody's.
//!
//! No file is changed twice, so the order of changes never matters to an answer. That takes no
//! agreement: of every writer's files each writer may change a different stride, and remembers
//! which of those it has. [`earlier`](super::earlier) shares out the files of earlier runs likewise.
//!
//! On any machine but the first, a change is made only once the first has been told of it, and files are written
//! meanwhile. So if the machine is lost, it is known exactly which files it may have changed.

use std::time::Duration;

use anyhow::{Context, Result};
use foldhash::HashSet;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::board::{Edit, Progress, Stage};
use super::costs::Spent;
use super::machines::LOST_TIME;
use super::pen::Pen;
use super::worker::{Event, Worker};
use super::workload::{Change, FileId};
use crate::client::{Client, errno, waits_so_far};
use crate::clock::Clock;
use crate::crew::say;
use crate::draw::mix;

/// A paced writer that is ahead sleeps at least this long, and then writes what has come due.
const SHORTEST_SLEEP: Duration = Duration::from_millis(10);
/// A step that takes this long is reported.
const STALL: Duration = Duration::from_secs(1);

/// What a writer, or a reader, can be held up in.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    OwnFile,
    SharedFile,
    /// With its first file.
    NewDirectory,
    Change,
    /// Of another node's file.
    Read,
}

pub struct Writer<'a, C: Client> {
    worker: &'a Worker<C>,
    id: u32,
    /// The earlier runs that may be changed, each with the count of its files and those before it.
    earlier: Vec<(usize, u64)>,
    rng: SmallRng,
    done: Progress,
    /// How many changes have been picked, and posted as begun.
    picked: u64,
    changed: HashSet<(Option<usize>, FileId)>,
    pen: Pen<'a, C>,
    spent: Spent,
}

impl<'a, C: Client> Writer<'a, C> {
    pub fn new(worker: &'a Worker<C>, id: u32) -> Self {
        let open = worker.orders.earlier.iter().enumerate().filter(|(_, run)| run.lane.is_some());
        let earlier = open.scan(0, |files, (number, run)| {
            *files += run.files();
            Some((number, *files))
        });
        Self {
            worker,
            id,
            earlier: earlier.collect(),
            rng: SmallRng::seed_from_u64(mix(worker.orders.job.seed) ^ u64::from(id)),
            done: Progress::default(),
            picked: 0,
            changed: HashSet::default(),
            pen: Pen::new(&worker.workload, &worker.client, &worker.places),
            spent: Spent::default(),
        }
    }

    pub fn run(mut self, clock: Clock) -> Result<()> {
        let (orders, board) = (&self.worker.orders, &self.worker.board);
        clock.sleep_until(Duration::ZERO);
        while self.wait_for_turn(clock) {
            let file = FileId::new(self.id, self.done.files);
            self.done.files += 1;
            self.post_begun();
            let mut began = (clock.now(), waits_so_far());
            if let Some(count) = orders.names_ahead.filter(|count| file.serial().is_multiple_of(*count)) {
                self.pen.announce((0..count).map(|nth| FileId::new(self.id, file.serial() + nth)));
            }
            let step = self.pen.write(file)?;
            board.post(self.id, Stage::Done, self.done);
            began = self.time(step, began, clock)?;

            // A change for which there is no file yet stays owed.
            while self.picked < self.done.files * orders.job.shape.change_percent / 100
                && let Some(edit) = self.pick_change()
            {
                board.note_change(self.id, self.picked, edit)?;
                self.picked += 1;
                self.post_begun();
            }
            self.make_changes(began, clock)?;
        }
        while self.done.changes < self.picked {
            // An error ends the wait if the benchmark on this machine is gone.
            say(&Event::Spent(Spent::default()))?;
            std::thread::sleep(SHORTEST_SLEEP);
            self.make_changes((clock.now(), waits_so_far()), clock)?;
        }
        say(&Event::Spent(self.spent))
    }

    fn post_begun(&self) {
        self.worker.board.post(self.id, Stage::Begun, Progress { changes: self.picked, ..self.done });
    }

    /// Those that have been picked, and that the first machine knows of.
    fn make_changes(&mut self, mut began: (Duration, u64), clock: Clock) -> Result<()> {
        let (orders, board) = (&self.worker.orders, &self.worker.board);
        let known = if orders.job.local_nodes.contains(&0) { self.picked } else { board.told(self.id) };
        while self.done.changes < known {
            let edit = board.change(self.id, self.done.changes);
            self.change(edit).or_else(|error| self.excuse(edit, error, clock)).with_context(|| {
                let name = self.worker.run(edit.earlier).0.name(edit.file);
                format!("can't change {name} ({:?})", edit.change)
            })?;
            self.done.changes += 1;
            board.post(self.id, Stage::Done, self.done);
            began = self.time(Step::Change, began, clock)?;
        }
        Ok(())
    }

    /// Counts a step, and reports it if it has stalled. Gives the time and the waits at which the next begins.
    fn time(&mut self, step: Step, (began, waits): (Duration, u64), clock: Clock) -> Result<(Duration, u64)> {
        let now = clock.now();
        self.spent.count(step, waits, now - began);
        if now - began >= STALL {
            say(&Event::Stalled { step, took: now - began })?;
        }
        Ok((now, waits_so_far()))
    }

    /// False when the time is up. A paced writer that has been held up makes up for it.
    fn wait_for_turn(&self, clock: Clock) -> bool {
        let (orders, now) = (&self.worker.orders, clock.now());
        let Some(rate) = orders.rate else { return now < orders.window };
        let turn = self.done.files * u64::from(orders.job.writers()) + u64::from(self.id);
        let due = Duration::from_secs_f64(turn as f64 / rate as f64);
        if now < due && due < orders.window {
            clock.sleep_until(due.max(now + SHORTEST_SLEEP));
        }
        now.max(due) < orders.window
    }

    fn pick_change(&mut self) -> Option<Edit> {
        let shape = &self.worker.orders.job.shape;
        let (earlier, file) = self.pick_earlier_file().or_else(|| Some((None, self.pick_file()?)))?;
        let change = if shape.no_tags || self.rng.random_range(0..100) < shape.delete_percent {
            Change::Delete
        } else if self.rng.random() {
            Change::NewStation
        } else {
            Change::NewInstrument
        };
        self.changed.insert((earlier, file)).then_some(Edit { earlier, file, change })
    }

    /// Any closed file of any node, synced or not.
    fn pick_file(&mut self) -> Option<FileId> {
        let writers = self.worker.orders.job.writers();
        let owner = self.rng.random_range(0..writers);
        let (first, stride) = (u64::from((self.id + owner) % writers), u64::from(writers));
        let closed = self.worker.board.progress(owner, Stage::Done).files;
        let choices = closed.checked_sub(first + 1)? / stride + 1;
        Some(FileId::new(owner, first + self.rng.random_range(0..choices) * stride))
    }

    /// Each run is picked in proportion to its files. `None` leaves the turn to this run.
    fn pick_earlier_file(&mut self) -> Option<(Option<usize>, FileId)> {
        let (orders, &(_, old_files)) = (&self.worker.orders, self.earlier.last()?);
        let writers = orders.job.writers();
        let place = self.rng.random_range(0..old_files + self.done.files * u64::from(writers));
        let &(run, _) = self.earlier.iter().find(|(_, files)| place < *files)?;
        let picked = (Some(run), orders.earlier[run].pick(&mut self.rng, self.id, writers)?);
        (!self.changed.contains(&picked)).then_some(picked)
    }

    fn change(&self, Edit { earlier, file, change }: Edit) -> std::io::Result<()> {
        let ((workload, top), client) = (self.worker.run(earlier), &self.worker.client);
        let path = workload.path(file);
        let label = match change {
            Change::Delete => return client.remove(top, &path),
            Change::NewStation => workload.station(file, Some(change)),
            Change::NewInstrument => workload.instrument(file, Some(change)),
        };
        client.replace_xattr(top, &path, label.xattr(), &workload.tag(label).value())
    }

    /// A file, or its tag, may be missing if its node was struck or lost before it had synced it.
    fn excuse(
        &self,
        Edit { earlier, file, .. }: Edit,
        error: std::io::Error,
        clock: Clock,
    ) -> std::io::Result<()> {
        let (job, board, owner) = (&self.worker.orders.job, &self.worker.board, file.writer());
        let is_missing = matches!(errno(&error), Some(Errno::NOENT | Errno::STALE | Errno::NODATA));
        // The cluster gives up on a machine sooner than the benchmark does.
        let is_ours = job.local_nodes.contains(&job.node_of(owner));
        let deadline = clock.now() + if is_ours { Duration::ZERO } else { 3 * LOST_TIME };
        while is_missing && earlier.is_none() {
            match board.saved_by_lost(owner) {
                Some(saved) if file.serial() >= saved.files => return Ok(()),
                _ if file.serial() < board.progress(owner, Stage::Synced).files => break,
                _ if clock.now() >= deadline => break,
                _ => std::thread::sleep(SHORTEST_SLEEP),
            }
        }
        Err(error)
    }
}
