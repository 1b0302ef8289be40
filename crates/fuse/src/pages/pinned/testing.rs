//! When a file's suspects are tested, and for how long a drop waits for them.

use std::collections::BTreeSet;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use rangemap::RangeSet;
use shoal_env::Mark;
use shoal_format::Ino;
use tracing::warn;

use super::references::References;
use super::suspects::Suspects;
use super::tester::{Tester, Verdict};
use super::{Notices, Pins, Stowed};
use crate::pages::faults::{EVERYTHING, write_back};
use crate::warden::Lease;
use crate::warden::fail_requests::is_readable;

pub const MOST_TESTERS: usize = 8;
/// A test waits for pages that are locked or being written back. After this it counts as refused.
pub const TEST_PATIENCE: Duration = Duration::from_secs(2);
/// Between the tests of a drop that waits. It doubles.
const FIRST_NAP: Duration = Duration::from_micros(100);
const LONGEST_NAP: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Testing {
    testers: Mutex<Testers>,
    one_is_free: Condvar,
    /// The threads and processes whose reads of twins must fail, since they want only what is cached.
    own: Mutex<BTreeSet<u32>>,
    /// The testers that have been killed, with their `pidfd`s. Their reads fail too, until they have gone.
    dying: Mutex<Vec<(u32, OwnedFd)>>,
}

#[derive(Default)]
struct Testers {
    idle: Vec<Tester>,
    busy: usize,
}

impl Testing {
    pub fn is_own(&self, thread: u32) -> bool {
        let mut dying = self.dying.lock();
        dying.retain(|(_, pidfd)| !is_readable(pidfd.as_fd(), Duration::ZERO));
        dying.iter().any(|(process, _)| *process == thread) || self.own.lock().contains(&thread)
    }

    /// Kills the tester if `call` fails, or it would go on with a job that nobody waits for.
    fn try_on<T>(
        &self,
        mut tester: Tester,
        call: impl FnOnce(&mut Tester) -> io::Result<T>,
    ) -> io::Result<(T, Tester)> {
        match call(&mut tester) {
            Ok(found) => Ok((found, tester)),
            Err(error) => {
                self.dying.lock().push((tester.process, tester.kill()));
                Err(error)
            }
        }
    }

    pub fn as_own_thread<T>(&self, call: impl FnOnce() -> T) -> T {
        self.as_own(nix::unistd::gettid().as_raw() as u32, call)
    }

    pub fn as_own<T>(&self, thread: u32, call: impl FnOnce() -> T) -> T {
        self.own.lock().insert(thread);
        let outcome = call();
        self.own.lock().remove(&thread);
        outcome
    }

    /// A tester with which `call` fails isn't used again.
    pub fn with_tester<T>(
        &self,
        patience: Option<Duration>,
        call: impl FnOnce(&mut Tester) -> io::Result<T>,
    ) -> io::Result<T> {
        let mut testers = self.testers.lock();
        self.one_is_free.wait_while(&mut testers, |testers| testers.busy == MOST_TESTERS);
        testers.busy += 1;
        let idle = testers.idle.pop();
        drop(testers);
        let ready = |tester| self.try_on(tester, |it| it.wait_until_idle(patience)).map(|((), it)| it);
        let tester = idle.and_then(|it| ready(it).ok()).map_or_else(|| ready(Tester::start()?), Ok);
        let outcome = tester.and_then(|it| self.try_on(it, call));
        let mut testers = self.testers.lock();
        testers.busy -= 1;
        self.one_is_free.notify_one();
        outcome.map(|(found, tester)| {
            testers.idle.push(tester);
            found
        })
    }
}

/// Lasts until an invalidation has returned.
pub struct Dropping {
    pins: Arc<Pins>,
    ino: Ino,
}

impl Drop for Dropping {
    fn drop(&mut self) {
        self.pins.find_orphans(self.ino, 0..0);
        self.pins.with(self.ino, Suspects::end_drop);
    }
}

impl Pins {
    /// Fails, and says why, if pinned pages can't be told from others here. It blocks.
    pub fn probe() -> io::Result<()> {
        Tester::start()?.probe()
    }

    /// Writes a twin back, and waits for its pages to be unpinned. Its faults must be answered meanwhile, since a read
    /// may have pinned some pages and be waiting for others.
    ///
    /// It waits for a lease at most: any program can keep a page for ever, as by `vmsplice`.
    pub async fn before_drop(self: &Arc<Self>, ino: Ino, twin: &Arc<Stowed>) -> Dropping {
        let (pins, twin) = (self.clone(), twin.clone());
        let wait = move || {
            let (until, mut nap) = (pins.now() + pins.node.lease().1, FIRST_NAP);
            loop {
                // Afterwards a new pin needs a write fault, and so causes another write-back. Whoever fails one reports that.
                let _ = write_back(&twin, EVERYTHING);
                let turn = pins.enter(ino, &twin, |it| it.turn.clone());
                let _turn = turn.write();
                let is_clear = pins.test(ino);
                let is_stuck = pins.own_reads.is_one_stuck(pins.now());
                if is_clear != Some(false) || is_stuck || pins.now() >= until {
                    pins.enter(ino, &twin, |it| {
                        it.drops += 1;
                        (is_clear != Some(true)).then(|| it.doubt_all());
                    });
                    pins.own_reads.outwait_answers();
                    return Dropping { pins, ino };
                }
                drop(_turn);
                pins.node.env().mark(Mark::PinAwaited);
                std::thread::sleep(nap);
                nap = LONGEST_NAP.min(2 * nap);
            }
        };
        self.node.env().blocking(wait).await
    }

