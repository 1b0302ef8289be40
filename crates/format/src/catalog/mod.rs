//! Where the items and the tag index are.
//!
//! The items are the main tree with the unmerged runs laid over it, oldest first: see [`crate::shard`]. The
//! index is the sum of the entries of all sorted files. A commit's chunk is a sorted file of tier 0.

mod merges;
mod retrying;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::merges::Effect;
use crate::record::{Commit, Record, Refusal, Run, Slice, Turnover, require};
use crate::repair::Correction;
use crate::shard::MainTree;
use crate::{CommitNo, ExtentSet, Ino, Ledger, Ledgers, Ptr, Tag};

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Catalog {
    pub last_commit: CommitNo,
    pub main: MainTree,
    /// The runs of the commits after `main.floor`, oldest first.
    pub runs: VecDeque<(CommitNo, Arc<Run>)>,
    /// The bytes of the items in those that their shards have yet to merge.
    pub unmerged_bytes: u64,
    /// Older runs, which are kept for keys that damage has left [behind](crate::shard::Shard::behind).
    pub kept: Vec<(CommitNo, Arc<Run>)>,
    /// What those keys' changes will add to the main tree's ledger.
    pub held_back: Ledger,
    /// Oldest first, and so highest tier first. No two hold the same commit.
    pub files: VecDeque<SortedFile>,
    pub ledgers: Ledgers,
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
    /// Whether the index has any entries for [`Tag::NAMELESS`], even ones that cancel.
    pub fn may_hide_files(&self) -> bool {
        let mut firsts = self.files.iter().flat_map(SortedFile::bodies).filter_map(|body| body.first());
        firsts.any(|segment| segment.part.first.0.starts_with(Tag::NAMELESS.as_bytes()))
    }

    /// Refuses a record that doesn't fit the catalog. It changes nothing, so that the accounts can be asked too.
    pub fn judge(&self, record: &Record) -> Result<Option<Effect>, Refusal> {
        match record {
            Record::Merged { merge, space } => {
                let effect = self.effect_of(merge)?;
                let middles = merge.shards.iter().filter_map(|shard| Some(shard.middle?.root));
                let mut roots = merge.shards.iter().filter_map(|shard| shard.root).chain(middles);
                let is_freed = |extent| space.freed.overlaps(extent) || effect.freed.overlaps(extent);
                require!(!roots.any(|root| is_freed(root.extent())), "a merge frees its own root");
                return Ok(Some(effect));
            }
            Record::Corrected(Correction::Ledgers { .. }) => self.judge_correction()?,
            Record::Compacted { slice, space } => self.judge_slice(slice, space)?,
            Record::SegmentCut { root, segment, space } => self.judge_cut(*root, segment, space)?,
            Record::Reindexed { segments, space } => {
                require!(self.frozen().next().is_some(), "no sorted file is frozen");
                let frozen = space_of(self.frozen().flat_map(SortedFile::segments));
                require!(space.freed == frozen, "a new index frees something other than the old one");
                let tags = self.frozen().map(|file| file.ledger).sum::<Ledger>().count;
                let entries = segments.iter().fold(0, |sum, it| it.entries.saturating_add(sum));
                require!(entries == tags as u64, "a new index has {entries} entries for {tags} tags");
                require!(space.used == space_of(segments), "a new index isn't in the space that it takes");
            }
            _ => {}
        }
        Ok(None)
    }

    /// Applies a record that [`Catalog::judge`] has just accepted, with what that gave.
    pub fn apply(&mut self, record: &Record, effect: Option<Effect>) {
        match record {
            Record::Committed { commit, .. } => self.commit(commit),
            Record::Merged { .. } => self.take_effect(effect.expect("a merge has an effect")),
            Record::Corrected(Correction::Ledgers { by, through }) => self.correct(*by, *through),
            Record::Compacted { slice, .. } => self.compact(slice),
            Record::SegmentCut { root, segment, .. } => {
                let bodies =
                    self.files.iter_mut().flat_map(|file| file.inputs.iter_mut().chain([&mut file.body]));
                *bodies.flatten().find(|old| old.part.root == *root).expect("it was judged") =
                    segment.clone();
            }
            Record::IndexFrozen { through } => {
                let files = self.files.iter_mut().take_while(|file| file.last <= *through);
                files.for_each(|file| file.tier = SortedFile::FROZEN);
            }
            Record::Reindexed { segments, .. } => self.reindex(segments),
            _ => {}
        }
    }

    /// Oldest first.
    pub fn runs_after(&self, commit: CommitNo) -> impl Iterator<Item = &(CommitNo, Arc<Run>)> {
        self.runs.range(self.runs.partition_point(|(number, _)| *number <= commit)..)
    }

    /// Every run that takes space, oldest first.
    pub fn all_runs(&self) -> impl Iterator<Item = &(CommitNo, Arc<Run>)> {
        self.kept.iter().chain(&self.runs)
    }

    /// They are the oldest.
    pub fn frozen(&self) -> impl Iterator<Item = &SortedFile> {
        self.files.iter().take_while(|file| file.tier == SortedFile::FROZEN)
    }

    /// The segments become the inputs of an unfinished file, for compaction to finish.
    fn reindex(&mut self, segments: &[Segment]) {
        let count = self.frozen().count();
        let (first, last) = (self.files[0].first, self.files[count - 1].last);
        let ledger = self.files.drain(..count).map(|file| file.ledger).sum();
        // Above whatever a compaction that is under way will make.
        let tier = self.files.front().map_or(0, |file| file.tier).saturating_add(2);
        let inputs = segments.iter().map(|segment| vec![segment.clone()]).collect();
        let file = SortedFile { first, last, tier, body: Vec::new(), inputs, ledger, unmoved: ledger };
        if file.is_unfinished() {
            self.files.push_front(file);
        }
    }

    fn commit(&mut self, commit: &Commit) {
        let number = self.last_commit.next();
        self.last_commit = number;
        self.ledgers.inodes = self.ledgers.inodes.wrapping_add(commit.inodes);
        if let Some(run) = &commit.run {
            self.ledgers.items += run.ledger();
            self.unmerged_bytes += run.item_bytes();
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

    fn judge_slice(&self, slice: &Slice, space: &Turnover) -> Result<(), Refusal> {
        let Slice { first, last, output, resume, moved } = slice;
        let places = self.files_of(*first, *last);
        require!(!places.is_empty(), "commits {first} to {last} are in no sorted file");
        let (files, oldest) = (self.files.range(places.clone()), &self.files[places.start]);
        require!((oldest.first, self.files[places.end - 1].last) == (*first, *last), "a slice cuts a file");
        require!(oldest.tier != SortedFile::FROZEN, "a slice is of frozen files");
        let is_begun = oldest.is_unfinished();
        require!(places.len() == 1 || files.clone().all(|file| !file.is_unfinished()), "compactions overlap");

        let (inputs, unmoved, written): (Vec<_>, _, _) = if is_begun {
            (oldest.inputs.iter().flatten().collect(), oldest.unmoved, oldest.body.last())
        } else {
            (files.clone().flat_map(|file| &file.body).collect(), files.map(|file| file.ledger).sum(), None)
        };
        require!(resume.is_some() || *moved == unmoved, "a compaction's ledger doesn't balance");
        let is_before_resume = |segment: &Segment| resume.as_ref().is_none_or(|at| segment.part.last < *at);
        let is_in_order = |new: &Segment| {
            written.is_none_or(|last| last.part.last < new.part.first)
                && new.part.first <= new.part.last
                && is_before_resume(new)
                && new.space.contains(new.part.root.extent())
        };
        require!(output.iter().all(is_in_order), "a slice is out of order");
        let passed = space_of(inputs.into_iter().filter(|input| is_before_resume(input)));
        require!(space.freed == passed, "a slice frees something other than the inputs that it has read");
        require!(space.used == space_of(output), "a slice isn't in the space that it takes");
        Ok(())
    }

    fn judge_cut(&self, root: Ptr, new: &Segment, space: &Turnover) -> Result<(), Refusal> {
        let files = self.files.iter().filter(|file| file.tier != SortedFile::FROZEN);
        let old = files.flat_map(SortedFile::segments).find(|old| old.part.root == root);
        let old = old.ok_or_else(|| Refusal("a cut is of no segment".into()))?;
        require!(new.part == Part { root: new.part.root, ..old.part.clone() }, "a cut changes what counts");
        let mut left = old.space.clone();
        require!(space.freed.iter().all(|extent| left.contains(extent)), "a cut frees another's space");
        left.remove_all(&space.freed);
        left.insert_all(&space.used);
        require!(
            left == new.space && left.contains(new.part.root.extent()),
            "a cut isn't in the space that it takes"
        );
        Ok(())
    }

    fn compact(&mut self, slice: &Slice) {
        let places = self.files_of(slice.first, slice.last);
        let at = places.start;
        if !self.files[at].is_unfinished() {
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
    }
}

pub fn space_of<'a>(segments: impl IntoIterator<Item = &'a Segment>) -> ExtentSet {
    segments.into_iter().flat_map(|segment| segment.space.iter()).collect()
}
