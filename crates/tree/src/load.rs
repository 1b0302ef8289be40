//! Reads the leaves of a run or a middle level into memory, a whole row of pages at a time.

use shoal_disk::{Caching, Error, Result, Volume};
use shoal_format::page::Page;
use shoal_format::{Malformed, Ptr};

use crate::pages;
use crate::rewrite::Bounds;

/// A row this short is kept in the cache. Other shards will want the same root, and the same leaves at the edges.
const SHARED_ROW: usize = 4;

#[derive(Default)]
pub struct Loaded {
    /// In order.
    pub leaves: Vec<Page>,
    /// All that could be read.
    pub pages: Vec<Ptr>,
    /// The others, and the keys that they may have changed.
    pub damaged: Vec<(Ptr, Bounds)>,
}

/// How closely leaves are looked at as they arrive.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Scrutiny {
    /// Whoever reads their entries will notice nonsense, but not know which page to blame.
    Checksum,
    EveryEntry,
}

/// Loads the leaves that may hold any of `wanted`, from a tree whose keys are all within `bounds`.
pub async fn load(
    volume: &Volume,
    root: Ptr,
    bounds: Bounds,
    wanted: &Bounds,
    how: Scrutiny,
) -> Result<Loaded> {
    let (mut loaded, mut row, mut level) = (Loaded::default(), vec![(root, bounds)], None);
    while !row.is_empty() {
        let (mut below, mut level_below) = (Vec::new(), None);
        let caching = if row.len() <= SHARED_ROW { Caching::Keep } else { Caching::Skip };
        for batch in row.chunks(8 * pages::BATCH) {
            let ptrs: Vec<Ptr> = batch.iter().map(|(ptr, _)| *ptr).collect();
            for ((ptr, bounds), first_try) in
                batch.iter().zip(pages::read_many(volume, &ptrs, level, caching).await)
            {
                let taken = pages::insist(volume, first_try, level).await.and_then(|page| {
                    let page = page.ok_or(Error::Mismatch(*ptr))?;
                    match page.child_level() {
                        Some(level) => {
                            below.extend(
                                children(page, bounds)?.into_iter().filter(|(_, it)| it.overlaps(wanted)),
                            );
                            level_below = Some(level);
                        }
                        None => loaded.leaves.push(examine(page, bounds, how)?),
                    }
                    Ok(())
                });
                match taken {
                    Ok(()) => loaded.pages.push(*ptr),
                    Err(Error::Mismatch(_) | Error::Malformed(_)) => {
                        loaded.damaged.push((*ptr, bounds.clone()))
                    }
                    Err(error) => return Err(error),
                }
            }
        }
        (row, level) = (below, level_below);
    }
    Ok(loaded)
}

/// The first page on the way to `key` that doesn't read right, and its keys. The cache is not asked.
///
/// Pages that parity makes right are mended in place. So only the tree's own merge may call this: no other frees them.
pub async fn find_damage(
    volume: &Volume,
    root: Ptr,
    bounds: Bounds,
    key: &[u8],
) -> Result<Option<(Ptr, Bounds)>> {
    let mut next = Some((root, bounds));
    while let Some((ptr, bounds)) = next {
        volume.forget(ptr);
        volume.mend(ptr).await?;
        let Some(page) =
            pages::insist(volume, pages::read(volume, ptr, None, Caching::Skip).await, None).await?
        else {
            return Ok(Some((ptr, bounds)));
        };
        let below = if page.level() > 0 { children(page, &bounds)? } else { Vec::new() };
        next = below.into_iter().find(|(_, bounds)| bounds.holds(key));
    }
    Ok(None)
}

pub fn children(page: Page, bounds: &Bounds) -> Result<Vec<(Ptr, Bounds)>, Malformed> {
    let (mut reader, mut low, mut row) = (page.read()?, bounds.low.clone(), Vec::new());
    while reader.key().is_some() {
        let child = reader.child()?;
        reader.advance()?;
        let high = reader.key().map(Vec::from).or_else(|| bounds.high.clone());
        row.push((child, Bounds { low: std::mem::replace(&mut low, reader.latest_key().to_vec()), high }));
    }
    Ok(row)
}

fn examine(leaf: Page, bounds: &Bounds, how: Scrutiny) -> Result<Page, Malformed> {
    let mut is_within = bounds.holds(leaf.first_key()?);
    if how == Scrutiny::EveryEntry {
        let mut reader = leaf.clone().read()?;
        while reader.key().is_some() {
            reader.advance()?;
        }
        is_within &= bounds.holds(reader.latest_key());
    }
    is_within.then_some(leaf).ok_or(Malformed("tree: a key is out of place"))
}
