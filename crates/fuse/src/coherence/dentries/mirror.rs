//! The directories and special files that the kernel has, until it forgets them.
//!
//! Programs hold these without our knowing: as a working directory, or as a FIFO whose opening the
//! kernel handles alone. No lock can keep them from being deleted, but nothing is left of one by then
//! except its attributes, so we keep those. Regular files, of which there are millions, aren't here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use shoal_env::Instant;
use shoal_format::Ino;
use shoal_node::{Attr, FileType, SetAttr, SetTime, Whereabouts};

use super::dropping_threads::{Departure, Departures};

/// A directory, and a name in it.
pub type Place = (Ino, Vec<u8>);

/// Counts the changes to our picture of where directories are.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub struct Moment(u64);

#[derive(Default)]
pub struct Known(Mutex<Tables>);

#[derive(Default)]
struct Tables {
    files: BTreeMap<Ino, File>,
    /// The inverse of the files' places.
    directories: BTreeMap<Place, Ino>,
    departures: Departures,
    now: Moment,
}

struct File {
    attr: Attr,
    lookups: u64,
    /// Where the kernel believes a directory to be, unless it has given that name to another.
    place: Option<Place>,
    /// Where `..` leads even then.
    parent: Option<Ino>,
    /// It was told of that place, but may have failed to move the directory there from one of these.
    former_parents: Vec<Ino>,
    /// Our own renames of it since it was last settled. The kernel makes each when it has the answer, and until then finds it at the old name.
    renames: u32,
    /// A lookup has found it at another place. The kernel moves it only when that caller next runs.
    is_arriving: bool,
    /// When it last got a place, or was seen to have arrived there.
    placed: Moment,
    /// We have failed to look it up, and nobody has since.
    is_out_of_reach: bool,
    /// Counts the times that it got a dropper whom we can't wait for.
    doubts: u64,
}

impl File {
    fn is_on_its_way(&self) -> bool {
        self.renames > 0 || self.is_arriving || !self.former_parents.is_empty()
    }

    /// Whether the kernel may have had it anywhere but at its place.
    fn is_unsteady(&self, since: Moment) -> bool {
        self.is_on_its_way() || self.placed > since
    }

    fn is_at(&self, dir: &Whereabouts) -> bool {
        self.place.as_ref().is_some_and(|place| place.0 == dir.parent && place.1 == dir.name)
    }
}

fn is_kept(attr: &Attr) -> bool {
    !matches!(attr.file_type, FileType::Regular | FileType::Symlink)
}

impl Tables {
    fn take_from(&mut self, place: &Place) -> Option<Ino> {
        let ino = self.directories.remove(place)?;
        self.files.entry(ino).and_modify(|file| file.place = None);
        self.departures.note(ino, place.clone());
        Some(ino)
    }

    fn put(&mut self, ino: Ino, place: Place) {
        self.take_from(&place);
        let Some(file) = self.files.get_mut(&ino) else { return };
        self.now.0 += 1;
        (file.parent, file.placed) = (Some(place.0), self.now);
        if let Some(earlier) = file.place.replace(place.clone()) {
            self.directories.remove(&earlier);
            self.departures.note(ino, earlier);
        }
        self.directories.insert(place, ino);
    }
}

impl Known {
    /// The kernel is about to be given `attr` for a name.
    pub fn found(&self, dir: Ino, name: &[u8], attr: &Attr) {
        if is_kept(attr) {
            let mut tables = self.0.lock();
            let file = tables.files.entry(attr.ino).or_insert(File {
                attr: attr.clone(),
                lookups: 0,
                place: None,
                parent: None,
                former_parents: Vec::new(),
                renames: 0,
                is_arriving: false,
                placed: Moment::default(),
                is_out_of_reach: false,
                doubts: 0,
            });
            (file.attr, file.lookups, file.is_out_of_reach) = (attr.clone(), file.lookups + 1, false);
            let is_in_place = file.place.as_ref().is_some_and(|place| place.0 == dir && place.1 == name);
            if attr.file_type == FileType::Directory && !is_in_place && !matches!(name, b"." | b"..") {
                if file.renames > 0 && file.former_parents.is_empty() {
                    file.former_parents.extend(file.parent);
                }
                file.is_arriving = file.parent.is_some();
                tables.put(attr.ino, (dir, name.to_vec()));
            }
        }
    }

