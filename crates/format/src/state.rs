//! The volume's state: the last checkpoint, with the journal's records since applied in order.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::accounts::Accounts;
use crate::catalog::Catalog;
use crate::record::{Record, Refusal, require};
use crate::{ExtentSet, Incarnation, Ino, Malformed, codec};

/// All that the server knows. A checkpoint is this, encoded.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct State {
    pub accounts: Accounts,
    pub catalog: Catalog,
    /// By their tokens, the nodes that are members or were evicted. A node may not have heard its number.
    pub joins: BTreeMap<u64, Incarnation>,
    /// Empty, except in a checkpoint of format 8.
    open_files: BTreeMap<Incarnation, Vec<Ino>>,
    /// Fenced nodes that may come back to their open files.
    pub away: BTreeMap<Incarnation, Away>,
    /// Where the wardens of open members listen.
    pub wardens: BTreeMap<Incarnation, SocketAddr>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Away {
    /// No file had this number, or a later one, when it was closed.
    pub end: Ino,
    pub left: Duration,
}

impl State {
    pub fn new(extent: ExtentSet) -> Self {
        Self {
            accounts: Accounts::new(extent),
            catalog: Catalog::default(),
            joins: BTreeMap::new(),
            open_files: BTreeMap::new(),
            away: BTreeMap::new(),
            wardens: BTreeMap::new(),
        }
    }

    pub fn from_checkpoint(bytes: &[u8]) -> Result<Self, Malformed> {
        // One of format 8 ends before `away`, and one of format 7 before `joins`.
        let padded = |lacking: &[u8]| codec::decode(&[bytes, lacking].concat(), "checkpoint");
        let state =
            codec::decode(bytes, "checkpoint").or_else(|_| padded(&[0; 2])).or_else(|_| padded(&[0; 4]))?;
        Ok(Self { open_files: BTreeMap::new(), ..state })
    }

    /// Gives the space of the runs that it frees, which no record lists. Changes nothing if it refuses.
    pub fn apply(&mut self, record: &Record) -> Result<ExtentSet, Refusal> {
        if let Record::Merged { merge, .. } = record {
            merge.shards.iter().try_for_each(|shard| shard.check_shape(self.accounts.next_ino))?;
        }
        if let Record::NodeJoined { token, .. } = record {
            require!(!self.joins.contains_key(token), "that node has joined already");
        }
        let mut effect = self.catalog.judge(record)?;
        let runs = effect.as_mut().map(|effect| std::mem::take(&mut effect.freed)).unwrap_or_default();
        self.accounts.all_in_use(&runs)?;
        self.accounts.apply(record)?;
        self.accounts.resting.insert_all(&runs);
        self.catalog.apply(record, effect);
        match record {
            Record::WardenListens { who, at } => _ = self.wardens.insert(*who, *at),
            Record::Closed { who, .. } | Record::Away { who, .. } => _ = self.wardens.remove(who),
            _ => {}
        }
        let Accounts { members, evicted, next_incarnation, next_ino, .. } = &self.accounts;
        match record {
            Record::NodeJoined { token, .. } => {
                _ = self.joins.insert(*token, Incarnation(next_incarnation.0 - 1))
            }
            Record::Reclaimed { who, .. } | Record::Swept { who }
                if !members.contains_key(who) && !evicted.contains(who) =>
            {
                self.joins.retain(|_, joined| joined != who)
            }
            Record::Away { who, left } => _ = self.away.insert(*who, Away { end: *next_ino, left: *left }),
            Record::StillAway { who, left } if left.is_zero() => _ = self.away.remove(who),
            Record::StillAway { who, left } => _ = self.away.entry(*who).and_modify(|away| away.left = *left),
            _ => {}
        }
        Ok(runs)
    }
}
