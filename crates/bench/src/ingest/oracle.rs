//! Judges what searches and reads returned. No I/O happens here.
//!
//! Each operation comes with [`Bounds`]: the work that it had to see, and the work that it could
//! have seen. A file in between may go either way; any other has exactly one right outcome.
//! Bounds are always of the current run's writers, since only those can be changing an earlier run's files.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use shoal_format::Tag;
use xxhash_rust::xxh3::xxh3_64;

use super::board::View;
use super::earlier::{LANES, lane_of};
use super::workload::{Change, FileId, Job, Label, Workload};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Bounds {
    /// Taken before the operation began.
    pub sure: View,
    /// Taken after it ended.
    pub possible: View,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Query {
    /// The first is a station or a survey.
    pub labels: Vec<Label>,
    pub limit: Option<u64>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Hits {
    pub files: Vec<FileId>,
    /// The first path that belongs to no file of the run.
    pub stray: Option<Vec<u8>>,
}

impl Hits {
    pub fn add(&mut self, workload: &Workload, path: Vec<u8>) {
        match workload.identify(&path) {
            Some(file) => self.files.push(file),
            None => drop(self.stray.get_or_insert(path)),
        }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Answer {
    pub query: Query,
    pub hits: Hits,
    /// False if it ended with the retry error: then it may lack anything.
    pub complete: bool,
    pub bounds: Bounds,
}

/// A file as it was read back.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Reading {
    pub file: FileId,
    /// The hash of its contents and its tags, or `None` if it wasn't there.
    pub found: Option<(u64, Vec<Tag>)>,
    pub bounds: Bounds,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Wrong {
    #[error("returned {0}, which is no file's path")]
    Path(String),
    #[error("returned {0} twice")]
    Twice(String),
    #[error("returned {0} files, which is over the limit")]
    OverLimit(usize),
    #[error("returned {0}, which nobody had begun to write")]
    Unwritten(String),
    #[error("returned {0}, which never had the tags")]
    NeverTagged(String),
    #[error("returned {0}, which had been retagged or deleted before")]
    Removed(String),
    #[error("didn't find {0}")]
    Missing(String),
    #[error("found other contents in {0} than were written")]
    Contents(String),
    #[error("found the wrong tags on {0}: {1:?}")]
    Tags(String, Vec<Tag>),
}

/// A writer's `nth` change.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Noted {
    change: Change,
    writer: u32,
    nth: u32,
}

/// All that there is to know about a run's files, as of the start of the current run.
#[derive(Serialize, Deserialize)]
pub struct History {
    pub job: Job,
    pub is_fill: bool,
    /// How far it got. `None` for the current run.
    pub end: Option<View>,
    changes: HashMap<FileId, Change>,
    /// For each lane that a later run has taken, whether that run failed to record what it changed.
    lanes_in_doubt: Vec<bool>,
}

impl History {
    pub fn new(job: Job) -> Self {
        Self { job, is_fill: false, end: None, changes: HashMap::default(), lanes_in_doubt: Vec::new() }
    }

    pub fn changed(&self) -> impl Iterator<Item = FileId> {
        self.changes.keys().copied()
    }

    /// Takes the next lane, if one is left. `record` gets the history as it will be if this run is cut short.
    pub fn take_lane<E>(&mut self, record: impl FnOnce(&Self) -> Result<(), E>) -> Result<Option<u64>, E> {
        let lane = self.lanes_in_doubt.len();
        if lane as u64 == LANES {
            return Ok(None);
        }
        self.lanes_in_doubt.push(true);
        record(self)?;
        self.lanes_in_doubt[lane] = false;
        Ok(Some(lane as u64))
    }
}

/// For the files of one run, the current or an earlier one.
pub struct Oracle {
    pub workload: Workload,
    history: History,
    /// How many changes of each current writer have been learned.
    learned: Vec<u64>,
    /// Those among them that are to this run's files.
    changes: HashMap<FileId, Noted>,
}

impl Oracle {
    pub fn new(history: History) -> Self {
        Self {
            workload: Workload::new(history.job.clone()),
            history,
            learned: Vec::new(),
            changes: HashMap::default(),
        }
    }

    /// Catches up with the changes in `view`, given a way to look up a writer's nth if it is to this run's files.
    pub fn learn(&mut self, view: &View, look_up: impl Fn(u32, u64) -> Option<(FileId, Change)>) {
        self.learned.resize(view.len(), 0);
        for (writer, (learned, progress)) in (0..).zip(self.learned.iter_mut().zip(view)) {
            while *learned < progress.changes {
                if let Some((file, change)) = look_up(writer, *learned) {
                    let before = self.changes.insert(file, Noted { change, writer, nth: *learned as u32 });
                    assert!(
                        before.is_none() && !self.history.changes.contains_key(&file),
                        "no file is changed twice"
                    );
                }
                *learned += 1;
            }
        }
    }

    /// How many of its files the current run has changed.
    pub fn changes(&self) -> u64 {
        self.changes.len() as u64
    }

    /// When the current run has synced all that it did, and got as far as `end`.
    pub fn into_history(mut self, end: &View) -> History {
        self.history.end.get_or_insert_with(|| end.clone());
        self.history.changes.extend(self.changes.into_iter().map(|(file, noted)| (file, noted.change)));
        self.history
    }

    /// By the current run.
    pub fn deleted(&self) -> impl Iterator<Item = FileId> {
        self.changes.iter().filter(|(_, noted)| noted.change == Change::Delete).map(|(&file, _)| file)
    }

    /// The deletions that may have done nothing: they, or their files, are not in `synced`.
    pub fn deleted_in_doubt(&self, synced: &View) -> u64 {
        let is_in_doubt = |file: &FileId| {
            let Noted { writer, nth, .. } = self.changes[file];
            !holds(self.files_in(synced), *file) || u64::from(nth) >= synced[writer as usize].changes
        };
        self.deleted().filter(is_in_doubt).count() as u64
    }

    /// How far this run's writers had got, when the current run's were as in `view`.
    fn files_in<'a>(&'a self, view: &'a View) -> &'a View {
        self.history.end.as_ref().unwrap_or(view)
    }

    /// The states in which an operation may have seen a file. `None` is the file as written.
    fn states(&self, file: FileId, bounds: &Bounds) -> [Option<Change>; 4] {
        if let Some(&change) = self.history.changes.get(&file) {
            return [Some(change); 4];
        }
        if self.history.lanes_in_doubt.get(lane_of(file) as usize) == Some(&true) {
            return [None, Some(Change::Delete), Some(Change::NewStation), Some(Change::NewInstrument)];
        }
        let noted = self.changes.get(&file);
        let in_view = |view: &View| {
            let noted = noted.filter(|noted| u64::from(noted.nth) < view[noted.writer as usize].changes);
            noted.map(|noted| noted.change)
        };
        let (first, last) = (in_view(&bounds.sure), in_view(&bounds.possible));
        [first, last, last, last]
    }

    fn matches(&self, file: FileId, state: Option<Change>, query: &Query) -> bool {
        let workload = &self.workload;
        let has = |&label: &Label| match label {
            Label::Survey(_) => label == workload.survey(file),
            Label::Instrument(_) => label == workload.instrument(file, state),
            Label::Station(_) => label == workload.station(file, state),
            Label::Cast(_) => unreachable!("nobody searches for a cast"),
        };
        state != Some(Change::Delete) && query.labels.iter().all(has)
    }

    pub fn judge_answer(&self, answer: Answer) -> Result<(), Wrong> {
        let Answer { query, hits: Hits { mut files, stray }, complete, bounds } = answer;
        if let Some(path) = stray {
            return Err(Wrong::Path(path.escape_ascii().to_string()));
        }
        files.sort_unstable();
        if let Some(pair) = files.windows(2).find(|pair| pair[0] == pair[1]) {
            return Err(Wrong::Twice(self.workload.name(pair[0])));
        }
        let limit = query.limit.map_or(usize::MAX, |limit| limit as usize);
        if files.len() > limit {
            return Err(Wrong::OverLimit(files.len()));
        }
        files.iter().try_for_each(|&file| self.judge_hit(file, &query, &bounds))?;
        if !complete || files.len() == limit {
            return Ok(());
        }
        let missing = self.candidates(&query, self.files_in(&bounds.sure)).find(|&file| {
            files.binary_search(&file).is_err()
                && self.states(file, &bounds).iter().all(|&state| self.matches(file, state, &query))
        });
        missing.map_or(Ok(()), |file| Err(Wrong::Missing(self.workload.name(file))))
    }

    fn judge_hit(&self, file: FileId, query: &Query, bounds: &Bounds) -> Result<(), Wrong> {
        if !holds(self.files_in(&bounds.possible), file) {
            Err(Wrong::Unwritten(self.workload.name(file)))
        } else if self.states(file, bounds).iter().any(|&state| self.matches(file, state, query)) {
            Ok(())
        } else if self.matches(file, None, query) {
            Err(Wrong::Removed(self.workload.name(file)))
        } else {
            Err(Wrong::NeverTagged(self.workload.name(file)))
        }
    }

    /// The files in `view` that could match the query's first tag.
    fn candidates<'a>(&'a self, query: &Query, view: &'a View) -> Box<dyn Iterator<Item = FileId> + 'a> {
        match query.labels[0] {
            Label::Station(station) => {
                Box::new(self.workload.near_station(station).filter(|&file| holds(view, file)))
            }
            Label::Survey(survey) => Box::new(
                (0..)
                    .zip(view)
                    .flat_map(move |(writer, had)| self.workload.in_survey(survey, writer, had.files)),
            ),
            other => unreachable!("no query starts with {other:?}"),
        }
    }

    /// The file had been written whole before it was read. If that isn't sure, its node was struck
    /// before a sync, and the later steps of writing it may be lost.
    pub fn judge_reading(&self, reading: Reading) -> Result<(), Wrong> {
        let Reading { file, found, bounds } = reading;
        let states = self.states(file, &bounds);
        let is_in_doubt = !holds(self.files_in(&bounds.sure), file);
        let Some((hash, mut tags)) = found else {
            let may_be_gone = is_in_doubt || states.contains(&Some(Change::Delete));
            return if may_be_gone { Ok(()) } else { Err(Wrong::Missing(self.workload.name(file))) };
        };
        if states == [Some(Change::Delete); 4] {
            return Err(Wrong::Removed(self.workload.name(file)));
        }
        let mut contents = Vec::new();
        self.workload.contents(file, &mut contents);
        if hash != xxh3_64(&contents) && !(is_in_doubt && tags.is_empty() && hash == xxh3_64(&[])) {
            return Err(Wrong::Contents(self.workload.name(file)));
        }
        tags.sort();
        let has_these = |&state| {
            let mut right: Vec<_> = self.workload.labels(file, state).map(|l| self.workload.tag(l)).collect();
            right.truncate(if is_in_doubt { tags.len() } else { usize::MAX });
            right.sort();
            right == tags
        };
        if states.iter().any(has_these) { Ok(()) } else { Err(Wrong::Tags(self.workload.name(file), tags)) }
    }
}

fn holds(view: &View, file: FileId) -> bool {
    file.serial() < view[file.writer() as usize].files
}

#[cfg(test)]
mod tests;
