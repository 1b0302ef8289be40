//! What the checker says of a volume.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};
use shoal_format::Ino;

const MOST_AFFECTED: usize = 1 << 16;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Regular files that have a name.
    pub files: u64,
    /// With the root.
    pub directories: u64,
    /// On everything that has a name.
    pub tags: u64,
    /// The main tree and the unmerged runs.
    pub metadata_bytes: u64,
    /// The sorted files.
    pub index_bytes: u64,
    /// File data, less what lives in inodes.
    pub data_bytes: u64,
    #[serde(default)]
    pub snapshots: u64,
    /// What only they use.
    #[serde(default)]
    pub snapshot_bytes: u64,
    /// In the order of [`Damage`], which puts causes before their effects.
    pub problems: Vec<Problem>,
    /// Problems that were found, but left out because many of their kind are listed.
    pub unlisted: u64,
    /// Of the files that the problems affect, or of some 65,000 of them, from the volume's root.
    #[serde(default)]
    pub paths: Vec<String>,
    /// Why released files' data couldn't be looked for, if there are any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unread_bucket: Option<String>,
}

impl Report {
    pub fn is_clean(&self) -> bool {
        self.problems.is_empty()
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    pub kind: Damage,
    /// A sentence that names the block, item or tag.
    pub what: String,
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.what)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Damage {
    /// The state can't be read, so nothing else was checked.
    Unrecoverable,
    /// One copy of something that is kept twice. Nothing is lost yet.
    BadCopy,
    /// A page or a sector of data isn't what was written.
    Checksum,
    /// A page or an item makes no sense, or is where it can't be.
    Structure,
    /// Keys that the server gave up on.
    Lost,
    /// Something was dropped, added or changed after it was committed.
    Ledger,
    /// The server's own books disagree with themselves or with the free tree.
    Accounts,
    /// Space with more than one owner, or with one though it is reserved.
    DoublyOwned,
    /// Space that is neither free nor in use.
    Leaked,
    /// An entry without its inode, or the reverse.
    Name,
    LinkCount,
    /// A directory that is its own ancestor.
    Loop,
    /// A file whose space nobody is bound to free.
    Orphan,
    /// An inode that disagrees with its other items.
    Inode,
    /// The index disagrees with a file's attributes.
    Tag,
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Affected {
    pub ino: Ino,
    /// A directory and a name there, if only that one of its names is.
    pub name: Option<(Ino, Vec<u8>)>,
}

impl From<Ino> for Affected {
    fn from(ino: Ino) -> Self {
        Self { ino, name: None }
    }
}

/// Problems as they are found. Only so many of each kind are kept.
#[derive(Debug, Clone)]
pub struct Problems {
    most: usize,
    listed: BTreeMap<Damage, Vec<String>>,
    unlisted: u64,
    affected: BTreeSet<Affected>,
    /// The volume has dropped a snapshot's list of its space, which is then nobody's until that snapshot is deleted.
    pub excuses_leaks: bool,
}

impl Problems {
    /// At least one of each kind is kept, or a damaged volume would pass for clean.
    pub fn new(most: usize) -> Self {
        Self {
            most: most.max(1),
            listed: BTreeMap::new(),
            unlisted: 0,
            affected: BTreeSet::new(),
            excuses_leaks: false,
        }
    }

    pub fn add(&mut self, kind: Damage, what: impl fmt::Display) {
        if kind == Damage::Leaked && self.excuses_leaks {
            return;
        }
        match self.listed.entry(kind).or_default() {
            listed if listed.len() < self.most => listed.push(what.to_string()),
            _ => self.unlisted += 1,
        }
    }

    pub fn count(&self) -> u64 {
        self.unlisted + self.listed.values().map(|listed| listed.len() as u64).sum::<u64>()
    }

    pub fn affect(&mut self, file: impl Into<Affected>) {
        if self.affected.len() < MOST_AFFECTED {
            self.affected.insert(file.into());
        }
    }

    /// If there are more problems than the `known` count.
    pub fn affect_if_more_than(&mut self, known: u64, ino: Ino) {
        if self.count() > known {
            self.affect(ino);
        }
    }

    pub fn take_affected(&mut self) -> BTreeSet<Affected> {
        std::mem::take(&mut self.affected)
    }

    pub fn absorb(&mut self, mut other: Problems) {
        other.take_affected().into_iter().for_each(|file| self.affect(file));
        let (problems, unlisted) = other.finish();
        problems.into_iter().for_each(|problem| self.add(problem.kind, problem.what));
        self.unlisted += unlisted;
    }

    /// Those that were kept, and how many weren't.
    pub fn finish(self) -> (Vec<Problem>, u64) {
        let of_kind = |(kind, mut listed): (Damage, Vec<String>)| {
            listed.sort();
            listed.into_iter().map(move |what| Problem { kind, what })
        };
        (self.listed.into_iter().flat_map(of_kind).collect(), self.unlisted)
    }
}

/// Adds a problem unless the condition holds.
macro_rules! demand {
    ($problems:expr, $condition:expr, $kind:ident, $($what:tt)+) => {
        if !$condition {
            $problems.add($crate::report::Damage::$kind, format_args!($($what)+));
        }
    };
}

/// Adds a problem.
macro_rules! found {
    ($problems:expr, $kind:ident, $($what:tt)+) => {
        $problems.add($crate::report::Damage::$kind, format_args!($($what)+))
    };
}
pub(crate) use {demand, found};
