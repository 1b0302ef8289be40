//! Who holds which keys, and who waits. A plain state machine: calls come in, [`Action`]s go out.
//!
//! Invariants:
//! - Two holders never have the same key in modes that don't allow each other.
//! - The server believes that a holder has at least what the holder believes.
//! - Of two requests that overlap, the earlier is granted first. But opening a file doesn't wait
//!   behind a deletion, which may itself wait for a close for ever; and nobody waits behind
//!   a request that is *stuck* on a silent node, or one death would stall all who pass that way.
//! - Only a program's own need is ever stuck. A request with an optional one is declined instead.
//! - A call takes about [`STEPS`] at most, and one more piece of work, which may grow with the number of
//!   holders but not with that of locks or requests. A grant also replaces what its own holder had there.
//!
//! There is no deadlock, because all of a request's needs are in one inode and are granted together,
//! and an operation that waits keeps only locks on lower inodes from being recalled.

mod away;
#[cfg(test)]
mod bounds;
mod busy;
mod chores;
mod forfeits;
mod holds;
mod index;
mod queue;
#[cfg(test)]
mod tests;
mod waits;
mod writers;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shoal_env::Instant;
use shoal_format::key::range;
use shoal_format::lock::{Intent, Mode, Need, Recall, Release};
use shoal_format::{Ino, Key, KeyRange, Kind};
use tracing::trace;

use self::away::Away;
use self::chores::{Chore, Chores, Event};
use self::forfeits::Forfeits;
pub use self::forfeits::Taken;
pub use self::holds::Holder;
use self::holds::Holds;
use self::queue::{Asked, Place, Queue, Request};
pub use self::waits::Waiting;
use self::writers::Writers;
use super::STEPS;

/// The ranges that one chore deals with.
const BATCH: usize = 64;

#[derive(Debug, PartialEq, Eq)]
pub enum Action {
    Grant {
        to: Holder,
        id: u64,
        serial: u64,
        ranges: Vec<(KeyRange, Mode)>,
    },
    Recall {
        from: Holder,
        recall: Recall,
    },
    /// The request, whose first need begins at `first`, will get no grant.
    Decline {
        to: Holder,
        id: u64,
        first: Key,
    },
    /// A joint lock on this directory is being taken from a silent node.
    StampTaken(Ino),
    /// Only to be counted.
    BecameBusy,
}

pub struct Table {
    holds: Holds,
    queue: Queue,
    chores: Chores,
    /// Directories that nodes have queued for, and until when they count as busy.
    busy: BTreeMap<Ino, Instant>,
    busy_time: Duration,
    writers: Writers,
    /// Holders that may well be dead.
    silent: BTreeSet<Holder>,
    away: Away,
    forfeits: Forfeits,
    /// As of the last tick. It is the time for chores.
    now: Instant,
    /// Some node has yet to say what it holds.
    recovering: bool,
    /// [`STEPS`], except in tests.
    allowance: u64,
    actions: Vec<Action>,
}

/// What stands between a request and its grant.
enum Obstacle {
    Request(Place),
    Holds(BTreeSet<Asked>),
}

/// Whether one who holds a range may keep it shared, when it is recalled for a grant in `wanted`.
fn keeps_shared(held: Mode, wanted: Mode) -> bool {
    wanted == Mode::Shared && held == Mode::Exclusive
}

impl Table {
    pub fn new(busy_time: Duration, recovering: bool) -> Self {
        let (holds, queue, chores, busy, silent, away, now, actions) = Default::default();
        let (writers, allowance) = (Writers::new(busy_time), STEPS);
        Self {
            holds,
            queue,
            chores,
            busy,
            busy_time,
            writers,
            silent,
            away,
            forfeits: Forfeits::default(),
            now,
            recovering,
            allowance,
            actions,
        }
    }

    /// What must be sent, in this order.
    pub fn take_actions(&mut self) -> Vec<Action> {
        self.actions.iter().for_each(|action| trace!(?action));
        std::mem::take(&mut self.actions)
    }

    pub fn silent(&self) -> &BTreeSet<Holder> {
        &self.silent
    }

    /// Whether it has any lock under which it could have changed something.
    pub fn may_write(&self, holder: Holder) -> bool {
        [Mode::Joint, Mode::Exclusive].into_iter().any(|mode| self.holds.has(holder, &range::all(), mode))
    }

    pub fn is_recovering(&self) -> bool {
        self.recovering
    }

    /// How many ranges are held, and how many requests wait.
    pub fn counts(&self) -> (usize, usize) {
        (self.holds.len(), self.queue.len())
    }

    /// All the work done so far.
    fn steps(&self) -> u64 {
        self.holds.steps() + self.queue.steps() + self.chores.done
    }

    pub fn holders_of(&self, key: &Key) -> BTreeSet<Holder> {
        self.holds.all_holders(&key.only())
    }

    /// Whether it is certain that no node has an uncommitted change in `keys`.
    pub fn is_settled(&self, keys: &KeyRange) -> bool {
        !self.recovering && self.holds.holders(keys, Mode::Exclusive).is_empty()
    }

