//! How large the state is, and how large the work is that it holds.
//!
//! All of it follows from the state, so every leader comes to the same figures. They are kept up record by record
//! only because going through every run for each commit would be slow.

use std::collections::VecDeque;

use shoal_format::catalog::{Body, Catalog, Segment, SortedFile};
use shoal_format::features::{KEYS, RESERVE, SCRUB};
use shoal_format::record::{Record, Run};
use shoal_format::state::State;
use shoal_format::{CommitNo, codec};

/// Generous sizes, encoded, of an extent, and of a member or a segment without its extents and positions.
const EXTENT_BYTES: u64 = 6;
const MEMBER_BYTES: u64 = 128;
const SEGMENT_BYTES: u64 = 96;
const DISK_BYTES: u64 = 96;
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
    /// The most leaves that deletions may yet free, from the runs and middle levels that delete more than they add.
    pub thinned_leaves: u64,
    /// About what a purge would free, if half the entries would cancel. Otherwise none, and none until a frozen index is rebuilt.
    pub dead_tags: u64,
    pub checkpoint_areas: [u64; 2],
    pub volume: u64,
    pub free: u64,
    /// The free space of a disk that is leaving. Only the allocator knows that, and takes it out of `free`.
    pub stranded: u64,
    /// The rest of that disk, for which room is kept on the others.
    pub to_move: u64,
    pub members: u64,
    /// There are runs, or changes that wait in a middle level.
    pub can_merge: bool,
    /// There are chunks, or a compaction has begun.
    pub can_compact: bool,
    /// About what the index's removals take.
    pub removal_bytes: u64,
    /// The volume lacks the feature [`RESERVE`].
    pub is_read_only: bool,
}

/// The most by which a compaction of `inputs` holds their entries twice. It frees a segment only once it has read all of it.
pub fn overlap<'a>(inputs: impl IntoIterator<Item = &'a Body>) -> u64 {
    inputs.into_iter().filter_map(|body| body.iter().map(|segment| segment.space.bytes()).max()).sum()
}

/// The same, if it takes the trouble to cut off what it has read.
pub fn overlap_if_cut<'a>(inputs: impl IntoIterator<Item = &'a Body>) -> u64 {
    inputs.into_iter().map(|body| overlap([body]).min(UNCUT_BYTES)).sum()
}

struct Weighed {
    number: CommitNo,
    /// Encoded.
    bytes: u64,
    /// How many more items it deletes than it adds.
    deletions: u64,
}

#[derive(Default)]
pub struct Scales {
    /// Each run that is yet to be merged, and each that damage keeps.
    runs: VecDeque<Weighed>,
    kept: Vec<Weighed>,
    /// The sums over the former.
    run_bytes: u64,
    run_deletions: u64,
    /// Of the main tree's shards and the kept runs.
    main_bytes: u64,
    file_bytes: u64,
    middle: u64,
    has_spared_leaves: bool,
    index: u64,
    index_if_cut: u64,
    thinned_leaves: u64,
    /// Of the files that aren't frozen, and the bytes of those removals.
    entries: u64,
    removals: u64,
    removal_bytes: u64,
    can_compact: bool,
}

impl Scales {
    pub fn new(catalog: &Catalog) -> Self {
        let mut scales = Self::default();
        catalog.all_runs().for_each(|(number, run)| scales.add_run(*number, run));
        scales.weigh_main_tree(catalog);
        catalog.files.iter().for_each(|file| scales.add_file(file));
        scales
    }

    /// `catalog` has just taken `record` in.
    pub fn note(&mut self, record: &Record, catalog: &Catalog) {
        match record {
            Record::Committed { commit, .. } => {
                commit.run.as_ref().inspect(|run| self.add_run(catalog.last_commit, run));
                catalog.files.back().filter(|_| commit.chunk.is_some()).inspect(|file| self.add_file(file));
            }
            Record::Merged { .. } => self.weigh_main_tree(catalog),
            Record::Compacted { .. }
            | Record::SegmentCut { .. }
            | Record::IndexFrozen { .. }
            | Record::Reindexed { .. } => {
                (self.file_bytes, self.index, self.index_if_cut) = (0, 0, 0);
                (self.entries, self.removals, self.removal_bytes) = (0, 0, 0);
                self.can_compact = false;
                catalog.files.iter().for_each(|file| self.add_file(file));
            }
            _ => {}
        }
    }

