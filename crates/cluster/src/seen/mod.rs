//! What a machine remembers of a disk, so that a volume that was rolled back while all was stopped is refused.
//!
//! A *note* is a small file with the disk's [`Progress`] and the end of the journal. One that isn't whole says nothing.
//! Its name has the disk's id, which accepting a rollback changes. `servers`, `stores` and `mounts` all keep them.

pub mod mounts;
mod places;
pub mod servers;
pub mod stores;

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use futures::lock::Mutex;
use shoal_disk::{Disk, Progress, Written};
use shoal_env::Env;
use shoal_format::reservation::{is_dated, was_accepted_after};
use shoal_format::superblock;

/// A local disk that hangs holds a sync up for no longer.
const PATIENCE: Duration = Duration::from_millis(100);
/// How often the file is brought up to date at rest, and made durable.
const INTERVAL: Duration = Duration::from_secs(1);

type Note = (Progress, Option<Written>);

/// Keeps one note up to date.
pub struct Seen {
    env: Env,
    disk: Arc<dyn Disk>,
    dir: PathBuf,
    file: File,
    noted: Arc<Mutex<Note>>,
    /// For a mount: how many of its node's commits the file `changed` tells of.
    commits: AtomicU64,
}

/// For a `server` or a `store` that is told of none.
pub fn default_state_dir(role: &str) -> Option<PathBuf> {
    let home = || Some(std::env::home_dir()?.join(".local/state"));
    let above = match nix::unistd::geteuid().is_root() {
        true => "/var/lib".into(),
        false => std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).or_else(home)?,
    };
    Some(above.join(format!("shoal-{role}")))
}

fn read_note(path: &Path) -> Option<Note> {
    let sector = fs::read(path).ok()?;
    // In format 8 it had only the progress.
    superblock::unseal(&sector).or_else(|_| superblock::unseal(&sector).map(|progress| (progress, None))).ok()
}

async fn has_reached(disk: &dyn Disk, notes: &[Note]) -> shoal_disk::Result<bool> {
    for (progress, _) in notes {
        if !disk.has_reached(*progress).await? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// False if `disk` hasn't come as far as the notes say. If it has, it is told how far its journal must reach.
async fn hold_to(disk: &dyn Disk, notes: &[Note]) -> shoal_disk::Result<bool> {
    if !has_reached(disk, notes).await? {
        return Ok(false);
    }
    for written in notes.iter().filter_map(|(_, written)| *written) {
        disk.tell(written).await?;
    }
    Ok(true)
}

/// The start of its store that `progress` belongs to, and no flushes.
fn line_from(progress: Progress) -> Progress {
    Progress { boot: progress.boot, boot_id: progress.boot_id, ..Progress::default() }
}

/// Whether `disk` went through that start. Of one that it has forgotten, a disk says so whatever the id.
async fn is_on(disk: &dyn Disk, start: Progress) -> shoal_disk::Result<bool> {
    let another = Progress { boot_id: !start.boot_id, ..start };
    Ok(disk.has_reached(start).await? && !disk.has_reached(another).await?)
}

/// Whether one disk can have left the `earlier` notes, and then one of the `later`.
fn may_follow(later: &[Note], earlier: &[Note]) -> bool {
    later.iter().any(|(later, _)| {
        earlier.iter().all(|(earlier, _)| {
            (later.boot > earlier.boot || later.boot_id == earlier.boot_id)
                && later.flushes >= earlier.flushes
        })
    })
}

/// Whether an id that is new to this machine may be from before one that it has these notes of. Accepting a rollback dates an
/// id, so one with no date can be later only than what was last seen in format 8.
fn may_be_from_before(env: &Env, new: u64, known: u64, notes: &[Note]) -> bool {
    was_accepted_after(known, new, env.wall_time())
        || !is_dated(new) && notes.iter().any(|(_, written)| written.is_some())
}

fn rolled_back(first: &dyn Disk, witness: &str) -> String {
    format!(
        "disk 0 of the volume, at {}, is an old copy or was rolled back: {witness} has seen it further on; \
         put the latest copy back, or if that was meant, say so with `shoal store --accept-rollback`",
        first.name()
    )
}

fn replaced(first: &dyn Disk, witness: &str) -> String {
    format!(
        "disk 0 of the volume, at {}, is an old copy: {witness} has seen another take its place; \
         put the latest copy back, or if that was meant, say so with `shoal store --accept-rollback`",
        first.name()
    )
}

fn touch(dir: &Path, name: &str) -> io::Result<File> {
    crate::dirs().mode(0o700).recursive(true).create(dir)?;
    crate::files().mode(0o600).write(true).create(true).truncate(false).open(dir.join(name))
}

/// `None` if a process that is running keeps that note.
fn claim(dir: &Path, name: &str) -> io::Result<Option<File>> {
    let file = touch(dir, name)?;
    match file.try_lock().map_err(io::Error::from) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        locked => locked.map(|()| Some(file)),
    }
}

impl Seen {
    fn new(env: &Env, dir: &Path, disk: &Arc<dyn Disk>, file: File) -> Arc<Self> {
        // A local disk that is busy must not hold up the start.
        let above = Vec::from_iter(dir.ancestors().take(2).filter_map(|dir| File::open(dir).ok()));
        env.spawn_blocking(Box::new(move || above.iter().for_each(|dir| _ = dir.sync_all())));
        let (noted, commits) = Default::default();
        Arc::new(Self { env: env.clone(), disk: disk.clone(), dir: dir.into(), file, noted, commits })
    }

    fn latest(&self) -> Note {
        // In this order, so that a disk with that progress has the journal so far.
        let written = self.disk.written();
        (self.disk.progress(), written)
    }

    /// Writes down the furthest that this process has known the disk to be. That outlasts the process, but not yet its machine.
    pub async fn note(self: Arc<Self>) {
        let writing = async {
            let (mut noted, seen) = (self.noted.clone().lock_owned().await, self.clone());
            let latest = self.latest();
            if *noted != latest {
                let write = move || {
                    if seen.file.write_all_at(&superblock::seal(&latest), 0).is_ok() {
                        *noted = latest;
                    }
                };
                self.env.blocking(write).await;
            }
        };
        let _ = self.env.timeout(PATIENCE, writing).await;
    }

    pub async fn save(self: Arc<Self>) -> io::Result<()> {
        self.clone().note().await;
        let is_written = *self.noted.lock().await != Note::default();
        let synced = self.env.clone().blocking(move || self.file.sync_data()).await;
        if is_written { synced } else { Err(io::Error::other("it can't be written")) }
    }

    pub async fn keep_up(self: Arc<Self>) {
        let (mut saved, mut has_failed) = (None, false);
        loop {
            let latest = Some(self.latest());
            if saved != latest {
                match self.clone().save().await {
                    Ok(()) => saved = latest,
                    Err(error) if !std::mem::replace(&mut has_failed, true) => {
                        tracing::warn!(%error, "can't write to the state directory, so a rollback may go unnoticed")
                    }
                    Err(_) => {}
                }
            }
            self.env.sleep(INTERVAL).await;
        }
    }
}
