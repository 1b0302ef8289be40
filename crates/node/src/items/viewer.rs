//! Reads committed items with no locks, and past the cache. All its reads are of one view: the latest, as of the first.

use bytes::Bytes;
use shoal_format::wire::{Call, Matching, Reply, View};
use shoal_format::{Key, KeyRange};
use shoal_tree::Layers;

use crate::state::Core;
use crate::{Error, Result};

pub struct Viewer<'a> {
    pub core: &'a Core,
    view: Option<View>,
}

impl<'a> Viewer<'a> {
    pub fn new(core: &'a Core) -> Self {
        Self { core, view: None }
    }

    /// The values of sorted keys.
    pub async fn get(&mut self, keys: &[Key]) -> Result<Vec<Option<Bytes>>> {
        Ok(self.locate_around(keys, Key::next).await?.get_many(&self.core.volume, keys).await?)
    }

    /// Where the items are from each of sorted `keys` to its `end`.
    pub async fn locate_around(&mut self, keys: &[Key], end: impl Fn(&Key) -> Key) -> Result<Layers> {
        let clusters = keys.chunk_by(|a, b| b.ino.0 - a.ino.0 <= Matching::NEAR);
        self.locate(clusters.map(|near| near[0].clone()..end(&near[near.len() - 1])).collect()).await
    }

    pub async fn locate(&mut self, ranges: Vec<KeyRange>) -> Result<Layers> {
        match self.core.call(Call::Locate { ranges, view: self.view }).await? {
            Reply::Located { view, shards, runs, leaves } => {
                self.view = Some(view);
                Ok(Layers { shards, runs, leaves })
            }
            Reply::Busy => Err(Error::Retry),
            _ => Err(Error::unexpected()),
        }
    }
}
