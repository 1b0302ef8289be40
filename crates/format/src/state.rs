//! The volume's state: the last checkpoint, with the journal's records since applied in order.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::accounts::Accounts;
use crate::catalog::Catalog;
use crate::features::{self, Features};
use crate::forfeit::Forfeiting;
use crate::generation::Generations;
use crate::machine_keys::MachineKeys;
use crate::record::{Merge, Record, Refusal, require};
use crate::repair::Correction;
use crate::shard::{self, Shard};
use crate::snapshot::Snapshots;
use crate::superblock::Label;
use crate::{ExtentSet, Incarnation, Ino, Ptr};

/// All that the server knows. A checkpoint is this, encoded.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct State {
    /// First, and read alone first: with one that is unknown, the rest may be laid out in any way.
    pub features: Features,
    /// By their indexes. A disk is listed before its space is in the accounts.
    pub disks: BTreeMap<usize, ListedDisk>,
    pub accounts: Accounts,
    pub catalog: Catalog,
    /// By their tokens, the nodes that are members or were evicted. A node may not have heard its number.
    pub joins: BTreeMap<u64, Incarnation>,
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

/// An entry in the table of disks.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedDisk {
    pub label: Label,
    /// Where the leader last found its store, if it was added. Founders are named in the configuration.
    pub address: Option<String>,
}

impl State {
    /// For a new volume on these disks.
    pub fn new(founders: impl IntoIterator<Item = Label>) -> Self {
        let listed = |label: Label| (label.index, ListedDisk { label, address: None });
        let disks = BTreeMap::from_iter(founders.into_iter().map(listed));
        Self {
            features: Features::of_new_volume(),
            accounts: Accounts::new(disks.values().map(|disk| disk.label.usable()).collect()),
            disks,
            catalog: Catalog::default(),
            joins: BTreeMap::new(),
            away: BTreeMap::new(),
            wardens: BTreeMap::new(),
        }
    }

    pub fn snapshots(&self) -> Snapshots {
        self.features.state(features::SNAPSHOTS).expect("it is checked as a checkpoint is read")
    }

    pub fn machine_keys(&self) -> MachineKeys {
        self.features.state(features::KEYS).expect("it is checked as a checkpoint is read")
    }

    pub fn generations(&self) -> Generations {
        self.features.state(features::GENERATIONS).expect("it is checked as a checkpoint is read")
    }

    pub fn forfeiting(&self) -> Forfeiting {
        self.features.state(features::FORFEITS).expect("it is checked as a checkpoint is read")
    }

    /// The open nodes whose links lose packets. It only puts fences off, so a list that can't be read counts as empty.
    pub fn lossy_links(&self) -> BTreeSet<Incarnation> {
        self.features.state(features::LOSSY_LINKS).unwrap_or_default()
    }

    fn note_link(&mut self, who: Incarnation, is_lossy: bool) {
        let mut all = self.lossy_links();
        if if is_lossy { all.insert(who) } else { all.remove(&who) } {
            self.features.set_state(features::LOSSY_LINKS, &all);
        }
    }

    /// `None` if the record leaves them as they are.
    fn forfeiting_after(&self, record: &Record) -> Result<Option<Forfeiting>, Refusal> {
        let mut all = self.forfeiting();
        match *record {
            Record::Committed { by, .. } if all.contains_key(&by) => {
                return Err(Refusal(format!("incarnation {by} is forfeiting its locks")));
            }
            Record::Forfeit { who, token, is_over: false } => {
                require!(self.features.has(features::FORFEITS), "the volume lacks the feature for forfeits");
                all.insert(who, token)
            }
            Record::Forfeit { who, token, .. } if all.get(&who) == Some(&token) => all.remove(&who),
            Record::Closed { who, .. } | Record::Away { who, .. } if all.contains_key(&who) => {
                all.remove(&who)
            }
            _ => return Ok(None),
        };
        Ok(Some(all))
    }

    /// Whether it gives up a damaged block.
    fn gives_up(&self, merge: &Merge) -> bool {
        fn lost(shards: &[Arc<Shard>]) -> impl Iterator<Item = Ptr> {
            shards.iter().flat_map(|shard| &shard.damage).filter(|it| it.is_given_up).map(|it| it.block)
        }
        let replaced =
            || shard::span(&merge.shards).map_or(&[][..], |keys| self.catalog.main.shards_of(&keys));
        lost(&merge.shards)
            .any(|block| shard::are_sound(&merge.shards) && lost(replaced()).all(|known| known != block))
    }

