//! The files that meet one condition: the sum of its entries in every body, with overrides laid on top.
//!
//! A [`Stream`] holds one decoded list of each body. Up to the first place at which one of those
//! ends, its *horizon*, it can answer for any inode with no I/O. For a range or a prefix there is
//! only one list at a time, which a [`Sweep`] makes of all the bodies.

use std::cmp::Ordering;
use std::collections::VecDeque;

use futures::future::{join_all, try_join_all};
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
        let (feed, bodies) = match condition {
            Condition::Exact(tag) => {
                let bodies = sources
                    .bodies
                    .into_iter()
                    .map(|parts| Lists::new(volume, parts, Scope::Tag(tag.clone())));
                let bodies = bodies.chain([Lists::of_entries(volume, sources.recent)]).collect();
                (Feed::Tag(tag), bodies)
            }
            many => {
                (Feed::Sweep(Box::new(Sweep::new(volume, many, sources.bodies, window_bytes))), Vec::new())
            }
        };
        Self { volume: volume.clone(), feed, bodies, overrides: overrides.into(), from: Ino(0) }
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

    /// The next few inodes that it has entries for.
    pub fn upcoming(&self, most: usize) -> Vec<Ino> {
        let entries = self.bodies.iter().flat_map(|body| body.entries().iter().take(most));
        let mut inos: Vec<Ino> = entries.map(|(ino, _)| *ino).collect();
        inos.sort();
        inos.truncate(most);
        inos
    }

    /// Where its next few lists end. That takes no decoding, and so sees much further than [`Stream::upcoming`].
    pub fn landmarks(&self, most: usize) -> Vec<Ino> {
        let mut ends: Vec<Ino> = self.bodies.iter().flat_map(|body| body.ends(most)).collect();
        ends.sort();
        ends.truncate(most);
        ends
    }

    /// Caches what asking about these sorted inodes will need. Where they all lie within a list's
    /// reach, the body is being read straight through, and its cursor reads ahead by itself.
    pub async fn warm(&self, inos: &[Ino]) {
        let Feed::Tag(tag) = &self.feed else { return };
        let reach = inos.last().map_or(0, |last| last.0 - self.from.0);
        let positions: Vec<_> = inos.iter().map(|&ino| Position::of(tag, ino).0.into()).collect();
        let leaping = self.bodies.iter().filter(|body| body.span() < reach);
        join_all(leaping.map(|body| body.warm(&positions)).collect::<Vec<_>>()).await;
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
