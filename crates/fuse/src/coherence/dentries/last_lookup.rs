//! What each thread's last lookups found.
//!
//! A request to remove or move a name doesn't say which file the kernel checked, and will itself remove or move. But its
//! caller has just looked that name up, with the directory locked.
//!
//! Before any other lookup the kernel checks the directory's permissions, and so asks for its attributes. Two lookups with
//! no such request between them are therefore those of one `rename`. None of this holds for callers that can't be told apart (`caller/other_namespace`),
//! or while directories' attributes are lent (`coherence/attrs/timeouts.rs`).

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use foldhash::fast::FixedState;
use parking_lot::Mutex;
use shoal_env::Instant;
use shoal_format::Ino;
use shoal_node::{Entry, FileType};

use super::mirror::Place;
use crate::caller::identity::Asker;

/// Threads outside our process namespace all have the number 0, and share a longer list for each user.
const KEPT: usize = 2;
const KEPT_OF_UNSEEN: usize = 256;
/// Once there are so many threads, those that have been silent for so long are forgotten.
const MANY: usize = 4096;
const MEMORY: Duration = Duration::from_secs(120);

/// What the kernel may have for a name that is about to change.
#[derive(Default)]
pub struct Seen {
    pub files: Vec<Entry>,
    /// It may have any of them, or nothing.
    pub is_in_doubt: bool,
}

impl Seen {
    pub fn checked(&self) -> Option<Ino> {
        self.files.first().filter(|_| !self.is_in_doubt).map(|file| file.ino)
    }

    /// Those that aren't directories.
    pub fn others(&self) -> impl Iterator<Item = Ino> {
        self.files.iter().filter(|file| file.file_type != FileType::Directory).map(|file| file.ino)
    }

    pub fn directories(&self) -> Vec<Ino> {
        self.files.iter().filter(|file| file.file_type == FileType::Directory).map(|file| file.ino).collect()
    }
}

#[derive(Default)]
pub struct Sightings(Mutex<Tables>);

#[derive(Default)]
struct Tables {
    threads: HashMap<(u32, u32), Thread, FixedState>,
    /// How many times a thread has been let into a directory.
    passes: u64,
    left_by_sweep: usize,
}

#[derive(Default)]
struct Thread {
    /// The latest first, and each name once.
    found: VecDeque<(Place, Option<Entry>, Instant)>,
    /// How many of those have come since it last asked for attributes.
    in_a_row: usize,
    /// Its last two came so, and we haven't yet had the rename.
    is_renaming: bool,
    /// The files whose attributes it last asked for, the latest first, since it changed a name.
    asked_about: [Option<Ino>; 2],
    last_asked: Instant,
    /// The name whose change it was last refused as stale, and so is about to look up again.
    refused: Option<Place>,
    /// The directories for which it has been given stand-ins.
    hidden: Vec<Ino>,
    /// It has been told this directory's permissions, and has looked nothing up since (`coherence/dentries/local_barrier`).
    passing: Option<(Ino, u64)>,
    /// Since it last changed a name, it has found a symbolic link, which may lead to a `..`.
    has_found_link: bool,
    last: Instant,
}

fn key(asker: Asker) -> (u32, u32) {
    (asker.thread, if asker.thread == 0 { asker.uid } else { 0 })
}

fn is(place: &Place, dir: Ino, name: &[u8]) -> bool {
    place.0 == dir && place.1 == name
}

impl Tables {
    fn thread(&mut self, asker: Asker, now: Instant) -> &mut Thread {
        if self.threads.len() >= MANY.max(2 * self.left_by_sweep) {
            self.threads.retain(|_, thread| now - thread.last < MEMORY);
            self.left_by_sweep = self.threads.len();
        }
        let thread = self.threads.entry(key(asker)).or_default();
        thread.last = now;
        thread
    }
}

impl Sightings {
    pub fn note_lookup(&self, asker: Asker, dir: Ino, name: &[u8], found: Option<Entry>, now: Instant) {
        let tables = &mut *self.0.lock();
        let thread = tables.thread(asker, now);
        thread.passing = None;
        thread.has_found_link |= found.is_some_and(|it| it.file_type == FileType::Symlink);
        // The kernel asks twice for a name that has changed.
        let is_repeated =
            thread.in_a_row > 0 && thread.found.front().is_some_and(|(at, ..)| is(at, dir, name));
        thread.found.retain(|(place, ..)| !is(place, dir, name));
        thread.found.push_front(((dir, name.to_vec()), found, now));
        thread.found.truncate(if asker.thread == 0 { KEPT_OF_UNSEEN } else { KEPT });
        thread.in_a_row += usize::from(!is_repeated);
        // The kernel goes no further after an error, or with one file under both names.
        let is_pair =
            thread.in_a_row > 1 && asker.thread != 0 && thread.found[1].1.is_some_and(|it| Some(it) != found);
        thread.is_renaming = is_pair;
    }

