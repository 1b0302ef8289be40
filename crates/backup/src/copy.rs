//! Makes single files of the destination equal to a snapshot's.
//!
//! No file is overwritten: its successor is written aside, and renamed over it. A file that can't be copied doesn't
//! hold up the others, but fails the run at its end.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use rayon::prelude::*;
use rustix::fs::{CWD, FileType, Mode, SeekFrom};
use rustix::io::Errno;
use shoal_format::Ino;

use crate::marker::Marker;
use crate::source::paths_of;
use crate::tree::{Entry, Place, Tree, join, split, unless};
use crate::{Progress, about};

const PIECE: u64 = 1 << 20;
/// No smaller file is asked where its holes are.
const SECTOR: u64 = shoal_format::limits::SECTOR;
/// So many files that fail are taken for a failure of either side.
const MAX_FAILURES: usize = 100;

pub struct Copier<'a> {
    pub original: Tree,
    pub copy: &'a Tree,
    /// As it was before this attempt.
    pub marker: Marker,
    pub progress: &'a Progress,
    /// A directory in the destination's top, for files on their way. It is there only during a run.
    pub staging: Vec<u8>,
    /// The files with several names, which are left until all directories are there.
    linked: Mutex<BTreeSet<Ino>>,
    failures: Mutex<Vec<io::Error>>,
}

pub fn at(path: &[u8]) -> impl Fn(io::Error) -> io::Error {
    about(Path::new(OsStr::from_bytes(path)))
}

impl<'a> Copier<'a> {
    pub fn new(original: Tree, copy: &'a Tree, marker: &Marker, progress: &'a Progress) -> Self {
        let (staging, (linked, failures)) =
            (format!(".shoal-incomplete-{:08x}", marker.id), Default::default());
        Self { original, copy, marker: marker.clone(), progress, staging: staging.into(), linked, failures }
    }

    pub fn check_cancelled(&self) -> io::Result<()> {
        if self.progress.is_cancelled.load(Relaxed) { Err(ErrorKind::Interrupted.into()) } else { Ok(()) }
    }

    pub fn make_staging(&self) -> io::Result<()> {
        if self.original.find(&self.staging)?.is_some() {
            return Err(at(&self.staging)(io::Error::other(
                "a backup needs this name for itself; rename the original, and use --repair",
            )));
        }
        self.make_directory(&self.staging)
    }

    pub fn make_directory(&self, path: &[u8]) -> io::Result<()> {
        unless(ErrorKind::AlreadyExists, DirBuilder::new().mode(0o700).create(self.copy.place(path)?.path()))
            .map(drop)
    }

    pub fn staged(&self, name: &str) -> io::Result<Place> {
        self.copy.place(&join(&self.staging, name.as_bytes()))
    }

    /// Once its entries are all there.
    pub fn finish_directory(&self, path: &[u8]) -> io::Result<()> {
        self.attempt(path, || self.copy.at(path)?.take_attributes_of(&self.original.at(path)?))
    }

    /// Fails unless everything has been copied.
    pub fn conclude(&self) -> io::Result<()> {
        self.check_failures(1)?;
        self.copy.remove_all(&self.staging)?;
        self.copy.top()?.take_attributes_of(&self.original.top()?)
    }

    pub fn attempt(&self, path: &[u8], work: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        self.check_cancelled()?;
        self.progress.seen.fetch_add(1, Relaxed);
        let Err(error) = work() else { return Ok(()) };
        self.failures.lock().push(at(path)(error));
        self.check_failures(MAX_FAILURES)
    }

    fn check_failures(&self, too_many: usize) -> io::Result<()> {
        let failures = self.failures.lock();
        let Some(first) = failures.first().filter(|_| failures.len() >= too_many) else { return Ok(()) };
        let others = if failures.len() > 1 {
            format!(", and {} more failed", failures.len() - 1)
        } else {
            String::new()
        };
        let advice = "run it again to go on, or with --repair once you have changed the original";
        Err(io::Error::new(first.kind(), format!("the backup is incomplete: {first}{others}; {advice}")))
    }

    /// For anything but a directory. If `is_suspect` is false, a copy that is there has the right contents.
    pub fn put(&self, path: &[u8], original: &Entry, is_suspect: bool) -> io::Result<()> {
        if original.status.nlink() > 1 {
            self.linked.lock().insert(Ino(original.status.ino()));
            return Ok(());
        }
        self.put_names(&[path], original, |_| is_suspect)
    }

