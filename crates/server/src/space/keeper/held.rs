//! Reads and rewrites held trees.

use shoal_disk::{BlockWriter, Caching, Result, Volume};
use shoal_format::snapshot::HeldTree;
use shoal_format::{DiskAddr, Extent, ExtentSet, free};
use shoal_tree::Cursor;

use crate::space::free_tree::{difference, extent_at, load_touching};
use crate::space::packed::Packed;

const LEAVES_AT_ONCE: usize = 16;

/// A change to one tree: some of its whole extents, and those that take their place.
pub struct Edit {
    tree: HeldTree,
    pub old: ExtentSet,
    new: ExtentSet,
}

impl Edit {
    pub async fn adding(volume: &Volume, tree: HeldTree, space: &ExtentSet) -> Result<Self> {
        let old = match tree.root {
            Some(root) => load_touching(volume, root, space).await?,
            None => ExtentSet::default(),
        };
        Ok(Self { tree, new: old.iter().chain(space.iter()).collect(), old })
    }

    /// Takes out the first extents, up to `most`.
    pub async fn taking(volume: &Volume, tree: HeldTree, most: usize) -> Result<Self> {
        let mut old = ExtentSet::default();
        if let Some(root) = tree.root {
            old = read_on(&mut Cursor::seek(volume, root, &[], Caching::Keep).await?, most).await?;
        }
        Ok(Self { tree, old, new: ExtentSet::default() })
    }

    /// Takes nothing from `start` on after all. Gives an extent that covers that.
    pub fn leave_from(&mut self, start: DiskAddr) -> Extent {
        let rest = Extent { start, len: (1 << 63) - start.0 };
        self.new = self.old.within(rest).collect();
        rest
    }

    /// Gives the new tree, and the old one's pages that it doesn't share.
    pub async fn write(&self, writer: &mut BlockWriter, page_bytes: u64) -> Result<(HeldTree, ExtentSet)> {
        let mut changes = difference(&self.old, &self.new);
        changes.retain(|(key, _)| key[0] == free::BY_ADDRESS);
        let updated = shoal_tree::update(writer, self.tree.root, &changes, page_bytes).await?;
        let bytes = (self.tree.bytes + self.new.bytes()).saturating_sub(self.old.bytes());
        Ok((HeldTree { root: updated.root, bytes }, updated.freed))
    }
}

/// A tree's own pages and all that it lists, packed `most` extents at a time.
pub async fn claims_of_tree(volume: &Volume, tree: HeldTree, most: usize) -> Result<Vec<Packed>> {
    let Some(root) = tree.root else { return Ok(Vec::new()) };
    let mut packs = vec![shoal_tree::sectors_of(volume, root).await?.iter().collect()];
    let mut cursor = Cursor::scan(volume, root, &[], LEAVES_AT_ONCE).await?;
    while let some = read_on(&mut cursor, most.max(1)).await?
        && !some.is_empty()
    {
        packs.push(some.iter().collect());
    }
    Ok(packs)
}

/// The next extents, up to `most`.
async fn read_on(cursor: &mut Cursor, most: usize) -> Result<ExtentSet> {
    let mut extents = ExtentSet::default();
    while extents.len() < most
        && let Some(extent) = extent_at(cursor, free::BY_ADDRESS)?
    {
        extents.insert(extent);
        cursor.next().await?;
    }
    Ok(extents)
}
