//! What servers remember of a volume's first disk. That gives any other old one away, so it is enough.
//!
//! A disk's id and its store's address make a *place*. Every place of a volume speaks for all the others, since a store may move.
//! Only a *copy*, which was first served while its original still was, goes its own way. It begins a *line*, whose places speak for one another likewise.
//! But a disk has moved if it has all that the original has, nobody leads that, and the original's own server has come to it.
//!
//! | File | Says |
//! |---|---|
//! | `DISK-ADDRESS-N` | A note. The number is the first that no running server has locked |
//! | `volume-VOLUME-ADDRESS-DISK` | That the place is this volume's |
//! | `DISK-ADDRESS-by-SERVER` | That the server with that address has served it |
//! | `DISK-ADDRESS-replaced` | That a rollback was accepted since. The disk lacks all that came after, however far on it is |
//! | `DISK-ADDRESS-copy` | That it is a copy, and with which start of its store that line began |
//! | `DISK-ADDRESS-joined` | That a disk of that line has since come here. The place speaks for both lines |

use std::fs;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use futures::future::{Either, join_all};
use shoal_disk::{Access, Device, Disk, Error, Progress, Volume};
use shoal_env::Env;
use shoal_format::reservation::was_accepted_after;
use shoal_format::{VolumeId, superblock};

use super::{
    Note, Seen, claim, has_reached, hold_to, images, is_on, line_from, may_follow, read_note, touch,
};

/// For a store at a former address to answer.
const PATIENCE: Duration = Duration::from_secs(5);
/// For its leader to beat, or a standby to take over. Several times what either takes.
const LONGEST_STILLNESS: Duration = Duration::from_secs(3);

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

/// The start of a store with which a copy began to go its own way, and no flushes. `None` for the original.
type Line = Option<Progress>;

/// What a disk is to the places of its line, from the least evidence of a copy to the most.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Kinship {
    Same,
    /// The store at this address refuses our keys, and so may be the original's, or any volume's.
    Unknown(String),
    Copy,
}

/// On a disk that isn't old.
struct Verdict {
    line: Line,
    kinship: Kinship,
    /// The disk's own line, if it has come to a known place of another.
    joined: Line,
}

/// A state directory, as it was when it was listed.
struct Memory<'a> {
    dir: &'a Path,
    names: Vec<String>,
    /// `by-SERVER`, if a server is asking whose address is the same at each start.
    by: Option<String>,
}

impl<'a> Memory<'a> {
    fn list(dir: &'a Path) -> Self {
        let entries = fs::read_dir(dir).into_iter().flatten().flatten();
        let names = entries.filter_map(|entry| entry.file_name().into_string().ok()).collect();
        Self { dir, names, by: None }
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
        let marks = ["copy", "joined"].map(|mark| self.dir.join(place.file(mark)));
        self.files(place).filter(|path| !marks.contains(path)).filter_map(|path| read_note(&path)).collect()
    }

    fn line(&self, place: &Place) -> Line {
        self.is(place, "copy").then(|| {
            // A mark that is empty has only the notes to go by.
            let note = read_note(&self.dir.join(place.file("copy"))).or_else(|| self.notes(place).pop());
            line_from(note.unwrap_or_default().0)
        })
    }

