//! What an operation can lack.

use std::ops::Range;

use shoal_env::Instant;
use shoal_format::cold::Chunk;
use shoal_format::lock::Intent;
use shoal_format::quota::Subject;
use shoal_format::status::FileSector;
use shoal_format::wire::News;
use shoal_format::{Ino, KeyRange};
use shoal_tree::Reach;

use crate::Error;
use crate::kernel_cache::size::unannounced::Untold;
use crate::meters::Cause;
use crate::space::Shortfall;
use crate::state::State;

/// Why an operation didn't run to its end.
pub enum Stop {
    Failed(Error),
    Missed(Box<Miss>),
}

pub enum Miss {
    Lease,
    /// All within one inode.
    Locks(Vec<(KeyRange, Intent)>),
    Items(KeyRange, Reach),
    Sector(FileSector),
    /// Of a released file. They never change, so no lock is kept for them.
    Chunks(Vec<Chunk>),
    Space(Shortfall),
    Inodes,
    /// The open set is full, or the backlog is at its hard limit.
    Room,
    Pace(Instant),
    Untold(Untold),
    /// One of these seems to be used up, or is in doubt. Other nodes may have changes that decide it.
    Quota(Vec<Subject>),
    /// Other nodes may have bytes to merge among these.
    Watchers(Ino, Range<u64>),
    /// Other nodes may have changes beneath these directories, which must be committed first.
    Barrier(Vec<Ino>),
    /// What could spare it a commit: see [`Bearing::lacking`](crate::search::Bearing::lacking).
    Surroundings(Vec<Ino>),
}

pub type Step<T> = std::result::Result<T, Stop>;

impl<E: Into<Error>> From<E> for Stop {
    fn from(error: E) -> Self {
        Stop::Failed(error.into())
    }
}

impl Miss {
    pub fn stop<T>(self) -> Step<T> {
        Err(Stop::Missed(Box::new(self)))
    }

    pub(super) fn cause(&self, state: &State) -> Cause {
        match self {
            Miss::Lease => Cause::Lease,
            Miss::Locks(_) | Miss::Untold(_) | Miss::Watchers(..) | Miss::Barrier(_) => Cause::Lock,
            Miss::Items(..) | Miss::Sector(_) | Miss::Chunks(_) | Miss::Surroundings(_) => Cause::Read,
            Miss::Space(_) | Miss::Inodes | Miss::Quota(_) => Cause::Space,
            Miss::Room if state.news.pressure < News::STOP => Cause::Commit,
            Miss::Room | Miss::Pace(_) => Cause::Backlog,
        }
    }
}
