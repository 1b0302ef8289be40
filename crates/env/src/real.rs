//! The machine that we are really on.
//!
//! Each prompt thread is a runtime of its own, with its share of the connections. Threads that steal
//! work wake one another for every message, and that costs more than the message does.

use std::cell::Cell;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use shoal_format::Timestamp;
use shoal_format::machine_keys::KeyId;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::{Builder, Handle, Runtime};

use crate::conducted::Conductor;
use crate::names::Names;
use crate::pool::Pool;
use crate::{Env, Host, Instant, Keys, Lane, Listener, Revocations, Side, Stream, socket};

const DISK_THREADS: usize = 512;
const SHORTEST_SLICE: Duration = Duration::from_micros(100);
/// Each step of priority takes this off a thread's nice value, which triples its share of a crowded core.
const NICE_STEP: i32 = 5;

/// How many threads each [`Lane`] has.
#[derive(Debug, Clone, Copy)]
pub struct Threads {
    pub prompt: usize,
    /// Searches have twice as many of their own. With none, the first prompt thread does their work.
    pub transfer: usize,
    pub bulk: usize,
    /// Each lane's [priority](RealHost::put_first), or 0 for none. Prompt threads renew leases, answer recalls and
    /// pass on replies, and a server's bulk threads merge. Others are waiting for all of that, and on a
    /// busy machine would be waiting for every process that is ahead of it in the queue.
    pub priorities: [i32; 2],
}

impl Threads {
    /// Few, because a machine may hold a thousand nodes, and callers lend their own threads.
    pub const NODE: Threads = Threads { prompt: 1, transfer: 0, bulk: 1, priorities: [2, 0] };

    /// For the checker.
    pub fn whole_machine() -> Self {
        let cores = std::thread::available_parallelism().map_or(2, usize::from);
        Threads { prompt: 1 + (cores / 2).min(4), transfer: 0, bulk: cores.clamp(2, 32), priorities: [0, 0] }
    }

    /// For a server or a store. They leave some cores to the rest of the machine, its network included.
    pub fn serving() -> Self {
        let all = Self::whole_machine();
        let bulk = (all.bulk * 3 / 4).clamp(2, 12);
        let prompt = all.prompt.max(1 + all.bulk / 4);
        Threads { prompt, transfer: bulk.div_ceil(3), bulk, priorities: [3, 1] }
    }
}

thread_local! {
    /// Which prompt thread this is. All others use the first.
    static PLACE: Cell<usize> = const { Cell::new(0) };
}

pub struct RealHost {
    /// The prompt threads, then those for transfers, and then those for searches.
    prompt: Vec<Background>,
    first_transfer: usize,
    bulk: Background,
    blocking: Pool,
    queries: [OnDemand; 2],
    keys: Option<Keys>,
    revocations: Arc<Revocations>,
    names: Names,
}

/// A runtime that can be dropped anywhere, even on one of its own threads.
struct Background(Option<Runtime>, Handle);

