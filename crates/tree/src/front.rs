//! Takes the front off a tree whose pages are packed together, so that the space of those leaves can be freed.

use shoal_disk::{BlockWriter, Caching, Result, Volume};
use shoal_format::{ExtentSet, Malformed, Ptr};

use crate::builder::Builder;
use crate::pages;

/// Writes a tree that shares the leaves of this one from that of `key` on. Only the pages above that leaf, and
/// perhaps their neighbours, are written. Gives its root and its first key.
pub async fn drop_front(
    writer: &mut BlockWriter,
    root: Ptr,
    key: &[u8],
    page_bytes: u64,
) -> Result<(Ptr, Vec<u8>)> {
    let (volume, mut above) = (writer.volume().clone(), Vec::new());
    let (mut leaf, mut reader) = (root, pages::read(&volume, root, None, Caching::Skip).await?.read()?);
    while let Some(level) = reader.page().child_level() {
        leaf = reader.pass_child_for(key)?;
        let child = pages::read(&volume, leaf, Some(level), Caching::Skip).await?.read()?;
        above.push((level, std::mem::replace(&mut reader, child)));
    }
    let first = reader.key().ok_or(Malformed("tree: an empty leaf"))?.to_vec();

    let mut builder = Builder::new(writer, page_bytes, Caching::Skip);
    builder.graft(0, &[], leaf).await?;
    for (level, mut parent) in above.into_iter().rev() {
        while let Some(low) = parent.key() {
            builder.graft(level, low, parent.child()?).await?;
            parent.advance()?;
        }
    }
    Ok((builder.finish().await?.expect("it has a leaf"), first))
}

/// The sectors that hold any part of a tree. It reads only the inner pages.
pub async fn sectors_of(volume: &Volume, root: Ptr) -> Result<ExtentSet> {
    let (mut sectors, mut unread) = (ExtentSet::default(), vec![(root, None)]);
    sectors.insert(root.extent());
    while let Some((ptr, level)) = unread.pop() {
        let mut reader = pages::read(volume, ptr, level, Caching::Skip).await?.read()?;
        let Some(level) = reader.page().child_level() else { continue };
        while reader.key().is_some() {
            let child = reader.child()?;
            sectors.insert(child.extent());
            unread.extend((level > 0).then_some((child, Some(level))));
            reader.advance()?;
        }
    }
    Ok(sectors)
}
