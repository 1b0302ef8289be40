//! How much each user has in each [tree](crate::quota), kept up by the commits.
//!
//! Every inode has a [`Footprint`], which follows from its own bytes. The volume's totals are the sum of all footprints,
//! and a commit carries its change to that sum. So they are exact as of each commit, and one pass over the inodes verifies them.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::iter::Sum;
use std::ops::{Add, AddAssign, Neg};

use serde::{Deserialize, Serialize};

use crate::inode::Inode;
use crate::quota::{self, Label, LimitChange, Limits, Subject, Top};
use crate::record::{Refusal, require};
use crate::{Incarnation, Ino};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amount {
    /// Inodes that aren't directories.
    pub files: i64,
    pub directories: i64,
    /// The sizes of those files. Two sparse ones can exceed 64 bits.
    pub bytes: i128,
}

impl Amount {
    pub const NONE: Self = Self { files: 0, directories: 0, bytes: 0 };
    pub const DIRECTORY: Self = Self { directories: 1, ..Self::NONE };

    pub fn file(size: u64) -> Self {
        Self { files: 1, directories: 0, bytes: size.into() }
    }

    pub fn of(inode: &Inode) -> Self {
        if inode.is_dir() { Self::DIRECTORY } else { Self::file(inode.size) }
    }
}

impl Add for Amount {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self {
            files: self.files.wrapping_add(other.files),
            directories: self.directories.wrapping_add(other.directories),
            bytes: self.bytes.wrapping_add(other.bytes),
        }
    }
}

impl Neg for Amount {
    type Output = Self;
    fn neg(self) -> Self {
        let Self { files, directories, bytes } = self;
        Self {
            files: files.wrapping_neg(),
            directories: directories.wrapping_neg(),
            bytes: bytes.wrapping_neg(),
        }
    }
}

impl AddAssign for Amount {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sum for Amount {
    fn sum<I: Iterator<Item = Self>>(amounts: I) -> Self {
        amounts.fold(Self::NONE, Add::add)
    }
}

pub type ByUser = BTreeMap<u32, Amount>;

/// What an amount is counted under.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Line {
    /// The one directory at the top of a tree.
    Top { dir: Ino, top: Top },
    /// One directory whose children this node has yet to put in its tree.
    Relabelling { dir: Ino, tree: Ino, by: Incarnation },
    /// A user's inodes in a tree, less those in the trees within it.
    Held { tree: Ino, uid: u32, naming: Naming },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Naming {
    InOneTree,
    /// It may have names in other trees too.
    Straddling,
    /// It is open, and has no name. A quota counts it, and `du` doesn't.
    Nameless,
}

/// What one inode adds to the totals.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Footprint {
    ino: Ino,
    uid: u32,
    label: Label,
    is_named: bool,
    amount: Amount,
}

impl Footprint {
    /// `None` once its deletion has begun.
    pub fn of(ino: Ino, inode: &Inode) -> Option<Self> {
        let Inode { uid, label, nlink, parent, .. } = *inode;
        (parent != Ino::VOLUME).then(|| Self {
            ino,
            uid,
            label,
            is_named: nlink > 0,
            amount: Amount::of(inode),
        })
    }

    pub fn lines(self) -> impl Iterator<Item = (Line, Amount)> {
        let Self { ino: dir, uid, label: Label { tree, straddles, relabelling, top }, is_named, amount } =
            self;
        let naming = match (is_named, straddles) {
            (false, _) => Naming::Nameless,
            (true, true) => Naming::Straddling,
            (true, false) => Naming::InOneTree,
        };
        let marks = [
            top.map(|top| Line::Top { dir, top }),
            relabelling.map(|it| Line::Relabelling { dir, tree, by: it.by }),
        ];
        let marks =
            marks.into_iter().flatten().filter(move |_| is_named).map(|line| (line, Amount::DIRECTORY));
        std::iter::once((Line::Held { tree, uid, naming }, amount)).chain(marks)
    }

    /// Shows `add` what makes the one into the other.
    pub fn change(from: Option<Self>, to: Option<Self>, mut add: impl FnMut(Line, Amount)) {
        if from != to {
            from.into_iter().flat_map(Self::lines).for_each(|(line, amount)| add(line, -amount));
            to.into_iter().flat_map(Self::lines).for_each(|(line, amount)| add(line, amount));
        }
    }
}

