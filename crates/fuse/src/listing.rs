//! An open directory's place in its listing.
//!
//! The node lists by name, and the kernel by a number. Each name gets the count of those before it when it is first
//! given, and keeps that number until the listing begins again. So what is read a second time leaves out names that
//! are new. We remember all of the latest names, and of older ones few enough that a directory of any size takes
//! little memory. Those in between are listed again if they are wanted, and refused unless they are still the same.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;

use fuser::{INodeNo, ReplyDirectory};
use shoal_format::Ino;
use shoal_node::{Entry, Error, Node, Result};

use crate::convert;

const RECENT: usize = 64 << 10;
const MILESTONES: usize = 4096;
/// `.` and `..` come first.
const DOTS: u64 = 2;
/// The least room that an entry takes in a reply.
const ENTRY_BYTES: usize = 32;
const BATCH: usize = 1024;

#[derive(Clone)]
struct Place {
    /// The offset of the name after this one.
    at: u64,
    /// Empty for the place before the first.
    name: Vec<u8>,
    /// Of the hashes of all names up to here.
    sum: u64,
}

impl Place {
    const START: Place = Place { at: DOTS, name: Vec::new(), sum: 0 };

    fn next(&self, name: Vec<u8>) -> Place {
        let hash = foldhash::quality::FixedState::default().hash_one(&name);
        Place { at: self.at + 1, name, sum: self.sum.wrapping_add(hash) }
    }
}

/// Places that follow one another. There is at least one.
type Places = VecDeque<Place>;

pub struct Listing {
    recent: Places,
    /// Some of those before, by their offsets.
    milestones: BTreeMap<u64, Place>,
    /// Milestones are at multiples of two to this power.
    spacing: u32,
    /// From one milestone to the next, where a seek last went back so far.
    recalled: Places,
    pass: shoal_node::Listing,
}

impl Default for Listing {
    fn default() -> Self {
        let (milestones, spacing, pass) = Default::default();
        Self { recent: [Place::START].into(), milestones, spacing, recalled: Places::new(), pass }
    }
}

impl Listing {
    pub async fn read(
        &mut self,
        node: &Node,
        dir: Ino,
        offset: u64,
        reply: &mut ReplyDirectory,
    ) -> Result<()> {
        if offset == 0 {
            // After `rewinddir`, all that has been done by now must show.
            *self = Self::default();
        }
        if offset == 0 && reply.add(INodeNo(dir.0), 1, fuser::FileType::Directory, ".") {
            return Ok(());
        }
        if offset < DOTS
            && reply.add(INodeNo(node.parent(dir).await?.0), DOTS, fuser::FileType::Directory, "..")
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
                if at > offset && reply.add(INodeNo(entry.ino.0), at, convert::kind(entry.file_type), os_name)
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
        match node.list(&mut self.pass, dir, Some(after).filter(|name| !name.is_empty()), most).await {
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
        let from = self.milestones.range(..=offset).next_back().map_or(Place::START, |(_, it)| it.clone());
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
        if self.recent.len() > RECENT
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
