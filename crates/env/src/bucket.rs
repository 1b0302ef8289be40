//! Object storage, where the data of released files is kept.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;

/// Why some bytes couldn't be read.
#[derive(Debug, Clone)]
pub enum Unread {
    /// There is no such object.
    Missing(String),
    /// It is too short, or damaged.
    Refused(String),
    /// The bucket won't give it. Others may still be read.
    Denied(String),
    /// Any other request would fail too.
    NoBucket(String),
}

impl From<Unread> for String {
    fn from(
        (Unread::Missing(why) | Unread::Refused(why) | Unread::Denied(why) | Unread::NoBucket(why)): Unread,
    ) -> Self {
        why
    }
}

impl std::fmt::Debug for dyn Bucket {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("Bucket")
    }
}

/// Errors are one line for an operator, and come only once trying again has been of no use.
#[async_trait]
pub trait Bucket: Send + Sync {
    /// Equal names stand for one bucket, which may have others too.
    fn name(&self) -> Result<String, String>;
    /// The object is durable when this returns.
    async fn put(&self, name: String, contents: Bytes) -> Result<(), String>;
    async fn get(&self, name: String, bytes: Range<u64>) -> Result<Bytes, Unread>;
    /// Reads the last version of an object that has been deleted, if the bucket has kept that.
    async fn get_deleted(&self, name: String, bytes: Range<u64>) -> Result<Bytes, Unread>;
    /// The whole name and the size of each object in a directory.
    fn list(&self, directory: String) -> BoxStream<'_, Result<(String, u64), String>>;
    async fn delete(&self, name: String) -> Result<(), String>;

    /// Whether an object has just been seen to read back after its deletion.
    async fn keeps_versions(&self) -> Result<bool, String>;

    /// Also says whether it has been deleted. Another copy of the volume may have pruned it, or this one before it was restored.
    async fn get_any_version(&self, name: String, bytes: Range<u64>) -> Result<(Bytes, bool), Unread> {
        match self.get(name.clone(), bytes.clone()).await {
            Err(Unread::Missing(_)) => Ok((self.get_deleted(name, bytes).await?, true)),
            stored => Ok((stored?, false)),
        }
    }
}