    fn speaks_for(&self, place: &Place, line: Line) -> bool {
        let joined = || read_note(&self.dir.join(place.file("joined"))).map(|(start, _)| start);
        self.line(place) == line || line.is_some() && joined() == line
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
    async fn part_copies_of_format_8(&mut self, first: &dyn Disk, here: &Place) -> Result<Vec<Place>> {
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
                marks.push(place);
            }
        }
        self.names.extend(marks.iter().map(|place| place.file("copy")));
        Ok(marks)
    }

    async fn refuse_rollback(&self, first: &dyn Disk, here: &Place, line: Line) -> Result<()> {
        let speaks = |place: &Place| place.disk == here.disk && self.speaks_for(place, line);
        for (_, place) in self.places().filter(|(_, place)| speaks(place)) {
            ensure!(!self.is(&place, "replaced"), super::replaced(first));
            ensure!(hold_to(first, &self.notes(&place)).await?, super::rolled_back(first, "a server"));
        }
        Ok(())
    }

    /// The line that a disk comes from. Its address says nothing of that: the original may move to where a copy was.
    async fn descent(&self, first: &dyn Disk, volume: VolumeId) -> Result<Line> {
        let mut latest: Line = None;
        for place in Vec::from_iter(self.places_of(volume)) {
            let Some(start) = self.line(&place) else { continue };
            if is_on(first, start).await? {
                latest = latest.max(Some(start));
            }
        }
        Ok(latest)
    }

    /// Whether `other`, whose store still runs at that place, was left behind by a move to `first`.
    async fn was_left(&self, env: &Env, place: &Place, other: &dyn Disk, first: &dyn Disk) -> bool {
        let is_still = async {
            let lead = other.lead().await.ok()?;
            env.sleep(LONGEST_STILLNESS).await;
            Some(other.lead().await.ok()? == lead)
        };
        self.by.as_ref().is_some_and(|by| self.is(place, by))
            && !self.is_in_use(place)
            && other.progress().disk == first.progress().disk
            && other.progress().flushes <= first.progress().flushes
            && has_reached(first, &self.notes(place)).await == Ok(true)
            && env.timeout(LONGEST_STILLNESS + PATIENCE, is_still).await == Ok(Some(true))
    }

    /// Whether such a disk has taken over from the places of that line.
    async fn kinship(
        &self,
        env: &Env,
        device: &dyn Device,
        volume: &Volume,
        here: &Place,
        line: Line,
    ) -> Kinship {
        let first = &**volume.arbiter();
        let shows = async |place: Place| {
            // A disk that a move left behind has all that its own place has noted, but is no original.
            let peers =
                self.places_of(volume.id()).filter(|it| it.disk == place.disk && self.speaks_for(it, line));
            let notes = Vec::from_iter(peers.flat_map(|peer| self.notes(&peer)));
            if place.address == here.address || self.is(&place, "replaced") {
                return Kinship::Same;
            }
            let asking = async {
                let other = match device.neighbour(&place.address)?.open(Access::Observer).await {
                    Err(Error::Volume(_)) if self.is_in_use(&place) => {
                        return Some(Either::Left(Kinship::Copy));
                    }
                    Err(Error::Volume(_)) => {
                        return Some(Either::Left(Kinship::Unknown(place.address.clone())));
                    }
                    opened => opened.ok()?,
                };
                let is_another = other.progress().boot_id != first.progress().boot_id;
                let is_served = is_another
                    && other.progress().disk == place.disk
                    && has_reached(&*other, &notes).await.ok()?;
                is_served.then_some(Either::Right(other))
            };
            match env.timeout(PATIENCE, asking).await.ok().flatten() {
                None => Kinship::Same,
                Some(Either::Left(kinship)) => kinship,
                Some(Either::Right(other)) => match self.was_left(env, &place, &*other, first).await {
                    true => Kinship::Same,
                    false => Kinship::Copy,
                },
            }
        };
        let places = self.places_of(volume.id()).filter(|place| self.speaks_for(place, line));
        join_all(places.map(shows)).await.into_iter().max().unwrap_or(Kinship::Same)
    }

    /// Fails if this machine or the store's has seen the first disk further on.
    async fn judge(&self, env: &Env, device: &dyn Device, volume: &Volume, here: &Place) -> Result<Verdict> {
        let first = &**volume.arbiter();
        let (mut line, mut kinship) = (self.line(here), Kinship::Same);
        let descent = self.descent(first, volume.id()).await?;
        let mut joined = None;
        if line.is_none() && self.places_of(volume.id()).all(|place| place != *here) {
            line = descent;
            kinship = self.kinship(env, device, volume, here, line).await;
        } else if descent > line {
            joined = descent;
            self.refuse_rollback(first, here, joined).await?;
        }
        if kinship == Kinship::Copy {
            line = Some(line_from(first.progress()));
        }
        // An id that is new to us may yet be from before those that we know.
        if self.places_of(volume.id()).all(|place| place.disk != here.disk) {
            let mut known = self.places_of(volume.id()).filter(|place| self.speaks_for(place, line));
            ensure!(
                known.all(|place| !was_accepted_after(place.disk, here.disk, env.wall_time())),
                super::replaced(first)
            );
        }
        self.refuse_rollback(first, here, line).await?;
        ensure!(
            line.is_some() || !first.is_outdated().await?,
            super::rolled_back(first, "its store's machine")
        );
        Ok(Verdict { line, kinship, joined })
    }

    fn mark(&self, place: &Place, what: &str, line: Line) -> io::Result<()> {
        let Some(start) = line else { return Ok(()) };
        let note: Note = (start, None);
        touch(self.dir, &place.file(what))?.write_all_at(&superblock::seal(&note), 0)
    }

    fn enter(&self, volume: VolumeId, here: &Place, verdict: &Verdict) -> io::Result<fs::File> {
        let line = verdict.line;
        self.mark(here, "copy", line)?;
        self.mark(here, "joined", verdict.joined)?;
        touch(self.dir, &format!("volume-{:016x}-{}-{:016x}", volume.0, here.address, here.disk))?;
        if let Some(by) = &self.by {
            touch(self.dir, &here.file(by))?;
        }
        for place in self.places_of(volume).filter(|place| place.disk != here.disk) {
            if place.address == here.address || self.line(&place) == line {
                touch(self.dir, &place.file("replaced"))?;
            }
        }
        let mut free = (0..).filter_map(|number| claim(self.dir, &here.file(number)).transpose());
        free.next().expect("no machine runs so many servers")
    }
}

