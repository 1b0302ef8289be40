//! Who holds which keys, and who waits. A plain state machine: calls come in, [`Action`]s go out.
//!
//! Invariants:
//! - Two holders never have the same key in modes that don't allow each other.
//! - The server believes that a holder has at least what the holder believes.
//! - Of two requests that overlap, the earlier is granted first. But opening a file doesn't wait
//!   behind a deletion, which may itself wait for a close for ever; and nobody waits behind
//!   a request that is *stuck* on a silent node, or one death would stall all who pass that way.
//!
//! There is no deadlock, because all of a request's needs are in one inode and are granted together,
//! and an operation that waits keeps only locks on lower inodes from being recalled.

mod busy;
mod holds;
#[cfg(test)]
mod tests;
mod waits;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shoal_env::Instant;
use shoal_format::key::range;
use shoal_format::lock::{Intent, Mode, Need, Recall, Release};
use shoal_format::{Ino, Key, KeyRange, Kind};
use tracing::trace;

pub use self::holds::Holder;
use self::holds::Holds;
pub use self::waits::Waiting;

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
    /// Only to be counted.
    BecameBusy,
}

struct Waiter {
    holder: Holder,
    id: u64,
    needs: Vec<Need>,
    since: Instant,
    /// The holds that were recalled for it: whose, of which grant, and for which need.
    recalled: BTreeSet<(Holder, u64, usize)>,
}

impl Waiter {
    /// Whatever the modes. Were readers to pass readers, each of a thousand would send its own
    /// recalls and be looked at again on every release, when the first in line does for them all.
    fn overlaps(&self, other: &Waiter) -> bool {
        self.needs
            .iter()
            .any(|ours| other.needs.iter().any(|theirs| range::overlap(&ours.range, &theirs.range)))
    }

    /// Whether it only wants to have a file open.
    fn opens(&self) -> bool {
        self.needs.iter().all(|need| need.range.start.kind == Kind::Open && need.intent == Intent::Read)
    }
}

pub struct Locks {
    holds: Holds,
    waiters: BTreeMap<Ino, Vec<Waiter>>,
    /// Directories that nodes have queued for, and until when they count as busy.
    busy: BTreeMap<Ino, Instant>,
    busy_time: Duration,
    /// Holders that may well be dead.
    silent: BTreeSet<Holder>,
    /// Some node has yet to say what it holds.
    recovering: bool,
    actions: Vec<Action>,
}

impl Locks {
    pub fn new(busy_time: Duration, recovering: bool) -> Self {
        let (holds, waiters, busy, silent, actions) = Default::default();
        Self { holds, waiters, busy, busy_time, silent, recovering, actions }
    }

    /// What must be sent, in this order.
    pub fn take_actions(&mut self) -> Vec<Action> {
        self.actions.iter().for_each(|action| trace!(?action));
        std::mem::take(&mut self.actions)
    }

    pub fn is_recovering(&self) -> bool {
        self.recovering
    }

    /// How many ranges are held, and how many requests wait.
    pub fn counts(&self) -> (usize, usize) {
        (self.holds.len(), self.waiters.values().map(Vec::len).sum())
    }

    /// Those that may have `ino` open.
    pub fn openers(&self, ino: Ino) -> BTreeSet<Holder> {
        self.holds.over(&Key::open(ino).only()).map(|hold| hold.holder).collect()
    }

