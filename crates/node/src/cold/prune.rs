//! Deletes the objects that no file needs, in the volume or in any snapshot.
//!
//! It takes no lock, and trusts no clock. An inode names its pack before any object of that exists, and no inode comes to
//! name a pack later. So if an object is listed, and a snapshot taken *after that* doesn't name its pack, only earlier
//! snapshots ever will.
//!
//! A backup of the disks may still need the object, or these disks may be an old copy of a volume that does. Nothing here
//! can tell, so it deletes only from a bucket where a deleted object can still be read.
//!
//! Only an inode says where its file's data is. So nothing is deleted while damage hides any, or may have taken some.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use shoal_disk::recover::read_image;
use shoal_format::cold::Pack;
use shoal_format::inode::{FileType, InodeRef};
use shoal_format::limits::MAX_NAME;
use shoal_format::snapshot::{Problem, Snapshot};
use shoal_format::{ExtentSet, Ino, Kind, path_text};
use shoal_tree::Scan;

use super::FILES_AT_ONCE;
use crate::{Error, Node, Result};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pruned {
    pub objects: u64,
    pub bytes: u64,
}

impl Node {
    /// Deletes the objects that neither the volume nor any snapshot needs. It reads all their metadata.
    pub async fn prune(&self) -> Result<Pruned> {
        let tier = self.core.tier()?;
        if !tier.bucket.keeps_versions().await.map_err(Error::Cold)? {
            let why = "turn on the bucket's versioning first: a copy of the disks may need what is deleted";
            return Err(Error::Cold(why.into()));
        }
        let list = || tier.bucket.list(Pack::directory(tier.volume)).map_err(Error::Cold);
        let pack_of = |name: &str| Pack::of_object(tier.volume, name).filter(|it| it.origin == tier.origin);
        let (mut listed, mut unused) = (list(), BTreeSet::new());
        while let Some((name, _)) = listed.try_next().await? {
            unused.extend(pack_of(&name));
        }

        let present = self.temporary_snapshot().await?;
        let scanned = self.strike_named(&present.snapshot, &mut unused).await;
        if scanned.is_err() && present.is_deleted().await? {
            return Err(Problem::HoldLost.into());
        }
        let newest = present.snapshot.id;
        scanned.map(|()| drop(present))?;
        // A repair writes its report before the damage is forgotten.
        if !unused.is_empty() {
            self.check_repairs().await?;
        }
        // The checker looks for the objects that its temporary one names.
        let snapshots = || self.core.list_snapshots_anew(true);
        for snapshot in snapshots().await?.into_iter().filter(|it| it.id != newest) {
            let scanned = self.strike_named(&snapshot, &mut unused).await;
            // One that has been deleted meanwhile looks damaged, and needs nothing.
            if scanned.is_err() && snapshots().await?.iter().any(|it| it.id == snapshot.id) {
                scanned?;
            }
        }

        let doomed = list()
            .try_filter(|(name, _)| std::future::ready(pack_of(name).is_some_and(|it| unused.contains(&it))));
        let delete = |(name, bytes)| async move {
            tier.bucket.delete(name).await.map(|()| bytes).map_err(Error::Cold)
        };
        let (mut deleted, mut pruned) =
            (doomed.map_ok(delete).try_buffered(FILES_AT_ONCE).boxed(), Pruned::default());
        while let Some(bytes) = deleted.try_next().await? {
            pruned = Pruned { objects: pruned.objects + 1, bytes: pruned.bytes + bytes };
        }
        Ok(pruned)
    }

    /// Fails while `lost+found` has the report of a repair that lost something.
    async fn check_repairs(&self) -> Result<()> {
        // A repair adds `+` to that name until it comes to a directory that is root's alone.
        let names = self.read_dir(Ino::ROOT, Some(b"lost+foun"), MAX_NAME).await?;
        for (name, entry) in names.iter().filter(|(name, _)| name.starts_with(b"lost+found")) {
            let dir = self.glance(entry.ino).await?;
            if dir.file_type != FileType::Directory || dir.uid != 0 {
                continue;
            }
            let first = self.read_dir(dir.ino, Some(b"repair-"), 1).await?.pop();
            if let Some((report, _)) = first.filter(|(name, _)| name.starts_with(b"repair-")) {
                return Err(Error::Cold(format!(
                    "the bucket may have the only copy of files that a repair lost; restore what you want of those in /{}/{}, and then move that report away",
                    path_text(name),
                    path_text(&report)
                )));
            }
        }
        Ok(())
    }

    /// Takes the packs that a snapshot names out of `unused`. Damage fails it.
    async fn strike_named(&self, snapshot: &Snapshot, unused: &mut BTreeSet<Pack>) -> Result<()> {
        if unused.is_empty() {
            return Ok(());
        }
        let catalog = Box::pin(read_image(&self.core.volume, snapshot)).await?.0.catalog;
        if catalog.main.shards.iter().any(|shard| !shard.damage.is_empty()) {
            let why = "damage to the volume, or to a snapshot, hides files whose only copy may be in the bucket; run `shoal repair`, and delete the snapshots that have the damage";
            return Err(Error::Cold(why.into()));
        }
        let mut scan = Scan::of_snapshot(&self.core.volume, &catalog).await?;
        while !unused.is_empty()
            && let Some(items) = scan.next_batch().await?
        {
            for (_, inode) in items.iter().filter(|(key, _)| key.kind == Kind::Inode) {
                InodeRef::decode(inode)?
                    .cold()
                    .and_then(|cold| cold.replica())
                    .map(|it| unused.remove(&it.pack));
            }
            scan.pages = ExtentSet::default();
            shoal_env::yield_now().await;
        }
        Ok(())
    }
}