    pub fn update(&self, attr: &Attr) {
        if is_kept(attr) {
            self.0.lock().files.entry(attr.ino).and_modify(|file| file.attr = attr.clone());
        }
    }

    /// The kernel is about to move whichever of `found` it had under each name when it looked. Others may have been found there since.
    pub fn renamed(&self, [from, to]: [Place; 2], found: [Vec<Ino>; 2], exchanged: bool) {
        let tables = &mut *self.0.lock();
        let [sources, targets] = found;
        tables.take_from(&from);
        tables.take_from(&to);
        for (moved, (old, new)) in
            [(sources, (&from, &to)), (targets, (&to, &from))].into_iter().take(1 + usize::from(exchanged))
        {
            for ino in &moved {
                tables.put(*ino, new.clone());
                if let Some(file) = tables.files.get_mut(ino) {
                    file.renames = file.renames.wrapping_add(1).max(1);
                    file.former_parents.extend((moved.len() > 1).then_some(old.0));
                }
            }
        }
    }

    /// Where the kernel believes a directory to be.
    pub fn place(&self, ino: Ino) -> Option<Place> {
        self.0.lock().files.get(&ino)?.place.clone()
    }

    /// The inverse of that.
    pub fn directory_at(&self, place: &Place) -> Option<Ino> {
        self.0.lock().directories.get(place).copied()
    }

    /// Whether some directory has lately left this name.
    pub fn was_left(&self, place: &Place) -> bool {
        self.0.lock().departures.of(place).next().is_some()
    }

    /// Whether the kernel may have yet to move it to its place.
    pub fn is_on_its_way(&self, ino: Ino) -> bool {
        self.0.lock().files.get(&ino).is_some_and(File::is_on_its_way)
    }

    pub fn now(&self) -> Moment {
        self.0.lock().now
    }

    /// What the kernel has had at `place` all the time `since`: a directory, or none. If that isn't sure, the error has those
    /// that may be on their way to it or from it.
    pub fn steadily_at(&self, place: &Place, since: Moment) -> Result<Option<Ino>, Vec<Ino>> {
        let tables = self.0.lock();
        let is_unsteady = |dir: &Ino| tables.files.get(dir).is_some_and(|file| file.is_unsteady(since));
        let present = tables.directories.get(place).copied();
        let unsteady: Vec<_> = match present {
            Some(_) => present.into_iter().filter(is_unsteady).collect(),
            None => tables.departures.of(place).filter(is_unsteady).collect(),
        };
        if unsteady.is_empty() { Ok(present) } else { Err(unsteady) }
    }

    /// Whether it is a directory that the kernel may have had under one of these names, in any parent.
    pub fn may_have_been_named(&self, ino: Ino, names: &BTreeSet<Vec<u8>>, since: Moment) -> bool {
        let tables = self.0.lock();
        let is_named = |(_, name): &Place| names.contains(name);
        tables.files.get(&ino).is_some_and(|file| {
            file.place.as_ref().is_some_and(is_named)
                || file.is_unsteady(since) && tables.departures.left_by(ino).any(is_named)
        })
    }

    /// The directories whose names a thread may drop, now that it has `found` this at `place` (`coherence/dentries/dropping_threads`).
    pub fn may_be_dropped(
        &self,
        place: &Place,
        found: Option<Ino>,
        thread: u32,
        since: Instant,
    ) -> Vec<(Ino, Option<Arc<Departure>>)> {
        let tables = self.0.lock();
        let present =
            tables.directories.get(place).filter(|dir| Some(**dir) != found).map(|dir| (*dir, None));
        let former = tables.departures.crossed(place, found, thread, since).into_iter();
        former
            .map(|it| (it.dir, Some(it)))
            .chain(present)
            .filter(|(dir, _)| tables.files.get(dir).is_some_and(|file| !file.is_out_of_reach))
            .collect()
    }

    pub fn take_forgotten_departures(&self) -> impl Iterator<Item = Ino> + use<> {
        self.0.lock().departures.take_forgotten().into_iter()
    }

    /// The kernel may drop this directory's name at any time from now on. Gives the new [`Self::doubts`].
    pub fn doubt(&self, ino: Ino) -> Option<u64> {
        let files = &mut self.0.lock().files;
        let doubts = &mut files.get_mut(&ino)?.doubts;
        *doubts += 1;
        Some(*doubts)
    }

