//! The leader's end of the standbys that [follow](super::following) it: when they are needed, and who searches where.
//!
//! While searches and commits are few the standbys rest, and hold nothing in memory. A leader that takes
//! many commits has queues on its link, which a search there would meet at each of its calls and reads.
//!
//! Only as many standbys answer as the rate needs. Each of those reads every new chunk, and is spared merges, whose bursts
//! would fill its link.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join;
use parking_lot::Mutex;
use shoal_env::{FrameReader, Instant, Lane, Outbox, Signal};
use shoal_format::follow::{CatchUp, Changes, Proposal, Update};
use shoal_format::{CommitNo, Incarnation};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::directories::Noted;
use super::{Role, Searches};
use crate::view::Subscription;
use crate::workers::{self, Workers};

/// The standbys go on for this long after the last second that had too many searches.
const LINGER: Duration = Duration::from_secs(60);

/// The calls that the leader works on at once: on its own, and while it has standbys and is busy. Searches that fall back on it
/// all together must not take the cores and the link that commits, locks and its heartbeat need.
const CALLS: u32 = 48;
const STAND_IN_CALLS: u32 = 3;

pub struct Followers {
    calls: Semaphore,
    workers: Arc<Workers>,
    demand: Mutex<Demand>,
    /// By connection.
    connected: Mutex<BTreeMap<u64, Standby>>,
    changed: Signal,
}

#[derive(Clone, PartialEq)]
struct Standby {
    address: String,
    has_state: bool,
    /// It has just answered searches for an earlier leader. Any other would take a minute to read what it has in memory.
    is_warm: bool,
}

#[derive(Default)]
struct Demand {
    second_ends: Instant,
    searches: u64,
    is_high_until: Instant,
    /// How many standbys are to answer, and until when it stays so many though fewer would do.
    wanted: usize,
    wanted_until: Instant,
    /// As the second began, and whether there have been many in it or in the one before.
    last_commit: CommitNo,
    is_busy: bool,
}

impl Followers {
    pub fn new(workers: Arc<Workers>) -> Self {
        let (demand, connected, changed) = Default::default();
        Self { calls: Semaphore::new(CALLS as usize), workers, demand, connected, changed }
    }

    /// Counts searches, whoever answered them.
    pub fn count(&self, Searches { env, settings, published, .. }: &Searches, searches: u64) {
        let last_commit = published.read().state.accounts.last_commit;
        let (now, mut demand) = (env.now(), self.demand.lock());
        if now >= demand.second_ends {
            let commits =
                last_commit.0.saturating_sub(std::mem::replace(&mut demand.last_commit, last_commit).0);
            demand.is_busy = commits >= settings.leader_commits_per_s
                && demand.second_ends != Instant::default()
                && now < demand.second_ends + Duration::from_secs(1);
            (demand.second_ends, demand.searches) = (now + Duration::from_secs(1), 0);
        }
        demand.is_busy |= last_commit.0.saturating_sub(demand.last_commit.0) >= settings.leader_commits_per_s;
        demand.searches = demand.searches.saturating_add(searches);
        let mut wanted = 0;
        if demand.searches >= settings.leader_searches_per_s || demand.is_busy && searches > 0 {
            demand.is_high_until = now + LINGER;
            wanted = demand
                .searches
                .checked_div(settings.leader_searches_per_s)
                .map_or(usize::MAX, |full| (full as usize).saturating_add(1));
        }
        if wanted >= demand.wanted || now >= demand.wanted_until {
            let wanted = wanted.max((now < demand.is_high_until).into());
            demand.wanted_until = now + LINGER;
            if std::mem::replace(&mut demand.wanted, wanted) != wanted {
                drop(demand);
                self.note_change();
            }
        }
    }

    /// Waits until the leader may work on a search's call.
    pub async fn admit(&self) -> Option<SemaphorePermit<'_>> {
        let share = if self.chosen().is_empty() { 1 } else { CALLS / STAND_IN_CALLS };
        self.calls.acquire_many(share).await.ok()
    }

    /// Those that are to answer, each with whether it has the state.
    fn chosen(&self) -> Vec<(String, bool)> {
        let wanted = self.demand.lock().wanted;
        let (mut all, locking) = (
            Vec::from_iter(self.connected.lock().values().cloned()),
            self.workers.in_role(workers::Role::Locking),
        );
        let searching = self.workers.in_role(workers::Role::Searching);
        let is_best = |it: &Standby| it.is_warm && !locking.contains(&it.address);
        all.sort_by_key(|it| (!is_best(it), !searching.contains(&it.address), locking.contains(&it.address)));
        // It is chosen before any search comes, or it might be given locks.
        all.truncate(wanted.max(all.first().is_some_and(is_best).into()));
        all.into_iter().map(|it| (it.address, it.has_state)).collect()
    }

    fn has_spare(&self, chosen: &[(String, bool)]) -> bool {
        let is_spare =
            |it: &Standby| it.has_state && chosen.iter().all(|(address, _)| *address != it.address);
        self.connected.lock().values().any(is_spare)
    }

    fn note_change(&self) {
        self.workers.assign(workers::Role::Searching, || {
            self.chosen().into_iter().map(|(address, _)| address).collect()
        });
        self.changed.raise();
    }

    /// Waits until the standby whose turn this node is has the state. Were any that is ready taken, the first would get all.
    pub async fn ready_for(&self, who: Incarnation) -> String {
        self.changed.until(|| standby_for(who, &self.chosen())).await
    }
}

