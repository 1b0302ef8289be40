//! `shoal store`: serves one disk over NBD.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use bytesize::ByteSize;
use clap::Args;
use futures::executor::block_on;
use shoal_cluster::{Original, state_dir};
use shoal_env::{Env, Lane, Threads};
use shoal_format::witness::Role;
use shoal_store::{BlockDevice, Files, Forgetful, Medium};

use crate::daemon::{self, Daemon, listen};
use crate::metrics;
use crate::reach::Trust;

#[derive(Args)]
pub struct Store {
    /// The directory that holds the disk, or a block device
    #[arg(long, value_name = "PATH")]
    disk: PathBuf,
    /// Make a disk of this size if there is none. It takes up only what is written; on a device, at most all of that
    #[arg(long)]
    size: Option<ByteSize>,
    /// Don't serve, but make a disk of this size
    #[arg(long, value_name = "SIZE")]
    create: Option<ByteSize>,
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:10809")]
    listen: String,
    // Off by default. It lets a test cut a disk's power with a signal, which finds missing flushes. It gains no speed that
    // was measured, and is off because it throws away writes on purpose. Turn it on only in fault tests.
    // See journal/decisions/022-faults-under-load.md.
    /// For tests: being killed loses what wasn't flushed
    #[arg(long)]
    power_loss: bool,
    /// What messages and `shoal claim --without` call this store [default: store-HOST]
    #[arg(long)]
    name: Option<String>,
    /// Where it notes how far a volume's first disk has come, to vouch for that when it starts. Keep it apart from the disk
    /// [default: /var/lib/shoal-store, or ~/.local/state/shoal-store for a user]
    #[arg(long, value_name = "DIR", env = "SHOAL_STATE_DIR")]
    state_dir: Option<PathBuf>,
    #[command(flatten)]
    daemon: daemon::Flags,
    #[command(flatten)]
    trust: Trust,
}

impl Store {
    pub fn run(self) -> Result<()> {
        if let Some(size) = self.create {
            let size = ByteSize(match BlockDevice::is_at(&self.disk) {
                true => BlockDevice::create(&self.disk, size.0)?.size(),
                false => Files::create(&self.disk, size.0)?.size(),
            });
            return crate::print(&format!("Made a disk of {size} in {}\n", self.disk.display()));
        }
        let config = self.trust.config()?;
        if config.copy.is_some()
            && self.disk.is_dir()
            && let Some(link) = shoal_cluster::find_link(&self.disk)?
        {
            bail!("{} is a link, and no copy; copy the disk with `cp -aL --sparse=always`", link.display());
        }
        if let Some(original) = config.copy.as_ref().and_then(|copy| Original::behind(&self.disk, copy)) {
            bail!(
                "{} leads to {}, and is no copy; copy the disk with `cp -aL --sparse=always`, or `dd`. \
                 If its volume no longer needs it: {}",
                self.disk.display(),
                original.display(),
                Original::remedy(&self.disk)
            );
        }
        let mut daemon = Daemon::start("store", &self.daemon)?;
        let (env, _) = config.connect(Threads::serving())?;
        block_on(async {
            let listener = listen(&env, &self.listen).await?;
            let (medium, is_end_in_doubt) = self.medium(self.size, &env)?;
            let store = shoal_store::Store::with_roster(&env, medium).await;
            let store = store.with_context(|| format!("can't serve {}", self.disk.display()))?;
            config.copy.iter().for_each(|name| store.declare_copy(name));
            if is_end_in_doubt {
                store.doubt_end();
            }
            store.list_stores(&config.stores);
            let witness = state_dir::witness(
                &env,
                Role::Store,
                self.state_dir.clone(),
                self.name.clone(),
                config.copy.clone(),
            );
            let _attending = env.start(Lane::Prompt, {
                let (store, witness) = (store.clone(), witness.clone());
                async move { store.attend(&witness).await }
            });
            let _marking =
                env.start(Lane::Prompt, mark_once_led(env.clone(), store.clone(), self.disk.clone()));
            let (metered, dir) = (store.clone(), self.disk.clone());
            let _metrics =
                self.daemon.serve_metrics(&env, "store", move |page| metrics::store(page, &metered, &dir));
            tracing::info!("serving {} at {}", self.disk.display(), listener.address());
            daemon.set_ready();
            let failure = daemon.unless_stopped(store.serve(listener)).await;
            if failure.is_none()
                && let Ok(disk) = store.device().open_as_witness().await
            {
                witness.finish(&*disk).await;
            }
            failure.map_or(Ok(()), |failure| Err(failure.into()))
        })
    }

    /// With a `size`, makes one if there is none. It also gives whether that may be half a copy.
    fn medium(&self, size: Option<ByteSize>, env: &Env) -> Result<(Arc<dyn Medium>, bool)> {
        fn shared(medium: impl Medium + 'static, seed: Option<u64>) -> Arc<dyn Medium> {
            if let Some(seed) = seed { Arc::new(Forgetful::new(medium, seed)) } else { Arc::new(medium) }
        }
        let (path, seed) = (&*self.disk, self.power_loss.then(|| env.random()));
        Ok(if BlockDevice::is_at(path) {
            let device = self.or_make(BlockDevice::open(path), BlockDevice::create, size)?;
            let is_end_in_doubt = Original::is_end_in_doubt(&device, path)?;
            (shared(device, seed), is_end_in_doubt)
        } else {
            (shared(self.or_make(Files::open(path), Files::create, size)?, seed), false)
        })
    }

    fn or_make<M>(
        &self,
        opened: io::Result<M>,
        make: fn(&Path, u64) -> io::Result<M>,
        size: Option<ByteSize>,
    ) -> Result<M> {
        match (opened, size) {
            (Err(error), Some(size)) if error.kind() == ErrorKind::NotFound => Ok(make(&self.disk, size.0)?),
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

async fn mark_once_led(env: Env, store: shoal_store::Store, disk: PathBuf) {
    // A backup may take the directory's path meanwhile.
    let Ok(dir) = File::open(&disk) else { return };
    let (copy, given) = (store.until_led().await, disk.clone());
    let mark = move || {
        let path = PathBuf::from(format!("/proc/self/fd/{}", dir.as_raw_fd()));
        Original::mark(&path, &given, copy)
    };
    if let Err(why) = env.blocking(mark).await {
        tracing::warn!("can't mark {} as an original: {why:#}", disk.display());
    }
}
