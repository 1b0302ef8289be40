//! The kinds of search, and how one is timed and checked.
//!
//! Every answer must ascend. One that is within a station must have as many files as the fill put
//! there. Of any that has paths, a sample must lead to files that match. The other answers
//! are not checked for files that they lack.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::executor::block_on;
use rand::RngExt;
use shoal_format::{Filter, Ino, Tag};
use shoal_node::{Error, Hit, Node, Query};

use super::{Filled, Timings};
use crate::client::Library;
use crate::ingest::workload::{FileId, Label, Workload};
use crate::interrupt;

const RETRY_PAUSE: Duration = Duration::from_millis(10);
/// Working out a path's tags takes longer than finding the path did.
const CHECKED_PER_BATCH: usize = 8;
/// A search that is still going when the time is up gets this many times as long to give a first hit.
const GRACE: u32 = 10;

pub struct Case {
    pub name: &'static str,
    /// `STATION` and `SURVEY` are drawn for each search, and `RUN` is the fill's name.
    query: &'static str,
    paths: bool,
    limit: Option<u64>,
}

const fn inodes(name: &'static str, query: &'static str) -> Case {
    Case { name, query, paths: false, limit: None }
}

const fn paths(name: &'static str, query: &'static str, limit: Option<u64>) -> Case {
    Case { name, query, paths: true, limit }
}

pub const RARE: Case = paths("rare-paths", "STATION", None);

/// A station has 100 files, the first survey an eighth of all, and the first instrument over a fifth.
pub const ALL: [Case; 17] = [
    RARE,
    paths("rare-and-huge-paths", "STATION and instrument=probe-00", None),
    paths("rare-and-range-paths", "STATION and cast=RUN-*", None),
    inodes("rare-inodes", "STATION"),
    inodes("rare-and-huge-inodes", "STATION and instrument=probe-00"),
    inodes("rare-not-huge-inodes", "STATION and not instrument=probe-00"),
    paths("first-of-and", "SURVEY and instrument=probe-07", Some(1000)),
    paths("first-of-prefix", "survey=RUN-001*", Some(1000)),
    paths("first-of-unique", "has cast", Some(1000)),
    paths("narrow-and-wide-paths", "cast=RUN-0001-000001* and has station", None),
    inodes("huge-and-huge-none", "survey=RUN-0000 and survey=RUN-0001"),
    inodes("huge-and-huge-few", "survey=RUN-0000 and instrument=probe-49"),
    inodes("stream-survey-inodes", "survey=RUN-0000"),
    inodes("stream-instrument-inodes", "instrument=probe-00"),
    paths("stream-survey-paths", "survey=RUN-0000", None),
    paths("stream-instrument-paths", "instrument=probe-00", None),
    inodes("stream-unique-inodes", "cast=RUN-000*"),
];

pub struct Searcher<'a> {
    node: &'a Node,
    workload: Workload,
    saved: &'a [u64],
}

impl<'a> Searcher<'a> {
    pub fn new(client: &'a Library, filled: &'a Filled) -> Self {
        Self { node: client.node(), workload: Workload::new(filled.job.clone()), saved: &filled.saved }
    }

    /// One search after another, until `window` is over.
    pub fn repeat(&self, case: &Case, window: Duration) -> Result<Timings> {
        let (mut timings, began) = (Timings::default(), Instant::now());
        while began.elapsed() < window {
            self.search(case, (began + window, GRACE * window), &mut timings)?;
        }
        Ok(timings)
    }

    fn search(&self, case: &Case, (until, grace): (Instant, Duration), timings: &mut Timings) -> Result<()> {
        let (workload, file) = (&self.workload, self.any_file());
        let (station, survey) = (workload.station(file, None), workload.survey(file));
        let text = case.query.replace("RUN", &workload.job.run);
        let text = text.replace("STATION", &workload.tag(station).to_string());
        let filter = Filter::parse(text.replace("SURVEY", &workload.tag(survey).to_string()))?;

        let began = Instant::now();
        let query = Query { paths: case.paths, limit: case.limit, ..Query::new(filter.clone()) };
        let (mut search, mut first, mut found, mut last, mut sample) =
            (self.node.search(query), None, 0, Ino(0), Vec::new());
        let is_whole = loop {
            interrupt::check()?;
            match block_on(self.node.env().timeout(grace, search.next())) {
                Ok(Ok(Some(mut hits))) => {
                    first.get_or_insert(began.elapsed());
                    ensure!(
                        last < hits[0].ino && hits.is_sorted_by(|a, b| a.ino < b.ino),
                        "{filter} is out of order"
                    );
                    (found, last) = (found + hits.len(), hits[hits.len() - 1].ino);
                    hits.truncate(if case.paths { CHECKED_PER_BATCH } else { 0 });
                    sample.extend(hits);
                }
                Ok(Ok(None)) => break true,
                Ok(Err(Error::Retry)) => {
                    timings.retries += 1;
                    std::thread::sleep(RETRY_PAUSE);
                }
                Ok(Err(error)) => return Err(error.into()),
                Err(_timed_out) => break false,
            }
            // Once one has run to its end, so do the others, and none is counted in part.
            if first.is_some() && timings.whole.is_empty() && Instant::now() > until && !search.is_complete()
            {
                break false;
            }
        };
        let took = began.elapsed();
        timings.first.push(first.unwrap_or(took));
        timings.whole.extend(is_whole.then_some(took));
        (timings.hits, timings.time) = (timings.hits + found as u64, timings.time + took);

        sample.iter().try_for_each(|hit| self.check_path(&filter, hit))?;
        match station {
            Label::Station(number) if is_whole && case.query.contains("STATION") => {
                self.check_count(&filter, number, found)
            }
            _ => Ok(()),
        }
    }

    fn any_file(&self) -> FileId {
        let mut rng = rand::rng();
        loop {
            let writer = rng.random_range(0..self.saved.len());
            if let files @ 1.. = self.saved[writer] {
                return FileId::new(writer as u32, rng.random_range(0..files));
            }
        }
    }

    fn matches(&self, filter: &Filter, file: FileId) -> bool {
        filter.accepts(
            &self.workload.labels(file, None).map(|label| self.workload.tag(label)).collect::<Vec<Tag>>(),
        )
    }

    /// Other runs on the volume have the same instruments.
    fn check_path(&self, filter: &Filter, Hit { path, .. }: &Hit) -> Result<()> {
        let is_ours = path.starts_with((self.workload.job.top_directory() + "/").as_bytes());
        let is_right =
            !is_ours || self.workload.identify(path).is_some_and(|file| self.matches(filter, file));
        ensure!(is_right, "{filter} gave {}", path.escape_ascii());
        Ok(())
    }

    fn check_count(&self, filter: &Filter, station: u64, found: usize) -> Result<()> {
        let in_it = |file: &FileId| self.workload.station(*file, None) == Label::Station(station);
        let near = self.workload.near_station(station).filter(in_it);
        let possible: Vec<_> = near.filter(|file| self.matches(filter, *file)).collect();
        let due = possible.iter().filter(|file| file.serial() < self.saved[file.writer() as usize]).count();
        ensure!((due..=possible.len()).contains(&found), "{filter} gave {found} files, not {due}");
        Ok(())
    }
}
