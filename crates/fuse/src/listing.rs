//! An open directory's place in its listing.
//!
//! The node lists by name, and the kernel by a number. Each name gets the count of those before it when it is first
//! given, and keeps that number. So what is read a second time leaves out names that
//! are new. We remember all of the latest names, and of older ones few enough that a directory of any size takes
//! little memory. Those in between are listed again if they are wanted, and refused unless they are still the same.
//!
//! A read from the very start must show new names, and so begins a new *round* with numbers of its own. It may be a
//! `seekdir` and not a `rewinddir`, though, after which earlier places still count. So we keep some earlier rounds.
//!
//! All that counts against the budget of the user who opened the directory.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;

use fuser::{INodeNo, ReplyDirectory};
use shoal_format::Ino;
use shoal_node::{Entry, Error, Node, Result};

use crate::budget::{Budget, Taken};
use crate::convert;

const RECENT: usize = 64 << 10;
const MILESTONES: usize = 4096;
/// Once a user's listings hold this much, each keeps only enough recent names for a reply that is read again.
const AMPLE_BYTES: usize = 128 << 20;
const FEWEST_RECENT: usize = 2 * BATCH;
/// Beyond this they are refused.
const MOST_BYTES: usize = 512 << 20;
/// `.` and `..` come first.
const DOTS: u64 = 2;
/// The least room that an entry takes in a reply.
const ENTRY_BYTES: usize = 32;
const BATCH: usize = 1024;
/// An offset's bits above these say which round it is from.
const ROUND_SHIFT: u32 = 40;
const LAST_ROUND: u64 = i64::MAX as u64 >> ROUND_SHIFT;
/// The first round is kept, and the latest.
const ROUNDS: usize = 4;

#[derive(Clone)]
struct Place {
    /// The offset of the name after this one.
    at: u64,
    /// Empty for the place before the first.
    name: Vec<u8>,
    /// Of the hashes of all names up to here.
    sum: u64,
    taken: Taken,
}

impl Place {
    fn new(budget: &Budget, at: u64, name: Vec<u8>, sum: u64) -> Place {
        // A queue or a map can be half empty.
        Place { at, taken: budget.take(2 * size_of::<Place>() + name.capacity()), name, sum }
    }

    fn start(budget: &Budget) -> Place {
        Place::new(budget, DOTS, Vec::new(), 0)
    }

    fn next(&self, name: Vec<u8>) -> Place {
        let hash = foldhash::quality::FixedState::default().hash_one(&name);
        Place::new(self.taken.budget(), self.at + 1, name, self.sum.wrapping_add(hash))
    }
}

/// Places that follow one another. There is at least one.
type Places = VecDeque<Place>;

pub struct Listing(Vec<Round>, Budget);

impl Listing {
    pub fn new(budget: Budget) -> Self {
        Self(Vec::new(), budget)
    }

    pub async fn read(
        &mut self,
        node: &Node,
        dir: Ino,
        offset: u64,
        reply: &mut ReplyDirectory,
    ) -> Result<()> {
        if offset == 0 || self.0.is_empty() {
            let number = self.0.last().map_or(0, |last| (last.base >> ROUND_SHIFT) % LAST_ROUND + 1);
            self.0.iter_mut().for_each(Round::end_pass);
            if self.0.len() == ROUNDS {
                self.0.remove(1);
            }
            self.0.push(Round::new(number << ROUND_SHIFT, &self.1));
        }
        let is_it = |round: &&mut Round| offset == 0 || round.base >> ROUND_SHIFT == offset >> ROUND_SHIFT;
        let round = self.0.iter_mut().rev().find(is_it);
        let round = round.ok_or(Error::Invalid("a seek to a place from before several rewinds"))?;
        round.read(node, dir, offset % (1 << ROUND_SHIFT), reply).await
    }
}

struct Round {
    /// What is added to its offsets for the kernel.
    base: u64,
    recent: Places,
    /// Some of those before, by their offsets.
    milestones: BTreeMap<u64, Place>,
    /// Milestones are at multiples of two to this power.
    spacing: u32,
    /// From one milestone to the next, where a seek last went back so far.
    recalled: Places,
    pass: shoal_node::Listing,
    /// For what `pass` has read ahead.
    taken: Taken,
}

impl Round {
    fn new(base: u64, budget: &Budget) -> Self {
        let (milestones, spacing, recalled, pass) = Default::default();
        Self {
            base,
            recent: [Place::start(budget)].into(),
            milestones,
            spacing,
            recalled,
            pass,
            taken: budget.take(0),
        }
    }

    fn end_pass(&mut self) {
        (self.pass, self.taken) = (Default::default(), self.taken.budget().take(0));
    }

