//! Looks up single keys. The outer `Option` of an answer says whether the tree has the key, and the
//! inner is `None` for a tombstone.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use shoal_disk::{Caching, Result, Volume};
use shoal_format::lock::{LeafRef, Place};
use shoal_format::outlines::{Outlines, inode_of};
use shoal_format::page::{Page, Reader};
use shoal_format::shard::Shard;
use shoal_format::{Key, KeyRange, Ptr};

use crate::pages;

pub async fn get(volume: &Volume, root: Ptr, key: &[u8], caching: Caching) -> Result<Option<Option<Bytes>>> {
    Ok(get_many(volume, root, &[key.to_vec()], caching).await?.remove(0))
}

/// Descends a level at a time, with each level's reads in parallel. Keys may repeat.
pub async fn get_many(
    volume: &Volume,
    root: Ptr,
    sorted_keys: &[Vec<u8>],
    caching: Caching,
) -> Result<Vec<Option<Option<Bytes>>>> {
    debug_assert!(sorted_keys.is_sorted());
    descend(volume, vec![(root, sorted_keys)], None, caching).await
}

/// How much of a value is wanted.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Detail {
    Whole,
    /// The keys are those of inodes, and an [outline](shoal_format::inode::with_outline) will do in place of each.
    Outline,
}

/// Like [`get_many`], for keys whose leaves are known. It caches none of those.
pub async fn get_in_leaves(
    volume: &Volume,
    leaves: Vec<(Ptr, &[Vec<u8>])>,
    detail: Detail,
) -> Result<Vec<Option<Option<Bytes>>>> {
    let is_digested =
        |leaf: Ptr| detail == Detail::Outline && leaf.front > 0 && volume.cached(leaf).is_none();
    // Neighbours are read together. Each group is decoded and dropped as it arrives, so that hundreds
    // of scattered leaves pass through a little warm memory instead of megabytes of cold.
    let is_next = |a: Ptr, b: Ptr| a.extent().end() == b.addr && !is_digested(a) && !is_digested(b);
    let groups = leaves.chunk_by(|a, b| is_next(a.0, b.0)).map(|group| async move {
        match *group {
            [(leaf, keys)] if is_digested(leaf) => get_in_digest(volume, leaf, keys).await,
            _ => Box::pin(descend(volume, group.to_vec(), Some(0), Caching::Skip)).await,
        }
    });
    let at_once = if detail == Detail::Outline { 8 * pages::BATCH } else { 2 * pages::BATCH };
    let found: Vec<_> = stream::iter(groups.collect::<Vec<_>>()).buffered(at_once).try_collect().await?;
    Ok(found.into_iter().flatten().collect())
}

async fn get_in_digest(volume: &Volume, leaf: Ptr, keys: &[Vec<u8>]) -> Result<Vec<Option<Option<Bytes>>>> {
    let digest = volume.read_digest(leaf).await?;
    let mut outlines = Outlines::new(&digest);
    let find = |key: &Vec<u8>| {
        let found = outlines.find(inode_of(key).expect("only inodes have outlines"))?;
        Ok(found.map(|outline| outline.map(Bytes::copy_from_slice)))
    };
    keys.iter().map(find).collect()
}

/// Like [`get_many`], but it reads only the digests of the leaves that have one.
pub async fn get_outlines(
    volume: &Volume,
    root: Ptr,
    mut keys: &[Vec<u8>],
) -> Result<Vec<Option<Option<Bytes>>>> {
    let leaves = leaves_of(volume, root, keys).await?;
    let with_keys = |same: &[Ptr]| (same[0], keys.split_off(..same.len()).expect("each has a key"));
    get_in_leaves(volume, leaves.chunk_by(|a, b| a == b).map(with_keys).collect(), Detail::Outline).await
}

/// The leaves that hold `keys`, from the first, which is in `shard`, as far as cached pages tell and up to `most`.
pub fn cached_leaves(volume: &Volume, shard: &Shard, keys: &KeyRange, most: usize) -> Vec<LeafRef> {
    let mut leaves = Vec::new();
    let mut walk = || {
        let (start, mut end) = (keys.start.encode(), (&keys.end).min(&shard.keys.end).clone());
        let mut reader = Page::decode(volume.cached(shard.root?)?).ok()?.read().ok()?;
        while let Some(level @ 1..) = reader.page().child_level() {
            let child = reader.pass_child_for(&start).ok()?;
            end = reader.key().map_or(end.clone(), |next| end.min(Key::least_from(next)));
            reader = Page::decode(volume.cached(child)?).ok()?.at_level(Some(level)).ok()?.read().ok()?;
        }
        reader.page().child_level()?;
        let mut from = keys.start.clone();
        while from < end && leaves.len() < most {
            let page = reader.pass_child_for(&from.encode()).ok()?;
            let to = reader.key().map_or(end.clone(), |next| end.clone().min(Key::least_from(next)));
            leaves.push(LeafRef { range: std::mem::replace(&mut from, to.clone())..to, page });
        }
        Some(())
    };
    walk();
    leaves
}

