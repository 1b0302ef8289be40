//! When a directory is busy, and so which mode an intent gets.
//!
//! A directory becomes busy when nodes queue to change it, or when many take turns (`writers`). They then
//! hold its body jointly, until none has stamped it for a moment, and few for a while.

use std::collections::BTreeSet;

use shoal_env::Instant;
use shoal_format::key::range;
use shoal_format::lock::{Intent, Mode, Need, Recall};
use shoal_format::{Ino, Key};

use super::chores::{Chore, Event};
use super::queue::{Place, Request};
use super::{Action, Holder, Table};

impl Table {
    pub(super) fn mode_for(&self, holder: Holder, need: &Need) -> Mode {
        let start = &need.range.start;
        let is_busy =
            matches!(need.intent, Intent::Pass | Intent::Stamp) && self.busy.contains_key(&start.ino);
        match (need.intent, is_busy) {
            (Intent::Pass, true) if self.is_held_in_silence(start.ino, Mode::Shared) => Mode::Shared,
            // Asked for again along with another need. Turning it joint would cost a commit.
            (_, true) if self.holds.has(holder, &start.only(), Mode::Exclusive) => Mode::Exclusive,
            (_, true) => Mode::Joint,
            (Intent::Pass | Intent::Read, false) => Mode::Shared,
            (Intent::Stamp | Intent::Write, false) => Mode::Exclusive,
        }
    }

    pub fn busy_directories(&self) -> impl Iterator<Item = Ino> {
        self.busy.keys().copied()
    }

    pub fn is_busy(&self, dir: Ino) -> bool {
        self.busy.contains_key(&dir)
    }

    pub fn has_jointly(&self, holder: Holder, dir: Ino) -> bool {
        self.holds.has(holder, &Key::inode(dir).only(), Mode::Joint)
    }

    /// Of any grant to `holder`.
    pub fn last_serial(&self, holder: Holder) -> u64 {
        self.holds.last_serial(holder)
    }

    pub fn joint_holders(&self, dir: Ino) -> BTreeSet<Holder> {
        self.holds.holders(&range::body(dir), Mode::Joint)
    }

    /// For a request that has just arrived.
    pub(super) fn note_crowd(&mut self, request: &Request) {
        let (dir, stamps, passes) = (request.ino(), request.has(Intent::Stamp), request.has(Intent::Pass));
        if stamps {
            self.writers.note(dir, request.holder, request.since);
        } else if request.needs.iter().any(|it| it.intent == Intent::Write && it.range == range::body(dir)) {
            // Whoever sets a directory's times has finished filling it, and wants to see them.
            self.writers.forget(dir);
        }
        // A few nodes, one after another, are no crowd, however quick. It takes two that want the directory
        // at the same moment, one of them to change it.
        let is_busy = stamps && (self.busy.contains_key(&dir) || self.writers.are_many(dir, request.since))
            || (stamps || passes) && self.queue.has_other_at(dir, true, request.holder)
            || stamps && self.queue.has_other_at(dir, false, request.holder);
        if is_busy && self.keep_busy(dir, request.since) {
            self.actions.push(Action::BecameBusy);
        }
    }

    /// True if it wasn't busy before.
    fn keep_busy(&mut self, dir: Ino, now: Instant) -> bool {
        let is_news = self.busy.insert(dir, now + self.busy_time).is_none();
        if is_news {
            self.chores.push(Chore::Tell(range::body(dir), Event::ModesChanged));
        }
        is_news
    }

    /// These nodes have changed these directories under joint locks.
    pub fn stamped(&mut self, dirs: &[(Holder, Ino)], now: Instant) {
        for (holder, dir) in dirs {
            self.writers.note(*dir, *holder, now);
            self.busy.entry(*dir).and_modify(|until| *until = now + self.busy_time);
        }
    }

    /// These holders haven't been heard lately. Others are given what goes with their locks, if that
    /// will do: so a directory that one of them holds jointly stays busy.
    pub fn work_round(&mut self, silent: BTreeSet<Holder>, now: Instant) {
        if !(silent.is_empty() && self.silent.is_empty()) {
            (self.silent, self.now) = (silent, now);
            self.sweep();
            self.work();
        }
    }

    /// Makes the directory that a request waits for busy again, if a silent node holds it jointly.
    pub(super) fn keep_busy_for(&mut self, place: Place) {
        let dir = self.queue.get(place).map(Request::ino);
        if let Some(dir) = dir.filter(|dir| self.is_held_in_silence(*dir, Mode::Joint)) {
            self.keep_busy(dir, self.now);
        }
    }

    fn is_held_in_silence(&self, ino: Ino, mode: Mode) -> bool {
        self.silent.iter().any(|holder| self.holds.has(*holder, &Key::inode(ino).only(), mode))
    }

    /// Recalls the joint locks on directories that have gone quiet, so that their times are exact again.
    pub fn tick(&mut self, now: Instant) {
        self.now = now;
        if !std::mem::replace(&mut self.chores.is_calming, true) {
            self.chores.push(Chore::Calm(Ino(0)));
        }
        self.work();
    }

    /// Looks at the first busy directory that is not before `from`.
    pub(super) fn calm(&mut self, from: Ino) {
        let Some((&dir, &until)) = self.busy.range(from..).next() else {
            return self.chores.is_calming = false;
        };
        if self.is_held_in_silence(dir, Mode::Joint) {
            self.keep_busy(dir, self.now);
        } else if until <= self.now && !self.writers.are_many(dir, self.now) {
            self.busy.remove(&dir);
            let body = range::body(dir);
            let recall = Recall { range: body.clone(), wish: body.clone(), keep_shared: false };
            let joint = self.joint_holders(dir).into_iter();
            self.actions.extend(joint.map(|from| Action::Recall { from, recall: recall.clone() }));
            self.chores.push(Chore::Tell(body, Event::ModesChanged));
        }
        self.chores.push(Chore::Calm(dir.next()));
    }
}
