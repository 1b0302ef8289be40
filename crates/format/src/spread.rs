//! Locks that are *spread*: which standby grants which keys, and the conversation between it and the leader.
//!
//! The standby says hello and waits. When it is needed it gets [`Word::State`], says [`Report::Ready`], and gets
//! [`Word::Begin`]. It is then a *lock server* for as long as that connection lasts.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::forfeit::Declaration;
use crate::key::range;
use crate::limits::INODE_GROUP;
use crate::record::Record;
use crate::state::State;
use crate::status::{LockServerStatus, Wait};
use crate::wire::{Call, ToServer};
use crate::{Incarnation, Ino, KeyRange};

/// The inode numbers are cut into *stripes*, which go to the servers in turn. A map is never changed, only replaced.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockMap {
    /// Drawn at random. No two maps have the same.
    pub id: u64,
    /// Inodes in a stripe. They are whole groups.
    pub stripe: u64,
    /// Their addresses.
    pub servers: Vec<String>,
    /// In order: busy directories, each with the place of its own server. Those that many nodes share tend to be made
    /// together, and would all have one server.
    pub singles: Vec<(Ino, usize)>,
}

impl LockMap {
    pub fn is_sound(&self) -> bool {
        !self.servers.is_empty()
            && self.stripe > 0
            && self.stripe.is_multiple_of(INODE_GROUP)
            && self.singles.is_sorted_by(|a, b| a.0 < b.0)
            && self.singles.iter().all(|(_, place)| *place < self.servers.len())
    }

    /// The place in `servers` of the one that grants this inode's keys.
    pub fn place_of(&self, ino: Ino) -> usize {
        match self.find_single(ino) {
            Ok(nth) => self.singles[nth].1,
            Err(_) => (ino.0 / self.stripe % self.servers.len() as u64) as usize,
        }
    }

    pub fn find_single(&self, ino: Ino) -> Result<usize, usize> {
        self.singles.binary_search_by_key(&ino, |(single, _)| *single)
    }

    /// The inodes around this one that go with it: its stripe, as far as the nearest singles. No grant goes further.
    pub fn stretch(&self, ino: Ino) -> Range<Ino> {
        let Err(next) = self.find_single(ino) else { return ino..Ino(ino.0.saturating_add(1)) };
        let first = Ino(ino.0 - ino.0 % self.stripe);
        let end = Ino(first.0.saturating_add(self.stripe));
        let start = self.singles[..next].last().map_or(first, |(single, _)| first.max(single.next()));
        start..self.singles.get(next).map_or(end, |(single, _)| end.min(*single))
    }

    /// The parts of `keys` that the server at `place` grants. Only a lock from before this map can have several.
    pub fn parts_at<'a>(&'a self, place: usize, keys: &'a KeyRange) -> impl Iterator<Item = KeyRange> + 'a {
        let next =
            |ino: &Ino| Some(self.stretch(*ino).end).filter(|next| next > ino && *next <= keys.end.ino);
        std::iter::successors(Some(keys.start.ino), next)
            .filter(move |ino| self.place_of(*ino) == place)
            .map(|ino| range::clip(keys, &range::inodes(self.stretch(ino))))
            .filter(|part| !part.is_empty())
    }
}

impl ToServer {
    /// The inode whose lock server answers this request. `None` if that is the leader, whoever grants the locks.
    pub fn subject(&self) -> Option<Ino> {
        Some(match self {
            ToServer::Acquire { needs, .. } => needs.first()?.range.start.ino,
            ToServer::Look { keys, .. } => keys.start.ino,
            ToServer::Walk { walk, .. } => walk.from,
            ToServer::Tally { dir, .. } => *dir,
            ToServer::Call { call: Call::Claim(inos), .. } => inos.start,
            _ => return None,
        })
    }
}

/// From the leader.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Word {
    State(Box<State>),
    /// Each batch of the journal after that state, once it is durable.
    Batch(Arc<[Record]>),
    /// Every node that may hold a lock from before this map has joined in an earlier batch.
    Begin {
        map: LockMap,
        place: usize,
    },
    /// Answered by [`Report::Round`]. The leader has made sure that it leads since it got the last of those.
    Round {
        silent: Vec<Incarnation>,
        last_disk: usize,
    },
    /// Answered by [`Report::Openers`]. Such answers keep the order of the questions.
    WhoHasOpen(Ino),
    /// This node is [forfeiting](crate::forfeit) its locks. Others get what they need of them.
    TakeFrom(Incarnation),
    /// No more is taken for now. Answered by [`Report::Forfeited`].
    StopTaking(Declaration),
}

/// From the standby.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Report {
    Ready,
    /// It still reaches every disk.
    Round(Round),
    /// Those that may have the file open.
    Openers(Vec<Incarnation>),
    /// In the order of the questions.
    Forfeited(Vec<(KeyRange, bool)>),
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Round {
    /// The nodes that some request is waiting for.
    pub awaited: Vec<Incarnation>,
    /// How many busy directories it has that aren't singles.
    pub strays: usize,
    pub status: LockServerStatus,
    pub waits: Vec<Wait>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_is_shared_out_with_nothing_left_over() {
        let map = LockMap {
            id: 0,
            stripe: 256,
            servers: vec![String::new(); 2],
            singles: vec![(Ino(1030), 0), (Ino(1031), 1)],
        };
        let inodes = |from, to| range::inodes(Ino(from)..Ino(to));
        let parts = |place, keys| Vec::from_iter(map.parts_at(place, &keys));
        assert_eq!(parts(0, inodes(100, 768)), [inodes(100, 256), inodes(512, 768)]);
        assert_eq!(parts(1, inodes(100, 768)), [inodes(256, 512)]);
        assert_eq!(parts(1, range::body(Ino(256))), [range::body(Ino(256))]);
        assert_eq!(parts(0, range::body(Ino(256))), []);
        assert_eq!(
            parts(0, inodes(1024, 1280)),
            [inodes(1024, 1030), inodes(1030, 1031), inodes(1032, 1280)]
        );
        assert_eq!(parts(1, inodes(1024, 1280)), [inodes(1031, 1032)]);
    }
}
