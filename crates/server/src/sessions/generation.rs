//! The [generation](shoal_format::generation) of the inodes that this leader gives out.

use shoal_env::Env;
use shoal_format::features::GENERATIONS;
use shoal_format::generation::Generations;
use shoal_format::record::{Record, Refusal};
use shoal_format::state::State;
use tokio::sync::OnceCell;

use crate::journal::Journal;

pub struct Generation {
    /// What every node is told as it connects.
    pub all: Generations,
    /// `None` if the volume lacked the feature when this leader began. Nodes that are connected couldn't hear of a new one.
    own: Option<u32>,
    enqueued: OnceCell<()>,
}

impl Generation {
    /// `state` is from before this leader's first grant.
    pub fn new(env: &Env, state: &State) -> Self {
        let own = state.features.has(GENERATIONS).then(|| env.random() as u32);
        let all = own.map(|own| state.generations().and(state.accounts.next_ino, own)).unwrap_or_default();
        Self { all, own, enqueued: OnceCell::new() }
    }

    /// For before each grant of inodes. A leader that makes none leaves no trace.
    pub async fn enqueue(&self, journal: &Journal) -> Result<(), Refusal> {
        let Some(own) = self.own else { return Ok(()) };
        let enqueuing = || async { journal.enqueue(Record::Generation(own), |_| ()).await.map(drop) };
        self.enqueued.get_or_try_init(enqueuing).await.copied()
    }
}
