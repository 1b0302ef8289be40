//! A way to our store that turns writes of zeros into discards, after which it reads zeros too.
//!
//! So a node can really write a terabyte, and a machine with no room for that can read it back.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use shoal_disk::{Access, Device, Disk, Error, Io, Result, Wrapper};
use shoal_format::limits::SECTOR;
use shoal_format::release::Release;
use shoal_format::reservation::HostRoom;

pub static ZEROS: [u8; SECTOR as usize] = [0; SECTOR as usize];

pub fn spared(device: Arc<dyn Device>) -> Arc<dyn Device> {
    Arc::new(Spared(device))
}

struct Spared<T>(T);

#[async_trait]
impl Device for Spared<Arc<dyn Device>> {
    fn name(&self) -> &str {
        self.0.name()
    }

    async fn open(&self, access: Access) -> Result<Arc<dyn Disk>> {
        Ok(Arc::new(Spared(self.0.open(access).await?)))
    }
}

#[async_trait]
impl Io for Spared<Arc<dyn Disk>> {
    async fn write(&self, offset: u64, data: Bytes) -> Result<()> {
        self.write_parts(offset, vec![data]).await
    }

    async fn write_parts(&self, offset: u64, parts: Vec<Bytes>) -> Result<()> {
        if parts.iter().flat_map(|part| part.chunks(ZEROS.len())).all(|bytes| ZEROS.starts_with(bytes)) {
            self.0.discard(offset, parts.iter().map(|part| part.len() as u64).sum()).await
        } else {
            self.0.write_parts(offset, parts).await
        }
    }

    fn size(&self) -> u64 {
        self.0.size()
    }

    fn failure(&self) -> Option<Error> {
        self.0.failure()
    }

    async fn read(&self, offset: u64, len: usize) -> Result<Bytes> {
        self.0.read(offset, len).await
    }

    async fn flush(&self) -> Result<()> {
        self.0.flush().await
    }

    async fn discard(&self, offset: u64, len: u64) -> Result<()> {
        self.0.discard(offset, len).await
    }

    fn name(&self) -> &str {
        self.0.name()
    }

    fn size_for_volume(&self) -> u64 {
        self.0.size_for_volume()
    }

    fn release(&self) -> Option<Release> {
        self.0.release()
    }

    async fn until_unclogged(&self) {
        self.0.until_unclogged().await
    }

    async fn host_room(&self) -> Result<Option<HostRoom>> {
        self.0.host_room().await
    }

    fn outage_ended(&self) -> Option<shoal_env::Instant> {
        self.0.outage_ended()
    }
}

impl Wrapper for Spared<Arc<dyn Disk>> {
    fn inner(&self) -> &dyn Disk {
        &*self.0
    }
}
