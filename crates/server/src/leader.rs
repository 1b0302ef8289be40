//! One server's time as the leader: it starts the parts, joins them to one another, and stops them. No part uses it.
//!
//! Mutexes nest only in this order: the roster, the peers, the locks or the lock servers, the view, and then the allocator or the backlog.

use std::pin::pin;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{OptionFuture, select, select_all, try_join_all};
use shoal_disk::recover::{HeadStart, Recovered, recover_from};
use shoal_disk::witness::Witness;
use shoal_disk::{Access, Error, Result, Volume, Written};
use shoal_env::{Env, Lane, Listener, Mark, Task};
use shoal_format::limits::FORMAT_VERSION;
use shoal_format::record::Record;
use shoal_format::superblock::Superblock;
use shoal_format::{ExtentSet, Settings, Term};
use tracing::{info, warn};

use crate::backlog::{Backlog, TIERS};
use crate::compact::{self, Compactor};
use crate::damaged_data::DamagedData;
use crate::duty::Duty;
use crate::election::Heartbeat;
use crate::events::{Events, Troubles};
use crate::journal::checkpoint::{self, Checkpointer};
use crate::journal::{self, Journal, Notes};
use crate::keys::{self, KeyKeeper};
use crate::locks::{self, Locks};
use crate::members::{self, Members};
use crate::merge::{self, Merger};
use crate::pace::Holds;
use crate::probes::Probes;
use crate::scrub::Scrubber;
use crate::search::{SearchThreads, Searches};
use crate::sessions::{self, Parts};
use crate::snapshots::Snapshotter;
use crate::space::{self, Allocator, DiskAdder, Settler};
use crate::spread::Spreader;
use crate::status::Reporter;
use crate::totals::Accountant;
use crate::upgrade::Upgrader;
use crate::upgrade::rolling::Peers;
use crate::view::Publisher;
use crate::watchdog;
use crate::workers::hiring::Hiring;
use crate::workers::{Links, Workers};

/// A leader that has read the state, and has yet to serve.
pub struct Leader {
    parts: Arc<Parts>,
    writer: journal::Writer,
    superblock: Superblock,
    /// A copy of the checkpoint is damaged or wasn't read, it has an earlier format, or the last leader left one unfinished.
    rewrite_checkpoint: bool,
    beating: Task<Result<()>>,
}

/// How a leader's time ends, other than by being fenced.
pub enum Ending {
    Stopped,
    SteppedAside,
}

