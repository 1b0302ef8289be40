//! The seams. Node, server and store reach the clock, the network, randomness and threads only
//! through an [`Env`], so the real code of a whole cluster can run in one process from a seed.
//!
//! Code above this crate therefore uses no `tokio::spawn`, `tokio::time`, `std::time::Instant` or
//! `rand::rng`. It also avoids what draws random numbers of its own: `tokio::select!` without
//! `biased`, `tokio::sync::watch`, and iterating over a `HashMap` with the default hasher. In return
//! its futures can be polled on any thread, which lets the mount answer a request where it read it.

mod bucket;
pub mod conducted;
mod frame;
pub mod handshake;
mod keys;
mod lobby;
mod marks;
mod names;
mod pool;
mod real;
mod revocations;
mod signal;
mod socket;
mod spell;
mod time;
mod timings;
mod wire;

use std::any::Any;
use std::future::Future;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use futures::future::{BoxFuture, Either, RemoteHandle};
use shoal_format::Timestamp;
use shoal_format::machine_keys::KeyId;
use shoal_format::release::Release;
use tokio::io::{AsyncRead, AsyncWrite};

pub use bucket::{Bucket, Unread};
pub use frame::{FrameReader, Outbox, frame_onto, split, write_frame};
pub use keys::{Keys, NewKey};
pub use lobby::serve;
pub use marks::{Mark, Marks, Milestone};
pub use real::{RealHost, Threads};
pub use revocations::{Revocations, peer_key};
pub use signal::Signal;
pub use socket::{Delivery, Meter, Packets, is_remote, own_address};
pub use spell::{Spell, Turn};
pub use time::Instant;
pub use timings::Timings;
pub use wire::Wire;

/// A reliable, ordered connection.
pub type Stream = Box<dyn Duplex>;

pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin + Any {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin + Any> Duplex for T {}

#[async_trait]
pub trait Listener: Send {
    /// Where it listens, with the port filled in if 0 was asked for.
    fn address(&self) -> String;
    async fn accept(&mut self) -> io::Result<Stream>;

    /// Gives a thread this many connections in a row, where it would otherwise get one.
    fn group(&mut self, _connections: usize) {}

    /// Bounds what the kernel keeps for a listener that is slow to accept: so many connections, with
    /// about so many bytes from each.
    fn ration(&mut self, _connections: u16, _bytes: u16) {}

    /// Where the last stream that was accepted is best served.
    fn lane(&self) -> Lane {
        Lane::Prompt
    }
}

/// Which threads run a task.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    /// Tasks that never compute for long, such as those that answer messages. One that is started by
    /// another stays on its thread, so that they never wake a second.
    Prompt,
    /// The same, on a given one of those threads.
    PromptOn(usize),
    /// The same, on one of the threads that are kept for connections which carry much data. Encrypting that
    /// takes time, and must not delay a lock or a sync.
    Transfer(usize),
    /// The same, on one of the threads that are kept for the leader's part in searches. A connection that is
    /// used there moves there for good, and no longer depends on the thread that accepted it.
    Search(usize),
    /// Tasks that do, such as merges. They delay no task of the other lane.
    Bulk,
    /// A node's work on searches, of which any user can ask any amount. It delays neither the lease nor a commit.
    /// First hits have a thread apart from long searches.
    Query { is_long: bool },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Side {
    Client,
    Server,
}

/// One machine, real or simulated.
#[async_trait]
pub trait Host: Send + Sync {
    /// Never goes back, and goes on while the process is paused.
    fn now(&self) -> Instant;
    /// How many different threads [`Lane::PromptOn`] can name.
    fn prompt_threads(&self) -> usize {
        1
    }
    /// Whether a task can have to wait for a processor. In the simulation, computing takes no time.
    fn can_be_crowded(&self) -> bool {
        false
    }
    /// The time of day, which may jump. Only for files' times.
    fn wall_time(&self) -> Timestamp;
    /// The processor time that this thread has used. Only for counting; in the simulation, computing takes none.
    fn thread_time(&self) -> Duration {
        Duration::ZERO
    }
    fn random(&self) -> u64;
    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()>;
    fn spawn(&self, lane: Lane, task: BoxFuture<'static, ()>);
    /// Runs something that blocks in the operating system, such as `fdatasync`.
    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>);
    /// Waits for the name in `address` to be looked up, so that a `connect` just after this isn't kept waiting for that.
    async fn look_up(&self, _address: &str) -> io::Result<()> {
        Ok(())
    }
    fn are_lookups_slow(&self) -> bool {
        false
    }
    async fn connect(&self, address: &str) -> io::Result<Stream>;
    /// For a stream that hasn't been secured yet. It means nothing once that is dropped.
    fn meter(&self, stream: &Stream) -> Meter {
        Delivery::of(stream).meter()
    }
    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>>;
    /// Accepts on a socket that is listening already. Only a real machine can.
    async fn adopt(&self, _: std::net::TcpListener) -> io::Result<Box<dyn Listener>> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// Proves to the peer that we belong to the cluster, has it prove the same, and encrypts. Gives the peer's key if that
    /// is a machine's, which may be revoked: see [`Env::secure`].
    async fn authenticate(&self, stream: Stream, side: Side) -> io::Result<(Stream, Option<KeyId>)>;
    /// `None` unless this process has a machine's key.
    fn own_key(&self) -> Option<KeyId>;
    fn revocations(&self) -> &Arc<Revocations>;
    /// Without keys, [`Host::authenticate`] leaves a stream as it is.
    fn has_keys(&self) -> bool {
        false
    }

    /// What this process says that it runs. Only in the simulation is that ever another.
    fn release(&self) -> Release {
        Release::ours()
    }

    /// Only the simulation listens. It may be called under any mutex.
    fn witness(&self, _: Milestone) {}
}

/// A [`Host`], with what is built on it. Cheap to clone.
#[derive(Clone)]
pub struct Env {
    host: Arc<dyn Host>,
    marks: Arc<Marks>,
}

impl std::ops::Deref for Env {
    type Target = dyn Host;

    fn deref(&self) -> &Self::Target {
        &*self.host
    }
}

/// The time allowed has passed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TimedOut;

impl From<TimedOut> for io::Error {
    fn from(_: TimedOut) -> Self {
        io::ErrorKind::TimedOut.into()
    }
}

impl Env {
    pub fn new(host: Arc<dyn Host>, marks: Arc<Marks>) -> Self {
        Self { host, marks }
    }

    pub fn marks(&self) -> &Marks {
        &self.marks
    }

    /// Counts one occurrence of something notable.
    pub fn mark(&self, mark: Mark) {
        self.marks.add(mark, 1);
    }

    /// Adds the nanoseconds of processor time that `future` uses to `mark`, but not those of tasks that it starts.
    pub fn charge<F: Future>(&self, mark: Mark, future: F) -> impl Future<Output = F::Output> + use<F> {
        let (env, mut future) = (self.clone(), Box::pin(future));
        std::future::poll_fn(move |context| {
            let before = env.thread_time();
            let polled = future.as_mut().poll(context);
            env.marks.add(mark, (env.thread_time() - before).as_nanos() as u64);
            polled
        })
    }

    pub fn sleep(&self, time: Duration) -> BoxFuture<'static, ()> {
        self.sleep_until(self.now() + time)
    }

    pub async fn timeout<F: Future>(&self, time: Duration, future: F) -> Result<F::Output, TimedOut> {
        match futures::future::select(pin!(future), self.sleep(time)).await {
            Either::Left((output, _)) => Ok(output),
            Either::Right(_) => Err(TimedOut),
        }
    }

    /// Starts a task that stops when its handle is dropped.
    pub fn start<F>(&self, lane: Lane, future: F) -> Task<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let (task, handle) = future.remote_handle();
        self.spawn(lane, task.boxed());
        Task(handle)
    }

    /// Starts a task that runs to its end.
    pub fn detach(&self, lane: Lane, future: impl Future<Output = ()> + Send + 'static) {
        self.spawn(lane, future.boxed());
    }

    pub async fn blocking<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (sender, receiver) = futures::channel::oneshot::channel();
        self.spawn_blocking(Box::new(move || drop(sender.send(work()))));
        match receiver.await {
            Ok(output) => output,
            Err(_host_is_stopping) => std::future::pending().await,
        }
    }
}

/// A running task. Awaiting it gives its result, and dropping it stops it.
#[must_use = "dropping a task stops it"]
pub struct Task<T>(RemoteHandle<T>);

impl<T: 'static> Future for Task<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        self.0.poll_unpin(context)
    }
}

/// Lets other tasks run. For a loop that might otherwise never wait.
pub async fn yield_now() {
    let mut yielded = false;
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}
