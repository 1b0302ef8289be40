//! A store whose medium and network a test can hold up, break and swap.

use std::io;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::{Condvar, Mutex};
use shoal_disk::{Access, Device, Disk};
use shoal_env::{Env, Keys, Lane, RealHost, Signal, Stream, Task, Threads};
use shoal_format::{Incarnation, Term};
use shoal_store::{Medium, Store};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

pub const SECTOR: u64 = 4096;
pub const MIB: u64 = 1 << 20;
pub const SIZE: u64 = 1 << 51;

/// Runs a test, and turns a hang into a failure.
pub fn run(keys: Option<Keys>, test: impl AsyncFnOnce(&Env)) {
    let env = host(keys);
    futures::executor::block_on(env.timeout(Duration::from_secs(300), test(&env))).expect("the test hangs");
}

pub fn host(keys: Option<Keys>) -> Env {
    RealHost::start(Threads { prompt: 2, transfer: 0, bulk: 1, priorities: [0, 0] }, keys).unwrap()
}

pub fn sectors(fill: u8, count: u64) -> Bytes {
    vec![fill; (count * SECTOR) as usize].into()
}

/// The byte that a sector is full of.
pub async fn fill_at(disk: &dyn Disk, offset: u64) -> u8 {
    let bytes = disk.read(offset, SECTOR as usize).await.unwrap();
    assert!(bytes == sectors(bytes[0], 1), "the sector at {offset} is torn");
    bytes[0]
}

pub async fn lead(device: &dyn Device, term: u64) -> Arc<dyn Disk> {
    assert!(device.open(Access::Observer).await.unwrap().take_lead(Term(term), "here", None).await.unwrap());
    device.open(Access::Leader(Term(term))).await.unwrap()
}

pub async fn join(device: &dyn Device, leader: &dyn Disk, node: u64) -> Arc<dyn Disk> {
    leader.admit(&[Incarnation(node)]).await.unwrap();
    device.open(Access::Node(Incarnation(node))).await.unwrap()
}

/// Starts a call, and stops waiting for it.
pub fn abandon(call: impl Future) {
    let _ = call.now_or_never();
}

pub async fn until(env: &Env, mut holds: impl AsyncFnMut() -> bool) {
    while !holds().await {
        env.sleep(Duration::from_millis(2)).await;
    }
}

/// What a script that must succeed prints.
#[track_caller]
pub fn shell(script: &str) -> String {
    let output = Command::new("sh").args(["-ec", script]).output().unwrap();
    assert!(output.status.success(), "`{script}`: {output:?}");
    String::from_utf8(output.stdout).unwrap().trim().into()
}

/// A block device on a sparse file, for as long as this lives. It takes root.
pub struct Loop(pub PathBuf, tempfile::NamedTempFile);

impl Loop {
    pub fn new(size: u64) -> Self {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(size).unwrap();
        Self(shell(&format!("losetup --find --show {}", file.path().display())).into(), file)
    }

    pub fn backing(&self) -> &std::path::Path {
        self.1.path()
    }
}

impl Drop for Loop {
    fn drop(&mut self) {
        let _ = Command::new("losetup").arg("--detach").arg(&self.0).status();
    }
}

/// A store on a socket, for as long as this lives.
pub struct Served {
    pub store: Store,
    pub address: String,
    pub task: Task<io::Error>,
}

pub async fn serve(env: &Env, medium: Arc<dyn Medium>) -> Served {
    let (store, listener) =
        (Store::new(env, medium).await.unwrap(), env.listen("127.0.0.1:0").await.unwrap());
    let (address, serving) = (listener.address(), store.clone());
    Served { store, address, task: env.start(Lane::Prompt, async move { serving.serve(listener).await }) }
}

/// Counts the calls of one kind, and can hold up or fail the next.
#[derive(Default)]
pub struct Valve {
    pub calls: AtomicU64,
    pub fails_next: AtomicBool,
    /// Whether the next call is to be held, and whether one is.
    state: Mutex<(bool, bool)>,
    released: Condvar,
}

impl Valve {
    pub fn hold_next(&self) {
        self.state.lock().0 = true;
    }

    pub async fn holding(&self, env: &Env) {
        until(env, async || self.state.lock().1).await;
    }

    pub fn release(&self) {
        self.state.lock().1 = false;
        self.released.notify_all();
    }