impl Leader {
    /// Loads the state, once `term` is every founder's.
    pub async fn take_over(
        env: &Env,
        settings: &Settings,
        holds: &Holds,
        observer: &Volume,
        term: Term,
        address: &str,
        head_start: Option<HeadStart>,
    ) -> Result<Self> {
        // Any lease from an earlier leader was asked for before this moment.
        let took_lead = env.now();
        let volume = observer.reopen(Access::Leader(term), settings.server_cache_bytes).await?;
        let heartbeat = Arc::new(Heartbeat::default());
        let beating = env.start(Lane::Prompt, {
            let (heartbeat, env, volume, interval) =
                (heartbeat.clone(), env.clone(), volume.clone(), settings.heartbeat / 2);
            async move { heartbeat.run(&env, &volume, interval).await }
        });

        // Our predecessor's last batch may be only in a disk's cache. We are about to read it and
        // act on it, so it must not vanish afterwards.
        try_join_all(volume.disks().map(|disk| disk.flush())).await?;
        space::take_added_disks(&volume, term, address).await?;
        let (reading, access) = (volume.clone(), Access::Leader(term));
        let recovering = env.start(Lane::Bulk, async move {
            let recovered = recover_from(&reading, head_start).await;
            if let Err(Error::CutShort(end, _)) = recovered {
                // The disk then closes, and so can be claimed.
                reading.arbiter().take_journal(Written::new(reading.id(), term, end)).await?;
            }
            recovered
        });
        let (beside, links) =
            (|| volume.open_all_beside(access), Links::open(env, &volume, access, settings));
        let threads = SearchThreads::open(env, &volume, access, settings);
        let (recovered, journal_volume, prompt_volume, index_volume, links, threads) =
            futures::try_join!(recovering, beside(), beside(), beside(), links, threads)?;
        let Recovered {
            superblock,
            format,
            state,
            journal_end,
            bad_copies,
            repairs,
            relabellings,
            notes,
            had_head_start,
        } = recovered;
        if !volume.arbiter().take_journal(Written::new(volume.id(), term, journal_end)).await? {
            return Err(Error::CutShort(journal_end, observer.arbiter().copy()));
        }
        for copy in &bad_copies {
            warn!("{copy} is damaged; repairing it from its twin");
        }
        try_join_all(repairs.into_iter().map(|(addr, bytes)| volume.write(addr, bytes))).await?;
        volume.flush().await?;
        // One at a time, so that a crash leaves each disk a whole label.
        for (addr, label) in relabellings {
            volume.write(addr, label).await?;
            volume.flush().await?;
        }
        // We are about to act on the last batch and on our term, so no copy of a disk that lacks them may pass.
        let notes = Arc::new(Notes::new(&volume, notes.serials));
        notes.write(journal_end).await?;

        let (members, took) = (state.accounts.open_nodes().count(), env.now() - took_lead);
        info!(
            event = "leading",
            term = term.0,
            last_commit = state.accounts.last_commit.0,
            members,
            had_head_start,
            ?took,
            "leading"
        );
        env.mark(Mark::TookLead);
        env.marks().add(Mark::HeadStart, had_head_start.into());
        let rewrite_checkpoint = had_head_start
            || format < FORMAT_VERSION
            || !bad_copies.is_empty()
            || state.accounts.checkpointing;
        keys::heed(env, &state);
        let recovering = state.accounts.open_nodes().next().is_some();
        let journal = Arc::new(Journal::new(&volume, state.clone(), superblock.journal, journal_end));
        let allocator = Arc::new(Allocator::new(env, journal.clone(), &state, settings, holds));
        space::measure_hosts(&allocator, &volume).await;
        let publisher = Publisher::new(state, journal_end, env.now());
        let published = publisher.reader();
        let backlog = Arc::new(Backlog::new(
            env,
            settings,
            holds,
            volume.arbiter().clone(),
            published.clone(),
            allocator.clone(),
        ));
        let locks = Locks::new(
            env,
            settings,
            published.clone(),
            [volume.clone(), prompt_volume.clone()],
            None,
            recovering,
        );
        let (locks, events) = (Arc::new(locks), Arc::new(Events::new(env)));
        let workers = Arc::new(Workers::new(env, settings, address));
        let hiring = Arc::new(Hiring {
            volume: volume.clone(),
            journal: journal.clone(),
            notes: notes.clone(),
            allocator: allocator.clone(),
            workers: workers.clone(),
        });
        let merger = Arc::new(Merger::new(merge::Tools {
            env: env.clone(),
            settings: settings.clone(),
            links,
            published: published.clone(),
            journal: journal.clone(),
            allocator: allocator.clone(),
            workers: workers.clone(),
        }));
        let compactor = Arc::new(Compactor::new(compact::Tools {
            env: env.clone(),
            settings: settings.clone(),
            volume: volume.clone(),
            published: published.clone(),
            journal: journal.clone(),
            allocator: allocator.clone(),
            backlog: backlog.clone(),
            workers: workers.clone(),
            index_volume,
        }));
        let tools = members::Tools {
            env: env.clone(),
            settings: settings.clone(),
            volume: volume.clone(),
            published: published.clone(),
            journal: journal.clone(),
            locks: locks.clone(),
            events: events.clone(),
        };
        let members = Arc::new(Members::new(tools, took_lead));
        let disk_adder = Arc::new(DiskAdder {
            env: env.clone(),
            settings: settings.clone(),
            volume: volume.clone(),
            heartbeat: heartbeat.clone(),
            published: published.clone(),
            journal: journal.clone(),
            notes: notes.clone(),
            allocator: allocator.clone(),
            term,
            address: address.to_owned(),
            offers: Default::default(),
        });
        let damaged = published.read().state.features.scrub().unwrap_or_default().damaged;
        let scrubber = Arc::new(Scrubber {
            env: env.clone(),
            settings: settings.clone(),
            volume: volume.clone(),
            published: published.clone(),
            journal: journal.clone(),
            backlog: backlog.clone(),
            merger: merger.clone(),
            compactor: compactor.clone(),
            allocator: allocator.clone(),
            damaged_data: Arc::new(DamagedData::new(env, volume.clone(), locks.clone(), damaged)),
            progress: Default::default(),
        });
        let remover = Arc::new(crate::removal::Remover {
            env: env.clone(),
            settings: settings.clone(),
            volume: volume.clone(),
            published: published.clone(),
            journal: journal.clone(),
            allocator: allocator.clone(),
            disk_adder: disk_adder.clone(),
            merger: merger.clone(),
            compactor: compactor.clone(),
            workers: workers.clone(),
            spans: backlog.spans_to_move.clone(),
            counted: Default::default(),
            trouble: Default::default(),
        });
        let reporter = Arc::new(Reporter {
            remover,
            lead: env.random().max(1),
            env: env.clone(),
            settings: settings.clone(),
            prompt_volume: prompt_volume.clone(),
            published: published.clone(),
            backlog: backlog.clone(),
            locks: locks.clone(),
            members: members.clone(),
            merger: merger.clone(),
            term,
            address: address.to_owned(),
            events,
            probes: Probes::new(env, volume.clone(), settings.heartbeat),
            damaged_data: scrubber.damaged_data.clone(),
            scrubber,
            workers: workers.clone(),
            peers: Arc::new(Peers::new(env, settings, address, &volume, published.clone())),
        });
        let keys = Arc::new(KeyKeeper {
            env: env.clone(),
            settings: settings.clone(),
            volume: volume.clone(),
            published: published.clone(),
            journal: journal.clone(),
            peers: reporter.peers.clone(),
        });
        let searches = Searches::for_leader(env, settings, term, threads, published.clone(), workers.clone());
        let spreader = Arc::new(Spreader {
            workers,
            env: env.clone(),
            settings: settings.clone(),
            heartbeat: heartbeat.clone(),
            published: published.clone(),
            backlog: backlog.clone(),
            locks: locks.clone(),
            members: members.clone(),
            offers: Default::default(),
            survey: Default::default(),
        });
        let snapshotter = Arc::new(Snapshotter {
            env: env.clone(),
            settings: settings.clone(),
            heartbeat: heartbeat.clone(),
            published: published.clone(),
            journal: journal.clone(),
            allocator: allocator.clone(),
            members: members.clone(),
            holds: Default::default(),
            pausing: Default::default(),
        });
        let accountant = Arc::new(Accountant {
            env: env.clone(),
            settings: settings.clone(),
            volume: volume.clone(),
            heartbeat: heartbeat.clone(),
            published: published.clone(),
            journal: journal.clone(),
            allocator: allocator.clone(),
            members: members.clone(),
            backlog: backlog.clone(),
            rounds: Default::default(),
            counting: Default::default(),
            next_handover: Default::default(),
        });
        let writer = journal::Writer {
            env: env.clone(),
            journal: journal.clone(),
            notes: notes.clone(),
            term,
            volume: journal_volume,
            publisher,
        };
        let generation = crate::sessions::Generation::new(env, &published.read().state);
        let parts = Arc::new(Parts {
            generation,
            env: env.clone(),
            settings: settings.clone(),
            volume,
            term,
            heartbeat,
            published,
            journal,
            notes,
            allocator,
            disk_adder,
            backlog,
            locks,
            members,
            hiring,
            merger,
            compactor,
            reporter,
            keys,
            searches,
            snapshotter,
            accountant,
            spreader,
            turn_to_declare: Default::default(),
            turn_to_repair: Default::default(),
        });
        Ok(Self { parts, writer, superblock, rewrite_checkpoint, beating })
    }