    /// Comes before each call that invalidates a twin's pages. One that sleeps at a page can outlast its purpose, and
    /// must not go on during a test. It blocks.
    pub fn before_invalidating(self: &Arc<Self>, ino: Ino, twin: &Arc<Stowed>) -> Dropping {
        let turn = self.enter(ino, twin, |it| it.turn.clone());
        let _turn = turn.read();
        self.with(ino, |it| it.drops += 1);
        self.own_reads.outwait_answers();
        Dropping { pins: self.clone(), ino }
    }

    /// It blocks.
    pub(super) fn test_unless_busy(self: &Arc<Self>, ino: Ino) {
        if let Some(turn) = self.with(ino, |it| it.turn.clone())
            && let Some(_turn) = turn.try_write()
        {
            self.test(ino);
        }
    }

    /// For a test that has failed, maybe at a page that `MADV_REMOVE` took and a new fault keeps locked. That fault can be
    /// waiting for a drop, and the drop for our turn. So such pages are left out, and the wait for the others has a bound.
    /// Any of those can go the same way before we come to it, and we then begin again without it.
    fn take_filled(self: &Arc<Self>, ino: Ino, twin: &Arc<Stowed>) -> References {
        const STEPS: u32 = 16;
        let mut wanted = self.try_with(ino, Suspects::in_test).unwrap_or_default();
        let ((give, given), mut taken) = (std::sync::mpsc::channel(), None);
        // In steps, of which a pause of this process uses up only one.
        let (mut tried, mut steps_left) = (None, STEPS);
        while taken.is_none() && steps_left > 0 {
            let unfilled =
                self.testing.with_tester(Some(TEST_PATIENCE), |it| it.unfilled(twin, wanted.clone()));
            unfilled.unwrap_or_default().into_iter().for_each(|run| wanted.remove(run));
            if tried.replace(wanted.clone()).as_ref() != Some(&wanted) {
                let (pins, twin, give) = (self.clone(), twin.clone(), give.clone());
                let pages = Vec::from_iter(wanted.iter().cloned().flatten());
                let take = move || drop(give.send(pins.take_references(ino, &twin, &pages)));
                self.node.env().spawn_blocking(Box::new(take));
                steps_left = STEPS;
            }
            (taken, steps_left) = (given.recv_timeout(TEST_PATIENCE / STEPS).ok(), steps_left - 1);
        }
        self.try_with(ino, Suspects::end_notice);
        if taken.is_none() && self.try_with(ino, Suspects::in_test).is_some_and(|left| !left.is_empty()) {
            self.lose_sight(ino, "its pages couldn't be taken back after a test");
        }
        taken.unwrap_or_default()
    }

    /// Says whether all the file's suspects were cleared, or `None` if no test can be made now. The caller has the turn.
    fn test(self: &Arc<Self>, ino: Ino) -> Option<bool> {
        let state = self.with(ino, |it| (it.twin.clone().filter(|_| it.count() > 0), it.drops));
        let twin = match state {
            // An earlier invalidation may still be asleep at a page, which it is about to get.
            Some((_, 1..)) => return Some(false),
            Some((Some(twin), 0)) => twin,
            _ => return Some(true),
        };
        let mut tested = None;
        let verdict = self.testing.with_tester(Some(TEST_PATIENCE), |tester| {
            let ended = self.sweeps_ended();
            self.find_orphans(ino, 0..0);
            // A new fault's empty page can be in an orphan's place before we have its read. `cachestat` counts that.
            let unsure = self.with(ino, |it| it.unsure(self.is_swept_since(it.sweeps)));
            if let Some(unsure) = unsure.filter(|it| !it.is_empty()) {
                tester.unfilled(&twin, unsure)?.into_iter().for_each(|run| self.find_orphans(ino, run));
                tester.wait_until_idle(Some(TEST_PATIENCE))?;
            }
            if !Lease::is_closed(&self.node) {
                tested = self.with(ino, |it| self.begin_test(it, &twin, ended)).transpose()?.flatten();
            }
            // A test of nothing keeps the tester in step.
            let pages = tested.clone().unwrap_or_default();
            let verdict = self.testing.as_own(tester.process, || tester.test(&twin, &pages))?;
            self.try_with(ino, Suspects::end_notice);
            Ok(verdict)
        });
        let verdict =
            verdict.inspect_err(|error| warn!(%error, "can't test whether mapped pages are pinned"));
        self.with(ino, |it| it.tested = self.now());
        let tested = tested?;
        let verdict = verdict.unwrap_or_else(|_| {
            let references = self.take_filled(ino, &twin);
            Verdict { refused: tested.clone(), absent: tested.clone(), references }
        });
        let wanted = self.with(ino, |it| it.note_verdict(&tested, &verdict)).unwrap_or_default();
        let is_clear = verdict.refused.is_empty();
        self.try_with(ino, |it| it.end_test(&wanted, verdict, self.now()));
        Some(is_clear)
    }

    /// Gives the pages that we have let go of, or `None` if there has been a sweep since so many had `ended`.
    fn begin_test(
        &self,
        suspects: &mut Suspects,
        twin: &Stowed,
        ended: u64,
    ) -> io::Result<Option<RangeSet<u64>>> {
        let post = |notices: &Arc<Notices>| notices.post(twin.get()?.as_fd(), &suspects.held());
        let notice = self.warden.notices().map(post).transpose()?;
        Ok((!self.is_swept_since(ended)).then(|| {
            suspects.sweeps = ended;
            suspects.begin_test(notice)
        }))
    }
}
