//! Who grants our locks: the leader, on the session's own connection, or standbys, on one each (`server/spread/`).
//!
//! Invariants:
//! - These connections end with the session. So when we declare our locks under a new map, no server of an earlier one
//!   can reach us any more.
//! - A standby hears of our last acknowledged commit before anything that we say after it.
//!
//! A connection that fails isn't made again. We tell the leader, which takes the locks back. Commits go on meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use futures::{Stream, StreamExt};
use shoal_env::{FrameReader, Outbox, Side};
use shoal_format::item::Watch;
use shoal_format::lock::Release;
use shoal_format::spread::LockMap;
use shoal_format::wire::{LocksHello, Purpose, ToNode, ToServer};
use shoal_format::{CommitNo, Incarnation, Ino, KeyRange};
use smallvec::SmallVec;
use tracing::debug;

use crate::state::{Core, State};

#[derive(Default)]
pub struct LockServers {
    map: Option<LockMap>,
    /// By place in the map. With no map, the only one is the leader's.
    connections: Vec<Option<Connection>>,
    /// Our last commit that was acknowledged.
    pub committed: CommitNo,
    /// They hold only on their connection, and until their lock is released or granted again (`locks/stamps.rs`).
    pub watches: BTreeMap<Ino, Watch>,
    /// For each brief watch whose end is still to be reported, its server's place and its number.
    pub brief_watches: BTreeMap<Ino, (usize, u64)>,
}

struct Connection {
    outbox: Outbox,
    /// The serial of its last grant.
    seen: u64,
    /// The last commit of ours that it has been told of.
    told: CommitNo,
}

/// An operation writes its own requests, which saves waking a thread. It does so once it has let go
/// of the mutex, which the answer will need.
pub struct Outboxes(SmallVec<[Outbox; 4]>);

impl Outboxes {
    pub fn write_here(&self) {
        self.0.iter().for_each(Outbox::write_here);
    }
}

impl LockServers {
    /// For a new session.
    pub fn begin(&mut self, map: Option<LockMap>, leader: &Outbox) {
        self.connections = match &map {
            Some(map) => map.servers.iter().map(|_| None).collect(),
            None => vec![Some(Connection { outbox: leader.clone(), seen: 0, told: CommitNo(u64::MAX) })],
        };
        self.map = map;
        self.watches.clear();
        self.brief_watches.clear();
    }

    pub fn end(&mut self) {
        self.connections.clear();
        self.watches.clear();
        self.brief_watches.clear();
    }

    /// Gives back those that are the leader's. The others share a packet with the releases that follow a heartbeat.
    pub fn send_stamps(&mut self, dirs: BTreeSet<Ino>) -> Vec<Ino> {
        let Some(map) = &self.map else { return dirs.into_iter().collect() };
        let mut by_place = vec![Vec::new(); map.servers.len()];
        dirs.into_iter().for_each(|dir| by_place[map.place_of(dir)].push(dir));
        for (place, dirs) in by_place.into_iter().enumerate().filter(|(_, dirs)| !dirs.is_empty()) {
            self.send(place, &ToServer::Stamped(dirs));
        }
        Vec::new()
    }

    pub fn outboxes(&self) -> Outboxes {
        Outboxes(self.connections.iter().flatten().map(|connection| connection.outbox.clone()).collect())
    }

    /// `None` for a request that is the leader's whoever grants the locks.
    pub fn place_for(&self, request: &ToServer) -> Option<usize> {
        let ino = request.subject()?;
        Some(self.map.as_ref().map_or(0, |map| map.place_of(ino)))
    }

    /// With no connection, this does nothing.
    pub fn queue(&mut self, place: usize, message: &ToServer) {
        if let Some(Some(connection)) = self.connections.get_mut(place) {
            if connection.told < self.committed {
                connection.told = self.committed;
                connection.outbox.queue(&ToServer::After(self.committed));
            }
            connection.outbox.queue(message);
        }
    }

    pub fn send(&mut self, place: usize, message: &ToServer) {
        self.queue(place, message);
        if let Some(Some(connection)) = self.connections.get(place) {
            connection.outbox.flush();
        }
    }

    /// With no connection there is nobody to tell: the next hello says what we hold. If they `may_wait`, they go to the
    /// leader with our next message, which is a heartbeat at the latest.
    pub fn release(&mut self, ranges: &[KeyRange], keep_shared: bool, may_wait: bool) {
        let send = if may_wait && self.map.is_none() { Self::queue } else { Self::send };
        for place in 0..self.connections.len() {
            let Some(Connection { seen, .. }) = self.connections[place] else { continue };
            let parts: Vec<KeyRange> = match &self.map {
                Some(map) => ranges.iter().flat_map(|keys| map.parts_at(place, keys)).collect(),
                None => ranges.to_vec(),
            };
            let mut releases = parts.into_iter().map(|range| Release { range, keep_shared, seen });
            while releases.len() > 0 {
                send(self, place, &ToServer::Release(releases.by_ref().take(Release::MAX_AT_ONCE).collect()));
            }
        }
    }

