//! Descriptors that count against our limit only while they are in use.
//!
//! Each mapped file has a twin and may have pipes, and programs can map far more files than a process may have open. So
//! those that were used least lately are sent to a socket, a *parcel*, which holds them until it is read. Parcels are packed in
//! parcels likewise. Unlike opening a twin again, reading one never waits.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use rustix::net::RecvFlags;
use rustix::process::{Resource, getrlimit};

use super::line::{MOST_FILES, receive_files, send_files};

/// The limit is the process's, so this is too.
static TABLE: LazyLock<Mutex<Table>> = LazyLock::new(|| {
    let share = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) as usize / 8;
    Table { most_open: share.max(2 * MOST_FILES), ..Table::default() }.into()
});

pub struct Stowed(Id);

impl Stowed {
    pub fn new(file: impl Into<OwnedFd>) -> Self {
        let mut table = TABLE.lock();
        let id = table.add(0, file.into());
        table.make_room();
        Self(id)
    }

    pub fn get(&self) -> io::Result<Arc<File>> {
        let mut table = TABLE.lock();
        table.fetch(self.0).inspect(|_| table.make_room())
    }
}

impl Drop for Stowed {
    fn drop(&mut self) {
        let _closed_outside_the_mutex = TABLE.lock().remove(self.0);
    }
}

type Id = u64;

enum Place {
    Open { file: Arc<File>, level: usize, used: u64 },
    In { parcel: Id, level: usize },
}

#[derive(Default)]
struct Table {
    /// Of each level. A parcel's is one more than that of its contents.
    most_open: usize,
    /// Gives ids, and the order of use.
    clock: u64,
    places: HashMap<Id, Place>,
    /// For each level, in the order of use.
    open: Vec<BTreeMap<u64, Id>>,
    contents: HashMap<Id, Vec<Id>>,
}

impl Table {
    fn add(&mut self, level: usize, file: OwnedFd) -> Id {
        let id = self.clock;
        self.list(id, level, Arc::new(file.into()));
        id
    }

    fn list(&mut self, id: Id, level: usize, file: Arc<File>) {
        self.clock += 1;
        self.open.resize_with(self.open.len().max(level + 1), BTreeMap::new);
        self.open[level].insert(self.clock, id);
        self.places.insert(id, Place::Open { file, level, used: self.clock });
    }

    /// Gives it, with its level, if it was open.
    fn unlist(&mut self, id: Id) -> Option<(Arc<File>, usize)> {
        let Place::Open { file, level, used } = self.places.remove(&id)? else { return None };
        self.open[level].remove(&used).map(|_| (file, level))
    }

    fn fetch(&mut self, id: Id) -> io::Result<Arc<File>> {
        if let Place::In { parcel, level } = self.places[&id] {
            // Only a peek keeps those for which we have no room.
            let files = receive_files(self.fetch(parcel)?, RecvFlags::PEEK)?;
            if files.len() < MOST_FILES {
                return Err(rustix::io::Errno::MFILE.into());
            }
            self.unlist(parcel);
            for (id, file) in self.contents.remove(&parcel).into_iter().flatten().zip(files) {
                self.places.contains_key(&id).then(|| self.list(id, level, Arc::new(file.into())));
            }
        }
        let (file, level) = self.unlist(id).expect("it is open now");
        self.list(id, level, file.clone());
        Ok(file)
    }

    /// If it can't be fetched, it lasts as long as its parcel.
    fn remove(&mut self, id: Id) -> Option<Arc<File>> {
        let file = self.fetch(id).ok();
        self.unlist(id);
        self.make_room();
        file
    }

    fn make_room(&mut self) {
        while let Some(level) = self.open.iter().position(|open| open.len() > self.most_open)
            && self.pack(level).is_ok()
        {}
    }

    fn pack(&mut self, level: usize) -> io::Result<()> {
        let ids = Vec::from_iter(self.open[level].values().copied().take(MOST_FILES));
        let files = ids.iter().map(|id| self.fetch(*id)).collect::<io::Result<Vec<_>>>()?;
        let (sender, parcel) = UnixStream::pair()?;
        send_files(&sender, &Vec::from_iter(files.iter().map(AsFd::as_fd)))?;
        let parcel = self.add(level + 1, parcel.into());
        for id in &ids {
            self.unlist(*id);
            self.places.insert(*id, Place::In { parcel, level });
        }
        self.contents.insert(parcel, ids);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rustix::fs::{MemfdFlags, ftruncate, memfd_create};

    use super::*;

    #[test]
    fn thousands_take_few_descriptors_and_come_back_in_any_order() {
        let (mut table, count) = (Table { most_open: 2 * MOST_FILES, ..Table::default() }, 5000);
        let ids = Vec::from_iter((0..count).map(|size| {
            let file = memfd_create("stowed", MemfdFlags::CLOEXEC).unwrap();
            ftruncate(&file, size).unwrap();
            (table.add(0, file), table.make_room()).0
        }));
        assert_eq!(table.open.len(), 3);
        for size in (0..count).map(|it| it * 1237 % count) {
            assert_eq!(table.remove(ids[size as usize]).unwrap().metadata().unwrap().len(), size);
            assert!(table.open.iter().all(|open| open.len() <= table.most_open));
        }
        assert!(table.places.is_empty() && table.contents.is_empty());
    }
}
