//! The conversation in which a standby *follows* the leader's state, so that it can answer searches in its place.
//!
//! The standby sends a [`CatchUp`], the leader answers with an [`Update`], and so on in turn. In between, a standby that
//! is to answer searches is sent each batch of the journal unasked, as the leader begins to write it.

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
    /// It has taken the last update, which was not [`Update::Rest`].
    pub has_state: bool,
    /// How many it has been asked since the last time.
    pub searches: u64,
    /// It answered searches in this term, and still has those pages in memory.
    pub has_pages_of: Option<Term>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Update {
    /// The leader needs no help, or has lost track of this follower. Any state is to be dropped.
    Rest,
    Whole {
        term: Term,
        state: Box<State>,
        /// Where in the journal the last batch that it holds is.
        last_batch: Range<JournalPos>,
        /// Updates will tell what the commits after this one do to directories.
        directories_after: CommitNo,
    },
    Changes(Changes),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Changes {
    /// To be applied first. Some may be of commits that are yet to come.
    pub directories: Vec<Arc<(CommitNo, DirectoryChanges)>>,
    pub batches: Vec<Proposal>,
    /// The batches up to here are durable, and are all that anybody has been told of.
    pub published: JournalPos,
    /// It was made after the leader had got the last question.
    pub is_answer: bool,
    /// The standbys that are to answer searches, and whether each is ready.
    pub chosen: Vec<(String, bool)>,
    /// Some other standby has the state too.
    pub has_spare: bool,
}

/// A batch of the journal that may not be durable yet, and may never be.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Proposal {
    pub place: Range<JournalPos>,
    pub records: Arc<[Record]>,
    /// The first store's, as the leader last knew it. That start of the store, or a later one, will be told of this batch.
    pub boot_id: u64,
}
