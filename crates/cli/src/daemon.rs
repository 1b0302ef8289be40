//! What `store`, `server` and `mount` share. Each runs until SIGTERM or SIGINT.

use std::future::Future;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use nix::sys::signal::{SigSet, Signal};
use shoal_cluster::PidFile;
use shoal_env::{Env, Listener, Task};
use shoal_format::Term;

use crate::background;
use crate::metrics::{self, Page};

/// How often a process that was told to wait tries an unreachable store.
const RETRY_TIME: Duration = Duration::from_millis(100);

#[derive(Args)]
pub struct Flags {
    /// Keep this file locked while running, and note in it the pid and whether the process is ready
    #[arg(long, value_name = "FILE")]
    pid_file: Option<PathBuf>,
    /// Return once it is ready, leaving it running, and print its pid
    #[arg(long, short = 'd')]
    background: bool,
    /// Where it logs in the background [default: /var/log/shoal/COMMAND.log]
    #[arg(long, value_name = "FILE")]
    log_file: Option<PathBuf>,
    // Off by default, except under `shoal up`. It lets Prometheus watch the process, for 0.6 ms of a node's processor a
    // page. It is off because the port is open to anybody, without keys. Turn it on wherever you monitor, on an address
    // that only the monitoring can reach. See journal/decisions/053-a-port-for-strangers.md.
    /// Serve Prometheus metrics here, to anybody who can connect
    #[arg(long, value_name = "HOST:PORT", env = "SHOAL_METRICS")]
    metrics: Option<String>,
}

impl Flags {
    /// If they were asked for, until the task is dropped.
    pub fn serve_metrics(
        &self,
        env: &Env,
        role: &'static str,
        fill: impl Fn(&mut Page) + Send + Sync + 'static,
    ) -> Option<Task<()>> {
        self.metrics.clone().map(|address| metrics::serve(env, address, role, fill))
    }
}

pub struct Daemon {
    pid_file: Option<&'static mut PidFile>,
    stop: Shared<oneshot::Receiver<()>>,
}

impl Daemon {
    /// Call before any thread is started, so that they all leave the signals to ours. With `--background`, it
    /// is in a copy of this process that the call returns.
    pub fn start(command: &str, flags: &Flags) -> Result<Self> {
        if flags.background && !background::is_detached() {
            let log =
                flags.log_file.clone().unwrap_or_else(|| format!("/var/log/shoal/{command}.log").into());
            crate::print(&format!("{}\n", background::detach(&log)?))?;
            std::process::exit(0);
        }
        let signals = SigSet::from_iter([Signal::SIGTERM, Signal::SIGINT]);
        signals.thread_block()?;
        crate::log_queue::start()?;
        let (ask, stop) = oneshot::channel();
        std::thread::Builder::new().name("signals".into()).spawn(move || {
            let _ = signals.wait();
            tracing::info!("stopping; interrupt again to quit at once");
            let _ = ask.send(());
            while signals.wait() != Ok(Signal::SIGINT) {}
            std::process::exit(130);
        })?;
        let pid_file = flags.pid_file.as_deref().map(PidFile::claim).transpose()?;
        // Leaked, so that the lock is held until the process has exited, and not a moment less.
        Ok(Self { pid_file: pid_file.map(|file| Box::leak(Box::new(file))), stop: stop.shared() })
    }

    pub fn set_ready(&mut self) {
        self.pid_file.iter_mut().for_each(|file| file.set_ready());
        if let Err(error) = background::say_ready() {
            tracing::warn!("can't tell whoever started us that we are ready: {error}");
        }
    }

    pub fn set_leading(&mut self, term: Option<Term>) {
        self.pid_file.iter_mut().for_each(|file| file.set_leading(term));
    }

    pub fn set_saved(&mut self, is_saved: bool) {
        self.pid_file.iter_mut().for_each(|file| file.set_saved(is_saved));
    }

    /// Resolves once the process has been asked to stop.
    pub fn stop(&self) -> impl Future<Output = ()> + Send + use<> {
        self.stop.clone().map(drop)
    }

    /// `None` if the process is asked to stop first.
    pub async fn unless_stopped<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        futures::select_biased! {
            output = work.fuse() => Some(output),
            () = self.stop().fuse() => None,
        }
    }
}

pub async fn listen(env: &Env, address: &str) -> Result<Box<dyn Listener>> {
    env.listen(address).await.with_context(|| format!("can't listen on {address}"))
}

/// Tries `attempt` once; or with `wait`, for as long as it fails because a store is unreachable.
pub async fn reach_stores<T>(
    env: &Env,
    wait: bool,
    mut attempt: impl AsyncFnMut() -> Result<T>,
) -> Result<T> {
    let mut warned = false;
    loop {
        match attempt().await {
            Err(error) if wait && is_unreachable(&error) => {
                if !std::mem::replace(&mut warned, true) {
                    tracing::warn!("waiting: {error}");
                }
            }
            outcome => return outcome,
        }
        env.sleep(RETRY_TIME).await;
    }
}

fn is_unreachable(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(shoal_disk::Error::Unreachable { .. }))
        || matches!(
            error.downcast_ref(),
            Some(shoal_node::Error::Disk(shoal_disk::Error::Unreachable { .. }))
        )
}
