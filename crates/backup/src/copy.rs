//! Makes single files of the destination equal to a snapshot's.
//!
//! No file is overwritten: its successor is written aside, saved, and renamed over it. A file that can't be copied doesn't
//! hold up the others, but becomes an exception.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use rayon::prelude::*;
use rustix::io::Errno;
use shoal_format::Ino;

use crate::complaints::{Complaints, is_of_damage};
use crate::disposal::Leave;
use crate::exceptions::{Exceptions, Reason};
use crate::kept_attributes::is_keeper;
use crate::marker::Marker;
use crate::source::paths_of;
use crate::staging::Staging;
use crate::succession::Succession;
use crate::tree::{Entry, Place, Tree, depth, split};
use crate::{Backup, Progress, about};

pub struct Copier<'a> {
    pub original: Tree,
    pub copy: &'a Tree,
    pub staging: &'a Staging<'a>,
    /// As it was before this attempt.
    pub marker: Marker,
    pub progress: &'a Progress,
    /// A list of changes accounts for all but the `known` exceptions.
    pub has_changes: bool,
    /// The operator has asked for a repair.
    pub removes_kept: bool,
    pub succession: Option<Succession>,
    pub is_any_unreadable: OnceLock<bool>,
    /// Most FUSE daemons never hear of [`Tree::sync`].
    syncs_each_file: bool,
    /// The exceptions as this attempt began, and those that it has found.
    pub known: Exceptions,
    pub found: Mutex<Exceptions>,
    pub complaints: Mutex<Complaints>,
    /// The files with several names, which are left until all directories are there.
    linked: Mutex<BTreeMap<Ino, Linked>>,
    /// What the snapshot lacks, to be removed with all beneath it.
    pub surplus: Mutex<Vec<Vec<u8>>>,
    unfinished_directories: Mutex<BTreeSet<Vec<u8>>>,
}

#[derive(Default)]
struct Linked {
    is_suspect: bool,
    /// Those of its names that have been met.
    paths: Vec<Vec<u8>>,
}

pub fn at(path: &[u8]) -> impl Fn(io::Error) -> io::Error {
    about(Path::new(OsStr::from_bytes(path)))
}

impl<'a> Copier<'a> {
    pub fn new(backup: &Backup<'a>, original: Tree, known: Exceptions) -> io::Result<Self> {
        let Backup { copy, staging, progress, .. } = *backup;
        let (marker, syncs_each_file) = (backup.marker.clone(), copy.is_fuse()?);
        let (found, complaints, linked, surplus, unfinished_directories) = Default::default();
        Ok(Self {
            original,
            copy,
            staging,
            marker,
            progress,
            has_changes: false,
            removes_kept: false,
            succession: None,
            is_any_unreadable: OnceLock::new(),
            syncs_each_file,
            known,
            found,
            complaints,
            linked,
            surplus,
            unfinished_directories,
        })
    }

    /// For another pass, over what the last has left.
    pub fn begin_again(&mut self) {
        self.known = std::mem::take(self.found.get_mut());
        (self.complaints, self.is_any_unreadable) = Default::default();
    }

    pub fn check_cancelled(&self) -> io::Result<()> {
        self.progress.check_cancelled()
    }

    pub fn count_name(&self) -> io::Result<()> {
        self.progress.seen.fetch_add(1, Relaxed);
        self.check_cancelled()
    }

    /// Those of the directory at `path`, on either side, but for the one that the backup needs for itself.
    pub fn names_in(&self, path: &[u8], dir: &Entry) -> io::Result<BTreeSet<Vec<u8>>> {
        let mut names = dir.names()?;
        if path == b"." {
            names.remove(&self.staging.path);
        }
        Ok(names)
    }

    pub fn note(&self, path: &[u8], reason: Reason) {
        self.found.lock().paths.insert(path.into(), reason);
    }

    /// What was kept there stays so.
    pub fn note_unfinished(&self, path: &[u8]) {
        self.note(path, self.known.keeping(path).unwrap_or(Reason::Unfinished));
    }

