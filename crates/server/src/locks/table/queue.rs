//! The requests that wait, indexed so that a change finds only those that it concerns.
//!
//! A request either follows one earlier request, and is looked at again when that one leaves; or it
//! is first in line and has sent recalls, and is looked at again when the last of them is answered.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use shoal_env::Instant;
use shoal_format::intervals::Intervals;
use shoal_format::lock::{Intent, Need};
use shoal_format::{Ino, KeyRange, Kind};

use super::{BATCH, Holder, index};

/// A request's place in the order of arrival.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place(u64);

impl Place {
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

/// A recall that a request is waiting on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Asked {
    pub holder: Holder,
    /// An index into the request's needs.
    pub need: usize,
    pub keep_shared: bool,
}

pub struct Request {
    pub holder: Holder,
    pub id: u64,
    pub needs: Vec<Need>,
    pub since: Instant,
}

impl Request {
    pub fn ino(&self) -> Ino {
        self.needs[0].range.start.ino
    }

    pub fn has(&self, intent: Intent) -> bool {
        self.needs.iter().any(|need| need.intent == intent)
    }

    /// Whether it only wants to have a file open.
    fn opens(&self) -> bool {
        self.needs.iter().all(|need| need.range.start.kind == Kind::Open && need.intent == Intent::Read)
    }

    pub fn awaits_close(&self) -> bool {
        self.needs[0].awaits_close()
    }
}

struct Waiter {
    request: Request,
    /// A silent holder was in its way when it was last looked at.
    is_stuck: bool,
    follows: Option<Place>,
    followers: Vec<Place>,
    asked: BTreeSet<Asked>,
    /// It is in [`Queue::recalling`].
    has_recalled: bool,
}

/// A request that stamps a directory, if the flag is set, or else passes through it. `None` is only searched for.
type AtDirectory = (Ino, bool, Option<(Holder, Place)>);

