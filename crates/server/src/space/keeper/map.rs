//! Tells which of some freed space a snapshot uses.
//!
//! The address alone says so. What was in use when the snapshot was made is held from its first free on, and so is never
//! reused. Whatever is at any other address was written later.

use shoal_disk::recover::read_image;
use shoal_disk::{Result, Volume};
use shoal_format::snapshot::{Snapshot, Snapshots};
use shoal_format::{Extent, ExtentSet, Ptr, SnapshotId};

use crate::space::free_tree::load_touching;
use crate::space::packed::merge;
use crate::space::rebuild::claims_of_snapshot;

pub enum Map {
    /// It uses all but what its image's accounts had.
    Booked {
        at_hand: ExtentSet,
        free_root: Option<Ptr>,
        /// The earlier snapshots' held trees, as they were.
        held_roots: Vec<(SnapshotId, Ptr)>,
    },
    /// One of those trees is damaged, so all its items were read. It uses these extents, which are in order and apart.
    Scanned(Vec<Extent>),
    /// That has failed too, and it may use anything.
    Unknown,
}

impl Map {
    pub async fn read(volume: &Volume, snapshot: &Snapshot) -> Result<Self> {
        let (state, _) = read_image(volume, snapshot).await?;
        let (earlier, accounts) = (state.snapshots().all, state.accounts);
        let mut at_hand = accounts.pool;
        let images = earlier.iter().map(|it| &it.image_space);
        let others = [&accounts.resting, &accounts.granted].into_iter().chain(&accounts.checkpoint_areas);
        others.chain(images).for_each(|space| at_hand.insert_all(space));
        let held_roots = earlier.iter().filter_map(|it| Some((it.id, it.held.root?))).collect();
        Ok(Self::Booked { at_hand, free_root: accounts.free_root, held_roots })
    }

    /// It packs about `most` extents at a time.
    pub async fn scan(volume: &Volume, snapshot: &Snapshot, most: usize) -> Result<Self> {
        let claims = claims_of_snapshot(volume, snapshot, most).await?;
        let mut used = Vec::<Extent>::new();
        for claim in merge(&claims, |claim| claim.start.0) {
            match used.last_mut().filter(|last| claim.start <= last.end()) {
                Some(last) => last.len = last.len.max(claim.end().0 - last.start.0),
                None => used.push(claim),
            }
        }
        Ok(Self::Scanned(used))
    }

    /// `now` is the present list.
    pub async fn used_of(&self, volume: &Volume, now: &Snapshots, freed: &ExtentSet) -> Result<ExtentSet> {
        match self {
            Self::Booked { at_hand, free_root, held_roots } => {
                let mut used = freed.clone();
                used.remove_all(&freed.shared_with(at_hand));
                // What a snapshot held then can have been used again only if that one has been deleted.
                let deleted = held_roots.iter().filter(|(id, _)| !now.is_live(*id)).map(|(_, root)| *root);
                for root in Vec::from_iter(free_root.iter().copied().chain(deleted)) {
                    if !used.is_empty() {
                        used.remove_all(&load_touching(volume, root, &used).await?);
                    }
                }
                Ok(used)
            }
            Self::Scanned(used) => {
                let near = freed.iter().flat_map(|extent| {
                    let rest = &used[used.partition_point(|it| it.end() <= extent.start)..];
                    rest.iter().copied().take_while(move |it| it.start < extent.end())
                });
                Ok(freed.shared_with(&near.collect()))
            }
            Self::Unknown => Ok(freed.clone()),
        }
    }
}
