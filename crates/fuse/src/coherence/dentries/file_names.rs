//! The name under which the kernel last looked up each file that has only one, until it forgets the file.
//!
//! A request doesn't say what the kernel has under a name, so only this shows that another node has renamed a file (`covered_files`).
//! There can be millions, so only a hash of each name is kept. Each file has one name here, and each name one file.

use std::collections::HashMap;
use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use parking_lot::Mutex;
use shoal_format::Ino;

type Name<'a> = (Ino, &'a [u8]);

#[derive(Default)]
pub struct FileNames {
    hasher: RandomState,
    tables: Mutex<Tables>,
}

#[derive(Default)]
struct Tables {
    files: HashMap<u64, Ino, RandomState>,
    names: HashMap<Ino, u64, RandomState>,
}

impl Tables {
    fn take(&mut self, name: u64) -> Option<Ino> {
        self.files.remove(&name).inspect(|file| _ = self.names.remove(file))
    }

    fn put(&mut self, name: u64, file: Option<Ino>) {
        self.take(name);
        if let Some(file) = file {
            self.names.insert(file, name).and_then(|former| self.files.remove(&former));
            self.files.insert(name, file);
        }
        debug_assert_eq!(self.files.len(), self.names.len());
    }
}

impl FileNames {
    pub fn file_at(&self, name: Name) -> Option<Ino> {
        self.tables.lock().files.get(&self.hasher.hash_one(name)).copied()
    }

    /// For a lookup that has `found` this: the file that has left the name, and the file that has come to it from another.
    /// `None` if it has found what the last one did.
    pub fn changes(&self, name: Name, found: Option<Ino>) -> Option<[Option<Ino>; 2]> {
        let (name, tables) = (self.hasher.hash_one(name), self.tables.lock());
        let had = tables.files.get(&name).copied();
        (had != found).then(|| [had, found.filter(|file| tables.names.contains_key(file))])
    }

    /// False, with no change, unless the name still has the file that it `had`.
    pub fn replace(&self, name: Name, had: Option<Ino>, file: Option<Ino>) -> bool {
        let (name, tables) = (self.hasher.hash_one(name), &mut self.tables.lock());
        let is_unchanged = tables.files.get(&name).copied() == had;
        if is_unchanged {
            tables.put(name, file);
        }
        is_unchanged
    }

    /// By our own kernel.
    pub fn unlinked(&self, name: Name) {
        self.tables.lock().take(self.hasher.hash_one(name));
    }

    /// By our own kernel.
    pub fn renamed(&self, from: Name, to: Name, is_exchange: bool) {
        let ([from, to], tables) =
            ([from, to].map(|name| self.hasher.hash_one(name)), &mut self.tables.lock());
        let (source, target) = (tables.take(from), tables.take(to));
        tables.put(to, source);
        tables.put(from, target.filter(|_| is_exchange));
    }

    pub fn forget(&self, inos: &[Ino]) {
        let Tables { files, names } = &mut *self.tables.lock();
        inos.iter().filter_map(|ino| names.remove(ino)).for_each(|name| _ = files.remove(&name));
    }
}
