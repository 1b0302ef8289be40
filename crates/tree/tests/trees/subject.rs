//! A tree beside what it should hold, and an audit of all that must be true of it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use shoal_disk::{Caching, Error, Packing, Result};
use shoal_format::catalog::Catalog;
use shoal_format::ledger::item_hash;
use shoal_format::page::Page;
use shoal_format::record::{Commit, Merge, Record, Run, Touch, Turnover};
use shoal_format::settings::Deferral;
use shoal_format::shard::{Damage, MainTree, Shard};
use shoal_format::work::{MergeJob, MergeLimits, Merged};
use shoal_format::{ExtentSet, Incarnation, Ino, Key, Ledger, Ptr};
use shoal_tree::{Builder, Scan, merge, update};

use crate::plan::{Backlog, Plan};
use crate::rig::Rig;

/// Sizes of a shard, in pages, at which a job is one part, or as many as it can be.
pub const ONE_PART: u64 = 1 << 30;
pub const MANY_PARTS: u64 = 32;

pub type Items = BTreeMap<Vec<u8>, Vec<u8>>;
pub type Batch = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

pub fn key(ino: u64) -> Vec<u8> {
    Key::inode(Ino(ino)).encode()
}

pub fn puts(inos: impl IntoIterator<Item = u64>, value: &[u8]) -> Batch {
    inos.into_iter().map(|ino| (key(ino), Some(value.to_vec()))).collect()
}

pub fn deletions(inos: impl IntoIterator<Item = u64>) -> Batch {
    inos.into_iter().map(|ino| (key(ino), None)).collect()
}

pub struct Subject {
    pub rig: Rig,
    /// At first they allow neither a second shard nor a middle level.
    pub limits: MergeLimits,
    pub catalog: Catalog,
    pub model: Items,
    /// Of the leaves, as the merges have said.
    ledger: Ledger,
}

/// All of a tree that can be read.
#[derive(Default)]
pub struct Survey {
    pub items: Items,
    /// In key order, parents first.
    pub pages: Vec<Seen>,
    pub damaged: Vec<Ptr>,
}

pub struct Seen {
    pub ptr: Ptr,
    pub page: Page,
    pub low: Vec<u8>,
    pub high: Option<Vec<u8>>,
}

impl Survey {
    pub fn level(&self, level: u8) -> Vec<&Seen> {
        self.pages.iter().filter(|seen| seen.page.level() == level).collect()
    }
}

impl Subject {
    pub async fn new(page_bytes: u64, shard_pages: u64) -> Self {
        let limits = MergeLimits {
            adds_parity: false,
            page_bytes,
            shard_bytes: page_bytes * shard_pages,
            more_shards: 0,
            deferral: Deferral::Never,
            middle_bytes: u64::MAX,
            idle_leaves: 100,
            most_leaves: u64::MAX,
        };
        let (catalog, model, ledger) = Default::default();
        Self { rig: Rig::new().await, limits, catalog, model, ledger }
    }

    /// That of the first shard.
    pub fn root(&self) -> Option<Ptr> {
        self.catalog.main.shards[0].root
    }

    pub fn damage(&self) -> Vec<Damage> {
        self.catalog.main.shards.iter().flat_map(|shard| shard.damage.clone()).collect()
    }

    /// Each of its ranges has up to `per_touch` keys.
    pub async fn write_run(&self, batch: &Batch, per_touch: usize) -> Arc<Run> {
        let (mut writer, mut touches) = (self.rig.writer(Packing::Tight), Vec::new());
        let mut builder = Builder::new(&mut writer, self.limits.page_bytes, Caching::Skip);
        for changes in Vec::from_iter(batch).chunks(per_touch) {
            let [first, last] = [0, changes.len() - 1].map(|at| Key::decode(changes[at].0).unwrap());
            let mut touch = Touch { keys: first..last.next(), bytes: 0, ledger: Ledger::default() };
            for &(key, value) in changes {
                let replaces = self.model.get(key).map(|old| item_hash(key, old));
                touch.ledger += Ledger::of_change(key, value.as_deref(), replaces);
                touch.bytes += (key.len() + value.as_ref().map_or(0, Vec::len)) as u64;
                builder.push_change(key, value.as_deref(), replaces).await.unwrap();
            }
            touches.push(touch);
        }
        let root = builder.finish().await.unwrap().unwrap();
        Arc::new(Run { root, space: writer.finish().await.unwrap(), touches })
    }