impl Background {
    fn new(
        builder: &mut Builder,
        name: &'static str,
        threads: usize,
        priority: i32,
        place: usize,
    ) -> io::Result<Self> {
        builder.on_thread_start(move || {
            PLACE.set(place);
            socket::TAKES_SOCKETS.set(name == "search");
            if priority > 0 {
                RealHost::put_first(priority);
            }
        });
        let runtime = builder.worker_threads(threads).thread_name(name).build()?;
        let handle = runtime.handle().clone();
        Ok(Self(Some(runtime), handle))
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

/// A thread for queries, which starts when it is first needed and ends with the sender. A runtime that starts its
/// own threads would panic at the limit on processes.
#[derive(Default)]
struct OnDemand(Mutex<Option<(Handle, oneshot::Sender<()>)>>);

impl OnDemand {
    fn handle(&self) -> io::Result<Handle> {
        let started = &mut *self.0.lock();
        if let Some((handle, _)) = started {
            return Ok(handle.clone());
        }
        let (runtime, (running, stopped)) = (Builder::new_current_thread().build()?, oneshot::channel());
        let handle = runtime.handle().clone();
        let runtime = Background(Some(runtime), handle.clone());
        let work = move || runtime.0.as_ref().map(|runtime| runtime.block_on(stopped));
        std::thread::Builder::new().name("query".into()).spawn(work)?;
        Ok(started.insert((handle, running)).0.clone())
    }
}

impl RealHost {
    /// The highest [priority](Self::put_first), for work that has to end before a lease does.
    pub const URGENT: i32 = 4;

    /// Without keys there is no TLS, and whoever can reach a port is trusted.
    pub fn start(threads: Threads, keys: Option<Keys>) -> io::Result<Env> {
        allow_many_files();
        Conductor::join()?;
        let Threads { prompt: first_transfer, transfer, bulk, priorities } = threads;
        let one = |place: usize| {
            let (name, priority) = match place.checked_sub(first_transfer) {
                None => ("prompt", priorities[0]),
                Some(place) if place < transfer => ("transfer", priorities[1]),
                Some(_) => ("search", priorities[0].midpoint(priorities[1])),
            };
            let mut builder = Builder::new_multi_thread();
            Background::new(builder.enable_all(), name, 1, priority, place)
        };
        let prompt = (0..first_transfer + 3 * transfer).map(one).collect::<io::Result<_>>()?;
        let bulk = Background::new(&mut Builder::new_multi_thread(), "bulk", bulk, priorities[1], 0)?;
        // A mount's blocking calls wait in the kernel for one another, so none may have to wait for a thread.
        // A store's or a server's wait only for disks.
        let blocking = Pool::new(if transfer == 0 { usize::MAX } else { DISK_THREADS }, priorities[0])?;
        let env = Env::new(
            Arc::new(Self {
                prompt,
                first_transfer,
                bulk,
                blocking,
                queries: Default::default(),
                keys,
                revocations: Arc::default(),
                names: Names::default(),
            }),
            Arc::default(),
        );
        Ok(env)
    }

    /// `CLOCK_BOOTTIME`, because a lease must run out while the machine is suspended too.
    pub fn now() -> Instant {
        Instant::default() + read_clock(libc::CLOCK_BOOTTIME)
    }

    /// Gives this thread the shortest time slices, so that since Linux 6.12 it runs as soon as it wakes. Where that is
    /// allowed it also gets a larger share of a crowded core: `priority` goes from 1 to 4.
    ///
    /// This must not be real-time priority. Channels and the allocator spin while another thread is in the middle of a
    /// step, and a real-time thread would keep that one from ever finishing it.
    pub fn put_first(priority: i32) {
        // SAFETY: all zeros is a valid `sched_attr`, which is valid for reading and writing, and 0 is this thread.
        unsafe {
            let mut own: libc::sched_attr = std::mem::zeroed();
            if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut own, size_of_val(&own), 0) != 0
                || own.sched_priority > 0
            {
                return;
            }
            own.sched_runtime = SHORTEST_SLICE.as_nanos() as u64;
            let favoured = libc::sched_attr {
                sched_policy: libc::SCHED_OTHER as u32,
                sched_nice: own.sched_nice.min(-NICE_STEP * priority),
                sched_flags: libc::SCHED_FLAG_RESET_ON_FORK as u64,
                ..own
            };
            if libc::syscall(libc::SYS_sched_setattr, 0, &raw const favoured, 0) != 0 {
                libc::syscall(libc::SYS_sched_setattr, 0, &raw const own, 0);
            }
        }
    }

    fn here(&self) -> &Handle {
        &self.prompt[PLACE.get() % self.prompt.len()].1
    }

    /// Sockets belong to the runtime that makes them, whichever thread polls them later.
    async fn on_runtime<T: Send + 'static>(
        &self,
        future: impl Future<Output = io::Result<T>> + Send + 'static,
    ) -> io::Result<T> {
        self.here().spawn(future).await?
    }
}

#[async_trait]
impl Host for RealHost {
    fn now(&self) -> Instant {
        Conductor::get().map_or_else(Self::now, Conductor::now)
    }

    fn prompt_threads(&self) -> usize {
        self.first_transfer
    }

    fn can_be_crowded(&self) -> bool {
        true
    }

    fn wall_time(&self) -> Timestamp {
        SystemTime::now().into()
    }

    fn thread_time(&self) -> Duration {
        read_clock(libc::CLOCK_THREAD_CPUTIME_ID)
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        if let Some(conductor) = Conductor::get() {
            return conductor.sleep_until(deadline);
        }
        let _inside = self.here().enter();
        tokio::time::sleep(deadline - self.now()).boxed()
    }

    fn spawn(&self, lane: Lane, task: BoxFuture<'static, ()>) {
        match lane {
            Lane::Prompt => self.here().spawn(task),
            Lane::PromptOn(place) => self.prompt[place % self.first_transfer].1.spawn(task),
            Lane::Transfer(place) | Lane::Search(place) => {
                let both = &self.prompt[self.first_transfer..];
                let (transfer, search) = both.split_at(both.len() / 3);
                let threads = if let Lane::Transfer(_) = lane { transfer } else { search };
                threads.get(place % threads.len().max(1)).unwrap_or(&self.prompt[0]).1.spawn(task)
            }
            Lane::Bulk => self.bulk.1.spawn(task),
            Lane::Query { is_long } => {
                self.queries[usize::from(is_long)].handle().as_ref().unwrap_or(&self.bulk.1).spawn(task)
            }
        };
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        self.blocking.spawn(work);
    }

