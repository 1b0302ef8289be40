//! Under load the leader *spreads* the locks on keys: standbys grant them, each for its stripes of the inode numbers.
//!
//! The map of who grants what is only in the leader's memory, and is never mended. On any trouble the leader takes all
//! the locks back. To the nodes, either change is like a failover, and it is safe for the same reasons:
//!
//! - A server grants nothing under a map until every node has declared its locks there, or is fenced.
//! - A node closes all its old connections before it declares. So a server that hasn't heard that its map is over has
//!   no node left to mislead by the time that its successors grant anything.
//! - A lock server has a copy of the published state, which lags. What a node says takes effect only once the copy has
//!   the node's last commit, and a fenced node's locks go only once the copy has the fence. So, as at the leader, a
//!   range that nobody holds exclusively has no change that the server doesn't know of.
//! - A lock server gets no batch after its map is over. So it never hears of inode numbers that were given under a later
//!   one, and those can be granted at once.
//!
//! This file decides when, and `dealing` who, among those that `survey` finds within every node's reach.
//! `feeding` and `offering` are the two ends of the conversation between the leader and a
//! standby, and `lock_server` serves the nodes.

mod dealing;
mod feeding;
mod lock_server;
mod offering;
mod survey;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, select_all};
use parking_lot::Mutex;
use shoal_env::{Env, FrameReader, Instant, Mark, Outbox};
use shoal_format::limits::INODE_GROUP;
use shoal_format::spread::{LockMap, Round};
use shoal_format::status::LockServerStatus;
use shoal_format::{Incarnation, Settings};
use tokio::sync::mpsc;
use tracing::{info, warn};

use self::feeding::Standby;
pub use self::lock_server::{LockServer, serve};
pub use self::offering::offer;
use crate::backlog::Backlog;
use crate::election::Heartbeat;
use crate::locks::Locks;
use crate::members::Members;
use crate::view;
use crate::workers::{Role, Workers};

/// The load must last for so many seconds in a row. Moving the locks stops them all for a moment.
const BUSY_SECONDS: u32 = 3;

/// Where they were spread a moment ago, or a new leader finds the load there, for so many heartbeats.
const BUSY_HEARTBEATS: u32 = 2;

/// The locks stay spread for this long after the last second that had half that load.
const LINGER: Duration = Duration::from_secs(300);

/// After trouble we keep the locks for a lease, and for twice as long each time that it soon comes again.
const MOST_LEASES_KEPT: u32 = 64;

/// A standby that comes later is worth a new map. But one that keeps coming and going must not keep the locks moving, so
/// it isn't for this many leases after it was last tried, or four times as many if it didn't get ready then.
const LEASES_BETWEEN_TRIES: u32 = 16;

/// Every node is sent the list.
const MOST_SINGLES: usize = 4096;

/// So many new busy directories are worth a new map, if their server has half as many requests again as its share. But no more
/// often than a standby is tried.
const STRAYS: usize = 8;

pub struct Spreader {
    pub env: Env,
    pub settings: Settings,
    pub heartbeat: Arc<Heartbeat>,
    pub published: view::Reader,
    pub backlog: Arc<Backlog>,
    pub locks: Arc<Locks>,
    pub members: Arc<Members>,
    pub workers: Arc<Workers>,
    /// The standbys that are waiting to be needed, by address. Any may have died since.
    pub offers: Mutex<BTreeMap<String, (FrameReader, Outbox)>>,
    pub survey: survey::Survey,
}

/// Those that this process has had, tallies included.
fn requests(env: &Env) -> u64 {
    env.marks().get(Mark::LockRequest) + env.marks().get(Mark::Tally)
}

/// What keeps the locks from moving all the time.
#[derive(Default)]
struct Restraint {
    next_tries: BTreeMap<String, Instant>,
    next_deal: Instant,
}

impl Spreader {
    pub fn offer(&self, address: String, reader: FrameReader, outbox: Outbox) {
        self.offers.lock().insert(address, (reader, outbox));
    }

