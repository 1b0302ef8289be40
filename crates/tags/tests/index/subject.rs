//! An index in a real catalog, kept as the server keeps it, beside what it should hold.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rand::RngExt;
use rand::rngs::SmallRng;
use shoal_disk::{Packing, Result};
use shoal_format::catalog::{Catalog, space_of};
use shoal_format::filter::Condition;
use shoal_format::record::{Chunk, Commit, Record, Slice, Turnover};
use shoal_format::tag::Change;
use shoal_format::wire::{Sought, Sources};
use shoal_format::{ExtentSet, Filter, Incarnation, Ino, Ledger, Settings, Tag};
use shoal_tags::{Clause, Matches, Reach, compact_slice, cut_front, entries_of, parts_for, write_chunk};

use crate::rig::Rig;

pub fn tag(text: &str) -> Tag {
    Tag::parse(text.as_bytes()).unwrap()
}

pub struct Subject {
    pub rig: Rig,
    pub settings: Settings,
    pub catalog: Catalog,
    pub model: BTreeMap<Tag, BTreeSet<Ino>>,
}

impl Subject {
    /// Where the candidates of a filter with no anchor end.
    pub const END: Ino = Ino(9000);

    pub async fn new(settings: Settings) -> Self {
        Self { rig: Rig::new().await, settings, catalog: Catalog::default(), model: BTreeMap::new() }
    }

    /// One commit that adds each of these pairs, or removes it if it is there.
    pub async fn toggle(&mut self, pairs: impl IntoIterator<Item = (Tag, u64)>) {
        let toggle = |(tag, ino): (Tag, u64)| {
            let files = self.model.entry(tag.clone()).or_default();
            let added = !files.remove(&Ino(ino)) && files.insert(Ino(ino));
            (tag, Ino(ino), if added { Change::Added } else { Change::Removed })
        };
        let entries: Vec<_> = BTreeSet::from_iter(pairs).into_iter().map(toggle).collect();
        self.commit(&entries).await;
    }

    pub async fn commit(&mut self, entries: &[(Tag, Ino, Change)]) {
        let mut writer = self.rig.writer(Packing::Tight);
        let written = write_chunk(&mut writer, entries, &self.settings).await.unwrap();
        let removals = entries.iter().filter(|entry| entry.2 == Change::Removed).count();
        assert_eq!((written.entries, written.removals), (entries.len() as u64, removals as u64));
        let ledger = written.ledger;
        let chunk = Some(Chunk { segment: written.into_segment(writer.finish().await.unwrap()), ledger });
        let (data, freed) = Default::default();
        let commit = Commit { counter: 0, run: None, chunk, data, freed, inodes: 0, sums: None };
        self.catalog.apply(&Record::Committed { by: Incarnation(1), commit }, None);
    }

    /// One slice of compacting the files at these places, or of the unfinished one at the first.
    /// What it frees is overwritten at once. Gives whether the compaction is finished.
    pub async fn slice(&mut self, places: Range<usize>) -> Result<bool> {
        let files: Vec<_> = self.catalog.files.range(places).collect();
        let (inputs, unmoved, last): (Vec<_>, Ledger, _) = match files[0] {
            file if file.is_unfinished() => (file.inputs.clone(), file.unmoved, file.last),
            _ => {
                let bodies = files.iter().map(|file| file.body.clone()).collect();
                (bodies, files.iter().map(|file| file.ledger).sum(), files[files.len() - 1].last)
            }
        };
        let sliced = compact_slice(&self.rig.volume, self.rig.pool.clone(), &inputs, &self.settings).await?;
        let is_finished = sliced.resume.is_none();
        assert!(!is_finished || sliced.moved == unmoved);

        let mut freed = self.space();
        let slice = Slice {
            first: files[0].first,
            last,
            output: sliced.output,
            resume: sliced.resume,
            moved: sliced.moved,
        };
        let mut after = self.catalog.clone();
        after.apply(&Record::Compacted { slice: slice.clone(), space: Turnover::default() }, None);
        freed.remove_all(&space_of(after.files.iter().flat_map(|file| file.segments())));
        // The catalog must accept every slice that is right.
        let space = Turnover::from_pool(space_of(&slice.output), freed.clone());
        self.catalog.judge(&Record::Compacted { slice, space }).unwrap();
        self.catalog = after;
        self.rig.free(&freed).await;
        assert_eq!(self.space(), self.rig.in_use());
        Ok(is_finished)
    }

