//! One connection from a node. Messages about locks are handled at once and in order; calls that
//! wait are answered as they finish.
//!
//! Nothing that a peer sends can make the server panic. A peer that breaks the protocol is cut off.

use std::io;
use std::sync::Arc;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, future};
use shoal_env::{FrameReader, Mark, Outbox, Side, Stream};
use shoal_format::accounts::Standing;
use shoal_format::key::range;
use shoal_format::limits::{INODE_GROUP, MAX_QUERY_TAGS, PROTOCOL_VERSION};
use shoal_format::lock::{Intent, Mode, Need};
use shoal_format::record::{Commit, Record, Refusal};
use shoal_format::wire::{Call, Greeting, Hello, Invitation, Purpose, Reply, ToNode, ToServer, Welcome};
use shoal_format::{Incarnation, Ino, Key, KeyRange, codec};
use tokio::sync::{mpsc, oneshot};
use tracing::{debug, error, info};

use crate::leader::Leader;
use crate::locks::Holder;
use crate::roster::{Declared, Roster, Unseated};
use crate::{changes, looks, notices, reindex, snapshot, space, status};

/// Calls of one connection that are in progress at once. Beyond it, we stop reading.
const MAX_CALLS: usize = 4096;
/// What the record adds to a commit, and more.
const COMMIT_OVERHEAD: u64 = 64;

/// Makes sure that the peer is one of us, and gives the rest of the connection's life.
pub async fn secure(leader: Arc<Leader>, stream: Stream) -> io::Result<impl Future<Output = ()>> {
    let stream = leader.env.secure(stream, Side::Server).await?;
    Ok(async move {
        if let Err(error) = converse(&leader, stream).await {
            debug!(%error, "a connection has ended");
        }
    })
}

async fn converse(leader: &Arc<Leader>, stream: Stream) -> io::Result<()> {
    let (env, patience) = (&leader.env, leader.settings.absence_timeout);
    let (mut reader, outbox, writing) = shoal_env::split(stream);
    outbox.send(&Invitation);
    let reading = async move {
        let hello = env.timeout(patience, reader.read_bytes()).await??;
        match greet(leader, &hello, &outbox).await? {
            Some((who, holder)) => Session { leader, who, holder, outbox }.run(reader).await,
            None => Ok(()),
        }
    };
    // Once reading is done, writing ends by itself when the last words are sent.
    futures::try_join!(reading, writing).map(drop)
}

fn broken(why: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why.to_string())
}

/// Answers a hello, and gives the member that it leaves connected.
async fn greet(
    leader: &Arc<Leader>,
    hello: &[u8],
    outbox: &Outbox,
) -> io::Result<Option<(Incarnation, Holder)>> {
    let greeting = if codec::decode_front::<u32>(hello, "hello").map_err(broken)?.0 != PROTOCOL_VERSION {
        Greeting::WrongVersion { server: PROTOCOL_VERSION }
    } else {
        match codec::decode::<Hello>(hello, "hello").map_err(broken)? {
            Hello { volume, .. } if volume != leader.volume.id() => Greeting::WrongVolume,
            Hello { purpose: Purpose::Status, .. } => {
                let (traffic, ()) = futures::join!(status::traffic(leader), leader.pulse.confirm());
                Greeting::Status(Box::new(status::report(leader, traffic)))
            }
            Hello { purpose: Purpose::Order(order), .. } => {
                Greeting::Obeyed(changes::obey(leader, order).await)
            }
            Hello { purpose: Purpose::Resume { who, .. }, .. } if leader.has_evicted(who) => {
                Greeting::Evicted
            }
            Hello { purpose: Purpose::Join { name }, .. } => {
                let who = join(leader, name).await?;
                if !leader.has_evicted(who) {
                    return welcome(leader, who, &Declared::default(), outbox);
                }
                Greeting::Evicted
            }
            Hello { purpose: Purpose::Resume { who, locks, file_locks, attempt }, .. } => {
                let standing =
                    leader.published.read().state.accounts.members.get(&who).map(|m| (m.standing, m.counter));
                if let Some((Standing::Open, _)) = standing {
                    leader.env.mark(Mark::LocksRedeclared);
                    return welcome(leader, who, &Declared { locks, file_locks, attempt }, outbox);
                }
                // A deposed leader wouldn't know the members that joined after its time.
                leader.pulse.confirm().await;
                Greeting::Fenced { counter: standing.map(|(_, counter)| counter) }
            }
        }
    };
    outbox.send(&greeting);
    Ok(None)
}

