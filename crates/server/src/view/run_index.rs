//! Which runs touch which keys, so that a reader consults only those, whatever the backlog.
//!
//! It is a short list of immutable sorted tables, each for a stretch of commits. A batch of commits
//! adds a table, and neighbours of like size are joined. So the next index is built, and the present
//! one read, with no lock held; and a table is dropped whole, some time after its last run is merged.
//!
//! A key that is changed again and again, as a directory's inode or a stamp is, would still make its
//! readers pay for the whole backlog. So of the runs that touch just one key, only the newest counts.

use std::collections::BTreeMap;
use std::sync::Arc;

use shoal_format::key::range;
use shoal_format::lock::RunRef;
use shoal_format::record::Run;
use shoal_format::{CommitNo, Ino, KeyRange};

/// Tables are not joined beyond this many ranges, which keeps each join to a few milliseconds.
const MAX_TABLE: usize = 32 << 10;
/// A search passes over this many ranges at once, if none of them reaches the keys sought.
const STRETCH: usize = 16;

/// Cheap to clone.
#[derive(Clone)]
pub struct RunIndex {
    /// Oldest first.
    tables: Arc<[Arc<Table>]>,
    /// Every run after this commit is here.
    floor: CommitNo,
}

struct Table {
    /// By their first keys.
    touches: Vec<RunRef>,
    /// The inode at which each stretch of those starts. A search through these stays in the processor's cache.
    starts: Vec<Ino>,
    /// For each stretch of those, the place of the one that ends last: within it, and up to its end.
    furthest: Vec<(usize, usize)>,
    last: CommitNo,
}

impl Table {
    fn new(mut touches: Vec<RunRef>) -> Self {
        // Stable, and so quick to join two that are sorted already.
        touches.sort_by(|a, b| a.range.start.cmp(&b.range.start).then(b.commit.cmp(&a.commit)));
        let (mut furthest, mut so_far) = (Vec::new(), 0);
        for first in (0..touches.len()).step_by(STRETCH) {
            let end_of = |place: &usize| &touches[*place].range.end;
            let within = (first..touches.len().min(first + STRETCH)).max_by_key(end_of).unwrap_or(first);
            so_far = std::cmp::max_by_key(so_far, within, end_of);
            furthest.push((within, so_far));
        }
        let starts = touches.iter().step_by(STRETCH).map(|touch| touch.range.start.ino).collect();
        Self {
            starts,
            last: touches.iter().map(|touch| touch.commit).max().unwrap_or_default(),
            touches,
            furthest,
        }
    }

    fn overlapping<'a>(&'a self, keys: &'a KeyRange) -> impl Iterator<Item = &'a RunRef> {
        let low = self.starts.partition_point(|ino| *ino < keys.end.ino).saturating_sub(1) * STRETCH;
        let high = self.touches.len().min(self.starts.partition_point(|ino| *ino <= keys.end.ino) * STRETCH);
        let in_time = low + self.touches[low..high].partition_point(|touch| touch.range.start < keys.end);
        let starts_in_time = &self.touches[..in_time];
        let reaches = |place: usize| self.touches[place].range.end > keys.start;
        (starts_in_time.chunks(STRETCH).zip(&self.furthest).rev())
            .take_while(move |(_, (_, so_far))| reaches(*so_far))
            .filter(move |(_, (within, _))| reaches(*within))
            .flat_map(|(stretch, _)| stretch.iter().filter(|touch| touch.range.end > keys.start))
    }
}

impl RunIndex {
    pub fn new(floor: CommitNo) -> Self {
        Self { tables: Arc::default(), floor }
    }

