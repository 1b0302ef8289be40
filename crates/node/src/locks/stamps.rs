//! A busy directory's exact times, from its writers' stamps and with no recall (`server/locks/tallies.rs`).
//!
//! Once our stamp is *final*, the server answers readers without asking us. A node that reads the times itself, as a mount does
//! before every change, then makes a change first and *tells* of it. Its locks stay pinned and its call waits until the server
//! has heard, so no other node can know of the change and get the former times. Any other node asks for the lock again.

use std::collections::BTreeMap;

use shoal_format::item::{OwnStamp, Stamp, Stamps};
use shoal_format::key::range;
use shoal_format::lock::{Intent, Mode};
use shoal_format::wire::{Reply, Ticket, ToServer};
use shoal_format::{Ino, Key};

use super::{Lock, Locks};
use crate::fs::File;
use crate::link::Answer;
use crate::rings::Shut;
use crate::state::{Core, State};
use crate::txn::{Effect, Txn};
use crate::{Attr, Node, Result};

/// After so many changes with none by another node between them, we take the directory for ourselves.
const ALONE: u64 = 4;
const MAX_STREAKS: usize = 1024;

/// By directory: what other nodes add to its time, and how many changes we had made when that last differed.
#[derive(Default)]
pub struct Streaks(BTreeMap<Ino, (i128, u64)>);

impl State {
    /// One visitor can make a directory busy, and its only writer would then keep it so, at a few round trips for each name.
    fn writes_alone(&mut self, dir: Ino, all: Stamps) -> Option<bool> {
        let own = self.items.get(&Key::stamp(dir, self.life.as_ref()?.slot)).ok()??;
        let own = Stamp::decode(&own).ok()?;
        let others = all.changed?.0.wrapping_sub(Stamp::time_of_all(&[own])?.0);
        let streaks = &mut self.locks.streaks.0;
        if streaks.len() >= MAX_STREAKS {
            streaks.clear();
        }
        let began =
            streaks.remove(&dir).filter(|streak| streak.0 == others).map_or(own.changes, |streak| streak.1);
        let is_alone = own.changes.saturating_sub(began) >= ALONE;
        streaks.extend((!is_alone).then_some((dir, (others, began))));
        Some(is_alone)
    }

    /// Gives our stamp, and makes it final unless a change is under way.
    fn settle_stamp(&mut self, dir: Ino) -> (Option<Stamp>, bool) {
        let body = range::body(dir);
        let is_pinned =
            self.locks.pins.values().flatten().any(|(keys, to)| *keys == body && *to == Intent::Stamp);
        let mut is_final = !is_pinned && !self.rings.have_names_in(dir);
        if let Some(lock) = self.locks.joint(dir) {
            lock.is_stamp_final |= is_final;
            is_final = lock.is_stamp_final;
        }
        let known = self.items.get(&Key::stamp(dir, self.life().slot)).ok();
        (known.and_then(|value| value.map_or(Ok(Stamp::default()), |it| Stamp::decode(&it)).ok()), is_final)
    }

    /// Answers the server at `place`.
    pub fn tell_stamp(&mut self, place: usize, ticket: Ticket) {
        let state = &mut *Shut::new(self);
        state.rings.note_question(ticket.ino);
        let (stamp, is_final) = state.settle_stamp(ticket.ino);
        state.link.lock_servers.send(place, &ToServer::Stamp { ticket, stamp, is_final });
    }

    /// `None` unless we hold `dir` jointly.
    fn tally(&mut self, dir: Ino, is_change: bool) -> Option<Answer> {
        // A ring gets its lease along with a grant.
        self.locks.joint(dir)?.tells_of_changes = self.rings.are_none();
        let ((stamp, is_final), seen) = (self.settle_stamp(dir), self.link.lock_servers.last_grant(dir));
        Some(self.link.tally(dir, OwnStamp { stamp, is_final, seen, is_change }, self.env.now()))
    }
}

impl Locks {
    fn joint(&mut self, dir: Ino) -> Option<&mut Lock> {
        self.held.get_mut(&Key::inode(dir)).filter(|lock| lock.mode == Mode::Joint)
    }

    /// Whether a change of `dir` needs no new grant, but must be told of.
    pub fn must_tell(&self, dir: Ino) -> bool {
        self.held.get(&Key::inode(dir)).is_some_and(|lock| lock.is_stamp_final && lock.tells_of_changes)
    }
}

impl Core {
    async fn await_tally(&self, answer: Answer) -> Option<Reply> {
        self.with(|state| state.link.lock_servers.outboxes()).write_here();
        answer.await.ok()
    }

    /// Returns once no reader can miss what we have done to `dir`, which is pinned. A server that has granted it to us
    /// exclusively has no tally, and one that has fenced us has dropped it.
    pub(crate) async fn tell_of_change(&self, dir: Ino) {
        while let Some(answer) =
            self.with(|state| state.check_alive().ok().and_then(|()| state.tally(dir, true)))
        {
            if let Some(Reply::Done) = self.await_tally(answer).await {
                return;
            }
            self.env.sleep(self.settings.heartbeat / 16).await;
        }
    }
}

impl Node {
    /// [`Node::stat`], for a busy directory. Its writers keep their locks and commit nothing, as a rule.
    pub async fn stat_busy(&self, dir: Ino) -> Result<Attr> {
        let stored = |txn: &mut Txn| {
            File::load(txn, dir, Intent::Pass).map(|file| file.is_joint.then(|| file.stored_attr()))
        };
        let asking = |txn: &mut Txn| Ok(stored(txn)?.and_then(|it| Some((it, txn.state.tally(dir, false)?))));
        let mut found = None;
        // A request is dropped with its connection.
        while found.is_none()
            && let Some((attr, answer)) = self.core.transact(Effect::Reads, asking).await?
        {
            found = self.core.await_tally(answer).await.map(|reply| (attr, reply));
        }
        if let Some((attr, Reply::Stamps(stamps))) = found
            // Otherwise they may be those of a later inode.
            && self.core.transact(Effect::Reads, stored).await?.as_ref() == Some(&attr)
        {
            if self.core.with(|state| state.writes_alone(dir, stamps)) == Some(true) {
                let taking = |txn: &mut Txn| Ok(File::load(txn, dir, Intent::Write)?.attr(txn));
                return self.core.transact(Effect::Reads, taking).await;
            }
            return Ok(Attr {
                nlink: attr.nlink.wrapping_add_signed(stamps.subdirs),
                mtime: stamps.changed.unwrap_or(attr.mtime),
                ctime: stamps.changed.unwrap_or(attr.ctime),
                ..attr
            });
        }
        self.stat(dir).await
    }
}
