//! Fetches the directories that a walk through a tree is about to list.
//!
//! Each would otherwise cost two round trips in a row, for its inode and for its names. As in `foresight`, we only run
//! the reading half of those calls early, so no answer can change. But a wrong guess takes locks from other nodes. So we
//! guess only while a program lists every directory that it has been told of, depth first and in our order.

use std::collections::VecDeque;
use std::time::Duration;

use futures::future::join_all;
use shoal_env::{Instant, Lane, Mark};
use shoal_format::inode::FileType;
use shoal_format::item::Entry;
use shoal_format::key::range;
use shoal_format::lock::Intent;
use shoal_format::{Ino, Kind};

use crate::ops::File;
use crate::state::{Core, State};
use crate::txn::{Effect, Step, Txn, Urgency};

/// So many directories must have come as we expected.
const STEPS: u32 = 4;
/// How many we fetch ahead, and how many of the directories in each of those.
const AHEAD: usize = 16;
const CHILDREN: usize = 4;
/// Of each directory. A longer one has a round trip for many names anyway.
const NAMES: usize = 128;
const REMEMBERED: usize = 4096;

#[derive(Default)]
pub struct Descent {
    /// In the order that we expect, each with whether it has been asked for.
    to_come: VecDeque<(Ino, bool)>,
    /// The directory that is being listed, and how many at the front are from there.
    dir: Ino,
    children: usize,
    steps: u32,
    last_step: Instant,
}

impl Descent {
    /// A walk that looks at files too is left to `locks::wishes`, which takes hundreds of inodes with one lock, and their
    /// names with them. Directories that we took singly would break those up.
    pub fn note_file(&mut self) {
        self.steps = 0;
    }

    /// A listing of `dir` has begun. What is fetched for a walk that is `too_slow` would be given back unused.
    fn enter(&mut self, dir: Ino, too_slow: Duration, now: Instant) {
        if dir == self.dir {
            self.to_come.drain(..self.children);
        } else {
            let place = self.to_come.iter().position(|(next, _)| *next == dir);
            let is_expected = place == Some(0) && now - self.last_step < too_slow;
            self.steps = if is_expected { self.steps.saturating_add(1) } else { 0 };
            self.to_come.drain(..place.map_or(self.to_come.len(), |place| place + 1));
        }
        (self.dir, self.children, self.last_step) = (dir, 0, now);
    }

    /// Takes in more of the listing, and gives the directories to fetch.
    fn add(&mut self, names: &[(Vec<u8>, Entry)]) -> Vec<Ino> {
        for (_, entry) in names.iter().filter(|(_, entry)| entry.file_type == FileType::Directory) {
            if self.children < REMEMBERED {
                self.to_come.insert(self.children, (entry.ino, false));
                self.children += 1;
            }
        }
        self.to_come.truncate(REMEMBERED);
        let next = self.to_come.iter_mut().take(if self.steps >= STEPS { AHEAD } else { 0 });
        next.filter_map(|(dir, is_asked)| (!std::mem::replace(is_asked, true)).then_some(*dir)).collect()
    }
}

impl State {
    /// A listing of `dir` has given these names.
    pub(crate) fn look_beneath(&mut self, dir: Ino, is_start: bool, names: &[(Vec<u8>, Entry)]) {
        if is_start {
            self.descent.enter(dir, self.short_idle_time(), self.env.now());
        }
        let mut dirs = if self.descent.dir == dir { self.descent.add(names) } else { return };
        dirs.retain(|dir| !self.items.knows(&range::kind(*dir, Kind::Entry).start));
        if !dirs.is_empty() {
            self.env.marks().add(Mark::DirectoriesForeseen, dirs.len() as u64);
            let core = self.core.clone();
            self.env.detach(Lane::Prompt, async move {
                let Some(core) = core.upgrade() else { return };
                core.side_by_side(dirs.iter().map(|dir| core.fetch_with_children(*dir)).collect()).await
            });
        }
    }
}

impl Core {
    async fn fetch_with_children(&self, dir: Ino) {
        let fetch = |dir| self.transact_as(Urgency::Guess, Effect::Reads, move |txn| fetch(txn, dir));
        join_all(fetch(dir).await.unwrap_or_default().into_iter().map(fetch)).await;
    }
}

/// What a listing reads first, unless other nodes are filling the directory. Gives its first directories.
fn fetch(txn: &mut Txn, dir: Ino) -> Step<Vec<Ino>> {
    txn.state.locks.expect_directory(dir);
    if File::load_dir(txn, dir, Intent::Pass)?.is_joint {
        return Ok(Vec::new());
    }
    let keys = range::kind(dir, Kind::Entry);
    txn.lock(keys.clone(), Intent::Read)?;
    let entries = txn.scan(&keys, NAMES)?.into_iter().flat_map(|(_, value)| Entry::decode(&value));
    Ok(entries.filter(|it| it.file_type == FileType::Directory).map(|it| it.ino).take(CHILDREN).collect())
}