    /// It never returns.
    pub async fn run(self: Arc<Self>) -> shoal_disk::Result<()> {
        let Self { env, settings, .. } = &*self;
        if settings.leader_locks_per_s >= Settings::NEVER {
            return std::future::pending().await;
        }
        let (mut leases_kept, mut restraint) = (1, Restraint::default());
        let mut expects_load = self.published.read().state.accounts.open_nodes().next().is_some();
        if expects_load && settings.leader_locks_per_s > 0 {
            // Every standby has noticed us by then. A map without some would soon be replaced.
            env.sleep(settings.leader_timeout).await;
        }
        loop {
            self.wait_for_load(expects_load).await;
            let began = env.now();
            let ended = self.spread(&mut restraint).await;
            expects_load = ended.is_ok();
            self.workers.assign(Role::Locking, Vec::new);
            if let Err(why) = ended {
                warn!(event = "lock_server_failed", "the leader grants all locks for a while: {why}");
                if env.now() - began > settings.lease * MOST_LEASES_KEPT {
                    leases_kept = 1;
                }
                env.sleep(settings.lease * leases_kept).await;
                leases_kept = MOST_LEASES_KEPT.min(2 * leases_kept);
            }
        }
    }

    async fn wait_for_load(&self, is_expected: bool) {
        let Self { env, settings, .. } = self;
        let (began, most) = (env.now(), settings.leader_locks_per_s);
        let (mut busy, mut has_lasted) = (0, most == 0);
        while !has_lasted || self.choose(&[]).is_empty() || !self.is_calm() {
            let is_eager = most == 0 || is_expected && env.now() - began < 3 * settings.lease;
            let (step, steps) = if is_eager {
                (settings.heartbeat, BUSY_HEARTBEATS)
            } else {
                (Duration::from_secs(1), BUSY_SECONDS)
            };
            let before = requests(env);
            env.sleep(step).await;
            busy =
                if (requests(env) - before) as f64 > most as f64 * step.as_secs_f64() { busy + 1 } else { 0 };
            has_lasted = most == 0 || busy >= steps;
        }
    }

    /// The standbys for a new map, out of the `present` lock servers and those on offer.
    fn choose(&self, present: &[String]) -> Vec<String> {
        let mut all = BTreeSet::from_iter(self.offers.lock().keys().chain(present).cloned());
        if self.settings.leader_locks_per_s == 0 {
            return Vec::from_iter(all);
        }
        let (standbys, searching) = (all.len(), self.workers.in_role(Role::Searching));
        all.retain(|address| !searching.contains(address));
        // Searches may begin at any time.
        let free = all.len().min(standbys.saturating_sub(1));
        all.into_iter().take(dealing::lock_servers_among(free)).collect()
    }

    /// The nodes that haven't been heard lately.
    fn silent(&self) -> Vec<Incarnation> {
        let (roster, now) = (self.members.roster.lock(), self.env.now());
        let silent =
            roster.seats.iter().filter(|(_, seat)| now - seat.last_heard > self.settings.longest_silence());
        silent.map(|(who, _)| *who).collect()
    }

    /// Moving the locks waits for every node. One that is paused would hold all the others up, and then be fenced.
    /// So would one that loses packets, for longer.
    fn is_calm(&self) -> bool {
        self.silent().is_empty()
            && self.members.links.lock().lossy().is_empty()
            && self.members.roster.lock().have_all_declared()
            && !self.members.notices.has_stand_ins()
    }

