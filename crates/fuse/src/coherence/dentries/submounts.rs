//! Keeps the mounts beneath a directory that another node renames.
//!
//! The kernel unmounts them if it asks about the old name, and is told that this has gone or leads elsewhere. A cordon keeps callers from asking (`coherence/dentries/remote_barrier`).
//!
//! If one asks all the same, "still there" could be stale. For a mount in our own namespace it gets `EINTR`, after which the
//! kernel keeps the name, and later callers wait until it has followed (`coherence/dentries/local_barrier`).

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use shoal_env::{Instant, Signal};
use shoal_format::Ino;
use shoal_node::Error;

use super::local_barrier;
use super::mirror::Place;
use crate::mount::table;
use crate::ops::Mounted;
use crate::reentry;

#[derive(Default)]
pub struct OldNames {
    /// Each with its directory, and until when the rename is sure to wait for us. That is `None` until its notice has come.
    all: Mutex<BTreeMap<Place, (Ino, Option<Instant>)>>,
    changed: Signal,
}

/// Whose mounts count.
pub(super) enum Namespaces {
    Own,
    /// Those of all processes that we can see.
    All,
}

impl Mounted {
    /// [`Self::follow_move`], for the notice that a rename is waiting on.
    pub async fn follow_with_submounts(self: Arc<Self>, dir: Ino) -> bool {
        let (names, until) = (&self.old_names, self.node.lease().0);
        let asked = names.all.lock().iter().find(|(_, (of, _))| *of == dir).map(|(place, _)| place.clone());
        let place = match asked.clone().or_else(|| self.known.place(dir)) {
            Some(place) if asked.is_some() || self.may_have_submounts(dir, &place.1).await => place,
            _ => {
                if let Some(other) = self.mount_bearer_in_the_way_of(dir).await {
                    self.clone().follow_move(other).await;
                }
                return self.follow_move(dir).await;
            }
        };
        names.all.lock().insert(place.clone(), (dir, Some(until)));
        names.changed.raise();
        // A cordon does the same, and unlike a gate lets in a renamer whose lock we need.
        let _closed = if self.cordons.are_round(place.0, self.node.env().now()) {
            None
        } else {
            Some(self.close_gates(local_barrier::OURSELVES, &[(place.0, &place.1)]).await)
        };
        let has_followed = self.clone().follow_move(dir).await;
        names.all.lock().remove(&place);
        has_followed
    }

    /// The directory that the kernel has where `dir` now is, if it may have mounts beneath it. After an exchange, whichever is looked up first drops the other.
    async fn mount_bearer_in_the_way_of(&self, dir: Ino) -> Option<Ino> {
        self.known.place(dir)?;
        let now = self.node.whereabouts(dir).await.ok()?;
        let other = self.known.directory_at(&(now.parent, now.name.clone())).filter(|other| *other != dir)?;
        self.may_have_submounts(other, &now.name).await.then_some(other)
    }

    /// Whether `found` would take the place of a directory with mounts beneath it. Our own threads come to put it there.
    pub(crate) async fn would_drop_submounts(
        &self,
        thread: u32,
        had: Option<Ino>,
        found: Ino,
        name: &[u8],
    ) -> bool {
        match had.filter(|had| *had != found && !reentry::is_calling(thread)) {
            Some(had) => Box::pin(self.may_have_submounts(had, name)).await,
            None => false,
        }
    }

    /// For a lookup that hasn't found what the kernel `had` there. `NotFound` lets the kernel drop that.
    pub(crate) async fn refuse_old_name(&self, thread: u32, place: &Place, had: Option<Ino>) -> Error {
        let (names, env) = (&self.old_names, self.node.env());
        let noticed = || names.all.lock().get(place).and_then(|(_, until)| *until);
        if let Some(dir) = had
            && self.node.whereabouts(dir).await == Err(Error::NotFound)
        {
            return Error::NotFound;
        } else if reentry::is_calling(thread) {
            // Our own threads pass cordons. They need no answer, but to drop a directory that has been removed.
            return if had.is_some() || self.known.was_left(place) {
                Error::Interrupted
            } else {
                Error::NotFound
            };
        }
        let is_awaited = || noticed().is_some_and(|until| env.now() < until);
        if let Some(dir) = had
            && !is_awaited()
            && self.may_have_submounts(dir, &place.1).await
        {
            // After a pause no notice may come, and the kernel is made to follow all the same.
            let has_followed = || self.known.directory_at(place) != had;
            if !has_followed() {
                names.all.lock().entry(place.clone()).or_insert((dir, None));
                let _ = env.timeout(local_barrier::LONGEST, names.changed.when(is_awaited)).await;
                names.all.lock().retain(|other, (_, until)| other != place || until.is_some());
            }
            if has_followed() {
                return Error::Interrupted;
            }
        }
        if is_awaited() { Error::Interrupted } else { Error::NotFound }
    }

    /// Whether this directory, which the kernel has under `name`, is on the way to some mount in our own namespace.
    async fn may_have_submounts(&self, dir: Ino, name: &[u8]) -> bool {
        let since = self.known.now();
        self.ways_to_submounts(Namespaces::Own).await.iter().any(|path| {
            let (way, is_sure) = self.follow_names(Ino::ROOT, path, since, &mut BTreeSet::new());
            way.contains(&dir)
                || !is_sure && path.iter().skip(way.len() - 1).any(|step| step.as_bytes() == name)
        })
    }

    /// The error for a lookup in a snapshot that this caller is denied. Some kernels, such as 6.1, would drop the name for
    /// everybody, with the mounts beneath it. None does after `ENOMEM`, and programs don't repeat that for ever as they do `EINTR`.
    pub async fn denial_in_snapshot(&self, name: &[u8]) -> Error {
        let is_beyond = |path: &PathBuf| {
            let mut steps = path.iter().map(OsStrExt::as_bytes);
            steps.next().is_some_and(|top| shoal_node::is_reserved(Ino::ROOT, top))
                && steps.any(|step| step == name)
        };
        if self.ways_to_submounts(Namespaces::Own).await.iter().any(is_beyond) {
            Error::TooMuchMemory
        } else {
            Error::Denied
        }
    }

    /// From the volume's root, to each mount that lies on it.
    pub(super) async fn ways_to_submounts(&self, namespaces: Namespaces) -> BTreeSet<PathBuf> {
        let Some((major, minor)) = self.device() else { return BTreeSet::new() };
        let device = format!("{major}:{minor}");
        let read = move || {
            let ways = |table: Vec<table::Entry>| ways_in(&table, device.as_bytes());
            match namespaces {
                Namespaces::Own => table::read("self").into_iter().flat_map(ways).collect(),
                Namespaces::All => table::of_each_namespace().flat_map(ways).collect(),
            }
        };
        self.node.env().blocking(read).await
    }
}

fn ways_in(table: &[table::Entry], device: &[u8]) -> Vec<PathBuf> {
    let ours = BTreeMap::from_iter(table.iter().filter(|mount| mount.device == device).map(|it| (it.id, it)));
    let way = |mount: &table::Entry| {
        let parent = ours.get(&mount.parent)?;
        Some(PathBuf::from_iter(parent.root.iter().skip(1).chain(mount.at.strip_prefix(&parent.at).ok()?)))
    };
    table.iter().filter_map(way).collect()
}
