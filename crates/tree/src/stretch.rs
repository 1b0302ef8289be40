//! Reads a tree a few leaves at a time, going past damage. Nothing is kept between stretches, so the tree may be replaced.

use futures::future::try_join_all;
use shoal_disk::{Caching, Error, Result, Volume};
use shoal_format::Ptr;
use shoal_format::page::Page;
use shoal_format::parity::Condition;

use crate::load::children;
use crate::pages;
use crate::rewrite::Bounds;

#[derive(Default)]
pub struct Stretch {
    /// In order. The first may begin with earlier keys.
    pub leaves: Vec<Page>,
    /// The pages that don't read right, each with the least key that it may hold.
    pub damaged: Vec<(Ptr, Vec<u8>)>,
    /// Likewise those that have a bad sector, which their parity makes up for.
    pub worn: Vec<(Ptr, Vec<u8>)>,
    /// Where the next stretch starts. `None` after the last.
    pub end: Option<Vec<u8>>,
    pub bytes_read: u64,
}

/// Reads the way down to `from`, and there up to `most` leaves that have one parent.
pub async fn read_stretch(volume: &Volume, root: Ptr, from: &[u8], most: usize) -> Result<Stretch> {
    let (mut stretch, mut level) = (Stretch::default(), None);
    let mut row = vec![(root, Bounds::default())];
    while let Some((_, last)) = row.last() {
        let ptrs = Vec::from_iter(row.iter().map(|(ptr, _)| *ptr));
        stretch.end.clone_from(&last.high);
        stretch.bytes_read += ptrs.iter().map(|ptr| u64::from(ptr.len)).sum::<u64>();
        let conditions = try_join_all(Vec::from_iter(ptrs.iter().map(|ptr| volume.read_with_parity(*ptr))));
        let (read, conditions) =
            futures::join!(pages::read_many(volume, &ptrs, level, Caching::Skip), conditions);
        for ((ptr, bounds), (condition, sectors)) in row.iter().zip(conditions?) {
            stretch.bytes_read += sectors.len() as u64;
            if let Condition::Restored(_) = condition {
                stretch.worn.push((*ptr, from.max(&bounds.low).into()));
            }
        }
        for ((ptr, bounds), page) in std::mem::take(&mut row).into_iter().zip(read) {
            match page {
                Ok(page) if page.level() == 0 => stretch.leaves.push(page),
                Ok(page) => {
                    level = page.child_level();
                    let ahead = children(page, &bounds)?.into_iter().filter(|(_, it)| it.ends_above(from));
                    row.extend(ahead.take(if level == Some(0) { most } else { 1 }));
                }
                Err(Error::Mismatch(_) | Error::Malformed(_)) => {
                    stretch.damaged.push((ptr, bounds.low.max(from.into())))
                }
                Err(error) => return Err(error),
            }
        }
    }
    Ok(stretch)
}