    /// One map, from its beginning to its end.
    async fn spread(&self, restraint: &mut Restraint) -> Result<(), String> {
        let Self { env, settings, members, .. } = self;
        let (after, next_tries) =
            (|leases: u32| env.now() + settings.lease * leases, &mut restraint.next_tries);
        let offered = Vec::from_iter(self.offers.lock().keys().cloned());
        let Some(unreached) = self.unreached(offered).await else { return Ok(()) };
        for (address, who) in &unreached {
            warn!(
                event = "standby_unreached",
                address,
                incarnation = who.0,
                "a node can't reach a standby, which gets no locks"
            );
            env.mark(Mark::StandbyUnreached);
            // It offers itself again if it is alive.
            self.offers.lock().remove(address);
            next_tries.insert(address.clone(), after(4 * LEASES_BETWEEN_TRIES));
        }
        let chosen = self.choose(&[]);
        if chosen.is_empty() && !unreached.is_empty() {
            env.sleep(settings.lease).await;
            return Ok(());
        }
        let offers = BTreeMap::from_iter(self.offers.lock().extract_if(.., |it, _| chosen.contains(it)));
        self.workers.assign(Role::Locking, || chosen);
        next_tries.retain(|_, next| *next > env.now());
        next_tries.extend(offers.keys().map(|address| (address.clone(), after(4 * LEASES_BETWEEN_TRIES))));
        let preparing = offers
            .into_iter()
            .map(|(address, ends)| env.timeout(settings.lease, Standby::prepare(self, address, ends)));
        let standbys =
            Vec::from_iter(join_all(Vec::from_iter(preparing)).await.into_iter().flatten().flatten());
        next_tries.extend(standbys.iter().map(|it| (it.address.clone(), after(LEASES_BETWEEN_TRIES))));
        if standbys.is_empty() || !self.is_calm() {
            return Ok(());
        }

        let servers = Vec::from_iter(standbys.iter().map(|standby| standby.address.clone()));
        let stripe = settings.lock_stripe.min(1 << 40).next_multiple_of(INODE_GROUP);
        let mut map = LockMap { id: env.random(), stripe, servers, singles: Vec::new() };
        map.singles =
            dealing::deal(&map, self.locks.busy_directories(MOST_SINGLES), &self.locks.demand.counts());
        env.marks().add(Mark::DirectorySingledOut, map.singles.len() as u64);
        let (mut known, mut feeds) = (Vec::new(), Vec::new());
        for (place, standby) in standbys.into_iter().enumerate() {
            let (questions, asked) = mpsc::unbounded_channel();
            let status =
                LockServerStatus { address: standby.address.clone(), recovering: true, ..Default::default() };
            known.push((questions, Round { status, ..Round::default() }));
            feeds.push(Box::pin(standby.feed(self, &map, place, asked)));
        }
        info!(event = "locks_spread", servers = ?map.servers, "standbys grant the locks");
        env.mark(Mark::LocksSpread);
        members.lock_servers.replace(known);
        members.move_locks(Some(map.clone()));
        let ended = tokio::select! {
            biased;
            (why, ..) = select_all(feeds) => Err(why),
            why = members.lock_servers.complaint() => Err(why),
            () = self.outlived(&map, restraint) => Ok(()),
        };
        // The feeds have been dropped, and no batch is sent from here on.
        members.move_locks(None);
        members.lock_servers.replace(Vec::new());
        info!(event = "locks_taken_back", "the leader grants the locks");
        env.mark(Mark::LocksTakenBack);
        // Until these servers have offered themselves again, or the next map would have only the newcomer.
        let (end, are_back) = (env.now() + 2 * settings.leader_timeout, || {
            map.servers.iter().all(|it| self.offers.lock().contains_key(it))
        });
        while ended.is_ok() && env.now() < end && !are_back() {
            env.sleep(settings.heartbeat / 4).await;
        }
        ended
    }

    /// Returns when the load is over or has become lopsided, or there is another standby to be had.
    async fn outlived(&self, map: &LockMap, restraint: &mut Restraint) {
        let Restraint { next_tries, next_deal } = restraint;
        let Self { env, settings, members, .. } = self;
        let (mut busy_at, mut before) = (env.now(), members.lock_servers.rounds());
        let mut lopsided_seconds = 0;
        loop {
            env.sleep(Duration::from_secs(1)).await;
            let rounds = members.lock_servers.rounds();
            let load =
                |(now, before): (&Round, &Round)| now.status.requests.saturating_sub(before.status.requests);
            let loads = Vec::from_iter(rounds.iter().zip(&before).map(load));
            let all = loads.iter().copied().fold(0, u64::saturating_add);
            let is_busy = all >= settings.leader_locks_per_s.div_ceil(2);
            if is_busy {
                busy_at = env.now();
            }
            let share = all / loads.len() as u64;
            let is_overworked = |(round, load): (&Round, &u64)| {
                round.strays >= STRAYS && *load > share.saturating_add(share / 2)
            };
            let is_lopsided = is_busy && rounds.iter().zip(&loads).any(is_overworked);
            (lopsided_seconds, before) = (if is_lopsided { lopsided_seconds + 1 } else { 0 }, rounds);

            let is_due = |address: &String| next_tries.get(address).is_none_or(|next| env.now() > *next);
            let chosen = self.choose(&map.servers);
            let must_deal = lopsided_seconds >= BUSY_SECONDS && env.now() >= *next_deal;
            let could_be_better = chosen.len() > map.servers.len()
                && chosen.iter().any(|it| !map.servers.contains(it) && is_due(it))
                || must_deal;
            if (could_be_better || env.now() - busy_at > LINGER) && self.is_calm() {
                if must_deal {
                    *next_deal = env.now() + settings.lease * LEASES_BETWEEN_TRIES;
                }
                return;
            }
        }
    }
}