    pub fn reporter(&self) -> &Arc<Reporter> {
        &self.parts.reporter
    }

    /// Serves until `stop`, or until this server may lead no longer. Nothing of it runs afterwards.
    pub async fn lead(
        self,
        listener: &mut dyn Listener,
        leading: &Arc<Duty<Members>>,
        witness: Option<Witness>,
        stepped_aside: Option<Term>,
        stop: impl Future<Output = ()>,
    ) -> Result<Ending> {
        let Self { parts, writer, superblock, rewrite_checkpoint, beating } = self;
        let Parts {
            env,
            settings,
            volume,
            published,
            journal,
            notes,
            allocator,
            locks,
            members,
            merger,
            compactor,
            ..
        } = &*parts;
        let on_published = {
            let parts = parts.clone();
            move |records: &[Record], runs: &[ExtentSet]| {
                parts.backlog.observe();
                parts
                    .allocator
                    .lay_to_rest(records.iter().filter_map(Record::freed).chain(runs), parts.env.now());
                parts.allocator.observe(records);
                parts.members.observe(records);
            }
        };
        let checkpointer = Checkpointer {
            env: env.clone(),
            settings: settings.clone(),
            volume: volume.clone(),
            published: published.clone(),
            journal: journal.clone(),
            notes: notes.clone(),
        };
        let settler = Settler {
            env: env.clone(),
            settings: settings.clone(),
            volume: volume.clone(),
            published: published.clone(),
            allocator: allocator.clone(),
            notes: notes.clone(),
        };
        let mut duties = vec![
            beating,
            env.start(Lane::Prompt, journal::write_batches(writer, witness, on_published)),
            env.start(
                Lane::Prompt,
                notes.clone().keep_up(env.clone(), settings.heartbeat, published.clone()),
            ),
            env.start(locks::LANE, members::reclaim(members.clone())),
            env.start(locks::LANE, members::keep_records(members.clone())),
            env.start(locks::LANE, locks.clone().run()),
            env.start(locks::LANE, members::find_wardens(members.clone())),
            env.start(locks::LANE, parts.spreader.clone().run()),
            env.start(Lane::Prompt, space::add_disks(parts.disk_adder.clone())),
            env.start(
                Lane::Bulk,
                checkpoint::keep_up(checkpointer, superblock, rewrite_checkpoint, allocator.clone()),
            ),
            env.start(Lane::Bulk, space::keep_snapshots(settler.clone())),
            env.start(Lane::Prompt, parts.snapshotter.clone().keep_schedule()),
            env.start(Lane::Prompt, parts.snapshotter.clone().keep_temporary()),
            env.start(Lane::Bulk, parts.accountant.clone().keep_exact()),
            env.start(Lane::Bulk, space::settle(settler)),
            env.start(Lane::Bulk, space::discard_rested(allocator.clone(), volume.clone())),
            env.start(Lane::Prompt, space::watch_hosts(allocator.clone(), volume.clone(), settings.clone())),
            env.start(
                Lane::Bulk,
                space::avoid_full_hosts(
                    allocator.clone(),
                    volume.clone(),
                    published.clone(),
                    settings.clone(),
                ),
            ),
            env.start(Lane::Bulk, merge::run(merger.clone())),
            env.start(Lane::Bulk, parts.reporter.scrubber.clone().run()),
            env.start(Lane::Bulk, parts.reporter.remover.clone().run()),
            env.start(Lane::Bulk, merge::try_again(merger.clone())),
            env.start(Lane::Bulk, parts.reporter.damaged_data.clone().recheck(settings.clone())),
            env.start(Lane::Prompt, parts.hiring.clone().close_former_helpers()),
            env.start(Lane::Bulk, compact::purge_when_due(compactor.clone())),
            env.start(Lane::Bulk, locks.clone().build_name_filters()),
            env.start(Lane::Prompt, parts.keys.clone().run()),
            env.start(Lane::Bulk, compact::rebuild_when_damaged(compactor.clone())),
        ];
        duties.extend(TIERS.map(|tier| env.start(Lane::Bulk, compact::run_lane(compactor.clone(), tier))));
        let mut troubles = Troubles::new(env, parts.backlog.clone());
        let (workers, told) = (parts.hiring.workers.clone(), members.clone());
        duties.push(env.start(locks::LANE, async move {
            match workers.follow_helpers(|all| told.note_standbys(all)).await {}
        }));
        let workers = parts.hiring.workers.clone();
        let servers = move || workers.count();
        let own_turn = stepped_aside.map(|then| parts.term.0.saturating_sub(then.0));
        let each_round = {
            let allocator = allocator.clone();
            move || {
                allocator.note_round();
                troubles.look();
            }
        };
        let watching = env.start(locks::LANE, members::watch(members.clone(), own_turn, servers, each_round));
        let leases = members.roster.lock().leases;
        let upgrader = Upgrader {
            env: env.clone(),
            settings: settings.clone(),
            volume: volume.clone(),
            published: published.clone(),
            journal: journal.clone(),
            allocator: allocator.clone(),
            long_items: parts.backlog.long_items.clone(),
        };
        let welcoming = async {
            let upgrading = upgrader.start().await?;
            leases.raise_bound(journal).await?;
            let sessions = shoal_env::serve(env, listener, |stream| {
                sessions::secure(parts.clone(), leading.clone(), stream)
            });
            let lowering = leases.lower_bound(env, journal);
            futures::try_join!(
                sessions.map(Ok),
                lowering,
                OptionFuture::from(upgrading).map(Option::transpose)
            )
            .map(|(never, ..)| never)
        };

        let mut serving = Box::pin(async {
            tokio::select! {
                biased;
                (failed, ..) = select_all(duties) => Err(failed.expect_err("duties end only by failing")),
                lost_most_nodes = watching => lost_most_nodes.map(|()| Ending::SteppedAside),
                () = watchdog::run(parts.clone()) => Ok(Ending::SteppedAside),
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
                journal.shorten().await;
                journal.close().await;
                notes.write_now(published).await
            };
            let _ = env.timeout(settings.lease, select(pin!(tidy), &mut serving)).await;
        }
        drop(serving);
        let _ = env.timeout(settings.leader_timeout, volume.arbiter().resign()).await;
        Ok(ending)
    }
}
