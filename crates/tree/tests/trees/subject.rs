//! A tree beside what it should hold, and an audit of all that must be true of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use shoal_disk::{Caching, Error, Packing, Result};
use shoal_format::catalog::MainTree;
use shoal_format::page::Page;
use shoal_format::record::Run;
use shoal_format::{ExtentSet, Ino, Key, Ledger, Ptr, Settings};
use shoal_tree::{Builder, merge, update};

use crate::rig::Rig;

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
    pub settings: Settings,
    pub main: MainTree,
    pub model: Items,
    ledger: Ledger,
    /// What the last merge said.
    pub dropped: bool,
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
    pub async fn new(page_bytes: u64, merge_parts: u64) -> Self {
        let settings = Settings { page_bytes, merge_parts, ..Settings::default() };
        let (main, model, ledger) = Default::default();
        Self { rig: Rig::new().await, settings, main, model, ledger, dropped: false }
    }

    pub async fn write_run(&self, batch: &Batch) -> Arc<Run> {
        let mut writer = self.rig.writer(Packing::Tight);
        let mut builder = Builder::new(&mut writer, self.settings.page_bytes, Caching::Skip);
        let mut ledger = Ledger::default();
        for (key, value) in batch {
            let of =
                |value: Option<&Vec<u8>>| value.map(|value| Ledger::of_item(key, value)).unwrap_or_default();
            ledger += of(value.as_ref()) - of(self.model.get(key));
            builder.push(key, value.as_deref()).await.unwrap();
        }
        let root = builder.finish().await.unwrap().unwrap();
        let touches = batch.keys().map(|key| Key::decode(key).unwrap().only()).collect();
        let space = writer.finish().await.unwrap();
        Arc::new(Run { root, space, touches, item_bytes: 0, ledger })
    }

    /// Takes items that a damaged page took with it out of what is expected, and frees that page's
    /// subtree. The merge must have left that alone.
    pub async fn write_off(&mut self, items: Items, pages: ExtentSet) {
        self.model.retain(|key, _| !items.contains_key(key));
        self.ledger -= ledger_of(&items);
        assert!(pages.iter().all(|extent| self.rig.in_use().contains(extent)));
        self.rig.free(&pages).await;
    }

    pub fn expect(&mut self, batch: &Batch) {
        for (key, value) in batch {
            match value {
                Some(value) => self.model.insert(key.clone(), value.clone()),
                None => self.model.remove(key),
            };
        }
    }

    pub async fn update(&mut self, batch: &Batch) -> Result<()> {
        let (changes, mut writer) = (Vec::from_iter(batch.clone()), self.rig.writer(Packing::Aligned));
        let updated = update(&mut writer, self.main.root, &changes, self.settings.page_bytes).await?;
        writer.finish().await?;
        self.rig.free(&updated.freed).await;
        self.main.root = updated.root;
        self.expect(batch);
        self.ledger = ledger_of(&self.model);
        Ok(())
    }

    /// Gives the bytes that it wrote.
    pub async fn merge(&mut self, batches: &[Batch]) -> u64 {
        let mut runs = Vec::new();
        for batch in batches.iter().filter(|batch| !batch.is_empty()) {
            runs.push(self.write_run(batch).await);
            self.expect(batch);
        }
        self.merge_runs(&runs).await.unwrap()
    }

    pub async fn merge_runs(&mut self, runs: &[Arc<Run>]) -> Result<u64> {
        let Rig { env, volume, pool, .. } = &self.rig;
        let before = self.rig.in_use();
        let merged = merge(env, volume, pool.clone(), &self.main, runs, &self.settings).await?;
        let mut taken = self.rig.in_use();
        taken.remove_all(&before);
        assert_eq!(merged.space.used, taken);
        for space in runs.iter().map(|run| &run.space).chain([&merged.space.freed]) {
            self.rig.free(space).await;
        }
        assert!(self.main.middle.root.is_none() || merged.balances(&self.main, runs));
        self.main.middle = merged.middle;
        (self.main.root, self.main.lost, self.main.end) = (merged.root, merged.lost, merged.end);
        self.ledger += merged.ledger;
        self.dropped = merged.dropped;
        Ok(taken.bytes())
    }

    /// Reads the tree from the disk itself, and checks that every key is within its page's bounds.
    pub async fn survey(&self) -> Survey {
        let mut survey = Survey::default();
        let mut pending =
            Vec::from_iter(self.main.root.map(|root| (root, None, Vec::new(), None::<Vec<u8>>)));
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
        assert!(survey.damaged.is_empty() && self.main.lost.is_empty());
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
            let is_filled = page.bytes().len() as u64 >= self.settings.page_bytes / 4;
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
