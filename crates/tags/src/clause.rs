//! The files that meet one condition: the sum of its entries in every body, with overrides laid on top.
//!
//! A [`Stream`] holds one decoded list of each body. Up to the first place at which one of those
//! ends, its *horizon*, it can answer for any inode with no I/O. For a range or a prefix there is
//! only one list at a time, which a [`Sweep`] makes of all the bodies.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::ops::RangeInclusive;

use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use shoal_disk::{Result, Volume};
use shoal_format::catalog::Position;
use shoal_format::filter::Condition;
use shoal_format::postings::Posting;
use shoal_format::tag::Change;
use shoal_format::wire::Sources;
use shoal_format::{Ino, Malformed, Tag};

use crate::lists::{Lists, Scope};
use crate::sweep::Sweep;

/// A condition, and where its entries are.
#[derive(Debug, Clone)]
pub struct Clause {
    pub condition: Condition,
    pub sources: Sources,
    /// Sorted. Whether each of these files meets it, whatever the index says.
    pub overrides: Vec<(Ino, bool)>,
}

pub struct Stream {
    volume: Volume,
    feed: Feed,
    bodies: Vec<Lists>,
    overrides: VecDeque<(Ino, bool)>,
    /// All below this is passed.
    from: Ino,
}

/// Where the next lists come from.
enum Feed {
    Tag(Tag),
    Sweep(Box<Sweep>),
    Ended,
}

impl Stream {
    pub fn new(
        volume: &Volume,
        Clause { condition, sources, overrides }: Clause,
        window_bytes: usize,
    ) -> Self {
        let (feed, sources) = match condition {
            Condition::Exact(tag) => (Feed::Tag(tag), Some(sources)),
            many => (Feed::Sweep(Box::new(Sweep::new(volume, many, sources.bodies, window_bytes))), None),
        };
        let mut stream = Self {
            volume: volume.clone(),
            feed,
            bodies: Vec::new(),
            overrides: overrides.into(),
            from: Ino(0),
        };
        sources.into_iter().for_each(|sources| stream.add(sources));
        stream
    }

    /// Takes more entries of an exact tag. [`Stream::skip_to`] must follow, unless nothing is passed yet.
    pub fn add(&mut self, Sources { bodies, recent, .. }: Sources) {
        let Feed::Tag(tag) = &self.feed else { unreachable!("a sweep has all its sources from the start") };
        let bodies = bodies.into_iter().map(|parts| Lists::new(&self.volume, parts, Scope::Tag(tag.clone())));
        self.bodies.extend(bodies.chain([Lists::of_entries(&self.volume, recent)]));
    }

    /// Takes over what a stream of the same condition had swept, from an earlier snapshot.
    pub fn inherit(&mut self, earlier: Self) {
        if let (Feed::Sweep(ours), Feed::Sweep(theirs)) = (&mut self.feed, earlier.feed) {
            ours.window = theirs.window;
        }
    }

    /// Passes all below `from`, with no I/O.
    pub fn skip_to(&mut self, from: Ino) {
        self.from = from;
        self.bodies.iter_mut().for_each(|body| body.pass(count_below(body.entries(), from)));
        self.bodies.retain(|body| !body.is_finished());
        while self.overrides.pop_front_if(|(ino, _)| *ino < from).is_some() {}
    }

    /// The least inode that may still meet it, for all that is known. `None` if none can.
    pub fn least(&self) -> Option<Ino> {
        let heads = self.bodies.iter().map(|body| body.entries().first().map_or(self.from, |(ino, _)| *ino));
        let unswept = (self.bodies.is_empty() && matches!(self.feed, Feed::Sweep(_))).then_some(self.from);
        heads.chain(unswept).chain(self.overrides.front().map(|(ino, _)| *ino)).min()
    }

    /// Whether [`Stream::fill`] has to go to another leaf.
    pub fn must_read(&self) -> bool {
        let mut spent = self.bodies.iter().filter(|body| body.entries().is_empty());
        match &self.feed {
            Feed::Tag(tag) => spent.any(|body| !body.is_near(&Position::of(tag, self.from).0)),
            Feed::Sweep(sweep) => self.bodies.is_empty() && !sweep.is_near(self.from),
            Feed::Ended => false,
        }
    }

