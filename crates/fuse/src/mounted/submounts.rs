//! Keeps the mounts beneath a directory that another node renames.
//!
//! The kernel unmounts them if it asks about the old name, and is told that this has gone. But the rename can't return until we have
//! answered its notice. So until then such callers are told that the directory is still there, and later ones wait (`gates`).

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;

use parking_lot::Mutex;
use shoal_env::{Instant, Signal};
use shoal_format::Ino;
use shoal_node::{Attr, Error, Result};

use super::Mounted;
use crate::known::Place;
use crate::{gates, mount_table, outside};

#[derive(Default)]
pub struct OldNames {
    /// Each with its directory, and until when the rename is sure to wait for us. That is `None` until its notice has come.
    all: Mutex<BTreeMap<Place, (Ino, Option<Instant>)>>,
    changed: Signal,
}

impl Mounted {
    /// [`Self::follow_move`], for the notice that a rename is waiting on.
    pub async fn follow_with_submounts(self: Arc<Self>, dir: Ino) {
        let (names, until) = (&self.old_names, self.node.lease().0);
        let asked = names.all.lock().iter().find(|(_, (of, _))| *of == dir).map(|(place, _)| place.clone());
        let place = match asked.clone().or_else(|| self.known.place(dir)) {
            Some(place) if asked.is_some() || self.may_have_submounts(&place.1).await => place,
            _ => return self.follow_move(dir).await,
        };
        names.all.lock().insert(place.clone(), (dir, Some(until)));
        names.changed.raise();
        let _closed = self.close_gates(gates::OURSELVES, &[(place.0, &place.1)]).await;
        self.clone().follow_move(dir).await;
        names.all.lock().remove(&place);
    }

    /// For a lookup that has found nothing.
    pub(super) async fn find_by_old_name(&self, thread: u32, place: Place) -> Result<Attr> {
        let (names, env) = (&self.old_names, self.node.env());
        let noticed = || names.all.lock().get(&place).and_then(|(dir, until)| Some((*dir, (*until)?)));
        if noticed().is_none()
            && let Some(dir) = self.known.directory_at(&place)
            && !outside::is_calling(thread)
            && self.may_have_submounts(&place.1).await
        {
            names.all.lock().entry(place.clone()).or_insert((dir, None));
            let _ = env.timeout(gates::LONGEST, names.changed.until(noticed)).await;
            names.all.lock().retain(|other, (_, until)| *other != place || until.is_some());
        }
        match noticed() {
            Some((dir, until)) if env.now() < until && !outside::is_calling(thread) => {
                self.node.find(dir).await
            }
            _ => Err(Error::NotFound),
        }
    }

    /// Whether this name is on the way from our mount to some mount within it, in our own namespace.
    async fn may_have_submounts(&self, name: &[u8]) -> bool {
        let Some((major, minor)) = self.device() else { return false };
        let (device, name) = (format!("{major}:{minor}"), OsStr::from_bytes(name).to_owned());
        let look = move || {
            let table = mount_table::read("self").unwrap_or_default();
            table.iter().filter(|mount| mount.device == device.as_bytes()).any(|ours| {
                let within = table.iter().filter(|mount| mount.parent == ours.id);
                let mut ways = within.filter_map(|mount| mount.at.strip_prefix(&ours.at).ok());
                ways.any(|way| ours.root.iter().chain(way).any(|step| step == name))
            })
        };
        self.node.env().blocking(look).await
    }
}