    pub async fn commit(&mut self, batch: &Batch, per_touch: usize) -> Arc<Run> {
        let run = self.write_run(batch, per_touch).await;
        let (data, freed) = Default::default();
        let commit =
            Commit { counter: 0, run: Some(run.clone()), chunk: None, data, freed, inodes: 0, sums: None };
        self.catalog.apply(&Record::Committed { by: Incarnation(0), commit }, None);
        self.expect(batch);
        run
    }

    pub fn expect(&mut self, batch: &Batch) {
        for (key, value) in batch {
            match value {
                Some(value) => self.model.insert(key.clone(), value.clone()),
                None => self.model.remove(key),
            };
        }
    }

    /// For a main tree of one shard.
    pub async fn update(&mut self, batch: &Batch) -> Result<()> {
        let (changes, mut writer) = (Vec::from_iter(batch.clone()), self.rig.writer(Packing::Aligned));
        let updated = update(&mut writer, self.root(), &changes, self.limits.page_bytes).await?;
        writer.finish().await?;
        self.rig.free(&updated.freed).await;
        let old = Shard::clone(&self.catalog.main.shards[0]);
        let end = batch.keys().map(|key| Key::decode(key).unwrap().ino.next()).fold(old.end, Ino::max);
        self.catalog.main = MainTree::of(Shard { root: updated.root, end, ..old });
        self.expect(batch);
        self.ledger = ledger_of(&self.model);
        Ok(())
    }

    /// Commits the batches, merges everything, and gives the bytes that the merge wrote.
    pub async fn merge(&mut self, batches: &[Batch]) -> u64 {
        for batch in batches.iter().filter(|batch| !batch.is_empty()) {
            self.commit(batch, 1).await;
        }
        self.carry_out(&self.whole_job()).await.unwrap()
    }

    /// It tries all damaged blocks again.
    pub fn whole_job(&self) -> MergeJob {
        let retry = self.damage().iter().map(|damage| damage.block).collect();
        self.job(0..self.catalog.main.shards.len(), u64::MAX, retry).unwrap()
    }

    pub fn job(&self, places: Range<usize>, budget: u64, retry: Vec<Ptr>) -> Option<MergeJob> {
        let Catalog { main, last_commit, runs, kept, .. } = self.catalog.clone();
        let backlog = Backlog { main, last_commit, runs, kept };
        let Plan { places, runs, upto, .. } = backlog.plan(places, budget, self.limits.page_bytes, &retry)?;
        let shards = backlog.main.shards[places].to_vec();
        Some(MergeJob { shards, runs, upto, retry, examine: Vec::new(), limits: self.limits })
    }

    /// Does the job and publishes it. Gives the bytes that it wrote.
    pub async fn carry_out(&mut self, job: &MergeJob) -> Result<u64> {
        let Rig { env, volume, pool, .. } = &self.rig;
        let before = self.rig.in_use();
        let Merged { shards, leaves, space, .. } = merge(env, volume, pool.clone(), job).await?;
        let mut wasted = self.rig.in_use();
        wasted.remove_all(&before);
        assert!(space.used.iter().all(|extent| wasted.contains(extent)));
        wasted.remove_all(&space.used);
        assert!(wasted.is_empty() || shards.iter().any(|shard| !shard.is_healthy()));
        self.rig.free(&wasted).await;
        let written = space.used.bytes();
        self.publish(shards, leaves, space).await;
        Ok(written)
    }

