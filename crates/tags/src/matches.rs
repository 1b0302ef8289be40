//! The files for which a filter holds, in inode order, in fixed memory and with no locks.
//!
//! The clauses leapfrog. All skip to the least inode that could match next, without
//! decoding or reading what they pass, and the stretch from there to the nearest horizon is then
//! settled at once. So a rare tag AND a huge one costs a list of the huge one for each rare file.
//! Those lists are fetched many at a time, since the rare tag knows where it will land: see [`Scout`].
//!
//! `not` only ever strikes files off. Where nothing else names the candidates, every inode number is one.

use std::collections::VecDeque;

use futures::future::try_join_all;
use shoal_disk::{Error, Result, Volume};
use shoal_format::filter::Condition;
use shoal_format::wire::Sources;
use shoal_format::{Filter, Ino};

use crate::clause::{Clause, Stream};
use crate::scout::Scout;

/// The steps after which a caller gets control back, with or without matches. They take some 10 ms.
/// Each counts once for every two conditions.
const TURN: u64 = 2048;
/// How many inode numbers are settled at once, when all are candidates.
const STRIDE: u64 = 4096;

/// How far a search goes, and what it may hold.
#[derive(Debug, Clone, Copy)]
pub struct Reach {
    /// It gives only inodes above this.
    pub after: Ino,
    /// No file has this number or a later one. Only a filter that isn't anchored needs to know.
    pub end: Ino,
    /// For the windows of all its ranges and prefixes.
    pub window_bytes: u64,
}

pub struct Matches {
    /// Each condition is a place in `streams`.
    filter: Filter<usize>,
    streams: Vec<Stream>,
    /// Where the candidates end, if they are all inode numbers.
    end: Option<Ino>,
    /// All below this is settled. `None` once everything is.
    from: Option<Ino>,
    /// Found, and not yet given.
    ready: VecDeque<Ino>,
    scout: Scout,
    steps: u64,
    /// Given once all that was found before it has been.
    failure: Option<Error>,
}

impl Matches {
    pub fn new(volume: &Volume, filter: Filter<Clause>, reach: Reach) -> Self {
        let mut matches = Self::at_start(volume, filter, reach);
        matches.leap();
        matches
    }

    /// For exact tags, of which `later` gives further sources, in the order of the conditions. It reads the first leaves meanwhile.
    pub async fn open(
        volume: &Volume,
        filter: Filter<Clause>,
        reach: Reach,
        later: impl Future<Output = Vec<Sources>>,
    ) -> Result<Self> {
        let mut matches = Self::at_start(volume, filter, reach);
        let Some(from) = matches.from else { return Ok(matches) };
        matches.streams.iter_mut().for_each(|stream| stream.skip_to(from));
        let filling = try_join_all(matches.streams.iter_mut().map(Stream::fill).collect::<Vec<_>>());
        let (filled, later) = futures::join!(filling, later);
        filled?;
        assert_eq!(later.len(), matches.streams.len());
        matches.streams.iter_mut().zip(later).for_each(|(stream, sources)| stream.add(sources));
        matches.leap();
        Ok(matches)
    }

    fn at_start(volume: &Volume, filter: Filter<Clause>, Reach { after, end, window_bytes }: Reach) -> Self {
        let is_swept = |clause: &&Clause| !matches!(clause.condition, Condition::Exact(_));
        let window_bytes =
            window_bytes as usize / filter.conditions().into_iter().filter(is_swept).count().max(1);
        let mut streams = Vec::new();
        let filter = filter.map(&mut |clause| {
            streams.push(Stream::new(volume, clause, window_bytes));
            streams.len() - 1
        });
        let (end, from) = ((!filter.is_anchored()).then_some(end), after.0.checked_add(1).map(Ino));
        Self {
            filter,
            streams,
            end,
            from,
            ready: VecDeque::new(),
            scout: Scout::default(),
            steps: 0,
            failure: None,
        }
    }

    /// Keeps what an earlier attempt at the same filter had worked out at length.
    pub fn inherit(&mut self, earlier: Self) {
        self.streams.iter_mut().zip(earlier.streams).for_each(|(ours, theirs)| ours.inherit(theirs));
    }

    /// Up to `most` more, ascending, and none only at the end. It gives what it has rather than wait
    /// for the disk. An error skips nothing: start anew after [`Matches::progress`].
    pub async fn next_batch(&mut self, most: usize) -> Result<Vec<Ino>> {
        loop {
            let batch = self.gather(most, || false).await?;
            if !batch.is_empty() || self.is_finished() {
                return Ok(batch);
            }
        }
    }

    /// The same, but it does wait for the disk for as long as the caller is patient. And it gives
    /// none rather than compute for long.
    pub async fn gather(&mut self, most: usize, mut is_patient: impl FnMut() -> bool) -> Result<Vec<Ino>> {
        while let Some(from) = self.from.filter(|_| self.ready.len() < most && self.failure.is_none()) {
            if !self.ready.is_empty()
                && from >= self.scout.warm
                && self.streams.iter().any(Stream::must_read)
                && !is_patient()
            {
                break;
            }
            // Set first, since a step that is dropped half way leaves the streams in no state to go on.
            self.failure = Some(Error::Volume("a search was resumed after it was abandoned".into()));
            self.failure = self.step(from, most, &mut is_patient).await.err();
            let turn = self.steps / TURN;
            self.steps += self.streams.len().div_ceil(2).max(1) as u64;
            if self.steps / TURN > turn {
                break;
            }
        }
        match &self.failure {
            Some(error) if self.ready.is_empty() => Err(error.clone()),
            _ => Ok(self.ready.drain(..most.min(self.ready.len())).collect()),
        }
    }