async fn join(leader: &Leader, mut name: String) -> io::Result<Incarnation> {
    name.truncate(name.floor_char_boundary(64));
    let joined =
        leader.journal.enqueue(Record::Joined { name: name.clone() }, |accounts| accounts.next_incarnation);
    let (next, ticket) = joined.await.map_err(broken)?;
    let who = Incarnation(next.0 - 1);
    leader.journal.durable(ticket).await;
    let admitted = [who];
    future::try_join_all(leader.volume.disks().map(|disk| disk.admit(&admitted))).await.map_err(broken)?;
    info!(event = "node_joined", node = name, incarnation = who.0, "a node has joined");
    Ok(who)
}

/// A welcome carries no lease, so it needs no confirmation that we lead.
fn welcome(
    leader: &Leader,
    who: Incarnation,
    declared: &Declared,
    outbox: &Outbox,
) -> io::Result<Option<(Incarnation, Holder)>> {
    // Unused numbers are granted on the assumption that nobody holds them.
    let unused = Key::inode(leader.published.read().state.accounts.next_ino);
    if declared.locks.iter().any(|(keys, _)| keys.end > unused) {
        return Err(broken("the node claims inodes that nobody was given"));
    }
    let (news, max_commit) = (leader.news(), leader.journal.max_record() - COMMIT_OVERHEAD);
    leader.with_roster(|roster| {
        // Looked up under the roster's mutex, or a member fenced just now would get a seat again.
        let slot = leader.published.read().state.accounts.open(who).map_err(broken)?.slot;
        let holder = roster.connect(who, declared, outbox.clone(), leader.env.now());
        let holder = holder.map_err(|why| {
            if let Unseated::Clash = why {
                error!(incarnation = %who, "a node claims another's locks, and will be fenced");
                leader.env.mark(Mark::LocksClashed);
            }
            broken(format_args!("the node gets no seat: {why:?}"))
        })?;
        let (term, lease) = (leader.term, leader.settings.lease);
        outbox.send(&Greeting::Welcome(Welcome { who, slot, term, lease, max_commit, news }));
        Ok(Some((who, holder)))
    })
}

/// What a message leaves to be done.
enum Errand {
    Call(Call),
    /// Once the keys are granted, if they had to be.
    Look(KeyRange, Option<oneshot::Receiver<Option<Mode>>>),
}

struct Session<'a> {
    leader: &'a Arc<Leader>,
    who: Incarnation,
    holder: Holder,
    outbox: Outbox,
}

impl Drop for Session<'_> {
    fn drop(&mut self) {
        let mut roster = self.leader.roster.lock();
        roster.outboxes.remove(&self.holder);
        roster.looks.retain(|(holder, _), _| *holder != self.holder);
        roster.file_locks.hang_up(self.holder);
    }
}

