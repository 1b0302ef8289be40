//! The paths at which a destination is known to differ from a snapshot, and why.
//!
//! A run that can't copy a file, or mustn't remove one, still moves the rest of the destination on to its snapshot. It leaves
//! this list behind, and the next run compares just these paths in full.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, ErrorKind, Write};

use serde::{Deserialize, Deserializer, Serialize};
use shoal_format::Ino;

use crate::staging::Staging;
use crate::tree::{Time, ancestors, join, split, unless};

/// It holds for all that is beneath the path too.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Reason {
    /// Whatever is there is the backup's own, and may be replaced.
    Unfinished,
    /// Something else has removed it. It is copied again.
    Removed,
    /// Something else has added or changed it. It is kept.
    Foreign,
    /// The volume may have lost it after this time, by no user's wish. It is kept.
    Lost(Time),
    /// The look for others' changes has failed there, ever since this time. It is left alone until one succeeds.
    Unread(Time),
    /// Something else may have changed it after this time, or moved it here. No snapshot can tell, so it is kept as a
    /// lost file is.
    Doubted(Time),
    /// It didn't read back as its original. It is copied again, and what was there is kept beside that.
    Spoilt,
    /// As [`Reason::Lost`], but while it has this `ctime` it is known to be a copy `of` an inode that no repair has touched.
    /// The snapshot that showed that has gone, and the run had failed to read or copy the inode's later version.
    Outdated { since: Time, of: Ino, ctime: Time },
}

impl Reason {
    pub fn keeps(&self) -> bool {
        !matches!(self, Self::Unfinished | Self::Removed)
    }

    /// Of a file that the volume once had.
    pub fn may_be_last_copy(&self) -> bool {
        self.keeps() && !matches!(self, Self::Foreign | Self::Spoilt)
    }

    /// If the volume may lack what the destination has.
    pub fn doubted_since(self) -> Option<Time> {
        match self {
            Self::Lost(since) | Self::Doubted(since) | Self::Outdated { since, .. } => Some(since),
            _ => None,
        }
    }

