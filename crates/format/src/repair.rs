//! What `shoal repair` orders, and what it adds to the journal. `shoal_node::Repair` has the whole procedure.

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::catalog::{Catalog, SortedFile};
use crate::record::{Refusal, require};
use crate::{CommitNo, ExtentSet, Key, KeyRange, Ledger, Ledgers};

/// Each is safe to repeat.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Stage {
    /// Read the pages on the way to these keys, and merge all that is committed. That finds any damage to runs and middle levels too.
    Examine(Vec<Key>),
    /// Let go of all damaged blocks, and put their keys in [quarantine](crate::shard::Place::Quarantine). It is refused
    /// if that would take any key but these.
    Quarantine(Vec<KeyRange>),
    /// The items are consistent again. Work out the index, the totals and the free space from them, and end the quarantine.
    Release,
}

/// Whether all the keys that are in doubt are among those that the operator was asked about.
pub fn is_within(in_doubt: &RangeSet<Key>, listed: &[KeyRange]) -> bool {
    let listed = RangeSet::from_iter(listed.iter().filter(|keys| !keys.is_empty()).cloned());
    in_doubt.iter().all(|keys| listed.gaps(keys).next().is_none())
}

/// Makes the books agree with the items that are left.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Correction {
    /// The ledgers lacked this much as of commit `through`, up to which the index is frozen.
    Ledgers { by: Ledgers, through: CommitNo },
    /// Space that only lost items led to.
    Freed(ExtentSet),
}

impl Catalog {
    pub(crate) fn judge_correction(&self) -> Result<(), Refusal> {
        require!(self.main.is_whole(), "more damage has been found");
        Ok(())
    }

    pub(crate) fn correct(&mut self, by: Ledgers, through: CommitNo) {
        self.ledgers.items += by.items;
        self.ledgers.tags += by.tags;
        self.ledgers.inodes = self.ledgers.inodes.wrapping_add(by.inodes);
        self.held_back = Ledger::default();
        if by.tags == Ledger::default() {
            return;
        }
        // A new index replaces the frozen files, and must balance their ledger.
        if self.frozen().next().is_none() {
            let (first, tier) = (CommitNo(1), SortedFile::FROZEN);
            let (body, inputs, ledger, unmoved) = Default::default();
            self.files.push_front(SortedFile { first, last: through, tier, body, inputs, ledger, unmoved });
        }
        self.files[0].ledger += by.tags;
    }
}