    /// Gives each body whose list is used up its next one, all at once.
    pub async fn fill(&mut self) -> Result<()> {
        match &mut self.feed {
            Feed::Tag(tag) => {
                let position = Position::of(tag, self.from);
                let spent = self.bodies.iter_mut().filter(|body| body.entries().is_empty());
                try_join_all(spent.map(|body| body.seek(&position.0)).collect::<Vec<_>>()).await?;
                self.bodies.retain(|body| !body.is_finished());
            }
            Feed::Sweep(sweep) if self.bodies.is_empty() => match sweep.files(self.from).await? {
                none if none.is_empty() => self.feed = Feed::Ended,
                list => self.bodies.push(Lists::of_entries(&self.volume, list)),
            },
            Feed::Sweep(_) | Feed::Ended => {}
        }
        Ok(())
    }

    /// About how far its next `count` entries reach, and how many it is known to have. Only once it is filled.
    pub fn reach(&self, count: usize) -> (Ino, usize) {
        let (mut lengths, mut known) = (Vec::new(), Ino(u64::MAX));
        for body in &self.bodies {
            if body.lengths(&mut lengths) || matches!(self.feed, Feed::Sweep(_)) {
                known = lengths.last().map_or(known, |(last, _)| known.min(*last));
            }
        }
        lengths.sort_unstable();
        let mut entries = 0;
        for (last, length) in lengths.into_iter().take_while(|(last, _)| *last <= known) {
            entries += length;
            if entries >= count {
                return (last, entries);
            }
        }
        // What lies in further leaves is taken to be as dense.
        let first = self.least().unwrap_or(self.from).min(known);
        let further = match self.feed {
            Feed::Tag(_) => {
                u128::from(known.0 - first.0) * (count - entries) as u128 / entries.max(1) as u128
            }
            _ => 0,
        };
        (Ino(known.0.saturating_add(further.try_into().unwrap_or(u64::MAX))), entries)
    }

    /// Shows `see` each body's next entries up to `to`, but not many more than `most`. Only once it is filled.
    pub async fn preview(&self, to: Ino, most: usize, see: impl FnMut(&[Posting])) {
        let see = &Mutex::new(see);
        let previews = self.bodies.iter().map(|body| body.preview(to, most, |entries| see.lock()(entries)));
        join_all(previews.collect::<Vec<_>>()).await;
    }

    /// Caches, all at once, the first `most` leaves that asking about these stretches will need. They are sorted and
    /// apart. Gives the first inode that this leaves out, if any.
    pub async fn warm(&self, stretches: &[RangeInclusive<Ino>], most: usize) -> Option<Ino> {
        let Feed::Tag(tag) = &self.feed else { return None };
        let key = |ino: &Ino| Position::of(tag, *ino).0.into();
        let ranges: Vec<_> = stretches.iter().map(|it| key(it.start())..=key(it.end())).collect();
        let leaves = self.bodies.iter().map(|body| body.leaves_over(&ranges, most + 1));
        let mut leaves = join_all(leaves.collect::<Vec<_>>()).await.concat();
        leaves.sort_unstable();
        let ptrs: Vec<_> = leaves.iter().take(most).map(|(_, leaf)| *leaf).collect();
        let _ = shoal_tree::fetch_pages(&self.volume, &ptrs).await;
        // A bound between leaves is any bytes after the tag's.
        let bytes = leaves.get(most)?.0.iter().skip(tag.as_bytes().len()).chain([&0; 8]).take(8);
        Some(Ino(bytes.fold(0, |ino, byte| ino << 8 | u64::from(*byte))))
    }

    /// Only once it is filled.
    pub fn horizon(&self) -> Ino {
        let ends = self.bodies.iter().filter_map(|body| body.entries().last());
        ends.map(|(ino, _)| *ino).min().unwrap_or(Ino(u64::MAX))
    }