    /// Gives the space of the runs that it frees, which no record lists. Changes nothing if it refuses.
    pub fn apply(&mut self, record: &Record) -> Result<ExtentSet, Refusal> {
        if let Record::Merged { merge, .. } = record {
            merge.shards.iter().try_for_each(|shard| shard.check_shape(self.accounts.next_ino))?;
        }
        if let Record::NodeJoined { token, .. } = record {
            require!(!self.joins.contains_key(token), "that node has joined already");
        }
        if let Record::FeatureOn { name } = record {
            features::check_known(name).map_err(|unknown| Refusal(unknown.to_string()))?;
        }
        if let Record::Upgraded(release) = record {
            features::check_release(release).map_err(|outdated| Refusal(outdated.to_string()))?;
        }
        if let Record::Scrubbed(_) = record {
            require!(self.features.has(features::SCRUB), "the volume lacks the feature for scrubbing");
        }
        if let Record::KernelFiles { list, .. } = record {
            require!(
                self.features.has(features::KERNEL_FILES),
                "the volume lacks the feature for kernels' files"
            );
            require!(list.is_sound(), "a kernel's files are too many, or out of order");
        }
        if let Record::LinkLossy { .. } = record {
            require!(
                self.features.has(features::LOSSY_LINKS),
                "the volume lacks the feature for lossy links"
            );
        }
        if let Record::DiskListed(ListedDisk { label, .. }) = record {
            require!(label.is_sane(), "disk {} has a label that can't be", label.index);
        }
        if let Record::OpenFiles { who, step } = record {
            return self.take_open_files_step(*who, step).map(|()| ExtentSet::default());
        }
        if let Record::Removal(step) = record {
            return self.take_removal_step(step).map(|()| ExtentSet::default());
        }
        if let Record::Totals(step) = record {
            let totals = self
                .features
                .totals_mut()
                .ok_or(Refusal("the volume lacks the feature for totals".into()))?;
            return totals.take_step(step).map(|()| ExtentSet::default());
        }
        if let Record::Generation(generation) = record {
            require!(
                self.features.has(features::GENERATIONS),
                "the volume lacks the feature for generations"
            );
            let all = self.generations().and(self.accounts.next_ino, *generation);
            self.features.set_state(features::GENERATIONS, &all);
            return Ok(ExtentSet::default());
        }
        if let Record::Keys(change) = record {
            require!(self.features.has(features::KEYS), "the volume lacks the feature for keys");
            self.features.set_state(features::KEYS, &self.machine_keys().after(change)?);
            return Ok(ExtentSet::default());
        }
        let loses_items = matches!(record, Record::Merged { merge, .. } if self.gives_up(merge))
            || matches!(record, Record::Corrected(Correction::Ledgers { .. }));
        let mut snapshots = None;
        if let Record::Snapshots(step) = record {
            require!(self.features.has(features::SNAPSHOTS), "the volume lacks the feature for snapshots");
            snapshots = Some(self.snapshots().after(step, &self.features)?);
        }
        let forfeiting = self.forfeiting_after(record)?;
        let mut effect = self.catalog.judge(record)?;
        let runs = effect.as_mut().map(|effect| std::mem::take(&mut effect.freed)).unwrap_or_default();
        self.accounts.all_in_use(&runs)?;
        self.accounts.apply(record)?;
        self.accounts.resting.insert_all(&runs);
        self.catalog.apply(record, effect);
        snapshots.inspect(|snapshots| self.features.set_state(features::SNAPSHOTS, snapshots));
        match (record, self.features.totals_mut()) {
            (Record::Committed { commit, .. }, Some(totals)) => totals.take_commit(commit.sums.as_ref()),
            (_, Some(totals)) if loses_items => totals.note_gap(),
            _ => {}
        }
        forfeiting.inspect(|all| self.features.set_state(features::FORFEITS, all));
        match record {
            Record::FeatureOn { name } => self.features.turn_on(name),
            Record::Upgraded(release) => self.features.set_release(release),
            Record::Scrubbed(scrub) => self.features.set_scrub(scrub),
            Record::DiskListed(disk) => _ = self.disks.insert(disk.label.index, disk.clone()),
            Record::WardenListens { who, at } => _ = self.wardens.insert(*who, *at),
            Record::KernelFiles { who, list } => self.features.set_kernel_files(*who, list),
            Record::Closed { who, .. } | Record::StillAway { who, left: Duration::ZERO } => {
                self.wardens.remove(who);
                self.features.remove_kernel_files(*who);
            }
            _ => {}
        }
        match *record {
            Record::LinkLossy { who, is_lossy } => self.note_link(who, is_lossy),
            Record::Closed { who, .. } | Record::Away { who, .. } => self.note_link(who, false),
            _ => {}
        }
        match *record {
            Record::Closed { who, .. } | Record::Evicted { who } => self.set_opener(who, None),
            Record::Away { who, .. } => {
                let is_evicted = self.accounts.evicted.contains(&who);
                self.set_opener(who, self.opener(who).filter(|it| !it.list.files.is_empty() && !is_evicted))
            }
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
