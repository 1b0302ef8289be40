//! One connection from a node. Messages about locks are handled at once and in order; calls that
//! wait are answered as they finish.
//!
//! Nothing that a peer sends can make the server panic. A peer that breaks the protocol is cut off.

mod calls;
mod changes;
mod greeting;

use std::io;
use std::sync::Arc;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, future};
use shoal_disk::Volume;
use shoal_env::{Env, FrameReader, Mark, Outbox, Side, Stream};
use shoal_format::key::range;
use shoal_format::limits::MAX_NAME;
use shoal_format::lock::{Intent, Mode, Need, Release};
use shoal_format::record::Refusal;
use shoal_format::wire::{Call, Invitation, Reply, ToNode, ToServer, Walk};
use shoal_format::{Incarnation, Ino, KeyRange, Settings, Term};
use tokio::sync::{mpsc, oneshot};
use tracing::debug;

use self::greeting::{Peer, greet};
use crate::backlog::Backlog;
use crate::compact::Compactor;
use crate::election::Heartbeat;
use crate::journal::{Journal, Notes};
use crate::locks::{Disconnected, Holder, Locks};
use crate::members::{Members, Posted, Roster};
use crate::merge::Merger;
use crate::search::{self, Searches};
use crate::space::{Allocator, DiskAdder};
use crate::status::Reporter;
use crate::view;
use crate::workers::hiring::Hiring;

/// Calls of one connection that are in progress at once. Beyond it, we stop reading.
const MAX_CALLS: usize = 4096;
/// After reading so many messages we let others have the thread, and heartbeats be answered.
const MESSAGES_AT_ONCE: usize = 64;

/// Those that a request can be for.
pub struct Parts {
    pub env: Env,
    pub settings: Settings,
    pub volume: Volume,
    pub term: Term,
    pub heartbeat: Arc<Heartbeat>,
    pub published: view::Reader,
    pub journal: Arc<Journal>,
    pub notes: Arc<Notes>,
    pub allocator: Arc<Allocator>,
    pub disk_adder: Arc<DiskAdder>,
    pub backlog: Arc<Backlog>,
    pub locks: Arc<Locks>,
    pub members: Arc<Members>,
    pub hiring: Arc<Hiring>,
    pub merger: Arc<Merger>,
    pub compactor: Arc<Compactor>,
    pub reporter: Arc<Reporter>,
    pub searches: Arc<Searches>,
}

/// Makes sure that the peer is one of us, and gives the rest of the connection's life.
pub async fn secure(parts: Arc<Parts>, stream: Stream) -> io::Result<impl Future<Output = ()>> {
    let stream = parts.env.secure(stream, Side::Server).await?;
    Ok(async move {
        if let Err(error) = converse(&parts, stream).await {
            debug!(%error, "a connection has ended");
        }
    })
}

async fn converse(parts: &Arc<Parts>, stream: Stream) -> io::Result<()> {
    let (env, patience) = (&parts.env, parts.settings.absence_timeout);
    let (mut reader, outbox, writing) = shoal_env::split(stream);
    outbox.send(&Invitation);
    let mut writing = Box::pin(writing);
    let greeting = async { greet(parts, &env.timeout(patience, reader.read_bytes()).await??, &outbox).await };
    let peer = tokio::select! {
        biased;
        peer = greeting => peer?,
        written = &mut writing => return written,
    };
    let peer = match (peer, parts.searches.clone()) {
        (Some(Peer::Searcher(who)), searches) => {
            return search::serve(searches, who, reader, outbox, writing).await;
        }
        (Some(Peer::Follower(at)), searches) => {
            return search::feed(searches, at, reader, outbox, writing).await;
        }
        (peer, _) => peer,
    };
    let reading = async move {
        match peer {
            Some(Peer::Node(who, holder)) => Session { parts, who, holder, outbox }.run(reader).await,
            Some(Peer::Helper { name, threads }) => parts.hiring.employ(name, threads, reader, outbox).await,
            _ => Ok(()),
        }
    };
    // Once reading is done, writing ends by itself when the last words are sent.
    futures::try_join!(reading, writing).map(drop)
}

fn broken(why: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why.to_string())
}

impl From<Disconnected> for io::Error {
    fn from(_: Disconnected) -> Self {
        broken("the node has reconnected, or is fenced")
    }
}

/// What a message leaves to be done.
enum Errand {
    Call(Call),
    Notice(Box<Posted>),
    /// A request to lock an inode that there has never been.
    Refuse(Ino),
    /// Once the keys are granted, if they had to be.
    Look(KeyRange, Option<oneshot::Receiver<Option<Mode>>>),
    Walk(Walk),
}

struct Session<'a> {
    parts: &'a Arc<Parts>,
    who: Incarnation,
    holder: Holder,
    outbox: Outbox,
}

impl Drop for Session<'_> {
    fn drop(&mut self) {
        self.parts.members.roster.lock().outboxes.remove(&self.holder);
        self.parts.locks.hang_up(self.holder);
    }
}