    pub async fn publish(&mut self, shards: Vec<Arc<Shard>>, leaves: Ledger, mut space: Turnover) {
        let merge = Merge { based_on: self.catalog.main.version, shards, leaves };
        space.freed.insert_all(&self.catalog.effect_of(&merge).unwrap().freed);
        self.rig.free(&space.freed).await;
        let record = Record::Merged { merge, space };
        let effect = self.catalog.judge(&record).unwrap();
        self.catalog.apply(&record, effect);
        self.ledger += leaves;
    }

    /// For a tree with no damage. Unlike the other audits, it allows for middle levels and unmerged runs.
    pub async fn audit_by_scan(&self) {
        let (mut scan, mut items) = (Scan::new(&self.rig.volume, &self.catalog).await.unwrap(), Items::new());
        while let Some(batch) = scan.next_batch().await.unwrap() {
            items.extend(batch.into_iter().map(|(key, value)| (key.encode(), value)));
        }
        assert!(items == self.model, "the items are not the model's");
        self.catalog.all_runs().for_each(|(_, run)| scan.pages.insert_all(&run.space));
        assert_eq!(scan.pages, self.rig.in_use());
    }

    /// Reads the tree from the disk itself, and checks that every key is within its page's bounds.
    pub async fn survey(&self) -> Survey {
        let mut survey = Survey::default();
        let top = |shard: &Arc<Shard>| Some((shard.root?, None, shard.keys.start.encode(), None::<Vec<u8>>));
        let mut pending = Vec::from_iter(self.catalog.main.shards.iter().rev().filter_map(top));
        while let Some((ptr, level, low, high)) = pending.pop() {
            let stored = self.rig.volume.read_raw(ptr.addr, ptr.len as usize).await.unwrap();
            let page = match self.rig.volume.unpack(ptr, &stored) {
                Err(Error::Mismatch(_)) => {
                    survey.damaged.push(ptr);
                    continue;
                }
                bytes => Page::decode(bytes.unwrap()).unwrap().at_level(level).unwrap(),
            };
            let (mut reader, siblings) = (page.clone().read().unwrap(), pending.len());
            while let Some((key, value)) = reader.item() {
                let key = if key.is_empty() { low.clone() } else { key.to_vec() };
                assert!(low <= key && high.as_ref().is_none_or(|high| key < *high));
                if page.level() == 0 {
                    survey.items.insert(key, value.expect("no tombstone").to_vec());
                    reader.advance().unwrap();
                } else {
                    let child = reader.child().unwrap();
                    reader.advance().unwrap();
                    pending.push((
                        child,
                        page.child_level(),
                        key,
                        reader.key().map(Vec::from).or(high.clone()),
                    ));
                }
            }
            pending[siblings..].reverse();
            survey.pages.push(Seen { ptr, page, low, high });
        }
        survey
    }

    /// For a tree with no damage now, though pages beside earlier damage may be underfull.
    pub async fn audit_contents(&self) -> Survey {
        let survey = self.survey().await;
        assert!(survey.damaged.is_empty() && self.catalog.main.is_healthy());
        assert_eq!((self.catalog.held_back, self.catalog.unmerged_bytes), (Ledger::default(), 0));
        assert!(survey.items == self.model, "the items are not the model's");
        assert_eq!(self.ledger, ledger_of(&self.model));
        assert_eq!(
            ExtentSet::from_iter(survey.pages.iter().map(|seen| seen.ptr.extent())),
            self.rig.in_use()
        );
        survey
    }

    pub async fn audit(&self) -> Survey {
        let survey = self.audit_contents().await;
        for (i, Seen { page, high, .. }) in survey.pages.iter().enumerate() {
            let branches = page.level() == 0 || page.count() >= 2;
            let is_filled = page.bytes().len() as u64 >= self.limits.page_bytes / 4;
            assert!(
                if high.is_some() { branches && is_filled } else { branches || i > 0 },
                "page {i} is underfull"
            );
        }
        survey
    }
}

fn ledger_of(items: &Items) -> Ledger {
    items.iter().map(|(key, value)| Ledger::of_item(key, value)).sum()
}
