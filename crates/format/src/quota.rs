//! Quotas, and the trees that they divide a volume into.
//!
//! A *tree* is a directory that has a quota, and all beneath it. It goes by that directory's number. Trees nest, and the
//! outermost is the root's, with or without a quota. Each inode is *labelled* with the innermost tree that it is in.
//!
//! The invariant: what a directory holds is in the directory's tree, unless the directory is being relabelled, or the
//! file has several names and says that it straddles. Such a file is in the tree of one of its names.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::totals::{Amount, Line, Naming};
use crate::{CommitNo, Incarnation, Ino};

/// At least one is set.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Limits {
    pub files: Option<u64>,
    pub bytes: Option<u64>,
}

/// `None` leaves a limit as it is, and `Some(None)` lifts it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LimitChange {
    pub files: Option<Option<u64>>,
    pub bytes: Option<Option<u64>>,
}

impl LimitChange {
    pub const REMOVAL: Self = Self { files: Some(None), bytes: Some(None) };

    pub fn applied_to(self, old: Option<Limits>) -> Option<Limits> {
        let old = old.unwrap_or_default();
        let new = Limits { files: self.files.unwrap_or(old.files), bytes: self.bytes.unwrap_or(old.bytes) };
        (new != Limits::default()).then_some(new)
    }
}

/// An inode's place among the trees.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub tree: Ino,
    /// A file whose names may be in different trees.
    pub straddles: bool,
    /// A directory that has come into `tree`, and whose children may not have followed yet.
    pub relabelling: Option<Relabelling>,
    /// A directory that has a quota. `tree` is then its own number.
    pub top: Option<Top>,
}

impl Label {
    /// It takes no room in an inode.
    pub const PLAIN: Self = Self::within(Ino::ROOT);

    pub const fn within(tree: Ino) -> Self {
        Self { tree, straddles: false, relabelling: None, top: None }
    }

    /// The tree of the directory that holds it.
    pub fn outer(&self) -> Ino {
        self.top.map_or(self.tree, |top| top.outer)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relabelling {
    pub by: Incarnation,
    /// No two of an incarnation's are the same, so a pass through the children knows if it has been overtaken.
    pub serial: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Top {
    /// The tree around this one.
    pub outer: Ino,
    pub limits: Limits,
}

/// `tree` and those around it, ending with the root's. During a relabelling they can seem to make a loop.
pub fn trees_around(mut tree: Ino, outer: impl Fn(Ino) -> Option<Ino>) -> SmallVec<[Ino; 4]> {
    let mut trees = SmallVec::new();
    while tree != Ino::ROOT && !trees.contains(&tree) {
        trees.push(tree);
        tree = outer(tree).unwrap_or(Ino::ROOT);
    }
    trees.push(Ino::ROOT);
    trees
}

/// Whose a quota is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    User(u32),
    Tree(Ino),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    pub limits: Limits,
    /// For a tree, with the trees within it.
    pub used: Amount,
    /// As in [`Top`].
    pub outer: Ino,
    /// Some of what the tree holds has yet to be relabelled, and isn't counted.
    pub is_filling: bool,
}

impl Quota {
    /// It has been removed, or its directory has, and some files still have its label.
    pub fn has_ended(&self) -> bool {
        self.limits == Limits::default()
    }
}

#[derive(Debug, Clone, Default)]
pub struct Table {
    pub all: BTreeMap<Subject, Quota>,
    /// Deleted files are being kept for a node that is away. Their owners can do nothing about that, so none counts.
    pub spares_nameless: bool,
}

impl Table {
    /// The quotas that count what is in `tree`, and is this user's.
    pub fn over(&self, tree: Ino, uid: Option<u32>) -> impl Iterator<Item = (Subject, &Quota)> {
        let trees = trees_around(tree, |tree| Some(self.all.get(&Subject::Tree(tree))?.outer));
        let subjects = trees.into_iter().map(Subject::Tree).chain(uid.map(Subject::User));
        subjects.filter_map(|subject| Some((subject, self.all.get(&subject)?)))
    }

    pub fn subjects_of(&self, line: Line) -> SmallVec<[Subject; 4]> {
        let Line::Held { tree, uid, naming } = line else { return SmallVec::new() };
        if naming == Naming::Nameless && self.spares_nameless {
            return SmallVec::new();
        }
        self.over(tree, Some(uid)).map(|(subject, _)| subject).collect()
    }

    pub fn charge(&mut self, line: Line, amount: Amount) {
        for subject in self.subjects_of(line) {
            self.all.entry(subject).and_modify(|quota| quota.used += amount);
        }
    }
}

/// How the quotas stand, as the [news](crate::wire::News) has it.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Bulletin {
    /// The last commit that it counts.
    pub upto: CommitNo,
    pub is_any_relabelling: bool,
    /// As in [`Table`].
    pub spares_nameless: bool,
    /// In order of the edition in which each last changed.
    pub quotas: Arc<[(u64, Subject, Quota)]>,
    /// Otherwise the rest are as the connection was last told.
    pub is_whole: bool,
    /// Counts a leader's bulletins from 1.
    pub edition: u64,
    /// The last edition that lacked a quota of the one before, or else the first.
    pub last_removal: u64,
    /// Some node can't commit its changes under these in time, so what is used may be far more than it says.
    pub in_doubt: crate::release::Since<17, Vec<Subject>>,
    /// The most that any node's [heartbeat](crate::wire::Call::Heartbeat) has lately given.
    pub overwriting: crate::release::Since<17, Vec<(Subject, Overwriting)>>,
}

/// Of open files that have been truncated beyond a quota, and may grow back. The greater word prevails.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Overwriting {
    /// The bytes that counted towards the quota before that.
    UsedBefore(i128),
    /// Other files have taken the room.
    Taken,
}

impl Bulletin {
    /// For a connection that was last `told` that edition.
    pub fn trim(&mut self, told: &mut u64) {
        if *told >= self.last_removal && !self.quotas.is_empty() {
            let known = self.quotas.partition_point(|(edition, ..)| edition <= told);
            (self.quotas, self.is_whole) = (self.quotas[known..].into(), false);
        }
        *told = self.edition;
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Problem {
    #[error("disk quota exceeded")]
    Exceeded,
    #[error("there is no such quota")]
    Missing,
    #[error("only root may change quotas")]
    NotRoot,
    #[error("the volume lacks the feature `totals`; run `shoal upgrade`")]
    NoTotals,
    #[error("the volume's files are still being counted; try again later")]
    Uncounted,
}
