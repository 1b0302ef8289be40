//! When a directory is busy, and so which mode an intent gets.
//!
//! A directory becomes busy when nodes queue to change it. They then hold its body jointly, until
//! none has stamped it for a while.

use std::collections::BTreeSet;

use shoal_env::Instant;
use shoal_format::key::range;
use shoal_format::lock::{Intent, Mode, Need, Recall};
use shoal_format::{Ino, Key};

use super::{Action, Holder, Locks};

impl Locks {
    pub(super) fn mode_for(&self, holder: Holder, need: &Need) -> Mode {
        match (need.intent, self.busy.contains_key(&need.range.start.ino)) {
            (Intent::Pass, true) if self.is_held_in_silence(need.range.start.ino, Mode::Shared) => {
                Mode::Shared
            }
            (Intent::Pass | Intent::Stamp, true) => match self.holds.mode_of(holder, &need.range.start) {
                // Asked for again along with another need. Turning it joint would cost a commit.
                Some(Mode::Exclusive) => Mode::Exclusive,
                _ => Mode::Joint,
            },
            (Intent::Pass | Intent::Read, _) => Mode::Shared,
            (Intent::Stamp | Intent::Write, _) => Mode::Exclusive,
        }
    }

    /// For a request that is about to join its queue. True if that has made the directory busy.
    pub(super) fn note_crowd(&mut self, holder: Holder, needs: &[Need], now: Instant) -> bool {
        let ino = needs[0].range.start.ino;
        let has = |needs: &[Need], intent| needs.iter().any(|need| need.intent == intent);
        let (stamps, passes) = (has(needs, Intent::Stamp), has(needs, Intent::Pass));
        // One node after another is no crowd, however quick. It takes two that want the directory
        // at the same moment, one of them to change it.
        let queue = self.waiters.get(&ino).into_iter().flatten();
        let crowded = queue.filter(|other| other.holder != holder).any(|other| {
            has(&other.needs, Intent::Stamp) && (stamps || passes)
                || has(&other.needs, Intent::Pass) && stamps
        });
        let is_news = (crowded || stamps && self.busy.contains_key(&ino))
            && self.busy.insert(ino, now + self.busy_time).is_none();
        self.actions.extend(is_news.then_some(Action::BecameBusy));
        is_news
    }

    /// A node has changed these directories under joint locks.
    pub fn stamped(&mut self, dirs: &[Ino], now: Instant) {
        for dir in dirs {
            self.busy.entry(*dir).and_modify(|until| *until = now + self.busy_time);
        }
    }

    /// These holders haven't been heard lately. Others are given what goes with their locks, if that
    /// will do: so a directory that one of them holds jointly stays busy.
    pub fn work_round(&mut self, silent: BTreeSet<Holder>, now: Instant) {
        if silent.is_empty() && self.silent.is_empty() {
            return;
        }
        self.silent = silent;
        let dirs = self.busy.keys().chain(self.waiters.keys()).copied();
        for dir in Vec::from_iter(dirs.filter(|dir| self.is_held_in_silence(*dir, Mode::Joint))) {
            self.busy.insert(dir, now + self.busy_time);
        }
        self.advance_all();
    }

    fn is_held_in_silence(&self, ino: Ino, mode: Mode) -> bool {
        self.silent.iter().any(|holder| self.holds.mode_of(*holder, &Key::inode(ino)) == Some(mode))
    }

    /// Recalls the joint locks on directories that have gone quiet, so that their times are exact again.
    pub fn tick(&mut self, now: Instant) {
        let quiet: Vec<Ino> =
            self.busy.extract_if(.., |_, until| *until <= now).map(|(dir, _)| dir).collect();
        for dir in quiet {
            let body = range::body(dir);
            let joint =
                self.holds.over(&body).filter(|hold| hold.mode == Mode::Joint).map(|hold| hold.holder);
            let recall = Recall { range: body.clone(), wish: body.clone(), keep_shared: false };
            let joint: BTreeSet<Holder> = joint.collect();
            self.actions
                .extend(joint.into_iter().map(|from| Action::Recall { from, recall: recall.clone() }));
            self.advance(dir, &[body], None);
        }
        self.holds.tidy();
    }
}
