//! All that a node knows, under one mutex that is never held across a wait.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use shoal_disk::Volume;
use shoal_env::{Env, Instant, Mark, Signal};
use shoal_format::key::range;
use shoal_format::record::Run;
use shoal_format::shard::{MainTree, TreeUpdate};
use shoal_format::snapshot::Problem;
use shoal_format::wire::News;
use shoal_format::{CommitNo, Incarnation, Ino, KeyRange, Settings, Slot};
use tracing::error;

use crate::bypass::{Rings, Shut};
use crate::commit::Commits;
use crate::commit::pacing::Pacer;
use crate::file_locks::FileLocks;
use crate::file_locks::etxtbsy::Programs;
use crate::items::Items;
use crate::kernel_cache::Promises;
use crate::kernel_cache::notices::Notices;
use crate::kernel_cache::owners::Owners;
use crate::kernel_cache::size::Sizes;
use crate::kernel_cache::size::growth::Growth;
use crate::kernel_cache::size::own_kernel::OwnKernel;
use crate::kernel_cache::size::tails::Tails;
use crate::kernel_cache::size::unannounced::Onlookers;
use crate::locks::Locks;
use crate::maintenance::orphans::Orphans;
use crate::meters::{Meters, Troubles};
use crate::ops::{RecentWalks, SectorCache, Turns};
use crate::prefetch::batch::Listed;
use crate::prefetch::readahead::ReadAhead;
use crate::prefetch::tree_walk::Descent;
use crate::quotas::{Quotas, Relabeller};
use crate::session::link::Link;
use crate::snapshots::{Image, Snapshots};
use crate::space::Purse;
use crate::{Error, Result, search};

pub struct Core {
    pub env: Env,
    pub settings: Arc<Settings>,
    pub name: String,
    /// For reading. It outlives incarnations, and its reads don't queue behind a commit's writes.
    pub volume: Volume,
    pub search_connections: search::Connections,
    pub sectors: Arc<SectorCache>,
    pub ahead: ReadAhead,
    pub damaged_data: crate::maintenance::damaged_data::DamagedData,
    pub cold: OnceLock<Arc<crate::cold::Tier>>,
    /// If this is a view of a snapshot, what stands in for the leader.
    pub image: Option<Image>,
    pub state: parking_lot::Mutex<State>,
    pub signals: Arc<Signals>,
    pub ended: Arc<Signal>,
}

#[derive(Default)]
pub struct Signals {
    /// Something that operations wait for has changed: the lease, the news, space, or room to commit.
    pub progress: Signal,
    pub commit_wanted: Signal,
    pub orphans_wanted: Signal,
    pub removal_news: Signal,
    pub list_wanted: Signal,
    pub link_must_end: Signal,
    /// A recall is waiting for time to pass.
    pub alarm: Signal,
    /// Held by the one chore that may ask for space. There can be thousands, and a program's call must not be one among them.
    pub chores_turn: tokio::sync::Mutex<()>,
}

/// The incarnation that we are.
#[derive(Clone)]
pub struct Life {
    pub who: Incarnation,
    pub slot: Slot,
    /// For writing.
    pub volume: Volume,
    pub lease: Duration,
    pub heartbeat: Duration,
    pub max_commit: u64,
}

#[derive(Clone)]
pub enum Ending {
    Left,
    /// It was a view of a snapshot.
    Deleted,
    Failed(Error),
}

pub struct State {
    pub env: Env,
    pub settings: Arc<Settings>,
    pub signals: Arc<Signals>,
    pub core: Weak<Core>,
    ended: Arc<Signal>,

    pub life: Option<Life>,
    /// Locks, and so everything cached, can be trusted until then.
    pub lease_until: Instant,
    pub leaving: bool,
    /// It runs a [repair](crate::repair), and so reads and writes keys that are in quarantine.
    pub is_repairing: bool,
    /// See [`Node::fold_acls_into_modes`](crate::Node::fold_acls_into_modes).
    pub folds_acls: bool,
    /// Until every disk has answered we send no heartbeat, nor a hello, which would count as one.
    pub doubts_disks: bool,
    pub ending: Option<Ending>,
    pub link: Link,
    /// The latest that we have heard. Any later main tree serves for any lock, since nobody else
    /// commits into a range that we hold.
    pub main: MainTree,
    /// The rest of what we heard last. Its own `main` is only an update.
    pub news: News,

