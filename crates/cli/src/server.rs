//! `shoal server`: helps the leader, and leads when it can. SIGUSR1 holds its merging, or lets it go on again,
//! and SIGUSR2 its compaction.

use std::cell::{Cell, RefCell};
use std::net::{SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use futures::FutureExt;
use futures::executor::block_on;
use futures::future::{Either, select};
use nix::sys::signal::{SigSet, Signal};
use shoal_cluster::{Config, state_dir};
use shoal_disk::recover::refuse_old_disks;
use shoal_disk::witness::Labelled;
use shoal_disk::{Access, Device, Error, Volume};
use shoal_env::{Env, Threads};
use shoal_format::witness::{Role, RollCall, why_other_line};
use shoal_server::Work;

use crate::daemon::{self, Daemon, listen, reach_stores};
use crate::reach::Reach;
use crate::{Exit, metrics};

/// After this long, a server whose disks haven't all answered is taken to be waiting for them.
const SLOW: Duration = Duration::from_secs(3);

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
    /// What messages and `shoal claim --without` call this server [default: server-HOST]
    #[arg(long)]
    name: Option<String>,
    /// If the first disk is closed, keep it so until `shoal claim`, even if every witness vouches for it
    #[arg(long)]
    await_claim: bool,
    /// Where it notes how far the first disk has come, to vouch for that when its store starts. Keep it apart from the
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
        let daemon = Daemon::start("server", &self.daemon)?;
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
            let (stop, daemon) = (daemon.stop().shared(), RefCell::new(daemon));
            let is_ready = Cell::new(false);
            let set_ready = || {
                if !is_ready.replace(true) {
                    daemon.borrow_mut().set_ready();
                }
            };
            // One that waits for a disk is ready, since the disk may only be started after it.
            let open = async || {
                let opening = Labelled::first(&devices);
                if !self.wait {
                    return Ok(opening.await?);
                }
                let opened = if_slow(&env, set_ready, opening).await;
                if matches!(opened, Err(Error::Unreachable { .. })) {
                    set_ready();
                }
                anyhow::Ok(opened?)
            };

            let mut address = self.advertise.or_else(|| on_the_network(listener.address(), &config.stores));
            if address.is_none() && self.wait {
                // The stores' names, or the routes to them, may not be there yet.
                let reaching = Box::pin(reach_stores(&env, true, open));
                let Either::Left((reached, _)) = select(reaching, stop.clone()).await else { return Ok(()) };
                reached?;
                address = on_the_network(listener.address(), &config.stores);
            }
            let address = address.unwrap_or_else(|| listener.address());
            if address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_unspecified()) {
                return Err(Exit::with(
                    Exit::USAGE,
                    format!("no node could connect to {address}; give --advertise"),
                ));
            }

            let witness =
                state_dir::witness(&env, Role::Server, self.state_dir, self.name, config.copy.clone());
            let server = shoal_server::Server::new(&env, devices.clone(), config.settings.clone());
            let server = server.witnessed_by(witness.clone());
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
            let (bound, mut unused) = (listener.address(), Some(listener));
            let running = reach_stores(&env, self.wait, async || {
                let listener = match unused.take() {
                    Some(listener) => listener,
                    None => listen(&env, &bound).await?,
                };
                let joining = Box::pin(async {
                    let first = open().await?;
                    if_slow(&env, set_ready, refuse_before_vouching(&env, &config, &first)).await?;
                    // Other servers, or the operator's claim, may only come once we are ready.
                    let on_closed = |why: &str| {
                        tracing::warn!("{why}");
                        set_ready();
                    };
                    let awaits_claim = match self.await_claim {
                        true => Some("a server was started to wait for `shoal claim`".into()),
                        false => if_slow(&env, set_ready, why_await_claim(&env, &devices, &first)).await?,
                    };
                    let attending = witness.join(&first, &address, awaits_claim, on_closed);
                    let attending = if_slow(&env, set_ready, attending).await?;
                    // Only now, since a restore shuts out whoever has opened the disks before it.
                    let volume = Volume::open(&devices, Access::Observer, 0).await?;
                    if_slow(&env, set_ready, check_all_disks(&env, &volume)).await?;
                    anyhow::Ok((first, attending))
                });
                let Either::Left((joined, _)) = select(joining, stop.clone()).await else { return Ok(()) };
                let (first, attending) = joined?;
                set_ready();
                let ran = futures::select_biased! {
                    ran = server.run(listener, address.clone(), stop.clone()).fuse() => ran,
                    error = attending.fuse() => Err(error),
                };
                witness.finish(&*first.disk).await;
                Ok(ran?)
            });
            let reporting = async {
                let mut term = None;
                loop {
                    term = server.next_term(term).await;
                    daemon.borrow_mut().set_leading(term);
                }
            };
            futures::select_biased! {
                outcome = running.fuse() => outcome,
                never = reporting.fuse() => never,
            }
        })
    }
}

