//! `shoal store`: serves one disk over NBD.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use bytesize::ByteSize;
use clap::Args;
use futures::executor::block_on;
use shoal_env::{RealHost, Threads};
use shoal_store::{Files, Forgetful, Medium};

use crate::daemon::{self, Daemon, listen};
use crate::metrics;
use crate::reach::Trust;

#[derive(Args)]
pub struct Store {
    /// The directory that holds the disk
    #[arg(long, value_name = "DIR")]
    disk: PathBuf,
    /// Make a disk of this size if there is none. It takes up only what is written
    #[arg(long)]
    size: Option<ByteSize>,
    /// Don't serve, but make a disk of this size
    #[arg(long, value_name = "SIZE")]
    create: Option<ByteSize>,
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:10809")]
    listen: String,
    /// For tests: being killed loses what wasn't flushed
    #[arg(long)]
    power_loss: bool,
    /// Don't serve, but declare that the disk was put back to an earlier state on purpose
    #[arg(long)]
    accept_rollback: bool,
    #[command(flatten)]
    daemon: daemon::Flags,
    #[command(flatten)]
    trust: Trust,
}

impl Store {
    pub fn run(self) -> Result<()> {
        if let Some(size) = self.create {
            Files::create(&self.disk, size.0)?;
            return crate::print(&format!("Made a disk of {size} in {}\n", self.disk.display()));
        }
        if self.accept_rollback {
            let env = RealHost::start(Threads::NODE, None)?;
            return Ok(shoal_store::Store::accept_rollback(&env, &Files::open(&self.disk)?)?);
        }
        let config = self.trust.config()?;
        let mut daemon = Daemon::start("store", &self.daemon)?;
        let (env, _) = config.connect(Threads::serving())?;
        block_on(async {
            let listener = listen(&env, &self.listen).await?;
            let files = self.files()?;
            let medium: Arc<dyn Medium> =
                if self.power_loss { Arc::new(Forgetful::new(files, env.random())) } else { Arc::new(files) };
            let store = shoal_store::Store::new(&env, medium).await;
            let store = store.with_context(|| format!("can't serve {}", self.disk.display()))?;
            let (metered, dir) = (store.clone(), self.disk.clone());
            let _metrics =
                self.daemon.serve_metrics(&env, "store", move |page| metrics::store(page, &metered, &dir));
            tracing::info!("serving {} at {}", self.disk.display(), listener.address());
            daemon.set_ready();
            daemon.unless_stopped(store.serve(listener)).await.map_or(Ok(()), |failure| Err(failure.into()))
        })
    }

    fn files(&self) -> Result<Files> {
        match (Files::open(&self.disk), self.size) {
            (Err(error), Some(size)) if error.kind() == ErrorKind::NotFound => {
                Ok(Files::create(&self.disk, size.0)?)
            }
            (Err(error), None) if error.kind() == ErrorKind::NotFound => {
                bail!(
                    "there is no disk in {}; put it back, or give --size to make a new one",
                    self.disk.display()
                )
            }
            (opened, _) => Ok(opened?),
        }
    }
}
