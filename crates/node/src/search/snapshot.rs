//! Asks the server where entries are, and tells a block that was reused from one that is damaged.

use shoal_disk::Caching;
use shoal_disk::Error::Mismatch;
use shoal_format::wire::{Call, Reply, Sought, Sources};
use shoal_format::{Ino, Ptr};
use tracing::error;

use super::metered::Metered;
use crate::{Error, Result};

/// The roots of the segments in a reader's last snapshot.
#[derive(Default)]
pub struct Snapshots(Vec<Ptr>);

impl Snapshots {
    /// Gives the sources of each that is sought, and the first inode number that no file has yet.
    /// `suspect` is a block of the last snapshot that didn't match its pointer.
    pub async fn take(
        &mut self,
        core: &Metered,
        sought: Vec<Sought>,
        suspect: Option<Ptr>,
    ) -> Result<(Vec<Sources>, Ino)> {
        let count = sought.len();
        let (sources, end) = match core.call(Call::Snapshot(sought)).await? {
            Reply::Snapshot { sources, end, .. } if sources.len() == count => (sources, end),
            Reply::Busy => return Err(Error::Retry),
            _ => return Err(Error::unexpected()),
        };
        let parts = sources.iter().flat_map(|sources| sources.bodies.iter().flatten());
        let current: Vec<Ptr> = parts.map(|part| part.root).collect();
        // If everything that we were reading is in use, nothing of it has been reused. Unless it has been written
        // again since, equal and at the same address, and then it reads right.
        if let Some(ptr) = suspect.filter(|_| self.0.iter().all(|root| current.contains(root)))
            && core.volume.read_block(ptr, Caching::Skip).await.is_err()
        {
            error!("the index block at {ptr:?} is damaged; asking for the index to be rebuilt");
            core.call(Call::Damaged(ptr)).await?;
            return Err(Mismatch(ptr).into());
        }
        self.0 = current;
        Ok((sources, end))
    }
}