    /// Gives none below `least` from now on.
    pub fn skip_to(&mut self, least: Ino) {
        self.ready.retain(|ino| *ino >= least);
        if self.failure.is_none() {
            self.from = self.from.map(|from| from.max(least));
            self.leap();
        }
    }

    pub fn has_taken_long(&self) -> bool {
        self.steps >= TURN
    }

    pub fn is_finished(&self) -> bool {
        self.from.is_none() && self.ready.is_empty() && self.failure.is_none()
    }

    /// No match that is still to be given is at or below this.
    pub fn progress(&self) -> Ino {
        self.ready.front().copied().or(self.from).map_or(Ino(u64::MAX), |next| Ino(next.0 - 1))
    }

    async fn step(&mut self, from: Ino, most: usize, is_patient: &mut impl FnMut() -> bool) -> Result<()> {
        try_join_all(self.streams.iter_mut().map(Stream::fill).collect::<Vec<_>>()).await?;
        let mut to = self.streams.iter().map(Stream::horizon).min().unwrap_or(Ino(u64::MAX));
        let files = if let Some(end) = self.end {
            to = to.min(Ino(from.0.saturating_add(STRIDE).min(end.0) - 1));
            self.among(&self.filter, (from.0..=to.0).map(Ino).collect())?
        } else {
            self.files(&self.filter, to)?
        };
        let wanted = most.saturating_sub(self.ready.len() + files.len());
        if wanted > 0
            && self.streams.len() > 1
            && (self.scout.warm..Ino(u64::MAX)).contains(&to)
            && (self.ready.is_empty() || is_patient())
        {
            self.scout.read_ahead(&self.filter, &self.streams, (from, to), wanted).await;
        }
        self.scout.count(&self.streams, to, files.len());
        self.ready.extend(files);
        self.from = to.0.checked_add(1).map(Ino);
        self.leap();
        Ok(())
    }

    /// The files up to `to` for which an anchored filter holds.
    fn files(&self, filter: &Filter<usize>, to: Ino) -> Result<Vec<Ino>> {
        match filter {
            Filter::Is(stream) => self.streams[*stream].files(to),
            Filter::All(all) => {
                let anchors = (0..all.len()).filter(|&i| all[i].is_anchored());
                let lightest = anchors.min_by_key(|&i| self.weight(&all[i], to)).expect("it is anchored");
                let mut others = all.iter().enumerate().filter(|(i, _)| *i != lightest);
                others.try_fold(self.files(&all[lightest], to)?, |files, (_, other)| self.among(other, files))
            }
            Filter::Any(any) => union(any.iter().map(|filter| self.files(filter, to))),
            Filter::Not(_) => unreachable!("it is anchored"),
        }
    }

    /// Those of `files` for which a filter holds.
    fn among(&self, filter: &Filter<usize>, mut files: Vec<Ino>) -> Result<Vec<Ino>> {
        match filter {
            Filter::Is(stream) => self.streams[*stream].among(files),
            Filter::All(all) => all.iter().try_fold(files, |files, filter| self.among(filter, files)),
            Filter::Any(any) => union(any.iter().map(|filter| self.among(filter, files.clone()))),
            Filter::Not(filter) => {
                let mut struck = self.among(filter, files.clone())?.into_iter().peekable();
                files.retain(|ino| struck.next_if_eq(ino).is_none());
                Ok(files)
            }
        }
    }

    /// About how many candidates a filter has up to `to`.
    fn weight(&self, filter: &Filter<usize>, to: Ino) -> usize {
        match filter {
            Filter::Is(stream) => self.streams[*stream].weight(to),
            Filter::All(all) => all.iter().map(|filter| self.weight(filter, to)).min().unwrap_or(usize::MAX),
            Filter::Any(any) => {
                any.iter().map(|filter| self.weight(filter, to)).fold(0, usize::saturating_add)
            }
            Filter::Not(_) => usize::MAX,
        }
    }

    /// The least inode for which a filter may hold, once all streams have skipped to `from`.
    fn least(&self, filter: &Filter<usize>, from: Ino) -> Option<Ino> {
        match filter {
            Filter::Is(stream) => self.streams[*stream].least(),
            Filter::All(all) => {
                all.iter().try_fold(from, |least, filter| Some(least.max(self.least(filter, from)?)))
            }
            Filter::Any(any) => any.iter().filter_map(|filter| self.least(filter, from)).min(),
            Filter::Not(_) => Some(from),
        }
    }

    /// Moves all clauses to the least inode that they don't rule out, with no I/O.
    fn leap(&mut self) {
        let Some(from) = self.from else { return };
        self.streams.iter_mut().for_each(|stream| stream.skip_to(from));
        self.from = self.least(&self.filter, from).filter(|least| self.end.is_none_or(|end| *least < end));
        if let Some(from) = self.from {
            self.streams.iter_mut().for_each(|stream| stream.skip_to(from));
        }
    }
}

fn union(sets: impl Iterator<Item = Result<Vec<Ino>>>) -> Result<Vec<Ino>> {
    let mut all = sets.collect::<Result<Vec<_>>>()?.concat();
    all.sort();
    all.dedup();
    Ok(all)
}
