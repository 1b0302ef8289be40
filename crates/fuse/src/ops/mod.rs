//! What a mount keeps between requests, and the answers that take more than a call on the node.

mod attrs;
mod data;
pub mod file_locks;
mod lock_ranges;
mod masks;
mod names;
pub mod nfs;
mod opens;
pub mod readdir;
pub(crate) mod replies;
mod staging;

use crate::coherence::attrs::timeouts;
use crate::coherence::dentries::submounts;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use shoal_format::Ino;
use shoal_node::{Actor, Node};

use self::file_locks::Locks;
use self::opens::OpenDir;
pub use self::opens::{FOR_RUNNING, writes};
pub use self::replies::{send_open, send_parts, send_usage, send_xattr};
use crate::bypass::Rings;
use crate::caller::identity::Asker;
use crate::caller::other_namespace::Unseen;
use crate::caller::path_prefetch::WholePaths;
use crate::coherence::attrs::mode_history::KeptModes;
use crate::coherence::attrs::nlink::Unlinkers;
use crate::coherence::dentries::cached_names::LentNames;
use crate::coherence::dentries::covered_files::CoveredFiles;
use crate::coherence::dentries::dropping_threads::Droppers;
use crate::coherence::dentries::last_lookup::Sightings;
use crate::coherence::dentries::late_moves::LateMoves;
use crate::coherence::dentries::local_barrier::Gates;
use crate::coherence::dentries::mirror::Known;
use crate::coherence::dentries::move_blockers::Moves;
use crate::coherence::dentries::remote_barrier::Cordons;
use crate::coherence::invalidate::Revoker;
use crate::coherence::size::clearing::Unguarded;
use crate::coherence::size::clearing_threads::Clearers;
use crate::coherence::size::history::KeptSizes;
use crate::coherence::size::resize_guard::Resizers;
use crate::dispatch::Terms;
use crate::dispatch::estale::Retries;
use crate::dispatch::linger::Linger;
use crate::limits::handles::Shares;
use crate::limits::memory::Budgets;
use crate::limits::requests::Seats;
use crate::mount::bind_mounts::Copies;
use crate::mount::umount_hook::UmountHook;
use crate::pages::held_writeback::Held;
use crate::pages::pinned::Pins;
use crate::pages::{Merger, Twins};
use crate::reentry::own_lookup::OwnLookup;
use crate::warden::Warden;

pub struct Mounted {
    pub node: Node,
    pub revoker: Revoker,
    pub(crate) kept_sizes: Arc<KeptSizes>,
    pub(crate) kept_modes: KeptModes,
    pub(crate) lending: Mutex<timeouts::Lending>,
    pub warden: Arc<Warden>,
    pub held: Arc<Held>,
    pub twins: Arc<Twins>,
    pub pins: Arc<Pins>,
    pub linger: Arc<Linger>,
    pub rings: Arc<Rings>,
    pub terms: Terms,
    dirs: Mutex<BTreeMap<u64, Arc<futures::lock::Mutex<OpenDir>>>>,
    /// Each with its handle.
    open_dirs: Mutex<BTreeSet<(Ino, u64)>>,
    listings: Budgets,
    listed: nfs::Listed,
    unstaged: staging::Unstaged,
    offsets: crate::ops::readdir::Recent,
    shares: Shares,
    pub(crate) known: Arc<Known>,
    pub(crate) moves: Moves,
    pub(crate) old_names: submounts::OldNames,
    pub(crate) late_moves: LateMoves,
    pub(crate) covered_files: CoveredFiles,
    pub(crate) droppers: Droppers,
    pub(crate) lent_names: Arc<LentNames>,
    pub gates: Arc<Gates>,
    pub cordons: Cordons,
    pub(crate) sightings: Sightings,
    unlinkers: Unlinkers,
    pub(crate) unseen: Unseen,
    pub(crate) tries_of_locks: Mutex<BTreeMap<Ino, Arc<OwnLookup>>>,
    whole_paths: WholePaths,
    pub retries: Retries,
    pub locks: Arc<Locks>,
    pub seats: Seats,
    pub(crate) resizers: Arc<Resizers>,
    /// Whoever has this is watching for the next lease.
    pub(crate) watching_lease: futures::lock::Mutex<()>,
    pub(crate) measuring: futures::lock::Mutex<()>,
    pub(crate) clearers: Arc<Clearers>,
    copies: Arc<Copies>,
    pub umount_hook: Arc<UmountHook>,
    pub(crate) unguarded: Unguarded,
}

