//! The conversation in which a standby *follows* the leader's state, so that it can answer searches in its place.
//!
//! The standby sends a [`CatchUp`], the leader answers with an [`Update`], and so on in turn.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::journal::JournalPos;
use crate::record::Record;
use crate::state::State;
use crate::wire::DirectoryChanges;
use crate::{CommitNo, Term};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CatchUp {
    /// It has applied the last update, which was not [`Update::Rest`].
    pub has_state: bool,
    /// How many it has been asked since the last time.
    pub searches: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Update {
    /// The leader needs no help, or has lost track of this follower. Any state is to be dropped.
    Rest,
    Whole {
        term: Term,
        state: Box<State>,
        /// Updates will tell what the commits after this one do to directories.
        directories_after: CommitNo,
    },
    /// All that was durable when the leader got the question.
    Changes {
        /// To be applied first. Some may be of commits that are yet to come.
        directories: Vec<Arc<(CommitNo, DirectoryChanges)>>,
        batches: Vec<Arc<[Record]>>,
        /// Where in the journal the last batch of all is, whether or not it is among these.
        last_batch: Range<JournalPos>,
        /// The standbys that are to answer searches, and whether each is ready.
        chosen: Vec<(String, bool)>,
    },
}
