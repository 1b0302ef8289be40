//! What the leader does about blocks that a merge couldn't read: it says so, and keeps trying them.
//!
//! A block that reads wrongly may be a loose cable, or the wrong disk plugged in. So nothing here gives a key up,
//! except at an operator's order.

use std::sync::Arc;

use rangemap::RangeSet;
use shoal_disk::{Error, Result};
use shoal_env::{Env, Mark};
use shoal_format::features::REPAIR;
use shoal_format::parity::Condition;
use shoal_format::record::Record;
use shoal_format::shard::{Damage, MainTree, Place, Shard};
use shoal_format::status::DamageStatus;
use shoal_format::wire::Objection;
use shoal_format::work::RunShare;
use shoal_format::{CommitNo, Ino, Key, KeyRange, Ptr, TreeVersion};
use tracing::{error, warn};

use super::Merger;

/// Readers' reports beyond this many are dropped. Whoever reads that key again reports it again.
const MOST_REPORTS: usize = 64;

/// What the scheduler is asked to do, besides merging.
#[derive(Default)]
pub struct Requests {
    /// Damaged blocks that have since read right.
    pub retry: Vec<Ptr>,
    /// Keys at which readers have met a bad page.
    pub examine: Vec<Key>,
    /// Those that running jobs have taken.
    pub examining: Vec<Key>,
    pub give_up: Vec<DamageStatus>,
    pub quarantine: Option<Quarantine>,
    /// The runs up to this commit don't wait for their time.
    pub hurried: CommitNo,
}

#[derive(Clone)]
pub enum Quarantine {
    Begin(RangeSet<Key>),
    End,
}

impl Quarantine {
    /// `None` if it leaves the shard as it is.
    pub fn applied_to(&self, old: &Shard) -> Option<Shard> {
        let mut shard = old.clone();
        match self {
            Self::Begin(keys) => shoal_tree::quarantine(&mut shard, keys),
            Self::End => shard = shard.released(),
        }
        (shard != *old).then_some(shard)
    }
}

/// Whether damage that has passed, or that a repair has let go of, has left work for a merge.
pub fn has_aftermath(shard: &Shard) -> bool {
    shard.damage.iter().any(|damage| damage.place == Place::Quarantine { is_merged: false })
        || !shoal_tree::able_to_catch_up(shard, &[]).is_empty()
}

fn all_damage(shards: &[Arc<Shard>]) -> impl Iterator<Item = &Damage> {
    shards.iter().flat_map(|shard| &shard.damage)
}

/// Reads the damaged blocks again and again, for as long as this server leads.
pub async fn try_again(merger: Arc<Merger>) -> Result<()> {
    loop {
        merger.probe(&merger.main_tree().shards).await?;
        merger.tools.env.sleep(4 * merger.tools.settings.heartbeat).await;
    }
}

impl Merger {
    fn main_tree(&self) -> MainTree {
        self.tools.published.read().state.catalog.main.clone()
    }

    async fn reads_right(&self, block: Ptr) -> Result<bool> {
        let volume = self.tools.links.next();
        let is_whole = volume.id().verifies(block, &volume.read_raw(block.addr, block.len as usize).await?);
        Ok(is_whole || volume.read_with_parity(block).await?.0 != Condition::Lost)
    }

    /// Asks for a merge of whatever now reads right, and gives the keys that are still blocked.
    async fn probe(&self, shards: &[Arc<Shard>]) -> Result<Vec<KeyRange>> {
        let mut blocked = Vec::new();
        for Damage { block, keys, is_given_up, .. } in all_damage(shards) {
            if !is_given_up && self.reads_right(*block).await? {
                let retry = &mut self.requests.lock().retry;
                retry.extend(Some(*block).filter(|block| !retry.contains(block)));
                self.requested.raise();
            } else {
                blocked.extend_from_slice(keys);
            }
        }
        Ok(blocked)
    }

