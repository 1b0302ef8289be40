//! Where the index names no candidates, every inode number is one. But most numbers may be those of files long deleted,
//! or never have been used, so the search leaps over those.

use shoal_format::Ino;
use shoal_format::key::range;
use shoal_tree::{Layers, Reach};

use super::metered::Metered;
use crate::{Error, Result};

/// No file that was there when the search began, and still is, has a number from `from` up to the one that this gives.
pub async fn next_inode(core: &Metered, from: Ino) -> Result<Ino> {
    core.own.commit(core).await?;
    let mut window = range::inodes(from..Ino(u64::MAX));
    let (_, Layers { shards, runs, .. }) = core.locate(vec![window.clone()], None).await?;
    let shard = shards.first().filter(|it| it.keys.contains(&window.start)).ok_or_else(Error::unexpected)?;
    let layers = Layers::within_reach(shard, runs, Vec::new(), &mut window, Reach::POINT);
    let (covered, items) = layers.scan(&core.volume, &window, &window.end, Reach::POINT.items).await?;
    Ok(items.first().map_or(covered.end.ino, |(key, _)| key.ino))
}
