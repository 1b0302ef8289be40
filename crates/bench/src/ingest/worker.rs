//! The process that does one node's part of the job, and what it says to the one that runs it.
//!
//! It is told its [`Orders`], then goes through three steps. Each starts with a word to all workers
//! and ends with [`Event::StepDone`] from each: getting ready, the timed run, and the audit.

use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use shoal_format::wire::Cost;

use super::board::{Board, Stage};
use super::costs::Spent;
use super::earlier::Earlier;
use super::oracle::{Answer, Bounds, Reading};
use super::pen::Places;
use super::prober::Prober;
use super::workload::{FileId, Job, Workload};
use super::writer::{Step, Writer};
use crate::client::{Client, Library, Mounted, Route};
use crate::clock::Clock;
use crate::crew::{hear, say, start_own_session};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Orders {
    pub job: Job,
    pub node: u32,
    pub route: Route,
    pub board: PathBuf,
    pub window: Duration,
    pub rate: Option<u64>,
    pub names_ahead: Option<u64>,
    /// Whether files can be searched for at all.
    pub searchable: bool,
    pub searches: bool,
    pub searches_per_s: u64,
    pub scan: bool,
    pub reads: bool,
    /// The runs that the volume holds from before.
    pub earlier: Vec<Earlier>,
}

/// Times are by the [`Clock`] of the worker's machine.
#[derive(Debug, Serialize, Deserialize)]
pub enum Event {
    StepDone,
    Failed(String),
    /// With the files and changes that no earlier sync covered.
    Synced {
        due: Duration,
        returned: Duration,
        files: u64,
        changes: u64,
    },
    /// A search of the timed run, with all its tries.
    Searched {
        due: Duration,
        returned: Duration,
        hits: u64,
        /// Whether it was for two tags.
        is_and: bool,
        /// Of the last try.
        cost: Option<Cost>,
    },
    /// A read of the timed run.
    Read {
        due: Duration,
        returned: Duration,
    },
    /// A writer's step that took a second or more.
    Stalled {
        step: Step,
        took: Duration,
    },
    /// What some steps of the timed run have cost.
    Spent(Spent),
    /// Hits that belong to this worker's next [`Event::Scanned`].
    Scanning {
        at: Duration,
        files: Vec<FileId>,
    },
    Scanned(Answer),
    /// One try of a search, in an earlier run or else in this one.
    Answered {
        earlier: Option<usize>,
        answer: Answer,
    },
    Found {
        earlier: Option<usize>,
        reading: Reading,
    },
}

impl Event {
    pub(super) fn bounds_mut(&mut self) -> Option<&mut Bounds> {
        match self {
            Event::Scanned(answer) | Event::Answered { answer, .. } => Some(&mut answer.bounds),
            Event::Found { reading, .. } => Some(&mut reading.bounds),
            _ => None,
        }
    }
}

pub(super) struct Worker<C: Client> {
    pub orders: Orders,
    pub workload: Workload,
    pub board: Board,
    pub client: C,
    pub places: Places<C>,
    /// Each earlier run's files, and its top directory.
    earlier: Vec<(Workload, C::Dir)>,
}

pub fn run() -> Result<()> {
    start_own_session()?;
    let orders: Orders = hear()?;
    or_fail(match &orders.route {
        Route::Mount(path) => Mounted::open(path)
            .with_context(|| format!("can't open {}", path.display()))
            .and_then(|client| Worker::prepare(client, orders)?.work()),
        Route::Library(config) => Library::join(config, &format!("library-{}", orders.node))
            .and_then(|client| Worker::prepare(client, orders)?.work()),
    });
    // To exit before being dismissed would look like a crash.
    drop(hear::<()>());
    Ok(())
}

/// An error on any thread is reported and ends the worker.
pub(super) fn or_fail(outcome: Result<()>) {
    if let Err(error) = outcome {
        drop(say(&Event::Failed(format!("{error:#}"))));
        std::process::exit(1);
    }
}

impl<C: Client> Worker<C> {
    fn prepare(client: C, orders: Orders) -> Result<Self> {
        let workload = Workload::new(orders.job.clone());
        let places = Places::open(&workload, &client, orders.node)?;
        let board = Board::open(&orders.board, orders.job.writers())?;
        let open = |Earlier { job, .. }: &Earlier| {
            let name = job.top_directory();
            let top = client
                .open_dir(client.root(), name.as_bytes())
                .with_context(|| format!("can't open {name}"))?;
            Ok((Workload::new(job.clone()), top))
        };
        let earlier = orders.earlier.iter().map(open).collect::<Result<_>>()?;
        Ok(Self { orders, workload, board, client, places, earlier })
    }

    /// The files and the top directory of an earlier run, or else of this one.
    pub fn run(&self, earlier: Option<usize>) -> (&Workload, &C::Dir) {
        earlier.map_or((&self.workload, &self.places.top), |run| (&self.earlier[run].0, &self.earlier[run].1))
    }

    fn work(&self) -> Result<()> {
        let prober = Prober::new(self);
        say(&Event::StepDone)?;

        let clock: Clock = hear()?;
        thread::scope(|scope| {
            let writers = self.orders.job.writers_of(self.orders.node);
            let writers: Vec<_> =
                writers.map(|id| scope.spawn(move || or_fail(Writer::new(self, id).run(clock)))).collect();
            scope.spawn(|| or_fail(prober.probe(clock)));
            if self.orders.scan && self.orders.node == 0 {
                scope.spawn(|| or_fail(prober.scan_without_a_break(clock)));
            }
            or_fail(self.sync_every_second(clock));
            writers.into_iter().for_each(|writer| writer.join().expect("a writer panicked"));
            clock.sleep_until(self.orders.window);
            or_fail(self.sync(clock, self.orders.window).map(drop));
        });
        say(&Event::StepDone)?;

        let audit: bool = hear()?;
        if audit {
            prober.audit(clock)?;
        }
        self.client.leave().context("can't leave the cluster")?;
        say(&Event::StepDone)
    }

    /// The nodes' syncs are spread evenly over the second.
    fn sync_every_second(&self, clock: Clock) -> Result<()> {
        let second = Duration::from_secs(1);
        let mut due = second * (2 * self.orders.node + 1) / (2 * self.orders.job.nodes);
        while due < self.orders.window {
            clock.sleep_until(due);
            let (began, returned) = (clock.now(), self.sync(clock, due)?);
            due += second;
            // After a stall, one sync stands for all that have come due, and each is timed from its own turn.
            while due <= began && due < self.orders.window {
                say(&Event::Synced { due, returned, files: 0, changes: 0 })?;
                due += second;
            }
        }
        Ok(())
    }

    /// Says when it returned.
    fn sync(&self, clock: Clock, due: Duration) -> Result<Duration> {
        let writers = self.orders.job.writers_of(self.orders.node);
        let covered: Vec<_> = writers.map(|id| (id, self.board.progress(id, Stage::Done))).collect();
        self.client.sync().context("can't sync")?;
        let returned = clock.now();

        let (mut files, mut changes) = (0, 0);
        for (id, progress) in covered {
            let before = self.board.progress(id, Stage::Synced);
            self.board.post(id, Stage::Synced, progress);
            files += progress.files - before.files;
            changes += progress.changes - before.changes;
        }
        say(&Event::Synced { due, returned, files, changes }).map(|()| returned)
    }
}
