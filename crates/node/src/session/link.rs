//! Requests to the server, which outlast connections: whatever is unanswered when one breaks is
//! sent again on the next.
//!
//! What a message means for the node's state happens here, under the mutex and in the order of
//! arrival, before anybody is woken. So nothing depends on a caller that may have given up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::channel::oneshot;
use shoal_env::{Instant, Outbox};
use shoal_format::item::OwnStamp;
use shoal_format::key::range;
use shoal_format::lock::Need;
use shoal_format::release::Since;
use shoal_format::spread::LockMap;
use shoal_format::wire::{Call, Grant, Notice, Presses, Reply, ToNode, ToServer, Walk};
use shoal_format::{Ino, Key, KeyRange, Kind};

use super::lock_servers::LockServers;
use crate::items::read_with_lock::Awaited;
use crate::locks::{OpId, Origin};
use crate::state::{Core, State};
use crate::{Error, Result};

#[derive(Default)]
pub struct Link {
    /// For each heartbeat to say.
    pub has_unsafe_sendfile: bool,
    /// Likewise: see [`crate::session::waits`].
    pub presses: Presses,
    /// When a server last had a program's request made again, in place of keeping it waiting.
    pub put_off: Option<Instant>,
    /// When a program last stopped waiting for a file lock. It may try again and again, each time too briefly to be noticed.
    pub gave_up: Option<Instant>,
    /// A program is waiting for this connection to end.
    pub must_end: bool,
    /// The leader that last welcomed us.
    pub leader: String,
    outbox: Option<Outbox>,
    pending: BTreeMap<u64, Pending>,
    /// Requests that wait for a file to be closed everywhere. They are kept apart because there may be
    /// any number of them, for days.
    awaiting_close: BTreeMap<u64, Pending>,
    last_id: u64,
    pub lock_servers: LockServers,
    /// When this connection last gave us anything.
    pub last_heard: Instant,
    /// How many requests leaders have answered. Only that shows that they hear us.
    pub answers: u64,
    pub last_heartbeat: Instant,
    /// Busy directories that we have changed since the last heartbeat.
    pub stamped: BTreeSet<Ino>,
    /// The latest [`Reply::Late`], and when it came.
    pub late: Option<(String, Instant)>,
}

struct Pending {
    message: ToServer,
    sent: Instant,
    /// The operation that a grant must stay for, until it has run.
    op: Option<OpId>,
    awaited: Awaited,
    /// Not to be sent again.
    withdrawn: bool,
    answer: oneshot::Sender<Reply>,
}

/// Cancelled if the incarnation that asked is fenced.
pub type Answer = oneshot::Receiver<Reply>;

impl Link {
    pub fn is_connected(&self) -> bool {
        self.outbox.is_some()
    }

    pub fn connect(&mut self, outbox: Outbox, lock_map: Option<LockMap>, now: Instant) {
        self.pending.retain(|_, pending| {
            !matches!(pending.message, ToServer::Call { call: Call::Heartbeat { .. }, .. })
                || !pending.answer.is_canceled()
        });
        self.lock_servers.begin(lock_map, &outbox);
        for Pending { message, .. } in self.pending.values().chain(self.awaiting_close.values()) {
            match self.lock_servers.place_for(message) {
                Some(place) => self.lock_servers.send(place, message),
                None => outbox.send(message),
            }
        }
        (self.outbox, self.last_heard) = (Some(outbox), now);
    }

    /// Sends a lock server, which has just had our hello, the requests that have waited for it.
    pub fn send_waiting(&mut self, place: usize) {
        for Pending { message, .. } in self.pending.values().chain(self.awaiting_close.values()) {
            if self.lock_servers.place_for(message) == Some(place) {
                self.lock_servers.send(place, message);
            }
        }
    }

    /// Or the leader would take the end of this connection for that of our process.
    pub fn say_we_hang_up(&self) {
        if let Some(outbox) = self.outbox.as_ref().filter(|outbox| outbox.protocol() >= 18) {
            outbox.queue(&ToServer::HangingUp);
            outbox.write_here();
        }
    }

