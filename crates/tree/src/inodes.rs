//! Goes through the inodes of one tree of items. It doesn't read the pages that lie wholly between two inodes, such as
//! those of a large directory's entries or a large file's spans.

use std::ops::Range;

use futures::{StreamExt, stream};
use shoal_disk::{Caching, Result, Volume};
use shoal_format::outlines::inode_of;
use shoal_format::{Ino, Key, Ptr};

use crate::pages;

/// The leaves that are asked for together, and how many such requests are under way.
const LEAVES_AT_ONCE: usize = 32;
const READS_AT_ONCE: usize = 4;

/// Shows `visit` each inode among `inos`, in order. If that takes more than `most_leaves`, it stops sooner.
/// Gives the number before which it has left none out, which is beyond the first of `inos`.
pub async fn visit_inodes(
    volume: &Volume,
    root: Ptr,
    inos: Range<Ino>,
    most_leaves: usize,
    mut visit: impl FnMut(Ino, &[u8]) -> Result<()>,
) -> Result<Ino> {
    let (leaves, end) = leaves_with(volume, root, inos.clone(), most_leaves).await?;
    let reads =
        leaves.chunks(LEAVES_AT_ONCE).map(|some| pages::read_many(volume, some, Some(0), Caching::Skip));
    let mut reads = stream::iter(reads.collect::<Vec<_>>()).buffered(READS_AT_ONCE);
    while let Some(leaves) = reads.next().await {
        for leaf in leaves {
            let mut reader = leaf?.read()?;
            while let Some((key, value)) = reader.item() {
                if let Some((ino, value)) = inode_of(key).filter(|ino| inos.contains(ino)).zip(value) {
                    visit(ino, value)?;
                }
                reader.advance()?;
            }
        }
        shoal_env::yield_now().await;
    }
    Ok(end)
}

/// The first `most` leaves that may hold any of `inos`, and the first number that a later one may hold.
async fn leaves_with(volume: &Volume, root: Ptr, inos: Range<Ino>, most: usize) -> Result<(Vec<Ptr>, Ino)> {
    // Each page with its level and the wanted numbers that it may hold. The next is last.
    let (mut pending, mut leaves) = (vec![(root, None, inos.clone())], Vec::new());
    while let Some((ptr, level, held)) = pending.pop() {
        if leaves.len() >= most {
            return Ok((leaves, held.start));
        } else if level == Some(0) {
            leaves.push(ptr);
            continue;
        }
        let mut reader = pages::read(volume, ptr, level, Caching::Keep).await?.read()?;
        let (level, first, mut from) = (reader.page().child_level(), pending.len(), held.start);
        leaves.extend(level.is_none().then_some(ptr));
        while level.is_some() && from < held.end {
            let child = reader.pass_child_for(&Key::inode(from).encode())?;
            let end = reader.key().map_or(held.end, |next| Key::least_from(next).next_inode().min(held.end));
            pending.push((child, level, std::mem::replace(&mut from, end)..end));
        }
        pending[first..].reverse();
    }
    Ok((leaves, inos.end))
}
