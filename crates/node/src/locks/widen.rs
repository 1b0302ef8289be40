//! How much to ask for along with what an operation needs.
//!
//! Any answer is safe. Too little costs a round trip for each file; too much costs other nodes a
//! recall each. So a wish is wide where there is evidence that the neighbours will be wanted next.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use shoal_env::Instant;
use shoal_format::key::range;
use shoal_format::lock::{Intent, Need};
use shoal_format::{Incarnation, Ino, Key, KeyRange, Kind};

/// Requests further apart than this are not steps of one walk.
const STRIDE: Duration = Duration::from_millis(250);
/// A series that must be asked for more often than this is not ours alone.
const SERIES_TRIES: u32 = 8;
/// A node's writers take turns, so the last name is seldom of the same series as the next.
const LATEST_NAMES: usize = 16;

#[derive(Default)]
pub struct Wishes {
    /// The last inode that we had to ask for, when, and how many of its group came shortly before it.
    walk: (Ino, Instant, u32),
    /// The same for each group, by its first inode, since many threads may be walking at once.
    walks: BTreeMap<Ino, (Ino, Instant, u32)>,
    /// The last directory that a lookup came to.
    pub directory: Ino,
    /// For each directory, since when we have been asking for its names, and for how many.
    visits: BTreeMap<Ino, (Instant, u32)>,
    /// The names that we last added under locks of their own, in any directories.
    latest: VecDeque<Key>,
    /// For each busy directory, since when we have been wishing for series there, and how often.
    tries: BTreeMap<Ino, (Instant, u32)>,
}

impl Wishes {
    /// `is_busy` says that we hold the inode jointly.
    pub fn need(&mut self, range: KeyRange, intent: Intent, is_busy: bool, now: Instant) -> Need {
        let key = &range.start;
        let wish = match key.kind {
            Kind::Orphan => {
                let kept = range::orphans(key.as_orphan().map_or(Incarnation(0), |(keeper, _)| keeper));
                if range::covers(&kept, &range) { kept } else { range.clone() }
            }
            Kind::Open => range.clone(),
            Kind::Entry if is_busy => self.series_of(&range, now).unwrap_or_else(|| range.clone()),
            Kind::Entry if range.end == key.next() && !self.is_at_home(key.ino, now) => range.clone(),
            Kind::Entry => range::kind(key.ino, Kind::Entry),
            _ if self.directory == key.ino || key.ino == Ino::VOLUME => range::body(key.ino),
            _ if self.step_to(key.ino, now) => range::group(key.ino),
            _ => range::whole(key.ino),
        };
        Need { range, intent, wish, is_optional: Default::default() }
    }

    /// Notes a name that we are changing under a lock of its own.
    pub fn note_name(&mut self, name: &Key) {
        if self.latest.back() != Some(name) {
            self.latest.drain(..self.latest.len().saturating_sub(LATEST_NAMES - 1));
            self.latest.push_back(name.clone());
        }
    }

    pub fn forget_older_than(&mut self, age: Duration, now: Instant) {
        self.walks.retain(|_, (_, then, _)| now - *then < STRIDE);
        self.visits.retain(|_, (since, _)| now - *since < STRIDE);
        self.tries.retain(|_, (since, _)| now - *since < age);
    }

    /// If a name is mostly like one that we added lately, all the names that differ from both only in
    /// a number at the end: `n17-` for `n17-0041` after `n17-0007`. Random names get a lock each.
    fn series_of(&mut self, keys: &KeyRange, now: Instant) -> Option<KeyRange> {
        let (dir, name) = (keys.start.ino, &keys.start.rest);
        let shared_with = |other: &Key| name.iter().zip(&other.rest).take_while(|(a, b)| a == b).count();
        let shared = self.latest.iter().map(shared_with).max().filter(|_| range::is_single(keys))?;
        if 2 * shared < name.len() || shared == name.len() {
            return None;
        }
        let (_, tries) = self.tries.entry(dir).or_insert((now, 0));
        *tries += 1;
        if *tries > SERIES_TRIES {
            return None;
        }
        // If that stem turns out to be other nodes' too, we keep to what the two names share.
        let stem = name[..shared].iter().rposition(|byte| !byte.is_ascii_digit()).filter(|_| *tries <= 2);
        let prefix = &name[..stem.map_or(shared, |last| last + 1)];
        let (&last, front) = prefix.split_last()?;
        Some(Key::entry(dir, prefix)..Key::entry(dir, &[front, &[last.checked_add(1)?]].concat()))
    }

    /// Whoever only passes through a directory takes one name, and is in nobody's way.
    fn is_at_home(&mut self, dir: Ino, now: Instant) -> bool {
        let (_, names) = self.visits.entry(dir).or_insert((now, 0));
        *names += 1;
        *names > 2
    }

    /// One file here and there is no reason to take its neighbours from a node that is using them.
    /// Three in a row are: somebody is walking a directory.
    pub fn step_to(&mut self, ino: Ino, now: Instant) -> bool {
        let walk = self.walks.entry(range::group(ino).start.ino).or_insert((ino, now, 0));
        let (last, then, steps) = *walk;
        *walk = (ino, now, if now - then < STRIDE { steps + u32::from(last != ino) } else { 0 });
        self.walk = *walk;
        self.is_walking(now)
    }

    pub fn is_walking(&self, now: Instant) -> bool {
        let (last, then, steps) = self.walk;
        steps >= 2 && now - then < STRIDE && range::group(last) != range::group(Ino::VOLUME)
    }
}
