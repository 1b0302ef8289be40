//! Object storage, where the data of released files is kept.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;

/// Errors are one line for an operator, and come only once trying again has been of no use.
#[async_trait]
pub trait Bucket: Send + Sync {
    /// The object is durable when this returns.
    async fn put(&self, name: String, contents: Bytes) -> Result<(), String>;
    async fn get(&self, name: String, bytes: Range<u64>) -> Result<Bytes, String>;
    /// The whole name and the size of each object in a directory.
    fn list(&self, directory: String) -> BoxStream<'_, Result<(String, u64), String>>;
    async fn delete(&self, name: String) -> Result<(), String>;

    /// Whether its owner can undo a deletion.
    async fn keeps_versions(&self) -> Result<bool, String>;
}
