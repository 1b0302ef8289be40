//! The locks by which a directory's mover finds out a silent node's links and moves ([`order`](super::order)).
//!
//! Every inode has a key for its *place*, which no item has. A node that leaves such a change uncommitted shares the keys of the
//! file and of the directory that it entered, and they count as changed. The mover takes the keys of all that is beneath its
//! directory. So the silent node can never commit a change that bears on the move, and keeps all others.
//!
//! One lock covers all places, and only a node that makes many such changes asks for it. A few are committed one by one,
//! which puts no work at risk.

use std::ops::Range;

use futures::future::{BoxFuture, try_join_all};
use shoal_env::Instant;
use shoal_format::key::range;
use shoal_format::lock::Intent;
use shoal_format::{Incarnation, Ino, Key, KeyRange};

use super::order::{Bearing, MOST_CLIMBED};
use crate::ops::{ACCESS_ACL, File};
use crate::state::{Core, State};
use crate::txn::{Effect, Txn, Urgency};

/// Its orphans' keys are free, since incarnations count from 1.
const NOBODY: Incarnation = Incarnation(0);
/// So many changes of place in a row are committed one by one.
const FEW: u32 = 8;
/// They aren't in a row if they are further apart than so many heartbeats.
const GAP: u32 = 4;

fn key(ino: Ino) -> Key {
    Key::orphan(NOBODY, ino)
}

pub fn keys(inos: Range<Ino>) -> KeyRange {
    key(inos.start)..key(inos.end)
}

/// The node's latest changes of which directories hold a committed file.
#[derive(Default, Clone, Copy)]
pub struct Placings {
    in_a_row: u32,
    last: Instant,
}

impl Placings {
    fn count(self, state: &State) -> u32 {
        if state.env.now() < self.last + GAP * state.settings.heartbeat { self.in_a_row } else { 0 }
    }

    pub(super) fn are_many(self, state: &State) -> bool {
        self.count(state) >= FEW
    }

    pub(super) fn and_one(self, state: &State) -> Self {
        Self { in_a_row: FEW.min(self.count(state) + 1), last: state.env.now() }
    }

    /// A wait for a commit is no gap, however slow the disk is.
    pub(super) fn discount(&mut self, wait: Range<Instant>) {
        self.last = wait.end.min(self.last + (wait.end - wait.start));
    }
}

impl State {
    /// For a committed file that has left a directory, or `entered` one. False if a mover wouldn't find that out.
    pub(super) fn hold_places(&self, bearing: &mut Bearing, file: Ino, entered: Option<Ino>) -> bool {
        if !self.placings.are_many(self) {
            return false;
        }
        // A mover knows only of committed directories.
        let is_new = |dir| {
            let inode = Key::inode(dir);
            self.items
                .uncommitted()
                .any(|changes| changes.items.get(&inode).is_some_and(|it| it.before.is_none()))
        };
        let above = |dir: &Ino| is_new(*dir).then(|| Some(self.items.cached_inode(*dir)?.parent))?;
        let dirs = std::iter::successors(entered, above).take(MOST_CLIMBED);
        let places = Vec::from_iter(dirs.chain([file]).map(key));
        if places.len() > MOST_CLIMBED {
            return false;
        }
        let are_held =
            places.iter().all(|key| self.locks.at(key).is_some() && !self.locks.are_recalled(&key.only()));
        if are_held {
            bearing.places.extend(places);
        } else {
            bearing.lacking.push(Ino::VOLUME);
        }
        are_held
    }
}

/// Gets what is [lacking](Bearing::lacking), if that is quick, and says whether it was. It takes nothing from a silent node.
pub fn fetch(core: &Core, lacking: Vec<Ino>) -> BoxFuture<'_, bool> {
    let fetch = move |dir| {
        core.transact_as(Urgency::Guess, Effect::Reads, move |txn: &mut Txn| match dir {
            Ino::VOLUME => txn.lock(range::orphans(NOBODY), Intent::Read).map(drop),
            _ => File::load_dir(txn, dir, Intent::Pass)?.xattr(txn, ACCESS_ACL).map(drop),
        })
    };
    // Boxed, since it runs operations for an operation.
    Box::pin(async move {
        let fetching = try_join_all(Vec::from_iter(lacking.into_iter().map(fetch)));
        matches!(core.env.timeout(core.settings.heartbeat / 4, fetching).await, Ok(Ok(_)))
    })
}
