//! The files that have all of some tags, in inode order, in fixed memory and with no locks.
//!
//! The clauses leapfrog. All skip to the highest inode that any of them could have next, without
//! decoding or reading what they pass, and the stretch from there to the nearest horizon is then
//! settled at once. So a rare tag AND a huge one costs a list of the huge one for each rare file.
//! Those lists are fetched many at a time, since the rare tag knows where it will land.

use std::collections::VecDeque;

use futures::future::{join_all, try_join_all};
use shoal_disk::{Error, Result, Volume};
use shoal_format::Ino;

use crate::clause::{Clause, Stream};

/// For how many of the leading clause's files the others are read ahead.
const LOOK_AHEAD: usize = 64;

pub struct Matches {
    streams: Vec<Stream>,
    /// All below this is settled. `None` once everything is.
    from: Option<Ino>,
    /// Found, and not yet given.
    ready: VecDeque<Ino>,
    /// Leaves are cached for the leading clause's files up to here.
    warm: Ino,
    /// Given once all that was found before it has been.
    failure: Option<Error>,
}

impl Matches {
    /// The matches above `after`. With no clauses there are none.
    pub fn new(volume: &Volume, clauses: Vec<Clause>, after: Ino) -> Self {
        let streams = clauses.into_iter().map(|clause| Stream::new(volume, clause)).collect();
        let from = after.0.checked_add(1).map(Ino);
        let mut matches = Self { streams, from, ready: VecDeque::new(), warm: after, failure: None };
        matches.leap();
        matches
    }

    /// Up to `most` more, ascending, and none only at the end. It gives what it has rather than wait
    /// for the disk. An error skips nothing: start anew after [`Matches::progress`].
    pub async fn next_batch(&mut self, most: usize) -> Result<Vec<Ino>> {
        self.gather(most, || false).await
    }

    /// The same, but it does wait for the disk for as long as the caller is patient.
    pub async fn gather(&mut self, most: usize, mut is_patient: impl FnMut() -> bool) -> Result<Vec<Ino>> {
        while let Some(from) = self.from.filter(|_| self.ready.len() < most && self.failure.is_none()) {
            if from > self.warm && self.streams.iter().any(Stream::must_read) {
                if !self.ready.is_empty() && !is_patient() {
                    break;
                }
                self.read_ahead().await;
            }
            // Set first, since a step that is dropped half way leaves the streams in no state to go on.
            self.failure = Some(Error::Volume("a search was resumed after it was abandoned".into()));
            self.failure = self.step().await.err();
        }
        match &self.failure {
            Some(error) if self.ready.is_empty() => Err(error.clone()),
            _ => Ok(self.ready.drain(..most.min(self.ready.len())).collect()),
        }
    }

    pub fn is_finished(&self) -> bool {
        self.from.is_none() && self.ready.is_empty() && self.failure.is_none()
    }

    /// No match that is still to be given is at or below this.
    pub fn progress(&self) -> Ino {
        self.ready.front().copied().or(self.from).map_or(Ino(u64::MAX), |next| Ino(next.0 - 1))
    }

    async fn step(&mut self) -> Result<()> {
        try_join_all(self.streams.iter_mut().map(Stream::fill).collect::<Vec<_>>()).await?;
        let to = self.streams.iter().map(Stream::horizon).min().expect("with no clauses it is finished");
        let lightest = (0..self.streams.len()).min_by_key(|&i| self.streams[i].weight(to)).expect("likewise");
        let mut files = self.streams[lightest].files(to)?;
        for (_, stream) in self.streams.iter().enumerate().filter(|(i, _)| *i != lightest) {
            files = stream.among(files)?;
        }
        self.ready.extend(files);
        self.from = to.0.checked_add(1).map(Ino);
        self.leap();
        Ok(())
    }

    /// Moves all clauses to the least inode that none of them rules out, with no I/O.
    fn leap(&mut self) {
        let Some(from) = self.from else { return };
        self.streams.iter_mut().for_each(|stream| stream.skip_to(from));
        let leasts: Option<Vec<Ino>> = self.streams.iter().map(Stream::least).collect();
        self.from = leasts.into_iter().flatten().max();
        if let Some(from) = self.from {
            self.streams.iter_mut().for_each(|stream| stream.skip_to(from));
        }
    }

    async fn read_ahead(&mut self) {
        let ready = self.streams.iter().filter(|stream| !stream.must_read());
        let sparsest =
            ready.map(|stream| stream.upcoming(LOOK_AHEAD)).max_by_key(|inos| inos.last().copied());
        let Some(inos @ [.., last]) = sparsest.as_deref() else { return };
        self.warm = *last;
        let behind = self.streams.iter().filter(|stream| stream.must_read());
        join_all(behind.map(|stream| stream.warm(inos)).collect::<Vec<_>>()).await;
    }
}
