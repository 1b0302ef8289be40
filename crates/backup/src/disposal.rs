//! The one rule by which a copy in the destination is replaced or removed. Nothing does either without a [`Leave`].
//!
//! **A copy may go only once the run has seen that its file lives on, or that a user has changed or deleted that very
//! file.** Another file at the same path shows nothing, and neither does a date. Any of these does:
//!
//! 1. The volume has all that the copy has, at that path.
//! 2. The last snapshot has all that the copy has, and only users have touched that inode since ([`Succession`]).
//! 3. Nothing casts doubt on the path, so the copy is the backup's own and the volume has lost nothing. The list of
//!    changes then goes by inodes. A comparison goes by paths, so there the copy is held until every original has been
//!    read: one that can't be may be this file under another name.
//!
//! Any other copy is kept. Dates choose only between two ways to keep it: in its place, or beside its successor.
//! Every doubt is on the destination's disk before it matters, in the list of exceptions or in the copy's own name.

use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;

use shoal_format::Ino;

use crate::copy::Copier;
use crate::exceptions::Reason;
#[cfg(doc)]
use crate::succession::Succession;
use crate::tree::{Entry, Place, ancestors, join, split, unless};

/// Begins the name of whatever a run has put aside for the operator.
pub const KEPT: &str = ".shoal-kept-";
pub const NAME_MAX: usize = 255;

/// The rule has been applied to whatever is at `path`, and that may go.
pub struct Leave<'a> {
    copier: &'a Copier<'a>,
    pub path: &'a [u8],
    /// It must not be lost while any original can't be read.
    is_held: bool,
}

fn is_kept_name(path: &[u8]) -> bool {
    split(path).1.starts_with(KEPT.as_bytes())
}

