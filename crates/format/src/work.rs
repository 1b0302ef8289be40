//! The jobs that a leader hands out, to itself or to a helping server, and the messages that carry them.
//!
//! A job says all that is needed to do it, so a helping server keeps no state but a cache of pages and the
//! space that it has been granted. Nothing that it writes counts until the leader has published it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::catalog::{Body, Position, Segment};
use crate::limits::{MIN_LOG_EXTENT, SECTOR};
use crate::record::{Touch, Turnover};
use crate::reservation::Progress;
use crate::settings::Deferral;
use crate::shard::Shard;
use crate::{CommitNo, ExtentSet, Key, Ledger, Ptr};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Job {
    Merge(MergeJob),
    Compact(CompactJob),
}

/// What came of a [`Job`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Product {
    Merged(Merged),
    Sliced(Sliced),
}

/// Merges runs into one shard, or into several neighbours together.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct MergeJob {
    pub shards: Vec<Arc<Shard>>,
    /// Oldest first: every run up to `upto` that has changes which these shards lack.
    pub runs: Vec<RunShare>,
    pub upto: CommitNo,
    /// Damaged blocks that seem to read right again.
    pub retry: Vec<Ptr>,
    /// Keys at which a reader has met a bad page.
    pub examine: Vec<Key>,
    pub limits: MergeLimits,
}

/// What a job takes of one run.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RunShare {
    pub commit: CommitNo,
    pub root: Ptr,
    pub touches: Arc<[Touch]>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct MergeLimits {
    pub page_bytes: u64,
    /// The work that one shard should be for each merge.
    pub shard_bytes: u64,
    /// How many shards the job may add by splitting.
    pub more_shards: u64,
    pub deferral: Deferral,
    /// About the most that a middle level may hold.
    pub middle_bytes: u64,
    /// About the most leaves that are rewritten only because their changes have stopped coming.
    pub idle_leaves: u64,
    /// The most leaves that are rewritten for less than a page of changes. The other such changes wait, whatever the above say.
    pub most_leaves: u64,
    /// Pages that many files depend on get [parity](crate::parity).
    pub adds_parity: bool,
}

/// What a merge goes through for a range that a run touches, besides its bytes. It may cost a whole leaf, or next to
/// nothing, but it always has to be found in its run.
pub fn touch_work(page_bytes: u64) -> u64 {
    page_bytes / 16
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Merged {
    /// These take the place of the job's.
    pub shards: Vec<Arc<Shard>>,
    /// Items put in the leaves, less items taken out.
    pub leaves: Ledger,
    /// What is freed is the replaced pages, not the runs. A few may be among the used.
    pub space: Turnover,
    /// The new inner pages that the leader should have at hand, to lead readers to their leaves.
    pub inner_pages: Vec<Ptr>,
}

/// Does the next slice of a compaction.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CompactJob {
    /// As the catalog left them after the slice before.
    pub inputs: Vec<Body>,
    /// The most entries to read.
    pub entries: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Sliced {
    /// `None` if all the entries cancelled.
    pub output: Option<Segment>,
    /// Where the next slice starts. `None` if the inputs are used up.
    pub resume: Option<Position>,
    /// The ledger of the entries that were read, and so of the output.
    pub moved: Ledger,
    /// How many those were.
    pub read: u64,
}

impl CompactJob {
    /// The first position that the slice will read.
    pub fn start(&self) -> Option<&Position> {
        self.inputs.iter().filter_map(|input| Some(&input.first()?.part.first)).min()
    }
}

impl Product {
    /// The space that it was written to.
    pub fn used(&self) -> ExtentSet {
        match self {
            Product::Merged(merged) => merged.space.used.clone(),
            Product::Sliced(sliced) => sliced.output.iter().flat_map(|output| output.space.iter()).collect(),
        }
    }
}

/// From the leader, after its [`Greeting::Hired`](crate::wire::Greeting::Hired).
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum ToHelper {
    Job {
        id: u64,
        job: Arc<Job>,
    },
    /// The answer to [`FromHelper::WantSpace`]. It is journalled already, and is empty if there is none to spare.
    Space(ExtentSet),
    Beat,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum FromHelper {
    /// All that a product points to is flushed, and the disks have come as far as `progress`. The error is for the log.
    Done { id: u64, product: Result<Product, String>, progress: Vec<Progress> },
    /// Asks for so many bytes of each of the [`SPACE_CLASSES`], and gives back what it has too much of.
    WantSpace { bytes: [u64; SPACE_CLASSES.len()], excess: ExtentSet },
    /// Answers the leader's.
    Beat,
}

/// The least length of the extents in each class. Merges free pages one by one, so helping servers must reuse
/// holes of a page's size, or those would pile up.
pub const SPACE_CLASSES: [u64; 6] = [SECTOR, 2 * SECTOR, 3 * SECTOR, 4 * SECTOR, 5 * SECTOR, MIN_LOG_EXTENT];
