//! Following paths, for programs that link this library. A kernel follows its own, a name at a time, and for it
//! we can only fetch a path's locks beforehand ([`Node::lock_path`]).
//!
//! As on one machine, each name is true at some moment during the call, and those moments are in order.
//! The names that we hold are read here. For the rest one request has the leader go to the end of the
//! path, and lock only that (`server/locks/walks/`).
//!
//! Invariant: nothing is kept of a name that was read without a lock, here or in a kernel.

use std::collections::{HashSet, VecDeque};
use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use foldhash::quality::FixedState;
use shoal_env::{Instant, Mark};
use shoal_format::inode::FileType;
use shoal_format::item::Entry;
use shoal_format::limits::MAX_NAME;
use shoal_format::lock::Intent;
use shoal_format::wire::{Aim, Reply, Walk, Walked};
use shoal_format::{Ino, Key};
use smallvec::SmallVec;

use super::Attr;
use super::names::entry;
use crate::session::link::Answer;
use crate::state::State;
use crate::txn::Effect;
use crate::{Error, Node, Result};

/// A node that goes to more directories than this at a time couldn't keep the locks for them anyway.
const REMEMBERED_WALKS: usize = 1024;

/// The directories that the leader has lately gone to for us, by hashes of their paths. One that comes up
/// again while its locks would still have been here is worth those locks.
#[derive(Default)]
pub struct RecentWalks {
    paths: HashSet<u64, FixedState>,
    oldest_first: VecDeque<(Instant, u64)>,
}

impl RecentWalks {
    /// Notes a path, and says whether it was noted within `time`.
    fn repeats(&mut self, path: impl Hash, time: Duration, now: Instant) -> bool {
        while let Some((_, old)) =
            self.oldest_first.pop_front_if(|(at, _)| now - *at > time || self.paths.len() > REMEMBERED_WALKS)
        {
            self.paths.remove(&old);
        }
        let hash = FixedState::default().hash_one(path);
        let is_new = self.paths.insert(hash);
        self.oldest_first.extend(is_new.then_some((now, hash)));
        !is_new
    }
}

/// How a path goes on.
enum Next {
    /// By the leader, as far as it gets.
    Leader(Answer),
    /// By a lock on the next name.
    Lock,
    /// By a lock on each name, since the path is in use.
    LockAll,
}

impl State {
    fn plan_walk(&mut self, from: Ino, names: &[&[u8]], aim: Aim) -> Next {
        let (names, aim) = leaders_part(names, aim);
        // A file's own name is locked as any other is, with its neighbours if they seem to be wanted.
        let directories = &names[..names.len() - usize::from(aim != Aim::Pass)];
        let is_ours = |name: Key| {
            self.locks.is_exclusive(&name) || self.locks.at(&name).is_some() && self.items.knows(&name)
        };
        if directories.is_empty() || is_ours(Key::entry(from, names[0])) || !self.may_look() {
            Next::Lock
        } else if self.recent_walks.repeats((from, directories), self.short_idle_time(), self.env.now()) {
            Next::LockAll
        } else {
            self.ask_for_walk(from, names, aim, None)
        }
    }

    /// For the rest of a path that has come to another lock server's directory.
    fn hand_walk_on(&mut self, from: Ino, names: &[&[u8]], aim: Aim) -> Next {
        let (names, aim) = leaders_part(names, aim);
        if names.is_empty() || self.locks.is_exclusive(&Key::entry(from, names[0])) || !self.may_look() {
            return Next::Lock;
        }
        self.env.mark(Mark::WalkHandedOn);
        self.ask_for_walk(from, names, aim, None)
    }

    fn ask_for_walk(&mut self, from: Ino, names: &[&[u8]], aim: Aim, for_user: Option<u32>) -> Next {
        let names = names.iter().map(|name| name.to_vec()).collect();
        Next::Leader(self.walk(Walk { from, names, aim, for_user }))
    }
}

