//! A node's messages about locks on keys, which the leader and a lock server take in the same way.

use std::io;

use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use shoal_env::{FrameReader, Mark};
use shoal_format::item::OwnStamp;
use shoal_format::key::range;
use shoal_format::limits::MAX_NAME;
use shoal_format::lock::{Intent, Mode, Need, Release};
use shoal_format::record::Refusal;
use shoal_format::wire::{Reply, ToServer, Walk};
use shoal_format::{Ino, KeyRange};
use tokio::sync::{mpsc, oneshot};

use super::watches::Stopped;
use super::{Disconnected, Holder, Locks};

/// Calls of one connection that are in progress at once. Beyond it, we stop reading.
const MAX_CALLS: usize = 4096;

/// After reading so many messages we let others have the thread, and heartbeats be answered.
const MESSAGES_AT_ONCE: usize = 64;

pub fn broken(why: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why.to_string())
}

impl From<Disconnected> for io::Error {
    fn from(_: Disconnected) -> Self {
        broken("the node has reconnected, or is fenced")
    }
}

/// Gives messages to `receive` in order. What they leave to be done goes on side by side.
pub async fn serve_connection<T, R, A>(
    mut reader: FrameReader,
    receive: impl Fn(ToServer) -> R,
    answer: impl Fn(T) -> A,
) -> io::Result<()>
where
    R: Future<Output = io::Result<Option<T>>>,
    A: Future<Output = io::Result<()>>,
{
    let (queue, mut queued) = mpsc::channel(MAX_CALLS);
    let reading = async {
        loop {
            for _ in 0..MESSAGES_AT_ONCE {
                let message = reader.read().await?;
                if let Some(call) = receive(message).await? {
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
                Some(call) = queued.recv(), if calls.len() < MAX_CALLS => calls.push(answer(call)),
            }
        }
    };
    tokio::select! {
        biased;
        ended = reading => ended,
        ended = answering => ended,
    }
}

/// What a message leaves to be done.
pub enum Request {
    /// It is for an inode that there has never been.
    Refuse(Ino),
    /// Once the keys are granted, if they had to be.
    Look(KeyRange, Option<oneshot::Receiver<Option<Mode>>>),
    Walk(Walk),
    /// Once the directory's writers have answered. It says whether a brief watch is wanted.
    Tally(Ino, oneshot::Receiver<u64>, bool),
    /// Once its watchers have stopped: a change to take in, or else a request that is to be made again.
    AfterWatchers(Stopped, Option<Box<(Ino, OwnStamp)>>),
    Answer(Box<Reply>),
}

impl Locks {
    /// Handles what needs no waiting, and gives back the rest.
    pub fn receive(&self, holder: Holder, message: ToServer) -> io::Result<Option<(u64, Request)>> {
        if let ToServer::Acquire { .. } | ToServer::Look { .. } | ToServer::Walk { .. } = message {
            self.env.mark(Mark::LockRequest);
        }
        message.subject().inspect(|ino| self.demand.note(*ino));
        match message {
            ToServer::Release(releases) => {
                if releases.len() > Release::MAX_AT_ONCE || releases.iter().any(|it| it.range.is_empty()) {
                    return Err(broken("an empty release, or too many"));
                }
                self.release(holder, releases)?
            }
            ToServer::Acquire { id, needs } => {
                if let Some(ino) = self.unused_inode(&needs)? {
                    return Ok(Some((id, Request::Refuse(ino))));
                }
                if let Some(stopped) = self.stop_watchers_for(holder, &needs)? {
                    return Ok(Some((id, Request::AfterWatchers(stopped, None))));
                }
                self.acquire(holder, id, needs, None)?;
            }
            ToServer::Walk { id, walk } => {
                if walk.names.len() > Walk::MAX_NAMES || walk.names.iter().any(|name| name.len() > MAX_NAME) {
                    return Err(broken("too long a path"));
                }
                let is_unused = self.is_unused(walk.from)?;
                return Ok(Some((
                    id,
                    if is_unused { Request::Refuse(walk.from) } else { Request::Walk(walk) },
                )));
            }
            ToServer::Look { keys, .. } if keys.is_empty() => return Err(broken("an empty look")),
            ToServer::Look { id, keys, need: None } => return Ok(Some((id, Request::Look(keys, None)))),
            ToServer::Look { id, keys, need: Some(need) } => {
                if let Some(ino) = self.unused_inode(std::slice::from_ref(&need))? {
                    return Ok(Some((id, Request::Refuse(ino))));
                }
                let (granted, mode) = oneshot::channel();
                self.acquire(holder, id, vec![need], Some(granted))?;
                return Ok(Some((id, Request::Look(keys, Some(mode)))));
            }
            ToServer::Tally { id, dir, own } => return Ok(Some((id, self.take_tally(holder, dir, own)?))),
            ToServer::Stamp { ticket, stamp, is_final } => {
                self.take_stamp(holder, ticket, stamp, is_final)?
            }
            _ => return Err(broken("a message for another kind of server")),
        }
        Ok(None)
    }

    /// `confirm` returns once it is known that nobody had taken our place when it began.
    pub async fn answer(
        &self,
        holder: Holder,
        id: u64,
        request: Request,
        confirm: impl Future<Output = ()>,
    ) -> io::Result<Reply> {
        Ok(match request {
            Request::Refuse(ino) => {
                // A successor may have given out that number, while the node's lease still runs.
                Box::pin(confirm).await;
                Reply::Refused(Refusal(format!("there is no inode {ino}")))
            }
            Request::Walk(walk) => Reply::Walked(Box::pin(self.walk(holder, id, walk)).await?),
            Request::Answer(reply) => *reply,
            Request::AfterWatchers(stopped, change) => {
                let _no_watch = stopped.wait().await;
                // It may have been granted the lock again meanwhile.
                let taken =
                    change.map(|it| self.take_tally(holder, it.0, OwnStamp { is_final: false, ..it.1 }));
                if let Some(Request::Answer(reply)) = taken.transpose()? { *reply } else { Reply::Busy }
            }
            Request::Tally(dir, answered, wants_brief_watch) => {
                let sum = Box::pin(self.add_stamps(dir, answered)).await;
                if wants_brief_watch && sum.is_some() {
                    self.with(|state| self.offer_brief_watch(state, holder, dir));
                }
                sum.map_or(Reply::Busy, Reply::Stamps)
            }
            Request::Look(keys, granted) => {
                let mode = match granted {
                    Some(granted) => granted.await.map_err(broken)?,
                    None => Some(Mode::Shared),
                };
                let found = mode.map(|mode| self.look(holder, id, keys, mode));
                Reply::Found(OptionFuture::from(found).await.unwrap_or_default())
            }
        })
    }

    /// The inode that these are for, if its number hasn't been given out.
    fn unused_inode(&self, needs: &[Need]) -> io::Result<Option<Ino>> {
        let ino = inode_of(needs).ok_or_else(|| broken("a malformed request for locks"))?;
        Ok(self.is_unused(ino)?.then_some(ino))
    }

    /// Unused numbers are granted without a look at who holds them, even during recovery.
    fn is_unused(&self, ino: Ino) -> io::Result<bool> {
        if !self.grants(ino) {
            return Err(broken("a request for another server's inode"));
        }
        Ok(ino >= self.published.read().state.accounts.next_ino)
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
    (needs.len() <= Need::MOST_IN_A_REQUEST && needs.iter().all(is_sound)).then_some(ino)
}