    async fn look_up(&self, address: &str) -> io::Result<()> {
        self.names.look_up(&self.blocking, address).await.map(drop)
    }

    fn are_lookups_slow(&self) -> bool {
        self.names.are_slow()
    }

    async fn connect(&self, address: &str) -> io::Result<Stream> {
        let addresses = self.names.look_up(&self.blocking, address).await?;
        if let Some(conductor) = Conductor::get() {
            return stream(self.on_runtime(conductor.connect(addresses.first().copied())).await?);
        }
        let socket = self.on_runtime(async move { socket::dial(&addresses).await }).await?;
        // Dialling a dead port on this machine often enough ends in being given that very port, and
        // so in talking to ourselves. That would keep its owner from coming back.
        if socket.local_addr()? == socket.peer_addr()? {
            socket.set_zero_linger()?;
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        stream(socket)
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let address = address.to_owned();
        let listening = self.on_runtime(async move {
            let address =
                tokio::net::lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
            let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
            socket.set_reuseaddr(true)?;
            // Or a peer that lost power would leave its connection here for ever.
            socket.set_keepalive(true)?;
            socket.bind(address)?;
            // After a failover every node connects at once. The kernel cuts this down to `net.core.somaxconn`.
            socket.listen(u16::MAX.into())?.into_std()
        });
        self.adopt(listening.await?).await
    }

    async fn adopt(&self, socket: std::net::TcpListener) -> io::Result<Box<dyn Listener>> {
        socket.set_nonblocking(true)?;
        let listening = self.on_runtime(async { TcpListener::from_std(socket) });
        let threads = self.prompt[..self.first_transfer].iter().map(|thread| thread.1.clone()).collect();
        Ok(Box::new(RealListener { socket: listening.await?, threads, accepted: 0, group: 1 }))
    }

    async fn authenticate(&self, stream: Stream, side: Side) -> io::Result<(Stream, Option<KeyId>)> {
        match &self.keys {
            Some(keys) => keys.secure(stream, side).await,
            None => Ok((stream, None)),
        }
    }

    fn own_key(&self) -> Option<KeyId> {
        self.keys.as_ref()?.id
    }

    fn revocations(&self) -> &Arc<Revocations> {
        &self.revocations
    }

    fn has_keys(&self) -> bool {
        self.keys.is_some()
    }
}

fn read_clock(clock: libc::clockid_t) -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is valid for writing.
    let failed = unsafe { libc::clock_gettime(clock, &mut time) };
    assert_eq!(failed, 0, "Linux has had the clocks that we read since 2.6.39");
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// The usual soft limit, 1,024 open files, is less than a socket for each node.
fn allow_many_files() {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: `limit` is valid for reading and writing.
    unsafe {
        if libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit) == 0 {
            limit.rlim_cur = limit.rlim_max;
            libc::setrlimit(libc::RLIMIT_NOFILE, &limit);
        }
    }
}

fn stream(socket: TcpStream) -> io::Result<Stream> {
    socket.set_nodelay(true)?;
    Ok(Box::new(socket::Socket::new(socket)))
}

struct RealListener {
    socket: TcpListener,
    threads: Vec<Handle>,
    accepted: usize,
    group: usize,
}

impl RealListener {
    /// The first thread is left to the process's own work, such as its links to the stores.
    fn place_of(&self, connection: usize) -> usize {
        (self.threads.len() - 1).checked_sub(1).map_or(0, |last| 1 + connection / self.group % (last + 1))
    }
}

#[async_trait]
impl Listener for RealListener {
    fn address(&self) -> String {
        self.socket.local_addr().map(|address| address.to_string()).unwrap_or_default()
    }

    async fn accept(&mut self) -> io::Result<Stream> {
        let next = self.place_of(self.accepted + 1);
        let accepting = std::future::poll_fn(|context| {
            let _inside = self.threads[next].enter();
            self.socket.poll_accept(context)
        });
        let (socket, _) = accepting.await?;
        self.accepted += 1;
        stream(socket)
    }

    fn lane(&self) -> Lane {
        Lane::PromptOn(self.place_of(self.accepted))
    }

    fn group(&mut self, connections: usize) {
        self.group = connections;
    }

    fn ration(&mut self, connections: u16, bytes: u16) {
        let (socket, bytes) = (self.socket.as_raw_fd(), libc::c_int::from(bytes));
        // SAFETY: the socket is open, and `bytes` is valid for reading. Listening again only resizes the queue.
        unsafe {
            let len = size_of_val(&bytes) as libc::socklen_t;
            libc::setsockopt(socket, libc::SOL_SOCKET, libc::SO_RCVBUF, (&raw const bytes).cast(), len);
            libc::listen(socket, connections.into());
        }
    }
}