    pub locks: Locks,
    pub file_locks: FileLocks,
    pub programs: Programs,
    pub promises: Promises,
    pub listing: crate::kernel_cache::journalled::Listing,
    pub open_list: crate::maintenance::open_files::OpenList,
    pub loans: crate::kernel_cache::attr_timeouts::Loans,
    /// Rises whenever a directory may have got a new parent (`ops/ancestors.rs`).
    pub moves: u64,
    pub notices: Notices,
    pub sizes: Sizes,
    pub tails: Tails,
    pub growth: Growth,
    pub own_kernel: OwnKernel,
    pub onlookers: Onlookers,
    pub owners: Owners,
    pub watchers: crate::kernel_cache::direct_reads::Watchers,
    pub items: Items,
    pub commits: Commits,
    /// Our own runs that the main tree may not hold yet.
    pub own_runs: VecDeque<(CommitNo, Arc<Run>)>,
    pub purse: Purse,
    pub pacer: Pacer,
    pub rings: Rings,
    /// Inode numbers that are ours to use, in order.
    pub unused_inos: VecDeque<Range<Ino>>,
    /// How many handles each open file has here.
    pub opens: BTreeMap<Ino, u32>,
    pub recent_walks: RecentWalks,
    pub listed: Listed,
    pub descent: Descent,
    pub turns: Turns,
    pub orphans: Orphans,
    pub snapshots: Snapshots,
    pub generations: crate::session::generations::Heard,
    pub quotas: Quotas,
    pub relabeller: Relabeller,
    pub placings: crate::search::places::Placings,
    pub meters: Meters,
    pub troubles: Troubles,
}

impl Core {
    pub fn new(env: &Env, volume: Volume, name: &str, settings: Settings) -> Arc<Self> {
        let sectors = Arc::new(SectorCache::new(match settings.data_cache_bytes {
            0 => settings.node_cache_bytes / 2,
            bytes => bytes,
        }));
        Self::assemble(env, volume, name, Arc::new(settings), sectors, None)
    }

    pub fn assemble(
        env: &Env,
        volume: Volume,
        name: &str,
        settings: Arc<Settings>,
        sectors: Arc<SectorCache>,
        image: Option<Image>,
    ) -> Arc<Self> {
        let (signals, ended) = (Arc::<Signals>::default(), Arc::<Signal>::default());
        Arc::new_cyclic(|core| Self {
            state: parking_lot::Mutex::new(State {
                env: env.clone(),
                settings: settings.clone(),
                signals: signals.clone(),
                core: core.clone(),
                ended: ended.clone(),
                life: None,
                lease_until: Instant::default(),
                leaving: false,
                is_repairing: false,
                folds_acls: false,
                doubts_disks: false,
                ending: None,
                link: Link::default(),
                main: MainTree::default(),
                news: News::default(),
                locks: Locks::default(),
                file_locks: FileLocks::default(),
                programs: Programs::default(),
                promises: Promises::default(),
                listing: Default::default(),
                open_list: Default::default(),
                loans: Default::default(),
                moves: 0,
                notices: Notices::default(),
                sizes: Sizes::default(),
                tails: Tails::default(),
                growth: Growth::default(),
                own_kernel: OwnKernel::default(),
                onlookers: Onlookers::default(),
                owners: Owners::default(),
                watchers: Default::default(),
                items: Items::default(),
                commits: Commits::default(),
                own_runs: VecDeque::new(),
                purse: Purse::default(),
                pacer: Pacer::default(),
                rings: Rings::default(),
                unused_inos: VecDeque::new(),
                opens: BTreeMap::new(),
                recent_walks: RecentWalks::default(),
                listed: Listed::default(),
                descent: Descent::default(),
                turns: Turns::default(),
                orphans: Orphans::default(),
                snapshots: Snapshots::default(),
                generations: Default::default(),
                quotas: Quotas::default(),
                relabeller: Relabeller::default(),
                placings: Default::default(),
                meters: Meters::default(),
                troubles: Troubles::default(),
            }),
            env: env.clone(),
            name: name.to_owned(),
            ahead: ReadAhead::new(env, &volume, &sectors, settings.node_cache_bytes),
            sectors,
            search_connections: Default::default(),
            damaged_data: Default::default(),
            cold: OnceLock::new(),
            image,
            settings,
            volume,
            signals,
            ended,
        })
    }

    pub fn with<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        change(&mut self.state.lock())
    }

    /// Waits until `check` gives something, or the node ends.
    pub async fn wait<T>(&self, mut check: impl FnMut(&mut State) -> Option<T>) -> Result<T> {
        let checked = || self.with(|state| state.check_alive().map(|()| check(state)).transpose());
        self.signals.progress.until(checked).await
    }
}