impl Session<'_> {
    async fn run(&self, mut reader: FrameReader) -> io::Result<()> {
        let (queue, mut queued) = mpsc::channel(MAX_CALLS);
        let reading = async {
            loop {
                if let Some(call) = self.receive(reader.read().await?)? {
                    queue.send(call).await.map_err(broken)?;
                }
            }
        };
        let answering = async {
            let mut calls = FuturesUnordered::new();
            loop {
                tokio::select! {
                    biased;
                    Some(answered) = calls.next() => answered?,
                    Some((id, call)) = queued.recv(), if calls.len() < MAX_CALLS => calls.push(self.reply(id, call)),
                }
            }
        };
        // A peer that vanished without a word would otherwise keep this task for ever.
        let watching = async {
            loop {
                self.leader.env.sleep(self.leader.settings.lease).await;
                self.with_roster(|_| ())?;
            }
        };
        tokio::select! {
            biased;
            ended = reading => ended,
            ended = answering => ended,
            ended = watching => ended,
        }
    }

    async fn reply(&self, id: u64, errand: Errand) -> io::Result<()> {
        let reply = match errand {
            Errand::Call(call) => Box::pin(self.answer(id, call)).await?,
            Errand::Look(keys, granted) => {
                let mode = match granted {
                    Some(granted) => granted.await.map_err(broken)?,
                    None => Some(Mode::Shared),
                };
                let found = mode.map(|mode| looks::look(self.leader, self.holder, id, keys, mode));
                Some(Reply::Found(future::OptionFuture::from(found).await.unwrap_or_default()))
            }
        };
        reply.into_iter().for_each(|reply| self.outbox.send(&ToNode::Reply { id, reply }));
        Ok(())
    }

    /// Fails once this connection no longer speaks for its member.
    fn with_roster<T>(&self, change: impl FnOnce(&mut Roster) -> T) -> io::Result<T> {
        self.leader.with_roster(|roster| match roster.seat(self.who, self.holder) {
            Some(_) => Ok(change(roster)),
            None => Err(broken("the node has reconnected, or is fenced")),
        })
    }

    /// Handles what needs no waiting, and gives back the rest.
    fn receive(&self, message: ToServer) -> io::Result<Option<(u64, Errand)>> {
        match message {
            ToServer::Call { id, call: Call::FileLock(call) } => {
                if call.subject().1.is_empty() {
                    return Err(broken("a lock on no bytes"));
                }
                self.with_roster(|roster| roster.file_locks.call(self.holder, id, call))?;
            }
            ToServer::Withdraw { ino, id } => {
                self.with_roster(|roster| roster.file_locks.withdraw(self.holder, ino, id))?
            }
            ToServer::CaughtUp(doubt) => {
                self.with_roster(|roster| roster.file_locks.caught_up(self.holder, doubt))?
            }
            ToServer::Noted(ticket) => self.leader.notices.note(ticket, self.who),
            // When a partition heals, a connection that the node has given up delivers what it still held.
            ToServer::Call { id, call } => return self.with_roster(|_| Some((id, Errand::Call(call)))),
            ToServer::Release(release) if release.range.is_empty() => return Err(broken("an empty release")),
            ToServer::Release(release) => {
                self.with_roster(|roster| roster.locks.release(self.holder, &release))?
            }
            ToServer::Acquire { id, needs } => {
                if self.may_lock(id, &needs)? {
                    self.with_roster(|roster| {
                        roster.locks.acquire(self.holder, id, needs, self.leader.env.now())
                    })?;
                }
            }
            ToServer::Look { keys, .. } if keys.is_empty() => return Err(broken("an empty look")),
            ToServer::Look { id, keys, need: None } => return Ok(Some((id, Errand::Look(keys, None)))),
            ToServer::Look { id, keys, need: Some(need) } => {
                if self.may_lock(id, std::slice::from_ref(&need))? {
                    let (granted, mode) = oneshot::channel();
                    self.with_roster(|roster| {
                        roster.looks.insert((self.holder, id), granted);
                        roster.locks.acquire(self.holder, id, vec![need], self.leader.env.now());
                    })?;
                    return Ok(Some((id, Errand::Look(keys, Some(mode)))));
                }
            }
        }
        Ok(None)
    }

    /// If not, the request has been refused.
    fn may_lock(&self, id: u64, needs: &[Need]) -> io::Result<bool> {
        let ino = inode_of(needs).ok_or_else(|| broken("a malformed request for locks"))?;
        // Unused numbers are granted without a look at who holds them, even during recovery.
        let exists = ino < self.leader.published.read().state.accounts.next_ino;
        if !exists {
            let reply = Reply::Refused(Refusal(format!("there is no inode {ino}")));
            self.outbox.send(&ToNode::Reply { id, reply });
        }
        Ok(exists)
    }

    async fn answer(&self, id: u64, call: Call) -> io::Result<Option<Reply>> {
        let leader = self.leader;
        let reply = match call {
            Call::Heartbeat { .. } if leader.has_evicted(self.who) => {
                return Err(broken("the node is evicted"));
            }
            Call::Heartbeat { stamped, urgent } => {
                let now = leader.env.now();
                self.with_roster(|roster| {
                    roster.locks.stamped(&stamped, now);
                    roster.seats.entry(self.who).and_modify(|seat| seat.last_heard = now);
                })?;
                if urgent {
                    leader.pulse.confirm().await
                } else {
                    leader.pulse.confirm_at_leisure().await
                }
                Ok(Reply::News(leader.news()))
            }
            Call::FileLock(_) => unreachable!("it is handled as it is received"),
            Call::Commit(commit) => self.commit(commit).await,
            Call::Space(call) => space::grant(leader, self.who, call).await,
            Call::Inodes { count } => return self.grant_inodes(id, count).await.map(|()| None),
            Call::CompactIndex => {
                leader.purge_wish.make().await;
                Ok(Reply::Done)
            }
            Call::Damaged(ptr) => {
                reindex::examine(leader, ptr);
                Ok(Reply::Done)
            }
            Call::NewOwner(ino) => {
                notices::announce_owner(leader, self.who, ino).await;
                Ok(Reply::Done)
            }
            Call::Snapshot(sought) if sought.len() > MAX_QUERY_TAGS => return Err(broken("too many tags")),
            Call::Snapshot(sought) => Ok(snapshot::take(leader, &sought).await),
            Call::Locate { ranges, view } => Ok(snapshot::locate(leader, &ranges, view).await),
            // Refused only if it was done already.
            Call::Swept(who) => {
                leader.journal.append(Record::Swept { who }).await.or(Ok(())).map(|()| Reply::Done)
            }
            Call::Leave { has_orphans } => {
                info!(event = "node_left", incarnation = self.who.0, "a node is leaving");
                leader
                    .journal
                    .append(Record::Closed { who: self.who, has_orphans })
                    .await
                    .map(|()| Reply::Done)
            }
        };
        match reply {
            Ok(reply) => Ok(Some(reply)),
            // It learns that it is fenced, and how far it got, when it reconnects.
            Err(refusal) if leader.journal.ahead(|accounts| accounts.open(self.who).is_err()).0 => {
                Err(broken(refusal))
            }
            Err(refusal) => {
                error!(incarnation = %self.who, %refusal, "refused a node's request");
                Ok(Some(Reply::Refused(refusal)))
            }
        }
    }

    async fn commit(&self, commit: Commit) -> Result<Reply, Refusal> {
        let Leader { env, journal, .. } = &**self.leader;
        let (by, counter) = (self.who, commit.counter);
        let (number, ticket) =
            match journal.enqueue(Record::Committed { by, commit }, |accounts| accounts.last_commit).await {
                Ok(queued) => {
                    env.mark(Mark::Commit);
                    queued
                }
                Err(refusal) => {
                    match journal.ahead(|accounts| accounts.open(by).map(|m| (m.counter, m.last_commit))) {
                        // A resend. The original may still be on its way to the disk.
                        (Ok((last, number)), ticket) if last == counter && counter > 0 => {
                            env.mark(Mark::DuplicateCommit);
                            (number, ticket)
                        }
                        _ => return Err(refusal),
                    }
                }
            };
        journal.durable(ticket).await;
        Ok(Reply::Committed { number, news: self.leader.news() })
    }

    async fn grant_inodes(&self, id: u64, count: u64) -> io::Result<()> {
        let count = count.clamp(1, 1 << 24).next_multiple_of(INODE_GROUP);
        let journal = &self.leader.journal;
        loop {
            let (end, ticket) =
                journal.enqueue(Record::InodesGranted { count }, |a| a.next_ino).await.map_err(broken)?;
            journal.durable(ticket).await;
            let fresh = Ino(end.0 - count)..end;
            let keys = range::inodes(fresh.clone());
            let sent = self.with_roster(|roster| {
                let serial = roster.locks.grant_fresh(self.holder, &keys)?;
                self.leader.grant(
                    roster,
                    self.holder,
                    id,
                    serial,
                    vec![(keys, Mode::Exclusive)],
                    Some(fresh),
                );
                Some(())
            });
            if sent?.is_some() {
                return Ok(());
            }
        }
    }
}

/// The one inode that a well-formed request is about.
fn inode_of(needs: &[Need]) -> Option<Ino> {
    let ino = needs.first()?.range.start.ino;
    let is_sound = |need: &Need| {
        !need.range.is_empty()
            && range::covers(&range::whole(ino), &need.range)
            && range::covers(&need.wish, &need.range)
            && range::covers(&range::group(ino), &need.wish)
            && (matches!(need.intent, Intent::Read | Intent::Write) || need.range == range::body(ino))
    };
    (needs.len() <= 64 && needs.iter().all(is_sound)).then_some(ino)
}
