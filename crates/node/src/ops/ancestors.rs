//! Climbs from a directory towards the root, and so keeps a move from making a loop.
//!
//! A transaction that moves a directory holds every ancestor of its destination as it checks for a loop, so two moves
//! that could make one together can't overlap. But a tree can be of any depth, and a transaction must be small.
//! So such a move also shares the *lock on moves*. One to a deep place takes that for itself, and then climbs
//! a step at a time, since no directory can change its parent meanwhile.

use shoal_format::key::range;
use shoal_format::lock::Intent;
use shoal_format::{Ino, KeyRange, Malformed};

use super::File;
use crate::locks::{OpId, Pins};
use crate::state::{Core, State};
use crate::txn::{Effect, Step, Txn};
use crate::{Error, Node, Result};

/// The most directories that one transaction climbs through.
const SHALLOW: usize = 128;
const INTO_ITSELF: Error = Error::Invalid("a directory can't be moved into itself");

/// No item has these keys.
fn lock_on_moves() -> KeyRange {
    range::body(Ino::VOLUME)
}

/// A directory, and where it is.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Whereabouts {
    pub ino: Ino,
    pub parent: Ino,
    pub name: Vec<u8>,
}

/// The ancestors of some directories. They hold for as long as [`State::moves`] stays the same, which this sees to.
pub struct Climbed<'a> {
    core: &'a Core,
    pin: OpId,
    moves: u64,
    /// Each directory comes first in its own list.
    lines: Vec<Vec<Ino>>,
}

impl Drop for Climbed<'_> {
    fn drop(&mut self) {
        self.core.with(|state| state.unpin(self.pin));
    }
}

impl State {
    /// From now on other nodes may have `keys`.
    pub fn let_moves_go(&mut self, keys: &KeyRange) {
        self.moves += u64::from(range::overlap(keys, &lock_on_moves()));
    }
}

/// For moving a directory into `dir`. Fails if that is `moved`, or lies under it. If it is too deep to tell,
/// [`Node::climb`] must come first.
pub fn check_outside(txn: &mut Txn, mut dir: Ino, moved: Ino, climbed: Option<&Climbed>) -> Step<()> {
    txn.afterwards(|state, _| state.moves += 1, moved);
    if let Some(climbed) = climbed {
        return match climbed.lines.iter().find(|line| line[0] == dir && climbed.moves == txn.state.moves) {
            Some(line) if line.contains(&moved) => Err(INTO_ITSELF.into()),
            Some(_) => Ok(()),
            None => Err(Error::TooDeep(dir).into()),
        };
    }
    txn.lock(lock_on_moves(), Intent::Read)?;
    for _ in 0..SHALLOW {
        match dir {
            _ if dir == moved => return Err(INTO_ITSELF.into()),
            Ino::ROOT => return Ok(()),
            _ => dir = File::load_dir(txn, dir, Intent::Pass)?.parent,
        }
    }
    Err(Error::TooDeep(dir).into())
}

impl Node {
    pub async fn whereabouts(&self, ino: Ino) -> Result<Whereabouts> {
        let finding = self.core.transact(Effect::Reads, |txn| {
            let dir = File::load_dir(txn, ino, Intent::Pass)?;
            Ok(Whereabouts { ino, parent: dir.parent, name: dir.name.to_vec() })
        });
        finding.await
    }

    /// A file's directory and its name there, if it has exactly one.
    pub async fn only_name(&self, ino: Ino) -> Result<Option<(Ino, Vec<u8>)>> {
        let finding = self.core.transact(Effect::Reads, |txn| {
            let file = File::load(txn, ino, Intent::Pass)?;
            Ok((file.nlink == 1).then(|| (file.parent, file.name.to_vec())))
        });
        finding.await
    }

    /// The steps from the root down to a directory. Each was true at some moment, but not all at the same.
    pub async fn trail(&self, mut dir: Ino) -> Result<Vec<Whereabouts>> {
        let mut trail = Vec::<Whereabouts>::new();
        while dir != Ino::ROOT {
            // Going round in a circle, we come to one that we passed half as far back.
            if trail.get(trail.len() / 2).is_some_and(|earlier| earlier.ino == dir) {
                return Err(Malformed("chain of directories").into());
            }
            trail.push(self.whereabouts(dir).await?);
            dir = trail[trail.len() - 1].parent;
            if trail.len().is_multiple_of(SHALLOW) {
                shoal_env::yield_now().await;
            }
        }
        trail.reverse();
        Ok(trail)
    }

    /// No other node can move a directory to a new parent until the result is dropped.
    pub(crate) async fn climb(&self, dirs: &[Ino]) -> Result<Climbed<'_>> {
        let pin = self.core.with(|state| state.locks.new_op());
        let mut climbed = Climbed { core: &self.core, pin, moves: 0, lines: Vec::new() };
        let locking = self.core.transact(Effect::Reads, |txn| {
            txn.lock(lock_on_moves(), Intent::Write)?;
            txn.state.pin(pin, Pins::from_iter([(lock_on_moves(), Intent::Write)]));
            Ok(txn.state.moves)
        });
        climbed.moves = locking.await?;
        for &dir in dirs {
            match self.trail(dir).await {
                Ok(trail) => {
                    climbed.lines.push([dir].into_iter().chain(trail.iter().map(|it| it.ino)).collect())
                }
                // Our own moves may have led it astray. The check then asks for another climb.
                Err(_) if self.core.with(|state| state.moves) != climbed.moves => {}
                Err(error) => return Err(error),
            }
        }
        Ok(climbed)
    }
}