    /// Does what [`Copier::put`] has left, and gives the directories of those files.
    pub fn put_linked(&self, is_suspect: impl Fn(&[u8]) -> bool + Sync) -> io::Result<BTreeSet<Vec<u8>>> {
        let linked = std::mem::take(&mut *self.linked.lock());
        let files = paths_of(&self.original.top()?, linked.iter().copied())?;
        if files.len() != linked.len() {
            return Err(io::Error::other("the mount didn't give the names of all files with hard links"));
        }
        files.par_iter().try_for_each(|(_, paths)| {
            let paths = Vec::from_iter(paths.iter().map(Vec::as_slice));
            self.attempt(paths[0], || self.put_names(&paths, &self.original.at(paths[0])?, &is_suspect))
        })?;
        Ok(files.values().flatten().map(|path| split(path).0.to_vec()).collect())
    }

    /// Afterwards `paths`, and no others, lead to one copy of `original`.
    fn put_names(
        &self,
        paths: &[&[u8]],
        original: &Entry,
        is_suspect: impl Fn(&[u8]) -> bool,
    ) -> io::Result<()> {
        let number = |path: &&[u8]| Ok(self.copy.find(path)?.map(|it| it.status.ino()));
        let numbers = paths.iter().map(number).collect::<io::Result<Vec<_>>>()?;
        let first = numbers.iter().position(Option::is_some).unwrap_or(0);
        let place = self.copy.place(paths[first])?;
        let copy = match numbers[first].map(|_| place.entry()).transpose()? {
            None => self.create(&place, original)?,
            Some(copy)
                if copy.status.nlink()
                    == numbers.iter().filter(|it| **it == numbers[first]).count() as u64
                    && (!is_suspect(paths[first]) || self.has_contents_of(&copy, original)?) =>
            {
                copy.take_attributes_of(original).map(|()| copy)?
            }
            Some(_) => self.replace(&place, original, |aside| self.create(aside, original))?,
        };
        for (nth, path) in paths.iter().enumerate() {
            if nth != first && numbers[nth] != Some(copy.status.ino()) {
                self.replace(&self.copy.place(path)?, original, |aside| {
                    fs::hard_link(place.path(), aside.path())
                })?;
            }
        }
        Ok(())
    }

    fn replace<T>(
        &self,
        place: &Place,
        original: &Entry,
        make: impl FnOnce(&Place) -> io::Result<T>,
    ) -> io::Result<T> {
        let aside = self.staged(&format!("new-{}", original.status.ino()))?;
        unless(ErrorKind::NotFound, aside.remove())?;
        let made = make(&aside)?;
        aside.move_to(place).map(|()| made)
    }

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
            let file = File::options().write(true).open(copy.path())?;
            self.each_piece(&File::open(original.path())?, status.size(), |offset, piece| {
                self.progress.bytes.fetch_add(piece.len() as u64, Relaxed);
                file.write_all_at(piece, offset).map(|()| true)
            })?;
            file.set_len(status.size())?;
        }
        copy.take_attributes_of(original)?;
        self.progress.files.fetch_add(1, Relaxed);
        Ok(copy)
    }

    /// Equal sizes and times prove nothing, since programs can set those.
    pub fn has_contents_of(&self, copy: &Entry, original: &Entry) -> io::Result<bool> {
        let outline = |it: &Entry| (it.status.file_type(), it.status.size(), it.status.rdev(), it.mtime());
        if outline(copy) != outline(original) {
            return Ok(false);
        } else if copy.status.is_symlink() {
            return Ok(copy.target()? == original.target()?);
        } else if !copy.status.is_file() || self.marker.vouches_for(copy) {
            return Ok(true);
        }
        let files = [File::open(original.path())?, File::open(copy.path())?];
        let has_data_of = |one: &File, other: &File| {
            self.each_piece(one, copy.status.size(), |offset, piece| {
                let mut same = vec![0; piece.len()];
                other.read_exact_at(&mut same, offset).map(|()| same == piece)
            })
        };
        let has_holes = rustix::fs::seek(&files[0], SeekFrom::Hole(0)) != Ok(copy.status.size());
        Ok(has_data_of(&files[0], &files[1])? && (!has_holes || has_data_of(&files[1], &files[0])?))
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