#[derive(Default)]
pub struct Queue {
    waiters: BTreeMap<Place, Waiter>,
    next: Place,
    /// Every need, by its request and its index there.
    needs: Intervals<(Place, usize)>,
    /// The needs of those that have sent recalls. No other waiter cares about a release.
    recalling: Intervals<(Place, usize)>,
    at_directories: BTreeSet<AtDirectory>,
    /// Those that hold up a program, which all do but the ones that await a close.
    pressing: BTreeSet<Place>,
    /// How many recalls each holder has yet to answer.
    owed: BTreeMap<Holder, usize>,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.waiters.len()
    }

    pub fn steps(&self) -> u64 {
        self.needs.steps() + self.recalling.steps()
    }

    /// The places of all who wait now.
    pub fn places(&self) -> Range<Place> {
        Place(0)..self.next
    }

    pub fn first_within(&self, places: Range<Place>) -> Option<Place> {
        self.waiters.range(places).next().map(|(place, _)| *place)
    }

    pub fn get(&self, place: Place) -> Option<&Request> {
        self.waiters.get(&place).map(|waiter| &waiter.request)
    }

    fn waiter(&mut self, place: Place) -> &mut Waiter {
        self.waiters.get_mut(&place).expect("it is waiting")
    }

    /// Oldest first, but those that await a close come last.
    pub fn by_urgency(&self) -> impl Iterator<Item = &Request> {
        let closes = self.waiters.values().map(|waiter| &waiter.request).filter(|it| it.awaits_close());
        self.pressing.iter().map(|place| &self.waiters[place].request).chain(closes)
    }

    pub fn awaited(&self) -> impl Iterator<Item = Holder> {
        self.owed.keys().copied()
    }

    pub fn wants(&self, keys: &KeyRange) -> bool {
        self.needs.overlaps(keys)
    }

    /// Shrinks `wish`, which holds `keys`, so that it takes nothing more that a waiter needs.
    pub fn narrow(&self, keys: &KeyRange, wish: &mut KeyRange) {
        index::avoid_all(wish, keys, &self.needs, |_| true);
    }

    /// Whether any holder but `asker` waits to stamp `dir`, or else to pass through it.
    pub fn has_other_at(&self, dir: Ino, stamps: bool, asker: Holder) -> bool {
        let from = |first| self.at_directories.range((dir, stamps, first)..).next();
        let is_other = |(ino, flag, who): &AtDirectory| {
            (*ino, *flag) == (dir, stamps) && who.is_some_and(|(holder, _)| holder != asker)
        };
        from(None).is_some_and(is_other) || from(Some((asker, self.next))).is_some_and(is_other)
    }

    /// An earlier request that this one must wait behind. That is whatever the modes: were readers to
    /// pass readers, each of a thousand would send its own recalls, when the first does for them all.
    pub fn ahead_of(&self, place: Place, request: &Request, is_stuck: bool) -> Option<Place> {
        if request.opens() {
            return None;
        }
        // Going backwards, each of a line for the same keys finds the one just before it.
        request.needs.iter().find_map(|need| {
            let mut earlier =
                self.needs.overlapping_backwards(&need.range, Some((place, 0))).map(|(_, (at, _))| at);
            earlier.find(|earlier| is_stuck || !self.waiters[earlier].is_stuck)
        })
    }

    pub fn push(&mut self, request: Request) -> Place {
        let place = self.next;
        self.next = place.next();
        for (i, need) in request.needs.iter().enumerate() {
            self.needs.insert(need.range.clone(), (place, i));
        }
        self.at_directories.extend(at_directories(&request, place));
        self.pressing.extend((!request.awaits_close()).then_some(place));
        let (is_stuck, follows, followers, asked, has_recalled) = Default::default();
        self.waiters.insert(place, Waiter { request, is_stuck, follows, followers, asked, has_recalled });
        place
    }

    /// Gives the request, and those that followed it.
    pub fn remove(&mut self, place: Place) -> (Request, Vec<Place>) {
        let Waiter { request, followers, asked, has_recalled, .. } =
            self.waiters.remove(&place).expect("it is waiting");
        for (i, need) in request.needs.iter().enumerate() {
            self.needs.remove(&need.range.start, (place, i));
            if has_recalled {
                self.recalling.remove(&need.range.start, (place, i));
            }
        }
        at_directories(&request, place).for_each(|entry| _ = self.at_directories.remove(&entry));
        self.pressing.remove(&place);
        asked.iter().for_each(|asked| self.settle(asked.holder));
        (request, followers)
    }

    /// Gives those that followed it, if it has just become stuck.
    pub fn set_stuck(&mut self, place: Place, is_stuck: bool) -> Vec<Place> {
        let waiter = self.waiter(place);
        let was_stuck = std::mem::replace(&mut waiter.is_stuck, is_stuck);
        if is_stuck && !was_stuck { std::mem::take(&mut waiter.followers) } else { Vec::new() }
    }

    pub fn follow(&mut self, place: Place, ahead: Place) {
        if self.waiter(place).follows.replace(ahead) != Some(ahead) {
            self.waiter(ahead).followers.push(place);
        }
    }

    /// It has been taken off a list of followers.
    pub fn unfollow(&mut self, place: Place) {
        self.waiters.entry(place).and_modify(|waiter| waiter.follows = None);
    }

    /// The request now waits for just these. Gives those that it didn't wait for before.
    pub fn ask(&mut self, place: Place, asked: BTreeSet<Asked>) -> Vec<Asked> {
        let waiter = self.waiters.get_mut(&place).expect("it is waiting");
        if !std::mem::replace(&mut waiter.has_recalled, true) {
            for (i, need) in waiter.request.needs.iter().enumerate() {
                self.recalling.insert(need.range.clone(), (place, i));
            }
        }
        let new = Vec::from_iter(asked.difference(&waiter.asked).copied());
        let answered = Vec::from_iter(waiter.asked.difference(&asked).map(|asked| asked.holder));
        waiter.asked = asked;
        new.iter().for_each(|asked| *self.owed.entry(asked.holder).or_default() += 1);
        answered.into_iter().for_each(|holder| self.settle(holder));
        new
    }

    /// The request no longer waits for this recall. True if it waits for none.
    pub fn unask(&mut self, place: Place, asked: Asked) -> bool {
        if self.waiter(place).asked.remove(&asked) {
            self.settle(asked.holder);
        }
        self.waiter(place).asked.is_empty()
    }

    pub fn has_recalled(&self, keys: &KeyRange) -> bool {
        self.recalling.overlaps(keys)
    }

    /// A batch of the needs within `keys` whose requests have sent recalls, and the part of `keys` that is left.
    pub fn recalling(&self, keys: &KeyRange) -> (Vec<(Place, usize)>, Option<KeyRange>) {
        let mut found = Vec::new();
        let left = self.recalling.visit_some(keys, BATCH, |_, need| found.push(need));
        (found, left)
    }

    fn settle(&mut self, holder: Holder) {
        let owed = self.owed.get_mut(&holder).expect("each recall is counted");
        *owed -= 1;
        if *owed == 0 {
            self.owed.remove(&holder);
        }
    }
}

fn at_directories(request: &Request, place: Place) -> impl Iterator<Item = AtDirectory> {
    let intents = [Intent::Pass, Intent::Stamp].into_iter().filter(|intent| request.has(*intent));
    intents.map(move |intent| (request.ino(), intent == Intent::Stamp, Some((request.holder, place))))
}
