//! What a mount keeps between requests, and the answers that take more than a call on the node.

mod attrs;
mod clearings;
mod cordons;
mod data;
mod droppers;
mod ends;
mod lending;
mod lent_names;
mod lock_ranges;
mod masks;
mod modes;
mod moves;
mod names;
pub mod nfs;
mod opens;
mod replies;
mod setting;
mod staging;
mod submounts;
mod unseen;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use shoal_format::Ino;
use shoal_node::{Actor, Node};

use self::clearings::Unguarded;
use self::opens::OpenDir;
pub use self::opens::{FOR_RUNNING, writes};
pub use self::replies::{send_open, send_parts, send_usage, send_xattr};
use crate::budget::Budgets;
use crate::clearers::Clearers;
use crate::control::Seats;
use crate::copies::Copies;
use crate::cordons::Cordons;
use crate::droppers::Droppers;
use crate::gates::Gates;
use crate::held::Held;
use crate::kept_modes::KeptModes;
use crate::kept_sizes::KeptSizes;
use crate::known::Known;
use crate::lent_names::LentNames;
use crate::linger::Linger;
use crate::locks::Locks;
use crate::moves::Moves;
use crate::own_lookup::OwnLookup;
use crate::owners::Asker;
use crate::pages::pinned::Pins;
use crate::pages::{Merger, Twins};
use crate::requests::Terms;
use crate::resizers::Resizers;
use crate::retries::Retries;
use crate::revoker::Revoker;
use crate::rings::Rings;
use crate::shares::Shares;
use crate::sightings::Sightings;
use crate::umount_hook::UmountHook;
use crate::unlinkers::Unlinkers;
use crate::unseen::Unseen;
use crate::warden::Warden;
use crate::whole_paths::WholePaths;

pub struct Mounted {
    pub node: Node,
    pub revoker: Revoker,
    kept_sizes: Arc<KeptSizes>,
    kept_modes: KeptModes,
    lending: Mutex<lending::Lending>,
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
    offsets: crate::listing::Recent,
    shares: Shares,
    known: Arc<Known>,
    moves: Moves,
    old_names: submounts::OldNames,
    droppers: Droppers,
    lent_names: Arc<LentNames>,
    pub gates: Arc<Gates>,
    pub cordons: Cordons,
    sightings: Sightings,
    unlinkers: Unlinkers,
    unseen: Unseen,
    tries_of_locks: Mutex<BTreeMap<Ino, Arc<OwnLookup>>>,
    whole_paths: WholePaths,
    pub retries: Retries,
    pub locks: Arc<Locks>,
    pub seats: Seats,
    resizers: Arc<Resizers>,
    /// Whoever has this is watching for the next lease.
    watching_lease: futures::lock::Mutex<()>,
    measuring: futures::lock::Mutex<()>,
    clearers: Arc<Clearers>,
    copies: Arc<Copies>,
    pub umount_hook: Arc<UmountHook>,
    unguarded: Unguarded,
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
