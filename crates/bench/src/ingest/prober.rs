//! A node's searches and reads. What they return goes to the [oracle](super::oracle), which is in
//! another process, so judging it adds nothing to the time that is measured.
//!
//! All nodes work out the same [`timetable`] and keep their own entries.

use std::io::ErrorKind;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_format::wire::Cost;
use xxhash_rust::xxh3::xxh3_64;

use super::board::{Edit, Stage, View};
use super::costs::Spent;
use super::oracle::{Answer, Bounds, Hits, Query, Reading};
use super::timetable;
use super::worker::{Event, Worker, or_fail};
use super::workload::{FileId, Label, Workload};
use super::writer::Step;
use crate::client::{Client, waits_so_far};
use crate::clock::Clock;
use crate::crew::say;
use crate::draw::mix;

/// The timetable has these, spread evenly among the searches.
const READS_PER_S: u64 = 10;
const AND_LIMIT: u64 = 1000;
/// A fresh file is among this many that its writer finished last.
const FRESH_FILES: u64 = 100;
/// Shared among the nodes.
const AUDIT_READS: usize = 2000;
const AUDIT_SEARCHES: usize = 200;

/// The most searches and reads that are under way at once, shared among the nodes. With 100 ms for each, that is
/// enough for 10,000 a second.
const THREADS: usize = 1024;
/// A node's least share of those, since chance gives some nodes several entries in a row.
const LEAST_THREADS: usize = 4;
const RETRY_PAUSE: Duration = Duration::from_millis(10);
/// A search that is refused for this long fails the run.
const RETRY_TIME: Duration = Duration::from_secs(120);
/// The scan passes its hits on in batches, so that the node's memory doesn't grow with them.
const SCAN_BATCH: usize = 4096;

/// Whether the search of this number is for a survey and an instrument, and not for a station.
fn is_and(number: u32) -> bool {
    number.is_multiple_of(10)
}

pub struct Prober<'a, C: Client> {
    worker: &'a Worker<C>,
}

impl<'a, C: Client> Prober<'a, C> {
    pub fn new(worker: &'a Worker<C>) -> Self {
        Self { worker }
    }

    /// Keeps this node's entries in the timetable.
    pub fn probe(&self, clock: Clock) -> Result<()> {
        let orders = &self.worker.orders;
        let probes_per_s = orders.searches_per_s + READS_PER_S;
        let entries = (0..orders.window.as_secs() * probes_per_s).filter_map(|entry| {
            let noise = mix(mix(orders.job.seed) ^ entry);
            let is_read = entry * READS_PER_S % probes_per_s < READS_PER_S;
            let is_wanted = if is_read { orders.reads } else { orders.searches };
            let due = Duration::from_secs(entry) / probes_per_s as u32;
            let number = (entry - entry * READS_PER_S / probes_per_s) as u32;
            let probe = move || {
                let rng = &mut SmallRng::seed_from_u64(noise);
                or_fail(if is_read {
                    self.timed_read(rng, due, clock)
                } else {
                    self.timed_search(rng, number, due, clock)
                });
            };
            (is_wanted && noise % u64::from(orders.job.nodes) == u64::from(orders.node))
                .then_some((due, probe))
        });
        timetable::keep(clock, (THREADS / orders.job.nodes as usize).max(LEAST_THREADS), entries)
    }

    fn timed_search(&self, rng: &mut SmallRng, number: u32, due: Duration, clock: Clock) -> Result<()> {
        let (returned, hits, cost) = self.search(self.pick_for_search(rng), number, clock)?;
        say(&Event::Searched { due, returned, hits, is_and: is_and(number), cost })
    }

    fn timed_read(&self, rng: &mut SmallRng, due: Duration, clock: Clock) -> Result<()> {
        let (waits, mut spent) = (waits_so_far(), Spent::default());
        self.read_any(rng)?;
        let returned = clock.now();
        spent.count(Step::Read, waits, returned.saturating_sub(due));
        say(&Event::Read { due, returned })?;
        say(&Event::Spent(spent))
    }