    fn add_run(&mut self, number: CommitNo, run: &Run) {
        let (bytes, deletions) = (codec::size(run), run.ledger().count.min(0).unsigned_abs());
        self.runs.push_back(Weighed { number, bytes, deletions });
        self.run_bytes += bytes;
        self.run_deletions = self.run_deletions.wrapping_add(deletions);
    }

    fn weigh_main_tree(&mut self, catalog: &Catalog) {
        for passed in self.runs.drain(..self.runs.len() - catalog.runs.len()) {
            self.run_bytes -= passed.bytes;
            self.run_deletions = self.run_deletions.wrapping_sub(passed.deletions);
            self.kept.push(passed);
        }
        self.kept.retain(|kept| catalog.kept.binary_search_by_key(&kept.number, |run| run.0).is_ok());
        self.main_bytes = codec::size(&catalog.main) + self.kept.iter().map(|run| run.bytes).sum::<u64>();
        let middles = || catalog.main.shards.iter().filter_map(|shard| shard.middle);
        self.middle = middles().map(|middle| middle.bytes).max().unwrap_or(0);
        self.has_spared_leaves = middles().any(|middle| middle.leaves > 0);
        self.thinned_leaves =
            middles().filter(|middle| middle.owed.count < 0).map(|middle| middle.leaves).sum();
    }

    fn add_file(&mut self, file: &SortedFile) {
        let size = |Segment { part, space, .. }: &Segment| {
            SEGMENT_BYTES
                + (part.first.0.len() + part.last.0.len()) as u64
                + EXTENT_BYTES * space.len() as u64
        };
        self.file_bytes += file.segments().map(size).sum::<u64>();
        if file.tier != SortedFile::FROZEN {
            self.can_compact |= file.tier == 0 || file.is_unfinished();
            self.index += overlap(file.bodies());
            self.index_if_cut += overlap_if_cut(file.bodies());
            for Segment { space, entries, removals, .. } in file.segments() {
                (self.entries, self.removals) = (self.entries + entries, self.removals + removals);
                self.removal_bytes += space.bytes() / entries.max(&1) * removals;
            }
        }
    }

    pub fn read(&self, State { accounts, catalog, away, wardens, features, disks, .. }: &State) -> Sizes {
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
            + DISK_BYTES * disks.len() as u64
            + features.totals().map_or(0, |totals| totals.most_bytes())
            + features.state_bytes(SCRUB)
            + AWAY_BYTES * away.len() as u64
            + features.state_bytes(KEYS)
            + features.state_bytes(shoal_format::features::GENERATIONS)
            + features.state_bytes(shoal_format::features::KERNEL_FILES)
            + features.state_bytes(shoal_format::features::LOSSY_LINKS)
            + features.state_bytes(shoal_format::features::OPEN_FILES)
            + WARDEN_BYTES * wardens.len() as u64;
        let is_frozen = catalog.files.front().is_some_and(|file| file.tier == SortedFile::FROZEN);
        Sizes {
            state: of_accounts + self.run_bytes + self.main_bytes + self.file_bytes,
            runs: self.run_bytes,
            unmerged: catalog.unmerged_bytes,
            middle: self.middle,
            index: self.index,
            index_if_cut: self.index_if_cut,
            thinned_leaves: self.thinned_leaves.saturating_add(self.run_deletions),
            dead_tags: if 4 * self.removals >= self.entries && !is_frozen {
                2 * self.removal_bytes
            } else {
                0
            },
            checkpoint_areas: [one.bytes(), other.bytes()],
            volume: accounts.extent.bytes(),
            free: accounts.free_bytes(),
            stranded: 0,
            to_move: 0,
            members,
            can_merge: !catalog.runs.is_empty() || self.has_spared_leaves,
            can_compact: self.can_compact,
            removal_bytes: self.removal_bytes,
            is_read_only: !features.has(RESERVE),
        }
    }
}
