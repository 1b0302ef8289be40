//! All that a worker learns in one pass. Tallies add up in any order.

use std::collections::BTreeMap;

use shoal_format::totals::Sums;
use shoal_format::{CommitNo, Extent, Ledger};

use crate::balance::{Balance, Fact};
use crate::report::Problems;
use crate::space::Owner;

#[derive(Debug, Clone)]
pub struct Tally {
    pub problems: Problems,
    pub totals: Totals,
    pub balance: Balance,
    /// Room to spell out a tag in.
    pub tag: Vec<u8>,
}

#[derive(Debug, Clone, Default)]
pub struct Totals {
    pub inodes: u64,
    pub files: u64,
    pub directories: u64,
    pub tags: u64,
    pub main_tree_bytes: u64,
    pub data_bytes: u64,
    pub items: Ledger,
    pub sums: Sums,
    /// The entries of each sorted file, by its first commit and whether they are still in its inputs.
    pub entries: BTreeMap<(CommitNo, bool), Ledger>,
}

impl Tally {
    pub fn new(problems: Problems, balance: Balance) -> Self {
        Self { problems, totals: Totals::default(), balance, tag: Vec::new() }
    }

    /// Later passes are only after facts, and skip the checks that take reads of their own.
    pub fn is_first_pass(&self) -> bool {
        matches!(self.balance, Balance::Sums(_))
    }

    #[inline]
    pub fn state(&mut self, fact: &Fact, weight: i64) {
        self.balance.add(fact, weight);
    }

    pub fn claim(&mut self, extent: Extent, owner: Owner) {
        if let Balance::Owners(watch) = &mut self.balance {
            return watch.claim(extent, owner);
        }
        self.state(&Fact::Edge(extent.start), owner.weight());
        self.state(&Fact::Edge(extent.end()), -owner.weight());
    }

    pub fn absorb(&mut self, other: Tally) {
        self.problems.absorb(other.problems);
        self.balance.absorb(other.balance);
        let (ours, theirs) = (&mut self.totals, other.totals);
        ours.inodes += theirs.inodes;
        ours.files += theirs.files;
        ours.directories += theirs.directories;
        ours.tags += theirs.tags;
        ours.main_tree_bytes += theirs.main_tree_bytes;
        ours.data_bytes += theirs.data_bytes;
        ours.items += theirs.items;
        ours.sums.add_all(&theirs.sums);
        theirs.entries.into_iter().for_each(|(of, ledger)| *ours.entries.entry(of).or_default() += ledger);
    }
}
