//! `shoal store`: serves one disk over NBD.

mod hold;

use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytesize::ByteSize;
use clap::Args;
use futures::FutureExt;
use futures::executor::block_on;
use shoal_cluster::{Config, Original, state_dir};
use shoal_env::{Env, Lane, Listener, RealHost, Threads};
use shoal_format::Term;
use shoal_format::witness::Role;
use shoal_store::takeover::Door;
use shoal_store::{BlockDevice, Files, Medium};

use crate::daemon::{self, Daemon, listen};
use crate::metrics;
use crate::reach::Trust;

const LAST_NOTE_TIME: Duration = Duration::from_secs(5);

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
    // Off by default. It lets a disk outlast its machine. It is off because it needs a second machine, and on a LUN gives up the
    // kernel's cache. Turn it on wherever two machines reach the disk. See journal/decisions/156-a-store-that-fails-over.md.
    /// Be one of a pair: serve the disk if no other store does, and otherwise wait to take over. Give it to both
    #[arg(long)]
    standby: bool,
    /// Take a LUN from the store that has reserved it. Only if that store's machine is off
    #[arg(long, conflicts_with_all = ["standby", "create"])]
    take_over: bool,
    /// Don't serve, but test whether the array's fence holds writes back. Run it on two machines at once, on a blank LUN
    #[arg(long, conflicts_with_all = ["create", "take_over"])]
    test_fence: bool,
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
        if self.test_fence {
            return block_on(hold::test_fence(&RealHost::start(Threads::NODE, None)?, &self.disk));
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
            let (mut listener, door) = (listen(&env, &self.listen).await?, Door::new(&env));
            let served = Arc::new(OnceLock::new());
            let _metrics = self.daemon.serve_metrics(&env, "store", {
                let (served, dir, door, is_paired) =
                    (served.clone(), self.disk.clone(), door.clone(), self.standby);
                move |page| {
                    let store = served.get().inspect(|store| metrics::store(page, store, &dir));
                    metrics::pair(page, is_paired && store.is_some(), store.is_none() && door.is_ready());
                }
            });
            let taking = self.take_disk(&env, &door);
            let hold::Taken { medium, hold, is_end_in_doubt } = if self.standby {
                let stop = daemon.stop();
                let announcing = async {
                    door.until_ready().await;
                    tracing::info!("standing by for {} at {}", self.disk.display(), self.listen);
                    daemon.set_ready();
                    std::future::pending().await
                };
                futures::select_biased! {
                    taken = door.keep(&mut *listener, taking).fuse() => taken?,
                    () = stop.fuse() => return Ok(()),
                    never = announcing.fuse() => never,
                }
            } else {
                taking.await?
            };
            let outcome = match shoal_store::Store::with_tenure(&env, medium, hold.tenure()).await {
                Ok(store) => {
                    if is_end_in_doubt {
                        store.doubt_end();
                    }
                    self.serve(&env, &config, &mut daemon, served.get_or_init(|| store), listener).await
                }
                Err(error) => Err(error).with_context(|| format!("can't serve {}", self.disk.display())),
            };
            hold.give_up(served.get()).await;
            outcome
        })
    }

    async fn serve(
        &self,
        env: &Env,
        config: &Config,
        daemon: &mut Daemon,
        store: &shoal_store::Store,
        listener: Box<dyn Listener>,
    ) -> Result<()> {
        config.copy.iter().for_each(|name| store.declare_copy(name));
        store.list_stores(&config.stores);
        let witness = state_dir::witness(
            env,
            Role::Store,
            self.state_dir.clone(),
            self.name.clone(),
            config.copy.clone(),
        );
        let _attending = env.start(Lane::Prompt, {
            let (store, witness) = (store.clone(), witness.clone());
            async move { store.attend(&witness).await }
        });
        let _marking = env.start(Lane::Prompt, mark_once_led(env.clone(), store.clone(), self.disk.clone()));
        tracing::info!("serving {} at {}", self.disk.display(), listener.address());
        if self.standby {
            daemon.set_leading(Some(Term::default()));
        }
        daemon.set_ready();
        let failure = daemon.unless_stopped(store.serve(listener)).await;
        if failure.is_none() {
            // A store whose lease has lapsed doesn't answer even itself.
            let opening = env.timeout(LAST_NOTE_TIME, async { store.device().open_as_witness().await });
            if let Ok(Ok(disk)) = opening.await {
                witness.finish(&*disk).await;
            }
        }
        failure.map_or(Ok(()), |failure| Err(failure.into()))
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