    pub fn note_attributes(&self, asker: Asker, ino: Ino, now: Instant) {
        let tables = &mut *self.0.lock();
        let thread = tables.thread(asker, now);
        thread.last_asked = now;
        (thread.in_a_row, thread.asked_about) = (0, [Some(ino), thread.asked_about[0]]);
    }

    pub fn has_found_link(&self, asker: Asker) -> bool {
        self.0.lock().threads.get(&key(asker)).is_some_and(|thread| thread.has_found_link)
    }

    pub fn note_passing(&self, asker: Asker, dir: Ino) {
        let tables = &mut *self.0.lock();
        tables.passes += 1;
        tables.threads.entry(key(asker)).and_modify(|thread| thread.passing = Some((dir, tables.passes)));
    }

    /// The threads that may be about to look a name up in `dir`, and the mark to give [`Self::forget_passers`] once they have.
    pub fn passers(&self, dir: Ino) -> (Vec<u32>, u64) {
        let tables = self.0.lock();
        let passing = tables.threads.iter().filter(|(_, it)| it.passing.is_some_and(|(at, _)| at == dir));
        (passing.map(|((id, _), _)| *id).collect(), tables.passes)
    }

    pub fn forget_passers(&self, dir: Ino, mark: u64) {
        for thread in self.0.lock().threads.values_mut() {
            thread.passing.take_if(|(at, pass)| *at == dir && *pass <= mark);
        }
    }

    /// When it last looked up a name or asked for attributes.
    pub fn last_request(&self, asker: Asker) -> Instant {
        self.0.lock().threads.get(&key(asker)).map(|thread| thread.last).unwrap_or_default()
    }

    /// When it last asked for attributes.
    pub fn last_asked(&self, asker: Asker) -> Instant {
        self.0.lock().threads.get(&key(asker)).map(|thread| thread.last_asked).unwrap_or_default()
    }

    pub fn is_renaming(&self, asker: Asker) -> bool {
        self.0.lock().threads.get(&key(asker)).is_some_and(|thread| thread.is_renaming)
    }

    /// Its call has failed, or will.
    pub fn note_failure(&self, asker: Asker) {
        self.0.lock().threads.entry(key(asker)).and_modify(|thread| thread.is_renaming = false);
    }

    /// Whether it may have locked `dir`, or else any directory, in order to change a name. It has then looked that name up,
    /// or is asking about the directory for the second time.
    pub fn may_hold_lock(&self, asker: Asker, dir: Option<Ino>) -> bool {
        let has_looked =
            |thread: &Thread| thread.found.iter().any(|(at, ..)| dir.is_none_or(|dir| dir == at.0));
        self.0
            .lock()
            .threads
            .get(&key(asker))
            .is_some_and(|it| has_looked(it) || it.asked_about[0] == it.asked_about[1])
    }

    /// If this lookup is of a rename's new name: the old name, and what the kernel has for it.
    pub fn source(&self, asker: Asker, dir: Ino, name: &[u8]) -> Option<(Place, Entry)> {
        let threads = &self.0.lock().threads;
        let thread = threads.get(&key(asker))?;
        let (place, found, _) =
            thread.found.iter().take(thread.in_a_row).find(|(at, ..)| !is(at, dir, name))?;
        Some((place.clone(), (*found)?))
    }

    pub fn last_lookup(&self, asker: Asker, dir: Ino, name: &[u8]) -> Option<Instant> {
        Some(self.0.lock().threads.get(&key(asker))?.found.iter().find(|(place, ..)| is(place, dir, name))?.2)
    }

    pub fn note_refusal(&self, asker: Asker, place: Place) {
        self.0.lock().threads.entry(key(asker)).and_modify(|thread| thread.refused = Some(place));
    }

    pub fn was_refused(&self, asker: Asker, dir: Ino, name: &[u8]) -> bool {
        let threads = &self.0.lock().threads;
        threads.get(&key(asker)).and_then(|it| it.refused.as_ref()).is_some_and(|place| is(place, dir, name))
    }

    pub fn note_hidden(&self, asker: Asker, dir: Ino, now: Instant) {
        let tables = &mut *self.0.lock();
        let hidden = &mut tables.thread(asker, now).hidden;
        // Each name may be looked up twice.
        hidden.insert(0, dir);
        hidden.truncate(2 * KEPT);
    }

    pub fn take_hidden(&self, asker: Asker) -> Vec<Ino> {
        let threads = &mut self.0.lock().threads;
        threads.get_mut(&key(asker)).map(|thread| std::mem::take(&mut thread.hidden)).unwrap_or_default()
    }

    /// What the kernel has for a name that is about to change. `None` if it has nothing, or we don't know.
    pub fn take(&self, asker: Asker, dir: Ino, name: &[u8]) -> Option<Entry> {
        let threads = &mut self.0.lock().threads;
        let thread = threads.get_mut(&key(asker))?;
        (thread.in_a_row, thread.is_renaming, thread.asked_about) = (0, false, [None; 2]);
        (thread.refused, thread.has_found_link) = (None, false);
        thread.found.remove(thread.found.iter().position(|(place, ..)| is(place, dir, name))?)?.1
    }
}
