//! The general way: one file, with all its names, by ordinary calls. Every fault of a file is found and named here.
//!
//! A regular file is written with no name, and then linked. Linux can't link over a name, or make another type of file
//! without one. So those take a temporary name, and are renamed. It follows from the true one, so the next run finds and
//! removes whatever a kill has left.

use std::collections::HashMap;
use std::fs::Metadata;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use shoal_files::tree::{Entry, Place, join, unless};
use xxhash_rust::xxh3::xxh3_128;

use crate::directory::{Directory, Found};
use crate::original::{Difference, Original, Present, changed};
use crate::walk::Job;
use crate::{Event, Run};

pub struct Name {
    pub dir: Arc<Directory>,
    pub path: Vec<u8>,
    /// By a batch. It is here only to be read back.
    pub was_just_made: bool,
}

impl Name {
    pub fn new(dir: &Arc<Directory>, name: &[u8]) -> Self {
        Self { dir: dir.clone(), path: join(&dir.path, name), was_just_made: false }
    }
}

/// The names that have been met of files that have more, by device and inode.
#[derive(Default)]
pub struct Linked(Mutex<HashMap<(u64, u64), Vec<Name>>>);

impl Linked {
    /// Gives all the file's names, with the last.
    pub fn add(&self, status: &Metadata, name: Name) -> Option<Vec<Name>> {
        let (mut all, file) = (self.0.lock(), (status.dev(), status.ino()));
        let names = all.entry(file).or_default();
        names.push(name);
        if names.len() as u64 >= status.nlink() { all.remove(&file) } else { None }
    }

    pub fn take_all(&self) -> Vec<Vec<Name>> {
        self.0.lock().drain().map(|(_, names)| names).collect()
    }
}

/// Where the successor of a name is put together. Nothing is there.
fn aside(place: &Place) -> io::Result<Place> {
    let aside = place.sibling(format!(".shoal-copy-{:032x}", xxh3_128(place.name())).as_bytes())?;
    unless(ErrorKind::NotFound, aside.remove()).map(|_| aside)
}

fn differs() -> io::Error {
    io::Error::other("its copy reads back differently")
}

