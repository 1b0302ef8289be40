//! What lookups have told callers outside our process namespace. All of those have the number 0, so they count as one.
//!
//! A call that changes a name looks it up with the directory locked, and keeps the lock until its request is answered. So it
//! goes by some answer that came after that lock was last seen free, or in other hands. We keep all such answers.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use parking_lot::Mutex;
use shoal_format::Ino;
use shoal_node::Entry;

use crate::coherence::dentries::last_lookup::Seen;
use crate::coherence::dentries::mirror::Place;

#[derive(Default)]
pub struct Unseen(Mutex<Tables>);

#[derive(Default)]
struct Tables {
    directories: BTreeMap<Ino, Directory>,
    /// The inverse of their names.
    places: BTreeMap<Ino, BTreeSet<Place>>,
    /// Most mounts never have one.
    has_had_caller: bool,
}

#[derive(Default)]
struct Directory {
    found: BTreeMap<Vec<u8>, Vec<Entry>>,
    /// A [`bit`] for each name that was missing.
    missed: u64,
    /// How many lookups have been refused since its lock was last seen.
    refusals: u32,
}

fn bit(name: &[u8]) -> u64 {
    1 << (FixedState::default().hash_one(name) % 64)
}

impl Tables {
    fn strike_off(&mut self, ino: Ino, (dir, name): Place) {
        let Some(Directory { found, .. }) = self.directories.get_mut(&dir) else { return };
        found.entry(name.clone()).and_modify(|files| files.retain(|file| file.ino != ino));
        if found.get(&name).is_some_and(Vec::is_empty) {
            found.remove(&name);
        }
    }

    fn unplace(&mut self, ino: Ino, place: &Place) {
        if self.places.get_mut(&ino).is_some_and(|all| all.remove(place) && all.is_empty()) {
            self.places.remove(&ino);
        }
    }

    fn clear(&mut self, dir: Ino) {
        for (name, files) in self.directories.remove(&dir).unwrap_or_default().found {
            let place = (dir, name);
            files.iter().for_each(|file| self.unplace(file.ino, &place));
        }
    }
}

impl Unseen {
    pub fn note_lookup(&self, dir: Ino, name: &[u8], found: Option<Entry>) {
        let tables = &mut *self.0.lock();
        let directory = tables.directories.entry(dir).or_default();
        match found {
            None => directory.missed |= bit(name),
            Some(file) if tables.places.entry(file.ino).or_default().insert((dir, name.to_vec())) => {
                directory.found.entry(name.to_vec()).or_default().push(file)
            }
            Some(_) => {}
        }
    }

    /// Whoever has the directory's lock at this moment will ask for no further change under it.
    pub fn see_lock(&self, dir: Ino) {
        self.0.lock().clear(dir);
    }

    pub fn forget_place(&self, ino: Ino, place: Place) {
        let tables = &mut *self.0.lock();
        tables.unplace(ino, &place);
        tables.strike_off(ino, place);
    }

    /// Under which other names a call may have found this file.
    pub fn other_places(&self, ino: Ino, (dir, name): (Ino, &[u8])) -> Vec<Place> {
        let places = &self.0.lock().places;
        places
            .get(&ino)
            .into_iter()
            .flatten()
            .filter(|it| (it.0, &it.1[..]) != (dir, name))
            .cloned()
            .collect()
    }

    /// For a name that is about to change. `may_lack` is whether the kernel would go on if it had found nothing.
    pub fn seen(&self, dir: Ino, name: &[u8], may_lack: bool) -> Seen {
        let directories = &self.0.lock().directories;
        let Some(directory) = directories.get(&dir) else { return Seen::default() };
        let files = directory.found.get(name).cloned().unwrap_or_default();
        Seen {
            is_in_doubt: files.len() + usize::from(may_lack && directory.missed & bit(name) != 0) > 1,
            files,
        }
    }

    pub fn note_caller(&self) {
        self.0.lock().has_had_caller = true;
    }

    pub fn has_had_caller(&self) -> bool {
        self.0.lock().has_had_caller
    }

    pub fn refusals(&self, dir: Ino) -> u32 {
        self.0.lock().directories.get(&dir).map_or(0, |directory| directory.refusals)
    }

    pub fn note_refusal(&self, dir: Ino) {
        self.0.lock().directories.entry(dir).and_modify(|directory| directory.refusals += 1);
    }

    /// `forget` gives the files that the kernel no longer has. No lookup can note one meanwhile.
    pub fn forget(&self, forget: impl FnOnce() -> Vec<Ino>) -> Vec<Ino> {
        let tables = &mut *self.0.lock();
        let gone = forget();
        for ino in &gone {
            tables.clear(*ino);
            tables.places.remove(ino).into_iter().flatten().for_each(|place| tables.strike_off(*ino, place));
        }
        gone
    }
}
