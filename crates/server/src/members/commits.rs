//! Has every node commit, for an answer that must hold all that any of them has done.
//!
//! No node is fenced for that, and none is passed over in silence: the caller learns which are missing.

use std::sync::Arc;
use std::time::Duration;

use shoal_format::wire::Notice;
use shoal_format::{Incarnation, Ino};

use super::{Members, Posted};

/// The names of the nodes that may have changes, and haven't committed. There is at least one.
#[derive(Debug, Clone)]
pub struct Late {
    /// They have a lease, so it is likely a store that they wait for.
    slow: Vec<String>,
    silent: Vec<String>,
}

impl Late {
    pub fn are_all_silent(&self) -> bool {
        self.slow.is_empty()
    }
}

impl std::fmt::Display for Late {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self.slow.first() {
            Some(name) => {
                write!(f, "waiting for the node {name:?} to save its changes; a store may be down")?
            }
            None => write!(
                f,
                "waiting for the node {:?}, which is silent and may have unsynced changes",
                self.silent[0]
            )?,
        }
        match self.slow.len() + self.silent.len() {
            1 => write!(f, " (see `shoal status`)"),
            all => write!(f, " ({all} nodes are late; see `shoal status`)"),
        }
    }
}

impl Members {
    pub fn tell_all(self: &Arc<Self>, notice: Notice) -> Posted {
        self.with_roster(|roster| Posted::new(self, roster, Incarnation(0), Ino::VOLUME, notice))
    }

    /// `notice` is one that [asks for a commit](Notice::asks_for_commit).
    pub async fn have_all_commit(self: &Arc<Self>, notice: Notice, patience: Duration) -> Result<(), Late> {
        let missing = self.tell_all(notice).unanswered_after(patience).await;
        if missing.iter().all(Vec::is_empty) {
            return Ok(());
        }
        let all = &self.published.read().state.accounts.members;
        let name = |who: &Incarnation| all.get(who).map_or_else(|| who.to_string(), |it| it.name.clone());
        let [slow, silent] = missing.map(|some| some.iter().map(name).collect());
        Err(Late { slow, silent })
    }
}
