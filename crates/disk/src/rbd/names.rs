//! Notices an image whose name a restored one has taken. Every call blocks.
//!
//! Each image has its own record, which says nothing of that. So the pool has the object `shoal.names`, and every server
//! finds there what any has seen. Accepting a rollback begins a new history.
//!
//! | Key | Says |
//! |---|---|
//! | `met/VOLUME/NAME/HISTORY` | That a server has met this history under that name, as the volume's first disk |
//! | `replaced/HISTORY` | That one has since met another under one of its names |

use std::io;

use shoal_format::VolumeId;

use super::image::Image;
use super::rados::Change;

const OBJECT: &str = "shoal.names";

pub fn is_replaced(image: &Image, history: u64) -> io::Result<bool> {
    Ok(!image.pool().keys(OBJECT, &format!("replaced/{history:016x}"))?.is_empty())
}

pub fn take(image: &Image, volume: VolumeId, name: &str, history: u64, met: &[u64]) -> io::Result<()> {
    let prefix = format!("met/{:016x}/{name}/", volume.0);
    let ours = format!("{prefix}{history:016x}");
    let met = met.iter().map(|history| format!("{prefix}{history:016x}"));
    let others = image.pool().keys(OBJECT, &prefix)?.into_keys().chain(met).filter(|key| *key != ours);
    let keys = others.map(|key| key.replacen(&prefix, "replaced/", 1)).chain([ours.clone()]);
    let set = keys.map(|key| (key, vec![1])).collect();
    image.pool().change(OBJECT, &Change { provided: Vec::new(), set }).map(drop)
}