/// A sum of footprints, or a difference of two such sums. No amount is zero.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<(Line, Amount)>", into = "Vec<(Line, Amount)>")]
pub struct Sums(BTreeMap<Line, Amount>);

impl From<Vec<(Line, Amount)>> for Sums {
    fn from(lines: Vec<(Line, Amount)>) -> Self {
        let mut sums = Self::default();
        lines.into_iter().for_each(|(line, amount)| sums.add(line, amount));
        sums
    }
}

impl From<Sums> for Vec<(Line, Amount)> {
    fn from(sums: Sums) -> Self {
        sums.0.into_iter().collect()
    }
}

impl Sums {
    /// The most that a line takes, encoded.
    pub const LINE_BYTES: u64 = 48;

    pub fn add(&mut self, line: Line, amount: Amount) {
        match self.0.entry(line) {
            Entry::Occupied(sum) if *sum.get() == -amount => _ = sum.remove(),
            Entry::Occupied(sum) => *sum.into_mut() += amount,
            Entry::Vacant(sum) if amount != Amount::NONE => _ = sum.insert(amount),
            Entry::Vacant(_) => {}
        }
    }

    pub fn add_all(&mut self, other: &Self) {
        other.iter().for_each(|(line, amount)| self.add(line, amount));
    }

    pub fn subtract(&mut self, other: &Self) {
        other.iter().for_each(|(line, amount)| self.add(line, -amount));
    }

    pub fn add_inode(&mut self, ino: Ino, inode: &Inode) {
        Footprint::change(None, Footprint::of(ino, inode), |line, amount| self.add(line, amount));
    }

    /// By an inode's bytes. Malformed ones count for nothing.
    pub fn add_change(&mut self, ino: Ino, from: Option<&[u8]>, to: Option<&[u8]>) {
        let [from, to] = [from, to].map(|inode| Footprint::of(ino, &Inode::decode(inode?).ok()?));
        Footprint::change(from, to, |line, amount| self.add(line, amount));
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (Line, Amount)> {
        self.0.iter().map(|(line, amount)| (*line, *amount))
    }
}

/// The part of the volume's state that comes with the feature [`TOTALS`](crate::features::TOTALS).
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub sums: Sums,
    /// Otherwise the sums are off by a fixed amount, until the leader has counted the inodes.
    pub are_exact: bool,
    /// How often inodes have changed uncounted: by a commit that had no sums, or by being lost to damage.
    pub gaps: u64,
    pub user_limits: BTreeMap<u32, Limits>,
}

/// A journal record's change to the totals.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Step {
    /// A part of what a count found the sums to lack, when there had been so many gaps.
    Corrected {
        gaps: u64,
        by: Sums,
        is_last: bool,
    },
    UserLimited {
        uid: u32,
        change: LimitChange,
    },
}

impl Totals {
    pub(crate) fn take_commit(&mut self, sums: Option<&Sums>) {
        match sums {
            Some(sums) => self.sums.add_all(sums),
            None => self.note_gap(),
        }
    }

    pub(crate) fn note_gap(&mut self) {
        (self.are_exact, self.gaps) = (false, self.gaps.wrapping_add(1));
    }

    pub(crate) fn take_step(&mut self, step: &Step) -> Result<(), Refusal> {
        match step {
            Step::Corrected { gaps, by, is_last } => {
                require!(*gaps == self.gaps && !self.are_exact, "the count is out of date");
                self.sums.add_all(by);
                self.are_exact = *is_last;
            }
            Step::UserLimited { uid, change } => {
                let limits = change.applied_to(self.user_limits.remove(uid));
                self.user_limits.extend(limits.map(|limits| (*uid, limits)));
            }
        }
        Ok(())
    }

    /// Encoded.
    pub fn most_bytes(&self) -> u64 {
        (self.sums.0.len() + self.user_limits.len()) as u64 * Sums::LINE_BYTES
    }

    /// The lines that stand for single directories. They come first.
    fn marks(&self) -> impl Iterator<Item = Line> {
        self.sums.0.keys().copied().take_while(|line| !matches!(line, Line::Held { .. }))
    }

    fn tops(&self) -> BTreeMap<Ino, Top> {
        self.marks()
            .filter_map(|line| if let Line::Top { dir, top } = line { Some((dir, top)) } else { None })
            .collect()
    }

    /// Each directory that is being relabelled, with its tree and the node that is to do it.
    pub fn relabellings(&self) -> impl Iterator<Item = (Ino, Ino, Incarnation)> {
        self.marks().filter_map(|line| match line {
            Line::Relabelling { dir, tree, by } => Some((dir, tree, by)),
            _ => None,
        })
    }