/// Fails if a server with this directory has seen `first` further on. It is served at `address`, or was.
pub async fn refuse_rollback(dir: &Path, first: &dyn Disk, address: &str) -> Result<()> {
    let (mut memory, here) = (Memory::list(dir), Place::of(first, address));
    memory.part_copies_of_format_8(first, &here).await?;
    memory.refuse_rollback(first, &here, memory.line(&here)).await
}

/// The same, and if its store's machine has, for a disk that is being served. `device` is any of the volume's.
pub async fn refuse_served_rollback(
    env: &Env,
    dir: &Path,
    device: &dyn Device,
    volume: &Volume,
) -> Result<()> {
    let first = volume.arbiter();
    if shoal_disk::is_rbd(first.name()) {
        return images::refuse_replaced(dir, &**first);
    }
    let (mut memory, here) = (Memory::list(dir), Place::of(&**first, first.name()));
    memory.part_copies_of_format_8(&**first, &here).await?;
    memory.judge(env, device, volume, &here).await.map(drop)
}

/// For `shoal up`, whose directory is copied along with its disks. No original relies on the notes there,
/// so where a server couldn't tell a copy from a move, this records a move.
pub async fn settle(env: &Env, dir: &Path, device: &dyn Device, volume: &Volume) -> Result<()> {
    let first = volume.arbiter();
    let (memory, here) = (Memory::list(dir), Place::of(&**first, first.name()));
    if memory.places_of(volume.id()).any(|place| place == here) {
        return Ok(());
    }
    let verdict = memory.judge(env, device, volume, &here).await?;
    if let Kinship::Unknown(_) = verdict.kinship {
        memory.enter(volume.id(), &here, &verdict)?;
    }
    Ok(())
}

/// As [`refuse_served_rollback`]. Then it begins a note, except for an image in Ceph, which has a record of its own.
/// `server` is the caller's address, unless that is drawn at each start.
pub async fn recall(
    env: &Env,
    dir: &Path,
    server: Option<&str>,
    device: &dyn Device,
    volume: &Volume,
) -> Result<Option<Arc<Seen>>> {
    let first = volume.arbiter();
    if shoal_disk::is_rbd(first.name()) {
        images::refuse_replaced(dir, &**first)?;
        if let Err(error) = images::enter(dir, volume) {
            tracing::warn!(%error, "can't write to the state directory, so a rollback may go unnoticed");
        }
        return Ok(None);
    }
    let (mut memory, here) = (Memory::list(dir), Place::of(&**first, first.name()));
    memory.by = server.map(|address| format!("by-{}", address.replace('/', "_")));
    let marks = memory.part_copies_of_format_8(&**first, &here).await?;
    let verdict = memory.judge(env, device, volume, &here).await?;
    // Either guess would do harm: to the original, or to the notes that give an old disk away.
    if let Kinship::Unknown(former) = &verdict.kinship {
        bail!(
            "can't tell whether {} has this volume or a copy, since the store at its former address, {former}, \
             has other keys; for a copy give a --state-dir of its own, or else stop that store until this server has started",
            first.name()
        );
    }
    let marked = marks.iter().try_for_each(|place| memory.mark(place, "copy", memory.line(place)));
    let file = marked.and_then(|()| memory.enter(volume.id(), &here, &verdict)).map_err(|error| {
        anyhow!("can't keep the server's state in {}: {error}; give another --state-dir", dir.display())
    })?;
    Ok(Some(Seen::new(env, dir, first, file)))
}
