//! Which objects a volume and its snapshots need, and whether a bucket has them.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use shoal_disk::recover::read_image;
use shoal_env::{Lane, Unread};
use shoal_format::block::VolumeId;
use shoal_format::catalog::Catalog;
use shoal_format::cold::{Cold, OBJECT_BYTES, Pack};
use shoal_format::inode::InodeRef;
use shoal_format::key::range;
use shoal_format::lock::Intent;
use shoal_format::snapshot::Snapshot;
use shoal_format::{ExtentSet, Filter, Key, Kind};
use shoal_tree::{Difference, Scan};

use super::{FILES_AT_ONCE, Tier};
use crate::ops::File;
use crate::txn::{Effect, Urgency};
use crate::{Error, Node, Query, Result};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Object {
    pub pack: Pack,
    pub number: u64,
}

impl Object {
    pub fn name(self, volume: VolumeId) -> String {
        self.pack.object(volume, self.number)
    }

    fn all_of(cold: Option<Cold>) -> impl Iterator<Item = Self> {
        cold.and_then(Cold::offline).into_iter().flat_map(|(replica, offline)| {
            let numbers = offline.start / OBJECT_BYTES..offline.end.div_ceil(OBJECT_BYTES);
            numbers.map(move |number| Self { pack: replica.pack, number })
        })
    }
}

fn note(needed: &mut BTreeSet<Object>, key: &Key, value: &[u8]) -> Result<()> {
    if key.kind == Kind::Inode {
        needed.extend(Object::all_of(InodeRef::decode(value)?.cold().cloned()));
    }
    Ok(())
}

impl Node {
    /// It makes no snapshot, since releasing must work on a full volume.
    pub(super) async fn needed_objects(&self) -> Result<BTreeSet<Object>> {
        let filter = Filter::parse("@offline").expect("it is a query");
        let (mut search, mut needed) =
            (self.search(Query { paths: false, ..Query::new(filter) }), BTreeSet::new());
        while let Some(hits) = search.next().await? {
            let look = |ino| {
                self.core.transact_as(Urgency::Chore, Effect::Reads, move |txn| {
                    Ok(File::find(txn, ino, Intent::Pass)?.and_then(|file| file.cold()))
                })
            };
            let inos = Vec::from_iter(hits.iter().map(|hit| hit.ino));
            let states: Vec<_> = stream::iter(inos).map(look).buffered(FILES_AT_ONCE).try_collect().await?;
            needed.extend(states.into_iter().flat_map(Object::all_of));
        }
        // Last, since a file that the search has missed by being staged can only be in a snapshot by now.
        let (snapshots, mut last) = (|| self.core.list_snapshots_anew(true), None);
        for snapshot in snapshots().await? {
            match self.note_snapshot(&snapshot, last.take(), &mut needed).await {
                Ok(catalog) => last = Some(catalog),
                Err(why) if snapshots().await?.iter().any(|it| it.id == snapshot.id) => {
                    let name = &snapshot.name;
                    return Err(Error::Cold(format!("can't tell what the snapshot {name} needs: {why}")));
                }
                // One that has been deleted meanwhile looks damaged, and needs nothing.
                Err(_) => {}
            }
        }
        Ok(needed)
    }

    /// It reads only what differs from `noted`, if it can.
    async fn note_snapshot(
        &self,
        snapshot: &Snapshot,
        noted: Option<Arc<Catalog>>,
        needed: &mut BTreeSet<Object>,
    ) -> Result<Arc<Catalog>> {
        let volume = &self.core.volume;
        let catalog = Arc::new(Box::pin(read_image(volume, snapshot)).await?.0.catalog);
        if let Some(noted) = noted
            && self.note_differences([noted, catalog.clone()], needed).await.is_ok()
        {
            return Ok(catalog);
        }
        let mut scan = Scan::around_damage(volume, &catalog, &range::all().start).await?;
        while let Some(items) = scan.next_batch().await? {
            items.iter().try_for_each(|(key, value)| note(needed, key, value))?;
            scan.pages = ExtentSet::default();
            shoal_env::yield_now().await;
        }
        Ok(catalog)
    }

    async fn note_differences(&self, states: [Arc<Catalog>; 2], needed: &mut BTreeSet<Object>) -> Result<()> {
        let lane = Lane::Query { is_long: true };
        let mut differences = shoal_tree::diff(self.env(), lane, &self.core.volume, states, [range::all()]);
        while let Some(some) = differences.try_next().await? {
            for Difference { key, values: [_, value] } in some {
                value.iter().try_for_each(|value| note(needed, &key, value))?;
            }
        }
        Ok(())
    }
}

impl Tier {
    pub(super) async fn has(&self, object: Object) -> Result<bool> {
        match self.bucket.get_any_version(object.name(self.volume), 0..1).await {
            Err(Unread::Missing(_)) => Ok(false),
            Err(Unread::NoBucket(why) | Unread::Denied(why)) => Err(Error::Cold(why)),
            Ok(_) | Err(Unread::Refused(_)) => Ok(true),
        }
    }

    pub(super) async fn has_any(&self, objects: &BTreeSet<Object>) -> Result<bool> {
        // So many are looked for, since some may have been lost.
        const SAMPLES: usize = 64;
        for object in Vec::from_iter(objects.iter().copied().take(SAMPLES)) {
            if self.has(object).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(super) async fn first_missing(&self, objects: BTreeSet<Object>) -> Result<Option<Object>> {
        let look = |object| async move { self.has(object).await.map(|has| (!has).then_some(object)) };
        let mut outcomes = stream::iter(objects).map(look).buffered(FILES_AT_ONCE);
        while let Some(outcome) = outcomes.try_next().await? {
            if outcome.is_some() {
                return Ok(outcome);
            }
        }
        Ok(None)
    }
}