/// The first names of a path, as many as the leader can follow, and what is to be done at their end.
fn leaders_part<'a>(names: &'a [&'a [u8]], aim: Aim) -> (&'a [&'a [u8]], Aim) {
    let is_plain = |name: &&&[u8]| name.len() <= MAX_NAME && **name != b"..";
    let count = names.iter().take(Walk::MAX_NAMES).take_while(is_plain).count();
    (&names[..count], if count == names.len() { aim } else { Aim::Pass })
}

pub fn names_in(path: &[u8]) -> SmallVec<[&[u8]; 8]> {
    path.split(|&byte| byte == b'/').filter(|name| !matches!(*name, b"" | b".")).collect()
}

impl Node {
    /// The inode that `path` leads to from the directory `from`. Symbolic links are not followed.
    ///
    /// With [`Aim::Pass`] it must be a directory. If `aim` changes a name, the answer is the directory that the
    /// last name is in. Otherwise `aim` only says what to get ready for.
    pub async fn walk(&self, from: Ino, path: &[u8], aim: Aim) -> Result<Ino> {
        let names = names_in(path);
        let (mut at, mut rest, mut may_ask) = (from, &names[..], true);
        let end = usize::from(aim.changes_name());
        let mut is_handed_on = false;
        while rest.len() > end || is_handed_on {
            let next = match std::mem::take(&mut is_handed_on) {
                true => self.plan(|state| state.hand_walk_on(at, rest, aim))?,
                false if may_ask => self.plan(|state| state.plan_walk(at, rest, aim))?,
                false => Next::Lock,
            };
            match next {
                // An answer that is lost with our incarnation, or comes after our lease, tells nothing.
                Next::Leader(answer) => {
                    if let Ok(Reply::Walked(Walked { steps, at: reached, goes_on, .. })) = answer.await {
                        (at, rest) = (reached, rest.get(steps..).ok_or_else(Error::unexpected)?);
                        is_handed_on = goes_on && steps > 0;
                    }
                }
                Next::Lock => {}
                Next::LockAll => may_ask = false,
            }
            if rest.len() > end && !is_handed_on {
                let must_be_directory = rest.len() > 1 || aim == Aim::Pass;
                (at, rest) = (self.step(at, rest[0], must_be_directory).await?, &rest[1..]);
            }
        }
        Ok(at)
    }

    /// Whether a lookup would have to ask the leader for this name, or for the directory that it leads to.
    pub fn must_ask_for(&self, dir: Ino, name: &[u8]) -> bool {
        let (key, state) = (Key::entry(dir, name), self.core.state.lock());
        let is_lacking = |Entry { ino, file_type }| {
            file_type == FileType::Directory && state.locks.at(&Key::inode(ino)).is_none()
        };
        state.locks.at(&key).is_none()
            || match state.items.get(&key) {
                Ok(value) => value.is_some_and(|value| Entry::decode(&value).is_ok_and(is_lacking)),
                Err(_) => state.should_look_at(&key),
            }
    }

    /// Fetches in one request the locks and items that lookups along `path` will need, as far as `user` plainly
    /// may follow it. With [`Aim::Remove`], also those for removing the file at its end, and with
    /// [`Aim::Add`] for making the last name.
    ///
    /// It changes no answer, and may be given up at any time.
    pub async fn lock_path(&self, mut from: Ino, path: &[u8], aim: Aim, user: u32) {
        // The leader would take its steps for needs.
        if crate::txn::is_guessing() {
            return;
        }
        let names = names_in(path);
        let (mut names, aim) = leaders_part(&names, aim);
        loop {
            let ask = |state: &mut State| match state.may_look() && !names.is_empty() {
                true => state.ask_for_walk(from, names, aim, Some(user)),
                false => Next::Lock,
            };
            let Ok(Next::Leader(answer)) = self.plan(ask) else { return };
            let Ok(Reply::Walked(Walked { steps: steps @ 1.., at, goes_on: true, .. })) = answer.await else {
                return;
            };
            self.core.env.mark(Mark::WalkHandedOn);
            (from, names) = (at, names.get(steps..).unwrap_or_default());
        }
    }

    /// Sends any request that `plan` makes. A node that can't ask goes by locks, and waits or fails there.
    fn plan(&self, plan: impl FnOnce(&mut State) -> Next) -> Result<Next> {
        let (next, outboxes) = self.core.with(|state| {
            state.check_alive()?;
            let is_ready = !state.leaving && state.has_lease(state.env.now());
            let next = if is_ready { plan(state) } else { Next::Lock };
            let outboxes = matches!(next, Next::Leader(_)).then(|| state.link.lock_servers.outboxes());
            Ok::<_, Error>((next, outboxes))
        })?;
        outboxes.inspect(|outboxes| outboxes.write_here());
        Ok(next)
    }

    /// Follows one name under its lock. Unlike a lookup, it needs no lock on what the name leads to.
    pub(crate) async fn step(&self, dir: Ino, name: &[u8], must_be_directory: bool) -> Result<Ino> {
        if name == b".." {
            return self.parent(dir).await;
        }
        let stepping = self.core.transact(Effect::Reads, |txn| {
            let (key, found) = entry(txn, dir, name, Intent::Read)?;
            let Entry { ino, file_type } = found.ok_or(Error::NotFound)?;
            if file_type == FileType::Directory {
                txn.state.locks.expect_directory(ino);
                txn.state.locks.keep_way_to(ino, &key);
            } else if must_be_directory {
                return Err(Error::NotDir.into());
            }
            Ok(ino)
        });
        stepping.await
    }

    /// Follows a path from the root, and gives the attributes of its end.
    pub async fn resolve(&self, path: &[u8]) -> Result<Attr> {
        self.resolve_for(path, Aim::Read).await
    }

    /// The same, for a caller that is about to change the file if `aim` is [`Aim::Write`].
    pub async fn resolve_for(&self, path: &[u8], aim: Aim) -> Result<Attr> {
        let mut gone = None;
        loop {
            let ino = self.walk(Ino::ROOT, path, aim).await?;
            match self.glance(ino).await {
                // Another file may have taken its name, which then was never missing.
                Err(Error::Stale) if gone.replace(ino) != Some(ino) => {}
                outcome => return outcome,
            }
        }
    }
}
