//! Files whose data is in a bucket. See [`shoal_format::cold`] for what is stored.
//!
//! Staging is only for speed. A transaction that needs offline bytes asks [`File::each_offline_sector`], and waits for them as
//! for anything else that it lacks. So a descriptor, a mapping or a snapshot reads right whenever its file was released.

mod fetch;
mod home;
mod needed;
mod prune;
mod release;
mod stage;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shoal_env::Bucket;
use shoal_format::cold::Cold;
use shoal_format::limits::SECTOR;
use shoal_format::{Ino, Malformed};

pub use self::fetch::Tier;
pub use self::prune::Pruned;
use crate::ops::{File, each_sector};
use crate::state::Core;
use crate::txn::{Miss, Step, Txn};
use crate::{Error, Node, Result};

/// So many files wait for their locks, or their first chunks, side by side.
const FILES_AT_ONCE: usize = 32;

/// What became of the files that were to be released or staged. Those that needed nothing, or have been deleted, aren't counted.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moved {
    pub files: u64,
    pub bytes: u64,
    /// Those that were left as they were, each with the reason.
    pub left: Vec<(Ino, String)>,
}

impl Moved {
    pub fn add(&mut self, other: Moved) {
        (self.files, self.bytes) = (self.files + other.files, self.bytes + other.bytes);
        self.left.extend(other.left);
    }

    fn note(&mut self, ino: Ino, bytes: Result<u64>) {
        match bytes {
            Ok(0) | Err(Error::Stale) => {}
            Ok(bytes) => self.add(Moved { files: 1, bytes, left: Vec::new() }),
            Err(why) => self.left.push((ino, why.to_string())),
        }
    }
}

impl File {
    /// Shows `visit` what those of these sectors hold that are offline. One that a span has needs nothing from the bucket.
    pub fn each_offline_sector(
        &self,
        txn: &Txn,
        numbers: Range<u64>,
        mut visit: impl FnMut(u64, Bytes),
    ) -> Step<()> {
        let Some((replica, offline)) = self.cold().and_then(Cold::offline) else { return Ok(()) };
        let numbers =
            numbers.start.max(offline.start / SECTOR)..numbers.end.min(offline.end.div_ceil(SECTOR));
        let (mut missing, mut unfetched) = (BTreeSet::from_iter(numbers.clone()), BTreeSet::new());
        each_sector(txn, self, numbers, |number, _| _ = missing.remove(&number))?;
        for number in missing {
            let bytes = number * SECTOR..offline.end.min((number + 1) * SECTOR);
            let chunk = replica.chunks(bytes.clone()).next().ok_or(Malformed("inode"))?;
            let Some(data) = txn.chunk(chunk) else {
                unfetched.insert(chunk);
                continue;
            };
            let start = chunk.bytes().start;
            let sector = data.clone()?.slice((bytes.start - start) as usize..(bytes.end - start) as usize);
            let padding = vec![0; SECTOR as usize - sector.len()];
            visit(number, if padding.is_empty() { sector } else { [&sector[..], &padding].concat().into() });
        }
        if unfetched.is_empty() { Ok(()) } else { Miss::Chunks(Vec::from_iter(unfetched)).stop() }
    }
}

impl Core {
    fn tier(&self) -> Result<&Arc<Tier>> {
        let why =
            "this node has no S3 bucket; give it --s3 FILE, or put s3.toml beside its configuration file";
        self.cold.get().ok_or_else(|| Error::Cold(why.into()))
    }

    /// Releasing and staging are chores, which a fence drops unnoticed: no program loses anything by that. So `work` is
    /// done again until it has been committed with nothing dropped.
    async fn durably<F: Future<Output = Result<Moved>>>(&self, work: impl Fn() -> F) -> Result<Moved> {
        loop {
            let undoings = self.wait(|state| state.life.as_ref().map(|_| state.commits.undoings)).await?;
            let moved = work().await?;
            self.sync().await?;
            if self.with(|state| state.commits.undoings == undoings) {
                return Ok(moved);
            }
        }
    }
}

impl Node {
    pub fn bucket(&self) -> Option<Arc<dyn Bucket>> {
        self.core.cold.get().map(|tier| tier.bucket.clone())
    }

    /// Says where released files' data is, before any snapshot is opened. Nodes of one volume give the same `origin`,
    /// and those of an unclaimed copy another: each prunes only what was released under its own.
    pub fn attach_bucket(&self, bucket: Arc<dyn Bucket>, origin: &[u8]) {
        self.core.cold.get_or_init(|| Arc::new(Tier::new(&self.core, bucket, origin)));
    }
}
