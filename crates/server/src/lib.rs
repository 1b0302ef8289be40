//! The server. Any number run; the disk decides which one leads.
//!
//! The leader handles pointers and does nothing per file. All that it must remember is on the disk, so any
//! one server is enough. A standby holds nothing that matters, but takes merges, compactions and, when they are many,
//! searches and locks off the leader's hands.
//!
//! Each part has its own state, and is handed the parts that it uses. It may use only those on the lines below its own:
//!
//! | Module | What it does |
//! |---|---|
//! | `leader`, `standby` | Start the parts, and stop them |
//! | `watchdog` | Ends a lead whose threads stand still |
//! | `sessions` | Connections, and their requests |
//! | `disks` | Its account of each disk |
//! | `status`, `search`, `spread`, `snapshots`, `totals` | The leader's account of itself; its part in searches; standbys that grant locks; makes and deletes snapshots; who has how much |
//! | `scrub`, `keys`, `removal` | Reads the whole volume, slowly, to find damage; lists and revokes the keys of machines; empties a disk |
//! | `members`, `merge`, `compact` | Fences silent nodes; merges runs into the main tree; compacts the tag index |
//! | `events`, `probes`, `damaged_data`, `workers` | The operator's log; whether disks answer; files that don't read right; who does a job, the leader or a helping server |
//! | `locks`, `backlog` | Hands out locks; says how hard writers must be held back |
//! | `upgrade` | Knows each process's release, and brings a volume of an earlier one up to date |
//! | `space` | Hands out space, takes it back, and adds disks |
//! | `mkfs` | Makes a volume |
//! | `journal` | Judges records, writes them, and checkpoints |
//! | `view`, `election`, `pace`, `duty`, `bulletin`, `spans_to_move` | What is durable; who leads; the timing of background work; what a standby is doing; how the quotas stand; what nodes are to move |

mod backlog;
mod bulletin;
mod compact;
mod damaged_data;
mod disks;
mod duty;
mod election;
mod events;
mod journal;
mod keys;
mod leader;
mod locks;
mod members;
mod merge;
mod mkfs;
mod pace;
mod probes;
mod removal;
mod repair;
mod scrub;
mod search;
mod sessions;
mod snapshots;
mod space;
mod spans_to_move;
mod spread;
mod standby;
mod status;
mod totals;
mod upgrade;
mod view;
mod watchdog;
mod workers;

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use shoal_disk::recover::refuse_old_disks;
use shoal_disk::witness::Witness;
use shoal_disk::{Access, Device, Error, Result, Volume};
use shoal_env::{Env, Listener, Mark, Signal};
use shoal_format::status::Status;
use shoal_format::{Settings, Term};
use tracing::{info, warn};

use crate::leader::{Ending, Leader};
pub use crate::mkfs::{mkfs, mkfs_for};
use crate::pace::Holds;
pub use crate::pace::Work;
use crate::status::Reporter;

/// A small cluster stays on one thread, and a large one is spread evenly over all.
const NODES_PER_THREAD: usize = 16;

#[derive(Clone)]
pub struct Server {
    env: Env,
    devices: Vec<Arc<dyn Device>>,
    settings: Settings,
    held: Holds,
    /// The term in which it leads, if it does.
    leading: Arc<(Mutex<Option<Term>>, Signal)>,
    reporter: Arc<Mutex<Weak<Reporter>>>,
    witness: Option<Witness>,
}

impl Server {
    pub fn new(env: &Env, devices: Vec<Arc<dyn Device>>, settings: Settings) -> Self {
        let (held, leading, reporter) = Default::default();
        Self { env: env.clone(), devices, settings, held, leading, reporter, witness: None }
    }

    /// Has `witness` note each batch of the journal before any node hears of it. It must have [joined](Witness::join).
    #[must_use]
    pub fn witnessed_by(self, witness: Witness) -> Self {
        Self { witness: Some(witness), ..self }
    }

    /// If it believes that it leads. It waits for no disk, and so has no traffic to tell of, and only earlier probes.
    pub fn status(&self) -> Option<Status> {
        let reporter = self.reporter.lock().upgrade()?;
        let leads = *self.leading.0.lock() == Some(reporter.term);
        leads.then(|| status::report(&reporter, Vec::new())).inspect(|_| reporter.probes.start())
    }