    /// When all is synced, and every answer is known exactly.
    pub fn audit(&self, clock: Clock) -> Result<()> {
        let orders = &self.worker.orders;
        let rng = &mut SmallRng::seed_from_u64(mix(!orders.job.seed) ^ u64::from(orders.node));
        let share = |total: usize| total.div_ceil(orders.job.nodes as usize);
        for turn in 0..share(AUDIT_READS) {
            match self.pick_changed(rng).filter(|_| turn % 2 == 0) {
                Some((earlier, file)) => self.read(earlier, file)?,
                None => self.read_any(rng)?,
            }
        }
        if orders.searchable {
            for turn in 0..share(AUDIT_SEARCHES) {
                let changed = self.pick_changed(rng).filter(|_| turn % 2 == 1);
                self.search(changed.unwrap_or_else(|| self.pick_for_search(rng)), rng.random(), clock)?;
            }
        }
        Ok(())
    }

    /// A file that another node has changed. Those are too few to come up by chance.
    fn pick_changed(&self, rng: &mut SmallRng) -> Option<(Option<usize>, FileId)> {
        let (board, writer) = (&self.worker.board, self.other_writer(rng));
        let last = board.progress(writer, Stage::Done).changes.checked_sub(1)?;
        let Edit { earlier, file, .. } = board.change(writer, rng.random_range(0..=last));
        Some((earlier, file))
    }

    /// The scan that is under way when the time is up goes on to its end, and so is checked whole.
    pub fn scan_without_a_break(&self, clock: Clock) -> Result<()> {
        let (workload, query) =
            (&self.worker.workload, Query { labels: vec![Label::Survey(0)], limit: None });
        clock.sleep_until(Duration::ZERO);
        while clock.now() < self.worker.orders.window {
            let pass_on = |hits: &mut Hits| {
                or_fail(say(&Event::Scanning { at: clock.now(), files: std::mem::take(&mut hits.files) }));
            };
            let (mut hits, sure) = (Hits::default(), self.sure_of_search());
            let (complete, _) = self.try_search(workload, &query, |path| {
                hits.add(workload, path);
                if hits.files.len() == SCAN_BATCH {
                    pass_on(&mut hits);
                }
            })?;
            let bounds = self.bounds(sure);
            pass_on(&mut hits);
            say(&Event::Scanned(Answer { query: query.clone(), hits, complete, bounds }))?;
            if !complete {
                thread::sleep(RETRY_PAUSE);
            }
        }
        Ok(())
    }

    /// Searches for a file's tags until there is an answer. Returns when that was, its size and its cost.
    fn search(
        &self,
        (earlier, file): (Option<usize>, FileId),
        number: u32,
        clock: Clock,
    ) -> Result<(Duration, u64, Option<Cost>)> {
        let (workload, _) = self.worker.run(earlier);
        let query = if is_and(number) {
            Query {
                labels: vec![workload.survey(file), workload.instrument(file, None)],
                limit: Some(AND_LIMIT),
            }
        } else {
            Query { labels: vec![workload.station(file, None)], limit: None }
        };

        let began = clock.now();
        loop {
            let (mut paths, sure) = (Vec::new(), self.sure_of_search());
            let (complete, cost) = self.try_search(workload, &query, |path| paths.push(path))?;
            let returned = clock.now();
            let bounds = self.bounds(sure);
            let (mut hits, count) = (Hits::default(), paths.len() as u64);
            paths.into_iter().for_each(|path| hits.add(workload, path));
            say(&Event::Answered {
                earlier,
                answer: Answer { query: query.clone(), hits, complete, bounds },
            })?;
            if complete {
                return Ok((returned, count, cost));
            }
            ensure!(returned - began < RETRY_TIME, "a search was refused for {RETRY_TIME:?}");
            thread::sleep(RETRY_PAUSE);
        }
    }

