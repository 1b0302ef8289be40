//! The backup's own directory in the destination's top. It is there during a run, and for as long as there are exceptions.
//!
//! It holds files on their way, former versions that had to make way, the list of exceptions, and a lock.

use std::collections::BTreeSet;
use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;

use crate::complaints::is_lack_of_room;
use crate::disposal::{KEPT as KEPT_IN_TOP, NAME_MAX};
use crate::tree::{Place, Tree, join, unless};

const LOCK: &str = "lock";
const LIST: &str = "exceptions-";
const NEW: &str = "new-";
const FORMER: &str = "former-";
const HELD: &str = "former-held-";
const KEPT: &str = "kept-";

pub struct Staging<'a> {
    copy: &'a Tree,
    pub path: Vec<u8>,
    /// On a Shoal volume a directory's lock holds only within one node, and a file's on all.
    _lock: File,
}

pub fn busy() -> io::Error {
    io::Error::new(ErrorKind::WouldBlock, "another backup is writing there")
}

pub fn lock(file: File) -> io::Result<File> {
    match file.try_lock() {
        Ok(()) if file.metadata()?.nlink() > 0 => Ok(file),
        Ok(()) | Err(TryLockError::WouldBlock) => Err(busy()),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

fn unique(prefix: &str) -> String {
    format!("{prefix}{:016x}", rand::random::<u64>())
}

impl<'a> Staging<'a> {
    pub fn open(copy: &'a Tree, id: u32) -> io::Result<Self> {
        let name = format!(".shoal-incomplete-{id:08x}");
        let place = copy.place(name.as_bytes())?;
        // The top may be open to users, who can learn this name.
        let is_ours =
            || place.make_directory().map(|found| found.status.is_dir() && found.admits_only_root());
        if place.find()?.is_some() && !is_ours()? {
            place.move_to(&copy.place(unique(&name).as_bytes())?)?;
        }
        if !is_ours()? {
            place.remove()?;
            return Err(io::Error::new(
                ErrorKind::Unsupported,
                "its file system doesn't keep owners and modes",
            ));
        }
        let path = name.into_bytes();
        let _lock = lock(File::create(copy.place(&join(&path, LOCK.as_bytes()))?.path())?)?;
        Ok(Self { copy, path, _lock })
    }

    /// Fails if the destination takes names that differ in case, or in how accents are encoded, for the same.
    pub fn check_names(&self) -> io::Result<()> {
        let stem = unique(NEW);
        for name in ["a\u{e9}", "A\u{e9}", "ae\u{301}"] {
            let made = File::create_new(self.place(&format!("{stem}{name}"))?.path());
            if made.as_ref().is_err_and(|error| is_lack_of_room(error.kind())) {
                // The run may make room.
                break;
            }
            let why = "its file system takes different names, such as `A` and `a`, for the same";
            unless(ErrorKind::AlreadyExists, made)?.ok_or(io::Error::new(ErrorKind::Unsupported, why))?;
        }
        Ok(())
    }

    pub fn place(&self, name: &str) -> io::Result<Place> {
        self.copy.place(&join(&self.path, name.as_bytes()))
    }

    pub fn new_list_name() -> String {
        unique(LIST)
    }

    /// Where a moved file waits. If it `holds_kept` files and then finds no place, it is left in the top for the operator.
    pub fn waiting_name(number: usize, holds_kept: bool) -> String {
        format!("{}{number}", if holds_kept { KEPT } else { "" })
    }

    /// For a file that is yet to be written.
    pub fn new_place(&self) -> io::Result<Place> {
        self.place(&unique(NEW))
    }

    /// Keeps it until a run has ended with no exceptions, or lacks room.
    pub fn set_aside(&self, place: &Place) -> io::Result<()> {
        place.move_to(&self.place(&unique(FORMER))?)
    }

    /// Gives a file that is about to be replaced a name here, which ends with its present `name`.
    pub fn hold(&self, place: &Place, name: &[u8]) -> io::Result<()> {
        let mut name = [unique(HELD).as_bytes(), b"-", name].concat();
        name.truncate(NAME_MAX);
        std::fs::hard_link(place.path(), self.copy.place(&join(&self.path, &name))?.path())
    }

    pub fn has_held(&self) -> io::Result<bool> {
        Ok(!self.names_with(HELD)?.is_empty())
    }

    /// False if nothing was held.
    pub fn remove_held(&self) -> io::Result<bool> {
        self.remove_each(HELD)
    }

    /// False if nothing was set aside or held.
    pub fn remove_former(&self) -> io::Result<bool> {
        self.remove_each(FORMER)
    }

    fn remove_each(&self, prefix: &str) -> io::Result<bool> {
        let names = self.names_with(prefix)?;
        names.iter().try_for_each(|name| self.copy.remove_all(&join(&self.path, name)))?;
        Ok(!names.is_empty())
    }

    /// For a volume that may have lost files. Whatever waits here, or was set aside, may be the last copy of some. It goes
    /// to a directory in the top, which is closed since those may have come from closed ones.
    pub fn keep_all(&self) -> io::Result<()> {
        let kept = unique(KEPT_IN_TOP).into_bytes();
        for name in self.names_but(&[LOCK, LIST, NEW])? {
            self.copy.place(&kept)?.make_directory()?;
            self.copy.place(&join(&self.path, &name))?.move_to(&self.copy.place(&join(&kept, &name))?)?;
        }
        Ok(())
    }

    /// Any but the lock and lists.
    pub fn holds_files(&self) -> io::Result<bool> {
        Ok(!self.names_but(&[LOCK, LIST])?.is_empty())
    }

    /// Any that [`Staging::tidy`] would move to the top.
    pub fn holds_kept(&self) -> io::Result<bool> {
        Ok(!self.names_with(KEPT)?.is_empty())
    }

    fn names_with(&self, prefix: &str) -> io::Result<Vec<Vec<u8>>> {
        Ok(self.names_but(&[])?.into_iter().filter(|name| name.starts_with(prefix.as_bytes())).collect())
    }

    fn names_but(&self, prefixes: &[&str]) -> io::Result<BTreeSet<Vec<u8>>> {
        let mut names = self.copy.at(&self.path)?.names()?;
        names.retain(|name| !prefixes.iter().any(|prefix| name.starts_with(prefix.as_bytes())));
        Ok(names)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.copy.at(&self.path)?.sync()
    }

    /// Between runs. It leaves only the lock, the present `list`, and what was set aside or found no place.
    pub fn tidy(&self, list: Option<&str>) -> io::Result<()> {
        for name in self.copy.at(&self.path)?.names()? {
            let (place, begins) =
                (self.copy.place(&join(&self.path, &name))?, |it: &str| name.starts_with(it.as_bytes()));
            if [LOCK, FORMER].into_iter().chain(list).any(begins) {
                continue;
            }
            if begins(NEW) || begins(LIST) {
                place.remove()?;
            } else if begins(KEPT) {
                place.move_to(&self.copy.place(unique(KEPT_IN_TOP).as_bytes())?)?;
            } else {
                self.set_aside(&place)?;
            }
        }
        Ok(())
    }

    pub fn remove(self) -> io::Result<()> {
        let Self { copy, path, _lock } = self;
        // Some file systems keep a name for a removed file while it is open.
        drop(_lock);
        copy.remove_all(&path)
    }
}
