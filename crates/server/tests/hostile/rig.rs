//! A volume in memory whose sectors can go bad, and a cluster on it.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Once};
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::Mutex;
use shoal_check::Report;
use shoal_disk::recover::{Recovered, recover};
use shoal_disk::{Access, Device, Volume};
use shoal_env::{Env, Keys, Lane, Mark, RealHost, Task, Threads};
use shoal_format::limits::SECTOR;
use shoal_format::{DiskAddr, Settings};
use shoal_node::Node;
use shoal_server::{Server, Work};
use shoal_store::{Medium, Memory, Store};

/// Far longer than anything takes, so that a hang is a failure.
const HANG: Duration = Duration::from_secs(200);

/// Runs a test. A panic in any task of the cluster fails it, though nobody may await that task.
pub fn run(keys: Option<Keys>, test: impl AsyncFnOnce(&Env)) {
    static PANICS: Mutex<Vec<String>> = Mutex::new(Vec::new());
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            if !panic.location().is_some_and(|at| at.file().contains("/tests/")) {
                PANICS.lock().push(panic.to_string());
            }
            report(panic);
        }));
    });
    let env = host(keys);
    futures::executor::block_on(env.timeout(HANG, test(&env))).expect("it hangs");
    let panics = PANICS.lock().clone();
    assert!(panics.is_empty(), "{panics:#?}");
}

pub fn host(keys: Option<Keys>) -> Env {
    RealHost::start(Threads { prompt: 2, transfer: 1, bulk: 2, priorities: [0, 0] }, keys).unwrap()
}

/// Trees are deep, the free tree is in use, and a stuck merge or compaction soon stops writers.
pub fn settings() -> Settings {
    let quick = Duration::from_millis(20);
    Settings {
        page_bytes: 512,
        list_entries: 16,
        pool_bytes: 32 << 20,
        backlog_runs: 10,
        backlog_chunks: 10,
        merge_delay: quick,
        compact_delay: quick,
        rest_time: quick,
        heartbeat: quick * 2,
        ..Settings::default()
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Harm {
    FlippedBit,
    /// Reading the sector fails until it is written.
    BadSector,
}

pub struct Platter {
    pub memory: Memory,
    pub bad: Mutex<BTreeSet<u64>>,
    pub bytes_read: AtomicU64,
}

impl Platter {
    pub fn harm(&self, addr: DiskAddr, harm: Harm) {
        let (start, mut sector) = (addr.0 / SECTOR * SECTOR, vec![0; SECTOR as usize]);
        if harm == Harm::BadSector {
            self.bad.lock().insert(start);
        } else {
            self.memory.read(start, &mut sector).unwrap();
            sector[(addr.0 - start) as usize] ^= 4;
            self.memory.write(start, &sector).unwrap();
        }
    }
}

impl Medium for Platter {
    fn size(&self) -> u64 {
        self.memory.size()
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.bytes_read.fetch_add(buffer.len() as u64, Ordering::Relaxed);
        match self.bad.lock().range(offset / SECTOR * SECTOR..offset + buffer.len() as u64).next() {
            Some(_) => Err(io::Error::from_raw_os_error(libc::EIO)),
            None => self.memory.read(offset, buffer),
        }
    }

    fn read_cached(&self, offset: u64, buffer: &mut [u8]) -> bool {
        self.read(offset, buffer).is_ok()
    }

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.bad.lock().retain(|sector| !(offset..offset + data.len() as u64).contains(sector));
        self.memory.write(offset, data)
    }

    fn discard(&self, offset: u64, len: u64) -> io::Result<()> {
        self.memory.discard(offset, len)
    }

    fn flush(&self) -> io::Result<u64> {
        self.memory.flush()
    }

    fn stretch_at(&self, offset: u64) -> io::Result<(u64, bool)> {
        self.memory.stretch_at(offset)
    }

    fn load_state(&self) -> io::Result<Option<Vec<u8>>> {
        self.memory.load_state()
    }

    fn save_state(&self, state: &[u8]) -> io::Result<()> {
        self.memory.save_state(state)
    }
}

pub struct Rig {
    pub env: Env,
    pub settings: Settings,
    pub platter: Arc<Platter>,
    pub store: Store,
}

pub struct Running {
    pub server: Server,
    pub address: String,
    stop: oneshot::Sender<()>,
    pub ended: Task<shoal_disk::Result<()>>,
}

impl Running {
    pub fn hold(&self, held: bool) {
        [Work::Merging, Work::Compacting].into_iter().for_each(|work| self.server.hold(work, held));
    }

    pub async fn stop(self) {
        drop(self.stop);
        self.ended.await.unwrap();
    }
}

impl Rig {
    pub async fn new(env: &Env, settings: Settings) -> Self {
        let rig = Self::on(env, settings, Memory::new(4 << 30)).await;
        shoal_server::mkfs(env, &rig.devices(), &rig.settings).await.unwrap();
        rig
    }

    pub async fn on(env: &Env, settings: Settings, memory: Memory) -> Self {
        let platter = Arc::new(Platter { memory, bad: Mutex::default(), bytes_read: 0.into() });
        Self { env: env.clone(), settings, store: Store::new(env, platter.clone()).await.unwrap(), platter }
    }

    pub fn devices(&self) -> Vec<Arc<dyn Device>> {
        vec![self.store.device()]
    }

    /// Nodes are sent to `advertised`, if it is given.
    pub async fn serve(&self, held: bool, advertised: Option<String>) -> Running {
        let server = Server::new(&self.env, self.devices(), self.settings.clone());
        [Work::Merging, Work::Compacting].into_iter().for_each(|work| server.hold(work, held));
        let (listener, (stop, stopped)) = (self.env.listen("127.0.0.1:0").await.unwrap(), oneshot::channel());
        let (address, running) = (listener.address(), server.clone());
        let advertised = advertised.unwrap_or(address.clone());
        let ended = self.env.start(Lane::Prompt, async move {
            running.run(listener, advertised, async { _ = stopped.await }).await
        });
        Running { server, address, stop, ended }
    }

    pub async fn join(&self) -> Node {
        Node::join(&self.env, self.devices(), "node", self.settings.clone()).await.unwrap()
    }

    pub async fn volume(&self) -> Volume {
        Volume::open(&self.devices(), Access::Observer, 0).await.unwrap()
    }

    pub async fn recovered(&self) -> Recovered {
        recover(&self.volume().await).await.unwrap()
    }

    pub async fn check(&self) -> Report {
        shoal_check::check(&self.env, &self.devices()).await.unwrap()
    }

    pub fn marks(&self, mark: Mark) -> u64 {
        self.env.marks().get(mark)
    }

    pub async fn until(&self, mut holds: impl AsyncFnMut() -> bool) {
        while !holds().await {
            self.env.sleep(Duration::from_millis(10)).await;
        }
    }

    /// Waits until all that is committed is merged and compacted.
    pub async fn drain(&self, node: &Node) {
        self.until(async || node.status().await.is_ok_and(|it| it.backlog.runs + it.backlog.chunks == 0))
            .await;
    }
}