    pub fn disconnect(&mut self) {
        (self.outbox, self.must_end) = (None, false);
        self.lock_servers.end();
        // What a tally says of our stamp holds only on its own connection.
        self.pending.retain(|_, it| !it.withdrawn && !matches!(it.message, ToServer::Tally { .. }));
        // A cordon soon ends by itself, and the next leader may be too old for it.
        self.pending.retain(|_, it| {
            !matches!(
                &it.message,
                ToServer::Call {
                    call: Call::Announce(_, Notice::Cordon { .. } | Notice::EndOfCordon(_)),
                    ..
                }
            )
        });
        // Under another map, these numbers might have been locked by a node that has yet to declare so.
        for pending in self.pending.values_mut() {
            if let ToServer::Call { call, .. } = &mut pending.message
                && let Call::Claim(inos) = call
            {
                *call = Call::Inodes { count: inos.end.0.saturating_sub(inos.start.0) };
            }
        }
    }

    /// Of the latest request.
    pub fn last_id(&self) -> u64 {
        self.last_id
    }

    /// For a hello: higher than any before.
    pub fn next_attempt(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    /// Has a call for a file lock answered or cancelled soon. A lock that is granted on a connection
    /// which breaks goes with the next hello.
    pub fn withdraw(&mut self, id: u64) {
        if !self.is_connected() {
            self.pending.remove(&id);
        } else if let Some(pending) = self.pending.get_mut(&id) {
            pending.withdrawn = true;
            self.send(&ToServer::Withdraw { id });
        }
    }

    /// False if no commit is waiting for its answer.
    pub fn withdraw_commit(&mut self) -> bool {
        let is_commit =
            |_: &u64, it: &mut Pending| matches!(it.message, ToServer::Call { call: Call::Commit(..), .. });
        self.pending.extract_if(.., is_commit).count() > 0
    }

    pub fn abandon_calls(&mut self) {
        self.awaiting_close.clear();
        // The change may have been committed, and the next incarnation can tell of it just as well.
        self.pending.retain(|_, pending| match &pending.message {
            ToServer::Call { call: Call::Announce(_, notice), .. } => {
                // Whoever waits for the answer to a question asks again, or learns that the node has ended.
                !matches!(notice, Notice::Counting | Notice::Wanted(_) | Notice::Overwriting(_))
            }
            _ => false,
        });
    }

    /// Some of them rest on locks that we held. Their operations ask again.
    pub fn abandon_lock_requests(&mut self) {
        self.pending.retain(|_, pending| matches!(pending.message, ToServer::Call { .. }));
    }

    pub fn call(&mut self, call: Call, now: Instant) -> Answer {
        self.request(|id| ToServer::Call { id, call }, None, now)
    }

    pub fn acquire(&mut self, needs: Vec<Need>, op: OpId, now: Instant) -> Answer {
        self.request(|id| ToServer::Acquire { id, needs }, Some(op), now)
    }

    /// The caller must write the lock servers' outboxes.
    pub fn tally(&mut self, dir: Ino, own: OwnStamp, now: Instant) -> Answer {
        self.request(|id| ToServer::Tally { id, dir, own }, None, now)
    }

    pub fn unanswered_count(&self) -> usize {
        self.pending.len()
    }

    /// What programs may have been waiting for, for so long.
    pub fn waits(&self, time: Duration, now: Instant) -> Presses {
        let kind = |pending: &Pending| match &pending.message {
            ToServer::Call { call: Call::FileLock(_), .. } => Presses::ForFileLocks,
            ToServer::Call { call: Call::Claim(_) | Call::Inodes { .. } | Call::Announce(..), .. } => {
                Presses::ForAnyLock
            }
            ToServer::Call { .. } => Presses::ForNothing,
            ToServer::Acquire { needs, .. } if needs.iter().all(|need| need.is_optional.0) => {
                Presses::ForNothing
            }
            ToServer::Look { need: Some(need), .. } if need.is_optional.0 => Presses::ForNothing,
            ToServer::Walk { walk, .. } if walk.for_user.is_some() => Presses::ForNothing,
            _ => Presses::ForAnyLock,
        };
        if self.put_off.is_some_and(|last| now - last <= 4 * time) {
            return Presses::ForAnyLock;
        }
        self.pending
            .values()
            .filter(|it| now - it.sent >= time)
            .map(kind)
            .fold(Presses::ForNothing, Presses::max)
    }

    /// Whether a call of this kind is unanswered.
    pub fn awaits(&self, is_kind: impl Fn(&Call) -> bool) -> bool {
        self.unanswered().any(is_kind)
    }

    pub fn unanswered(&self) -> impl Iterator<Item = &Call> {
        self.pending.values().filter_map(|pending| match &pending.message {
            ToServer::Call { call, .. } => Some(call),
            _ => None,
        })
    }

    fn take(&mut self, id: u64) -> Option<Pending> {
        self.pending.remove(&id).or_else(|| self.awaiting_close.remove(&id))
    }

    fn request(&mut self, message: impl FnOnce(u64) -> ToServer, op: Option<OpId>, sent: Instant) -> Answer {
        self.last_id += 1;
        let (message, (answer, answered)) = (message(self.last_id), oneshot::channel());
        match self.lock_servers.place_for(&message) {
            Some(place)
                if op.is_some() || matches!(message, ToServer::Walk { .. } | ToServer::Tally { .. }) =>
            {
                self.lock_servers.queue(place, &message)
            }
            Some(place) => self.lock_servers.send(place, &message),
            None => self.send(&message),
        }
        let awaits_close =
            matches!(&message, ToServer::Acquire { needs, .. } if needs.iter().any(Need::awaits_close));
        let requests = if awaits_close { &mut self.awaiting_close } else { &mut self.pending };
        requests.insert(
            self.last_id,
            Pending { message, sent, op, awaited: Awaited::default(), withdrawn: false, answer },
        );
        answered
    }

    /// `None` with no connection.
    pub fn protocol(&self) -> Option<u32> {
        self.outbox.as_ref().map(Outbox::protocol)
    }

    pub fn outbox(&self) -> Option<&Outbox> {
        self.outbox.as_ref()
    }

    /// To the leader. With no connection, this does nothing.
    pub fn send(&self, message: &ToServer) {
        if let Some(outbox) = &self.outbox {
            outbox.send(message);
        }
    }
}

impl State {
    pub fn heartbeat(&mut self) -> Answer {
        self.link.last_heartbeat = self.env.now();
        self.tell_of_return();
        self.tell_of_programs();
        self.note_absences();
        self.look_at_open_files();
        self.help_to_upgrade();
        let stamped = self.link.lock_servers.send_stamps(std::mem::take(&mut self.link.stamped));
        let (now, has_unsafe_sendfile) = (self.env.now(), self.link.has_unsafe_sendfile);
        let overwriting = Since(self.overwriting());
        self.link.call(
            Call::Heartbeat {
                stamped,
                urgent: !self.has_lease(now),
                has_unsafe_sendfile,
                served: self.served(),
                behind: Since(self.quotas_behind()),
                presses: Since(self.link.presses),
                overwriting,
            },
            now,
        )
    }

