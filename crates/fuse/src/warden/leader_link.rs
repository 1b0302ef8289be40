//! The warden's own connection to the leader, over which it vouches that the kernel has nothing left that could go stale.
//!
//! The leader asks once the node's lease is over, and waits for the answer (`server/members/wardens.rs`).
//! A warden that is stopped or busy therefore needs to do nothing to be waited for.
//!
//! Only a node that runs can tell its warden of a new leader. So the warden also listens at a `port`, where that leader finds it.
//! In case a firewall is in the way, it keeps a connection with each standby too.
//! The leader of a copy of the volume, which the node never joins, also comes to that port. It is told not to wait once another leader has renewed the lease.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::channel::oneshot;
use futures::executor::block_on;
use futures::future::{select, try_join};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shoal_env::{Env, Instant, Keys, Lane, Outbox, RealHost, Side, Stream, Task, Threads};
use shoal_format::codec;
use shoal_format::warden::{FromWarden, ToWarden};
use shoal_format::wire::Hello;
use shoal_node::Node;

use super::port::Port;
use crate::coherence::open_files::OpenFiles;

/// Between attempts to connect. It doubles while they fail.
const PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(1)];
const PATIENCE: Duration = Duration::from_secs(5);
const BETWEEN_PLEAS: Duration = Duration::from_millis(50);
/// Any stranger can keep them busy with handshakes, so they must not outrank the node or the sweep.
const THREADS: Threads = Threads { priorities: [0, 0], ..Threads::NODE };

/// What the node tells its warden of each leader that has welcomed it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Introduction {
    leader: String,
    hello: Hello,
}

impl Introduction {
    pub fn of(node: &Node) -> Option<Self> {
        node.introduction().map(|(leader, hello)| Self { leader, hello })
    }
}

/// Asked after the node's lease had ended.
#[derive(Clone)]
pub struct Question(Outbox, u64);

/// What all connections share.
struct Desk {
    env: Env,
    open_files: Arc<OpenFiles>,
    hello: Mutex<Option<Hello>>,
    /// The latest.
    question: Mutex<Option<Question>>,
    /// When the node asked for its latest lease.
    lease_began: Mutex<Instant>,
    /// The connection on which a leader last showed itself. A standby would hang up at a plea.
    leader: Mutex<Option<Outbox>>,
    /// Until when the leaders have promised to wait.
    respite: Mutex<Instant>,
    port: Port,
    address: OnceLock<SocketAddr>,
    listening: Mutex<Option<Job>>,
    /// Each connection that has been welcomed holds a clone.
    welcomed: Arc<()>,
    /// Those of all connections, by serials.
    outboxes: Mutex<BTreeMap<u64, Outbox>>,
    /// What keeps us connected to each standby. `None` once we have hung up.
    standbys: Mutex<Option<BTreeMap<String, Job>>>,
}

/// Lists a connection's outbox until it is dropped.
struct Listed<'a>(&'a Desk, u64);

impl<'a> Listed<'a> {
    fn new(desk: &'a Desk, outbox: &Outbox) -> Self {
        let outboxes = &mut *desk.outboxes.lock();
        let serial = outboxes.last_key_value().map_or(0, |(last, _)| last + 1);
        outboxes.insert(serial, outbox.clone());
        Self(desk, serial)
    }
}

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        self.0.outboxes.lock().remove(&self.1);
    }
}

/// A task whose end can be waited for.
struct Job(oneshot::Sender<()>, Task<()>);

impl Job {
    fn start(env: &Env, work: impl Future + Send + 'static) -> Self {
        let (stop, stopped) = oneshot::channel();
        Self(stop, env.start(Lane::Prompt, async move { _ = select(pin!(work), stopped).await }))
    }

    fn stop(self) {
        drop(self.0);
        block_on(self.1);
    }
}

pub struct Voucher {
    desk: Arc<Desk>,
    calling: Option<Job>,
    /// Which leader, and for which of the node's incarnations.
    called: (String, Vec<u8>),
    last_plea: Instant,
}

