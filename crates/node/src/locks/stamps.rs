//! A busy directory's exact times, from its writers' stamps and with no recall (`server/locks/tallies.rs`).
//!
//! Once our stamp is *final*, the server answers readers without asking us. A node that reads the times itself, as a mount does
//! before every change, then makes a change first and *tells* of it. Its locks stay pinned and its call waits until the server
//! has heard, so no other node can know of the change and get the former times. Any other node asks for the lock again.
//!
//! Where other nodes seldom change the directory, we ask for a *watch*, and need no requests while it lasts (`server/locks/watches.rs`).
//! Elsewhere, if we expect to change it, we ask for a *brief* one, and end that as soon as we have.

use std::time::Duration;

use shoal_env::Lane;
use shoal_format::item::{OwnStamp, Stamp, Watch};
use shoal_format::key::range;
use shoal_format::lock::{Granted, Intent, Mode};
use shoal_format::wire::{Reply, Ticket, ToServer, Walk};
use shoal_format::{Ino, Key, KeyRange, Kind};

use super::{Lock, Locks};
use crate::bypass::Shut;
use crate::ops::File;
use crate::session::link::Answer;
use crate::state::{Core, State};
use crate::txn::{Effect, Txn};
use crate::{Attr, Node, Result};

/// Ample for a kernel to get from its first check of permissions to the change. Other nodes may be waiting meanwhile.
const BRIEF_WATCH: Duration = Duration::from_millis(2);

enum Sum {
    Known(Stamp),
    Asked(Answer),
}

impl State {
    /// `None` if it is as committed, and isn't cached.
    fn own_stamp(&self, dir: Ino) -> Option<Stamp> {
        let known = self.items.get(&Key::stamp(dir, self.life.as_ref()?.slot)).ok()?;
        known.map_or(Ok(Stamp::default()), |it| Stamp::decode(&it)).ok()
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
        let stamp = self.own_stamp(dir);
        if is_final && let Some(watch) = self.link.lock_servers.watches.get_mut(&dir).filter(|it| it.is_alone)
        {
            let own = stamp.unwrap_or(watch.own);
            *watch = Watch { dir, sum: watch.sum.replace(watch.own, own), own, is_alone: false };
        }
        (stamp, is_final)
    }

    pub fn begin_watch(&mut self, watch: Watch) {
        if let Some(lock) = self.locks.joint(watch.dir) {
            lock.is_stamp_final &= !watch.is_alone;
            self.link.lock_servers.watches.insert(watch.dir, watch);
        }
    }

    pub fn begin_brief_watch(&mut self, place: usize, watch: Watch, number: u64) {
        self.begin_watch(watch);
        self.link.lock_servers.brief_watches.insert(watch.dir, (place, number));
        let (env, core) = (self.env.clone(), self.core.clone());
        self.env.detach(Lane::Prompt, async move {
            env.sleep(BRIEF_WATCH).await;
            core.upgrade().inspect(|core| core.end_brief_watch(Ticket { ino: watch.dir, number }));
        });
    }

    /// We have changed `dir`. Gives the brief watch that has thereby served its purpose.
    pub fn note_change_of(&mut self, dir: Ino) -> Option<Ticket> {
        self.locks.streaks.note_change(dir);
        self.link.lock_servers.brief_watches.get(&dir).map(|&(_, number)| Ticket { ino: dir, number })
    }

    pub fn end_watch(&mut self, place: usize, ticket: Ticket) {
        self.link.lock_servers.watches.remove(&ticket.ino);
        self.tell_stamp(place, ticket);
    }

    pub(crate) fn end_watches(&mut self, keys: &KeyRange) {
        let has_body = |dir: &Ino, _: &mut Watch| range::overlap(keys, &range::body(*dir));
        self.link.lock_servers.watches.extract_if(keys.start.ino..=keys.end.ino, has_body).for_each(drop);
    }

    /// `None` unless we hold `dir` jointly.
    fn sum_of_stamps(&mut self, dir: Ino) -> Option<Sum> {
        match self.link.lock_servers.watches.get(&dir).zip(self.own_stamp(dir)) {
            // Other watchers may not have stopped for a change that we have yet to tell of.
            Some((watch, own)) if watch.is_alone || own.changes == watch.own.changes => {
                Some(Sum::Known(watch.sum.replace(watch.own, own)))
            }
            _ => self.tally(dir, false).map(Sum::Asked),
        }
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
        if self
            .locks
            .overlapping(&range::kind(dir, Kind::Entry))
            .next_back()
            .is_some_and(|(_, lock)| lock.is_fresh)
        {
            self.locks.streaks.note_visit(dir);
        }
        let wants_watch = self.rings.are_none() && self.locks.streaks.is_quiet(dir);
        let wants_brief_watch =
            !is_change && !wants_watch && self.rings.are_none() && self.locks.streaks.bet_on_change(dir);
        let ((stamp, is_final), seen) = (self.settle_stamp(dir), self.link.lock_servers.last_grant(dir));
        let own = OwnStamp { stamp, is_final, seen, is_change, wants_watch, wants_brief_watch };
        Some(self.link.tally(dir, own, self.env.now()))
    }
}

