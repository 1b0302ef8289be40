//! One connection from a node. Messages about locks are handled at once and in order; calls that
//! wait are answered as they finish.
//!
//! Nothing that a peer sends can make the server panic. A peer that breaks the protocol is cut off.

mod calls;
mod changes;
mod generation;
mod greeting;

use std::future::ready;
use std::io;
use std::sync::Arc;

use shoal_disk::Volume;
use shoal_env::{Delivery, Env, FrameReader, Meter, Outbox, Side, Stream};
use shoal_format::spread::LockMap;
use shoal_format::wire::{Call, Reply, ToNode, ToServer};
use shoal_format::{Incarnation, Settings, Term};
use tracing::debug;

pub use self::generation::Generation;
use self::greeting::{Peer, greet, read_hello};
use crate::backlog::Backlog;
use crate::compact::Compactor;
use crate::duty::Duty;
use crate::election::Heartbeat;
use crate::journal::{Journal, Notes};
use crate::locks::{Disconnected, Holder, Locks, Request, broken, serve_connection};
use crate::members::{Members, Posted, Roster, WardenLine};
use crate::merge::Merger;
use crate::search::{self, Searches};
use crate::snapshots::Snapshotter;
use crate::space::{Allocator, DiskAdder};
use crate::spread::Spreader;
use crate::status::Reporter;
use crate::totals::Accountant;
use crate::view;
use crate::workers::hiring::Hiring;

/// Those that a request can be for.
pub struct Parts {
    pub env: Env,
    pub settings: Settings,
    pub volume: Volume,
    pub term: Term,
    pub generation: Generation,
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
    pub keys: Arc<crate::keys::KeyKeeper>,
    pub searches: Arc<Searches>,
    pub snapshotter: Arc<Snapshotter>,
    pub accountant: Arc<Accountant>,
    pub spreader: Arc<Spreader>,
    /// Held by the one long declaration that is being entered.
    pub turn_to_declare: tokio::sync::Mutex<()>,
    /// Held by the stage of a repair that is under way.
    pub turn_to_repair: tokio::sync::Mutex<()>,
}

/// Makes sure that the peer is one of us, and gives the rest of the connection's life.
pub async fn secure(
    parts: Arc<Parts>,
    leading: Arc<Duty<Members>>,
    stream: Stream,
) -> io::Result<impl Future<Output = ()>> {
    let (delivery, meter) = (Delivery::of(&stream), parts.env.meter(&stream));
    let stream = parts.env.secure(stream, Side::Server).await?;
    Ok(async move {
        if let Err(error) = converse(&parts, leading, stream, delivery, meter).await {
            debug!(%error, "a connection has ended");
        }
    })
}

async fn converse(
    parts: &Arc<Parts>,
    leading: Arc<Duty<Members>>,
    stream: Stream,
    delivery: Delivery,
    meter: Meter,
) -> io::Result<()> {
    let (env, patience) = (&parts.env, parts.settings.absence_timeout);
    let key = shoal_env::peer_key(&stream);
    let (release, (mut reader, outbox, writing)) =
        env.timeout(patience, shoal_env::handshake::as_server(env, stream)).await??;
    let mut writing = Box::pin(writing);
    let greeting = async {
        let hello = env.timeout(patience, read_hello(parts, &mut reader, &outbox)).await??;
        greet(parts, release, &hello, &outbox).await
    };
    let (peer, entry) = tokio::select! {
        biased;
        greeted = greeting => greeted?.unzip(),
        written = &mut writing => return written,
    };
    entry.iter().for_each(|entry| entry.note_key(key));
    if let Some(Peer::Node(who, ..) | Peer::Searcher(who)) = peer
        // An older node that lacks a store stops only its heartbeats.
        && outbox.protocol() >= 17
    {
        reader.on_bytes(parts.members.clone().listen_to(who, meter));
    }
    let peer = match (peer, parts.searches.clone()) {
        (Some(Peer::Searcher(who)), searches) => {
            return search::serve(searches, who, reader, outbox, writing).await;
        }
        (Some(Peer::Follower(at)), searches) => {
            return search::feed(searches, at, reader, outbox, writing).await;
        }
        (Some(Peer::Warden(who)), _) => {
            let line = WardenLine { who, reader, outbox, delivery };
            line.keep(env, leading, Some((parts.members.clone(), entry)), writing);
            return Ok(());
        }
        (peer, _) => peer,
    };
    let node = if let Some(Peer::Node(who, holder, _)) = peer { Some((who, holder)) } else { None };
    // An older node doesn't say when it hangs up.
    let node = node.filter(|_| outbox.protocol() >= 18);
    let reading = async move {
        match peer {
            Some(Peer::Node(who, holder, lock_map)) => {
                let _connected = parts.members.note_connection(holder, delivery);
                Session { parts, who, holder, lock_map, outbox, bulletin: Default::default() }
                    .run(reader)
                    .await
            }
            Some(Peer::LockServer(address)) => {
                parts.spreader.offer(address, reader, outbox);
                Ok(())
            }
            Some(Peer::Helper { name, threads }) => parts.hiring.employ(name, threads, reader, outbox).await,
            _ => Ok(()),
        }
    };
    // Once reading is done, writing ends by itself when the last words are sent.
    futures::try_join!(reading, writing).map(drop).inspect_err(|why| {
        node.inspect(|(who, holder)| parts.members.note_broken_connection(*who, *holder, why));
    })
}