impl Mounted {
    pub fn new(
        node: Node,
        revoker: Revoker,
        warden: Arc<Warden>,
        linger: Arc<Linger>,
        rings: Arc<Rings>,
        terms: Terms,
    ) -> Self {
        let (held, dirs, known, moves, retries, seats, measuring) = Default::default();
        node.keep_listing_kernel_files();
        if terms.options.nfs {
            node.fold_acls_into_modes();
        }
        let locks =
            Locks::attach(&node, revoker.entrance.clone(), revoker.twins.clone(), terms.options.is_gateway());
        Self {
            twins: revoker.twins.clone(),
            pins: Pins::new(node.clone(), warden.clone(), Merger(revoker.mounted.clone())),
            node,
            kept_sizes: revoker.kept_sizes.clone(),
            kept_modes: KeptModes::default(),
            lending: Mutex::default(),
            revoker,
            warden,
            held,
            linger,
            rings,
            terms,
            dirs,
            open_dirs: Mutex::default(),
            listings: Budgets::new(),
            listed: Default::default(),
            unstaged: Default::default(),
            offsets: Default::default(),
            shares: Shares::default(),
            known,
            moves,
            old_names: Default::default(),
            late_moves: LateMoves::default(),
            covered_files: CoveredFiles::default(),
            droppers: Droppers::default(),
            lent_names: Arc::default(),
            gates: Arc::default(),
            cordons: Cordons::default(),
            sightings: Sightings::default(),
            unlinkers: Unlinkers::default(),
            unseen: Unseen::default(),
            tries_of_locks: Mutex::default(),
            whole_paths: WholePaths::default(),
            retries,
            locks,
            seats,
            resizers: Arc::default(),
            watching_lease: Default::default(),
            measuring,
            clearers: Arc::default(),
            copies: Copies::new(),
            umount_hook: Arc::default(),
            unguarded: Unguarded::default(),
        }
    }

    /// After a change, and before its answer.
    pub async fn commit_if_due(&self) -> shoal_node::Result<()> {
        let is_due = self.terms.commits_each_change()
            || self.revoker.entrance.side_door.get().is_some_and(|door| door.is_open())
            || self.is_umount_unheard().await
            || !self.hook_umount(|| self.node.has_unsaved()).await;
        if is_due { Box::pin(self.node.commit_now()).await } else { Ok(()) }
    }

    /// Comes before an answer that leaves anything unsaved, or lets a program make changes without asking. False if none may yet.
    async fn hook_umount(&self, is_needed: impl FnOnce() -> bool) -> bool {
        self.terms.options.only_fsync_saves
            || self.umount_hook.set(self.node.env(), &self.revoker.entrance, is_needed).await
    }

    async fn is_umount_unheard(&self) -> bool {
        let Some(device) = self.device().filter(|_| !self.terms.options.only_fsync_saves) else {
            return false;
        };
        let may_have_copy = self.copies.may_exist(self.node.env(), device).await;
        if may_have_copy {
            // A call in a ring returns before it is committed.
            self.rings.end_leases();
        }
        may_have_copy
    }

    pub fn share(self) -> Arc<Self> {
        let shared = Arc::new(self);
        shared.revoker.mounted.get_or_init(|| Arc::downgrade(&shared));
        shared
    }

    /// `checked` are the files whose permissions the kernel has checked for this request.
    pub fn actor(&self, asker: Asker, checked: impl IntoIterator<Item = Ino>) -> Actor {
        asker.actor(self.kept_modes.told(checked))
    }

    pub fn device(&self) -> Option<(u32, u32)> {
        self.revoker.entrance.device.get().copied()
    }
}
