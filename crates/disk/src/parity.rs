//! Reads and mends blocks that have [parity](shoal_format::parity).

use bytes::Bytes;
use shoal_format::Ptr;
use shoal_format::limits::{MIN_LOG_EXTENT, SECTOR};
use shoal_format::parity::{self, Condition};
use tracing::warn;

use crate::{Error, Result, Volume};

impl Volume {
    /// The sectors of a block and its parity, made right if they can be. The cache is not asked.
    pub async fn read_with_parity(&self, ptr: Ptr) -> Result<(Condition, Bytes)> {
        let extent = ptr.extent();
        if !ptr.has_parity || extent.start != ptr.addr || extent.len > MIN_LOG_EXTENT {
            return Ok((Condition::Lost, Bytes::new()));
        }
        let mut sectors = Vec::from(self.read_raw(extent.start, extent.len as usize).await?);
        Ok((parity::restore(self.id(), ptr, &mut sectors), sectors.into()))
    }

    /// A block that didn't match, as it was stored.
    pub async fn restore(&self, ptr: Ptr) -> Result<Bytes> {
        match Box::pin(self.read_with_parity(ptr)).await? {
            (Condition::Lost, _) => Err(Error::Mismatch(ptr)),
            (_, sectors) => Ok(sectors.slice(..ptr.len as usize)),
        }
    }

    /// Rewrites a block's bad sector in place, if it has just one. Nobody must free the block before the next flush.
    pub async fn mend(&self, ptr: Ptr) -> Result<()> {
        if let (Condition::Restored(at), sectors) = self.read_with_parity(ptr).await? {
            warn!(event = "sector_rewritten", block = ?ptr, "a page had a bad sector, which its parity has restored");
            self.write(ptr.addr + at as u64, sectors.slice(at..at + SECTOR as usize)).await?;
        }
        Ok(())
    }
}
