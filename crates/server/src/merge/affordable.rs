//! How much one job can do with the space that there is.
//!
//! A job frees nothing until it is published. Until then it needs room for the items of its runs and middle levels,
//! which the [`Budget`] has kept for it, and for the leaves that it rewrites, of which it does as many as fit the rest.

use shoal_format::limits::SECTOR;
use shoal_format::shard::Middle;

use crate::space::{Budget, Need};

/// What a rewritten leaf can add to the job's record: the extents that it frees, and those that it takes.
const RECORD_BYTES_PER_LEAF: u64 = 32;

pub struct Affordable {
    budget: Budget,
    max_record: u64,
}

impl Affordable {
    pub fn new(budget: Budget, max_record: u64) -> Self {
        Self { budget, max_record }
    }

    /// Even if a checkpoint is owed more than there is: merging is what makes the state smaller.
    fn spare(&self) -> u64 {
        self.budget.spare(Need::Merging).max(self.budget.working_reserve() / 8)
    }

    /// The bytes of items that would take `space` in a tree.
    fn items_in(&self, space: u64) -> u64 {
        space / self.budget.in_tree(1024) * 1024
    }

    /// What a job may take in from runs.
    pub fn run_bytes(&self) -> u64 {
        self.items_in(self.spare() / 2)
    }

    /// The size of a middle level that the reserve can rewrite.
    pub fn middle_bytes(&self) -> u64 {
        self.items_in(self.budget.working_reserve() / 4)
    }

    /// Every merge rewrites a middle level whole, so one that is too large must shrink before it takes more.
    pub fn is_outgrown_by(&self, middle: Middle) -> bool {
        self.budget.is_short() && middle.bytes > self.middle_bytes()
    }

    pub fn holds_deleting_up(&self) -> bool {
        self.budget.spare(Need::Deleting) < self.budget.working_reserve() / 8
    }

    /// Whether the leaves for which it may have deletions are much, beside the free space.
    pub fn may_gain_by(&self, middle: Middle) -> bool {
        middle.leaves * self.budget.page_bytes.max(SECTOR) > self.budget.spare(Need::Data) / 16
    }

    /// For a job that writes items of so many bytes besides. A leaf may take its neighbour and its parent with it.
    pub fn leaves(&self, item_bytes: u64) -> u64 {
        let space = self.spare().saturating_sub(self.budget.in_tree(item_bytes));
        (space / 2 / (self.budget.page_bytes + SECTOR)).min(self.max_record / RECORD_BYTES_PER_LEAF)
    }
}