    async fn read(&mut self, node: &Node, dir: Ino, offset: u64, reply: &mut ReplyDirectory) -> Result<()> {
        if offset == 0 && reply.add(INodeNo(dir.0), self.base + 1, fuser::FileType::Directory, ".") {
            return Ok(());
        }
        if offset < DOTS
            && reply.add(
                INodeNo(node.parent(dir).await?.0),
                self.base + DOTS,
                fuser::FileType::Directory,
                "..",
            )
        {
            return Ok(());
        }
        let mut offset = offset.max(DOTS);
        while offset < self.recent[0].at {
            self.recall(node, dir, offset).await?;
            if self.read_on(node, dir, offset, true, reply).await? {
                return Ok(());
            }
            offset = last(&self.recalled).at;
        }
        self.read_on(node, dir, offset, false, reply).await.map(drop)
    }

    /// Gives names after `offset`, from among the recalled or else the recent and new. False if there are none.
    async fn read_on(
        &mut self,
        node: &Node,
        dir: Ino,
        offset: u64,
        is_recalled: bool,
        reply: &mut ReplyDirectory,
    ) -> Result<bool> {
        // An offset that is beyond them all is from another descriptor, so we can only count up to it.
        let places = if is_recalled { &self.recalled } else { &self.recent };
        let mut after = places.get((offset - places[0].at) as usize).unwrap_or(last(places)).name.clone();
        let mut has_given = false;
        while !has_given {
            let room = (reply.remaining_capacity() / ENTRY_BYTES).clamp(1, BATCH);
            let names = self.list(node, dir, &after, room).await?;
            let Some((end, _)) = names.last() else { break };
            after = end.clone();
            for (name, entry) in names {
                let places = if is_recalled { &self.recalled } else { &self.recent };
                let is_beyond = name > last(places).name;
                let at = if !is_beyond {
                    let Ok(found) = places.binary_search_by(|place| place.name.cmp(&name)) else { continue };
                    places[found].at
                } else if is_recalled {
                    return Ok(has_given);
                } else {
                    last(places).at + 1
                };
                let os_name: &std::ffi::OsStr = std::os::unix::ffi::OsStrExt::from_bytes(&name);
                if at > offset
                    && reply.add(
                        INodeNo(entry.ino.0),
                        self.base + at,
                        convert::kind(entry.file_type),
                        os_name,
                    )
                {
                    return Ok(true);
                }
                has_given |= at > offset;
                if is_beyond {
                    self.remember(name);
                }
            }
        }
        Ok(has_given)
    }

    async fn list(
        &mut self,
        node: &Node,
        dir: Ino,
        after: &[u8],
        most: usize,
    ) -> Result<Vec<(Vec<u8>, Entry)>> {
        if self.taken.budget().used() > MOST_BYTES {
            return Err(Error::TooMuchMemory);
        }
        let names = node.list(&mut self.pass, dir, Some(after).filter(|name| !name.is_empty()), most).await;
        self.taken = self.taken.budget().take(self.pass.bytes());
        match names {
            Err(Error::NotFound) => Ok(Vec::new()),
            names => names,
        }
    }

    /// Finds the places between the milestones on either side of `offset`.
    async fn recall(&mut self, node: &Node, dir: Ino, offset: u64) -> Result<()> {
        const CHANGED: Error = Error::Invalid("a seek too far back, among names that have changed since");
        if self.recalled.front().is_some_and(|first| (first.at..last(&self.recalled).at).contains(&offset)) {
            return Ok(());
        }
        let from = self.milestones.range(..=offset).next_back().map(|(_, it)| it.clone());
        let from = from.unwrap_or_else(|| Place::start(self.taken.budget()));
        let to = self.milestones.range(offset + 1..).next().map_or(&self.recent[0], |(_, it)| it).clone();
        let mut places = Places::from([from]);
        while let missing @ 1.. = to.at - 1 - last(&places).at {
            let names = self.list(node, dir, &last(&places).name, BATCH.min(missing as usize)).await?;
            if names.is_empty() {
                return Err(CHANGED);
            }
            names.into_iter().for_each(|(name, _)| places.push_back(last(&places).next(name)));
        }
        if last(&places).next(to.name.clone()).sum != to.sum {
            return Err(CHANGED);
        }
        places.push_back(to);
        self.recalled = places;
        Ok(())
    }

    fn remember(&mut self, name: Vec<u8>) {
        self.recent.push_back(last(&self.recent).next(name));
        let most = if self.taken.budget().used() < AMPLE_BYTES { RECENT } else { FEWEST_RECENT };
        if self.recent.len() > most
            && let Some(place) = self.recent.pop_front()
            && place.at.trailing_zeros() >= self.spacing
        {
            self.milestones.insert(place.at, place);
            if self.milestones.len() > MILESTONES {
                self.spacing += 1;
                self.milestones.retain(|at, _| at.trailing_zeros() >= self.spacing);
            }
        }
    }
}

fn last(places: &Places) -> &Place {
    places.back().expect("there is at least one")
}