impl Locks {
    fn joint(&mut self, dir: Ino) -> Option<&mut Lock> {
        self.held.get_mut(&Key::inode(dir)).filter(|lock| lock.mode == Mode::Joint)
    }

    /// Notes whether this grant for a kernel's path has the name that the call is to change, in a busy directory.
    pub fn note_step(&mut self, walk: &Walk, granted: &[Granted]) {
        if let Some(Granted { range: KeyRange { start: name, .. }, mode: Mode::Exclusive, .. }) =
            granted.last()
            && walk.for_user.is_some()
            && walk.aim.changes_name()
            && walk.names.last().is_some_and(|last| *name == Key::entry(name.ino, last))
            && (granted[0].mode == Mode::Joint || self.is_busy(name.ino))
        {
            self.streaks.expect_change(name.ino);
        }
    }

    /// Whether a change of `dir` needs no new grant, but must be told of.
    pub fn must_tell(&self, dir: Ino) -> bool {
        self.held.get(&Key::inode(dir)).is_some_and(|lock| lock.is_stamp_final && lock.tells_of_changes)
    }
}

impl Core {
    /// Does nothing if it has ended already.
    pub(crate) fn end_brief_watch(&self, ticket: Ticket) {
        let outboxes = self.with(|state| {
            let watches = &mut state.link.lock_servers.brief_watches;
            let (place, _) = *watches.get(&ticket.ino).filter(|(_, number)| *number == ticket.number)?;
            watches.remove(&ticket.ino);
            state.end_watch(place, ticket);
            Some(state.link.lock_servers.outboxes())
        });
        outboxes.inspect(|outboxes| outboxes.write_here());
    }

    async fn wait_to_ask_again(&self, time: Duration) {
        self.with(|state| state.link.put_off = Some(self.env.now()));
        self.env.sleep(time).await;
    }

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
            self.wait_to_ask_again(self.settings.heartbeat / 16).await;
        }
    }
}

impl Node {
    /// [`Node::stat`], for a busy directory. Its writers keep their locks and commit nothing, as a rule.
    pub async fn stat_busy(&self, dir: Ino) -> Result<Attr> {
        // A tally can't be declined, and would take the stamp of a silent writer.
        if crate::txn::is_guessing() {
            return Box::pin(self.stat(dir)).await;
        }
        let stored = |txn: &mut Txn| {
            let file = File::load(txn, dir, Intent::Pass)?;
            Ok(file.is_joint.then(|| file.with_shown_mode(txn, file.stored_attr())))
        };
        let asking =
            |txn: &mut Txn| Ok(stored(txn)?.and_then(|it| Some((it, txn.state.sum_of_stamps(dir)?))));
        let (attr, sum) = loop {
            match self.core.transact(Effect::Reads, asking).await? {
                Some((attr, Sum::Known(sum))) => break (attr, sum),
                Some((attr, Sum::Asked(answer))) => match self.core.await_tally(answer).await {
                    // It was dropped with its connection.
                    None => continue,
                    // The locks have just moved, and `stat` would have every writer commit.
                    Some(Reply::Done) => {
                        self.core.wait_to_ask_again(self.core.settings.heartbeat / 8).await;
                        continue;
                    }
                    // Otherwise they may be those of a later inode.
                    Some(Reply::Stamps(sum))
                        if self.core.transact(Effect::Reads, stored).await?.as_ref() == Some(&attr) =>
                    {
                        break (attr, sum);
                    }
                    Some(_) => {}
                },
                None => {}
            }
            return Box::pin(self.stat(dir)).await;
        };
        let is_alone = self.core.with(|state| {
            // With a ring it gets no watch, and pays for each name in any case.
            if !state.rings.are_none() {
                state.locks.streaks.note_request_for_name(dir);
            }
            let own = state.own_stamp(dir);
            own.is_some_and(|own| state.locks.streaks.note_reading(dir, sum.changes, own.changes))
        });
        if is_alone {
            let taking = |txn: &mut Txn| Ok(File::load(txn, dir, Intent::Write)?.attr(txn));
            return self.core.transact(Effect::Reads, taking).await;
        }
        let changed = Stamp::time_of_all(&[sum]).filter(|_| sum.changes > 0);
        Ok(Attr {
            nlink: attr.nlink.wrapping_add_signed(sum.subdirs),
            mtime: changed.unwrap_or(attr.mtime),
            ctime: changed.unwrap_or(attr.ctime),
            ..attr
        })
    }
}
