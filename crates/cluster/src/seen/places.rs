//! The rules by which servers and mounts judge a volume's first disk. The names of a mount's files begin with `mount-`.
//!
//! A disk's id and its store's address make a *place*. Every place of a volume speaks for all the others, since a store may move.
//! Only a *copy*, which was first served while its original still was, goes its own way. It begins a *line*, whose places speak for one another likewise.
//! But a disk has moved if it has all that the original has, nobody leads that, and the original's own server has come to it.
//!
//! | File | Says |
//! |---|---|
//! | `DISK-ADDRESS-N` | A note. The number is the first that no running process has locked |
//! | `volume-VOLUME-ADDRESS-DISK` | That the place is this volume's. Mounts go by the notes instead |
//! | `DISK-ADDRESS-by-SERVER` | That the server with that address has served it |
//! | `DISK-ADDRESS-changed` | That a mount has changed files there. Its `mtime` says when it last did |
//! | `DISK-ADDRESS-replaced` | That a rollback was accepted since. The disk lacks all that came after, however far on it is |
//! | `DISK-ADDRESS-copy` | That it is a copy, and with which start of its store that line began |
//! | `DISK-ADDRESS-joined` | That a disk of that line has since come here. The place speaks for both lines |
//! | `DISK-ADDRESS-beside-OTHER` | That the disk with that id, which an earlier build mounted too, didn't replace it |

use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::{Either, join_all};
use shoal_disk::{Access, Device, Disk, Error, Progress, Volume};
use shoal_env::Env;
use shoal_format::reservation::was_accepted_after;
use shoal_format::{VolumeId, superblock};

use super::{
    Note, claim, has_reached, hold_to, is_on, line_from, may_be_from_before, may_follow, read_note, touch,
};

/// For a store at a former address to answer.
const PATIENCE: Duration = Duration::from_secs(5);
/// For its leader to beat, or a standby to take over. Several times what either takes.
const LONGEST_STILLNESS: Duration = Duration::from_secs(3);

#[derive(PartialEq)]
pub struct Place {
    pub disk: u64,
    address: String,
}

impl Place {
    pub fn of(first: &dyn Disk, address: &str) -> Self {
        Self { disk: first.progress().disk, address: address.replace('/', "_") }
    }

    pub fn file(&self, ending: impl std::fmt::Display) -> String {
        format!("{:016x}-{}-{ending}", self.disk, self.address)
    }
}

/// The start of a store with which a copy began to go its own way, and no flushes. `None` for the original.
type Line = Option<Progress>;

/// What a disk is to the places of its line, from the least evidence of a copy to the most.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Kinship {
    Same,
    /// The store at this address refuses our keys, and so may be the original's, or any volume's.
    Unknown(String),
    Copy,
}

/// On a disk that isn't old.
pub struct Verdict {
    line: Line,
    pub kinship: Kinship,
    /// The disk's own line, if it has come to a known place of another.
    joined: Line,
    /// Places with other ids that this disk has not replaced.
    beside: Vec<Place>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    Server,
    Mount,
}

impl Role {
    pub fn file(self, name: &str) -> String {
        format!("{}{name}", if self == Self::Mount { "mount-" } else { "" })
    }
}

/// The ending of the file which says that the server with this address has served a place.
pub fn by(server: &str) -> String {
    format!("by-{}", server.replace('/', "_"))
}

fn beside(other: &Place) -> String {
    format!("beside-{:016x}", other.disk)
}

/// Whether its leader beats.
async fn is_led(env: &Env, disk: &dyn Disk) -> bool {
    const LOOKS: u32 = 30;
    let Ok(before) = disk.lead().await else { return false };
    for _ in 0..LOOKS {
        env.sleep(LONGEST_STILLNESS / LOOKS).await;
        if disk.lead().await.is_ok_and(|lead| lead != before) {
            return true;
        }
    }
    false
}

fn place_of(volume: VolumeId, place: &Place) -> String {
    format!("volume-{:016x}-{}-{:016x}", volume.0, place.address, place.disk)
}