    pub fn doubts(&self, ino: Ino) -> Option<u64> {
        self.0.lock().files.get(&ino).map(|file| file.doubts)
    }

    pub fn note_out_of_reach(&self, ino: Ino) {
        self.0.lock().files.entry(ino).and_modify(|file| file.is_out_of_reach = true);
    }

    /// The kernel no longer has it under any name.
    pub fn unname(&self, ino: Ino) {
        let tables = &mut *self.0.lock();
        tables.files.get_mut(&ino).and_then(|file| tables.directories.remove(&file.place.take()?));
    }

    /// All to which the kernel has given a parent.
    pub fn directories(&self) -> Vec<Ino> {
        self.0.lock().files.iter().filter(|(_, file)| file.parent.is_some()).map(|(ino, _)| *ino).collect()
    }

    pub fn forget(&self, ino: Ino, lookups: u64) {
        let mut tables = self.0.lock();
        let Some(file) = tables.files.get_mut(&ino) else { return };
        file.lookups = file.lookups.saturating_sub(lookups);
        if file.lookups == 0 {
            tables.files.remove(&ino).and_then(|file| tables.directories.remove(&file.place?));
        }
    }

    /// Whether the kernel may have a directory, just found in `dir`, in some other. It may until [`Self::settled`].
    pub fn has_moved(&self, attr: &Attr, dir: Ino) -> bool {
        attr.file_type == FileType::Directory
            && self.0.lock().files.get_mut(&attr.ino).is_some_and(|file| {
                let former =
                    file.parent.filter(|parent| *parent != dir && !file.former_parents.contains(parent));
                file.former_parents.extend(former);
                !file.former_parents.is_empty()
            })
    }

    /// Whether it is a directory to which the kernel has given a parent.
    pub fn has_parent(&self, ino: Ino) -> bool {
        self.0.lock().files.get(&ino).is_some_and(|file| file.parent.is_some())
    }

    pub fn former_parents(&self, ino: Ino) -> Vec<Ino> {
        self.0.lock().files.get(&ino).map(|file| file.former_parents.clone()).unwrap_or_default()
    }

    /// Whether the kernel may have a directory anywhere but where it is.
    pub fn is_astray(&self, dir: &Whereabouts) -> bool {
        let is_astray = |file: &File| !file.is_at(dir) || !file.former_parents.is_empty();
        self.0.lock().files.get(&dir.ino).is_some_and(|file| file.parent.is_some() && is_astray(file))
    }

    pub fn renames(&self, ino: Ino) -> u32 {
        self.0.lock().files.get(&ino).map_or(0, |file| file.renames)
    }

    /// A lookup of that name has succeeded, after so many `renames` had ended. False if it found something else, or there were more.
    pub fn settled(&self, dir: &Whereabouts, renames: u32) -> bool {
        let Tables { files, now, .. } = &mut *self.0.lock();
        let file = files.get_mut(&dir.ino).filter(|file| file.is_at(dir) && file.renames == renames);
        let Some(file) = file else { return false };
        if file.is_on_its_way() {
            now.0 += 1;
            (file.former_parents, file.renames, file.is_arriving, file.placed) = (Vec::new(), 0, false, *now);
        }
        true
    }

    /// Whether the kernel has `dir` somewhere beneath `top`.
    pub fn is_beneath(&self, dir: Ino, top: Ino) -> bool {
        let files = &self.0.lock().files;
        let parent = |dir: &Ino| files.get(dir)?.parent;
        // We aren't told when the kernel fails to move a name, so our picture can have a loop.
        std::iter::successors(parent(&dir), parent).take(files.len()).any(|above| above == top)
    }

    /// What is left of a file that has been deleted, once `set` is applied to it.
    pub fn remains(&self, ino: Ino, set: &SetAttr, now: shoal_format::Timestamp) -> Option<Attr> {
        let mut tables = self.0.lock();
        let attr = &mut tables.files.get_mut(&ino)?.attr;
        let time = |set| if let SetTime::To(time) = set { time } else { now };
        *attr = Attr {
            nlink: 0,
            mode: set.mode.unwrap_or(attr.mode),
            uid: set.uid.unwrap_or(attr.uid),
            gid: set.gid.unwrap_or(attr.gid),
            atime: set.atime.map_or(attr.atime, time),
            mtime: set.mtime.map_or(attr.mtime, time),
            ..*attr
        };
        Some(attr.clone())
    }
}