impl Run<'_> {
    pub(crate) fn begin_with_top(&self) -> io::Result<()> {
        let shared = self.options.part.filter(|part| part.shares(1)).map(|_| 1);
        let mut original = self.original(self.ends.source.top()?, &[b"."])?;
        self.widen_if_shared(&mut original, shared);
        self.progress.seen.fetch_add(1, Relaxed);
        let copy = self.ends.dest.top()?;
        let found = if !self.ends.has_dest {
            self.would_copy(b".", &original);
            Found::Made
        } else if self.rights.is_root() || copy.status.uid() == self.rights.uid {
            self.report_loss(b".", &original);
            self.update_directory(b".", &copy, &original)?
        } else if original.entry.bars_anyone()? && !copy.has_access_of(&original.entry)? {
            let why = "it isn't yours, so it can't be closed as the source is; copy into a new directory";
            return Err(io::Error::new(ErrorKind::PermissionDenied, why));
        } else {
            Found::Foreign
        };
        self.jobs.add([Job::List(Directory::new(b".".into(), &original, found, shared), None)].into_iter());
        Ok(())
    }

    pub(crate) fn copy_single(&self, names: &[Name]) -> io::Result<()> {
        let is_done = self.attempt(&names[0].path, || {
            let paths = Vec::from_iter(names.iter().map(|name| &name.path[..]));
            let original = self.original(self.ends.source.at(paths[0])?, &paths)?;
            let file = |it: &Entry| (it.status.dev(), it.status.ino());
            for path in &paths[1..] {
                if file(&self.ends.source.at(path)?) != file(&original.entry) {
                    return Err(changed());
                }
            }
            self.report_loss(paths[0], &original);
            if original.entry.status.is_dir() {
                self.copy_directory(&names[0], original)
            } else {
                self.copy_file(names, &original)
            }
        })?;
        let error =
            || io::Error::other(format!("it is a link to {}", shoal_format::path_text(&names[0].path)));
        names[1..].iter().filter(|_| is_done.is_none()).for_each(|name| self.fault(&name.path, &error()));
        Ok(())
    }

    fn find_copy(&self, name: &Name) -> io::Result<Option<Entry>> {
        if self.options.dry_run && name.dir.is_new { Ok(None) } else { self.ends.dest.find(&name.path) }
    }

    fn copy_directory(&self, name @ Name { dir, path, .. }: &Name, mut original: Original) -> io::Result<()> {
        let shared = self.shared_below(dir);
        self.ends.check_source_directory(&original.entry)?;
        self.widen_if_shared(&mut original, shared);
        let found = match self.find_copy(name)? {
            Some(copy) if Some(copy.status.ino()) == self.ends.source_ino => {
                return Err(io::Error::other("its copy would be the source itself"));
            }
            Some(copy) if copy.status.is_dir() => self.update_directory(path, &copy, &original)?,
            _ if self.options.dry_run => {
                self.would_copy(path, &original);
                Found::Made
            }
            other => {
                self.prepare_to_change(dir)?;
                let place = self.ends.dest.place(path)?;
                // Another part may have got there first.
                match other.map(|_| std::fs::remove_file(place.path())) {
                    Some(Err(error))
                        if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::IsADirectory) =>
                    {
                        return Err(error);
                    }
                    _ => self.update_directory(path, &place.make_directory()?, &original)?,
                }
            }
        };
        self.jobs.add([Job::List(Directory::new(path.clone(), &original, found, shared), None)].into_iter());
        Ok(())
    }

    /// Fails only if the copy may be more open than its original, so that nothing should be put in it.
    fn update_directory(&self, path: &[u8], copy: &Entry, original: &Original) -> io::Result<Found> {
        let before = self.present(copy, original)?;
        match original.difference(&before) {
            Difference::None => return Ok(Found::Equal),
            Difference::Time => {}
            Difference::Contents => return Err(ErrorKind::NotADirectory.into()),
            Difference::Attributes => match self.update(path, copy, original, &before) {
                Err(error) if !copy.refreshed()?.attributes()?.has_access_of(&original.wanted) => {
                    return Err(error);
                }
                outcome => _ = self.attempt(path, || outcome)?,
            },
        }
        Ok(Found::WithOtherTime)
    }

    /// Changes only attributes.
    fn update(&self, path: &[u8], copy: &Entry, original: &Original, before: &Present) -> io::Result<()> {
        if self.options.dry_run {
            (self.report)(Event::WouldChange(path));
            return Ok(());
        }
        let mut wanted = original.wanted.clone();
        wanted.xattrs.extend(original.kept_xattrs(before));
        copy.take_attributes(&wanted)
    }

    fn copy_file(&self, names: &[Name], original: &Original) -> io::Result<()> {
        // Only numbers are kept, since a file may have more names than we may have descriptors.
        let number = |name| Ok(self.find_copy(name)?.map(|copy| copy.status.ino()));
        let mut numbers = names.iter().map(number).collect::<io::Result<Vec<_>>>()?;
        let (copy, mut outcome) = match self.usable_copy(names, &numbers, original)? {
            Some((copy, _, Difference::None)) => (copy, Ok(())),
            Some((copy, before, _)) => {
                let outcome = self.update(&names[0].path, &copy, original, &before);
                (copy, outcome)
            }
            None if names[0].was_just_made => return original.check_unchanged().and(Err(differs())),
            None if self.options.dry_run => {
                self.would_copy(&names[0].path, original);
                names[1..].iter().for_each(|name| (self.report)(Event::WouldChange(&name.path)));
                return Ok(());
            }
            None => {
                let made = self.make(&names[0], numbers[0].is_some(), original)?;
                numbers[0] = Some(made.0.status.ino());
                made
            }
        };
        for (name, number) in names.iter().zip(numbers).filter(|(_, it)| *it != Some(copy.status.ino())) {
            if self.options.dry_run {
                (self.report)(Event::WouldChange(&name.path));
            } else {
                outcome = outcome.and(self.give_name(&copy, name, number.is_some()));
            }
        }
        outcome
    }

    /// A file under one of these names that has the right contents, and can be given the right attributes.
    fn usable_copy(
        &self,
        names: &[Name],
        numbers: &[Option<u64>],
        original: &Original,
    ) -> io::Result<Option<(Entry, Present, Difference)>> {
        let mut by_number =
            Vec::from_iter(numbers.iter().zip(names).filter_map(|(it, name)| Some(((*it)?, name))));
        by_number.sort_by_key(|(number, _)| *number);
        for same in by_number.chunk_by(|one, other| one.0 == other.0) {
            let copy = self.ends.dest.at(&same[0].1.path)?;
            // Its mode may keep its owner from reading its attributes.
            let Some(before) = unless(ErrorKind::PermissionDenied, self.present(&copy, original))? else {
                continue;
            };
            let difference = original.difference(&before);
            // To change it would change the file under its other names, which may be outside the destination.
            let has_other_names = copy.status.nlink() > same.len() as u64;
            let is_trusted = || !self.options.verify && !original.is_newer_than(&before);
            if difference < if has_other_names { Difference::Time } else { Difference::Contents }
                && copy.has_contents_of(&original.entry, is_trusted, self.progress)?
                && (!has_other_names || self.claimed.lock().insert(copy.status.ino()))
            {
                return Ok(Some((copy, before, difference)));
            }
        }
        Ok(None)
    }

    /// Gives the copy, and how its attributes fared. Contents are worth having even if one of those can't be kept.
    fn make(&self, name: &Name, is_taken: bool, original: &Original) -> io::Result<(Entry, io::Result<()>)> {
        self.prepare_to_change(&name.dir)?;
        let place = self.ends.dest.place(&name.path)?;
        if !original.entry.status.is_file() {
            let aside = aside(&place)?;
            let copy = aside.create(&original.entry, self.progress)?;
            let outcome = copy.take_attributes(&original.wanted);
            return self.replace(&aside, &place).map(|()| (copy, outcome));
        }
        let copy = place.create_unnamed(&original.entry, self.progress);
        original.check_unchanged()?;
        let copy = copy?;
        let outcome = copy.take_attributes(&original.wanted);
        if self.options.verify
            && !copy.refreshed()?.has_contents_of(&original.entry, || false, self.progress)?
        {
            return original.check_unchanged().and(outcome).and(Err(differs()));
        }
        self.give_name(&copy, name, is_taken)?;
        self.progress.files.fetch_add(1, Relaxed);
        Ok((copy, outcome))
    }

    fn give_name(&self, copy: &Entry, name: &Name, is_taken: bool) -> io::Result<()> {
        self.prepare_to_change(&name.dir)?;
        let place = self.ends.dest.place(&name.path)?;
        if !is_taken && unless(ErrorKind::AlreadyExists, place.link(copy))?.is_some() {
            return Ok(());
        }
        let aside = aside(&place)?;
        aside.link(copy)?;
        self.replace(&aside, &place)
    }

    fn present(&self, copy: &Entry, original: &Original) -> io::Result<Present> {
        let is_same_type = copy.status.file_type() == original.entry.status.file_type();
        Ok(Present {
            is_same_type,
            size: copy.status.size(),
            ctime: self.changed_at(copy.status.ino(), copy.ctime()),
            attributes: copy.attributes()?,
        })
    }

    /// A directory gives way only if it is empty.
    fn replace(&self, aside: &Place, place: &Place) -> io::Result<()> {
        if let Some(old) = place.find()?.filter(|old| !old.status.is_dir() && old.status.nlink() > 1) {
            self.split.write().entry(old.status.ino()).or_insert(old.ctime());
        }
        let moved = match unless(ErrorKind::IsADirectory, aside.move_to(place)) {
            Ok(None) => std::fs::remove_dir(place.path()).and_then(|()| aside.move_to(place)),
            moved => moved.map(drop),
        };
        moved.inspect_err(|_| _ = aside.remove()).map_err(|error| match error.kind() {
            ErrorKind::DirectoryNotEmpty => {
                io::Error::new(error.kind(), "a directory that isn't empty has its name")
            }
            _ => error,
        })
    }
}