/// A state directory, as it was when it was listed.
pub struct Memory<'a> {
    dir: &'a Path,
    role: Role,
    /// Without the role's prefix.
    names: Vec<String>,
    /// Those that the disk at hand has disproved. They are deleted if it is entered.
    forgotten: Vec<String>,
    /// `by-SERVER`, of the server that is asking if its address is the same at each start, or of a mount's leader.
    pub by: Option<String>,
}

impl<'a> Memory<'a> {
    fn list(dir: &'a Path, role: Role) -> Self {
        let (entries, prefix) = (fs::read_dir(dir).into_iter().flatten().flatten(), role.file(""));
        let names =
            entries.filter_map(|entry| Some(entry.file_name().to_str()?.strip_prefix(&prefix)?.into()));
        Self { dir, role, names: names.collect(), forgotten: Vec::new(), by: None }
    }

    pub fn of_servers(dir: &'a Path) -> Self {
        Self::list(dir, Role::Server)
    }

    /// A place counts once it has a note, so deleting the files of an id is all that it takes to forget it.
    pub fn of_mounts(dir: &'a Path, volume: &Volume) -> Self {
        let mut memory = Self::list(dir, Role::Mount);
        let places = BTreeSet::from_iter(memory.names.iter().filter_map(|name| {
            let (address, number) = name.split_once('-')?.1.rsplit_once('-')?;
            number.parse::<u32>().ok()?;
            let (Progress { disk, .. }, written) = read_note(&memory.path(name))?;
            let is_ours = disk == volume.arbiter().progress().disk
                || written.is_some_and(|it| it.volume == volume.id());
            is_ours.then(|| place_of(volume.id(), &Place { disk, address: address.into() }))
        }));
        memory.names.extend(places);
        memory
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.join(self.role.file(name))
    }

    fn touch(&self, name: &str) -> io::Result<fs::File> {
        touch(self.dir, &self.role.file(name))
    }

    fn forget(&mut self, which: impl Fn(&str) -> bool) {
        self.forgotten.extend(self.names.extract_if(.., |name| which(name)));
    }

    fn places(&self) -> impl Iterator<Item = (VolumeId, Place)> {
        self.names.iter().filter_map(|name| {
            let (volume, place) = name.strip_prefix("volume-")?.split_once('-')?;
            let (address, disk) = place.rsplit_once('-')?;
            let [volume, disk] = [volume, disk].map(|id| u64::from_str_radix(id, 16).ok());
            Some((VolumeId(volume?), Place { disk: disk?, address: address.into() }))
        })
    }

    pub fn places_of(&self, volume: VolumeId) -> impl Iterator<Item = Place> {
        self.places().filter(move |(of, _)| *of == volume).map(|(_, place)| place)
    }

    fn is(&self, place: &Place, what: &str) -> bool {
        self.names.contains(&place.file(what))
    }

    fn files(&self, place: &Place) -> impl Iterator<Item = PathBuf> {
        let prefix = place.file("");
        self.names.iter().filter(move |name| name.starts_with(&prefix)).map(|name| self.path(name))
    }

    fn notes(&self, place: &Place) -> Vec<Note> {
        let marks = ["copy", "joined"].map(|mark| self.path(&place.file(mark)));
        self.files(place).filter(|path| !marks.contains(path)).filter_map(|path| read_note(&path)).collect()
    }

    pub fn line(&self, place: &Place) -> Line {
        self.is(place, "copy").then(|| {
            // A mark that is empty has only the notes to go by.
            let note = read_note(&self.path(&place.file("copy"))).or_else(|| self.notes(place).pop());
            line_from(note.unwrap_or_default().0)
        })
    }

    fn speaks_for(&self, place: &Place, line: Line) -> bool {
        let joined = || read_note(&self.path(&place.file("joined"))).map(|(start, _)| start);
        self.line(place) == line || line.is_some() && self.is(place, "joined") && joined() == line
    }