/// Adds to `places` where each key would be, as far down as cached pages tell.
pub fn cached_places(
    volume: &Volume,
    root: Ptr,
    level: Option<u8>,
    mut keys: &[Vec<u8>],
    places: &mut Vec<Place>,
) {
    let mut walk = || {
        let mut reader = Page::decode(volume.cached(root)?).ok()?.at_level(level).ok()?.read().ok()?;
        let Some(level) = reader.page().child_level() else {
            places.extend(std::mem::take(&mut keys).iter().map(|_| Place::Leaf(root)));
            return None;
        };
        while let [key, others @ ..] = keys {
            let child = reader.pass_child_for(key).ok()?;
            let count = 1 + others.partition_point(|key| reader.key().is_none_or(|end| &key[..] < end));
            match (keys.split_off(..count)?, level) {
                (_, 0) => places.extend(std::iter::repeat_n(Place::Leaf(child), count)),
                (below, _) => cached_places(volume, child, Some(level), below, places),
            }
        }
        Some(())
    };
    walk();
    places.extend(keys.iter().map(|_| Place::Tree(root)));
}

/// Only leaves have fronts.
fn level_of(root: Ptr) -> Option<u8> {
    (root.front > 0).then_some(0)
}

/// The leaf that would hold each key. Only the root and inner pages are read.
pub async fn leaves_of(volume: &Volume, root: Ptr, sorted_keys: &[Vec<u8>]) -> Result<Vec<Ptr>> {
    let (mut places, mut level) = (vec![root; sorted_keys.len()], level_of(root));
    while level != Some(0) {
        let mut ptrs = places.clone();
        ptrs.dedup();
        let pages = pages::read_many(volume, &ptrs, level, Caching::Keep).await;
        let (mut keys, mut child_level) = (sorted_keys.iter(), None);
        for (page, same) in pages.into_iter().zip(places.chunk_by_mut(|a, b| a == b)) {
            let (mut reader, mut child) = (page?.read()?, None);
            child_level = reader.page().child_level();
            for (place, key) in same.iter_mut().zip(&mut keys).filter(|_| child_level.is_some()) {
                *place = match child.filter(|_| reader.key().is_none_or(|end| &key[..] < end)) {
                    Some(same) => same,
                    None => *child.insert(reader.pass_child_for(key)?),
                };
            }
        }
        level = child_level.or(Some(0));
    }
    Ok(places)
}

/// `visits` are pages of one level, each with the keys to seek under it.
async fn descend(
    volume: &Volume,
    mut visits: Vec<(Ptr, &[Vec<u8>])>,
    mut level: Option<u8>,
    caching: Caching,
) -> Result<Vec<Option<Option<Bytes>>>> {
    let count = visits.iter().map(|(_, keys)| keys.len()).sum();
    let mut found = Vec::with_capacity(count);
    while found.len() < count {
        let (mut below, mut child_level) = (Vec::new(), None);
        for batch in visits.chunks(pages::BATCH) {
            let ptrs: Vec<Ptr> = batch.iter().map(|(ptr, _)| *ptr).collect();
            for (page, &(_, mut keys)) in
                pages::read_many(volume, &ptrs, level, caching).await.into_iter().zip(batch)
            {
                let mut reader = page?.read()?;
                child_level = reader.page().child_level();
                while let [key, others @ ..] = keys {
                    let mut taken = 1;
                    if child_level.is_some() {
                        let child = reader.pass_child_for(key)?;
                        taken += others.partition_point(|key| reader.key().is_none_or(|end| &key[..] < end));
                        below.push((child, &keys[..taken]));
                    } else {
                        found.push(find(&mut reader, key)?);
                    }
                    keys = &keys[taken..];
                }
            }
        }
        (visits, level) = (below, child_level);
    }
    Ok(found)
}

fn find(leaf: &mut Reader, key: &[u8]) -> Result<Option<Option<Bytes>>> {
    leaf.skip_to(key)?;
    Ok((leaf.key() == Some(key))
        .then(|| leaf.item().and_then(|(_, value)| value).map(Bytes::copy_from_slice)))
}
