//! The durable state, and what is derived from it to answer nodes quickly.
//!
//! It is all that a node is ever told: a root that a failover could take back would let a node drop runs that it
//! still needs. Only the journal's writer has the [`Publisher`], and so nothing else can change it. A standby that answers
//! searches has a copy, to which it applies the same records.

mod feed;
mod run_index;
mod tally;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{RwLock, RwLockReadGuard};
use shoal_disk::Volume;
use shoal_env::Instant;
use shoal_format::catalog::{Catalog, SortedFile};
use shoal_format::follow::Proposal;
use shoal_format::journal::JournalPos;
use shoal_format::lock::{LeafRef, RunRef};
use shoal_format::record::{Record, Refusal};
use shoal_format::shard::MainTree;
use shoal_format::state::State;
use shoal_format::wire::View;
use shoal_format::{CommitNo, ExtentSet, KeyRange};

pub use self::feed::{Feed, Subscription};
use self::run_index::RunIndex;
use self::tally::Tally;

/// For so long after a main tree is replaced, a search that began in it can go on. Reading paths takes a few round trips.
const VIEWS_LAST: Duration = Duration::from_secs(2);

/// Clones read the same state.
#[derive(Clone)]
pub struct Reader(Arc<RwLock<Published>>);

impl Reader {
    /// Nothing is published until the guard is dropped.
    pub fn read(&self) -> RwLockReadGuard<'_, Published> {
        self.0.read()
    }
}

pub struct Publisher(Arc<RwLock<Published>>);

pub struct Published {
    pub state: State,
    /// Where the journal goes on from `state`.
    pub journal_end: JournalPos,
    /// Where the batch before that begins, once this leader has written one.
    pub last_batch: JournalPos,
    run_index: RunIndex,
    /// The main trees that were replaced lately, oldest first, and when.
    earlier_trees: VecDeque<(MainTree, Instant)>,
    /// The entries in the waiting chunks.
    pub chunk_entries: u64,
    pub tally: Tally,
    /// Gets each batch in the same moment as `state` does.
    pub batches: Feed<Arc<[Record]>>,
    /// The batches after `state` that are being written, and a feed that gets each as it joins them.
    pub proposed: VecDeque<Proposal>,
    pub proposals: Feed<Proposal>,
    /// When commits up to each number had been published, back to the oldest that awaits some work.
    arrivals: VecDeque<(CommitNo, Instant)>,
}

/// Where the items are, as of one commit.
pub struct Items {
    pub main: MainTree,
    pub upto: CommitNo,
    index: RunIndex,
}

impl Items {
    pub fn view(&self) -> View {
        View { main: self.main.version, upto: self.upto }
    }

    /// The runs that a reader of `keys` must lay over the main tree, oldest first. If the keys are in several
    /// shards, some of those may have merged a run already.
    pub fn runs(&self, keys: &KeyRange) -> impl Iterator<Item = RunRef> + use<> {
        let after = self.main.shards_of(keys).iter().map(|shard| self.main.merge_point(shard)).min();
        self.index.touching(keys, after.unwrap_or(self.upto), self.upto)
    }

    /// The first leaves that hold `keys`, up to `most`, as far as the pages in `volume`'s cache tell.
    pub fn leaves(&self, volume: &Volume, keys: &KeyRange, most: usize) -> Vec<LeafRef> {
        shoal_tree::cached_leaves(volume, self.main.shard_of(&keys.start), keys, most)
    }
}

impl Published {
    fn new(state: State, journal_end: JournalPos, now: Instant) -> Self {
        let catalog = &state.catalog;
        let run_index = RunIndex::new(catalog.main.floor)
            .with(catalog.runs.iter().map(|(number, run)| (*number, &**run)));
        let (arrivals, chunk_entries) = ([(catalog.last_commit, now)].into(), chunk_entries(catalog));
        let (earlier_trees, tally, batches, proposed, proposals) = Default::default();
        Self {
            run_index,
            earlier_trees,
            chunk_entries,
            tally,
            batches,
            proposed,
            proposals,
            arrivals,
            last_batch: journal_end,
            journal_end,
            state,
        }
    }

    /// As they are now.
    pub fn items(&self) -> Items {
        let Catalog { main, last_commit, .. } = &self.state.catalog;
        Items { main: main.clone(), upto: *last_commit, index: self.run_index.clone() }
    }

    /// In `view`, or else as they are now. `None` if the view is too old, or another leader's.
    pub fn items_in(&self, view: Option<View>) -> Option<Items> {
        let Some(view) = view else { return Some(self.items()) };
        let mut trees = self.earlier_trees.iter().map(|(main, _)| main).chain([&self.state.catalog.main]);
        let main = trees.rfind(|main| main.version == view.main).filter(|main| {
            self.run_index.reaches(main.floor) && view.upto <= self.state.catalog.last_commit
        })?;
        Some(Items { main: main.clone(), upto: view.upto, index: self.run_index.clone() })
    }