/// Calls `tell` if `work` is kept waiting, and lets it go on.
async fn if_slow<T>(env: &Env, tell: impl Fn(), work: impl Future<Output = T>) -> T {
    let mut work = std::pin::pin!(work);
    if let Ok(done) = env.timeout(SLOW, &mut work).await {
        return done;
    }
    tell();
    work.await
}

/// Why `first` must not open by itself, whoever vouches for it.
async fn why_await_claim(
    env: &Env,
    devices: &[Arc<dyn Device>],
    first: &Labelled,
) -> shoal_disk::Result<Option<String>> {
    match first.why_unproven(devices).await? {
        None => shoal_cluster::why_cut_short(env, devices, first).await,
        why => Ok(why),
    }
}

/// Nothing is to be signed for a disk that the others give away. Disks that only a claim can open are left to that.
async fn refuse_before_vouching(env: &Env, config: &Config, first: &Labelled) -> shoal_disk::Result<()> {
    let is_other_line = why_other_line(config.copy.as_deref(), first.disk.copy().as_ref()).is_some();
    let needs_our_word = |call: RollCall| {
        let mut stores = call.reports.iter().filter(|report| report.member.role == Role::Store);
        call.is_stuck() && stores.all(|store| store.is_for(call.copy.as_ref()))
    };
    if is_other_line || !first.disk.attend(None).await?.is_some_and(needs_our_word) {
        return Ok(());
    }
    let checking =
        async { check_all_disks(env, &Volume::open(&config.devices(env), Access::Observer, 0).await?).await };
    checking.await.or_else(|error| if matches!(error, Error::Failed { .. }) { Ok(()) } else { Err(error) })
}

async fn check_all_disks(env: &Env, observer: &Volume) -> shoal_disk::Result<()> {
    await_added_disks(env, observer).await?;
    refuse_old_disks(observer).await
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

/// Puts a real address in place of a wildcard, if a route to a store shows one. `None` if one may yet.
fn on_the_network(bound: String, stores: &[String]) -> Option<String> {
    let wildcard = bound.parse::<SocketAddr>().ok().filter(|bound| bound.ip().is_unspecified());
    let Some(wildcard) = wildcard else { return Some(bound) };
    // Connecting a datagram socket sends nothing.
    let source = |store| {
        let socket = UdpSocket::bind((wildcard.ip(), 0)).ok()?;
        Some(socket.connect(store).and_then(|()| socket.local_addr()).ok()?.ip().to_canonical())
    };
    let routes =
        |store: &String| Vec::from_iter(store.to_socket_addrs().into_iter().flatten().filter_map(source));
    let sources = Vec::from_iter(stores.iter().map(routes));
    match sources.iter().flatten().find(|ours| !ours.is_loopback()) {
        Some(ours) => Some(SocketAddr::new(*ours, wildcard.port()).to_string()),
        None => sources.iter().all(|sources| !sources.is_empty()).then_some(bound),
    }
}
