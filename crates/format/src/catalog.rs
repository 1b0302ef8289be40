//! Where the items and the tag index are.
//!
//! The items are the main tree, with its middle level and then the unmerged runs laid over it, oldest
//! first. The index is the sum of the entries of all sorted files.
//! A commit's chunk is a sorted file of tier 0.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::record::{Commit, Record, Refusal, Run, Slice, require};
use crate::{CommitNo, ExtentSet, Ino, KeyRange, Ledger, Ledgers, Ptr, Tag};

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Catalog {
    pub last_commit: CommitNo,
    pub main: MainTree,
    /// The runs of the commits after `main.through`, oldest first.
    pub runs: VecDeque<(CommitNo, Arc<Run>)>,
    /// Oldest first, and so highest tier first. No two hold the same commit.
    pub files: VecDeque<SortedFile>,
    pub ledgers: Ledgers,
}

/// The main tree, with its middle level, is exactly the commits up to `through`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MainTree {
    pub root: Option<Ptr>,
    pub through: CommitNo,
    /// It has never held a key of this inode, or of a later one. So no damage to it can take those.
    pub end: Ino,
    /// Keys that a damaged run or page took with it. Reading them fails.
    pub lost: Vec<KeyRange>,
    pub middle: Middle,
}

/// Merged changes that have yet to reach their leaves. There are none unless rounds are scattered widely.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Middle {
    /// Like a run's, but its pages have sectors of their own. It has no key from [`MainTree::end`] on.
    pub root: Option<Ptr>,
    /// What it will add to the ledger of the leaves.
    pub owed: Ledger,
    /// That of the last round, by which the next is planned.
    pub scatter: Scatter,
}

/// The leaves for which a round had less than a page of changes, and the bytes of those changes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scatter {
    pub leaves: u64,
    pub bytes: u64,
}

impl MainTree {
    pub fn is_sound(&self) -> bool {
        self.lost.iter().all(|keys| !keys.is_empty())
    }
}

/// A place in the index's order: a tag's bytes, then an inode number (8 bytes, big-endian).
/// The empty position is before all others.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position(pub Bytes);

impl Position {
    pub fn of(tag: &Tag, ino: Ino) -> Self {
        Self([tag.as_bytes(), &ino.0.to_be_bytes()].concat().into())
    }
}

/// One tree of index entries. A sorted file is a series of these, so that it can be written, and
/// freed, a piece at a time.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    pub part: Part,
    pub space: ExtentSet,
    pub entries: u64,
    /// How many of the entries are removals.
    pub removals: u64,
}

/// What a reader needs of a segment. Only its entries from `first` to `last`, inclusive, count:
/// `first` rises as a compaction takes them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub root: Ptr,
    pub first: Position,
    pub last: Position,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SortedFile {
    /// It holds the entries of the commits from `first` to `last`.
    pub first: CommitNo,
    pub last: CommitNo,
    /// One more than the lowest of the files that it was made from, and no less than the highest.
    pub tier: u8,
    pub body: Body,
    /// While it is being made: what is left of its inputs. They hold the positions that it doesn't yet.
    pub inputs: Vec<Body>,
    /// Of all its entries, wherever they are.
    pub ledger: Ledger,
    /// Of the entries that are still in `inputs`.
    pub unmoved: Ledger,
}

/// Segments in order of position, none overlapping another.
pub type Body = Vec<Segment>;

/// Leaves of a compaction's inputs only what is not below `resume`.
pub fn clip(inputs: &mut [Body], resume: &Position) {
    for input in inputs {
        input.retain(|segment| segment.part.last >= *resume);
        if let Some(segment) = input.first_mut().filter(|segment| segment.part.first < *resume) {
            segment.part.first = resume.clone();
        }
    }
}

impl SortedFile {
    /// The tier of files that are searched, but compacted no more, because one of them is damaged.
    pub const FROZEN: u8 = u8::MAX;

    /// Its own segments, and those of its inputs.
    pub fn bodies(&self) -> impl Iterator<Item = &Body> {
        std::iter::once(&self.body).chain(&self.inputs)
    }

    pub fn segments(&self) -> impl Iterator<Item = &Segment> {
        self.bodies().flatten()
    }

    pub fn entries(&self) -> u64 {
        self.segments().map(|segment| segment.entries).sum()
    }