impl Session<'_> {
    async fn run(&self, mut reader: FrameReader) -> io::Result<()> {
        let (queue, mut queued) = mpsc::channel(MAX_CALLS);
        let reading = async {
            loop {
                for _ in 0..MESSAGES_AT_ONCE {
                    if let Some(call) = self.receive(reader.read().await?)? {
                        queue.send(call).await.map_err(broken)?;
                    }
                }
                shoal_env::yield_now().await;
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
                self.parts.env.sleep(self.parts.settings.lease).await;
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
            Errand::Notice(posted) => Some(Box::pin(posted.answered()).await),
            Errand::Refuse(ino) => {
                // A successor may have given out that number, while the node's lease from us still runs.
                Box::pin(self.parts.heartbeat.confirm()).await;
                Some(Reply::Refused(Refusal(format!("there is no inode {ino}"))))
            }
            Errand::Walk(walk) => {
                Some(Reply::Walked(Box::pin(self.parts.locks.walk(self.holder, id, walk)).await?))
            }
            Errand::Look(keys, granted) => {
                let mode = match granted {
                    Some(granted) => granted.await.map_err(broken)?,
                    None => Some(Mode::Shared),
                };
                let found = mode.map(|mode| self.parts.locks.look(self.holder, id, keys, mode));
                Some(Reply::Found(future::OptionFuture::from(found).await.unwrap_or_default()))
            }
        };
        match reply {
            Some(mut reply @ (Reply::News(_) | Reply::Committed { .. })) => {
                self.outbox.draft(move |told| {
                    if let Reply::News(news) | Reply::Committed { news, .. } = &mut reply {
                        news.main.trim(told);
                    }
                    ToNode::Reply { id, reply }
                });
                self.outbox.flush();
            }
            Some(reply) => self.outbox.send(&ToNode::Reply { id, reply }),
            None => {}
        }
        Ok(())
    }

    /// Fails once this connection no longer speaks for its member.
    fn with_roster<T>(&self, change: impl FnOnce(&mut Roster) -> T) -> io::Result<T> {
        self.parts.members.with_roster(|roster| match roster.seat(self.who, self.holder) {
            Some(_) => Ok(change(roster)),
            None => Err(Disconnected.into()),
        })
    }

    /// Handles what needs no waiting, and gives back the rest.
    fn receive(&self, message: ToServer) -> io::Result<Option<(u64, Errand)>> {
        let (locks, holder) = (&self.parts.locks, self.holder);
        if let ToServer::Acquire { .. } | ToServer::Look { .. } | ToServer::Walk { .. } = message {
            self.parts.env.mark(Mark::LockRequest);
        }
        match message {
            ToServer::Call { id, call: Call::FileLock(call) } => {
                if call.subject().1.is_empty() {
                    return Err(broken("a lock on no bytes"));
                }
                locks.call_file_lock(holder, id, call)?;
            }
            ToServer::Call { id, call: Call::Announce(ino, notice) } => {
                let posted = self
                    .with_roster(|roster| Posted::new(&self.parts.members, roster, self.who, ino, notice))?;
                return Ok(Some((id, Errand::Notice(posted.into()))));
            }
            ToServer::Withdraw { id } => locks.withdraw_file_lock(holder, id)?,
            ToServer::CaughtUp(doubt) => locks.caught_up(holder, doubt)?,
            ToServer::Noted { ticket, is_heeded, kept } => {
                self.parts.members.notices.note(ticket, self.who, is_heeded, kept)
            }
            // When a partition heals, a connection that the node has given up delivers what it still held.
            ToServer::Call { id, call } => return self.with_roster(|_| Some((id, Errand::Call(call)))),
            ToServer::Release(releases) => {
                if releases.len() > Release::MAX_AT_ONCE || releases.iter().any(|it| it.range.is_empty()) {
                    return Err(broken("an empty release, or too many"));
                }
                locks.release(holder, releases)?
            }
            ToServer::Acquire { id, needs } => {
                if let Some(ino) = self.unused_inode(&needs)? {
                    return Ok(Some((id, Errand::Refuse(ino))));
                }
                locks.acquire(holder, id, needs, None)?;
            }
            ToServer::Walk { id, walk } => {
                if walk.names.len() > Walk::MAX_NAMES || walk.names.iter().any(|name| name.len() > MAX_NAME) {
                    return Err(broken("too long a path"));
                }
                let is_unused = walk.from >= self.parts.published.read().state.accounts.next_ino;
                return Ok(Some((
                    id,
                    if is_unused { Errand::Refuse(walk.from) } else { Errand::Walk(walk) },
                )));
            }
            ToServer::Look { keys, .. } if keys.is_empty() => return Err(broken("an empty look")),
            ToServer::Look { id, keys, need: None } => return Ok(Some((id, Errand::Look(keys, None)))),
            ToServer::Look { id, keys, need: Some(need) } => {
                if let Some(ino) = self.unused_inode(std::slice::from_ref(&need))? {
                    return Ok(Some((id, Errand::Refuse(ino))));
                }
                let (granted, mode) = oneshot::channel();
                locks.acquire(holder, id, vec![need], Some(granted))?;
                return Ok(Some((id, Errand::Look(keys, Some(mode)))));
            }
        }
        Ok(None)
    }

    /// The inode that these are for, if its number hasn't been given out.
    fn unused_inode(&self, needs: &[Need]) -> io::Result<Option<Ino>> {
        let ino = inode_of(needs).ok_or_else(|| broken("a malformed request for locks"))?;
        // Unused numbers are granted without a look at who holds them, even during recovery.
        Ok((ino >= self.parts.published.read().state.accounts.next_ino).then_some(ino))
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
