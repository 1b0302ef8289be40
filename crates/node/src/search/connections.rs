//! The connections that are kept for searches: one to the leader, or to a standby that it names, and one to each disk.
//!
//! On the session a search would wait behind other nodes' locks and commits, which share its thread at the leader. On
//! the ordinary connections to the disks it would wait behind large reads. Nothing depends on these: while they are
//! missing or in doubt, a search uses those.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::{Arc, OnceLock};

use futures::channel::oneshot;
use parking_lot::Mutex;
use shoal_disk::{Access, Copies, Volume};
use shoal_env::{Delivery, Instant, Lane, Outbox, Side, Signal, Task};
use shoal_format::Incarnation;
use shoal_format::record::Run;
use shoal_format::wire::{Call, Greeting, Purpose, Reply, ToNode, ToServer};
use tracing::debug;

use crate::Result;
use crate::state::Core;

/// After a standby has failed us, we stay with the leader for so many leases.
const SHUNNING: u32 = 8;
/// More of one commit would hold up our own searches.
const MAX_HANDED_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct Connections {
    leader: Mutex<Leader>,
    changed: Signal,
    disks: Arc<OnceLock<Volume>>,
    opening: Mutex<Option<Task<()>>>,
}

#[derive(Default)]
struct Leader {
    outbox: Option<Outbox>,
    /// A search has had to do without.
    is_wanted: bool,
    is_standby: bool,
    /// For the blocks that it was last given.
    handed_over: Option<oneshot::Receiver<Reply>>,
    last_id: u64,
    calls: BTreeMap<u64, oneshot::Sender<Reply>>,
}

/// Sends the unanswered calls to the session, however the connection ends.
struct Connected<'a>(&'a Connections);

impl Drop for Connected<'_> {
    fn drop(&mut self) {
        self.0.hang_up();
    }
}

impl Connections {
    pub fn is_to_standby(&self) -> bool {
        self.leader.lock().is_standby
    }

    /// Where a commit is to put copies of its blocks, if a standby has a use for them.
    pub fn copies(&self) -> Option<Copies> {
        let mut leader = self.leader.lock();
        // One that has stopped reading must not make them pile up.
        let is_behind =
            leader.handed_over.as_mut().is_some_and(|answer| matches!(answer.try_recv(), Ok(None)));
        (leader.is_standby && !is_behind && !super::x("nohand")).then(Copies::default)
    }

    /// Gives the standby what searches need of a commit: its chunk, and its run's root and digests. Every search would
    /// otherwise wait for the store that has the chunk, however slow that is. Nobody waits for this.
    pub fn hand_over(&self, copies: Option<Copies>, run: Option<&Run>) {
        let Some(copies) = copies else { return };
        let needed = std::mem::take(&mut *copies.lock()).into_iter().filter_map(|(ptr, stored)| {
            let is_below_root = run.is_some_and(|run| ptr != run.root && run.space.contains(ptr.extent()));
            Some((ptr, if is_below_root { stored.slice(..ptr.front_len()?) } else { stored }))
        });
        let blocks = Vec::from_iter(needed);
        if (1..=MAX_HANDED_BYTES).contains(&blocks.iter().map(|(_, stored)| stored.len()).sum()) {
            let answer = send(self, &Call::Cache(blocks));
            self.leader.lock().handed_over = answer;
        }
    }

    fn hang_up(&self) {
        let mut leader = self.leader.lock();
        *leader = Leader { last_id: leader.last_id, ..Leader::default() };
        drop(leader);
        self.changed.raise();
    }
}

/// The disks, for the reads that somebody is waiting for. A node that never searches doesn't open them.
pub fn disks(core: &Core) -> &Volume {
    let Connections { disks, opening, .. } = &core.search_connections;
    disks.get().unwrap_or_else(|| {
        let (env, volume, disks, pause) =
            (core.env.clone(), core.volume.clone(), disks.clone(), core.settings.lease);
        let delay = core.settings.heartbeat + pause.mul_f64((env.random() % 100) as f64 / 100.0);
        let open = async move {
            // The handshakes would share a thread with the search that is waiting now. And nodes that begin to search
            // together would send each store hundreds at once.
            env.sleep(delay).await;
            loop {
                match volume.open_all_beside(Access::Observer).await {
                    Ok(opened) => return drop(disks.set(opened)),
                    Err(_) => env.sleep(pause).await,
                }
            }
        };
        opening.lock().get_or_insert_with(|| core.env.start(Lane::Prompt, open));
        &core.volume
    })
}

