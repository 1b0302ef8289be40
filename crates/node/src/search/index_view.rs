//! Asks the server where entries are, tells a block that was reused from one that is damaged, and learns which files
//! are in the index though they have no name.

use std::collections::BTreeSet;
use std::ops::Range;

use shoal_disk::Caching;
use shoal_disk::Error::Mismatch;
use shoal_format::catalog::{Part, Position};
use shoal_format::filter::stretch_of_key;
use shoal_format::wire::{Call, Origin, Reply, Sought, Sources};
use shoal_format::{Ino, Ptr, Tag};
use shoal_tags::Terms;
use tracing::error;

use super::metered::Metered;
use crate::{Error, Result};

/// What a reader keeps from one snapshot to the next.
#[derive(Default)]
pub struct Snapshots {
    /// The roots of the last one's segments.
    roots: Vec<(Origin, Ptr)>,
    /// Where its entries for [`Tag::NAMELESS`] are, until they have been read.
    unread: Vec<Vec<Part>>,
    /// The files that had that tag in any. None of them gets a name again.
    nameless: BTreeSet<Ino>,
}

fn stretch_of_nameless() -> Range<Position> {
    stretch_of_key(Some(Tag::NAMELESS.key()))
}

impl Snapshots {
    /// Gives the sources of each that is sought, and the first inode number that no file has yet.
    /// `suspect` is a block of the last snapshot that didn't match its pointer.
    pub async fn take(
        &mut self,
        core: &Metered,
        mut sought: Vec<Sought>,
        suspect: Option<Ptr>,
    ) -> Result<(Vec<Sources>, Ino)> {
        sought.push(Sought::Stretch(stretch_of_nameless()));
        let count = sought.len();
        let (mut sources, end) = match core.call(Call::Snapshot(sought)).await? {
            Reply::Snapshot { sources, end, .. } if sources.len() == count => (sources, end),
            Reply::Busy => return Err(Error::Retry),
            _ => return Err(Error::unexpected()),
        };
        let bodies = sources.iter().flat_map(|sources| sources.origins.iter().zip(&sources.bodies));
        let current =
            Vec::from_iter(bodies.flat_map(|(origin, parts)| parts.iter().map(|part| (*origin, part.root))));
        // A segment that was freed can come back, equal and at the same address, but only in another sorted file.
        // So these have been in use all the while, and nothing of them has been reused.
        if let Some(ptr) = suspect.filter(|_| self.roots.iter().all(|root| current.contains(root)))
            && core.volume.read_block(ptr, Caching::Skip).await.is_err()
        {
            error!("the index block at {ptr:?} is damaged; asking for the index to be rebuilt");
            core.call(Call::Damaged(ptr)).await?;
            return Err(Mismatch(ptr).into());
        }
        (self.roots, self.unread) = (current, sources.pop().expect("it was counted").bodies);
        Ok((sources, end))
    }

    /// For a reader that doesn't read the files' inodes, which would tell it. As a rule there is nothing to read.
    pub async fn read_nameless(&mut self, core: &Metered) -> shoal_disk::Result<()> {
        if !self.unread.is_empty() {
            let mut terms = Terms::open(&core.volume, self.unread.clone(), stretch_of_nameless()).await?;
            while let Some(mut piece) = terms.next().await? {
                self.nameless.extend(piece.files()?);
                shoal_env::yield_now().await;
            }
            self.unread.clear();
        }
        Ok(())
    }

    pub fn nameless(&self) -> &BTreeSet<Ino> {
        &self.nameless
    }
}
