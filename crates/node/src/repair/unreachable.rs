//! Finds the files that damage leaves with no path, though their own inodes are whole.
//!
//! The names in a damaged directory can't be read, so only the files themselves say that they are in it. Every inode
//! is read, twice, with no lock: once for the directories, which are kept in memory, and once for what is in them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rangemap::{RangeInclusiveSet, RangeSet};
use shoal_disk::recover::recover_to_horizon;
use shoal_disk::{Access, Device, Volume};
use shoal_format::inode::Inode;
use shoal_format::{Ino, Key, Kind};
use shoal_tree::Scan;

use crate::Result;

/// A merge may reuse any block meanwhile. But so many failures in a row at one key are damage that nobody knows of yet.
const ATTEMPTS: u32 = 8;

/// The inodes, as pairs of first and last, that would be left with no path if all the damage were given up.
pub async fn cut_off(devices: &[Arc<dyn Device>]) -> Result<Vec<(Ino, Ino)>> {
    let volume = Volume::open(devices, Access::Observer, 0).await?;
    let mut blocked = RangeSet::new();
    let (mut dirs, mut cut_dirs, mut is_any_cut) = (BTreeMap::<Ino, Vec<Ino>>::new(), Vec::new(), false);
    each_name(&volume, &mut blocked, |name| {
        is_any_cut |= name.is_blocked;
        match name {
            Name { is_dir: true, is_blocked: true, .. } => cut_dirs.push(name.ino),
            Name { is_dir: true, .. } => dirs.entry(name.parent).or_default().push(name.ino),
            _ => {}
        }
    })
    .await?;
    if !is_any_cut {
        return Ok(Vec::new());
    }
    let mut beneath = BTreeSet::new();
    while let Some(dir) = cut_dirs.pop() {
        beneath.insert(dir);
        cut_dirs.extend(dirs.remove(&dir).unwrap_or_default());
    }

    // A file's names come together, and one that is left is enough.
    let (mut cut, mut spared) = (RangeInclusiveSet::new(), Ino(0));
    each_name(&volume, &mut blocked, |Name { ino, parent, is_blocked, .. }| {
        if !is_blocked && !beneath.contains(&parent) {
            spared = ino;
            cut.remove(ino.0..=ino.0);
        } else if ino != spared {
            cut.insert(ino.0..=ino.0);
        }
    })
    .await?;
    Ok(cut.into_iter().map(|inos| (Ino(*inos.start()), Ino(*inos.end()))).collect())
}

struct Name {
    ino: Ino,
    is_dir: bool,
    parent: Ino,
    /// Its entry can't be read, or its directory's inode.
    is_blocked: bool,
}

/// In order of inode, but for the root's and those of inodes that are blocked themselves.
async fn each_name(volume: &Volume, blocked: &mut RangeSet<Key>, mut visit: impl FnMut(Name)) -> Result<()> {
    let (mut from, mut failures) = (Key::inode(Ino::ROOT.next()), 0);
    loop {
        let began = from.clone();
        let Err(error) = go_on(volume, blocked, &mut from, &mut visit).await else { return Ok(()) };
        failures = if from == began { failures + 1 } else { 0 };
        if failures == ATTEMPTS {
            return Err(error);
        }
    }
}

async fn go_on(
    volume: &Volume,
    blocked: &mut RangeSet<Key>,
    from: &mut Key,
    visit: &mut impl FnMut(Name),
) -> Result<()> {
    let catalog = recover_to_horizon(volume).await?.state.catalog;
    blocked.extend(catalog.main.shards.iter().flat_map(|shard| shard.blocked()).cloned());
    let mut scan = Scan::around_damage(volume, &catalog, from).await?;
    while let Some(items) = scan.next_batch().await? {
        for (key, value) in items {
            if key < *from || blocked.contains(&key) || blocked.contains(&Key::inode(key.ino)) {
                continue;
            }
            let mut name = |is_dir, parent, name: &[u8]| {
                let is_blocked =
                    blocked.contains(&Key::inode(parent)) || blocked.contains(&Key::entry(parent, name));
                visit(Name { ino: key.ino, is_dir, parent, is_blocked });
            };
            match key.kind {
                Kind::Inode => match Inode::decode(&value)? {
                    inode if inode.nlink > 0 => name(inode.is_dir(), inode.parent, &inode.name),
                    _ => {}
                },
                Kind::Link => key.as_link().map(|(parent, link)| name(false, parent, link))?,
                _ => {}
            }
            *from = key.next();
        }
    }
    Ok(())
}
