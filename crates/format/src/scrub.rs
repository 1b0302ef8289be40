//! How far the leader's scrub has come. It is the state of the feature [`SCRUB`](crate::features::SCRUB).

use serde::{Deserialize, Serialize};

use crate::status::FileSector;
use crate::{CommitNo, Ino, Key, Timestamp};

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scrub {
    pub pass: Option<Pass>,
    /// When the last whole pass began and ended. A new volume counts as having had one.
    pub last: Option<(Timestamp, Timestamp)>,
    pub passes: u64,
    /// One sector of each file whose data doesn't read right. Shards have their own lists of damage.
    pub damaged: Vec<FileSector>,
}

/// One reading of the volume. It leaves out what is newer than itself, or it might never end.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    pub began: Timestamp,
    pub next_ino: Ino,
    pub last_commit: CommitNo,
    pub cursor: Cursor,
    pub bytes_read: u64,
}

/// What is read next.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cursor {
    /// The sorted file that has this commit, or else the next, from this position.
    Index(CommitNo, Vec<u8>),
    /// The items from this key, and their files' data.
    Items(Key),
}
