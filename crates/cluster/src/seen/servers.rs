//! What servers remember of a volume's first disk. That gives any other old one away, so it is enough.
//!
//! A disk's id and its store's address make a *place*. Every place of a volume speaks for all the others, since a store may move.
//! Only a *copy*, which was first served while its original still was, goes its own way.
//!
//! | File | Says |
//! |---|---|
//! | `DISK-ADDRESS-N` | A note. The number is the first that no running server has locked |
//! | `volume-VOLUME-ADDRESS-DISK` | That the place is this volume's |
//! | `DISK-ADDRESS-replaced` | That a rollback was accepted since. The disk lacks all that came after, however far on it is |
//! | `DISK-ADDRESS-copy` | That it is a copy |

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use futures::future::join_all;
use shoal_disk::{Access, Device, Disk, Error, Progress, Volume};
use shoal_env::Env;
use shoal_format::{VolumeId, superblock};

use super::{Note, Seen, claim, has_reached, hold_to, read_note, touch};

/// For a store at a former address to answer.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(PartialEq)]
struct Place {
    disk: u64,
    address: String,
}

impl Place {
    fn of(first: &dyn Disk, address: &str) -> Self {
        Self { disk: first.progress().disk, address: address.replace('/', "_") }
    }

    fn file(&self, ending: impl std::fmt::Display) -> String {
        format!("{:016x}-{}-{ending}", self.disk, self.address)
    }
}

/// A state directory, as it was when it was listed.
struct Memory<'a> {
    dir: &'a Path,
    names: Vec<String>,
}

impl<'a> Memory<'a> {
    fn list(dir: &'a Path) -> Self {
        let entries = fs::read_dir(dir).into_iter().flatten().flatten();
        Self { dir, names: entries.filter_map(|entry| entry.file_name().into_string().ok()).collect() }
    }

    fn places(&self) -> impl Iterator<Item = (VolumeId, Place)> {
        self.names.iter().filter_map(|name| {
            let (volume, place) = name.strip_prefix("volume-")?.split_once('-')?;
            let (address, disk) = place.rsplit_once('-')?;
            let [volume, disk] = [volume, disk].map(|id| u64::from_str_radix(id, 16).ok());
            Some((VolumeId(volume?), Place { disk: disk?, address: address.into() }))
        })
    }

    fn places_of(&self, volume: VolumeId) -> impl Iterator<Item = Place> {
        self.places().filter(move |(of, _)| *of == volume).map(|(_, place)| place)
    }

    fn is(&self, place: &Place, what: &str) -> bool {
        self.names.contains(&place.file(what))
    }

    fn files(&self, place: &Place) -> impl Iterator<Item = PathBuf> {
        let prefix = place.file("");
        self.names.iter().filter(move |name| name.starts_with(&prefix)).map(|name| self.dir.join(name))
    }

    fn notes(&self, place: &Place) -> Vec<Note> {
        self.files(place).filter_map(|path| read_note(&path)).collect()
    }

    /// Whether a server on this machine is running on that place.
    fn is_in_use(&self, place: &Place) -> bool {
        let mut files = self.files(place).filter_map(|path| fs::File::open(path).ok());
        files.any(|file| matches!(file.try_lock_shared(), Err(fs::TryLockError::WouldBlock)))
    }

    fn is_of_format_8(&self, place: &Place) -> bool {
        let is_short =
            |path: &PathBuf| fs::read(path).is_ok_and(|it| superblock::unseal::<Progress>(&it).is_ok());
        let count = self.files(place).filter(is_short).count();
        count > 0 && count == self.notes(place).len()
    }

    /// Format 8 marked no copies, and let each address go its own way. This gives the marks that it lacks, and takes them as made.
    /// A place that may be where this disk moved on to gets none, so of two copies the one that is further on must start first.
    async fn part_copies_of_format_8(&mut self, first: &dyn Disk, here: &Place) -> Result<Vec<String>> {
        let volume = self.places().find(|(_, place)| place == here).map(|(volume, _)| volume);
        let Some(volume) = volume.filter(|_| self.is_of_format_8(here) && !self.is(here, "copy")) else {
            return Ok(Vec::new());
        };
        let (ours, mut marks) = (self.notes(here), Vec::new());
        for place in Vec::from_iter(self.places_of(volume)) {
            let theirs = self.notes(&place);
            if place.address != here.address
                && self.is_of_format_8(&place)
                && !may_follow(&theirs, &ours)
                && !has_reached(first, &theirs).await?
            {
                marks.push(place.file("copy"));
            }
        }
        self.names.extend(marks.clone());
        Ok(marks)
    }