    pub fn error(self) -> io::Error {
        let why = match self {
            Self::Unfinished => "it isn't as the last run left it",
            Self::Removed => "something other than this backup has removed it, so it is copied again",
            Self::Foreign => {
                "something other than this backup has added or changed it; undo that, or let --repair do so"
            }
            Self::Lost(_) | Self::Outdated { .. } => {
                "it is kept, since damage, a repair or a restore may have taken it from the volume; \
                 copy it back, or let --repair remove it"
            }
            Self::Doubted(_) => {
                "something other than this backup may have changed it, or moved it there; \
                 remove it, or let --repair do so"
            }
            Self::Spoilt => {
                "it didn't read back as it was written, so its original is copied again; \
                 check the destination's disk, and then remove it, or let --repair do so"
            }
            Self::Unread(_) => "it couldn't be read in the destination, so it is left as it is until it can",
        };
        io::Error::new(ErrorKind::AlreadyExists, why)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Exceptions {
    pub paths: BTreeMap<Vec<u8>, Reason>,
    /// Directories that lack only their own attributes.
    pub directories: BTreeSet<Vec<u8>>,
    /// When runs began and ended, for as long as any path is [`Reason::Unread`]. The marker has no room for so many.
    pub attempts: BTreeSet<(Time, Time)>,
    /// Two fields of release 0.3.0, which let dates decide that a copy could go. They are read, and written as nothing.
    #[serde(deserialize_with = "skip")]
    pub unused: (Option<Time>, bool),
}

fn skip<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(from: D) -> Result<T, D::Error> {
    T::deserialize(from).map(|_| T::default())
}

impl Exceptions {
    pub fn is_empty(&self) -> bool {
        self.paths.is_empty() && self.directories.is_empty()
    }

    /// That of `path`, or of the nearest directory above it that has one.
    pub fn covering(&self, path: &[u8]) -> Option<Reason> {
        ancestors(path).take_while(|_| !self.paths.is_empty()).find_map(|path| self.paths.get(path).copied())
    }

    /// The nearest that keeps it. None that is nearer lifts that.
    pub fn keeping(&self, path: &[u8]) -> Option<Reason> {
        let reasons =
            ancestors(path).take_while(|_| !self.paths.is_empty()).filter_map(|it| self.paths.get(it));
        reasons.copied().find(Reason::keeps)
    }

    pub fn beneath(&self, dir: &[u8]) -> impl Iterator<Item = (&Vec<u8>, &Reason)> {
        let start = join(dir, b"");
        self.paths.range(start.clone()..).take_while(move |(path, _)| path.starts_with(&start))
    }

    pub fn unread(&self) -> impl Iterator<Item = (&Vec<u8>, &Reason)> {
        self.paths.iter().filter(|(_, reason)| matches!(reason, Reason::Unread(_)))
    }

    /// If `path` is [`Reason::Unread`].
    pub fn unread_since(&self, path: &[u8]) -> Option<Time> {
        if let Some(Reason::Unread(since)) = self.covering(path) { Some(since) } else { None }
    }

    /// Adds what a look through the destination has `found`. What it has read at last is compared in full.
    pub fn add_survey(&mut self, found: Self, attempts: impl Iterator<Item = (Time, Time)>) {
        for (path, reason) in &mut self.paths {
            if matches!(reason, Reason::Unread(_)) && !found.covering(path).is_some_and(|it| it.keeps()) {
                *reason = Reason::Unfinished;
            }
        }
        self.paths.extend(found.paths);
        self.directories.extend(found.directories);
        self.attempts.extend(attempts);
        if self.unread().next().is_none() {
            self.attempts.clear();
        }
    }

    /// The paths that are beneath no other.
    pub fn topmost(&self) -> Vec<Vec<u8>> {
        let is_topmost = |path: &&Vec<u8>| *path == b"." || self.covering(split(path).0).is_none();
        self.paths.keys().filter(is_topmost).cloned().collect()
    }

    /// Keeps whatever the volume no longer has as it was at `time`.
    pub fn suspect_losses(&mut self, time: Time) {
        self.paths.retain(|_, reason| *reason != Reason::Unfinished);
        for reason in self.paths.values_mut().filter(|reason| matches!(reason, Reason::Unread(_))) {
            *reason = Reason::Lost(time);
        }
        if !matches!(self.paths.get(&b"."[..]), Some(Reason::Lost(_))) {
            self.paths.insert(b".".into(), Reason::Lost(time));
        }
    }

    /// Forgets which inodes copies are of, but for those that are `still_known`.
    pub fn forget_inodes(&mut self, still_known: impl Fn(Ino) -> bool) {
        for reason in self.paths.values_mut() {
            if let Reason::Outdated { since, of, .. } = *reason
                && !still_known(of)
            {
                *reason = Reason::Lost(since);
            }
        }
    }

    /// If the list has been removed, anything may have been on it.
    pub fn load(staging: &Staging, name: Option<&str>) -> io::Result<Self> {
        let Some(name) = name else { return Ok(Self::default()) };
        match unless(ErrorKind::NotFound, std::fs::read(staging.place(name)?.path()))? {
            Some(bytes) => {
                shoal_format::codec::decode(&bytes, "list of exceptions").map_err(io::Error::other)
            }
            None => {
                Ok(Self { paths: [(b".".into(), Reason::Lost((i64::MAX, 0)))].into(), ..Self::default() })
            }
        }
    }

    /// Durably, under a new name. An empty list needs none.
    pub fn save(&self, staging: &Staging) -> io::Result<Option<String>> {
        if self.is_empty() {
            return Ok(None);
        }
        let name = Staging::new_list_name();
        let mut file = File::create_new(staging.place(&name)?.path())?;
        file.write_all(&shoal_format::codec::encode(self))?;
        file.sync_all()?;
        staging.sync().map(|()| Some(name))
    }
}
