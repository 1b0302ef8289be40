//! One server's time as the leader: what its tasks share, how it starts and how it ends.
//!
//! The state is held twice. `journal` has the accounts as they will be once all that is queued is
//! written, and judges new records by them. `published` has what is durable, and is all that a node
//! is ever told: a root that a failover could take back would let a node drop runs that it still needs.
//!
//! Mutexes nest only in this order: `roster`, the locks', `published`, the treasury's.

use std::pin::pin;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{select, select_all, try_join_all};
use parking_lot::{Mutex, RwLock};
use shoal_disk::recover::{Recovered, recover_to_horizon};
use shoal_disk::{Access, Result, Volume};
use shoal_env::{Env, Lane, Listener, Mark, Signal, Task};
use shoal_format::superblock::Superblock;
use shoal_format::{Settings, Term};
use tracing::{info, warn};

use crate::adding::{self, Offers};
use crate::diary::Diary;
use crate::election::Pulse;
use crate::journal::Journal;
use crate::locks::{self, Locks};
use crate::merge::Merger;
use crate::notes::{self, Notes};
use crate::notices::Notices;
use crate::published::Published;
use crate::reindex::{self, Reindexer};
use crate::roster::Roster;
use crate::sketches::Sketches;
use crate::space::Treasury;
use crate::workers::hiring::Hiring;
use crate::workers::{Links, Workers};
use crate::{Server, checkpoint, compacting, members, merge, purge, session, space};

pub struct Leader {
    pub server: Server,
    pub env: Env,
    pub settings: Settings,
    pub volume: Volume,
    /// The same disks again, for the journal, whose writes must not queue behind a merge's.
    pub journal_volume: Volume,
    /// And again, for the reads that a node is waiting for.
    pub prompt_volume: Volume,
    /// And for compactions, which wait for each read, and flush several times a second.
    pub index_volume: Volume,
    pub term: Term,
    pub address: String,
    pub pulse: Arc<Pulse>,
    pub journal: Arc<Journal>,
    pub notes: Arc<Notes>,
    pub published: Arc<RwLock<Published>>,
    pub roster: Mutex<Roster>,
    pub locks: Arc<Locks>,
    pub notices: Notices,
    pub offers: Offers,
    pub treasury: Arc<Treasury>,
    pub workers: Arc<Workers>,
    pub hiring: Arc<Hiring>,
    pub merger: Arc<Merger>,
    pub reindexer: Reindexer,
    pub purge_wish: purge::Wish,
    pub sketches: Sketches,
    pub diary: Diary,
    /// A member has been closed.
    pub closed: Signal,
    /// A sorted file has been finished.
    pub compacted: Signal,
}

/// A leader that has read the state, and has yet to serve.
pub struct Elect {
    leader: Arc<Leader>,
    superblock: Superblock,
    /// A copy of the checkpoint is damaged, or the last leader left one unfinished.
    rewrite_checkpoint: bool,
    pulsing: Task<Result<()>>,
}

/// How a leader's time ends, other than by being fenced.
pub enum Ending {
    Stopped,
    SteppedAside,
}

