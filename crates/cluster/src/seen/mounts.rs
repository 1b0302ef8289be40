//! What a mount's machine remembers of a volume's first disk, in `mount-DISK-ADDRESS-N`. That is for when the store and
//! all the servers have lost their notes.
//!
//! A mount may meet a copy long after its original has stopped, so it judges less than a server does, and marks nothing.
//! A disk must have come as far as the notes of its address, or of one that it may have moved from. At a new address it is also
//! taken for a copy, if a former one is in use.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use shoal_disk::{Access, Device, Disk, Error, Volume};
use shoal_env::Env;

use super::{INTERVAL, Note, PATIENCE, Seen, claim, has_reached, hold_to, may_follow, read_note};

/// For a store at a former address to answer.
const STORE_PATIENCE: Duration = Duration::from_secs(5);

/// A user has none unless it is given, since a home directory may itself be on a mount. `/dev/null` stands for none.
pub fn state_dir(given: Option<PathBuf>) -> Option<PathBuf> {
    let default = || super::default_state_dir("mount").filter(|_| nix::unistd::geteuid().is_root());
    given.or_else(default).filter(|dir| dir != Path::new("/dev/null"))
}

/// Fails if a mount on this machine has seen the first disk further on. Otherwise it begins a note, if it can.
pub async fn recall(env: &Env, dir: &Path, devices: &[Arc<dyn Device>]) -> Result<Option<Arc<Seen>>> {
    let volume = Volume::open(devices, Access::Observer, 0).await?;
    let first = volume.arbiter();
    if shoal_disk::is_rbd(first.name()) {
        return Ok(None);
    }
    let (prefix, address) =
        (format!("mount-{:016x}-", first.progress().disk), first.name().replace('/', "_"));
    let mut notes = notes_by_address(dir, &prefix);
    let is_sound = match notes.remove(&address) {
        Some(own) => {
            notes.retain(|_, theirs| !may_follow(&own, theirs));
            hold_to(&**first, &own).await? || reaches_any(&**first, &notes).await?
        }
        None => {
            notes.is_empty()
                || reaches_any(&**first, &notes).await?
                || is_any_served(env, &*devices[0], &**first, &notes).await
        }
    };
    ensure!(is_sound, super::rolled_back(&**first, "a mount on this machine"));
    let mut free = (0..).filter_map(|number| claim(dir, &format!("{prefix}{address}-{number}")).transpose());
    let file = free.next().expect("no machine has so many mounts").inspect_err(|error| {
        tracing::warn!(%error, "can't keep a note of the disk, so a rollback may go unnoticed; give --state-dir")
    });
    Ok(file.ok().map(|file| Seen::new(env, dir, first, file)))
}

fn notes_by_address(dir: &Path, prefix: &str) -> BTreeMap<String, Vec<Note>> {
    let mut notes = BTreeMap::<_, Vec<_>>::new();
    for entry in std::fs::read_dir(dir).into_iter().flatten().flatten() {
        if let Some(name) = entry.file_name().to_str()
            && let Some((address, _)) = name.strip_prefix(prefix).and_then(|rest| rest.rsplit_once('-'))
            && let Some(note) = read_note(&entry.path())
        {
            notes.entry(address.into()).or_default().push(note);
        }
    }
    notes
}

/// Whether `first` may have moved from one of these addresses.
async fn reaches_any(first: &dyn Disk, notes: &BTreeMap<String, Vec<Note>>) -> Result<bool> {
    for theirs in notes.values() {
        if has_reached(first, theirs).await? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether it may be a copy of what is still served at one of them.
async fn is_any_served(
    env: &Env,
    device: &dyn Device,
    first: &dyn Disk,
    notes: &BTreeMap<String, Vec<Note>>,
) -> bool {
    let serves_another = async |address: &String| {
        let Some(other) = device.neighbour(address) else { return false };
        match env.timeout(STORE_PATIENCE, other.open(Access::Observer)).await {
            Ok(Ok(other)) => other.progress().boot_id != first.progress().boot_id,
            // It has other keys.
            Ok(Err(Error::Volume(_))) => true,
            _ => false,
        }
    };
    join_all(notes.keys().map(serves_another)).await.contains(&true)
}

/// For a node that has joined. It may never flush the first disk itself, so it asks for the progress when the journal has grown.
pub async fn keep_up(seen: Arc<Seen>) {
    let asking = async {
        let mut asked = None;
        loop {
            let written = seen.disk.written();
            if std::mem::replace(&mut asked, written) != written {
                let _ = seen.disk.lead().await;
            }
            seen.env.sleep(INTERVAL).await;
        }
    };
    futures::future::join(asking, seen.clone().keep_up()).await;
}

/// For a node that has left.
pub async fn finish(seen: Arc<Seen>) {
    let _ = seen.env.timeout(PATIENCE, seen.disk.lead()).await;
    seen.note().await;
}
