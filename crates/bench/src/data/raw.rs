//! The work on a bare store: a second one, since the volume's may not be scribbled on. It is the same
//! program with the same keys, beside the first, and each client has a node's threads and connection.
//! An emulated network delays it as it does the volume's stores.

use std::net::TcpListener;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::executor::block_on;
use futures::{StreamExt, TryStreamExt, stream};
use shoal_cluster::Config;
use shoal_disk::{Access, Disk};
use shoal_env::{Env, Threads};
use shoal_format::{Incarnation, Term};
use tempfile::TempDir;

use super::{FileId, Noise, PIECE, Subject, Work};
use crate::network::Network;
use crate::site::Site;

/// Requests in flight for one large file: more than the connection's window holds.
const DEPTH: usize = 16;
/// For the store to start.
const PATIENCE: Duration = Duration::from_secs(30);

pub struct Raw {
    clients: Vec<(Env, Arc<dyn Disk>)>,
    /// The space of the present work. Like the file system, we write only to new space.
    space: std::ops::Range<u64>,
    store: Child,
    _network: Option<Network>,
    _disk: TempDir,
}

impl Raw {
    pub fn start(dir: &Path, site: &Site) -> Result<Self> {
        let (cluster, clients) = (site.cluster().expect("it is in --dir"), site.routes.len());
        let (disk, address) = (TempDir::new_in(dir)?, TcpListener::bind("127.0.0.1:0")?.local_addr()?);
        let _network = site.network().map(|network| network.beside(address.port())).transpose()?;
        let address = address.to_string();
        let mut store = Command::new(std::env::current_exe()?);
        store.args(["store", "--size=1TiB", "--listen", &address, "--disk"]).arg(disk.path());
        store.arg("--config").arg(cluster.config_path()).stderr(Stdio::null());
        let mut raw = Self { clients: Vec::new(), space: 0..0, store: store.spawn()?, _network, _disk: disk };

        let config = Config { stores: vec![address], ..cluster.access().clone() };
        let began = Instant::now();
        let open = |access| -> Result<(Env, Arc<dyn Disk>)> {
            let (env, devices) = config.connect(Threads::NODE)?;
            loop {
                match block_on(devices[0].open(access)) {
                    Err(_) if began.elapsed() < PATIENCE => std::thread::sleep(Duration::from_millis(20)),
                    disk => return Ok((env, disk?)),
                }
            }
        };
        let nodes: Vec<_> = (0..clients as u64).map(Incarnation).collect();
        block_on(open(Access::Observer)?.1.take_lead(Term(1), "", None))?;
        block_on(open(Access::Leader(Term(1)))?.1.admit(&nodes))?;
        raw.clients = nodes.into_iter().map(|node| open(Access::Node(node))).collect::<Result<_>>()?;
        Ok(raw)
    }

    /// Questions that the store answers without touching its disk, one after another.
    pub fn round_trips(&self, count: u64) -> Result<Duration> {
        let ask = || block_on(self.clients[0].1.lead()).map(drop);
        ask()?;
        let began = Instant::now();
        (0..count).try_for_each(|_| ask())?;
        Ok(began.elapsed())
    }

    /// Where each piece of a file goes.
    fn offsets(&self, FileId { work, writer, number }: FileId) -> impl Iterator<Item = u64> {
        (self.space.start + (writer as u64 * work.files + number) * work.bytes..).step_by(PIECE as usize)
    }
}

impl Subject for Raw {
    fn prepare(&mut self, work: Work) -> Result<()> {
        self.space = self.space.end..self.space.end + work.total_bytes();
        Ok(())
    }

    /// The link takes requests in order, so the flush needn't wait for the writes' answers.
    fn write(&self, file: FileId, noise: &Noise, sync: bool) -> Result<()> {
        let disk = &self.clients[file.writer].1;
        let writes =
            self.offsets(file).zip(noise.pieces(file)).map(|(offset, piece)| disk.write(offset, piece));
        let requests = writes.chain(sync.then(|| disk.flush()));
        block_on(stream::iter(requests).buffered(DEPTH).try_collect::<()>())?;
        Ok(())
    }

    fn check(&self, reader: usize, file: FileId, noise: &Noise) -> Result<()> {
        let disk = &self.clients[reader].1;
        let check = async |(offset, piece): (u64, bytes::Bytes)| {
            ensure!(disk.read(offset, piece.len()).await? == piece, "the store has other bytes at {offset}");
            Ok(())
        };
        block_on(
            stream::iter(self.offsets(file).zip(noise.pieces(file))).map(check).buffered(DEPTH).try_collect(),
        )
    }
}

impl Drop for Raw {
    fn drop(&mut self) {
        drop(self.store.kill().and_then(|()| self.store.wait()));
    }
}