/// Which of the `chosen` is to answer `who`, if that one is ready.
pub fn standby_for(who: Incarnation, chosen: &[(String, bool)]) -> Option<String> {
    let (address, has_state) = &chosen[(who.0 as usize).checked_rem(chosen.len())?];
    has_state.then(|| address.clone())
}

/// A follower's entry, for as long as its connection lasts.
struct Entry<'a>(&'a Followers, u64);

impl Entry<'_> {
    fn set(&self, standby: Standby) {
        let before = self.0.connected.lock().insert(self.1, standby.clone());
        if before != Some(standby) {
            self.0.note_change();
        }
    }
}

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        self.0.connected.lock().remove(&self.1);
        self.0.note_change();
    }
}

/// Takes over a follower's connection that has been greeted.
pub async fn feed(
    searches: Arc<Searches>,
    address: String,
    reader: FrameReader,
    outbox: Outbox,
    writing: impl Future<Output = io::Result<()>> + Send + 'static,
) -> io::Result<()> {
    let (env, place) = (searches.env.clone(), searches.threads.take_turn());
    env.start(Lane::Search(place), try_join(answer_all(searches, address, reader, outbox), writing))
        .await
        .map(drop)
}

async fn answer_all(
    searches: Arc<Searches>,
    address: String,
    mut reader: FrameReader,
    outbox: Outbox,
) -> io::Result<()> {
    let Searches { env, settings, role: Role::Leader(followers), .. } = &*searches else {
        unreachable!("only the leader greets a follower")
    };
    let (entry, mut copy) = (Entry(followers, env.random()), None::<Replica>);
    let send = |update: Update| {
        outbox.queue(&update);
        outbox.write_here();
    };
    loop {
        let is_chosen = followers.chosen().iter().any(|(chosen, _)| *chosen == address);
        let pushing = async {
            while let Some(replica) = copy.as_mut().filter(|_| is_chosen) {
                replica.unsent.extend(replica.batches.next().await);
                match replica.changes(&searches, followers, false) {
                    Some(changes) => send(changes),
                    None => copy = None,
                }
            }
            std::future::pending().await
        };
        let CatchUp { has_state, searches: count, has_pages_of } = tokio::select! {
            biased;
            question = env.timeout(settings.lease, reader.read()) => question??,
            never = pushing => never,
        };
        followers.count(&searches, count);
        let is_needed = env.now() < followers.demand.lock().is_high_until;
        let update = match copy.take().filter(|_| has_state) {
            None if is_needed && !has_state => Some(Replica::begin(&searches)),
            Some(mut copy) if is_needed => copy.changes(&searches, followers, true).map(|it| (copy, it)),
            _ => None,
        };
        let is_warm = has_pages_of.is_some_and(|term| term < searches.term);
        entry.set(Standby { address: address.clone(), has_state: has_state && update.is_some(), is_warm });
        let (kept, update) = update.unzip();
        copy = kept;
        send(update.unwrap_or(Update::Rest));
    }
}

/// What a follower that has the state has yet to be told.
struct Replica {
    unsent: Vec<Proposal>,
    batches: Subscription<Proposal>,
    directories: Subscription<Noted>,
}

impl Replica {
    fn begin(searches: &Searches) -> (Self, Update) {
        let (directories, directories_after) = searches.directories.subscribe();
        let published = searches.published.read();
        let (unsent, batches) = (published.proposed.clone().into(), published.proposals.subscribe());
        let (state, last_batch) =
            (Box::new(published.state.clone()), published.last_batch..published.journal_end);
        (
            Self { unsent, batches, directories },
            Update::Whole { term: searches.term, state, last_batch, directories_after },
        )
    }

    /// `None` if it has fallen too far behind.
    fn changes(&mut self, searches: &Searches, followers: &Followers, is_answer: bool) -> Option<Update> {
        // In this order, since a commit's changes to directories are noted before it is proposed, and that before it is published.
        let published = searches.published.read().journal_end;
        let batches = [std::mem::take(&mut self.unsent), self.batches.drain()?].concat();
        let directories = self.directories.drain()?;
        let chosen = followers.chosen();
        let has_spare = followers.has_spare(&chosen);
        Some(Update::Changes(Changes { directories, batches, published, is_answer, chosen, has_spare }))
    }
}