    /// The serial of the last grant by the server of `ino`.
    pub fn last_grant(&self, ino: Ino) -> u64 {
        let place = self.map.as_ref().map_or(0, |map| map.place_of(ino));
        self.connections.get(place).and_then(Option::as_ref).map_or(0, |connection| connection.seen)
    }

    pub fn note_grant(&mut self, place: usize, serial: u64) {
        if let Some(Some(connection)) = self.connections.get_mut(place) {
            connection.seen = serial;
        }
    }

    /// Whether what is read with a grant that went `upto` may lack a commit that we no longer lay over it.
    pub fn may_lack_commit(&self, upto: CommitNo) -> bool {
        self.map.is_some() && upto < self.committed
    }
}

impl State {
    /// Says hello, and from that moment sends this server all that concerns it.
    fn declare_to(&mut self, core: &Core, map: &LockMap, place: usize, who: Incarnation, outbox: Outbox) {
        let mut locks = Vec::new();
        for (keys, mode) in self.locks.all() {
            locks.extend(map.parts_at(place, &keys).map(|part| (part, mode)));
        }
        let (attempt, after) = (self.link.next_attempt(), self.link.lock_servers.committed);
        let purpose = Purpose::Locks(LocksHello { who, map: map.id, locks, attempt, after });
        outbox.send(&core.volume.hello(purpose));
        self.link.lock_servers.connections[place] = Some(Connection { outbox, seen: 0, told: after });
        self.link.send_waiting(place);
    }
}

/// Runs for as long as the session's connection.
pub async fn stay_connected(core: &Core, map: Option<&LockMap>, who: Incarnation) -> Infallible {
    if let Some(map) = map {
        let tend = async |place: usize| {
            let is_heard = AtomicBool::new(false);
            let Err(why) = tokio::select! {
                biased;
                broken = converse(core, map, place, who, &is_heard) => broken,
                silent = ping(core, place, &is_heard) => silent,
            };
            debug!("lost the lock server at {}: {why}", map.servers[place]);
            core.with(|state| {
                state.link.lock_servers.connections[place] = None;
                state.link.lock_servers.watches.clear();
                state.link.send(&ToServer::LockServerLost(place));
            });
        };
        join_all(Vec::from_iter((0..map.servers.len()).map(tend))).await;
    }
    std::future::pending().await
}

/// Tells the leader which of the standbys that it names don't get through a handshake with us in half a lease.
pub async fn dial_when_asked(
    core: &Core,
    mut asked: impl Stream<Item = (u64, Vec<String>)> + Unpin,
) -> Infallible {
    while let Some((ticket, servers)) = asked.next().await {
        let patience = core.with(|state| state.lease() / 2);
        let answers =
            join_all(Vec::from_iter(servers.iter().map(|at| core.env.timeout(patience, dial(core, at)))))
                .await;
        let unreached = (0..servers.len()).filter(|place| !matches!(answers[*place], Ok(Ok(_)))).collect();
        core.with(|state| state.link.send(&ToServer::Dialled { ticket, unreached }));
    }
    std::future::pending().await
}

async fn dial(
    core: &Core,
    address: &str,
) -> io::Result<(FrameReader, Outbox, impl Future<Output = io::Result<()>> + Send + use<>)> {
    let stream = core.env.secure(core.env.connect(address).await?, Side::Client).await?;
    shoal_env::handshake::as_client(&core.env, stream).await
}

async fn converse(
    core: &Core,
    map: &LockMap,
    place: usize,
    who: Incarnation,
    is_heard: &AtomicBool,
) -> io::Result<Infallible> {
    let (mut reader, outbox, writing) = dial(core, &map.servers[place]).await?;
    let reading = async {
        core.with(|state| state.declare_to(core, map, place, who, outbox));
        loop {
            let message: ToNode = reader.read().await?;
            if !message.is_sound() {
                return Err(io::Error::other("it sent nonsense"));
            }
            // Only an answer shows that our own messages get through.
            is_heard
                .fetch_or(matches!(message, ToNode::Reply { .. } | ToNode::Grant(_) | ToNode::Pong), Relaxed);
            core.with(|state| state.receive(place, message));
        }
    };
    tokio::select! {
        biased;
        read = reading => read,
        written = writing => written.and(Err(io::ErrorKind::ConnectionAborted.into())),
    }
}

/// Fails once the server has answered nothing for a lease. Only time in which we heard the leader counts, since otherwise
/// it may be we who are paused or cut off.
async fn ping(core: &Core, place: usize, is_heard: &AtomicBool) -> io::Result<Infallible> {
    let (interval, lease) = core.with(|state| (state.heartbeat_interval(), state.lease()));
    let mut silence = Duration::ZERO;
    while silence <= lease {
        let since = core.env.now();
        core.env.sleep(interval).await;
        if is_heard.swap(false, Relaxed) {
            silence = Duration::ZERO;
        } else if core.with(|state| state.link.last_heard) >= since {
            silence += interval;
        }
        if silence > lease / 4 {
            core.with(|state| state.link.lock_servers.send(place, &ToServer::Ping));
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}
