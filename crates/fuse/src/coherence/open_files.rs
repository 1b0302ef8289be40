//! The files that are open for reading, listed in memory that the warden shares.
//!
//! `sendfile`, `splice`, `copy_file_range` and asynchronous reads report the end of a file at the size that the
//! kernel last saw, without asking. Other nodes don't wait for one that is dead or has no lease, so that end may
//! be false. The warden therefore makes these files *endless*: it gives each a size beyond any real one. Such a
//! call then has to ask the node, and waits or fails. No file is spared. Whatever would go wrong at that size is refused
//! instead (`coherence/size/eof.rs`).
//!
//! The warden has an eighth of a lease for that, so the list has a bound, and an `open` beyond it is refused, unless its user has few (`limits/handles`).
//!
//! The list is a file in memory, since a message for each `open` would wake the warden every time. Its first
//! two words are the warden's, and the rest are entries of eight: an inode's number or zero, its last setter's thread,
//! request and lock, zero unless it is open for appending too, or else one more than a thread that has it so (`warden/hold_appends`),
//! zero or a thread that may be clearing its pages (`coherence/size/clearing_threads`), zero or the last to seek to its end (`coherence/size/lseek`), and how many programs run it.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::fs::MemfdFlags;
use shoal_format::Ino;

use super::attrs::late_replies::Setter;

/// A little over 2⁶², and a number that no program would choose, so a lock near it is known to count from the end
/// (`ops/lock_ranges.rs`). `FIONREAD` goes by its lower half.
pub const ENDLESS: u64 = 0x40b6_d3a5 << 32;
const WORD: usize = size_of::<u64>();
const HEAD: usize = 2 * WORD;
const ENTRY: usize = 8 * WORD;
/// For each second of the lease or part of one (journal entry 97).
const FILES_PER_SECOND: usize = 4096;

pub struct OpenFiles {
    list: File,
    handles: Mutex<Handles>,
}

#[derive(Default)]
struct Handles {
    of_files: HashMap<Ino, Listed, foldhash::fast::FixedState>,
    /// Whether or not they are listed.
    appended: HashMap<Ino, Appended, foldhash::fast::FixedState>,
    free_places: Vec<u64>,
    places: u64,
}

struct Listed {
    readers: u32,
    runners: u32,
    place: u64,
}

#[derive(Default)]
struct Appended {
    handles: u32,
    thread: u32,
}

impl Appended {
    fn word(this: Option<&Self>) -> u64 {
        this.map_or(0, |it| u64::from(it.thread) + 1)
    }
}

impl From<File> for OpenFiles {
    fn from(list: File) -> Self {
        Self { list, handles: Mutex::default() }
    }
}

impl AsFd for OpenFiles {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.list.as_fd()
    }
}

impl OpenFiles {
    pub fn new() -> io::Result<Self> {
        let list = File::from(rustix::fs::memfd_create("open files", MemfdFlags::CLOEXEC)?);
        list.set_len(HEAD as u64)?;
        Ok(list.into())
    }

    /// Whether this file, or a new one, may be listed. Only the opens that are under way can overstep the bound.
    /// At the bound it is for `may_use_reserve` to say, which is told how many are listed, and the bound.
    pub fn has_room(
        &self,
        ino: Option<Ino>,
        lease: impl FnOnce() -> Duration,
        may_use_reserve: impl FnOnce(usize, usize) -> bool,
    ) -> bool {
        let others = match &self.handles.lock().of_files {
            files if files.len() < FILES_PER_SECOND => return true,
            files if ino.is_some_and(|ino| files.contains_key(&ino)) => return true,
            files => files.len(),
        };
        let bound = lease().as_secs_f64().ceil() as usize * FILES_PER_SECOND;
        others < bound || may_use_reserve(others, bound)
    }

    pub fn add_reader(&self, ino: Ino) {
        let Handles { of_files, appended, free_places, places } = &mut *self.handles.lock();
        let list = || {
            let place = free_places.pop().unwrap_or_else(|| {
                *places += 1;
                HEAD as u64 + (*places - 1) * ENTRY as u64
            });
            self.write(place, [ino.0, 0, 0, 0, Appended::word(appended.get(&ino)), 0, 0, 0]);
            Listed { readers: 0, runners: 0, place }
        };
        of_files.entry(ino).or_insert_with(list).readers += 1;
    }

    pub fn remove_reader(&self, ino: Ino) {
        let Handles { of_files, free_places, .. } = &mut *self.handles.lock();
        let file = of_files.get_mut(&ino).expect("a file is listed while it has readers");
        file.readers -= 1;
        if file.readers == 0 {
            self.write(file.place, [0; 8]);
            free_places.extend(of_files.remove(&ino).map(|file| file.place));
        }
    }

    /// So many more of its readers run it as a program.
    pub fn add_runners(&self, ino: Ino, count: i32) {
        if let Some(file) = self.handles.lock().of_files.get_mut(&ino) {
            file.runners = file.runners.saturating_add_signed(count);
            self.write(file.place + 7 * WORD as u64, [file.runners.into()]);
        }
    }

    pub fn running(&self) -> Vec<Ino> {
        self.entries().into_iter().filter(|[.., runners]| *runners != 0).map(|[ino, ..]| Ino(ino)).collect()
    }

