//! A disk's sectors, and how the way to them is doing.

use async_trait::async_trait;
use bytes::Bytes;
use shoal_format::release::Release;
use shoal_format::reservation::HostRoom;

use crate::{Error, Result, Traffic};

/// The part of a [`Disk`](crate::Disk) that reads and writes.
#[async_trait]
pub trait Io: Send + Sync {
    /// Its address, for messages.
    fn name(&self) -> &str;

    fn size(&self) -> u64;

    /// How much of that a new label may take.
    fn size_for_volume(&self) -> u64;

    /// That of its store, as last heard. `None` if it has no store.
    fn release(&self) -> Option<Release>;

    /// Why every call fails from now on, if that is known.
    fn failure(&self) -> Option<Error>;

    /// Any range of bytes. Space never written reads as zeros, except on a block device that was used before.
    async fn read(&self, offset: u64, len: usize) -> Result<Bytes>;

    /// Whole sectors. Others can read them once this returns, but only a flush makes them durable.
    /// Until a flush *through this handle* returns, the write may be repeated: don't hand its space on.
    async fn write(&self, offset: u64, data: Bytes) -> Result<()>;

    /// The same, of parts that follow one another.
    async fn write_parts(&self, offset: u64, parts: Vec<Bytes>) -> Result<()> {
        self.write(offset, parts.concat().into()).await
    }

    /// Makes durable every write that was started through this handle before the call, even if the
    /// disk has restarted since; and every other client's that the disk has acknowledged and still has.
    async fn flush(&self) -> Result<()>;

    /// Gives whole sectors back to whatever is behind the disk. They then hold anything. Once it
    /// has returned it is never repeated.
    async fn discard(&self, offset: u64, len: u64) -> Result<()>;

    /// Waits while the store takes this process's connections, and yet its data doesn't get through, as with a wrong MTU.
    /// Small requests, such as those about the lead, don't show that.
    async fn until_unclogged(&self);

    /// `None` if no file system of a known size holds the disk.
    async fn host_room(&self) -> Result<Option<HostRoom>>;

    /// When this process last got a connection back that it had lacked for a second or more.
    fn outage_ended(&self) -> Option<shoal_env::Instant>;

    /// `None` if the disk keeps no count.
    async fn traffic(&self) -> Result<Option<Traffic>> {
        Ok(None)
    }
}
