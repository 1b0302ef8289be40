//! A node: one machine's way into a volume.
//!
//! A file operation (`ops`) is a function over items, run as a transaction (`txn`) under the node's
//! one mutex. If it lacks a lock (`locks`), an item (`items/fill`) or space (`space`), it stops, that is
//! fetched, and it runs again. What it changes joins the open set (`items/changes`), which `commit` freezes
//! and writes while operations go on. Searches (`search`) take no locks at all.
//!
//! An operation that finds all it needs finishes within one poll, on the caller's thread.

mod bypass;
mod cold;
mod commit;
mod error;
mod file_locks;
mod items;
mod kernel_cache;
mod locks;
mod maintenance;
mod meters;
mod operator;
mod ops;
mod prefetch;
mod quotas;
mod repair;
mod search;
mod session;
mod snapshots;
mod space;
mod state;
mod totals;
mod txn;

use crate::maintenance::evacuate;
use crate::maintenance::orphans;
use crate::session::revoked_keys;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_disk::Device;
use shoal_env::{Env, Instant, Lane, Task};
use shoal_format::wire::{Call, Hello, Purpose};
use shoal_format::{Ino, Settings};

pub use crate::bypass::{Applicant, Ring};
pub use crate::cold::{Moved, Pruned};
pub use crate::error::{Error, Result};
pub use crate::file_locks::etxtbsy::Using;
pub use crate::file_locks::{LockTerms, mirror_of};
pub use crate::kernel_cache::held_names::HeldName;
pub use crate::kernel_cache::move_barrier::Displaced;
pub use crate::kernel_cache::{Cached, OuterCache, Revocation, Side};
pub use crate::meters::{Cause, Meters, Reading};
pub use crate::operator::{disks, order, revoke_key, status};
pub use crate::ops::{
    Actor, Attr, Caller, Change, Credentials, Description, Existing, Importer, InPlace, KeptLock, Listing,
    NFS_MARKER, Named, New, Owner, Permissions, Place, Powers, Reader, Rename, Retag, SMB_MARKER, SetAttr,
    SetTime, Tagger, Told, Turn, Usage, Whence, Whereabouts, WholeFile, WriteBack, Writer, Written,
};
pub use crate::quotas::ListedQuota;
pub use crate::repair::unreachable::cut_off;
pub use crate::repair::{Fate, Finding, LOST_AND_FOUND, Repair, RepairNote, RepairPlan};
pub use crate::search::{
    Astray, Batches, Count, Counts, Cover, Covered, EXPLAINING, Explainer, Found, Hit, Once, Pass, Query,
    Search, Witness,
};
pub use crate::snapshots::{
    ChangeKind, ChangeQuery, Changed, Confines, Doubt, Hidden, Mask, Temporary, Until, is_reserved,
};
use crate::state::{Core, Ending};
pub use crate::txn::{as_guess, while_unmade};
pub use shoal_format::file_lock::{Family, FileLock, LockOwner};
pub use shoal_format::filter::{BadFilter, Filter};
pub use shoal_format::inode::FileType;
pub use shoal_format::item::Entry;
pub use shoal_format::kernel_files::Keeps;
pub use shoal_format::quota::{LimitChange, Limits, Subject};
pub use shoal_format::totals::{Amount, ByUser};
pub use shoal_format::wire::{Aim, Use};

/// Cheap to clone. Dropping the last clone without [`Node::leave`] is a crash, as far as the cluster can tell.
#[derive(Clone)]
pub struct Node {
    core: Arc<Core>,
    _tasks: Arc<Mutex<[Task<()>; 6]>>,
    /// This copy is an [`InPlace`]'s, and makes the pieces of its change.
    is_in_place: bool,
}

impl Node {
    /// Joins the cluster that uses these disks, waiting for it to have a leader.
    pub async fn join(
        env: &Env,
        devices: Vec<Arc<dyn Device>>,
        name: &str,
        settings: Settings,
    ) -> Result<Node> {
        let volume = session::open_disks(env, &devices, settings.node_cache_bytes).await?;
        let core = Core::new(env, volume, name, settings.within_format());
        let tasks = [
            env.start(Lane::Prompt, session::stay_connected(core.clone())),
            env.start(Lane::Prompt, session::keep_house(core.clone())),
            env.start(Lane::Bulk, commit::run(core.clone())),
            env.start(Lane::Bulk, evacuate::run(core.clone())),
            env.start(Lane::Bulk, revoked_keys::follow(core.clone())),
            env.start(Lane::Bulk, orphans::run(core.clone())),
        ];
        let node = Node { core, _tasks: Arc::new(Mutex::new(tasks)), is_in_place: false };
        node.core.wait(|state| state.has_lease(env.now()).then_some(())).await?;
        Ok(node)
    }

    pub fn env(&self) -> &Env {
        &self.core.env
    }