    async fn refuse_rollback(&self, first: &dyn Disk, here: &Place, is_copy: bool) -> Result<()> {
        let speaks =
            |place: &Place| place.disk == here.disk && (place == here || !is_copy && !self.is(place, "copy"));
        for (_, place) in self.places().filter(|(_, place)| speaks(place)) {
            ensure!(
                !self.is(&place, "replaced"),
                "disk 0 of the volume, at {}, is an old copy: a server has since seen another take its place; \
                 put the latest copy back, or if that was meant, say so with `shoal store --accept-rollback`",
                first.name()
            );
            ensure!(hold_to(first, &self.notes(&place)).await?, super::rolled_back(first, "a server"));
        }
        Ok(())
    }

    /// For a disk that is met at `here` for the first time.
    async fn is_copy(&self, env: &Env, device: &dyn Device, volume: &Volume, here: &Place) -> bool {
        let first = &**volume.arbiter();
        let shows = async |place: Place| {
            let notes = self.notes(&place);
            if self.is(&place, "copy") {
                // That copy has been given a new id, or has moved.
                let has_moved = async { has_reached(first, &notes).await == Ok(true) };
                return place.address == here.address
                    || place.disk == here.disk && !notes.is_empty() && has_moved.await;
            }
            let is_still_served = async {
                let other = match device.neighbour(&place.address)?.open(Access::Observer).await {
                    // It has other keys than we have, but a server here is using it.
                    Err(Error::Volume(_)) => return Some(self.is_in_use(&place)),
                    opened => opened.ok()?,
                };
                let is_another = other.progress().boot_id != first.progress().boot_id;
                Some(
                    is_another
                        && other.progress().disk == place.disk
                        && has_reached(&*other, &notes).await.ok()?,
                )
            };
            place.address != here.address
                && !self.is(&place, "replaced")
                && env.timeout(PATIENCE, is_still_served).await.is_ok_and(|served| served == Some(true))
        };
        join_all(self.places_of(volume.id()).map(shows)).await.contains(&true)
    }

    fn enter(&self, volume: VolumeId, here: &Place, is_copy: bool) -> io::Result<fs::File> {
        if is_copy {
            touch(self.dir, &here.file("copy"))?;
        }
        touch(self.dir, &format!("volume-{:016x}-{}-{:016x}", volume.0, here.address, here.disk))?;
        for place in self.places_of(volume).filter(|place| place.disk != here.disk) {
            if place.address == here.address || !is_copy && !self.is(&place, "copy") {
                touch(self.dir, &place.file("replaced"))?;
            }
        }
        let mut free = (0..).filter_map(|number| claim(self.dir, &here.file(number)).transpose());
        free.next().expect("no machine runs so many servers")
    }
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

/// Fails if a server with this directory has seen `first` further on. It is served at `address`, or was.
pub async fn refuse_rollback(dir: &Path, first: &dyn Disk, address: &str) -> Result<()> {
    let (mut memory, here) = (Memory::list(dir), Place::of(first, address));
    memory.part_copies_of_format_8(first, &here).await?;
    memory.refuse_rollback(first, &here, memory.is(&here, "copy")).await
}

/// The same, and if its store's machine has. Then it begins a note, except for an image in Ceph, which has a record of its own.
/// `device` is any of the volume's.
pub async fn recall(
    env: &Env,
    dir: &Path,
    device: &dyn Device,
    volume: &Volume,
) -> Result<Option<Arc<Seen>>> {
    let first = volume.arbiter();
    if shoal_disk::is_rbd(first.name()) {
        return Ok(None);
    }
    let (mut memory, here) = (Memory::list(dir), Place::of(&**first, first.name()));
    let marks = memory.part_copies_of_format_8(&**first, &here).await?;
    let is_new = memory.places_of(volume.id()).all(|place| place != here);
    let is_copy = memory.is(&here, "copy") || is_new && memory.is_copy(env, device, volume, &here).await;
    memory.refuse_rollback(&**first, &here, is_copy).await?;
    ensure!(is_copy || !first.is_outdated().await?, super::rolled_back(&**first, "its store's machine"));
    let marked = marks.iter().try_for_each(|mark| touch(dir, mark).map(drop));
    let file = marked.and_then(|()| memory.enter(volume.id(), &here, is_copy)).map_err(|error| {
        anyhow!("can't keep the server's state in {}: {error}; give another --state-dir", dir.display())
    })?;
    Ok(Some(Seen::new(env, dir, first, file)))
}
