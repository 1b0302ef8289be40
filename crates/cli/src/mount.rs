//! `shoal mount`: a node behind FUSE.
//!
//! A node that has lost changes, or its connection to the kernel, exits *without* unmounting. Programs then
//! get errors, where on the bare directory their writes and syncs would succeed and mean nothing. For the same
//! reason a dead mount is cleared only at the moment when the new one can take its place, and a node that a signal
//! stops seals the directory before it unmounts, or else leaves its mount dead.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::pin::pin;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use futures::FutureExt;
use futures::executor::block_on;
use shoal_cluster::state_dir;
use shoal_env::Threads;
use shoal_fuse::{MountPoint, Options, Restrictions};
use shoal_node::Node;

use crate::Exit;
use crate::daemon::{self, Daemon, reach_stores};
use crate::metrics;
use crate::reach::Reach;

/// How often a node that is leaving looks whether it has anything left to save.
const SAVING: Duration = Duration::from_millis(10);
/// How often one that is joining looks whether it is still mounted.
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);

#[derive(Args)]
pub struct Mount {
    /// The empty directory to mount on
    at: PathBuf,
    /// What `status` calls this node [default: HOST:AT]
    #[arg(long)]
    name: Option<String>,
    /// Wait for stores that are unreachable at the start
    #[arg(long)]
    wait: bool,
    // Off by default. On the mounts named below, it spares each change a commit, and `shoal run` gets its rings. That
    // gain wasn't measured. It is off because `sync`, `syncfs` and `umount` then return without saving: forced on, it lost
    // 26 changes in a 50 s fault run. Turn it on only as the help says. See journal/bugs/L09-unheard-syncfs.md.
    /// Where the kernel won't pass `syncfs`, `sync` and `umount` on, let them return without saving
    ///
    /// That is so for an ordinary user's mount, without loop devices, and before Linux 6.18. Such a mount otherwise
    /// commits each change before it answers, which is slow, and `shoal run` doesn't speed it up. Give this only if
    /// all its programs save by `fsync`, `fdatasync` or `O_SYNC`. Any other mount heeds it only while it has a copy, as in a
    /// container, where `umount` isn't passed on.
    #[arg(long)]
    only_fsync_saves: bool,
    /// Make the mount that Ganesha exports, which is for no other program
    ///
    /// It commits each change before it answers, and shows modes that allow no more than the files' ACLs do.
    #[arg(long, env = "SHOAL_NFS")]
    nfs: bool,
    /// Make the mount that Samba exports
    ///
    /// It commits each change before it answers.
    #[arg(long, env = "SHOAL_SMB")]
    smb: bool,
    /// Does nothing. Commands that name it keep working.
    #[arg(long, hide = true)]
    steer_callers: bool,
    /// Refuse all changes
    #[arg(long)]
    ro: bool,
    /// Ignore set-user-ID and set-group-ID bits
    #[arg(long)]
    nosuid: bool,
    /// Open no devices
    #[arg(long)]
    nodev: bool,
    /// Run no programs
    #[arg(long)]
    noexec: bool,
    /// Where it notes how far the volume has come, to refuse it if it is rolled back. Keep it on a local disk
    /// [default: /var/lib/shoal-mount for root; none for a user, or with /dev/null]
    #[arg(long, value_name = "DIR", env = "SHOAL_STATE_DIR")]
    state_dir: Option<PathBuf>,
    #[command(flatten)]
    daemon: daemon::Flags,
    #[command(flatten)]
    reach: Reach,
}

pub fn volume_name(stores: &[String]) -> String {
    let mut stores = stores.to_vec();
    stores.sort();
    stores.join(",")
}

/// Meanwhile the pid file says what killing the node would lose. It waits for as long as that is anything. With all
/// saved, it goes unheard once a leader would have fenced it anyway, since its cluster may be gone for good.
async fn leave(node: &Node, daemon: &mut Daemon) -> shoal_node::Result<()> {
    let (mut leaving, mut last_unsaved) = (pin!(node.leave()), node.env().now());
    loop {
        if let Ok(left) = node.env().timeout(SAVING, &mut leaving).await {
            return left;
        }
        // Only once it takes no more changes can that last.
        let is_saved = node.check_running().is_err() && !node.has_unsaved();
        daemon.set_saved(is_saved);
        if !is_saved {
            last_unsaved = node.env().now();
        } else if node.env().now() - last_unsaved > node.settings().absence_timeout {
            tracing::warn!("all is saved, but no leader has let us leave; stopping without that");
            return Ok(());
        }
    }
}