    /// A node has failed to read `key`. If the damage has passed, this returns once the key can be read, so that
    /// nobody gets an error from a disk that works.
    pub async fn recheck(&self, key: Key) -> Result<()> {
        let (env, settings) = (&self.tools.env, &self.tools.settings);
        let (main, keys) = (self.main_tree(), key.only());
        if main.can_read(&keys) {
            let examine = &mut self.requests.lock().examine;
            examine.extend(Some(key).filter(|key| examine.len() < MOST_REPORTS && !examine.contains(key)));
            self.requested.raise();
        } else if !self.probe(main.shards_of(&keys)).await?.iter().any(|blocked| blocked.contains(&key)) {
            let until = env.now() + settings.lease;
            while env.now() < until && !self.main_tree().can_read(&keys) {
                env.sleep(settings.heartbeat / 16).await;
            }
        }
        Ok(())
    }

    /// Has merges read the pages on the way to these keys, even if other damage blocks them.
    pub fn examine(&self, mut keys: Vec<Key>) {
        keys.retain(|key| shoal_format::key::range::all().contains(key));
        self.requests.lock().examine.extend(keys);
        self.requested.raise();
    }

    /// Has the commits up to `last` merged at once. True if they are, and no report of damage is left to look into.
    pub fn hurry(&self, last: CommitNo) -> bool {
        let is_idle = {
            let requests = &mut *self.requests.lock();
            requests.hurried = last;
            requests.examine.is_empty() && requests.examining.is_empty()
        };
        let catalog = &self.tools.published.read().state.catalog;
        is_idle
            && catalog.runs.front().is_none_or(|(number, _)| *number > last)
            && !catalog.main.shards.iter().any(|shard| has_aftermath(shard))
    }

    /// Whether a block that is waited for reads right.
    pub async fn has_any_come_back(&self) -> Result<bool> {
        let shards = self.main_tree().shards;
        Ok(self.probe(&shards).await?.len() < all_damage(&shards).map(|damage| damage.keys.len()).sum())
    }

    /// Puts the keys that have kept a job from balancing in quarantine, so that merging goes on. False if there are none.
    /// The shards must still be that job's.
    pub(super) async fn isolate_conflicts(
        &self,
        shards: &[Arc<Shard>],
        runs: &[RunShare],
        based_on: TreeVersion,
    ) -> Result<bool> {
        let mut has_any = false;
        for old in shards {
            let damage = match shoal_tree::conflicts(self.tools.links.next(), old, runs).await {
                Ok(Some(damage)) => damage,
                Ok(None) | Err(Error::Mismatch(_) | Error::Malformed(_)) => continue,
                Err(error) => return Err(error),
            };
            error!(
                event = "damage_found",
                first = ?damage.keys[0],
                "a commit changed items that weren't there; they fail until `shoal repair` has been run"
            );
            let mut shard = Shard::clone(old);
            shard.damage.push(damage);
            self.tools.env.mark(Mark::DamageFound);
            has_any |= self.tools.journal.append(Record::FeatureOn { name: REPAIR.into() }).await.is_ok()
                && self.rearrange(vec![shard.into()], based_on).await?.is_ok();
        }
        Ok(has_any)
    }

    /// Returns once it is durable.
    pub async fn change_quarantine(&self, change: Quarantine) {
        self.requests.lock().quarantine = Some(change.clone());
        while self.main_tree().shards.iter().any(|shard| change.applied_to(shard).is_some()) {
            self.tools.env.sleep(self.tools.settings.heartbeat / 4).await;
        }
        self.requests.lock().quarantine = None;
    }