    /// The parts of `keys` that some node may be changing.
    pub fn held_exclusively<'a>(&'a self, keys: &'a KeyRange) -> impl Iterator<Item = KeyRange> {
        self.holds.exclusive(keys)
    }

    /// A new connection, which holds `locks`, in place of the same node's `earlier` one.
    /// `None` if another holder has any of them.
    pub fn enter(
        &mut self,
        earlier: Option<Holder>,
        locks: &[(KeyRange, Mode)],
        now: Instant,
    ) -> Option<Holder> {
        let clashes = |(keys, mode): &(KeyRange, Mode)| {
            keys.is_empty()
                || self.holds.over(keys).any(|hold| Some(hold.holder) != earlier && !hold.mode.allows(*mode))
        };
        if locks.iter().any(clashes) {
            return None;
        }
        let holder = self.holds.enter();
        for (keys, mode) in locks {
            self.holds.give(holder, 0, keys, *mode);
            if *mode == Mode::Joint {
                self.busy.insert(keys.start.ino, now + self.busy_time);
            }
        }
        self.depart(earlier);
        Some(holder)
    }

    /// These holders hold and await nothing any more.
    pub fn depart(&mut self, holders: impl IntoIterator<Item = Holder>) {
        let gone: BTreeSet<Holder> = holders.into_iter().collect();
        if !gone.is_empty() {
            gone.iter().for_each(|holder| self.holds.depart(*holder));
            self.waiters.values_mut().for_each(|queue| queue.retain(|waiter| !gone.contains(&waiter.holder)));
            self.advance_all();
        }
    }

    pub fn end_recovery(&mut self) {
        if std::mem::take(&mut self.recovering) {
            self.advance_all();
        }
    }

    /// Grants keys that were never used, and gives the grant's serial. `None` if anyone has them.
    pub fn grant_fresh(&mut self, holder: Holder, keys: &KeyRange) -> Option<u64> {
        if self.holds.over(keys).next().is_some() {
            return None;
        }
        let serial = self.holds.next_serial(holder);
        self.holds.give(holder, serial, keys, Mode::Exclusive);
        Some(serial)
    }

    /// `needs` are not empty, and all within one inode.
    pub fn acquire(&mut self, holder: Holder, id: u64, needs: Vec<Need>, now: Instant) {
        trace!(?holder, id, ?needs, "acquire");
        let ino = needs[0].range.start.ino;
        let changed = self.note_crowd(holder, &needs, now).then(|| range::body(ino));
        let queue = self.waiters.entry(ino).or_default();
        let newcomer = queue.len();
        queue.push(Waiter { holder, id, needs, since: now, recalled: BTreeSet::new() });
        self.advance(ino, changed.as_slice(), Some(newcomer));
    }

    /// Grants `need`, which wasn't asked for, if that is in nobody's way.
    pub fn offer(&mut self, holder: Holder, id: u64, need: Need) -> bool {
        let is_free = self.holds.blocking(holder, &need.range, self.mode_for(holder, &need)).next().is_none()
            && self.holds.mode_of(holder, &need.range.start).is_none()
            && !self.recovering
            && !self.waiters.contains_key(&need.range.start.ino);
        if is_free {
            let (since, recalled) = Default::default();
            self.grant(Waiter { holder, id, needs: vec![need], since, recalled }, &[]);
        }
        is_free
    }

    pub fn release(&mut self, holder: Holder, release: &Release) {
        trace!(?holder, ?release);
        self.holds.take_back(holder, release);
        let inos = self.waiters.range(release.range.start.ino..=release.range.end.ino).map(|(ino, _)| *ino);
        for ino in inos.collect::<Vec<_>>() {
            self.advance(ino, std::slice::from_ref(&release.range), None);
        }
    }

    fn is_stuck(&self, waiter: &Waiter) -> bool {
        let is_stuck = |need: &Need| {
            let mode = self.mode_for(waiter.holder, need);
            self.holds
                .blocking(waiter.holder, &need.range, mode)
                .any(|hold| self.silent.contains(&hold.holder))
        };
        !self.silent.is_empty() && waiter.needs.iter().any(is_stuck)
    }

    /// The holders that somebody is waiting for.
    pub fn awaited(&self) -> BTreeSet<Holder> {
        let mut awaited = BTreeSet::new();
        for waiter in self.waiters.values().flatten().filter(|waiter| !waiter.recalled.is_empty()) {
            for need in &waiter.needs {
                let mode = self.mode_for(waiter.holder, need);
                awaited.extend(self.holds.blocking(waiter.holder, &need.range, mode).map(|hold| hold.holder));
            }
        }
        awaited
    }

    fn advance_all(&mut self) {
        for ino in self.waiters.keys().copied().collect::<Vec<_>>() {
            self.advance(ino, &[range::whole(ino)], None);
        }
    }

    /// Looks again at the waiters that `changed` concerns, and at a newcomer.
    fn advance(&mut self, ino: Ino, changed: &[KeyRange], newcomer: Option<usize>) {
        if self.recovering {
            return;
        }
        let Some(mut queue) = self.waiters.remove(&ino) else { return };
        let mut stirred: Vec<bool> = (queue.iter().enumerate())
            .map(|(i, waiter)| {
                Some(i) == newcomer
                    || waiter
                        .needs
                        .iter()
                        .any(|need| changed.iter().any(|keys| range::overlap(keys, &need.range)))
            })
            .collect();
        let mut at = 0;
        while at < queue.len() {
            let is_first = || {
                let mut ahead = queue[..at].iter().filter(|earlier| earlier.overlaps(&queue[at])).peekable();
                queue[at].opens()
                    || ahead.peek().is_none()
                    || !self.is_stuck(&queue[at]) && ahead.all(|earlier| self.is_stuck(earlier))
            };
            if !(stirred[at] && is_first() && self.recall_for(&mut queue[at])) {
                at += 1;
                continue;
            }
            let waiter = queue.remove(at);
            stirred.remove(at);
            // Those that were behind it must now recall from it.
            for (later, stirred) in queue.iter().zip(&mut stirred).skip(at) {
                *stirred |= waiter.overlaps(later);
            }
            self.grant(waiter, &queue);
        }
        if !queue.is_empty() {
            self.waiters.insert(ino, queue);
        }
    }

    /// Recalls whatever is in the waiter's way and hasn't been recalled for it. True if nothing is.
    fn recall_for(&mut self, waiter: &mut Waiter) -> bool {
        let mut clear = true;
        for (i, need) in waiter.needs.iter().enumerate() {
            let mode = self.mode_for(waiter.holder, need);
            // A holder may have a lock for each name in a directory, and one recall does for them all.
            let mut asked = BTreeSet::new();
            for hold in self.holds.blocking(waiter.holder, &need.range, mode) {
                clear = false;
                let keep_shared = mode == Mode::Shared && hold.mode == Mode::Exclusive;
                // A hold that was let stay shared may be in the way again, if the mode has changed since.
                if waiter.recalled.insert((hold.holder, hold.serial, 2 * i + usize::from(keep_shared)))
                    && asked.insert((hold.holder, keep_shared))
                {
                    let recall = Recall { range: need.range.clone(), wish: need.wish.clone(), keep_shared };
                    self.actions.push(Action::Recall { from: hold.holder, recall });
                }
            }
        }
        clear
    }

    /// Whoever looks at a file, or at a name in a busy directory, that nobody else wants is the
    /// likeliest to change it next. Granting that at once saves a round trip.
    fn is_likely_to_write(&self, need: &Need, queue: &[Waiter]) -> bool {
        let Key { ino, kind, .. } = need.range.start;
        let keys = match kind {
            Kind::Entry if self.busy.contains_key(&ino) && need.range.end == need.range.start.next() => {
                &need.range
            }
            Kind::Inode if need.wish == range::whole(ino) => &need.wish,
            _ => return false,
        };
        let mut wanted = queue.iter().flat_map(|waiter| &waiter.needs);
        self.holds.over(keys).next().is_none() && !wanted.any(|other| range::overlap(&other.range, keys))
    }

    fn grant(&mut self, waiter: Waiter, queue: &[Waiter]) {
        let Waiter { holder, id, needs, .. } = waiter;
        let serial = self.holds.next_serial(holder);
        let mut ranges = Vec::new();
        for need in &needs {
            let mut mode = self.mode_for(holder, need);
            if mode == Mode::Shared && needs.len() == 1 && self.is_likely_to_write(need, queue) {
                mode = Mode::Exclusive;
            }
            let mut keys = need.range.clone();
            if mode != Mode::Joint && need.wish != need.range {
                // What is only wished for must not get in the way of what is needed.
                let mut wish = need.wish.clone();
                let elsewhere =
                    self.waiters.range(wish.start.ino..=wish.end.ino).flat_map(|(_, queue)| queue);
                let others = queue.iter().chain(elsewhere).flat_map(|waiter| &waiter.needs).chain(&needs);
                others
                    .filter(|other| *other != need)
                    .for_each(|other| holds::avoid(&mut wish, &keys, &other.range));
                keys = self.holds.widen(holder, &keys, wish, mode);
            }
            self.holds.give(holder, serial, &keys, mode);
            ranges.push((keys, mode));
        }
        self.actions.push(Action::Grant { to: holder, id, serial, ranges });
    }
}
