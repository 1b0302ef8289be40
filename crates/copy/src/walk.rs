//! The threads, and the stack of jobs that they share.
//!
//! The newest job goes first, so the stack holds no more than a run of names for each level and thread. A directory of any
//! size is read a run at a time. Each run is sorted, since the volume keeps names in order, and neighbours share its blocks.

use std::io;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use rustix::fs::{Dir, FileType};

use crate::Run;
use crate::directory::Directory;
use crate::single::Name;

/// A batch is gathered until it has so many names, from as many directories as it takes.
const BATCH: usize = 1000;
/// The bytes of names that are sorted together.
const RUN_BYTES: usize = 4 << 20;

/// Names, each after a byte that says whether it is a directory or a regular file, and before a NUL.
#[derive(Default)]
pub struct Names {
    bytes: Vec<u8>,
    count: usize,
}

/// What a listing says of a name. It may be out of date.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub enum Kind {
    Directory = 1,
    Regular,
    Other,
}

impl Names {
    fn push(&mut self, kind: Kind, name: &[u8]) {
        self.bytes.push(kind as u8);
        self.bytes.extend_from_slice(name);
        self.bytes.push(0);
        self.count += 1;
    }

    pub fn iter(&self) -> impl Iterator<Item = (Kind, &[u8])> {
        let kinds = [Kind::Directory, Kind::Regular, Kind::Other];
        let all = self.bytes.split(|byte| *byte == 0).filter_map(<[u8]>::split_first);
        all.map(move |(kind, name)| (kinds[usize::from(*kind) - 1], name))
    }

    fn sorted_batches(&self) -> Vec<Names> {
        let mut all = Vec::from_iter(self.iter());
        all.sort_unstable_by_key(|(_, name)| *name);
        let batch = |some: &[(Kind, &[u8])]| {
            let mut batch = Names::default();
            some.iter().for_each(|(kind, name)| batch.push(*kind, name));
            batch
        };
        all.chunks(BATCH).map(batch).collect()
    }
}

pub enum Job {
    /// Reads the next run of names.
    List(Arc<Directory>, Option<Dir>),
    Batch(Arc<Directory>, Names),
    /// The names of one file, which takes ordinary calls.
    Single(Vec<Name>),
}

#[derive(Default)]
pub struct Jobs {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    stack: Vec<Job>,
    /// The threads that may yet add to it.
    busy: usize,
    failure: Option<io::Error>,
}

impl Jobs {
    /// The first will be taken first.
    pub fn add(&self, jobs: impl DoubleEndedIterator<Item = Job>) {
        self.state.lock().stack.extend(jobs.rev());
        self.changed.notify_all();
    }

    /// `None` once all are done, or one has failed. [`Jobs::end`] must follow any other answer.
    fn begin(&self) -> Option<Job> {
        let mut state = self.state.lock();
        self.changed.wait_while(&mut state, |it| it.stack.is_empty() && it.busy > 0 && it.failure.is_none());
        let job = if state.failure.is_none() { state.stack.pop() } else { None };
        job.inspect(|_| state.busy += 1)
    }

    /// Another job for a batch that has room.
    fn more(&self) -> Option<Job> {
        self.state.lock().stack.pop_if(|job| matches!(job, Job::List(_, None)))
    }

    fn end(&self, outcome: io::Result<()>) {
        let mut state = self.state.lock();
        state.busy -= 1;
        state.failure = state.failure.take().or(outcome.err());
        if state.busy == 0 || state.failure.is_some() {
            self.changed.notify_all();
        }
    }
}