    pub fn is_excepted(&self, path: &[u8]) -> bool {
        self.found.lock().covering(path).is_some()
    }

    /// Whatever has been kept beneath `path` stays so.
    pub fn fail(&self, path: &[u8], reason: Reason, error: io::Error) {
        for (path, reason) in self.known.beneath(path).filter(|(_, reason)| reason.keeps()) {
            self.note(path, *reason);
            self.complaints.lock().add(path, &reason.error());
        }
        let noted = self.found.lock().paths.get(path).copied().filter(Reason::keeps);
        self.note(path, self.with_inode(path, self.known.keeping(path).or(noted).unwrap_or(reason)));
        self.complaints.lock().add(path, &error);
    }

    /// If `work` fails, `path` becomes an exception. Only an interruption, or the end of a mount, stops the run.
    pub fn attempt<T: Default>(&self, path: &[u8], work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        self.count_name()?;
        work().or_else(|error| {
            self.check_cancelled()?;
            if matches!(error.kind(), ErrorKind::NotConnected | ErrorKind::ConnectionAborted) {
                return Err(error);
            }
            self.fail(path, Reason::Unfinished, error);
            Ok(T::default())
        })
    }

    /// Once its entries are all there, and no others.
    pub fn finish_directory(&self, path: &[u8]) -> io::Result<()> {
        self.count_name()?;
        let finish = || match self.original.find(path)? {
            Some(original) if original.status.is_dir() && !self.is_excepted(path) => {
                let copy = self.copy.at(path)?;
                // The original's mode may be older than the files that are kept here.
                if copy.is_closed()
                    && self
                        .found
                        .lock()
                        .beneath(path)
                        .any(|(path, it)| it.may_be_last_copy() && !is_keeper(path))
                {
                    return Err(io::Error::other("it stays closed while files are kept in it"));
                }
                self.finish(&copy, &original)
            }
            _ => Ok(()),
        };
        if let Err(error) = finish() {
            self.found.lock().directories.insert(path.into());
            self.complaints.lock().add(path, &error);
        }
        Ok(())
    }

    pub fn finish_later(&self, dir: &[u8]) {
        self.unfinished_directories.lock().insert(dir.into());
    }

    /// Deepest first, so that none is opened while one beneath it has yet to be closed.
    pub fn finish_directories(&self) -> io::Result<()> {
        let mut dirs = Vec::from_iter(
            &std::mem::take(&mut *self.unfinished_directories.lock()) | &self.known.directories,
        );
        let height = |path: &Vec<u8>| (path == b".", std::cmp::Reverse(depth(path)));
        dirs.sort_by_cached_key(height);
        let mut levels = dirs.chunk_by(|one, other| height(one) == height(other));
        levels.try_for_each(|level| level.par_iter().try_for_each(|dir| self.finish_directory(dir)))
    }

    fn finish(&self, copy: &Entry, original: &Entry) -> io::Result<()> {
        if copy.status.file_type() != original.status.file_type() {
            return Err(Reason::Unfinished.error());
        }
        copy.take_attributes_of(original).and(if self.syncs_each_file { copy.sync() } else { Ok(()) })
    }

    /// If `is_suspect` is false, a copy that is there has the right contents.
    /// A directory is left unfinished, and closed unless it already admits just the users that it should.
    pub fn put(&self, path: &[u8], original: &Entry, is_suspect: bool) -> io::Result<()> {
        let place = self.copy.place(path)?;
        let copy = place.find()?;
        if copy.as_ref().is_some_and(|copy| copy.status.is_dir() != original.status.is_dir()) {
            self.make_way(path, original)?;
        }
        if original.status.is_dir() {
            match copy.filter(|copy| copy.status.is_dir()) {
                Some(copy) if copy.has_access_of(original)? => Ok(()),
                Some(copy) => copy.close(),
                None => place.make_directory().map(drop),
            }
        } else if original.status.nlink() > 1 {
            let all = &mut *self.linked.lock();
            let linked = all.entry(Ino(original.status.ino())).or_default();
            linked.is_suspect |= is_suspect && copy.is_some();
            linked.paths.push(path.into());
            Ok(())
        } else {
            self.put_names(&[self.leave(path, Some(original))?], original, is_suspect)
        }
    }