/// What a message leaves to be done.
enum Errand {
    Call(Box<Call>),
    Notice(tokio::sync::oneshot::Receiver<Reply>),
    Locks(Request),
}

struct Session<'a> {
    parts: &'a Arc<Parts>,
    who: Incarnation,
    holder: Holder,
    /// The map that it was welcomed under.
    lock_map: Option<LockMap>,
    outbox: Outbox,
    /// The edition that it was last told.
    bulletin: parking_lot::Mutex<u64>,
}

impl Drop for Session<'_> {
    fn drop(&mut self) {
        self.parts.members.roster.lock().outboxes.remove(&self.holder);
        self.parts.locks.hang_up(self.holder);
    }
}

impl Session<'_> {
    async fn run(&self, reader: FrameReader) -> io::Result<()> {
        let serving = serve_connection(
            reader,
            |message| ready(self.receive(message)),
            |(id, errand)| self.reply(id, errand),
        );
        // A peer that vanished without a word would otherwise keep this task for ever.
        let watching = async {
            loop {
                self.parts.env.sleep(self.parts.settings.lease).await;
                self.with_roster(|_| ())?;
            }
        };
        tokio::select! {
            biased;
            ended = serving => ended,
            ended = watching => ended,
        }
    }

    async fn reply(&self, id: u64, errand: Errand) -> io::Result<()> {
        let reply = match errand {
            Errand::Call(call) => Box::pin(self.answer(id, *call)).await?,
            Errand::Notice(reply) => reply.await.ok(),
            Errand::Locks(request) => {
                let confirm = async { _ = self.parts.heartbeat.confirm().await };
                Some(self.parts.locks.answer(self.holder, id, request, confirm).await?)
            }
        };
        match reply {
            Some(mut reply @ (Reply::News(_) | Reply::Committed { .. })) => {
                if let Reply::News(news) | Reply::Committed { news, .. } = &mut reply {
                    news.quotas.trim(&mut self.bulletin.lock());
                }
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
                return Ok(Some((id, Errand::Notice(posted.see_through()))));
            }
            ToServer::Withdraw { id } => locks.withdraw_file_lock(holder, id)?,
            ToServer::CaughtUp(doubt) => locks.caught_up(holder, doubt)?,
            ToServer::Noted { ticket, is_heeded, kept } => {
                self.parts.members.notices.note(ticket, self.who, is_heeded, kept)
            }
            // When a partition heals, a connection that the node has given up delivers what it still held.
            ToServer::Call { id, call } => {
                return self.with_roster(|_| Some((id, Errand::Call(call.into()))));
            }
            ToServer::LockServerLost(place) => {
                self.with_roster(|roster| self.parts.members.lock_servers.note_lost(roster, place, self.who))?
            }
            ToServer::Running(programs) => {
                self.with_roster(|_| self.parts.members.note_running(self.who, programs))?
            }
            ToServer::HangingUp => self.parts.members.with_roster(|roster| {
                let seat = roster.seats.get_mut(&self.who).filter(|seat| seat.holder == Some(holder));
                seat.into_iter().for_each(|seat| seat.has_hung_up = true);
            }),
            ToServer::Dialled { ticket, unreached } => {
                self.parts.spreader.survey.note(self.who, ticket, &unreached)
            }
            ToServer::Returned { was, is_done } => {
                self.with_roster(|_| ())?;
                self.parts.members.note_return(&was, is_done)
            }
            _ if self.lock_map.is_some() => return Err(broken("the locks are spread")),
            message => {
                return Ok(locks.receive(holder, message)?.map(|(id, request)| (id, Errand::Locks(request))));
            }
        }
        Ok(None)
    }
}
