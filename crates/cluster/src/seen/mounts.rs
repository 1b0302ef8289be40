//! What a mount's machine remembers of a volume's first disk, in `mount-DISK-ADDRESS-N`. That is for when the store and
//! all the servers have lost their notes.
//!
//! A mount may meet a copy long after its original has stopped, so it judges less than a server does.
//! A disk must have come as far as the notes of its address, or of one that it may have moved from and that no later move has
//! overtaken. At a new address it is taken for a copy if a former one is in use.
//!
//! | In place of `N` | Says |
//! |---|---|
//! | `copy` | That it was taken for a copy, at this start of its store. Its notes overtake none, and speak of no other disk |
//! | `replaced` | That a disk with another id has been mounted from this address, after a move or a later acceptance. The notes excuse nothing |

use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use shoal_disk::{Access, Device, Disk, Error, Progress, Volume};
use shoal_env::Env;
use shoal_format::reservation::was_accepted_after;
use shoal_format::superblock;

use super::{
    INTERVAL, Note, PATIENCE, Seen, claim, has_reached, hold_to, line_from, may_follow, read_note, touch,
};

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
    let (disk, address) = (first.progress().disk, first.name().replace('/', "_"));
    let here = |ending: &str| file(disk, &address, ending);
    let copy_start = |address: &str| Some(read_note(&dir.join(file(disk, address, "copy")))?.0);
    let is_of_volume = |(_, written): Note| written.is_some_and(|written| written.volume == volume.id());
    let mut notes = BTreeMap::<_, Vec<_>>::new();
    for (address, note, _) in list(dir).filter(|(_, note, _)| note.0.disk == disk) {
        notes.entry(address).or_default().push(note);
    }
    let own = notes.remove(&address);
    drop_overtaken(&mut notes, copy_start);
    let is_copy = own.is_none() && is_any_served(env, &*devices[0], &volume, &notes).await;
    // An id that is new to us may yet be from before one that was mounted here.
    let later_id = list(dir)
        .filter(|(at, note, _)| own.is_none() && notes.is_empty() && *at == address && is_of_volume(*note))
        .map(|(_, (theirs, _), _)| theirs.disk)
        .find(|&theirs| was_accepted_after(theirs, disk, env.wall_time()));
    let is_sound = match &own {
        Some(own) => {
            notes.retain(|_, theirs| !may_follow(own, theirs));
            !dir.join(here("replaced")).exists() && hold_to(&**first, own).await?
                || reaches_any(&**first, &notes).await?
        }
        None if notes.is_empty() => later_id.is_none(),
        None => is_copy || reaches_any(&**first, &notes).await?,
    };
    ensure!(
        is_sound,
        "{}; if what this machine mounted was only a copy, delete its notes instead: {}",
        super::rolled_back(&**first, "a mount on this machine"),
        dir.join(format!("mount-{:016x}-*", later_id.unwrap_or(disk))).display()
    );

    // A directory that can't be written is reported below.
    let _ = std::fs::remove_file(dir.join(here("replaced")));
    let has_moved_here = own.is_none() && !is_copy;
    for (_, note @ (theirs, _), _) in list(dir).filter(|(at, ..)| *at == address) {
        if is_of_volume(note)
            && theirs.disk != disk
            && (has_moved_here || was_accepted_after(disk, theirs.disk, env.wall_time()))
        {
            let _ = touch(dir, &file(theirs.disk, &address, "replaced"));
        }
    }
    if is_copy {
        let mark: Note = (line_from(first.progress()), None);
        let _ = touch(dir, &here("copy")).and_then(|file| file.write_all_at(&superblock::seal(&mark), 0));
    } else if own.is_none() {
        let _ = std::fs::remove_file(dir.join(here("copy")));
    }
    let mut free = (0u32..).filter_map(|number| claim(dir, &here(&number.to_string())).transpose());
    let file = free.next().expect("no machine has so many mounts").inspect_err(|error| {
        tracing::warn!(%error, "can't keep a note of the disk, so a rollback may go unnoticed; give --state-dir")
    });
    Ok(file.ok().map(|file| Seen::new(env, dir, first, file)))
}

fn file(disk: u64, address: &str, ending: &str) -> String {
    format!("mount-{disk:016x}-{address}-{ending}")
}

/// Every note, with its address and its path.
fn list(dir: &Path) -> impl Iterator<Item = (String, Note, PathBuf)> {
    std::fs::read_dir(dir).into_iter().flatten().flatten().filter_map(|entry| {
        let name = entry.file_name().into_string().ok()?;
        let (_, place) = name.strip_prefix("mount-")?.split_once('-')?;
        let (address, number) = place.rsplit_once('-')?;
        number.parse::<u32>().ok()?;
        Some((address.into(), read_note(&entry.path())?, entry.path()))
    })
}

/// Leaves out the addresses that the original has moved on from.
fn drop_overtaken(notes: &mut BTreeMap<String, Vec<Note>>, copy_start: impl Fn(&str) -> Option<Progress>) {
    let mut originals = notes.clone();
    originals.retain(|address, _| copy_start(address).is_none());
    notes.retain(|address, earlier| {
        let overtakes = |later: &Vec<Note>| may_follow(later, earlier) && !may_follow(earlier, later);
        !(originals.contains_key(address) && originals.values().any(overtakes))
    });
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
    volume: &Volume,
    notes: &BTreeMap<String, Vec<Note>>,
) -> bool {
    let ours = volume.arbiter().progress();
    let serves_another = async |(address, notes): (&String, &Vec<Note>)| {
        let Some(other) = device.neighbour(address) else { return false };
        let asking = async {
            let other = other.open(Access::Observer).await?;
            // After a restore it has another id.
            let is_the_volumes = match other.progress().disk == ours.disk {
                true => has_reached(&*other, notes).await?,
                false => {
                    other.lead().await.is_ok() && other.written().is_some_and(|it| it.volume == volume.id())
                }
            };
            Ok(is_the_volumes && other.progress().boot_id != ours.boot_id)
        };
        match env.timeout(STORE_PATIENCE, asking).await {
            Ok(Ok(is_served)) => is_served,
            // It has other keys.
            Ok(Err(Error::Volume(_))) => true,
            _ => false,
        }
    };
    join_all(notes.iter().map(serves_another)).await.contains(&true)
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