    /// How many chunks are waiting. They are the last of the catalog's files.
    pub fn chunks(&self) -> usize {
        let files = &self.state.catalog.files;
        files.len() - files.partition_point(|file| file.tier > 0)
    }

    pub fn oldest_run(&self) -> Option<Instant> {
        self.arrival(self.state.catalog.runs.front()?.0)
    }

    pub fn oldest_chunk(&self) -> Option<Instant> {
        self.arrival(self.first_chunk()?)
    }

    /// The commit of the oldest chunk that is waiting.
    pub fn first_chunk(&self) -> Option<CommitNo> {
        let files = &self.state.catalog.files;
        Some(files.get(files.len() - self.chunks())?.first)
    }

    pub fn arrival(&self, commit: CommitNo) -> Option<Instant> {
        self.arrivals.get(self.arrivals.partition_point(|(last, _)| *last < commit)).map(|(_, at)| *at)
    }

    fn apply(&mut self, record: &Record, now: Instant) -> Result<ExtentSet, Refusal> {
        if let Record::Merged { .. } = record {
            while self.earlier_trees.pop_front_if(|(_, replaced)| now - *replaced > VIEWS_LAST).is_some() {}
            self.earlier_trees.push_back((self.state.catalog.main.clone(), now));
        }
        let runs = self.state.apply(record)?;
        self.tally.count(record);
        match record {
            Record::Committed { commit, .. } => {
                self.chunk_entries += commit.chunk.as_ref().map_or(0, |chunk| chunk.segment.entries);
            }
            Record::Compacted { .. } | Record::IndexFrozen { .. } => {
                self.chunk_entries = chunk_entries(&self.state.catalog)
            }
            _ => {}
        }
        Ok(runs)
    }

    fn note_arrivals(&mut self, now: Instant) {
        let last = self.state.catalog.last_commit;
        if self.arrivals.back().is_none_or(|(noted, _)| *noted < last) {
            self.arrivals.push_back((last, now));
        }
        let oldest = self.oldest_run().into_iter().chain(self.oldest_chunk()).min().unwrap_or(now);
        self.arrivals.drain(..self.arrivals.partition_point(|(_, at)| *at < oldest));
    }
}

fn chunk_entries(catalog: &Catalog) -> u64 {
    catalog.files.iter().rev().take_while(|file| file.tier == 0).map(SortedFile::entries).sum()
}

impl Publisher {
    pub fn new(state: State, journal_end: JournalPos, now: Instant) -> Self {
        Self(Arc::new(RwLock::new(Published::new(state, journal_end, now))))
    }

    pub fn reader(&self) -> Reader {
        Reader(self.0.clone())
    }

    /// Shows a batch to the standbys, which get ready for it while it is written.
    pub fn propose(&mut self, batch: Proposal) {
        let mut published = self.0.write();
        published.proposals.send(|| batch.clone());
        published.proposed.push_back(batch);
    }

    /// Makes a durable batch known, and gives the space of the runs that each record frees. After a refusal the state is of no use.
    pub fn publish(
        &mut self,
        records: &[Record],
        journal_end: JournalPos,
        now: Instant,
    ) -> Result<Vec<ExtentSet>, Refusal> {
        let mut run_index = self.next_run_index(records);
        let mut published = self.0.write();
        // The old one is dropped once the lock is free.
        std::mem::swap(&mut published.run_index, &mut run_index);
        let runs = records.iter().map(|record| published.apply(record, now)).collect::<Result<_, _>>()?;
        published.batches.send(|| records.into());
        published.proposed.retain(|batch| batch.place.end > journal_end);
        published.note_arrivals(now);
        published.last_batch = std::mem::replace(&mut published.journal_end, journal_end);
        Ok(runs)
    }

    /// Only the journal's writer publishes, so nothing changes between this and the batch.
    fn next_run_index(&self, records: &[Record]) -> RunIndex {
        let (mut index, last_commit, merged) = {
            let Published { run_index, state, earlier_trees, .. } = &*self.0.read();
            let oldest = earlier_trees.front().map_or(&state.catalog.main, |(main, _)| main);
            (run_index.clone(), state.catalog.last_commit, oldest.floor)
        };
        // Merged runs stay indexed for as long as a view can need them.
        if records.iter().any(|record| matches!(record, Record::Merged { .. })) {
            index = index.after(merged);
        }
        let commits = records.iter().filter_map(|record| match record {
            Record::Committed { commit, .. } => Some(commit),
            _ => None,
        });
        let numbered = (last_commit.next().0..).map(CommitNo).zip(commits);
        index.with(numbered.filter_map(|(number, commit)| Some((number, commit.run.as_deref()?))))
    }
}