pub async fn call(core: &Core, call: Call) -> Result<Reply> {
    let connections = &core.search_connections;
    if call.is_for_search()
        && let Some(answer) = send(connections, &call)
    {
        match core.env.timeout(core.settings.lease / 2, answer).await {
            Ok(Ok(reply)) => return Ok(reply),
            Ok(Err(oneshot::Canceled)) => {}
            // It has no heartbeats, so this is how we notice that it is dead.
            Err(_) => connections.hang_up(),
        }
    }
    core.call(call).await
}

fn send(connections: &Connections, call: &Call) -> Option<oneshot::Receiver<Reply>> {
    let mut leader = connections.leader.lock();
    let Some(outbox) = leader.outbox.clone() else {
        leader.is_wanted = true;
        drop(leader);
        connections.changed.raise();
        return None;
    };
    leader.last_id += 1;
    let (id, (caller, answer)) = (leader.last_id, oneshot::channel());
    leader.calls.insert(id, caller);
    drop(leader);
    outbox.queue(&ToServer::Call { id, call: call.clone() });
    outbox.write_here();
    Some(answer)
}

/// Keeps a connection to the leader at `address`. It is dropped along with the session.
pub async fn stay_connected(core: &Core, address: &str, who: Incarnation) -> Infallible {
    let (Core { env, settings, .. }, connections) = (core, &core.search_connections);
    let mut stays_until = Instant::default();
    loop {
        // After a failover all nodes connect at once, and their sessions should come first.
        let pause = settings.lease.mul_f64((1 + env.random() % 100) as f64 / 100.0);
        let _ = env.timeout(pause, connections.changed.when(|| connections.leader.lock().is_wanted)).await;
        let mut ended = connect(core, (address, false), who, stays_until).await;
        if ended.is_ok() {
            while let Ok(standby) = &ended {
                // Two standbys may disagree for a moment, and send us to and fro.
                ended = connect(core, (standby, true), who, env.now() + settings.heartbeat).await;
            }
            stays_until = env.now() + settings.lease * SHUNNING;
        }
        debug!("the connection for searches has ended: {ended:?}");
        env.sleep(settings.heartbeat).await;
    }
}

/// Ends well if we are sent to another address, which we heed only after `stays_until`.
async fn connect(
    core: &Core,
    (address, is_standby): (&str, bool),
    who: Incarnation,
    stays_until: Instant,
) -> io::Result<String> {
    let (env, connections) = (&core.env, &core.search_connections);
    let dialling = async {
        let stream = env.connect(address).await?;
        Delivery::of(&stream).retransmit_soon();
        let stream = env.secure(stream, Side::Client).await?;
        let (mut reader, outbox, writing) = shoal_env::handshake::as_client(env, stream).await?;
        let mut writing = Box::pin(writing);
        outbox.send(&core.volume.hello(Purpose::Search(who)));
        let greeting = tokio::select! {
            biased;
            greeting = reader.read() => greeting?,
            written = &mut writing => return Err(written.expect_err("we hold an outbox")),
        };
        let Greeting::Searching = greeting else { return Err(io::Error::other("it declined")) };
        Ok((reader, outbox, writing))
    };
    let (mut reader, outbox, writing) = env.timeout(core.settings.lease, dialling).await??;
    {
        let leader = &mut *connections.leader.lock();
        (leader.outbox, leader.is_standby) = (Some(outbox), is_standby);
    }
    let _connected = Connected(connections);

    let reading = async {
        loop {
            let message: ToNode = reader.read().await?;
            let (id, reply) = match (message.is_sound(), message) {
                (true, ToNode::Reply { id, reply }) => (id, reply),
                (_, ToNode::SearchAt(_)) if env.now() < stays_until => continue,
                (_, ToNode::SearchAt(address)) => return Ok(address),
                _ => return Err(io::Error::other("it sent nonsense")),
            };
            let caller = connections.leader.lock().calls.remove(&id);
            if let Some(caller) = caller {
                let _ = caller.send(reply);
            }
        }
    };
    tokio::select! {
        biased;
        read = reading => read,
        written = writing => written.and(Err(io::ErrorKind::TimedOut.into())),
        () = connections.changed.when(|| connections.leader.lock().outbox.is_none()) => Err(io::ErrorKind::TimedOut.into()),
    }
}
