//! The work that follows from a call, cut into small pieces.
//!
//! A call does its own chores until it has used up [`super::STEPS`], and leaves the rest in a backlog for
//! [`Table::catch_up`]. Ordinary calls finish well within that, so they never wait behind the backlog.
//! A chore may be put off for any time: until it is done the table only believes that more is held
//! than is, or lets a request wait that could be granted.

use std::collections::VecDeque;
use std::ops::Range;

use shoal_format::lock::Release;
use shoal_format::{Ino, KeyRange};

use super::queue::{Asked, Place};
use super::{Holder, Table, keeps_shared};

pub enum Chore {
    Release(Holder, Release),
    /// Clear away what a departed holder had.
    Clear(Holder),
    /// Tell the requests that have recalled any of these keys what has happened there.
    Tell(KeyRange, Event),
    Examine(Place),
    /// Examine those that followed a request.
    Wake(std::vec::IntoIter<Place>),
    /// Examine all that wait in these places.
    Sweep(Range<Place>),
    /// Look for busy directories that have gone quiet, from this one on.
    Calm(Ino),
}

#[derive(Clone, Copy)]
pub enum Event {
    Released(Holder),
    /// An answer to an earlier recall won't cover this grant.
    Granted(Holder),
    /// The directory has become busy or quiet, so requests get other modes.
    ModesChanged,
}

#[derive(Default)]
pub struct Chores {
    /// Those of the call that is running.
    present: VecDeque<Chore>,
    backlog: VecDeque<Chore>,
    pub done: u64,
    /// There is one sweep at a time. Another follows it if anybody has asked for one meanwhile.
    is_sweeping: bool,
    sweeps_again: bool,
    pub is_calming: bool,
}

impl Chores {
    pub fn push(&mut self, chore: Chore) {
        self.present.push_back(chore);
    }

    pub fn wake(&mut self, followers: Vec<Place>) {
        if !followers.is_empty() {
            self.push(Chore::Wake(followers.into_iter()));
        }
    }
}

impl Table {
    pub fn is_behind(&self) -> bool {
        !self.chores.backlog.is_empty()
    }

    /// Does some of the backlog.
    pub fn catch_up(&mut self) {
        let limit = self.steps() + self.allowance;
        while self.steps() < limit
            && let Some(chore) = self.chores.backlog.pop_front()
        {
            self.chores.push(chore);
            self.work_until(limit);
        }
    }

    /// Ends a call.
    pub(super) fn work(&mut self) {
        self.work_until(self.steps() + self.allowance);
    }

    fn work_until(&mut self, limit: u64) {
        while self.steps() < limit
            && let Some(chore) = self.chores.present.pop_front()
        {
            self.chores.done += 1;
            self.run(chore);
        }
        self.chores.backlog.append(&mut self.chores.present);
    }

    /// Has every request examined, for a change that is too rare to be worth an index.
    pub(super) fn sweep(&mut self) {
        self.chores.sweeps_again = self.chores.is_sweeping;
        if !std::mem::replace(&mut self.chores.is_sweeping, true) {
            self.chores.push(Chore::Sweep(self.queue.places()));
        }
    }

    fn run(&mut self, chore: Chore) {
        match chore {
            Chore::Release(holder, release) => self.take_back(holder, release),
            Chore::Clear(holder) => {
                if !self.holds.clear_some(holder, self.away.gatherer(holder)) {
                    self.chores.push(chore);
                } else if self.away.cleared(holder) {
                    self.sweep();
                }
            }
            Chore::Tell(keys, event) => {
                let (needs, left) = self.queue.recalling(&keys);
                needs.into_iter().for_each(|(place, need)| self.tell(place, need, event));
                left.into_iter().for_each(|left| self.chores.push(Chore::Tell(left, event)));
            }
            Chore::Examine(place) => self.examine(place),
            Chore::Wake(mut followers) => {
                if let Some(place) = followers.next() {
                    self.queue.unfollow(place);
                    self.examine(place);
                    self.chores.push(Chore::Wake(followers));
                }
            }
            Chore::Sweep(places) => match self.queue.first_within(places.clone()) {
                Some(place) => {
                    self.keep_busy_for(place);
                    self.examine(place);
                    self.chores.push(Chore::Sweep(place.next()..places.end));
                }
                None => {
                    self.chores.is_sweeping = false;
                    if self.chores.sweeps_again {
                        self.sweep();
                    }
                }
            },
            Chore::Calm(from) => self.calm(from),
        }
    }

    fn take_back(&mut self, holder: Holder, release: Release) {
        let left = self.holds.take_back(holder, &release);
        let done =
            left.as_ref().map_or(&release.range.start, |left| &left.end).clone()..release.range.end.clone();
        if self.queue.has_recalled(&done) {
            self.chores.push(Chore::Tell(done, Event::Released(holder)));
        }
        if let Some(range) = left {
            self.chores.push(Chore::Release(holder, Release { range, ..release }));
        }
    }

    /// Looks only at the holder concerned, so that a request for a whole directory isn't examined
    /// again for each name that is released.
    fn tell(&mut self, place: Place, need: usize, event: Event) {
        let (Event::Released(holder) | Event::Granted(holder)) = event else {
            return self.chores.push(Chore::Examine(place));
        };
        let mut is_answered = false;
        for keep_shared in [false, true] {
            let request = self.queue.get(place).expect("it was found a moment ago");
            let (keys, mode) =
                (&request.needs[need].range, self.mode_for(request.holder, &request.needs[need]));
            let is_owed = matches!(event, Event::Released(_))
                && (self.holds.blocks(holder, request.holder, keys, mode))
                    .any(|held| keeps_shared(held, mode) == keep_shared);
            if !is_owed {
                is_answered = self.queue.unask(place, Asked { holder, need, keep_shared });
            }
        }
        if is_answered {
            self.chores.push(Chore::Examine(place));
        }
    }
}
