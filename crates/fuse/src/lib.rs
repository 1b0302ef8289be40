//! A node as a mounted file system.
//!
//! Each request (`dispatch`) becomes a call on the node, or a few (`ops`).
//!
//! The kernel checks permissions, and asks for names and attributes each time that it needs them, but for those that it is lent (`coherence/attrs/timeouts.rs`).
//! Reads and writes pass its cache by, so they are coherent across nodes without any invalidation.
//! Mapped pages are on a second mount (`pages`). Searches come in by `ioctl`, which tells us who asks.

mod bypass;
mod caller;
mod coherence;
mod dispatch;
mod ioctl;
mod limits;
mod mount;
mod ops;
mod pages;
mod reentry;
mod snapshots;
pub mod tracepoint;
mod warden;

use crate::caller::peeker;
use crate::mount::attach;
use crate::mount::fusermount;
use crate::mount::generation;
use crate::mount::splice_probe;

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, mpsc};

use fuser::{Config, Filesystem, Session, SessionACL};
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use shoal_node::Node;
use tracing::{error, warn};

use crate::bypass::Rings;
pub use crate::caller::low_priority::as_chore;
pub use crate::caller::peeker::run as run_peeker;
use crate::coherence::invalidate::Revoker;
use crate::coherence::open_files::OpenFiles;
use crate::dispatch::linger::Linger;
pub use crate::dispatch::negotiate;
use crate::dispatch::{Requests, Terms};
pub use crate::ioctl::whole_files::{MAX_WHOLE_FILE, WholeFiles};
pub use crate::ioctl::{
    HeldSnapshot, change_quota, changes, counts, du, paths_of, prune, query, query_after, quotas, release,
    retag, search, stage, stage_file, status,
};
pub use crate::mount::attach::{ensure_empty, force_unmount, open_abort, remount, resolve, unseal};
pub use crate::mount::options::{Options, Restrictions, VOLUME_XATTR, access_of, s3_of};
pub use crate::mount::point::MountPoint;
pub use crate::mount::table::is_outside_shoal;
pub use crate::mount::umount_hook::run as run_umount_hook;
use crate::ops::Mounted;
pub use crate::ops::nfs::is_for_nfs;
pub use crate::pages::pinned::run_tester as run_page_tester;
pub use crate::snapshots::{
    create_snapshot, delete_snapshot, is_in_snapshots, is_snapshot_of_copy, snapshots,
};
use crate::warden::Warden;
pub use crate::warden::sentinel::abort_if_abandoned;
pub use crate::warden::{run as run_warden, run_last as run_last_warden};

/// Whether this process can use FUSE at all.
pub fn available() -> bool {
    std::fs::File::options().read(true).write(true).open("/dev/fuse").is_ok()
        && (is_root() || fusermount::find().is_some())
}

fn is_root() -> bool {
    nix::unistd::geteuid().is_root()
}

/// Mounts any file system with our options. `files` is told whether that is on a block device.
pub fn session<F: Filesystem>(at: &Path, files: impl FnOnce(bool) -> F) -> io::Result<Session<F>> {
    let (connection, placed) = attach::attach(&resolve(at)?, Restrictions::default())?;
    serve(files(placed.on_block_device), connection)
}

/// The kernel keeps other users out of an ordinary user's mount.
fn serve<F: Filesystem>(files: F, connection: OwnedFd) -> io::Result<Session<F>> {
    Session::from_fd(files, connection, SessionACL::All, Config::default())
}

/// Dropping it leaves the mount in place, so that if the process dies, programs get errors rather
/// than the bare directory.
pub struct Mount {
    at: PathBuf,
    identity: attach::Identity,
    placed: attach::Placed,
    warden: Arc<Warden>,
    ended: Shared<oneshot::Receiver<()>>,
}

