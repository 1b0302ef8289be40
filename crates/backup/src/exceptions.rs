//! The paths at which a destination is known to differ from a snapshot, and why.
//!
//! A run that can't copy a file, or mustn't remove one, still moves the rest of the destination on to its snapshot. It leaves
//! this list behind, and the next run compares just these paths in full.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, ErrorKind, Write};

use serde::{Deserialize, Serialize};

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
    /// Something else has changed this directory after this time, and may have moved it here. No snapshot can tell,
    /// so its files are kept as lost ones are.
    Doubted(Time),
}

impl Reason {
    pub fn keeps(&self) -> bool {
        !matches!(self, Self::Unfinished | Self::Removed)
    }

    /// Of a file that the volume once had.
    pub fn may_be_last_copy(&self) -> bool {
        self.keeps() && *self != Self::Foreign
    }

    pub fn error(self) -> io::Error {
        let why = match self {
            Self::Unfinished => "it isn't as the last run left it",
            Self::Removed => "something other than this backup has removed it, so it is copied again",
            Self::Foreign => {
                "something other than this backup has added or changed it; undo that, or let --repair do so"
            }
            Self::Lost(_) => {
                "it is kept, since damage, a repair or a restore may have taken it from the volume; \
                 copy it back, or let --repair remove it"
            }
            Self::Doubted(_) => {
                "something other than this backup has changed its directory, and may have moved it there; \
                 remove it, or let --repair do so"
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
    /// For a run that follows a repair alone: a file that was written after this time is new work, and replaces its copy.
    pub new_work_from: Option<Time>,
    /// Only damage is suspected. With no repair or restore, a file that can be read is the latest version.
    pub is_only_damage: bool,
}

impl Exceptions {
    pub fn is_empty(&self) -> bool {
        self.paths.is_empty() && self.directories.is_empty()
    }

    /// That of `path`, or of the nearest directory above it that has one.
    pub fn covering(&self, path: &[u8]) -> Option<Reason> {
        ancestors(path).take_while(|_| !self.paths.is_empty()).find_map(|path| self.paths.get(path).copied())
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
        self.is_only_damage = false;
        self.paths.retain(|_, reason| *reason != Reason::Unfinished);
        for reason in self.paths.values_mut().filter(|reason| matches!(reason, Reason::Unread(_))) {
            *reason = Reason::Lost(time);
        }
        self.paths.entry(b".".into()).or_insert(Reason::Lost(time));
    }

    /// The same, if no repair or restore is suspected.
    pub fn suspect_damage(&mut self, time: Time) {
        let is_only_damage =
            self.is_only_damage || !self.paths.values().any(|it| matches!(it, Reason::Lost(_)));
        self.suspect_losses(time);
        self.is_only_damage = is_only_damage;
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