    pub fn add_appender(&self, ino: Ino) {
        self.change_appended(ino, |all| all.appended.entry(ino).or_default().handles += 1);
    }

    /// This thread has the file open.
    pub fn note_appender(&self, ino: Ino, thread: u32) {
        self.change_appended(ino, |all| _ = all.appended.entry(ino).and_modify(|file| file.thread = thread));
    }

    pub fn remove_appender(&self, ino: Ino) {
        self.change_appended(ino, |all| match all.appended.get_mut(&ino) {
            Some(Appended { handles: handles @ 2.., .. }) => *handles -= 1,
            _ => _ = all.appended.remove(&ino),
        });
    }

    fn change_appended(&self, ino: Ino, change: impl FnOnce(&mut Handles)) {
        let handles = &mut *self.handles.lock();
        let before = Appended::word(handles.appended.get(&ino));
        change(handles);
        let word = Appended::word(handles.appended.get(&ino));
        if let Some(file) = handles.of_files.get(&ino).filter(|_| word != before) {
            self.write(file.place + 4 * WORD as u64, [word]);
        }
    }

    /// The listed files that are open for appending too, each with its thread.
    pub fn appenders(&self) -> Vec<(Ino, u32)> {
        let appended = |[ino, .., word, _, _, _]: [u64; 8]| Some((Ino(ino), word.checked_sub(1)? as u32));
        self.entries().into_iter().filter_map(appended).collect()
    }

    pub fn has_appenders(&self, ino: Ino) -> bool {
        self.handles.lock().appended.contains_key(&ino)
    }

    pub fn has_readers(&self, ino: Ino) -> bool {
        self.handles.lock().of_files.contains_key(&ino)
    }

    pub fn inodes(&self) -> Vec<Ino> {
        self.entries().into_iter().map(|[ino, ..]| Ino(ino)).collect()
    }

    /// False if the file isn't open for reading.
    pub fn list_setter(&self, ino: Ino, Setter { thread, request, locked }: Setter) -> bool {
        let handles = self.handles.lock();
        handles
            .of_files
            .get(&ino)
            .map(|file| self.write(file.place, [ino.0, thread.into(), request, locked.0]))
            .is_some()
    }

    pub fn list_clearer(&self, ino: Ino, thread: u32) {
        if let Some(file) = self.handles.lock().of_files.get(&ino) {
            self.write(file.place + 5 * WORD as u64, [thread.into()]);
        }
    }

    /// Some of them may be through.
    pub fn clearers(&self) -> Vec<u32> {
        self.entries()
            .into_iter()
            .map(|[.., thread, _, _]| thread as u32)
            .filter(|thread| *thread != 0)
            .collect()
    }

    /// False if the file isn't open for reading.
    pub fn list_seeker(&self, ino: Ino, thread: u32) -> bool {
        let list = |file: &Listed| self.write(file.place + 6 * WORD as u64, [thread.into()]);
        self.handles.lock().of_files.get(&ino).map(list).is_some()
    }

    /// Most of them are long done.
    pub fn seekers(&self) -> Vec<u32> {
        self.entries()
            .into_iter()
            .map(|[.., thread, _]| thread as u32)
            .filter(|thread| *thread != 0)
            .collect()
    }

    /// The files whose last setter is outside our process namespace, and hasn't been struck off.
    pub fn with_unseen_setters(&self) -> Vec<Ino> {
        let is_unseen = |[_, thread, request, ..]: &[u64; 8]| *thread == 0 && *request != 0;
        self.entries().into_iter().filter(is_unseen).map(|[ino, ..]| Ino(ino)).collect()
    }

    /// Most of them are long done.
    pub fn setters(&self) -> Vec<Setter> {
        let setters = self.entries().into_iter().map(|[_, thread, request, locked, ..]| Setter {
            thread: thread as u32,
            request,
            locked: Ino(locked),
        });
        setters.filter(|setter| setter.request != 0).collect()
    }

    /// The warden's word.
    pub fn acknowledged(&self) -> u64 {
        self.read(0)
    }

    pub fn acknowledge(&self, word: u64) {
        self.write(0, [word]);
    }

    /// Whether any leader has ever heard from the warden.
    pub fn was_welcomed(&self) -> bool {
        self.read(WORD as u64) != 0
    }

    pub fn note_welcome(&self) {
        self.write(WORD as u64, [1]);
    }

    fn read(&self, place: u64) -> u64 {
        let mut word = [0; WORD];
        self.list.read_exact_at(&mut word, place).map_or(0, |()| u64::from_ne_bytes(word))
    }

    fn write<const N: usize>(&self, place: u64, words: [u64; N]) {
        if let Err(error) = self.list.write_all_at(words.map(u64::to_ne_bytes).as_flattened(), place) {
            tracing::warn!(%error, "can't list an open file for the warden");
        }
    }

    fn entries(&self) -> Vec<[u64; 8]> {
        let mut bytes = vec![0; self.list.metadata().map_or(HEAD, |list| list.len() as usize) - HEAD];
        let _ = self.list.read_exact_at(&mut bytes, HEAD as u64);
        let entries = bytes.as_chunks::<WORD>().0.as_chunks::<8>().0.iter();
        entries.map(|entry| entry.map(u64::from_ne_bytes)).filter(|[ino, ..]| *ino != 0).collect()
    }
}