impl Mount {
    /// Blocks until the mount can be used, so it is no work for an executor. It replaces a dead one. `program` must call [`run_warden`].
    /// Our own, given `peeker`, must call [`run_peeker`]; given `page-tester`, [`run_page_tester`];
    /// given `umount-hook`, [`run_umount_hook`]; and given `last-warden`, [`run_last_warden`].
    pub fn new(node: Node, mut point: MountPoint, options: Options, program: Command) -> io::Result<Mount> {
        generation::settle(&node, options.timeline)?;
        let at = point.at.clone();
        if splice_probe::can_sendfile_give_zeros() {
            warn!(
                "on this kernel `sendfile` and `splice` can give zeros at the end of a file that is being changed; use one with \"fuse: fall back to copy_splice_read() on FOPEN_DIRECT_IO\", such as Linux 6.12.124"
            );
            node.report_unsafe_sendfile();
        }
        if is_root() && !reentry::can_look() {
            warn!(
                "this process may not open files by handle, so the mount has the limits of one that root didn't make; give it CAP_DAC_READ_SEARCH (in Docker, `--cap-add DAC_READ_SEARCH`)"
            );
        }
        peeker::start();
        let open_files = Arc::new(OpenFiles::new()?);
        let (revoker, warden) =
            (Revoker::new(node.env(), &at, open_files.clone())?, Arc::<Warden>::default());
        let linger = Arc::<Linger>::default();
        let rings = Rings::new(node.clone(), revoker.clone());
        let (connection, placed, identity) = point.attach()?;
        let terms = Terms::new(options, placed.on_block_device);
        let mounted =
            Mounted::new(node.clone(), revoker.clone(), warden.clone(), linger.clone(), rings.clone(), terms);
        let requests = Requests::new(mounted);
        let session = serve(snapshots::Router::new(requests.clone()), connection)?;
        requests.offer_mappings(session.as_fd());
        revoker.start(&session)?;
        linger.start(session.as_fd())?;
        node.attach_cache(revoker.clone());

        let (ending, ended) = oneshot::channel();
        revoker.entrance.device.get_or_init(|| identity.device);
        let ((starting, started), ours) = (mpsc::channel(), warden.clone());
        std::thread::Builder::new().name("mount".into()).spawn(move || {
            let outcome = warden.start(program, &node, session.as_fd(), identity.device, &revoker);
            // Programs can use the mount as soon as it answers, whether or not we have said that it is ready.
            let _ = starting.send(outcome.and_then(|()| warden.wait_for_welcome(&open_files)));
            if let Err(error) = session.run() {
                error!(%error, "the mount has failed");
            }
            rings.stop();
            revoker.stop();
            warden.dismiss();
            node.abandon_cache();
            let _ = ending.send(());
        })?;
        if let Ok(Err(error)) = started.recv() {
            return Err(io::Error::other(format!("can't start the mount's warden: {error}")));
        }
        point.keep();
        Ok(Mount { identity, placed, at, warden: ours, ended: ended.shared() })
    }

    /// Resolves once it is aborted; or is unmounted, by us or by anybody, and no file on it is open any more.
    pub async fn ended(&self) {
        let _ = self.ended.clone().await;
    }

    /// Resolves if its warden dies. The node must then leave: if it were paused or killed, mapped pages would go stale.
    pub async fn warden_died(&self) {
        self.warden.died().await;
    }

    /// Whether its connection has ended while it is still in the tree, where it fails every call.
    pub fn is_aborted(&self) -> bool {
        // By then, a mount that answers there is somebody else's.
        self.has_ended() && self.is_in_place() && attach::is_dead(&self.at)
    }

    /// Takes it out of the tree at once, if it is still there and its directory can be sealed. Open files fail from then on.
    pub fn unmount(&self) -> io::Result<()> {
        let is_ours = if self.has_ended() { self.is_aborted() } else { self.is_in_place() };
        if is_ours && let Err(why) = self.placed.guard(&self.at) {
            warn!(%why, "the mount stays, dead, since the directory beneath can't be sealed; mount again, or unmount it");
            return Ok(());
        }
        // No page can be dropped once the connection has been cut.
        self.warden.dismiss();
        if is_ours { force_unmount(&self.at) } else { self.placed.tidy(&self.at) }
    }

    fn has_ended(&self) -> bool {
        self.ended.clone().now_or_never().is_some()
    }

    fn is_in_place(&self) -> bool {
        attach::identify(&self.at).is_ok_and(|found| found == self.identity)
    }
}
