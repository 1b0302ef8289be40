//! Reads a caller's root and masks from its table of mounts. Snapshots need that: no mount lies on their names.

use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};

use futures::TryFutureExt;
use shoal_format::Ino;
use shoal_node::{Error, Hidden, Node, Result};

use super::serve::Device;
use crate::caller::credentials::Thread;
use crate::caller::identity::Asker;
use crate::caller::memo::Memo;
use crate::mount::table;
use crate::mount::table::Entry;
use crate::ops::Mounted;

/// For the paths of one caller's masks.
const MOST_BYTES: usize = 1 << 20;

/// What a table says of one of its mounts.
#[derive(Clone)]
pub struct Listed {
    /// Its root, as a directory and a relative path from that.
    pub root: (Ino, PathBuf),
    /// Relative to that root. `None` if there are too many to list.
    pub masks: Option<Vec<PathBuf>>,
}

impl Listed {
    pub fn whole_volume() -> Self {
        Self { root: (Ino::ROOT, PathBuf::new()), masks: Some(Vec::new()) }
    }
}

/// What the caller's masks hide in this view of a snapshot. Unless that `is_enough`, it waits a while for them to settle.
pub async fn hidden_in(
    mounted: &Mounted,
    view: &Node,
    asker: Asker,
    is_enough: impl Fn(&Hidden) -> bool,
) -> Result<Hidden> {
    let is_enough = &is_enough;
    let read = || of_volume(view, asker, mounted.device()).map_ok(|listed| ((), listed));
    let judge = |(), confines| async move {
        let hidden = view.hidden_by(&confines).await?;
        let is_enough = is_enough(&hidden);
        Ok((hidden, is_enough))
    };
    mounted.confine(read, judge).await
}

/// The masks on all the caller's mounts of the volume's root, through which it may have come to `.snapshots`.
async fn of_volume(node: &Node, asker: Asker, device: Device) -> Result<Listed> {
    // One that we can't see may be in another container, with any masks.
    if asker.thread == 0 {
        return Err(Error::Denied);
    } else if asker.may_unmount() {
        return Ok(Listed::whole_volume());
    }
    let reading = node.env().blocking(move || {
        thread_local!(static IS_BARE: Memo<(u32, Device), bool> = const { Memo::new() });
        let read = || read(asker.thread, device);
        let is_bare = || read().is_ok_and(|listed| listed.masks.is_some_and(|masks| masks.is_empty()));
        match IS_BARE.with(|memo| memo.get((asker.thread, device), is_bare)) {
            true => Ok(Listed::whole_volume()),
            false => read(),
        }
    });
    reading.await
}

/// This blocks.
fn read(thread: u32, device: Device) -> Result<Listed> {
    let table = match table::read(thread) {
        Ok(table) => table,
        // `/proc` hides other users from a node that isn't root's.
        Err(error) if error.kind() == io::ErrorKind::NotFound && !crate::is_root() => {
            return Ok(Listed::whole_volume());
        }
        Err(_) => return Err(Error::Denied),
    };
    let device = device.map(|(major, minor)| format!("{major}:{minor}")).unwrap_or_default();
    let whole =
        table.iter().filter(|mount| mount.device == device.as_bytes() && mount.root == Path::new("/"));
    let whole = Vec::from_iter(whole.map(|mount| mount.id));
    // In a user namespace of its own, anybody can keep a snapshot and leave the masked mount out of its table.
    if whole.is_empty() && !Thread(thread).has_our_users() {
        return Err(Error::Denied);
    }
    Ok(Listed { masks: masks(&table, whole), ..Listed::whole_volume() })
}

/// Those of the mount `id`. `root` is its root directory, if that is known.
pub fn of_mount(table: &[Entry], id: u64, root: Option<Ino>) -> Listed {
    let path = table.iter().find(|mount| mount.id == id && root.is_none()).map(|mount| relative(&mount.root));
    Listed {
        root: (root.unwrap_or(Ino::ROOT), path.map(PathBuf::from).unwrap_or_default()),
        masks: masks(table, [id]),
    }
}

fn relative(path: &Path) -> &Path {
    path.strip_prefix("/").unwrap_or(path)
}

/// From the roots of these mounts. One that isn't in the table holds the caller's root, which then counts as its own.
fn masks(table: &[Entry], ids: impl IntoIterator<Item = u64>) -> Option<Vec<PathBuf>> {
    let (by_id, mut children) = (
        HashMap::<_, _>::from_iter(table.iter().map(|mount| (mount.id, mount))),
        HashMap::<_, Vec<_>>::new(),
    );
    for mount in table.iter().filter(|mount| mount.parent != mount.id) {
        children.entry(mount.parent).or_default().push(mount);
    }
    let (mut masks, mut bytes) = (Vec::new(), 0);
    for id in ids {
        let (own, mut pending) = (by_id.get(&id), children.remove(&id).unwrap_or_default());
        while let Some(mount) = pending.pop() {
            let path = own.map_or(Some(relative(&mount.at)), |own| mount.at.strip_prefix(&own.at).ok())?;
            // A directory that is bound onto itself, to make it read-only say, hides nothing.
            let is_itself = match own {
                Some(own) => mount.device == own.device && mount.root.strip_prefix(&own.root) == Ok(path),
                None => mount.is_shoal && mount.root.ends_with(path),
            };
            if is_itself {
                pending.extend(children.remove(&mount.id).unwrap_or_default());
            } else if !path.as_os_str().is_empty() {
                bytes += size_of::<PathBuf>() + path.as_os_str().len();
                masks.push((bytes <= MOST_BYTES).then(|| path.to_owned())?);
            }
        }
    }
    Some(masks)
}