impl Voucher {
    pub fn new(keys: Option<&Path>, open_files: Arc<OpenFiles>, port: Port) -> io::Result<Self> {
        let env = RealHost::start(THREADS, keys.map(Keys::load).transpose()?)?;
        let (hello, question, lease_began, leader, respite, address, listening, welcomed, outboxes) =
            Default::default();
        Ok(Self {
            desk: Arc::new(Desk {
                env,
                open_files,
                hello,
                question,
                lease_began,
                leader,
                respite,
                port,
                address,
                listening,
                welcomed,
                outboxes,
                standbys: Mutex::default(),
            }),
            calling: None,
            called: Default::default(),
            last_plea: Instant::default(),
        })
    }

    /// Stays connected to this leader, in place of the last.
    pub fn call(&mut self, Introduction { leader, hello, .. }: Introduction) {
        let called = (leader.clone(), codec::encode(&hello.purpose));
        *self.desk.hello.lock() = Some(hello);
        // To close a connection says that we have gone.
        let former = std::mem::replace(&mut self.called, called);
        if former == self.called {
            return;
        }
        let is_same_node = former.1 == self.called.1;
        self.desk
            .standbys
            .lock()
            .get_or_insert_default()
            .retain(|standby, _| is_same_node && *standby != leader);
        self.calling.take().into_iter().for_each(Job::stop);
        self.calling = Some(self.desk.keep_dialling(leader));
    }

    /// Comes before it ends of its own accord. If a leader doesn't hear this, it waits for as long as the port is open.
    pub fn take_leave(&self) {
        self.say(FromWarden::Leaving);
    }

    pub fn report_death(&self) {
        self.say(FromWarden::NodeDied);
    }

    fn say(&self, message: FromWarden) {
        for outbox in self.desk.outboxes.lock().values() {
            outbox.queue(&message);
            outbox.write_here();
        }
    }

