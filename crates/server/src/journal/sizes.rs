//! How large the state is, and how large the work is that it holds.
//!
//! All of it follows from the state, so every leader comes to the same figures. They are kept up record by record
//! only because going through every run for each commit would be slow.

use std::collections::VecDeque;

use shoal_format::catalog::{Body, Catalog, Segment, SortedFile};
use shoal_format::record::Record;
use shoal_format::state::State;
use shoal_format::{CommitNo, codec};

/// Generous sizes, encoded, of an extent, and of a member or a segment without its extents and positions.
const EXTENT_BYTES: u64 = 6;
const MEMBER_BYTES: u64 = 128;
const SEGMENT_BYTES: u64 = 96;
const AWAY_BYTES: u64 = 32;
const WARDEN_BYTES: u64 = 32;
/// What a cut may leave of the part of a segment that has been read: a leaf, and the pages above it.
const UNCUT_BYTES: u64 = 64 << 10;

#[derive(Debug, Clone, Copy, Default)]
pub struct Sizes {
    /// About the length of the encoded state.
    pub state: u64,
    /// The part of that which merging will remove.
    pub runs: u64,
    /// The bytes of the items that are yet to be merged, and of the largest middle level.
    pub unmerged: u64,
    pub middle: u64,
    /// The sum of [`overlap`] over the whole index.
    pub index: u64,
    /// Likewise of [`overlap_if_cut`].
    pub index_if_cut: u64,
    pub checkpoint_areas: [u64; 2],
    pub volume: u64,
    pub free: u64,
    pub members: u64,
    /// There are runs, or changes that wait in a middle level.
    pub can_merge: bool,
}

/// The most by which a compaction of `inputs` holds their entries twice. It frees a segment only once it has read all of it.
pub fn overlap<'a>(inputs: impl IntoIterator<Item = &'a Body>) -> u64 {
    inputs.into_iter().filter_map(|body| body.iter().map(|segment| segment.space.bytes()).max()).sum()
}

/// The same, if it takes the trouble to cut off what it has read.
pub fn overlap_if_cut<'a>(inputs: impl IntoIterator<Item = &'a Body>) -> u64 {
    inputs.into_iter().map(|body| overlap([body]).min(UNCUT_BYTES)).sum()
}

#[derive(Default)]
pub struct Scales {
    /// The encoded size of each run that is yet to be merged, and of each that damage keeps.
    runs: VecDeque<(CommitNo, u64)>,
    kept: Vec<(CommitNo, u64)>,
    run_bytes: u64,
    /// Of the main tree's shards and the kept runs.
    main_bytes: u64,
    file_bytes: u64,
    middle: u64,
    has_spared_leaves: bool,
    index: u64,
    index_if_cut: u64,
}

impl Scales {
    pub fn new(catalog: &Catalog) -> Self {
        let runs = VecDeque::from_iter(catalog.all_runs().map(|(number, run)| (*number, codec::size(run))));
        let mut scales = Self { run_bytes: runs.iter().map(|run| run.1).sum(), runs, ..Self::default() };
        scales.weigh_main_tree(catalog);
        catalog.files.iter().for_each(|file| scales.add_file(file));
        scales
    }

    /// `catalog` has just taken `record` in.
    pub fn note(&mut self, record: &Record, catalog: &Catalog) {
        match record {
            Record::Committed { commit, .. } => {
                if let Some(size) = commit.run.as_ref().map(codec::size) {
                    self.runs.push_back((catalog.last_commit, size));
                    self.run_bytes += size;
                }
                catalog.files.back().filter(|_| commit.chunk.is_some()).inspect(|file| self.add_file(file));
            }
            Record::Merged { .. } => self.weigh_main_tree(catalog),
            Record::Compacted { .. }
            | Record::SegmentCut { .. }
            | Record::IndexFrozen { .. }
            | Record::Reindexed { .. } => {
                (self.file_bytes, self.index, self.index_if_cut) = (0, 0, 0);
                catalog.files.iter().for_each(|file| self.add_file(file));
            }
            _ => {}
        }
    }

    fn weigh_main_tree(&mut self, catalog: &Catalog) {
        for passed in self.runs.drain(..self.runs.len() - catalog.runs.len()) {
            self.run_bytes -= passed.1;
            self.kept.push(passed);
        }
        self.kept.retain(|(number, _)| catalog.kept.binary_search_by_key(number, |run| run.0).is_ok());
        self.main_bytes = codec::size(&catalog.main) + self.kept.iter().map(|run| run.1).sum::<u64>();
        let middles = || catalog.main.shards.iter().filter_map(|shard| shard.middle);
        self.middle = middles().map(|middle| middle.bytes).max().unwrap_or(0);
        self.has_spared_leaves = middles().any(|middle| middle.leaves > 0);
    }

    fn add_file(&mut self, file: &SortedFile) {
        let size = |Segment { part, space, .. }: &Segment| {
            SEGMENT_BYTES
                + (part.first.0.len() + part.last.0.len()) as u64
                + EXTENT_BYTES * space.len() as u64
        };
        self.file_bytes += file.segments().map(size).sum::<u64>();
        if file.tier != SortedFile::FROZEN {
            self.index += overlap(file.bodies());
            self.index_if_cut += overlap_if_cut(file.bodies());
        }
    }

    pub fn read(&self, State { accounts, catalog, away, wardens, .. }: &State) -> Sizes {
        let [one, other] = &accounts.checkpoint_areas;
        // A grant is in the union, with its member, and perhaps among that member's last.
        let extents = accounts.pool.len()
            + accounts.resting.len()
            + 3 * accounts.granted.len()
            + one.len()
            + other.len();
        let members = accounts.members.len() as u64;
        let of_accounts = EXTENT_BYTES * extents as u64
            + MEMBER_BYTES * members
            + AWAY_BYTES * away.len() as u64
            + WARDEN_BYTES * wardens.len() as u64;
        Sizes {
            state: of_accounts + self.run_bytes + self.main_bytes + self.file_bytes,
            runs: self.run_bytes,
            unmerged: catalog.unmerged_bytes,
            middle: self.middle,
            index: self.index,
            index_if_cut: self.index_if_cut,
            checkpoint_areas: [one.bytes(), other.bytes()],
            volume: accounts.extent.bytes(),
            free: accounts.free_bytes(),
            members,
            can_merge: !catalog.runs.is_empty() || self.has_spared_leaves,
        }
    }
}