    /// Half are for files just synced. The rest are for any, in this run or an earlier one.
    fn pick_for_search(&self, rng: &mut SmallRng) -> (Option<usize>, FileId) {
        let Worker { orders, board, .. } = self.worker;
        if rng.random() {
            let writer = self.other_writer(rng);
            return (None, fresh_file(rng, writer, board.progress(writer, Stage::Synced).files));
        }
        let now = board.view(Stage::Synced);
        let runs =
            (0..).zip(&orders.earlier).map(|(run, earlier)| (Some(run), &earlier.end)).chain([(None, &now)]);
        let writers = runs.flat_map(|(run, view)| (0..).zip(view).map(move |(id, had)| (run, id, had.files)));
        let mut place = rng.random_range(0..writers.clone().map(|(.., files)| files).sum::<u64>().max(1));
        for (run, writer, files) in writers {
            match place.checked_sub(files) {
                Some(rest) => place = rest,
                None => return (run, FileId::new(writer, place)),
            }
        }
        (None, FileId::new(0, 0))
    }

    /// False if it ended with the retry error.
    fn try_search(
        &self,
        workload: &Workload,
        query: &Query,
        found: impl FnMut(Vec<u8>),
    ) -> Result<(bool, Option<Cost>)> {
        let tags: Vec<_> = query.labels.iter().map(|&label| workload.tag(label)).collect();
        match self.worker.client.search(tags.clone(), query.limit, found) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok((false, None)),
            outcome => outcome.map(|cost| (true, cost)).with_context(|| format!("can't search for {tags:?}")),
        }
    }

    /// A search sees what is synced, and all that its own node has done.
    fn sure_of_search(&self) -> View {
        let Worker { orders, board, .. } = self.worker;
        let mut view = board.view(Stage::Synced);
        for writer in orders.job.writers_of(orders.node) {
            view[writer as usize] = board.progress(writer, Stage::Done);
        }
        view
    }

    /// The first machine fills in what the writers of other machines had begun.
    fn bounds(&self, sure: View) -> Bounds {
        Bounds { sure, possible: self.worker.board.view(Stage::Begun) }
    }

    /// Half are of files just closed.
    fn read_any(&self, rng: &mut SmallRng) -> Result<()> {
        let writer = self.other_writer(rng);
        match self.worker.board.progress(writer, Stage::Done).files {
            0 => Ok(()),
            closed if rng.random() => self.read(None, fresh_file(rng, writer, closed)),
            closed => self.read(None, FileId::new(writer, rng.random_range(0..closed))),
        }
    }

    /// A read sees what any node has done, synced or not, unless that node has been struck since.
    fn read(&self, earlier: Option<usize>, file: FileId) -> Result<()> {
        let (Worker { board, client, .. }, (workload, top)) = (self.worker, self.worker.run(earlier));
        let mut sure = board.view(Stage::Done);
        let found = match client.read(top, &workload.path(file)) {
            Ok((contents, tags)) => Some((xxh3_64(&contents), tags)),
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle) => {
                None
            }
            Err(error) => return Err(error).with_context(|| format!("can't read {}", workload.name(file))),
        };
        for (writer, sure) in (0..).zip(&mut sure) {
            if let Some(saved) = board.saved_by_lost(writer) {
                (sure.files, sure.changes) = (sure.files.min(saved.files), sure.changes.min(saved.changes));
            }
        }
        say(&Event::Found { earlier, reading: Reading { file, found, bounds: self.bounds(sure) } })
    }

    /// On another node, of any machine, if there is one.
    fn other_writer(&self, rng: &mut SmallRng) -> u32 {
        let (job, me) = (&self.worker.orders.job, self.worker.orders.node);
        let node = (me + rng.random_range(1..job.nodes.max(2))) % job.nodes;
        job.writers_of(node).nth(rng.random_range(0..job.shape.writers) as usize).expect("it has that many")
    }
}

/// One of the last of a writer's first `files`, or the first that it will write.
fn fresh_file(rng: &mut SmallRng, writer: u32, files: u64) -> FileId {
    FileId::new(writer, rng.random_range(files.saturating_sub(FRESH_FILES)..files.max(1)))
}