impl<'a> Copier<'a> {
    /// Applies the rule. `successor` is the original that is to take the place. If the copy must stay, that is an error.
    pub fn leave(&'a self, path: &'a [u8], successor: Option<&Entry>) -> io::Result<Leave<'a>> {
        let is_compared = !self.has_changes || self.known.covering(path).is_some();
        let by_name = is_compared && !self.removes_kept && ancestors(path).any(is_kept_name);
        let Some(reason) = self.known.keeping(path).or(by_name.then(|| self.lost())) else {
            return Ok(Leave { copier: self, path, is_held: is_compared });
        };
        if let Some(copy) = self.copy.find(path)?
            && !self.lives_on(path, reason, &copy, successor)?
        {
            if !successor.map_or(Ok(false), |it| self.is_displaced_by(it, reason, &copy))? {
                return Err(self.keep(path, reason));
            }
            self.keep_beside(path, reason, &copy)?;
        }
        Ok(Leave { copier: self, path, is_held: false })
    }

    /// Sets aside what no rename can replace. The rule holds for all that is beneath it.
    pub fn make_way(&self, path: &[u8], successor: &Entry) -> io::Result<()> {
        self.copy.bottom_up(path, |it| self.leave(it, Some(successor).filter(|_| it == path)).map(drop))?;
        self.staging.set_aside(&self.copy.place(path)?)
    }

    /// Removes one name of a copy that has others, which loses nothing.
    pub fn remove_spare_name(&self, path: &[u8]) -> io::Result<()> {
        let place = self.copy.place(path)?;
        if place.entry()?.status.nlink() > 1 { place.remove() } else { Ok(()) }
    }

    /// Removes the former versions whose time has come. True if that may have made room.
    pub fn remove_set_aside(&self) -> io::Result<bool> {
        let may_have_lost = self.known.paths.values().any(|reason| reason.doubted_since().is_some());
        let needs_room = self.complaints.lock().lack_room() && !may_have_lost;
        if !needs_room && !self.staging.has_held()? {
            Ok(false)
        } else if self.is_any_original_unreadable() {
            if self.staging.has_held()? {
                let why = "it has files' former versions, which are kept while others can't be read";
                self.complaints.lock().add(&self.staging.path, &io::Error::other(why));
            }
            Ok(false)
        } else {
            self.copy.sync()?;
            if needs_room { self.staging.remove_former() } else { self.staging.remove_held() }
        }
    }

    /// Names what earlier attempts have kept in the top, or beside a known exception. They may have had no time to list it.
    pub fn name_kept_files(&self) -> io::Result<()> {
        let keeping = self.known.paths.iter().filter(|(_, reason)| reason.keeps());
        let mut dirs = std::collections::BTreeSet::from_iter(keeping.map(|(path, _)| split(path).0));
        dirs.insert(b".");
        for dir in dirs.into_iter().filter(|_| !self.removes_kept) {
            self.attempt(dir, || {
                let copy = self.copy.find(dir)?.filter(|it| it.status.is_dir() && !self.is_excepted(dir));
                for path in copy.map(|it| it.names()).transpose()?.iter().flatten().map(|it| join(dir, it)) {
                    if is_kept_name(&path) && !self.is_excepted(&path) && self.original.find(&path)?.is_none()
                    {
                        self.fail(&path, self.lost(), self.lost().error());
                    }
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    fn lost(&self) -> Reason {
        Reason::Lost(self.marker.last_time())
    }

    fn keep(&self, path: &[u8], reason: Reason) -> io::Error {
        self.note(path, reason);
        reason.error()
    }

    /// The first two cases of the rule.
    fn lives_on(
        &self,
        path: &[u8],
        reason: Reason,
        copy: &Entry,
        successor: Option<&Entry>,
    ) -> io::Result<bool> {
        Ok(successor.map_or(Ok(false), |file| self.stands_for(file, reason, copy))?
            || self.are_attributes_back(path, copy)?
            || self.is_in_users_hands(path, reason, copy))
    }

    /// The second case.
    pub fn is_in_users_hands(&self, path: &[u8], reason: Reason, copy: &Entry) -> bool {
        let known = self.succession.as_ref().zip(self.inode_of(path, reason, copy));
        known.is_some_and(|(succession, ino)| succession.is_sound_or_deleted(ino, self.progress))
    }

    fn inode_of(&self, path: &[u8], reason: Reason, copy: &Entry) -> Option<Ino> {
        match reason {
            Reason::Outdated { of, ctime, .. } if ctime == copy.ctime() => Some(of),
            _ => self.succession.as_ref()?.inode_at(path, |file| self.stands_for(file, reason, copy)),
        }
    }

    /// The `reason` for which a copy stays, with what the next run could no longer see of its inode.
    pub fn with_inode(&self, path: &[u8], reason: Reason) -> Reason {
        let outdated = || {
            let since = reason.doubted_since()?;
            let copy = self.copy.at(path).ok().filter(|copy| !copy.status.is_dir())?;
            Some(Reason::Outdated { since, of: self.inode_of(path, reason, &copy)?, ctime: copy.ctime() })
        };
        outdated().unwrap_or(reason)
    }

    /// Whether nothing that is kept for this `reason` would be lost with `copy`, given that `file` is there.
    fn stands_for(&self, file: &Entry, reason: Reason, copy: &Entry) -> io::Result<bool> {
        match reason {
            Reason::Unread(_) => Ok(false),
            Reason::Spoilt => Ok(self.is_equal(copy, file).unwrap_or(false)),
            Reason::Foreign => self.is_equal(copy, file),
            _ => self.has_all_of(file, copy),
        }
    }

    /// Whether `file` has the contents and tags of `copy`. Of a directory only the attributes count.
    pub fn has_all_of(&self, file: &Entry, copy: &Entry) -> io::Result<bool> {
        if file.status.file_type() != copy.status.file_type() || !file.has_all_tags_of(copy)? {
            Ok(false)
        } else if copy.status.is_dir() {
            // One that an unfinished run has closed has only its tags left.
            Ok(copy.is_closed() || copy.has_access_of(file)?)
        } else if copy.status.is_file() && copy.is_closed() {
            // It may be half copied.
            self.has_data_of(file, copy)
        } else if !self.has_contents_of(copy, file)? {
            // A `cp` back without `-a` has another date.
            Ok(copy.status.is_file()
                && file.mtime() > copy.mtime()
                && file.status.len() == copy.status.len()
                && self.has_data_of(file, copy)?
                && self.has_data_of(copy, file)?)
        } else {
            Ok(true)
        }
    }

    /// Whether `original` looks like later work than a `copy` that must be kept, and so should be backed up in its place.
    /// A later date alone isn't enough, since `mv` and `rsync` bring in earlier ones. Nor is a part of the copy, which is
    /// all that a `cp` back leaves if it is cut short.
    fn is_displaced_by(&self, original: &Entry, reason: Reason, copy: &Entry) -> io::Result<bool> {
        let Some(last_run) = reason.doubted_since() else {
            return Ok(reason == Reason::Spoilt && !copy.status.is_dir());
        };
        let made = copy.birth().map_or(last_run, |birth| birth.min(last_run));
        Ok(copy.status.file_type() == original.status.file_type()
            && original.mtime() > copy.mtime()
            && (made..=original.ctime()).contains(&original.mtime())
            && !(copy.status.is_file() && self.has_data_of(copy, original)?))
    }

    /// Gives `copy` a second name, which is the same at each attempt, and keeps it under that.
    fn keep_beside(&self, path: &[u8], reason: Reason, copy: &Entry) -> io::Result<()> {
        let (dir, name) = split(path);
        let mut name = [format!("{KEPT}{}-", copy.status.ino()).as_bytes(), name].concat();
        name.truncate(NAME_MAX);
        let kept = join(dir, &name);
        let place = self.copy.place(&kept)?;
        unless(ErrorKind::AlreadyExists, std::fs::hard_link(self.copy.place(path)?.path(), place.path()))?;
        if place.entry()?.status.ino() != copy.status.ino() {
            return Err(self.keep(path, reason));
        }
        self.copy.at(dir)?.sync()?;
        self.fail(&kept, reason, reason.error());
        Ok(())
    }

    /// Asked once all copying has been tried. A copy that failed for another cause, such as room, hasn't read its original.
    fn is_any_original_unreadable(&self) -> bool {
        *self.is_any_unreadable.get_or_init(|| {
            let uncopied = self.found.lock().topmost();
            let read = |path: &[u8]| read_through(&self.original.at(path)?, self.progress);
            let has_met_damage = self.complaints.lock().may_be_of_damage();
            has_met_damage || uncopied.iter().any(|path| self.original.bottom_up(path, read).is_err())
        })
    }
}

/// Fails unless all that the file holds can be read.
pub fn read_through(file: &Entry, progress: &crate::Progress) -> io::Result<()> {
    if file.status.is_dir() {
        file.names()?;
    } else {
        file.has_contents_of(file, || false, progress)?;
    }
    file.has_all_tags_of(file).map(drop)
}

impl Leave<'_> {
    /// Neither is a directory. The place is never empty.
    pub fn replace_by(&self, successor: &Place) -> io::Result<()> {
        let place = self.copier.copy.place(self.path)?;
        if self.is_held {
            unless(ErrorKind::NotFound, self.copier.staging.hold(&place, split(self.path).1))?;
        }
        successor.move_to(&place)
    }

    /// A file, or an empty directory.
    pub fn remove(self) -> io::Result<()> {
        if self.is_held && self.copier.is_any_original_unreadable() {
            let why = "it is kept while other files can't be read, since it may have their former names";
            return Err(io::Error::other(why));
        }
        self.copier.copy.place(self.path)?.remove()
    }
}
