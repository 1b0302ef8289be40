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
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use futures::future::join_all;
use shoal_disk::{Access, Device, Disk, Volume};
use shoal_env::Env;
use shoal_format::VolumeId;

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

    fn notes(&self, place: &Place) -> Vec<Note> {
        let prefix = place.file("");
        let names = self.names.iter().filter(|name| name.starts_with(&prefix));
        names.filter_map(|name| read_note(&self.dir.join(name))).collect()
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
                let other = device.neighbour(&place.address)?.open(Access::Observer).await.ok()?;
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

/// Fails if a server with this directory has seen `first` further on. It is served at `address`, or was.
pub async fn refuse_rollback(dir: &Path, first: &dyn Disk, address: &str) -> Result<()> {
    let (memory, here) = (Memory::list(dir), Place::of(first, address));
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
    let (memory, here) = (Memory::list(dir), Place::of(&**first, first.name()));
    let is_new = memory.places_of(volume.id()).all(|place| place != here);
    let is_copy = memory.is(&here, "copy") || is_new && memory.is_copy(env, device, volume, &here).await;
    memory.refuse_rollback(&**first, &here, is_copy).await?;
    ensure!(is_copy || !first.is_outdated().await?, super::rolled_back(&**first, "its store's machine"));
    let file = memory.enter(volume.id(), &here, is_copy).map_err(|error| {
        anyhow!("can't keep the server's state in {}: {error}; give another --state-dir", dir.display())
    })?;
    Ok(Some(Seen::new(env, dir, first, file)))
}
