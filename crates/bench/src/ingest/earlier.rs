//! The runs that a volume holds from before: finding them, and sharing out their files to be changed.
//!
//! No file is changed twice, in this run or over many. An earlier run's files are dealt into [`LANES`], and
//! each later run that changes them takes a lane for itself. It records that before it begins, and what it
//! changed when it has ended well. So after a run that was cut short only one lane is in doubt.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use super::Args;
use super::board::{Progress, View};
use super::oracle::History;
use super::workload::{FileId, Job};
use crate::client::{Client, Library, Mounted, Route};
use crate::draw::mix;
use crate::fill::{self, survey::Filled};

/// So many runs can change one earlier run's files, and each as much as this share of them.
pub const LANES: u64 = 32;

/// Of every [`LANES`] files in a row, one is in each lane.
pub fn lane_of(file: FileId) -> u64 {
    (file.serial() + shift(file.writer(), file.serial() / LANES)) % LANES
}

/// Keeps a lane from falling into step with the files that are shared, or have a cast.
fn shift(writer: u32, row: u64) -> u64 {
    mix(FileId::new(writer, row).0) % LANES
}

/// What a worker knows of an earlier run.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Earlier {
    pub job: Job,
    pub end: View,
    /// The one that this run may change.
    pub lane: Option<u64>,
    /// Those in the lane that their own run changed, in order.
    changed: Vec<FileId>,
}

impl Earlier {
    pub fn files(&self) -> u64 {
        self.end.iter().map(|progress| progress.files).sum()
    }

    /// A file that no earlier run has changed, and that of this run's `writers` only `writer` can pick.
    pub fn pick(&self, rng: &mut SmallRng, writer: u32, writers: u32) -> Option<FileId> {
        let owner = rng.random_range(0..self.job.writers());
        let (first, stride) = (u64::from((writer + owner) % writers), u64::from(writers));
        let choices = (self.end[owner as usize].files / LANES).checked_sub(first + 1)? / stride + 1;
        let row = first + rng.random_range(0..choices) * stride;
        let file = FileId::new(owner, row * LANES + (self.lane? + LANES - shift(owner, row)) % LANES);
        self.changed.binary_search(&file).is_err().then_some(file)
    }
}

/// A directory with the [`History`] of each run. A fill's is kept apart, since it is used only when asked for.
pub struct Records(PathBuf);

/// The earlier runs, as the judge and as the workers know them, in one order.
#[derive(Default)]
pub struct Past {
    pub histories: Vec<History>,
    pub runs: Vec<Earlier>,
    /// That were made on the volume, to mark a fill as changed.
    pub files_made: u64,
}

impl Records {
    pub fn open(dir: &Path) -> Result<Self> {
        for kind in ["runs", "fills"] {
            fs::create_dir_all(dir.join(kind))
                .with_context(|| format!("can't keep records in {}", dir.display()))?;
        }
        Ok(Self(dir.to_owned()))
    }

    /// Finds the earlier runs, and takes a lane of each if they are to be changed.
    pub fn recall(&self, args: &Args, route: &Route) -> Result<Past> {
        let mut past = Past::default();
        for entry in fs::read_dir(self.0.join("runs"))? {
            // A record that can't be decoded, such as another release's, is left out.
            past.histories.extend(postcard::from_bytes::<History>(&fs::read(entry?.path())?));
        }
        past.histories.retain(|history| !history.job.shape.no_tags);
        if args.change_earlier || args.records.is_some() {
            match route {
                Route::Mount(path) => self.compare_with_volume(args, &Mounted::open(path)?, &mut past)?,
                Route::Library(config) => {
                    self.compare_with_volume(args, &Library::join(config, "survey")?, &mut past)?
                }
            }
        }
        for history in &mut past.histories {
            let lane =
                if args.change_earlier { history.take_lane(|doubtful| self.save(doubtful))? } else { None };
            let mut changed: Vec<_> = history.changed().filter(|&file| Some(lane_of(file)) == lane).collect();
            changed.sort_unstable();
            let end = history.end.clone().context("a record is of a run that never ended")?;
            past.runs.push(Earlier { job: history.job.clone(), end, lane, changed });
        }
        ensure!(
            !args.change_earlier || past.runs.iter().any(|run| run.lane.is_some()),
            "--change-earlier found no fill named {} and no run in {} that has been changed fewer than {LANES} times",
            args.fill,
            self.0.display()
        );
        Ok(past)
    }

    /// Leaves out the runs of other volumes, and adds the fill.
    fn compare_with_volume(&self, args: &Args, client: &impl Client, past: &mut Past) -> Result<()> {
        let is_absent = |job: &Job| {
            let top = client.open_dir(client.root(), job.top_directory().as_bytes());
            top.is_err_and(|error| error.kind() == ErrorKind::NotFound)
        };
        past.histories.retain(|history| !is_absent(&history.job));
        if !args.change_earlier {
            // The fill is left alone.
        } else if fill::survey::is_changed(client, &args.fill)? {
            let path = self.0.join("fills").join(&args.fill);
            let history = fs::read(&path).ok().and_then(|bytes| postcard::from_bytes(&bytes).ok());
            past.histories.push(history.with_context(|| {
                format!(
                    "a run has changed the fill, but {} isn't its record; give the same --records",
                    path.display()
                )
            })?);
        } else if let Some(Filled { job, saved }) = Filled::find(client, &args.fill)? {
            let mut history = History::new(job);
            history.end = Some(saved.into_iter().map(|files| Progress { files, changes: 0 }).collect());
            history.is_fill = true;
            self.save(&history)?;
            fill::survey::mark_changed(client, &args.fill)?;
            past.files_made += 1;
            past.histories.push(history);
        }
        Ok(client.leave()?)
    }

    pub fn save(&self, history: &History) -> Result<()> {
        let (new, kind) = (self.0.join("new"), if history.is_fill { "fills" } else { "runs" });
        fs::write(&new, postcard::to_stdvec(history)?)
            .and_then(|()| fs::File::open(&new)?.sync_all())
            .and_then(|()| fs::rename(&new, self.0.join(kind).join(&history.job.run)))
            .with_context(|| format!("can't record the run in {}", self.0.display()))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::SeedableRng;

    use super::*;
    use crate::ingest::workload::Workload;

    #[test]
    fn every_unchanged_file_can_be_picked_by_just_one_writer_of_one_later_run() {
        let (job, changed) = (Workload::for_test("--nodes 1").job, FileId::new(1, 70));
        let (mut pickers, rng) = (BTreeMap::new(), &mut SmallRng::seed_from_u64(1));
        for lane in 0..LANES {
            let end = vec![Progress { files: 5 * LANES + 3, changes: 0 }; 2];
            let run = Earlier { job: job.clone(), end, lane: Some(lane), changed: vec![changed] };
            for writer in (0..3).cycle().take(600) {
                if let Some(file) = run.pick(rng, writer, 3) {
                    assert_eq!((lane_of(file), *pickers.entry(file).or_insert(writer)), (lane, writer));
                }
            }
        }
        assert_eq!(pickers.len() as u64, 2 * 5 * LANES - 1);
        assert!(!pickers.contains_key(&changed) && pickers.keys().all(|file| file.serial() < 5 * LANES));
    }
}
