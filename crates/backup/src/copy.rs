//! Makes single files of the destination equal to a snapshot's.
//!
//! No file is overwritten: its successor is written aside, saved, and renamed over it. A file that can't be copied doesn't
//! hold up the others, but becomes an exception.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use rayon::prelude::*;
use rustix::fs::{CWD, FileType, Mode, SeekFrom};
use rustix::io::Errno;
use shoal_format::Ino;

use crate::complaints::{Complaints, is_of_damage};
use crate::exceptions::{Exceptions, Reason};
use crate::kept_attributes::is_keeper;
use crate::marker::Marker;
use crate::source::paths_of;
use crate::staging::Staging;
use crate::tree::{Entry, Place, Tree, depth, split};
use crate::{Backup, Progress, about};

const PIECE: u64 = 1 << 20;
/// No smaller file is asked where its holes are.
const SECTOR: u64 = shoal_format::limits::SECTOR;

pub struct Copier<'a> {
    pub original: Tree,
    pub copy: &'a Tree,
    pub staging: &'a Staging<'a>,
    /// As it was before this attempt.
    pub marker: Marker,
    progress: &'a Progress,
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
            syncs_each_file,
            known,
            found,
            complaints,
            linked,
            surplus,
            unfinished_directories,
        })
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

    pub fn is_excepted(&self, path: &[u8]) -> bool {
        self.found.lock().covering(path).is_some()
    }

    /// Whatever has been kept beneath `path` stays so.
    pub fn fail(&self, path: &[u8], reason: Reason, error: io::Error) {
        for (path, reason) in self.known.beneath(path).filter(|(_, reason)| reason.keeps()) {
            self.note(path, *reason);
            self.complaints.lock().add(path, &reason.error());
        }
        self.note(path, self.known.covering(path).filter(Reason::keeps).unwrap_or(reason));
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

    /// Sets aside what no rename can replace.
    pub fn make_way(&self, path: &[u8], place: &Place) -> io::Result<()> {
        match self.known.beneath(path).find(|(_, reason)| reason.keeps()) {
            Some((_, reason)) => Err(reason.error()),
            None => self.staging.set_aside(place),
        }
    }

    /// If `is_suspect` is false, a copy that is there has the right contents.
    /// A directory is left unfinished, and closed unless it already admits just the users that it should.
    pub fn put(&self, path: &[u8], original: &Entry, is_suspect: bool) -> io::Result<()> {
        let place = self.copy.place(path)?;
        let copy = place.find()?;
        if copy.as_ref().is_some_and(|copy| copy.status.is_dir() != original.status.is_dir()) {
            self.make_way(path, &place)?;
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
            self.put_names(&[path], original, is_suspect)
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
                met[1..].iter().for_each(|path| self.note(path, Reason::Unfinished));
            }
            let paths =
                Vec::from_iter(paths.iter().map(Vec::as_slice).filter(|path| !self.is_excepted(path)));
            let Some((first, others)) = paths.split_first() else { return Ok(()) };
            paths.iter().for_each(|path| self.finish_later(split(path).0));
            if !self.attempt(first, || {
                self.put_names(&paths, &self.original.at(first)?, *is_suspect).map(|()| true)
            })? {
                others.iter().for_each(|path| self.note(path, Reason::Unfinished));
            }
            Ok(())
        })
    }

    /// Afterwards `paths`, and no others, lead to one copy of `original`.
    fn put_names(&self, paths: &[&[u8]], original: &Entry, is_suspect: bool) -> io::Result<()> {
        let number = |path: &&[u8]| Ok(self.copy.find(path)?.map(|it| it.status.ino()));
        let numbers = paths.iter().map(number).collect::<io::Result<Vec<_>>>()?;
        let first = numbers.iter().position(Option::is_some).unwrap_or(0);
        let place = self.copy.place(paths[first])?;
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
                aside.move_to(&place).map(|()| (finished, copy))?
            }
        };
        for (nth, path) in paths.iter().enumerate() {
            if nth != first && numbers[nth] != Some(copy.status.ino()) {
                let aside = self.staging.new_place()?;
                fs::hard_link(place.path(), aside.path())?;
                aside.move_to(&self.copy.place(path)?)?;
            }
        }
        finished
    }

    /// With no attributes yet.
    fn create(&self, place: &Place, original: &Entry) -> io::Result<Entry> {
        let status = &original.status;
        match FileType::from_raw_mode(status.mode()) {
            FileType::Symlink => rustix::fs::symlink(original.target()?, place.path())?,
            other => rustix::fs::mknodat(CWD, place.path(), other, Mode::empty(), status.rdev())?,
        }
        let copy = place.entry()?;
        let is_new = copy.status.is_symlink() || (copy.status.mode() & 0o7777, copy.status.size()) == (0, 0);
        if !is_new || copy.status.file_type() != status.file_type() || copy.status.nlink() != 1 {
            return Err(io::Error::other("another program has replaced it"));
        }
        if status.is_file() && status.size() > 0 {
            // Half of a file would only take the room that others need.
            self.fill(&copy, original).inspect_err(|_| _ = place.remove())?;
        }
        self.progress.files.fetch_add(1, Relaxed);
        Ok(copy)
    }

    fn fill(&self, copy: &Entry, original: &Entry) -> io::Result<()> {
        let file = File::options().write(true).open(copy.path())?;
        // A released file's holes read as data. Its sectors of zeros become holes, as they do when it is staged.
        let may_have_holes = original.status.blocks() * 512 < original.status.size();
        let is_data = |sector: &[u8]| !may_have_holes || sector.iter().any(|byte| *byte != 0);
        self.each_piece(&File::open(original.path())?, original.status.size(), |offset, piece| {
            self.progress.bytes.fetch_add(piece.len() as u64, Relaxed);
            let mut from = 0;
            for run in Vec::from_iter(piece.chunks(SECTOR as usize).map(is_data)).chunk_by(bool::eq) {
                let to = piece.len().min(from + run.len() * SECTOR as usize);
                if run[0] {
                    file.write_all_at(&piece[from..to], offset + from as u64)?;
                }
                from = to;
            }
            Ok(true)
        })?;
        file.set_len(original.status.size())
    }

    pub fn is_equal(&self, copy: &Entry, original: &Entry) -> io::Result<bool> {
        Ok(copy.lacked_attribute(original)?.is_none() && self.has_contents_of(copy, original)?)
    }

    /// Equal sizes and times prove nothing, since programs can set those.
    pub fn has_contents_of(&self, copy: &Entry, original: &Entry) -> io::Result<bool> {
        if copy.outline() != original.outline() {
            return Ok(false);
        } else if copy.status.is_symlink() {
            return Ok(copy.target()? == original.target()?);
        } else if !copy.status.is_file() || self.marker.vouches_for(copy) {
            return Ok(true);
        }
        let files = [File::open(original.path())?, File::open(copy.path())?];
        let is_in = |part, whole| self.is_data_in(part, copy.status.size(), whole);
        let has_holes = rustix::fs::seek(&files[0], SeekFrom::Hole(0)) != Ok(copy.status.size());
        Ok(is_in(&files[0], &files[1])? && (!has_holes || is_in(&files[1], &files[0])?))
    }

    /// Whether one regular file has all the data of another, at the same offsets. The other's holes don't count.
    pub fn has_data_of(&self, whole: &Entry, part: &Entry) -> io::Result<bool> {
        let size = part.status.size();
        Ok(size <= whole.status.size()
            && self.is_data_in(&File::open(part.path())?, size, &File::open(whole.path())?)?)
    }

    fn is_data_in(&self, part: &File, size: u64, whole: &File) -> io::Result<bool> {
        self.each_piece(part, size, |offset, piece| {
            let mut same = vec![0; piece.len()];
            whole.read_exact_at(&mut same, offset).map(|()| same == piece)
        })
    }

    /// Shows `visit` all but the holes, for as long as it says true, and gives what it said last.
    fn each_piece(
        &self,
        file: &File,
        size: u64,
        mut visit: impl FnMut(u64, &[u8]) -> io::Result<bool>,
    ) -> io::Result<bool> {
        let (mut offset, mut end, mut buffer) =
            (0, if size <= SECTOR { size } else { 0 }, vec![0; size.min(PIECE) as usize]);
        while offset < size {
            self.check_cancelled()?;
            if offset == end {
                offset = match rustix::fs::seek(file, SeekFrom::Data(offset)) {
                    Err(Errno::NXIO) => break,
                    found => found?,
                };
                end = rustix::fs::seek(file, SeekFrom::Hole(offset))?;
            }
            let piece = &mut buffer[..end.min(size).saturating_sub(offset).min(PIECE) as usize];
            file.read_exact_at(piece, offset)?;
            if !visit(offset, piece)? {
                return Ok(false);
            }
            offset += piece.len() as u64;
        }
        Ok(true)
    }
}