    fn pass(&self) -> io::Result<()> {
        let mut state = self.state.lock();
        if state.0 {
            *state = (false, true);
            self.released.wait_while(&mut state, |state| state.1);
        }
        self.calls.fetch_add(1, SeqCst);
        if self.fails_next.swap(false, SeqCst) {
            Err(io::Error::from_raw_os_error(libc::EIO))
        } else {
            Ok(())
        }
    }
}

pub struct Tapped {
    medium: Arc<dyn Medium>,
    pub reads: Valve,
    pub writes: Valve,
    pub flushes: Valve,
    pub saves: Valve,
}

impl Tapped {
    pub fn new(medium: Arc<dyn Medium>) -> Arc<Self> {
        let (reads, writes, flushes, saves) = Default::default();
        Arc::new(Self { medium, reads, writes, flushes, saves })
    }
}

impl Medium for Tapped {
    fn size(&self) -> u64 {
        self.medium.size()
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.reads.pass().and_then(|()| self.medium.read(offset, buffer))
    }

    fn read_cached(&self, offset: u64, buffer: &mut [u8]) -> bool {
        self.medium.read_cached(offset, buffer)
    }

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.writes.pass().and_then(|()| self.medium.write(offset, data))
    }

    fn discard(&self, offset: u64, len: u64) -> io::Result<()> {
        self.medium.discard(offset, len)
    }

    fn flush(&self) -> io::Result<u64> {
        self.flushes.pass().and_then(|()| self.medium.flush())
    }

    fn stretch_at(&self, offset: u64) -> io::Result<(u64, bool)> {
        self.medium.stretch_at(offset)
    }

    fn load_state(&self) -> io::Result<Option<Vec<u8>>> {
        self.medium.load_state()
    }

    fn save_state(&self, state: &[u8]) -> io::Result<()> {
        self.saves.pass().and_then(|()| self.medium.save_state(state))
    }
}

/// The network between one client and whichever store it is pointed at.
#[derive(Default)]
pub struct Network {
    address: Mutex<String>,
    paths: Mutex<Vec<Arc<Path>>>,
}

/// One connection's.
#[derive(Default)]
struct Path {
    /// Nothing gets through towards the store, or towards the client, and neither end is told.
    stalled: [AtomicBool; 2],
    /// The client's end is closed. The store's stays open, as it would if the client had vanished.
    cut: AtomicBool,
    changed: Signal,
}

pub const REQUESTS: usize = 0;
pub const REPLIES: usize = 1;

impl Network {
    pub fn to(env: &Env, served: &Served) -> (Arc<Self>, Arc<dyn Device>) {
        let network = Arc::new(Self::default());
        network.point_at(served);
        let (host, this) = (env.clone(), network.clone());
        (network, shoal_disk::device_over(env, "test", move || this.clone().connect(host.clone()).boxed()))
    }

    /// For connections yet to be made.
    pub fn point_at(&self, served: &Served) {
        self.address.lock().clone_from(&served.address);
    }

    /// For the connections that there are.
    pub fn stall(&self, direction: usize, stalled: bool) {
        self.each(|path| path.stalled[direction].store(stalled, SeqCst));
    }

    pub fn cut(&self) {
        self.each(|path| path.cut.store(true, SeqCst));
    }

    fn each(&self, change: impl Fn(&Path)) {
        for path in &*self.paths.lock() {
            change(path);
            path.changed.raise();
        }
    }

    async fn connect(self: Arc<Self>, env: Env) -> io::Result<Stream> {
        let address = self.address.lock().clone();
        let (from_store, to_store) = tokio::io::split(env.connect(&address).await?);
        let (client, relay) = tokio::io::duplex(MIB as usize);
        let (from_client, to_client) = tokio::io::split(relay);
        let path = Arc::new(Path::default());
        self.paths.lock().push(path.clone());
        env.detach(Lane::Prompt, async move {
            let replies = async {
                let mut to_client = to_client;
                tokio::select! {
                    _ = path.copy(REPLIES, from_store, &mut to_client) => {}
                    () = path.changed.when(|| path.cut.load(SeqCst)) => {}
                }
                to_client.shutdown().await
            };
            let _ = futures::join!(path.copy(REQUESTS, from_client, to_store), replies);
        });
        Ok(Box::new(client))
    }
}

impl Path {
    async fn copy(
        &self,
        direction: usize,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let mut buffer = vec![0; 64 << 10];
        while let count @ 1.. = from.read(&mut buffer).await? {
            self.changed.when(|| !self.stalled[direction].load(SeqCst)).await;
            to.write_all(&buffer[..count]).await?;
        }
        Ok(())
    }
}