impl Leader {
    /// Loads the state, once `term` is every founder's.
    pub async fn take_over(server: &Server, observer: &Volume, term: Term, address: &str) -> Result<Elect> {
        let Server { env, settings, .. } = server;
        // Any lease from an earlier leader was asked for before this moment.
        let took_lead = env.now();
        let volume = observer.reopen(Access::Leader(term), settings.server_cache_bytes).await?;
        let pulse = Arc::new(Pulse::default());
        let pulsing = env.start(Lane::Prompt, {
            let (pulse, env, volume, interval) =
                (pulse.clone(), env.clone(), volume.clone(), settings.heartbeat / 2);
            async move { pulse.run(&env, &volume, interval).await }
        });

        // Our predecessor's last batch may be only in a disk's cache. We are about to read it and
        // act on it, so it must not vanish afterwards.
        try_join_all(volume.disks().map(|disk| disk.flush())).await?;
        adding::take_added_disks(&volume, term, address).await?;
        let (reading, access) = (volume.clone(), Access::Leader(term));
        let recovering = env.start(Lane::Bulk, async move { recover_to_horizon(&reading).await });
        let (beside, links) =
            (|| volume.open_all_beside(access), Links::open(env, &volume, access, settings));
        let (recovered, journal_volume, prompt_volume, index_volume, links) =
            futures::try_join!(recovering, beside(), beside(), beside(), links)?;
        let Recovered { superblock, state, journal_end, bad_copies, repairs, notes } = recovered;
        for copy in &bad_copies {
            warn!("{copy} is damaged; repairing it from its twin");
        }
        try_join_all(repairs.into_iter().map(|(addr, bytes)| volume.write(addr, bytes))).await?;
        volume.flush().await?;
        // We are about to act on the last batch and on our term, so no copy of a disk that lacks them may pass.
        let notes = Arc::new(Notes::new(&volume, notes.serials));
        notes.write(journal_end).await?;

        let (members, took) = (state.accounts.open_nodes().count(), env.now() - took_lead);
        info!(
            event = "leading",
            term = term.0,
            last_commit = state.accounts.last_commit.0,
            members,
            ?took,
            "leading"
        );
        env.mark(Mark::TookLead);
        let rewrite_checkpoint = !bad_copies.is_empty() || state.accounts.checkpointing;
        let roster = Mutex::new(Roster::new(&state.accounts, settings, took_lead));
        let recovering = state.accounts.open_nodes().next().is_some();
        let journal = Arc::new(Journal::new(&volume, state.clone(), superblock.journal, journal_end));
        let treasury = Arc::new(Treasury::new(env, journal.clone(), &state.accounts, settings));
        let published = Arc::new(RwLock::new(Published::new(state, journal_end, env.now())));
        let locks =
            Locks::new(env, settings, published.clone(), [volume.clone(), prompt_volume.clone()], recovering);
        let workers = Arc::new(Workers::new(env, settings, address));
        let hiring = Arc::new(Hiring {
            volume: volume.clone(),
            journal: journal.clone(),
            notes: notes.clone(),
            treasury: treasury.clone(),
            workers: workers.clone(),
        });
        let merger = Arc::new(Merger::new(merge::Tools {
            env: env.clone(),
            settings: settings.clone(),
            links,
            holds: server.held.clone(),
            published: published.clone(),
            journal: journal.clone(),
            treasury: treasury.clone(),
            workers: workers.clone(),
        }));
        let leader = Leader {
            server: server.clone(),
            env: env.clone(),
            settings: settings.clone(),
            term,
            address: address.to_owned(),
            pulse,
            journal,
            notes,
            roster,
            published,
            locks: Arc::new(locks),
            notices: Notices::default(),
            offers: Offers::default(),
            treasury,
            workers,
            hiring,
            merger,
            reindexer: Reindexer::default(),
            purge_wish: purge::Wish::default(),
            sketches: Sketches::default(),
            diary: Diary::new(env.now()),
            closed: Signal::default(),
            compacted: Signal::default(),
            journal_volume,
            prompt_volume,
            index_volume,
            volume,
        };
        leader.announce_closed();
        Ok(Elect { leader: Arc::new(leader), superblock, rewrite_checkpoint, pulsing })
    }
}

impl Elect {
    /// Serves until `stop`, or until this server may lead no longer. Nothing of it runs afterwards.
    pub async fn lead(self, listener: &mut dyn Listener, stop: impl Future<Output = ()>) -> Result<Ending> {
        let Elect { leader, superblock, rewrite_checkpoint, pulsing } = self;
        let env = &leader.env;
        *leader.server.leader.lock() = Arc::downgrade(&leader);
        let mut duties = vec![
            pulsing,
            env.start(Lane::Prompt, crate::journal::write_batches(leader.clone())),
            env.start(Lane::Prompt, notes::keep_up(leader.clone())),
            env.start(locks::LANE, members::reclaim(leader.clone())),
            env.start(locks::LANE, leader.locks.clone().run()),
            env.start(Lane::Prompt, adding::run(leader.clone())),
            env.start(Lane::Bulk, checkpoint::keep_up(leader.clone(), superblock, rewrite_checkpoint)),
            env.start(Lane::Bulk, space::settle(leader.clone())),
            env.start(Lane::Bulk, merge::run(leader.merger.clone())),
            env.start(Lane::Bulk, merge::try_again(leader.merger.clone())),
            env.start(Lane::Prompt, leader.hiring.clone().close_former_helpers()),
            env.start(Lane::Bulk, purge::run(leader.clone())),
            env.start(Lane::Bulk, leader.locks.clone().take_censuses()),
            env.start(Lane::Bulk, reindex::run(leader.clone())),
        ];
        duties.extend(
            compacting::TIERS.map(|tier| env.start(Lane::Bulk, compacting::run(leader.clone(), tier))),
        );
        let watching = env.start(locks::LANE, members::watch(leader.clone()));
        let leases = leader.roster.lock().leases;
        let welcoming = async {
            leases.raise_bound(&leader.journal).await?;
            let sessions = shoal_env::serve(env, listener, |stream| session::secure(leader.clone(), stream));
            let lowering = leases.lower_bound(env, &leader.journal);
            futures::try_join!(sessions.map(Ok), lowering).map(|(never, ())| never)
        };

        let mut serving = Box::pin(async {
            tokio::select! {
                biased;
                (failed, ..) = select_all(duties) => Err(failed.expect_err("duties end only by failing")),
                lost_most_nodes = watching => lost_most_nodes.map(|()| Ending::SteppedAside),
                Err(error) = welcoming => Err(error),
            }
        });
        let ending = tokio::select! {
            biased;
            () = stop => Ending::Stopped,
            ended = &mut serving => ended?,
        };
        // The rest is only a courtesy: without it, a standby takes over a little later.
        if let Ending::Stopped = ending {
            let tidy = async {
                leader.journal.shorten().await;
                leader.journal.close().await;
                notes::write_now(&leader).await
            };
            let _ = env.timeout(leader.settings.lease, select(pin!(tidy), &mut serving)).await;
        }
        drop(serving);
        let _ = env.timeout(leader.settings.leader_timeout, leader.volume.arbiter().resign()).await;
        Ok(ending)
    }
}