    /// Stops `work` after its present step, or lets it go on.
    pub fn hold(&self, work: Work, held: bool) {
        self.held.set(work, held);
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
            upgrade::alone::refuse_earlier_leader(&self.env, &self.settings, &observer, &address).await?;
            refuse_old_disks(&observer).await.map(|()| observer)
        };
        let observer = tokio::select! {
            biased;
            () = &mut stop => return Ok(()),
            opened = open => opened?,
        };
        let (watched, env) = (observer.clone(), self.env.clone());
        let _watching =
            self.env.start(shoal_env::Lane::Prompt, async move { watched.watch_removals(&env).await });
        let leading = Arc::<duty::Duty<_>>::default();
        let prober = election::Prober::new(&self.env, &self.settings);
        let mut candidate =
            election::Candidate { prober, stepped_aside: None, has_seen_led: false, failed_terms: 0 };
        let (mut patience, read_errors) =
            (std::time::Duration::ZERO, || self.env.marks().get(Mark::ReadError));
        loop {
            let earlier_read_errors = read_errors();
            let elected = async {
                self.env.sleep(patience).await;
                let followed = search::Followed::default();
                let replaced = tokio::sync::Notify::new();
                // Connections to a leader whose machine has gone would take a lease to fail.
                let serving = async {
                    loop {
                        tokio::select! {
                            biased;
                            () = replaced.notified() => {}
                            unfit = workers::helping::help(&self.env, &self.settings, &observer, &address) => break unfit,
                            never = standby::serve(&self.env, &self.settings, &observer, &address, &followed, &leading, &mut *listener) => match never {},
                        }
                    }
                };
                let mut winner = tokio::select! {
                    biased;
                    won = election::win(&self.env, &self.settings, &observer, &address, &mut candidate, || followed.fitness(), &replaced) => won?,
                    unfit = serving => return Err(unfit),
                };
                let term = winner.term;
                // Until we lead.
                candidate.failed_terms += 1;
                // We have stopped accepting by now. A standby's port would hang up on those who come for the new leader.
                winner.beating_through(election::take_other_disks(&observer, term, &address)).await?;
                self.env.mark(shoal_env::Mark::ElectionWon);
                let won = (term, &*address);
                upgrade::alone::listen_for_earlier_nodes(
                    &self.env,
                    &self.settings,
                    &observer,
                    won,
                    &mut *listener,
                )
                .await?;
                Leader::take_over(
                    &self.env,
                    &self.settings,
                    &self.held,
                    &observer,
                    term,
                    &address,
                    followed.take(),
                )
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
                Ok(leader) => {
                    (candidate.has_seen_led, candidate.failed_terms) = (true, 0);
                    *self.reporter.lock() = Arc::downgrade(leader.reporter());
                    leading.set(Some(leader.reporter().members.clone()));
                    leader
                        .lead(
                            &mut *listener,
                            &leading,
                            self.witness.clone(),
                            candidate.stepped_aside.map(|(term, _)| term),
                            &mut stop,
                        )
                        .await
                }
                Err(error) => Err(error),
            };
            let term = *self.leading.0.lock();
            leading.set(None);
            self.announce(None);
            patience = match ending {
                Ok(Ending::Stopped) => return Ok(()),
                // Long enough for any other server to get there first.
                Ok(Ending::SteppedAside) => {
                    candidate.stepped_aside = term.map(|term| (term, self.env.now()));
                    self.settings.leader_timeout
                }
                Err(Error::Fenced) => {
                    info!(event = "deposed", "another server has taken the lead; standing by");
                    self.settings.heartbeat
                }
                Err(error @ Error::Unreachable { .. }) => {
                    warn!(%error, "can't lead; standing by");
                    self.settings.heartbeat
                }
                // The store gives us the lead again only once our witness is back at work.
                Err(error @ Error::Notes(_)) => {
                    warn!(%error, "can't note what is acknowledged; standing by");
                    self.settings.leader_timeout
                }
                // What looks like damage may then be a loose cable. A server that has only just been started says
                // so to whoever started it, but one that has seen the volume work must be there when it does again.
                Err(error) if read_errors() > earlier_read_errors => {
                    let why = format!(
                        "a disk is failing reads, which may pass; look at its cables and its store's kernel log. \
                         Only if those sectors are gone for good: {error}"
                    );
                    if !candidate.has_seen_led {
                        return Err(Error::Volume(why));
                    }
                    warn!(event = "lead_retried", "can't lead, and will try again: {why}");
                    self.env.mark(Mark::LeadRetried);
                    self.settings.leader_timeout
                }
                Err(error) => return Err(error),
            };
        }
    }
}