    /// One slice of any compaction that could begin, or go on.
    pub async fn any_slice(&mut self, rng: &mut SmallRng) {
        let start = rng.random_range(0..self.catalog.files.len());
        let idle = self.catalog.files.range(start..).take_while(|file| !file.is_unfinished()).count();
        self.slice(start..start + rng.random_range(1..=idle.max(1))).await.unwrap();
    }

    /// Cuts every input that gains by it, and gives how many did. What that frees is overwritten at once.
    pub async fn cut_all(&mut self) -> usize {
        let inputs =
            self.catalog.files.iter().flat_map(|file| &file.inputs).filter_map(|input| input.first());
        let (rig, mut cuts) = (&self.rig, 0);
        for old in Vec::from_iter(inputs.cloned()) {
            let cut = cut_front(&rig.volume, rig.pool.clone(), &old, self.settings.page_bytes).await.unwrap();
            if let Some(segment) = cut {
                let (mut used, mut freed) = (segment.space.clone(), old.space.clone());
                used.remove_all(&old.space);
                freed.remove_all(&segment.space);
                let record = Record::SegmentCut {
                    root: old.part.root,
                    segment,
                    space: Turnover::from_pool(used, freed),
                };
                self.catalog.judge(&record).unwrap();
                self.catalog.apply(&record, None);
                cuts += 1;
            }
            let mut unused = rig.in_use();
            unused.remove_all(&self.space());
            rig.free(&unused).await;
        }
        cuts
    }

    pub async fn compact_all(&mut self) {
        while let Some(place) = self.catalog.files.iter().position(|file| file.is_unfinished()) {
            self.slice(place..place + 1).await.unwrap();
        }
        while !self.catalog.files.is_empty() && !self.slice(0..self.catalog.files.len()).await.unwrap() {}
    }

    pub fn space(&self) -> ExtentSet {
        self.catalog
            .files
            .iter()
            .flat_map(|file| file.segments())
            .flat_map(|segment| segment.space.iter())
            .collect()
    }

    /// As from a snapshot, for which the server reads up to `limit` entries of the newest chunks itself.
    pub async fn sources(&self, sought: &Sought, limit: usize) -> Sources {
        let files = &self.catalog.files;
        let older = files.len() - files.iter().rev().take_while(|file| file.tier == 0).count();
        let chunks: Vec<_> = files.range(older..).flat_map(|file| parts_for(&file.body, sought)).collect();
        let recent = match sought {
            Sought::Tag(tag) => entries_of(&self.rig.volume, &chunks, tag, limit).await.unwrap(),
            Sought::Stretch(_) => None,
        };
        assert!(recent.as_ref().is_none_or(|recent| recent.len() <= limit));
        let files = files.range(..if recent.is_some() { older } else { files.len() });
        let bodies = files.flat_map(|file| file.bodies()).map(|body| parts_for(body, sought)).collect();
        Sources { bodies, recent: recent.unwrap_or_default(), ..Sources::default() }
    }

    pub async fn clause(&self, condition: &Condition, limit: usize) -> Clause {
        let sources = self.sources(&condition.sought(), limit).await;
        Clause { condition: condition.clone(), sources, overrides: Vec::new() }
    }

    pub async fn search(&self, tags: &[&Tag], after: Ino) -> Matches {
        self.query(Filter::tags(tags.iter().copied().cloned()), after, 100).await
    }

    pub async fn query(&self, filter: Filter, after: Ino, limit: usize) -> Matches {
        let mut clauses = Vec::new();
        for condition in filter.conditions() {
            clauses.push(self.clause(condition, limit).await);
        }
        let reach = Reach { after, end: Self::END, window_bytes: self.settings.search_window_bytes };
        Matches::new(&self.rig.volume, filter.map(&mut |_| clauses.remove(0)), reach)
    }
}

pub async fn drain(mut matches: Matches, most: usize) -> Result<Vec<Ino>> {
    let mut all = Vec::new();
    loop {
        let before = matches.progress();
        let batch = matches.next_batch(most).await?;
        let Some(&last) = batch.last() else { return Ok(all) };
        assert!(batch.len() <= most && before < batch[0] && last <= matches.progress());
        all.extend(batch);
    }
}