    /// Whether `holder` has `key` in a mode that serves for `intent`.
    pub fn serves(&self, holder: Holder, key: &Key, intent: Intent) -> bool {
        let (keys, modes) = (key.only(), [Mode::Shared, Mode::Joint, Mode::Exclusive]);
        modes.into_iter().any(|mode| intent.is_met_by(mode) && self.holds.has(holder, &keys, mode))
    }

    /// Visits some of the parts of `keys` that a node may be changing. Gives the part that is left to look at.
    pub fn visit_exclusive(&self, keys: &KeyRange, visit: impl FnMut(KeyRange)) -> Option<KeyRange> {
        self.holds.visit_exclusive(keys, visit)
    }

    /// The holders that somebody is waiting for.
    pub fn awaited(&self) -> BTreeSet<Holder> {
        self.queue.awaited().collect()
    }

    /// A new connection, which holds nothing yet.
    pub fn enter(&mut self) -> Holder {
        self.holds.enter()
    }

    /// Notes that `holder` has the first few of `locks`, and gives the rest. `None` if one of them is
    /// in the way of a holder that `is_rival` picks.
    pub fn declare<'a>(
        &mut self,
        holder: Holder,
        mut locks: &'a [(KeyRange, Mode)],
        is_rival: impl Fn(Holder) -> bool,
        now: Instant,
    ) -> Option<&'a [(KeyRange, Mode)]> {
        let limit = self.steps() + self.allowance;
        while self.steps() < limit
            && let Some((keys, mode)) = locks.split_off_first()
        {
            let is_rival = |(other, _): (Holder, Mode)| other != holder && is_rival(other);
            if keys.is_empty() || self.holds.blockers(holder, keys, *mode).into_iter().any(is_rival) {
                return None;
            }
            self.holds.give(holder, 0, keys, *mode);
            if *mode == Mode::Joint {
                self.busy.insert(keys.start.ino, now + self.busy_time);
            }
        }
        Some(locks)
    }

    /// These holders hold and await nothing any more.
    pub fn depart(&mut self, holders: &[Holder]) {
        if !holders.is_empty() {
            self.sweep();
            for holder in holders {
                self.holds.depart(*holder);
                self.forfeits.forget(*holder);
                self.chores.push(Chore::Clear(*holder));
            }
            self.work();
        }
    }

    pub fn begin_recovery(&mut self) {
        self.recovering = true;
    }

    pub fn end_recovery(&mut self) {
        if std::mem::take(&mut self.recovering) {
            self.sweep();
            self.work();
        }
    }

    /// Grants keys that were never used, and gives the grant's serial. `None` if anyone has them.
    pub fn grant_fresh(&mut self, holder: Holder, keys: &KeyRange) -> Option<u64> {
        if !self.holds.is_vacant(keys) {
            return None;
        }
        let serial = self.holds.next_serial(holder);
        self.holds.give(holder, serial, keys, Mode::Exclusive);
        Some(serial)
    }

    /// `needs` are not empty, and all within one inode.
    pub fn acquire(&mut self, holder: Holder, id: u64, needs: Vec<Need>, now: Instant) {
        trace!(?holder, id, ?needs, "acquire");
        let request = Request { holder, id, needs, since: now };
        self.note_crowd(&request);
        if self.recovering {
            self.queue.push(request);
        } else if self.must_decline(&request) {
            self.decline(request);
        } else {
            let is_stuck = self.is_stuck(&request);
            match self.obstacle(self.queue.places().end, &request, is_stuck) {
                // Most requests never join the queue.
                None => self.grant(request),
                Some(obstacle) => {
                    let place = self.queue.push(request);
                    self.wait(place, obstacle, is_stuck);
                }
            }
        }
        self.work();
    }

    /// Grants `need`, which wasn't asked for, if that is in nobody's way.
    pub fn offer(&mut self, holder: Holder, id: u64, need: Need) -> bool {
        let is_free = !self.recovering
            && !self.queue.wants(&range::whole(need.range.start.ino))
            && !self.holds.has_any(holder, &need.range.start.only())
            && !self.is_kept(holder, &need)
            && self.holds.blockers(holder, &need.range, self.mode_for(holder, &need)).is_empty();
        if is_free {
            self.grant(Request { holder, id, needs: vec![need], since: self.now });
            self.work();
        }
        is_free
    }

    pub fn release(&mut self, holder: Holder, releases: impl IntoIterator<Item = Release>) {
        for release in releases {
            trace!(?holder, ?release);
            self.chores.push(Chore::Release(holder, release));
        }
        self.work();
    }

    /// Grants a request that waits, or notes what it waits for now. It is always safe to call.
    fn examine(&mut self, place: Place) {
        let Some(request) = self.queue.get(place) else { return };
        let is_live = self.holds.is_live(request.holder);
        let is_declined = self.must_decline(request);
        if is_live && !is_declined {
            if self.recovering {
                return;
            }
            let is_stuck = self.is_stuck(request);
            if let Some(obstacle) = self.obstacle(place, request, is_stuck) {
                return self.wait(place, obstacle, is_stuck);
            }
        }
        let (request, followers) = self.queue.remove(place);
        match (is_live, is_declined) {
            (true, true) => self.decline(request),
            (true, false) => self.grant(request),
            (false, _) => {}
        }
        self.chores.wake(followers);
    }

    /// The recalls that the request needs to have answered.
    fn blockers(&self, request: &Request) -> impl Iterator<Item = Asked> {
        request.needs.iter().enumerate().flat_map(|(i, need)| {
            let mode = self.mode_for(request.holder, need);
            let asked =
                move |(holder, held)| Asked { holder, need: i, keep_shared: keeps_shared(held, mode) };
            self.holds.blockers(request.holder, &need.range, mode).into_iter().map(asked)
        })
    }

    fn is_stuck(&self, request: &Request) -> bool {
        !self.silent.is_empty() && self.blockers(request).any(|asked| self.silent.contains(&asked.holder))
    }

    fn must_decline(&self, request: &Request) -> bool {
        let is_silent = |holder| {
            (self.silent.contains(&holder) || self.forfeits.is_taking_from(holder))
                && !self.forfeits.is_for_good(holder)
        };
        request.needs.iter().any(|need| need.is_optional.0)
            && self
                .blockers(request)
                .any(|asked| request.needs[asked.need].is_optional.0 && is_silent(asked.holder))
    }

    fn decline(&mut self, Request { holder, id, needs, .. }: Request) {
        self.actions.push(Action::Decline { to: holder, id, first: needs[0].range.start.clone() });
    }

    fn obstacle(&self, place: Place, request: &Request, is_stuck: bool) -> Option<Obstacle> {
        if let Some(ahead) = self.queue.ahead_of(place, request, is_stuck) {
            return Some(Obstacle::Request(ahead));
        }
        let mut blockers = BTreeSet::new();
        blockers.extend(self.blockers(request));
        let is_kept = || request.needs.iter().any(|need| self.is_kept(request.holder, need));
        (!blockers.is_empty() || is_kept()).then_some(Obstacle::Holds(blockers))
    }

    /// Whether it would let `holder` free a file that a node which is away may have open.
    fn is_kept(&self, holder: Holder, need: &Need) -> bool {
        self.away.bars(&need.range) && self.mode_for(holder, need) == Mode::Exclusive
    }

    /// A holder may have a lock for each name in a directory, and one recall does for them all.
    fn wait(&mut self, place: Place, obstacle: Obstacle, is_stuck: bool) {
        let passers = self.queue.set_stuck(place, is_stuck);
        self.chores.wake(passers);
        match obstacle {
            Obstacle::Request(ahead) => self.queue.follow(place, ahead),
            Obstacle::Holds(blockers) => {
                // These may have been asked already, before they began to forfeit.
                let is_forfeited = |asked: &Asked| self.forfeits.is_taking_from(asked.holder);
                let mut due = Vec::from_iter(blockers.iter().copied().filter(is_forfeited));
                due.extend(self.queue.ask(place, blockers).into_iter().filter(|asked| !is_forfeited(asked)));
                for Asked { holder, need, keep_shared } in due {
                    let need = &self.queue.get(place).expect("it is waiting").needs[need];
                    let recall = Recall { range: need.range.clone(), wish: need.wish.clone(), keep_shared };
                    self.recall(holder, recall);
                }
            }
        }
    }

    /// Whoever looks at a file, or at a name in a busy directory, that nobody else wants is the
    /// likeliest to change it next. Granting that at once saves a round trip.
    fn is_likely_to_write(&self, need: &Need) -> bool {
        let Key { ino, kind, .. } = need.range.start;
        let keys = match kind {
            Kind::Entry if self.busy.contains_key(&ino) && range::is_single(&need.range) => &need.range,
            Kind::Inode if need.wish == range::whole(ino) => &need.wish,
            _ => return false,
        };
        self.holds.is_vacant(keys) && !self.queue.wants(keys) && !self.away.bars(&need.range)
    }

    /// The request is not in the queue, and nothing is in its way.
    fn grant(&mut self, Request { holder, id, needs, .. }: Request) {
        let serial = self.holds.next_serial(holder);
        let mut ranges = Vec::with_capacity(needs.len());
        for need in &needs {
            let mut mode = self.mode_for(holder, need);
            if mode == Mode::Shared && needs.len() == 1 && self.is_likely_to_write(need) {
                mode = Mode::Exclusive;
            }
            let mut keys = need.range.clone();
            if mode != Mode::Joint && need.wish != need.range {
                // What is only wished for must not get in the way of what is needed.
                keys = need.wish.clone();
                needs.iter().for_each(|other| index::avoid(&mut keys, &need.range, &other.range));
                self.queue.narrow(&need.range, &mut keys);
                self.holds.narrow(holder, &need.range, &mut keys, mode);
                if mode == Mode::Exclusive {
                    self.away.narrow(&need.range, &mut keys);
                }
            }
            self.holds.give(holder, serial, &keys, mode);
            if self.queue.has_recalled(&keys) {
                self.chores.push(Chore::Tell(keys.clone(), Event::Granted(holder)));
            }
            ranges.push((keys, mode));
        }
        self.actions.push(Action::Grant { to: holder, id, serial, ranges });
    }
}