    /// The files that have no name, and whose deletion hasn't begun.
    pub fn nameless(&self) -> Amount {
        let is_nameless = |line: &Line| matches!(line, Line::Held { naming: Naming::Nameless, .. });
        self.sums.iter().filter(|(line, _)| is_nameless(line)).map(|(_, amount)| amount).sum()
    }

    /// What `find` would count from `dir`, if the totals tell.
    pub fn beneath(&self, dir: Ino) -> Option<ByUser> {
        let tops = self.tops();
        let is_whole_tree = tops.contains_key(&dir) && self.relabellings().next().is_none();
        if !self.are_exact || dir != Ino::ROOT && !is_whole_tree {
            return None;
        }
        let mut found = ByUser::new();
        for (line, amount) in self.sums.iter() {
            let Line::Held { tree, uid, naming } = line else { continue };
            match (naming, quota::trees_around(tree, |tree| Some(tops.get(&tree)?.outer)).contains(&dir)) {
                (Naming::Nameless, _) | (Naming::InOneTree, false) => {}
                (Naming::Straddling, false) => return None,
                (_, true) => *found.entry(uid).or_default() += amount,
            }
        }
        Some(found)
    }

    /// Every quota, with what counts towards it.
    ///
    /// A tree that has ended stays, without limits, until its files have been relabelled. So they go on counting towards
    /// the trees around it, which `former_outer` tells. If it doesn't know, they count towards where they are going.
    pub fn quotas(&self, spares_nameless: bool, former_outer: impl Fn(Ino) -> Option<Ino>) -> quota::Table {
        let quota = |limits, outer| quota::Quota { limits, outer, used: Amount::NONE, is_filling: false };
        let users =
            self.user_limits.iter().map(|(uid, limits)| (Subject::User(*uid), quota(*limits, Ino::ROOT)));
        let trees =
            self.tops().into_iter().map(|(dir, top)| (Subject::Tree(dir), quota(top.limits, top.outer)));
        let mut table = quota::Table { all: users.chain(trees).collect(), spares_nameless };
        for (_, tree, _) in self.relabellings() {
            table.all.entry(Subject::Tree(tree)).and_modify(|quota| quota.is_filling = true);
        }
        if !table.all.is_empty() {
            let in_use = BTreeSet::from_iter(self.sums.iter().filter_map(|(line, _)| match line {
                Line::Held { tree, naming, .. } if naming != Naming::Nameless => Some(tree),
                _ => None,
            }));
            for &ended in in_use.iter().filter(|tree| **tree != Ino::ROOT) {
                table.all.entry(Subject::Tree(ended)).or_insert_with(|| {
                    let own_mark =
                        self.relabellings().find(|(dir, ..)| *dir == ended).map(|(_, tree, _)| tree);
                    let around = former_outer(ended).map(|outer| quota::trees_around(outer, &former_outer));
                    let former = around.into_iter().flatten().find(|tree| in_use.contains(tree));
                    let goals = BTreeSet::from_iter(self.relabellings().map(|(_, tree, _)| tree));
                    let outer = own_mark.or(former).or(goals.first().copied().filter(|_| goals.len() == 1));
                    quota::Quota { is_filling: true, ..quota(Limits::default(), outer.unwrap_or(Ino::ROOT)) }
                });
            }
            self.sums.iter().for_each(|(line, amount)| table.charge(line, amount));
        }
        table
    }
}

/// A node's [call](crate::wire::Call::Totals).
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Request {
    /// Has every node commit. [`Answer::Beneath`].
    Beneath(Ino),
    /// Fails unless the totals are exact, or soon become so.
    Ready,
    /// Has every node commit, and later news count that. If it `is_urgent`, only nodes that are behind under `subjects`
    /// are waited for beyond a few seconds.
    Settle {
        is_urgent: bool,
        subjects: crate::release::Since<17, Vec<crate::quota::Subject>>,
    },
    LimitUser {
        uid: u32,
        change: LimitChange,
    },
    /// Has every node hear how the quotas now stand.
    Publish,
    /// [`Answer::Abandoned`].
    Abandoned,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Answer {
    /// `None` if the node must count for itself.
    Beneath(Option<ByUser>),
    /// Directories for the caller to relabel, each with the lost node that was to.
    Abandoned(Vec<(Ino, Incarnation)>),
    Done,
}