impl State {
    pub fn has_lease(&self, now: Instant) -> bool {
        now < self.lease_until
    }

    /// The length of the leader's leases. Our own setting is only a guess, for until we have joined.
    pub fn lease(&self) -> Duration {
        self.life.as_ref().map_or(self.settings.lease, |life| life.lease)
    }

    /// The time between heartbeats. A lease must outlast several, and the leader must not take us for silent, whatever
    /// our own setting is.
    pub fn heartbeat_interval(&self) -> Duration {
        let expected = self.life.as_ref().map_or(Duration::MAX, |life| life.heartbeat);
        self.settings.heartbeat.min(expected).min(self.lease() / 8).max(Duration::from_millis(1))
    }

    /// For code that has seen a lease, or is handling a message.
    pub fn life(&self) -> &Life {
        self.life.as_ref().expect("there is no lease and no connection without an incarnation")
    }

    pub fn is(&self, who: Incarnation) -> bool {
        self.life.as_ref().is_some_and(|life| life.who == who)
    }

    pub fn check_alive(&self) -> Result<()> {
        match &self.ending {
            None => Ok(()),
            Some(Ending::Left) => Err(Error::Left),
            Some(Ending::Deleted) => Err(Problem::Deleted.into()),
            Some(Ending::Failed(error)) => Err(error.clone()),
        }
    }

    pub fn hear(&mut self, news: News) {
        self.adopt(&news.main);
        self.note_newest_snapshot(news.newest_snapshot);
        if let Some((life, written)) = self.life.as_ref().zip(news.written) {
            life.volume.arbiter().hear(written);
        }
        self.hear_of_quotas(&news.quotas);
        if news.removal.has_spans || news.removal.tombstones != self.news.removal.tombstones {
            self.signals.removal_news.raise();
        }
        self.news = news;
        self.signals.progress.raise();
    }

    pub fn adopt(&mut self, update: &TreeUpdate) {
        match self.main.updated(update) {
            Ok(Some(mut main)) => {
                if self.is_repairing {
                    crate::repair::lift_quarantine(&mut main);
                }
                let damaged = update.0.shards.iter().filter(|shard| !shard.is_healthy());
                let changed = damaged.flat_map(|shard| main.shard_of(&shard.keys.start).unreadable());
                changed.for_each(|keys| self.abandon(keys));
                while self.own_runs.pop_front_if(|(number, _)| *number <= main.floor).is_some() {}
                self.main = main;
            }
            Ok(None) => {}
            // Reading in an older tree would give old answers.
            Err(nonsense) => self.end(Ending::Failed(nonsense.into())),
        }
    }

    /// Damaged keys take no changes. With nothing cached those need a read first, which fails.
    fn abandon(&mut self, lost: &KeyRange) {
        let state = &mut *Shut::new(self);
        state.end_leases(lost);
        state.forget_blocked(lost);
        state.unused_inos.retain(|inos| !range::overlap(lost, &range::inodes(inos.clone())));
    }

    /// Forgets all that belonged to an incarnation that has been fenced with nothing to lose.
    pub fn forget_life(&mut self) {
        debug_assert!(!self.items.owes_changes());
        if !self.items.is_all_committed() {
            self.env.mark(Mark::ChoresDropped);
        }
        (self.items.open, self.items.frozen) = Default::default();
        let was = self.life.take().map(|life| life.who);
        self.lease_until = Instant::default();
        self.revoke_all();
        self.link.abandon_calls();
        self.locks.forget_all();
        self.owners = Owners::default();
        self.let_moves_go(&range::all());
        self.let_sizes_go(&range::inodes(Ino(0)..Ino(u64::MAX)), false);
        self.items.forget_all();
        self.own_runs.clear();
        self.unused_inos.clear();
        self.purse = Purse::default();
        self.commits.start_counting_anew();
        self.orphans.start_anew(was, self.opens.keys().copied().collect());
        self.signals.progress.raise();
    }

    /// From now on, every call fails.
    pub fn end(&mut self, ending: Ending) {
        if self.ending.is_some() {
            return;
        }
        if let Ending::Failed(error) = &ending {
            self.note_stall();
            error!(event = "node_failed", "{error}");
        }
        (self.ending, self.lease_until) = (Some(ending), Instant::default());
        self.end_leases(&range::all());
        self.revoke_all();
        self.link.abandon_calls();
        self.signals.progress.raise();
        self.ended.raise();
    }
}
