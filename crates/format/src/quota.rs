//! Quotas, and the trees that they divide a volume into.
//!
//! A *tree* is a directory that has a quota, and all beneath it. It goes by that directory's number. Trees nest, and the
//! outermost is the root's, with or without a quota. Each inode is *labelled* with the innermost tree that it is in.
//!
//! The invariant: what a directory holds is in the directory's tree, unless the directory is being relabelled, or the
//! file has several names and says that it straddles. Such a file is in the tree of one of its names.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::totals::{Amount, Line};
use crate::{Incarnation, Ino};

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
}

#[derive(Debug, Clone, Default)]
pub struct Table(pub BTreeMap<Subject, Quota>);

impl Table {
    /// The quotas that count what is in `tree`, and is this user's.
    pub fn over(&self, tree: Ino, uid: Option<u32>) -> impl Iterator<Item = (Subject, &Quota)> {
        let trees = trees_around(tree, |tree| Some(self.0.get(&Subject::Tree(tree))?.outer));
        let subjects = trees.into_iter().map(Subject::Tree).chain(uid.map(Subject::User));
        subjects.filter_map(|subject| Some((subject, self.0.get(&subject)?)))
    }

    pub fn subjects_of(&self, line: Line) -> SmallVec<[Subject; 4]> {
        let Line::Held { tree, uid, .. } = line else { return SmallVec::new() };
        self.over(tree, Some(uid)).map(|(subject, _)| subject).collect()
    }

    pub fn charge(&mut self, line: Line, amount: Amount) {
        for subject in self.subjects_of(line) {
            self.0.entry(subject).and_modify(|quota| quota.used += amount);
        }
    }
}