impl Run<'_> {
    pub(crate) fn walk(&self) -> io::Result<()> {
        self.begin_with_top()?;
        self.work_in_threads()?;
        // These have names outside the source, or in other parts.
        self.jobs.add(self.linked.take_all().into_iter().map(Job::Single));
        self.work_in_threads()
    }

    fn work_in_threads(&self) -> io::Result<()> {
        let finished = std::thread::scope(|scope| {
            // The user may have no more threads than this one.
            let start = |_| std::thread::Builder::new().spawn_scoped(scope, || self.work()).ok();
            let others = Vec::from_iter((1..self.options.jobs).map_while(start));
            others
                .into_iter()
                .fold(self.work(), |so_far, it| so_far.and(it.join().expect("no thread panics")))
        });
        self.jobs.state.lock().failure.take().map_or(finished, Err)
    }

    fn work(&self) -> io::Result<()> {
        let mut done = Vec::new();
        while let Some(job) = self.jobs.begin() {
            self.jobs.end(self.progress.check_cancelled().and_then(|()| self.run_job(job, &mut done)));
        }
        self.finish(&mut done)
    }

    fn run_job(&self, first: Job, done: &mut Vec<Directory>) -> io::Result<()> {
        let (mut next, mut batch, mut count) = (Some(first), Vec::new(), 0);
        while let Some(job) = next {
            let (dir, names) = match job {
                Job::Single(names) => {
                    self.copy_single(&names)?;
                    return names.into_iter().try_for_each(|name| self.release(name.dir, done));
                }
                Job::Batch(dir, names) => (dir, names),
                Job::List(dir, listing) => {
                    let names = self.attempt(&dir.path, || self.list(&dir, listing))?;
                    (dir, names.unwrap_or_default())
                }
            };
            count += names.count + 1;
            batch.push((dir, names));
            next = if count < BATCH * 3 / 4 { self.jobs.more() } else { None };
        }
        self.copy_batch(&batch)?;
        batch.into_iter().try_for_each(|(dir, _)| self.release(dir, done))
    }

    /// Reads a run of names, gives its first batch, and leaves jobs for the rest.
    fn list(&self, dir: &Arc<Directory>, listing: Option<Dir>) -> io::Result<Names> {
        let open = || Ok::<_, io::Error>(Dir::new(self.ends.source.directory(&dir.path)?.into_file())?);
        if let (Some(fan_out), None) = (dir.shared, &listing) {
            let (mut counting, mut subdirs) = (open()?, 0);
            while read_name(&mut counting, |kind, _| subdirs += u64::from(kind == Kind::Directory))? {}
            dir.fan_out_below.get_or_init(|| fan_out.saturating_mul(subdirs));
        }
        let (mut listing, mut run, mut has_more) = (listing.map_or_else(open, Ok)?, Names::default(), true);
        while has_more && run.bytes.len() < RUN_BYTES {
            has_more = read_name(&mut listing, |kind, name| {
                if self.is_ours(dir, kind, name) {
                    run.push(kind, name);
                }
            })?;
        }
        let mut batches = run.sorted_batches().into_iter();
        let first = batches.next().unwrap_or_default();
        if has_more || batches.len() > 0 {
            let rest = has_more.then(|| Job::List(dir.clone(), Some(listing)));
            self.jobs.add(batches.map(|names| Job::Batch(dir.clone(), names)).chain(rest));
        }
        Ok(first)
    }

    fn is_ours(&self, dir: &Directory, kind: Kind, name: &[u8]) -> bool {
        self.options.part.filter(|_| dir.shared.is_some()).is_none_or(|part| {
            kind == Kind::Directory && self.shared_below(dir).is_some()
                || part.has(&shoal_files::tree::join(&dir.path, name))
        })
    }

    /// The fan-out of the subdirectories of `dir`, if all parts share them.
    pub(crate) fn shared_below(&self, dir: &Directory) -> Option<u64> {
        dir.fan_out_below.get().copied().filter(|it| self.options.part.is_some_and(|part| part.shares(*it)))
    }
}

/// False at the listing's end.
fn read_name(listing: &mut Dir, visit: impl FnOnce(Kind, &[u8])) -> io::Result<bool> {
    let Some(entry) = listing.read().transpose()? else { return Ok(false) };
    let name = entry.file_name();
    let file_type = match entry.file_type() {
        FileType::Unknown => rustix::fs::statat(listing.fd()?, name, rustix::fs::AtFlags::SYMLINK_NOFOLLOW)
            .map_or(FileType::Unknown, |status| FileType::from_raw_mode(status.st_mode)),
        known => known,
    };
    match (name.to_bytes(), file_type) {
        (b"." | b"..", _) => {}
        (name, FileType::Directory) => visit(Kind::Directory, name),
        (name, FileType::RegularFile) => visit(Kind::Regular, name),
        (name, _) => visit(Kind::Other, name),
    }
    Ok(true)
}
