//! One reading of the whole volume, cut into jobs that workers take in turn.
//!
//! Items are cut between inodes, so one job sees all that belongs to a file. Inode numbers are
//! dense, so equal ranges of them make jobs of about equal size without a look at the tree.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use futures::future::{Either, select, try_join_all};
use shoal_disk::{Error, Meter, Result, Volume};
use shoal_env::{Env, Lane, Signal};
use shoal_format::record::Run;
use shoal_format::snapshot::Snapshot;
use shoal_format::state::State;
use shoal_format::wire::Cost;
use shoal_format::{CommitNo, Ino};

use crate::balance::Balance;
use crate::report::Problems;
use crate::tally::Tally;
use crate::{Limits, files, index, items, snapshots, space};

/// Enough that descending to a job's first item costs nothing beside the job.
const INODES_PER_JOB: u64 = 32 << 10;
/// Even a tiny volume is cut up, so that every test crosses borders between jobs. Each job looks
/// through the list of runs, so a huge one isn't cut too finely.
const ITEM_JOBS: (u64, u64) = (4, 4096);

/// How far a check is, for a progress bar. Clones share their counts.
#[derive(Clone, Default)]
pub struct Progress(Arc<(AtomicU64, AtomicU64)>, pub(crate) Arc<Meter>, Arc<(AtomicBool, Signal)>);

impl Progress {
    /// About how many items and index entries have been read.
    pub fn done(&self) -> u64 {
        self.0.0.load(Relaxed)
    }

    /// What [`Progress::done`] will reach. It grows if damage calls for another pass.
    pub fn total(&self) -> u64 {
        self.0.1.load(Relaxed)
    }

    /// The check then ends with an error.
    pub fn cancel(&self) {
        self.2.0.store(true, Relaxed);
        self.2.1.raise();
    }

    /// Of the reads so far.
    pub fn cost(&self) -> Cost {
        self.1.total()
    }
}

/// The volume being checked.
pub struct Subject {
    pub env: Env,
    pub volume: Volume,
    pub state: State,
    pub limits: Limits,
    pub progress: Progress,
    /// Once the bucket has failed, it isn't asked again.
    pub unread_bucket: OnceLock<String>,
}

enum Job {
    Space,
    Snapshot(Box<Snapshot>),
    /// By its shard's place.
    Middle(usize),
    Items(Range<Ino>),
    Run(CommitNo, Arc<Run>),
    /// By its places in the catalog, among the file's bodies, and in that body.
    Segment(usize, usize, usize),
}

impl Subject {
    pub fn new(env: &Env, volume: &Volume, state: State, limits: &Limits, progress: &Progress) -> Arc<Self> {
        let volume = limits
            .bytes_per_s
            .map_or(volume.clone(), |rate| volume.throttled(env, rate))
            .metered(&progress.1);
        Arc::new(Self {
            env: env.clone(),
            volume,
            state,
            limits: limits.clone(),
            progress: progress.clone(),
            unread_bucket: OnceLock::new(),
        })
    }

    pub async fn pass(self: &Arc<Self>, balance: Balance) -> Result<Tally> {
        let jobs = Arc::new((self.jobs(), AtomicUsize::new(0)));
        self.progress.0.1.fetch_add(jobs.0.iter().map(|(_, size)| u64::from(*size)).sum(), Relaxed);
        let mut sum = Tally::new(Problems::new(self.limits.listed), balance);
        let workers = (0..self.limits.workers.clamp(1, jobs.0.len())).map(|_| {
            let (subject, jobs, mut tally) = (self.clone(), jobs.clone(), sum.clone());
            self.env.start(Lane::Bulk, async move {
                while let Some((job, size)) = jobs.0.get(jobs.1.fetch_add(1, Relaxed)) {
                    subject.run(job, &mut tally).await?;
                    subject.progress.0.0.fetch_add((*size).into(), Relaxed);
                }
                Result::<_>::Ok(tally)
            })
        });
        let (is_cancelled, signal) = &*self.progress.2;
        let cancelled = std::pin::pin!(signal.when(|| is_cancelled.load(Relaxed)));
        let Either::Left((tallies, _)) = select(try_join_all(workers), cancelled).await else {
            return Err(Error::Volume("the check was cancelled".into()));
        };
        tallies?.into_iter().for_each(|tally| sum.absorb(tally));
        Ok(sum)
    }

    /// Each with its rough size, and the largest first so that none is left running alone at the end.
    fn jobs(&self) -> Vec<(Job, u32)> {
        let State { accounts, catalog, .. } = &self.state;
        let count = (accounts.next_ino.0 / INODES_PER_JOB).clamp(ITEM_JOBS.0, ITEM_JOBS.1);
        let border = |at| if at == count { items::END } else { Ino(accounts.next_ino.0 / count * at) };
        let size = |count: u64| count.clamp(1, u32::MAX.into()) as u32;

        let items = size(catalog.ledgers.items.count.unsigned_abs() / count);
        let mut jobs: Vec<_> = (0..count).map(|at| (Job::Items(border(at)..border(at + 1)), items)).collect();
        let runs = catalog.all_runs();
        jobs.extend(runs.map(|(number, run)| (Job::Run(*number, run.clone()), size(run.item_bytes() / 64))));
        for (f, file) in catalog.files.iter().enumerate() {
            for (b, body) in file.bodies().enumerate() {
                let segments = body.iter().enumerate();
                jobs.extend(segments.map(|(s, segment)| (Job::Segment(f, b, s), size(segment.entries))));
            }
        }
        jobs.sort_by_key(|(_, size)| std::cmp::Reverse(*size));
        // Nothing tells how large the free tree is.
        jobs.insert(0, (Job::Space, 1));
        jobs.extend((0..catalog.main.shards.len()).map(|at| (Job::Middle(at), 1)));
        jobs.extend(self.state.snapshots().all.into_iter().map(|it| (Job::Snapshot(it.into()), 1)));
        jobs
    }

    async fn run(&self, job: &Job, tally: &mut Tally) -> Result<()> {
        let catalog = &self.state.catalog;
        match *job {
            Job::Space => space::check(self, tally).await,
            Job::Snapshot(ref snapshot) => snapshots::claim(self, snapshot, tally).await,
            Job::Middle(at) => items::check_middle(self, &catalog.main.shards[at], tally).await,
            Job::Items(ref inos) => files::check(self, inos.clone(), tally).await,
            Job::Run(number, ref run) => items::check_run(self, number, run, tally).await,
            Job::Segment(file, body, at) => {
                let file = &catalog.files[file];
                let segment = &file.bodies().nth(body).expect("the job was made from it")[at];
                index::check_segment(self, file, body > 0, segment, tally).await
            }
        }
    }
}
