//! Nodes that give a busy directory's times without asking, since nobody else is changing it (`tallies`).
//!
//! While a directory has a *watcher*, every other holder's stamp is final, and is so in each new grant too. Whoever then tells
//! of a change, or asks to make one, waits until the watchers have been heard to stop. A node stops by itself when it loses
//! its connection or the lock, so none of this outlives a server.
//!
//! A *brief* watch is for one change, and the kernel's checks of permission before it: one round trip where there were three.
//! Its node is the only watcher, and is told to stop in the same message. All others wait for it meanwhile, so a directory
//! at which many did gets none for a while.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use shoal_env::Instant;
use shoal_format::Ino;
use shoal_format::lock::{Intent, Need};
use shoal_format::wire::{Ticket, ToNode};
use tokio::sync::oneshot;

use super::{Disconnected, Holder, Locks, State};

/// Time for a node that has had the watchers stopped to ask for its lock again.
const REST: Duration = Duration::from_millis(250);
/// A brief watch saves two round trips, and costs half of one for each request that waits for it.
const TOO_MANY_WAITING: usize = 4;
const LONGEST_CROWDED: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Watches(BTreeMap<Ino, Watched>);

#[derive(Default)]
struct Watched {
    watchers: BTreeSet<Holder>,
    /// Those that have been told to stop, each with that question's number.
    stopping: BTreeMap<Holder, u64>,
    /// Dropped once all have.
    waiting: Vec<oneshot::Sender<()>>,
    /// Shared with each [`Stopped`].
    changes: Arc<()>,
    rests_until: Instant,
    /// When the brief watch that is among `stopping` began.
    brief_since: Option<Instant>,
    crowded_until: Instant,
}

pub struct Stopped {
    all: oneshot::Receiver<()>,
    change: Arc<()>,
}

impl Stopped {
    /// No watch of the directory begins until the result is dropped.
    pub async fn wait(self) -> Arc<()> {
        let _ = self.all.await;
        self.change
    }
}

impl Watched {
    fn keep_stopping(&mut self, is_kept: impl FnMut(&Holder, &mut u64) -> bool) {
        self.stopping.retain(is_kept);
        if self.stopping.is_empty() {
            self.waiting.clear();
            self.brief_since = None;
        }
    }

    fn is_in_demand(&self, now: Instant) -> bool {
        !self.stopping.is_empty() || Arc::strong_count(&self.changes) > 1 || now < self.rests_until
    }
}

impl Watches {
    /// Whether another node would miss a change by `holder`.
    pub fn forbid(&self, holder: Holder, dir: Ino) -> bool {
        self.0
            .get(&dir)
            .is_some_and(|it| it.watchers.iter().chain(it.stopping.keys()).any(|other| *other != holder))
    }

    /// False if a change is waiting.
    pub fn begin(&mut self, holder: Holder, dir: Ino, now: Instant) -> bool {
        let watched = self.0.entry(dir).or_default();
        let may = !watched.is_in_demand(now);
        watched.watchers.extend(may.then_some(holder));
        may
    }

    /// False unless `holder` would be alone, and in few others' way.
    pub fn begin_briefly(&mut self, holder: Holder, ticket: Ticket, now: Instant) -> bool {
        let watched = self.0.entry(ticket.ino).or_default();
        let may = watched.watchers.is_empty() && !watched.is_in_demand(now) && watched.crowded_until <= now;
        if may {
            watched.stopping.insert(holder, ticket.number);
            watched.brief_since = Some(now);
        }
        may
    }

    /// So many `readers` have been waiting for it.
    pub fn note_answer(&mut self, holder: Holder, ticket: Ticket, readers: usize, now: Instant) {
        let is_asked = |watched: &&mut Watched| watched.stopping.get(&holder) == Some(&ticket.number);
        let Some(watched) = self.0.get_mut(&ticket.ino).filter(is_asked) else { return };
        let waiting = readers + watched.waiting.len();
        if let Some(since) = watched.brief_since.filter(|_| waiting >= TOO_MANY_WAITING) {
            watched.crowded_until = now + LONGEST_CROWDED.min((now - since).saturating_mul(waiting as u32));
        }
        watched.keep_stopping(|other, _| *other != holder);
    }

    /// These have lost their connections or their leases.
    pub fn forget(&mut self, holders: &[Holder]) {
        for watched in self.0.values_mut() {
            holders.iter().for_each(|holder| _ = watched.watchers.remove(holder));
            watched.keep_stopping(|holder, _| !holders.contains(holder));
        }
    }

    /// Forgets those that have let the lock go.
    pub fn tidy(&mut self, holds: impl Fn(Holder, Ino) -> bool, now: Instant) {
        self.0.retain(|dir, watched| {
            watched.watchers.retain(|holder| holds(*holder, *dir));
            !watched.watchers.is_empty() || watched.is_in_demand(now) || now < watched.crowded_until
        });
    }

    pub fn awaited(&self) -> impl Iterator<Item = Holder> {
        self.0
            .values()
            .filter(|watched| !watched.waiting.is_empty())
            .flat_map(|watched| watched.stopping.keys().copied())
    }
}

impl State {
    /// Comes before a change by `holder` may be seen. `None` if nobody would miss it.
    pub(super) fn stop_watchers(&mut self, holder: Holder, dir: Ino) -> Option<Stopped> {
        self.tallies.watches.forbid(holder, dir).then(|| self.stop_all_watchers(dir))
    }

    fn stop_all_watchers(&mut self, dir: Ino) -> Stopped {
        let ticket = Ticket { ino: dir, number: self.tallies.tick() };
        let (watched, (wake, all)) = (self.tallies.watches.0.entry(dir).or_default(), oneshot::channel());
        let (watchers, change) = (std::mem::take(&mut watched.watchers), watched.changes.clone());
        watched.stopping.extend(watchers.iter().map(|watcher| (*watcher, ticket.number)));
        watched.waiting.push(wake);
        watchers.into_iter().for_each(|watcher| self.send(watcher, ToNode::WatchEnded(ticket)));
        Stopped { all, change }
    }

    /// A silent node has lost its lock on `dir`, and with it any change there that has been counted.
    pub(super) fn forget_stamps(&mut self, dir: Ino) {
        self.tallies.retain(|other| other != dir);
        if self.tallies.watches.0.contains_key(&dir) {
            self.stop_all_watchers(dir);
        }
    }

    /// For when changes that they have counted may have been lost.
    pub(super) fn stop_every_watcher(&mut self) {
        Vec::from_iter(self.tallies.watches.0.keys().copied())
            .into_iter()
            .for_each(|dir| _ = self.stop_all_watchers(dir));
    }
}

impl Locks {
    /// The same for a node that tells of no changes, and asks for `needs`. It is to ask again afterwards.
    pub(super) fn stop_watchers_for(
        &self,
        holder: Holder,
        needs: &[Need],
    ) -> Result<Option<Stopped>, Disconnected> {
        let Some(need) = needs.iter().find(|need| need.intent == Intent::Stamp) else { return Ok(None) };
        let dir = need.range.start.ino;
        self.with_holder(holder, |state| {
            let stopped = state.stop_watchers(holder, dir)?;
            state.tallies.watches.0.get_mut(&dir)?.rests_until = self.env.now() + REST;
            Some(stopped)
        })
    }
}