    pub fn is_unfinished(&self) -> bool {
        !self.inputs.is_empty()
    }
}

impl Catalog {
    /// Applies a record that [`crate::accounts::Accounts`] has accepted.
    pub fn apply(&mut self, record: &Record) -> Result<(), Refusal> {
        match record {
            Record::Committed { commit, .. } => self.commit(commit),
            Record::Merged { main, .. } => {
                let in_order = (self.main.through..=self.last_commit).contains(&main.through);
                require!(in_order, "a merge through commit {} is out of order", main.through);
                self.runs.drain(..self.runs.partition_point(|(number, _)| *number <= main.through));
                self.main = main.clone();
            }
            Record::Compacted { slice, .. } => self.compact(slice)?,
            Record::IndexFrozen { through } => {
                let files = self.files.iter_mut().take_while(|file| file.last <= *through);
                files.for_each(|file| file.tier = SortedFile::FROZEN);
            }
            Record::Reindexed { segments, .. } => self.reindex(segments)?,
            _ => {}
        }
        Ok(())
    }

    /// They are the oldest.
    pub fn frozen(&self) -> impl Iterator<Item = &SortedFile> {
        self.files.iter().take_while(|file| file.tier == SortedFile::FROZEN)
    }

    /// The segments become the inputs of an unfinished file, for compaction to finish.
    fn reindex(&mut self, segments: &[Segment]) -> Result<(), Refusal> {
        let count = self.frozen().count();
        require!(count > 0, "no sorted file is frozen");
        let (first, last) = (self.files[0].first, self.files[count - 1].last);
        let ledger = self.files.drain(..count).map(|file| file.ledger).sum();
        // Above whatever a compaction that is under way will make.
        let tier = self.files.front().map_or(0, |file| file.tier).saturating_add(2);
        let inputs = segments.iter().map(|segment| vec![segment.clone()]).collect();
        let file = SortedFile { first, last, tier, body: Vec::new(), inputs, ledger, unmoved: ledger };
        if file.is_unfinished() {
            self.files.push_front(file);
        }
        Ok(())
    }

    fn commit(&mut self, commit: &Commit) {
        let number = self.last_commit.next();
        self.last_commit = number;
        self.ledgers.inodes = self.ledgers.inodes.wrapping_add(commit.inodes);
        if let Some(run) = &commit.run {
            self.ledgers.items += run.ledger;
            self.runs.push_back((number, run.clone()));
        }
        if let Some(chunk) = &commit.chunk {
            self.ledgers.tags += chunk.ledger;
            self.files.push_back(SortedFile {
                first: number,
                last: number,
                tier: 0,
                body: vec![chunk.segment.clone()],
                inputs: Vec::new(),
                ledger: chunk.ledger,
                unmoved: Ledger::default(),
            });
        }
    }

    /// The places in `files` of those that hold commits `first` to `last`.
    pub fn files_of(&self, first: CommitNo, last: CommitNo) -> std::ops::Range<usize> {
        self.files.partition_point(|file| file.first < first)
            ..self.files.partition_point(|file| file.last <= last)
    }

    fn compact(&mut self, slice: &Slice) -> Result<(), Refusal> {
        let places = self.files_of(slice.first, slice.last);
        require!(!places.is_empty(), "commits {} to {} are in no sorted file", slice.first, slice.last);
        let at = places.start;
        if !self.files[at].is_unfinished() {
            require!(self.files.range(places.clone()).all(|f| !f.is_unfinished()), "compactions overlap");
            let inputs: Vec<SortedFile> = self.files.drain(places).collect();
            let ledger = inputs.iter().map(|file| file.ledger).sum();
            let tier = inputs[0].tier.max(inputs[inputs.len() - 1].tier.saturating_add(1));
            let inputs = inputs.into_iter().map(|file| file.body).collect();
            let (first, last) = (slice.first, slice.last);
            self.files.insert(
                at,
                SortedFile { first, last, tier, body: Vec::new(), inputs, ledger, unmoved: ledger },
            );
        }

        let file = &mut self.files[at];
        file.body.extend(slice.output.clone());
        file.unmoved -= slice.moved;
        match &slice.resume {
            Some(resume) => clip(&mut file.inputs, resume),
            None if file.body.is_empty() => drop(self.files.remove(at)),
            None => file.inputs.clear(),
        }
        Ok(())
    }
}
