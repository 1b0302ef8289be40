//! The volume's state: the last checkpoint, with the journal's records since applied in order.

use serde::{Deserialize, Serialize};

use crate::ExtentSet;
use crate::accounts::Accounts;
use crate::catalog::Catalog;
use crate::record::{Record, Refusal};

/// All that the server knows. A checkpoint is this, encoded.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct State {
    pub accounts: Accounts,
    pub catalog: Catalog,
}

impl State {
    pub fn new(extent: ExtentSet) -> Self {
        Self { accounts: Accounts::new(extent), catalog: Catalog::default() }
    }

    /// Gives the space of the runs that it frees, which no record lists. Changes nothing if it refuses.
    pub fn apply(&mut self, record: &Record) -> Result<ExtentSet, Refusal> {
        if let Record::Merged { merge, .. } = record {
            merge.shards.iter().try_for_each(|shard| shard.check_shape(self.accounts.next_ino))?;
        }
        let mut effect = self.catalog.judge(record)?;
        let runs = effect.as_mut().map(|effect| std::mem::take(&mut effect.freed)).unwrap_or_default();
        self.accounts.all_in_use(&runs)?;
        self.accounts.apply(record)?;
        self.accounts.resting.insert_all(&runs);
        self.catalog.apply(record, effect);
        Ok(runs)
    }
}
