//! Keeps an ordinary directory equal to a snapshot of a volume, or of one of its directories.
//!
//! The first run copies the whole tree (`whole`), and a later one applies the changes since the last one's snapshot
//! (`update`). Every step is safe to repeat, and an attribute of the destination (`marker`) says how far they are on
//! its disk. So an interrupted run is finished, towards its own snapshot, before the next begins.

mod copy;
mod marker;
mod source;
mod tree;
mod update;
mod whole;

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64};

use crate::copy::Copier;
use crate::marker::{Marker, Run};
use crate::source::Source;
use crate::tree::Tree;

/// Files are small as a rule, and each takes several round trips.
pub const DEFAULT_JOBS: u16 = 16;
pub const MAX_JOBS: u16 = 128;

pub struct Options {
    /// How many threads copy.
    pub jobs: u16,
    /// Don't look through the destination for what others have changed there.
    pub quick: bool,
    /// Compare all of an earlier backup with the fresh snapshot, and remove or replace whatever differs.
    pub repair: bool,
}

#[derive(Default)]
pub struct Progress {
    /// The names that have been looked at.
    pub seen: AtomicU64,
    /// The files that have been copied, and their data.
    pub files: AtomicU64,
    pub bytes: AtomicU64,
    /// Setting this interrupts the backup.
    pub is_cancelled: AtomicBool,
}

/// Gives the name of the snapshot that `dest` is now equal to, on its disk.
pub fn backup(mount: &Path, dest: &Path, options: &Options, progress: &Progress) -> io::Result<String> {
    if !rustix::process::geteuid().is_root() {
        return Err(io::Error::new(ErrorKind::PermissionDenied, "only root may make a backup"));
    }
    let source = Source::open(mount).map_err(about(mount))?;
    let (copy, _lock) = open_destination(dest, &source).map_err(about(dest))?;
    let marker = Marker::open(&copy, &source).map_err(about(dest))?;
    let threads =
        rayon::ThreadPoolBuilder::new().num_threads(options.jobs.into()).build().map_err(io::Error::other)?;
    threads.install(|| Backup { source, copy, marker, progress }.run(options)).map_err(about(dest))
}

fn about(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

fn open_destination(dest: &Path, source: &Source) -> io::Result<(Tree, File)> {
    let absolute = std::path::absolute(dest)?;
    if absolute
        .ancestors()
        .find(|path| path.is_dir())
        .is_some_and(|nearest| source.shares_volume_with(nearest))
    {
        return Err(io::Error::new(ErrorKind::InvalidInput, "a backup can't be on the volume that it is of"));
    }
    tree::unless(ErrorKind::AlreadyExists, std::fs::create_dir(dest))?;
    let copy = Tree::open(dest)?;
    let lock = File::open(copy.top()?.path())?;
    lock.try_lock().map_err(|error| match error {
        std::fs::TryLockError::WouldBlock => {
            io::Error::new(ErrorKind::WouldBlock, "another backup is writing there")
        }
        std::fs::TryLockError::Error(error) => error,
    })?;
    Ok((copy, lock))
}

struct Backup<'a> {
    source: Source,
    copy: Tree,
    marker: Marker,
    progress: &'a Progress,
}

impl Backup<'_> {
    fn run(mut self, &Options { quick, repair, .. }: &Options) -> io::Result<String> {
        let snapshots = self.source.snapshots()?;
        let is_kept = |name: &String| snapshots.contains(name);
        let Marker { equals, run, .. } = &self.marker;
        let can_go_on = equals.iter().chain(run.iter().map(|run| &run.snapshot)).all(is_kept);
        if repair || !can_go_on {
            if !repair {
                whole::check_untouched(&self.copy, &self.marker)?;
            }
            (self.marker.equals, self.marker.may_remove) = (None, true);
        } else if run.is_some() {
            // Anything may have been done there since it was interrupted.
            self.finish(false)?;
        }
        if let Some(name) = self.marker.equals.as_ref().filter(|_| !quick) {
            Copier::new(self.source.tree(name)?, &self.copy, &self.marker, self.progress).verify()?;
        }

        // First, so that the next run knows the new snapshot for its own whatever happens.
        self.marker.run = None;
        self.marker.save(&self.copy)?;
        self.source.delete_snapshots(&self.marker)?;
        let snapshot = self.source.create_snapshot(&self.marker)?;
        (self.marker.run, self.marker.synced) =
            (Some(Run { snapshot: snapshot.clone(), has_detached: false }), Vec::new());
        self.finish(!quick)?;
        Ok(snapshot)
    }

    /// Completes the marker's run. `is_verified` says that the destination had only what the last run left there.
    fn finish(&mut self, is_verified: bool) -> io::Result<()> {
        let Self { source, copy, marker, progress } = self;
        let Run { snapshot, has_detached } = marker.run.clone().expect("one has begun");
        let copier = Copier::new(source.tree(&snapshot)?, copy, marker, progress);
        let changes =
            marker.equals.as_ref().map(|since| source.changes(since, &snapshot, &copier)).transpose()?;
        marker.save(copy)?;
        copier.make_staging()?;
        if let Some(changes) = changes.as_ref().filter(|_| !has_detached) {
            copier.detach(changes)?;
            copy.sync()?;
            marker.run = Some(Run { snapshot: snapshot.clone(), has_detached: true });
        }
        marker.syncing(copy, || {
            changes.as_ref().map_or_else(|| copier.copy_all(), |changes| copier.attach(changes))
        })?;
        copier.conclude()?;
        copy.sync()?;

        if is_verified || changes.is_none() {
            marker.verified = marker.next_tick(copy)?;
        }
        (marker.equals, marker.run, marker.may_remove) = (Some(snapshot), None, false);
        marker.top_mtime = copy.top()?.mtime();
        marker.save(copy)?;
        source.delete_snapshots(marker)
    }
}