    /// Whether a process on this machine is running on that place.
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
    pub async fn part_copies_of_format_8(&mut self, first: &dyn Disk, here: &Place) -> Result<Vec<Place>> {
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

    pub async fn refuse_rollback(&self, first: &dyn Disk, here: &Place, line: Line) -> Result<()> {
        let speaks = |place: &Place| place.disk == here.disk && self.speaks_for(place, line);
        for (_, place) in self.places().filter(|(_, place)| speaks(place)) {
            ensure!(!self.is(&place, "replaced"), super::replaced(first, self.witness()));
            ensure!(hold_to(first, &self.notes(&place)).await?, super::rolled_back(first, self.witness()));
        }
        Ok(())
    }

    fn witness(&self) -> &'static str {
        match self.role {
            Role::Server => "a server",
            Role::Mount => "a mount on this machine",
        }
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
                let is_the_original = match other.progress().disk {
                    id if id == place.disk => has_reached(&*other, &notes).await.ok()?,
                    // It was restored, and this machine hasn't been there since.
                    id => {
                        was_accepted_after(id, place.disk, env.wall_time())
                            && self.places_of(volume.id()).all(|known| known.disk != id)
                            && other.lead().await.is_ok()
                            && other.written().is_some_and(|written| written.volume == volume.id())
                            // A later acceptance may have replaced it in turn, unless it is still at work.
                            && (was_accepted_after(id, here.disk, env.wall_time())
                                || self.role == Role::Mount && is_led(env, &*other).await)
                    }
                };
                (is_another && is_the_original).then_some(Either::Right(other))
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

    /// Earlier builds' mounts marked no accepted copy, so two ids at two addresses may be on one line. One that comes back to
    /// its place replaces neither a later one, nor one that is still led.
    async fn unmarked_kin(
        &self,
        env: &Env,
        device: &dyn Device,
        volume: VolumeId,
        here: &Place,
    ) -> Vec<Place> {
        if self.role != Role::Mount || self.places_of(volume).all(|place| place != *here) {
            return Vec::new();
        }
        let is_in_doubt = |place: &Place| {
            place.disk != here.disk
                && place.address != here.address
                && self.line(place) == self.line(here)
                && !self.is(place, "replaced")
        };
        let spare = async |place: Place| {
            let (disk, neighbour) = (place.disk, device.neighbour(&place.address));
            let asking = async move {
                match neighbour?.open(Access::Observer).await {
                    Ok(other) => Some(other.progress().disk == disk && is_led(env, &*other).await),
                    // It has other keys.
                    Err(error) => Some(matches!(error, Error::Volume(_))),
                }
            };
            let is_spared = self.is(&place, &beside(here))
                || was_accepted_after(place.disk, here.disk, env.wall_time())
                || env.timeout(PATIENCE, asking).await == Ok(Some(true));
            is_spared.then_some(place)
        };
        join_all(self.places_of(volume).filter(is_in_doubt).map(spare)).await.into_iter().flatten().collect()
    }

    /// A copy was served here, but this machine has seen the original go on without it, and `first` has all that. So what was
    /// here was no move, and its notes are no longer held against the original.
    async fn forget_copy(
        &mut self,
        first: &dyn Disk,
        volume: VolumeId,
        here: &Place,
        descent: Line,
    ) -> Result<()> {
        if self.line(here) <= descent || self.is(here, "joined") || self.is_in_use(here) {
            return Ok(());
        }
        let originals =
            self.places_of(volume).filter(|it| it.disk == here.disk && self.speaks_for(it, descent));
        let originals = Vec::from_iter(originals);
        let time_of = |path: PathBuf| path.metadata().ok()?.modified().ok();
        let last_use = |place| self.files(place).filter_map(time_of).max();
        let last_change = |place: &Place| time_of(self.path(&place.file("changed")));
        let (ours, theirs) =
            (self.notes(here), Vec::from_iter(originals.iter().flat_map(|it| self.notes(it))));
        let has_turned_back = originals.iter().any(|original| match self.role {
            // A machine that met the copy first has the two mixed up. Servers are the first defence, so they take no chance on that.
            Role::Server => last_use(original) > last_use(here),
            // A disk that a move left behind goes on too, if it is merely mounted. What counts is where our last changes are.
            Role::Mount => last_change(original) >= last_change(here),
        });
        if has_turned_back
            && !may_follow(&ours, &theirs)
            && !has_reached(first, &ours).await?
            && has_reached(first, &theirs).await?
        {
            self.forget(|name| name.starts_with(&here.file("")) || name == place_of(volume, here));
        }
        Ok(())
    }

    /// A move may be rehearsed with an accepted copy while the original is stopped, and a mount takes that for a restore. It
    /// takes that back if the original comes to the only address that the later ids have had, and has never been there itself.
    pub fn forget_rehearsal(&mut self, env: &Env, volume: VolumeId, here: &Place) {
        let (ours, others): (Vec<_>, Vec<_>) = self.places_of(volume).partition(|it| it.disk == here.disk);
        let is_later = |other: &&Place| !was_accepted_after(here.disk, other.disk, env.wall_time());
        let later = Vec::from_iter(others.iter().filter(is_later).filter(|other| self.line(other).is_none()));
        if !ours.contains(here) && !later.is_empty() && later.iter().all(|it| it.address == here.address) {
            self.forget(|name| ours.iter().any(|place| name == place.file("replaced")));
        }
    }

    /// Fails if this machine has seen the first disk further on. A server asks the store's machine too.
    pub async fn judge(
        &mut self,
        env: &Env,
        device: &dyn Device,
        volume: &Volume,
        here: &Place,
    ) -> Result<Verdict> {
        let first = &**volume.arbiter();
        let descent = self.descent(first, volume.id()).await?;
        self.forget_copy(first, volume.id(), here, descent).await?;
        let (mut line, mut kinship) = (self.line(here), Kinship::Same);
        let mut joined = None;
        if line.is_none() && self.places_of(volume.id()).all(|place| place != *here) {
            line = descent;
            kinship = self.kinship(env, device, volume, here, line).await;
        } else if descent > line {
            joined = descent;
            self.refuse_rollback(first, here, joined).await?;
        }
        // A mount can't wait for the operator's word, and the servers have had it.
        if kinship == Kinship::Copy || kinship != Kinship::Same && self.role == Role::Mount {
            line = Some(line_from(first.progress()));
        }
        // An id that is new to us may yet be from before those that we know.
        let is_new = self.places_of(volume.id()).all(|place| place.disk != here.disk);
        if is_new {
            let mut known = self.places_of(volume.id()).filter(|place| self.speaks_for(place, line));
            let is_later = |place: Place| may_be_from_before(env, here.disk, place.disk, &self.notes(&place));
            ensure!(!known.any(is_later), super::replaced(first, self.witness()));
        }
        self.refuse_rollback(first, here, line).await?;
        if self.role == Role::Server && line.is_none() {
            let store = "its store's machine";
            ensure!(!first.is_outdated().await?, super::rolled_back(first, store));
            // The later id may have been a rehearsal's. Only a server that has served this one has a reason to think so.
            ensure!(!is_new || !first.has_later_id().await?, super::replaced(first, store));
        }
        let beside = self.unmarked_kin(env, device, volume.id(), here).await;
        Ok(Verdict { line, kinship, joined, beside })
    }

    pub fn mark(&self, place: &Place, what: &str, line: Line) -> io::Result<()> {
        let Some(start) = line else { return Ok(()) };
        let note: Note = (start, None);
        self.touch(&place.file(what))?.write_all_at(&superblock::seal(&note), 0)
    }

    pub fn enter(&self, volume: VolumeId, here: &Place, verdict: &Verdict) -> io::Result<fs::File> {
        let line = verdict.line;
        self.forgotten.iter().for_each(|name| _ = fs::remove_file(self.path(name)));
        self.mark(here, "copy", line)?;
        self.mark(here, "joined", verdict.joined)?;
        if self.role == Role::Server {
            self.touch(&place_of(volume, here))?;
        }
        if let Some(by) = &self.by {
            self.touch(&here.file(by))?;
        }
        for place in self.places_of(volume).filter(|place| place.disk != here.disk) {
            if verdict.beside.contains(&place) {
                self.touch(&place.file(beside(here)))?;
            } else if place.address == here.address || self.line(&place) == line {
                self.touch(&place.file("replaced"))?;
            }
        }
        let mut free =
            (0..).filter_map(|number| claim(self.dir, &self.role.file(&here.file(number))).transpose());
        free.next().expect("no machine runs so many processes")
    }
}