    /// How many entries it has up to `to`, which is within the horizon.
    pub fn weight(&self, to: Ino) -> usize {
        self.bodies.iter().map(|body| up_to(body.entries(), to).len()).sum()
    }

    /// The files that meet it, up to `to`, which is within the horizon.
    pub fn files(&self, to: Ino) -> Result<Vec<Ino>> {
        let mut entries =
            self.bodies.iter().map(|body| up_to(body.entries(), to)).collect::<Vec<_>>().concat();
        let mut files = files_of(&mut entries)?;
        if self.overrides.front().is_some_and(|(ino, _)| *ino <= to) {
            files.retain(|&ino| self.overridden(ino).is_none());
            let overrides = self.overrides.iter().take_while(|(ino, _)| *ino <= to);
            files.extend(overrides.filter(|(_, has)| *has).map(|(ino, _)| *ino));
            files.sort();
        }
        Ok(files)
    }

    /// Those of `files`, which are sorted and within the horizon, that meet it.
    pub fn among(&self, files: Vec<Ino>) -> Result<Vec<Ino>> {
        let mut sums = vec![0; files.len()];
        for body in &self.bodies {
            // Each side leaps to the other, so stretches that they don't share cost next to nothing.
            let (mut entries, mut at) = (body.entries(), 0);
            while let ([(next, change), later @ ..], Some(&ino)) = (entries, files.get(at)) {
                match ino.cmp(next) {
                    Ordering::Less => at += gallop(&files[at..], |ino| ino < next),
                    Ordering::Greater => entries = &entries[count_below(entries, ino)..],
                    Ordering::Equal => {
                        sums[at] += change.weight();
                        (entries, at) = (later, at + 1);
                    }
                }
            }
        }
        let (mut kept, has_overrides) = (Vec::new(), !self.overrides.is_empty());
        for (ino, sum) in files.into_iter().zip(sums) {
            if has_overrides.then(|| self.overridden(ino)).flatten().unwrap_or(is_set(sum)?) {
                kept.push(ino);
            }
        }
        Ok(kept)
    }

    fn overridden(&self, ino: Ino) -> Option<bool> {
        self.overrides.binary_search_by_key(&ino, |(ino, _)| *ino).ok().map(|at| self.overrides[at].1)
    }
}

/// The files that have a tag, given all their entries for it, in any order.
pub fn files_of(entries: &mut [Posting]) -> Result<Vec<Ino>> {
    // Nearly always, a stretch of inodes has its entries in one body, and none was removed.
    if entries.is_sorted_by(|a, b| a.0 < b.0) && entries.iter().all(|entry| entry.1 == Change::Added) {
        return Ok(entries.iter().map(|(ino, _)| *ino).collect());
    }
    entries.sort_by_key(|(ino, _)| *ino);
    let mut files = Vec::with_capacity(entries.len());
    for same in entries.chunk_by(|a, b| a.0 == b.0) {
        if is_set(same.iter().map(|(_, change)| change.weight()).sum())? {
            files.push(same[0].0);
        }
    }
    Ok(files)
}

/// Whether a file has a tag, given the sum of all its entries for it.
fn is_set(sum: i64) -> Result<bool, Malformed> {
    match sum {
        0 | 1 => Ok(sum == 1),
        _ => Err(Malformed("tag index: a file's entries for a tag come to neither one nor none")),
    }
}

fn count_below(entries: &[Posting], ino: Ino) -> usize {
    gallop(entries, |entry| entry.0 < ino)
}

/// A partition point that costs little when it is near the start.
fn gallop<T>(sorted: &[T], is_before: impl Fn(&T) -> bool) -> usize {
    let mut reach = 1;
    while reach < sorted.len() && is_before(&sorted[reach - 1]) {
        reach *= 4;
    }
    reach / 4 + sorted[reach / 4..reach.min(sorted.len())].partition_point(is_before)
}

pub fn up_to(entries: &[Posting], to: Ino) -> &[Posting] {
    &entries[..entries.partition_point(|entry| entry.0 <= to)]
}
