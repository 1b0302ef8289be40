//! Fetches at once what a series of calls will need, where each would otherwise wait for a round trip of its own.
//!
//! No lock can be had in advance for a name that nobody can foresee. But a program that makes many files knows their
//! names, and one that looks at each file in a listing has been given them by us.
//!
//! All that is done here is to run the reading half of those calls early. So it can change no answer.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shoal_env::{Instant, Lane, Mark, Outbox};
use shoal_format::item::Entry;
use shoal_format::lock::Intent;
use shoal_format::{Ino, Key};

use crate::Node;
use crate::ops::File;
use crate::ops::names::{entry, vacancy};
use crate::ops::paths::names_in;
use crate::state::{Core, State};
use crate::txn::{Effect, Step, Txn, Urgency};

/// How far ahead of a program's lookups we go. We ask for half of that at a time.
const AHEAD: usize = 128;
/// So many of a listing's names have had to wait before we believe that the rest will be looked up too.
const MISSES: u32 = 4;
/// `du` and `find` list a directory of up to 10,000 names whole, and then go through it in that order.
const REMEMBERED: usize = 10_000;

/// The names that were listed last.
#[derive(Default)]
pub struct Listed {
    dir: Ino,
    /// In order.
    names: VecDeque<Vec<u8>>,
    misses: u32,
    /// The last name that has been asked for.
    asked: Vec<u8>,
}

impl Listed {
    pub fn note(&mut self, dir: Ino, after: Option<&[u8]>, names: &[(Vec<u8>, Entry)]) {
        match after.filter(|_| dir == self.dir) {
            Some(after) => self.names.truncate(self.names.partition_point(|name| **name <= *after)),
            None => *self = Self { dir, ..Self::default() },
        }
        self.names.extend(names.iter().rev().take(REMEMBERED).rev().map(|(name, _)| name.clone()));
        self.names.drain(..self.names.len().saturating_sub(REMEMBERED));
    }

    /// The names to ask for, now that this one has been looked up. Files that lie side by side, so that looking
    /// them up `is_a_walk`, are left to `locks::wishes`, which takes hundreds with one lock.
    fn after(&mut self, name: &Key, has_waited: bool, is_a_walk: bool) -> Option<Vec<Vec<u8>>> {
        if name.ino != self.dir || self.misses < MISSES && !has_waited {
            return None;
        }
        let next = 1 + self.names.binary_search_by(|listed| listed[..].cmp(&name.rest)).ok()?;
        if self.misses < MISSES {
            self.misses = if is_a_walk { 0 } else { self.misses + 1 };
        }
        let first = next.max(self.names.partition_point(|listed| *listed <= self.asked));
        if self.misses < MISSES || first - next > AHEAD / 2 {
            return None;
        }
        let names = Vec::from_iter(self.names.range(first..).take(next + AHEAD - first).cloned());
        self.asked.clone_from(names.last()?);
        Some(names)
    }
}

impl State {
    /// If a program is going through a listing, fetches the files that it will come to next.
    pub(crate) fn look_ahead_of(&mut self, name: &Key, has_waited: bool, now: Instant) {
        let Some(names) = self.listed.after(name, has_waited, self.locks.is_walking(now)) else { return };
        let (dir, core) = (name.ino, self.core.clone());
        self.env.marks().add(Mark::NamesForeseen, names.len() as u64);
        self.env.detach(Lane::Prompt, async move {
            let Some(core) = core.upgrade() else { return };
            let calls = names
                .iter()
                .map(|name| core.transact_as(Urgency::Guess, Effect::Reads, |txn| fetch(txn, dir, name)));
            let calls = Vec::from_iter(calls);
            core.side_by_side(calls).await
        });
    }
}

/// What a lookup reads. Nothing is promised to the kernel.
fn fetch(txn: &mut Txn, dir: Ino, name: &[u8]) -> Step<()> {
    let found = entry(txn, dir, name, Intent::Read)?.1;
    found.map_or(Ok(()), |found| File::find(txn, found.ino, Intent::Pass).map(drop))
}

impl Core {
    /// Runs `calls` and drops their outcomes. The requests that they make at the same moment leave in one write.
    pub(crate) async fn side_by_side(&self, calls: Vec<impl Future>) {
        self.in_one_write(FuturesUnordered::from_iter(calls).count()).await;
    }

    /// The requests that the parts of `all` make at the same moment leave in one write.
    pub(crate) async fn in_one_write<T>(&self, all: impl Future<Output = T>) -> T {
        let mut all = pin!(all);
        let polling = poll_fn(|context| {
            let poll = Outbox::holding_writes(|| all.as_mut().poll(context));
            self.with(|state| state.link.lock_servers.outboxes()).write_here();
            poll
        });
        polling.await
    }
}

impl Node {
    /// Gets ready to create files at these paths, each from its directory. In directories that other nodes write too,
    /// that is one round trip for them all, instead of one for each.
    ///
    /// It reserves nothing: another node may still make one of the names first. Some dozens at a time is best, since
    /// what isn't used within a fraction of a second is given back.
    pub async fn prepare_to_create<'a>(&self, paths: impl IntoIterator<Item = (Ino, &'a [u8])>) {
        let prepare = async |(mut dir, path): (Ino, &'a [u8])| {
            let mut names = names_in(path);
            let name = names.pop()?;
            for name in names {
                dir = self.step(dir, name, true).await.ok()?;
            }
            self.core
                .transact_as(Urgency::Guess, Effect::Reads, |txn| vacancy(txn, dir, name).map(drop))
                .await
                .ok()
        };
        let calls = Vec::from_iter(paths.into_iter().map(prepare));
        self.core.env.marks().add(Mark::NamesForeseen, calls.len() as u64);
        self.core.side_by_side(calls).await
    }
}
