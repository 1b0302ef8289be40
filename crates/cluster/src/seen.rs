//! What a server remembers of the first disk, so that a volume that was rolled back while all was stopped is refused.
//!
//! The first disk gives any other old one away, so one [`Progress`] is enough. It is kept in a file called
//! `DISK-ADDRESS-N`: the disk's id, which accepting a rollback changes; its store's address, since a copy is served
//! at another; and the first number that no running server has locked. A file that isn't whole says nothing.
//!
//! The disk from before an accepted rollback lacks all that came after, however far on it is. So an empty file,
//! `volume-VOLUME-ADDRESS-DISK`, stands for each id that a volume has had, and `DISK-ADDRESS-replaced` for each but the last.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::lock::Mutex;
use shoal_disk::{Disk, Progress, Volume};
use shoal_env::Env;
use shoal_format::{VolumeId, superblock};

/// A local disk that hangs holds a sync up for no longer.
const PATIENCE: Duration = Duration::from_millis(100);
/// How often the file is brought up to date at rest, and made durable.
const INTERVAL: Duration = Duration::from_secs(1);

pub struct Seen {
    env: Env,
    first: Arc<dyn Disk>,
    file: File,
    written: Arc<Mutex<Progress>>,
}

/// For a server that is told of none.
pub fn default_state_dir() -> Option<PathBuf> {
    if nix::unistd::geteuid().is_root() {
        return Some("/var/lib/shoal-server".into());
    }
    let home = || Some(std::env::home_dir()?.join(".local/state"));
    Some(std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).or_else(home)?.join("shoal-server"))
}

fn prefix(first: &dyn Disk, address: &str) -> String {
    format!("{:016x}-{}-", first.progress().disk, address.replace('/', "_"))
}

/// Fails if a server with this directory has seen `first` further on, when it was served at `address`.
pub async fn refuse_rollback(dir: &Path, first: &dyn Disk, address: &str) -> Result<()> {
    let prefix = prefix(first, address);
    ensure!(
        !dir.join(format!("{prefix}replaced")).exists(),
        "disk 0 of the volume, at {}, is an old copy: a server has since seen another take its place; \
         put the latest copy back, or if that was meant, say so with `shoal store --accept-rollback`",
        first.name()
    );
    for entry in fs::read_dir(dir).into_iter().flatten().flatten() {
        if entry.file_name().to_string_lossy().starts_with(&prefix)
            && let Ok(seen) = superblock::unseal(&fs::read(entry.path()).unwrap_or_default())
        {
            ensure!(
                first.has_reached(seen).await?,
                "disk 0 of the volume, at {}, is an old copy or was rolled back: a server has seen it further on; \
                 put the latest copy back, or if that was meant, say so with `shoal store --accept-rollback`",
                first.name()
            );
        }
    }
    Ok(())
}

/// Records that `first` has taken the place of any other disk that this volume has had at its address.
fn replace_others(dir: &Path, volume: VolumeId, first: &dyn Disk) -> io::Result<()> {
    let touch = |name| {
        crate::files().mode(0o600).write(true).create(true).truncate(false).open(dir.join(name)).map(drop)
    };
    let (address, own) = (first.name().replace('/', "_"), format!("{:016x}", first.progress().disk));
    let family = format!("volume-{:016x}-{address}-", volume.0);
    touch(format!("{family}{own}"))?;
    for entry in fs::read_dir(dir)? {
        match entry?.file_name().to_string_lossy().strip_prefix(&family) {
            Some(disk) if disk != own => touch(format!("{disk}-{address}-replaced"))?,
            _ => {}
        }
    }
    Ok(())
}

/// For a store that is known to be the same at its new address.
pub(crate) fn follow_store(dir: &Path, from: &str, to: &str) -> io::Result<()> {
    let [from, to] = [from, to].map(|address| format!("-{address}-"));
    for entry in fs::read_dir(dir).into_iter().flatten().flatten() {
        let name = entry.file_name().to_string_lossy().into_owned();
        // The old name stays, in case we crash before the move is recorded.
        if name.contains(&from) && !dir.join(name.replace(&from, &to)).exists() {
            fs::copy(entry.path(), dir.join(name.replace(&from, &to)))?;
        }
    }
    Ok(())
}

impl Seen {
    /// For a disk that has passed [`refuse_rollback`]. `None` for an image in Ceph, which has a record of its own.
    pub fn open(env: &Env, dir: &Path, volume: &Volume) -> Result<Option<Arc<Self>>> {
        let first = volume.arbiter();
        if shoal_disk::is_rbd(first.name()) {
            return Ok(None);
        }
        let claim = || {
            crate::dirs().mode(0o700).recursive(true).create(dir)?;
            replace_others(dir, volume.id(), &**first)?;
            for number in 0.. {
                let path = dir.join(format!("{}{number}", prefix(&**first, first.name())));
                let file = crate::files().mode(0o600).write(true).create(true).truncate(false).open(path)?;
                match file.try_lock().map_err(io::Error::from) {
                    Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                    locked => return locked.map(|()| file),
                }
            }
            unreachable!("no machine runs so many servers")
        };
        let file = claim().with_context(|| format!("can't keep the server's state in {}", dir.display()))?;
        // A local disk that is busy must not hold up the start.
        let above = Vec::from_iter(dir.ancestors().take(2).filter_map(|dir| File::open(dir).ok()));
        env.spawn_blocking(Box::new(move || above.iter().for_each(|dir| _ = dir.sync_all())));
        Ok(Some(Arc::new(Self { env: env.clone(), first: first.clone(), file, written: Arc::default() })))
    }

    /// Writes down the furthest that this process has known the disk to be. That outlasts the process, but not yet its machine.
    pub async fn note(self: Arc<Self>) {
        let writing = async {
            let (mut written, seen) = (self.written.clone().lock_owned().await, self.clone());
            let progress = self.first.progress();
            if *written != progress {
                let write = move || {
                    if seen.file.write_all_at(&superblock::seal(&progress), 0).is_ok() {
                        *written = progress;
                    }
                };
                self.env.blocking(write).await;
            }
        };
        let _ = self.env.timeout(PATIENCE, writing).await;
    }

    pub async fn save(self: Arc<Self>) -> io::Result<()> {
        self.clone().note().await;
        let is_written = *self.written.lock().await != Progress::default();
        let synced = self.env.clone().blocking(move || self.file.sync_data()).await;
        if is_written { synced } else { Err(io::Error::other("it can't be written")) }
    }

    pub async fn keep_up(self: Arc<Self>) {
        let (mut saved, mut has_failed) = (None, false);
        loop {
            let progress = Some(self.first.progress());
            if saved != progress {
                match self.clone().save().await {
                    Ok(()) => saved = progress,
                    Err(error) if !std::mem::replace(&mut has_failed, true) => {
                        tracing::warn!(%error, "can't save the server's state, so a rollback may go unnoticed")
                    }
                    Err(_) => {}
                }
            }
            self.env.sleep(INTERVAL).await;
        }
    }
}
