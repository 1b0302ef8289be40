//! Keeps the mounts on and beneath names that another node has moved without waiting for our cordon (`remote_barrier`).
//!
//! If a lookup's answer differs from the kernel's dentry, `lookup_fast` calls `d_invalidate`, which unmounts all that is beneath it, in
//! every namespace. It does so even if the dentry has been moved since it asked. So until the kernel has followed, such a name is
//! *protected:* paths wait at its parent, and a lookup that is past there gets `EINTR`, after which the kernel keeps the dentry.
//!
//! No rename waits for a node without a lease. So when the lease is back, paths first wait for a *survey* of the machine's mounts, and
//! the directories that lead to those are protected. No directory is moved during a survey. The trial is `mount-vanishes-on-a-paused-node`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use shoal_env::{Lane, Signal};
use shoal_format::Ino;
use shoal_node::Error;

use super::local_barrier::LONGEST;
use super::mirror::Place;
use super::submounts::Namespaces;
use crate::ops::Mounted;
use crate::reentry;

/// Each may wait for another node's lock.
const DIRECTORIES_AT_ONCE: usize = 32;

#[derive(Default)]
pub struct LateMoves {
    /// Each with the id of its cordon, and what the kernel has under it.
    protected: Mutex<Vec<(u64, Place, Ino)>>,
    is_surveying: AtomicBool,
    surveyed: Signal,
}

impl LateMoves {
    pub fn is_protected(&self, place: &Place) -> bool {
        self.protected.lock().iter().any(|(_, at, _)| at == place)
    }

    /// Says whether there was one to wait for.
    pub async fn outwait_survey(&self) -> bool {
        let is_surveying = self.is_surveying.load(SeqCst);
        if is_surveying {
            Box::pin(self.surveyed.when(|| !self.is_surveying.load(SeqCst))).await;
        }
        is_surveying
    }
}

impl Mounted {
    /// Whether a lookup that has `found` this would have the kernel drop a protected name. Our own lookups count, such as those for
    /// a loan that began before a pause, unless they come to move a directory there.
    pub(crate) async fn would_drop_protected(&self, thread: u32, place: &Place, found: Option<Ino>) -> bool {
        self.late_moves.outwait_survey().await;
        let is_other =
            |(_, at, had): &(u64, Place, Ino)| (at == place && found != Some(*had)).then_some(*had);
        let Some(had) = self.late_moves.protected.lock().iter().find_map(is_other) else { return false };
        let is_following = reentry::is_passing(thread) && found.is_some_and(|dir| self.known.has_parent(dir));
        !is_following && Box::pin(self.node.whereabouts(had)).await != Err(Error::NotFound)
    }

    /// For a lease that comes after a time without one, before any request is answered under it. It doesn't call the node.
    pub fn follow_after_lapse(self: Arc<Self>) {
        // One that is under way has yet to look where its directories are.
        if self.late_moves.is_surveying.swap(true, SeqCst) {
            return;
        }
        self.node.env().clone().detach(Lane::Prompt, async move {
            let dirs = self.node.env().timeout(LONGEST, self.directories_above_mounts()).await;
            let dirs = dirs.unwrap_or_default();
            let names = dirs.iter().filter_map(|dir| Some((self.known.place(*dir)?, *dir)));
            let protection = self.protect(names.collect(), None);
            self.late_moves.is_surveying.store(false, SeqCst);
            self.late_moves.surveyed.raise();
            let mounted = &self;
            let follow = |dir| async move {
                if mounted.is_astray(dir).await != Ok(false) {
                    mounted.clone().follow_with_submounts(dir).await;
                }
            };
            stream::iter(dirs).for_each_concurrent(DIRECTORIES_AT_ONCE, follow).await;
            self.end_protection(protection).await;
        });
    }

    async fn directories_above_mounts(&self) -> BTreeSet<Ino> {
        let (mut dirs, since) = (BTreeSet::new(), self.known.now());
        if !self.known.directories().is_empty() {
            for path in self.ways_to_submounts(Namespaces::All).await {
                let (way, _) = self.follow_names(Ino::ROOT, &path, since, &mut dirs);
                dirs.extend(&way[1..]);
            }
        }
        dirs
    }

    /// Paths wait at the `destination` too. Gives the id for [`Self::end_protection`].
    pub(super) fn protect(&self, names: Vec<(Place, Ino)>, destination: Option<Ino>) -> u64 {
        let (env, parents) = (self.node.env(), names.iter().map(|((parent, _), _)| *parent));
        let id = env.random();
        self.cordons.plan(id, parents.chain(destination).collect(), env.now());
        self.cordons.put_up(id);
        self.late_moves.protected.lock().extend(names.into_iter().map(|(place, had)| (id, place, had)));
        id
    }

    /// Comes after the kernel has followed. The lookups that it sent before that are answered first.
    pub(super) async fn end_protection(&self, id: u64) {
        let protected = self.late_moves.protected.lock().clone();
        let left = protected
            .iter()
            .filter(|(of, place, had)| *of == id && self.known.directory_at(place) != Some(*had));
        self.clear_ways(0, &Vec::from_iter(left.map(|(_, (dir, name), _)| (*dir, &name[..])))).await;
        self.late_moves.protected.lock().retain(|(of, ..)| *of != id);
        self.cordons.end(id);
    }
}
