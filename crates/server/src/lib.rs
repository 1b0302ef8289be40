//! The server. Any number run; the disk decides which one leads.
//!
//! The leader handles pointers and does nothing per file. It orders commits (`journal`), hands out
//! locks (`locks`) and space (`space`), merges runs into the main tree (`merge`), compacts the tag
//! index (`compacting`) and fences nodes that have gone silent (`members`). All that it must
//! remember is on the disk, so any one server is enough. A standby holds nothing, but takes merges and
//! compactions off the leader's hands (`workers`).

mod adding;
mod backlog;
mod changes;
mod checkpoint;
mod compacting;
mod diary;
mod election;
mod journal;
mod leader;
mod leases;
mod locks;
mod members;
mod merge;
mod mkfs;
mod notes;
mod notices;
mod outages;
mod pace;
mod published;
mod purge;
mod reindex;
mod roster;
mod run_index;
mod session;
mod sketches;
mod slices;
mod snapshot;
mod space;
mod status;
mod workers;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use shoal_disk::recover::refuse_old_disks;
use shoal_disk::{Access, Device, Error, Result, Volume};
use shoal_env::{Env, Listener, Signal};
use shoal_format::status::Status;
use shoal_format::{Settings, Term};
use tracing::{info, warn};

use crate::leader::{Ending, Leader};
pub use crate::mkfs::{mkfs, mkfs_for};

/// One thread keeps up with so many at their busiest.
const NODES_PER_THREAD: usize = 64;

/// Background work that an operator or a test can hold back.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Work {
    Merging,
    Compacting,
}

/// Which [`Work`] is held back. Clones share it.
#[derive(Clone, Default)]
struct Holds(Arc<[AtomicBool; 2]>);

impl Holds {
    fn holds(&self, work: Work) -> bool {
        self.0[work as usize].load(Ordering::Relaxed)
    }
}

#[derive(Clone)]
pub struct Server {
    env: Env,
    devices: Vec<Arc<dyn Device>>,
    settings: Settings,
    held: Holds,
    /// The term in which it leads, if it does.
    leading: Arc<(Mutex<Option<Term>>, Signal)>,
    leader: Arc<Mutex<Weak<Leader>>>,
}

impl Server {
    pub fn new(env: &Env, devices: Vec<Arc<dyn Device>>, settings: Settings) -> Self {
        let (held, leading, leader) = Default::default();
        Self { env: env.clone(), devices, settings, held, leading, leader }
    }

    /// If it believes that it leads. It asks no disk, and so has no traffic to tell of.
    pub fn status(&self) -> Option<Status> {
        let leader = self.leader.lock().upgrade()?;
        let leads = *self.leading.0.lock() == Some(leader.term);
        leads.then(|| status::report(&leader, Vec::new()))
    }

    /// Stops `work` after its present step, or lets it go on.
    pub fn hold(&self, work: Work, held: bool) {
        self.held.0[work as usize].store(held, Ordering::Relaxed);
    }

    pub fn holds(&self, work: Work) -> bool {
        self.held.holds(work)
    }

    /// The term in which this server believes that it leads, once that differs from `known`.
    pub async fn next_term(&self, known: Option<Term>) -> Option<Term> {
        let (term, changed) = &*self.leading;
        changed.until(|| Some(*term.lock()).filter(|term| *term != known)).await
    }

    fn announce(&self, leading: Option<Term>) {
        let (term, changed) = &*self.leading;
        *term.lock() = leading;
        changed.raise();
    }

    /// Stands by, leads when it can, and stands by again when deposed, until `stop`.
    /// Nodes are told to find it at `address`.
    pub async fn run(
        &self,
        mut listener: Box<dyn Listener>,
        address: String,
        stop: impl Future<Output = ()>,
    ) -> Result<()> {
        // Nodes that share a thread recall one another's locks without waking a second.
        listener.group(NODES_PER_THREAD);
        let mut stop = std::pin::pin!(stop);
        let open = async {
            let observer = Volume::open(&self.devices, Access::Observer, 0).await?;
            refuse_old_disks(&observer).await.map(|()| observer)
        };
        let observer = tokio::select! {
            biased;
            () = &mut stop => return Ok(()),
            opened = open => opened?,
        };
        let mut patience = std::time::Duration::ZERO;
        loop {
            let elected = async {
                self.env.sleep(patience).await;
                let term = tokio::select! {
                    biased;
                    won = election::win(self, &observer, &address) => won?,
                    never = workers::helping::help(&self.env, &self.settings, &observer, &address) => match never {},
                };
                self.env.mark(shoal_env::Mark::ElectionWon);
                Leader::take_over(self, &observer, term, &address)
                    .await
                    .inspect(|_| self.announce(Some(term)))
            };
            let leader = tokio::select! {
                biased;
                () = &mut stop => None,
                leader = elected => Some(leader),
            };
            let Some(leader) = leader else {
                // Only a courtesy: without it, standbys take over a little later.
                let patience = self.settings.leader_timeout.min(self.settings.lease);
                let _ = self.env.timeout(patience, election::withdraw(&observer, &address)).await;
                return Ok(());
            };
            let ending = match leader {
                Ok(leader) => leader.lead(&mut *listener, &mut stop).await,
                Err(error) => Err(error),
            };
            self.announce(None);
            patience = match ending {
                Ok(Ending::Stopped) => return Ok(()),
                // Long enough for any other server to get there first.
                Ok(Ending::SteppedAside) => self.settings.leader_timeout,
                Err(Error::Fenced) => {
                    info!(event = "deposed", "another server has taken the lead; standing by");
                    self.settings.heartbeat
                }
                Err(error @ Error::Unreachable { .. }) => {
                    warn!(%error, "can't lead; standing by");
                    self.settings.heartbeat
                }
                Err(error) => return Err(error),
            };
        }
    }
}