    pub fn settings(&self) -> &Settings {
        &self.core.settings
    }

    /// Until when its locks, and all that an attached cache has, can be trusted; and how long the leader's leases are.
    pub fn lease(&self) -> (Instant, Duration) {
        self.core.with(|state| (state.lease_until, state.lease()))
    }

    /// Where its mount's warden finds the leader, and how it is to greet that.
    pub fn introduction(&self) -> Option<(String, Hello)> {
        let (leader, who) =
            self.core.with(|state| Some((state.link.leader.clone(), state.life.as_ref()?.who)))?;
        Some((leader, self.core.volume.hello(Purpose::Warden(who))))
    }

    /// Makes all that was done through this node durable, or fails. A write-back that has failed is for its caller to report.
    pub async fn sync(&self) -> Result<()> {
        // It has been refusing changes, and the kernel may have made some that no program heard fail.
        if self.core.with(|state| state.leaving) {
            return Err(Error::Left);
        }
        let began = self.core.env.now();
        self.core.sync().await?;
        // A mount waits for each file's as it grows.
        if !self.core.with(|state| state.promises.is_attached()) {
            self.core.sizes_known(None).await?;
            self.core.truncations_known(None).await?;
        }
        self.core.with(|state| state.meters.syncs.add(state.env.now() - began));
        Ok(())
    }

    /// Commits the changes that have been made. Unlike a sync, it doesn't vouch that none was refused.
    pub async fn commit_now(&self) -> Result<()> {
        self.core.sync().await
    }

    /// Syncs and leaves the cluster, so that nobody has to wait out a lease. Later calls fail.
    pub async fn leave(&self) -> Result<()> {
        // A view of a snapshot is no member, and others may share it.
        if self.core.image.is_some() {
            return Ok(());
        }
        // First, while we still take changes and renew the lease.
        self.core.collect_stores().await?;
        let preparing = self.core.with(|state| state.promises.cache().map(|cache| cache.prepare_to_leave()));
        futures::future::OptionFuture::from(preparing).await;
        self.core.with(|state| state.check_alive().map(|()| state.leaving = true))?;
        match self.sync_and_leave().await {
            // We were fenced on the way out, with everything committed.
            Ok(()) | Err(Error::Left) => self.report_lost_stores(),
            failure => failure,
        }
    }

    async fn sync_and_leave(&self) -> Result<()> {
        self.core.sync().await?;
        self.core.sizes_known(None).await?;
        // Nothing may be answered from a cache once the server is free to hand our locks on.
        self.core.with(|state| state.lease_until = Default::default());
        while !self.core.with(|state| state.revoke_all()) {
            self.core.env.sleep(self.core.settings.heartbeat / 16).await;
        }
        let forgetting = self.core.with(|state| state.promises.cache().map(|cache| cache.forget_sizes()));
        futures::future::OptionFuture::from(forgetting).await;
        let has_orphans = self.core.with(|state| !state.orphans.is_empty());
        self.core.call(Call::Leave { has_orphans }).await?;
        self.core.with(|state| state.end(Ending::Left));
        Ok(())
    }

    /// Whether anything might be lost if the process ended now.
    pub fn has_unsaved(&self) -> bool {
        self.core.with(|state| {
            state.drain_rings();
            let has_lost = matches!(state.ending, Some(Ending::Failed(Error::Lost)));
            has_lost || state.items.owes_changes() || state.promises.may_have_stores()
        })
    }

    /// Fails if it is leaving, has left or has failed.
    pub fn check_running(&self) -> Result<()> {
        self.core.with(|state| state.check_alive().and(if state.leaving { Err(Error::Left) } else { Ok(()) }))
    }

    /// Resolves if the node can't go on, having lost changes or its disks. Every call then fails.
    pub async fn failed(&self) -> Error {
        let failure = || match &self.core.state.lock().ending {
            Some(Ending::Failed(error)) => Some(error.clone()),
            _ => None,
        };
        self.core.ended.until(failure).await
    }

    /// Lets a cache outside the node, the kernel's, keep mapped pages and ACLs until they are revoked.
    pub fn attach_cache(&self, cache: impl OuterCache + 'static) {
        self.core.with(|state| state.promises.attach(Box::new(cache)));
    }

    /// Has `status` say that `sendfile` on this node's mount can give zeros.
    pub fn report_unsafe_sendfile(&self) {
        self.core.with(|state| {
            state.link.has_unsafe_sendfile = true;
            drop(state.heartbeat());
        });
    }

    /// The attached cache has dropped each of these inodes, which lookups had given it so many times.
    /// Gives those that it hasn't been given again since.
    pub fn forget(&self, forgotten: impl Iterator<Item = (Ino, u64)>) -> Vec<Ino> {
        self.core.with(|state| {
            forgotten.filter(|(ino, count)| state.forget_lookups(*ino, *count)).map(|(ino, _)| ino).collect()
        })
    }
}