impl Mount {
    pub fn run(self) -> Result<()> {
        let mut config = self.reach.config()?;
        if config.settings.data_cache_bytes == 0 {
            config.settings.data_cache_bytes = shoal_cluster::data_cache_bytes(1);
        }
        shoal_cluster::ensure_fuse()?;
        let at = self.at.display();
        let _ = shoal_fuse::abort_if_abandoned(&self.at);
        // It gives other errors if a dead mount is there.
        let absent = self
            .at
            .metadata()
            .map_or_else(|error| error.kind() == std::io::ErrorKind::NotFound, |it| !it.is_dir());
        ensure!(!absent, "can't mount on {at}: there is no such directory");
        shoal_fuse::ensure_empty(&self.at).with_context(|| format!("can't mount on {at}"))?;
        let Self { ro, nosuid, nodev, noexec, only_fsync_saves, .. } = self;
        let restrictions = Restrictions { ro, nosuid, nodev, noexec };
        let options = Options {
            restrictions,
            only_fsync_saves,
            nfs: self.nfs,
            smb: self.smb,
            timeline: 0,
            s3: config.s3.as_ref().map(std::path::absolute).transpose()?.unwrap_or_default(),
            volume: volume_name(&config.stores),
            access: config.access_text().unwrap_or_default(),
        };
        let host = || nix::unistd::gethostname().unwrap_or_default();
        let name = self.name.unwrap_or_else(|| format!("{}:{at}", host().display()));

        // fuser asks for zeroed buffers of 16 MiB, and uses their first pages. Fresh from the kernel the
        // rest costs nothing, but a reused buffer would be zeroed by hand, and so all be resident.
        mimalloc::option_set(mimalloc::sys::mi_option_arena_max_object_size, 16 << 10 /* KiB */);

        // This very program, even if its file has been replaced since.
        let mut warden = Command::new("/proc/self/exe");
        warden.arg0("shoal").arg("warden").args(config.keys.as_ref().map(std::path::absolute).transpose()?);

        let mut daemon = Daemon::start("mount", &self.daemon)?;
        let point =
            MountPoint::cover(&self.at, restrictions).with_context(|| format!("can't mount on {at}"))?;
        let (env, devices) = config.connect(Threads::NODE)?;
        let joining = async {
            let join = async || {
                Ok(state_dir::node::join(&env, &devices, &name, &config, self.state_dir.clone()).await?)
            };
            let (node, noting) = reach_stores(&env, self.wait, join).await?;
            anyhow::Ok((node.timeline().await, node, noting))
        };
        let unless_unmounted = async {
            let mut joining = pin!(joining);
            loop {
                match env.timeout(BETWEEN_LOOKS, &mut joining).await {
                    Ok(joined) => return Some(joined),
                    Err(_) if point.is_unmounted() => return None,
                    Err(_) => {}
                }
            }
        };
        let (timeline, node, noting) = match block_on(daemon.unless_stopped(unless_unmounted)) {
            Some(Some(joined)) => joined?,
            Some(None) => {
                tracing::info!("{at} was unmounted before it was ready");
                return Ok(());
            }
            None => {
                point.keep();
                return Ok(());
            }
        };
        let options = timeline.map(|timeline| Options { timeline, ..options }).map_err(std::io::Error::other);
        let mount =
            match options.and_then(|options| shoal_fuse::Mount::new(node.clone(), point, options, warden)) {
                Ok(mount) => mount,
                Err(error) => {
                    block_on(daemon.unless_stopped(node.leave()));
                    bail!("can't mount on {at}: {error}");
                }
            };
        block_on(async {
            let metered = node.clone();
            let _metrics = self.daemon.serve_metrics(&env, "node", move |page| metrics::node(page, &metered));
            tracing::info!("{name} is mounted at {at}");
            daemon.set_ready();

            let mut is_unguarded = false;
            let failure = futures::select_biased! {
                error = node.failed().fuse() => Some(error),
                _ = daemon.unless_stopped(mount.ended()).fuse() => None,
                () = mount.warden_died().fuse() => {
                    is_unguarded = true;
                    None
                }
            };
            let left = match failure {
                Some(error) => Err(error),
                None => leave(&node, &mut daemon).await,
            };
            // An abort takes the stores that the kernel hasn't written back.
            daemon.set_saved(!(node.has_unsaved() || node.has_writable_pages() && mount.is_aborted()));
            if let Some(noting) = noting {
                noting.finish().await;
            }
            if let Err(error) = left {
                if node.env().is_revoked() {
                    let why = shoal_format::reservation::Unwelcome::Revoked;
                    return Err(Exit::with(Exit::EVICTED, format!("{at} is dead: {why}")));
                }
                let error = if node.was_evicted().await { shoal_node::Error::Evicted } else { error };
                let code = if error == shoal_node::Error::Evicted { Exit::EVICTED } else { Exit::FAILED };
                return Err(Exit::with(code, format!("{at} is dead: {error}")));
            }
            ensure!(
                !mount.is_aborted(),
                "{at} is dead: its connection to the kernel was aborted, by its warden or from outside. \
                 All that had reached the node is saved; mount it again"
            );
            ensure!(
                !is_unguarded,
                "{at} is dead: its warden has died. All that had reached the node is saved; mount it again"
            );
            mount.unmount().with_context(|| format!("can't unmount {at}"))
        })
    }
}