    /// Without a `need`, we hold `keys` already.
    pub fn look(&mut self, keys: KeyRange, need: Option<Need>, op: OpId) -> Answer {
        let mut awaited = Awaited::default();
        if need.is_none() {
            self.await_items(&mut awaited, &keys);
        }
        let answer = self.link.request(|id| ToServer::Look { id, keys, need }, Some(op), self.env.now());
        self.link.pending.entry(self.link.last_id).and_modify(|pending| pending.awaited = awaited);
        answer
    }

    /// If we hold the first name, the answer may bring that too.
    pub fn walk(&mut self, walk: Walk) -> Answer {
        let mut awaited = Awaited::default();
        self.await_items(&mut awaited, &Key::entry(walk.from, &walk.names[0]).only());
        let answer = self.link.request(|id| ToServer::Walk { id, walk }, None, self.env.now());
        self.link.pending.entry(self.link.last_id).and_modify(|pending| pending.awaited = awaited);
        answer
    }

    /// `place` is the sender's among those who grant locks.
    pub fn receive(&mut self, place: usize, message: ToNode) {
        match message {
            ToNode::Reply { id, reply } => self.receive_reply(id, reply),
            ToNode::Grant(grant) => self.receive_grant(place, grant),
            ToNode::Recall(recall) => {
                self.note_wanted_keys(&recall.range);
                self.recall(recall)
            }
            ToNode::SearchAt(_) | ToNode::LocksMoved | ToNode::Pong | ToNode::Dial { .. } => {}
            ToNode::StampWanted(ticket) => self.tell_stamp(place, ticket),
            ToNode::Watch(watch) => self.begin_watch(watch),
            ToNode::BriefWatch(watch, number) => self.begin_brief_watch(place, watch, number),
            ToNode::WatchEnded(ticket) => self.end_watch(place, ticket),
            ToNode::Sweep(who) => self.sweep(who),
            ToNode::Doubt(doubt) => self.answer_doubt(doubt),
            ToNode::Notice(ticket, notice) => self.take_notice(ticket, notice),
        }
    }

