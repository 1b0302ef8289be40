//! Compacts the tag index. [`lanes`] says when and which files, and [`slices`] carries that out, with [`cuts`] if it lacks space. [`purge`] merges all
//! files into one, and [`reindex`] replaces a damaged index.
//!
//! Invariant: while a purge begins or the index is frozen, no lane is at work.

mod cuts;
mod lanes;
mod purge;
mod reindex;
mod slices;

use std::sync::Arc;

use shoal_disk::Volume;
use shoal_env::{Env, Signal};
use shoal_format::Settings;

pub use self::lanes::run as run_lane;
pub use self::purge::run as purge_when_due;
pub use self::reindex::{examine, rebuild_after_loss, run as rebuild_when_damaged};
use crate::backlog::Backlog;
use crate::journal::Journal;
use crate::space::Allocator;
use crate::view;
use crate::workers::Workers;

/// What compacting is given to work with.
pub struct Tools {
    pub env: Env,
    pub settings: Settings,
    pub volume: Volume,
    /// With connections of its own, since a compaction waits for each read, and flushes several times a second.
    pub index_volume: Volume,
    pub published: view::Reader,
    pub journal: Arc<Journal>,
    pub allocator: Arc<Allocator>,
    pub backlog: Arc<Backlog>,
    pub workers: Arc<Workers>,
}

pub struct Compactor {
    tools: Tools,
    reindexer: reindex::Reindexer,
    purge_wish: purge::Wish,
    /// A sorted file has been finished.
    compacted: Signal,
}

impl Compactor {
    pub fn new(tools: Tools) -> Self {
        let (reindexer, purge_wish, compacted) = Default::default();
        Self { tools, reindexer, purge_wish, compacted }
    }

    /// No slice is under way until the result is dropped.
    pub async fn pause(&self) -> tokio::sync::RwLockWriteGuard<'_, ()> {
        self.reindexer.compactions.write().await
    }

    /// Waits until a purge has begun, durably, or has turned out to have nothing to do.
    pub async fn purge(&self) {
        self.purge_wish.make().await;
    }
}
