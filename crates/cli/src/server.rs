//! `shoal server`: helps the leader, and leads when it can. SIGUSR1 holds its merging, or lets it go on again,
//! and SIGUSR2 its compaction.

use std::net::{SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use futures::FutureExt;
use futures::executor::block_on;
use futures::future::{Either, select};
use nix::sys::signal::{SigSet, Signal};
use shoal_cluster::seen::{self, Seen, default_state_dir};
use shoal_disk::recover::refuse_old_disks;
use shoal_disk::{Access, Device, Volume};
use shoal_env::{Env, Lane, Threads};
use shoal_server::{Witness, Work};

use crate::daemon::{self, Daemon, listen, reach_stores};
use crate::reach::Reach;
use crate::{Exit, metrics};

#[derive(Args)]
pub struct Server {
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:10810")]
    listen: String,
    /// Where nodes are to connect, if not to where it listens. With 0.0.0.0, that is the address from which
    /// this machine reaches the stores
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// Wait for stores that are unreachable at the start
    #[arg(long)]
    wait: bool,
    /// Where it notes how far the disks have come, to refuse them if they are rolled back. Keep it apart from the
    /// stores [default: /var/lib/shoal-server, or ~/.local/state/shoal-server for a user]
    #[arg(long, value_name = "DIR", env = "SHOAL_STATE_DIR")]
    state_dir: Option<PathBuf>,
    #[command(flatten)]
    daemon: daemon::Flags,
    #[command(flatten)]
    reach: Reach,
}

impl Server {
    pub fn run(self) -> Result<()> {
        let mut config = self.reach.config()?;
        let toggles = SigSet::from_iter([Signal::SIGUSR1, Signal::SIGUSR2]);
        toggles.thread_block()?;
        let mut daemon = Daemon::start("server", &self.daemon)?;
        let mut threads = Threads::serving();
        if config.settings.server_threads > 0 {
            threads.bulk = config.settings.server_threads.min(1024) as usize;
        }
        if config.settings.session_threads > 0 {
            // The first prompt thread is the journal's.
            threads.prompt = 1 + config.settings.session_threads.min(1024) as usize;
        }
        config.settings.server_threads = threads.bulk as u64;
        let (env, devices) = config.connect(threads)?;
        block_on(async {
            let listener = listen(&env, &self.listen).await?;
            let address =
                self.advertise.unwrap_or_else(|| on_the_network(listener.address(), &config.stores));
            if address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_unspecified()) {
                return Err(Exit::with(
                    Exit::USAGE,
                    format!("no node could connect to {address}; give --advertise"),
                ));
            }
            daemon.set_ready();

            let server = shoal_server::Server::new(&env, devices.clone(), config.settings);
            let metered = server.clone();
            let _metrics =
                self.daemon.serve_metrics(&env, "server", move |page| metrics::server(page, &metered));
            let steered = server.clone();
            std::thread::Builder::new().name("holds".into()).spawn(move || {
                while let Ok(signal) = toggles.wait() {
                    let work = if signal == Signal::SIGUSR1 { Work::Merging } else { Work::Compacting };
                    steered.hold(work, !steered.holds(work));
                    tracing::warn!(?work, held = steered.holds(work), "signalled");
                }
            })?;
            let (bound, mut first, stop) = (listener.address(), Some(listener), daemon.stop().shared());
            let lasting = (!self.listen.ends_with(":0")).then_some(address.as_str());
            let running = reach_stores(&env, self.wait, async || {
                let listener = match first.take() {
                    Some(listener) => listener,
                    None => listen(&env, &bound).await?,
                };
                let recalling = Box::pin(recall(&env, &devices, self.state_dir.clone(), lasting));
                let Either::Left((seen, _)) = select(recalling, stop.clone()).await else { return Ok(()) };
                let seen = seen?;
                let _keeping = seen.clone().map(|seen| env.start(Lane::Bulk, seen.keep_up()));
                let witness =
                    seen.clone().map(|seen| Arc::new(move || seen.clone().note().boxed()) as Witness);
                let ran =
                    server.clone().witnessed_by(witness).run(listener, address.clone(), stop.clone()).await;
                if let Some(seen) = seen {
                    let _ = env.timeout(Duration::from_secs(1), seen.save()).await;
                }
                Ok(ran?)
            });
            let reporting = async {
                let mut term = None;
                loop {
                    term = server.next_term(term).await;
                    daemon.set_leading(term);
                }
            };
            futures::select_biased! {
                outcome = running.fuse() => outcome,
                never = reporting.fuse() => never,
            }
        })
    }
}

/// Refuses disks that have less than a server on this machine has seen of them.
async fn recall(
    env: &Env,
    devices: &[Arc<dyn Device>],
    dir: Option<PathBuf>,
    address: Option<&str>,
) -> Result<Option<Arc<Seen>>> {
    let volume = Volume::open(devices, Access::Observer, 0).await?;
    await_added_disks(env, &volume).await?;
    // First, so that nothing is remembered of a disk that the others give away.
    refuse_old_disks(&volume).await?;
    let dir = dir
        .or_else(|| default_state_dir("server"))
        .context("this user has no home directory; give --state-dir")?;
    seen::servers::recall(env, &dir, address, &*devices[0], &volume).await
}

/// A leader may meanwhile record that one has moved, so each attempt reads the signposts anew.
async fn await_added_disks(env: &Env, observer: &Volume) -> shoal_disk::Result<()> {
    // For each step. It grows, so that a store that is only slow is reached in the end.
    let mut patience = Duration::from_secs(5);
    while observer.signpost().await?.is_some() {
        if let Ok(volume) = env.timeout(patience, observer.reopen(Access::Observer, 0)).await {
            let volume = volume?;
            let has_all = async || -> shoal_disk::Result<bool> {
                let Some(signpost) = volume.signpost().await? else { return Ok(true) };
                volume.reach(signpost.label.index).await.map(|_| false)
            };
            while let Ok(has_all) = env.timeout(patience, has_all()).await {
                if has_all? {
                    return Ok(());
                }
            }
        }
        patience += Duration::from_secs(1);
    }
    Ok(())
}

/// Puts a real address in place of a wildcard, if a route to a store shows one.
fn on_the_network(bound: String, stores: &[String]) -> String {
    let wildcard = bound.parse::<SocketAddr>().ok().filter(|bound| bound.ip().is_unspecified());
    let Some(wildcard) = wildcard else { return bound };
    // Connecting a datagram socket sends nothing.
    let source = |store| {
        let socket = UdpSocket::bind((wildcard.ip(), 0)).ok()?;
        Some(socket.connect(store).and_then(|()| socket.local_addr()).ok()?.ip().to_canonical())
    };
    let stores = stores.iter().filter_map(|store| store.to_socket_addrs().ok()).flatten();
    let ours = stores.filter_map(source).find(|ours| !ours.is_loopback());
    ours.map_or(bound, |ours| SocketAddr::new(ours, wildcard.port()).to_string())
}