    /// Takes `reply` for the answer to the commit with this counter, if that awaits one.
    pub fn answer_commit(&mut self, counter: u64, reply: Reply) {
        let id = self.link.pending.iter().find_map(|(id, pending)| match &pending.message {
            ToServer::Call { call: Call::Commit(commit, ..), .. } if commit.counter == counter => Some(*id),
            _ => None,
        });
        if let Some(id) = id {
            self.receive_reply(id, reply);
        }
    }

    fn receive_reply(&mut self, id: u64, reply: Reply) {
        let Some(Pending { message, sent, mut awaited, answer, .. }) = self.link.take(id) else {
            return;
        };
        if let Reply::Found(found) = reply {
            self.take_in(awaited, found);
            return drop(answer.send(Reply::Done));
        }
        if let Reply::Walked(mut walked) = reply {
            let unread = walked.unread.take().and_then(|leaf| Some((awaited.take(&leaf.range.start)?, leaf)));
            self.take_in(awaited, std::mem::take(&mut walked.found));
            // A server that has been replaced knows nothing of what its successor has granted. The successor
            // grants nothing while we have a lease and haven't gone over to it.
            let is_true = self.has_lease(self.env.now());
            let tell = move || drop(answer.send(if is_true { Reply::Walked(walked) } else { Reply::Busy }));
            return match unread {
                Some((fill, leaf)) => self.fill_from_leaf(fill, leaf, tell),
                None => tell(),
            };
        }
        match (message, &reply) {
            (
                ToServer::Call {
                    call: Call::Recheck(_) | Call::Room { .. } | Call::FreeSpace { .. }, ..
                },
                Reply::News(news),
            ) => self.hear(news.clone()),
            (_, Reply::News(news)) => {
                if !self.has_lease(self.env.now()) {
                    self.note_lapse();
                }
                // From when we asked, because we can't know how long the answer took.
                if !self.leaving {
                    self.lease_until = self.lease_until.max(sent + self.life().lease);
                }
                self.hear(news.clone());
            }
            (ToServer::Call { call: Call::Commit(commit, ..), .. }, Reply::Committed { number, news }) => {
                self.link.lock_servers.committed = *number;
                self.own_runs.extend(commit.run.map(|run| (*number, run)));
                self.own_runs.retain(|(number, _)| *number > self.main.floor);
                self.hear(news.clone());
                self.items.frozen.iter().for_each(|frozen| self.items.activity.note_commit(*number, frozen));
                self.finish_commit();
            }
            (ToServer::Call { call: Call::Inodes { .. }, .. }, Reply::Inodes(inos)) => {
                drop(self.link.call(Call::Claim(inos.clone()), self.env.now()))
            }
            (ToServer::Call { call: Call::Claim(_), .. }, _) => self.ask_for_inos(),
            (ToServer::Call { call: Call::Space(call), .. }, _) => self.receive_space(call, &reply),
            (ToServer::Call { call: Call::Announce(ino, Notice::Owner | Notice::Moved), .. }, _) => {
                self.owner_announced(ino, &reply)
            }
            (ToServer::Call { call: Call::Announce(ino, Notice::Size(_) | Notice::Growing), .. }, _) => {
                self.size_announced(ino, id, &reply)
            }
            (
                ToServer::Call {
                    call: Call::Announce(_, Notice::Shorter) | Call::ReturnSpace { .. }, ..
                },
                _,
            ) => self.signals.progress.raise(),
            (ToServer::Call { call: Call::FileLock(call), .. }, Reply::Done) => self.file_locks.apply(&call),
            _ => {}
        }
        let _ = answer.send(reply);
    }