    /// No leader waits any longer. The end of this process tells the present one the same, but only once every drop has ended.
    pub fn hang_up(self) {
        self.calling.into_iter().for_each(Job::stop);
        let standbys = self.desk.standbys.lock().take();
        standbys.into_iter().flat_map(BTreeMap::into_values).for_each(Job::stop);
        let listening = self.desk.listening.lock().take();
        listening.into_iter().for_each(Job::stop);
        self.desk.port.close();
        // The tasks of the connections that leaders made are still on their way out.
        while Arc::strong_count(&self.desk.welcomed) > 1 {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    pub fn note_lease(&self, began: Instant) {
        *self.desk.lease_began.lock() = began;
    }

    /// Asks the leader to go on waiting for the sweep.
    pub fn plead(&mut self) {
        let now = RealHost::now();
        if now - self.last_plea >= BETWEEN_PLEAS {
            self.last_plea = now;
            if let Some(outbox) = self.desk.leader.lock().as_ref().filter(|it| it.protocol() >= 17) {
                outbox.queue(&FromWarden::Sweeping(now - Instant::default()));
                outbox.write_here();
            }
        }
    }

    /// The sweep may go on until then, and still leave time for an abort.
    pub fn respite(&self) -> Instant {
        *self.desk.respite.lock()
    }

    pub fn is_awaited(&self) -> bool {
        Arc::strong_count(&self.desk.welcomed) > 1
    }

    /// An answer must rest only on what is seen after this.
    pub fn question(&self) -> Option<Question> {
        self.desk.question.lock().clone()
    }

    pub fn answer(&self, Question(outbox, number): Question) {
        self.desk.question.lock().take_if(|latest| latest.1 == number);
        if outbox.protocol() >= 17 {
            outbox.send(&FromWarden::Running(self.desk.open_files.running()));
        }
        outbox.send(&FromWarden::Cleared(number));
    }
}

impl Desk {
    fn keep_dialling(self: &Arc<Self>, server: String) -> Job {
        let desk = self.clone();
        Job::start(&self.env, async move {
            let mut pause = PAUSES[0];
            loop {
                let began = desk.env.now();
                let _ = select(pin!(desk.dial(&server)), pin!(desk.until_ignored())).await;
                pause = if desk.env.now() - began > PAUSES[1] { PAUSES[0] } else { PAUSES[1].min(2 * pause) };
                desk.env.sleep(pause).await;
            }
        })
    }

    /// A server that had our hello as a standby sends no welcome on that connection, even once it leads.
    async fn until_ignored(&self) {
        self.env.sleep(2 * PATIENCE).await;
        if self.open_files.was_welcomed() {
            std::future::pending::<()>().await;
        }
    }

    fn follow_standbys(self: &Arc<Self>, addresses: Vec<String>) {
        if let Some(standbys) = &mut *self.standbys.lock() {
            standbys.retain(|address, _| addresses.contains(address));
            for address in addresses {
                standbys.entry(address).or_insert_with_key(|address| self.keep_dialling(address.clone()));
            }
        }
    }

    async fn dial(self: &Arc<Self>, leader: &str) -> io::Result<()> {
        let stream = self.env.timeout(PATIENCE, self.env.connect(leader)).await??;
        if let Some(own) = shoal_env::own_address(&stream).filter(|_| self.address.get().is_none()) {
            let _ = self.listen(own).await;
        }
        self.converse(self.env.timeout(PATIENCE, self.env.secure(stream, Side::Client)).await??).await
    }

    async fn listen(self: &Arc<Self>, at: IpAddr) -> io::Result<()> {
        let (mut listener, desk) = (self.env.adopt(self.port.open(at)?).await?, self.clone());
        let _ = self.address.set(listener.address().parse().map_err(io::Error::other)?);
        let greet = async |desk: Arc<Self>, stream| {
            let stream = desk.env.secure(stream, Side::Server).await?;
            Ok(async move { _ = desk.converse(stream).await })
        };
        let serving =
            async move { shoal_env::serve(&desk.env, &mut *listener, |it| greet(desk.clone(), it)).await };
        *self.listening.lock() = Some(Job::start(&self.env, serving));
        Ok(())
    }

    async fn converse(self: &Arc<Self>, stream: Stream) -> io::Result<()> {
        let (mut reader, outbox, writing) =
            self.env.timeout(PATIENCE, shoal_env::handshake::as_client(&self.env, stream)).await??;
        let reading = async {
            self.hello.lock().iter().for_each(|hello| outbox.send(hello));
            outbox.send(&FromWarden::Listens(self.address.get().copied()));
            let (_listed, mut _welcomed) = (Listed::new(self, &outbox), None);
            let mut asked = (0, Instant::default());
            loop {
                let message = reader.read().await?;
                if matches!(message, ToWarden::Welcome | ToWarden::Ask(_)) {
                    *self.leader.lock() = Some(outbox.clone());
                }
                match message {
                    ToWarden::Welcome => {
                        _welcomed = Some(self.welcomed.clone());
                        self.open_files.note_welcome();
                    }
                    ToWarden::Probe => {}
                    ToWarden::Respite { asked, length } => {
                        let until = &mut *self.respite.lock();
                        *until = (Instant::default() + asked + length).max(*until);
                    }
                    ToWarden::Standbys(addresses) => self.follow_standbys(addresses),
                    // A leader that had renewed the lease since would have a new question, and ignore this answer.
                    ToWarden::Ask(number) if asked.0 == number && asked.1 < *self.lease_began.lock() => {
                        self.question.lock().take_if(|latest| latest.1 == number);
                        outbox.send(&FromWarden::Cleared(number));
                    }
                    ToWarden::Ask(number) => {
                        if asked.0 != number {
                            asked = (number, RealHost::now());
                        }
                        *self.question.lock() = Some(Question(outbox.clone(), number));
                    }
                }
            }
        };
        try_join(reading, writing).await.map(|((), ())| ())
    }
}