    /// Does what [`Copier::put`] has left.
    pub fn put_linked(&self) -> io::Result<()> {
        let linked = std::mem::take(&mut *self.linked.lock());
        let top = self.original.top()?;
        // Damage to one file's directory fails the search for all. Each is then asked for by itself.
        let files = paths_of(&top, linked.keys().copied()).unwrap_or_default();
        linked.par_iter().try_for_each(|(ino, Linked { is_suspect, paths: met })| {
            let paths = self.attempt(&met[0], || match files.get(ino) {
                Some(paths) => Ok(paths.clone()),
                None => paths_of(&top, [*ino])
                    .map_err(|error| if is_of_damage(&error) { Errno::IO.into() } else { error })?
                    .remove(ino)
                    .ok_or(io::Error::other("the mount didn't give its names")),
            })?;
            if paths.is_empty() {
                met[1..].iter().for_each(|path| self.note_unfinished(path));
            }
            let mut names = Vec::new();
            for path in paths.iter().filter(|path| !self.is_excepted(path)) {
                self.finish_later(split(path).0);
                names.extend(
                    self.attempt(path, || self.leave(path, Some(&self.original.at(path)?)).map(Some))?,
                );
            }
            let Some((first, others)) = names.split_first() else { return Ok(()) };
            if !self.attempt(first.path, || {
                self.put_names(&names, &self.original.at(first.path)?, *is_suspect).map(|()| true)
            })? {
                others.iter().for_each(|name| self.note_unfinished(name.path));
            }
            Ok(())
        })
    }

    /// Afterwards `names`, and no others, lead to one copy of `original`.
    fn put_names(&self, names: &[Leave], original: &Entry, is_suspect: bool) -> io::Result<()> {
        let number = |name: &Leave| Ok(self.copy.find(name.path)?.map(|it| it.status.ino()));
        let numbers = names.iter().map(number).collect::<io::Result<Vec<_>>>()?;
        let first = numbers.iter().position(Option::is_some).unwrap_or(0);
        let place = self.copy.place(names[first].path)?;
        // Contents are worth having even if an attribute fails.
        let (finished, copy) = match numbers[first].map(|_| place.entry()).transpose()? {
            None => self.create(&place, original).map(|copy| (self.finish(&copy, original), copy))?,
            Some(copy)
                if copy.status.nlink()
                    == numbers.iter().filter(|it| **it == numbers[first]).count() as u64
                    && (!is_suspect || self.has_contents_of(&copy, original)?) =>
            {
                (self.finish(&copy, original), copy)
            }
            Some(_) => {
                let aside = self.staging.new_place()?;
                let copy = self.create(&aside, original)?;
                let finished = self.finish(&copy, original);
                copy.sync()?;
                names[first].replace_by(&aside).map(|()| (finished, copy))?
            }
        };
        for (nth, name) in names.iter().enumerate() {
            if nth != first && numbers[nth] != Some(copy.status.ino()) {
                let aside = self.staging.new_place()?;
                fs::hard_link(place.path(), aside.path())?;
                name.replace_by(&aside)?;
            }
        }
        finished
    }

    pub fn is_equal(&self, copy: &Entry, original: &Entry) -> io::Result<bool> {
        Ok(copy.lacked_attribute(original)?.is_none() && self.has_contents_of(copy, original)?)
    }

    /// Equal sizes and times prove nothing, since programs can set those.
    pub fn has_contents_of(&self, copy: &Entry, original: &Entry) -> io::Result<bool> {
        copy.has_contents_of(original, || self.marker.vouches_for(copy), self.progress)
    }

    pub fn has_data_of(&self, whole: &Entry, part: &Entry) -> io::Result<bool> {
        whole.has_data_of(part, self.progress)
    }

    fn create(&self, place: &Place, original: &Entry) -> io::Result<Entry> {
        place.create(original, self.progress)
    }
}