    fn receive_grant(&mut self, place: usize, grant: Grant) {
        self.link.lock_servers.note_grant(place, grant.serial);
        self.adopt(&grant.main);
        let mut pending = self.link.take(grant.id);
        let (op, needs, looked_at) = match &mut pending {
            Some(Pending { op, message: ToServer::Acquire { needs, .. }, .. }) => {
                (*op, std::mem::take(needs), Vec::new())
            }
            // If it is sent again, it must not queue behind those who wait for what it has pinned.
            Some(Pending { op, message: ToServer::Look { keys, need, .. }, .. }) => match need.take() {
                Some(need) => (*op, vec![need], vec![keys.clone()]),
                None => {
                    let named = grant.ranges.first().map(|named| named.range.start.ino);
                    named.inspect(|ino| self.locks.note_offer(*ino, self.env.now()));
                    (None, Vec::new(), Vec::from_iter(named.map(range::body)))
                }
            },
            Some(Pending { message: ToServer::Walk { walk, .. }, .. }) => {
                self.locks.note_step(walk, &grant.ranges);
                let firsts = grant.ranges.iter().map(|granted| &granted.range.start);
                let read =
                    firsts.map(|key| if key.kind == Kind::Entry { key.only() } else { range::body(key.ino) });
                (None, Vec::new(), read.collect())
            }
            _ => (None, Vec::new(), Vec::new()),
        };
        let origin = match &pending {
            _ if grant.fresh.is_some() => Origin::Fresh,
            Some(Pending { message: ToServer::Walk { .. }, .. }) => Origin::Walk,
            _ => Origin::Need,
        };
        self.take_locks(grant.ranges, grant.main.0.version, origin, op, &needs);
        if let Some(fresh) = grant.fresh {
            self.receive_inos(fresh);
        }
        match pending {
            Some(mut pending) if !looked_at.is_empty() => {
                if !self.link.lock_servers.may_lack_commit(grant.upto) {
                    looked_at.iter().for_each(|keys| self.await_items(&mut pending.awaited, keys));
                }
                self.link.pending.insert(grant.id, pending);
            }
            Some(pending) => _ = pending.answer.send(Reply::Done),
            None => {}
        }
    }
}

impl Core {
    /// Gets news that is no older than this call, from a server that still leads.
    pub async fn refresh(&self) -> Result<()> {
        self.call(Call::Heartbeat {
            stamped: Vec::new(),
            urgent: true,
            has_unsafe_sendfile: false,
            served: self.with(|state| state.served()),
            behind: Since(self.with(|state| state.quotas_behind())),
            presses: Since(self.with(|state| state.link.presses)),
            overwriting: Since::default(),
        })
        .await
        .map(drop)
    }

    /// For a call that all nodes must commit for. It waits until each has, or has been closed.
    pub async fn call_patiently(&self, call: Call) -> Result<Reply> {
        loop {
            match self.call(call.clone()).await? {
                Reply::Late(whom) => self.with(|state| state.link.late = Some((whom, self.env.now()))),
                reply => return Ok(reply),
            }
        }
    }

    /// A call that means the same whichever incarnation makes it.
    pub async fn call(&self, call: Call) -> Result<Reply> {
        if let Some(image) = &self.image {
            return self.with(|state| state.check_alive()).and_then(|()| image.answer(call));
        }
        loop {
            let answer = self
                .wait(|state| state.life.is_some().then(|| state.link.call(call.clone(), self.env.now())))
                .await?;
            match answer.await {
                Ok(Reply::Refused(refusal)) => return Err(Error::Refused(refusal.0)),
                Ok(reply) => return Ok(reply),
                // Leaving is done if the server has closed us, whatever its reason.
                Err(oneshot::Canceled) if matches!(call, Call::Leave { .. }) => return Ok(Reply::Done),
                Err(oneshot::Canceled) => {}
            }
        }
    }
}