    /// With these runs, which are later than all that it has.
    #[must_use]
    pub fn with<'a>(&self, runs: impl Iterator<Item = (CommitNo, &'a Run)>) -> Self {
        let mut tables = self.tables.to_vec();
        let mut runs = runs.peekable();
        while runs.peek().is_some() {
            let mut touches = Vec::new();
            while let Some((commit, run)) = runs.next_if(|_| touches.len() < MAX_TABLE) {
                touches.extend(run.touches.iter().map(|touch| RunRef {
                    commit,
                    root: run.root,
                    range: touch.keys.clone(),
                }));
            }
            while let Some(older) = tables.pop_if(|older| {
                older.touches.len() <= 2 * touches.len() && older.touches.len() + touches.len() <= MAX_TABLE
            }) {
                touches.extend_from_slice(&older.touches);
            }
            tables.extend((!touches.is_empty()).then(|| Arc::new(Table::new(touches))));
        }
        Self { tables: tables.into(), floor: self.floor }
    }

    /// Without the tables that have no run after `through`.
    #[must_use]
    pub fn after(&self, through: CommitNo) -> Self {
        let (old, kept) = self.tables.split_at(self.tables.partition_point(|table| table.last <= through));
        Self { tables: kept.into(), floor: old.last().map_or(self.floor, |table| table.last) }
    }

    /// Whether [`RunIndex::touching`] can answer for a main tree that holds commits up to `after`.
    pub fn reaches(&self, after: CommitNo) -> bool {
        after >= self.floor
    }

    /// The runs of commits after `after` and up to `upto` that touch `keys`, oldest first.
    pub fn touching(
        &self,
        keys: &KeyRange,
        after: CommitNo,
        upto: CommitNo,
    ) -> impl Iterator<Item = RunRef> + use<> {
        debug_assert!(self.reaches(after));
        let touches =
            self.tables.iter().filter(|table| table.last > after).flat_map(|table| table.overlapping(keys));
        let mut found: BTreeMap<CommitNo, RunRef> = BTreeMap::new();
        let (mut singles, wider): (Vec<_>, Vec<_>) = touches
            .filter(|touch| after < touch.commit && touch.commit <= upto)
            .partition(|touch| range::is_single(&touch.range));
        singles.sort_by(|a, b| a.range.start.cmp(&b.range.start).then(b.commit.cmp(&a.commit)));
        singles.dedup_by(|older, newer| older.range.start == newer.range.start);
        for touch in singles.into_iter().chain(wider) {
            let part = range::clip(&touch.range, keys);
            let run = found.entry(touch.commit).or_insert_with(|| RunRef { range: part.clone(), ..*touch });
            run.range = part.start.min(run.range.start.clone())..part.end.max(run.range.end.clone());
        }
        found.into_values()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use shoal_format::{DiskAddr, Key, Ptr, Slot, record};

    use super::*;

    fn run(bounds: &std::collections::BTreeSet<u64>) -> Run {
        let bounds: Vec<u64> = bounds.iter().copied().collect();
        run_of(bounds.chunks_exact(2).map(|pair| range::inodes(Ino(pair[0])..Ino(pair[1]))))
    }

    fn run_of(ranges: impl IntoIterator<Item = KeyRange>) -> Run {
        let touch = |keys| record::Touch { keys, bytes: 0, ledger: Default::default() };
        let touches = ranges.into_iter().map(touch).collect();
        Run {
            root: Ptr { addr: DiskAddr(0), len: 1, front: 0, has_parity: false, sum: 0 },
            touches,
            space: Default::default(),
        }
    }

    #[test]
    fn of_the_runs_that_touch_one_key_alone_it_names_the_newest() {
        let (inode, stamp) = (Key::inode(Ino(5)), |slot| Key::stamp(Ino(5), Slot(slot)));
        let touches = [
            inode.only(),
            stamp(1).only(),
            range::body(Ino(5)),
            stamp(2).only(),
            stamp(1).only(),
            inode.only(),
        ];
        let runs = touches.map(|keys| run_of([keys]));
        let index = RunIndex::new(CommitNo(0)).with((1..).map(CommitNo).zip(&runs));
        let named = |keys, upto| {
            Vec::from_iter(index.touching(&keys, CommitNo(0), CommitNo(upto)).map(|run| run.commit.0))
        };
        assert_eq!(named(range::whole(Ino(5)), 6), [3, 4, 5, 6]);
        assert_eq!(named(inode.only(), 5), [1, 3]);
        assert_eq!(named(stamp(1).only(), 4), [2, 3]);
    }

    proptest! {
        #[test]
        fn it_names_exactly_the_runs_that_touch(
            runs in prop::collection::vec(prop::collection::btree_set(0..400u64, 2..60), 1..80),
            (batch, after, start, len) in (1..9usize, 0..40u64, 0..400u64, 1..8u64),
        ) {
            let runs: Vec<_> = (1..).map(CommitNo).zip(runs.iter().map(run)).collect();
            let add = |index: RunIndex, batch: &[(CommitNo, Run)]| index.with(batch.iter().map(|(n, run)| (*n, run)));
            let index = runs.chunks(batch).fold(RunIndex::new(CommitNo(0)), add).after(CommitNo(after));
            let keys = range::inodes(Ino(start)..Ino(start + len));

            let expected = runs.iter().filter(|(number, _)| (after + 1..=60).contains(&number.0)).filter_map(|(number, run)| {
                let mut parts = run.touches.iter().map(|touch| &touch.keys).filter(|touch| range::overlap(touch, &keys));
                let first = parts.next()?;
                Some((*number, range::clip(&(first.start.clone()..parts.next_back().unwrap_or(first).end.clone()), &keys)))
            });
            let found = index.touching(&keys, CommitNo(after), CommitNo(60)).map(|run| (run.commit, run.range));
            prop_assert_eq!(found.collect::<Vec<_>>(), expected.collect::<Vec<_>>());
        }
    }
}