    /// An operator's order. Returns once it is durable. A block that has come back meanwhile is left alone.
    pub async fn give_up(&self, ordered: &[DamageStatus]) -> Result<(), Objection> {
        let mut listed = ordered.to_vec();
        loop {
            // The merge that takes such a block back may be held, or lack space, so only a read can tell.
            let main = self.main_tree();
            let mut still_bad = Vec::new();
            for damage in listed {
                let known = all_damage(&main.shards).filter(|it| it.block == damage.block);
                let is_bad = match known.map(|it| it.is_given_up).min() {
                    Some(false) => !self
                        .reads_right(damage.block)
                        .await
                        .map_err(|error| Objection { why: error.to_string(), may_pass: true })?,
                    all_given_up => all_given_up.is_some(),
                };
                still_bad.extend(is_bad.then_some(damage));
            }
            listed = still_bad;
            let listed = &listed[..];
            if standing(&main.shards, listed).next().is_none() {
                let (spared, all) = (ordered.len() - listed.len(), ordered.len());
                let why = format!(
                    "{spared} of the {all} blocks read right again, and were left alone; any others are given up"
                );
                return if spared == 0 { Ok(()) } else { Err(Objection { why, may_pass: false }) };
            }
            if !is_as_listed(&main.shards, listed) {
                let why = "the damage has been found to hold up inodes that weren't listed, and those aren't given up; \
                           run the command again";
                return Err(Objection { why: why.into(), may_pass: false });
            }
            self.requests.lock().give_up = listed.to_vec();
            self.requested.raise();
            self.tools.env.sleep(self.tools.settings.heartbeat).await;
        }
    }
}

fn standing<'a>(shards: &'a [Arc<Shard>], listed: &'a [DamageStatus]) -> impl Iterator<Item = &'a Damage> {
    all_damage(shards)
        .filter(|damage| !damage.is_given_up && listed.iter().any(|it| it.block == damage.block))
}

/// Whether giving these blocks up in `shards` would take only inodes that are listed.
pub fn is_as_listed(shards: &[Arc<Shard>], listed: &[DamageStatus]) -> bool {
    standing(shards, listed).all(|damage| {
        let ranges = listed.iter().filter(|it| it.block == damage.block).flat_map(|it| &it.inodes);
        let mut inodes = damage.keys.iter().map(inodes_of);
        inodes.all(|(first, last)| ranges.clone().any(|(from, to)| *from <= first && last <= *to))
    })
}

/// The first and the last.
fn inodes_of(KeyRange { start, end }: &KeyRange) -> (Ino, Ino) {
    (start.ino, if *end == Key::inode(end.ino) { Ino(end.ino.0 - 1) } else { end.ino })
}

/// Logs and counts what a merge has found, or mended.
pub fn announce(env: &Env, old: &[Arc<Shard>], new: &[Arc<Shard>]) {
    let is_in =
        |shards: &[Arc<Shard>], damage: &Damage| all_damage(shards).any(|it| it.block == damage.block);
    for Damage { block, place, keys, .. } in all_damage(new).filter(|damage| !is_in(old, damage)) {
        let first = &keys[0];
        error!(
            event = "damage_found",
            ?block,
            ?place,
            ?first,
            "a block is damaged; its keys fail until it reads right"
        );
        env.mark(Mark::DamageFound);
    }
    for Damage { block, .. } in all_damage(old).filter(|damage| !is_in(new, damage)) {
        warn!(event = "damage_mended", ?block, "a damaged block reads right again");
        env.mark(Mark::DamageMended);
    }
}

/// One entry for each block, though a run's may block keys in many shards.
pub fn report(main: &MainTree) -> Vec<DamageStatus> {
    let mut all: Vec<DamageStatus> = Vec::new();
    for Damage { block, place, keys, is_given_up } in all_damage(&main.shards).cloned() {
        let known = all.iter().position(|it| (it.block, it.is_given_up) == (block, is_given_up));
        let at = known.unwrap_or_else(|| {
            all.push(DamageStatus { block, place: place.into(), inodes: Vec::new(), is_given_up });
            all.len() - 1
        });
        for (start, last) in keys.iter().map(inodes_of) {
            match all[at].inodes.last_mut() {
                Some((first, before)) if (*first..=before.next()).contains(&start) => {
                    *before = last.max(*before)
                }
                _ => all[at].inodes.push((start, last)),
            }
        }
    }
    all
}
